//! Detects that the server of a member's stream withholds or delays a funding call.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use kairn_protocol::{BatchId, ReplicaId, ReplicaStatus};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{Client, EventStream};

/// The time after a batch's close at which a replica is first asked for it.
/// Later checks are a quarter of the lateness apart, so a late batch is found within its funding timeout.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The longest time that a call may take to arrive once a replica has it.
const MAX_DELIVERY_TIME: Duration = Duration::from_millis(500);
/// The answer waits for the replica's netting.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the schedule is read before a close, which the operator can move forward.
const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(700);
/// The time after which a further replica is asked for its status.
const PROBE_DELAY: Duration = Duration::from_millis(150);

/// Returns the first replica other than `source` that tells its status. A silent one would use up the
/// funding timeout, so the next is asked after a short delay.
async fn probe_replicas(
    client: &Client,
    source: Option<ReplicaId>,
) -> Option<(ReplicaId, ReplicaStatus)> {
    let replicas = client.shared.servers.rank_replicas().into_iter();
    let ids = replicas.filter_map(|it| it.id.to_replica()).filter(|id| Some(*id) != source);
    let probes = FuturesUnordered::from_iter(ids.zip(0..).map(|(id, index)| async move {
        sleep(PROBE_DELAY * index).await;
        let status = client.with_replica(id).get_status().await.ok()?;
        status.is_serving.then_some((id, status))
    }));
    probes.filter_map(std::future::ready).next().await
}

/// Waits until `due_time`, or an earlier close of the batch after `batch_id`, and returns that time.
async fn wait_for_close(
    client: &Client,
    source: Option<ReplicaId>,
    batch_id: BatchId,
    mut due_time: Instant,
) -> Instant {
    while Instant::now() + SCHEDULE_POLL_INTERVAL < due_time {
        sleep(SCHEDULE_POLL_INTERVAL).await;
        let probe = timeout_at(due_time, probe_replicas(client, source)).await;
        let Ok(Some((_, ReplicaStatus { pipeline, .. }))) = probe else { continue };
        if pipeline.last_frozen > batch_id {
            return Instant::now();
        } else if let Some(close_ms) = pipeline.next_close_ms
            && let Some(remaining_ms) =
                close_ms.checked_sub(client.shared.servers.environment.get_time_ms())
        {
            let remaining = due_time.duration_since(Instant::now());
            due_time = Instant::now() + remaining.min(Duration::from_millis(remaining_ms));
        }
    }
    sleep_until(due_time).await;
    due_time
}

impl EventStream {
    /// Returns a future that completes if another replica has the funding call after that of `batch_id`,
    /// which closed at `close_time_ms`, and the stream has had the time to deliver it. The caller drops
    /// the future when that call arrives, or else passes its result to [`Self::move_to_replica`].
    ///
    /// If `close_time_ms` is `None`, or the operator has postponed the close, it follows a replica's schedule.
    pub fn watch_next_call(
        &self,
        batch_id: BatchId,
        close_time_ms: Option<u64>,
    ) -> impl Future<Output = ReplicaId> + Send + use<> {
        let (client, source) = (self.client.with_timeout(QUERY_TIMEOUT), self.last_replica);
        async move {
            let servers = &client.shared.servers;
            let interval_ms = servers.topology.batch_interval_ms();
            // `max_delay_ms` keeps a wrong clock, or a schedule that changes, from postponing the check.
            let compute_due_time = |time_ms: u64, max_delay_ms| {
                let remaining_ms = time_ms.saturating_sub(servers.environment.get_time_ms());
                Instant::now() + Duration::from_millis(remaining_ms.min(max_delay_ms))
            };
            let expected_ms =
                close_time_ms.map_or(0, |time_ms| time_ms.saturating_add(interval_ms));
            let due_time = compute_due_time(expected_ms, interval_ms);
            let mut due_time = wait_for_close(&client, source, batch_id, due_time).await;
            sleep_until(due_time + FIRST_CHECK_DELAY).await;
            loop {
                if let Some((id, status)) = probe_replicas(&client, source).await {
                    let scheduled_ms = status.pipeline.next_close_ms.unwrap_or(u64::MAX);
                    match client.with_replica(id).get_batch(batch_id.next()).await {
                        Ok(Some(_)) => {
                            sleep(due_time.elapsed().min(MAX_DELIVERY_TIME)).await;
                            // The answer must not go to a replica that is silent too.
                            let better = servers.rank_replicas().into_iter();
                            let better = better.take_while(|it| it.id.to_replica() != Some(id));
                            better.for_each(|replica| replica.record_slow_reply());
                            return id;
                        }
                        Ok(None)
                            if scheduled_ms
                                > expected_ms.max(servers.environment.get_time_ms()) =>
                        {
                            let scheduled_time = compute_due_time(scheduled_ms, interval_ms / 2);
                            due_time =
                                wait_for_close(&client, source, batch_id, scheduled_time).await;
                        }
                        Ok(None) => {}
                        Err(_) => {
                            _ = servers.get_replica(id).map(|it| servers.record_unavailable(&it))
                        }
                    }
                }
                sleep((due_time.elapsed() / 4).clamp(FIRST_CHECK_DELAY, MAX_CHECK_INTERVAL)).await;
            }
        }
    }
}
