//! Measures netting on generated batches, and prints CSV:
//! `cargo run --release -p kairn-netting --example evaluate -- share` (or `speed`, `batches`).

mod batches;
mod cases;
mod share;
mod speed;

use clap::Parser;

/// The allocator of the `kairn` binary. Page faults are a large part of what is timed.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
enum Command {
    /// Prints the percentages of value and of trades that each algorithm settles.
    Share(share::Options),
    /// Prints the median (and maximum) milliseconds of each step, and its operation counts.
    Speed(speed::Options),
    /// Prints the times and the settled shares of consecutive batches, with their backlog.
    Batches(batches::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Share(options) => share::print_shares(&options),
        Command::Batches(options) => batches::print_batches(&options),
        Command::Speed(options) => speed::print_timings(&options),
    }
}
