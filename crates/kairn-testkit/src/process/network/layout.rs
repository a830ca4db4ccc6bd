//! The files of a test network. Each node's directory can be copied to its machine by itself, and
//! holds no key but its own.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use kairn_api::{NetworkConfig, load_key, load_secret};
use kairn_client::Client;
use kairn_protocol::ReplicaId;
use kairn_replica::ReplicaConfig;

pub const NETWORK_FILE: &str = "network.toml";
pub const KEY_FILE: &str = "key.pem";
pub const PLAN_FILE: &str = "plan.toml";
pub const MEMBER_CONFIG_FILE: &str = "member.toml";
pub const REPLICA_CONFIG_FILE: &str = "replica.toml";
pub const FAULT_CONTROL_FILE: &str = "faults.toml";
pub const DATA_DIRECTORY: &str = "data";

pub const OPERATOR: &str = "operator";
pub const CENTRAL_BANK: &str = "central-bank";
pub const DEPOSITORY: &str = "depository";
pub const AUDITOR: &str = "auditor";

/// Long enough for a restart of every replica under load.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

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

    pub(crate) fn create_role_client(&self, role: &str) -> Result<Client> {
        Self::create_client(&self.root.join(role))
    }

    pub(crate) fn create_operator_client(&self) -> Result<Client> {
        self.create_role_client(OPERATOR)
    }

    pub(crate) fn create_auditor_client(&self) -> Result<Client> {
        self.create_role_client(AUDITOR)
    }

    /// Returns a client with the key in one node's or role's `directory`.
    pub(crate) fn create_client(directory: &Path) -> Result<Client> {
        let network = NetworkConfig::load(&directory.join(NETWORK_FILE))?;
        let key = load_key(&directory.join(KEY_FILE))?;
        Ok(Client::new_tls(&network, key).with_timeout(REQUEST_TIMEOUT))
    }
}
