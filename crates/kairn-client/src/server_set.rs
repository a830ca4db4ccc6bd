//! The replicas and gateways that a client knows, and the choice among them.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kairn_api::{
    Channel, Connector, MemberKeyring, NetworkConfig, create_settlement_client,
    proto::settlement_client,
};
use kairn_platform::Environment;
use kairn_protocol::{
    GatewayView, HistoryEpochId, NetworkId, Parameters, PublicKey, ReplicaId, ReplicaInfo,
    SecretKey,
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tonic::{Code, Status};

use crate::{
    ClientError,
    server::{FIRST_BACKOFF, Server, ServerId, draw_delay},
};

pub(crate) type SettlementClient = settlement_client::SettlementClient<Channel>;

pub(crate) struct ServerSet {
    connector: Arc<dyn Connector>,
    pub environment: Environment,
    pub network_id: NetworkId,
    /// It has keys only once there are gateways.
    pub keyring: Arc<MemberKeyring>,
    pub topology: TopologyState,
    pub client_key: PublicKey,
    replicas: Mutex<Vec<Arc<Server>>>,
    gateways: Mutex<Vec<Arc<Server>>>,
    /// The replicas of the network file. One may be running before the ledger lists it.
    pub configured: Vec<Arc<Server>>,
    /// For a replica that has not answered at the file's address: the ledger's, and the probe's start.
    pub unanswered_probes: Mutex<HashMap<ReplicaId, (String, Instant)>>,
    /// The replicas as the ledger last listed them, and the history epoch that it last reported.
    pub listed_replicas: Mutex<Vec<ReplicaInfo>>,
    pub history_epoch: Mutex<Option<HistoryEpochId>>,
}

impl ServerSet {
    pub fn new(
        network: &NetworkConfig,
        key: &SecretKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
    ) -> Self {
        let network_id = network.compute_network_id();
        let mut set = Self {
            connector,
            environment,
            network_id,
            keyring: Arc::new(MemberKeyring::new(network_id, key.clone(), &[])),
            topology: TopologyState::new(&network.genesis.parameters),
            client_key: key.public_key(),
            replicas: Mutex::default(),
            gateways: Mutex::default(),
            configured: Vec::new(),
            unanswered_probes: Mutex::default(),
            listed_replicas: Mutex::default(),
            history_epoch: Mutex::default(),
        };
        set.update_replicas(&network.replicas);
        set.configured = set.replicas.get_mut().clone();
        set
    }

    /// Returns the server of `known` that matches, or a new one. An empty `address` matches any.
    fn find_or_create_server(
        &self,
        known: &[Arc<Server>],
        (id, key, address): (ServerId, PublicKey, &str),
    ) -> Option<Arc<Server>> {
        let known = known.iter().find(|known| {
            (known.id, known.key) == (id, key) && (known.address == address || address.is_empty())
        });
        let create_server = || Arc::new(Server::new(id, key, address, self.client_key));
        known.cloned().or_else(|| (!address.is_empty()).then(create_server))
    }

    /// Adopts the ledger's replica set, in which an empty address means "as already known".
    pub fn update_replicas(&self, current: &[ReplicaInfo]) {
        let mut replicas = self.replicas.lock();
        let current = current.iter().map(|it| (ServerId::Replica(it.id), it.key, &*it.address));
        let updated: Vec<_> =
            current.filter_map(|it| self.find_or_create_server(&replicas, it)).collect();
        if !updated.is_empty() {
            *replicas = updated;
        }
    }

    /// Adopts the directory's gateways. Of the clients of one with clearly more than its share of
    /// streams, half of the excess leaves it.
    pub fn update_gateways(&self, views: &[GatewayView]) {
        if !views.is_empty() {
            self.keyring.set_replicas(&self.list_replicas());
        }
        let count_streams = |view: &GatewayView| {
            let status = view.status.as_ref().filter(|it| it.is_serving && !view.info.is_draining);
            status.map(|status| u128::from(status.submit_stream_count))
        };
        let counts: Vec<_> = views.iter().filter_map(count_streams).collect();
        let mean_count = counts.iter().sum::<u128>() / counts.len().max(1) as u128;
        let mut gateways = self.gateways.lock();
        let updated = views.iter().filter_map(|view @ GatewayView { info, .. }| {
            let description = (ServerId::Gateway(info.id), info.key, &*info.address);
            let gateway = self.find_or_create_server(&gateways, description)?;
            gateway.set_busy(info.is_draining);
            if let Some(count) = count_streams(view).filter(|it| *it > mean_count * 5 / 4 + 4)
                && u128::from(self.environment.generate_u64()) % (2 * count) < count - mean_count
            {
                gateway.record_overload();
            }
            Some(gateway)
        });
        *gateways = updated.collect();
    }

    pub fn list_replicas(&self) -> Vec<ReplicaInfo> {
        let describe = |it: &Arc<Server>| {
            Some(ReplicaInfo { id: it.id.to_replica()?, key: it.key, address: it.address.clone() })
        };
        self.replicas.lock().iter().filter_map(describe).collect()
    }

    pub fn list_servers(&self) -> Vec<Arc<Server>> {
        let mut servers = self.gateways.lock().clone();
        servers.extend_from_slice(&self.replicas.lock());
        servers
    }

    pub fn has_gateways(&self) -> bool {
        !self.gateways.lock().is_empty()
    }

    pub fn get_replica(&self, id: ReplicaId) -> Result<Arc<Server>, ClientError> {
        let replicas = self.replicas.lock();
        let mut known = replicas.iter().chain(&self.configured);
        known.find(|replica| replica.id == ServerId::Replica(id)).cloned().ok_or_else(|| {
            ClientError::InvalidRequest(format!("replica {id} is not in the replica set"))
        })
    }

    /// Returns the replicas that are not in back-off, best first.
    pub fn rank_replicas(&self) -> Vec<Arc<Server>> {
        let mut replicas = self.replicas.lock().clone();
        replicas.retain(|replica| !replica.is_in_backoff());
        replicas.sort_by_cached_key(|replica| replica.get_preference());
        replicas
    }

    pub async fn wait_for_replica(&self, excluded: Option<ReplicaId>) -> Arc<Server> {
        loop {
            match self.rank_replicas().into_iter().find(|it| it.id.to_replica() != excluded) {
                Some(replica) => return replica,
                None => tokio::time::sleep(FIRST_BACKOFF).await,
            }
        }
    }

    /// Returns how long to wait before a call to `server`. If all gateways are lost at once, this
    /// spreads the handshakes of their members over `max_delay`.
    pub fn draw_fallback_delay(&self, server: &Server, max_delay: Duration) -> Option<Duration> {
        let is_fallback = !server.id.is_gateway() && self.has_gateways();
        is_fallback.then(|| draw_delay(max_delay, &self.environment))
    }

    /// Returns the connection for commands, which at a replica also carries the queries.
    pub fn get_command_channel(&self, server: &Server) -> Channel {
        match server.id {
            ServerId::Gateway(_) => self.create_channel(server),
            ServerId::Replica(_) => server.get_shared_channel(|| self.create_channel(server)),
        }
    }

    /// Returns a client on a new connection, so that bulk data delays no acknowledgement.
    pub fn create_bulk_client(&self, server: &Server) -> SettlementClient {
        create_settlement_client(self.create_channel(server))
    }

    pub fn create_channel(&self, server: &Server) -> Channel {
        self.connector.create_channel(&server.address, server.key)
    }

    /// Puts `server` in back-off, and returns an error if another server would not help.
    ///
    /// One replica's denial of the key or the network is not final: it may lag, or have been
    /// replaced at the same address. A majority's is. Nothing that a gateway says is final.
    pub fn record_failure(&self, server: &Server, status: &Status) -> Result<(), ClientError> {
        let error = convert_status(server, status);
        if matches!(error, ClientError::PermissionDenied(_) | ClientError::InvalidRequest(_)) {
            return Err(error);
        }
        tracing::debug!(server = %server.id, cause = status.message(), "a call failed");
        if server.id.is_gateway() && status.code() == Code::DataLoss {
            // The message is forged, or from a replica that the client does not know yet.
            server.record_lag();
            self.topology.refresh_requested.notify_one();
        }
        let is_denial = !matches!(error, ClientError::Unavailable { .. });
        server.record_failure(is_denial, &self.environment);
        if is_denial && self.take_majority_denial() { Err(error) } else { Ok(()) }
    }

    /// Puts `server` in back-off, whatever the cause.
    pub fn record_unavailable(&self, server: &Server) {
        server.record_failure(false, &self.environment);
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

pub(crate) fn convert_status(server: &Server, status: &Status) -> ClientError {
    let cause = server.describe_failure(status);
    match status.code() {
        _ if server.id.is_gateway() => ClientError::Unavailable { cause },
        Code::FailedPrecondition => ClientError::WrongNetwork(cause),
        Code::Unauthenticated => ClientError::UnknownKey(cause),
        Code::PermissionDenied => ClientError::PermissionDenied(status.message().to_owned()),
        Code::InvalidArgument => ClientError::InvalidRequest(status.message().to_owned()),
        _ => ClientError::Unavailable { cause },
    }
}

#[derive(Default)]
pub(crate) struct TopologyState {
    /// Notified at each sign that the replicas or the gateways have changed.
    pub refresh_requested: Notify,
    pub uses_gateways: AtomicBool,
    pub batch_interval_ms: AtomicU64,
}

impl TopologyState {
    pub fn new(parameters: &Parameters) -> Self {
        Self { batch_interval_ms: parameters.batch_interval_ms.into(), ..Self::default() }
    }

    pub fn batch_interval_ms(&self) -> u64 {
        self.batch_interval_ms.load(Relaxed)
    }
}
