//! `kairn member`: one member node as a process.

use std::sync::Arc;

use kairn_api::{NetworkConfig, TlsConnector, Validate, load_key};
use kairn_platform::Environment;
use tokio::signal::unix::{SignalKind, signal};

use crate::{MemberConfig, MemberNode, NodeConfig};

/// Runs the node until SIGTERM or SIGINT, or until it fails.
pub fn run_process(config: MemberConfig) -> anyhow::Result<()> {
    config.validate().map_err(anyhow::Error::msg)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let network = NetworkConfig::load(&config.network_file)?;
        let key = load_key(&config.key_file)?;
        let connector = Arc::new(TlsConnector::new(network.compute_network_id(), &key));
        let MemberConfig { data_directory, funding, .. } = config;
        let node_config = NodeConfig { network, data_directory, funding, funding_rule: None };
        let node = MemberNode::start(node_config, key, Environment::from_system(), connector, None)
            .await?;
        tokio::select! {
            error = node.wait_for_failure() => return Err(error.into()),
            _ = terminate.recv() => {}
            _ = tokio::signal::ctrl_c() => {}
        }
        node.shut_down().await;
        Ok(())
    })
}
