//! Resolves a batch from rules 4, together with the waiting trades that it carries.
//!
//! 1. Some waiting trades are retried. They join the batch's own trades, and the withheld ones leave.
//! 2. Exclusion runs on those and the nets of the others. Waiting trades between two survivors join too.
//! 3. Readmission chooses among the trades that joined.
//! 4. Completion settles any other trade that is covered.
//! 5. From rules 5, a search settles the chains and the older trades that step 1 left out.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::HashMap;
use itertools::Itertools;
use kairn_protocol::{AssetId, BatchCounts, MemberId, Side, Trade, TradeNumber};

use super::{
    FindTrades, PositionKey, QueueKind, WaitingExposure, WaitingTrades,
    completion::Completion,
    retry::take_retried_trades,
    set_search::{Revision, SearchInput, StepCounts, search_trade_sets},
};
use crate::{
    Parallelism,
    legacy::{
        Absence, Cover, FrozenBatch, Funding, MemberStatus, Readmission, Resolution, RollCause,
        RolledTrade, Step,
        exclusion::{ExclusionResult, exclude_members},
        legs::Legs,
        liquidity::Liquidity,
        readmission::{Role, WorkLimits},
        resolution::{list_withheld_trades, resolve_exclusion, settle_all_trades},
    },
};

/// Completion may read this many trades, and `COMPLETION_VISITS_PER_TRADE` for each of the batch.
const BASE_COMPLETION_VISITS: u64 = 1 << 22;
const COMPLETION_VISITS_PER_TRADE: u64 = 4;
/// A buyer is *flooded* if it cannot pay for more than this many purchases, and its waiting purchases
/// have more than twice the value of its waiting sales.
const MIN_FLOOD_TRADES: usize = WorkLimits::RULES_4.min_flood_count;
/// A search that settles a trade is repeated. Each round reads the listed trades, so there is no
/// further one once the rounds have read this many.
const MAX_SEARCH_ROUND_VISITS: usize = 1 << 19;

#[derive(Clone, Copy, Debug)]
pub enum BacklogRules<'a> {
    Rules4,
    Rules5 {
        /// [`CarriedResolution::absences`] of the last batch that carried the waiting trades.
        previous_absences: &'a [Absence],
    },
}

#[derive(Debug)]
pub struct CarriedResolution {
    /// Its trade indexes refer to `retried`, followed by the batch's trades. Its `edge_count` omits
    /// the waiting trades.
    pub resolution: Resolution,
    /// The waiting trades that were tried, in ascending order of number. They no longer wait.
    pub retried: Arc<Vec<Trade>>,
    /// For each rolled trade, the queue to which the caller adds it.
    pub queue_kinds: Vec<QueueKind>,
    /// Whether the transfers are those of the `funded` argument, and no listed trade rolled.
    pub is_funded: bool,
    /// Whether each trade that waits for cover is known to lack it. If not, the caller makes them all
    /// [`QueueKind::Due`] before the next batch with readmission.
    pub is_complete: bool,
    /// By member. It is empty before rules 5, and with readmission.
    pub absences: Vec<Absence>,
}

/// Like [`crate::legacy::resolve_batch`]. No trade of `waiting` may be withheld, or of a suspended member.
/// `funded` is the result of [`crate::legacy::resolve_funded_batch`], if the caller has it.
pub fn resolve_carrying_batch(
    batch: &FrozenBatch,
    (waiting, find_trades): (&mut WaitingTrades, FindTrades),
    rules: BacklogRules,
    funding: &Funding<impl Cover>,
    funded: Option<Resolution>,
    parallelism: Parallelism,
    mut on_step: impl FnMut(Step),
) -> CarriedResolution {
    waiting.extend_members(batch.member_count());
    let carried_count = waiting.count_trades();
    let carried_value: u128 = waiting.members.iter().map(|it| it.nets.gross_purchases).sum();
    let trade_count = carried_count + batch.trades().len() as u64;
    let retry = take_retried_trades(waiting, batch, funding, find_trades);
    waiting.subtract_taken_trades(&retry.trades, find_trades);
    let retried = Arc::new(retry.trades);
    let mut resolver = Resolver {
        batch,
        waiting,
        find_trades,
        rules,
        funding,
        parallelism,
        retried,
        is_funded: false,
        absences: Vec::new(),
    };
    let mut resolution = resolver.resolve_joined_trades(funded, &mut on_step);

    let visit_limit = BASE_COMPLETION_VISITS + COMPLETION_VISITS_PER_TRADE * trade_count;
    let (mut is_complete, mut flooded_cash) = (false, Vec::new());
    if funding.readmission != Readmission::Disabled {
        is_complete = resolver.complete(&mut resolution, &retry.changed_positions, visit_limit);
        flooded_cash = resolver.find_flooded_buyers(&resolution);
    }
    let queue_causes = resolution.rolled.iter().map(|rolled| {
        let trade = resolver.get_trade(rolled);
        let cash = flooded_cash.get(trade.buyer.to_index()).copied().flatten();
        let is_unpayable = cash.is_some_and(|cash| cash < trade.amount.into())
            && rolled.cause.get_short_side().is_some();
        if is_unpayable { RollCause::BuyerCash } else { rolled.cause }
    });
    let mut queue_causes: Vec<_> = queue_causes.collect();
    if matches!(rules, BacklogRules::Rules5 { .. }) {
        // Only a change of its queue retries a trade, so any other cause would go out of date.
        resolver.replace_causes(&mut resolution, &queue_causes);
        let cover_changes = resolver.waiting.cover_changes.replace(BTreeSet::new());
        if is_complete && carried_count > 0 {
            let changes = (retry.changed_positions, cover_changes.unwrap_or_default());
            is_complete = resolver.settle_trade_sets(&mut resolution, changes, visit_limit);
        }
        queue_causes = resolution.rolled.iter().map(|rolled| rolled.cause).collect();
    }
    let queue_kinds = queue_causes.into_iter().map(QueueKind::from).collect();
    let listed_count = resolver.retried.len() + batch.trades().len();
    let settled_count = (listed_count - resolution.rolled.len()) as u64;
    resolution.counts = BatchCounts {
        trade_count,
        retried_count: carried_count,
        edge_count: batch.edge_count(),
        settled_count,
        rolled_count: trade_count - settled_count,
        value: batch.value() + carried_value,
        ..resolution.counts
    };
    on_step(Step::Transfers);
    let Resolver { retried, is_funded, absences, .. } = resolver;
    CarriedResolution { resolution, retried, queue_kinds, is_funded, is_complete, absences }
}

struct Resolver<'a, C> {
    batch: &'a FrozenBatch,
    waiting: &'a mut WaitingTrades,
    find_trades: FindTrades<'a>,
    rules: BacklogRules<'a>,
    funding: &'a Funding<'a, C>,
    parallelism: Parallelism,
    retried: Arc<Vec<Trade>>,
    is_funded: bool,
    absences: Vec<Absence>,
}

impl<C: Cover> Resolver<'_, C> {
    #[inline]
    fn get_trade(&self, rolled: &RolledTrade) -> &Trade {
        rolled.get_trade(&self.retried, self.batch.trades())
    }

    fn limit_parallelism(&self) -> Parallelism {
        self.parallelism.limit_to(self.retried.len() + self.batch.trades().len())
    }

    fn resolve_joined_trades(
        &mut self,
        funded: Option<Resolution>,
        on_step: &mut impl FnMut(Step),
    ) -> Resolution {
        let (funding, withheld) = (self.funding, list_withheld_trades(self.batch, self.funding));
        let removed_indexes: Vec<_> = withheld.iter().map(|it| it.trade_index).collect();
        // Exclusion gives the same survivors after their trades have joined, so this repeats once at most.
        let mut resolution = loop {
            let parallelism = self.limit_parallelism();
            let amended = (!withheld.is_empty() || !self.retried.is_empty())
                .then(|| self.batch.amend(&removed_indexes, self.retried.clone(), parallelism));
            let joined = amended.as_ref().unwrap_or(self.batch);
            let mut exclusion = ExclusionResult::default();
            let has_waiting_trades = self.waiting.count_trades() > 0;
            if has_waiting_trades || joined.is_anybody_short(funding.cover, parallelism) {
                on_step(Step::Cover);
                let graph = &joined.take_graph(parallelism);
                let (mut liquidity, mut exposure) =
                    Liquidity::new(joined, graph, funding.cover, parallelism);
                let is_covered = exposure.short_slots.is_empty();
                let waiting = has_waiting_trades.then(|| {
                    let state = (&mut liquidity, &mut exposure);
                    WaitingExposure::new(
                        self.waiting,
                        (joined, graph),
                        state,
                        funding.cover,
                        parallelism,
                    )
                });
                let mut waiting = waiting.unwrap_or_default();
                let mut legs = Legs::new(joined, graph, &liquidity, &exposure, parallelism);
                waiting.add_legs(self.waiting, graph, &mut legs);
                on_step(Step::Legs);
                exclusion =
                    exclude_members(joined, graph, &mut liquidity, &exposure, legs, &waiting);
                on_step(Step::Exclusion);
                if self.retry_trades_of_survivors(&exclusion) {
                    continue;
                }
                let has_trades_that_stay_out = exclusion
                    .exclusions
                    .iter()
                    .any(|it| funding.is_staying_out(it.member) && joined.has_trades(it.member));
                if !is_covered || has_trades_that_stay_out {
                    let inputs = (joined, graph, liquidity, WorkLimits::RULES_4);
                    break resolve_exclusion(inputs, exclusion, funding, parallelism, on_step);
                }
            }
            on_step(Step::Readmission);
            let funded = funded.filter(|_| amended.is_none());
            self.is_funded = funded.is_some();
            let resolution = funded.unwrap_or_else(|| settle_all_trades(joined, parallelism));
            break resolution.add_exclusion(exclusion);
        };
        let offset = self.retried.len() as u32;
        let withheld = withheld
            .into_iter()
            .map(|rolled| RolledTrade { trade_index: rolled.trade_index + offset, ..rolled });
        if withheld.len() > 0 {
            let is_first =
                |left: &RolledTrade, right: &RolledTrade| left.trade_index < right.trade_index;
            resolution.rolled = withheld.merge_by(resolution.rolled, is_first).collect();
        }
        resolution
    }

    /// Without readmission, the exclusion decides each trade's cause. This takes the trades for which
    /// that is no longer the one that their parties were told.
    fn take_trades_with_outdated_causes(
        &mut self,
        exclusion: &ExclusionResult,
    ) -> Vec<TradeNumber> {
        let mut numbers = Vec::new();
        let (BacklogRules::Rules5 { previous_absences }, Readmission::Disabled) =
            (self.rules, self.funding.readmission)
        else {
            return numbers;
        };
        let members = exclusion.by_member.iter().zip(self.funding.statuses);
        self.absences =
            members.map(|(it, status)| Absence::new(Role::StaysOut, *it, *status)).collect();
        if self.absences == previous_absences {
            return numbers;
        }
        for (index, (absence, state)) in
            self.absences.iter().zip(&mut self.waiting.members).enumerate()
        {
            let has_same_causes =
                previous_absences.get(index).is_some_and(|it| it.has_same_causes(absence));
            state.take_trades(&mut numbers, |counterparty| {
                !has_same_causes || self.absences[counterparty.to_index()].round < absence.round
            });
        }
        numbers
    }

    /// Returns whether any trade between two survivors, or with an outdated cause, was still waiting.
    fn retry_trades_of_survivors(&mut self, exclusion: &ExclusionResult) -> bool {
        let is_survivor = |member: MemberId| exclusion.by_member[member.to_index()].is_none();
        let mut numbers = self.take_trades_with_outdated_causes(exclusion);
        for (member, state) in (0..).map(MemberId).zip(&mut self.waiting.members) {
            if state.nets.pairs.keys().copied().any(is_survivor) && is_survivor(member) {
                state.take_trades(&mut numbers, is_survivor);
            }
        }
        if numbers.is_empty() {
            return false;
        }
        numbers.sort_unstable();
        let trades = (self.find_trades)(&numbers);
        self.waiting.subtract_taken_trades(&trades, self.find_trades);
        for ((member, asset), _) in trades.iter().flat_map(super::get_credits) {
            self.waiting.record_cover_increase(member, asset);
        }
        let is_first = |left: &Trade, right: &Trade| left.number < right.number;
        self.retried = Arc::new(self.retried.iter().copied().merge_by(trades, is_first).collect());
        true
    }

    /// Returns each member's role in readmission.
    fn list_roles(&self, resolution: &Resolution) -> Vec<Role> {
        let mut roles = vec![Role::Survivor; self.batch.member_count()];
        for member in resolution.exclusions.iter().map(|exclusion| exclusion.member) {
            let stays_out = self.funding.is_staying_out(member);
            roles[member.to_index()] = if stays_out { Role::StaysOut } else { Role::Candidate };
        }
        roles
    }

    /// `causes` has one for each rolled trade.
    fn replace_causes(&self, resolution: &mut Resolution, causes: &[RollCause]) {
        if resolution.rolled.iter().map(|rolled| &rolled.cause).ne(causes) {
            resolution.rolled.iter_mut().zip(causes).for_each(|(it, cause)| it.cause = *cause);
            resolution.shortfalls = self.compute_shortfalls(resolution);
        }
    }

    /// Alternates [`search_trade_sets`] and [`Self::complete`], and returns the latter's last result.
    fn settle_trade_sets(
        &mut self,
        resolution: &mut Resolution,
        (mut positions, cover_changes): (Vec<PositionKey>, BTreeSet<PositionKey>),
        visit_limit: u64,
    ) -> bool {
        let (roles, mut step_counts, mut is_complete) =
            (self.list_roles(resolution), StepCounts::default(), true);
        let mut round_visits = 0;
        while is_complete && round_visits < MAX_SEARCH_ROUND_VISITS {
            round_visits += self.retried.len() + self.batch.trades().len();
            self.update_changed_positions(&mut positions);
            let receipts =
                (0..).map(MemberId).zip(&resolution.transfers).flat_map(|(member, it)| {
                    it.iter().filter(|it| it.amount > 0).map(move |it| (member, it.asset))
                });
            let changes = cover_changes.iter().copied().chain(receipts);
            let mut queues = self.waiting.list_opposite_queues(changes, &roles);
            queues.extend(&positions);
            queues.sort_unstable();
            queues.dedup();
            let input = SearchInput {
                cover: self.funding.cover,
                resolution,
                listed: [&self.retried, self.batch.trades()],
                roles: &roles,
                find_trades: self.find_trades,
            };
            let revision = search_trade_sets(input, self.waiting, &queues, &mut step_counts);
            let Some(Revision { causes, taken, has_settled_trades }) = revision else { break };
            self.revise_resolution(resolution, &causes, taken);
            if !has_settled_trades {
                break;
            }
            self.update_changed_positions(&mut positions);
            is_complete = self.complete(resolution, &positions, visit_limit);
        }
        resolution.counts.readmission_trade_visits += step_counts.iter().sum::<u64>();
        is_complete
    }

    /// Adds the queues that a retried trade credits, and removes those that no longer exist.
    fn update_changed_positions(&self, positions: &mut Vec<PositionKey>) {
        positions.extend(self.retried.iter().flat_map(super::get_credits).map(|credit| credit.0));
        positions.retain(|position| self.waiting.get_queue(*position).is_some());
        positions.sort_unstable();
        positions.dedup();
    }

    /// Runs [`Completion`], and returns whether it ended within `visit_limit`.
    fn complete(
        &mut self,
        resolution: &mut Resolution,
        changed_positions: &[PositionKey],
        visit_limit: u64,
    ) -> bool {
        let roles = self.list_roles(resolution);
        let stays_out: Vec<_> = roles.into_iter().map(|role| role == Role::StaysOut).collect();
        let mut completion = Completion::new(self.funding.cover, resolution);
        let mut rolled_indexes = Vec::new();
        for (index, rolled) in resolution.rolled.iter().enumerate() {
            let trade = self.get_trade(rolled);
            if rolled.cause.get_short_side().is_some()
                && !stays_out[trade.buyer.to_index()]
                && !stays_out[trade.seller.to_index()]
            {
                completion.add_candidate(*trade, rolled.cause);
                rolled_indexes.push(index);
            }
        }
        let positions = changed_positions.iter().copied().chain(self.waiting.list_changes());
        for position in positions.filter(|(member, _)| !stays_out[member.to_index()]) {
            completion.schedule_position(position);
        }
        let is_complete =
            completion.settle_covered_trades(self.waiting, self.find_trades, visit_limit);
        let Completion { candidates, trade_visits, .. } = completion;
        resolution.counts.readmission_trade_visits += trade_visits;
        if trade_visits > 0 {
            let mut causes = resolution.list_causes(self.retried.len() + self.batch.trades().len());
            let (tried, taken) = candidates.split_at(rolled_indexes.len());
            for (index, (_, cause)) in rolled_indexes.into_iter().zip(tried) {
                causes[resolution.rolled[index].trade_index as usize] = *cause;
            }
            self.revise_resolution(resolution, &causes, taken.to_vec());
        }
        is_complete
    }

    /// Replaces the outcomes with `causes`, by trade index, and adds the waiting trades `taken`.
    fn revise_resolution(
        &mut self,
        resolution: &mut Resolution,
        causes: &[Option<RollCause>],
        mut taken: Vec<(Trade, Option<RollCause>)>,
    ) {
        taken.sort_unstable_by_key(|(trade, _)| trade.number);
        let taken_trades: Vec<_> = taken.iter().map(|(trade, _)| *trade).collect();
        self.waiting.subtract_taken_trades(&taken_trades, self.find_trades);
        let (retried_causes, new_causes) = causes.split_at(self.retried.len());
        let retried = self.retried.iter().copied().zip(retried_causes.iter().copied());
        let (retried, mut causes): (Vec<_>, Vec<_>) =
            retried.merge_by(taken, |left, right| left.0.number < right.0.number).unzip();
        let settled = retried.iter().zip(&causes).filter(|(_, cause)| cause.is_none());
        let settled = Arc::new(settled.map(|(trade, _)| *trade).collect());
        let removed_indexes: Vec<_> =
            new_causes.iter().positions(Option::is_some).map(|index| index as u32).collect();
        causes.extend(new_causes);
        (self.retried, self.is_funded) = (Arc::new(retried), false);

        let parallelism = self.limit_parallelism();
        let settled = self.batch.amend(&removed_indexes, settled, parallelism);
        let Resolution { transfers, counts, .. } = settle_all_trades(&settled, parallelism);
        let BatchCounts { transfer_count, transfer_lower_bound, settled_value, .. } = counts;
        resolution.counts = BatchCounts {
            transfer_count,
            transfer_lower_bound,
            settled_value,
            ..resolution.counts
        };
        resolution.transfers = transfers;
        resolution.rolled = crate::legacy::rolled::list_rolled_trades(&causes);
        resolution.shortfalls = self.compute_shortfalls(resolution);
    }

    /// See [`Resolution::shortfalls`].
    fn compute_shortfalls(&self, resolution: &Resolution) -> Vec<Vec<(AssetId, u128)>> {
        let mut nets = HashMap::<PositionKey, i128>::new();
        for rolled in &resolution.rolled {
            let trade = self.get_trade(rolled);
            let (member, sign) = match rolled.cause.get_short_side() {
                Some(Side::Buy) => (trade.buyer, 1),
                Some(Side::Sell) => (trade.seller, -1),
                None => continue,
            };
            *nets.entry((member, trade.instrument)).or_default() +=
                sign * i128::from(trade.quantity);
            *nets.entry((member, AssetId::CASH)).or_default() -= sign * i128::from(trade.amount);
        }
        let mut shortfalls = vec![Vec::new(); self.batch.member_count()];
        for ((member, asset), net) in nets.into_iter().sorted_unstable() {
            let slack = net + resolution.compute_slack(self.funding.cover, member, asset);
            if slack < 0 {
                shortfalls[member.to_index()].push((asset, slack.unsigned_abs()));
            }
        }
        shortfalls
    }

    /// Returns, for each flooded buyer, the cash that it has left. Its larger purchases wait for cash
    /// even if their sellers are short too, so that the sellers' other business does not retry them.
    fn find_flooded_buyers(&self, resolution: &Resolution) -> Vec<Option<i128>> {
        let members = self.waiting.iter_members().take(self.batch.member_count());
        let buyers = members.map(|(member, state)| {
            let queued_count = state.queues.get(&AssetId::CASH).map_or(0, |it| it.count_trades());
            let cash = resolution.compute_slack(self.funding.cover, member, AssetId::CASH);
            let purchases = state.nets.gross_purchases as i128;
            (cash, queued_count, purchases - 2 * (purchases + state.nets.totals.cash))
        });
        let mut buyers: Vec<_> = buyers.collect();
        for rolled in resolution.rolled.iter().filter(|it| it.cause.get_short_side().is_some()) {
            let trade = self.get_trade(rolled);
            let (cash, unpayable_count, excess_value) = &mut buyers[trade.buyer.to_index()];
            *unpayable_count += usize::from(*cash < trade.amount.into());
            *excess_value += i128::from(trade.amount);
            buyers[trade.seller.to_index()].2 -= 2 * i128::from(trade.amount);
        }
        let buyers = buyers.into_iter().zip(self.funding.statuses);
        let flooded = buyers.map(|((cash, unpayable_count, excess_value), status)| {
            (unpayable_count > MIN_FLOOD_TRADES
                && excess_value > 0
                && *status == MemberStatus::Active)
                .then_some(cash)
        });
        flooded.collect()
    }
}
