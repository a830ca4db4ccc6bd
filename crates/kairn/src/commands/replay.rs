//! `kairn replay`: a scenario through the ledger, with no network and on a virtual clock.

use std::{path::PathBuf, time::Instant};

use kairn_scenario::{ReplayProgress, TradeTotals, replay_scenario};
use serde::Serialize;

use crate::{output::Output, progress::Progress};

#[derive(Debug, clap::Args)]
pub struct ReplayArgs {
    /// A scenario directory, such as examples/dealer-default
    scenario: PathBuf,
    /// The directory for the result files, which replace those of an earlier run
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Exclude whole members, and readmit none of their trades
    #[arg(long)]
    no_readmission: bool,
}

#[derive(Serialize)]
struct ReplayReport<'a> {
    #[serde(flatten)]
    totals: &'a TradeTotals,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejected: Option<u64>,
}

pub fn run(args: ReplayArgs, output: Output) -> anyhow::Result<()> {
    let start = Instant::now();
    // The replay reports a missing file itself.
    let byte_count = args.scenario.join("trades.csv").metadata().map_or(0, |file| file.len());
    let mut progress = Progress::start(output);
    let mut state = ReplayProgress::default();
    let totals = replay_scenario(&args.scenario, &args.output, !args.no_readmission, &mut |new| {
        state = new;
        let message = format!("{} rows, batch {} settled", state.row_count, state.last_settled);
        progress.update(state.byte_offset, byte_count, message);
    })?;
    drop(progress);
    if state.rejected_count > 0 {
        let ReplayProgress { rejected_count, row_count, .. } = state;
        output.print_notice(&format!(
            "warning: {rejected_count} of {row_count} rows rejected; acks.csv gives the reasons"
        ));
    }
    let elapsed_seconds = start.elapsed().as_secs_f64();
    let rejected = (state.rejected_count > 0).then_some(state.rejected_count);
    output.print(&ReplayReport { totals: &totals, rejected }, || {
        format!(
            "Replayed {} rows in {} batches, in {elapsed_seconds:.2} s ({:.0} rows/s).\n\
             {} trades accepted, {} settled, {} pending. The results are in {}.",
            state.row_count,
            state.last_settled,
            state.row_count as f64 / elapsed_seconds,
            totals.accepted,
            totals.settled,
            totals.pending,
            args.output.display()
        )
    })
}
