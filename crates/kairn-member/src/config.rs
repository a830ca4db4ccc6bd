//! `member.toml`.

use std::path::{Path, PathBuf};

use kairn_api::{ConfigError, Validate, load_toml, resolve_path};
use kairn_http::ServerConfig;
use kairn_protocol::limits::MAX_AMOUNT;
use serde::{Deserialize, Serialize};

use crate::{FundingPolicy, NodeOptions};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// See [`NodeOptions::is_standby`].
    #[serde(default)]
    pub standby: bool,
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
            holds_conflicts: get_default_holds_conflicts(),
            skips_padded_id_check: false,
            funding: FundingPolicy::default(),
            api: None,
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
        if batch_cash_limit.is_none() && (daily_cash_limit.is_some() || requires_own_record) {
            return Err("funding.daily_cash_limit and funding.requires_own_record have no effect \
                        without funding.batch_cash_limit"
                .to_owned());
        }
        if self.key_file.starts_with(&self.data_directory) {
            return Err("key_file must be outside data_directory, which may be lost".to_owned());
        }
        self.api.as_ref().map_or(Ok(()), |api| api.validate("api"))
    }
}
