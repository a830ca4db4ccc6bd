//! The replicas that a client knows, and the choice among them.

use std::sync::Arc;

use kairn_api::{Channel, Connector, create_settlement_client, proto::settlement_client};
use kairn_platform::Environment;
use kairn_protocol::{PublicKey, ReplicaId, ReplicaInfo};
use parking_lot::Mutex;
use tonic::{Code, Status};

use crate::{
    ClientError,
    replica::{FIRST_BACKOFF, Preference, Replica},
};

pub(crate) type SettlementClient = settlement_client::SettlementClient<Channel>;

pub(crate) struct ReplicaSet {
    connector: Arc<dyn Connector>,
    environment: Environment,
    client_key: PublicKey,
    replicas: Mutex<Vec<Arc<Replica>>>,
    /// The replicas of the network file. One may be running before the ledger lists it.
    configured: Vec<Arc<Replica>>,
}

impl ReplicaSet {
    pub fn new(
        replicas: &[ReplicaInfo],
        client_key: PublicKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
    ) -> Self {
        let mut set = Self {
            connector,
            environment,
            client_key,
            replicas: Mutex::default(),
            configured: Vec::new(),
        };
        set.update_replicas(replicas);
        set.configured = set.replicas.get_mut().clone();
        set
    }

    /// Adopts the ledger's replica set, in which an empty address means "as already known".
    pub fn update_replicas(&self, current: &[ReplicaInfo]) {
        let mut replicas = self.replicas.lock();
        let updated: Vec<_> = current
            .iter()
            .filter_map(|info| {
                let known = replicas.iter().find(|known| {
                    known.info == *info || (known.info.key == info.key && info.address.is_empty())
                });
                let create_replica = || Arc::new(Replica::new(info.clone(), self.client_key));
                known.cloned().or_else(|| (!info.address.is_empty()).then(create_replica))
            })
            .collect();
        if !updated.is_empty() {
            *replicas = updated;
        }
    }

    pub fn list_replicas(&self) -> Vec<ReplicaInfo> {
        self.replicas.lock().iter().map(|replica| replica.info.clone()).collect()
    }

    pub fn get_replica(&self, id: ReplicaId) -> Result<Arc<Replica>, ClientError> {
        self.replicas
            .lock()
            .iter()
            .chain(&self.configured)
            .find(|replica| replica.info.id == id)
            .cloned()
            .ok_or_else(|| {
                ClientError::InvalidRequest(format!("replica {id} is not in the replica set"))
            })
    }

    /// Returns the best replica, other than `excluded`, that is not in back-off.
    pub fn choose_replica(&self, excluded: Option<ReplicaId>) -> Option<Arc<Replica>> {
        self.find_best_replica(excluded, |preference| preference)
    }

    /// Like [`Self::choose_replica`], but a follower that failed lately ranks above the leader.
    pub fn choose_follower(&self, excluded: Option<ReplicaId>) -> Option<Arc<Replica>> {
        self.find_best_replica(excluded, |it| (it.is_banned, it.is_busy, it))
    }

    fn find_best_replica<K: Ord>(
        &self,
        excluded: Option<ReplicaId>,
        to_key: impl Fn(Preference) -> K,
    ) -> Option<Arc<Replica>> {
        let replicas = self.replicas.lock();
        let candidates = (replicas.iter())
            .filter(|replica| Some(replica.info.id) != excluded)
            .filter_map(|replica| Some((replica.get_preference()?, replica)));
        let best = candidates.min_by_key(|(preference, _)| to_key(*preference));
        best.map(|(_, replica)| replica.clone())
    }

    pub async fn wait_for_replica(&self, excluded: Option<ReplicaId>) -> Arc<Replica> {
        loop {
            match self.choose_replica(excluded) {
                Some(replica) => return replica,
                None => tokio::time::sleep(FIRST_BACKOFF).await,
            }
        }
    }

    /// Returns a client on the connection that commands and queries share.
    pub fn get_shared_client(&self, replica: &Replica) -> SettlementClient {
        create_settlement_client(self.get_shared_channel(replica))
    }

    pub fn get_shared_channel(&self, replica: &Replica) -> Channel {
        replica.get_shared_channel(|| self.create_channel(replica))
    }

    /// Returns a client on a new connection, so that bulk data delays no acknowledgement.
    pub fn create_bulk_client(&self, replica: &Replica) -> SettlementClient {
        create_settlement_client(self.create_channel(replica))
    }

    fn create_channel(&self, replica: &Replica) -> Channel {
        self.connector.create_channel(&replica.info.address, replica.info.key)
    }

    /// Puts `replica` in back-off, and returns an error if another replica would not help.
    ///
    /// One replica's denial of the key or the network is not final: it may lag, or have been
    /// replaced at the same address. A majority's is.
    pub fn record_failure(&self, replica: &Replica, status: &Status) -> Result<(), ClientError> {
        let error = convert_status(replica, status);
        if matches!(error, ClientError::PermissionDenied(_) | ClientError::InvalidRequest(_)) {
            return Err(error);
        }
        tracing::debug!(replica = %replica.info.id, cause = status.message(), "replica failed");
        let is_denial = !matches!(error, ClientError::Unavailable { .. });
        replica.record_failure(is_denial, &self.environment);
        if is_denial && self.take_majority_denial() { Err(error) } else { Ok(()) }
    }

    /// Puts `replica` in back-off, whatever the cause.
    pub fn record_unavailable(&self, replica: &Replica) {
        replica.record_failure(false, &self.environment);
    }

    pub fn ban_replica(&self, id: ReplicaId) {
        if let Ok(replica) = self.get_replica(id) {
            replica.ban(&self.environment);
        }
    }

    /// Returns whether a majority has denied the client, and if so forgets the denials.
    fn take_majority_denial(&self) -> bool {
        let replicas = self.replicas.lock();
        let denying_count = replicas.iter().filter(|replica| replica.has_denied()).count();
        let is_majority = denying_count > replicas.len() / 2;
        if is_majority {
            replicas.iter().for_each(|replica| replica.forget_denial());
        }
        is_majority
    }
}

pub(crate) fn convert_status(replica: &Replica, status: &Status) -> ClientError {
    let cause = replica.describe_failure(status);
    match status.code() {
        Code::FailedPrecondition => ClientError::WrongNetwork(cause),
        Code::Unauthenticated => ClientError::UnknownKey(cause),
        Code::PermissionDenied => ClientError::PermissionDenied(status.message().to_owned()),
        Code::InvalidArgument => ClientError::InvalidRequest(status.message().to_owned()),
        _ => ClientError::Unavailable { cause },
    }
}
