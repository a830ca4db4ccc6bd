//! `floor.toml`: what one node of the floor needs to know. A real node learns that from the ledger.

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result};
use kairn_api::{NetworkConfig, Validate, load_toml, save_toml, validate_address};
use kairn_client::ServerId;
use kairn_gateway::GatewayConfig;
use kairn_protocol::{MemberId, NetworkId};
use kairn_replica::ReplicaConfig;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{NetworkLayout, run::Admissions};

pub const FLOOR_FILE: &str = "floor.toml";

/// Its addresses are those of the real nodes. See [`shift_port`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub network_id: NetworkId,
    /// A member's gateway, or the leader.
    pub upstream_address: Option<String>,
    pub listen_address: Option<String>,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Role {
    Leader(NetworkSize),
    Follower { id: u64 },
    Gateway { id: u64 },
    Member { id: MemberId },
}

/// The nodes for which the leader waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSize {
    pub follower_count: usize,
    pub gateway_count: usize,
    pub member_count: usize,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Leader(_) => write!(formatter, "the leader"),
            Self::Follower { id } => write!(formatter, "replica {id}"),
            Self::Gateway { id } => write!(formatter, "gateway {id}"),
            Self::Member { id } => write!(formatter, "member {id}"),
        }
    }
}

impl Validate for NodeConfig {
    fn validate(&self) -> Result<(), String> {
        let mut addresses = self.upstream_address.iter().chain(&self.listen_address);
        addresses.try_for_each(|address| validate_address(address))
    }
}

/// Returns the address of the floor's node that runs beside the real node at `address`.
pub fn shift_port(address: &str, port_offset: u16) -> Result<String> {
    let shifted = address.rsplit_once(':').and_then(|(host, port)| {
        Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(port_offset)?))
    });
    shifted.with_context(|| format!("--port-offset {port_offset} takes {address} above port 65535"))
}

/// Writes a `floor.toml` into each node's directory of a new network.
///
/// The first replica leads. A member uses the gateway that its real client prefers, or without
/// gateways the follower that it prefers.
pub fn write_floor_configs(layout: &NetworkLayout, network: &NetworkConfig) -> Result<()> {
    let admissions: Admissions = load_toml(&layout.get_admissions_file())?;
    let (leader, followers) = network.replicas.split_first().context("there is no replica")?;
    let has_gateways = !admissions.gateways.is_empty();
    let entry_points: Vec<_> = if has_gateways {
        admissions.gateways.iter().map(|it| (ServerId::Gateway(it.id), &it.address)).collect()
    } else {
        followers.iter().map(|it| (ServerId::Replica(it.id), &it.address)).collect()
    };
    let network_id = network.compute_network_id();
    let write_config = |directory: PathBuf, role, upstream: Option<&String>, listen_address| {
        let upstream_address = upstream.cloned();
        let config = NodeConfig { network_id, upstream_address, listen_address, role };
        anyhow::Ok(save_toml(&directory.join(FLOOR_FILE), &config)?)
    };
    for replica in &network.replicas {
        let directory = layout.get_replica_directory(replica.id);
        let config = ReplicaConfig::load(&layout.get_replica_config_file(replica.id))?;
        if replica.id == leader.id {
            let size = NetworkSize {
                follower_count: followers.len(),
                gateway_count: entry_points.len(),
                member_count: admissions.members.len(),
            };
            write_config(directory, Role::Leader(size), None, Some(config.listen_address))?;
        } else {
            let role = Role::Follower { id: replica.id.0 };
            let listen_address = (!has_gateways).then_some(config.listen_address);
            write_config(directory, role, Some(&leader.address), listen_address)?;
        }
    }
    for gateway in &admissions.gateways {
        let directory = layout.get_gateway_directory(gateway.id);
        let config = GatewayConfig::load(&directory.join("gateway.toml"))?;
        let role = Role::Gateway { id: gateway.id.0.into() };
        write_config(directory, role, Some(&leader.address), Some(config.listen_address))?;
    }
    admissions.members.par_iter().enumerate().try_for_each(|(index, member)| {
        let preferred = entry_points.iter().min_by_key(|(id, _)| id.compute_rank(member.key));
        let upstream = preferred.map_or(&leader.address, |(_, address)| address);
        let role = Role::Member { id: MemberId(index as u16) };
        write_config(layout.get_member_directory(&member.bic), role, Some(upstream), None)
    })
}
