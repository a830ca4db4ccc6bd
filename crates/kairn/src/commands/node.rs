//! `kairn replica`, `kairn gateway`, `kairn member` and `kairn connector`: the long-running nodes.

use std::path::PathBuf;

use kairn_connector::ConnectorConfig;
use kairn_gateway::GatewayConfig;
use kairn_member::MemberConfig;
use kairn_replica::ReplicaConfig;

#[derive(Debug, clap::Args)]
pub struct NodeArgs {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_connector(args: NodeArgs) -> anyhow::Result<()> {
    enforce_core_limit()?;
    kairn_connector::run_process(ConnectorConfig::load(&args.config)?)
}

pub fn run_gateway(args: NodeArgs) -> anyhow::Result<()> {
    enforce_core_limit()?;
    kairn_gateway::run_process(GatewayConfig::load(&args.config)?)
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    enforce_core_limit()?;
    kairn_member_api::run_process(MemberConfig::load(&args.config)?)
}

pub fn run_replica(args: NodeArgs) -> anyhow::Result<()> {
    enforce_core_limit()?;
    kairn_replica::run_process(ReplicaConfig::load(&args.config)?)
}

/// A core dump would hold the signing key, and Linux ignores the limit on its size if it pipes dumps to a
/// program. So a hard limit of 0, which the systemd units set, turns dumps off.
fn enforce_core_limit() -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{DumpableBehavior, Resource, getrlimit, set_dumpable_behavior};
        if getrlimit(Resource::Core).maximum == Some(0) {
            set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        }
    }
    Ok(())
}
