//! The operator pauses settlement, rewinds the clock and activates rules 4.

use kairn_api::NetworkConfig;
use kairn_protocol::Genesis;

use crate::fixture::*;

impl Workspace {
    pub fn start_trading_network_with_rules(rules_version: u32) -> Self {
        Self::start_trading_network_with_genesis(|genesis| genesis.rules_version = rules_version)
    }

    fn start_trading_network_with_genesis(edit_genesis: impl FnOnce(&mut Genesis)) -> Self {
        Self::start_configured_trading_network(|workspace| {
            let path = workspace.get_path("network/network.toml");
            let mut network = NetworkConfig::load(&path).unwrap();
            edit_genesis(&mut network.genesis);
            network.save(&path).unwrap();
        })
    }
}
