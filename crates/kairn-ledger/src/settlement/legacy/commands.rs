//! Applies admitted commands, and emits their events.

use std::sync::Arc;

use kairn_protocol::{
    Capability, Event, EventBuffer, Instruction, InstructionResult, MemberId, Outcome, Receipt,
    Rejection, Rules, Signature, StreamId, TradeAck, TradeAcks, TradeNumber, TradeRejection,
};

use super::LegacySettlement;
use crate::{
    admitted::{Action, AdmittedCommand, ConflictingGroup, Effect, Reply, Request},
    member_table::get_or_extend,
    prepare::PreparedGroup,
    settlement::{
        cover::MemberState,
        recording::{Notices, notify_members, push_notices, record_command},
        register::Account,
    },
};

impl LegacySettlement {
    pub(super) fn apply_command(
        &mut self,
        mut command: AdmittedCommand,
        events: &mut EventBuffer,
    ) -> Option<Reply> {
        let (signer, sequence) = (command.signed.signer, command.signed.sequence);
        let rules = command.rules;
        match std::mem::replace(&mut command.action, Action::Repeated) {
            Action::Repeated => {
                let outcome = self.outcomes.get(&signer).and_then(|window| window.get(sequence));
                Some(command.build_reply(outcome.expect("a deferred outcome is stored").clone()))
            }
            Action::Decided(outcome, effect) => {
                let signature = command.signed.signature;
                if !(self.options.skips_trade_events && matches!(effect, Effect::Trades(..))) {
                    record_command(command.index_in_entry, command.signed, outcome.clone(), events);
                }
                self.apply_effect(effect, &outcome, signature, rules, events);
                None
            }
            Action::Deferred(request) => {
                let mut notices = Notices::new();
                let result =
                    self.apply_request(&request, command.get_ordered_sequence(), &mut notices);
                let is_applied = result.is_ok();
                let outcome = result.map_or_else(Outcome::Rejected, Outcome::Applied);
                Arc::make_mut(self.outcomes.entry(signer).or_default())
                    .insert(sequence, outcome.clone());
                let reply = command.build_reply(outcome.clone());
                record_command(command.index_in_entry, command.signed, outcome, events);
                push_notices(notices, events);
                if let Request::Withdraw(member, withdrawal) = request
                    && is_applied
                    && rules.has(Capability::RedemptionEvents)
                {
                    events.push(StreamId::NETWORK, &Event::Redeemed { member, withdrawal });
                }
                Some(reply)
            }
            Action::Conflicts(ConflictingGroup { submitter, group, acks, conflicts }) => {
                let mut notices = Notices::new();
                let held = conflicts.into_iter().filter(|(_, trade)| {
                    self.hold_conflict(submitter, Some(sequence), *trade, &mut notices)
                });
                let held: Arc<[_]> = held.map(|(index, _)| index).collect();
                let reply = command.build_reply(build_conflict_outcome(acks.clone(), &held));
                Arc::make_mut(self.held_conflicts.entry(signer).or_default())
                    .insert(sequence, held);
                record_command(
                    command.index_in_entry,
                    command.signed,
                    reply.outcome.clone(),
                    events,
                );
                self.collect_trades(submitter, &group, &acks, rules, events);
                push_notices(notices, events);
                Some(reply)
            }
            Action::RepeatedConflicts(acks) => {
                let held = self.held_conflicts.get(&signer).and_then(|window| window.get(sequence));
                Some(command.build_reply(build_conflict_outcome(
                    acks,
                    held.expect("the held conflicts are stored"),
                )))
            }
        }
    }

    fn apply_effect(
        &mut self,
        effect: Effect,
        outcome: &Outcome,
        signature: Signature,
        rules: Rules,
        events: &mut EventBuffer,
    ) {
        match effect {
            Effect::None => {}
            Effect::Rows(_)
            | Effect::SetUpgraded(..)
            | Effect::DeclareDefault(_)
            | Effect::ServiceAssets { .. } => {
                unreachable!("the effect needs rules 6")
            }
            Effect::Trades(submitter, group) => {
                if let Outcome::Applied(Receipt::Trades(acks)) = outcome {
                    self.collect_trades(submitter, &group, acks, rules, events);
                }
            }
            Effect::AdmitMembers { keys, is_recovering } => {
                self.prepared_freeze.0 = None;
                let first_batch = self.get_collecting_batch();
                for key in keys {
                    let member = MemberId(self.members.len() as u16);
                    self.members.push(MemberState::default());
                    self.register.accounts.push(Account::new(member, signature));
                    events.push(member.into(), &Event::Admitted { member, first_batch, key });
                    if is_recovering {
                        self.set_funding_switch(member, false);
                        events.push(member.into(), &Event::PermissionsReset);
                    }
                }
            }
            Effect::SetSuspended(member, is_suspended) => {
                self.discard_prepared_retries();
                self.members[member.to_index()].is_suspended = is_suspended;
                self.backlog.update_blocked(member, |trade| {
                    self.instructions.is_blocked(trade, &self.members)
                });
                events.push(member.into(), &Event::SuspensionChanged { is_suspended });
            }
            Effect::ReportReady(member) => self.members[member.to_index()].is_absent = false,
            Effect::SetFundingEnabled(member, is_enabled) => {
                self.set_funding_switch(member, is_enabled)
            }
            Effect::AnnouncePause { is_paused } => {
                notify_members(self.members.len(), &Event::PauseChanged { is_paused }, events)
            }
            Effect::RevokeAuthorisations(member) => self.revoke_authorisations(member),
        }
    }

    /// Revokes the member's standing caps, and its authorisations of batches whose funding is open.
    pub(super) fn revoke_authorisations(&mut self, member: MemberId) {
        self.register.accounts[member.to_index()].standing_caps = Arc::default();
        self.resume_shortfall_search();
        Arc::make_mut(&mut self.waiting).record_account_change(member);
        for batch in &mut self.open_batches {
            if let Some(caps) = batch.caps.get_mut(member.to_index()) {
                *caps = None;
            }
        }
    }

    fn apply_request(
        &mut self,
        request: &Request,
        sequence: Option<u64>,
        notices: &mut Notices,
    ) -> Result<Receipt, Rejection> {
        match *request {
            Request::Deposit(ref deposits) => {
                self.register.credit_deposits(deposits, notices)?;
                deposits.iter().for_each(|it| self.record_cover_change(it.member, it.asset));
            }
            Request::DepositOnce(ref rows) => {
                let (receipt, deposits) = self.register.credit_references(
                    rows,
                    &mut self.uncredited_references,
                    notices,
                )?;
                deposits.iter().for_each(|it| self.record_cover_change(it.member, it.asset));
                return Ok(receipt);
            }
            Request::InstructTrades { .. }
            | Request::MatchTrades(_)
            | Request::SplitTrades { .. } => {
                unreachable!("the request needs rules 6")
            }
            Request::Withdraw(member, withdrawal) => {
                let reserved = self.get_reserved(member, withdrawal.asset);
                self.register.withdraw_asset(member, withdrawal, reserved)?;
                self.record_cover_change(member, withdrawal.asset);
            }
            Request::Authorise(member, ref increments) => {
                self.register.accounts[member.to_index()].raise_standing_caps(increments)?;
                increments.iter().for_each(|it| self.record_cover_change(member, it.asset));
            }
            Request::Revoke(member, asset) => {
                let amount =
                    self.register.accounts[member.to_index()].revoke_standing_cap(asset, 0);
                self.record_cover_change(member, asset);
                return Ok(Receipt::Revoked { amount });
            }
            Request::AuthoriseBatch { member, ref authorisation, is_automatic } => {
                self.authorise_batch(member, sequence, authorisation, is_automatic)?
            }
            Request::Instruct(member, trade, instruction) => {
                let (receipt, counterparty) =
                    self.apply_instruction(member, sequence, trade, instruction)?;
                notices.push((counterparty, Event::CounterpartyInstruction { trade, instruction }));
                return Ok(receipt);
            }
            Request::InstructEach(member, ref trades, instruction) => {
                let results = trades.iter().map(|trade| {
                    match self.apply_request(
                        &Request::Instruct(member, *trade, instruction),
                        sequence,
                        notices,
                    ) {
                        Ok(Receipt::Cancellation { is_complete: true }) => {
                            InstructionResult::Cancelled
                        }
                        Ok(_) => InstructionResult::Applied,
                        Err(_) => InstructionResult::Skipped,
                    }
                });
                return Ok(Receipt::Instructions(results.collect()));
            }
            Request::RequireMatch(member, ref numbers) => {
                notices.extend(self.require_match(member, numbers).into_notices(false));
            }
        }
        Ok(Receipt::Done)
    }

    /// Returns whether `member`, which submitted other terms for `trade`, now holds it.
    fn hold_conflict(
        &mut self,
        member: MemberId,
        sequence: Option<u64>,
        trade: TradeNumber,
        notices: &mut Notices,
    ) -> bool {
        let instruction = Instruction::Hold;
        if self.find_pending_trade(trade).is_some_and(|(_, submitter)| submitter != member)
            && let Ok((_, counterparty)) =
                self.apply_instruction(member, sequence, trade, instruction)
        {
            notices.push((member, Event::ConflictHeld { trade }));
            notices.push((counterparty, Event::CounterpartyInstruction { trade, instruction }));
            return true;
        }
        false
    }

    fn collect_trades(
        &mut self,
        submitter: MemberId,
        group: &PreparedGroup,
        acks: &TradeAcks,
        rules: Rules,
        events: &mut EventBuffer,
    ) {
        let collecting = Arc::make_mut(&mut self.collecting);
        collecting.reserve_trades(group.rows.len(), &mut self.spare_list.0);
        let mut changes_matches =
            !acks.exceptions.is_empty() && !self.instructions.unmatched.is_empty();
        let mut id_holds = Vec::new();
        for (row, ack) in group.rows.iter().zip(acks.iter()) {
            let (Some(row), TradeAck::Accepted(number)) = (row, ack) else { continue };
            let trade = row.terms.to_trade(submitter, number);
            collecting.push(trade, submitter);
            self.accepted_trade_count += 1;
            changes_matches |= row.is_unmatched;
            if row.is_held_by != [false; 2] {
                let parties = [submitter, row.terms.counterparty].into_iter().zip(row.is_held_by);
                id_holds.extend(
                    parties.filter_map(|(party, is_held)| is_held.then_some((party, number))),
                );
            }
            if rules.has(Capability::CertifiedTrades) {
                for party in [submitter, row.terms.counterparty] {
                    let hasher = get_or_extend(&mut self.trade_hashers, party);
                    hasher.add_trade(
                        number,
                        group.trade_date,
                        &row.trade_id,
                        &trade.to_terms(party),
                    );
                }
            }
            if !self.options.skips_trade_events && !events.has_implicit_trades() {
                let receiver = row.terms.counterparty;
                let event = Event::TradeReceived {
                    number,
                    trade_date: group.trade_date,
                    trade_id: row.trade_id,
                    terms: trade.to_terms(receiver),
                };
                events.push(receiver.into(), &event);
            }
        }
        if changes_matches {
            self.update_matches(submitter, group, acks, events);
        }
        for (member, trade) in id_holds {
            let instruction = Instruction::Hold;
            let (_, counterparty) = (self.apply_instruction(member, None, trade, instruction))
                .expect("a party can hold a trade of the collecting batch");
            events.push(member.into(), &Event::IdHoldApplied { trade });
            events
                .push(counterparty.into(), &Event::CounterpartyInstruction { trade, instruction });
        }
    }
}

fn build_conflict_outcome(mut acks: TradeAcks, held_indexes: &[u16]) -> Outcome {
    for index in held_indexes {
        acks.exceptions[usize::from(*index)].1 =
            TradeAck::Rejected(TradeRejection::ConflictingTermsHeld);
    }
    Outcome::Applied(Receipt::Trades(acks))
}
