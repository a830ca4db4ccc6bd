//! Partial settlement: replaces a trade with two children, and finds the descendants of a split trade.

use std::{collections::BTreeMap, io};

use kairn_protocol::{
    BatchId, Event, InstructionOutcome, MemberId, SplitChild, SplitRejection, SplitRequest, Trade,
    TradeNumber, TradeSplit, compute_child_sizes, limits::MAX_SPLITS,
};
use serde::{Deserialize, Serialize};

use super::{Book, ParkedTrade, terms::TermsFlag};
use crate::{
    book_change::{FinalTotals, PartyInstruction, SubmittedTrade},
    settlement::recording::Notices,
    snapshot::{SnapshotReader, SnapshotWriter},
    trade_map::TradeMap,
};

/// A submitted trade that was split, while any of its descendants is pending.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Family {
    root: Trade,
    /// In order of creation, which is that of their numbers.
    descendants: Vec<Descendant>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Descendant {
    number: TradeNumber,
    parent: TradeNumber,
    /// Whether it is neither split nor final.
    is_pending: bool,
}

impl Family {
    fn find_descendant(&mut self, number: TradeNumber) -> Option<&mut Descendant> {
        self.descendants.iter_mut().find(|descendant| descendant.number == number)
    }

    /// Returns the pending descendants of `ancestor`, or `None` if it has no children.
    fn list_pending(&self, ancestor: TradeNumber) -> Option<Vec<TradeNumber>> {
        let (mut numbers, mut pending) = (vec![ancestor], Vec::new());
        for descendant in &self.descendants {
            if numbers.binary_search(&descendant.parent).is_ok() {
                numbers.push(descendant.number);
                pending.extend(descendant.is_pending.then_some(descendant.number));
            }
        }
        (numbers.len() > 1).then_some(pending)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Splits {
    /// By root.
    families: TradeMap<Family>,
    /// The root of each descendant in `families`.
    roots: TradeMap<TradeNumber>,
    /// The split trades that no statement has listed as cancelled, with the batch of their children.
    parents: TradeMap<BatchId>,
    /// By submitter and counterparty: how many more trades are pending than `Admission` counts.
    surplus_counts: BTreeMap<[MemberId; 2], u64>,
}

impl Splits {
    pub fn has_family(&self, root: TradeNumber) -> bool {
        self.families.get(root).is_some()
    }

    pub fn get_root(&self, number: TradeNumber) -> TradeNumber {
        self.roots.get(number).copied().unwrap_or(number)
    }

    /// Returns the terms with which a split trade was submitted, while a descendant is pending.
    pub fn find_root_trade(&self, root: TradeNumber) -> Option<Trade> {
        self.families.get(root).map(|family| family.root)
    }

    /// Returns the ascending pending descendants of a split trade, or `None` for any other number.
    pub fn find_descendants(&self, number: TradeNumber) -> Option<Vec<TradeNumber>> {
        let family = self.families.get(self.get_root(number));
        let descendants = family.and_then(|family| family.list_pending(number));
        descendants.or_else(|| self.parents.get(number).map(|_| Vec::new()))
    }

    /// Returns `number`, or the pending trades that have replaced it.
    pub fn list_unsplit_trades(&self, number: TradeNumber) -> Vec<TradeNumber> {
        self.find_descendants(number).unwrap_or_else(|| vec![number])
    }

    /// Returns the batch of the children of a split trade that no statement has listed as cancelled.
    pub fn find_children_batch(&self, number: TradeNumber) -> Option<BatchId> {
        self.parents.get(number).copied()
    }

    pub fn remove_parent(&mut self, number: TradeNumber) {
        self.parents.remove(number);
    }

    /// Notes that a child is final. Returns its root if no descendant of that is pending any more.
    pub fn finish_child(&mut self, number: TradeNumber) -> Option<TradeNumber> {
        let root = *self.roots.get(number)?;
        let mut family = self.families.remove(root)?;
        family.find_descendant(number)?.is_pending = false;
        if family.descendants.iter().any(|descendant| descendant.is_pending) {
            self.families.insert(root, family);
            return None;
        }
        family.descendants.iter().for_each(|descendant| _ = self.roots.remove(descendant.number));
        Some(root)
    }

    /// Omits the first final trades of each pair with a surplus, so its count stays above 0 while it has a trade.
    pub fn subtract_surplus(&mut self, finals: &mut FinalTotals) {
        self.surplus_counts.retain(|&[submitter, counterparty], surplus_count| {
            let totals = finals.totals.get_mut(submitter.to_index());
            if let Some(total) = totals.and_then(|it| it.get_mut(counterparty.to_index())) {
                let omitted_count = total.trade_count.min(*surplus_count);
                total.trade_count -= omitted_count;
                *surplus_count -= omitted_count;
            }
            *surplus_count > 0
        });
    }

    fn count_descendants(&self, number: TradeNumber) -> u16 {
        self.families.get(self.get_root(number)).map_or(0, |it| it.descendants.len() as u16)
    }

    fn record_split(&mut self, submitted: &SubmittedTrade, children: [TradeNumber; 2]) {
        let parent = submitted.trade.number;
        let root = self.get_root(parent);
        let new_family = || Family { root: submitted.trade, descendants: Vec::new() };
        let mut family = self.families.remove(root).unwrap_or_else(new_family);
        family.find_descendant(parent).into_iter().for_each(|it| it.is_pending = false);
        for number in children {
            family.descendants.push(Descendant { number, parent, is_pending: true });
            self.roots.insert(number, root);
        }
        self.families.insert(root, family);
        self.parents.insert(parent, children[0].batch_id());
        *self.surplus_counts.entry(submitted.get_parties()).or_default() += 1;
    }

    pub fn write_snapshot(&self, writer: &mut SnapshotWriter) -> io::Result<()> {
        self.families.write_pages(writer)?;
        self.roots.write_pages(writer)?;
        self.parents.write_pages(writer)?;
        writer.write_items(&self.surplus_counts)
    }

    pub fn read_snapshot(reader: &mut SnapshotReader) -> io::Result<Self> {
        Ok(Self {
            families: TradeMap::read_pages(reader)?,
            roots: TradeMap::read_pages(reader)?,
            parents: TradeMap::read_pages(reader)?,
            surplus_counts: reader.collect_items::<([MemberId; 2], u64), _>()?,
        })
    }
}

impl Book {
    /// Returns the split and its parent. `numbers` must be the collecting batch's next two, and are used in any case.
    pub fn split_trade(
        &mut self,
        party: MemberId,
        request: SplitRequest,
        numbers: [TradeNumber; 2],
    ) -> Result<(TradeSplit, Trade), SplitRejection> {
        let (parent, sizes) = self.check_split(party, request).inspect_err(|_| {
            numbers.into_iter().for_each(|number| self.collecting.skip_number(number))
        })?;
        let (trade, first_part) =
            (parent.submitted.trade, self.splits.count_descendants(request.trade) + 1);
        let children = [0, 1].map(|index| {
            let (quantity, amount) = sizes[index];
            SplitChild { number: numbers[index], part: first_part + index as u16, quantity, amount }
        });
        for child in children.map(|child| child.to_trade(&trade)) {
            self.accept_trade(&child, parent.submitted.get_parties()[0]);
            self.terms.insert_child(child.number, &trade);
            self.records.extend(self.records.get(trade.number).map(|it| (child.number, *it)));
            let submitted = SubmittedTrade { trade: child, ..parent.submitted };
            self.place_trade(ParkedTrade { submitted, ..parent });
        }
        self.splits.record_split(&parent.submitted, numbers);
        // From now on, the last descendant releases the successors.
        self.terms.set_flag(trade.number, TermsFlag::HasSuccessors, false);
        self.terms.set_flag(trade.number, TermsFlag::IsSplit, true);
        self.update_trade(parent);
        Ok((TradeSplit { parent: trade.number, children }, trade))
    }

    /// Returns the parent, and the quantity and the amount of each child.
    fn check_split(
        &mut self,
        party: MemberId,
        SplitRequest { trade: number, quantity }: SplitRequest,
    ) -> Result<(ParkedTrade, [(u64, u64); 2]), SplitRejection> {
        if let Some(descendants) = self.splits.find_descendants(number) {
            let is_pending = !descendants.is_empty() && self.is_party_to_family(party, number);
            return Err(if is_pending {
                SplitRejection::AlreadySplit
            } else {
                SplitRejection::NotPending
            });
        }
        let parent =
            self.find_instructable_trade(party, number).map_err(|outcome| match outcome {
                InstructionOutcome::Reserved => SplitRejection::Reserved,
                _ => SplitRejection::NotPending,
            })?;
        let trade = parent.submitted.trade;
        let failed_checks = [
            (self.cancelled.contains(&number), SplitRejection::NotPending),
            (party != trade.seller, SplitRejection::NotSeller),
            (
                !self.terms.has_flag(number, TermsFlag::AllowsPartial),
                SplitRejection::PartialNotAllowed,
            ),
            (parent.is_unmatched, SplitRejection::Unmatched),
        ];
        if let Some((_, rejection)) = failed_checks.into_iter().find(|(has_failed, _)| *has_failed)
        {
            return Err(rejection);
        }
        let sizes = compute_child_sizes((trade.quantity, trade.amount), quantity)?;
        if self.splits.count_descendants(number) >= 2 * MAX_SPLITS {
            return Err(SplitRejection::TooManySplits);
        }
        Ok((parent, sizes))
    }

    fn is_party_to_family(&self, party: MemberId, number: TradeNumber) -> bool {
        let root = self.splits.find_root_trade(self.splits.get_root(number));
        root.is_some_and(|root| root.buyer == party || root.seller == party)
    }

    /// Applies an instruction that names a split trade to its pending `descendants`.
    pub(super) fn instruct_descendants(
        &mut self,
        named: PartyInstruction,
        descendants: Vec<TradeNumber>,
        notices: &mut Notices,
    ) -> InstructionOutcome {
        use InstructionOutcome::*;
        let PartyInstruction { number, party, instruction, version } = named;
        if !self.is_party_to_family(party, number) {
            return NotPending;
        }
        let outcomes = descendants.into_iter().map(|trade| {
            let first_index = notices.len();
            let outcome =
                self.apply_instruction(PartyInstruction { number: trade, ..named }, notices);
            // The books accept a `CancelledInDefault` only after the request that caused it.
            let event = Event::ChildInstructed { trade, instruction, version, outcome };
            notices.insert(first_index, (party, event));
            match outcome {
                Applied(_) => Applied(number),
                Cancelled(_) => Cancelled(number),
                other => other,
            }
        });
        let outcomes = Vec::from_iter(outcomes);
        let by_precedence =
            [Applied(number), Cancelled(number), Superseded, NotDisputable, Reserved];
        by_precedence.into_iter().find(|it| outcomes.contains(it)).unwrap_or(NotPending)
    }
}
