//! The `[fix]` table of `connector.toml`.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use kairn_api::Validate;
use kairn_http::TlsConfig;
use serde::Deserialize;

use super::tags::{TagUse, classify_tag};

const MAX_COMP_ID_BYTES: usize = 64;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixConfig {
    #[serde(default = "get_default_address")]
    pub listen_address: SocketAddr,
    /// The connector's own CompID.
    pub comp_id: String,
    /// Required unless `listen_address` is a loopback address.
    pub tls: Option<TlsConfig>,
    pub sessions: Vec<SessionConfig>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionConfig {
    /// The initiator's `SenderCompID` (49).
    pub comp_id: String,
    /// Holds the Logon's `Password` (554). The connector generates it if the file does not exist.
    /// Required unless the acceptor is on loopback.
    pub password_file: Option<PathBuf>,
    /// Standard tags that Kairn does not read, and that mean nothing for this peer's settlement.
    #[serde(default)]
    pub ignored_tags: Vec<u32>,
}

fn get_default_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7311).into()
}

impl FixConfig {
    /// Returns every path, so that the caller can resolve it against its configuration file.
    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls_files =
            self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        tls_files.chain(self.sessions.iter_mut().flat_map(|session| &mut session.password_file))
    }
}

impl Validate for FixConfig {
    fn validate(&self) -> Result<(), String> {
        let address = self.listen_address;
        let require_key = |key: &str, is_present| match is_present || address.ip().is_loopback() {
            true => Ok(()),
            false => Err(format!(
                "{key} is required, because fix.listen_address {address} is not a loopback address"
            )),
        };
        require_key("fix.tls", self.tls.is_some())?;
        check_comp_id(&self.comp_id)?;
        let mut comp_ids = HashSet::new();
        for SessionConfig { comp_id, password_file, ignored_tags } in &self.sessions {
            check_comp_id(comp_id)?;
            require_key(&format!("session {comp_id}: password_file"), password_file.is_some())?;
            let is_read = |tag: &&u32| matches!(classify_tag(**tag), TagUse::Read(_));
            if let Some(tag) = ignored_tags.iter().find(is_read) {
                return Err(format!(
                    "session {comp_id}: ignored_tags has {tag}, which Kairn reads"
                ));
            }
            if !comp_ids.insert(comp_id) {
                return Err(format!("fix.sessions has comp_id {comp_id} more than once"));
            }
        }
        (!comp_ids.is_empty()).then_some(()).ok_or_else(|| "fix.sessions is empty".to_owned())
    }
}

/// A session's CompID is also a part of its directory's name, and a metric's label.
fn check_comp_id(comp_id: &str) -> Result<(), String> {
    let is_valid = (1..=MAX_COMP_ID_BYTES).contains(&comp_id.len())
        && comp_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_valid.then_some(()).ok_or_else(|| {
        format!("comp_id {comp_id:?} is not 1 to {MAX_COMP_ID_BYTES} letters, digits, -, _ or .")
    })
}
