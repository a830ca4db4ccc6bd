//! Detects that the server of a member's stream withholds or delays a funding call.

use std::time::Duration;

use kairn_protocol::{BatchId, ReplicaId};
use tokio::time::{Instant, sleep, sleep_until};

use crate::EventStream;

/// The time after a batch's close at which a replica is first asked for it.
/// Later checks are a quarter of the lateness apart, so a late batch is found within its funding timeout.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The longest time that a call may take to arrive once a replica has it.
const MAX_DELIVERY_TIME: Duration = Duration::from_millis(500);
/// The answer waits for the replica's netting.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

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
        let (client, source) = (self.client.clone(), self.last_replica);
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
            let mut due_time = compute_due_time(expected_ms, interval_ms);
            sleep_until(due_time + FIRST_CHECK_DELAY).await;
            loop {
                let replicas = servers.rank_replicas().into_iter();
                let mut replicas = replicas.filter_map(|it| Some((it.id.to_replica()?, it)));
                if let Some((id, replica)) = replicas.find(|(id, _)| Some(*id) != source) {
                    let client = client.with_replica(id).with_timeout(QUERY_TIMEOUT);
                    match client.get_batch(batch_id.next()).await {
                        Ok(Some(_)) => {
                            sleep(due_time.elapsed().min(MAX_DELIVERY_TIME)).await;
                            return id;
                        }
                        Ok(None) => {
                            if let Ok(status) = client.get_status().await
                                && let scheduled_ms =
                                    status.pipeline.next_close_ms.unwrap_or(u64::MAX)
                                && scheduled_ms > expected_ms.max(servers.environment.get_time_ms())
                            {
                                due_time = compute_due_time(scheduled_ms, interval_ms / 2);
                                sleep_until(due_time).await;
                            }
                        }
                        Err(_) => servers.record_unavailable(&replica),
                    }
                }
                sleep((due_time.elapsed() / 4).clamp(FIRST_CHECK_DELAY, MAX_CHECK_INTERVAL)).await;
            }
        }
    }
}
