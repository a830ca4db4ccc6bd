//! Runs a range of seeds on all cores, and exits with 1 if any fails.
//!
//! `cargo run --profile simulation -p kairn-testkit --example run_seeds -- --seed-count 10000`

use std::{process::ExitCode, time::Instant};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs deterministic simulations. Set RAYON_NUM_THREADS to use fewer cores.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Prints the logs that this filter selects, such as `info,openraft=warn`.
    #[arg(long)]
    log: Option<String>,
    /// Prints how often each fault and outcome occurred.
    #[arg(long)]
    counters: bool,
    /// Prints the trace digest of each seed that passes.
    #[arg(long)]
    digests: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    args.log.as_deref().map(kairn_testkit::simulation::install_logger);
    let (start, end_seed) = (Instant::now(), args.first_seed.saturating_add(args.seed_count));
    let summary = kairn_testkit::simulation::run_seeds(
        args.first_seed..end_seed,
        |seed, result| match result {
            Ok(report) if args.digests => println!("seed {seed} passed: {}", report.trace_digest),
            Ok(_) => {}
            Err(failure) => println!("seed {seed} failed: {failure}"),
        },
    );
    if args.counters {
        summary.counters.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    }
    let (failed_count, elapsed) = (summary.failures.len(), start.elapsed());
    println!("{} passed, {failed_count} failed in {elapsed:.1?}", summary.passed_count);
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
