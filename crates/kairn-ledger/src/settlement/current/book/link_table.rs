//! The predecessor of each linked trade, and the reverse index.

use std::io;

use kairn_protocol::{TradeDate, TradeNumber};

use crate::{
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

/// Both maps are by submitted trade. A child counts as its root.
#[derive(Clone, Debug, Default)]
pub(super) struct Links {
    /// The successors of each pending predecessor. Some may have been split or cancelled since.
    pub successors: TradeMap<Vec<TradeNumber>>,
    /// The cancelled trades that `after` can still name, each with an upper bound of its trade date.
    pub cancelled: TradeMap<TradeDate>,
    /// The latest trade date of any accepted trade.
    pub latest_trade_date: TradeDate,
    /// No date of `cancelled` is below this.
    pub index_floor: TradeDate,
}

impl Links {
    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        writer.write_value(&(self.latest_trade_date, self.index_floor))?;
        self.successors.write_pages(writer)?;
        self.cancelled.write_pages(writer)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        let (latest_trade_date, index_floor) = reader.read_value()?;
        let (successors, cancelled) =
            (TradeMap::read_pages(reader)?, TradeMap::read_pages(reader)?);
        Ok(Self { successors, cancelled, latest_trade_date, index_floor })
    }
}
