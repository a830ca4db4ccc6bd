//! A frozen batch: its trades and their net positions, which never change.

use std::sync::Mutex;

use kairn_protocol::{
    AssetId, MemberId, Position, Trade, TradeNumber,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
};

use crate::{
    Cover, Parallelism,
    edges::{CashTotals, Edge, compute_edges},
    funding::get_capped_cover,
    grouping::group_by_member,
    slots::{Deliveries, Shard, compute_shards},
    transfers::{Transfers, build_transfers},
};

/// Keeps trade indexes, and slot numbers (at most two per trade), within 32 bits.
const MAX_FROZEN_TRADES: usize = 1 << 30;
const VALIDATION_CHUNK_TRADES: usize = 1 << 16;

/// The trades of one batch, netted. It is a function of its trades and its member count alone.
#[derive(Debug)]
pub struct FrozenBatch {
    trades: Vec<Trade>,
    positions: Vec<Vec<Position>>,
    pub(crate) cash_totals: Vec<CashTotals>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) deliveries: Deliveries,
    pub(crate) shards: Vec<Shard>,
    /// Set by `prepare_transfers`, and taken by the resolution.
    prepared_transfers: Mutex<Option<Transfers>>,
}

/// Nets `trades`, which are in ascending order of number, among members `0..member_count`.
///
/// # Panics
///
/// If `trades` is out of order, or holds a trade that admission must reject: one with an unknown
/// or repeated party, with cash as its instrument, or with a size outside `1..=MAX_AMOUNT`.
pub fn compute_positions(
    trades: Vec<Trade>,
    member_count: usize,
    parallelism: Parallelism,
) -> FrozenBatch {
    let parallelism = parallelism.limit_to(trades.len());
    let max_asset = validate_trades(&trades, member_count, parallelism);
    let (edges, cash_totals) = compute_edges(&trades, member_count, parallelism);
    let deliveries = Deliveries::new(&trades, max_asset.to_index() + 1, parallelism);
    let shards = compute_shards(&deliveries, &cash_totals, parallelism);
    let positions = group_by_member(&shards, member_count, parallelism);
    let prepared_transfers = Mutex::new(None);
    FrozenBatch { trades, positions, cash_totals, edges, deliveries, shards, prepared_transfers }
}

/// Asserts the preconditions of [`compute_positions`], and returns the highest asset traded.
fn validate_trades(trades: &[Trade], member_count: usize, parallelism: Parallelism) -> AssetId {
    assert!(member_count <= MAX_MEMBERS, "member_count {member_count} exceeds {MAX_MEMBERS}");
    assert!(trades.len() <= MAX_FROZEN_TRADES, "{} trades exceed the limit", trades.len());
    let starts = (0..trades.len()).step_by(VALIDATION_CHUNK_TRADES);
    let max_assets = parallelism.map(starts, |start| {
        let mut previous_number = start.checked_sub(1).map(|index| trades[index].number);
        let mut max_asset = AssetId::CASH;
        for trade in trades[start..].iter().take(VALIDATION_CHUNK_TRADES) {
            let is_valid = previous_number < Some(trade.number)
                && trade.buyer != trade.seller
                && usize::from(trade.buyer.0.max(trade.seller.0)) < member_count
                && (1..=MAX_INSTRUMENTS).contains(&trade.instrument.to_index())
                && (1..=MAX_AMOUNT).contains(&trade.quantity)
                && (1..=MAX_AMOUNT).contains(&trade.amount);
            assert!(is_valid, "{trade:?} is invalid or out of order; member_count {member_count}");
            previous_number = Some(trade.number);
            max_asset = AssetId(max_asset.0.max(trade.instrument.0));
        }
        max_asset
    });
    max_assets.into_iter().max().unwrap_or(AssetId::CASH)
}

impl FrozenBatch {
    pub fn trades(&self) -> &[Trade] {
        &self.trades
    }

    pub fn member_count(&self) -> usize {
        self.positions.len()
    }

    /// Returns the non-zero positions of `member`, in ascending order of asset.
    pub fn positions(&self, member: MemberId) -> &[Position] {
        &self.positions[member.to_index()]
    }

    /// Returns the sum of the debit cash edges of `member`: the most that member exclusion can
    /// leave it owing.
    pub fn worst_case_cash(&self, member: MemberId) -> u128 {
        self.cash_totals[member.to_index()].worst_case
    }

    /// Returns the cash amount of all purchases of `member`: the most that any subset of the
    /// trades, and so any result of holds and readmission, can leave it owing.
    pub fn gross_purchases(&self, member: MemberId) -> u128 {
        self.cash_totals[member.to_index()].gross_purchases
    }

    pub fn edge_count(&self) -> u64 {
        self.edges.len() as u64
    }

    /// Returns the number of distinct (edge, instrument) pairs.
    pub fn leg_count(&self) -> u64 {
        self.shards.iter().map(|shard| shard.leg_count as u64).sum()
    }

    /// Returns the sum of the cash amounts of all trades.
    pub fn value(&self) -> u128 {
        self.cash_totals.iter().map(|totals| totals.gross_purchases).sum()
    }

    pub fn find_trade_index(&self, number: TradeNumber) -> Option<u32> {
        let index = self.trades.binary_search_by_key(&number, |trade| trade.number).ok()?;
        Some(index as u32)
    }

    /// Returns whether any frozen debit of `member` exceeds its cover.
    pub fn is_member_short(&self, member: MemberId, cover: &impl Cover) -> bool {
        // Collecting a block's debits first removes an unpredictable branch from between the
        // lookups, so that their cache misses overlap.
        const BLOCK_LENGTH: usize = 128;
        self.positions(member).chunks(BLOCK_LENGTH).any(|block| {
            let mut debit_indexes = [0u8; BLOCK_LENGTH];
            let mut debit_count = 0;
            for (index, position) in block.iter().enumerate() {
                debit_indexes[debit_count] = index as u8;
                debit_count += usize::from(position.net < 0);
            }
            debit_indexes[..debit_count].iter().any(|&index| {
                let Position { asset, net } = block[usize::from(index)];
                i128::from(get_capped_cover(cover, member, asset)) + net < 0
            })
        })
    }

    pub fn is_anybody_short(&self, cover: &impl Cover, parallelism: Parallelism) -> bool {
        let mut members = (0..self.member_count() as u16).map(MemberId);
        let is_short = |member| self.is_member_short(member, cover);
        match parallelism.limit_to(self.trades.len()) {
            Parallelism::Sequential => members.any(is_short),
            parallelism => parallelism.map(members, is_short).contains(&true),
        }
    }

    /// Builds the transfers that settle every trade ahead of [`crate::resolve_batch`]. Call it while
    /// waiting for authorisations, if it is likely that nobody will be short.
    pub fn prepare_transfers(&self, parallelism: Parallelism) {
        // No cover reaches a larger net, so such a batch never settles whole.
        let mut nets = self.shards.iter().flat_map(|shard| &shard.nets);
        if nets.all(|net| net.unsigned_abs() <= u128::from(MAX_AMOUNT)) {
            let transfers = self.take_transfers(parallelism.limit_to(self.trades.len()));
            *self.prepared_transfers.lock().expect("no holder panics") = Some(transfers);
        }
    }

    /// Returns the transfers that settle every trade. Each debit must be at most `MAX_AMOUNT`.
    pub(crate) fn take_transfers(&self, parallelism: Parallelism) -> Transfers {
        let prepared = self.prepared_transfers.lock().expect("no holder panics").take();
        let get_net = |shard: &Shard, offset: usize| shard.nets[offset];
        prepared.unwrap_or_else(|| build_transfers(self, get_net, parallelism))
    }

    pub(crate) fn count_slots(&self) -> usize {
        self.shards.iter().map(|shard| shard.nets.len()).sum()
    }
}
