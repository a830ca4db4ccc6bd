//! The `[api]` table of `member.toml`, and the `[console]` table of `replica.toml`.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig<const DEFAULT_PORT: u16> {
    #[serde(default = "ServerConfig::<DEFAULT_PORT>::get_default_address")]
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

impl<const DEFAULT_PORT: u16> ServerConfig<DEFAULT_PORT> {
    pub fn get_default_address() -> SocketAddr {
        (Ipv4Addr::LOCALHOST, DEFAULT_PORT).into()
    }

    /// Returns every path, so that the caller can resolve it against its configuration file.
    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls_files =
            self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        tls_files.chain([&mut self.token_file])
    }

    /// Refuses settings under which the token would cross a network unencrypted.
    pub fn validate(&self, table_name: &str) -> Result<(), String> {
        let address = self.listen_address;
        if self.tls.is_none() && !address.ip().is_loopback() {
            return Err(format!(
                "{table_name}.tls is required, because {table_name}.listen_address {address} is \
                 not a loopback address"
            ));
        }
        Ok(())
    }

    pub fn format_url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.listen_address)
    }
}
