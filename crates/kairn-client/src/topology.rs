//! Keeps the lists of replicas and gateways current, so that a client outlives its network file.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kairn_protocol::{Answer, Query};
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::{
    Client,
    query::send_query,
    server::{Server, add_jitter},
    server_set::ServerSet,
};

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(29);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    /// Makes the client, which must be a member's, send its commands through the directory's gateways
    /// whenever one works. It makes one attempt to list them, and continues in the background.
    pub async fn enable_gateways(&self) {
        self.shared.servers.topology.uses_gateways.store(true, Relaxed);
        self.shared.servers.refresh_topology().await;
    }
}

impl ServerSet {
    /// Takes what any answer of the replica `source` says about the network.
    pub async fn observe_answer(&self, source: &Server, answer: &Answer) {
        match answer {
            Answer::Directory(view) => {
                self.adopt_replicas(source, &view.replicas).await;
                self.topology.batch_interval_ms.store(view.parameters.batch_interval_ms, Relaxed);
            }
            Answer::Gateways(views) if self.topology.uses_gateways.load(Relaxed) => {
                self.update_gateways(views);
            }
            Answer::Network(view) => {
                view.epochs.iter().for_each(|epoch| self.keyring.observe_history_epoch(epoch.id));
                *self.history_epoch.lock() = view.epochs.last().map(|epoch| epoch.id);
            }
            _ => {}
        }
    }

    async fn query_topology(&self, replica: &Server) -> Result<(), Status> {
        let query = Query::Directory { first_member: u32::MAX, first_instrument: u32::MAX };
        send_query(self, replica, &query, QUERY_TIMEOUT).await?;
        if !self.topology.uses_gateways.load(Relaxed) {
            return Ok(());
        }
        send_query(self, replica, &Query::Gateways, QUERY_TIMEOUT).await.map(drop)
    }

    /// Returns whether the replica answered.
    async fn refresh_topology(&self) -> bool {
        let replica = self.wait_for_replica(None).await;
        let result = self.query_topology(&replica).await;
        if result.is_err() {
            self.record_unavailable(&replica);
            self.follow_replica(&replica).await;
        }
        result.is_ok()
    }

    pub async fn poll_topology(self: Arc<Self>) {
        let mut delay = MIN_POLL_INTERVAL;
        loop {
            sleep(add_jitter(delay, &self.environment)).await;
            if self.refresh_topology().await {
                delay = MIN_POLL_INTERVAL;
                let interval = add_jitter(POLL_INTERVAL, &self.environment);
                let _ = timeout(interval, self.topology.refresh_requested.notified()).await;
            } else {
                delay = (delay * 2).min(POLL_INTERVAL);
            }
        }
    }
}
