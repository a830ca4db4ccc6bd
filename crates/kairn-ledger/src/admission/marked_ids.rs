//! From rules 5: the trade ids whose earlier use by a member affects a later submission.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{Instruction, MemberId, TradeDate, TradeKey, limits::MAX_MARKED_IDS};
use serde::{Deserialize, Serialize};

pub(super) type DatedId = (TradeDate, TradeKey);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum IdHold {
    #[default]
    None,
    /// A later release for the counterparty lifts it.
    ForCounterparty,
    ById,
}

impl IdHold {
    pub fn new(is_held: bool, is_for_counterparty: bool) -> Self {
        match (is_held, is_for_counterparty) {
            (false, _) => Self::None,
            (true, true) => Self::ForCounterparty,
            (true, false) => Self::ById,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdMark {
    /// No trade of the member can have the id.
    pub is_withdrawn: bool,
    /// The member resubmitted it after a loss of data, and its counterparty could not hold it yet.
    pub needs_match: bool,
    /// Whether the member holds the trade from its acceptance.
    pub hold: IdHold,
    /// That of the command which created the mark, or last set `hold`.
    pub sequence: u64,
}

/// No member's map is empty, so a network without marks has no section for them in its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MarkedIds {
    marks: BTreeMap<MemberId, Arc<BTreeMap<DatedId, IdMark>>>,
    /// By member and counterparty: the sequence and `is_held` of the last `SetCounterpartyHold`.
    counterparty_holds: Arc<BTreeMap<(MemberId, MemberId), (u64, bool)>>,
}

impl MarkedIds {
    #[inline]
    pub fn get_mark(&self, member: MemberId, id: DatedId) -> IdMark {
        self.marks.get(&member).and_then(|marks| marks.get(&id)).copied().unwrap_or_default()
    }

    /// Returns `None` for a further id of a member that has [`MAX_MARKED_IDS`].
    pub fn get_or_insert_mark(
        &mut self,
        member: MemberId,
        id: DatedId,
        sequence: u64,
    ) -> Option<&mut IdMark> {
        let marks = Arc::make_mut(self.marks.entry(member).or_default());
        (marks.len() < MAX_MARKED_IDS || marks.contains_key(&id))
            .then(|| marks.entry(id).or_insert(IdMark { sequence, ..IdMark::default() }))
    }

    /// Returns false if there is no room for the mark, or a higher sequence has set it.
    pub fn set_hold(&mut self, member: MemberId, id: DatedId, sequence: u64, hold: IdHold) -> bool {
        let mark = self.get_or_insert_mark(member, id, sequence);
        let Some(mark) = mark.filter(|mark| mark.sequence <= sequence) else { return false };
        mark.hold = if hold == IdHold::None { hold } else { hold.max(mark.hold) };
        mark.sequence = sequence;
        true
    }

    /// Like [`Self::set_hold`], but a cancellation withdraws the id under any sequence.
    pub fn instruct_id(
        &mut self,
        member: MemberId,
        id: DatedId,
        sequence: u64,
        instruction: Instruction,
    ) -> bool {
        if instruction != Instruction::Cancel {
            let hold = IdHold::new(instruction == Instruction::Hold, false);
            return self.set_hold(member, id, sequence, hold);
        }
        self.get_or_insert_mark(member, id, sequence).map(|mark| mark.is_withdrawn = true).is_some()
    }

    /// `parties` are the member and its counterparty.
    pub fn set_counterparty_hold(
        &mut self,
        parties: (MemberId, MemberId),
        sequence: u64,
        is_held: bool,
    ) {
        Arc::make_mut(&mut self.counterparty_holds).insert(parties, (sequence, is_held));
    }

    /// Removes the member's mark of a trade that is now accepted. Returns whether it holds that trade.
    #[inline]
    pub fn take_hold(&mut self, parties @ (member, _): (MemberId, MemberId), id: DatedId) -> bool {
        let Some(marks) = self.marks.get_mut(&member) else { return false };
        let Some(mark) = marks.get(&id).copied() else { return false };
        Arc::make_mut(marks).remove(&id);
        if marks.is_empty() {
            self.marks.remove(&member);
        }
        match self.counterparty_holds.get(&parties) {
            Some(&(sequence, is_held)) if sequence > mark.sequence => {
                is_held || mark.hold == IdHold::ById
            }
            _ => mark.hold != IdHold::None,
        }
    }

    /// Returns the ascending dates on which `member` has marked `key`, and not withdrawn it.
    pub fn list_dates(&self, member: MemberId, key: TradeKey) -> Vec<TradeDate> {
        let Some(marks) = self.marks.get(&member) else { return Vec::new() };
        let find_date = |first: u16| {
            marks.range((TradeDate(first), TradeKey(0))..).next().map(|((date, _), _)| *date)
        };
        std::iter::successors(find_date(0), |date| find_date(date.0.checked_add(1)?))
            .filter(|date| marks.get(&(*date, key)).is_some_and(|mark| !mark.is_withdrawn))
            .collect()
    }

    pub fn remove_dates_before(&mut self, floor: TradeDate) {
        self.marks.retain(|_, marks| {
            if marks.first_key_value().is_some_and(|((date, _), _)| *date < floor) {
                *marks = Arc::new(Arc::make_mut(marks).split_off(&(floor, TradeKey(0))));
            }
            !marks.is_empty()
        });
    }
}
