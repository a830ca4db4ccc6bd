//! Replays the commands, and checks that each was applied if and only if it was valid.
//!
//! A rejected command changes nothing here, so any effect that it had on a replica shows later, as
//! an unexplained event or a wrong statement.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetAmount, AuditorId, Command, Deposit, Event, Instruction, IssuerId, MemberAdmission,
    MemberId, Outcome, Principal, Receipt, TradeNumber, extend_movements_digest,
};

use crate::{
    Auditor, TradeStep, ViolationKind,
    account::Account,
    chunk::{DecodedCommand, Streams},
    deferred::DeferredChecks,
    pending::get_parties,
    violation::{Check, require},
};

impl Auditor {
    pub(crate) fn replay_command<'a>(
        &mut self,
        decoded: &DecodedCommand,
        streams: &mut Streams<'a>,
        deferred: &mut DeferredChecks<'a>,
    ) -> Check {
        let (signer, outcome) = (decoded.recorded.command.signer, &decoded.recorded.outcome);
        let validated = self.validate_command(decoded);
        let Outcome::Applied(actual) = outcome else {
            let has_further_rules = matches!(signer, Principal::Operator | Principal::Replica(_));
            let violation =
                ViolationKind::WrongRejection { signer, actual: outcome.clone().into() };
            return require(validated.is_err() || has_further_rules, violation);
        };
        let expected = match (signer, validated?) {
            (Principal::Member(_), Command::SubmitTrades(_)) => {
                return self.replay_trades(decoded, streams, deferred);
            }
            (Principal::Replica(id), _) => {
                self.directory.unreported_replicas.remove(&id);
                Receipt::Done
            }
            (_, Command::Fence) => {
                self.directory.fence_sequences(signer, decoded.recorded.command.sequence);
                Receipt::Done
            }
            (_, Command::RotateKey { new_key }) => {
                self.directory.set_key(signer, *new_key);
                Receipt::Done
            }
            (Principal::Recovery(member), Command::RecoverKey { new_key }) => {
                self.directory.set_key(Principal::Member(member), *new_key);
                self.revoke_all_authorisations(member);
                Receipt::Done
            }
            (_, Command::Deposit(deposits)) => {
                self.replay_deposits(deposits, streams)?;
                Receipt::Done
            }
            (Principal::Member(member), command) => {
                self.replay_member_command(member, command, streams)?
            }
            (Principal::Operator, command) => self.replay_operator_command(command, streams)?,
            _ => unreachable!("no other command of this signer is valid"),
        };
        if expected == *actual {
            return Ok(());
        }
        let (expected, actual) = (expected.into(), actual.clone().into());
        Err(ViolationKind::WrongReceipt { signer, expected, actual })
    }

    fn replay_member_command(
        &mut self,
        member: MemberId,
        command: &Command,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let account = &mut self.accounts[member.to_index()];
        match command {
            Command::SetAgreements(agreements) => {
                for agreement in agreements {
                    self.intake.get_agreement_mut((agreement.submitter, member)).limit =
                        agreement.limit;
                }
            }
            Command::Authorise(increments) => {
                for AssetAmount { asset, amount } in increments {
                    account.get_holding_mut(*asset).standing_cap += amount;
                }
            }
            Command::Revoke { asset } => {
                let amount = std::mem::take(&mut account.get_holding_mut(*asset).standing_cap);
                return Ok(Receipt::Revoked { amount });
            }
            Command::AuthoriseBatch(answer) => {
                let batch =
                    self.pending.frozen.iter_mut().find(|it| it.batch_id == answer.batch_id);
                let call = &mut batch.expect("the command is valid").calls[member.to_index()];
                call.authorisation = Some(answer.clone());
                account.is_absent = false;
            }
            Command::ReportReady => account.is_absent = false,
            Command::Withdraw(withdrawal) => {
                account.get_holding_mut(withdrawal.asset).balance -= withdrawal.amount;
                account.movements_digest =
                    extend_movements_digest(account.movements_digest, false, &[*withdrawal]);
                *self.supplies.entry(withdrawal.asset).or_default() -= withdrawal.amount;
            }
            Command::Hold { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Hold, streams);
            }
            Command::Release { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Release, streams);
            }
            Command::Cancel { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Cancel, streams);
            }
            _ => {}
        }
        Ok(Receipt::Done)
    }

    fn replay_operator_command(
        &mut self,
        command: &Command,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let directory = &mut self.directory;
        let mut first_id = None;
        match command {
            Command::AdmitMembers(admissions) => {
                first_id = Some(directory.bics.len());
                admissions
                    .iter()
                    .try_for_each(|admission| self.admit_member(admission, streams))?;
            }
            Command::AdmitIssuer { key } => {
                first_id = Some(directory.issuer_count.into());
                directory.set_key(Principal::Issuer(IssuerId(directory.issuer_count)), *key);
                directory.issuer_count = directory.issuer_count.saturating_add(1);
            }
            Command::AdmitAuditor { key } => {
                first_id = Some(directory.auditor_count.into());
                directory.set_key(Principal::Auditor(AuditorId(directory.auditor_count)), *key);
                directory.auditor_count = directory.auditor_count.saturating_add(1);
            }
            Command::RevokeAuditor { auditor } => {
                directory.remove_key(Principal::Auditor(*auditor));
            }
            Command::ListInstruments { issuer, isins } => {
                first_id = Some(directory.assets.len());
                directory.asset_names.extend(isins.iter().cloned());
                directory.assets.extend(isins.iter().map(|isin| (isin.clone(), *issuer)));
            }
            &Command::SetSuspended { member, is_suspended } => {
                let event = Event::SuspensionChanged { is_suspended };
                streams.expect_event(member.into(), "SuspensionChanged", &event)?;
                directory.suspended_members.remove(&member);
                directory.suspended_members.extend(is_suspended.then_some(member));
            }
            Command::SetParameters(parameters) => directory.parameters = parameters.clone(),
            Command::AddReplica(replica) => {
                let principal = Principal::Replica(replica.id);
                if directory.get_key(principal).is_none() {
                    directory.unreported_replicas.insert(replica.id);
                    directory.set_key(principal, replica.key);
                }
            }
            Command::RemoveReplica { replica } => {
                directory.remove_key(Principal::Replica(*replica));
            }
            Command::SetSchedule { first_close_ms } => {
                self.schedule.next_close_ms = Some(*first_close_ms)
            }
            Command::ActivateRules { version, first_batch } => {
                self.schedule.activate_rules(*version, *first_batch)
            }
            _ => {}
        }
        Ok(first_id.map_or(Receipt::Done, |id| Receipt::Assigned { first_id: id as u32 }))
    }

    fn admit_member(&mut self, admission: &MemberAdmission, streams: &mut Streams) -> Check {
        let member = MemberId(self.accounts.len() as u16);
        self.accounts.push(Account::new());
        self.directory.bics.push(admission.bic.clone());
        self.directory.set_key(Principal::Member(member), admission.key);
        self.directory.set_key(Principal::Recovery(member), admission.recovery_key);
        let (first_batch, key) = (self.pending.collecting_batch, admission.key);
        streams.expect_event(
            member.into(),
            "Admitted",
            &Event::Admitted { member, first_batch, key },
        )
    }

    fn replay_deposits(&mut self, deposits: &[Deposit], streams: &mut Streams) -> Check {
        let mut credits = BTreeMap::<MemberId, Vec<AssetAmount>>::new();
        for &Deposit { member, asset, amount } in deposits {
            *self.supplies.entry(asset).or_default() += amount;
            credits.entry(member).or_default().push(AssetAmount { asset, amount });
        }
        for (member, amounts) in credits {
            let account = &mut self.accounts[member.to_index()];
            amounts.iter().for_each(|it| account.get_holding_mut(it.asset).balance += it.amount);
            let digest = &mut account.movements_digest;
            *digest = extend_movements_digest(*digest, true, &amounts);
            streams.expect_event(member.into(), "Deposited", &Event::Deposited(amounts))?;
        }
        Ok(())
    }

    fn revoke_all_authorisations(&mut self, member: MemberId) {
        for holding in self.accounts[member.to_index()].holdings.values_mut() {
            holding.standing_cap = 0;
        }
        let frozen = self.pending.frozen.iter_mut();
        for call in frozen.filter_map(|batch| batch.calls.get_mut(member.to_index())) {
            call.authorisation = None;
        }
    }

    /// Returns the buyer and the seller of a trade that is pending, and not about to settle.
    pub(crate) fn find_unreserved_parties(&self, number: TradeNumber) -> Option<[MemberId; 2]> {
        let pending = (self.pending.find_trade(number))
            .or_else(|| self.closed.as_ref()?.find_rolled_trade(number));
        pending.map(|pending| get_parties(&pending.trade))
    }

    fn replay_instruction(
        &mut self,
        member: MemberId,
        number: TradeNumber,
        instruction: Instruction,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let parties = self.find_unreserved_parties(number).expect("the command is valid");
        let party_index = usize::from(parties[1] == member);
        let event = Event::CounterpartyInstruction { trade: number, instruction };
        streams.expect_event(parties[1 - party_index].into(), "CounterpartyInstruction", &event)?;
        if self.trace.is_traced_number(number) {
            let member = self.directory.bics[member.to_index()].clone();
            self.trace
                .record_step(self.log_position.0, TradeStep::Instructed { member, instruction });
        }
        let instructions = self.pending.instructions.entry(number).or_default();
        if instruction == Instruction::Cancel {
            instructions.has_cancel[party_index] = true;
            return Ok(Receipt::Cancellation { is_complete: instructions.is_cancelled() });
        }
        instructions.has_hold[party_index] = instruction == Instruction::Hold;
        Ok(Receipt::Done)
    }
}
