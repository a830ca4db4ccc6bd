//! The task that applies the funding policy to each verified funding call.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt};
use kairn_protocol::{BatchAuthorisation, BatchId, Command, Digest, Rejection, SignedCommand};

use super::{FundingDecision, FundingPolicy, FundingRule, FundingSwitch};
use crate::{
    CallState, MemberError,
    books::POLICY_HOLD_KEY,
    context::{Context, Progress},
};

/// The most trades without an own record that the node holds for one batch. With more, it does not
/// authorise the batch, since the holds would not finish before the funding timeout.
pub const MAX_POLICY_HOLDS: usize = 2048;
const CONCURRENT_INSTRUCTIONS: usize = 64;

struct Answer {
    call_digest: Digest,
    cash_cap: u64,
}

pub(crate) struct Funder {
    context: Arc<Context>,
    policy: FundingPolicy,
    rule: Option<FundingRule>,
    switch: Arc<FundingSwitch>,
    /// The answers to unsettled batches, which the stream may not show yet.
    answers: BTreeMap<BatchId, Answer>,
    /// A missed call up to this batch needs no `ReportReady`: it was sent, or the node declined.
    reported_batch: BatchId,
}

impl Funder {
    pub fn new(
        context: Arc<Context>,
        policy: FundingPolicy,
        rule: Option<FundingRule>,
        switch: Arc<FundingSwitch>,
    ) -> Self {
        let (answers, reported_batch) = Default::default();
        Self { context, policy, rule, switch, answers, reported_batch }
    }

    pub async fn run(mut self) -> Result<(), MemberError> {
        let context = self.context.clone();
        let mut progress = context.progress.subscribe();
        loop {
            // Calls from before the start have mostly closed, and may have been answered.
            context.wait_for_progress(Progress::is_current).await;
            self.release_matched().await?;
            if self.switch.is_enabled()
                && context.progress.borrow().is_funding_enabled
                && (self.rule.is_some() || self.policy.batch_cash_limit.is_some())
            {
                self.answer_calls().await?;
            }
            let has_holds = context.hold_owners.has_policy_holds();
            tokio::select! {
                () = context.funding_changed.notified() => {}
                _ = progress.changed(), if has_holds => {}
            }
        }
    }

    async fn answer_calls(&mut self) -> Result<(), MemberError> {
        let books = self.context.books.read().await;
        let (calls, missed_batch) = (books.list_calls(), books.missed_batch());
        let paid: Vec<_> =
            calls.iter().map(|state| books.get_daily_cash_paid(state.date)).collect();
        self.answers.retain(|batch_id, _| *batch_id > books.settled_batch());
        drop(books);
        for (state, paid_cash) in calls.iter().zip(paid) {
            let batch_id = state.call.batch_id;
            let answer = self.answers.get(&batch_id);
            let is_answered = answer.is_some_and(|answer| answer.call_digest == state.call_digest);
            if !state.is_open || state.authorised_cash.is_some() || is_answered {
                continue;
            }
            let others = (calls.iter())
                .filter(|other| other.date == state.date && other.call.batch_id != batch_id);
            let committed_cash =
                others.map(|other| self.get_cash_cap(other)).fold(paid_cash, u64::saturating_add);
            let decision = match &self.rule {
                Some(rule) => rule(self.context.member, &state.call),
                None => self.policy.decide_funding(state.gross_cash, committed_cash),
            };
            match decision {
                Some(decision) if self.hold_unmatched(batch_id).await? => {
                    self.authorise_batch(state, decision).await?;
                }
                _ => self.reported_batch = self.reported_batch.max(batch_id),
            }
        }
        if let Some(batch_id) = missed_batch.filter(|batch_id| *batch_id > self.reported_batch) {
            self.reported_batch = batch_id;
            self.execute_command(Command::ReportReady).await?;
        }
        Ok(())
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
        self.answers.insert(batch_id, Answer { call_digest, cash_cap });
        let authorisation = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        match self.execute_command(Command::AuthoriseBatch(authorisation)).await? {
            None => drop(self.context.metrics.authorised_batches.inc()),
            Some(Rejection::FundingNotOpen(_)) => {}
            Some(rejection) => {
                tracing::warn!(%batch_id, %rejection, "the authorisation was rejected")
            }
        }
        Ok(())
    }

    /// Returns the rejection, if there is one.
    async fn execute_command(&self, command: Command) -> Result<Option<Rejection>, MemberError> {
        let marker = matches!(command, Command::Hold { .. }).then_some(POLICY_HOLD_KEY);
        let payload = SignedCommand::encode_payload(&command, marker);
        match self.context.execute_payload(payload, None, false).await {
            Ok(_) => Ok(None),
            Err(MemberError::Rejected(rejection)) => Ok(Some(rejection)),
            Err(error) => Err(error),
        }
    }

    /// Returns whether all `commands` applied.
    async fn execute_commands(&self, commands: Vec<Command>) -> Result<bool, MemberError> {
        let results = futures::stream::iter(commands).map(|command| self.execute_command(command));
        let rejections: Vec<_> = results.buffered(CONCURRENT_INSTRUCTIONS).try_collect().await?;
        Ok(rejections.iter().all(Option::is_none))
    }

    /// Holds the trades of `batch_id` that lack an own record, if the policy requires one. Returns
    /// whether the batch may be authorised.
    async fn hold_unmatched(&mut self, batch_id: BatchId) -> Result<bool, MemberError> {
        if !self.policy.requires_own_record {
            return Ok(true);
        }
        let unmatched = self.context.read_books(move |books| {
            // After a rewind the books no longer know the batch, and so none of its trades.
            let is_known = books.list_calls().iter().any(|state| state.call.batch_id == batch_id);
            is_known.then(|| {
                books.iter_unmatched(batch_id).take(MAX_POLICY_HOLDS + 1).collect::<Vec<_>>()
            })
        });
        let Some(unmatched) = unmatched.await else { return Ok(false) };
        if unmatched.len() > MAX_POLICY_HOLDS {
            tracing::warn!(%batch_id, "not authorising: too many trades lack an own record");
            return Ok(false);
        }
        self.execute_commands(unmatched.into_iter().map(|trade| Command::Hold { trade }).collect())
            .await
    }

    /// Releases the policy's holds on trades that now have an own record.
    async fn release_matched(&self) -> Result<(), MemberError> {
        let Context { hold_owners, books, fence, .. } = &*self.context;
        if hold_owners.list_releasable(&*books.read().await).is_empty() {
            return Ok(());
        }
        // An earlier process may have had a hold by the back office in flight. Funding continues
        // while the fence reads the stream.
        if !fence.is_placed() {
            fence.request_placement();
            return Ok(());
        }
        let _guard = hold_owners.release_lock.lock().await;
        let trades = hold_owners.list_releasable(&*books.read().await);
        self.execute_commands(trades.iter().map(|&trade| Command::Release { trade }).collect())
            .await?;
        hold_owners.apply_changes(trades.into_iter().map(|trade| (trade, false)));
        Ok(())
    }
}
