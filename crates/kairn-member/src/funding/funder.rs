//! The task that applies the funding policy to each verified funding call.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kairn_protocol::{BatchAuthorisation, BatchId, Command, Digest, NodeEpoch, RequestVersion};

use super::{
    FundingDecision, FundingPolicy, FundingRule,
    own_record::{block_trusted_trades, convert_agreements, repeat_own_records},
    policy::is_date_confirmed,
};
use crate::{CallState, MemberError, context::Context, peer::wait_for_copied_requests};

struct Answer {
    call_digest: Digest,
    cash_cap: u64,
    /// A stop withdraws the answer, so it counts only under the same setting of the funding switch.
    switch_sequence: u64,
    /// An answer that was sent in an earlier node epoch may have been lost with it.
    epoch: NodeEpoch,
}

pub struct Funder {
    context: Arc<Context>,
    policy: FundingPolicy,
    rule: Option<FundingRule>,
    /// The answers to unsettled batches, which the stream may not show yet.
    answers: BTreeMap<BatchId, Answer>,
    /// A missed call up to this batch needs no `ReportReady`: it was sent, or the node answered or declined.
    reported_batch: BatchId,
}

impl Funder {
    pub fn new(context: Arc<Context>, policy: FundingPolicy, rule: Option<FundingRule>) -> Self {
        let (answers, reported_batch) = Default::default();
        Self { context, policy, rule, answers, reported_batch }
    }

    pub async fn run(mut self) -> Result<(), MemberError> {
        let context = self.context.clone();
        let has_limit = self.rule.is_some() || self.policy.batch_cash_limit.is_some();
        let (mut resubmitted, mut prepared_epoch) = (BTreeSet::new(), NodeEpoch(0));
        loop {
            // Earlier calls have mostly closed, and another process may have answered them.
            context.wait_until_acting().await;
            let epoch = context.role.get_state().epoch;
            if std::mem::replace(&mut prepared_epoch, epoch) != epoch {
                wait_for_copied_requests(&context).await;
                continue;
            }
            if self.policy.requires_own_record {
                // A batch can settle without an automatic answer, so this does not wait for a call.
                convert_agreements(&context).await?;
                block_trusted_trades(&context, None).await?;
                resubmitted = repeat_own_records(&context, &resubmitted).await?;
            }
            if has_limit && context.is_funding_enabled() {
                self.answer_calls().await?;
            }
            context.funding_changed.notified().await;
        }
    }

    async fn answer_calls(&mut self) -> Result<(), MemberError> {
        let books = self.context.books.read().await;
        let (calls, last_called_batch) = (books.list_calls(), books.last_called_batch());
        // The ledger counts a member as absent only if it misses a call that has its trades.
        let missed_batch = books.missed_batch().map(|batch_id| batch_id.min(last_called_batch));
        let paid: Vec<_> =
            calls.iter().map(|state| books.get_daily_cash_paid(state.date)).collect();
        self.answers.retain(|batch_id, _| *batch_id > books.settled_batch());
        let switch_sequence = books.switch_sequence();
        drop(books);
        let epoch = self.context.role.get_state().epoch;
        for (state, paid_cash) in calls.iter().zip(paid) {
            let batch_id = state.call.batch_id;
            let answer = self.answers.get(&batch_id);
            let is_answered = answer.is_some_and(|it| {
                (it.call_digest, it.switch_sequence, it.epoch)
                    == (state.call_digest, switch_sequence, epoch)
            });
            let is_due = state.is_open && !state.is_network_closed && batch_id <= last_called_batch;
            if !is_due || state.authorised_cash.is_some() || is_answered {
                continue;
            }
            let others = (calls.iter())
                .filter(|other| other.date == state.date && other.call.batch_id != batch_id);
            let committed_cash =
                others.map(|other| self.get_cash_cap(other)).fold(paid_cash, u64::saturating_add);
            let decision = match &self.rule {
                Some(rule) => rule(self.context.member, &state.call),
                None if self.is_clock_skew_exceeded(state) => {
                    self.policy.decide_funding(state.gross_cash, u64::MAX)
                }
                None => self.policy.decide_funding(state.gross_cash, committed_cash),
            };
            match decision {
                Some(decision)
                    if !self.policy.requires_own_record
                        || block_trusted_trades(&self.context, Some(batch_id)).await? =>
                {
                    self.authorise_batch(state, decision).await?;
                }
                _ => self.reported_batch = self.reported_batch.max(batch_id),
            }
        }
        if let Some(batch_id) = missed_batch.filter(|batch_id| *batch_id > self.reported_batch) {
            self.reported_batch = batch_id;
            self.context.send_policy_command(Command::ReportReady, None).await?;
        }
        Ok(())
    }

    fn is_clock_skew_exceeded(&self, state: &CallState) -> bool {
        let (close_time_ms, own_time_ms) =
            (state.call.close_time_ms, self.context.disk.environment.get_time_ms());
        let is_exceeded = self.policy.daily_cash_limit.is_some()
            && !is_date_confirmed(close_time_ms, own_time_ms);
        if is_exceeded {
            tracing::warn!(
                close_time_ms,
                own_time_ms,
                "authorising no cash: daily_cash_limit needs this clock to confirm the batch's date"
            );
        }
        is_exceeded
    }

    fn get_cash_cap(&self, state: &CallState) -> u64 {
        let sent = self.answers.get(&state.call.batch_id).map(|answer| answer.cash_cap);
        state.authorised_cash.or(sent).unwrap_or(0)
    }

    async fn authorise_batch(
        &mut self,
        state: &CallState,
        decision: FundingDecision,
    ) -> Result<(), MemberError> {
        let FundingDecision { cash_cap, delivery_caps } = decision;
        let (batch_id, call_digest) = (state.call.batch_id, state.call_digest);
        let _guard = self.context.funding_switch.answer_lock.lock().await;
        let epoch = self.context.role.get_state().epoch;
        // Another node may have answered since `state` was read.
        let calls = self.context.books.read().await.list_calls();
        let is_answered =
            calls.iter().any(|it| it.call.batch_id == batch_id && it.authorised_cash.is_some());
        if is_answered || !self.context.is_acting() || !self.context.is_funding_enabled() {
            return Ok(());
        }
        let is_within_limit = self.rule.is_some() || Some(cash_cap) <= self.policy.batch_cash_limit;
        assert!(is_within_limit, "cash_cap {cash_cap} exceeds batch_cash_limit");
        let switch_sequence = self.context.progress.borrow().switch_sequence;
        self.answers.insert(batch_id, Answer { call_digest, cash_cap, switch_sequence, epoch });
        let authorisation = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        // With the lowest version, it replaces no manual authorisation.
        let command = Command::AuthoriseBatch(authorisation);
        let has_applied =
            self.context.send_versioned_command(command, None, RequestVersion(0)).await?;
        if has_applied {
            self.reported_batch = self.reported_batch.max(batch_id);
        }
        self.context.metrics.authorised_batches.inc_by(has_applied.into());
        Ok(())
    }
}
