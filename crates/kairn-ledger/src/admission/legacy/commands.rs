//! The member commands that rules 6 replace.

use kairn_protocol::{
    Command, Instruction, InstructionResult, MemberId, Outcome, Principal, Receipt, Rejection,
};

use crate::{
    admission::{
        Admission,
        commands::{check_item_count, decide_done},
    },
    admitted::{Action, Effect, Request},
};

impl Admission {
    pub(in crate::admission) fn execute_legacy_command(
        &mut self,
        (member, sequence): (MemberId, u64),
        command: Command,
    ) -> Result<Action, Rejection> {
        let request = match command {
            Command::Fence => {
                self.legacy.refused_groups.fence_sequences(member, sequence);
                self.signers.fence_sequences(Principal::Member(member), sequence);
                return Ok(decide_done(Effect::None));
            }
            Command::SetIdHolds { is_held, counterparty, ids } => {
                check_item_count(ids.len())?;
                let results = ids.into_iter().map(|id| {
                    let is_applied = self.is_date_accepted(id.0)
                        && self.legacy.marked_ids.set_hold(
                            member,
                            (id, counterparty),
                            sequence,
                            is_held,
                        );
                    if is_applied { InstructionResult::Applied } else { InstructionResult::Skipped }
                });
                let receipt = Receipt::Instructions(results.collect());
                return Ok(Action::Decided(Outcome::Applied(receipt), Effect::None));
            }
            Command::InstructId { instruction, id } => {
                let is_applied = self.is_date_accepted(id.0)
                    && self.legacy.marked_ids.instruct_id(member, id, sequence, instruction);
                let next_number = self.get_next_trade_number();
                let receipt = Receipt::IdInstruction { trade_date: id.0, next_number, is_applied };
                return Ok(Action::Decided(Outcome::Applied(receipt), Effect::None));
            }
            Command::SetCounterpartyHold { counterparty, is_held } => {
                self.directory.check_member(counterparty)?;
                self.legacy.marked_ids.set_counterparty_hold(
                    (member, counterparty),
                    sequence,
                    is_held,
                );
                return Ok(decide_done(Effect::None));
            }
            Command::Instruct { instruction, trades } => {
                check_item_count(trades.len())?;
                Request::InstructEach(member, trades, instruction)
            }
            Command::Hold { trade } => Request::Instruct(member, trade, Instruction::Hold),
            Command::Release { trade } => Request::Instruct(member, trade, Instruction::Release),
            Command::Cancel { trade } => Request::Instruct(member, trade, Instruction::Cancel),
            _ => return Err(Rejection::NotPermitted),
        };
        Ok(Action::Deferred(request))
    }
}
