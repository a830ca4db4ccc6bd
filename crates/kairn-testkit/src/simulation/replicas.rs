//! The replicas' machines: their service manager, and which faults currently affect each.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use kairn_client::Client;
use kairn_protocol::{BatchId, ReplicaId, ReplicaRole, ReplicaStatus};
use kairn_replica::{Faults, ReplicaError, testing::get_replica_host};

use crate::simulation::{
    failure::{Verdict, require},
    logging::run_on_host,
    settings::randomize_tuning,
    world::{Timing, World, sleep_ms, wait_until},
};

const RESTART_INTERVAL_MS: u64 = 40;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Replica {
    /// An auditor's client that asks only this replica. No fault affects its links.
    probe: Client,
    pub timing: Timing,
    /// The number of faults that keep the process stopped.
    pub stop_count: u32,
    /// Set while a fault owns the machine's disk and control file. It tells which failures of the
    /// process that fault explains.
    pub claim: Option<fn(&ReplicaError) -> bool>,
    /// The replica may have lost data or computed a wrong result, and is not yet repaired.
    pub is_damaged: bool,
}

impl World {
    /// Configures the machine of `id`, which [`Self::supervise_replicas`] then starts.
    pub fn register_replica(&self, id: ReplicaId) {
        let timing = Timing::default();
        let probe = self.create_client("probe", "auditor").with_replica(id);
        let (wall_clock, thread_delay) =
            (self.create_wall_clock(&timing), self.create_thread_delay(&timing));
        let cluster = &mut *self.cluster.borrow_mut();
        cluster.set_faults(id, &Faults::default());
        let machine = cluster.get_machine(id);
        (machine.wall_clock, machine.thread_delay) = (wall_clock, Some(thread_delay));
        randomize_tuning(&self.random, &mut machine.config);
        let replica = Replica {
            probe: probe.with_timeout(PROBE_TIMEOUT),
            timing,
            stop_count: 0,
            claim: None,
            is_damaged: false,
        };
        self.replicas.borrow_mut().insert(id, replica);
    }

    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        self.replicas.borrow().keys().copied().collect()
    }

    /// Does nothing if replica `id` has been removed.
    pub fn update_replica(&self, id: ReplicaId, update: impl FnOnce(&mut Replica)) {
        self.replicas.borrow_mut().get_mut(&id).map(update);
    }

    /// Returns `None` if replica `id` has been removed.
    pub fn get_probe(&self, id: ReplicaId) -> Option<Client> {
        self.replicas.borrow().get(&id).map(|replica| replica.probe.clone())
    }

    pub async fn get_status(&self, id: ReplicaId) -> Option<ReplicaStatus> {
        let status = self.get_probe(id)?.get_status().await;
        status.inspect_err(|error| tracing::debug!(%id, %error, "no status")).ok()
    }

    pub async fn list_statuses(&self) -> Vec<ReplicaStatus> {
        let statuses = self.list_replicas().into_iter().map(|id| self.get_status(id));
        join_all(statuses).await.into_iter().flatten().collect()
    }

    /// Returns all replicas in random order, half of the time with the leader first.
    pub async fn shuffle_replicas(&self) -> Vec<ReplicaId> {
        let leader = if self.random.draw_bool(0.5) { self.find_leader().await } else { None };
        let mut ids = self.random.shuffle_items(self.list_replicas());
        ids.sort_by_key(|id| Some(*id) != leader);
        ids
    }

    pub async fn find_leader(&self) -> Option<ReplicaId> {
        let statuses = self.list_statuses().await.into_iter();
        let leaders = statuses.filter(|status| status.role == ReplicaRole::Leader);
        leaders.max_by_key(|status| status.term).map(|status| status.replica)
    }

    /// Waits until replica `id` serves, has settled a batch that closed after this call, and can
    /// read its whole history. Reading a corrupt chunk is also what starts its repair.
    pub async fn wait_until_repaired(&self, id: ReplicaId) {
        let get_pipeline = async || {
            self.get_status(id)
                .await
                .filter(|status| status.is_serving)
                .map(|status| status.pipeline)
        };
        let last_batch = wait_until(get_pipeline).await.last_closed.next();
        wait_until(async || get_pipeline().await.filter(|state| state.last_settled >= last_batch))
            .await;
        for batch_id in (1..=last_batch.0).map(BatchId) {
            tracing::debug!("reading the history of batch {batch_id} from replica {id}");
            wait_until(async || self.get_probe(id)?.read_history(batch_id).await.ok()?).await;
        }
    }

    /// Starts every replica that no fault keeps stopped, as a service manager would.
    pub async fn supervise_replicas(&self) -> Verdict {
        loop {
            for id in self.list_replicas() {
                self.collect_failure(id)?;
                if self.replicas.borrow()[&id].stop_count == 0 {
                    let start_replica = || self.cluster.borrow_mut().start_replica(id);
                    run_on_host(&get_replica_host(id), start_replica);
                }
            }
            sleep_ms(RESTART_INTERVAL_MS).await;
        }
    }

    /// Returns whether replica `id` has stopped by itself. It fails unless a fault explains that.
    pub fn collect_failure(&self, id: ReplicaId) -> Verdict<bool> {
        let cluster = &mut *self.cluster.borrow_mut();
        // The task has ended, so its result is ready.
        let failure = tokio::task::unconstrained(cluster.take_failure(id)).now_or_never();
        let Some(error) = failure.flatten() else { return Ok(false) };
        let name = match error {
            ReplicaError::Diverged(_) => "replica.diverged",
            ReplicaError::InjectedCrash => "replica.crashed_at_freeze",
            _ => "replica.stopped_by_disk",
        };
        self.trace_event(name, format_args!("{id}: {error}"));
        let claim = self.replicas.borrow().get(&id).and_then(|replica| replica.claim);
        let is_expected = claim.is_some_and(|is_explained| is_explained(&error));
        require!(ReplicaStopped, is_expected, "replica {id}: {error}");
        Ok(true)
    }
}
