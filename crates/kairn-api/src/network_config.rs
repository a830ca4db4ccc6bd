//! `network.toml`: the public description of a network.

use std::path::Path;

use kairn_protocol::{Genesis, NetworkId, ReplicaInfo, limits::MAX_REPLICAS};
use serde::{Deserialize, Serialize};

use crate::{ConfigError, Validate, load_toml, save_toml};

/// What a node needs to find and authenticate a network. It holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkConfig {
    /// Its digest is the network id, so any edit names another network.
    pub genesis: Genesis,
    /// The replicas to contact. A client learns later changes from them.
    pub replicas: Vec<ReplicaInfo>,
}

impl NetworkConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_toml(path)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate().map_err(|cause| ConfigError::new(path, cause))?;
        save_toml(path, self)
    }

    pub fn compute_network_id(&self) -> NetworkId {
        self.genesis.compute_network_id()
    }
}

impl Validate for NetworkConfig {
    fn validate(&self) -> Result<(), String> {
        let Genesis { currency, replicas: first_replicas, parameters, .. } = &self.genesis;
        if currency.len() != 3 || !currency.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(format!("genesis.currency {currency:?} is not three upper-case letters"));
        }
        if parameters.batch_interval_ms == 0 {
            return Err("genesis.parameters.batch_interval_ms must be at least 1".to_owned());
        }
        for (name, count) in
            [("genesis.replicas", first_replicas.len()), ("replicas", self.replicas.len())]
        {
            if !(1..=MAX_REPLICAS).contains(&count) {
                return Err(format!("{name} has {count} entries, expected 1 to {MAX_REPLICAS}"));
            }
        }
        if !first_replicas.is_sorted_by(|left, right| left.id < right.id) {
            return Err("genesis.replicas must be in ascending order of id".to_owned());
        }
        for (index, replica) in self.replicas.iter().enumerate() {
            let ReplicaInfo { id, key, address } = replica;
            validate_address(address).map_err(|cause| format!("replica {id}: {cause}"))?;
            if let Some(other) = self.replicas[..index]
                .iter()
                .find(|other| other.id == *id || other.key == *key || other.address == *address)
            {
                return Err(format!("replicas {} and {id} share an id, key or address", other.id));
            }
        }
        Ok(())
    }
}

/// Checks that `address` is `host:port`, with a host name, an IPv4 address or `[IPv6]`.
pub fn validate_address(address: &str) -> Result<(), String> {
    match address.parse::<http::uri::Authority>() {
        Ok(parts)
            if parts.port().is_some() && !parts.host().is_empty() && !address.contains('@') =>
        {
            Ok(())
        }
        _ => Err(format!("address {address:?} is not of the form host:port")),
    }
}
