//! Holds, releases, disputes, cancellations and matches of the trades in the book.

use kairn_protocol::{
    Event, Instruction, InstructionOutcome, MemberId, Outcome, Receipt, RequestVersion,
    TermsDigest, Trade, TradeInstruction, TradeNumber, TradeReference,
};

use super::book_trade::{BookTrade, TradeState};
use crate::{
    Auditor, TradeStep,
    chunk::{DecodedCommand, Streams},
    claim::{Claim, RowOrigin},
    deferred::DeferredChecks,
    parties::get_parties,
    row_rules::DatedId,
    violation::Check,
};

/// A member, and the version of its request.
pub(super) type RequestOrigin = (MemberId, u64);

/// The events that a command causes after its record, and after those of its accepted trades.
#[derive(Default)]
pub(super) struct Notices {
    events: Vec<(MemberId, &'static str, Event)>,
    /// The trades that were matched or unmatched, each with a member that is told. These events come last.
    match_changes: Vec<(MemberId, TradeNumber)>,
}

impl Notices {
    pub(super) fn push_event(&mut self, member: MemberId, name: &'static str, event: Event) {
        self.events.push((member, name, event));
    }

    pub(super) fn push_own_hold(
        &mut self,
        party: MemberId,
        trade: TradeNumber,
        instruction: TradeInstruction,
    ) {
        self.events.push(match instruction {
            TradeInstruction::Dispute => (party, "ConflictHeld", Event::ConflictHeld { trade }),
            _ => (party, "IdHoldApplied", Event::IdHoldApplied { trade }),
        });
    }

    pub(super) fn expect_events(mut self, is_matched: bool, streams: &mut Streams) -> Check {
        self.match_changes.sort_unstable();
        let by_member = self.match_changes.chunk_by(|left, right| left.0 == right.0);
        self.events.extend(by_member.map(|changes| {
            let trades = changes.iter().map(|(_, number)| *number).collect();
            (changes[0].0, "MatchChanged", Event::MatchChanged { trades, is_matched })
        }));
        let mut events = self.events.iter();
        events.try_for_each(|(member, name, event)| {
            streams.expect_event((*member).into(), name, event)
        })
    }
}

impl Auditor {
    /// Replays an `InstructTrades` of `member`.
    pub(crate) fn replay_instruction_items(
        &mut self,
        member: MemberId,
        decoded: &DecodedCommand,
        items: &[(TradeReference, TradeInstruction)],
        streams: &mut Streams,
        deferred: &mut DeferredChecks,
    ) -> Check<Receipt> {
        let stated = match &decoded.recorded.outcome {
            Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) => &outcomes[..],
            _ => &[],
        };
        let (origin, mut notices, mut outcomes) =
            ((member, decoded.version), Notices::default(), Vec::new());
        for (index, &(reference, instruction)) in items.iter().enumerate() {
            let id = match reference {
                TradeReference::Id(date, trade_id) => (date, trade_id.compute_key()),
                TradeReference::Number(number) => {
                    outcomes.push(self.instruct_trade(origin, number, instruction, &mut notices));
                    continue;
                }
            };
            outcomes.push(if !self.clock.is_date_indexed(id.0) {
                InstructionOutcome::DateOutsideWindow
            } else if let Some(entry) = self.book.find_by_id(member, id) {
                self.instruct_trade(origin, entry.trade.number, instruction, &mut notices)
            } else {
                // Whether a final trade has the id is verified later; see `trade_ids`.
                let is_final = stated.get(index) == Some(&InstructionOutcome::NotPending);
                let claim =
                    Claim::from_existence(id.1, is_final, self.build_row_origin(member, index));
                deferred.push_claim(id.0, claim);
                if is_final {
                    InstructionOutcome::NotPending
                } else {
                    self.record_id_instruction(origin, id, instruction)
                }
            });
        }
        notices.expect_events(false, streams)?;
        Ok(Receipt::InstructionOutcomes(outcomes))
    }

    pub(super) fn build_row_origin(&self, submitter: MemberId, index: usize) -> RowOrigin {
        let (batch_id, log_index) = (self.get_next_batch(), self.log_position.0);
        RowOrigin { batch_id, log_index, submitter, row: index as u16 }
    }

    /// No trade of the member has `id`.
    fn record_id_instruction(
        &mut self,
        (member, version): RequestOrigin,
        id: DatedId,
        instruction: TradeInstruction,
    ) -> InstructionOutcome {
        if !self.clock.is_date_in_window(id.0) {
            return InstructionOutcome::DateOutsideWindow;
        }
        if instruction == TradeInstruction::Dispute {
            return InstructionOutcome::NotDisputable;
        }
        let id_record = self.book.get_or_insert_id_record(member, id);
        match id_record.map(|it| it.record.apply_instruction(instruction, version)) {
            Some(true) => InstructionOutcome::Recorded,
            Some(false) => InstructionOutcome::Superseded,
            None => InstructionOutcome::TooManyRecords,
        }
    }

    /// Returns a trade that `party` can still keep from settling.
    fn find_instructable_trade(
        &self,
        party: MemberId,
        number: TradeNumber,
    ) -> Result<&BookTrade, InstructionOutcome> {
        match self.book.trades.get(&number).filter(|it| get_parties(&it.trade).contains(&party)) {
            None => Err(InstructionOutcome::NotPending),
            Some(entry) if entry.state == TradeState::Selected => Err(InstructionOutcome::Reserved),
            Some(entry) => Ok(entry),
        }
    }

    /// An instruction for a split trade applies to each of its parts.
    pub(super) fn instruct_trade(
        &mut self,
        origin @ (party, version): RequestOrigin,
        number: TradeNumber,
        instruction: TradeInstruction,
        notices: &mut Notices,
    ) -> InstructionOutcome {
        use InstructionOutcome::*;
        if !self.find_instructable_trade(party, number).is_ok_and(|entry| entry.is_split) {
            return self.instruct_part(origin, number, instruction, notices);
        }
        let outcomes = Vec::from_iter(self.book.list_parts(number).into_iter().map(|trade| {
            // The request precedes its consequences.
            let event_index = notices.events.len();
            let outcome = self.instruct_part(origin, trade, instruction, notices);
            let version = RequestVersion(version);
            let event = Event::ChildInstructed { trade, instruction, version, outcome };
            notices.events.insert(event_index, (party, "ChildInstructed", event));
            std::mem::discriminant(&outcome)
        }));
        let ranked = [Applied(number), Cancelled(number), Superseded, NotDisputable, Reserved];
        let mut ranked = ranked.into_iter();
        ranked.find(|it| outcomes.contains(&std::mem::discriminant(it))).unwrap_or(NotPending)
    }

    fn instruct_part(
        &mut self,
        (party, version): RequestOrigin,
        number: TradeNumber,
        instruction: TradeInstruction,
        notices: &mut Notices,
    ) -> InstructionOutcome {
        let is_cancel = instruction == TradeInstruction::Cancel;
        match self.find_instructable_trade(party, number) {
            Err(outcome) => return outcome,
            Ok(entry) if entry.is_cancelled() && is_cancel => {
                return InstructionOutcome::Cancelled(number);
            }
            Ok(entry) if entry.is_cancelled() => return InstructionOutcome::NotPending,
            Ok(entry) if instruction == TradeInstruction::Dispute && party == entry.submitter => {
                return InstructionOutcome::NotDisputable;
            }
            Ok(_) => {}
        }
        let entry = self.book.get_trade_mut(number);
        let (trade, index) = (entry.trade, usize::from(party == entry.trade.seller));
        let records = entry.records.get_or_insert_default();
        let before = records[index];
        let is_latest = records[index].apply_instruction(instruction, version);
        records[1 - index].has_cancel |=
            is_cancel && entry.is_unmatched && party == entry.submitter;
        let is_closed_out = is_cancel
            && !records[1 - index].has_cancel
            && self.standings.defaulted.contains(&get_parties(&trade)[1 - index]);
        records[1 - index].has_cancel |= is_closed_out;
        let (after, is_cancelled) = (records[index], entry.is_cancelled());
        let digest = entry.compute_terms_digest();
        let terms = || digest;
        self.update_eligibility(number);

        let change = match (before.is_holding(terms), after.is_holding(terms)) {
            _ if after.has_cancel != before.has_cancel || is_cancelled => Some(Instruction::Cancel),
            (false, true) => Some(Instruction::Hold),
            (true, false) => Some(Instruction::Release),
            _ => None,
        };
        if let Some(change) = change {
            self.tell_counterparty(party, &trade, change, notices);
        }
        for party in get_parties(&trade).into_iter().filter(|_| is_closed_out) {
            notices.push_event(
                party,
                "CancelledInDefault",
                Event::CancelledInDefault { trade: number },
            );
        }
        if is_cancelled {
            self.propagate_cancellation(number, notices);
        }
        let has_effect = match instruction {
            TradeInstruction::Release { .. } => !after.is_holding(terms),
            TradeInstruction::Dispute => after.is_disputing(terms),
            TradeInstruction::Hold | TradeInstruction::Cancel => is_latest,
        };
        match (is_cancelled, has_effect) {
            (true, _) => InstructionOutcome::Cancelled(number),
            (false, true) => InstructionOutcome::Applied(number),
            (false, false) => InstructionOutcome::Superseded,
        }
    }

    pub(super) fn tell_counterparty(
        &mut self,
        party: MemberId,
        trade: &Trade,
        instruction: Instruction,
        notices: &mut Notices,
    ) {
        let event = Event::CounterpartyInstruction { trade: trade.number, instruction };
        notices.events.push((trade.to_terms(party).counterparty, "CounterpartyInstruction", event));
        self.trace.record_trade(self.log_position.0, trade.number, || TradeStep::Instructed {
            member: self.directory.bics[party.to_index()].clone(),
            instruction,
        });
    }

    /// Changes whether the trade is matched, and expects a notice to each of `told`.
    pub(super) fn set_matched(
        &mut self,
        number: TradeNumber,
        is_matched: bool,
        told: &[MemberId],
        notices: &mut Notices,
    ) {
        self.book.get_trade_mut(number).is_unmatched = !is_matched;
        self.update_eligibility(number);
        notices.match_changes.extend(told.iter().map(|member| (*member, number)));
        self.trace
            .record_trade(self.log_position.0, number, || TradeStep::MatchChanged { is_matched });
    }

    /// Replays a `MatchTrades` of `party`.
    pub(crate) fn match_trades(
        &mut self,
        party: MemberId,
        items: &[(TradeNumber, TermsDigest)],
        streams: &mut Streams,
    ) -> Check {
        let mut notices = Notices::default();
        for &(number, digest) in items {
            if let Some(entry) = self.book.trades.get(&number)
                && entry.is_unmatched
                && entry.get_agreement().1 == party
                && entry.compute_terms_digest() == digest
            {
                self.set_matched(number, true, &get_parties(&entry.trade), &mut notices);
            }
        }
        notices.expect_events(true, streams)
    }

    /// Replays a `RequireMatch` of `party`.
    pub(crate) fn require_matches(
        &mut self,
        party: MemberId,
        numbers: &[TradeNumber],
        streams: &mut Streams,
    ) -> Check {
        let mut notices = Notices::default();
        for number in Vec::from_iter(numbers.iter().flat_map(|it| self.book.list_parts(*it))) {
            if let Ok(entry) = self.find_instructable_trade(party, number)
                && !(entry.is_unmatched || entry.is_cancelled() || entry.submitter == party)
            {
                self.set_matched(number, false, &get_parties(&entry.trade), &mut notices);
            }
        }
        notices.expect_events(false, streams)
    }
}
