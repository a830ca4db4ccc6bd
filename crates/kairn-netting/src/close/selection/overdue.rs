//! Reserves cover for overdue trades, so that newer trades cannot starve them.
//!
//! The reserved trades and those between survivors are covered without any other trade. They are
//! therefore locked, and removal can always end a shortfall without them.

use std::{cmp::Ordering, collections::BTreeMap};

use hashbrown::HashMap;
use kairn_protocol::MemberId;

use super::{ShardState, shard_state::State, slots::ItemId, solver::Solver};
use crate::{Parallelism, close::frozen::Item};

impl Solver<'_, '_> {
    /// On a single shard: takes the overdue payable trades that were loaded, adds the new ones, and
    /// returns those that the seller's cover suffices for, oldest first in each position.
    pub fn reserve_securities(&mut self, loaded: Vec<ItemId>) -> Reservations {
        let (context, shard) = (self.context, &self.shards[0]);
        let get_cover = |item: &Item| shard.table.slots[item.seller_slot as usize].cover;
        let new = shard.frozen.aged_items.iter().filter(|&&index| {
            let item = shard.get_item(index);
            shard.states[index as usize] == State::Selected
                && context.is_overdue(item.age)
                && item.quantity <= get_cover(item)
                && item.amount <= context.cash_covers[item.buyer.to_index()]
        });
        let mut candidates = Vec::from_iter(loaded.iter().map(|id| id.index).chain(new.copied()));

        let mut locked_nets = Vec::new();
        if candidates.iter().any(|index| context.is_survivor(shard.get_item(*index).seller)) {
            locked_nets = vec![0i128; shard.table.slots.len()];
            for (index, _) in (0..).zip(&shard.states).filter(|(_, state)| **state == State::Locked)
            {
                let item = shard.get_item(index);
                locked_nets[item.seller_slot as usize] -= i128::from(item.quantity);
                locked_nets[item.buyer_slot as usize] += i128::from(item.quantity);
            }
        }
        // The new items are already in this order.
        candidates.sort_by_key(|index| {
            let item = shard.get_item(*index);
            (u128::from(item.seller_slot) << 96) | item.order()
        });
        let (mut slot, mut remaining) = (None, 0);
        candidates.retain(|index| {
            let item = shard.get_item(*index);
            if slot.replace(item.seller_slot) != Some(item.seller_slot) {
                let locked_net =
                    locked_nets.get(item.seller_slot as usize).map_or(0, |net| 0.min(*net));
                remaining = i128::from(get_cover(item)) + locked_net;
            }
            take_debit(&mut remaining, item.quantity.into())
        });
        let mut amounts = vec![0; if candidates.is_empty() { 0 } else { context.roles.len() }];
        for item in candidates.iter().map(|index| shard.get_item(*index)) {
            amounts[item.buyer.to_index()] += i128::from(item.amount);
        }
        self.visits += candidates.len() as u64;
        Reservations { indexes: candidates, amounts }
    }

    /// On a single shard: locks the reserved items, and drops what they displace.
    fn lock_items(&mut self, indexes: &[u32]) {
        let shard = self.shards[0].index as u32;
        for id in indexes.iter().map(|&index| ItemId { shard, index }) {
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
    indexes: Vec<u32>,
    /// By buyer: the sum of their amounts. It is empty if `indexes` is.
    amounts: Vec<i128>,
}

/// Locks those of `reservations` that the buyer's cover suffices for, oldest first. Both `solvers` and
/// `reservations` are by shard.
///
/// There may be millions, so only a few are sorted: those of the first age that a buyer's cover does
/// not suffice for, and then the newer ones that its remainder might pay for.
pub(super) fn reserve_cash(
    solvers: &mut [Solver],
    reservations: Vec<Reservations>,
    parallelism: Parallelism,
) {
    if reservations.iter().all(|it| it.indexes.is_empty()) {
        return;
    }
    let context = solvers[0].context;
    let covers = context.cash_covers.iter().zip(&context.locked_cash_nets);
    let mut remaining: Vec<_> =
        covers.map(|(cover, net)| i128::from(*cover) + 0.min(*net)).collect();
    let is_contested = Vec::from_iter(remaining.iter().enumerate().map(|(buyer, remaining)| {
        reservations.iter().filter_map(|it| it.amounts.get(buyer)).sum::<i128>() > *remaining
    }));
    // By buyer: all its reservations of an earlier age are covered.
    let mut first_ages = vec![u32::MAX; remaining.len()];
    let mut covered = vec![Vec::new(); solvers.len()];
    if is_contested.contains(&true) {
        let shards: Vec<_> = solvers.iter().map(|it| &it.shards[0]).zip(&reservations).collect();
        for ((buyer, age), amount) in sum_amounts_by_age(&shards, &is_contested, parallelism) {
            let (first_age, remaining) =
                (&mut first_ages[buyer.to_index()], &mut remaining[buyer.to_index()]);
            if *first_age == u32::MAX && !take_debit(remaining, amount) {
                *first_age = age;
            }
        }
        for age_order in [Ordering::Equal, Ordering::Greater] {
            let candidates = parallelism.map(&shards, |(shard, reservations)| {
                let items =
                    reservations.indexes.iter().map(|&index| (index, shard.get_item(index)));
                let items = items.filter(|(_, item)| {
                    item.age.cmp(&first_ages[item.buyer.to_index()]) == age_order
                        && i128::from(item.amount) <= remaining[item.buyer.to_index()]
                });
                Vec::from_iter(items.map(|(index, item)| (item, shard.index, index)))
            });
            let mut candidates = candidates.concat();
            candidates.sort_by_cached_key(|(item, ..)| item.order());
            for (item, shard, index) in candidates {
                if take_debit(&mut remaining[item.buyer.to_index()], item.amount.into()) {
                    covered[shard].push(index);
                }
            }
        }
    }
    let inputs = solvers.iter_mut().zip(reservations).zip(covered);
    parallelism.map(inputs, |((solver, Reservations { mut indexes, .. }), covered)| {
        indexes.retain(|index| {
            let item = solver.shards[0].get_item(*index);
            item.age < first_ages[item.buyer.to_index()]
        });
        indexes.extend(covered);
        solver.lock_items(&indexes);
    });
}

/// Returns the amounts of the reservations of the contested buyers, by buyer and age.
fn sum_amounts_by_age(
    shards: &[(&ShardState, &Reservations)],
    is_contested: &[bool],
    parallelism: Parallelism,
) -> BTreeMap<(MemberId, u32), i128> {
    let shard_sums = parallelism.map(shards, |(shard, reservations)| {
        let mut sums = HashMap::<_, i128>::new();
        for item in reservations.indexes.iter().map(|index| shard.get_item(*index)) {
            if is_contested[item.buyer.to_index()] {
                *sums.entry((item.buyer, item.age)).or_default() += i128::from(item.amount);
            }
        }
        sums
    });
    // Sums do not depend on the order of a hash table.
    let mut sums = BTreeMap::new();
    shard_sums.into_iter().flatten().for_each(|(key, sum)| *sums.entry(key).or_default() += sum);
    sums
}

/// Subtracts `debit` if `remaining` suffices, and returns whether it did.
fn take_debit(remaining: &mut i128, debit: i128) -> bool {
    let is_covered = *remaining >= debit;
    *remaining -= if is_covered { debit } else { 0 };
    is_covered
}
