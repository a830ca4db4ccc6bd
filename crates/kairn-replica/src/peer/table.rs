//! Which replicas exist, where they listen, and the connections to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future, stream::FuturesUnordered};
use kairn_api::{Channel, Connector, NetworkConfig};
use kairn_consensus::{PeerEndpoint, Peers};
use kairn_ledger::Directory;
use kairn_protocol::{
    HistoryEpochId, PublicKey, ReplicaId, ReplicaInfo, ReplicaRole, decode, encode,
};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tonic::Status;

use super::{
    MAX_MESSAGE_BYTES, PeerHealth, PeerRequest,
    proto::{Encoded, peer_client::PeerClient},
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for an address that only the network file lists.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

/// A channel, and the address to which it connects.
type Connection = (String, Channel);

fn create_client(channel: Channel) -> PeerClient<Channel> {
    PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

fn has_rejoined(health: &PeerHealth) -> bool {
    health.status.role != ReplicaRole::Rejoining
}

/// Returns whether the process waits on a disk that has a vote, but none in `epoch` or later.
fn has_missed_epoch(health: &PeerHealth, epoch: HistoryEpochId) -> bool {
    !has_rejoined(health) && health.status.term > 0 && health.get_epoch() < epoch
}

/// The processes for which a search leaves the address in use.
#[derive(Clone, Copy)]
enum Search {
    /// Any, but the address of the network file is not left for one that has missed this history epoch. After a
    /// restore on other machines, that is the old machine, and its generation would stop the restored process.
    AnyInEpoch(HistoryEpochId),
    /// One that has rejoined, or a rejoining one at [`Entry::rejoined_address`].
    Rejoined,
    /// One that has rejoined, or a rejoining one at the address of the network file.
    RejoinedOrConfigured,
}

pub(crate) struct PeerTable {
    own_id: ReplicaId,
    connector: Arc<dyn Connector>,
    /// The replicas of the network file.
    configured: Vec<ReplicaInfo>,
    state: RwLock<State>,
    /// Files have their own connection to each peer, so that they never delay an attestation.
    channels: Mutex<BTreeMap<(ReplicaId, bool), Connection>>,
    health: Mutex<Vec<PeerHealth>>,
}

/// Where a replica's key comes from. Of two ids with one key, the later variant's is the newer,
/// because the ledger accepts a key again only after it has removed the first id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeySource {
    Ledger,
    NetworkFile,
    /// The ledger of a peer, which may be ahead of this replica's.
    Peer,
}

struct Entry {
    key: PublicKey,
    source: KeySource,
    /// The address in use.
    address: String,
    /// The ledger's address, or else the first one known.
    registered_address: String,
    /// Where the replica last answered as one that has rejoined, unless the ledger has moved it since.
    /// While it restarts there, a search may change to its old machine.
    rejoined_address: Option<String>,
}

impl Entry {
    fn new(replica: &ReplicaInfo, source: KeySource) -> Self {
        let (key, address) = (replica.key, replica.address.clone());
        Self { key, source, registered_address: address.clone(), address, rejoined_address: None }
    }
}

#[derive(Default)]
struct State {
    replicas: BTreeMap<ReplicaId, Entry>,
    directory: Option<Arc<Directory>>,
    /// Whether `directory` is known to be up to date, so that a replica outside it is none.
    is_directory_current: bool,
    voters: BTreeSet<ReplicaId>,
    lost: Vec<u64>,
    blocked: Vec<u64>,
}

impl State {
    /// A removed replica stays reachable until Raft no longer counts its vote.
    fn is_removed(&self, id: ReplicaId) -> bool {
        let is_absent = |directory: &Arc<Directory>| {
            directory.is_replica_removed(id)
                || (self.is_directory_current && !directory.has_replica(id))
        };
        !self.voters.contains(&id) && self.directory.as_ref().is_some_and(is_absent)
    }

    /// Returns the newest id that has `key`, and has not been removed.
    fn find_replica(&self, key: &PublicKey) -> Option<ReplicaId> {
        let entries =
            self.replicas.iter().filter(|(id, it)| it.key == *key && !self.is_removed(**id));
        entries.max_by_key(|(id, entry)| (entry.source, **id)).map(|(id, _)| *id)
    }

    fn is_revoked(&self, id: ReplicaId) -> bool {
        self.replicas.get(&id).is_none_or(|entry| self.find_replica(&entry.key) != Some(id))
    }

    fn is_blocked(&self, id: ReplicaId) -> bool {
        self.blocked.contains(&id.0) || self.lost.contains(&id.0)
    }

    fn find_reachable_entry(&self, id: ReplicaId) -> Option<&Entry> {
        self.replicas.get(&id).filter(|_| !self.is_revoked(id) && !self.is_blocked(id))
    }
}

impl PeerTable {
    pub fn new(
        own_id: ReplicaId,
        network: &NetworkConfig,
        lost_replicas: &[u64],
        connector: Arc<dyn Connector>,
    ) -> Self {
        let entries =
            network.replicas.iter().map(|it| (it.id, Entry::new(it, KeySource::NetworkFile)));
        let state =
            State { replicas: entries.collect(), lost: lost_replicas.into(), ..State::default() };
        Self {
            own_id,
            connector,
            configured: network.replicas.clone(),
            state: RwLock::new(state),
            channels: Mutex::default(),
            health: Mutex::default(),
        }
    }

    pub fn update_directory(&self, directory: &Arc<Directory>) {
        let mut state = self.state.write();
        // A replayed address may be that of a moved replica's old machine, so `locate_replica` decides.
        let is_replay = state.directory.is_some() && !state.is_directory_current;
        for replica in directory.list_replicas() {
            let has_same_key = |entry: &&mut Entry| entry.key == replica.key;
            if let Some(entry) = state.replicas.get_mut(&replica.id).filter(has_same_key) {
                entry.source = KeySource::Ledger;
                if !["", &entry.registered_address].contains(&&*replica.address) {
                    entry.registered_address.clone_from(&replica.address);
                    entry.rejoined_address = None;
                    if !is_replay {
                        entry.address = replica.address;
                    }
                }
            } else if !replica.address.is_empty() {
                state.replicas.insert(replica.id, Entry::new(&replica, KeySource::Ledger));
            }
        }
        state.directory = Some(directory.clone());
    }

    /// While the directory is current, only its replicas count, and the peers' are forgotten.
    pub fn set_directory_current(&self, is_current: bool) {
        let mut state = self.state.write();
        state.is_directory_current = is_current;
        state.replicas.retain(|_, entry| !is_current || entry.source != KeySource::Peer);
    }

    /// Returns whether `key` is that of a replica or of any principal of the ledger.
    pub fn is_registered(&self, key: &PublicKey) -> bool {
        let directory = self.state.read().directory.clone();
        directory.is_some_and(|directory| directory.find_principal(key).is_some())
            || self.authorize_caller(key).is_some()
    }

    pub fn set_voters(&self, voters: BTreeSet<ReplicaId>) {
        self.state.write().voters = voters;
    }

    /// Returns the voters as of the last applied entry.
    pub fn get_voters(&self) -> BTreeSet<ReplicaId> {
        self.state.read().voters.clone()
    }

    pub fn set_blocked(&self, blocked: &[u64]) {
        blocked.clone_into(&mut self.state.write().blocked);
    }

    /// Keeps the latest answers of the reachable peers. Unless the directory is current, it learns of
    /// new replicas from the peers that have not missed the beginning of `epoch`.
    pub fn record_health(&self, reports: Vec<PeerHealth>, epoch: HistoryEpochId) {
        let mut state = self.state.write();
        for report in reports.iter().filter(|report| has_rejoined(report)) {
            if let Some(entry) = state.replicas.get_mut(&report.status.replica) {
                entry.rejoined_address = Some(entry.address.clone());
            }
        }
        if !state.is_directory_current {
            let sources = reports.iter().filter(|report| report.get_epoch() >= epoch);
            for replica in sources.flat_map(|it| &it.replicas).filter(|it| !it.address.is_empty()) {
                state
                    .replicas
                    .entry(replica.id)
                    .or_insert_with(|| Entry::new(replica, KeySource::Peer));
            }
        }
        drop(state);
        *self.health.lock() = reports;
    }

    /// Returns the addresses that are not in use at which replica `id` may listen. Until the
    /// directory is current, the network file or a peer may have a newer one.
    fn list_other_endpoints(&self, id: ReplicaId) -> Vec<PeerEndpoint> {
        let (reports, state) = (self.list_health(), self.state.read());
        let Some(entry) = state.find_reachable_entry(id) else { return Vec::new() };
        let listed = self.configured.iter().chain(reports.iter().flat_map(|it| &it.replicas));
        let listed = listed.filter(|it| it.id == id && !state.is_directory_current);
        let mut addresses: BTreeSet<_> = listed.map(|replica| &replica.address).collect();
        addresses.insert(&entry.registered_address);
        addresses.retain(|address| !address.is_empty() && **address != entry.address);
        addresses
            .into_iter()
            .map(|it| PeerEndpoint { address: it.clone(), key: entry.key })
            .collect()
    }

    /// Changes to another address of each peer if a process that has rejoined answers there. The old
    /// machine of a moved replica may answer too, and consensus would take it for the replica.
    pub async fn locate_rejoined_peers(&self) {
        let searches =
            self.list_peers().into_iter().map(|id| self.locate_replica(id, Search::Rejoined));
        tokio::time::timeout(SEARCH_TIMEOUT, future::join_all(searches)).await.ok();
    }

    /// Looks at the other addresses of each peer that did not answer the last poll as one that has rejoined.
    /// A rejoining process is left only for one that has rejoined, for the address at which one last had, or
    /// for the current directory's address.
    /// If it `is_blocking` Rejoin, it may be on an old machine that cannot reach this one, so the network
    /// file's address is tried too.
    /// `epoch` is that of the own vote.
    pub async fn locate_missing_peers(
        &self,
        epoch: HistoryEpochId,
        is_blocking: impl Fn(ReplicaId) -> bool,
    ) {
        let (reports, is_current) = (self.list_health(), self.state.read().is_directory_current);
        let searches = self.list_peers().into_iter().filter_map(|id| {
            match reports.iter().find(|report| report.status.replica == id) {
                Some(report) if has_rejoined(report) && !self.has_missed_move(id) => None,
                Some(_) if !is_current && is_blocking(id) => {
                    Some(self.locate_replica(id, Search::RejoinedOrConfigured))
                }
                Some(_) if !is_current => Some(self.locate_replica(id, Search::Rejoined)),
                _ => Some(self.locate_replica(id, Search::AnyInEpoch(epoch))),
            }
        });
        future::join_all(searches).await;
    }

    /// Returns whether the current directory and the network file agree on another address of replica `id`
    /// than the one in use. The file of a restored copy disagrees, so the copy stays among its own replicas.
    fn has_missed_move(&self, id: ReplicaId) -> bool {
        let state = self.state.read();
        let configured = self.configured.iter().find(|replica| replica.id == id);
        state.is_directory_current
            && state.replicas.get(&id).zip(configured).is_some_and(|(entry, configured)| {
                entry.registered_address == configured.address
                    && entry.address != configured.address
            })
    }

    /// Changes to another address of replica `id` if the replica answers there, with a process that
    /// `search` accepts. TLS pins its key.
    async fn locate_replica(&self, id: ReplicaId, search: Search) {
        let is_configured =
            |address: &str| self.configured.iter().any(|it| it.id == id && it.address == address);
        let probe = async |PeerEndpoint { address, key }| {
            let channel = self.connector.create_channel(&address, key);
            let health: PeerHealth = send_request(channel, id, &PeerRequest::Health).await.ok()?;
            let has_rejoined_there = (self.state.read().replicas.get(&id))
                .is_some_and(|entry| entry.rejoined_address.as_ref() == Some(&address));
            let is_accepted = match search {
                Search::AnyInEpoch(epoch) => {
                    !has_missed_epoch(&health, epoch)
                        || !self.get_endpoint(id).is_some_and(|it| is_configured(&it.address))
                }
                Search::Rejoined => has_rejoined(&health) || has_rejoined_there,
                Search::RejoinedOrConfigured => has_rejoined(&health) || is_configured(&address),
            };
            (health.status.replica == id && is_accepted).then_some((address, has_rejoined(&health)))
        };
        let probes: FuturesUnordered<_> =
            self.list_other_endpoints(id).into_iter().map(probe).collect();
        if let Some((address, is_rejoined)) = probes.filter_map(future::ready).next().await
            && (is_rejoined || !self.has_rejoined_since_poll(id).await)
            && self.list_other_endpoints(id).iter().any(|endpoint| endpoint.address == address)
        {
            tracing::info!(replica = %id, address, "the replica answers at another address");
            self.state.write().replicas.entry(id).and_modify(|entry| {
                // Otherwise the next search would undo this one.
                if is_rejoined || matches!(search, Search::RejoinedOrConfigured) {
                    entry.rejoined_address = is_rejoined.then(|| address.clone());
                }
                entry.address = address;
            });
        }
    }

    /// Returns whether replica `id` answered the last poll, and now answers at its proper address as one that has
    /// rejoined. Just after this replica has begun to serve, the last poll still shows its peers as rejoining.
    async fn has_rejoined_since_poll(&self, id: ReplicaId) -> bool {
        if self.list_health().iter().all(|report| report.status.replica != id) {
            return false;
        }
        let poll = tokio::time::timeout(SEARCH_TIMEOUT, self.call(id, &PeerRequest::Health));
        matches!(poll.await, Ok(Ok(health)) if has_rejoined(&health)) && !self.has_missed_move(id)
    }

    pub fn list_health(&self) -> Vec<PeerHealth> {
        self.health.lock().clone()
    }

    /// Returns whether `key` is a replica's, even one that is blocked or removed.
    pub fn has_key(&self, key: &PublicKey) -> bool {
        self.state.read().replicas.values().any(|replica| replica.key == *key)
    }

    /// Returns whether `key` is that of a replica in `lost_replicas`.
    pub fn is_lost(&self, key: &PublicKey) -> bool {
        let state = self.state.read();
        let newest = state.replicas.iter().rfind(|(_, entry)| entry.key == *key);
        newest.is_some_and(|(id, _)| state.lost.contains(&id.0))
    }

    /// Returns the other replicas that have not been removed.
    pub fn list_peers(&self) -> Vec<ReplicaId> {
        let state = self.state.read();
        state
            .replicas
            .keys()
            .copied()
            .filter(|id| *id != self.own_id && !state.is_revoked(*id))
            .collect()
    }

    pub fn get_client(
        &self,
        id: ReplicaId,
        is_for_files: bool,
    ) -> Result<PeerClient<Channel>, Status> {
        self.get_channel(id, is_for_files).map(create_client)
    }

    fn get_channel(&self, id: ReplicaId, is_for_files: bool) -> Result<Channel, Status> {
        let endpoint = self
            .get_endpoint(id)
            .ok_or_else(|| Status::unavailable(format!("replica {id} is not reachable")))?;
        let mut channels = self.channels.lock();
        if let Some((_, channel)) =
            channels.get(&(id, is_for_files)).filter(|(address, _)| *address == endpoint.address)
        {
            return Ok(channel.clone());
        }
        let channel = self.connector.create_channel(&endpoint.address, endpoint.key);
        channels.insert((id, is_for_files), (endpoint.address, channel.clone()));
        Ok(channel)
    }

    /// Sends `request` once. `T` is the type of answer that the request's variant names.
    pub async fn call<T: DeserializeOwned>(
        &self,
        id: ReplicaId,
        request: &PeerRequest,
    ) -> Result<T, Status> {
        let is_for_files =
            matches!(request, PeerRequest::ReadSnapshotFile { .. } | PeerRequest::ReadChunk { .. });
        send_request(self.get_channel(id, is_for_files)?, id, request).await
    }
}

async fn send_request<T: DeserializeOwned>(
    channel: Channel,
    id: ReplicaId,
    request: &PeerRequest,
) -> Result<T, Status> {
    let request = Encoded { postcard: encode(request).into() };
    let start_call = |channel| async move { create_client(channel).call(request).await };
    let response = (channel.call_with_idle_timeout(IDLE_TIMEOUT, start_call).await)
        .ok_or_else(|| Status::deadline_exceeded(format!("replica {id} did not answer")))??;
    decode(&response.into_inner().postcard).map_err(|error| Status::data_loss(error.to_string()))
}

impl Peers for PeerTable {
    fn get_endpoint(&self, id: ReplicaId) -> Option<PeerEndpoint> {
        let state = self.state.read();
        let entry = state.find_reachable_entry(id)?;
        Some(PeerEndpoint { address: entry.address.clone(), key: entry.key })
    }

    fn authorize_caller(&self, key: &PublicKey) -> Option<ReplicaId> {
        let state = self.state.read();
        state.find_replica(key).filter(|id| !state.is_blocked(*id))
    }
}

/// Returns whether a disk is nearly full, and the other replicas that answer are no majority. `is_disk_low`
/// is this replica's state, and `peer_count` includes the peers that have no entry in `reports`.
pub(crate) fn lacks_majority_with_space(
    is_disk_low: bool,
    reports: &[PeerHealth],
    peer_count: usize,
) -> bool {
    let low_count = reports.iter().filter(|it| it.is_disk_low).count() + usize::from(is_disk_low);
    low_count > 0 && 2 * (reports.len() + 1 - low_count) <= peer_count + 1
}

#[cfg(test)]
mod tests {
    use kairn_protocol::Parameters;

    use super::*;
    use crate::testing::{MemoryCluster, derive_key};

    #[tokio::test]
    async fn key_that_was_added_again_has_only_its_newer_id() {
        let mut cluster = MemoryCluster::new(1, 3, Parameters::default());
        let (old_id, new_id) = (ReplicaId(3), ReplicaId(4));
        let replica = ReplicaInfo { id: new_id, ..cluster.config.replicas[2].clone() };
        cluster.config.replicas.push(replica.clone());
        let connector = cluster.create_connector("replica-1", &derive_key("replica-1"));
        let table = PeerTable::new(ReplicaId(1), &cluster.config, &[], connector);
        let admission = kairn_ledger::Admission::new(&cluster.config.genesis).unwrap();
        table.update_directory(admission.directory());
        assert_eq!(table.authorize_caller(&replica.key), Some(new_id));
        assert_eq!(table.get_endpoint(old_id), None);
        table.set_directory_current(true);
        assert_eq!(table.authorize_caller(&replica.key), Some(old_id));
    }

    #[tokio::test(start_paused = true)]
    async fn peer_that_has_rejoined_since_the_last_poll_is_not_left_for_its_old_machine() {
        let (id, epoch, old_address) = (ReplicaId(3), HistoryEpochId(0), "replica-3:7500");
        let [mut cluster, mut old_machines] =
            [1, 2].map(|seed| MemoryCluster::new(seed, 3, Parameters::default()));
        (old_machines.network, old_machines.config) =
            (cluster.network.clone(), cluster.config.clone());
        old_machines.get_machine(id).config.listen_address = old_address.to_owned();
        cluster.start_all();
        old_machines.start_replica(id);
        let connector = cluster.create_connector("replica-1", &derive_key("replica-1"));
        let table = PeerTable::new(ReplicaId(1), &cluster.config, &[], connector);
        table.state.write().replicas.get_mut(&id).unwrap().registered_address = old_address.into();
        table.set_directory_current(true);
        let mut report = loop {
            match table.call(id, &PeerRequest::Health).await {
                Ok(report) if has_rejoined(&report) => break report,
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        };
        report.status.role = ReplicaRole::Rejoining;
        table.record_health(vec![report], epoch);

        table.locate_missing_peers(epoch, |_| false).await;
        assert_eq!(table.get_endpoint(id).unwrap().address, cluster.config.replicas[2].address);
        cluster.kill_replica(id);
        table.locate_missing_peers(epoch, |_| false).await;
        assert_eq!(table.get_endpoint(id).unwrap().address, old_address);
    }
}
