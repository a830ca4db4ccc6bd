//! `kairn replay`: a scenario through the ledger, with no network and on a virtual clock.

use std::{path::PathBuf, time::Instant};

use kairn_protocol::Rules;
use kairn_scenario::{ReplayOptions, ReplayProgress, TradeTotals, replay_scenario};
use serde::Serialize;

#[cfg(feature = "harness")]
use super::harness::generate::SizedWorkloadArgs;
use crate::{output::Output, progress::Progress};

#[derive(Debug, clap::Args)]
pub struct ReplayArgs {
    /// A scenario directory, such as examples/dealer-default
    #[cfg_attr(feature = "harness", arg(required_unless_present = "workload"))]
    #[cfg_attr(feature = "harness", arg(conflicts_with_all = SizedWorkloadArgs::IDS))]
    #[cfg_attr(not(feature = "harness"), arg(required = true))]
    scenario: Option<PathBuf>,
    /// The directory for the result files, which replace those of an earlier run
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The version of the settlement rules: 6, or 5 to compare with release 0.6.0
    #[arg(long, value_name = "N", default_value_t = Rules::NEWEST.version())]
    rules: u32,
    /// Exclude whole members, and readmit none of their trades
    #[arg(long)]
    no_readmission: bool,
    /// Write only batches.csv and report.json, and let no other work compete with a batch's close
    #[arg(long)]
    batches_only: bool,
    #[cfg(feature = "harness")]
    #[command(flatten)]
    workload: SizedWorkloadArgs,
}

#[derive(Serialize)]
struct ReplayReport<'a> {
    #[serde(flatten)]
    totals: &'a TradeTotals,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejected: Option<u64>,
}

/// Returns the totals, and the progress at the end.
fn replay(args: &ReplayArgs, output: Output) -> anyhow::Result<(TradeTotals, ReplayProgress)> {
    let options = ReplayOptions {
        rules: Rules::new(args.rules),
        is_readmission_enabled: !args.no_readmission,
        writes_only_batches: args.batches_only,
    };
    let (mut progress, mut state) = (Progress::start(output), ReplayProgress::default());
    let mut show_progress = |new: ReplayProgress, position: u64, total: u64| {
        state = new;
        let message = format!("{} rows, batch {} settled", new.row_count, new.last_settled);
        progress.update(position, total, message);
    };
    let totals = match &args.scenario {
        Some(directory) => {
            // The replay reports a missing file itself.
            let byte_count = directory.join("trades.csv").metadata().map_or(0, |file| file.len());
            let on_progress = &mut |new| show_progress(new, new.byte_offset, byte_count);
            replay_scenario(directory, &args.output, options, on_progress)?
        }
        #[cfg(feature = "harness")]
        None => {
            let workload = args.workload.build_workload()?;
            let (scenario, rows) = workload.to_scenario()?;
            let batch_count =
                workload.get_spec().get_load_batches().end() + scenario.settings.drain_batches;
            let on_progress = &mut |new| show_progress(new, new.last_settled.0, batch_count);
            kairn_scenario::replay_rows(
                &scenario,
                rows.map(Ok),
                &args.output,
                options,
                on_progress,
            )?
        }
        #[cfg(not(feature = "harness"))]
        None => unreachable!("the scenario is a required argument"),
    };
    Ok((totals, state))
}

pub fn run(args: ReplayArgs, output: Output) -> anyhow::Result<()> {
    let start = Instant::now();
    let (totals, state) = replay(&args, output)?;
    if state.rejected_count > 0 {
        let ReplayProgress { rejected_count, row_count, .. } = state;
        let condition = if args.batches_only { "without --batches-only, " } else { "" };
        output.print_notice(&format!(
            "warning: {rejected_count} of {row_count} rows rejected; {condition}acks.csv gives the reasons"
        ));
    }
    let elapsed_seconds = start.elapsed().as_secs_f64();
    let rejected = (state.rejected_count > 0).then_some(state.rejected_count);
    output.print(&ReplayReport { totals: &totals, rejected }, || {
        let cancelled = (totals.cancelled > 0).then(|| format!(" {} cancelled,", totals.cancelled));
        let split = (totals.split > 0).then(|| format!(" {} split,", totals.split));
        format!(
            "Replayed {} rows in {} batches, in {elapsed_seconds:.2} s ({:.0} rows/s).\n\
             {} trades accepted, {} settled,{} {} pending. The results are in {}.",
            state.row_count,
            state.last_settled,
            state.row_count as f64 / elapsed_seconds,
            totals.accepted,
            totals.settled,
            cancelled.unwrap_or_default() + &split.unwrap_or_default(),
            totals.pending,
            args.output.display()
        )
    })
}
