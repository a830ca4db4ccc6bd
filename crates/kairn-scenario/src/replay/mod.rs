//! Runs a scenario through the real ledger, in one process and on a virtual clock.
//!
//! Six threads form a pipeline with bounded queues. They hand parsing, packing and hashing to the
//! thread pool, but keep the order of their input, so the result files do not depend on scheduling:
//!
//! ```text
//! read trades.csv -> plan log entries -> index trade ids -> apply -+-> write acks.csv
//!                                                                  +-> write the other files
//! ```

mod executor;
mod output;
mod planner;
mod set_up;
mod trade_index;
mod windows;

use std::{
    path::Path,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, ScopedJoinHandle},
};

use executor::Executor;
use kairn_ledger::{Diverged, InvalidGenesis};
use kairn_protocol::{BatchId, Outcome};
use planner::Planner;

use crate::{
    AckWriter, CollectError, InputError, OutputError, ResultCollector, Scenario, TradeReader,
    TradeTotals, prepare_output_directory, write_report,
};

/// The capacity of a queue of jobs, which is the most that run at once for one stage.
const JOB_QUEUE_LENGTH: usize = 6;
/// The capacity of the other queues: enough windows to keep reading while a peak batch settles.
const QUEUE_LENGTH: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Output(#[from] OutputError),
    #[error(transparent)]
    Collect(#[from] CollectError),
    #[error("scenario.toml: {0}")]
    Settings(#[from] InvalidGenesis),
    #[error(transparent)]
    Diverged(#[from] Diverged),
    #[error("the ledger did not apply {operation}: {outcome:?}")]
    NotApplied { operation: &'static str, outcome: Outcome },
    /// Another stage failed, and its own error gives the cause.
    #[error("a stage of the replay stopped")]
    StageStopped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayProgress {
    /// The applied part of `trades.csv`.
    pub byte_offset: u64,
    pub row_count: u64,
    pub rejected_count: u64,
    pub last_settled: BatchId,
}

/// Replays the scenario in `scenario_directory`. `report.json` is written last, and only on success.
pub fn replay_scenario(
    scenario_directory: &Path,
    output_directory: &Path,
    is_readmission_enabled: bool,
    on_progress: &mut dyn FnMut(ReplayProgress),
) -> Result<TradeTotals, ReplayError> {
    prepare_output_directory(output_directory)?;
    let scenario = &Scenario::load(scenario_directory)?;
    let reader = TradeReader::open(scenario_directory, scenario)?;
    let collector = ResultCollector::create(output_directory, scenario)?;
    let ack_writer = AckWriter::create(output_directory, scenario)?;

    let totals = thread::scope(|scope| {
        let (window_sender, windows) = sync_channel(JOB_QUEUE_LENGTH);
        let (plan_sender, planned_steps) = sync_channel(JOB_QUEUE_LENGTH);
        let (step_sender, steps) = sync_channel(QUEUE_LENGTH);
        let (ack_sender, acks) = sync_channel(QUEUE_LENGTH);
        let (result_sender, results) = sync_channel(2 * QUEUE_LENGTH);
        scope.spawn(move || windows::read_windows(reader, scenario, &window_sender));
        scope.spawn(move || trade_index::assign_slots(planned_steps, step_sender));
        let ack_thread = scope.spawn(move || output::write_acks(ack_writer, acks));
        let result_thread = scope.spawn(move || output::write_results(collector, results));

        let execution =
            Executor::start(scenario, is_readmission_enabled, ack_sender, result_sender).and_then(
                |executor| {
                    let planner = Planner::new(scenario, executor.get_admission(), plan_sender);
                    let planner_thread = scope.spawn(move || planner.run(windows));
                    let execution = executor.run(steps, on_progress);
                    let planning = join_thread(planner_thread);
                    execution.and(planning)
                },
            );
        join_thread(ack_thread)?;
        let totals = join_thread(result_thread)?;
        execution.map(|()| totals)
    })?;
    write_report(output_directory, &totals)?;
    Ok(totals)
}

fn send_to_stage<T>(sender: &SyncSender<T>, message: T) -> Result<(), ReplayError> {
    sender.send(message).map_err(|_| ReplayError::StageStopped)
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
