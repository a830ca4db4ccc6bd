//! The two stages of a replay that write result files.

use std::sync::{
    Arc,
    mpsc::{Receiver, SyncSender},
};

use kairn_protocol::{
    BatchCounts, BatchId, BatchTimings, DecodeError, Event, EventBuffer, LogIndex, StreamId,
    TradeAck, decode,
};

use super::{
    error::{ReplayError, send_to_stage},
    windows::Window,
};
use crate::{
    AckWriter, CollectError, OutputError, ResultCollector, TradeRecordRow, TradeTotals, jobs::Job,
    results::BatchTable,
};

/// Where the ledger's thread sends its results.
pub(super) enum Output {
    /// To [`write_acks`] and [`write_results`].
    AllFiles {
        acks: SyncSender<Arc<AnsweredWindow>>,
        results: SyncSender<ResultMessage>,
    },
    BatchesOnly(BatchTable),
}

impl Output {
    pub(super) fn send_window(&self, window: Arc<AnsweredWindow>) -> Result<(), ReplayError> {
        let Self::AllFiles { acks, results } = self else { return Ok(()) };
        send_to_stage(results, ResultMessage::Trades(Arc::clone(&window)))?;
        send_to_stage(acks, window)
    }

    pub(super) fn send_events(
        &self,
        log_index: LogIndex,
        events: &EventBuffer,
    ) -> Result<(), ReplayError> {
        let (Self::AllFiles { results, .. }, false) = (self, events.is_empty()) else {
            return Ok(());
        };
        let events = events.clone();
        let decode_events =
            move || events.iter().map(|(stream, event)| Ok((stream, decode(event)?))).collect();
        send_to_stage(results, ResultMessage::Events(log_index, Job::spawn(decode_events)))
    }

    pub(super) fn send_batch(
        &mut self,
        batch_id: BatchId,
        counts: &BatchCounts,
        timings: BatchTimings,
    ) -> Result<(), ReplayError> {
        match self {
            Self::AllFiles { results, .. } => {
                send_to_stage(results, ResultMessage::Timings(batch_id, timings))
            }
            Self::BatchesOnly(table) => {
                table.write_batch(batch_id, counts, &timings)?;
                Ok(table.flush()?)
            }
        }
    }
}

pub(super) struct AnsweredWindow {
    pub(super) window: Window,
    /// In log order.
    pub(super) acks: Vec<TradeAck>,
}

impl AnsweredWindow {
    /// Returns each row with the ledger's answer, which only a valid row has.
    fn iter_rows(&self) -> impl Iterator<Item = (&TradeRecordRow, Option<TradeAck>)> {
        let Window { rows, log_order, .. } = &self.window;
        let mut acks = vec![None; rows.len()];
        for (row_index, ack) in log_order.iter().zip(&self.acks) {
            acks[*row_index as usize] = Some(*ack);
        }
        rows.iter().zip(acks)
    }
}

type DecodedEvents = Result<Vec<(StreamId, Event)>, DecodeError>;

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
        for (row, ack) in answered.iter_rows() {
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
                for row in answered.iter_rows() {
                    if let (TradeRecordRow::Valid(trade), Some(TradeAck::Accepted(number))) = row {
                        collector.record_accepted_trade(
                            trade.terms.to_trade(trade.submitter, number),
                            trade.trade_id,
                        );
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
