//! Decides whether a command may apply to the current state, without changing it.
//!
//! The rules for members, issuers and replicas are complete, so they also show a wrong rejection.
//! Those for the operator protect identities, and leave out the conditions on parameters and replica sets.

use hashbrown::{HashMap, HashSet};
use kairn_protocol::{
    Agreement, AgreementLimit, AgreementMode, AssetAmount, AssetId, BatchAuthorisation, BatchId,
    Capability, Command, MemberAdmission, MemberId, Principal, PublicKey, Row, Rules,
    SignedCommand,
    limits::{MAX_AMOUNT, MAX_COMMAND_BYTES, MAX_COMMAND_ITEMS, MAX_MEMBERS},
};

use crate::{
    Auditor, ViolationKind,
    chunk::DecodedCommand,
    sequences::{is_in_trade_stream, is_of_later_epoch},
    violation::{Check, require},
};

/// The error completes the sentence "a command was applied although ...".
pub(crate) type Validity = Result<(), &'static str>;

pub(crate) const SUPERSEDED: &str = "a command with a higher sequence had named its subject";
pub(crate) const MALFORMED_ROWS: &str = "its rows are malformed or too many";
const LATER_VERSION: &str = "its version is of a later node epoch";
pub(crate) const WRONG_ROLE: &str = "the signer's role may not send it";

pub(crate) fn require_rule(condition: bool, cause: &'static str) -> Validity {
    if condition { Ok(()) } else { Err(cause) }
}

impl Auditor {
    /// Returns the command unless a replica that has only the active rules cannot decode its payload.
    pub(crate) fn decode_under_active_rules<'a>(
        &self,
        decoded: &'a DecodedCommand,
    ) -> Check<&'a Command> {
        let signed = &decoded.recorded.command;
        let to_violation = |cause| ViolationKind::InvalidCommand { signer: signed.signer, cause };
        let command =
            decoded.command.as_ref().filter(|_| signed.payload.len() <= MAX_COMMAND_BYTES);
        let command = command.ok_or(to_violation("its payload is malformed"))?;
        let is_matched = |it: &Agreement| it.limit.get_mode() == Some(AgreementMode::Matched);
        let capability = match command {
            _ if decoded.recorded.command.is_tagged() => Some(Capability::TaggedPayloads),
            Command::SubmitRows(_)
            | Command::InstructTrades(_)
            | Command::InstructCounterparty { .. } => Some(Capability::OrderedStreams),
            Command::SetDefaultAgreement(_) => Some(Capability::DefaultAgreement),
            Command::SetCalendar(_)
            | Command::ConfirmTime { .. }
            | Command::SplitTrades(_)
            | Command::MatchTrades(_) => Some(Capability::BusinessDay),
            Command::DeclareDefault { .. }
            | Command::RemoveMember { .. }
            | Command::Approved(_)
            | Command::SetQuorum { .. }
            | Command::SetSweepThreshold(_)
            | Command::PermitRecoveryKey { .. }
            | Command::ServiceAssets { .. }
            | Command::AddRecoveryKey { .. } => Some(Capability::AssetServicing),
            Command::SetPaused { .. } if decoded.history_epoch.is_some() => {
                Some(Capability::PermissionReset)
            }
            Command::AllowWithdrawals | Command::FinishRecovery => {
                Some(Capability::PermissionReset)
            }
            Command::InstructId { .. }
            | Command::SetIdHolds { .. }
            | Command::SetCounterpartyHold { .. } => Some(Capability::IdInstructions),
            Command::SubmitTrades(_) if decoded.adds_no_trade => Some(Capability::IdInstructions),
            _ if decoded.history_epoch.is_some() => Some(Capability::EpochBoundCommands),
            Command::Fence => Some(Capability::SequenceFence),
            Command::RevokeAuditor { .. } => Some(Capability::AuditorRevocation),
            Command::SubmitTrades(_) if decoded.holds_conflicts => Some(Capability::Matching),
            Command::SetAgreements(agreements) if agreements.iter().any(is_matched) => {
                Some(Capability::Matching)
            }
            Command::RequireMatch { .. } => Some(Capability::Matching),
            Command::SetPaused { .. } if self.summary.restore_count == 0 => Some(Capability::Pause),
            Command::ClaimEpoch { .. } => Some(Capability::NodeEpochs),
            Command::DepositOnce(_) => Some(Capability::RequestKeys),
            Command::Instruct { .. } => Some(Capability::BulkInstructions),
            Command::SetGateway(_) | Command::RemoveGateway { .. } => Some(Capability::Gateways),
            Command::RewindClock => Some(Capability::ReversibleClock),
            _ => None,
        };
        let is_supported = capability.is_none_or(|it| self.get_active_rules().has(it));
        require(is_supported, to_violation("it needs later rules"))?;
        Ok(command)
    }

    /// Returns the command if its payload is well-formed, fits its stream, and is for this history epoch.
    pub(crate) fn validate_payload<'a>(&self, decoded: &'a DecodedCommand) -> Check<&'a Command> {
        let command = self.decode_under_active_rules(decoded)?;
        let signed @ &SignedCommand { signer, sequence, .. } = &decoded.recorded.command;
        let to_violation = |cause| ViolationKind::InvalidCommand { signer, cause };
        let is_current = decoded.history_epoch.is_none_or(|id| id == self.summary.history_epoch);
        require(is_current, to_violation("it is for another history epoch"))?;
        if self.has_ordered_streams() && matches!(signer, Principal::Member(_)) {
            if is_in_trade_stream(sequence) {
                let is_group = signed.is_tagged() && matches!(command, Command::SubmitRows(_));
                require(is_group, to_violation("the trade stream takes only tagged groups"))?;
            } else {
                require(
                    !is_of_later_epoch(decoded.version, sequence),
                    to_violation(LATER_VERSION),
                )?;
            }
        }
        let is_blocked =
            self.schedule.are_withdrawals_blocked && matches!(command, Command::Withdraw(_));
        require(!is_blocked, to_violation("withdrawals were blocked"))?;
        Ok(command)
    }

    /// `command` is the result of [`Self::validate_payload`] for `decoded`.
    pub(crate) fn validate_command(&self, decoded: &DecodedCommand, command: &Command) -> Check {
        let signed = &decoded.recorded.command;
        let to_violation = |cause| ViolationKind::InvalidCommand { signer: signed.signer, cause };
        match (signed.signer, command) {
            _ if self.command_order.is_superseded(decoded, command) => Err(SUPERSEDED),
            (Principal::Replica(_) | Principal::Member(_), Command::ReportRules { version }) => {
                self.validate_report(signed.signer, *version)
            }
            (Principal::Operator | Principal::Officer(_), Command::Approved(approved)) => {
                self.validate_approved_command(approved)
            }
            (Principal::Replica(_) | Principal::Gateway(_) | Principal::Officer(_), _) => {
                Err(WRONG_ROLE)
            }
            (_, Command::RotateKey { new_key })
            | (
                Principal::Recovery(_) | Principal::IssuerRecovery(_),
                Command::RecoverKey { new_key },
            ) => self.validate_new_keys([*new_key]),
            (Principal::Issuer(issuer), Command::AddRecoveryKey { key }) => {
                let is_first = self.directory.get_key(Principal::IssuerRecovery(issuer)).is_none();
                let is_permitted = self.directory.permitted_recovery_keys.get(&issuer) == Some(key);
                require_rule(is_first, "the issuer had a recovery key")
                    .and(require_rule(is_permitted, "the operator had not permitted the key"))
                    .and_then(|()| self.validate_new_keys([*key]))
            }
            (Principal::Issuer(signer), Command::ListInstruments { issuer, isins }) => {
                self.validate_own_listing(signer, *issuer, isins)
            }
            (Principal::Issuer(issuer), Command::ServiceAssets { action, assets }) => {
                self.validate_asset_action(issuer, *action, assets)
            }
            (Principal::Issuer(_), Command::Deposit(deposits)) => {
                self.validate_deposits(signed.signer, deposits)
            }
            (Principal::Issuer(_), Command::DepositOnce(rows)) => {
                self.validate_referenced_deposits(signed.signer, rows)
            }
            (Principal::Member(member), _) => {
                self.validate_member_command(member, decoded, command)
            }
            (Principal::Operator, _) if self.officers.threshold > 0 => {
                Err("no officer approved it")
            }
            (Principal::Operator, _) => self.validate_operator_command(command),
            _ => Err(WRONG_ROLE),
        }
        .map_err(to_violation)?;
        if let (Principal::Member(member), Command::Withdraw(withdrawal)) = (signed.signer, command)
        {
            self.check_unreserved_balance(member, *withdrawal)?;
        }
        Ok(())
    }

    fn validate_member_command(
        &self,
        member: MemberId,
        decoded: &DecodedCommand,
        command: &Command,
    ) -> Validity {
        let sequence = decoded.recorded.command.sequence;
        match command {
            Command::SetAgreements(agreements) => {
                validate_item_count(agreements.len())?;
                agreements.iter().try_for_each(|agreement| {
                    let is_known = self.directory.has_member(agreement.submitter);
                    require_rule(is_known, "the submitter is not a member")?;
                    validate_limit(agreement.limit)
                })
            }
            Command::Authorise(increments) => {
                self.validate_assets(increments.iter().map(|increment| increment.asset))?;
                let account = &self.accounts[member.to_index()];
                let increments = increments.iter().map(|it| (it.asset, it.amount));
                let is_in_range =
                    are_sums_in_range(increments, |asset| account.get_holding(asset).standing_cap);
                require_rule(is_in_range, "the cap exceeds 2^63 - 1")
            }
            Command::Withdraw(_) if self.standings.defaulted.contains(&member) => {
                Err("the member is in default")
            }
            Command::Revoke { asset } | Command::Withdraw(AssetAmount { asset, .. }) => {
                self.validate_assets(std::iter::once(*asset))
            }
            Command::AuthoriseBatch(answer) => {
                self.validate_batch_authorisation(member, decoded.version, answer)?;
                let is_enabled = self.accounts[member.to_index()].is_funding_enabled;
                require_rule(is_enabled || decoded.request_key.is_some(), "funding is stopped")
            }
            Command::ClaimEpoch { .. }
            | Command::ReportReady
            | Command::FinishRecovery
            | Command::SetSweepThreshold(_)
            | Command::ReportFundingEnabled { .. } => Ok(()),
            Command::RequireMatch { trades } => validate_item_count(trades.len()),
            Command::InstructTrades(items) => validate_item_count(items.len()),
            Command::InstructCounterparty { counterparty, .. } => require_rule(
                counterparty.to_index() < self.accounts.len(),
                "the counterparty is not a member",
            ),
            Command::MatchTrades(items) => validate_item_count(items.len()),
            Command::SplitTrades(requests) => self.validate_splits(requests),
            Command::SetDefaultAgreement(limit) => validate_limit(*limit),
            Command::SubmitRows(group) => {
                require_rule(is_in_trade_stream(sequence), "it is in the control stream")?;
                require_rule(decoded.row_count.is_some(), MALFORMED_ROWS)?;
                let mut rows = group.iter_rows().flatten();
                let has_later_version = rows.any(|row| {
                    matches!(row, Row::Terms(row) if is_of_later_epoch(row.version.0, sequence))
                });
                require_rule(!has_later_version, LATER_VERSION)
            }
            _ if self.has_ordered_streams() => Err("rules 6 have replaced it"),
            _ => self.validate_legacy_command(member, decoded, command),
        }
    }

    pub(crate) fn validate_operator_command(&self, command: &Command) -> Validity {
        let directory = &self.directory;
        match command {
            Command::AdmitMembers(admissions) => self.validate_admissions(admissions),
            Command::AdmitIssuer { key } | Command::AdmitAuditor { key } => {
                self.validate_new_keys([*key])
            }
            Command::ListInstruments { issuer, isins } => {
                require_rule(issuer.0 < directory.issuer_count, "the issuer does not exist")?;
                let are_new = are_all_new(isins, |isin| directory.asset_names.contains(*isin));
                require_rule(are_new, "an ISIN is already listed")
            }
            Command::PermitRecoveryKey { issuer, .. } => {
                require_rule(issuer.0 < directory.issuer_count, "the issuer does not exist")
            }
            Command::RevokeAuditor { auditor } => {
                require_rule(auditor.0 < directory.auditor_count, "the auditor does not exist")
            }
            Command::SetSuspended { member, .. } | Command::DeclareDefault { member } => {
                self.validate_current_member(*member)
            }
            Command::RemoveMember { member } => {
                require_rule(
                    directory.suspended_members.contains(member),
                    "the member is not suspended",
                )?;
                self.validate_no_removal(*member)
            }
            Command::AddReplica(replica) => match directory.get_key(Principal::Replica(replica.id))
            {
                Some(key) => require_rule(key == replica.key, "the replica has another key"),
                None => self.validate_new_keys([replica.key]),
            },
            Command::SetGateway(info) => match directory.get_key(Principal::Gateway(info.id)) {
                Some(key) => require_rule(key == info.key, "the gateway has another key"),
                None => self.validate_new_keys([info.key]),
            },
            Command::RemoveGateway { gateway } => {
                let key = directory.get_key(Principal::Gateway(*gateway));
                require_rule(key.is_some(), "the gateway does not exist")
            }
            Command::ActivateRules { version, first_batch } => {
                self.validate_activation(*version, *first_batch)
            }
            Command::SetParameters(parameters) => {
                require_rule(parameters.batch_interval_ms > 0, "batch_interval_ms is 0")
            }
            Command::SetCalendar(days) => {
                self.business_time.validate_days(days, self.clock.get_date())
            }
            Command::RemoveReplica { .. }
            | Command::ConfirmTime { .. }
            | Command::SetSchedule { .. }
            | Command::SetPaused { .. }
            | Command::AllowWithdrawals
            | Command::RewindClock => Ok(()),
            _ => Err(WRONG_ROLE),
        }
    }

    fn validate_report(&self, signer: Principal, version: u32) -> Validity {
        let is_permitted = matches!(signer, Principal::Replica(_))
            || self.get_active_rules().has(Capability::MemberRulesReports)
            || self
                .directory
                .have_replicas_reported(Capability::MemberRulesReports.first_rules().version());
        require_rule(is_permitted, "a replica has not reported rules 4")?;
        require_rule(Rules::new(version).includes(Rules::FIRST), "the version is 0")
    }

    fn validate_activation(&self, version: u32, first_batch: BatchId) -> Validity {
        require_rule(first_batch >= self.collecting_batch, "first_batch is already frozen")?;
        let previous_version = self.schedule.get_rules(BatchId(first_batch.0 - 1)).version();
        require_rule(version >= previous_version, "the version is older than the one before it")?;
        require_rule(
            self.directory.have_replicas_reported(version),
            "a replica has not reported the version",
        )?;
        let rules = Rules::new(version);
        if rules.has(Capability::OrderedStreams) {
            // Members report these rules after the activation.
            let is_next = self.get_active_rules().has(Capability::RowQuotas);
            return require_rule(is_next, "rules 6 need active rules 5");
        }
        let needs_members =
            rules.has(Capability::MemberRulesReports) && !self.get_active_rules().includes(rules);
        require_rule(
            !needs_members || self.directory.have_members_reported(version),
            "a member has not reported the version",
        )
    }

    fn validate_admissions(&self, admissions: &[MemberAdmission]) -> Validity {
        let has_capacity = self.accounts.len() + admissions.len() <= MAX_MEMBERS;
        require_rule(has_capacity, "the network has the most members")?;
        let has_normalized_bics = self.get_active_rules().has(Capability::NormalizedBics);
        let normalise_bic =
            |bic: &String| if has_normalized_bics { format!("{bic:X<11}") } else { bic.clone() };
        let known_bics: HashSet<_> = self.directory.bics.iter().map(normalise_bic).collect();
        let bics = admissions.iter().map(|admission| normalise_bic(&admission.bic));
        let are_new = are_all_new(bics, |bic| known_bics.contains(bic));
        require_rule(are_new, "a BIC is already admitted")?;
        self.validate_new_keys(admissions.iter().flat_map(|it| [it.key, it.recovery_key]))
    }

    pub(crate) fn validate_new_keys(&self, keys: impl IntoIterator<Item = PublicKey>) -> Validity {
        let is_unusable = |key: &PublicKey| self.directory.is_key_in_use(*key) || !key.is_valid();
        require_rule(are_all_new(keys, is_unusable), "a new key is invalid or in use")
    }

    pub(crate) fn validate_assets(
        &self,
        mut assets: impl ExactSizeIterator<Item = AssetId>,
    ) -> Validity {
        validate_item_count(assets.len())?;
        require_rule(assets.all(|asset| self.directory.has_asset(asset)), "an asset does not exist")
    }

    fn validate_batch_authorisation(
        &self,
        member: MemberId,
        version: u64,
        answer: &BatchAuthorisation,
    ) -> Validity {
        let batch = self.funding_batches.iter().find(|batch| batch.batch_id == answer.batch_id);
        let call = batch.and_then(|batch| batch.calls.get(member.to_index()));
        let call = call.ok_or("the batch is not open for funding")?;
        require_rule(call.digest == answer.call_digest, "call_digest is wrong")?;
        require_rule(version >= call.answer_version, SUPERSEDED)?;
        let caps = &answer.delivery_caps;
        self.validate_assets(caps.iter().map(|cap| cap.asset))?;
        let is_ascending = caps.is_sorted_by(|left, right| left.asset < right.asset)
            && caps.first().is_none_or(|cap| cap.asset != AssetId::CASH);
        require_rule(is_ascending, "delivery_caps are not ascending instruments")
    }

    fn check_unreserved_balance(&self, member: MemberId, withdrawal: AssetAmount) -> Check {
        let (asset, debit) = (withdrawal.asset, withdrawal.amount.into());
        let reserved = self.get_reserved(member, asset);
        let balance = self.accounts[member.to_index()].get_holding(asset).balance;
        let available = u128::from(balance) - reserved;
        require(debit <= available, ViolationKind::Overdraft { member, asset, debit, available })
    }
}

fn validate_limit(limit: AgreementLimit) -> Validity {
    require_rule(limit.get_value() <= Some(MAX_AMOUNT), "the limit exceeds 2^63 - 1")
}

pub(crate) fn validate_item_count(item_count: usize) -> Validity {
    require_rule(item_count <= MAX_COMMAND_ITEMS, "its list has too many items")
}

/// Returns whether `items` are distinct, and `is_known` holds for none.
pub(crate) fn are_all_new<T: Eq + std::hash::Hash>(
    items: impl IntoIterator<Item = T>,
    is_known: impl Fn(&T) -> bool,
) -> bool {
    let mut seen = HashSet::new();
    items.into_iter().all(|item| !is_known(&item) && seen.insert(item))
}

/// Returns whether each asset's total stays an amount when all `increments` are added to it.
pub(crate) fn are_sums_in_range(
    mut increments: impl Iterator<Item = (AssetId, u64)>,
    get_total: impl Fn(AssetId) -> u64,
) -> bool {
    let mut totals = HashMap::with_capacity(increments.size_hint().0);
    increments.all(|(asset, amount)| {
        let total = totals.entry(asset).or_insert_with(|| get_total(asset));
        *total = total.saturating_add(amount);
        *total <= MAX_AMOUNT
    })
}
