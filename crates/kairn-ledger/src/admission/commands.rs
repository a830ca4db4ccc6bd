//! Every command but `SubmitTrades`: who may send it, and whether its fields are valid.

use std::{collections::BTreeSet, sync::Arc};

use kairn_protocol::{
    Agreement, ApprovedCommand, AssetAction, AssetAmount, AssetId, BatchAuthorisation, Capability,
    Command, Deposit, InstrumentStatus, IssuerId, MemberId, Outcome, Principal, PublicKey, Receipt,
    ReferencedDeposit, Rejection, RequestVersion, Rules, TradeNumber, is_valid_deposit_reference,
    limits::{MAX_AMOUNT, MAX_BATCH_TRADES, MAX_COMMAND_ITEMS},
};

use super::{Admission, entry_index::EntryIndex};
use crate::{
    Directory,
    admitted::{Action, BoundDeposit, Effect, Request},
    index_keys::get_log_index,
    member_table::iter_member_ids,
    prepare::{OtherCommand, PermanentLookup},
};

pub(super) fn decide_done(effect: Effect) -> Action {
    Action::Decided(Outcome::Applied(Receipt::Done), effect)
}

fn decide_assigned(first_id: u32, effect: Effect) -> Action {
    Action::Decided(Outcome::Applied(Receipt::Assigned { first_id }), effect)
}

impl Admission {
    pub(super) fn admit_command(
        &mut self,
        signer: Principal,
        sequence: u64,
        prepared: OtherCommand,
        index: &mut EntryIndex,
    ) -> Result<Action, Rejection> {
        if !self.get_active_rules().has(Capability::RequestKeys) {
            return self.execute_command(signer, sequence, prepared, index);
        }
        if let Some(request_key) = prepared.request_key
            && let Some(first_use) = index.record_use(request_key)
        {
            return Err(if request_key.content_hash.matches(&first_use) {
                Rejection::RequestRepeated { log_index: get_log_index(first_use) }
            } else {
                Rejection::RequestKeyReused
            });
        }
        let version = prepared.get_version(signer, sequence);
        let subjects = self.order.check_command(signer, version, &prepared.command)?;
        let action = self.execute_command(signer, sequence, prepared, index)?;
        self.order.record_subjects(signer, version, subjects);
        Ok(action)
    }

    fn execute_command(
        &mut self,
        signer: Principal,
        sequence: u64,
        prepared: OtherCommand,
        index: &mut EntryIndex,
    ) -> Result<Action, Rejection> {
        match (signer, prepared.command) {
            (Principal::Replica(replica), Command::ReportRules { version }) => {
                self.get_directory_mut().report_rules(replica, version)?;
                Ok(decide_done(Effect::None))
            }
            (Principal::Operator | Principal::Officer(_), Command::Approved(approved)) => {
                self.execute_approved_command(&approved)
            }
            (Principal::Replica(_) | Principal::Gateway(_) | Principal::Officer(_), _) => {
                Err(Rejection::NotPermitted)
            }
            (_, Command::RotateKey { new_key }) => {
                self.replace_key(signer, new_key)?;
                Ok(decide_done(Effect::None))
            }
            (Principal::Recovery(member), Command::RecoverKey { new_key }) => {
                self.replace_key(Principal::Member(member), new_key)?;
                Ok(decide_done(Effect::RevokeAuthorisations(member)))
            }
            (Principal::IssuerRecovery(issuer), Command::RecoverKey { new_key }) => {
                self.replace_key(Principal::Issuer(issuer), new_key)?;
                Ok(decide_done(Effect::None))
            }
            (Principal::Issuer(issuer), Command::AddRecoveryKey { key }) => {
                self.get_directory_mut().add_recovery_key(issuer, key)?;
                Ok(decide_done(Effect::None))
            }
            (Principal::Issuer(signer), command @ Command::ListInstruments { issuer, .. })
                if signer == issuer && self.get_active_rules().has(Capability::AssetServicing) =>
            {
                self.execute_operator_command(command)
            }
            (Principal::Issuer(issuer), Command::ServiceAssets { action, assets }) => {
                self.get_directory_mut().service_assets(issuer, action, &assets)?;
                let hand_overs = match action {
                    AssetAction::SetStatus(InstrumentStatus::Retired) => {
                        self.get_intake_mut().unmatched.hand_over_instruments(&assets)
                    }
                    _ => Vec::new(),
                };
                let receipt =
                    Receipt::Effective { batch_id: self.pipeline.state.collecting_batch() };
                let effect = Effect::ServiceAssets { action, assets, hand_overs };
                Ok(Action::Decided(Outcome::Applied(receipt), effect))
            }
            (Principal::Issuer(issuer), Command::Deposit(deposits)) => {
                self.check_deposits(issuer, deposits.iter())?;
                Ok(Action::Deferred(Request::Deposit(deposits)))
            }
            (Principal::Issuer(issuer), Command::DepositOnce(rows)) => {
                self.check_deposits(issuer, rows.iter().map(|row| &row.deposit))?;
                Ok(Action::Deferred(Request::DepositOnce(bind_references(
                    &rows,
                    &prepared.references,
                    index,
                )?)))
            }
            (Principal::Member(member), command) => self.execute_member_command(
                (member, sequence),
                OtherCommand { command, ..prepared },
                index,
            ),
            (Principal::Operator, _) if self.directory.has_quorum() => {
                let missing_count = self.directory.to_quorum_view().quorum.threshold;
                Err(Rejection::ApprovalsMissing { missing_count })
            }
            (Principal::Operator, command) => self.execute_operator_command(command),
            _ => Err(Rejection::NotPermitted),
        }
    }

    fn execute_member_command(
        &mut self,
        (member, sequence): (MemberId, u64),
        prepared: OtherCommand,
        index: &EntryIndex,
    ) -> Result<Action, Rejection> {
        let OtherCommand { command, request_key, id_lookups, version, .. } = prepared;
        let request = match command {
            Command::SetAgreements(agreements) => {
                self.set_agreements(member, &agreements)?;
                return Ok(decide_done(Effect::None));
            }
            Command::ReportReady => return Ok(decide_done(Effect::ReportReady(member))),
            Command::ReportFundingEnabled { is_enabled }
                if self.get_active_rules().has(Capability::FundingSwitch) =>
            {
                if is_enabled {
                    self.recovering_members.remove(&member);
                }
                return Ok(decide_done(Effect::SetFundingEnabled(member, is_enabled)));
            }
            Command::ReportFundingEnabled { .. } => return Ok(decide_done(Effect::None)),
            Command::FinishRecovery => {
                self.recovering_members.remove(&member);
                return Ok(decide_done(Effect::None));
            }
            Command::ReportRules { version } => {
                self.report_member_rules(member, version)?;
                // A later report of earlier rules parks nothing: any member could make replicas scan all trades.
                let is_upgraded =
                    self.intake.is_some() && Rules::new(version).includes(self.get_active_rules());
                return Ok(decide_done(if is_upgraded {
                    Effect::SetUpgraded(member)
                } else {
                    Effect::None
                }));
            }
            Command::ClaimEpoch { node, is_promoted, .. } => {
                if self.intake.is_none() {
                    self.legacy.refused_groups.fence_sequences(member, sequence);
                }
                self.set_active_node(member, node, is_promoted);
                return Ok(decide_done(Effect::None));
            }
            Command::SetDefaultAgreement(limit) => {
                limit.get_value().map_or(Ok(()), check_amount)?;
                self.get_intake_mut().agreements.set_default_limit(member, limit);
                return Ok(decide_done(Effect::None));
            }
            Command::InstructTrades(items) => {
                check_item_count(items.len())?;
                let origin = (member, version.unwrap_or(RequestVersion(sequence)));
                let dates = self.get_date_window();
                let (hand_overs, items) = self.get_intake_mut().route_instructions(
                    origin,
                    &items,
                    (index, &id_lookups),
                    &dates,
                );
                Request::InstructTrades { hand_overs, items }
            }
            Command::InstructCounterparty { counterparty, instruction } => {
                self.directory.check_member(counterparty)?;
                let version = version.unwrap_or(RequestVersion(sequence));
                let records = self.get_intake_mut().counterparty_records.entry(member).or_default();
                let record = Arc::make_mut(records).entry(counterparty).or_default();
                record.apply_instruction(instruction, version);
                return Ok(decide_done(Effect::None));
            }
            Command::SetSweepThreshold(threshold) => {
                match threshold {
                    Some(threshold) => self.sweep_thresholds.insert(member, threshold),
                    None => self.sweep_thresholds.remove(&member),
                };
                return Ok(decide_done(Effect::None));
            }
            Command::MatchTrades(items) => {
                check_item_count(items.len())?;
                Request::MatchTrades(self.get_intake_mut().route_matches(member, &items))
            }
            Command::SplitTrades(items) => {
                check_item_count(items.len())?;
                let first_number = self.reserve_trade_numbers(2 * items.len() as u32)?;
                let hand_overs = self.get_intake_mut().hand_over_parents(member, &items);
                Request::SplitTrades { party: member, hand_overs, items, first_number }
            }
            Command::RequireMatch { trades } => {
                check_item_count(trades.len())?;
                Request::RequireMatch(member, trades)
            }
            Command::Authorise(increments) => {
                self.check_asset_amounts(&increments)?;
                Request::Authorise(member, increments)
            }
            Command::Revoke { asset } => {
                self.directory.check_asset(asset)?;
                Request::Revoke(member, asset)
            }
            Command::AuthoriseBatch(authorisation) => {
                self.check_batch_authorisation(&authorisation)?;
                Request::AuthoriseBatch {
                    member,
                    authorisation,
                    is_automatic: request_key.is_none(),
                }
            }
            Command::Withdraw(withdrawal) => {
                self.check_asset_amounts(&[withdrawal])?;
                if self.directory.standings().defaulted.contains(&member) {
                    return Err(Rejection::MemberInDefault);
                }
                Request::Withdraw(member, withdrawal)
            }
            command if self.intake.is_none() => {
                return self.execute_legacy_command((member, sequence), command);
            }
            _ => return Err(Rejection::NotPermitted),
        };
        Ok(Action::Deferred(request))
    }

    fn execute_approved_command(
        &mut self,
        approved: &ApprovedCommand,
    ) -> Result<Action, Rejection> {
        let (command, digest) =
            self.directory.check_approvals(approved, self.history_epoch().id)?;
        let action = match command {
            Command::SetQuorum { quorum, operator_key } => {
                self.get_directory_mut().set_quorum(&quorum, operator_key)?;
                decide_done(Effect::None)
            }
            command => self.execute_operator_command(command)?,
        };
        self.get_directory_mut().record_approved_command(approved.version, digest);
        Ok(action)
    }

    fn execute_operator_command(&mut self, command: Command) -> Result<Action, Rejection> {
        let rules = self.get_active_rules();
        match command {
            Command::AdmitMembers(admissions) => {
                let first_id = self.get_directory_mut().admit_members(&admissions, rules)?;
                let member_count = self.directory.member_count();
                match &mut self.intake {
                    Some(intake) => intake.add_members(member_count),
                    None => self.legacy.exposures.resize_with(member_count, Arc::default),
                }
                let keys = admissions.iter().map(|admission| admission.key).collect();
                // The operator repeats lost admissions in the pause, and such a member has lost its settings too.
                let is_recovering = self.recovery.requires_match;
                if is_recovering {
                    let members = iter_member_ids().take(self.directory.member_count());
                    self.recovering_members.extend(members.skip(first_id as usize));
                }
                return Ok(decide_assigned(first_id, Effect::AdmitMembers { keys, is_recovering }));
            }
            Command::AdmitIssuer { key } => {
                return Ok(decide_assigned(
                    self.get_directory_mut().admit_issuer(key)?,
                    Effect::None,
                ));
            }
            Command::AdmitAuditor { key } => {
                return Ok(decide_assigned(
                    self.get_directory_mut().admit_auditor(key)?,
                    Effect::None,
                ));
            }
            Command::ListInstruments { issuer, isins } => {
                check_item_count(isins.len())?;
                let first_id = self.get_directory_mut().list_instruments(issuer, &isins)?;
                return Ok(decide_assigned(first_id, Effect::None));
            }
            Command::SetSuspended { member, is_suspended } => {
                self.get_directory_mut().set_suspended(member, is_suspended)?;
                return Ok(decide_done(Effect::SetSuspended(member, is_suspended)));
            }
            Command::DeclareDefault { member } => {
                self.get_directory_mut().declare_default(member)?;
                return Ok(decide_done(Effect::DeclareDefault(member)));
            }
            Command::RemoveMember { member } => {
                let batch_id = self.pipeline.state.last_closed.next();
                self.get_directory_mut().request_removal(member, batch_id)?
            }
            Command::PermitRecoveryKey { issuer, key } => {
                self.get_directory_mut().permit_recovery_key(issuer, key)?
            }
            Command::RevokeAuditor { auditor } => {
                self.get_directory_mut().revoke_auditor(auditor)?
            }
            Command::SetParameters(parameters) => {
                self.get_directory_mut().set_parameters(parameters, rules)?
            }
            Command::SetSchedule { first_close_ms } => {
                if rules.has(Capability::BusinessDay) {
                    self.business_clock.confirm_schedule(first_close_ms, self.pipeline.time_ms);
                }
                self.pipeline.max_collection_ms = None;
                self.pipeline.state.next_close_ms = Some(first_close_ms)
            }
            Command::AddReplica(info) => self.get_directory_mut().add_replica(info)?,
            Command::RemoveReplica { replica } => {
                let signer_sets = [&self.pipeline.chain.signers[..], &self.pipeline.next_signers];
                Arc::make_mut(&mut self.directory).remove_replica(replica, signer_sets)?;
            }
            Command::ActivateRules { version, first_batch } => {
                let last_frozen = self.pipeline.state.last_frozen;
                self.check_activation_step(Rules::new(version), first_batch)?;
                let outdated_member = self.find_outdated_member(version);
                self.get_directory_mut().activate_rules(
                    version,
                    first_batch,
                    last_frozen,
                    outdated_member,
                )?;
            }
            Command::SetPaused { is_paused } => {
                self.history.is_paused = is_paused;
                if !is_paused {
                    self.recovery = Default::default();
                }
                if rules.has(Capability::NetworkNotices) {
                    return Ok(decide_done(Effect::AnnouncePause { is_paused }));
                }
            }
            Command::SetGateway(info) => self.get_directory_mut().set_gateway(info)?,
            Command::RemoveGateway { gateway } => {
                self.get_directory_mut().remove_gateway(gateway)?
            }
            Command::AllowWithdrawals => self.recovery.blocks_withdrawals = false,
            Command::SetCalendar(days) => {
                self.business_clock.set_calendar(days, self.pipeline.time_ms)?
            }
            Command::ConfirmTime { time_ms } => self.business_clock.confirm_time(time_ms),
            Command::RewindClock => self.clock.is_rewind_due = true,
            _ => return Err(Rejection::NotPermitted),
        }
        Ok(decide_done(Effect::None))
    }

    /// Returns the first of `number_count` numbers of the collecting batch.
    fn reserve_trade_numbers(&mut self, number_count: u32) -> Result<TradeNumber, Rejection> {
        if self.pipeline.collecting_trade_count + number_count >= MAX_BATCH_TRADES {
            let cause = "the collecting batch has no free trade numbers; repeat the request in the next batch";
            return Err(Rejection::Invalid(cause.to_owned()));
        }
        let first_number = self.get_next_trade_number();
        self.pipeline.collecting_trade_count += number_count;
        Ok(first_number)
    }

    fn get_directory_mut(&mut self) -> &mut Directory {
        Arc::make_mut(&mut self.directory)
    }

    fn replace_key(&mut self, principal: Principal, new_key: PublicKey) -> Result<(), Rejection> {
        let previous_key = self.directory.get_key(principal);
        self.get_directory_mut().set_key(principal, new_key)?;
        self.signers.set_previous_key(principal, previous_key);
        Ok(())
    }

    fn set_agreements(
        &mut self,
        grantor: MemberId,
        agreements: &[Agreement],
    ) -> Result<(), Rejection> {
        check_item_count(agreements.len())?;
        for agreement in agreements {
            self.directory.check_member(agreement.submitter)?;
            if let Some(limit) = agreement.limit.get_value() {
                check_amount(limit)?;
            }
        }
        // A member cannot trade with itself, so a list that all members share may name the grantor.
        for agreement in agreements.iter().filter(|agreement| agreement.submitter != grantor) {
            let Agreement { submitter, limit } = *agreement;
            match &mut self.intake {
                Some(intake) => intake.agreements.set_limit(submitter, grantor, limit),
                None => Arc::make_mut(&mut self.legacy.exposures[submitter.to_index()])
                    .set_limit(grantor, limit),
            }
        }
        Ok(())
    }

    fn check_deposits<'a>(
        &self,
        issuer: IssuerId,
        deposits: impl ExactSizeIterator<Item = &'a Deposit>,
    ) -> Result<(), Rejection> {
        check_item_count(deposits.len())?;
        for deposit in deposits {
            self.directory.check_not_removed(deposit.member)?;
            self.directory.check_issuer_of(issuer, deposit.asset)?;
            if self.directory.is_retired(deposit.asset) {
                return Err(Rejection::InstrumentRetired(deposit.asset));
            }
        }
        Ok(())
    }

    fn check_batch_authorisation(
        &self,
        authorisation: &BatchAuthorisation,
    ) -> Result<(), Rejection> {
        let caps = &authorisation.delivery_caps;
        self.check_asset_amounts(caps)?;
        if !caps.is_sorted_by(|left, right| left.asset < right.asset)
            || caps.first().is_some_and(|cap| cap.asset == AssetId::CASH)
        {
            let cause = "delivery_caps must name instruments in strictly ascending order";
            return Err(Rejection::Invalid(cause.to_owned()));
        }
        Ok(())
    }

    fn check_asset_amounts(&self, items: &[AssetAmount]) -> Result<(), Rejection> {
        check_item_count(items.len())?;
        items.iter().try_for_each(|item| self.directory.check_asset(item.asset))
    }
}

/// Binds the reference of every row, or of none. `lookups` has one item per row.
fn bind_references(
    rows: &[ReferencedDeposit],
    lookups: &[PermanentLookup],
    index: &mut EntryIndex,
) -> Result<Vec<BoundDeposit>, Rejection> {
    let mut references = BTreeSet::new();
    for (row, ReferencedDeposit { reference, .. }) in rows.iter().enumerate() {
        if !is_valid_deposit_reference(reference) {
            return Err(Rejection::Invalid(format!("the reference at index {row} is malformed")));
        }
        if !references.insert(reference) {
            return Err(Rejection::Invalid(format!("the reference at index {row} occurs twice")));
        }
    }
    let is_reused = |lookup: &PermanentLookup| {
        index.find_first_use(*lookup).is_some_and(|record| !lookup.content_hash.matches(&record))
    };
    if let Some(row) = lookups.iter().position(is_reused) {
        return Err(Rejection::ReferenceReused { row: row as u32 });
    }
    let bound = rows.iter().zip(lookups).map(|(row, lookup)| BoundDeposit {
        deposit: row.deposit,
        reference_key: index.get_key(*lookup),
        is_new: index.record_use(*lookup).is_none(),
    });
    Ok(bound.collect())
}

pub(super) fn check_item_count(item_count: usize) -> Result<(), Rejection> {
    if item_count > MAX_COMMAND_ITEMS {
        let cause =
            format!("the list has {item_count} items, expected at most {MAX_COMMAND_ITEMS}");
        return Err(Rejection::Invalid(cause));
    }
    Ok(())
}

fn check_amount(amount: u64) -> Result<(), Rejection> {
    if amount > MAX_AMOUNT {
        return Err(Rejection::Invalid(format!("the limit {amount} exceeds 2^63 - 1")));
    }
    Ok(())
}
