//! Readmission: adds back whole trades of excluded members while every debit stays covered.
//!
//! 1. Start from the frozen positions, less the trades of the members that stay out.
//! 2. Drop debits of each short slot until none is short ([`removal`]).
//! 3. If the batch has retried trades, include all dropped trades again, and repeat step 2 on those
//!    alone, regardless of age. Keeping an old trade that can never be funded may have unwound many
//!    newer ones, and this recovers them without displacing anything.
//! 4. Add back what still fits, alone or with the trades that fund it ([`add_back`]).
//!
//! A trade between two survivors of exclusion is never dropped. Step 2 always completes: the
//! survivors' trades are viable by themselves, so a short slot has another debit to drop.
//!
//! Choosing the most valuable viable subset is NP-hard, so this is a heuristic. Its work is
//! bounded by operation counts, which are the same on every replica.

mod add_back;
mod rank_queue;
mod removal;

use kairn_protocol::Trade;
use removal::drop_uncovered_debits;

use crate::{
    Parallelism,
    legacy::{
        FrozenBatch, Readmission,
        exclusion::ExclusionResult,
        liquidity::Liquidity,
        trade_graph::{GraphTrade, TradeGraph},
    },
};

/// Whether a trade of two members that do not stay out is included, or for which slot it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TradeState {
    Included,
    /// Dropped, and included again for step 3.
    Reconsidered,
    DroppedForCash,
    DroppedForSecurities,
}

impl TradeState {
    #[inline]
    pub fn is_included(self) -> bool {
        matches!(self, Self::Included | Self::Reconsidered)
    }
}

/// What readmission may do with a member's trades. A trade takes the greater of its parties' roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// Not excluded.
    Survivor,
    /// Excluded, and its trades may be readmitted.
    Candidate,
    /// Excluded, and none of its trades is readmitted. They are never ranked.
    StaysOut,
}

/// The limits on the work of readmission that depend on the rules.
#[derive(Clone, Copy)]
pub(crate) struct WorkLimits {
    /// If a buyer has more than this many purchases that each exceed its cover plus all its sales,
    /// they are dropped before step 2, and no later step reads them.
    pub min_flood_count: usize,
    /// In a long removal, a slot that has read its debits this many times drops them unranked.
    max_ranking_passes: u64,
    /// The most trades that the searches of step 4 read.
    max_search_visits: u64,
}

impl WorkLimits {
    pub const BEFORE_RULES_4: Self = Self {
        min_flood_count: usize::MAX,
        max_ranking_passes: u64::MAX,
        max_search_visits: u64::MAX,
    };
    /// `journal/readmission.md` compares other values.
    pub const RULES_4: Self =
        Self { min_flood_count: 1024, max_ranking_passes: 4, max_search_visits: 1 << 20 };
}

/// The trades that settle: the included ones of which no party stays out.
pub(crate) struct Selection<'a> {
    pub graph: &'a TradeGraph,
    pub liquidity: Liquidity,
    /// By member.
    pub roles: Vec<Role>,
    /// By graph index.
    pub states: Vec<TradeState>,
    /// The graph indexes of the trades of which a party stays out.
    pub absent_trades: Vec<u32>,
    pub trade_visits: u64,
    limits: WorkLimits,
    /// The trade index at which each acknowledging batch starts, in ascending order.
    batch_starts: Vec<u32>,
    /// The mean cash amount of the batch's trades.
    mean_amount: u128,
}

/// Selects the trades that settle. `stays_out` tells which excluded members are not readmitted.
pub(crate) fn readmit_trades<'a>(
    batch: &FrozenBatch,
    graph: &'a TradeGraph,
    mut liquidity: Liquidity,
    exclusion: &ExclusionResult,
    stays_out: impl Fn(usize) -> bool,
    (algorithm, limits): (Readmission, WorkLimits),
    parallelism: Parallelism,
) -> Selection<'a> {
    let roles = exclusion.by_member.iter().enumerate().map(|(member, exclusion)| match exclusion {
        None => Role::Survivor,
        Some(_) if stays_out(member) => Role::StaysOut,
        Some(_) => Role::Candidate,
    });
    liquidity.reset(batch, parallelism);
    let mut selection = Selection {
        graph,
        liquidity,
        roles: roles.collect(),
        states: vec![TradeState::Included; graph.trades.len()],
        absent_trades: Vec::new(),
        trade_visits: 0,
        limits,
        batch_starts: find_batch_starts([&batch.trades.added, &batch.trades.netted]),
        mean_amount: batch.value() / graph.trades.len().max(1) as u128,
    };
    selection.subtract_members_staying_out();
    selection.drop_unpayable_purchases(batch);
    let mut dropped = drop_uncovered_debits(&mut selection, algorithm, TradeState::Included);
    if selection.batch_starts.len() > 1 && !dropped.is_empty() {
        dropped.iter().for_each(|&index| selection.set_state(index, TradeState::Reconsidered));
        dropped = drop_uncovered_debits(&mut selection, algorithm, TradeState::Reconsidered);
    }
    add_back::add_back_trades(&mut selection, dropped);
    selection
}

fn find_batch_starts(parts: [&[Trade]; 2]) -> Vec<u32> {
    let (mut starts, mut start) = (Vec::new(), 0);
    for mut trades in parts {
        while let Some(first) = trades.first() {
            let count =
                trades.partition_point(|trade| trade.number.batch_id() <= first.number.batch_id());
            starts.push(start as u32);
            (start, trades) = (start + count, &trades[count..]);
        }
    }
    starts
}

impl Selection<'_> {
    #[inline]
    pub fn get_role(&self, trade: &GraphTrade) -> Role {
        self.roles[trade.buyer.to_index()].max(self.roles[trade.seller.to_index()])
    }

    /// Returns 0 for the newest batch's trades, and one more for each older batch with trades.
    #[inline]
    fn get_age(&self, trade: &GraphTrade) -> u32 {
        if self.batch_starts.last().is_some_and(|start| *start <= trade.trade_index) {
            return 0;
        }
        let started_count = self.batch_starts.partition_point(|start| *start <= trade.trade_index);
        (self.batch_starts.len() - started_count) as u32
    }

    /// Changes a trade from included to dropped or back, and updates its four slots.
    #[inline]
    fn set_state(&mut self, graph_index: u32, state: TradeState) {
        let trade = &self.graph.trades[graph_index as usize];
        let old_state = std::mem::replace(&mut self.states[graph_index as usize], state);
        assert_ne!(old_state.is_included(), state.is_included(), "{trade:?} is already {state:?}");
        if state.is_included() {
            self.liquidity.add_trade(trade);
        } else {
            self.liquidity.remove_trade(trade);
        }
    }

    fn drop_unpayable_purchases(&mut self, batch: &FrozenBatch) {
        let (graph, min_count) = (self.graph, self.limits.min_flood_count);
        for (buyer, purchases) in graph.purchases.iter().enumerate() {
            if purchases.len() <= min_count || self.roles[buyer] != Role::Candidate {
                continue;
            }
            let totals = &batch.cash_totals[buyer];
            let max_amount = totals.gross_purchases.strict_add_signed(totals.net)
                + u128::from(self.liquidity.get_cover(buyer));
            if totals.gross_purchases <= max_amount.saturating_mul(min_count as u128) {
                continue;
            }
            let is_unpayable = |graph_index: &u32| {
                let trade = &graph.trades[*graph_index as usize];
                u128::from(trade.amount) > max_amount && self.get_role(trade) == Role::Candidate
            };
            let unpayable: Vec<_> = purchases.iter().copied().filter(is_unpayable).collect();
            if unpayable.len() > min_count {
                unpayable.into_iter().for_each(|it| self.set_state(it, TradeState::DroppedForCash));
            }
        }
    }

    fn subtract_members_staying_out(&mut self) {
        if !self.roles.contains(&Role::StaysOut) {
            return;
        }
        for (trade, graph_index) in self.graph.trades.iter().zip(0..) {
            if self.get_role(trade) == Role::StaysOut {
                self.liquidity.remove_trade(trade);
                self.absent_trades.push(graph_index);
            }
        }
    }
}
