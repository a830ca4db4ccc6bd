//! A frozen batch: its trades and their net positions, which never change.

use std::sync::{Mutex, OnceLock};

use kairn_protocol::{MemberId, Position, Trade, TradeNumber};

use crate::{
    Parallelism,
    grouping::group_by_member,
    legacy::{
        Cover,
        amendment::BatchTrades,
        edges::{CashTotals, Edge},
        funding::get_capped_cover,
        legs::count_legs,
        slots::Shard,
        trade_graph::TradeGraph,
    },
};

/// The trades of one batch, netted. It is a function of its trades and its member count alone.
#[derive(Debug)]
pub struct FrozenBatch {
    pub(crate) trades: BatchTrades,
    /// By member. An amended batch seldom needs them.
    positions: OnceLock<Vec<Vec<Position>>>,
    pub(crate) cash_totals: Vec<CashTotals>,
    pub(crate) edges: Vec<Edge>,

    pub(crate) shards: Vec<Shard>,
    /// Only the report needs it, so it does not delay the funding calls.
    leg_count: OnceLock<usize>,
    /// Set by `prepare_exclusion`, and taken by the resolution.
    prepared_graph: Mutex<Option<TradeGraph>>,
}

impl FrozenBatch {
    pub(crate) fn new(
        trades: BatchTrades,
        edges: Vec<Edge>,
        cash_totals: Vec<CashTotals>,

        shards: Vec<Shard>,
    ) -> Self {
        let (positions, leg_count, prepared_graph) = Default::default();
        Self { trades, positions, cash_totals, edges, shards, leg_count, prepared_graph }
    }

    /// Only the first call does any work.
    pub(crate) fn group_positions(&self, parallelism: Parallelism) -> &[Vec<Position>] {
        self.positions.get_or_init(|| {
            let parallelism = parallelism.limit_to(self.trades.count_included());
            group_by_member(&self.shards, self.member_count(), parallelism)
        })
    }

    pub fn trades(&self) -> &[Trade] {
        &self.trades.netted
    }

    /// Returns the trades, for the reuse of their buffer, unless an amended batch shares them.
    pub fn into_trades(self) -> Option<Vec<Trade>> {
        std::sync::Arc::into_inner(self.trades.netted)
    }

    pub fn member_count(&self) -> usize {
        self.cash_totals.len()
    }

    /// Returns the non-zero positions of `member`, in ascending order of asset.
    pub fn positions(&self, member: MemberId) -> &[Position] {
        &self.group_positions(Parallelism::Sequential)[member.to_index()]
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

    /// Returns whether `member` is a party to any trade.
    pub fn has_trades(&self, member: MemberId) -> bool {
        // A member that only sells receives cash, and one that buys has purchases.
        self.cash_totals[member.to_index()].net > 0 || self.gross_purchases(member) > 0
    }

    pub fn edge_count(&self) -> u64 {
        self.edges.len() as u64
    }

    /// Returns the number of distinct (edge, instrument) pairs.
    pub fn count_legs(&self, parallelism: Parallelism) -> u64 {
        *self.leg_count.get_or_init(|| {
            let parallelism = parallelism.limit_to(self.trades.count_included());
            parallelism.map(&self.shards[1..], |shard| count_legs(self, shard)).iter().sum()
        }) as u64
    }

    /// Returns the sum of the cash amounts of all trades.
    pub fn value(&self) -> u128 {
        self.cash_totals.iter().map(|totals| totals.gross_purchases).sum()
    }

    pub fn find_trade_index(&self, number: TradeNumber) -> Option<u32> {
        let index = self.trades().binary_search_by_key(&number, |trade| trade.number).ok()?;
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
        self.group_positions(parallelism);
        let mut members = (0..self.member_count() as u16).map(MemberId);
        let is_short = |member| self.is_member_short(member, cover);
        match parallelism.limit_to(self.trades.count_included()) {
            Parallelism::Sequential => members.any(is_short),
            parallelism => parallelism.map(members, is_short).contains(&true),
        }
    }

    /// Builds the indexes of exclusion and readmission ahead of [`crate::legacy::resolve_batch`]. Call it
    /// while waiting for authorisations, if it is likely that somebody will be short.
    pub fn prepare_exclusion(&self, parallelism: Parallelism) {
        let graph = self.take_graph(parallelism.limit_to(self.trades.count_included()));
        *self.prepared_graph.lock().expect("no holder panics") = Some(graph);
    }

    pub(crate) fn take_graph(&self, parallelism: Parallelism) -> TradeGraph {
        let prepared = self.prepared_graph.lock().expect("no holder panics").take();
        prepared.unwrap_or_else(|| TradeGraph::new(self, parallelism))
    }

    pub(crate) fn count_slots(&self) -> usize {
        self.shards.iter().map(|shard| shard.nets.len()).sum()
    }
}
