//! Which replicas exist, where they listen, and the connections to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kairn_api::{Channel, Connector, NetworkConfig};
use kairn_consensus::{PeerEndpoint, Peers};
use kairn_ledger::Directory;
use kairn_protocol::{PublicKey, ReplicaId, ReplicaInfo, decode, encode};
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tonic::Status;

use super::{
    MAX_MESSAGE_BYTES, PeerHealth, PeerRequest,
    proto::{Encoded, peer_client::PeerClient},
};

const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// A channel, and the address to which it connects.
type Connection = (String, Channel);

fn create_client(channel: Channel) -> PeerClient<Channel> {
    PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

pub(crate) struct PeerTable {
    own_id: ReplicaId,
    connector: Arc<dyn Connector>,
    state: RwLock<State>,
    /// Files have their own connection to each peer, so that they never delay an attestation.
    channels: Mutex<BTreeMap<(ReplicaId, bool), Connection>>,
    health: Mutex<Vec<PeerHealth>>,
}

#[derive(Default)]
struct State {
    replicas: BTreeMap<ReplicaId, ReplicaInfo>,
    directory: Option<Arc<Directory>>,
    voters: BTreeSet<ReplicaId>,
    blocked: Vec<u64>,
}

impl State {
    /// A removed replica stays reachable until Raft no longer counts its vote.
    fn is_revoked(&self, id: ReplicaId) -> bool {
        !self.voters.contains(&id)
            && self.directory.as_ref().is_some_and(|directory| directory.is_replica_removed(id))
    }

    fn is_reachable(&self, id: ReplicaId) -> bool {
        !self.is_revoked(id) && !self.blocked.contains(&id.0)
    }
}

impl PeerTable {
    pub fn new(own_id: ReplicaId, network: &NetworkConfig, connector: Arc<dyn Connector>) -> Self {
        let replicas =
            network.replicas.iter().map(|replica| (replica.id, replica.clone())).collect();
        let state = RwLock::new(State { replicas, ..State::default() });
        Self { own_id, connector, state, channels: Mutex::default(), health: Mutex::default() }
    }

    pub fn update_directory(&self, directory: &Arc<Directory>) {
        let mut state = self.state.write();
        let located =
            directory.list_replicas().into_iter().filter(|replica| !replica.address.is_empty());
        state.replicas.extend(located.map(|replica| (replica.id, replica)));
        state.directory = Some(directory.clone());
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

    pub fn set_blocked(&self, blocked: &[u64]) {
        blocked.clone_into(&mut self.state.write().blocked);
    }

    /// Keeps the latest answers of the reachable peers, and learns of new replicas from them.
    pub fn record_health(&self, reports: Vec<PeerHealth>) {
        let replicas = reports.iter().flat_map(|report| &report.replicas);
        for replica in replicas.filter(|replica| !replica.address.is_empty()) {
            self.state.write().replicas.entry(replica.id).or_insert_with(|| replica.clone());
        }
        *self.health.lock() = reports;
    }

    pub fn list_health(&self) -> Vec<PeerHealth> {
        self.health.lock().clone()
    }

    /// Returns whether `key` is a replica's, even one that is blocked or removed.
    pub fn has_key(&self, key: &PublicKey) -> bool {
        self.state.read().replicas.values().any(|replica| replica.key == *key)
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
        let request = Encoded { postcard: encode(request).into() };
        let send_request = |channel| async move { create_client(channel).call(request).await };
        let channel = self.get_channel(id, is_for_files)?;
        let response = (channel.call_with_idle_timeout(IDLE_TIMEOUT, send_request).await)
            .ok_or_else(|| Status::deadline_exceeded(format!("replica {id} did not answer")))??;
        decode(&response.into_inner().postcard)
            .map_err(|error| Status::data_loss(error.to_string()))
    }
}

impl Peers for PeerTable {
    fn get_endpoint(&self, id: ReplicaId) -> Option<PeerEndpoint> {
        let state = self.state.read();
        let replica = state.replicas.get(&id).filter(|_| state.is_reachable(id))?;
        Some(PeerEndpoint { address: replica.address.clone(), key: replica.key })
    }

    fn authorize_caller(&self, key: &PublicKey) -> Option<ReplicaId> {
        let state = self.state.read();
        state
            .replicas
            .values()
            .find(|replica| replica.key == *key && state.is_reachable(replica.id))
            .map(|replica| replica.id)
    }
}
