//! Holds, releases and cancels a member's trades.

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use kairn_member::{InstructedTrade, MemberError, MemberNode};
use kairn_protocol::*;
use tokio::sync::mpsc::UnboundedReceiver;

use super::Member;
use crate::{FollowUp, clock::RunClock};

/// An accepted trade with a [`FollowUp`]. Its times are those of the plan.
pub(super) struct FollowedTrade {
    pub trade_id: TradeId,
    pub submission_time_us: u64,
    pub follow_up: FollowUp,
}

/// Returns the command that stands for an instruction in the record. A node may name the trade by its
/// number instead, and adds the terms that a release accepts.
pub fn build_instruction(reference: TradeReference, instruction: Instruction) -> Command {
    let instruction = match instruction {
        Instruction::Hold => TradeInstruction::Hold,
        Instruction::Release => TradeInstruction::Release { accepted_terms: None },
        Instruction::Cancel => TradeInstruction::Cancel,
    };
    Command::InstructTrades(vec![(reference, instruction)])
}

impl Member {
    /// Applies `instruction` once, however often the node crashes, and records its outcome.
    pub async fn instruct_trade(
        &self,
        (trade_date, trade_id): (TradeDate, TradeId),
        instruction: Instruction,
        key: &str,
    ) -> Result<InstructionOutcome> {
        let command = build_instruction(TradeReference::Id(trade_date, trade_id), instruction);
        let (start_us, request_key) =
            (self.recorder.get_time_us(), RequestKey::new(key.as_bytes(), &command));
        let instruct = |node: MemberNode| async move {
            let (trade, start) = (
                InstructedTrade::new(trade_date, trade_id),
                node.context().order.start_request(None),
            );
            node.instruct_trades(instruction, &[trade], Some(request_key), start).await
        };
        let outcome = match &self.direct_signer {
            Some(_) => self.execute_command(&command, key).await?,
            None => match self.call_node(instruct).await {
                // The node has sent no command, and has left the key unused.
                Err(MemberError::RequestSuperseded) => return Ok(InstructionOutcome::Superseded),
                result => {
                    let outcomes = result.with_context(|| format!("{command:?} failed"))?;
                    let outcome = Outcome::Applied(Receipt::InstructionOutcomes(outcomes));
                    self.record_command(start_us, Some(key.to_owned()), command, outcome)
                }
            },
        };
        match outcome {
            Outcome::Applied(Receipt::InstructionOutcomes(it)) if it.len() == 1 => Ok(it[0]),
            outcome => bail!("{instruction:?} of trade {trade_id} got {outcome:?}"),
        }
    }

    /// Returns once `trades` has ended, and each of their instructions has an answer.
    pub(super) async fn follow_trades(
        &self,
        mut trades: UnboundedReceiver<FollowedTrade>,
        clock: RunClock,
    ) -> Result<()> {
        let mut open_trades = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(result) = open_trades.next() => result?,
                Some(trade) = trades.recv() => open_trades.push(self.follow_trade(trade, clock)),
                else => return Ok(()),
            }
        }
    }

    /// Sends each instruction on schedule, once the one before it has an answer.
    async fn follow_trade(
        &self,
        FollowedTrade { trade_id, submission_time_us, follow_up }: FollowedTrade,
        clock: RunClock,
    ) -> Result<()> {
        for (time_us, instruction) in follow_up.iter_instructions(submission_time_us) {
            clock.sleep_until(self.plan.scale_time_us(time_us)).await;
            let key = format!("{instruction:?} {trade_id}");
            match self.instruct_trade((self.get_trade_date(), trade_id), instruction, &key).await? {
                InstructionOutcome::Applied(_) | InstructionOutcome::Cancelled(_) => {}
                // The close of a batch, or the counterparty's cancellation, came first. A trade that
                // is released was held, so neither can have ended it.
                InstructionOutcome::NotPending | InstructionOutcome::Reserved
                    if instruction != Instruction::Release =>
                {
                    break;
                }
                outcome => bail!("{key} of member {} got {outcome:?}", self.id),
            }
        }
        Ok(())
    }
}
