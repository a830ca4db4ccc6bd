//! The commands that run a network under load, and the options that they share.

pub mod bench;
pub mod bench_history;
pub mod demo;
pub mod load;
pub mod simulate;

use std::{io::Write, path::PathBuf, sync::Arc};

use anyhow::ensure;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use kairn_scenario::{WorkloadKind, WorkloadSpec};
use kairn_testkit::process::{
    AuditMode, FaultKind, LocalRunOptions, Progress, ProgressSink, Report,
};

use crate::output::Output;

/// The shape of a generated workload, apart from its rate and size.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadArgs {
    /// What the members trade and fund
    #[arg(long, default_value = "peak", value_name = "NAME")]
    #[arg(value_parser = PossibleValuesParser::new(WorkloadKind::ALL.map(WorkloadKind::as_str))
        .try_map(|name| name.parse::<WorkloadKind>()))]
    pub workload: WorkloadKind,
    /// The number of batches that receive new trades
    #[arg(long, default_value_t = 6, value_name = "N")]
    batches: u64,
    /// The time between the closes of two batches
    #[arg(long, default_value_t = 10_000, value_name = "MS")]
    batch_interval_ms: u64,
    /// For dealer-default: the batches, from batch 2, that the dealer does not fund [default: the
    /// rest of those with new trades]
    #[arg(long, value_name = "N")]
    outage_batches: Option<u64>,
}

impl WorkloadArgs {
    /// Returns the workload with the default rate, seed, members and instruments.
    pub fn build_spec(&self) -> WorkloadSpec {
        WorkloadSpec {
            batch_count: self.batches,
            batch_interval_ms: self.batch_interval_ms,
            outage_batches: self.outage_batches,
            ..WorkloadSpec::new(self.workload)
        }
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum AuditChoice {
    /// For runs of up to 50 million trades
    Auto,
    Always,
    Never,
}

impl From<AuditChoice> for AuditMode {
    fn from(choice: AuditChoice) -> Self {
        match choice {
            AuditChoice::Auto => Self::Auto,
            AuditChoice::Always => Self::Always,
            AuditChoice::Never => Self::Never,
        }
    }
}

/// The options of a run on this machine.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Run")]
pub struct LocalRunArgs {
    /// The number of replica processes
    #[arg(long, default_value_t = 5, value_name = "N")]
    replicas: usize,
    /// Pin each replica to this many cores, and the members to the rest
    #[arg(long, value_name = "N")]
    replica_cores: Option<usize>,
    /// Divide the trades' times and the batch interval, but not the timeouts, by this
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    speed: f64,
    /// Inject and repair these faults, separated by commas: kill-leader, kill-leader-at-freeze,
    /// delay-settle, kill, pause, partition, empty-disk, old-disk, corrupt-disk, restart-all,
    /// kill-member; or all. Also, outside all: rolling-restart, slow-disk, slow-follower,
    /// history-reads
    #[arg(long, value_name = "LIST", value_parser = parse_faults)]
    faults: Vec<FaultList>,
    /// The seed of the faults and of a generated workload
    #[arg(long, default_value_t = 0, value_name = "N")]
    seed: u64,
    /// Exclude whole members, and add none of their trades back
    #[arg(long)]
    no_readmission: bool,
    /// When to recompute the whole history after the run, on top of the members' checks
    #[arg(long, default_value = "auto", value_name = "WHEN")]
    audit: AuditChoice,
    /// Where the run creates its directory for the nodes' data and logs [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Keep that directory after the run
    #[arg(long)]
    keep_data: bool,
}

#[derive(Clone, Debug)]
struct FaultList(Vec<FaultKind>);

fn parse_faults(list: &str) -> anyhow::Result<FaultList> {
    if list == "all" {
        return Ok(FaultList(FaultKind::ALL.to_vec()));
    }
    let names = list.split(',').filter(|name| !name.trim().is_empty());
    Ok(FaultList(names.map(str::parse).collect::<Result<_, _>>()?))
}

impl LocalRunArgs {
    fn build_options(&self, output_directory: Option<PathBuf>) -> anyhow::Result<LocalRunOptions> {
        let defaults = LocalRunOptions::new(std::env::current_exe()?, create_progress_sink());
        Ok(LocalRunOptions {
            replica_count: self.replicas,
            cores_per_replica: self.replica_cores,
            faults: self.faults.iter().flat_map(|list| list.0.clone()).collect(),
            fault_seed: self.seed,
            audit_mode: self.audit.into(),
            output_directory,
            data_directory: self.data_directory.clone().unwrap_or(defaults.data_directory),
            keeps_data: self.keep_data,
            ..defaults
        })
    }
}

/// Prints progress on standard error, without the phases before a batch is final.
pub fn create_progress_sink() -> ProgressSink {
    Arc::new(|progress| {
        if !matches!(progress, Progress::Frozen { .. } | Progress::FundingClosed { .. }) {
            // A closed pipe must not end the run.
            let _ = writeln!(std::io::stderr(), "{progress}");
        }
    })
}

/// Describes `report` on standard error, prints it as the last line, and fails if a check did.
fn print_report(report: &Report) -> anyhow::Result<()> {
    create_progress_sink()(&Progress::Step(report.to_string()));
    let result = ensure_checks_passed(report);
    Output { is_json: true }.print(report, String::new)?;
    result
}

fn ensure_checks_passed(report: &Report) -> anyhow::Result<()> {
    ensure!(report.failures.is_empty(), "checks failed:\n  {}", report.failures.join("\n  "));
    Ok(())
}
