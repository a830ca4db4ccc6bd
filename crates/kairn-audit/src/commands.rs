//! Replays the commands, and checks that each was applied if and only if it was valid.
//!
//! A rejected command changes nothing here, so any effect that it had on a replica shows later, as
//! an unexplained event or a wrong statement.

use kairn_protocol::{
    Agreement, AgreementLimit, AssetAmount, AuditorId, Capability, Command, Event, IssuerId,
    MemberAdmission, MemberId, Outcome, Principal, Receipt, StreamId, extend_movements_digest,
};

use crate::{
    Auditor, ViolationKind,
    account::Account,
    chunk::{DecodedCommand, Streams},
    deferred::DeferredChecks,
    request_keys::check_key_rejection,
    violation::{Check, require},
};

impl Auditor {
    pub(crate) fn replay_command<'a>(
        &mut self,
        decoded: &DecodedCommand,
        streams: &mut Streams<'a>,
        deferred: &mut DeferredChecks<'a>,
    ) -> Check {
        let signer = decoded.recorded.command.signer;
        let rules = self.get_active_rules();
        let well_formed = self.validate_payload(decoded);
        let key_rejection = (rules.has(Capability::RequestKeys) && well_formed.is_ok())
            .then(|| self.request_keys.consume_key(decoded, self.log_position.0))
            .flatten();
        check_key_rejection(decoded, key_rejection.as_ref())?;
        let Outcome::Applied(actual) = &decoded.recorded.outcome else {
            return match (well_formed, key_rejection) {
                (Ok(command), None) => self.replay_rejection(decoded, command),
                _ => Ok(()),
            };
        };
        let command = well_formed?;
        self.validate_command(decoded, command)?;
        if rules.has(Capability::CommandOrder) {
            self.command_order.record_command(decoded, command);
        }
        let expected = match (signer, command) {
            (_, Command::SubmitTrades(_)) => return self.replay_trades(decoded, streams, deferred),
            (Principal::Member(member), Command::SubmitRows(group)) => {
                return self.replay_rows(member, decoded, group, streams, deferred);
            }
            (_, Command::ReportRules { version }) => {
                self.directory.reported_rules.insert(signer, *version);
                if let Principal::Member(member) = signer
                    && *version >= rules.version()
                    && self.book.outdated_members.remove(&member)
                    && self.is_available(member)
                {
                    self.replay_availability_change(member, streams)?;
                }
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
            (Principal::IssuerRecovery(issuer), Command::RecoverKey { new_key }) => {
                self.directory.set_key(Principal::Issuer(issuer), *new_key);
                Receipt::Done
            }
            (Principal::Issuer(issuer), Command::AddRecoveryKey { key }) => {
                self.directory.set_key(Principal::IssuerRecovery(issuer), *key);
                Receipt::Done
            }
            (_, Command::Approved(approved)) => self.replay_approved_command(approved, streams)?,
            (_, Command::Deposit(deposits)) => {
                self.replay_deposits(deposits, streams)?;
                Receipt::Done
            }
            (_, Command::DepositOnce(rows)) => {
                self.replay_referenced_deposits(signer, rows, streams)?
            }
            (Principal::Member(member), _) => {
                self.replay_member_command(member, decoded, command, streams, deferred)?
            }
            (_, Command::ServiceAssets { action, assets }) => {
                self.replay_asset_action(*action, assets, streams)?
            }
            (Principal::Operator, _) | (Principal::Issuer(_), Command::ListInstruments { .. }) => {
                self.replay_operator_command(command, streams)?
            }
            _ => unreachable!("no other command of this signer is valid"),
        };
        if expected == *actual {
            return Ok(());
        }
        let (expected, actual) = (expected.into(), actual.clone().into());
        Err(ViolationKind::WrongReceipt { signer, expected, actual })
    }

    /// Checks the rejection of a well-formed `command` whose request key was not used before.
    fn replay_rejection(&mut self, decoded: &DecodedCommand, command: &Command) -> Check {
        let (signer, outcome) = (decoded.recorded.command.signer, &decoded.recorded.outcome);
        let has_further_rules = matches!(signer, Principal::Operator | Principal::Officer(_));
        require(
            has_further_rules || self.validate_command(decoded, command).is_err(),
            ViolationKind::WrongRejection { signer, actual: outcome.clone().into() },
        )?;
        if let Command::DepositOnce(rows) = command {
            self.replay_rejected_deposits(signer, rows);
        }
        Ok(())
    }

    fn replay_member_command(
        &mut self,
        member: MemberId,
        decoded: &DecodedCommand,
        command: &Command,
        streams: &mut Streams,
        deferred: &mut DeferredChecks,
    ) -> Check<Receipt> {
        let remembered_version = self.get_remembered_version(decoded.version);
        let rules = self.get_active_rules();
        let account = &mut self.accounts[member.to_index()];
        match command {
            Command::SetAgreements(agreements) => {
                for &Agreement { submitter, limit } in agreements {
                    // Before rules 4, the ledger cannot tell a revoked agreement from one that was never set.
                    let is_set =
                        limit != AgreementLimit::Revoked || rules.has(Capability::CommandOrder);
                    self.agreements.set_limit((submitter, member), is_set.then_some(limit));
                }
            }
            Command::Authorise(increments) => {
                let version = rules.has(Capability::OrderedStreams).then_some(decoded.version);
                increments
                    .iter()
                    .for_each(|increment| account.raise_standing_cap(*increment, version));
            }
            Command::Revoke { asset } => {
                return Ok(Receipt::Revoked {
                    amount: account.revoke_standing_cap(*asset, decoded.version),
                });
            }
            Command::AuthoriseBatch(answer) => {
                let batch =
                    self.funding_batches.iter_mut().find(|it| it.batch_id == answer.batch_id);
                let call = &mut batch.expect("the command is valid").calls[member.to_index()];
                call.authorisation = Some(answer.clone());
                call.is_automatic =
                    !rules.has(Capability::FundingSwitch) || decoded.request_key.is_none();
                call.answer_version = remembered_version;
                account.is_absent = false;
            }
            Command::ReportReady => account.is_absent = false,
            Command::FinishRecovery => account.is_recovering = false,
            Command::ReportFundingEnabled { is_enabled }
                if rules.has(Capability::FundingSwitch) =>
            {
                account.is_funding_enabled = *is_enabled;
                account.is_recovering &= !is_enabled;
                for call in self.iter_calls_mut(member) {
                    call.authorisation.take_if(|_| call.is_automatic && !is_enabled);
                }
            }
            Command::Withdraw(withdrawal) => {
                self.replay_withdrawal(member, *withdrawal, streams)?
            }
            Command::SetSweepThreshold(threshold) => account.sweep_threshold = *threshold,
            &Command::SetDefaultAgreement(limit) => {
                self.agreements.set_default_limit(member, limit)
            }
            Command::ClaimEpoch { .. } | Command::ReportFundingEnabled { .. } => {}
            Command::RequireMatch { trades } if rules.has(Capability::OrderedStreams) => {
                self.require_matches(member, trades, streams)?
            }
            &Command::InstructCounterparty { counterparty, instruction } => {
                let record = self.book.bulk_records.entry((member, counterparty)).or_default();
                record.apply_instruction(instruction, decoded.version)
            }
            Command::MatchTrades(items) => self.match_trades(member, items, streams)?,
            Command::SplitTrades(requests) => return self.replay_splits(member, requests, streams),
            Command::InstructTrades(items) => {
                return self.replay_instruction_items(member, decoded, items, streams, deferred);
            }
            _ => {
                return self.replay_legacy_command(
                    (member, decoded.recorded.command.sequence),
                    command,
                    streams,
                );
            }
        }
        Ok(Receipt::Done)
    }

    pub(crate) fn replay_withdrawal(
        &mut self,
        member: MemberId,
        withdrawal: AssetAmount,
        streams: &mut Streams,
    ) -> Check {
        let account = &mut self.accounts[member.to_index()];
        account.get_holding_mut(withdrawal.asset).balance -= withdrawal.amount;
        account.movements_digest =
            extend_movements_digest(account.movements_digest, false, &[withdrawal]);
        *self.supplies.entry(withdrawal.asset).or_default() -= withdrawal.amount;
        if self.get_active_rules().has(Capability::RedemptionEvents) {
            let event = Event::Redeemed { member, withdrawal };
            streams.expect_event(StreamId::NETWORK, "Redeemed", &event)?;
        }
        Ok(())
    }

    pub(crate) fn replay_operator_command(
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
            Command::PermitRecoveryKey { issuer, key } => {
                directory.permitted_recovery_keys.insert(*issuer, *key);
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
                self.replay_suspension(member, is_suspended, streams)?
            }
            &Command::DeclareDefault { member } => {
                self.standings.defaulted.insert(member);
                self.replay_suspension(member, true, streams)?
            }
            &Command::RemoveMember { member } => {
                self.standings.pending_removals.insert(member, None);
            }
            Command::SetParameters(parameters) => directory.parameters = parameters.clone(),
            Command::AddReplica(replica) => {
                let principal = Principal::Replica(replica.id);
                if directory.get_key(principal).is_none() {
                    directory.set_key(principal, replica.key);
                }
            }
            Command::RemoveReplica { replica } => {
                directory.remove_key(Principal::Replica(*replica));
            }
            Command::SetSchedule { first_close_ms } => {
                self.schedule.set_next_close(*first_close_ms);
                let confirmed_ms = &mut self.business_time.confirmed_ms;
                *confirmed_ms = (*first_close_ms).max(*confirmed_ms);
            }
            Command::SetCalendar(days) => self.business_time.set_days(days, self.clock.get_date()),
            Command::ConfirmTime { time_ms } => self.business_time.confirmed_ms = *time_ms,
            Command::SetPaused { is_paused } => self.replay_pause(*is_paused, streams)?,
            Command::SetGateway(info) => directory.set_key(Principal::Gateway(info.id), info.key),
            Command::RemoveGateway { gateway } => {
                directory.remove_key(Principal::Gateway(*gateway))
            }
            Command::AllowWithdrawals => self.schedule.are_withdrawals_blocked = false,
            Command::RewindClock => self.clock.is_rewind_due = true,
            Command::ActivateRules { version, first_batch } => {
                self.schedule.activate_rules(*version, *first_batch)
            }
            _ => {}
        }
        Ok(first_id.map_or(Receipt::Done, |id| Receipt::Assigned { first_id: id as u32 }))
    }

    fn admit_member(&mut self, admission: &MemberAdmission, streams: &mut Streams) -> Check {
        let member = MemberId(self.accounts.len() as u16);
        let is_recovering = self.schedule.is_recovering;
        self.accounts.push(Account {
            is_funding_enabled: !is_recovering,
            is_recovering,
            ..Account::new()
        });
        self.directory.bics.push(admission.bic.clone());
        self.directory.set_key(Principal::Member(member), admission.key);
        self.directory.set_key(Principal::Recovery(member), admission.recovery_key);
        let (first_batch, key) = (self.collecting_batch, admission.key);
        streams.expect_event(
            member.into(),
            "Admitted",
            &Event::Admitted { member, first_batch, key },
        )?;
        if is_recovering {
            streams.expect_event(member.into(), "PermissionsReset", &Event::PermissionsReset)?;
        }
        Ok(())
    }

    pub(crate) fn revoke_all_authorisations(&mut self, member: MemberId) {
        self.accounts[member.to_index()].revoke_standing_caps();
        self.iter_calls_mut(member).for_each(|call| call.authorisation = None);
    }

    /// Returns `version`, or 0 if the active rules do not remember the order of commands.
    pub(crate) fn get_remembered_version(&self, version: u64) -> u64 {
        if self.get_active_rules().has(Capability::CommandOrder) { version } else { 0 }
    }
}
