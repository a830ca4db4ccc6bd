//! Reserves cover for overdue trades, so that newer trades cannot starve them.
//!
//! The reserved trades and those between survivors are covered without any other trade. They are
//! therefore locked, and removal can always end a shortfall without them.

use super::{shard_state::State, slots::ItemId, solver::Solver};
use crate::{close::frozen::Item, grouping::Grouped};

impl Solver<'_, '_> {
    /// On a single shard: takes the overdue payable trades that were loaded, adds the new ones, and
    /// returns those that the seller's cover suffices for, oldest first in each position.
    pub fn reserve_securities(&mut self, mut candidates: Vec<ItemId>) -> Vec<ItemId> {
        let (context, shard) = (self.context, &self.shards[0]);
        let get_cover = |item: &Item| shard.table.slots[item.seller_slot as usize].cover;
        let new = shard.frozen.aged_items.iter().filter(|&&index| {
            let item = shard.get_item(index);
            shard.states[index as usize] == State::Selected
                && context.is_overdue(item.age)
                && item.quantity <= get_cover(item)
                && item.amount <= context.cash_covers[item.buyer.to_index()]
        });
        candidates.extend(new.map(|&index| ItemId { shard: shard.index as u32, index }));

        let mut locked_nets = Vec::new();
        if candidates.iter().any(|id| context.is_survivor(shard.get_item(id.index).seller)) {
            locked_nets = vec![0i128; shard.table.slots.len()];
            for (index, _) in (0..).zip(&shard.states).filter(|(_, state)| **state == State::Locked)
            {
                let item = shard.get_item(index);
                locked_nets[item.seller_slot as usize] -= i128::from(item.quantity);
                locked_nets[item.buyer_slot as usize] += i128::from(item.quantity);
            }
        }
        candidates.sort_by_cached_key(|id| {
            let item = shard.get_item(id.index);
            (u128::from(item.seller_slot) << 96) | item.order()
        });
        let (mut slot, mut remaining) = (None, 0);
        candidates.retain(|id| {
            let item = shard.get_item(id.index);
            if slot.replace(item.seller_slot) != Some(item.seller_slot) {
                let locked_net =
                    locked_nets.get(item.seller_slot as usize).map_or(0, |net| 0.min(*net));
                remaining = i128::from(get_cover(item)) + locked_net;
            }
            take_debit(&mut remaining, item.quantity)
        });
        self.visits += candidates.len() as u64;
        candidates
    }

    /// On all shards: locks those of `candidates` that the buyer's cover suffices for, oldest first.
    pub fn reserve_cash(&mut self, candidates: &[ItemId]) {
        let context = self.context;
        let buyers = candidates.iter().map(|id| (self.get_item(*id).buyer.to_index(), *id));
        let by_buyer = Grouped::new(context.roles.len(), buyers);
        for (buyer, cover) in context.cash_covers.iter().enumerate() {
            let mut remaining = i128::from(*cover) + context.locked_cash_nets[buyer].min(0);
            let mut purchases = by_buyer.get(buyer).to_vec();
            if purchases.iter().map(|id| i128::from(self.get_item(*id).amount)).sum::<i128>()
                > remaining
            {
                purchases.sort_by_cached_key(|id| self.get_item(*id).order());
                purchases.retain(|id| take_debit(&mut remaining, self.get_item(*id).amount));
            }
            for id in purchases {
                match self.get_state(id) {
                    State::Selected => self.set_state(id, State::Locked),
                    _ => self.select(id, State::Locked),
                }
            }
        }
    }
}

/// Subtracts `debit` if `remaining` suffices, and returns whether it did.
fn take_debit(remaining: &mut i128, debit: u64) -> bool {
    let is_covered = *remaining >= debit.into();
    *remaining -= if is_covered { debit.into() } else { 0 };
    is_covered
}
