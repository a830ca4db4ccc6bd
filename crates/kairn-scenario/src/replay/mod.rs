//! Runs a scenario through the real ledger, in one process and on a virtual clock.
//!
//! Five threads form a pipeline with bounded queues. Each keeps the order of its input, so the
//! result files do not depend on scheduling:
//!
//! ```text
//! read trades.csv -> plan log entries -> apply them -+-> write acks.csv
//!                                                    +-> write the other result files
//! ```

mod executor;
mod output;
mod planner;

use std::{
    path::Path,
    sync::mpsc::{Receiver, RecvError, SyncSender, sync_channel},
    thread::{self, ScopedJoinHandle},
};

use executor::Executor;
use kairn_ledger::{Diverged, InvalidGenesis};
use kairn_protocol::{BatchId, Outcome};
use planner::Planner;

use crate::{
    AckWriter, CollectError, InputError, OutputError, ResultCollector, Scenario, TradeReader,
    TradeRecordRow, TradeTotals, write_report,
};

/// The most rows in one log entry. Larger windows make larger groups, but leave the L2 cache.
const MAX_WINDOW_ROWS: usize = 16_384;
/// The capacity of each queue: enough windows to keep reading while a peak batch settles.
const QUEUE_LENGTH: usize = 24;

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

impl From<RecvError> for ReplayError {
    fn from(_: RecvError) -> Self {
        Self::StageStopped
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayProgress {
    /// The applied part of `trades.csv`.
    pub byte_offset: u64,
    pub row_count: u64,
    pub rejected_count: u64,
    pub last_settled: BatchId,
}

/// Consecutive rows of `trades.csv` that are in one batch.
struct Window {
    batch_id: BatchId,
    rows: Vec<TradeRecordRow>,
    end_byte_offset: u64,
}

/// Replays the scenario in `scenario_directory`. `report.json` is written last, and only on success.
pub fn replay_scenario(
    scenario_directory: &Path,
    output_directory: &Path,
    is_readmission_enabled: bool,
    on_progress: &mut dyn FnMut(ReplayProgress),
) -> Result<TradeTotals, ReplayError> {
    let scenario = &Scenario::load(scenario_directory)?;
    let reader = TradeReader::open(scenario_directory, scenario)?;
    let collector = ResultCollector::create(output_directory, scenario)?;
    let ack_writer = AckWriter::create(output_directory, scenario)?;

    let totals = thread::scope(|scope| {
        let (window_sender, windows) = sync_channel(QUEUE_LENGTH);
        let (step_sender, steps) = sync_channel(QUEUE_LENGTH);
        let (ack_sender, acks) = sync_channel(QUEUE_LENGTH);
        let (result_sender, results) = sync_channel(2 * QUEUE_LENGTH);
        scope.spawn(move || read_windows(reader, scenario, &window_sender));
        let ack_thread = scope.spawn(move || output::write_acks(ack_writer, acks));
        let result_thread = scope.spawn(move || output::write_results(collector, results));

        let execution =
            Executor::start(scenario, is_readmission_enabled, ack_sender, result_sender).and_then(
                |executor| {
                    let planner = Planner::new(scenario, executor.get_admission(), step_sender);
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

type WindowReceiver = Receiver<Result<Window, InputError>>;

fn read_windows(
    mut reader: TradeReader,
    scenario: &Scenario,
    sender: &SyncSender<Result<Window, InputError>>,
) -> Result<(), ReplayError> {
    let mut window = Window { batch_id: BatchId::FIRST, rows: Vec::new(), end_byte_offset: 0 };
    while let Some(row) = reader.next() {
        let row = match row {
            Ok(row) => row,
            Err(error) => return send_to_stage(sender, Err(error)),
        };
        let batch_id = scenario.compute_batch_id(row.get_time_us() / 1000);
        if batch_id != window.batch_id || window.rows.len() == MAX_WINDOW_ROWS {
            let rows = Vec::with_capacity(window.rows.len());
            let next_window = Window { batch_id, rows, end_byte_offset: 0 };
            send_to_stage(sender, Ok(std::mem::replace(&mut window, next_window)))?;
        }
        window.rows.push(row);
        window.end_byte_offset = reader.get_byte_offset();
    }
    send_to_stage(sender, Ok(window))
}

fn send_to_stage<T>(sender: &SyncSender<T>, message: T) -> Result<(), ReplayError> {
    sender.send(message).map_err(|_| ReplayError::StageStopped)
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
