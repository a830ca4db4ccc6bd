//! Reserves cover for overdue trades, so that newer trades cannot starve them.
//!
//! The reserved trades and those between survivors are covered without any other trade. They are
//! therefore locked, and removal can always end a shortfall without them.

use kairn_protocol::{MemberId, TradeNumber};

use super::{Context, shard_state::State, slots::ItemId, solver::Solver};
use crate::close::frozen::Item;

impl Solver<'_, '_> {
    /// On a single shard: takes the overdue payable trades that were loaded, adds the new ones, and
    /// returns those that the seller's cover suffices for, oldest first in each position.
    pub fn reserve_securities(&mut self, mut candidates: Vec<ItemId>) -> Vec<Reservation> {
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
        let reservations = candidates.iter().map(|&id| {
            let Item { number, amount, age, buyer, .. } = *shard.get_item(id.index);
            Reservation { id, number, amount, age, buyer }
        });
        let reservations: Vec<_> = reservations.collect();
        self.visits += reservations.len() as u64;
        reservations
    }

    /// On a single shard: locks the reserved items, and drops what they displace.
    pub fn lock_items(&mut self, ids: &[ItemId]) {
        for &id in ids {
            match self.get_state(id) {
                State::Selected => self.set_state(id, State::Locked),
                _ => self.select(id, State::Locked),
            }
        }
        if self.short_slots.iter().any(|slots| !slots.is_empty()) {
            self.remove_shortfalls();
        }
    }
}

/// An overdue payable trade for which its seller's cover suffices.
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    id: ItemId,
    number: TradeNumber,
    amount: u64,
    age: u32,
    buyer: MemberId,
}

/// Returns, by shard, those of `reservations` that the buyer's cover suffices for, oldest first.
pub(super) fn reserve_cash(
    context: &Context,
    reservations: &[Vec<Reservation>],
) -> Vec<Vec<ItemId>> {
    let covers = context.cash_covers.iter().zip(&context.locked_cash_nets);
    let mut remaining: Vec<_> =
        covers.map(|(cover, net)| i128::from(*cover) + 0.min(*net)).collect();
    let mut sums = vec![0; remaining.len()];
    reservations.iter().flatten().for_each(|it| sums[it.buyer.to_index()] += i128::from(it.amount));
    let (mut by_shard, mut contested) = (vec![Vec::new(); reservations.len()], Vec::new());
    for it in reservations.iter().flatten() {
        match sums[it.buyer.to_index()] <= remaining[it.buyer.to_index()] {
            true => by_shard[it.id.shard as usize].push(it.id),
            false => contested.push(*it),
        }
    }
    contested.sort_unstable_by_key(|it| (it.age, it.number));
    contested.retain(|it| take_debit(&mut remaining[it.buyer.to_index()], it.amount));
    contested.iter().for_each(|it| by_shard[it.id.shard as usize].push(it.id));
    by_shard
}

/// Subtracts `debit` if `remaining` suffices, and returns whether it did.
fn take_debit(remaining: &mut i128, debit: u64) -> bool {
    let is_covered = *remaining >= debit.into();
    *remaining -= if is_covered { debit.into() } else { 0 };
    is_covered
}
