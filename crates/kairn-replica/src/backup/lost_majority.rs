//! The loss of a majority of disks: telling it from a new network, and the permission to continue.

use std::{path::PathBuf, sync::Arc};

use anyhow::Context;
use kairn_platform::Environment;
use kairn_protocol::Genesis;

use crate::{ReplicaConfig, ReplicaError, node::Node, watch::wait_until};

/// The age of a genesis from which empty disks no longer start its network by themselves.
const BOOTSTRAP_PERIOD_MS: u64 = 7 * 86_400_000;

/// Lets the stopped replica of `config` start although a majority of disks is lost. The cluster then
/// begins a new history epoch, paused. The permission ends when the replica next rejoins.
pub fn allow_lost_majority(
    environment: &Environment,
    config: &ReplicaConfig,
) -> anyhow::Result<()> {
    let (file_system, directory) = (&*environment.file_system, &config.data_directory);
    file_system.create_directory(directory)?;
    let _lock = file_system.lock_directory(directory).context("stop the replica first")?;
    Ok(kairn_consensus::allow_lost_majority(file_system, &directory.join("consensus"))?)
}

/// Holds the id of the network that the replica has served. It is beside the data directory, so
/// that it outlasts the removal or a failed mount of that directory.
fn get_service_marker(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.with_added_extension("served")
}

/// Returns the Unix time from which empty disks everywhere count as a lost majority.
pub(crate) fn read_bootstrap_deadline_ms(
    environment: &Environment,
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> u64 {
    let marker = environment.file_system.read_file(&get_service_marker(config)).ok().flatten();
    let has_served = marker == Some(genesis.compute_network_id().to_string().into_bytes());
    if has_served { 0 } else { genesis.time_ms.saturating_add(BOOTSTRAP_PERIOD_MS) }
}

pub(crate) async fn record_first_service(node: Arc<Node>) -> Result<(), ReplicaError> {
    wait_until(&node.health.is_serving, |is_serving| *is_serving).await;
    let write_marker = |node: &Node| {
        let (path, network_id) = (get_service_marker(&node.config), node.network_id.to_string());
        if let Err(error) = node.environment.file_system.replace_file(&path, network_id.as_bytes())
        {
            // Only the data directory has to be writable, and the bootstrap period still applies.
            tracing::warn!(%error, path = %path.display(), "cannot record that the network has started");
        }
    };
    node.run_blocking(write_marker).await;
    Ok(())
}
