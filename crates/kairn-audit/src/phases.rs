//! What `Freeze`, `CloseFunding` and `Settle` do under all rules.
//!
//! Statements are published at `Settle`, but describe the state at `CloseFunding`. Both entries are
//! in one chunk, so the check reads ahead.

use kairn_protocol::{
    AssetAmount, AssetId, BatchId, BatchReport, Capability, Digest, Event, FundingCall, MemberId,
    TradeDate, compute_batch_salt, compute_positions_digest, decode, limits::MAX_BATCHES_IN_FLIGHT,
};

use crate::{
    Auditor, BatchSummary, ViolationKind,
    chunk::Streams,
    funding::{FundingBatch, OpenCall},
    parties::iter_member_ids,
    statement::Movements,
    violation::{Check, find_mismatch, require},
};

impl Auditor {
    pub(crate) fn replay_freeze(
        &mut self,
        batch_id: BatchId,
        time_ms: u64,
        streams: &mut Streams,
    ) -> Check {
        let (previous_rules, rules) = (self.get_active_rules(), self.schedule.get_rules(batch_id));
        let is_migration = rules.has(Capability::OrderedStreams) && !self.has_ordered_streams();
        let is_in_order = batch_id == self.collecting_batch
            && batch_id.0 < self.chain.batch_id.0 + MAX_BATCHES_IN_FLIGHT
            && (!is_migration || batch_id == self.chain.batch_id.next());
        let close_time_ms =
            self.schedule.take_close_time_ms(batch_id, time_ms, &self.directory.parameters);
        let close_time_ms = close_time_ms.filter(|_| is_in_order);
        let close_time_ms =
            close_time_ms.ok_or(ViolationKind::WrongPhase { step: "Freeze", batch_id })?;
        require(!self.schedule.is_paused, ViolationKind::Paused { step: "Freeze", batch_id })?;
        if is_migration {
            self.business_time.confirmed_ms = self.clock.time_ms;
        }
        self.clock.apply_freeze(time_ms, &self.directory.parameters, rules);
        if is_migration {
            self.migrate_trades();
        }
        let mut business_day = None;
        if rules.has(Capability::OrderedStreams) {
            self.cancel_retired_trades(streams)?;
            let has_sweeps = self.accounts.iter().any(|it| it.sweep_threshold.is_some());
            business_day =
                self.business_time.apply_freeze(time_ms, &self.directory.parameters, has_sweeps);
            self.finish_collection(business_day);
        }
        self.collecting_batch = batch_id.next();
        if previous_rules != rules {
            let event = Event::RulesActivated { version: rules.version() };
            self.expect_broadcast("RulesActivated", &event, streams)?;
        }
        if let Some(business_day) = business_day {
            self.expect_broadcast(
                "BatchDated",
                &Event::BatchDated { batch_id, business_day },
                streams,
            )?;
        } else if rules.has(Capability::OrderedStreams)
            && self.business_time.due_date < TradeDate::from_time_ms(close_time_ms)
        {
            self.expect_broadcast("DateNotDue", &Event::DateNotDue { batch_id }, streams)?;
        }

        let (calls, digests): (Vec<_>, Vec<_>) =
            self.take_calls(batch_id, close_time_ms, streams)?.into_iter().unzip();
        match self.has_ordered_streams() {
            true => self.check_calls(batch_id, business_day, &calls)?,
            false => self.freeze_legacy_trades(batch_id, calls)?,
        }
        let calls = digests.into_iter().zip(&mut self.accounts).map(|(digest, account)| {
            let hasher = std::mem::take(&mut account.trade_hasher);
            let trades_digest =
                previous_rules.has(Capability::CertifiedTrades).then(|| hasher.compute_digest());
            OpenCall {
                digest,
                trades_digest,
                authorisation: None,
                is_automatic: false,
                answer_version: 0,
            }
        });
        self.funding_batches.push_back(FundingBatch {
            batch_id,
            close_time_ms,
            business_day,
            calls: calls.collect(),
        });
        Ok(())
    }

    /// Returns each member's call with its digest.
    fn take_calls(
        &self,
        batch_id: BatchId,
        close_time_ms: u64,
        streams: &mut Streams,
    ) -> Check<Vec<(FundingCall, Digest)>> {
        let events = iter_member_ids(self.accounts.len())
            .map(|member| Ok((member, streams.take_event(member.into(), "FundingCalled")?)))
            .collect::<Check<Vec<_>>>()?;
        self.workers.try_map_items(events, |(member, event)| {
            let Event::FundingCalled(call) = decode(event)? else {
                return Err(ViolationKind::MissingEvent {
                    stream: member.into(),
                    event: "FundingCalled",
                });
            };
            find_mismatch(&[
                ("batch_id", call.batch_id == batch_id),
                ("close_time_ms", call.close_time_ms == close_time_ms),
            ])
            .map_err(|field| ViolationKind::WrongFundingCall { member, field })?;
            let digest = call.compute_digest(member);
            Ok((*call, digest))
        })
    }

    pub(crate) fn replay_close_funding(
        &mut self,
        batch_id: BatchId,
        report: &BatchReport,
        streams: &mut Streams,
    ) -> Check {
        let step = "CloseFunding";
        let is_in_order = batch_id == self.chain.batch_id.next() && self.reserved.is_none();
        let batch = self.funding_batches.pop_front().filter(|_| is_in_order);
        let batch = batch.ok_or(ViolationKind::WrongPhase { step, batch_id })?;
        require(!self.schedule.is_paused, ViolationKind::Paused { step, batch_id })?;
        for member in iter_member_ids(batch.calls.len()) {
            if batch.business_day.is_some_and(|day| day.is_last && !day.is_open) {
                self.replay_sweep(member, streams)?;
            }
            streams.expect_event(
                member.into(),
                "FundingClosed",
                &Event::FundingClosed { batch_id },
            )?;
        }
        let has_rules = report.certificate.result.rules() == self.schedule.get_rules(batch_id);
        require(has_rules, ViolationKind::WrongReport("rules_version"))?;
        let movements = match self.has_ordered_streams() {
            true => self.close_trades(&batch, report, streams)?,
            false => self.close_legacy_trades(&batch, report, streams)?,
        };
        for (account, moved) in self.accounts.iter_mut().zip(&movements) {
            moved.standing_draws.iter().for_each(|draw| account.draw_standing_cap(*draw));
        }
        self.reserved = Some(movements);
        self.check_accounts_for_removal();
        Ok(())
    }

    fn replay_sweep(&mut self, member: MemberId, streams: &mut Streams) -> Check {
        let account = &self.accounts[member.to_index()];
        let balance = account.get_holding(AssetId::CASH).balance;
        let amount = account.sweep_threshold.map_or(0, |it| balance.saturating_sub(it));
        if amount == 0 || self.standings.defaulted.contains(&member) {
            return Ok(());
        }
        let withdrawal = AssetAmount { asset: AssetId::CASH, amount };
        streams.expect_event(member.into(), "Swept", &Event::Swept(withdrawal))?;
        self.replay_withdrawal(member, withdrawal, streams)
    }

    /// Checks the parts of the certified result that do not depend on the trades. Returns the batch's salt.
    pub(crate) fn check_result(
        &mut self,
        batch: &FundingBatch,
        movements: &[Movements],
        report: &BatchReport,
    ) -> Check<Digest> {
        let (result, rules) = (&report.certificate.result, self.schedule.get_rules(batch.batch_id));
        let batch_salt = compute_batch_salt(movements.iter().map(|moved| moved.salt));
        let call_digests: Vec<_> = batch.calls.iter().map(|call| call.digest).collect();
        let positions_digest = compute_positions_digest(batch_salt, &call_digests);
        let context = rules
            .has(Capability::CertifiedContext)
            .then(|| self.directory.compute_context(self.summary.history_epoch));
        find_mismatch(&[
            ("positions_digest", result.positions_digest == positions_digest),
            ("business_day", result.business_day == batch.business_day),
            ("context", result.context == context),
            ("next_signers", result.next_signers == self.directory.list_next_signers(rules)),
        ])
        .map_err(ViolationKind::WrongReport)?;
        Ok(batch_salt)
    }

    pub(crate) fn replay_settle(
        &mut self,
        report: &BatchReport,
        streams: &mut Streams,
    ) -> Check<BatchSummary> {
        let batch_id = report.certificate.result.batch_id;
        let movements =
            self.reserved.take().ok_or(ViolationKind::WrongPhase { step: "Settle", batch_id })?;
        for member in iter_member_ids(movements.len()) {
            streams.take_event(member.into(), "Settled")?;
        }
        self.workers.map_items(self.accounts.iter_mut().zip(&movements), |(account, moved)| {
            for position in &moved.net {
                let balance = &mut account.get_holding_mut(position.asset).balance;
                *balance = (i128::from(*balance) + position.net) as u64;
            }
        });
        match self.has_ordered_streams() {
            true => {
                let summary = self.settle_trades(report);
                self.finish_removals();
                self.park_blocked_backlog(batch_id.next());
                Ok(summary)
            }
            false => self.settle_legacy_trades(report),
        }
    }
}
