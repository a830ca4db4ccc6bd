//! Reserves cover for overdue trades, so that newer trades cannot starve them.
//!
//! The reserved trades and those between survivors are covered without any other trade. They are
//! therefore locked, and removal can always end a shortfall without them.

use kairn_protocol::{MemberId, TradeNumber};

use super::{shard_state::State, slots::ItemId, solver::Solver};
use crate::{
    Parallelism,
    close::{frozen::Item, record::get_order},
};

impl Solver<'_, '_> {
    /// On a single shard: takes the overdue payable trades that were loaded, adds the new ones, and
    /// returns those that the seller's cover suffices for, oldest first in each position.
    pub fn reserve_securities(&mut self, mut candidates: Vec<ItemId>) -> Reservations {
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
        // The new items are already in this order.
        candidates.sort_by_key(|id| {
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
        let mut amounts = vec![0; if candidates.is_empty() { 0 } else { context.roles.len() }];
        for item in candidates.iter().map(|id| shard.get_item(id.index)) {
            amounts[item.buyer.to_index()] += i128::from(item.amount);
        }
        self.visits += candidates.len() as u64;
        Reservations { ids: candidates, amounts }
    }

    /// On a single shard: locks the reserved items, and drops what they displace.
    fn lock_items(&mut self, ids: impl Iterator<Item = ItemId>) {
        for id in ids {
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

/// One shard's overdue payable trades for which their sellers' covers suffice.
pub(super) struct Reservations {
    ids: Vec<ItemId>,
    /// By buyer: the sum of their amounts. It is empty if `ids` is.
    amounts: Vec<i128>,
}

/// A reservation whose buyer's cover does not suffice for all its reservations.
#[derive(Clone, Copy)]
struct ContestedPurchase {
    number: TradeNumber,
    amount: u64,
    id: ItemId,
    age: u32,
    buyer: MemberId,
}

/// Locks those of `reservations` that the buyer's cover suffices for, oldest first. Both `solvers` and
/// `reservations` are by shard.
pub(super) fn reserve_cash(
    solvers: &mut [Solver],
    mut reservations: Vec<Reservations>,
    parallelism: Parallelism,
) {
    if reservations.iter().all(|it| it.ids.is_empty()) {
        return;
    }
    let context = solvers[0].context;
    let covers = context.cash_covers.iter().zip(&context.locked_cash_nets);
    let mut remaining: Vec<_> =
        covers.map(|(cover, net)| i128::from(*cover) + 0.min(*net)).collect();
    let is_contested = Vec::from_iter(remaining.iter().enumerate().map(|(buyer, remaining)| {
        reservations.iter().filter_map(|it| it.amounts.get(buyer)).sum::<i128>() > *remaining
    }));
    let contested = parallelism.map(solvers.iter().zip(&mut reservations), |(solver, it)| {
        let ids = it.ids.extract_if(.., |id| is_contested[solver.get_item(*id).buyer.to_index()]);
        Vec::from_iter(ids.map(|id| {
            let Item { number, amount, age, buyer, .. } = *solver.get_item(id);
            ContestedPurchase { number, amount, id, age, buyer }
        }))
    });
    let mut contested = contested.concat();
    parallelism.sort_by_key(&mut contested, |it| get_order(it.age, it.number));
    for purchase in contested {
        if take_debit(&mut remaining[purchase.buyer.to_index()], purchase.amount) {
            reservations[purchase.id.shard as usize].ids.push(purchase.id);
        }
    }
    parallelism.map(solvers.iter_mut().zip(reservations), |(solver, it)| {
        solver.lock_items(it.ids.into_iter())
    });
}

/// Subtracts `debit` if `remaining` suffices, and returns whether it did.
fn take_debit(remaining: &mut i128, debit: u64) -> bool {
    let is_covered = *remaining >= debit.into();
    *remaining -= if is_covered { debit.into() } else { 0 };
    is_covered
}
