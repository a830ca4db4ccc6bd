//! `kairn generate`, and the workload that `kairn replay` can take instead of a scenario.

use std::path::PathBuf;

use kairn_testkit::{Workload, WorkloadSpec};

use super::WorkloadArgs;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct GenerateArgs {
    /// The new scenario's directory, which must be empty or absent
    directory: PathBuf,
    #[command(flatten)]
    workload: SizedWorkloadArgs,
}

#[derive(Debug, clap::Args)]
pub struct SizedWorkloadArgs {
    #[command(flatten)]
    shape: WorkloadArgs,
    /// Trades per second
    #[arg(long, default_value_t = 40_000, value_name = "N")]
    rate: u64,
    /// The number of members
    #[arg(long, default_value_t = 320, value_name = "N")]
    members: usize,
    /// The number of instruments
    #[arg(long, default_value_t = 60_000, value_name = "N")]
    instruments: usize,
    /// The seed of the workload
    #[arg(long, default_value_t = 0, value_name = "N")]
    seed: u64,
}

impl SizedWorkloadArgs {
    /// The clap ids of all options, for an argument that excludes them.
    pub const IDS: [&str; 5] = ["WorkloadArgs", "rate", "members", "instruments", "seed"];

    pub fn build_workload(&self) -> anyhow::Result<Workload> {
        Workload::new(WorkloadSpec {
            rate: self.rate,
            member_count: self.members,
            instrument_count: self.instruments,
            seed: self.seed,
            ..self.shape.build_spec()
        })
    }
}

pub fn run(args: GenerateArgs, output: Output) -> anyhow::Result<()> {
    let (scenario, rows) = args.workload.build_workload()?.to_scenario()?;
    let (row_count, event_count) =
        kairn_scenario::write_scenario(&args.directory, &scenario, rows)?;
    let description = serde_json::json!({
        "directory": args.directory,
        "trade_row_count": row_count,
        "event_row_count": event_count,
    });
    output.print(&description, || {
        let directory = args.directory.display();
        format!("Wrote {row_count} rows of trades and {event_count} events to {directory}.")
    })
}
