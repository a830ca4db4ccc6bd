//! Folds events into the tail of the books.

use std::sync::Arc;

use kairn_protocol::{
    BatchId, Capability, Command, Event, FundingCall, Instruction, LogIndex, Outcome, Principal,
    Receipt, RecordedCommand, Rules, SignedCommand, TradeAck, TradeAcks, TradeGroup, TradeId,
    decode_events,
};

use super::{
    AccountChange, BookedTrade, Books, BooksError, BooksUpdate, FinishedRequest, FrozenBatch,
    Movement, account::CommandOrigin, add_positions,
};
use crate::Observer;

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
                let trade =
                    BookedTrade { number, trade_date, trade_id, terms, is_own_submission: false };
                self.add_trade(&trade)?;
                self.apply_agreement_mode(log_index, &trade);
                observer.inspect(|observer| observer.on_trade_received(log_index, &trade));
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
            Event::ConflictHeld { trade } => {
                self.add_change(AccountChange::ConflictHeld(trade))?;
            }
            Event::IdHoldApplied { trade } => {
                let instruction = Instruction::Hold;
                self.add_change(AccountChange::Instructed { trade, instruction, is_own: true })?;
            }
            Event::MatchChanged { trades, is_matched } => {
                trades
                    .into_iter()
                    .for_each(|it| self.apply_match_change(log_index, it, is_matched));
            }
            Event::RulesActivated { version }
                if Rules::new(version).has(Capability::RequestKeys) =>
            {
                self.add_change(AccountChange::RequestKeysActivated)?;
            }
            Event::EpochBegan(_) => update.has_epoch_changed = true,
            Event::PermissionsReset => {
                self.add_change(AccountChange::PermissionsReset)?;
                update.has_funding_changed = true;
            }
            Event::RulesActivated { .. } | Event::PauseChanged { .. } => {}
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
                self.settled_rules = Rules::new(certified.certificate.result.rules_version);
                self.last_statement_batch = certified.certificate.result.batch_id;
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
            Event::CounterpartySubmitted(_) | Event::AvailabilityChanged { .. } => {
                return Err(BooksError::UnexpectedEvent("it needs later rules"));
            }
        }
        Ok(())
    }

    pub(crate) fn add_change(&mut self, change: AccountChange) -> Result<(), BooksError> {
        self.account.apply_change(&change)?;
        self.collecting.changes.push(change);
        Ok(())
    }

    #[inline]
    fn add_trade(&mut self, trade: &BookedTrade) -> Result<(), BooksError> {
        if trade.number.batch_id() != self.collecting_batch
            || Some(trade.number) <= self.collecting.trades.last_number()
        {
            return Err(BooksError::UnexpectedTrade(trade.number));
        }
        self.collecting.trades.push(trade);
        trade.add_to_hasher(&mut self.collecting.trade_hasher);
        self.collecting.net.add_trade(&trade.terms);
        Ok(())
    }

    fn apply_recorded_command(
        &mut self,
        log_index: LogIndex,
        recorded: &RecordedCommand,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        let RecordedCommand { command: signed, outcome: Outcome::Applied(receipt), .. } = recorded
        else {
            return Ok(());
        };
        let SignedCommand { signer, sequence, ref signature, .. } = *signed;
        let (command, request_key) = signed.decode_payload()?;
        let is_recovery = signer == Principal::Recovery(self.checkpoint.member);
        match (&command, receipt) {
            // The signature of a group is not verified: the certified call digest covers its
            // trades.
            (Command::SubmitTrades(group), Receipt::Trades(acks)) => {
                return self.add_group(log_index, group, acks, sequence);
            }
            (Command::SubmitTrades(_), _) => return Err(BooksError::OutcomeMismatch(sequence)),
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
        match command {
            Command::Cancel { trade } => self.apply_sole_cancellation(trade, true)?,
            Command::Instruct { instruction, trades } => {
                return receipt.select_instructed(&trades).try_for_each(|trade| {
                    if instruction == Instruction::Cancel {
                        self.apply_sole_cancellation(trade, true)?;
                    }
                    self.add_change(AccountChange::Instructed { trade, instruction, is_own: true })
                });
            }
            Command::ClaimEpoch { .. } => update.has_epoch_changed = true,
            Command::ReportFundingEnabled { .. } | Command::SetAgreements(_) => {
                update.has_funding_changed = true
            }
            _ => {}
        }
        let origin =
            CommandOrigin { sequence, request_key, checkpoint_cursor: self.checkpoint.cursor };
        self.add_change(AccountChange::CommandApplied(command, origin))
    }

    fn add_group(
        &mut self,
        log_index: LogIndex,
        group: &TradeGroup,
        acks: &TradeAcks,
        sequence: u64,
    ) -> Result<(), BooksError> {
        for (row, ack) in group.iter_rows().zip(acks.iter()) {
            let row = row?;
            let (TradeAck::Accepted(number) | TradeAck::Duplicate(number)) = ack else { continue };
            let trade = BookedTrade {
                number,
                trade_date: group.trade_date,
                trade_id: TradeId::from_parts(&group.id_prefix, row.id_suffix)
                    .ok_or(BooksError::OutcomeMismatch(sequence))?,
                terms: row.terms,
                is_own_submission: true,
            };
            match ack {
                TradeAck::Accepted(_) => self.add_trade(&trade)?,
                _ => self.mark_own_record(log_index, &trade),
            }
        }
        Ok(())
    }

    fn freeze_batch(
        &mut self,
        freeze_index: LogIndex,
        call: Arc<FundingCall>,
    ) -> Result<(), BooksError> {
        let batch_id = call.batch_id;
        if batch_id != self.collecting_batch {
            return Err(BooksError::UnexpectedBatch(batch_id));
        }
        let period = std::mem::take(&mut self.collecting);
        let earlier = self.net_earlier_trades(&call)?;
        let new_positions = period.net.compute_positions();
        let positions = add_positions(&new_positions, 1, &earlier.positions);
        if call.positions != *if call.carried.is_some() { &new_positions } else { &positions } {
            return Err(BooksError::PositionsMismatch(batch_id));
        }
        let full_call = match call.carried {
            Some(_) => Arc::new(FundingCall { positions, ..FundingCall::clone(&call) }),
            None => call.clone(),
        };
        let call_digest = call.compute_digest(self.checkpoint.member);
        self.collecting_batch = batch_id.next();
        self.frozen.push_back(FrozenBatch {
            period,
            earlier,
            full_call,
            account: self.frozen.is_empty().then(|| self.account.clone()),
            is_overlapping: !self.frozen.is_empty()
                || self.last_statement_batch < self.checkpoint.settled_batch,
            call,
            call_digest,
            freeze_index,
            is_open: true,
            authorised_cash: None,
        });
        Ok(())
    }

    fn close_funding(&mut self, batch_id: BatchId) -> Result<(), BooksError> {
        match self.frozen.front_mut() {
            Some(batch) if batch.call.batch_id == batch_id && batch.is_open => {
                batch.is_open = false;
                let authorisation = self.account.authorisations.get(&batch_id);
                batch.authorised_cash = authorisation.map(|authorisation| authorisation.cash_cap);
            }
            _ if self.account.deferred_effects.contains_key(&batch_id) => {
                self.restore_cover(batch_id)
            }
            _ => return Err(BooksError::UnexpectedBatch(batch_id)),
        }
        self.add_change(AccountChange::FundingClosed(batch_id))
    }
}
