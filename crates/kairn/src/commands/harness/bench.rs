//! `kairn bench`.

use std::{num::ParseIntError, path::PathBuf};

use anyhow::ensure;
use kairn_testkit::{
    LatencyLimits, RunPlan, WorkloadPlan, WorkloadSpec, find_max_rate, run_locally,
};

use super::{LocalRunArgs, TimingsArgs, WorkloadArgs, print_and_write_report};

#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    /// Write the result files and timings.md to this directory
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    #[command(flatten)]
    timings: TimingsArgs,
    #[command(flatten)]
    workload: WorkloadArgs,
    /// Trades per second, or `max` to search for the highest rate within the latency limits
    /// [default: 40000]
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    rate: Option<Rate>,
    /// The number of members
    #[arg(long, default_value_t = 320, value_name = "N")]
    members: usize,
    /// The number of instruments
    #[arg(long, default_value_t = 60_000, value_name = "N")]
    instruments: usize,
    /// For --rate max: the first rate to try [default: 40000]
    #[arg(long, value_name = "N")]
    first_rate: Option<u64>,
    /// For --rate max: the limit of the acknowledgements' p99
    #[arg(long, default_value_t = 50.0, value_name = "MS")]
    max_ack_ms: f64,
    /// For --rate max: the limit of finality's p99
    #[arg(long, default_value_t = 5000.0, value_name = "MS")]
    max_finality_ms: f64,
    #[command(flatten)]
    run: LocalRunArgs,
}

#[derive(Clone, Copy, Debug)]
enum Rate {
    Fixed(u64),
    Max,
}

fn parse_rate(text: &str) -> Result<Rate, ParseIntError> {
    if text == "max" { Ok(Rate::Max) } else { text.parse().map(Rate::Fixed) }
}

pub fn run(args: BenchArgs) -> anyhow::Result<()> {
    let spec = args.workload.build_spec();
    let floor = args.timings.load_floor()?;
    let build_plan = |rate| {
        let (member_count, instrument_count, seed) =
            (args.members, args.instruments, args.run.seed);
        let workload = WorkloadSpec { rate, member_count, instrument_count, seed, ..spec };
        let plan = WorkloadPlan { is_readmission_enabled: !args.run.no_readmission, workload };
        RunPlan::from_workload(&plan)?.with_speed(args.run.speed)
    };
    let report = match args.rate.unwrap_or(Rate::Fixed(spec.rate)) {
        Rate::Fixed(rate) => {
            run_locally(build_plan(rate)?, &args.run.build_options(args.output.clone())?)?
        }
        Rate::Max => {
            ensure!(
                args.output.is_none(),
                "--output needs a fixed --rate: each trial would overwrite it"
            );
            let limits = LatencyLimits {
                ack_p99_ms: args.max_ack_ms,
                finality_p99_ms: args.max_finality_ms,
            };
            let first_rate = args.first_rate.unwrap_or(spec.rate);
            find_max_rate(first_rate, limits, &args.run.build_options(None)?, build_plan)?
        }
    };
    print_and_write_report(&report, args.output.as_deref(), floor)
}
