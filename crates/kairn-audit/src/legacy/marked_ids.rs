//! The trade ids that a member withdrew, held or got rejected before any trade of it had them.

use std::collections::BTreeMap;

use kairn_protocol::{
    Instruction, InstructionResult, MemberId, Receipt, TradeDate, TradeKey, TradeNumber,
    limits::MAX_MARKED_IDS,
};

use crate::{Auditor, row_rules::DatedId};

/// An id, and the counterparty to which its mark is limited.
type ScopedId = (DatedId, Option<MemberId>);

#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    pub(crate) is_withdrawn: bool,
    pub(crate) was_rejected_in_recovery: bool,
    /// `None` until a hold or a release names it.
    is_held: Option<bool>,
    sequence: u64,
}

#[derive(Default)]
pub(crate) struct MarkedIds {
    by_member: BTreeMap<MemberId, BTreeMap<ScopedId, Mark>>,
    /// By member and counterparty. It holds or releases the marks with a lower sequence.
    last_instructions: BTreeMap<(MemberId, MemberId), (u64, bool)>,
}

impl MarkedIds {
    pub(crate) fn forget_dates_before(&mut self, floor: TradeDate) {
        self.by_member
            .values_mut()
            .for_each(|ids| *ids = ids.split_off(&((floor, TradeKey(0)), None)));
        self.by_member.retain(|_, ids| !ids.is_empty());
    }

    #[inline]
    pub(crate) fn find_mark(&self, member: MemberId, id: DatedId) -> Option<Mark> {
        self.by_member.get(&member)?.get(&(id, None)).copied()
    }

    /// `origin` is the member and the sequence of its command. Returns `None` if it has no room.
    pub(crate) fn mark_id(&mut self, origin: (MemberId, u64), id: ScopedId) -> Option<&mut Mark> {
        let ids = self.by_member.entry(origin.0).or_default();
        if ids.len() >= MAX_MARKED_IDS {
            // A marked id still gets its general mark, and its first mark for a counterparty.
            let scopes = ids.range((id.0, None)..).take_while(|(it, _)| it.0 == id.0);
            let scopes = Vec::from_iter(scopes.take(2).map(|(it, _)| it.1));
            if scopes.is_empty() || (id.1.is_some() && scopes != [None]) {
                return ids.get_mut(&id);
            }
        }
        Some(ids.entry(id).or_insert(Mark { sequence: origin.1, ..Mark::default() }))
    }

    /// Ends a mark of the first of `parties`, and returns whether the accepted trade gets its hold.
    #[inline]
    pub(crate) fn end_mark(&mut self, parties: (MemberId, MemberId), id: DatedId) -> bool {
        let Some(ids) = self.by_member.get_mut(&parties.0) else { return false };
        let (general, scoped) = (ids.remove(&(id, None)), ids.remove(&(id, Some(parties.1))));
        self.is_held(parties, general, scoped)
    }

    fn is_held(
        &self,
        parties: (MemberId, MemberId),
        general: Option<Mark>,
        scoped: Option<Mark>,
    ) -> bool {
        let deciding = match (general, scoped) {
            (Some(it), Some(scoped)) if it.is_held.is_some() && it.sequence > scoped.sequence => it,
            (_, Some(mark)) | (Some(mark), None) => mark,
            (None, None) => return false,
        };
        let is_held = deciding.is_held == Some(true);
        let is_held_by_id = is_held && general.is_some_and(|it| it.is_held == Some(true));
        let later = self.last_instructions.get(&parties).filter(|it| deciding.sequence < it.0);
        is_held_by_id || later.map_or(is_held, |it| it.1)
    }

    /// Returns each marked id once, with its general mark. If the member would hold a trade with that id and
    /// any counterparty, the last item is the highest sequence of the id's marks.
    pub(super) fn merge_marks(&self) -> Vec<(MemberId, DatedId, Mark, Option<u64>)> {
        let mut merged = Vec::new();
        for (&member, ids) in &self.by_member {
            let instructed = self.last_instructions.range((member, MemberId(0))..);
            let instructed =
                instructed.map_while(|(parties, _)| (parties.0 == member).then_some(parties.1));
            for marks in Vec::from_iter(ids).chunk_by(|left, right| left.0.0 == right.0.0) {
                let id = marks[0].0.0;
                let general = ids.get(&(id, None)).copied();
                // The member's own id stands for a counterparty that nothing names.
                let named = marks.iter().filter_map(|((_, counterparty), _)| *counterparty);
                let is_held = named.chain(instructed.clone()).chain([member]).any(|other| {
                    self.is_held((member, other), general, ids.get(&(id, Some(other))).copied())
                });
                let sequence = marks.iter().map(|(_, mark)| mark.sequence).max();
                merged.push((
                    member,
                    id,
                    general.unwrap_or_default(),
                    sequence.filter(|_| is_held),
                ));
            }
        }
        merged
    }

    pub(crate) fn set_counterparty_hold(
        &mut self,
        parties: (MemberId, MemberId),
        sequence: u64,
        is_held: bool,
    ) {
        self.last_instructions.insert(parties, (sequence, is_held));
    }
}

impl Auditor {
    /// Returns false if the id is skipped.
    fn instruct_id(
        &mut self,
        origin @ (_, sequence): (MemberId, u64),
        id @ ((date, _), _): ScopedId,
        instruction: Instruction,
    ) -> bool {
        if !self.clock.is_date_in_window(date) {
            return false;
        }
        match self.legacy.marked_ids.mark_id(origin, id) {
            Some(mark) if instruction == Instruction::Cancel => mark.is_withdrawn = true,
            Some(mark) if sequence >= mark.sequence => {
                (mark.is_held, mark.sequence) = (Some(instruction == Instruction::Hold), sequence)
            }
            _ => return false,
        }
        true
    }

    pub(crate) fn replay_id_holds(
        &mut self,
        origin: (MemberId, u64),
        ids: &[DatedId],
        is_held: bool,
        counterparty: Option<MemberId>,
    ) -> Receipt {
        let instruction = if is_held { Instruction::Hold } else { Instruction::Release };
        let results =
            ids.iter().map(|&id| match self.instruct_id(origin, (id, counterparty), instruction) {
                true => InstructionResult::Applied,
                false => InstructionResult::Skipped,
            });
        Receipt::Instructions(results.collect())
    }

    pub(crate) fn replay_id_instruction(
        &mut self,
        origin: (MemberId, u64),
        id: DatedId,
        instruction: Instruction,
    ) -> Receipt {
        let index_in_batch = self.legacy.pending.collecting.len() as u32;
        Receipt::IdInstruction {
            trade_date: id.0,
            next_number: TradeNumber::new(self.collecting_batch, index_in_batch),
            is_applied: self.instruct_id(origin, (id, None), instruction),
        }
    }
}
