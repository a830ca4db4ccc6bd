//! Reads the member's own commands.

use anyhow::{Context, Result};
use kairn_protocol::*;

use super::StreamReader;
use crate::check::{check, hash_trade_id};

pub struct HistoryCommand {
    pub command: Command,
    pub outcome: Outcome,
    /// The digest of the back office's idempotency key.
    pub key: Option<Digest>,
    pub version: RequestVersion,
}

impl StreamReader {
    pub(super) fn read_command(&mut self, recorded: RecordedCommand) -> Result<()> {
        let RecordedCommand { index_in_entry, command: signed, outcome } = recorded;
        self.position.1 = index_in_entry;
        let parts = signed.decode_parts()?;
        let key = parts.get_effective_key().map(|it| it.key);
        let version = parts.version.unwrap_or(RequestVersion(signed.sequence));
        let command = parts.command;
        match (&command, &outcome) {
            (Command::SubmitRows(group), Outcome::Applied(Receipt::Rows(results))) => {
                return self.read_rows(signed.sequence, group, results);
            }
            (&Command::Withdraw(withdrawal), _) => self.read_withdrawal(withdrawal, &outcome),
            (Command::Authorise(increments), Outcome::Applied(_)) => {
                for &AssetAmount { asset, amount } in increments {
                    self.account.update_holding(asset, |it| it.standing_cap += i128::from(amount));
                }
            }
            (&Command::Revoke { asset }, &Outcome::Applied(Receipt::Revoked { amount })) => {
                self.verdict.add_count("revocations", 1);
                self.account.update_holding(asset, |it| it.standing_cap -= i128::from(amount));
            }
            (_, Outcome::Applied(Receipt::Splits(results))) => {
                let counts = &mut self.history.split_number_counts;
                *counts.entry(self.last_frozen.next()).or_default() += 2 * results.len();
                for rejection in results.iter().filter_map(|result| result.err()) {
                    self.verdict.add_count(&format!("rejected_split.{rejection:?}"), 1);
                }
            }
            (_, Outcome::Rejected(Rejection::Superseded)) => {
                self.verdict.add_count("superseded_commands", 1);
            }
            (
                Command::InstructTrades(items),
                Outcome::Applied(Receipt::InstructionOutcomes(outcomes)),
            ) => {
                items.iter().zip(outcomes).for_each(|(item, it)| self.read_instruction(*item, *it));
            }
            _ => {}
        }
        self.history.commands.push(HistoryCommand { command, outcome, key, version });
        Ok(())
    }

    fn read_rows(&mut self, sequence: u64, group: &RowGroup, results: &RowResults) -> Result<()> {
        for (row, result) in group.iter_rows().zip(results.iter()) {
            let (row, result) = (row?, result?);
            if let RowResult::Duplicate(number) = result {
                self.add_match(number);
            } else if let RowResult::Deferred(deferral) = result {
                self.verdict.add_count(&format!("deferred.{deferral:?}"), 1);
            }
            let Row::Terms(row) = row else {
                tracing::debug!(member = %self.member, sequence, ?row, ?result);
                self.verdict.add_count("matches_by_number", 1);
                continue;
            };
            let trade_id = TradeId::from_parts(&group.id_prefix, row.id);
            let id = (group.trade_date, &trade_id.context("a trade id is invalid")?);
            tracing::debug!(member = %self.member, sequence, trade_id = %id.1, ?result);
            match result {
                RowResult::Accepted { number, .. } => {
                    self.add_trade(id, (row.terms, row.optional_terms.as_deref()), number, true)
                }
                RowResult::Rejected(rejection) => self.add_rejection(id, rejection),
                RowResult::Duplicate(_) | RowResult::Deferred(_) => {}
            }
        }
        Ok(())
    }

    fn read_instruction(
        &mut self,
        item: (TradeReference, TradeInstruction),
        outcome: InstructionOutcome,
    ) {
        match (item, outcome) {
            (_, InstructionOutcome::Superseded) => {
                self.verdict.add_count("superseded_instructions", 1)
            }
            // The node then rejects its queued rows with the id, and does not send them.
            (
                (TradeReference::Id(date, id), TradeInstruction::Cancel),
                InstructionOutcome::Recorded,
            ) => {
                self.add_rejection((date, &id), TradeRejection::Withdrawn);
            }
            _ => {}
        }
    }

    fn add_match(&mut self, number: TradeNumber) {
        let (batch_id, late_matches) = (self.last_frozen.next(), &mut self.history.late_matches);
        if number.batch_id() == batch_id {
            late_matches.remove(&number);
        } else if let Some(match_batch) = late_matches.get_mut(&number) {
            match_batch.get_or_insert(batch_id);
        }
    }

    fn add_rejection(&mut self, (date, id): (TradeDate, &TradeId), rejection: TradeRejection) {
        self.history.rejections.entry(hash_trade_id(date, id)).or_default().push(rejection);
    }

    /// The auditor checks that a rejection was due, but not the reason that it gives.
    fn read_withdrawal(&mut self, AssetAmount { asset, amount }: AssetAmount, outcome: &Outcome) {
        let is_blocked = *outcome == Outcome::Rejected(Rejection::WithdrawalsBlocked);
        let is_applied = matches!(outcome, Outcome::Applied(_));
        if is_blocked || is_applied && self.reset_index.is_some() {
            let reset_index = self.reset_index.unwrap_or(0);
            self.history.recovery_withdrawals.push((reset_index, self.position, is_blocked));
        }
        if is_applied {
            self.verdict.add_count("withdrawals", 1);
            self.account.update_holding(asset, |holding| holding.balance -= i128::from(amount));
        } else if let &Outcome::Rejected(Rejection::InsufficientBalance { available }) = outcome {
            self.verdict.add_count("withdrawals_rejected", 1);
            let holding = self.account.get_holding(asset);
            let expected = holding.balance - holding.reserved;
            check!(
                self.verdict,
                Balances,
                i128::from(available) == expected && available < amount,
                "a withdrawal of {amount} got {outcome:?}, but {expected} was available"
            );
        }
    }
}
