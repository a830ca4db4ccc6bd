//! The stored form of the book.

use std::{collections::BTreeSet, io};

use kairn_netting::{
    Parallelism,
    close::{Backlog, BacklogSnapshot, Collector, EligibleTrade, InvalidSnapshot, TradeCopy},
};
use kairn_protocol::{MemberId, TradeNumber, encode_into};

use super::{
    BatchTrades, Book, Defaults, Instruments, Links, Schedule, Splits, TermsTable,
    parked_trade::ParkedTrade,
};
use crate::{
    book_change::PartyRecords,
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

/// It copies the trades of the unsettled batches, and shares all others.
#[derive(Clone, Debug)]
pub(crate) struct BookSnapshot {
    /// The frozen batches, and then the collecting one.
    batches: Vec<BatchSnapshot>,
    backlog: BacklogSnapshot,
    parked: TradeMap<ParkedTrade>,
    records: TradeMap<PartyRecords>,
    cancelled: BTreeSet<TradeNumber>,
    is_available: Vec<bool>,
    is_scan_due: bool,
    defaulted: BTreeSet<MemberId>,
    terms: TermsTable,
    schedule: Schedule,
    links: Links,
    splits: Splits,
    instruments: Instruments,
}

#[derive(Clone, Debug)]
struct BatchSnapshot {
    trades: BatchTrades,
    member_count: usize,
    eligible: TradeCopy,
}

impl BatchSnapshot {
    fn write(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        let BatchTrades { batch_id, is_closed, accepted, causes, earlier } = &self.trades;
        writer.write_value(&(batch_id, is_closed, self.member_count))?;
        writer.write_items(accepted.iter().zip(causes))?;
        writer.write_items(earlier.iter())?;
        writer.write_items(self.eligible.iter_trades())
    }

    fn read(reader: &mut SnapshotReader) -> io::Result<Self> {
        let (batch_id, is_closed, member_count) = reader.read_value()?;
        let mut trades = BatchTrades { is_closed, ..BatchTrades::new(batch_id) };
        reader.read_items(|(locator, cause)| {
            trades.accepted.push(locator);
            trades.causes.push(cause);
        })?;
        trades.earlier = reader.collect_items()?;
        Ok(Self {
            trades,
            member_count,
            eligible: reader.collect_items::<(EligibleTrade, bool), _>()?,
        })
    }

    fn collect_trades(&self) -> Collector {
        let mut collector = Collector::default();
        self.eligible.iter_trades().for_each(|(eligible, _)| collector.add(eligible));
        collector
    }
}

impl BookSnapshot {
    pub fn write(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        writer.write_value(&(
            self.batches.len(),
            &self.is_available,
            self.is_scan_due,
            &self.defaulted,
        ))?;
        self.batches.iter().try_for_each(|batch| batch.write(writer))?;
        writer.write_value(&self.backlog.header)?;
        let pages = self.backlog.pages.iter().map(|page| (page.get_identity(), page));
        writer.write_pages(pages, encode_into)?;
        self.parked.write_pages(writer)?;
        self.records.write_pages(writer)?;
        writer.write_items(&self.cancelled)?;
        self.terms.write_snapshot(writer)?;
        self.schedule.write_snapshot(writer)?;
        self.links.write_snapshot(writer)?;
        self.splits.write_snapshot(writer)?;
        writer.write_value(&self.instruments)
    }

    pub fn read(reader: &mut SnapshotReader, parallelism: Parallelism) -> io::Result<Self> {
        let (batch_count, is_available, is_scan_due, defaulted): (usize, _, _, _) =
            reader.read_value()?;
        let batches =
            (0..batch_count).map(|_| BatchSnapshot::read(reader)).collect::<io::Result<_>>()?;
        let header = reader.read_value()?;
        let backlog = BacklogSnapshot { header, pages: reader.collect_pages(parallelism)? };
        let (parked, records) = (TradeMap::read_pages(reader)?, TradeMap::read_pages(reader)?);
        let cancelled = reader.collect_items::<TradeNumber, _>()?;
        Ok(Self {
            batches,
            backlog,
            parked,
            records,
            cancelled,
            is_available,
            is_scan_due,
            defaulted,
            terms: TermsTable::read_snapshot(reader)?,
            schedule: Schedule::read_snapshot(reader)?,
            links: Links::read_snapshot(reader)?,
            splits: Splits::read_snapshot(reader)?,
            instruments: reader.read_value()?,
        })
    }

    pub fn restore_book(mut self, parallelism: Parallelism) -> Result<Book, InvalidSnapshot> {
        let collecting = self.batches.pop().ok_or(InvalidSnapshot::Header)?;
        let frozen = self.batches.into_iter().map(|stored| {
            let mut batch = stored.collect_trades().freeze(
                stored.trades.batch_id,
                stored.member_count,
                parallelism,
            );
            for (eligible, _) in
                stored.eligible.iter_trades().filter(|(_, is_withdrawn)| *is_withdrawn)
            {
                batch.withdraw(&eligible.trade);
            }
            (stored.trades, batch)
        });
        let mut book = Book {
            collector: collecting.collect_trades(),
            collecting: collecting.trades,
            frozen: frozen.collect(),
            slot_cache: Default::default(),
            closed: None,
            backlog: Backlog::restore(self.backlog, parallelism)?,
            parked: TradeMap::default(),
            parked_totals: Vec::new(),
            records: self.records,
            cancelled: self.cancelled,
            is_available: self.is_available,
            is_scan_due: self.is_scan_due,
            terms: self.terms,
            schedule: self.schedule,
            links: self.links,
            splits: self.splits,
            instruments: self.instruments,
            defaults: Defaults::new(self.defaulted),
        };
        self.parked.iter().for_each(|(_, parked)| book.insert_parked(*parked));
        Ok(book)
    }
}

impl Book {
    /// It omits the closed batch.
    pub fn take_snapshot(&self, parallelism: Parallelism) -> BookSnapshot {
        let frozen = self.frozen.iter().map(|(trades, batch)| BatchSnapshot {
            trades: trades.clone(),
            member_count: batch.member_count(),
            eligible: batch.copy_trades(parallelism),
        });
        let collecting = BatchSnapshot {
            trades: self.collecting.clone(),
            member_count: self.is_available.len(),
            eligible: self.collector.copy_trades(parallelism),
        };
        BookSnapshot {
            batches: frozen.chain([collecting]).collect(),
            backlog: self.backlog.snapshot(),
            parked: self.parked.clone(),
            records: self.records.clone(),
            cancelled: self.cancelled.clone(),
            is_available: self.is_available.clone(),
            is_scan_due: self.is_scan_due,
            terms: self.terms.clone(),
            schedule: self.schedule.clone(),
            links: self.links.clone(),
            splits: self.splits.clone(),
            instruments: self.instruments.clone(),
            defaulted: self.defaults.declared.clone(),
        }
    }
}

/// A clone rebuilds every index, so it takes time in proportion to the trades.
impl Clone for Book {
    fn clone(&self) -> Self {
        let book =
            self.take_snapshot(Parallelism::Sequential).restore_book(Parallelism::Sequential);
        Self { closed: self.closed.clone(), ..book.expect("the book's own snapshot is valid") }
    }
}
