//! The member commands that rules 6 replace.

use kairn_protocol::{Command, Instruction, MemberId, Principal, Receipt};

use crate::{
    Auditor,
    chunk::{DecodedCommand, Streams},
    validation::{MALFORMED_ROWS, Validity, WRONG_ROLE, require_rule, validate_item_count},
    violation::Check,
};

impl Auditor {
    pub(crate) fn validate_legacy_command(
        &self,
        member: MemberId,
        decoded: &DecodedCommand,
        command: &Command,
    ) -> Validity {
        match command {
            Command::SubmitTrades(_) => require_rule(decoded.row_count.is_some(), MALFORMED_ROWS),
            Command::Fence | Command::InstructId { .. } => Ok(()),
            Command::Instruct { trades, .. } => validate_item_count(trades.len()),
            Command::SetIdHolds { ids, .. } => validate_item_count(ids.len()),
            Command::SetCounterpartyHold { counterparty, .. } => {
                require_rule(self.directory.has_member(*counterparty), "the member does not exist")
            }
            Command::Hold { trade } | Command::Release { trade } => {
                self.validate_hold(member, decoded.recorded.command.sequence, *trade)
            }
            Command::Cancel { trade } => self.validate_cancellation(member, *trade),
            _ => Err(WRONG_ROLE),
        }
    }

    pub(crate) fn replay_legacy_command(
        &mut self,
        origin @ (member, sequence): (MemberId, u64),
        command: &Command,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        match command {
            Command::Fence => self.sequences.fence_sequences(Principal::Member(member), sequence),
            Command::RequireMatch { trades } => {
                self.replay_require_match(member, trades, streams)?
            }
            Command::Instruct { instruction, trades } => {
                return self.replay_instructions(origin, trades, *instruction, streams);
            }
            Command::SetIdHolds { is_held, counterparty, ids } => {
                return Ok(self.replay_id_holds(origin, ids, *is_held, *counterparty));
            }
            &Command::InstructId { instruction, id } => {
                return Ok(self.replay_id_instruction(origin, id, instruction));
            }
            &Command::SetCounterpartyHold { counterparty, is_held } => self
                .legacy
                .marked_ids
                .set_counterparty_hold((member, counterparty), sequence, is_held),
            Command::Hold { trade } => {
                return self.replay_instruction(origin, *trade, Instruction::Hold, streams);
            }
            Command::Release { trade } => {
                return self.replay_instruction(origin, *trade, Instruction::Release, streams);
            }
            Command::Cancel { trade } => {
                return self.replay_instruction(origin, *trade, Instruction::Cancel, streams);
            }
            _ => {}
        }
        Ok(Receipt::Done)
    }
}
