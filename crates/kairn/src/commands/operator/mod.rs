//! `kairn operator`: the association's commands.

pub mod admission;
mod backlog;
mod calendar;
mod close_out;
pub mod gateways;
mod genesis;
mod proposal;
mod quorum;
mod replica_guards;
mod replicas;
pub mod rules;

use std::path::{Path, PathBuf};

use anyhow::ensure;
use kairn_client::Client;
use kairn_protocol::{Command, IssuerId, Principal, PublicKey};

use crate::{output::Output, session::SessionArgs};

#[derive(Debug, clap::Args)]
pub struct OperatorArgs {
    #[command(subcommand)]
    command: OperatorCommand,
    #[command(flatten)]
    session: SessionArgs,
    /// With a quorum: write the command to this file for the officers, or send it once they have approved it
    #[arg(long, global = true, value_name = "FILE")]
    proposal: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum OperatorCommand {
    /// Write the network.toml of a new network, from the public keys of its founders
    CreateNetwork(genesis::CreateNetworkArgs),
    /// As an officer, offline: sign the command in a proposal with --key
    Approve(quorum::ApproveArgs),
    #[command(flatten)]
    Online(OnlineCommand),
}

/// The commands that need a running network.
#[derive(Debug, clap::Subcommand)]
enum OnlineCommand {
    /// Admit members, from the admission.toml files that `kairn keygen --bic` wrote
    AdmitMember {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Admit a depository, and print its issuer id
    AdmitIssuer { public_key: PublicKey },
    /// Let an issuer register this recovery key, with `kairn key add-recovery`. The central bank is issuer 0
    PermitRecoveryKey { issuer: u16, public_key: PublicKey },
    /// Admit an auditor, who can read everything and write nothing
    AdmitAuditor { public_key: PublicKey },
    /// Revoke an auditor's key, by the id that its admission printed. It needs rules 2
    RevokeAuditor { id: u16 },
    /// List instruments. Those that are already listed for the issuer are skipped
    ListInstruments(admission::ListInstrumentsArgs),
    /// Show the count and the value of each member's rolled trades, the highest value first
    Backlog,
    /// Reject a member's new trades, and keep its pending ones out of the batches
    Suspend { bic: String },
    /// Suspend a member, block its withdrawals, and let each counterparty cancel their trades alone
    DeclareDefault { bic: String },
    /// Revoke the keys of a suspended member that has no balance and no pending trade. It is final
    RemoveMember { bic: String },
    /// End a member's suspension, and its default
    Reinstate {
        bic: String,
        /// Proceed even if the member's node has not reported the newest activated rules
        #[arg(long)]
        force: bool,
    },
    /// Show the network's parameters, or change those that are given
    Parameters(rules::ParametersArgs),
    /// Start or move the batch schedule. No batch closes before the first such command
    Schedule(rules::ScheduleArgs),
    /// Show the coming business dates, or set them from a file. The network settles only between a date's
    /// opening and its cut-off
    Calendar(calendar::CalendarArgs),
    /// Confirm the current time, so that dates open again after a long outage or a jump of the replicas' clocks
    ConfirmTime(calendar::ConfirmTimeArgs),
    /// Stop closing and settling batches. Members can still submit, hold and cancel
    Pause,
    /// End a pause, such as the one with which a restored network starts
    Resume,
    /// Let members withdraw during the pause after a loss of data, once replaced keys are replaced again
    AllowWithdrawals,
    /// Let the next batch move the ledger's clock back, if it is ahead of the replicas' clocks
    RewindClock,
    /// Apply newer settlement rules from a future batch, once every node supports them
    ActivateRules(rules::ActivateRulesArgs),
    /// Add a replica, or change the address of one with the same id and key
    AddReplica(replicas::AddReplicaArgs),
    /// Remove a replica, and revoke its key
    RemoveReplica(replicas::RemoveReplicaArgs),
    /// Remove a replica, and add one with a new id and key
    ReplaceReplica(replicas::ReplaceReplicaArgs),
    #[command(flatten)]
    Gateway(gateways::GatewayCommand),
    /// Show the officers whose approvals the operator's commands need
    Quorum,
    /// Register or replace those officers. It needs --proposal, and the approvals of the current and the new ones
    SetQuorum(quorum::SetQuorumArgs),
    /// Write a network.toml with the current replicas
    ExportNetwork { file: PathBuf },
}

pub fn run(args: OperatorArgs, output: Output) -> anyhow::Result<()> {
    match args.command {
        OperatorCommand::CreateNetwork(args) => genesis::create_network(args, output),
        OperatorCommand::Approve(approval) => {
            quorum::approve_proposal(approval, &args.session, output)
        }
        OperatorCommand::Online(command) => {
            crate::block_on(run_online(command, &args.session, args.proposal.as_deref(), output))
        }
    }
}

async fn run_online(
    command: OnlineCommand,
    session: &SessionArgs,
    proposal: Option<&Path>,
    output: Output,
) -> anyhow::Result<()> {
    use OnlineCommand::*;
    let mut client: Client = session.create_client("operator")?.bind_to_current_state().await?;
    let principal = client.get_principal().await?;
    let is_read = matches!(&command, Backlog | Quorum | ExportNetwork { .. } | Parameters(_))
        || matches!(&command, Calendar(args) if args.is_read());
    if matches!(principal, Principal::Operator | Principal::Officer(_)) {
        client =
            quorum::attach_proposal(&client, proposal, matches!(command, SetQuorum(_))).await?;
    } else {
        ensure!(
            is_read,
            "this command needs the operator's key, and the key is that of {principal}"
        );
    }
    let client = &client;
    match command {
        AdmitMember { files } => admission::admit_members(client, &files, output).await,
        AdmitIssuer { public_key: key } => {
            admission::admit_key(client, "issuer", Command::AdmitIssuer { key }, output).await
        }
        AdmitAuditor { public_key: key } => {
            admission::admit_key(client, "auditor", Command::AdmitAuditor { key }, output).await
        }
        PermitRecoveryKey { issuer, public_key } => {
            admission::permit_recovery_key(client, issuer, public_key, output).await
        }
        RevokeAuditor { id } => admission::revoke_auditor(client, id, output).await,
        ListInstruments(args) => {
            admission::list_instruments(client, IssuerId(args.issuer), args.isins, output).await
        }
        Backlog => backlog::show_backlog(client, output).await,
        Suspend { bic } => admission::set_suspended(client, &bic, true, output).await,
        DeclareDefault { bic } => close_out::declare_default(client, &bic, output).await,
        RemoveMember { bic } => close_out::remove_member(client, &bic, output).await,
        Reinstate { bic, force } => {
            if !force {
                admission::check_member_rules(client, &bic).await?;
            }
            admission::set_suspended(client, &bic, false, output).await
        }
        Parameters(args) => rules::update_parameters(client, args, output).await,
        Schedule(args) => rules::set_schedule(client, args, output).await,
        Calendar(args) => calendar::run_calendar(client, args, output).await,
        ConfirmTime(args) => calendar::confirm_time(client, args, output).await,
        Pause => rules::set_paused(client, true, output).await,
        Resume => rules::set_paused(client, false, output).await,
        AllowWithdrawals => rules::allow_withdrawals(client, output).await,
        RewindClock => rules::rewind_clock(client, output).await,
        ActivateRules(args) => rules::activate_rules(client, args, output).await,
        AddReplica(args) => replicas::add_replica(client, args, output).await,
        RemoveReplica(args) => replicas::remove_replica(client, args, output).await,
        ReplaceReplica(args) => replicas::replace_replica(client, args, output).await,
        Gateway(command) => gateways::run(client, command, output).await,
        Quorum => quorum::show_quorum(client, output).await,
        SetQuorum(args) => quorum::set_quorum(client, args, output).await,
        ExportNetwork { file } => replicas::export_network(client, session, &file, output).await,
    }
}
