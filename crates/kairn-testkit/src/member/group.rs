//! The simulated members of one process.

use std::{
    cell::Cell,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use kairn_client::Client;
use kairn_platform::UsageHistory;
use kairn_protocol::{BatchId, MemberId, Outcome, TradeAck};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::{Member, RESTART_TIMEOUT, load::LoadCounters};
use crate::{
    Progress, RunPlan, Workload,
    check::MemberSummary,
    clock::{Poller, RunClock},
    run::RunOptions,
};

const LOAD_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the requests of set-up and of the final reads, so that none waits past its timeout on a
/// small machine.
const MAX_CONCURRENT_REQUESTS: usize = 32;

/// The load was stopped, because an acknowledgement took longer than the caller allowed.
#[derive(Debug, thiserror::Error)]
#[error("an acknowledgement took more than {0:?}")]
pub struct Overloaded(Duration);

pub struct MemberGroup {
    pub members: Vec<Arc<Member>>,
    pub plan: Arc<RunPlan>,
    clock: Cell<RunClock>,
    counters: Arc<LoadCounters>,
    /// Of this process.
    usage: Arc<Mutex<UsageHistory>>,
}

impl MemberGroup {
    pub fn new(members: Vec<Member>, plan: Arc<RunPlan>, clock: RunClock) -> Self {
        let usage =
            members.first().map(|it| it.endpoint.environment.record_usage()).unwrap_or_default();
        let members = members.into_iter().map(Arc::new).collect();
        Self { members, plan, clock: clock.into(), counters: Arc::default(), usage }
    }

    /// Returns all members but the probe member.
    pub fn iter_traders(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().map(|member| &**member).filter(|member| member.direct_signer.is_none())
    }

    pub fn find_member(&self, id: MemberId) -> Option<&Member> {
        self.iter_traders().find(|member| member.id == id)
    }

    pub fn get_clock(&self) -> RunClock {
        self.clock.get()
    }

    /// Sets the time at which the load starts.
    pub fn set_clock(&self, clock: RunClock) {
        self.clock.set(clock);
        self.members.iter().for_each(|member| member.stream_record.lock().clock = Some(clock));
    }

    /// Starts each node with `start_node`, and returns once each has signed its agreements and read
    /// them, and so its opening balances, in its stream.
    pub async fn start_members(&self, start_node: impl Fn(&Member) -> Result<()>) -> Result<()> {
        let permits = tokio::sync::Semaphore::new(MAX_CONCURRENT_REQUESTS);
        let start_member = async |member: &Arc<Member>| {
            let permit = permits.acquire().await?;
            start_node(member)?;
            member.wait_for_start().await?;
            let agreements = self.plan.build_agreements(member.id);
            let outcome = member.execute_command(&agreements, "agreements").await?;
            ensure!(matches!(outcome, Outcome::Applied(_)), "agreements got {outcome:?}");
            drop(permit);
            let poller =
                Poller::new(format!("member {} has read its stream", member.id), RESTART_TIMEOUT);
            while !member.stream_record.lock().has_agreements {
                poller.wait_for_retry().await?;
            }
            Ok(())
        };
        try_join_all(self.members.iter().map(start_member)).await.map(drop)
    }

    /// Returns once all trades of the plan have answers. Each member has a task of its own.
    pub async fn play_trades(&self) -> Result<()> {
        let mut tasks = FuturesUnordered::from_iter(self.members.iter().cloned().map(|member| {
            let (clock, counters) = (self.get_clock(), self.counters.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                member.play_trades(clock, &counters).await
            }))
        }));
        while let Some(result) = tasks.next().await {
            result??;
        }
        Ok(())
    }

    /// Reports the load's progress while `run` goes on. It fails if a node does, on a stall, or with
    /// [`Overloaded`].
    pub async fn supervise_members<T>(
        &self,
        options: &RunOptions<'_>,
        run: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut failures =
            FuturesUnordered::from_iter(self.members.iter().map(|it| it.wait_for_failure()));
        let matchers = self.members.iter().filter(|_| self.plan.is_matched()).cloned();
        let mut matchers =
            JoinSet::from_iter(matchers.map(async |member| member.match_trades().await));
        let mut run = std::pin::pin!(run);
        let has_all_members = self.members.len() == self.plan.scenario.members.len();
        let trade_count = has_all_members.then(|| self.plan.count_submissions());
        let mut reported_count = 0;
        let mut stall_time = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                Some(error) = failures.next() => return Err(error),
                Some(result) = matchers.join_next() => return Err(result?.unwrap_err()),
                result = &mut run => return result,
                () = tokio::time::sleep(LOAD_REPORT_INTERVAL) => {}
            }
            let answered_count = self.counters.answered_count.load(Relaxed);
            let max_ack_ms = self.counters.max_ack_us.swap(0, Relaxed) / 1000;
            let has_new_answers =
                std::mem::replace(&mut reported_count, answered_count) < answered_count;
            let is_stalled =
                !has_new_answers && answered_count < self.counters.submitted_count.load(Relaxed);
            stall_time =
                if is_stalled { stall_time + LOAD_REPORT_INTERVAL } else { Duration::ZERO };
            ensure!(
                stall_time < self.plan.compute_stall_timeout(),
                "no trade was answered for {stall_time:?}"
            );
            if has_new_answers {
                let time_ms = self.get_clock().get_time_ms();
                (options.progress)(&Progress::Load {
                    time_ms,
                    answered_count,
                    trade_count,
                    max_ack_ms,
                });
            }
            if let Some(limit) =
                options.max_ack_latency.filter(|limit| limit.as_millis() < max_ack_ms.into())
            {
                return Err(Overloaded(limit).into());
            }
        }
    }

    /// Waits until every member has booked `batch_id`, which has settled or is about to.
    pub async fn wait_for_batch(&self, batch_id: BatchId) -> Result<()> {
        let timeout = self.plan.compute_stall_timeout();
        let waits = self.members.iter().map(|member| async move {
            let wait = tokio::time::timeout(
                timeout,
                member.call_node(async |node| node.wait_for_batch(batch_id).await),
            );
            let describe =
                || format!("member {} did not book batch {batch_id} within {timeout:?}", member.id);
            anyhow::Ok(wait.await.with_context(describe)??)
        });
        try_join_all(waits).await.map(drop)
    }

    /// Waits for the end of a generated workload, after this group's own trades, and returns its
    /// last batch: the first that leaves nothing that can settle, or else the last of the drain.
    ///
    /// Groups on other machines decide from the same counts, so each covers every batch that has a
    /// new trade, without any message between them.
    pub async fn wait_for_workload_end(&self, client: &Client) -> Result<BatchId> {
        let uncured_count = self.plan.get_workload().map_or(0, Workload::count_uncured_trades);
        let trade_count = self.plan.count_trades() - uncured_count;
        let drain_batches = self.plan.scenario.settings.drain_batches;
        let mut last_batch = self.plan.compute_last_batch();
        let mut accepted_count = 0;
        loop {
            let status = client.get_status().await?;
            let settled_batch = status.pipeline.last_settled;
            // Late trades extend the run, but a member that never submits does not.
            if status.accepted_trade_count > accepted_count {
                accepted_count = status.accepted_trade_count;
                last_batch = last_batch.max(BatchId(settled_batch.0 + drain_batches));
            }
            if status.settled_trade_count >= trade_count || settled_batch >= last_batch {
                self.wait_for_batch(settled_batch).await?;
                return Ok(settled_batch);
            }
            self.wait_for_batch(settled_batch.next()).await?;
        }
    }

    /// Returns each member's summary, and its answers if it kept them.
    pub async fn summarise_members(&self) -> Result<Vec<(MemberSummary, Vec<TradeAck>)>> {
        let permits = tokio::sync::Semaphore::new(MAX_CONCURRENT_REQUESTS);
        let (origin_ms, period) =
            (self.get_clock().get_start_time_ms(), self.plan.compute_load_period_ms());
        let usage =
            self.usage.lock().measure_period(origin_ms + period.start..origin_ms + period.end);
        let summarise = async |member: &Arc<Member>| {
            let _permit = permits.acquire().await?;
            let mut summary = member.summarise().await;
            if let Ok((summary, _)) = &mut summary {
                summary.timings.process_usage = usage.map(|usage| (self.members[0].id, usage));
            }
            summary.with_context(|| format!("member {} cannot summarise its record", member.id))
        };
        try_join_all(self.members.iter().map(summarise)).await
    }

    pub async fn shut_down(&self) {
        let nodes = self.members.iter().filter_map(|member| Some(member.replace_node(None)?.node));
        join_all(join_all(nodes).await.iter().flatten().map(|node| node.shut_down())).await;
    }
}
