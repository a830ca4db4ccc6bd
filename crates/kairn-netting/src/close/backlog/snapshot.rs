//! The stored form of the backlog: pages that seldom change, and a small header.

use std::{
    any::Any,
    sync::{Arc, Weak},
};

use kairn_protocol::{
    BatchId, MemberId,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
};
use serde::{Deserialize, Serialize};

use super::{
    Backlog, BacklogMember, BacklogShard, Note, Outage, SweepCursor,
    apply::{StoreChange, update_members},
    store::{PAGE_LENGTH, Page, Store},
};
use crate::{
    Parallelism,
    close::{
        Blocker, SHARD_COUNT,
        frozen::SlotKey,
        record::{Record, get_instrument},
    },
};

const BLOCKERS_PER_BYTE: usize = 4;
const BLOCKER_CODES: [Option<Blocker>; 3] = [None, Some(Blocker::Cash), Some(Blocker::Securities)];

/// Within one history, pages with equal ids have equal contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    pub shard: u8,
    pub index: u32,
    pub version: BatchId,
}

/// Up to 1,024 trades, some of which may no longer wait. A clone shares them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogPage {
    pub id: PageId,
    records: Arc<Vec<Record>>,
}

impl BacklogPage {
    /// While the result lives, a page at the same address has the same id and contents.
    pub fn get_identity(&self) -> Weak<dyn Any + Send + Sync> {
        Arc::downgrade(&self.records) as _
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct PageHeader {
    id: PageId,
    /// Two bits for each record of the page: its index in `BLOCKER_CODES`. The low bits of the bytes are
    /// those of the first quarter of the records, and so on, because that order is vectorised.
    blocker_codes: Vec<u8>,
}

fn pack_blockers(blockers: &[Option<Blocker>; PAGE_LENGTH], record_count: usize) -> Vec<u8> {
    let mut codes = vec![0; record_count.div_ceil(BLOCKERS_PER_BYTE)];
    for (quarter, shift) in blockers.chunks(codes.len()).zip([0, 2, 4, 6]) {
        for (code, blocker) in codes.iter_mut().zip(quarter) {
            *code |= blocker.map_or(0, |blocker| (blocker as u8).wrapping_add(1)) << shift;
        }
    }
    codes
}

/// All the state of a backlog other than its pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogHeader {
    /// In ascending order.
    pages: Vec<PageHeader>,
    /// By shard.
    notes: Vec<Vec<(SlotKey, Note)>>,
    /// By member: `is_noted` and `outage`.
    members: Vec<(bool, Option<Outage>)>,
    sweep_cursor: SweepCursor,
}

impl BacklogHeader {
    /// Returns the pages that [`Backlog::restore`] needs, in the order in which it needs them.
    pub fn iter_page_ids(&self) -> impl Iterator<Item = PageId> {
        self.pages.iter().map(|page| page.id)
    }
}

/// A backlog at one time. A caller that has stored a page with the same id need not write it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogSnapshot {
    pub header: BacklogHeader,
    pub pages: Vec<BacklogPage>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidSnapshot {
    #[error("the backlog's header has an invalid count, cursor or order of pages")]
    Header,
    #[error("the backlog's pages are not those that its header lists")]
    PageList,
    #[error("the backlog's page {0:?} has an invalid length, blocker or trade")]
    Page(PageId),
}

impl Backlog {
    /// It copies two bits a trade, and shares the trades.
    pub fn snapshot(&self) -> BacklogSnapshot {
        let (mut page_headers, mut pages) = (Vec::new(), Vec::new());
        for (shard, BacklogShard { store, .. }) in (0..).zip(&self.shards) {
            let shard_pages = (0..).zip(&store.pages).zip(store.blockers.as_chunks().0);
            for ((index, page), blockers) in shard_pages.filter(|it| it.0.1.trade_count > 0) {
                let id = PageId { shard, index, version: page.version };
                let blocker_codes = pack_blockers(blockers, page.records.len());
                page_headers.push(PageHeader { id, blocker_codes });
                pages.push(BacklogPage { id, records: page.records.clone() });
            }
        }
        let notes = self.shards.iter().map(|shard| shard.notes.iter().map(|it| (*it.0, *it.1)));
        let header = BacklogHeader {
            pages: page_headers,
            notes: notes.map(Vec::from_iter).collect(),
            members: self.members.iter().map(|it| (it.is_noted, it.outage)).collect(),
            sweep_cursor: self.sweep_cursor,
        };
        BacklogSnapshot { header, pages }
    }

    /// Returns a backlog that behaves exactly as the one of which `snapshot` was taken.
    pub fn restore(
        BacklogSnapshot { header, pages }: BacklogSnapshot,
        parallelism: Parallelism,
    ) -> Result<Self, InvalidSnapshot> {
        let member_count = header.members.len();
        let is_valid = header.notes.len() == SHARD_COUNT
            && member_count <= MAX_MEMBERS
            && usize::from(header.sweep_cursor.shard) < SHARD_COUNT
            && header.iter_page_ids().is_sorted_by(|a, b| (a.shard, a.index) < (b.shard, b.index))
            && header.iter_page_ids().all(|id| {
                usize::from(id.shard) < SHARD_COUNT && id.index < u32::MAX / PAGE_LENGTH as u32
            });
        if !is_valid {
            return Err(InvalidSnapshot::Header);
        }
        if !header.iter_page_ids().eq(pages.iter().map(|page| page.id)) {
            return Err(InvalidSnapshot::PageList);
        }
        let parallelism = parallelism.limit_to(pages.iter().map(|page| page.records.len()).sum());
        let shards = parallelism.map((0..).zip(header.notes), |(shard_index, notes)| {
            let pages = header.pages.iter().zip(&pages).filter(|it| it.0.id.shard == shard_index);
            let mut shard = BacklogShard::from_store(restore_store(pages, member_count)?);
            notes.into_iter().for_each(|(key, note)| _ = shard.note_position(key, note));
            Ok(shard)
        });
        let members = header.members.iter().map(|&(is_noted, outage)| BacklogMember {
            is_noted,
            outage,
            ..BacklogMember::default()
        });
        let mut backlog = Self {
            shards: shards.into_iter().collect::<Result<_, _>>()?,
            members: members.collect(),
            sweep_cursor: header.sweep_cursor,
            edges: Default::default(),
        };
        let Self { shards, members, edges, .. } = &mut backlog;
        let iter_changes = |shard: usize| {
            let store = &shards[shard].store;
            store.iter_indexes().map(|index| {
                let (record, new) = (*store.get_record(index), store.get_blocker(index));
                StoreChange { index, record, old: None, new }
            })
        };
        update_members((shards, members, edges), iter_changes, parallelism);
        Ok(backlog)
    }
}

fn restore_store<'a>(
    shard_pages: impl Iterator<Item = (&'a PageHeader, &'a BacklogPage)>,
    member_count: usize,
) -> Result<Store, InvalidSnapshot> {
    let (mut pages, mut blockers) = (Vec::new(), Vec::new());
    for (PageHeader { id, blocker_codes }, BacklogPage { records, .. }) in shard_pages {
        let error = || InvalidSnapshot::Page(*id);
        if records.len() > PAGE_LENGTH
            || blocker_codes.len() != records.len().div_ceil(BLOCKERS_PER_BYTE)
        {
            return Err(error());
        }
        pages.resize(id.index as usize, Page::default());
        blockers.resize(pages.len() * PAGE_LENGTH, None);
        let mut trade_count = 0;
        for (offset, record) in records.iter().enumerate() {
            let code = (blocker_codes[offset % blocker_codes.len()]
                >> (offset / blocker_codes.len() * 2))
                & 3;
            let blocker = *BLOCKER_CODES.get(usize::from(code)).ok_or_else(error)?;
            if blocker.is_some_and(|it| !is_valid_record(record, id.shard, it, member_count)) {
                return Err(error());
            }
            trade_count += usize::from(blocker.is_some());
            blockers.push(blocker);
        }
        pages.push(Page { version: id.version, records: records.clone(), trade_count });
    }
    blockers.resize(pages.len() * PAGE_LENGTH, None);
    Ok(Store::from_pages(pages, blockers))
}

fn is_valid_record(record: &Record, shard: u8, blocker: Blocker, member_count: usize) -> bool {
    let highest_party: MemberId = record.buyer().max(record.seller());
    record.buyer() != record.seller()
        && highest_party.to_index() < member_count
        && get_instrument(shard.into(), record.book()).to_index() <= MAX_INSTRUMENTS
        && record.quantity.max(record.amount) <= MAX_AMOUNT
        && blocker.get_debit(record.quantity, record.amount) > 0
}
