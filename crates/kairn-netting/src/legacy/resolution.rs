//! Decides which trades of a frozen batch settle, and by which transfers.

use kairn_protocol::{
    AssetId, BatchCounts, Exclusion, MemberId, StatementTransfer, limits::MAX_AMOUNT,
};

use crate::{
    Parallelism,
    legacy::{
        Cover, FrozenBatch, Funding, MemberStatus, RollCause, RolledTrade, compute_positions,
        exclusion::{ExclusionResult, exclude_members},
        funding::get_capped_cover,
        legs::Legs,
        liquidity::Liquidity,
        readmission::{WorkLimits, readmit_trades},
        rolled::{Explanation, explain_rolled_trades, list_rolled_trades},
        slots::Shard,
        trade_graph::TradeGraph,
        transfers::{Transfers, build_transfers},
    },
};

/// A step of [`resolve_batch`]. If nobody is short, only the first and the last run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Removes withheld trades, and checks whether anybody is short.
    Cover,
    /// Reads all cover, and builds the legs.
    Legs,
    Exclusion,
    Readmission,
    /// Builds the transfers, the causes and the shortfalls.
    Transfers,
}

/// The outcome of a batch. Every debit in it is covered, and each asset's transfers sum to zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolution {
    /// In ascending order of trade index. Every other trade settles.
    pub rolled: Vec<RolledTrade>,
    /// By member, in ascending order of asset.
    pub transfers: Vec<Vec<StatementTransfer>>,
    /// By member, in ascending order of asset: the further cover with which it could also have
    /// settled the trades that rolled for its own cash or securities.
    pub shortfalls: Vec<Vec<(AssetId, u128)>>,
    /// In order of round, then of member.
    pub exclusions: Vec<Exclusion>,
    /// `retried_count`, `cancelled_count` and `backlog_count` are 0: only the caller knows them.
    /// So is `leg_count`, since [`FrozenBatch::count_legs`] may need a pass over the trades.
    pub counts: BatchCounts,
}

/// Resolves `batch` against `funding`, by rules 1 to 3. It calls `on_step` as each step ends, so that
/// a caller with a clock can time the steps.
///
/// # Panics
///
/// If `funding.statuses` does not have one status per member, or `funding.withheld` has an index
/// that is not a trade's.
pub fn resolve_batch(
    batch: &FrozenBatch,
    funding: &Funding<impl Cover>,
    parallelism: Parallelism,
    mut on_step: impl FnMut(Step),
) -> Resolution {
    assert_eq!(funding.statuses.len(), batch.member_count(), "expected one status per member");
    let trades = batch.trades();
    let parallelism = parallelism.limit_to(trades.len());
    let resolution = match &list_withheld_trades(batch, funding)[..] {
        [] => resolve_all_trades(batch, funding, parallelism, &mut on_step),
        withheld => {
            let mut causes = vec![None; trades.len()];
            withheld.iter().for_each(|it| causes[it.trade_index as usize] = Some(it.cause));
            // A withheld trade changes edges, legs and worst cases, so the rest is netted again.
            let pairs = trades.iter().zip(&causes).filter(|(_, cause)| cause.is_none());
            let eligible_trades = pairs.map(|(trade, _)| *trade).collect();
            let eligible = compute_positions(eligible_trades, batch.member_count(), parallelism);
            let resolution = resolve_all_trades(&eligible, funding, parallelism, &mut on_step);
            let mut rolled = resolution.rolled.iter().peekable();
            for (cause, index) in causes.iter_mut().filter(|cause| cause.is_none()).zip(0..) {
                *cause = rolled.next_if(|next| next.trade_index == index).map(|next| next.cause);
            }
            Resolution { rolled: list_rolled_trades(&causes), ..resolution }
        }
    };
    let resolution = resolution.add_batch_counts(batch);
    on_step(Step::Transfers);
    resolution
}

/// Returns what [`resolve_batch`] does if nobody is short or suspended and no trade is withheld, so
/// that a caller can compute it while it waits for authorisations. Returns `None` if a debit
/// exceeds every possible cover.
pub fn resolve_funded_batch(batch: &FrozenBatch, parallelism: Parallelism) -> Option<Resolution> {
    let parallelism = parallelism.limit_to(batch.trades().len());
    let mut nets = batch.shards.iter().flat_map(|shard| &shard.nets);
    nets.all(|net| *net >= -i128::from(MAX_AMOUNT))
        .then(|| settle_all_trades(batch, parallelism).add_batch_counts(batch))
}

pub(crate) fn settle_all_trades(batch: &FrozenBatch, parallelism: Parallelism) -> Resolution {
    let get_net = |shard: &Shard, offset: usize| shard.nets[offset];
    let mut resolution = Resolution::from_transfers(build_transfers(batch, get_net, parallelism));
    resolution.counts.settled_value = batch.value();
    resolution
}

/// Returns, in ascending order, the trades that roll whatever the cover.
pub(crate) fn list_withheld_trades<C>(
    batch: &FrozenBatch,
    funding: &Funding<C>,
) -> Vec<RolledTrade> {
    let is_suspended = |member: usize| funding.statuses[member] == MemberStatus::Suspended;
    let has_suspended_party = funding.statuses.contains(&MemberStatus::Suspended)
        && batch
            .edges
            .iter()
            .any(|edge| is_suspended(edge.low.to_index()) || is_suspended(edge.high.to_index()));
    if !has_suspended_party {
        let cause = RollCause::Withheld;
        return funding
            .withheld
            .iter()
            .map(|&trade_index| RolledTrade { trade_index, cause })
            .collect();
    }
    let mut causes = vec![None; batch.trades().len()];
    for &trade_index in funding.withheld {
        causes[trade_index as usize] = Some(RollCause::Withheld);
    }
    for (cause, trade) in causes.iter_mut().zip(batch.trades()) {
        if is_suspended(trade.buyer.to_index()) || is_suspended(trade.seller.to_index()) {
            *cause = Some(RollCause::Suspended);
        }
    }
    list_rolled_trades(&causes)
}

/// Resolves a batch in which every trade may settle. It sets only `settled_value` and the counts of
/// its own work.
fn resolve_all_trades(
    batch: &FrozenBatch,
    funding: &Funding<impl Cover>,
    parallelism: Parallelism,
    on_step: &mut impl FnMut(Step),
) -> Resolution {
    let is_anybody_short = batch.is_anybody_short(funding.cover, parallelism);
    on_step(Step::Cover);
    if !is_anybody_short {
        return settle_all_trades(batch, parallelism);
    }

    let graph = &batch.take_graph(parallelism);
    let (mut liquidity, exposure) = Liquidity::new(batch, graph, funding.cover, parallelism);
    let legs = Legs::new(batch, graph, &liquidity, &exposure, parallelism);
    on_step(Step::Legs);

    let exclusion =
        exclude_members(batch, graph, &mut liquidity, &exposure, legs, &Default::default());
    on_step(Step::Exclusion);
    resolve_exclusion(
        (batch, graph, liquidity, WorkLimits::BEFORE_RULES_4),
        exclusion,
        funding,
        parallelism,
        on_step,
    )
}

/// The steps of [`resolve_all_trades`] after exclusion.
pub(crate) fn resolve_exclusion(
    (batch, graph, liquidity, limits): (&FrozenBatch, &TradeGraph, Liquidity, WorkLimits),
    exclusion: ExclusionResult,
    funding: &Funding<impl Cover>,
    parallelism: Parallelism,
    on_step: &mut impl FnMut(Step),
) -> Resolution {
    let readmission = (funding.readmission, limits);
    let stays_out = |member: usize| funding.is_staying_out(MemberId(member as u16));
    let selection =
        readmit_trades(batch, graph, liquidity, &exclusion, stays_out, readmission, parallelism);
    on_step(Step::Readmission);

    let get_net =
        |shard: &Shard, offset| selection.liquidity.get_covered_net(shard.first_slot + offset);
    let resolution = Resolution::from_transfers(build_transfers(batch, get_net, parallelism));
    let readmission_trade_visits = selection.trade_visits;
    let Explanation { rolled, rolled_value, shortfalls } =
        explain_rolled_trades(batch, selection, &exclusion.by_member, funding.statuses);
    let counts = BatchCounts {
        settled_value: batch.value() - rolled_value,
        readmission_trade_visits,
        ..resolution.counts
    };
    Resolution { rolled, shortfalls, counts, ..resolution }.add_exclusion(exclusion)
}

impl Resolution {
    /// Returns the cover that is left after the transfers.
    pub(crate) fn compute_slack(
        &self,
        cover: &impl Cover,
        member: MemberId,
        asset: AssetId,
    ) -> i128 {
        let transfers = &self.transfers[member.to_index()];
        let transfers = &transfers[transfers.partition_point(|it| it.asset < asset)..];
        let amounts =
            transfers.iter().take_while(|it| it.asset == asset).map(|it| i128::from(it.amount));
        i128::from(get_capped_cover(cover, member, asset)) + amounts.sum::<i128>()
    }

    /// Returns the cause of each of `trade_count` trades, by index. A trade without one settles.
    pub(crate) fn list_causes(&self, trade_count: usize) -> Vec<Option<RollCause>> {
        let mut causes = vec![None; trade_count];
        self.rolled.iter().for_each(|it| causes[it.trade_index as usize] = Some(it.cause));
        causes
    }

    pub(crate) fn add_exclusion(mut self, exclusion: ExclusionResult) -> Self {
        self.counts = BatchCounts {
            excluded_count: exclusion.exclusions.len() as u64,
            exclusion_rounds: exclusion.exclusions.last().map_or(0, |last| last.round.into()),
            exclusion_edge_visits: exclusion.edge_visits,
            exclusion_leg_visits: exclusion.leg_visits,
            ..self.counts
        };
        Self { exclusions: exclusion.exclusions, ..self }
    }

    fn add_batch_counts(mut self, batch: &FrozenBatch) -> Self {
        let trades = batch.trades();
        self.counts = BatchCounts {
            trade_count: trades.len() as u64,
            edge_count: batch.edge_count(),
            settled_count: (trades.len() - self.rolled.len()) as u64,
            rolled_count: self.rolled.len() as u64,
            value: batch.value(),
            ..self.counts
        };
        self
    }

    fn from_transfers(transfers: Transfers) -> Self {
        Self {
            rolled: Vec::new(),
            shortfalls: vec![Vec::new(); transfers.by_member.len()],
            exclusions: Vec::new(),
            counts: BatchCounts {
                transfer_count: transfers.count,
                transfer_lower_bound: transfers.lower_bound,
                ..BatchCounts::default()
            },
            transfers: transfers.by_member,
        }
    }
}
