//! `kairn bench-history`.

use std::{path::PathBuf, time::Duration};

use kairn_testkit::{HistoryPlan, LocalRunOptions, run_history};

use super::create_progress_sink;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct BenchHistoryArgs {
    /// The number of trade dates
    #[arg(long, default_value_t = 10, value_name = "N")]
    days: u64,
    /// The number of batches on each date
    #[arg(long, default_value_t = 63, value_name = "N")]
    batches_per_day: u64,
    /// The number of trades in each batch
    #[arg(long, default_value_t = 400_000, value_name = "N")]
    trades_per_batch: u64,
    /// The most trades per second
    #[arg(long, default_value_t = 800_000, value_name = "N")]
    max_rate: u64,
    /// The number of members
    #[arg(long, default_value_t = 320, value_name = "N")]
    members: usize,
    /// The number of instruments
    #[arg(long, default_value_t = 60_000, value_name = "N")]
    instruments: usize,
    /// The seed of the workload
    #[arg(long, default_value_t = 0, value_name = "N")]
    seed: u64,
    /// The longest duration of each measurement of acknowledgements after the last day
    #[arg(long, default_value_t = 8000, value_name = "MS")]
    flood_ms: u64,
    /// The number of restarts after the last day. Every second one is as in a reboot
    #[arg(long, default_value_t = 6, value_name = "N")]
    restarts: u64,
    /// Pin the replica to this many cores, and the members and the audit to the rest
    #[arg(long, value_name = "N")]
    replica_cores: Option<usize>,
    /// Where the run creates its directory, which needs 10 GB at the default size [default: the
    /// system's temporary directory]
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Keep that directory after the run
    #[arg(long)]
    keep_data: bool,
}

pub fn run(args: BenchHistoryArgs) -> anyhow::Result<()> {
    let plan = HistoryPlan {
        day_count: args.days,
        batches_per_day: args.batches_per_day,
        trades_per_batch: args.trades_per_batch,
        max_rate: args.max_rate,
        member_count: args.members,
        instrument_count: args.instruments,
        seed: args.seed,
        flood_duration: Duration::from_millis(args.flood_ms),
        restart_count: args.restarts,
    };
    let defaults = LocalRunOptions::new(std::env::current_exe()?, create_progress_sink());
    let options = LocalRunOptions {
        cores_per_replica: args.replica_cores,
        data_directory: args.data_directory.unwrap_or(defaults.data_directory),
        keeps_data: args.keep_data,
        ..defaults
    };
    Output { is_json: true }.print(&run_history(&plan, &options)?, String::new)
}
