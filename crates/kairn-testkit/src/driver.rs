//! What a run needs of the machines that it runs on.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures::{FutureExt, future::LocalBoxFuture};
use kairn_api::{Connector, NetworkConfig};
use kairn_client::Client;
use kairn_platform::Environment;
use kairn_protocol::{GatewayId, GatewayInfo, MemberId, ReplicaId, SecretKey};
use kairn_replica::{Faults, ReplicaConfig};

use crate::{clock::RunClock, faults::Fault, run::Admissions};

pub const OPERATOR: &str = "operator";
pub const CENTRAL_BANK: &str = "central-bank";
pub const DEPOSITORY: &str = "depository";
pub const AUDITOR: &str = "auditor";

/// Long enough for a restart of every replica under load.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Replica(ReplicaId),
    Gateway(GatewayId),
    /// A member's machine, by its index. Each has its own disk.
    Member(MemberId, u32),
    /// [`OPERATOR`], [`CENTRAL_BANK`], [`DEPOSITORY`] or [`AUDITOR`].
    Role(&'static str),
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(formatter, "replica-{replica}"),
            Self::Gateway(gateway) => write!(formatter, "gateway-{gateway}"),
            Self::Member(member, index) => write!(formatter, "member-{member}-{index}"),
            Self::Role(role) => formatter.write_str(role),
        }
    }
}

/// One host's key, disk and access to the network.
#[derive(Clone)]
pub struct Endpoint {
    pub network: NetworkConfig,
    pub key: SecretKey,
    pub environment: Environment,
    pub connector: Arc<dyn Connector>,
    pub data_directory: PathBuf,
    /// A member's node serves its HTTP API on the first free port from this one on. Without it, the
    /// member calls its node directly.
    pub first_api_port: Option<u16>,
}

impl Endpoint {
    pub fn create_client(&self) -> Client {
        let Self { network, key, environment, connector, .. } = self.clone();
        Client::new(&network, key, environment, connector).with_timeout(REQUEST_TIMEOUT)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// SIGTERM. The simulation kills instead.
    Terminate,
    Kill,
    /// A kill, in which the simulation also loses or tears unsynced writes.
    PowerLoss,
}

/// Why a replica stopped by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitCause {
    Disk,
    Diverged,
    InjectedCrash,
    Other,
}

pub trait Driver {
    fn create_clock(&self) -> RunClock;
    fn load_admissions(&self) -> Result<Admissions>;
    fn load_replica_config(&self, replica: ReplicaId) -> Result<ReplicaConfig>;
    /// Its file system is valid until the host's node stops.
    fn create_endpoint(&self, host: Host) -> Result<Endpoint>;
    /// Does nothing if the replica runs.
    fn start_replica(&self, replica: ReplicaId) -> Result<()>;
    /// Acts at once, and returns a future that waits for the exit.
    fn stop_replica(&self, replica: ReplicaId, stop: Stop) -> LocalBoxFuture<'_, Result<()>>;
    /// Returns, once, the cause and the description of an exit that nobody requested.
    fn take_exit(&self, replica: ReplicaId) -> Option<(ExitCause, String)>;
    /// Creates the key and the machine of a further gateway.
    fn create_gateway(&self, gateway: GatewayId) -> Result<GatewayInfo>;
    /// Does nothing if the gateway runs, and fails if it has exited by itself.
    fn start_gateway(&self, gateway: GatewayId) -> Result<()>;
    fn kill_gateway(&self, gateway: GatewayId);
    /// Replaces the contents of the replica's fault control file.
    fn set_faults(&self, replica: ReplicaId, faults: &Faults) -> Result<()>;
    /// The process driver blocks both directions, and only between replicas.
    fn set_link_blocked(&self, from: Host, to: Host, is_blocked: bool) -> Result<()>;
    /// Returns the longest time that a change of a link needs to take effect.
    fn get_link_delay(&self) -> Duration;
    /// The process driver pauses no member, because its members share one process.
    fn set_paused(&self, host: Host, is_paused: bool) -> Result<()>;
    /// The process driver shifts only a replica's clock, and only ahead.
    fn set_clock_offset(&self, host: Host, offset_ms: i64) -> Result<()>;

    /// Calls `start_node`, which spawns the tasks of the member node of `host`.
    fn start_member(&self, _host: Host, start_node: &dyn Fn()) {
        start_node();
    }

    /// Called when the tasks of the member node of `host` have been cancelled.
    fn stop_member(&self, _host: Host, _stop: Stop) {}

    /// Injects a fault of [`crate::FaultScope::Simulated`].
    fn inject_hardware_fault<'a>(&'a self, fault: &'a Fault) -> LocalBoxFuture<'a, Result<String>> {
        async { bail!("fault {} runs only in the simulation", fault.kind) }.boxed_local()
    }
}
