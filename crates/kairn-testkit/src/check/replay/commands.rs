//! Applies trades, instructions and the member's own commands.

use kairn_protocol::*;

use super::{OWN, PendingTrade, Replay, sum_amounts};
use crate::check::{check, hash_trade, hash_trade_id, trade_index::AcceptedTrade};

/// A setting on which a lower sequence must not override a higher one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Subject {
    Hold(TradeNumber),
    BatchCap(BatchId),
    Agreement(MemberId),
    StandingCap(AssetId),
    FundingSwitch,
}

fn list_subjects(command: &Command) -> Vec<Subject> {
    match command {
        Command::Hold { trade } | Command::Release { trade } => vec![Subject::Hold(*trade)],
        Command::AuthoriseBatch(granted) => vec![Subject::BatchCap(granted.batch_id)],
        Command::SetAgreements(items) => {
            items.iter().map(|it| Subject::Agreement(it.submitter)).collect()
        }
        Command::Authorise(items) => {
            items.iter().map(|it| Subject::StandingCap(it.asset)).collect()
        }
        Command::Revoke { asset } => vec![Subject::StandingCap(*asset)],
        Command::ReportFundingEnabled { .. } => vec![Subject::FundingSwitch],
        _ => Vec::new(),
    }
}

impl PendingTrade {
    pub(super) fn compute_hash(&self, member: MemberId) -> u64 {
        let counterparty = self.trade.to_terms(member).counterparty;
        hash_trade(self.id_hash, &self.trade, self.accepted_index.map_or(counterparty, |_| member))
    }
}

impl Replay {
    pub(super) fn add_trade(
        &mut self,
        id_hash: u64,
        trade: Trade,
        accepted_index: Option<u32>,
        is_unmatched: bool,
    ) {
        let (rolled_batch, is_held, is_cancelled) = Default::default();
        let is_unmatched = [is_unmatched, false];
        let pending = PendingTrade {
            trade,
            id_hash,
            accepted_index,
            rolled_batch,
            is_held,
            is_cancelled,
            is_unmatched,
        };
        let (numbers, summary) = &mut self.collected;
        numbers.push(trade.number);
        let digest = accepted_index.map_or(&mut summary.received, |_| &mut summary.acknowledged);
        digest.insert(pending.compute_hash(self.member));
        let is_new = self.pending.insert(trade.number, pending).is_none()
            && trade.number.batch_id() == self.last_frozen.next();
        check!(self.verdict, ExactlyOnce, is_new, "{trade:?} is repeated, or of another batch");
    }

    pub(super) fn apply_instruction(
        &mut self,
        number: TradeNumber,
        action: Instruction,
        party: usize,
    ) {
        let pending = self.pending.get_mut(&number);
        check!(
            self.verdict,
            ExactlyOnce,
            pending.is_some(),
            "{action:?} applied to trade {number}, which is not pending"
        );
        match (pending, action) {
            (None, _) => {}
            (Some(pending), Instruction::Cancel) => {
                pending.is_cancelled[party] = true;
                pending.is_cancelled[1 - party] |= pending.is_unmatched[1 - party];
            }
            (Some(pending), _) => pending.is_held[party] = action == Instruction::Hold,
        }
    }

    pub(super) fn apply_command(&mut self, recorded: RecordedCommand) -> anyhow::Result<()> {
        let (sequence, outcome) = (recorded.command.sequence, recorded.outcome);
        let is_new = self.sequences.insert(sequence) && sequence > self.fence_sequence;
        check!(self.verdict, CommandsOnce, is_new, "sequence {sequence} is repeated or fenced");
        (self.last_sequence, self.last_position.1) = (sequence, recorded.index_in_entry);
        self.required_matches.clear();
        let parts = recorded.command.decode_parts()?;
        let has_key = parts.get_effective_key().is_some();
        let PayloadParts { command, holds_conflicts, adds_no_trade, .. } = parts;
        self.check_order(&command, &outcome);
        let is_blocked = outcome == Outcome::Rejected(Rejection::WithdrawalsBlocked);
        if self.is_recovering
            && matches!(command, Command::Withdraw(_))
            && (is_blocked || matches!(outcome, Outcome::Applied(_)))
        {
            let withdrawal = (self.reset_index, self.last_position, is_blocked);
            self.history.recovery_withdrawals.push(withdrawal);
        }
        match (&command, &outcome) {
            (Command::SubmitTrades(group), Outcome::Applied(Receipt::Trades(acks))) => {
                let is_valid = acks.iter().all(|ack| match ack {
                    TradeAck::Accepted(_) => !adds_no_trade,
                    ack => adds_no_trade || ack != TradeAck::Rejected(TradeRejection::Withdrawn),
                });
                check!(
                    self.verdict,
                    TradeDurability,
                    is_valid,
                    "a group with adds_no_trade {adds_no_trade} got {acks:?}"
                );
                return self.apply_trades(group, acks, holds_conflicts);
            }
            (_, Outcome::Rejected(Rejection::RequestRepeated { .. })) => {}
            // `Checker::check_recovery_withdrawals` compares it with the operator's commands.
            (Command::Withdraw(_), _) if is_blocked && self.is_recovering => {}
            (&Command::Withdraw(AssetAmount { asset, amount }), outcome) => {
                self.apply_withdrawal(asset, amount.into(), outcome);
            }
            (command, Outcome::Applied(receipt)) => self.apply_effect(command, receipt),
            _ => {}
        }
        self.history.commands.push((command, outcome, has_key));
        Ok(())
    }

    /// Checks that the last command was superseded if, and only if, a later one had applied.
    pub(super) fn check_order(&mut self, command: &Command, outcome: &Outcome) {
        let is_applied = matches!(outcome, Outcome::Applied(_));
        if !is_applied && *outcome != Outcome::Rejected(Rejection::Superseded) {
            return;
        }
        let subjects = list_subjects(command);
        let is_superseded = subjects.iter().any(|subject| self.is_superseded(*subject))
            && !matches!(command, Command::Revoke { .. });
        check!(
            self.verdict,
            CommandsOnce,
            is_applied != is_superseded,
            "{command:?} got {outcome:?}, but is_superseded is {is_superseded}"
        );
        self.verdict.add_count("superseded_commands", is_superseded.into());
        if is_applied && !matches!(command, Command::Authorise(_)) {
            for subject in subjects {
                let highest = self.subject_sequences.entry(subject).or_default();
                *highest = self.last_sequence.max(*highest);
            }
        }
    }

    fn is_superseded(&self, subject: Subject) -> bool {
        self.subject_sequences.get(&subject) > Some(&self.last_sequence)
    }

    fn apply_trades(
        &mut self,
        group: &TradeGroup,
        acks: &TradeAcks,
        holds_conflicts: bool,
    ) -> anyhow::Result<()> {
        for (row, ack) in group.iter_rows().zip(acks.iter()) {
            let row = row?;
            let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id_suffix) else {
                continue;
            };
            let id_hash = hash_trade_id(group.trade_date, &trade_id);
            tracing::debug!(member = %self.member, sequence = self.last_sequence, %trade_id, ?ack);
            if let TradeAck::Rejected(rejection) = ack {
                self.history
                    .rejections
                    .entry(id_hash)
                    .or_default()
                    .push((self.last_position, rejection));
            }
            let is_recovering = self.is_recovering || self.awaits_resumption;
            match ack {
                TradeAck::Accepted(number) => {
                    if is_recovering || self.postponed_ids.contains(&id_hash) {
                        self.history.recovery_submissions.insert(number);
                    }
                    let trade = row.terms.to_trade(self.member, number);
                    self.add_trade(
                        id_hash,
                        trade,
                        Some(self.history.accepted.len().try_into()?),
                        false,
                    );
                    self.history.accepted.push(AcceptedTrade::new(
                        group.trade_date,
                        &trade_id,
                        &trade,
                        self.member,
                    ));
                }
                TradeAck::Duplicate(number) => {
                    self.pending.entry(number).and_modify(|it| it.is_unmatched[OWN] = false);
                }
                TradeAck::Rejected(TradeRejection::ConflictingTerms) if holds_conflicts => {
                    let must_hold = self.pending.values().any(|it| {
                        (it.id_hash, it.accepted_index) == (id_hash, None)
                            && it.trade.to_terms(self.member).counterparty == row.terms.counterparty
                            && it.is_cancelled != [true; 2]
                            && !self.is_superseded(Subject::Hold(it.trade.number))
                    });
                    check!(
                        self.verdict,
                        Authorisation,
                        !must_hold,
                        "a conflict did not hold {trade_id}"
                    );
                }
                TradeAck::Rejected(
                    TradeRejection::NoAgreement
                    | TradeRejection::AgreementLimitExceeded
                    | TradeRejection::MemberSuspended,
                ) if is_recovering => {
                    self.postponed_ids.insert(id_hash);
                }
                TradeAck::Rejected(_) => {}
            }
        }
        Ok(())
    }

    fn apply_effect(&mut self, command: &Command, receipt: &Receipt) {
        match *command {
            Command::Fence | Command::ClaimEpoch { .. } => self.fence_sequence = self.last_sequence,
            Command::SetAgreements(ref agreements) => {
                for &Agreement { submitter, limit } in agreements {
                    self.agreements.insert(submitter, limit.get_mode());
                    self.history
                        .agreements
                        .push((self.last_position, Agreement { submitter, limit }));
                }
            }
            Command::RequireMatch { ref trades } => self.required_matches.clone_from(trades),
            Command::Authorise(ref increments) => {
                for (asset, amount) in sum_amounts(increments) {
                    self.account.update_holding(asset, |holding| holding.standing_cap += amount);
                }
            }
            Command::Revoke { asset } => {
                let amount = self.account.get_holding(asset).standing_cap as u64;
                self.verdict.add_count("revocations", 1);
                let is_whole = *receipt == Receipt::Revoked { amount };
                check!(self.verdict, Authorisation, is_whole, "{receipt:?}, expected {amount}");
                self.account.update_holding(asset, |holding| holding.standing_cap = 0);
            }
            // Every batch authorisation of a workload is automatic.
            Command::ReportFundingEnabled { is_enabled } => {
                self.is_funding_stopped = !is_enabled;
                self.awaits_resumption &= !is_enabled;
                for batch in self.open_batches.values_mut().filter(|_| !is_enabled) {
                    batch.authorisation = None;
                }
            }
            Command::AuthoriseBatch(ref granted) => {
                let batch = self.open_batches.get_mut(&granted.batch_id);
                let is_open = batch.map(|it| it.authorisation = Some(granted.clone())).is_some();
                check!(
                    self.verdict,
                    Authorisation,
                    is_open && !self.is_funding_stopped,
                    "{granted:?} applied outside the batch's funding, or after a stop"
                );
            }
            Command::Hold { trade } => self.apply_instruction(trade, Instruction::Hold, OWN),
            // No workload sends this, so it is the hold that a node sends for a queued, conflicting row.
            Command::Instruct { instruction, ref trades } => {
                for trade in receipt.select_instructed(trades) {
                    self.check_order(&Command::Hold { trade }, &Outcome::Applied(Receipt::Done));
                    self.apply_instruction(trade, instruction, OWN);
                }
            }
            Command::Release { trade } => self.apply_instruction(trade, Instruction::Release, OWN),
            Command::Cancel { trade } => self.apply_instruction(trade, Instruction::Cancel, OWN),
            _ => {}
        }
    }

    fn apply_withdrawal(&mut self, asset: AssetId, amount: i128, outcome: &Outcome) {
        let holding = self.account.get_holding(asset);
        let available = holding.balance - holding.reserved;
        let expected = if amount <= available {
            self.verdict.add_count("withdrawals", 1);
            Outcome::Applied(Receipt::Done)
        } else {
            self.verdict.add_count("withdrawals_rejected", 1);
            Outcome::Rejected(Rejection::InsufficientBalance { available: available as u64 })
        };
        check!(
            self.verdict,
            Balances,
            *outcome == expected,
            "a withdrawal of {amount} got {outcome:?}, expected {expected:?}"
        );
        if matches!(outcome, Outcome::Applied(_)) {
            self.account.update_holding(asset, |holding| holding.balance -= amount);
        }
    }
}
