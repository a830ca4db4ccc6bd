//! One replica and two members with their APIs, on loopback sockets and real files.

use std::{
    net::{SocketAddr, TcpListener, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicU16, AtomicU64, Ordering},
    },
    time::Duration,
};

use kairn_api::{Listener, NetworkConfig, TlsConnector, save_key};
use kairn_client::Client;
use kairn_member::{ApiConfig, MemberConfig};
use kairn_member_api::{ApiClient, ApiClientError, run_member, types::*};
use kairn_platform::Environment;
use kairn_protocol::{MemberId, Parameters, TradeDate};
use kairn_replica::{
    ReplicaConfig, ReplicaSetup, run_replica,
    testing::{MemoryCluster, derive_key},
};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::fixture::*;

pub struct MemberProcess {
    pub config: MemberConfig,
    pub api: ApiClient,
    shutdown: CancellationToken,
    task: JoinHandle<anyhow::Result<()>>,
}

impl MemberProcess {
    pub async fn start(config: MemberConfig) -> Self {
        let process = Self::spawn(config).await;
        process.wait_until_ready().await;
        process
    }

    /// Waits only for the API. It does not request the status, which would load the directory.
    pub async fn spawn(config: MemberConfig) -> Self {
        let shutdown = CancellationToken::new();
        let task = tokio::spawn(run_member(config.clone(), shutdown.clone().cancelled_owned()));
        let api = wait_until(async || {
            assert!(!task.is_finished(), "the member node failed");
            let api = ApiClient::from_config(&config).ok()?;
            (!matches!(api.list_queued().await, Err(ApiClientError::Transport(_)))).then_some(api)
        });
        let api = api.await;
        Self { config, api, shutdown, task }
    }

    pub async fn wait_until_ready(&self) {
        self.wait_until_ready_within(WAIT_TIMEOUT).await
    }

    pub async fn wait_until_ready_within(&self, timeout: Duration) {
        let readiness = poll_until(async || {
            assert!(!self.task.is_finished(), "the member node failed");
            self.api.get_status().await.ok()?.is_ready.then_some(())
        });
        tokio::time::timeout(timeout, readiness).await.expect("the member node is not ready")
    }

    pub async fn stop(self) -> MemberConfig {
        self.shutdown.cancel();
        self.task.await.unwrap().unwrap();
        // The exit of a real process releases the directory lock. Here a disk job of a cancelled start may still hold it.
        let (file_system, directory) =
            (Environment::from_system().file_system, &self.config.data_directory);
        wait_until(async || {
            (!directory.exists() || file_system.lock_directory(directory).is_ok()).then_some(())
        })
        .await;
        self.config
    }
}

pub struct ProcessFixture {
    pub directory: TempDir,
    pub network: NetworkConfig,
    /// The one date of all batches, unless a test has moved the schedule.
    pub date: TradeDate,
    /// How far the replica's clock is ahead.
    pub clock_offset_ms: Arc<AtomicU64>,
    pub replica_shutdown: CancellationToken,
}

impl ProcessFixture {
    /// The replica's clock starts at `start_time_ms`.
    pub async fn start(start_time_ms: u64) -> Self {
        Self::start_with_rules(start_time_ms, kairn_protocol::RULES_VERSION).await
    }

    pub async fn start_with_rules(start_time_ms: u64, rules_version: u32) -> Self {
        Self::start_with_schedule(start_time_ms, rules_version, start_time_ms).await
    }

    async fn start_with_schedule(
        start_time_ms: u64,
        rules_version: u32,
        first_close_ms: u64,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let parameters =
            Parameters { batch_interval_ms: 200, retention_days: 60, ..Parameters::default() };
        let mut network = MemoryCluster::new(0, 1, parameters).config;
        (network.genesis.time_ms, network.replicas[0].address) = (start_time_ms, address.clone());
        network.genesis.rules_version = rules_version;
        network.save(&directory.path().join("network.toml")).unwrap();
        let mut environment = Environment::from_system();
        let start = tokio::time::Instant::now();
        let clock_offset_ms = Arc::new(AtomicU64::new(0));
        let offset_ms = clock_offset_ms.clone();
        environment.wall_clock = Arc::new(move || {
            start_time_ms + start.elapsed().as_millis() as u64 + offset_ms.load(Ordering::Relaxed)
        });
        let key = derive_key("replica-1");
        let mut config = ReplicaConfig::new(1, "", "", directory.path().join("replica"), &address);
        config.tuning.min_free_disk_bytes = 1 << 20;
        let setup = ReplicaSetup {
            listener: Listener::Tcp(listener),
            client_runtime: None,
            connector: Arc::new(TlsConnector::new(network.compute_network_id(), &key)),
            network: network.clone(),
            core_count: 1,
            config,
            key,
            environment,
        };
        let replica_shutdown = CancellationToken::new();
        tokio::spawn(run_replica(setup, replica_shutdown.clone()));
        let fixture = Self {
            directory,
            network,
            date: TradeDate::from_time_ms(start_time_ms),
            clock_offset_ms,
            replica_shutdown,
        };
        provision_network(|name| fixture.connect(name), first_close_ms).await;
        fixture
    }

    /// Starts at noon of the machine's date, around which the node searches for a trade.
    pub async fn start_today() -> Self {
        Self::start(get_noon_ms()).await
    }

    /// The first batch closes after an hour.
    pub async fn start_today_without_close() -> Self {
        Self::start_without_close(get_noon_ms()).await
    }

    pub async fn start_without_close(start_time_ms: u64) -> Self {
        let rules_version = kairn_protocol::RULES_VERSION;
        Self::start_with_schedule(start_time_ms, rules_version, start_time_ms + 3_600_000).await
    }

    pub fn connect(&self, name: &str) -> Client {
        let key = derive_key(name);
        let connector = Arc::new(TlsConnector::new(self.network.compute_network_id(), &key));
        Client::new(&self.network, key, Environment::from_system(), connector)
    }

    pub fn create_config(&self, member: MemberId) -> MemberConfig {
        let directory = self.directory.path().join(get_bic(member));
        let network_file = self.directory.path().join("network.toml");
        let mut config =
            MemberConfig::new(network_file, directory.join("key.pem"), directory.join("data"));
        save_key(&config.key_file, &derive_key(&get_bic(member))).unwrap();
        config.funding = UNLIMITED_FUNDING;
        config.api = Some(ApiConfig {
            listen_address: find_free_address(),
            token_file: directory.join("token"),
            tls: None,
        });
        config
    }

    /// Starts a node that cannot reach the replica until the returned token is cancelled.
    pub async fn spawn_disconnected(
        &self,
        config: &MemberConfig,
    ) -> (MemberProcess, CancellationToken) {
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut network, mut config) = (self.network.clone(), config.clone());
        let proxy_address = proxy.local_addr().unwrap().to_string();
        let address = std::mem::replace(&mut network.replicas[0].address, proxy_address);
        config.network_file = self.directory.path().join(format!("{}.toml", rand::random::<u64>()));
        config.api.as_mut().unwrap().listen_address = find_free_address();
        network.save(&config.network_file).unwrap();
        let reconnection = CancellationToken::new();
        let reconnected = reconnection.clone().cancelled_owned();
        tokio::spawn(async move {
            reconnected.await;
            while let Ok((mut client, _)) = proxy.accept().await
                && let Ok(mut server) = tokio::net::TcpStream::connect(&address).await
            {
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
            }
        });
        (MemberProcess::spawn(config).await, reconnection)
    }

    pub async fn start_members(&self) -> (MemberProcess, MemberProcess) {
        let [buyer, seller] =
            [BUYER, SELLER].map(|member| MemberProcess::start(self.create_config(member)));
        tokio::join!(buyer, seller)
    }

    pub fn create_trade(&self, trade_id: &str, amount: u64) -> TradeRequest {
        TradeRequest {
            trade_id: trade_id.to_owned(),
            trade_date: self.date.to_string(),
            buyer: get_bic(BUYER),
            seller: get_bic(SELLER),
            isin: ISIN.to_owned(),
            quantity: U64(1),
            amount: U64(amount),
            ..TradeRequest::default()
        }
    }
}

impl Drop for ProcessFixture {
    fn drop(&mut self) {
        self.replica_shutdown.cancel();
    }
}

pub fn get_noon_ms() -> u64 {
    let today = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
    today.to_time_ms() + kairn_protocol::DAY_MS / 2
}

/// Each call has its own port below the ephemeral range, so that no other socket takes it first.
/// The UDP port of the same number stays bound, so that a concurrent test process skips it too.
pub fn find_free_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(30_100);
    let ports = std::iter::repeat_with(|| NEXT_PORT.fetch_add(1, Ordering::Relaxed));
    let mut addresses = ports.map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let reserve_address = |address| {
        let reservation = UdpSocket::bind(address).ok()?;
        TcpListener::bind(address).ok()?;
        std::mem::forget(reservation);
        Some(address)
    };
    addresses.find_map(reserve_address).unwrap()
}

async fn poll_until<T>(mut check: impl AsyncFnMut() -> Option<T>) -> T {
    loop {
        match check().await {
            Some(value) => return value,
            None => tokio::time::sleep(Duration::from_millis(20)).await,
        }
    }
}

#[track_caller]
pub fn wait_until<T>(check: impl AsyncFnMut() -> Option<T>) -> impl Future<Output = T> {
    await_bounded(poll_until(check))
}

pub async fn wait_for_state(api: &ApiClient, trade_id: &str, state: TradeState) -> TradeDetails {
    wait_until(async || {
        api.get_trade(trade_id, None).await.ok().filter(|trade| trade.status == state)
    })
    .await
}

pub async fn wait_for_roll(api: &ApiClient, trade_id: &str, reason: &str) -> PendingTradeView {
    let get_pending = async || api.get_trade(trade_id, None).await.ok()?.pending;
    wait_until(async || {
        get_pending().await.filter(|pending| pending.roll_reason.as_deref() == Some(reason))
    })
    .await
}

pub fn get_error_code<T: std::fmt::Debug>(result: Result<T, ApiClientError>) -> String {
    match result {
        Err(ApiClientError::Response { code, .. }) => code,
        result => panic!("expected an error response, got {result:?}"),
    }
}

pub fn copy_directory(source: &std::path::Path, target: &std::path::Path) {
    let status = std::process::Command::new("cp").arg("-r").arg(source).arg(target).status();
    assert!(status.unwrap().success(), "cannot copy {source:?} to {target:?}");
}
