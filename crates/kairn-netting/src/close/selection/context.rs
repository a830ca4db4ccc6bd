//! The inputs of the selection that every thread shares.

use kairn_protocol::MemberId;

use crate::{
    Cover,
    close::inputs::{Funding, OVERDUE_BATCHES},
};

use crate::close::{
    Backlog, Blocker, FrozenBatch,
    exclusion::ExclusionResult,
    frozen::{Item, iter_members},
    record::convert_to_age,
};

/// A backlog of at most this many trades is tried whole in every close, which finds any cycle in it
/// as it would among new trades.
const MAX_SMALL_BACKLOG_TRADES: usize = 1024;
/// The weight of a new purchase. Each batch of waiting adds one, up to `MAX_WEIGHT`.
pub(super) const NEW_WEIGHT: u32 = 4;
const MAX_WEIGHT: u32 = 128;
/// Whole trades and cascades make the real loss of a short position about twice its deficit.
const LOSS_WEIGHT: i128 = 2;
const FRACTION_BITS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Survivor,
    /// Excluded. Its trades settle as far as they are covered.
    Candidate,
    /// Excluded. No trade that debits it settles.
    StaysOut,
}

pub(in crate::close) struct Context<'a> {
    pub(super) batch: &'a FrozenBatch,
    pub(super) backlog: &'a Backlog,
    pub(super) cover: &'a dyn Cover,
    /// The following are by member.
    pub(super) roles: Vec<Role>,
    pub(super) cash_covers: Vec<u64>,
    /// The net cash of the trades between survivors.
    pub(super) locked_cash_nets: Vec<i128>,
    /// About the slack of cash once securities are resolved. It guides only the ranking of deliveries.
    pub(super) expected_cash_slacks: Vec<i128>,
    /// Whether it is a survivor, and has a waiting trade with another one.
    pub(super) has_locked_waiting: Vec<bool>,
    /// The number of trades in `batch`.
    pub(super) new_count: usize,
    /// The age of the batch's own trades.
    pub(super) batch_age: u32,
    /// The mean amount of the new and the waiting trades, and at least 1.
    pub(super) mean_amount: u64,
    pub(super) is_backlog_small: bool,
}

impl<'a> Context<'a> {
    pub fn new(
        batch: &'a FrozenBatch,
        backlog: &'a Backlog,
        funding: &Funding<'a>,
        cash_covers: Vec<u64>,
        exclusion: &ExclusionResult,
        expected_losses: &[Vec<(MemberId, i128)>],
    ) -> Self {
        let mut roles = vec![Role::Survivor; batch.member_count()];
        for member in exclusion.exclusions.iter().map(|it| it.member.to_index()) {
            let is_readmitted = funding.is_readmission_enabled && funding.is_authorised[member];
            roles[member] = if is_readmitted { Role::Candidate } else { Role::StaysOut };
        }
        let survivors = iter_members(roles.len()).filter(|member| {
            roles[member.to_index()] == Role::Survivor && backlog.count_member_trades(*member) > 0
        });
        let survivors: Vec<_> = survivors.collect();
        let mut has_locked_waiting = vec![false; roles.len()];
        for &member in &survivors {
            has_locked_waiting[member.to_index()] = survivors
                .iter()
                .any(|&other| other != member && backlog.edges.has_edge(member, other));
        }
        let expected_cash_slacks =
            estimate_cash_slacks(batch, &roles, &cash_covers, expected_losses);
        let trade_count = (batch.count_trades() + backlog.count_trades()).max(1) as u128;
        let mean_amount = (batch.edges.sum_amounts() + backlog.edges.sum_amounts()) / trade_count;
        Self {
            batch,
            backlog,
            cover: funding.cover,
            roles,
            cash_covers,
            locked_cash_nets: exclusion.cash_nets.clone(),
            has_locked_waiting,
            expected_cash_slacks,
            new_count: batch.count_trades(),
            batch_age: convert_to_age(batch.batch_id()),
            mean_amount: mean_amount.max(1) as u64,
            is_backlog_small: backlog.count_trades() <= MAX_SMALL_BACKLOG_TRADES,
        }
    }

    pub fn list_members_staying_out(&self) -> Vec<MemberId> {
        iter_members(self.roles.len()).filter(|member| self.is_staying_out(*member)).collect()
    }

    #[inline]
    pub(super) fn is_staying_out(&self, member: MemberId) -> bool {
        self.roles[member.to_index()] == Role::StaysOut
    }

    #[inline]
    pub(super) fn is_survivor(&self, member: MemberId) -> bool {
        self.roles[member.to_index()] == Role::Survivor
    }

    /// Returns the position of a member that stays out which `item` debits: `preferred` if both are.
    #[inline]
    pub(super) fn find_bar(&self, item: &Item, preferred: Blocker) -> Option<Blocker> {
        let is_cash_barred = item.amount > 0 && self.is_staying_out(item.buyer);
        match (is_cash_barred, item.quantity > 0 && self.is_staying_out(item.seller)) {
            (true, true) => Some(preferred),
            (true, false) => Some(Blocker::Cash),
            (false, true) => Some(Blocker::Securities),
            (false, false) => None,
        }
    }

    /// Returns the number of batches that a trade of `age` has waited.
    #[inline]
    pub(super) fn get_wait(&self, age: u32) -> u32 {
        self.batch_age.saturating_sub(age)
    }

    #[inline]
    pub(super) fn is_overdue(&self, age: u32) -> bool {
        self.get_wait(age) >= OVERDUE_BATCHES
    }

    #[inline]
    pub(super) fn get_weight(&self, item: &Item) -> u32 {
        (NEW_WEIGHT + self.get_wait(item.age)).min(MAX_WEIGHT)
    }

    /// Returns what settling `item` is worth: its amount, or the mean amount for a free delivery.
    #[inline]
    pub(super) fn get_value(&self, item: &Item) -> u64 {
        if item.amount == 0 { self.mean_amount } else { item.amount }
    }

    /// Returns a key that sorts the oldest items first, and the most valuable first within an age.
    #[inline]
    pub(super) fn get_priority(&self, item: &Item) -> u128 {
        (u128::from(item.age) << 64) | u128::from(!self.get_value(item))
    }
}

/// Starts from the new trades with the members that do not stay out. The sellers of short positions
/// lose `expected_losses`, and all buyers keep that cash in proportion to their purchases.
fn estimate_cash_slacks(
    batch: &FrozenBatch,
    roles: &[Role],
    cash_covers: &[u64],
    expected_losses: &[Vec<(MemberId, i128)>],
) -> Vec<i128> {
    let members = iter_members(roles.len());
    let staying_out: Vec<_> =
        members.clone().filter(|it| roles[it.to_index()] == Role::StaysOut).collect();
    let mut losses = vec![0; roles.len()];
    for (member, loss) in
        expected_losses.iter().flatten().filter(|it| roles[it.0.to_index()] != Role::StaysOut)
    {
        losses[member.to_index()] += LOSS_WEIGHT * loss;
    }
    let loss_sum = losses.iter().sum::<i128>().unsigned_abs();
    let loss_fraction =
        ((loss_sum << FRACTION_BITS) / batch.edges.sum_amounts().max(1)).min(1 << FRACTION_BITS);
    let slacks = members.zip(cash_covers).zip(losses).map(|((member, cover), loss)| {
        let totals = batch.edges.get_totals(member);
        let others = staying_out.iter().filter(|other| **other != member);
        let barred: i128 = others.map(|other| batch.edges.get_receipt(member, *other)).sum();
        let kept = (totals.purchases * loss_fraction as i128) >> FRACTION_BITS;
        i128::from(*cover) + totals.sales - totals.purchases - barred - loss + kept
    });
    slacks.collect()
}
