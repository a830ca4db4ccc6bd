//! `connector.toml`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use kairn_api::{ConfigError, Validate, load_secret, load_toml, resolve_path};
use kairn_http::ServerConfig;
use kairn_member_api::ApiClient;
use serde::Deserialize;

use crate::{directory::DirectoryConfig, fix::FixConfig, parse_account_id};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    pub data_directory: PathBuf,
    /// The ids by which messages name the member's one account, apart from its BIC.
    #[serde(default)]
    pub accounts: Vec<String>,
    pub member: MemberApiConfig,
    /// Serves `/livez`, `/readyz` and `/metrics`.
    pub monitoring: Option<ServerConfig<7310>>,
    pub fix: Option<FixConfig>,
    pub iso20022: Option<DirectoryConfig>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberApiConfig {
    pub url: String,
    pub token_file: PathBuf,
    /// PEM certificates that replace the system's trusted ones.
    pub certificate_file: Option<PathBuf>,
}

impl ConnectorConfig {
    /// Loads `path`, and resolves the relative paths in it against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        [&mut config.data_directory, &mut config.member.token_file]
            .into_iter()
            .chain(&mut config.member.certificate_file)
            .chain(config.monitoring.iter_mut().flat_map(ServerConfig::iter_paths_mut))
            .chain(config.fix.iter_mut().flat_map(FixConfig::iter_paths_mut))
            .chain(config.iso20022.iter_mut().flat_map(DirectoryConfig::iter_paths_mut))
            .for_each(|relative| *relative = resolve_path(path, relative));
        Ok(config)
    }
}

impl Validate for ConnectorConfig {
    fn validate(&self) -> Result<(), String> {
        self.monitoring.iter().try_for_each(|server| server.validate("monitoring"))?;
        self.accounts.iter().try_for_each(|account| parse_account_id(account).map(drop))?;
        if self.fix.is_none() && self.iso20022.is_none() {
            return Err("the configuration needs a [fix] or an [iso20022] table".to_owned());
        }
        self.fix.iter().try_for_each(FixConfig::validate)
    }
}

impl MemberApiConfig {
    pub(crate) fn create_client(&self) -> anyhow::Result<ApiClient> {
        let read_file = |path: &PathBuf| std::fs::read(path).context(path.display().to_string());
        let certificate = self.certificate_file.as_ref().map(read_file).transpose()?;
        Ok(ApiClient::new(&self.url, &load_secret(&self.token_file)?, certificate.as_deref())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_config(fix_table: &str) -> Result<ConnectorConfig, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!(
            "data_directory = 'data'\nmember = {{ url = 'http://localhost', token_file = 't' }}\n\
             [fix]\ncomp_id = 'KAIRN'\n{fix_table}"
        );
        std::fs::write(&file, text).unwrap();
        ConnectorConfig::load(file.path()).map_err(|error| error.cause)
    }

    #[test]
    fn fix_needs_tls_and_passwords_unless_it_is_on_loopback() {
        let address = "listen_address = '0.0.0.0:7311'\n";
        let tls = "tls = { certificate_file = 'c', key_file = 'k' }\n";
        let open = "sessions = [{ comp_id = 'DESK' }]";
        let protected = "sessions = [{ comp_id = 'DESK', password_file = 'p' }]";
        assert!(load_config(open).unwrap().data_directory.is_absolute());
        assert!(load_config(&format!("{address}{tls}{protected}")).is_ok());
        for (table, expected) in [
            (format!("{address}{protected}"), "fix.tls is required"),
            (format!("{address}{tls}{open}"), "password_file is required"),
            ("sessions = [{ comp_id = 'A', ignored_tags = [64] }]".to_owned(), "Kairn reads"),
            ("sessions = []".to_owned(), "fix.sessions is empty"),
            ("sessions = [{ comp_id = '../x' }]".to_owned(), "\"../x\" is not"),
            ("sessions = [{ comp_id = 'A' }, { comp_id = 'A' }]".to_owned(), "more than once"),
        ] {
            let error = load_config(&table).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn packaged_configuration_is_valid() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/config/connector.toml");
        assert!(ConnectorConfig::load(Path::new(path)).unwrap().fix.is_some());
    }
}
