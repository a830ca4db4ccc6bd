//! `gateway.toml`.

use std::path::{Path, PathBuf};

use kairn_api::{ConfigError, Validate, load_toml, resolve_path, validate_address};
use kairn_http::ServerConfig;
use serde::{Deserialize, Serialize};

pub type MonitoringConfig = ServerConfig<7700>;

/// One gateway's configuration. Relative paths in the file are relative to the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub listen_address: String,
    /// The health checks and metrics, which are off if absent.
    pub monitoring: Option<MonitoringConfig>,
}

impl GatewayConfig {
    pub fn new(
        network_file: impl Into<PathBuf>,
        key_file: impl Into<PathBuf>,
        listen_address: impl Into<String>,
    ) -> Self {
        Self {
            network_file: network_file.into(),
            key_file: key_file.into(),
            listen_address: listen_address.into(),
            monitoring: None,
        }
    }

    pub fn load(config_file: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(config_file)?;
        let monitoring_paths =
            config.monitoring.iter_mut().flat_map(MonitoringConfig::iter_paths_mut);
        for path in monitoring_paths.chain([&mut config.network_file, &mut config.key_file]) {
            *path = resolve_path(config_file, path);
        }
        Ok(config)
    }
}

impl Validate for GatewayConfig {
    fn validate(&self) -> Result<(), String> {
        validate_address(&self.listen_address)?;
        self.monitoring.as_ref().map_or(Ok(()), |monitoring| monitoring.validate("monitoring"))
    }
}
