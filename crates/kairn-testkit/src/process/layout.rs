//! The files of a test network. Each node's directory can be copied to its machine by itself, and
//! holds no key but its own.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use kairn_api::{NetworkConfig, TlsConnector, load_key, load_secret};
use kairn_client::Client;
use kairn_member::{ApiConfig, MemberConfig};
use kairn_platform::Environment;
use kairn_protocol::{GatewayId, MemberId, ReplicaId};
use kairn_replica::ReplicaConfig;
use tokio::sync::Semaphore;

use crate::{
    RunPlan,
    driver::{AUDITOR, Endpoint},
    record::{Recorder, Sink},
    run::ReplicaMonitor,
};

pub const NETWORK_FILE: &str = "network.toml";
pub const KEY_FILE: &str = "key.pem";
pub const PLAN_FILE: &str = "plan.toml";
pub const MEMBER_CONFIG_FILE: &str = "member.toml";
pub const REPLICA_CONFIG_FILE: &str = "replica.toml";
pub const FAULT_CONTROL_FILE: &str = "faults.toml";
pub const DATA_DIRECTORY: &str = "data";

const MAX_CONCURRENT_AGREEMENTS: usize = 64;

/// Simulated members share one disk, often with the replicas. After each batch all of them sync
/// their statements, and without this limit a replica's log would queue behind hundreds of syncs.
static MEMBER_DISK_PERMITS: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Semaphore::new(2).into());

#[derive(Clone, Debug)]
pub struct NetworkLayout {
    root: PathBuf,
}

impl NetworkLayout {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_network_file(&self) -> PathBuf {
        self.root.join(NETWORK_FILE)
    }

    pub fn get_plan_file(&self) -> PathBuf {
        self.root.join(PLAN_FILE)
    }

    pub fn get_member_directory(&self, bic: &str) -> PathBuf {
        self.root.join("members").join(bic)
    }

    pub(crate) fn get_admissions_file(&self) -> PathBuf {
        self.root.join("admissions.toml")
    }

    pub(crate) fn get_recovery_key_file(&self, bic: &str) -> PathBuf {
        self.root.join("recovery-keys").join(format!("{bic}.pem"))
    }

    pub(crate) fn get_replica_directory(&self, replica: ReplicaId) -> PathBuf {
        self.root.join("replicas").join(replica.to_string())
    }

    pub(crate) fn get_gateway_directory(&self, gateway: GatewayId) -> PathBuf {
        self.root.join("gateways").join(gateway.to_string())
    }

    pub(crate) fn get_replica_config_file(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join(REPLICA_CONFIG_FILE)
    }

    pub(crate) fn get_replica_data_directory(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join(DATA_DIRECTORY)
    }

    pub(crate) fn get_fault_control_file(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join(FAULT_CONTROL_FILE)
    }

    pub(crate) fn load_network(&self) -> Result<NetworkConfig> {
        Ok(NetworkConfig::load(&self.get_network_file())?)
    }

    /// Returns the URL, with its token, of the console of `replica`, if that runs here and has one.
    pub(crate) fn find_console_url(&self, replica: ReplicaId) -> Option<String> {
        let config_file = self.get_replica_config_file(replica);
        let console = ReplicaConfig::load(&config_file).ok()?.console?;
        let token = load_secret(&console.token_file).ok()?;
        Some(format!("{}/#token={token}", console.format_url()))
    }

    pub(crate) fn create_member_client(&self, bic: &str) -> Result<Client> {
        Ok(load_endpoint(&self.get_member_directory(bic))?.create_client())
    }

    /// Signs the agreements of `members`, as their nodes would.
    pub(crate) async fn sign_agreements(
        &self,
        plan: &RunPlan,
        members: Vec<MemberId>,
    ) -> Result<()> {
        let sign_agreements = async |member: MemberId| {
            let client =
                self.create_member_client(&plan.scenario.members[member.to_index()].bic)?;
            Ok(client.execute(&plan.build_agreements(member)).await.map(drop)?)
        };
        let agreements = stream::iter(members).map(sign_agreements);
        agreements.buffer_unordered(MAX_CONCURRENT_AGREEMENTS).try_collect().await
    }

    pub(crate) fn create_monitor(&self, sink: Sink) -> Result<ReplicaMonitor> {
        let auditor = load_endpoint(&self.root.join(AUDITOR))?;
        Ok(ReplicaMonitor::new(auditor, Recorder::from_system_clock(sink)))
    }
}

/// Reads one node's or role's `directory`.
pub(super) fn load_endpoint(directory: &Path) -> Result<Endpoint> {
    build_endpoint([NETWORK_FILE, KEY_FILE, DATA_DIRECTORY].map(|name| directory.join(name)))
}

pub(super) fn load_member_endpoint(directory: &Path) -> Result<Endpoint> {
    let config = MemberConfig::load(&directory.join(MEMBER_CONFIG_FILE))?;
    let mut endpoint =
        build_endpoint([config.network_file, config.key_file, config.data_directory])?;
    let api_address =
        config.api.map_or_else(ApiConfig::get_default_address, |it| it.listen_address);
    endpoint.first_api_port = Some(api_address.port());
    endpoint.environment.disk_permits = Some(MEMBER_DISK_PERMITS.clone());
    Ok(endpoint)
}

fn build_endpoint([network_file, key_file, data_directory]: [PathBuf; 3]) -> Result<Endpoint> {
    let (network, key) = (NetworkConfig::load(&network_file)?, load_key(&key_file)?);
    let connector = Arc::new(TlsConnector::new(network.compute_network_id(), &key));
    Ok(Endpoint {
        network,
        key,
        environment: Environment::from_system(),
        connector,
        data_directory,
        first_api_port: None,
    })
}
