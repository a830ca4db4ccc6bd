//! The subcommands, and the dispatch to their modules.

use crate::{commands::*, logging::LogFormat, output::Output};

/// Kairn settles matched trades in netted batches, on a replicated ledger.
#[derive(Debug, clap::Parser)]
#[command(name = "kairn", version, max_term_width = 100)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    /// Print the result, and any error, as JSON
    #[arg(long, global = true, help_heading = "Output")]
    pub json: bool,
    /// The format of the logs on standard error. KAIRN_LOG sets their filter, such as `debug`
    #[arg(long, global = true, env = "KAIRN_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", help_heading = "Output")]
    pub log_format: LogFormat,
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show each replica's role and progress, and the batches in flight
    Status(status::StatusArgs),
    /// Show a batch's phase, digests and counts
    Batch(batch::BatchArgs),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Status(args) => status::run(args, output),
            Self::Batch(args) => batch::run(args, output),
        }
    }
}
