//! The trades that calls and statements name, grouped by party.

use std::hint::select_unpredictable;

use itertools::{Either, Itertools};
use kairn_netting::{Parallelism, close::ByMember};
use kairn_protocol::{MemberId, RollReason, TradeNumber, TradeNumberSet, prefetch_line};

use super::book::BatchTrades;

/// A trade that a statement names, with the reason why it does not settle, or none if it does.
///
/// It has 8 bytes, because a statement after a long default sorts millions. The high bits are the
/// number's distance from the end of the batch, so the order is descending by number, and then by reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TradeOutcome(u64);

impl TradeOutcome {
    const REASON_BITS: u32 = 5;

    /// `end` is the first number of the next batch.
    #[inline]
    pub fn new(end: TradeNumber, number: TradeNumber, reason: Option<RollReason>) -> Self {
        let distance = (end.0 - number.0).strict_mul(1 << Self::REASON_BITS);
        Self(distance + reason.map_or(0, |reason| reason as u64 + 1))
    }

    #[inline]
    pub fn get_number(self, end: TradeNumber) -> TradeNumber {
        TradeNumber(end.0 - (self.0 >> Self::REASON_BITS))
    }

    #[inline]
    pub fn get_reason(self) -> Option<RollReason> {
        (self.0 % (1 << Self::REASON_BITS))
            .checked_sub(1)
            .map(|index| RollReason::ALL[index as usize])
    }
}

/// The outcomes of a batch's members, in parts that different threads have written.
#[derive(Debug, Default)]
pub(super) struct OutcomeParts(pub Vec<ByMember<TradeOutcome>>);

/// The trades that a batch's calls and statements name, whatever its close decides.
pub(super) struct BatchLists {
    /// By range of numbers, and then by member: the earlier trades that are in the batch. An opening has
    /// tens of millions, so they are encoded at once.
    joined: Vec<Vec<TradeNumberSet>>,
    /// The trades that the batch accepted and omits. Each member's are in ascending order of number.
    pub omitted: OutcomeParts,
}

impl BatchLists {
    pub fn new(trades: &BatchTrades, member_count: usize, parallelism: Parallelism) -> Self {
        let end = TradeNumber::new(trades.batch_id.next(), 0);
        let parts = parallelism.map(trades.split_numbers(), |numbers| {
            if numbers.start.batch_id() < trades.batch_id {
                let mut joined = vec![TradeNumberSet::default(); member_count];
                trades.visit_listed(numbers, |number, trade, _| {
                    joined[trade.buyer.to_index()].push(number);
                    joined[trade.seller.to_index()].push(number);
                });
                return Either::Left(joined);
            }
            let mut sides = Vec::new();
            trades.visit_listed(numbers, |number, trade, cause| {
                let reasons = cause.map_or([None; 2], |cause| cause.to_roll_reasons().map(Some));
                let [bought, sold] = reasons.map(|reason| TradeOutcome::new(end, number, reason));
                sides.extend([(trade.buyer, bought), (trade.seller, sold)]);
            });
            Either::Right(ByMember::new(member_count, sides.iter().copied()))
        });
        let (joined, omitted) = parts.into_iter().partition_map(|part| part);
        Self { joined, omitted: OutcomeParts(omitted) }
    }

    pub fn collect_joined(&self, member: MemberId) -> TradeNumberSet {
        let mut numbers = TradeNumberSet::default();
        self.joined.iter().for_each(|part| numbers.append(&part[member.to_index()]));
        numbers
    }
}

impl OutcomeParts {
    /// Like [`Self::collect_outcomes`], without a copy.
    pub fn iter_outcomes(&self, member: MemberId) -> impl Iterator<Item = TradeOutcome> {
        self.0.iter().for_each(|part| prefetch_line(part.get(member), 0));
        self.0.iter().flat_map(move |part| part.get(member)).copied()
    }

    /// Returns the outcomes of `member`, in the order of the parts.
    pub fn collect_outcomes(&self, member: MemberId) -> Vec<TradeOutcome> {
        let parts = self.0.iter().map(|part| part.get(member));
        Vec::from_iter(parts.inspect(|outcomes| prefetch_line(outcomes, 0))).concat()
    }
}

/// Returns both lists in ascending order of number. `listed` is in
/// that order, and `changes` in the opposite one.
pub(super) fn merge_outcomes(
    listed: &[TradeOutcome],
    changes: &[TradeOutcome],
) -> Vec<TradeOutcome> {
    let mut merged = Vec::with_capacity(listed.len() + changes.len());
    let (mut listed_index, mut change_count) = (0, changes.len());
    while listed_index < listed.len() && change_count > 0 {
        let (left, right) = (listed[listed_index], changes[change_count - 1]);
        merged.push(select_unpredictable(left > right, left, right));
        listed_index += usize::from(left > right);
        change_count -= usize::from(left <= right);
    }
    merged.extend_from_slice(&listed[listed_index..]);
    merged.extend(changes[..change_count].iter().rev());
    merged
}
