//! What the book knows of members that fail.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::MemberId;

use super::{Book, NO_AGE, ParkedTrade};

#[derive(Debug, Default)]
pub(super) struct Defaults {
    /// Those that the operator has declared in default.
    pub declared: BTreeSet<MemberId>,
    /// By party and counterparty, the number of parked trades that have been in a batch. Derived data.
    parked_fail_counts: BTreeMap<(MemberId, MemberId), u64>,
}

impl Defaults {
    pub fn new(declared: BTreeSet<MemberId>) -> Self {
        Self { declared, ..Self::default() }
    }

    /// `change` is 1 when the trade is parked, and -1 when it leaves.
    #[inline]
    pub fn count_parked_trade(&mut self, parked: &ParkedTrade, change: i64) {
        if parked.age == NO_AGE {
            return;
        }
        let trade = &parked.submitted.trade;
        for pair in [(trade.buyer, trade.seller), (trade.seller, trade.buyer)] {
            let count = self.parked_fail_counts.entry(pair).or_default();
            *count = count.strict_add_signed(change);
            if *count == 0 {
                self.parked_fail_counts.remove(&pair);
            }
        }
    }
}

impl Book {
    pub fn is_defaulted(&self, member: MemberId) -> bool {
        self.defaults.declared.contains(&member)
    }

    pub fn set_defaulted(&mut self, member: MemberId, is_defaulted: bool) {
        self.defaults.declared.remove(&member);
        self.defaults.declared.extend(is_defaulted.then_some(member));
    }

    /// Returns whether a trade of `member` that has been in a batch is parked, other than by the
    /// suspension of its counterparty alone.
    pub fn has_parked_fails(&self, member: MemberId) -> bool {
        let pairs = (member, MemberId(0))..=(member, MemberId(u16::MAX));
        let is_available = |member: MemberId| self.is_available[member.to_index()];
        let mut counts = self.defaults.parked_fail_counts.range(pairs);
        counts.any(|((_, counterparty), _)| is_available(*counterparty) || !is_available(member))
    }
}
