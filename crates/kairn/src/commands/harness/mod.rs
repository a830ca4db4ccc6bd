//! The commands of the test harness, and the options that they share. Only `replay` imports it too.

pub mod bench;
pub mod bench_history;
pub mod cluster;
pub mod demo;
mod floor;
pub mod generate;
pub mod init;
pub mod load;
pub mod simulate;

use std::{
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::ensure;

use kairn_testkit::{
    AuditMode, FaultKind, FaultScope, Floor, LocalRunOptions, Progress, ProgressSink, Report,
    WorkloadKind, WorkloadSpec,
};

use crate::output::Output;

#[derive(Debug, clap::Subcommand)]
pub enum HarnessCommand {
    /// Watch a real cluster settle batches and survive a dealer's default, in about a minute
    Demo(demo::DemoArgs),
    /// Create a test network's keys and configuration
    Init(init::InitArgs),
    /// Run a test network's nodes on this machine
    Cluster(cluster::ClusterArgs),
    /// Write a generated workload as a scenario, for `replay` and `simulate`
    Generate(generate::GenerateArgs),
    /// Play a scenario on a real local cluster, in real time, and check every answer
    Simulate(simulate::SimulateArgs),
    /// Play a generated workload on a real local cluster, and check every answer
    Bench(bench::BenchArgs),
    /// Play days of trading on one replica in compressed time, then duplicates and restarts
    BenchHistory(bench_history::BenchHistoryArgs),
    /// Play a generated workload from many machines, one command per machine
    Load(load::LoadArgs),
}

impl HarnessCommand {
    pub fn is_local_run(&self) -> bool {
        matches!(self, Self::Demo(_) | Self::Simulate(_) | Self::Bench(_))
    }

    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(args, output),
            Self::Init(args) => init::run(args, output),
            Self::Cluster(args) => cluster::run(args, output),
            Self::Generate(args) => generate::run(args, output),
            Self::Simulate(args) => simulate::run(args),
            Self::Bench(args) => bench::run(args),
            Self::BenchHistory(args) => bench_history::run(args),
            Self::Load(args) => load::run(args, output),
        }
    }
}

/// The shape of a generated workload, apart from its rate and size.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadArgs {
    /// What the members trade and fund
    #[arg(long, default_value = "peak", value_name = "NAME")]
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
    /// For unpayable-flood: the trades that the last member never pays for [default: 10000000]
    #[arg(long, value_name = "N")]
    flood_trades: Option<u32>,
    /// For market: start with this many trades that wait for securities
    #[arg(long, default_value_t = 0, value_name = "N")]
    backlog_trades: u64,
    /// For opening: the trades that are due on the next business date [default: 25000000]
    #[arg(long, value_name = "N")]
    opening_trades: Option<u64>,
    /// Use matched agreements, so that both parties submit every trade
    #[arg(long)]
    matched: bool,
    /// Give each trade an id of 52 random characters [default: a prefix of 20, and 16 random ones]
    #[arg(long)]
    random_ids: bool,
}

impl WorkloadArgs {
    /// Returns the workload with the default rate, seed, members and instruments.
    pub fn build_spec(&self) -> WorkloadSpec {
        let defaults = WorkloadSpec::new(self.workload);
        WorkloadSpec {
            batch_count: self.batches,
            batch_interval_ms: self.batch_interval_ms,
            outage_batches: self.outage_batches,
            flood_trades: self.flood_trades,
            backlog_trades: self.backlog_trades,
            opening_trades: self.opening_trades.unwrap_or(defaults.opening_trades),
            is_matched: self.matched,
            has_random_ids: self.random_ids,
            ..defaults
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
    /// The number of gateway processes [default: 0, or 2 if a named fault needs gateways]
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// The nodes and the members' APIs take the free ports from this one on [default: a random one]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..32768))]
    first_port: Option<u16>,
    /// Pin each replica to this many cores, and the members to the rest
    #[arg(long, value_name = "N")]
    replica_cores: Option<usize>,
    /// Divide the trades' times and the batch interval, but not the timeouts, by this
    #[arg(long, default_value_t = 1.0, value_name = "X")]
    speed: f64,
    #[arg(long, value_name = "LIST", value_parser = parse_faults, help = describe_faults())]
    faults: Vec<FaultList>,
    /// The seed of the faults and of a generated workload
    #[arg(long, default_value_t = 0, value_name = "N")]
    seed: u64,
    /// Exclude whole members, and add none of their trades back
    #[arg(long)]
    no_readmission: bool,
    /// When to recompute the whole history after the run, on top of the members' checks
    #[arg(long, default_value = "auto", value_name = "WHEN")]
    audit: AuditMode,
    /// Where the run creates its directory for the nodes' data and logs [default: the system's
    /// temporary directory]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Keep that directory after the run
    #[arg(long)]
    keep_data: bool,
}

/// The options of `timings.md`.
#[derive(Clone, Debug, clap::Args)]
pub struct TimingsArgs {
    /// The JSON that `kairn load floor` printed on the same machines, as the limit in timings.md
    /// [default: an estimate from the round trip and fdatasync times]
    #[arg(long, value_name = "FILE", requires = "output")]
    floor: Option<PathBuf>,
}

impl TimingsArgs {
    /// Call this before the run, which a bad file must not waste.
    fn load_floor(&self) -> anyhow::Result<Option<Floor>> {
        self.floor.as_deref().map(Floor::load).transpose()
    }
}

#[derive(Clone, Debug)]
enum FaultList {
    All,
    Named(Vec<FaultKind>),
}

fn describe_faults() -> String {
    let [all, gateway, extra, mixed] =
        [FaultScope::Default, FaultScope::Gateway, FaultScope::Extra, FaultScope::Mixed].map(
            |scope| {
                Vec::from_iter(FaultKind::list_in_scope(scope).iter().map(ToString::to_string))
                    .join(", ")
            },
        );
    format!(
        "Inject and repair these faults, separated by commas: {all}; with gateways, \
         {gateway}; or all. Also, outside all: {extra}. With the mixed workload, also: {mixed}"
    )
}

fn parse_faults(list: &str) -> anyhow::Result<FaultList> {
    if list == "all" {
        return Ok(FaultList::All);
    }
    let names = list.split(',').filter(|name| !name.trim().is_empty());
    Ok(FaultList::Named(names.map(str::parse).collect::<Result<_, _>>()?))
}

impl LocalRunArgs {
    fn build_options(&self, output_directory: Option<PathBuf>) -> anyhow::Result<LocalRunOptions> {
        let defaults = LocalRunOptions::new(std::env::current_exe()?, create_progress_sink());
        let mut all = FaultKind::list_in_scope(FaultScope::Default);
        if self.gateways > Some(0) {
            all.extend(FaultKind::list_in_scope(FaultScope::Gateway));
        }
        let faults = Vec::from_iter(self.faults.iter().flat_map(|list| match list {
            FaultList::All => all.clone(),
            FaultList::Named(kinds) => kinds.clone(),
        }));
        let needs_gateways = faults.iter().any(|kind| kind.needs_gateways());
        Ok(LocalRunOptions {
            gateway_count: self.gateways.unwrap_or(if needs_gateways { 2 } else { 0 }),
            replica_count: self.replicas,
            first_port: self.first_port.unwrap_or(defaults.first_port),
            cores_per_replica: self.replica_cores,
            faults,
            fault_seed: self.seed,
            audit_mode: self.audit,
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

/// Like [`print_report`], and writes `timings.md` even if a check failed.
fn print_and_write_report(
    report: &Report,
    output_directory: Option<&Path>,
    floor: Option<Floor>,
) -> anyhow::Result<()> {
    let written = output_directory.map(|directory| report.write_timings(directory, floor));
    print_report(report).and(written.unwrap_or(Ok(())))
}

fn ensure_checks_passed(report: &Report) -> anyhow::Result<()> {
    ensure!(report.failures.is_empty(), "checks failed:\n  {}", report.failures.join("\n  "));
    Ok(())
}
