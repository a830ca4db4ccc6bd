//! Five scripted replicas, one millisecond away.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kairn_api::{MemoryNetwork, NetworkConfig, create_settlement_server, serve};
use kairn_client::Client;
use kairn_platform::{Environment, LocalFileSystem, Threading};
use kairn_protocol::*;
use parking_lot::Mutex;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::service::Routes;

use crate::scripted_replica::{ScriptedReplica, SharedState};

pub struct Fixture {
    pub network: MemoryNetwork,
    pub config: NetworkConfig,
    pub state: Arc<Mutex<SharedState>>,
    servers: BTreeMap<ReplicaId, AbortOnDropHandle<()>>,
}

fn create_key(seed: u64) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("test key", &seed).0)
}

pub fn get_host(id: ReplicaId) -> String {
    format!("replica-{id}")
}

pub fn describe_replica(id: ReplicaId) -> ReplicaInfo {
    ReplicaInfo { id, key: create_key(id.0).public_key(), address: format!("{}:1", get_host(id)) }
}

pub fn list_replica_ids() -> impl Iterator<Item = ReplicaId> {
    (1..=5).map(ReplicaId)
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

impl Fixture {
    pub async fn start() -> Self {
        let replicas: Vec<_> = list_replica_ids().map(describe_replica).collect();
        let genesis = Genesis {
            currency: "EUR".to_owned(),
            rules_version: RULES_VERSION,
            time_ms: 0,
            operator_key: create_key(100).public_key(),
            central_bank_key: create_key(101).public_key(),
            replicas: replicas.iter().map(|it| ReplicaKey { id: it.id, key: it.key }).collect(),
            parameters: Parameters::default(),
        };
        let network = MemoryNetwork::new(0);
        network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(1));
        let config = NetworkConfig { genesis, replicas };
        let mut fixture = Self { network, config, state: Arc::default(), servers: BTreeMap::new() };
        list_replica_ids().for_each(|id| fixture.start_replica(id));
        tokio::task::yield_now().await;
        fixture
    }

    pub fn start_replica(&mut self, id: ReplicaId) {
        let service = create_settlement_server(ScriptedReplica { id, state: self.state.clone() });
        let server = serve(
            self.network.listen(&describe_replica(id).address),
            self.config.compute_network_id(),
            create_key(id.0),
            Routes::new(service),
            |_| true,
            CancellationToken::new(),
        );
        self.servers.insert(id, AbortOnDropHandle::new(tokio::spawn(server)));
    }

    pub fn kill_replica(&mut self, id: ReplicaId) {
        self.servers.remove(&id);
    }

    pub fn create_client(&self) -> Client {
        self.create_seeded_client(100, 0)
    }

    pub fn create_seeded_client(&self, key_seed: u64, environment_seed: u8) -> Client {
        self.create_host_client("client", key_seed, environment_seed)
    }

    pub fn create_host_client(&self, host: &str, key_seed: u64, environment_seed: u8) -> Client {
        let key = create_key(key_seed);
        let (files, clock) = (Arc::new(LocalFileSystem), Arc::new(|| 0));
        let environment = Environment::new(files, clock, Threading::Inline, [environment_seed; 32]);
        let network_id = self.config.compute_network_id();
        let connector = self.network.create_connector(host, network_id, &key);
        Client::new(&self.config, key, environment, connector)
    }

    /// Returns the replica that received the latest command.
    pub fn get_last_receiver(&self) -> ReplicaId {
        self.state.lock().received.last().unwrap().0
    }
}

pub fn sign_command(client: &Client, sequence: u64) -> SignedCommand {
    let signer = Principal::Operator;
    SignedCommand::sign(client.network_id(), signer, sequence, &Command::ReportReady, client.key())
}

/// Returns a trade group whose rows have `byte_count` bytes.
pub fn sign_group(client: &Client, sequence: u64, byte_count: usize) -> SignedCommand {
    let (id_prefix, rows) = (Default::default(), vec![0; byte_count].into());
    let group = Command::SubmitTrades(TradeGroup { trade_date: TradeDate(1), id_prefix, rows });
    SignedCommand::sign(client.network_id(), Principal::Operator, sequence, &group, client.key())
}
