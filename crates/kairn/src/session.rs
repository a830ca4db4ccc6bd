//! The options that choose a network and a key, and the client that they give.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use kairn_api::{NetworkConfig, load_key};
use kairn_client::Client;
use kairn_protocol::{find_by_bic, is_valid_isin};

use crate::exit::WRITES;

#[derive(Clone, Debug, clap::Args)]
pub struct NetworkArgs {
    /// A network.toml, or a directory that holds one, as `kairn init` and each node's directory do
    #[arg(long, global = true, env = "KAIRN_NETWORK", default_value = "network")]
    #[arg(value_name = "PATH", help_heading = "Connection")]
    pub network: PathBuf,
}

impl NetworkArgs {
    pub fn get_directory(&self) -> &Path {
        let parent = self.network.parent().filter(|_| self.network.is_file());
        parent.unwrap_or(&self.network)
    }

    pub fn get_network_file(&self) -> PathBuf {
        if self.network.is_file() {
            self.network.clone()
        } else {
            self.network.join("network.toml")
        }
    }

    pub fn load_network(&self) -> anyhow::Result<NetworkConfig> {
        let path = self.get_network_file();
        ensure!(
            path.exists(),
            "{} does not exist: pass --network PATH, or create a test network with `kairn init`",
            path.display()
        );
        Ok(NetworkConfig::load(&path)?)
    }
}

/// The options of a command that talks to the replicas with its own key.
#[derive(Clone, Debug, clap::Args)]
pub struct SessionArgs {
    #[command(flatten)]
    pub network: NetworkArgs,
    /// The private key to act with [default: key.pem in the network directory, or in the
    /// subdirectory of the command's role]
    #[arg(
        long,
        global = true,
        env = "KAIRN_KEY",
        value_name = "FILE",
        help_heading = "Connection"
    )]
    pub key: Option<PathBuf>,
    /// Act with the key of this directory of the network: operator, central-bank, depository,
    /// auditor or a member's BIC
    #[arg(long = "as", global = true, value_name = "NAME", help_heading = "Connection")]
    pub role: Option<String>,
    /// How long to wait for each answer
    #[arg(long, global = true, default_value_t = 10_000, value_name = "MS")]
    #[arg(help_heading = "Connection")]
    pub timeout_ms: u64,
}

impl SessionArgs {
    /// Returns whether the user chose a key, so that the command's default role does not apply.
    pub fn has_explicit_key(&self) -> bool {
        self.key.is_some() || self.role.is_some() || self.get_own_key_file().exists()
    }

    fn get_own_key_file(&self) -> PathBuf {
        self.network.get_directory().join("key.pem")
    }

    pub fn find_key_file(&self, default_role: &str) -> anyhow::Result<PathBuf> {
        if self.role.is_none() && self.has_explicit_key() {
            return Ok(self.key.clone().unwrap_or_else(|| self.get_own_key_file()));
        }
        let role = self.role.as_deref().unwrap_or(default_role);
        let directory = self.network.get_directory();
        let find_key =
            |directory: PathBuf| Some(directory.join("key.pem")).filter(|it| it.exists());
        find_key(directory.join(role))
            .or_else(|| find_by_bic(role, |bic| find_key(directory.join("members").join(bic))))
            .with_context(|| {
                format!("{} has no key.pem for {role}: pass --key FILE", directory.display())
            })
    }

    /// Returns a client for the chosen key, or that of `default_role`. Call it inside a runtime.
    pub fn create_client(&self, default_role: &str) -> anyhow::Result<Client> {
        // The network file is checked first, because its absence explains that of the key.
        self.network.load_network()?;
        self.create_client_for_key(&self.find_key_file(default_role)?)
    }

    pub fn create_client_for_key(&self, key_file: &Path) -> anyhow::Result<Client> {
        Ok(self.load_client_factory(key_file)?())
    }

    pub fn load_client_factory(&self, key_file: &Path) -> anyhow::Result<ClientFactory> {
        let (network, key) = (self.network.load_network()?, load_key(key_file)?);
        let timeout = Duration::from_millis(self.timeout_ms);
        Ok(Box::new(move || {
            Client::new_tls(&network, key.clone())
                .with_timeout(timeout)
                .with_write_observer(&WRITES)
        }))
    }
}

/// In a test network, the central bank issues cash and the depository issues all instruments.
pub fn choose_issuer_role(asset: &str) -> &'static str {
    if is_valid_isin(asset) { "depository" } else { "central-bank" }
}

/// Creates clients with the same key that share no connection.
pub type ClientFactory = Box<dyn Fn() -> Client + Send + Sync>;
