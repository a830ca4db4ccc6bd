//! `member.toml`.

use std::{
    net::SocketAddr,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kairn_api::{
    ConfigError, Listener, Validate, bind_tcp_listener, load_toml, resolve_path, validate_address,
};
use kairn_http::ServerConfig;
use kairn_protocol::limits::MAX_AMOUNT;
use serde::{Deserialize, Serialize};

use crate::{FundingPolicy, NodeOptions, PeerSetup, node::DEFAULT_LEASE_TIMEOUT};

const LEASE_TIMEOUTS_MS: RangeInclusive<u64> = 1_000..=3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// See [`NodeOptions::is_standby`].
    #[serde(default)]
    pub standby: bool,
    /// Whether the node takes over by itself while it is not active. The default is true.
    pub takes_over: Option<bool>,
    /// See [`NodeOptions::lease_timeout`].
    pub lease_timeout_ms: Option<u64>,
    /// See [`NodeOptions::holds_conflicts`].
    #[serde(default = "get_default_holds_conflicts")]
    pub holds_conflicts: bool,
    /// Whether the API takes trades of the dates on which release 0.4.0 may have accepted an id with
    /// spaces. Set it only if the back office never submits such a trade again under another id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips_padded_id_check: bool,
    #[serde(default)]
    pub funding: FundingPolicy,
    /// The back-office API, which is off if absent.
    pub api: Option<ApiConfig>,
    /// The link to the member's other node, which is off if absent.
    pub peer: Option<PeerConfig>,
}

/// Both nodes authenticate with the member's key, over TLS.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub listen_address: SocketAddr,
    /// The other node's `listen_address`, as `host:port`.
    pub address: String,
}

impl PeerConfig {
    pub fn to_setup(&self) -> PeerSetup {
        let listen_address = self.listen_address;
        let create_listener =
            Arc::new(move || bind_tcp_listener(listen_address).map(Listener::Tcp));
        PeerSetup { address: self.address.clone(), create_listener }
    }
}

fn get_default_holds_conflicts() -> bool {
    NodeOptions::default().holds_conflicts
}

pub type ApiConfig = ServerConfig<7300>;

impl MemberConfig {
    /// Returns a configuration that answers no funding call and has no API.
    pub fn new(network_file: PathBuf, key_file: PathBuf, data_directory: PathBuf) -> Self {
        Self {
            network_file,
            key_file,
            data_directory,
            standby: false,
            takes_over: None,
            lease_timeout_ms: None,
            holds_conflicts: get_default_holds_conflicts(),
            skips_padded_id_check: false,
            funding: FundingPolicy::default(),
            api: None,
            peer: None,
        }
    }

    pub fn to_options(&self) -> NodeOptions {
        let timeout = self.lease_timeout_ms.map_or(DEFAULT_LEASE_TIMEOUT, Duration::from_millis);
        NodeOptions {
            is_standby: self.standby,
            holds_conflicts: self.holds_conflicts,
            lease_timeout: self.takes_over.unwrap_or(true).then_some(timeout),
        }
    }

    /// Reads and validates `path`, and resolves the paths in it relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        let mut paths =
            vec![&mut config.network_file, &mut config.key_file, &mut config.data_directory];
        paths.extend(config.api.iter_mut().flat_map(ApiConfig::iter_paths_mut));
        for relative_path in paths {
            *relative_path = resolve_path(path, relative_path);
        }
        Ok(config)
    }
}

impl Validate for MemberConfig {
    fn validate(&self) -> Result<(), String> {
        let FundingPolicy { batch_cash_limit, daily_cash_limit, requires_own_record, .. } =
            self.funding;
        if batch_cash_limit > Some(MAX_AMOUNT) {
            return Err("funding.batch_cash_limit must be at most 2^63 - 1".to_owned());
        }
        if self.funding.sweep_threshold > Some(MAX_AMOUNT) {
            return Err("funding.sweep_threshold must be at most 2^63 - 1".to_owned());
        }
        if batch_cash_limit.is_none() && (daily_cash_limit.is_some() || requires_own_record) {
            return Err("funding.daily_cash_limit and funding.requires_own_record have no effect \
                        without funding.batch_cash_limit"
                .to_owned());
        }
        if self.key_file.starts_with(&self.data_directory) {
            return Err("key_file must be outside data_directory, which may be lost".to_owned());
        }
        if let Some(timeout_ms) = self.lease_timeout_ms.filter(|it| !LEASE_TIMEOUTS_MS.contains(it))
        {
            let (min, max) = LEASE_TIMEOUTS_MS.into_inner();
            return Err(format!("lease_timeout_ms is {timeout_ms}, and must be {min} to {max}"));
        }
        if let Some(peer) = &self.peer {
            validate_address(&peer.address).map_err(|error| format!("peer.{error}"))?;
        }
        self.api.as_ref().map_or(Ok(()), |api| api.validate("api"))
    }
}
