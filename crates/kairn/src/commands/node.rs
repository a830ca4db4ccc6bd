//! `kairn replica`, `kairn gateway` and `kairn member`: the long-running nodes.

use std::path::PathBuf;

use kairn_gateway::GatewayConfig;
use kairn_member::MemberConfig;
use kairn_replica::ReplicaConfig;

#[derive(Debug, clap::Args)]
pub struct NodeArgs {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_gateway(args: NodeArgs) -> anyhow::Result<()> {
    kairn_gateway::run_process(GatewayConfig::load(&args.config)?)
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    kairn_member::run_process(MemberConfig::load(&args.config)?)
}

pub fn run_replica(args: NodeArgs) -> anyhow::Result<()> {
    kairn_replica::run_process(ReplicaConfig::load(&args.config)?)
}
