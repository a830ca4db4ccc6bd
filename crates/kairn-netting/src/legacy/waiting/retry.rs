//! Chooses the waiting trades that a batch tries again.
//!
//! A queue is read if its cover changed, or if a new or retried trade credits its position. Its
//! *budget* is its cover plus those credits. It gives its oldest trades that fit in the budget, and a
//! few *probes* beyond it. The probes start cycles: their credits are other queues' budgets, so a cycle
//! that pays for itself is taken whole, and one that does not ends after a few rounds.

use std::collections::VecDeque;

use fixedbitset::FixedBitSet;
use hashbrown::HashMap;
use kairn_protocol::{AssetId, MemberId, Side, Trade, TradeNumber};

use super::{
    DUE_QUEUE, FindTrades, PositionKey, WaitingTrades, get_credits, nets::MemberNets, queue::Queue,
};
use crate::legacy::{Cover, FrozenBatch, Funding, MemberStatus, Readmission};

/// The probes of a queue are this many of its oldest trades, and those of each pair of members that
/// has at most this many waiting trades: another member's backlog in the queue cannot hide them.
const PROBE_COUNT: u32 = 32;
/// Once the retried trades exceed this count and this fraction of the queued ones, all are retried.
/// Reading them in order costs no more than following the credits any further.
const MIN_BULK_RETRY_TRADES: usize = 1 << 16;
const BULK_RETRY_DIVISOR: usize = 8;

struct Budget {
    total: u128,
    remainder: u128,
    has_probed: bool,
    is_scheduled: bool,
}

pub(super) struct Retry {
    /// In ascending order of number. They have left their queues.
    pub trades: Vec<Trade>,
    /// The queues whose cover changed, or that were credited, in ascending order.
    pub changed_positions: Vec<PositionKey>,
}

struct Search<'a, C> {
    waiting: &'a mut WaitingTrades,
    funding: &'a Funding<'a, C>,
    budgets: HashMap<PositionKey, Budget>,
    scheduled: VecDeque<PositionKey>,
    /// By member that authorised nothing: its credited assets, which get no budget. Its trades settle
    /// only if it is not excluded, and then need no retry.
    inactive_credits: Vec<FixedBitSet>,
}

pub(super) fn take_retried_trades(
    waiting: &mut WaitingTrades,
    batch: &FrozenBatch,
    funding: &Funding<impl Cover>,
    find_trades: FindTrades,
) -> Retry {
    let changes = waiting.list_changes();
    waiting.members.iter_mut().for_each(|state| state.changed_assets.clear());
    let inactive_credits = vec![FixedBitSet::new(); waiting.members.len()];
    let mut search = Search {
        waiting,
        funding,
        budgets: HashMap::new(),
        scheduled: VecDeque::new(),
        inactive_credits,
    };
    let mut numbers = Vec::new();
    for position in changes {
        if position.1 == DUE_QUEUE {
            search.waiting.change_queue(position, |queue, _| {
                queue.take_within_budget(&mut 0, &mut numbers);
            });
        } else {
            search.credit_position(position, 0);
        }
    }
    search.credit_new_trades(batch);

    let (mut trades, mut bulk_threshold) = (Vec::new(), None);
    loop {
        numbers.sort_unstable();
        for trade in find_trades(&numbers) {
            for (position, size) in get_credits(&trade) {
                search.credit_position(position, size.into());
            }
            trades.push(trade);
        }
        numbers.clear();
        if search.scheduled.is_empty() {
            trades.sort_by_key(|trade| trade.number);
            break;
        }
        while let Some(position) = search.scheduled.pop_front() {
            search.read_queue(position, &mut numbers);
        }
        let taken_count = trades.len() + numbers.len();
        if taken_count > MIN_BULK_RETRY_TRADES
            && taken_count
                > *bulk_threshold.get_or_insert_with(|| {
                    (taken_count + search.count_queued_trades()) / BULK_RETRY_DIVISOR
                })
        {
            numbers.extend(std::mem::take(&mut trades).iter().map(|trade| trade.number));
            search.take_all_trades(&mut numbers);
            numbers.sort_unstable();
            trades = find_trades(&numbers);
            // The members that authorised nothing still have queues.
            if search.waiting.members.iter().any(|state| !state.queues.is_empty()) {
                let credits = trades.iter().flat_map(get_credits);
                credits.for_each(|(position, _)| search.credit_position(position, 0));
            }
            break;
        }
    }
    let mut changed_positions: Vec<_> = search.budgets.into_keys().collect();
    for ((member, state), assets) in search.waiting.iter_members().zip(&search.inactive_credits) {
        let assets = assets.ones().map(|index| AssetId(index as u32));
        changed_positions
            .extend(assets.filter(|it| state.queues.contains_key(it)).map(|it| (member, it)));
    }
    changed_positions.sort();
    Retry { trades, changed_positions }
}

impl<C: Cover> Search<'_, C> {
    fn credit_new_trades(&mut self, batch: &FrozenBatch) {
        let mut has_instrument_queue = vec![false; batch.member_count()];
        for (member, totals) in (0..).map(MemberId).zip(&batch.cash_totals) {
            let gross_sales = totals.gross_purchases.strict_add_signed(totals.net);
            if gross_sales > 0 {
                self.credit_position((member, AssetId::CASH), gross_sales);
            }
            let mut assets = self.waiting.members[member.to_index()].queues.keys();
            has_instrument_queue[member.to_index()] = assets.any(|asset| *asset != AssetId::CASH);
        }
        if has_instrument_queue.contains(&true) {
            for trade in
                batch.trades().iter().filter(|it| has_instrument_queue[it.buyer.to_index()])
            {
                self.credit_position((trade.buyer, trade.instrument), trade.quantity.into());
            }
        }
    }

    #[inline]
    fn credit_position(&mut self, position @ (member, asset): PositionKey, size: u128) {
        let queues = &self.waiting.members[member.to_index()].queues;
        if self.funding.readmission == Readmission::Disabled || queues.is_empty() {
            return;
        }
        if self.funding.statuses[member.to_index()] != MemberStatus::Active {
            return self.inactive_credits[member.to_index()].grow_and_insert(asset.to_index());
        }
        if !queues.contains_key(&asset) {
            return;
        }
        let budget = self.budgets.entry(position).or_insert_with(|| {
            let cover = self.funding.cover.get_cover(member, asset).into();
            Budget { total: cover, remainder: cover, has_probed: false, is_scheduled: false }
        });
        budget.total += size;
        budget.remainder += size;
        if !std::mem::replace(&mut budget.is_scheduled, true) {
            self.scheduled.push_back(position);
        }
    }

    fn read_queue(&mut self, position: PositionKey, taken: &mut Vec<TradeNumber>) {
        let budget = self.budgets.get_mut(&position).expect("a scheduled queue has a budget");
        budget.is_scheduled = false;
        self.waiting.change_queue(position, |queue, nets| {
            queue.take_within_budget(&mut budget.remainder, taken);
            if queue.count_trades() == 0 || std::mem::replace(&mut budget.has_probed, true) {
                return;
            }
            let is_on_cycle = has_waiting_receipt(nets, position.1, self.funding.statuses);
            let max_size = if is_on_cycle { u128::MAX } else { budget.total };
            let mut oldest_probes = 0..PROBE_COUNT;
            queue.take_up_to_size(max_size, taken, |counterparty| {
                nets.pairs[&counterparty].trade_count <= PROBE_COUNT
                    || oldest_probes.next().is_some()
            });
        });
    }

    /// Returns the queues of each member that has authorised something.
    fn iter_active_queues(&mut self) -> impl Iterator<Item = &mut HashMap<AssetId, Queue>> {
        let members = self.waiting.members.iter_mut().zip(self.funding.statuses);
        members.filter(|(_, status)| **status == MemberStatus::Active).map(|(it, _)| &mut it.queues)
    }

    fn count_queued_trades(&mut self) -> usize {
        self.iter_active_queues().flat_map(|queues| queues.values()).map(Queue::count_trades).sum()
    }

    fn take_all_trades(&mut self, taken: &mut Vec<TradeNumber>) {
        for queues in self.iter_active_queues() {
            std::mem::take(queues).values().for_each(|queue| taken.extend(queue.iter_numbers()));
        }
    }
}

/// Returns whether a waiting trade that can settle may credit the member in `asset`.
fn has_waiting_receipt(nets: &MemberNets, asset: AssetId, statuses: &[MemberStatus]) -> bool {
    if asset == AssetId::CASH {
        return nets.sale_count > 0;
    }
    nets.iter_counterparties(asset, Side::Buy)
        .any(|seller| statuses[seller.to_index()] == MemberStatus::Active)
}
