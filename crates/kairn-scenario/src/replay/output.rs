//! The two stages of a replay that write result files.

use std::sync::mpsc::Receiver;

use kairn_protocol::{BatchId, BatchTimings, Event, LogIndex, StreamId, TradeAcks};

use super::planner::OrderedWindow;
use crate::{AckWriter, CollectError, OutputError, ResultCollector, TradeRecordRow, TradeTotals};

pub(super) struct AckMessage {
    pub(super) window: OrderedWindow,
    /// In log order.
    pub(super) group_acks: Vec<TradeAcks>,
}

pub(super) enum ResultMessage {
    Events(LogIndex, Vec<(StreamId, Event)>),
    Timings(BatchId, BatchTimings),
}

pub(super) fn write_acks(
    mut writer: AckWriter,
    messages: Receiver<AckMessage>,
) -> Result<(), OutputError> {
    for AckMessage { window: OrderedWindow { window, log_order }, group_acks } in messages {
        let mut acks = vec![None; window.rows.len()];
        for (row_index, ack) in log_order.iter().zip(group_acks.iter().flat_map(TradeAcks::iter)) {
            acks[*row_index as usize] = Some(ack);
        }
        for (row, ack) in window.rows.iter().zip(acks) {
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
            ResultMessage::Events(log_index, events) => {
                for (stream, event) in &events {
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
