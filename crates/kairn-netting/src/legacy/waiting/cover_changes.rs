//! From rules 5: the changes of cover that concern a trade in the queue of its other position.
//!
//! A trade can lack both its assets, and waits for only one. If another trade would supply that one,
//! the two settle together as soon as the other position has cover.

use std::collections::BTreeSet;

use kairn_protocol::{AssetId, MemberId, Side};

use super::{PositionKey, WaitingTrades};
use crate::legacy::readmission::Role;

/// The positions whose cover changed since the last resolution. It is `None` before rules 5.
pub type CoverChanges = Option<BTreeSet<(MemberId, AssetId)>>;

impl WaitingTrades {
    /// Records a change, even if no waiting trade debits the position yet.
    pub fn insert_cover_change(&mut self, member: MemberId, asset: AssetId) {
        self.cover_changes.iter_mut().for_each(|changes| _ = changes.insert((member, asset)));
    }

    /// Returns whether a waiting trade debits the position.
    pub(super) fn has_debits(&self, (member, asset): PositionKey) -> bool {
        self.members.get(member.to_index()).is_some_and(|state| match asset {
            AssetId::CASH => state.nets.gross_purchases > 0,
            _ => state.nets.iter_counterparties(asset, Side::Sell).next().is_some(),
        })
    }

    /// Returns, in no order, the other queues that can hold trades which debit one of `positions`.
    pub(super) fn list_opposite_queues(
        &self,
        positions: impl Iterator<Item = PositionKey>,
        roles: &[Role],
    ) -> Vec<PositionKey> {
        let is_eligible = |member: MemberId| {
            roles.get(member.to_index()).is_some_and(|role| *role != Role::StaysOut)
        };
        let (mut queues, mut has_cash_change) = (Vec::new(), vec![false; self.members.len()]);
        for (member, asset) in positions.filter(|it| is_eligible(it.0) && self.has_debits(*it)) {
            has_cash_change[member.to_index()] |= asset == AssetId::CASH;
            let buyers =
                self.members[member.to_index()].nets.iter_counterparties(asset, Side::Sell);
            queues.extend(buyers.map(|buyer| (buyer, AssetId::CASH)));
        }
        let is_changed = |buyer: MemberId| has_cash_change[buyer.to_index()];
        for (seller, state) in self.iter_members().filter(|(member, _)| is_eligible(*member)) {
            if state.nets.pairs.keys().copied().any(is_changed) {
                let assets = state.queues.keys().filter(|asset| {
                    state.nets.iter_counterparties(**asset, Side::Sell).any(is_changed)
                });
                queues.extend(assets.map(|asset| (seller, *asset)));
            }
        }
        queues
    }
}
