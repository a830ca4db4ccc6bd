//! Runs a scenario through the real ledger, in one process and on a virtual clock.
//!
//! Six threads form a pipeline with bounded queues. They hand parsing, packing and hashing to the
//! thread pool, but keep the order of their input, so the result files do not depend on scheduling:
//!
//! ```text
//! read the rows   -> plan log entries -> index trade ids -> apply -+-> write acks.csv
//!                                                                  +-> write the other files
//! ```

mod commands;
mod error;
mod executor;
mod matches;
mod options;
mod output;
mod planner;
mod set_up;
mod trade_index;
mod windows;

use std::{
    path::Path,
    sync::{Mutex, atomic::Ordering::Relaxed, mpsc::sync_channel},
    thread::{self, ScopedJoinHandle},
};

use executor::Executor;
use output::Output;
use planner::Planner;

use self::options::{FIRST_REPLAY_RULES, LAST_REPLAY_RULES};
pub use self::{
    error::ReplayError,
    options::{ReplayOptions, ReplayProgress},
};
use crate::{
    AckWriter, InputError, ResultCollector, Scenario, ScenarioRow, TradeReader, TradeTotals,
    prepare_output_directory,
    results::{BatchTable, remove_detail_files},
    write_report,
};

/// The capacity of a queue of jobs, which is the most that run at once for one stage.
const JOB_QUEUE_LENGTH: usize = 6;
/// The capacity of the other queues: enough windows to keep reading while a peak batch settles.
const QUEUE_LENGTH: usize = 16;

/// Replays the scenario in `scenario_directory`. `report.json` is written last, and only on success.
pub fn replay_scenario(
    scenario_directory: &Path,
    output_directory: &Path,
    options: ReplayOptions,
    on_progress: &mut dyn FnMut(ReplayProgress),
) -> Result<TradeTotals, ReplayError> {
    prepare_output_directory(output_directory)?;
    let scenario = &Scenario::load(scenario_directory)?;
    let reader = TradeReader::open(scenario_directory, scenario)?;
    let byte_offset = reader.share_byte_offset();
    replay_rows(scenario, scenario.merge_rows(reader), output_directory, options, &mut |progress| {
        on_progress(ReplayProgress { byte_offset: byte_offset.load(Relaxed), ..progress })
    })
}

/// Like [`replay_scenario`], but takes all trades, events and instructions from `rows`.
pub fn replay_rows(
    scenario: &Scenario,
    rows: impl Iterator<Item = Result<ScenarioRow, InputError>> + Send,
    output_directory: &Path,
    options: ReplayOptions,
    on_progress: &mut dyn FnMut(ReplayProgress),
) -> Result<TradeTotals, ReplayError> {
    prepare_output_directory(output_directory)?;
    let rules = options.rules;
    if !rules.includes(FIRST_REPLAY_RULES) || !LAST_REPLAY_RULES.includes(rules) {
        return Err(ReplayError::UnsupportedRules(rules));
    }
    let quiet_lock = &Mutex::new(());
    let totals = thread::scope(|scope| {
        let (output, writer_threads) = if options.writes_only_batches {
            remove_detail_files(output_directory)?;
            (Output::BatchesOnly(BatchTable::create(output_directory)?), None)
        } else {
            let collector = ResultCollector::create(output_directory, scenario)?;
            let ack_writer = AckWriter::create(output_directory, scenario)?;
            let (ack_sender, acks) = sync_channel(QUEUE_LENGTH);
            let (result_sender, results) = sync_channel(2 * QUEUE_LENGTH);
            let ack_thread = scope.spawn(move || output::write_acks(ack_writer, acks));
            let result_thread = scope.spawn(move || output::write_results(collector, results));
            let output = Output::AllFiles { acks: ack_sender, results: result_sender };
            (output, Some((ack_thread, result_thread)))
        };
        let (window_sender, windows) = sync_channel(JOB_QUEUE_LENGTH);
        let (plan_sender, planned_steps) = sync_channel(JOB_QUEUE_LENGTH);
        let (step_sender, steps) = sync_channel(QUEUE_LENGTH);
        scope.spawn(move || {
            windows::read_windows(rows, scenario, rules, &window_sender, quiet_lock)
        });
        scope.spawn(move || trade_index::assign_slots(planned_steps, step_sender));

        let close_lock = options.writes_only_batches.then_some(quiet_lock);
        let executor = Executor::start(scenario, options, output, close_lock);
        let execution = executor.and_then(|executor| {
            let planner = Planner::new(scenario, executor.get_admission(), plan_sender);
            let planner_thread = scope.spawn(move || planner.run(windows));
            let execution = executor.run(steps, on_progress);
            let planning = join_thread(planner_thread);
            execution.and_then(|totals| planning.map(|()| totals))
        });
        if let Some((ack_thread, result_thread)) = writer_threads {
            join_thread(ack_thread)?;
            let written = join_thread(result_thread)?;
            if let Ok(totals) = &execution {
                assert_eq!(written, *totals, "outcomes.csv has the trades that the ledger counted");
            }
        }
        execution
    })?;
    write_report(output_directory, &totals)?;
    Ok(totals)
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
