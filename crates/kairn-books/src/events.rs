//! Folds events into the tail of the books.

use std::sync::Arc;

use kairn_protocol::{
    AgreementMode, AssetAmount, Capability, Command, Event, FundingCall, Instruction, LogIndex,
    Outcome, PayloadParts, Principal, Receipt, RecordedCommand, RequestVersion, Rules,
    SignedCommand, TradeNumber, decode_events,
};

use crate::{
    AccountChange, BookedTrade, Books, BooksError, BooksUpdate, FinishedRequest, Movement,
    Observer,
    account::CommandOrigin,
    trade::{MatchState, NewTrade},
};

impl Books {
    /// Applies the encoded events after [`Self::cursor`] up to `through_index`.
    ///
    /// After an error the checkpoint is intact, `update` describes the events before the bad one,
    /// and the caller must call [`Self::rewind`].
    pub fn apply_page(
        &mut self,
        frames: &[u8],
        through_index: LogIndex,
        observer: Option<&dyn Observer>,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        let mut first_index = self.cursor.saturating_add(1);
        for event in decode_events(frames) {
            let (log_index, event) = event?;
            if !(first_index..=through_index).contains(&log_index) {
                return Err(BooksError::UnexpectedEvent("its log index is out of order"));
            }
            first_index = log_index;
            self.apply_event(log_index, event, observer, update)?;
        }
        self.cursor = self.cursor.max(through_index);
        Ok(())
    }

    fn apply_event(
        &mut self,
        log_index: LogIndex,
        event: Event,
        observer: Option<&dyn Observer>,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        if self.account.signing_key.is_none() != matches!(event, Event::Admitted { .. }) {
            return Err(BooksError::UnexpectedEvent("a stream has one admission, at its start"));
        }
        match event {
            Event::TradeReceived { number, trade_date, trade_id, terms } => {
                let trade = BookedTrade::new(number, (trade_date, trade_id), terms);
                let match_state = match self.get_agreement_mode(terms.counterparty) {
                    Some(AgreementMode::Matched) => MatchState::Unmatched,
                    _ => MatchState::NoRecord,
                };
                self.add_trade(&NewTrade::new(&trade, match_state))?;
                observer.inspect(|observer| observer.on_trade_received(log_index, &trade));
            }
            Event::CounterpartySubmitted(notice) => {
                let trade = self.add_counterparty_trade(&notice)?;
                observer.inspect(|observer| observer.on_trade_received(log_index, &trade));
                update.notices.push(notice);
            }
            Event::CommandRecorded(recorded) => {
                self.apply_recorded_command(log_index, &recorded, update)?;
                observer.inspect(|observer| observer.on_command_recorded(log_index, &recorded));
                // The recovery key has its own sequences.
                if recorded.command.signer == Principal::Member(self.checkpoint.member) {
                    if !self.has_ledger_request_keys()
                        && let Some(request) = FinishedRequest::from_recorded(&recorded)
                    {
                        self.checkpoint.extension.early_requests.insert_request(log_index, request);
                    }
                    self.add_change(AccountChange::SequenceRecorded(recorded.command.sequence))?;
                    update.recorded.push(*recorded);
                }
            }
            Event::Deposited(amounts) => {
                observer.inspect(|observer| observer.on_deposited(log_index, &amounts));
                self.add_change(AccountChange::Deposited(Movement { is_deposit: true, amounts }))?;
            }
            Event::CounterpartyInstruction { trade, instruction } => {
                self.add_change(AccountChange::Instructed { trade, instruction, is_own: false })?;
                if instruction == Instruction::Cancel {
                    self.apply_sole_cancellation(trade, false)?;
                }
            }
            Event::ConflictHeld { trade } => self.apply_hold_notice(trade, true)?,
            Event::IdHoldApplied { trade } => self.apply_hold_notice(trade, false)?,
            Event::MatchChanged { trades, is_matched } => {
                trades
                    .into_iter()
                    .for_each(|it| self.apply_match_change(log_index, it, is_matched));
            }
            Event::RulesActivated { version } => {
                let (rules, member) = (Rules::new(version), self.checkpoint.member);
                if rules.has(Capability::RequestKeys) {
                    self.add_change(AccountChange::RequestKeysActivated)?;
                }
                if rules.has(Capability::EligibleTrades)
                    && self.account.current.activation_batch.is_none()
                {
                    self.add_change(AccountChange::EligibilityActivated(
                        member,
                        self.collecting_batch,
                    ))?;
                    update.has_epoch_changed = true;
                }
            }
            Event::AvailabilityChanged { member, is_available } => {
                self.add_change(AccountChange::AvailabilityChanged(member, is_available))?
            }
            Event::Swept(withdrawal) => self.add_change(AccountChange::Swept(withdrawal))?,
            Event::CancelledInDefault { trade } => self.cancel_in_default(trade)?,
            Event::InstrumentsChanged { status, assets } => self.add_change(
                AccountChange::InstrumentsChanged(status, assets, self.collecting_batch),
            )?,
            Event::CancelledByRetirement { trade } => {
                self.cancel_retired_trade(trade)?;
                observer.inspect(|observer| observer.on_derived_instruction(log_index, &event));
            }
            Event::EpochBegan(_) => update.has_epoch_changed = true,
            Event::PermissionsReset => {
                self.add_change(AccountChange::PermissionsReset)?;
                update.has_funding_changed = true;
            }
            Event::PauseChanged { is_paused: false } => {
                self.add_change(AccountChange::SettlementResumed)?
            }
            Event::PauseChanged { .. } => {}
            Event::BatchDated { batch_id, business_day } => {
                if batch_id != self.collecting_batch {
                    return Err(BooksError::UnexpectedBatch(batch_id));
                }
                self.add_change(AccountChange::BatchDated(batch_id, business_day))?
            }
            Event::DateNotDue { batch_id } => self.undue_batch = Some(batch_id),
            Event::CancelledWithPredecessor { trade } => {
                self.cancel_successor(trade)?;
                observer.inspect(|observer| observer.on_derived_instruction(log_index, &event));
            }
            Event::TradeSplit(split) => {
                let (parent, children) = self.apply_split(&split)?;
                observer.inspect(|observer| observer.on_trade_split(log_index, &parent, &children));
            }
            Event::ChildInstructed { trade, instruction, version, outcome } => {
                self.apply_child_instruction(trade, (instruction, version), outcome)?;
                observer.inspect(|observer| observer.on_derived_instruction(log_index, &event));
            }
            Event::SuspensionChanged { is_suspended } => {
                self.add_change(AccountChange::SuspensionChanged(is_suspended))?;
            }
            Event::FundingCalled(call) => {
                let call = Arc::<FundingCall>::from(call);
                self.freeze_batch(log_index, call.clone())?;
                update.has_funding_changed = true;
                observer.inspect(|observer| observer.on_funding_called(log_index, &call));
            }
            Event::FundingClosed { batch_id } => {
                self.close_funding(batch_id)?;
                update.has_funding_changed = true;
            }
            // The checkpoint already holds the outcome of the batches that froze before its cursor.
            Event::Settled(certified) => {
                if certified.certificate.result.batch_id > self.checkpoint.settled_batch {
                    self.settle_batch(log_index, *certified, observer, update)?;
                }
            }
            Event::Admitted { member, first_batch, key } => {
                if member != self.checkpoint.member || first_batch.0 == u64::MAX {
                    return Err(BooksError::UnexpectedEvent("the admission is not this member's"));
                }
                self.collecting_batch = first_batch;
                self.add_change(AccountChange::Admitted(key))?;
            }
            Event::BatchFrozen { .. }
            | Event::BatchSettled(_)
            | Event::Redeemed { .. }
            | Event::DateReported(_) => {
                return Err(BooksError::UnexpectedEvent("it belongs to the network stream"));
            }
        }
        Ok(())
    }

    pub(crate) fn add_change(&mut self, change: AccountChange) -> Result<(), BooksError> {
        if change.affects_eligibility() {
            self.invalidate_shortfalls();
        }
        self.account.apply_change(&change)?;
        self.collecting.changes.push(change);
        Ok(())
    }

    #[inline]
    pub(crate) fn check_new_number(&self, number: TradeNumber) -> Result<(), BooksError> {
        if number.batch_id() != self.collecting_batch
            || Some(number) <= self.collecting.trades.last_number()
        {
            return Err(BooksError::UnexpectedTrade(number));
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn add_trade(&mut self, new: &NewTrade) -> Result<(), BooksError> {
        let trade = new.trade;
        self.check_new_number(trade.number)?;
        let key = trade.trade_id.compute_key();
        if trade.optional_terms.as_ref().is_some_and(|terms| terms.settlement_date.is_some()) {
            self.collecting.late_candidates.push(self.collecting.trades.get_rows().row_count());
        }
        self.collecting.trades.push(new);
        self.collecting.key_index.insert_buffered(key, trade.number);
        trade.add_to_hasher(&mut self.collecting.trade_hasher);
        self.collecting.net.add_trade(&trade.terms);
        self.move_id_record((trade.trade_date, key), trade.number)
    }

    fn apply_recorded_command(
        &mut self,
        log_index: LogIndex,
        recorded: &RecordedCommand,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        self.row_instructions.clear();
        let RecordedCommand { command: signed, outcome: Outcome::Applied(receipt), .. } = recorded
        else {
            return Ok(());
        };
        let SignedCommand { signer, sequence, ref signature, .. } = *signed;
        let PayloadParts { command, request_key, version, .. } = signed.decode_parts()?;
        let version = version.unwrap_or(RequestVersion(sequence));
        let is_recovery = signer == Principal::Recovery(self.checkpoint.member);
        match (&command, receipt) {
            // The signature of a group is not verified: the certified call digest covers its
            // trades.
            (Command::SubmitTrades(group), Receipt::Trades(acks)) => {
                return self.add_legacy_group(log_index, group, acks, sequence);
            }
            (Command::SubmitRows(group), Receipt::Rows(results)) => {
                return self.apply_rows(log_index, group, results, sequence);
            }
            (Command::SubmitTrades(_) | Command::SubmitRows(_), _) => {
                return Err(BooksError::OutcomeMismatch(sequence));
            }
            // The node does not know the recovery key. `RecoverKey` only reduces authorisations.
            (Command::RecoverKey { .. }, _) if is_recovery => {}
            _ if is_recovery => return Ok(()),
            _ => {
                let digest = signed.compute_digest(self.checkpoint.signers.network_id);
                if !self.account.signing_key.is_some_and(|key| key.verify(&digest, signature)) {
                    return Err(BooksError::ForeignCommand(sequence));
                }
            }
        }
        match (&command, receipt) {
            (Command::InstructTrades(items), Receipt::InstructionOutcomes(outcomes))
                if items.len() == outcomes.len() =>
            {
                return self.apply_instructions(items, outcomes, version);
            }
            (Command::MatchTrades(items), _) => {
                for &(number, digest) in items {
                    if self.compute_terms_digest(number) == Some(digest) {
                        self.mark_matched(log_index, number, version);
                    }
                }
                return Ok(());
            }
            (&Command::Revoke { asset }, &Receipt::Revoked { amount }) => {
                let revoked = AssetAmount { asset, amount };
                return self.add_change(AccountChange::CapRevoked(revoked, version));
            }
            (Command::InstructTrades(_) | Command::Revoke { .. }, _) => {
                return Err(BooksError::OutcomeMismatch(sequence));
            }
            (Command::ClaimEpoch { .. }, _) => update.has_epoch_changed = true,
            (Command::ReportFundingEnabled { .. } | Command::SetAgreements(_), _) => {
                update.has_funding_changed = true
            }
            _ => self.apply_legacy_instruction(&command, receipt)?,
        }
        let origin =
            CommandOrigin { version, request_key, checkpoint_cursor: self.checkpoint.cursor };
        self.add_change(AccountChange::CommandApplied(command, origin))
    }
}
