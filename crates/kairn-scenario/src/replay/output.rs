//! The two stages of a replay that write result files.

use std::sync::{Arc, mpsc::Receiver};

use kairn_protocol::{
    BatchId, BatchTimings, DecodeError, Event, LogIndex, StreamId, TradeAck, TradeAcks,
};

use super::windows::Window;
use crate::{
    AckWriter, CollectError, OutputError, ResultCollector, TradeRecordRow, TradeTotals, jobs::Job,
};

pub(super) struct AnsweredWindow {
    pub(super) window: Window,
    /// In log order.
    pub(super) group_acks: Vec<TradeAcks>,
}

impl AnsweredWindow {
    /// Returns each valid row's index and answer, in log order.
    fn iter_acks(&self) -> impl Iterator<Item = (usize, TradeAck)> {
        let row_indexes = self.window.log_order.iter().map(|row_index| *row_index as usize);
        row_indexes.zip(self.group_acks.iter().flat_map(TradeAcks::iter))
    }
}

pub(super) type DecodedEvents = Result<Vec<(StreamId, Event)>, DecodeError>;

pub(super) enum ResultMessage {
    Trades(Arc<AnsweredWindow>),
    Events(LogIndex, Job<DecodedEvents>),
    Timings(BatchId, BatchTimings),
}

pub(super) fn write_acks(
    mut writer: AckWriter,
    messages: Receiver<Arc<AnsweredWindow>>,
) -> Result<(), OutputError> {
    for answered in messages {
        let mut acks = vec![None; answered.window.rows.len()];
        answered.iter_acks().for_each(|(row_index, ack)| acks[row_index] = Some(ack));
        for (row, ack) in answered.window.rows.iter().zip(acks) {
            match row {
                TradeRecordRow::Valid(trade) => {
                    writer.write_ack(trade, ack.expect("the ledger answers every row"))?;
                }
                TradeRecordRow::Rejected(row) => writer.write_rejected(row)?,
            }
        }
    }
    writer.finish()
}

pub(super) fn write_results(
    mut collector: ResultCollector,
    messages: Receiver<ResultMessage>,
) -> Result<TradeTotals, CollectError> {
    for message in messages {
        match message {
            ResultMessage::Trades(answered) => {
                for (row_index, ack) in answered.iter_acks() {
                    if let (TradeRecordRow::Valid(trade), TradeAck::Accepted(number)) =
                        (&answered.window.rows[row_index], ack)
                    {
                        collector.record_accepted_trade(number, trade.trade_id);
                    }
                }
            }
            ResultMessage::Events(log_index, events) => {
                for (stream, event) in &events.wait_for_result()? {
                    collector.record_event(*stream, log_index, event)?;
                }
            }
            ResultMessage::Timings(batch_id, timings) => {
                collector.record_timings(batch_id, timings)
            }
        }
    }
    collector.finish()
}
