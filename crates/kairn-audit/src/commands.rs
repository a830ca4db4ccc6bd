//! Replays the applied commands, and checks that each was allowed.
//!
//! A rejected command changes nothing here, so any effect that it had on a replica shows later, as
//! an unexplained event or a wrong statement.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetAmount, AssetId, AuditorId, BatchAuthorisation, Command, Deposit, Event, Instruction,
    IssuerId, MemberAdmission, MemberId, Outcome, Principal, Receipt, TradeNumber,
    extend_movements_digest,
    limits::{MAX_AMOUNT, MAX_MEMBERS},
};

use crate::{
    Auditor, TradeStep, ViolationKind,
    account::Account,
    chunk::{DecodedCommand, Streams},
    pending::get_parties,
    violation::{Check, require},
};

const WRONG_ROLE: &str = "the signer's role may not send it";

pub(crate) fn require_valid(condition: bool, signer: Principal, cause: &'static str) -> Check {
    require(condition, ViolationKind::InvalidCommand { signer, cause })
}

impl Auditor {
    pub(crate) fn replay_command(
        &mut self,
        decoded: &DecodedCommand,
        streams: &mut Streams,
    ) -> Check {
        let Outcome::Applied(actual) = &decoded.recorded.outcome else { return Ok(()) };
        let signer = decoded.recorded.command.signer;
        let Some(command) = &decoded.command else {
            return require_valid(false, signer, "its payload is malformed");
        };
        let expected = match (signer, command, actual) {
            (Principal::Member(member), Command::SubmitTrades(group), Receipt::Trades(acks)) => {
                return self.replay_trades(member, group, acks, decoded, streams);
            }
            (Principal::Replica(id), Command::ReportRules { .. }, _) => {
                self.directory.unreported_replicas.remove(&id);
                Receipt::Done
            }
            (Principal::Replica(_), ..) => return require_valid(false, signer, WRONG_ROLE),
            (_, Command::RotateKey { new_key }, _) => {
                self.directory.keys.insert(signer, *new_key);
                Receipt::Done
            }
            (Principal::Recovery(member), Command::RecoverKey { new_key }, _) => {
                self.directory.keys.insert(Principal::Member(member), *new_key);
                self.revoke_all_authorisations(member);
                Receipt::Done
            }
            (Principal::Issuer(issuer), Command::Deposit(deposits), _) => {
                self.replay_deposits(issuer, deposits, streams)?;
                Receipt::Done
            }
            (Principal::Member(member), ..) => {
                self.replay_member_command(member, command, streams)?
            }
            (Principal::Operator, ..) => self.replay_operator_command(command, streams)?,
            _ => return require_valid(false, signer, WRONG_ROLE),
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
        let signer = Principal::Member(member);
        let account = &mut self.accounts[member.to_index()];
        match command {
            Command::SetAgreements(agreements) => {
                for agreement in agreements {
                    let is_known = self.directory.has_member(agreement.submitter);
                    require_valid(is_known, signer, "the submitter is not a member")?;
                    self.intake.get_agreement_mut((agreement.submitter, member)).limit =
                        agreement.limit;
                }
            }
            Command::Authorise(increments) => {
                for AssetAmount { asset, amount } in increments {
                    let cap = &mut account.get_holding_mut(*asset).standing_cap;
                    *cap = cap.saturating_add(*amount);
                    require_valid(*cap <= MAX_AMOUNT, signer, "the cap exceeds 2^63 - 1")?;
                }
            }
            Command::Revoke { asset } => {
                let amount = std::mem::take(&mut account.get_holding_mut(*asset).standing_cap);
                return Ok(Receipt::Revoked { amount });
            }
            Command::AuthoriseBatch(answer) => self.replay_batch_authorisation(member, answer)?,
            Command::ReportReady | Command::ReportFundingEnabled { .. } | Command::Fence => {}
            Command::Withdraw(withdrawal) => self.replay_withdrawal(member, *withdrawal)?,
            Command::Hold { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Hold, streams);
            }
            Command::Release { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Release, streams);
            }
            Command::Cancel { trade } => {
                return self.replay_instruction(member, *trade, Instruction::Cancel, streams);
            }
            _ => require_valid(false, signer, WRONG_ROLE)?,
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
                directory.keys.insert(Principal::Issuer(IssuerId(directory.issuer_count)), *key);
                directory.issuer_count = directory.issuer_count.saturating_add(1);
            }
            Command::AdmitAuditor { key } => {
                first_id = Some(directory.auditor_count.into());
                directory.keys.insert(Principal::Auditor(AuditorId(directory.auditor_count)), *key);
                directory.auditor_count = directory.auditor_count.saturating_add(1);
            }
            Command::ListInstruments { issuer, isins } => {
                first_id = Some(directory.assets.len());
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
                if directory.keys.insert(Principal::Replica(replica.id), replica.key).is_none() {
                    directory.unreported_replicas.insert(replica.id);
                }
            }
            Command::RemoveReplica { replica } => {
                directory.keys.remove(&Principal::Replica(*replica));
            }
            Command::SetSchedule { .. } | Command::ActivateRules { .. } => {}
            _ => require_valid(false, Principal::Operator, WRONG_ROLE)?,
        }
        Ok(first_id.map_or(Receipt::Done, |id| Receipt::Assigned { first_id: id as u32 }))
    }

    fn admit_member(&mut self, admission: &MemberAdmission, streams: &mut Streams) -> Check {
        let has_room = self.accounts.len() < MAX_MEMBERS;
        require_valid(has_room, Principal::Operator, "the network has the most members")?;
        let member = MemberId(self.accounts.len() as u16);
        self.accounts.push(Account::new());
        self.directory.bics.push(admission.bic.clone());
        self.directory.keys.insert(Principal::Member(member), admission.key);
        self.directory.keys.insert(Principal::Recovery(member), admission.recovery_key);
        let (first_batch, key) = (self.pending.collecting_batch, admission.key);
        streams.expect_event(
            member.into(),
            "Admitted",
            &Event::Admitted { member, first_batch, key },
        )
    }

    fn replay_deposits(
        &mut self,
        issuer: IssuerId,
        deposits: &[Deposit],
        streams: &mut Streams,
    ) -> Check {
        let signer = Principal::Issuer(issuer);
        let mut credits = BTreeMap::<MemberId, Vec<AssetAmount>>::new();
        for &Deposit { member, asset, amount } in deposits {
            let asset_issuer =
                self.directory.assets.get(asset.to_index()).map(|(_, issuer)| *issuer);
            require_valid(asset_issuer == Some(issuer), signer, "the signer is not the issuer")?;
            require_valid(self.directory.has_member(member), signer, "the member does not exist")?;
            let supply = self.supplies.entry(asset).or_default();
            *supply = supply.saturating_add(amount);
            require_valid(*supply <= MAX_AMOUNT, signer, "the supply exceeds 2^63 - 1")?;
            self.accounts[member.to_index()].get_holding_mut(asset).balance += amount;
            credits.entry(member).or_default().push(AssetAmount { asset, amount });
        }
        for (member, amounts) in credits {
            let digest = &mut self.accounts[member.to_index()].movements_digest;
            *digest = extend_movements_digest(*digest, true, &amounts);
            streams.expect_event(member.into(), "Deposited", &Event::Deposited(amounts))?;
        }
        Ok(())
    }

    fn replay_withdrawal(&mut self, member: MemberId, withdrawal: AssetAmount) -> Check {
        let AssetAmount { asset, amount } = withdrawal;
        let reserved = self.closed.as_ref().map_or(0, |batch| batch.get_reserved(member, asset));
        let account = &mut self.accounts[member.to_index()];
        let (debit, available) =
            (amount.into(), u128::from(account.get_holding(asset).balance) - reserved);
        require(debit <= available, ViolationKind::Overdraft { member, asset, debit, available })?;
        account.get_holding_mut(asset).balance -= amount;
        account.movements_digest =
            extend_movements_digest(account.movements_digest, false, &[withdrawal]);
        *self.supplies.entry(asset).or_default() -= amount;
        Ok(())
    }

    fn replay_batch_authorisation(
        &mut self,
        member: MemberId,
        answer: &BatchAuthorisation,
    ) -> Check {
        let signer = Principal::Member(member);
        let batch = self.pending.frozen.iter_mut().find(|batch| batch.batch_id == answer.batch_id);
        let Some(call) = batch.and_then(|batch| batch.calls.get_mut(member.to_index())) else {
            return require_valid(false, signer, "the batch is not open for funding");
        };
        require_valid(call.digest == answer.call_digest, signer, "call_digest is wrong")?;
        let caps = &answer.delivery_caps;
        let is_ascending = caps.is_sorted_by(|left, right| left.asset < right.asset)
            && caps.first().is_none_or(|cap| cap.asset != AssetId::CASH);
        require_valid(is_ascending, signer, "delivery_caps are not ascending instruments")?;
        call.authorisation = Some(answer.clone());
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

    fn replay_instruction(
        &mut self,
        member: MemberId,
        number: TradeNumber,
        instruction: Instruction,
        streams: &mut Streams,
    ) -> Check<Receipt> {
        let pending = (self.pending.find_trade(number))
            .or_else(|| self.closed.as_ref()?.find_rolled_trade(number));
        let parties = pending.map(|pending| get_parties(&pending.trade));
        let Some(parties) = parties.filter(|parties| parties.contains(&member)) else {
            let cause = "the trade is settled, reserved or not the signer's";
            return Err(ViolationKind::InvalidCommand { signer: Principal::Member(member), cause });
        };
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
