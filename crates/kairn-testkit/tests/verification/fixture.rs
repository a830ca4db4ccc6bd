//! Five replicas, and a recorded run against them.

use std::time::Duration;

use kairn_client::Client;
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::{Faults, testing::*};
use kairn_testkit::verification::*;

pub const REPLICAS: [ReplicaId; 5] =
    [ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4), ReplicaId(5)];
pub const BATCH_INTERVAL_MS: u64 = 1000;

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

pub fn create_member(index: u8) -> (MemberAdmission, SecretKey) {
    let bic = format!("AAA{}DEFF", char::from(b'A' + index));
    let (key, recovery_key) =
        (derive_key(&bic), derive_key(&format!("recovery {bic}")).public_key());
    (MemberAdmission { bic, key: key.public_key(), recovery_key }, key)
}

pub struct Fixture {
    pub cluster: MemoryCluster,
    pub operator: Client,
    pub isolations: Vec<Isolation>,
}

pub fn create_client(cluster: &mut MemoryCluster, key: SecretKey) -> Client {
    let environment = cluster.create_environment(&MemoryFileSystem::new(0));
    let connector = cluster.create_connector("clients", &key);
    Client::new(&cluster.config, key, environment, connector)
}

impl Fixture {
    pub fn start(seed: u64) -> Self {
        let parameters = Parameters {
            batch_interval_ms: BATCH_INTERVAL_MS,
            funding_timeout_ms: 400,
            ..Parameters::default()
        };
        let mut cluster = MemoryCluster::new(seed, 5, parameters);
        cluster.network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(3));
        REPLICAS.iter().for_each(|id| cluster.set_faults(*id, &Faults::default()));
        cluster.start_all();
        let operator = create_client(&mut cluster, derive_key("operator"));
        Self { cluster, operator, isolations: Vec::new() }
    }

    pub async fn get_status(&self, id: ReplicaId) -> Option<ReplicaStatus> {
        self.operator
            .with_replica(id)
            .with_timeout(Duration::from_millis(100))
            .get_status()
            .await
            .ok()
    }

    /// Waits until every replica serves, and returns the leader.
    pub async fn wait_for_recovery(&self) -> ReplicaId {
        for _ in 0..200 {
            let statuses = futures::future::join_all(REPLICAS.map(|id| self.get_status(id))).await;
            let serving: Vec<_> =
                statuses.iter().flatten().filter(|status| status.is_serving).collect();
            let leader = serving.iter().find(|status| status.role == ReplicaRole::Leader);
            if let Some(leader) = leader.filter(|_| serving.len() == REPLICAS.len()) {
                return leader.replica;
            }
            sleep_ms(100).await;
        }
        panic!("the replicas did not recover within 20 s");
    }

    /// Silently drops what `senders` send to `receivers`.
    pub fn block_links(&self, senders: &[ReplicaId], receivers: &[ReplicaId]) {
        for sender in senders.iter().map(|id| get_replica_host(*id)) {
            for receiver in receivers.iter().map(|id| get_replica_host(*id)) {
                self.cluster.network.set_link_blocked(&sender, &receiver, true);
            }
        }
    }

    /// Cuts `minority` off from the other replicas, but not from the clients.
    pub async fn isolate_replicas(&mut self, minority: &[ReplicaId], duration_ms: u64) {
        self.block_links(minority, &list_others(minority));
        self.block_links(&list_others(minority), minority);
        // Messages that were already under way still arrive.
        let start_ms = (self.cluster.wall_clock)() + 10;
        sleep_ms(duration_ms).await;
        let end_ms = (self.cluster.wall_clock)();
        self.isolations.extend(minority.iter().map(|&replica| Isolation {
            replica,
            start_ms,
            end_ms,
        }));
        self.cluster.network.heal();
    }

    /// Records `seconds` of load from ten members, and runs `inject_faults` from its third second.
    pub async fn record_load(
        &mut self,
        seed: u64,
        seconds: u64,
        inject_faults: impl AsyncFnOnce(&mut Self),
    ) -> Vec<Record> {
        let (network, network_id) = (self.cluster.network.clone(), self.operator.network_id());
        let platform = Platform {
            network: self.cluster.config.clone(),
            environment: self.cluster.create_environment(&MemoryFileSystem::new(seed)),
            create_connector: Box::new(move |key| {
                network.create_connector("clients", network_id, key)
            }),
        };
        let keys = Keys {
            operator: derive_key("operator"),
            central_bank: derive_key("central-bank"),
            depository: derive_key("depository"),
            auditor: derive_key("auditor"),
            members: (0..10).map(create_member).collect(),
        };
        let options = Options {
            seed,
            rate: 200,
            duration: Duration::from_secs(seconds),
            instrument_count: 40,
            batch_interval_ms: BATCH_INTERVAL_MS,
            timeout: Duration::from_secs(60),
            data_directory: "/members".into(),
        };
        self.wait_for_recovery().await;
        let (sink, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        // The records hold the run's error, if it has one.
        let _ = tokio::join!(record_run(platform, keys, options, sink), async {
            sleep_ms(3000).await;
            inject_faults(self).await;
        });
        std::iter::from_fn(|| receiver.try_recv().ok()).collect()
    }
}

pub fn list_others(replicas: &[ReplicaId]) -> Vec<ReplicaId> {
    REPLICAS.into_iter().filter(|id| !replicas.contains(id)).collect()
}

/// Returns `leader` and one follower: the largest minority.
pub fn select_minority(leader: ReplicaId) -> [ReplicaId; 2] {
    [leader, ReplicaId(leader.0 % 5 + 1)]
}
