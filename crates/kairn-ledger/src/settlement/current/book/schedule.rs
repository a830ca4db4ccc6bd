//! The trades that wait for their date, by that date.

use std::io;

use kairn_protocol::{BatchId, TradeDate};

use super::dated_trades::DatedTrades;
use crate::{
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

#[derive(Clone, Debug, Default)]
pub(super) struct Schedule {
    /// The latest settlement date that is due.
    pub due_date: TradeDate,
    /// Whether no trade may join the collecting batch.
    pub is_closed: bool,
    /// The trades whose cause is `NotDue` or `NetworkClosed`.
    pub trades: DatedTrades,
    /// Those of `trades` that have been in a batch.
    pub ages: TradeMap<BatchId>,
}

impl Schedule {
    pub fn count_due_trades(&self) -> usize {
        if self.is_closed { 0 } else { self.trades.count_due_trades(self.due_date) }
    }

    /// Returns the number of trades of the earliest date that has any.
    pub fn count_next_trades(&self) -> usize {
        self.trades.find_first_date().map_or(0, |date| self.trades.count_due_trades(date))
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        writer.write_value(&(self.due_date, self.is_closed))?;
        self.trades.write_snapshot(writer)?;
        self.ages.write_pages(writer)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        let (due_date, is_closed) = reader.read_value()?;
        let trades = DatedTrades::read_snapshot(reader)?;
        Ok(Self { due_date, is_closed, trades, ages: TradeMap::read_pages(reader)? })
    }
}
