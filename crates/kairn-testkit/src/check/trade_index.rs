//! Every accepted trade of a run, by trade id, in 48 bytes each.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use kairn_protocol::*;
use parking_lot::Mutex;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

use super::{Verdict, check, hash_trade};

/// Keeps a shard's binary search short, and the memory that a growing shard copies small.
const SHARD_COUNT: usize = 4096;

/// 96 bits of a trade id's hash: a billion ids collide with a probability below 10^-11.
type TradeKey = [u32; 3];

fn compute_key(trade_date: TradeDate, trade_id: &TradeId) -> TradeKey {
    let id_hash = xxh3_128(trade_id.as_bytes()) ^ u128::from(trade_date.0);
    [id_hash as u32, (id_hash >> 32) as u32, (id_hash >> 64) as u32]
}

/// A trade that its submitter's stream records as accepted.
pub struct AcceptedTrade {
    key: TradeKey,
    pub number: TradeNumber,
    pub buyer: MemberId,
    pub seller: MemberId,
    is_buyer_submitter: bool,
    terms_hash: u64,
    /// The batch in which the trade ended, or 0.
    final_batch: u32,
    is_cancelled: bool,
    /// When a client first got its number.
    acknowledged_us: AtomicU64,
    was_sent: AtomicBool,
    was_answered_as_new: AtomicBool,
}

impl AcceptedTrade {
    pub fn new(
        trade_date: TradeDate,
        trade_id: &TradeId,
        (trade, optional_hash): (&Trade, u64),
        submitter: MemberId,
    ) -> Self {
        Self {
            key: compute_key(trade_date, trade_id),
            number: trade.number,
            buyer: trade.buyer,
            seller: trade.seller,
            terms_hash: hash_trade(optional_hash, trade, trade.buyer),
            is_buyer_submitter: submitter == trade.buyer,
            final_batch: 0,
            is_cancelled: false,
            acknowledged_us: u64::MAX.into(),
            was_sent: false.into(),
            was_answered_as_new: false.into(),
        }
    }

    /// Returns whether this is the trade that `terms` describe for `party`.
    pub fn has_terms(&self, party: MemberId, terms: TradeTerms, optional_hash: u64) -> bool {
        self.terms_hash
            == hash_trade(optional_hash, &terms.to_trade(party, self.number), self.buyer)
    }

    pub fn get_submitter(&self) -> MemberId {
        if self.is_buyer_submitter { self.buyer } else { self.seller }
    }

    pub fn has_party(&self, members: [MemberId; 2]) -> bool {
        members.contains(&self.buyer) || members.contains(&self.seller)
    }

    pub fn get_final_status(&self) -> TradeStatus {
        match (self.final_batch.into(), self.is_cancelled) {
            (0, _) => TradeStatus::Pending,
            (batch, false) => TradeStatus::Settled(BatchId(batch)),
            (batch, true) => TradeStatus::Cancelled(BatchId(batch)),
        }
    }

    pub fn set_final_status(&mut self, status: TradeStatus) {
        (self.final_batch, self.is_cancelled) = match status {
            TradeStatus::Pending => (0, false),
            TradeStatus::Settled(batch_id) => (batch_id.0 as u32, false),
            TradeStatus::Cancelled(batch_id) => (batch_id.0 as u32, true),
        };
    }

    pub fn mark_sent(&self, acknowledged_us: Option<u64>) {
        self.was_sent.store(true, Relaxed);
        self.acknowledged_us.fetch_min(acknowledged_us.unwrap_or(u64::MAX), Relaxed);
    }

    /// Returns whether this is the first such answer.
    pub fn mark_answered_as_new(&self) -> bool {
        !self.was_answered_as_new.swap(true, Relaxed)
    }

    pub fn was_sent(&self) -> bool {
        self.was_sent.load(Relaxed)
    }

    /// Returns `u64::MAX` if no client got the trade's number.
    pub fn get_acknowledged_us(&self) -> u64 {
        self.acknowledged_us.load(Relaxed)
    }
}

/// Takes the trades of several streams at once.
pub struct TradeIndexBuilder {
    shards: Vec<Mutex<Vec<AcceptedTrade>>>,
}

impl TradeIndexBuilder {
    pub fn new() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect() }
    }

    pub fn insert_trades(&self, trades: Vec<AcceptedTrade>) {
        for trade in trades {
            self.shards[trade.key[2] as usize % SHARD_COUNT].lock().push(trade);
        }
    }

    /// Checks that the ids of each party are unique, and that each batch numbers its trades from 0
    /// without a gap. `count_split_numbers` returns the numbers that a batch gave to splits instead.
    pub fn build_index(
        self,
        count_split_numbers: impl Fn(BatchId) -> usize,
        verdict: &mut Verdict,
    ) -> TradeIndex {
        let mut shards: Vec<_> = self.shards.into_iter().map(Mutex::into_inner).collect();
        verdict.merge_all(shards.par_iter_mut().map(|shard| {
            let mut verdict = Verdict::default();
            shard.sort_unstable_by_key(|trade| trade.key);
            for (index, trade) in shard.iter().enumerate() {
                let mut same_id = shard[index + 1..].iter().take_while(|it| it.key == trade.key);
                verdict.add_count("shared_ids", same_id.clone().count() as u64);
                let is_unique = same_id.all(|it| !it.has_party([trade.buyer, trade.seller]));
                check!(
                    verdict,
                    ExactlyOnce,
                    is_unique,
                    "the id of trade {} is reused",
                    trade.number
                );
            }
            verdict
        }));
        let mut numbers = Vec::with_capacity(shards.iter().map(Vec::len).sum());
        numbers.extend(shards.iter().flatten().map(|trade| trade.number));
        numbers.par_sort_unstable();
        for batch in numbers.chunk_by(|left, right| left.batch_id() == right.batch_id()) {
            let number_count = batch.len() + count_split_numbers(batch[0].batch_id());
            let is_consecutive = batch.is_sorted_by(|left, right| left < right)
                && (batch[batch.len() - 1].index_in_batch() as usize) < number_count;
            check!(
                verdict,
                ExactlyOnce,
                is_consecutive,
                "batch {}: its trade numbers have a gap or a repeat",
                batch[0].batch_id()
            );
        }
        verdict.add_count("trades_accepted", numbers.len() as u64);
        TradeIndex { shards }
    }
}

pub struct TradeIndex {
    /// Each in ascending order of key.
    pub shards: Vec<Vec<AcceptedTrade>>,
}

impl TradeIndex {
    pub fn find_trades(
        &self,
        trade_date: TradeDate,
        trade_id: &TradeId,
    ) -> impl Iterator<Item = &AcceptedTrade> + Clone {
        let key = compute_key(trade_date, trade_id);
        let shard = &self.shards[key[2] as usize % SHARD_COUNT];
        shard[shard.partition_point(|it| it.key < key)..].iter().take_while(move |it| it.key == key)
    }
}
