//! `kairn load`: the steps of a benchmark that is spread over many machines.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use kairn_testkit::{
    Isolation, LossLimits, MemberRunOptions, MergeOptions, NetworkLayout, RunPlan, drain_run,
    merge_run, probe_run, provision_network, run_members, verify_run,
};

use super::{TimingsArgs, create_progress_sink, print_and_write_report};
use crate::{
    block_on,
    output::{Output, format_time},
    session::NetworkArgs,
};

#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    #[command(subcommand)]
    step: Step,
    /// The plan to follow, the same on every machine [default: plan.toml in the network's or the
    /// first member's directory]
    #[arg(long, global = true, value_name = "FILE")]
    plan: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Operator: provision the network, wait for every member, and set the common start time
    Provision {
        #[command(flatten)]
        network: NetworkArgs,
        /// How long to wait for the members
        #[arg(long, default_value_t = 600, value_name = "SECONDS")]
        wait_seconds: u64,
        /// Start without up to this many members, once no other has started for 20 s. Their keys must
        /// be in the network's directory
        #[arg(long, default_value_t = 0, value_name = "N")]
        max_lost_members: usize,
    },
    /// Run simulated members to the end of the plan, and write their summaries and their record
    Members {
        /// One member's directory, or several
        #[arg(required = true, value_name = "DIRECTORY")]
        directories: Vec<PathBuf>,
        /// The directory for the summaries and the record
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        /// How long to wait for the start of the run
        #[arg(long, default_value_t = 600, value_name = "SECONDS")]
        wait_seconds: u64,
        /// Crash these members' nodes this long after the start, and restart them 2 s later
        #[arg(long, value_name = "MS")]
        crash_at_ms: Option<u64>,
    },
    /// Issuers: right after `provision`, send the deposits of the workloads market, gridlock and mixed
    Drain {
        /// The directory for the record
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArgs,
    },
    /// Auditor: check the summaries against each other and the running replicas, and report
    Merge {
        /// The directory that holds every member's summary, at any depth
        summaries: PathBuf,
        /// The directory for report.json, timings.md and replica_digests.csv
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        #[command(flatten)]
        timings: TimingsArgs,
        #[command(flatten)]
        network: NetworkArgs,
        /// When to recompute the whole history, on top of the members' checks
        #[arg(long, default_value = "auto", value_name = "WHEN")]
        audit: kairn_testkit::AuditMode,
        /// Pass even if funded trades rolled, as they may when nodes fail during the run
        #[arg(long)]
        allow_rolls: bool,
        #[command(flatten)]
        limits: LossLimits,
    },
    /// Auditor: read from each replica during the run, and write the answers to a record
    Probe {
        /// The directory for the record
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArgs,
        /// How long to read
        #[arg(long)]
        seconds: u64,
    },
    /// Auditor: check the members' records and the running replicas against each guarantee
    Verify {
        /// The directory that holds every member's record, at any depth
        records: PathBuf,
        #[command(flatten)]
        network: NetworkArgs,
        /// A period of Unix time in which `load probe` ran, and the replica was cut off from the
        /// majority in both directions. May be repeated
        #[arg(long, value_name = "REPLICA:START_MS:END_MS")]
        isolated: Vec<Isolation>,
        /// When to recompute the whole history. No other check of this command knows the rules
        #[arg(long, default_value = "always", value_name = "WHEN")]
        audit: kairn_testkit::AuditMode,
        #[command(flatten)]
        limits: LossLimits,
    },
    /// Any machine: measure the lowest acknowledgement latency that the machines allow for the plan
    Floor(super::floor::FloorArgs),
}

pub fn run(args: LoadArgs, output: Output) -> anyhow::Result<()> {
    let progress = create_progress_sink();
    let load_plan = |directory: &Path| {
        let default_file = NetworkLayout::new(directory).get_plan_file();
        RunPlan::load_workload(args.plan.as_ref().unwrap_or(&default_file))
    };
    match args.step {
        Step::Provision { network, wait_seconds, max_lost_members } => {
            let layout = NetworkLayout::new(network.get_directory());
            let (plan, timeout) =
                (load_plan(layout.get_root())?, Duration::from_secs(wait_seconds));
            let provision = provision_network(&layout, &plan, timeout, max_lost_members, &progress);
            let start_time_ms = block_on(provision)?;
            output.print(&serde_json::json!({ "start_time_ms": start_time_ms }), || {
                format!("the load starts at {}", format_time(start_time_ms))
            })
        }
        Step::Members { directories, output: output_directory, wait_seconds, crash_at_ms } => {
            let plan = load_plan(&directories[0])?;
            let options = MemberRunOptions {
                member_directories: directories,
                output_directory,
                start_timeout: Duration::from_secs(wait_seconds),
                crash_time: crash_at_ms.map(Duration::from_millis),
            };
            let files = block_on(run_members(plan, &options, &progress))?;
            output.print(&serde_json::json!({ "summaries": files }), || {
                format!("wrote {} summaries to {}", files.len(), options.output_directory.display())
            })
        }
        Step::Merge {
            summaries,
            output: output_directory,
            network,
            timings,
            audit,
            allow_rolls,
            limits,
        } => {
            let floor = timings.load_floor()?;
            let options = MergeOptions { audit_mode: audit, allows_rolls: allow_rolls, limits };
            let layout = NetworkLayout::new(network.get_directory());
            let plan = load_plan(layout.get_root())?;
            let merge =
                merge_run(&layout, &plan, &summaries, &output_directory, options, &progress);
            print_and_write_report(&block_on(merge)?, Some(&output_directory), floor)
        }
        Step::Floor(floor) => super::floor::run(floor, args.plan, output),
        Step::Drain { output: output_directory, network } => {
            let layout = NetworkLayout::new(network.get_directory());
            block_on(drain_run(&layout, &load_plan(layout.get_root())?, &output_directory))
        }
        Step::Probe { output: output_directory, network, seconds } => {
            let layout = NetworkLayout::new(network.get_directory());
            let (plan, duration) = (load_plan(layout.get_root())?, Duration::from_secs(seconds));
            block_on(probe_run(&layout, &plan, &output_directory, duration))
        }
        Step::Verify { records, network, isolated, audit, limits } => {
            let layout = NetworkLayout::new(network.get_directory());
            let plan = load_plan(layout.get_root())?;
            let verdict = block_on(verify_run(&layout, &plan, &records, isolated, limits, audit))?;
            output.print(&verdict.summarise(), || verdict.to_string())?;
            let violated = verdict.list_violated();
            anyhow::ensure!(violated.is_empty(), "violated guarantees: {violated:?}");
            Ok(())
        }
    }
}
