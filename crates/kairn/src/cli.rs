//! The subcommands, and the dispatch to their modules.

use crate::{commands::*, logging::LogFormat, output::Output, session::SessionArgs};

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
    #[cfg(feature = "harness")]
    #[command(flatten)]
    Harness(harness::HarnessCommand),
    /// Run a replica until SIGTERM or SIGINT
    Replica(node::NodeArgs),
    /// Run a gateway until SIGTERM or SIGINT
    Gateway(node::NodeArgs),
    /// Run a member node until SIGTERM or SIGINT
    Member(node::NodeArgs),
    /// Run a member's connector for FIX and ISO 20022 until SIGTERM or SIGINT
    Connector(node::NodeArgs),
    /// Show each replica's role and progress, and the batches in flight
    Status(status::StatusArgs),
    /// Show a batch's phase, digests and counts
    Batch(batch::BatchArgs),
    /// List the members or the instruments
    Directory(directory::DirectoryArgs),
    #[command(flatten)]
    BackOffice(back_office::BackOfficeCommand),
    /// Issuer: credit cash or securities to members
    Deposit(deposit::DepositArgs),
    /// Issuer: show the supply of each of its assets
    Supply(SessionArgs),
    /// Issuer: list the deposits and redemptions of its assets, from a cursor
    Movements(issuer::MovementsArgs),
    /// Issuer or paying agent: list an asset's holders after a final batch, and the pending trades in it
    Holders(holders::HoldersArgs),
    /// Issuer: list, block and retire instruments, name their paying agent, and record their holders
    Asset(asset::AssetArgs),
    /// Operator: admit, list, suspend, schedule, and change parameters and replicas
    Operator(operator::OperatorArgs),
    /// Generate a key, and for a member also a recovery key and an admission request
    Keygen(keygen::KeygenArgs),
    /// Show, rotate or recover a key
    Key(key::KeyArgs),
    /// Run a scenario through the ledger on a virtual clock, with no network
    Replay(replay::ReplayArgs),
    /// Auditor: recompute the history from the signed commands, and check every promise
    Audit(audit::AuditArgs),
    /// Auditor: copy everything acknowledged so far from the running cluster, and verify the copy
    Backup(backup::BackupArgs),
    /// Fill a stopped replica's empty data directory from a backup
    Restore(backup::RestoreArgs),
}

impl Command {
    /// Returns whether the command runs every member node of a local network in this process.
    pub fn is_local_run(&self) -> bool {
        match self {
            #[cfg(feature = "harness")]
            Self::Harness(command) => command.is_local_run(),
            _ => false,
        }
    }

    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "harness")]
            Self::Harness(command) => command.run(output),
            Self::Replica(args) => node::run_replica(args),
            Self::Gateway(args) => node::run_gateway(args),
            Self::Member(args) => node::run_member(args),
            Self::Connector(args) => node::run_connector(args),
            Self::Status(args) => status::run(args, output),
            Self::Batch(args) => batch::run(args, output),
            Self::Directory(args) => directory::run(args, output),
            Self::BackOffice(command) => back_office::run(command, output),
            Self::Deposit(args) => deposit::run(args, output),
            Self::Supply(args) => issuer::show_supply(args, output),
            Self::Movements(args) => issuer::list_movements(args, output),
            Self::Holders(args) => holders::list_holders(args, output),
            Self::Asset(args) => asset::run(args, output),
            Self::Operator(args) => operator::run(args, output),
            Self::Keygen(args) => keygen::run(args, output),
            Self::Key(args) => key::run(args, output),
            Self::Replay(args) => replay::run(args, output),
            Self::Audit(args) => audit::run(args, output),
            Self::Backup(args) => backup::run_backup(args, output),
            Self::Restore(args) => backup::run_restore(args, output),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_arguments_of_every_subcommand_are_consistent() {
        super::Cli::command().debug_assert();
    }
}
