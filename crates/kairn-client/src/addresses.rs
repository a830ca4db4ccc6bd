//! Chooses between a replica's address in the network file and its address in the ledger.
//!
//! Either can be stale: the file's after a move, and the ledger's after a restore on other machines.

use std::time::Duration;

use futures::future::join_all;
use kairn_protocol::{Answer, HistoryEpochId, Query, ReplicaInfo};
use tokio::time::Instant;

use crate::{
    query::fetch_answer,
    server::{Server, ServerId},
    server_set::ServerSet,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time between two probes of an address that stays in use if neither answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

impl ServerSet {
    /// Adopts the replicas that `source` has `listed`. One that serves at the file's address keeps it.
    pub async fn adopt_replicas(&self, source: &Server, listed: &[ReplicaInfo]) {
        let is_stale = listed.iter().any(|it| {
            ServerId::Replica(it.id) == source.id && !["", &source.address].contains(&&*it.address)
        });
        let searches = listed.iter().map(|it| self.locate_replica(source, it, is_stale));
        *self.listed_replicas.lock() = listed.to_vec();
        self.update_replicas(&join_all(searches).await);
    }

    /// Moves to the ledger's address of `failed`, if the replica answers there in the known history epoch.
    /// Without this, a client would lose replicas that all move after it has kept the file's addresses.
    pub async fn follow_replica(&self, failed: &Server) {
        let listed = self
            .listed_replicas
            .lock()
            .iter()
            .find(|it| {
                (ServerId::Replica(it.id), it.key) == (failed.id, failed.key)
                    && !["", &failed.address].contains(&&*it.address)
            })
            .cloned();
        let epoch = *self.history_epoch.lock();
        let Some(listed) = listed.filter(|_| epoch.is_some()) else { return };
        let other = Server::new(failed.id, failed.key, &listed.address, self.client_key);
        if self.fetch_history_epoch(&other).await == epoch {
            let mut replicas = self.list_replicas();
            replicas
                .iter_mut()
                .filter(|it| it.id == listed.id)
                .for_each(|it| it.clone_from(&listed));
            self.update_replicas(&replicas);
        }
    }

    /// `is_stale` says that the ledger has another address for `source` than the one that answered.
    async fn locate_replica(
        &self,
        source: &Server,
        listed: &ReplicaInfo,
        is_stale: bool,
    ) -> ReplicaInfo {
        let identity = (ServerId::Replica(listed.id), listed.key);
        let configured = self.configured.iter().find(|it| {
            (it.id, it.key) == identity && !["", &it.address].contains(&&*listed.address)
        });
        match configured {
            Some(configured)
                if self.prefers_configured(source, configured, listed, is_stale).await =>
            {
                ReplicaInfo { address: configured.address.clone(), ..listed.clone() }
            }
            _ => listed.clone(),
        }
    }

    async fn prefers_configured(
        &self,
        source: &Server,
        configured: &Server,
        listed: &ReplicaInfo,
        is_stale: bool,
    ) -> bool {
        if (source.id, &source.address) == (configured.id, &configured.address) {
            return true;
        }
        let Ok(current) = self.get_replica(listed.id) else { return false };
        let is_in_use = current.address == configured.address;
        // A probe can take its timeout, so the client goes back only from an address that fails.
        let may_return =
            current.get_preference().is_faulty() && !configured.get_preference().is_faulty();
        if !is_in_use && !may_return {
            return false;
        }
        if is_in_use && is_stale && !self.start_probe(listed) {
            return true;
        }
        if fetch_answer(self, configured, &Query::Identity, PROBE_TIMEOUT).await.is_ok() {
            self.unanswered_probes.lock().remove(&listed.id);
            return true;
        }
        self.record_unavailable(configured);
        // The ledger of a restored copy lists the addresses of the network that it was copied from.
        let other = Server::new(configured.id, listed.key, &listed.address, self.client_key);
        match self.fetch_history_epoch(&other).await {
            Some(epoch) => self.fetch_history_epoch(source).await != Some(epoch),
            None => is_in_use && is_stale,
        }
    }

    /// Returns false if a recent probe for the same address in the ledger has had no answer.
    fn start_probe(&self, listed: &ReplicaInfo) -> bool {
        let mut probes = self.unanswered_probes.lock();
        let is_recent = probes.get(&listed.id).is_some_and(|(address, start)| {
            *address == listed.address && start.elapsed() < PROBE_INTERVAL
        });
        if !is_recent {
            probes.insert(listed.id, (listed.address.clone(), Instant::now()));
        }
        !is_recent
    }

    async fn fetch_history_epoch(&self, replica: &Server) -> Option<HistoryEpochId> {
        let query = Query::Network { is_linearizable: false };
        match fetch_answer(self, replica, &query, PROBE_TIMEOUT).await {
            Ok(Answer::Network(view)) => view.epochs.last().map(|epoch| epoch.id),
            _ => None,
        }
    }
}
