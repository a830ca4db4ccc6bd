//! The members that are in default.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::MemberId;

use super::parked_trade::{NO_AGE, ParkedTrade};

#[derive(Debug, Default)]
pub(super) struct Defaults {
    /// Those that the operator has declared in default.
    pub declared: BTreeSet<MemberId>,
    /// By party and counterparty, the number of parked trades that have been in a batch. Derived data.
    pub parked_fail_counts: BTreeMap<(MemberId, MemberId), u64>,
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
