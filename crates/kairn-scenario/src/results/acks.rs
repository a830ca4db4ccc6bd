//! `acks.csv`.

use std::path::Path;

use kairn_protocol::TradeAck;

use super::{OutputError, TableWriter, names::Names};
use crate::{RejectedRow, Scenario, ScheduledTrade};

/// Takes one call per row of `trades.csv`, in that file's order.
pub struct AckWriter {
    table: TableWriter,
    names: Names,
}

impl AckWriter {
    pub fn create(output_directory: &Path, scenario: &Scenario) -> Result<Self, OutputError> {
        let header = "trade_id,submitter,status,batch_id,reason";
        let table = TableWriter::create(output_directory, "acks.csv", header)?;
        Ok(Self { table, names: Names::new(scenario) })
    }

    #[inline]
    pub fn write_ack(&mut self, trade: &ScheduledTrade, ack: TradeAck) -> Result<(), OutputError> {
        let submitter = self.names.get_bic(trade.submitter);
        self.table.push_text(trade.trade_id.as_bytes()).push_name(submitter);
        self.write_status(ack)
    }

    pub fn write_rejected(&mut self, row: &RejectedRow) -> Result<(), OutputError> {
        self.table.push_text(&row.trade_id).push_text(&row.submitter);
        self.write_status(TradeAck::Rejected(row.reason))
    }

    pub fn finish(self) -> Result<(), OutputError> {
        self.table.finish()
    }

    #[inline]
    fn write_status(&mut self, ack: TradeAck) -> Result<(), OutputError> {
        let (status, number) = match ack {
            TradeAck::Accepted(number) => ("accepted", number),
            TradeAck::Duplicate(number) => ("duplicate", number),
            TradeAck::Rejected(reason) => {
                self.table.push_name("rejected").push_name("");
                return self.table.push_text(reason.to_string().as_bytes()).end_row();
            }
        };
        self.table.push_name(status).push_integer(number.batch_id().0).push_name("").end_row()
    }
}
