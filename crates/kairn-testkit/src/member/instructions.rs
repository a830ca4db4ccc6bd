//! Holds, releases and cancels the trades of the plan that have a [`FollowUp`].

use anyhow::{Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use kairn_protocol::{Command, Instruction, Outcome, Rejection, TradeNumber};
use tokio::sync::mpsc::UnboundedReceiver;

use super::Member;
use crate::{FollowUp, clock::RunClock};

/// A trade that has its number. Its times are those of the plan.
pub(super) struct InstructedTrade {
    pub number: TradeNumber,
    pub submission_time_us: u64,
    pub follow_up: FollowUp,
}

impl Member {
    /// Returns once `trades` has ended, and each of their instructions has an answer.
    pub(super) async fn instruct_trades(
        &self,
        mut trades: UnboundedReceiver<InstructedTrade>,
        clock: RunClock,
    ) -> Result<()> {
        let mut open_trades = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(result) = open_trades.next() => result?,
                Some(trade) = trades.recv() => open_trades.push(self.instruct_trade(trade, clock)),
                else => return Ok(()),
            }
        }
    }

    /// Sends each instruction on schedule, once the one before it has an answer.
    async fn instruct_trade(
        &self,
        InstructedTrade { number: trade, submission_time_us, follow_up }: InstructedTrade,
        clock: RunClock,
    ) -> Result<()> {
        for (time_us, instruction) in follow_up.iter_instructions(submission_time_us) {
            clock.sleep_until(self.plan.scale_time_us(time_us)).await;
            let command = match instruction {
                Instruction::Hold => Command::Hold { trade },
                Instruction::Release => Command::Release { trade },
                Instruction::Cancel => Command::Cancel { trade },
            };
            match self.execute_command(&command, &format!("{instruction:?} {trade}")).await? {
                Outcome::Applied(_) => {}
                // The close of a batch, or the counterparty's cancellation, came first. A trade that
                // is released was held, so neither can have ended it.
                Outcome::Rejected(Rejection::TradeNotPending(_) | Rejection::TradeReserved(_))
                    if instruction != Instruction::Release =>
                {
                    break;
                }
                outcome => bail!("{command:?} of member {} got {outcome:?}", self.id),
            }
        }
        Ok(())
    }
}
