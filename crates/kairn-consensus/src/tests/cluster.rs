//! The test cluster. Each replica's state machine is the list of payloads that it has applied.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kairn_api::MemoryNetwork;
use kairn_platform::{Environment, MemoryFileSystem};
use kairn_protocol::{NetworkId, PublicKey, ReplicaId, SecretKey, decode, encode};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::*;

pub const NETWORK_ID: NetworkId = NetworkId([7; 32]);
const MAX_REPLICA_ID: u64 = 8;
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

pub fn get_key(id: u64) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

pub fn get_host(id: u64) -> String {
    format!("replica-{id}")
}

pub fn to_replica_ids(ids: impl IntoIterator<Item = u64>) -> BTreeSet<ReplicaId> {
    ids.into_iter().map(ReplicaId).collect()
}

pub async fn sleep_ms(duration_ms: u64) {
    sleep(Duration::from_millis(duration_ms)).await;
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep_ms(1).await;
    }
}

pub struct TestPeers {
    endpoints: BTreeMap<ReplicaId, PeerEndpoint>,
    pub blocked: Mutex<BTreeSet<ReplicaId>>,
    pub is_refusing_calls: Mutex<bool>,
}

impl Default for TestPeers {
    fn default() -> Self {
        let endpoints = (1..=MAX_REPLICA_ID).map(|id| {
            let address = format!("{}:1", get_host(id));
            (ReplicaId(id), PeerEndpoint { address, key: get_key(id).public_key() })
        });
        Self {
            endpoints: endpoints.collect(),
            blocked: Mutex::default(),
            is_refusing_calls: Mutex::default(),
        }
    }
}

impl Peers for TestPeers {
    fn get_endpoint(&self, id: ReplicaId) -> Option<PeerEndpoint> {
        self.endpoints.get(&id).filter(|_| !self.blocked.lock().contains(&id)).cloned()
    }

    fn authorize_caller(&self, key: &PublicKey) -> Option<ReplicaId> {
        let (&id, _) = self.endpoints.iter().find(|(_, endpoint)| endpoint.key == *key)?;
        self.get_endpoint(id).filter(|_| !*self.is_refusing_calls.lock()).map(|_| id)
    }
}

#[derive(Default)]
pub struct Machine {
    pub point: Option<ApplyPoint>,
    pub payloads: Vec<Bytes>,
    /// The durable snapshot.
    pub snapshot: Option<SnapshotPoint>,
    pub installation_count: usize,
    pub installation_delay: Duration,
    /// This many further installations fail.
    pub failing_installation_count: usize,
    /// Every installation from this replica fails.
    pub damaged_sender: Option<ReplicaId>,
}

impl Machine {
    fn restore(&mut self, snapshot: Option<SnapshotPoint>) {
        self.point = snapshot.as_ref().map(|snapshot| snapshot.point.clone());
        let payloads = snapshot.as_ref().map(|snapshot| decode(&snapshot.descriptor).unwrap());
        self.payloads = payloads.unwrap_or_default();
        self.snapshot = snapshot;
    }
}

/// The first delivery of each index, against which all later ones are checked.
type History = Arc<Mutex<BTreeMap<u64, (ApplyPoint, Option<Bytes>)>>>;

async fn apply_outputs(
    machine: Arc<Mutex<Machine>>,
    history: History,
    mut outputs: mpsc::Receiver<Output>,
) {
    while let Some(output) = outputs.recv().await {
        match output {
            Output::Entries(entries) => {
                let mut machine = machine.lock();
                for Committed { point, payload } in entries {
                    let next_index = machine.point.as_ref().map_or(0, |last| last.get_index() + 1);
                    assert_eq!(point.get_index(), next_index);
                    let entry = (point.clone(), payload.clone());
                    assert_eq!(*history.lock().entry(next_index).or_insert(entry.clone()), entry);
                    machine.payloads.extend(payload);
                    machine.point = Some(point);
                }
            }
            Output::InstallSnapshot { snapshot, sender, done } => {
                let delay = machine.lock().installation_delay;
                sleep(delay).await;
                let mut machine = machine.lock();
                assert!(
                    Some(snapshot.point.get_index())
                        > machine.point.as_ref().map(ApplyPoint::get_index)
                );
                if machine.damaged_sender == Some(sender) {
                    done.send(Err("the snapshot is corrupt".to_owned())).ok();
                } else if machine.failing_installation_count > 0 {
                    machine.failing_installation_count -= 1;
                    done.send(Err("the download failed".to_owned())).ok();
                } else {
                    machine.restore(Some(snapshot));
                    machine.installation_count += 1;
                    done.send(Ok(())).ok();
                }
            }
        }
    }
}

/// A copy of everything that a replica stores.
pub struct DiskImage(MemoryFileSystem, Option<SnapshotPoint>);

pub struct Replica {
    pub config: ConsensusConfig,
    pub disk: MemoryFileSystem,
    pub machine: Arc<Mutex<Machine>>,
    pub peers: Arc<TestPeers>,
    pub peers_override: Option<Arc<dyn Peers>>,
    process: Option<(Consensus, JoinSet<()>)>,
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub replicas: BTreeMap<u64, Replica>,
    /// The payloads whose proposal succeeded.
    pub acknowledged: Vec<Bytes>,
    pub payload_bytes: usize,
    history: History,
    next_number: u64,
}

impl Cluster {
    /// Creates stopped replicas, of which `1..=voter_count` are the genesis voters.
    pub fn new(voter_count: u64, seed: u64) -> Self {
        let replicas = (1..=MAX_REPLICA_ID).map(|id| {
            let voters = to_replica_ids(1..=voter_count);
            let mut config = ConsensusConfig::new(ReplicaId(id), voters, "/raft".into());
            config.tuning.log_segment_bytes = 64 << 10;
            config.tuning.log_cache_bytes = 4 << 10;
            config.tuning.retained_log_bytes = 0;
            let disk = MemoryFileSystem::new(seed + id);
            (
                id,
                Replica {
                    config,
                    disk,
                    machine: Arc::default(),
                    peers: Arc::default(),
                    peers_override: None,
                    process: None,
                },
            )
        });
        let cluster = Self {
            network: MemoryNetwork::new(seed),
            replicas: replicas.collect(),
            acknowledged: Vec::new(),
            payload_bytes: 8,
            history: History::default(),
            next_number: seed << 32,
        };
        cluster.set_delay_ms(1);
        cluster
    }

    /// Returns a running cluster that has committed a few payloads on every replica.
    pub async fn launch(voter_count: u64) -> Self {
        let mut cluster = Self::new(voter_count, 1);
        cluster.start_all(1..=voter_count).await;
        cluster.write(5).await;
        cluster.check_convergence().await;
        cluster
    }

    pub fn set_delay_ms(&self, delay_ms: u64) {
        let delay = Duration::from_millis(delay_ms);
        self.network.set_default_delay(delay..=delay);
    }

    pub fn get_replica(&mut self, id: u64) -> &mut Replica {
        self.replicas.get_mut(&id).unwrap()
    }

    pub fn lock_machine(&self, id: u64) -> parking_lot::MutexGuard<'_, Machine> {
        self.replicas[&id].machine.lock()
    }

    pub fn get_consensus(&self, id: u64) -> &Consensus {
        &self.replicas[&id].process.as_ref().expect("the replica is not running").0
    }

    pub fn get_status(&self, id: u64) -> Status {
        self.get_consensus(id).watch_status().borrow().clone()
    }

    pub fn list_running(&self) -> Vec<u64> {
        self.replicas
            .iter()
            .filter(|(_, replica)| replica.process.is_some())
            .map(|(&id, _)| id)
            .collect()
    }

    /// Returns the running replicas other than `leader`.
    pub fn list_followers(&self, leader: u64) -> Vec<u64> {
        self.list_running().into_iter().filter(|&id| id != leader).collect()
    }

    pub async fn start(&mut self, id: u64) {
        let seed = self.generate_number();
        let environment = Environment::in_memory(&self.replicas[&id].disk, seed);
        self.start_in(id, environment).await;
    }

    pub async fn start_in(&mut self, id: u64, environment: Environment) {
        let replica = self.replicas.get_mut(&id).unwrap();
        let restored = replica.machine.lock().snapshot.clone();
        replica.machine.lock().restore(restored.clone());
        let connector = self.network.create_connector(&get_host(id), NETWORK_ID, &get_key(id));
        let (output, outputs) = mpsc::channel(4);
        let config = replica.config.clone();
        let peers = replica.peers_override.clone().unwrap_or(replica.peers.clone());
        let consensus = Consensus::start(config, environment, connector, peers, restored, output)
            .await
            .unwrap();
        let listener = self.network.listen(&format!("{}:1", get_host(id)));
        let routes = consensus.add_service(Routes::default());
        let mut tasks = JoinSet::new();
        tasks.spawn(kairn_api::serve(
            listener,
            NETWORK_ID,
            get_key(id),
            routes,
            |_| true,
            CancellationToken::new(),
        ));
        tasks.spawn(apply_outputs(replica.machine.clone(), self.history.clone(), outputs));
        replica.process = Some((consensus, tasks));
    }

    pub async fn start_all(&mut self, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            self.start(id).await;
        }
    }

    /// Ends the process. Unsynced writes survive.
    pub async fn kill(&mut self, id: u64) {
        let replica = self.get_replica(id);
        let Some((consensus, mut tasks)) = replica.process.take() else { return };
        replica.disk = replica.disk.kill_process();
        consensus.node.lifecycle.stop_token.cancel();
        tasks.abort_all();
        self.network.reset_connections(&get_host(id));
        while let Some(result) = tasks.join_next().await {
            assert!(!result.is_err_and(|error| error.is_panic()), "replica {id} failed a check");
        }
        consensus.shutdown().await;
    }

    /// Gives the replica a new machine with an empty disk, and returns the old process, which still runs.
    pub fn detach_process(&mut self, id: u64) -> (Consensus, JoinSet<()>) {
        let replica = self.get_replica(id);
        (replica.disk, replica.machine, replica.peers) =
            (MemoryFileSystem::new(id), Arc::default(), Arc::default());
        replica.process.take().expect("the replica is not running")
    }

    pub async fn cut_power(&mut self, id: u64) {
        self.kill(id).await;
        let replica = self.get_replica(id);
        replica.disk = replica.disk.cut_power();
    }

    pub fn copy_disk(&self, id: u64) -> DiskImage {
        DiskImage(self.replicas[&id].disk.clone_image(), self.lock_machine(id).snapshot.clone())
    }

    /// Kills the replica and swaps its disk.
    pub async fn replace_disk(&mut self, id: u64, DiskImage(disk, snapshot): DiskImage) {
        self.kill(id).await;
        let replica = self.get_replica(id);
        replica.disk = disk;
        replica.machine.lock().snapshot = snapshot;
    }

    pub async fn erase_disk(&mut self, id: u64) {
        self.replace_disk(id, DiskImage(MemoryFileSystem::new(id), None)).await;
    }

    pub fn allow_lost_majority(&self, id: u64) {
        let replica = &self.replicas[&id];
        allow_lost_majority(&replica.disk, &replica.config.directory).unwrap();
    }

    /// Lets a restored cluster deliver other entries at the same indexes.
    pub fn forget_history(&self) {
        self.history.lock().clear();
    }

    pub fn set_isolated(&self, id: u64, is_isolated: bool) {
        self.network.set_host_isolated(&get_host(id), is_isolated);
    }

    pub fn set_link_blocked(&self, from: u64, to: u64) {
        self.network.set_link_blocked(&get_host(from), &get_host(to), true);
    }

    /// Takes and publishes a snapshot, if the replica has applied anything.
    pub fn take_snapshot(&self, id: u64) {
        let mut machine = self.lock_machine(id);
        let Some(point) = machine.point.clone() else { return };
        let snapshot = SnapshotPoint { point, descriptor: encode(&machine.payloads).into() };
        machine.snapshot = Some(snapshot.clone());
        self.get_consensus(id).publish_snapshot(snapshot);
    }

    /// Takes a snapshot on every running replica, and waits for the purge.
    pub async fn compact_logs(&self) {
        sleep_ms(100).await;
        self.list_running().into_iter().for_each(|id| self.take_snapshot(id));
        sleep_ms(1000).await;
    }

    pub fn find_leader(&self) -> Option<u64> {
        let statuses = self.list_running().into_iter().map(|id| (id, self.get_status(id)));
        let leaders =
            statuses.filter(|(_, status)| status.role == Role::Leader && status.has_majority);
        leaders.max_by_key(|(id, status)| (status.term, *id)).map(|(id, _)| id)
    }

    pub async fn wait_for_leader(&self) -> u64 {
        wait_until("there is a leader", || self.find_leader().is_some()).await;
        self.find_leader().unwrap()
    }

    pub fn generate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    pub fn generate_payload(&mut self) -> Bytes {
        let mut payload = self.generate_number().to_le_bytes().to_vec();
        payload.resize(self.payload_bytes, 0);
        payload.into()
    }

    /// Proposes once, and returns whether that was acknowledged within `timeout_ms`.
    pub async fn try_write(&mut self, timeout_ms: u64) -> bool {
        let payload = self.generate_payload();
        let Some(leader) = self.find_leader() else { return false };
        let proposal = self.get_consensus(leader).propose(payload.clone());
        let result = tokio::time::timeout(Duration::from_millis(timeout_ms), proposal).await;
        let is_acknowledged = matches!(result, Ok(Ok(_)));
        self.acknowledged.extend(is_acknowledged.then_some(payload));
        is_acknowledged
    }

    /// Proposes until `count` payloads are acknowledged.
    pub async fn write(&mut self, count: usize) {
        for _ in 0..count {
            let deadline = Instant::now() + WAIT_TIMEOUT;
            while !self.try_write(2000).await {
                assert!(Instant::now() < deadline, "no commit: {}", self.describe());
                sleep_ms(1).await;
            }
        }
    }

    /// Checks that no proposal commits for several election timeouts.
    pub async fn check_no_commit(&mut self) {
        for _ in 0..50 {
            assert!(!self.try_write(100).await, "a proposal committed: {}", self.describe());
            sleep_ms(100).await;
        }
    }

    /// Checks that every running replica rejoins and applies every acknowledged payload, in order.
    pub async fn check_convergence(&self) {
        for id in self.list_running() {
            let deadline = Instant::now() + WAIT_TIMEOUT;
            while !(self.get_status(id).has_majority && self.has_all_acknowledged(id)) {
                assert!(Instant::now() < deadline, "replica {id} diverges: {}", self.describe());
                sleep_ms(10).await;
            }
        }
    }

    fn has_all_acknowledged(&self, id: u64) -> bool {
        let machine = self.lock_machine(id);
        let mut applied = machine.payloads.iter();
        self.acknowledged.iter().all(|expected| applied.any(|payload| payload == expected))
    }

    fn describe(&self) -> String {
        let describe_replica = |id| {
            let consensus = self.get_consensus(id);
            let error = futures::FutureExt::now_or_never(consensus.wait_for_fatal_error());
            format!("\n{id}: {:?} {:?} {error:?}", self.get_status(id), consensus.get_progress())
        };
        self.list_running().into_iter().map(describe_replica).collect()
    }
}
