//! Member exclusion: removes short members until the remaining trades are viable.
//!
//! Each round excludes every member with an uncovered debit, and subtracts its edges from the
//! survivors. An edge is visited only when it joins a newly excluded member to a survivor, which
//! happens at most once, and its legs only if that survivor can go short of securities at all.
//! No trade is read.
//!
//! If members are still short after [`MAX_EXCLUSION_ROUNDS`], a closing round keeps only those
//! whose frozen worst case is covered in every asset. No choice of counterparties makes them short.

use kairn_protocol::{Exclusion, MemberId};

use crate::legacy::{
    FrozenBatch,
    legs::Legs,
    liquidity::{Exposure, Liquidity},
    slots::find_asset,
    trade_graph::TradeGraph,
    waiting::WaitingExposure,
};

/// The most rounds before the closing round.
pub const MAX_EXCLUSION_ROUNDS: u32 = 16;

#[derive(Default)]
pub(crate) struct ExclusionResult {
    /// In order of round, then of member.
    pub exclusions: Vec<Exclusion>,
    /// By member: its entry of `exclusions`.
    pub by_member: Vec<Option<Exclusion>>,
    pub edge_visits: u64,
    pub leg_visits: u64,
}

/// Excludes members until nobody is short. It leaves `liquidity` in an unspecified state.
pub(crate) fn exclude_members(
    batch: &FrozenBatch,
    graph: &TradeGraph,
    liquidity: &mut Liquidity,
    exposure: &Exposure,
    legs: Legs,
    waiting: &WaitingExposure,
) -> ExclusionResult {
    let by_member = vec![None; batch.member_count()];
    let result = ExclusionResult { by_member, ..ExclusionResult::default() };
    let mut cascade = Cascade { batch, graph, liquidity, legs, waiting, result };
    let mut short_slots = cascade.select_lowest_slots(exposure.short_slots.iter().copied());
    for round in 1..=MAX_EXCLUSION_ROUNDS {
        if short_slots.is_empty() {
            break;
        }
        for &(slot, member) in &short_slots {
            let shortfall = cascade.liquidity.slacks[slot as usize].unsigned_abs();
            cascade.record_exclusion(member, round, slot, shortfall);
        }
        let mut candidates = cascade.subtract_edges(&short_slots);
        candidates.retain(|&(slot, _)| cascade.liquidity.slacks[slot as usize] < 0);
        short_slots = cascade.select_lowest_slots(candidates.into_iter());
    }
    if !short_slots.is_empty() {
        cascade.run_closing_round();
    }
    cascade.result
}

struct Cascade<'a> {
    batch: &'a FrozenBatch,
    graph: &'a TradeGraph,
    liquidity: &'a mut Liquidity,
    legs: Legs,
    waiting: &'a WaitingExposure,
    result: ExclusionResult,
}

impl Cascade<'_> {
    fn is_survivor(&self, member: MemberId) -> bool {
        self.result.by_member[member.to_index()].is_none()
    }

    fn record_exclusion(&mut self, member: MemberId, round: u32, slot: u32, shortfall: u128) {
        let asset = match (slot as usize).checked_sub(self.legs.worst_cases.len()) {
            Some(index) => self.waiting.extra_slots[index].1,
            None => find_asset(&self.batch.shards, slot as usize),
        };
        let exclusion = Exclusion { member, round, asset, shortfall };
        self.result.by_member[member.to_index()] = Some(exclusion);
        self.result.exclusions.push(exclusion);
    }

    /// Returns each member's lowest slot, which is its lowest asset, in order of member.
    fn select_lowest_slots(
        &self,
        slots: impl Iterator<Item = (u32, MemberId)>,
    ) -> Vec<(u32, MemberId)> {
        let mut lowest_slots = vec![u32::MAX; self.batch.member_count()];
        for (slot, member) in slots {
            let lowest_slot = &mut lowest_slots[member.to_index()];
            *lowest_slot = slot.min(*lowest_slot);
        }
        let members = (0..).map(MemberId);
        lowest_slots.into_iter().zip(members).filter(|(slot, _)| *slot != u32::MAX).collect()
    }

    /// Subtracts the edges of the members in `excluded` from the survivors. Returns the slots that
    /// were short at some point: a later edge may have restored them.
    fn subtract_edges(&mut self, excluded: &[(u32, MemberId)]) -> Vec<(u32, MemberId)> {
        let mut candidates = Vec::new();
        let mut edges_with_legs = Vec::new();
        for &(_, member) in excluded {
            self.subtract_waiting_trades(member, &mut candidates);
            for &edge_index in self.graph.edge_index.get_member_edges(member) {
                let edge = &self.batch.edges[edge_index as usize];
                let is_low = edge.high == member;
                let survivor = if is_low { edge.low } else { edge.high };
                if !self.is_survivor(survivor) {
                    continue;
                }
                self.result.edge_visits += 1;
                let slack = &mut self.liquidity.slacks[survivor.to_index()];
                *slack -= if is_low { edge.cash } else { -edge.cash };
                if *slack < 0 {
                    candidates.push((u32::from(survivor.0), survivor));
                }
                if self.legs.are_securities_at_risk[survivor.to_index()] {
                    edges_with_legs.push((edge_index as usize, survivor, is_low));
                }
            }
        }
        // A survivor that is now short of cash is excluded for cash, whatever its legs hold.
        edges_with_legs.retain(|(_, survivor, _)| self.liquidity.slacks[survivor.to_index()] >= 0);
        for (_, shard_legs) in &self.legs.shards {
            for &(edge_index, survivor, is_low) in &edges_with_legs {
                let legs = shard_legs.get(edge_index);
                self.result.leg_visits += legs.len() as u64;
                for leg in legs {
                    let (slot, receipt) = leg.get_receipt(is_low);
                    let slack = &mut self.liquidity.slacks[slot as usize];
                    *slack -= receipt;
                    if *slack < 0 {
                        candidates.push((slot, survivor));
                    }
                }
            }
        }
        candidates
    }

    /// Like [`Self::subtract_edges`], for the waiting trades of one member.
    fn subtract_waiting_trades(
        &mut self,
        excluded: MemberId,
        candidates: &mut Vec<(u32, MemberId)>,
    ) {
        for receipt in self.waiting.receipts.get(excluded.to_index()).into_iter().flatten() {
            if !self.is_survivor(receipt.member) {
                continue;
            }
            let visits = match self.graph.is_cash_slot(receipt.slot as usize) {
                true => &mut self.result.edge_visits,
                false => &mut self.result.leg_visits,
            };
            *visits += u64::from(!receipt.is_shared);
            let slack = &mut self.liquidity.slacks[receipt.slot as usize];
            *slack -= receipt.size;
            if *slack < 0 {
                candidates.push((receipt.slot, receipt.member));
            }
        }
    }

    fn run_closing_round(&mut self) {
        let worst_cases = self.legs.worst_cases.iter().enumerate();
        let margins = worst_cases
            .map(|(slot, it)| i128::from(self.liquidity.get_cover(slot)) - i128::from(*it));
        let mut margins: Vec<_> =
            margins.chain(self.waiting.extra_slots.iter().map(|_| 0)).collect();
        self.waiting.margins.iter().for_each(|(slot, margin)| margins[*slot as usize] = *margin);
        let members = self.batch.shards.iter().flat_map(|shard| shard.members.iter().copied());
        let slots = (0..).zip(members.chain(self.waiting.extra_slots.iter().map(|it| it.0)));
        let uncovered_slots = self.select_lowest_slots(
            slots.filter(|&(slot, member)| margins[slot as usize] < 0 && self.is_survivor(member)),
        );
        for (slot, member) in uncovered_slots {
            let shortfall = margins[slot as usize].unsigned_abs();
            self.record_exclusion(member, MAX_EXCLUSION_ROUNDS + 1, slot, shortfall);
        }
    }
}
