//! Folds events into the tail of the books.

use std::sync::Arc;

use kairn_protocol::{
    BatchId, Command, Event, FundingCall, LogIndex, Outcome, Principal, Receipt, RecordedCommand,
    RequestKey, SignedCommand, TradeAck, TradeAcks, TradeGroup, TradeId, TradeNumber,
    compute_call_digest, decode_events,
};

use super::{
    AccountChange, BookedTrade, Books, BooksError, BooksUpdate, FrozenBatch, Movement, Net,
    POLICY_HOLD_KEY, RecordedOutcome, RetriedTrades, add_positions,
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
            Event::RulesActivated { .. }
            | Event::MatchChanged { .. }
            | Event::ConflictHeld { .. }
            | Event::PauseChanged { .. }
            | Event::EpochBegan(_) => {
                return Err(BooksError::UnexpectedEvent("the event needs rules 4"));
            }
            Event::TradeReceived { number, trade_date, trade_id, terms } => {
                let trade =
                    BookedTrade { number, trade_date, trade_id, terms, is_own_submission: false };
                self.add_trade(&trade)?;
                observer.inspect(|observer| observer.on_trade_received(log_index, &trade));
            }
            Event::CommandRecorded(recorded) => {
                let was_funding_enabled = self.account.is_funding_enabled;
                self.apply_recorded_command(&recorded, update)?;
                update.has_funding_changed |=
                    self.account.is_funding_enabled != was_funding_enabled;
                observer.inspect(|observer| observer.on_command_recorded(log_index, &recorded));
                let RecordedCommand { command, outcome, .. } = *recorded;
                let SignedCommand { signer, sequence, signature, .. } = command;
                // The recovery key has its own sequences.
                if signer == Principal::Member(self.checkpoint.member) {
                    update.recorded.push(RecordedOutcome { sequence, signature, outcome });
                }
            }
            Event::Deposited(amounts) => {
                observer.inspect(|observer| observer.on_deposited(log_index, &amounts));
                self.add_change(AccountChange::Deposited(Movement { is_deposit: true, amounts }))?;
            }
            Event::CounterpartyInstruction { trade, instruction } => {
                self.add_change(AccountChange::CounterpartyInstruction(trade, instruction))?;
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
            Event::BatchFrozen { .. } | Event::BatchSettled(_) => {
                return Err(BooksError::UnexpectedEvent("it belongs to the network stream"));
            }
        }
        Ok(())
    }

    fn add_change(&mut self, change: AccountChange) -> Result<(), BooksError> {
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
        self.collecting.net.add_trade(&trade.terms);
        Ok(())
    }

    fn apply_recorded_command(
        &mut self,
        recorded: &RecordedCommand,
        update: &mut BooksUpdate,
    ) -> Result<(), BooksError> {
        let Outcome::Applied(receipt) = &recorded.outcome else { return Ok(()) };
        let (command, request_key) = recorded.command.decode_payload()?;
        let hold = self.find_hold_change(&command, request_key);
        self.apply_command(&recorded.command, command, receipt)?;
        update.has_funding_changed |= hold.is_some();
        update.holds.extend(hold);
        Ok(())
    }

    /// See [`BooksUpdate::holds`].
    fn find_hold_change(
        &self,
        command: &Command,
        request_key: Option<RequestKey>,
    ) -> Option<(TradeNumber, bool)> {
        match *command {
            Command::Release { trade } => Some((trade, false)),
            Command::Hold { trade } => {
                match (request_key, self.get_instructions(trade).own.is_held) {
                    (Some(POLICY_HOLD_KEY), is_held) => (!is_held).then_some((trade, true)),
                    // The policy of release 0.1.0 did not mark its holds; only its file lists them.
                    (None, false) => None,
                    _ => Some((trade, false)),
                }
            }
            _ => None,
        }
    }

    fn apply_command(
        &mut self,
        signed: &SignedCommand,
        command: Command,
        receipt: &Receipt,
    ) -> Result<(), BooksError> {
        let member = self.checkpoint.member;
        match (command, receipt) {
            // The signature of a group is not verified: the certified call digest covers its
            // trades.
            (Command::SubmitTrades(group), Receipt::Trades(acks)) => {
                self.add_group(&group, acks, signed.sequence)
            }
            (Command::SubmitTrades(_), _) => Err(BooksError::OutcomeMismatch(signed.sequence)),
            // The node does not know the recovery key. `RecoverKey` only reduces authorisations.
            (command, _) if signed.signer == Principal::Recovery(member) => match command {
                Command::RecoverKey { .. } => {
                    self.add_change(AccountChange::CommandApplied(command))
                }
                _ => Ok(()),
            },
            (command, _) => {
                let digest = signed.compute_digest(self.checkpoint.signers.network_id);
                let key = self.account.signing_key;
                if !key.is_some_and(|key| key.verify(&digest, &signed.signature)) {
                    return Err(BooksError::ForeignCommand(signed.sequence));
                }
                self.add_change(AccountChange::CommandApplied(command))
            }
        }
    }

    fn add_group(
        &mut self,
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
                _ => self.mark_own_record(&trade),
            }
        }
        Ok(())
    }

    /// Notes that the member submitted `record`, a duplicate of a trade that may still be pending.
    fn mark_own_record(&mut self, record: &BookedTrade) {
        let Some(table) = self.get_table_mut(record.number.batch_id()) else { return };
        let Some(index) = table.find_pending(record.number, 0) else { return };
        let first = table.get_pending(index).trade;
        if (BookedTrade { is_own_submission: true, ..first }) == *record {
            table.mark_own_record(index);
        }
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
        let (mut retried_net, mut indexes) =
            (Net::default(), Vec::with_capacity(call.retried.len()));
        for location in self.locate_trades(call.retried.iter()) {
            let location = location?;
            retried_net.add_trade(location.table.get_terms(location.index));
            indexes.push(location.index);
        }
        let retried = RetriedTrades {
            positions: retried_net.compute_positions(),
            gross_payments: retried_net.gross_payments(),
            indexes: self.frozen.is_empty().then_some(indexes),
        };
        if add_positions(&period.net.compute_positions(), 1, &retried.positions) != call.positions {
            return Err(BooksError::PositionsMismatch(batch_id));
        }
        let call_digest = compute_call_digest(batch_id, self.checkpoint.member, &call.positions);
        self.collecting_batch = batch_id.next();
        self.frozen.push_back(FrozenBatch {
            period,
            retried,
            account: self.frozen.is_empty().then(|| self.account.clone()),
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
            _ if self.account.deferred_effects.contains_key(&batch_id) => {}
            _ => return Err(BooksError::UnexpectedBatch(batch_id)),
        }
        self.add_change(AccountChange::FundingClosed(batch_id))
    }
}
