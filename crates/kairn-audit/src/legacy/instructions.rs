//! Holds, cancellations and matching of unsettled trades.

use std::collections::BTreeMap;

use kairn_protocol::{
    Event, Instruction, InstructionResult, MemberId, Receipt, Trade, TradeNumber,
};

use super::pending_trade::PendingTrade;
use crate::{
    Auditor, TradeStep,
    chunk::Streams,
    parties::get_parties,
    validation::{SUPERSEDED, Validity, require_rule},
    violation::Check,
};

impl Auditor {
    /// Finds a trade of `member` that is pending, and not about to settle.
    fn find_unreserved_trade(&self, member: MemberId, number: TradeNumber) -> Option<PendingTrade> {
        (self.legacy.pending.find_trade(number))
            .or_else(|| self.legacy.closed.as_ref()?.find_rolled_trade(number))
            .filter(|pending| get_parties(&pending.trade).contains(&member))
            .copied()
    }

    pub(crate) fn validate_cancellation(&self, member: MemberId, number: TradeNumber) -> Validity {
        // Nothing supersedes a cancellation.
        self.validate_hold(member, u64::MAX, number)
    }

    /// Validates a `Hold` or a `Release`.
    pub(crate) fn validate_hold(
        &self,
        member: MemberId,
        sequence: u64,
        number: TradeNumber,
    ) -> Validity {
        let pending = self.find_unreserved_trade(member, number);
        let pending = pending.ok_or("the trade is settled, reserved or not the signer's")?;
        let instructions =
            self.legacy.pending.instructions.get(&number).copied().unwrap_or_default();
        require_rule(
            sequence >= instructions.hold_sequences[pending.get_party_index(member)],
            SUPERSEDED,
        )
    }

    pub(crate) fn replay_instruction(
        &mut self,
        (member, sequence): (MemberId, u64),
        number: TradeNumber,
        instruction: Instruction,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let pending = self.find_unreserved_trade(member, number).expect("the command is valid");
        let party_index = pending.get_party_index(member);
        let counterparty = get_parties(&pending.trade)[1 - party_index];
        let event = Event::CounterpartyInstruction { trade: number, instruction };
        streams.expect_event(counterparty.into(), "CounterpartyInstruction", &event)?;
        self.trace.record_trade(self.log_position.0, number, || TradeStep::Instructed {
            member: self.directory.bics[member.to_index()].clone(),
            instruction,
        });
        let sequence = self.get_remembered_version(sequence);
        let instructions = self.legacy.pending.instructions.entry(number).or_default();
        if instruction == Instruction::Cancel {
            instructions.has_cancel[party_index] = true;
            instructions.has_cancel[1 - party_index] |=
                member == pending.submitter && self.legacy.pending.unmatched.contains_key(&number);
            return Ok(Receipt::Cancellation { is_complete: instructions.is_cancelled() });
        }
        instructions.has_hold[party_index] = instruction == Instruction::Hold;
        instructions.hold_sequences[party_index] = sequence;
        Ok(Receipt::Done)
    }

    pub(crate) fn replay_instructions(
        &mut self,
        (member, sequence): (MemberId, u64),
        numbers: &[TradeNumber],
        instruction: Instruction,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let results = numbers.iter().map(|&number| {
            let validity = match instruction {
                Instruction::Cancel => self.validate_cancellation(member, number),
                Instruction::Hold | Instruction::Release => {
                    self.validate_hold(member, sequence, number)
                }
            };
            if validity.is_err() {
                return Ok(InstructionResult::Skipped);
            }
            Ok(match self.replay_instruction((member, sequence), number, instruction, streams)? {
                Receipt::Cancellation { is_complete: true } => InstructionResult::Cancelled,
                _ => InstructionResult::Applied,
            })
        });
        results.collect::<Check<_>>().map(Receipt::Instructions)
    }

    pub(crate) fn replay_require_match(
        &mut self,
        member: MemberId,
        numbers: &[TradeNumber],
        streams: &mut Streams,
    ) -> Check {
        let mut changed = Vec::new();
        for number in numbers {
            if let Some(pending) = self.find_unreserved_trade(member, *number)
                && pending.submitter != member
                && self.legacy.pending.unmatched.insert(*number, member).is_none()
            {
                changed.push(pending.trade);
            }
        }
        self.expect_match_events(&changed, false, streams)
    }

    /// Expects one `MatchChanged` for each party of `changed`.
    pub(crate) fn expect_match_events(
        &mut self,
        changed: &[Trade],
        is_matched: bool,
        streams: &mut Streams,
    ) -> Check {
        let mut numbers_by_party = BTreeMap::<MemberId, Vec<TradeNumber>>::new();
        for trade in changed {
            self.trace.record_trade(self.log_position.0, trade.number, || {
                TradeStep::MatchChanged { is_matched }
            });
            for party in get_parties(trade) {
                numbers_by_party.entry(party).or_default().push(trade.number);
            }
        }
        numbers_by_party.into_iter().try_for_each(|(party, trades)| {
            streams.expect_event(
                party.into(),
                "MatchChanged",
                &Event::MatchChanged { trades, is_matched },
            )
        })
    }
}
