//! Times each step, from the trades to the transfers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use kairn_netting::{
    Parallelism,
    legacy::{Readmission, compute_positions, resolve_batch},
};

use crate::cases::{Case, Market, Problem};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    market: Market,
    /// All cases, unless some are given.
    #[arg(long, value_delimiter = ',')]
    cases: Vec<Case>,
    /// Adds this many of the dealer's trades from earlier batches.
    #[arg(long, default_value_t = 0)]
    retried: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// Sleeps before each run, as between real batches, so that the allocator can release memory.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
}

const COLUMNS: [&str; 7] =
    ["freeze", "cover", "legs", "exclusion", "readmission", "transfers", "total"];

/// Prints the median and the maximum of each step's milliseconds, and the operation counts.
pub fn print_timings(options: &Options) -> Result<()> {
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build()?;
    let trades = options.market.generate_trades(1, options.retried)?;
    println!(
        "case,{},excluded,edge_visits,leg_visits,trade_visits,rolled,transfers,bound",
        COLUMNS.join(",")
    );
    for &case in cases {
        let problem = Problem::new(case, options.market, 1, trades.clone())?;
        let funding = problem.get_funding(Readmission::default());
        let expected = resolve_batch(&problem.batch, &funding, Parallelism::CurrentPool, |_| ());
        let mut samples = Vec::new();
        for _ in 0..options.runs {
            std::thread::sleep(Duration::from_millis(options.pause_ms));
            let trades = problem.batch.trades().to_vec();
            let mut sample = [0.0; COLUMNS.len()];
            let (_batch, resolution) = pool.install(|| {
                let mut lap_start = Instant::now();
                let mut record_lap = |column: usize| {
                    sample[column] = lap_start.elapsed().as_secs_f64() * 1e3;
                    sample[COLUMNS.len() - 1] += sample[column];
                    lap_start = Instant::now();
                };
                let parallelism = Parallelism::CurrentPool;
                let batch = compute_positions(trades, options.market.members, parallelism);
                record_lap(0);
                let on_step = |step| record_lap(step as usize + 1);
                let resolution = resolve_batch(&batch, &funding, parallelism, on_step);
                (batch, resolution)
            });
            ensure!(resolution == expected, "the result depends on the thread count");
            samples.push(sample);
        }
        let timings = (0..COLUMNS.len()).map(|column| {
            let mut times = Vec::from_iter(samples.iter().map(|sample| sample[column]));
            times.sort_by(f64::total_cmp);
            format!("{:.2} ({:.2})", times[times.len() / 2], times[times.len() - 1])
        });
        let counts = expected.counts;
        let counts = [
            counts.excluded_count,
            counts.exclusion_edge_visits,
            counts.exclusion_leg_visits,
            counts.readmission_trade_visits,
            counts.rolled_count,
            counts.transfer_count,
            counts.transfer_lower_bound,
        ];
        let fields = Vec::from_iter(timings.chain(counts.map(|count| count.to_string())));
        println!("{},{}", case.get_name(), fields.join(","));
    }
    Ok(())
}
