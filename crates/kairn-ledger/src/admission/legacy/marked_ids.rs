//! From rules 5: the trade ids whose earlier use by a member affects a later submission.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use kairn_protocol::{Instruction, MemberId, TradeDate, TradeKey, limits::MAX_MARKED_IDS};
use serde::{Deserialize, Serialize};

pub(in crate::admission) type DatedId = (TradeDate, TradeKey);
/// A mark with a counterparty only holds or releases a trade with it.
type MarkKey = (DatedId, Option<MemberId>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::admission) struct IdMark {
    /// No trade of the member can have the id.
    pub is_withdrawn: bool,
    /// The member resubmitted it after a loss of data, and its counterparty could not hold it yet.
    pub needs_match: bool,
    /// Whether the member holds the trade from its acceptance, if it has instructed that.
    pub is_held: Option<bool>,
    /// That of the command which created the mark, or last set `is_held`.
    pub sequence: u64,
}

/// No member's map is empty, so a network without marks has no section for them in its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::admission) struct MarkedIds {
    marks: BTreeMap<MemberId, Arc<BTreeMap<MarkKey, IdMark>>>,
    /// By member and counterparty: the sequence and `is_held` of the last `SetCounterpartyHold`.
    counterparty_holds: Arc<BTreeMap<(MemberId, MemberId), (u64, bool)>>,
}

impl MarkedIds {
    #[inline]
    pub fn get_mark(&self, member: MemberId, id: DatedId) -> IdMark {
        self.marks
            .get(&member)
            .and_then(|marks| marks.get(&(id, None)))
            .copied()
            .unwrap_or_default()
    }

    /// Once `member` has [`MAX_MARKED_IDS`] marks, it returns `None` for a further id, and for a further
    /// counterparty of an id. So each of at most that many ids gains at most two marks beyond the limit.
    pub fn get_or_insert_mark(
        &mut self,
        member: MemberId,
        key: MarkKey,
        sequence: u64,
    ) -> Option<&mut IdMark> {
        let marks = Arc::make_mut(self.marks.entry(member).or_default());
        let (id, counterparty) = key;
        let is_first_of_its_kind = || {
            let last = marks.range((id, None)..=(id, Some(MemberId(u16::MAX)))).next_back();
            last.is_some_and(|((_, marked), _)| counterparty.is_none() || marked.is_none())
        };
        (marks.len() < MAX_MARKED_IDS || marks.contains_key(&key) || is_first_of_its_kind())
            .then(|| marks.entry(key).or_insert(IdMark { sequence, ..IdMark::default() }))
    }

    /// Returns false if there is no room for the mark, or a higher sequence has set it.
    pub fn set_hold(
        &mut self,
        member: MemberId,
        key: MarkKey,
        sequence: u64,
        is_held: bool,
    ) -> bool {
        let mark = self.get_or_insert_mark(member, key, sequence);
        let mark = mark.filter(|mark| mark.sequence <= sequence);
        mark.map(|mark| (mark.is_held, mark.sequence) = (Some(is_held), sequence)).is_some()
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
            return self.set_hold(member, (id, None), sequence, instruction == Instruction::Hold);
        }
        self.get_or_insert_mark(member, (id, None), sequence)
            .map(|mark| mark.is_withdrawn = true)
            .is_some()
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

    /// Removes the member's marks of a trade that is now accepted. Returns whether it holds that trade.
    #[inline]
    pub fn take_hold(&mut self, parties @ (member, _): (MemberId, MemberId), id: DatedId) -> bool {
        let Some(marks) = self.marks.get_mut(&member) else { return false };
        let [id_mark, pair_mark] = [(id, None), (id, Some(parties.1))]
            .map(|key| marks.contains_key(&key).then(|| Arc::make_mut(marks).remove(&key))?);
        if marks.is_empty() {
            self.marks.remove(&member);
        }
        self.is_held(parties, [id_mark, pair_mark])
    }

    fn is_held(
        &self,
        parties: (MemberId, MemberId),
        [id_mark, pair_mark]: [Option<IdMark>; 2],
    ) -> bool {
        let marks = [id_mark, pair_mark].into_iter().flatten();
        let Some(latest) = marks.max_by_key(|mark| (mark.is_held.is_some(), mark.sequence)) else {
            return false;
        };
        let is_held = latest.is_held == Some(true);
        match self.counterparty_holds.get(&parties).filter(|it| it.0 > latest.sequence) {
            Some((_, true)) => true,
            Some((_, false)) => is_held && id_mark.is_some_and(|mark| mark.is_held == Some(true)),
            None => is_held,
        }
    }

    /// Returns the ascending dates on which `member` has marked `key`, and not withdrawn it.
    pub fn list_dates(&self, member: MemberId, key: TradeKey) -> Vec<TradeDate> {
        let Some(marks) = self.marks.get(&member) else { return Vec::new() };
        let find_date = |first: u16| {
            marks.range(((TradeDate(first), TradeKey(0)), None)..).next().map(|((id, _), _)| id.0)
        };
        let is_marked = |id: DatedId| {
            let first = marks.range((id, None)..).next();
            first.is_some_and(|(key, mark)| key.0 == id && !mark.is_withdrawn)
        };
        std::iter::successors(find_date(0), |date| find_date(date.0.checked_add(1)?))
            .filter(|date| is_marked((*date, key)))
            .collect()
    }

    /// Returns one mark for each member and id. It is held if the member would hold a trade with that id
    /// and any counterparty.
    pub fn merge_marks(&self) -> Vec<(MemberId, DatedId, IdMark)> {
        let mut merged = Vec::new();
        for (&member, marks) in &self.marks {
            let holds =
                self.counterparty_holds.range((member, MemberId(0))..=(member, MemberId(u16::MAX)));
            let held_counterparties: Vec<_> =
                holds.filter(|(_, it)| it.1).map(|(parties, _)| parties.1).collect();
            for (id, id_marks) in &marks.iter().chunk_by(|((id, _), _)| *id) {
                let id_marks: Vec<_> = id_marks.collect();
                let counterparties =
                    id_marks.iter().filter_map(|((_, counterparty), _)| *counterparty);
                // The member is never its own counterparty, so it stands for any without a mark or a hold.
                let mut counterparties =
                    counterparties.chain(held_counterparties.iter().copied()).chain([member]);
                let is_held = counterparties.any(|counterparty| {
                    let own_marks =
                        [None, Some(counterparty)].map(|it| marks.get(&(id, it)).copied());
                    self.is_held((member, counterparty), own_marks)
                });
                let sequence =
                    id_marks.iter().map(|(_, mark)| mark.sequence).max().unwrap_or_default();
                merged.push((
                    member,
                    id,
                    IdMark { is_held: Some(is_held), sequence, ..self.get_mark(member, id) },
                ));
            }
        }
        merged
    }

    pub fn remove_dates_before(&mut self, floor: TradeDate) {
        self.marks.retain(|_, marks| {
            if marks.first_key_value().is_some_and(|((id, _), _)| id.0 < floor) {
                *marks = Arc::new(Arc::make_mut(marks).split_off(&((floor, TradeKey(0)), None)));
            }
            !marks.is_empty()
        });
    }
}
