//! Partial settlement: replaces a trade with two children, and finds the descendants of a split trade.

use kairn_protocol::{
    Event, InstructionOutcome, MemberId, SplitChild, SplitRejection, SplitRequest, Trade,
    TradeNumber, TradeSplit, compute_child_sizes, limits::MAX_SPLITS,
};

use super::{Book, parked_trade::ParkedTrade, terms::TermsFlag};
use crate::{
    book_change::{PartyInstruction, SubmittedTrade},
    settlement::recording::Notices,
};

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
