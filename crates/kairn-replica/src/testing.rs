//! A cluster of real replicas on an in-memory network and in-memory disks, for tests.
//!
//! It runs on the calling tokio runtime, so it works with paused time.

use std::{collections::BTreeMap, sync::Arc};

use kairn_api::{Connector, MemoryNetwork, NetworkConfig};
use kairn_platform::{Environment, FileSystem, MemoryFileSystem, ThreadDelay, WallClock};
use kairn_protocol::{
    Digest, Genesis, Parameters, ReplicaId, ReplicaInfo, ReplicaKey, SecretKey, encode,
};
use tokio::time::Instant;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    FaultInjection, Faults, ReplicaConfig, ReplicaError, ReplicaSetup, Tuning, run_replica,
};

/// The Unix time at which a [`MemoryCluster`] is created: noon on 2027-01-08.
pub const START_TIME_MS: u64 = 1_799_409_600_000;
pub const DATA_DIRECTORY: &str = "/data";
pub const CONTROL_FILE: &str = "/faults.toml";

/// Returns the key of `name`, such as `operator`, `central-bank` or `replica-1`.
pub fn derive_key(name: &str) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("kairn test key", name).0)
}

/// Returns the replica's name, which is also its host in the [`MemoryNetwork`].
pub fn get_replica_host(id: ReplicaId) -> String {
    format!("replica-{id}")
}

pub fn describe_replica(id: ReplicaId) -> ReplicaInfo {
    let host = get_replica_host(id);
    ReplicaInfo { id, key: derive_key(&host).public_key(), address: format!("{host}:7400") }
}

/// Returns the number of seeds of a fuzz test: `KAIRN_FUZZ_SEEDS`, or else `default_count`.
pub fn get_fuzz_seed_count(default_count: u64) -> u64 {
    std::env::var("KAIRN_FUZZ_SEEDS")
        .map_or(default_count, |count| count.parse().expect("KAIRN_FUZZ_SEEDS is an integer"))
}

/// Returns `bytes` with one to three changes that `seed` determines. A varint often becomes a
/// boundary value, which leaves the rest of a postcard encoding valid.
pub fn mutate_bytes(bytes: &[u8], seed: u64) -> Vec<u8> {
    const BOUNDARIES: [u128; 8] =
        [0, 1, 0xffff, 0xffff_ffff, i64::MAX as u128, 1 << 63, u64::MAX as u128, u128::MAX];
    let (mut bytes, digest) = (bytes.to_vec(), Digest::hash_value("kairn mutation", &seed).0);
    for &[kind, value, _, _, ref offset @ ..] in
        &digest.as_chunks::<8>().0[..=usize::from(digest[31] % 4 / 2 + digest[30] % 8 / 7)]
    {
        let Some(offset) = (u32::from_le_bytes(*offset) as usize).checked_rem(bytes.len()) else {
            break;
        };
        let varint_length = bytes[offset..].iter().position(|byte| *byte < 0x80).unwrap_or(0);
        match kind % 8 {
            0 | 1 => bytes[offset] ^= 1 << (value % 8),
            2 => bytes[offset] = value,
            3 => bytes.insert(offset, value),
            4 if value % 2 == 0 => bytes.truncate(offset),
            4 => _ = bytes.remove(offset),
            _ => {
                let boundary = encode(&BOUNDARIES[usize::from(value) % BOUNDARIES.len()]);
                bytes.splice(offset..=offset + varint_length, boundary);
            }
        }
    }
    bytes
}

/// One replica's machine. Change its fields only while the replica is stopped.
pub struct Machine {
    pub disk: MemoryFileSystem,
    pub wall_clock: WallClock,
    pub thread_delay: Option<ThreadDelay>,
    pub core_count: usize,
    /// The host that the replica's own calls come from, so that a test can block only those.
    pub outgoing_host: String,
    pub config: ReplicaConfig,
    process: Option<AbortOnDropHandle<Result<(), ReplicaError>>>,
}

pub struct MemoryCluster {
    pub network: MemoryNetwork,
    pub config: NetworkConfig,
    pub machines: BTreeMap<ReplicaId, Machine>,
    /// The correct time.
    pub wall_clock: WallClock,
    seed: u64,
}

impl MemoryCluster {
    /// Creates the machines of replicas 1 to `replica_count`, and starts none of them.
    pub fn new(seed: u64, replica_count: u64, parameters: Parameters) -> Self {
        let replicas: Vec<_> = (1..=replica_count).map(ReplicaId).map(describe_replica).collect();
        let genesis = Genesis {
            currency: "EUR".to_owned(),
            rules_version: kairn_protocol::RULES_VERSION,
            time_ms: START_TIME_MS,
            operator_key: derive_key("operator").public_key(),
            central_bank_key: derive_key("central-bank").public_key(),
            replicas: replicas
                .iter()
                .map(|replica| ReplicaKey { id: replica.id, key: replica.key })
                .collect(),
            parameters,
        };
        let start = Instant::now();
        let mut cluster = Self {
            network: MemoryNetwork::new(seed),
            config: NetworkConfig { genesis, replicas: Vec::new() },
            machines: BTreeMap::new(),
            wall_clock: Arc::new(move || START_TIME_MS + start.elapsed().as_millis() as u64),
            seed,
        };
        replicas.iter().for_each(|replica| cluster.add_machine(replica.id));
        cluster
    }

    fn generate_seed(&mut self) -> u64 {
        self.seed = self.seed.wrapping_add(0x9E37_79B9_7F4A_7C15);
        self.seed
    }

    /// Adds a stopped machine with an empty disk, and lists its replica in `config`.
    pub fn add_machine(&mut self, id: ReplicaId) {
        let replica = describe_replica(id);
        let mut config = ReplicaConfig::new(id.0, "", "", DATA_DIRECTORY, &replica.address);
        config.tuning = Tuning {
            snapshot_interval_batches: 3,
            index_run_bits: 6,
            // Entries then mix commands that were broadcast with others.
            broadcast_bytes_per_second: if id.0.is_multiple_of(3) { u64::MAX } else { 0 },
            min_free_disk_bytes: 1 << 20,
            ..Tuning::default()
        };
        let disk = MemoryFileSystem::new(self.generate_seed());
        self.machines.insert(
            id,
            Machine {
                disk,
                wall_clock: self.wall_clock.clone(),
                thread_delay: None,
                core_count: 1,
                outgoing_host: get_replica_host(id),
                config,
                process: None,
            },
        );
        self.config.replicas.push(replica);
    }

    pub fn get_machine(&mut self, id: ReplicaId) -> &mut Machine {
        self.machines.get_mut(&id).expect("the replica has a machine")
    }

    /// Returns an environment on `disk` with the correct time, for a client or a member node.
    pub fn create_environment(&mut self, disk: &MemoryFileSystem) -> Environment {
        let mut environment = Environment::in_memory(disk, self.generate_seed());
        environment.wall_clock = self.wall_clock.clone();
        environment
    }

    pub fn create_connector(&self, host: &str, key: &SecretKey) -> Arc<dyn Connector> {
        self.network.create_connector(host, self.config.compute_network_id(), key)
    }

    pub fn start_all(&mut self) {
        self.machines
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| self.start_replica(id));
    }

    /// Starts replica `id`, unless it has been started and not killed since.
    pub fn start_replica(&mut self, id: ReplicaId) {
        let machine = self.get_machine(id);
        if machine.process.is_some() {
            return;
        }
        let (disk, wall_clock, config) =
            (machine.disk.clone(), machine.wall_clock.clone(), machine.config.clone());
        let mut environment = self.create_environment(&disk);
        environment.wall_clock = wall_clock;
        environment.thread_delay = self.get_machine(id).thread_delay.clone();
        let key = derive_key(&get_replica_host(id));
        let setup = ReplicaSetup {
            listener: self.network.listen(&config.listen_address),
            connector: self.create_connector(&self.machines[&id].outgoing_host, &key),
            network: self.config.clone(),
            client_runtime: None,
            core_count: self.machines[&id].core_count,
            config,
            key,
            environment,
        };
        let process = tokio::spawn(run_replica(setup, CancellationToken::new()));
        self.get_machine(id).process = Some(AbortOnDropHandle::new(process));
    }

    /// Kills the process. Its unsynced writes survive.
    pub fn kill_replica(&mut self, id: ReplicaId) {
        let machine = self.get_machine(id);
        machine.process = None;
        machine.disk = machine.disk.kill_process();
        self.network.reset_connections(&get_replica_host(id));
    }

    /// Kills the process, and loses or tears its unsynced writes.
    pub fn cut_power(&mut self, id: ReplicaId) {
        self.kill_replica(id);
        let machine = self.get_machine(id);
        machine.disk = machine.disk.cut_power();
    }

    /// Replaces the disk of replica `id`, after a power loss, with `disk` or an empty one.
    pub fn replace_disk(&mut self, id: ReplicaId, disk: Option<MemoryFileSystem>) {
        self.kill_replica(id);
        self.get_machine(id).disk =
            disk.unwrap_or_else(|| MemoryFileSystem::new(self.generate_seed()));
        self.cut_power(id);
    }

    /// Returns why replica `id` stopped by itself, if it did. It can then be started again.
    pub async fn take_failure(&mut self, id: ReplicaId) -> Option<ReplicaError> {
        let process = self.get_machine(id).process.take_if(|process| process.is_finished())?;
        self.kill_replica(id);
        process.await.expect("the replica must not panic").err()
    }

    /// Sets the faults of replica `id`. The first call takes effect at its next start.
    pub fn set_faults(&mut self, id: ReplicaId, faults: &Faults) {
        let machine = self.get_machine(id);
        machine.config.fault_injection = Some(FaultInjection { control_file: CONTROL_FILE.into() });
        let contents = toml::to_string(faults).expect("faults have a TOML form");
        machine
            .disk
            .replace_file(CONTROL_FILE.as_ref(), contents.as_bytes())
            .expect("the disk has space");
    }
}
