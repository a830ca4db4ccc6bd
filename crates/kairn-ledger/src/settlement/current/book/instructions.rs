//! Matches, holds, disputes and cancellations of the trades in the book.

use kairn_protocol::{
    Event, Instruction, InstructionOutcome, MemberId, TermsDigest, Trade, TradeInstruction,
    TradeNumber,
};

use super::{
    Book,
    parked_trade::{NO_AGE, ParkedTrade},
};
use crate::{
    book_change::{BookChange, PartyInstruction, SubmittedTrade},
    settlement::recording::Notices,
};

impl Book {
    /// Adds each trade that `change` matches to `matches`, with its submitter.
    #[inline]
    pub fn apply_change(
        &mut self,
        change: BookChange,
        matches: &mut Vec<(MemberId, TradeNumber)>,
        notices: &mut Notices,
    ) {
        let mut add_match = |it: &SubmittedTrade| {
            matches.extend(it.get_parties().map(|party| (party, it.trade.number)))
        };
        match change {
            BookChange::Add(submitted) => self.add_trade(submitted),
            BookChange::AddMatched(submitted) => {
                add_match(&submitted);
                self.add_trade(submitted);
            }
            BookChange::HandOver { trade: submitted, is_unmatched, records } => {
                let trade = submitted.trade;
                if let Some(records) = records {
                    self.records.insert(trade.number, *records);
                    for (party, record) in [trade.buyer, trade.seller].into_iter().zip(*records) {
                        if record.is_holding(|| self.terms.compute_digest(&trade)) {
                            notices.push((party, Event::IdHoldApplied { trade: trade.number }));
                            notices.push(build_counterparty_notice(
                                &trade,
                                party,
                                Instruction::Hold,
                            ));
                        }
                    }
                }
                self.place_trade(ParkedTrade { submitted, age: NO_AGE, is_unmatched });
            }
            BookChange::Confirm { trade, party, digest }
                if self.splits.find_root_trade(trade.number) == Some(trade) =>
            {
                for number in self.splits.list_unsplit_trades(trade.number) {
                    self.confirm_trade(number, (party, digest), |_| true).inspect(&mut add_match);
                }
            }
            BookChange::Confirm { trade, party, digest } => {
                self.confirm_trade(trade.number, (party, digest), |terms| *terms == trade)
                    .inspect(add_match);
            }
            BookChange::Match { number, party, digest } => {
                self.confirm_trade(number, (party, Some(digest)), |_| true).inspect(add_match);
            }
            BookChange::Link { successor, predecessor } => {
                self.link_trade(successor, predecessor, notices)
            }
            BookChange::Instruct(instruction) => self.apply_row_instruction(instruction, notices),
        }
    }

    /// Matches the trade, and returns it, if it waits for `party`, has `digest`, and `has_terms` accepts it.
    fn confirm_trade(
        &mut self,
        number: TradeNumber,
        (party, digest): (MemberId, Option<TermsDigest>),
        has_terms: impl FnOnce(&Trade) -> bool,
    ) -> Option<SubmittedTrade> {
        let parked = *self.parked.get(number)?;
        let is_awaited = parked.is_unmatched && parked.submitted.get_parties()[1] == party;
        let has_digest = |digest| self.terms.compute_digest(&parked.submitted.trade) == digest;
        (is_awaited && has_terms(&parked.submitted.trade) && digest.is_none_or(has_digest)).then(
            || {
                self.update_trade(ParkedTrade { is_unmatched: false, ..parked });
                parked.submitted
            },
        )
    }

    /// A row's result does not say whether it held the trade, so its party gets a notice too.
    fn apply_row_instruction(&mut self, instruction: PartyInstruction, notices: &mut Notices) {
        let PartyInstruction { number: trade, party, .. } = instruction;
        if let InstructionOutcome::Applied(_) = self.apply_instruction(instruction, notices)
            && !self.splits.has_family(trade)
        {
            notices.push(match instruction.instruction {
                TradeInstruction::Dispute => (party, Event::ConflictHeld { trade }),
                _ => (party, Event::IdHoldApplied { trade }),
            });
        }
    }

    pub fn apply_instruction(
        &mut self,
        instruction: PartyInstruction,
        notices: &mut Notices,
    ) -> InstructionOutcome {
        if let Some(descendants) = self.splits.find_descendants(instruction.number) {
            return self.instruct_descendants(instruction, descendants, notices);
        }
        let PartyInstruction { number, party, instruction, version } = instruction;
        let found = match self.find_instructable_trade(party, number) {
            Ok(found) => found,
            Err(outcome) => return outcome,
        };
        let (trade, is_submitter) =
            (found.submitted.trade, found.submitted.get_parties()[0] == party);
        if self.cancelled.contains(&number) {
            let is_repeat = instruction == TradeInstruction::Cancel;
            return if is_repeat {
                InstructionOutcome::Cancelled(number)
            } else {
                InstructionOutcome::NotPending
            };
        }
        if instruction == TradeInstruction::Dispute && is_submitter {
            return InstructionOutcome::NotDisputable;
        }

        let side = usize::from(party == trade.seller);
        let mut records = self.records.get(number).copied().unwrap_or_default();
        let before = records[side];
        let is_latest = records[side].apply_instruction(instruction, version);
        if instruction == TradeInstruction::Cancel && is_submitter && found.is_unmatched {
            records[1 - side].apply_instruction(instruction, version);
        }
        let is_closed_out = instruction == TradeInstruction::Cancel
            && !records[1 - side].is_cancel_requested()
            && self.is_defaulted(trade.to_terms(party).counterparty);
        if is_closed_out {
            records[1 - side].apply_instruction(instruction, version);
        }
        self.records.insert(number, records);
        self.update_trade(found);

        let compute_terms = || self.terms.compute_digest(&trade);
        let (record, is_holding) = (records[side], records[side].is_holding(compute_terms));
        // The submitter's repeated cancellation completes that of a trade that has become unmatched.
        let change = if record.is_cancel_requested() != before.is_cancel_requested()
            || self.cancelled.contains(&number)
        {
            Some(Instruction::Cancel)
        } else {
            let change = if is_holding { Instruction::Hold } else { Instruction::Release };
            (is_holding != before.is_holding(compute_terms)).then_some(change)
        };
        notices.extend(change.map(|change| build_counterparty_notice(&trade, party, change)));
        if is_closed_out {
            let event = || Event::CancelledInDefault { trade: number };
            notices.extend([trade.buyer, trade.seller].map(|party| (party, event())));
        }
        let has_effect = match instruction {
            TradeInstruction::Release { .. } => !is_holding,
            TradeInstruction::Dispute => record.is_disputing(compute_terms),
            TradeInstruction::Hold | TradeInstruction::Cancel => is_latest,
        };
        if self.cancelled.contains(&number) {
            self.propagate_cancellation(number, notices);
            InstructionOutcome::Cancelled(number)
        } else if has_effect {
            InstructionOutcome::Applied(number)
        } else {
            InstructionOutcome::Superseded
        }
    }

    /// Makes a trade that the counterparty of `party` submitted unmatched, or its descendants. Returns those
    /// that this changed.
    pub fn require_match(&mut self, party: MemberId, number: TradeNumber) -> Vec<Trade> {
        let numbers = self.splits.list_unsplit_trades(number);
        numbers.into_iter().filter_map(|number| self.unmatch_trade(party, number)).collect()
    }

    fn unmatch_trade(&mut self, party: MemberId, number: TradeNumber) -> Option<Trade> {
        let found = self.find_instructable_trade(party, number).ok()?;
        if found.is_unmatched
            || found.submitted.get_parties()[0] == party
            || self.cancelled.contains(&number)
        {
            return None;
        }
        self.update_trade(ParkedTrade { is_unmatched: true, ..found });
        Some(found.submitted.trade)
    }

    /// Another member's trade gets the same answer as one that does not exist.
    pub(super) fn find_instructable_trade(
        &mut self,
        party: MemberId,
        number: TradeNumber,
    ) -> Result<ParkedTrade, InstructionOutcome> {
        if let Some(found) = self.find_trade(number) {
            return found
                .submitted
                .find_side(party)
                .map(|_| found)
                .ok_or(InstructionOutcome::NotPending);
        }
        let selected = self.closed.as_ref().and_then(|closed| closed.find_parties(number));
        let is_reserved = selected.is_some_and(|parties| parties.contains(&party));
        Err(if is_reserved { InstructionOutcome::Reserved } else { InstructionOutcome::NotPending })
    }
}

fn build_counterparty_notice(
    trade: &Trade,
    party: MemberId,
    instruction: Instruction,
) -> (MemberId, Event) {
    (
        trade.to_terms(party).counterparty,
        Event::CounterpartyInstruction { trade: trade.number, instruction },
    )
}
