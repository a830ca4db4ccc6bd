//! Runs a range of seeds on all cores, and exits with 1 if any fails.
//!
//! `cargo run --profile simulation -p kairn-testkit --example run_seeds -- --seed-count 10000`

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use kairn_testkit::{FaultKind, simulation::*};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs deterministic simulations. Set RAYON_NUM_THREADS to use fewer cores.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Injects only these faults, instead of each seed's own choice.
    #[arg(long, value_delimiter = ',')]
    faults: Option<Vec<FaultKind>>,
    /// Exits at the first seed that fails.
    #[arg(long)]
    fail_fast: bool,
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
    args.log.as_deref().map(install_logger);
    let (start, end_seed) = (Instant::now(), args.first_seed.saturating_add(args.seed_count));
    let build_settings = |seed| match &args.faults {
        Some(kinds) => Settings::generate(seed).with_faults(kinds),
        None => Settings::generate(seed),
    };
    let summary =
        run_seeds(args.first_seed..end_seed, build_settings, |seed, result| match result {
            Ok(report) if args.digests => println!("seed {seed} passed: {}", report.trace_digest),
            Ok(_) => {}
            Err(error) => {
                println!("seed {seed} failed: {error:#}");
                if args.fail_fast {
                    std::process::exit(1);
                }
            }
        });
    if args.counters {
        summary.counts.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    }
    let failed_count = summary.failures.len() as u64;
    println!(
        "{} passed, {failed_count} failed in {:.1?}",
        args.seed_count - failed_count,
        start.elapsed()
    );
    ExitCode::from(u8::from(failed_count > 0))
}
