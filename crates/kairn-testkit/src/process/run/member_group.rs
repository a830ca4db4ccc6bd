//! The simulated members of one process.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use kairn_client::Client;
use kairn_protocol::{BatchId, TradeAck};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::process::{
    Progress, ProgressSink, RunPlan,
    check::MemberSummary,
    clock::RunClock,
    member::{AckRecord, LoadCounters, SimulatedMember, play_trades},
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
    pub members: Vec<Arc<SimulatedMember>>,
    plan: Arc<RunPlan>,
    counters: Arc<LoadCounters>,
    request_permits: Arc<Semaphore>,
}

/// Runs each future as a task of its own, and returns their values in order, or the first error.
async fn run_tasks<T: Send + 'static>(
    futures: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let tasks = futures.map(|future| AbortOnDropHandle::new(tokio::spawn(future)));
    let mut results: FuturesUnordered<_> =
        tasks.enumerate().map(|(index, task)| async move { (index, task.await) }).collect();
    let mut values = Vec::new();
    while let Some((index, result)) = results.next().await {
        values.push((index, result??));
    }
    values.sort_by_key(|(index, _)| *index);
    Ok(values.into_iter().map(|(_, value)| value).collect())
}

impl MemberGroup {
    /// Starts each node, and returns once each has signed its submission agreements.
    pub async fn start(members: Vec<SimulatedMember>, plan: Arc<RunPlan>) -> Result<Self> {
        let group = Self {
            members: members.into_iter().map(Arc::new).collect(),
            plan,
            counters: Arc::default(),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
        };
        run_tasks(group.members.iter().cloned().map(|member| {
            let (agreements, permits) =
                (group.plan.scenario.build_agreements(member.id), group.request_permits.clone());
            async move {
                let permit = permits.acquire().await?;
                member.start_node().await?;
                let result = member.execute_command(&agreements, "agreements").await;
                result
                    .with_context(|| format!("member {} cannot sign its agreements", member.id))?;
                drop(permit);
                member.wait_for_first_command().await
            }
        }))
        .await?;
        Ok(group)
    }

    /// Returns each member's record once all its trades have answers.
    pub async fn play_trades(
        &self,
        clock: RunClock,
        create_record: impl Fn() -> AckRecord,
    ) -> Result<Vec<AckRecord>> {
        self.members.iter().for_each(|member| member.set_clock(clock));
        run_tasks(self.members.iter().cloned().map(|member| {
            let (counters, record) = (Arc::clone(&self.counters), create_record());
            async move { play_trades(&member, clock, &counters, record).await }
        }))
        .await
    }

    /// Reports the load's progress. Returns only if a node fails, on a stall, or with [`Overloaded`].
    pub async fn supervise_members(
        &self,
        clock: RunClock,
        max_ack_latency: Option<Duration>,
        progress: &ProgressSink,
    ) -> Result<Infallible> {
        let mut failures: FuturesUnordered<_> =
            self.members.iter().map(|member| member.wait_for_failure()).collect();
        let has_all_members = self.members.len() == self.plan.scenario.members.len();
        let trade_count = has_all_members.then(|| self.plan.count_trades());
        let mut reported_count = 0;
        let mut stall_time = Duration::ZERO;
        loop {
            tokio::select! {
                Some(error) = failures.next() => return Err(error),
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
                progress(&Progress::Load {
                    time_ms: clock.get_time_ms(),
                    answered_count,
                    trade_count,
                    max_ack_ms,
                });
            }
            if let Some(limit) =
                max_ack_latency.filter(|limit| limit.as_millis() < max_ack_ms.into())
            {
                return Err(Overloaded(limit).into());
            }
        }
    }

    /// Waits until every member has booked `batch_id`, which has settled or is about to.
    pub async fn wait_for_batch(&self, batch_id: BatchId) -> Result<()> {
        let timeout = self.plan.compute_stall_timeout();
        let waits = self.members.iter().map(|member| async move {
            let wait = tokio::time::timeout(timeout, member.wait_for_batch(batch_id));
            let describe =
                || format!("member {} did not book batch {batch_id} within {timeout:?}", member.id);
            wait.await.with_context(describe)?
        });
        try_join_all(waits).await.map(drop)
    }

    /// Waits for the end of a generated workload, after this group's own trades, and returns its
    /// last batch: the first that leaves nothing unsettled, or else the last of the drain.
    ///
    /// Groups on other machines decide from the same counts, so each covers every batch that has a
    /// new trade, without any message between them.
    pub async fn wait_for_workload_end(&self, client: &Client) -> Result<BatchId> {
        let trade_count = self.plan.count_trades();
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

    /// Returns each member's summary, and its answers if `records` kept them.
    pub async fn summarise_members(
        &self,
        records: Vec<AckRecord>,
    ) -> Result<Vec<(MemberSummary, Vec<TradeAck>)>> {
        run_tasks(self.members.iter().cloned().zip(records).map(|(member, record)| {
            let permits = Arc::clone(&self.request_permits);
            async move {
                let _permit = permits.acquire().await?;
                let summary = member.summarise(record).await;
                summary.with_context(|| format!("member {} cannot summarise its record", member.id))
            }
        }))
        .await
    }

    pub async fn shut_down(&self) {
        futures::future::join_all(self.members.iter().map(|member| member.shut_down_node())).await;
    }
}
