//! Applies admitted commands, and emits their events.

use std::sync::Arc;

use kairn_protocol::{
    AssetAction, AssetId, Deposit, Event, EventBuffer, InstrumentStatus, MemberId, Outcome,
    PartyMatch, PublicKey, Receipt, Rejection, Signature, SplitRejection, SplitRequest, StreamId,
    SubmissionNotice, TradeNumber, TradeSplit, build_match_notices,
};

use super::{CurrentSettlement, member::Member};
use crate::{
    admitted::{
        AcceptedRow, Action, AdmittedCommand, AdmittedRows, Effect, Reply, Request,
        RoutedInstruction,
    },
    book_change::BookChange,
    settlement::{
        recording::{Notices, notify_members, push_notices, record_command},
        register::Account,
    },
};

impl CurrentSettlement {
    pub(super) fn apply_command(
        &mut self,
        mut command: AdmittedCommand,
        events: &mut EventBuffer,
    ) -> Option<Reply> {
        let (signer, sequence) = (command.signed.signer, command.signed.sequence);
        match std::mem::replace(&mut command.action, Action::Repeated) {
            Action::Repeated => {
                let outcome = self.outcomes.get(&signer).and_then(|window| window.get(sequence));
                Some(command.build_reply(outcome.expect("a deferred outcome is stored").clone()))
            }
            // The last groups of the earlier rules can be repeated, but their holds are forgotten.
            Action::RepeatedConflicts(_) => {
                let next_sequence = sequence + 1;
                Some(command.build_reply(Outcome::Rejected(Rejection::SequenceOutsideWindow {
                    next_sequence,
                })))
            }
            Action::Conflicts(_) => unreachable!("rules 6 have no such group"),
            Action::Decided(outcome, effect) => {
                let signature = command.signed.signature;
                if !(self.options.skips_trade_events && matches!(effect, Effect::Rows(_))) {
                    record_command(command.index_in_entry, command.signed, outcome, events);
                }
                self.apply_effect(effect, signature, events);
                None
            }
            Action::Deferred(request) => {
                let redemption = match request {
                    Request::Withdraw(member, withdrawal) => {
                        Some(Event::Redeemed { member, withdrawal })
                    }
                    _ => None,
                };
                let mut notices = Notices::new();
                let result = self.apply_request(request, command.version, &mut notices);
                let redemption = redemption.filter(|_| result.is_ok());
                let outcome = result.map_or_else(Outcome::Rejected, Outcome::Applied);
                Arc::make_mut(self.outcomes.entry(signer).or_default())
                    .insert(sequence, outcome.clone());
                let reply = command.build_reply(outcome.clone());
                record_command(command.index_in_entry, command.signed, outcome, events);
                push_notices(notices, events);
                redemption.inspect(|event| events.push(StreamId::NETWORK, event));
                Some(reply)
            }
        }
    }

    fn apply_effect(&mut self, effect: Effect, signature: Signature, events: &mut EventBuffer) {
        match effect {
            Effect::None => {}
            Effect::Trades(..) => unreachable!("rules 6 have no such group"),
            Effect::Rows(rows) => self.collect_rows(*rows, events),
            Effect::AdmitMembers { keys, is_recovering } => keys
                .into_iter()
                .for_each(|key| self.admit_member(key, signature, is_recovering, events)),
            Effect::SetSuspended(member, is_suspended) => {
                self.members[member.to_index()].is_suspended = is_suspended;
                if !is_suspended {
                    self.book.set_defaulted(member, false);
                }
                events.push(member.into(), &Event::SuspensionChanged { is_suspended });
                self.update_availability(member, events);
            }
            Effect::DeclareDefault(member) => {
                self.book.set_defaulted(member, true);
                self.apply_effect(Effect::SetSuspended(member, true), signature, events);
            }
            Effect::SetUpgraded(member) => {
                self.members[member.to_index()].is_outdated = false;
                self.update_availability(member, events);
            }
            Effect::ReportReady(member) => self.members[member.to_index()].is_absent = false,
            Effect::SetFundingEnabled(member, is_enabled) => {
                self.set_funding_switch(member, is_enabled)
            }
            Effect::AnnouncePause { is_paused } => {
                notify_members(self.members.len(), &Event::PauseChanged { is_paused }, events)
            }
            Effect::RevokeAuthorisations(member) => self.revoke_authorisations(member),
            Effect::ServiceAssets { action, assets, hand_overs } => {
                // These trades have no records, so there is nothing to tell.
                self.apply_changes(hand_overs, &mut Notices::new());
                self.service_assets(action, assets, events)
            }
        }
    }

    fn service_assets(
        &mut self,
        action: AssetAction,
        assets: Vec<AssetId>,
        events: &mut EventBuffer,
    ) {
        if let AssetAction::RecordHolders | AssetAction::SetStatus(InstrumentStatus::Blocked) =
            action
        {
            self.request_record(&assets);
        }
        if let AssetAction::SetStatus(status) = action {
            self.book.set_status(&assets, status, self.chain.batch_id);
            notify_members(
                self.members.len(),
                &Event::InstrumentsChanged { status, assets },
                events,
            );
        }
    }

    fn note_deposits(&mut self, deposits: &[Deposit]) {
        for &Deposit { member, asset, amount } in deposits {
            self.book.note_cover_change(member, asset);
            self.note_movement(member, asset, amount.into());
        }
    }

    fn admit_member(
        &mut self,
        key: PublicKey,
        signature: Signature,
        is_recovering: bool,
        events: &mut EventBuffer,
    ) {
        let (member, first_batch) =
            (MemberId(self.members.len() as u16), self.book.collecting_batch());
        self.members
            .push(Member { funding_switch: is_recovering.then_some(false), ..Member::default() });
        self.register.accounts.push(Account::new(member, signature));
        self.book.add_member(true);
        events.push(member.into(), &Event::Admitted { member, first_batch, key });
        if is_recovering {
            events.push(member.into(), &Event::PermissionsReset);
        }
    }

    fn update_availability(&mut self, member: MemberId, events: &mut EventBuffer) {
        let Member { is_suspended, is_outdated, .. } = self.members[member.to_index()];
        let is_available = !is_suspended && !is_outdated;
        if self.book.set_available(member, is_available) {
            notify_members(
                self.members.len(),
                &Event::AvailabilityChanged { member, is_available },
                events,
            );
        }
    }

    fn apply_request(
        &mut self,
        request: Request,
        version: u64,
        notices: &mut Notices,
    ) -> Result<Receipt, Rejection> {
        match request {
            Request::Deposit(deposits) => {
                self.register.credit_deposits(&deposits, notices)?;
                self.note_deposits(&deposits);
            }
            Request::DepositOnce(rows) => {
                let (receipt, deposits) = self.register.credit_references(
                    &rows,
                    &mut self.uncredited_references,
                    notices,
                )?;
                self.note_deposits(&deposits);
                return Ok(receipt);
            }
            Request::Withdraw(member, withdrawal) => {
                let reserved = self.get_reserved(member, withdrawal.asset);
                self.register.withdraw_asset(member, withdrawal, reserved)?;
                self.book.note_cover_change(member, withdrawal.asset);
                self.note_movement(member, withdrawal.asset, -i128::from(withdrawal.amount));
            }
            Request::Authorise(member, increments) => {
                self.raise_standing_caps(member, version, &increments)?
            }
            Request::Revoke(member, asset) => {
                return Ok(Receipt::Revoked {
                    amount: self.revoke_standing_cap(member, version, asset),
                });
            }
            Request::AuthoriseBatch { member, authorisation, is_automatic } => {
                self.authorise_batch(member, version, authorisation, is_automatic)?
            }
            Request::InstructTrades { hand_overs, items } => {
                let mut matches = self.apply_changes(hand_overs, notices);
                notices.extend(build_match_notices(&mut matches, true));
                let outcomes = items.into_iter().map(|item| match item {
                    RoutedInstruction::Decided(outcome) => outcome,
                    RoutedInstruction::Forwarded(it) => self.book.apply_instruction(it, notices),
                });
                return Ok(Receipt::InstructionOutcomes(outcomes.collect()));
            }
            Request::MatchTrades(changes) => {
                let mut matches = self.apply_changes(changes, notices);
                notices.extend(build_match_notices(&mut matches, true));
            }
            Request::SplitTrades { party, hand_overs, items, first_number } => {
                self.apply_changes(hand_overs, notices);
                let results =
                    items.into_iter().zip((first_number.0..).step_by(2)).map(|(item, number)| {
                        self.split_trade(
                            party,
                            item,
                            [number, number + 1].map(TradeNumber),
                            notices,
                        )
                    });
                return Ok(Receipt::Splits(results.collect()));
            }
            Request::RequireMatch(member, numbers) => {
                let trades = numbers.into_iter().flat_map(|it| self.book.require_match(member, it));
                let changes = trades.flat_map(|trade| {
                    [trade.buyer, trade.seller].map(|party| (party, trade.number))
                });
                notices.extend(build_match_notices(&mut Vec::from_iter(changes), false));
            }
            Request::Instruct(..) | Request::InstructEach(..) => {
                unreachable!("rules 6 have no such request")
            }
        }
        Ok(Receipt::Done)
    }

    fn split_trade(
        &mut self,
        party: MemberId,
        request: SplitRequest,
        numbers: [TradeNumber; 2],
        notices: &mut Notices,
    ) -> Result<TradeSplit, SplitRejection> {
        let (split, parent) = self.book.split_trade(party, request, numbers)?;
        self.accepted_trade_count += 2;
        for party in [parent.buyer, parent.seller] {
            self.members[party.to_index()].trade_hasher.add_split(&split);
            notices.push((party, Event::TradeSplit(split)));
        }
        Ok(split)
    }

    fn collect_rows(&mut self, rows: AdmittedRows, events: &mut EventBuffer) {
        let (submitter, trade_date) = (rows.submitter, rows.group.trade_date);
        for AcceptedRow { row, number, is_unmatched } in rows.iter_accepted() {
            let (trade, receiver) = (row.terms.to_trade(submitter, number), row.terms.counterparty);
            self.book.accept_trade(&trade, submitter);
            self.accepted_trade_count += 1;
            for party in [submitter, receiver] {
                let hasher = &mut self.members[party.to_index()].trade_hasher;
                hasher.add_trade(number, trade_date, &row.trade_id, &trade.to_terms(party));
            }
            self.book.note_trade_date(trade_date);
            if let Some(terms) = &row.optional_terms {
                self.book.set_optional_terms(&trade, terms);
                for party in [submitter, receiver] {
                    self.members[party.to_index()].trade_hasher.add_optional_terms(terms);
                }
            }
            if !self.options.skips_trade_events && !events.has_implicit_trades() {
                let (trade_id, terms) = (row.trade_id, trade.to_terms(receiver));
                let optional_terms = row.optional_terms.as_deref().cloned().unwrap_or_default();
                let notice = SubmissionNotice {
                    number,
                    trade_date,
                    trade_id,
                    terms,
                    is_unmatched,
                    optional_terms,
                };
                events.push(receiver.into(), &Event::CounterpartySubmitted(notice));
            }
        }
        let mut notices = Notices::new();
        let mut matches = self.apply_changes(rows.changes, &mut notices);
        push_notices(notices, events);
        events.push_matches(&mut matches);
    }

    /// Returns the parties of the trades that are now matched, whose notices follow `notices`.
    pub(super) fn apply_changes(
        &mut self,
        changes: Vec<BookChange>,
        notices: &mut Notices,
    ) -> Vec<PartyMatch> {
        let mut matches = Vec::with_capacity(2 * changes.len());
        changes
            .into_iter()
            .for_each(|change| self.book.apply_change(change, &mut matches, notices));
        matches
    }
}
