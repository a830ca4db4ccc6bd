//! `kairn replica` and `kairn member`: the long-running nodes.

use std::path::PathBuf;

use kairn_member::MemberConfig;

#[derive(Debug, clap::Args)]
pub struct NodeArgs {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    kairn_member::run_process(MemberConfig::load(&args.config)?)
}
