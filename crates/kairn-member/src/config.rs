//! `member.toml`.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use kairn_api::{ConfigError, Validate, load_toml, resolve_path};
use kairn_protocol::limits::MAX_AMOUNT;
use serde::{Deserialize, Serialize};

use crate::FundingPolicy;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    #[serde(default)]
    pub funding: FundingPolicy,
    /// The back-office API, which is off if absent.
    pub api: Option<ApiConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    #[serde(default = "get_default_listen_address")]
    pub listen_address: SocketAddr,
    /// Holds the bearer token. The node generates it if the file does not exist.
    pub token_file: PathBuf,
    /// Required unless `listen_address` is a loopback address.
    pub tls: Option<TlsConfig>,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

fn get_default_listen_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7300).into()
}

impl MemberConfig {
    /// Returns a configuration that answers no funding call and has no API.
    pub fn new(network_file: PathBuf, key_file: PathBuf, data_directory: PathBuf) -> Self {
        Self {
            network_file,
            key_file,
            data_directory,
            funding: FundingPolicy::default(),
            api: None,
        }
    }

    /// Reads and validates `path`, and resolves the paths in it relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        let mut paths =
            vec![&mut config.network_file, &mut config.key_file, &mut config.data_directory];
        if let Some(api) = &mut config.api {
            paths.push(&mut api.token_file);
            paths.extend(
                api.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]),
            );
        }
        for relative_path in paths {
            *relative_path = resolve_path(path, relative_path);
        }
        Ok(config)
    }
}

impl Validate for MemberConfig {
    fn validate(&self) -> Result<(), String> {
        let FundingPolicy { batch_cash_limit, daily_cash_limit, requires_own_record } =
            self.funding;
        if batch_cash_limit > Some(MAX_AMOUNT) {
            return Err("funding.batch_cash_limit must be at most 2^63 - 1".to_owned());
        }
        if batch_cash_limit.is_none() && (daily_cash_limit.is_some() || requires_own_record) {
            return Err("funding.daily_cash_limit and funding.requires_own_record have no effect \
                        without funding.batch_cash_limit"
                .to_owned());
        }
        if self.key_file.starts_with(&self.data_directory) {
            return Err("key_file must be outside data_directory, which may be lost".to_owned());
        }
        match &self.api {
            Some(api) if api.tls.is_none() && !api.listen_address.ip().is_loopback() => {
                Err(format!(
                    "api.tls is required, because api.listen_address {} is not a loopback address",
                    api.listen_address
                ))
            }
            _ => Ok(()),
        }
    }
}
