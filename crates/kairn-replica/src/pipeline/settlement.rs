//! The thread that runs `Settlement`, attests its results and writes history.

use std::{
    cell::RefCell,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_coordinator::funding::FundingAnswers;
use kairn_ledger::{AdmittedEntry, AnswerState, Progress, Settlement, SettlementOutput, Step};
use kairn_protocol::{BatchId, BatchTimings, EventBuffer, LogIndex};
use kairn_storage::History;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot},
    time::Instant,
};

use crate::{
    ReplicaError,
    node::{Node, SettlementProgress},
    peer::Subject,
    relay::deliver_replies,
    snapshot::AdmissionSnapshot,
};

/// After a step of `prepare_freeze`, the thread takes no other for this many times its duration, so
/// that acknowledgements on a single core never queue behind a run of steps.
const FREEZE_STEP_PAUSE_FACTOR: u32 = 8;
/// Small batches gain nothing from more frequent steps.
const MIN_FREEZE_STEP_PAUSE: Duration = Duration::from_millis(50);
/// A step that page faults made slow must not postpone the others beyond the `Freeze`.
const MAX_FREEZE_STEP_PAUSE: Duration = Duration::from_millis(250);

/// What `Admission` hands to `Settlement`, in log order.
pub(super) enum Admitted {
    Blank {
        index: LogIndex,
    },
    Entry {
        index: LogIndex,
        entry: AdmittedEntry,
        snapshot: Option<Box<AdmissionSnapshot>>,
        _permit: OwnedSemaphorePermit,
    },
    Snapshot {
        index: LogIndex,
        settlement: Box<Settlement>,
        done: oneshot::Sender<()>,
    },
}

pub(super) struct SettlementStage {
    node: Arc<Node>,
    history: History,
    events: EventBuffer,
    next_freeze_step: Instant,
}

/// How long the steps of an entry took.
#[derive(Default)]
struct EntryTimes {
    exclusion_us: u64,
    readmission_us: u64,
}

impl SettlementStage {
    pub fn new(node: Arc<Node>, history: History, index: LogIndex) -> Self {
        publish_restored(&node, &mut node.settlement.lock(), index);
        Self {
            node,
            history,
            events: EventBuffer::with_implicit_trades(),
            next_freeze_step: Instant::now(),
        }
    }

    pub async fn run(mut self, mut input: mpsc::Receiver<Admitted>) -> Result<(), ReplicaError> {
        while let Some(admitted) = input.recv().await {
            self.apply_admitted(admitted)?;
            while input.is_empty() && self.prepare_step() {}
        }
        Ok(())
    }

    fn apply_admitted(&mut self, admitted: Admitted) -> Result<(), ReplicaError> {
        if let Admitted::Blank { index } | Admitted::Entry { index, .. } = admitted {
            let last_index = self.node.progress.settlement.borrow().index;
            // The genesis state has index 0 too, like the log's first entry.
            assert_eq!(index.saturating_sub(1), last_index, "Settlement applies each entry once");
        }
        match admitted {
            Admitted::Blank { index } => {
                // A member is ready once its cursor reaches the end of the log, which may be here.
                self.history.append(index, &EventBuffer::default())?;
                self.node.consensus.update_report(|report| report.applied.settlement = index);
                self.node.progress.settlement.send_modify(|progress| progress.index = index)
            }
            Admitted::Entry { index, entry, snapshot, _permit } => {
                self.apply_entry(index, entry, snapshot)?
            }
            Admitted::Snapshot { index, settlement, done } => {
                let mut current = self.node.settlement.lock();
                self.history.reset(settlement.chain().batch_id, index)?;
                *current = *settlement;
                publish_restored(&self.node, &mut current, index);
                let _ = done.send(());
            }
        }
        Ok(())
    }

    /// Does one step of the next control entry ahead of it. Returns whether another may follow
    /// at once.
    fn prepare_step(&mut self) -> bool {
        let (mut settlement, start) = (self.node.settlement.lock(), Instant::now());
        if settlement.prepare_close() {
            return true;
        }
        if start >= self.next_freeze_step {
            settlement.prepare_freeze(&self.node.get_directory());
            let pause = start.elapsed() * FREEZE_STEP_PAUSE_FACTOR;
            self.next_freeze_step =
                Instant::now() + pause.clamp(MIN_FREEZE_STEP_PAUSE, MAX_FREEZE_STEP_PAUSE);
        }
        false
    }

    fn apply_entry(
        &mut self,
        index: LogIndex,
        entry: AdmittedEntry,
        mut snapshot: Option<Box<AdmissionSnapshot>>,
    ) -> Result<(), ReplicaError> {
        let node = &self.node;
        let mut settlement = node.settlement.lock();
        settlement.set_options(node.get_settlement_options());
        if let (Some(snapshot), Some(totals)) = (&mut snapshot, settlement.get_final_totals()) {
            snapshot.admission.apply_late_totals(&totals);
        }
        let signers = settlement.get_funding_batch().map(|_| settlement.chain().signers.clone());
        let (start, times) = (Instant::now(), RefCell::new(EntryTimes::default()));
        let mut current_step = None::<(Step, Instant)>;
        let mut time_step = |next_step: Option<Step>| match std::mem::replace(
            &mut current_step,
            next_step.map(|step| (step, Instant::now())),
        ) {
            Some((Step::Exclusion, start)) => {
                times.borrow_mut().exclusion_us += get_elapsed_us(start)
            }
            Some((Step::Readmission, start)) => {
                times.borrow_mut().readmission_us += get_elapsed_us(start)
            }
            None => {}
        };
        let was_closed = settlement.get_final_totals().is_some();
        let waiting_submitters = Vec::from_iter(entry.iter_waiting_submitters());
        let publish = |output: SettlementOutput, events: &EventBuffer| {
            self.history.append(index, events)?;
            waiting_submitters.iter().for_each(|member| node.relay.flush_stream((*member).into()));
            if let Some(progress) = output.progress {
                if let Progress::Settled { report, .. } = &progress {
                    self.history.seal(report.certificate.result.batch_id, index)?;
                }
                if let (Progress::FundingClosed(proposal), Some(signers)) = (&progress, signers) {
                    *node.progress.last_result.lock() = Some((proposal.clone(), signers));
                }
                record_progress(node, index, progress, start, times.take());
            }
            deliver_replies(node, index, output.replies, true);
            Ok::<_, ReplicaError>(())
        };
        self.events.clear();
        settlement
            .apply_and_publish(entry, &mut self.events, &mut time_step, publish)
            .map_err(|error| ReplicaError::Diverged(error.to_string()))??;
        if let Some(copy) = settlement.copy_due_holders() {
            node.holder_records.request_write(copy);
        }
        if was_closed && settlement.get_final_totals().is_none() {
            node.burst_bytes.store(settlement.estimate_burst_bytes(), Ordering::Relaxed);
        }
        if let Some(admission) = snapshot {
            let settlement =
                settlement.take_snapshot().expect("no batch is closed just after a Settle");
            node.snapshots.request_build(*admission, settlement);
        }
        publish_progress(node, &mut settlement, index);
        Ok(())
    }
}

fn get_elapsed_us(start: Instant) -> u64 {
    start.elapsed().as_micros() as u64
}

/// `start` is when the stage began to apply the entry at `index`.
fn record_progress(
    node: &Node,
    index: LogIndex,
    progress: Progress,
    start: Instant,
    times: EntryTimes,
) {
    match progress {
        Progress::Frozen { batch_id, positions_digest, close_time_ms } => {
            node.batches.insert_frozen(batch_id, positions_digest, get_elapsed_us(start));
            let (age, directory) = (measure_close_age(node, close_time_ms), node.get_directory());
            node.telemetry.timelines.record_freeze(batch_id, start, age, directory.member_count());
            publish_calls(node, batch_id);
            node.progress.urgent_index.send_replace(index);
        }
        Progress::FundingClosed(proposal) => {
            let batch_id = proposal.result.batch_id;
            node.attestations.sign(&node.key, Subject::Batch(batch_id), proposal.digest);
            node.telemetry.timelines.record_close(batch_id, start);
            node.batches.update(batch_id, |batch| {
                batch.settlement_digest = Some(proposal.digest);
                let EntryTimes { exclusion_us, readmission_us } = times;
                batch.timings = Some(BatchTimings {
                    close_funding_us: get_elapsed_us(start),
                    exclusion_us,
                    readmission_us,
                    ..batch.timings.unwrap_or_default()
                });
            });
            node.update_pipeline(|view| view.last_computed = batch_id);
        }
        Progress::Settled { report, .. } => {
            node.progress.urgent_index.send_replace(index);
            let batch_id = report.certificate.result.batch_id;
            node.telemetry.timelines.record_settlement(batch_id, start);
            let finality_ms = node
                .environment
                .get_time_ms()
                .saturating_sub(report.certificate.result.close_time_ms);
            // A replica that is not serving may be replaying batches that were final long ago.
            if *node.health.is_serving.borrow() {
                node.telemetry.metrics.record_finality(finality_ms);
            }
            node.batches.update(batch_id, |batch| {
                let timings = BatchTimings { settle_us: get_elapsed_us(start), finality_ms, ..batch.timings.unwrap_or_default() };
                let counts = &report.counts;
                tracing::info!(%batch_id, counts.settled_count, counts.rolled_count, counts.excluded_count, ?timings, "settled");
                batch.timings = Some(timings);
                batch.certificate = Some(report.certificate.clone());
                batch.report = Some(*report);
            });
        }
    }
}

/// Returns the time since `close_time_ms` by a majority's clocks, unless the replica may be replaying.
fn measure_close_age(node: &Node, close_time_ms: u64) -> Option<Duration> {
    let majority_time = node.consensus.get_majority_time();
    let time_ms = majority_time.map_or(node.environment.get_time_ms(), |it| it.time_ms);
    node.health
        .is_serving
        .borrow()
        .then(|| Duration::from_millis(time_ms.saturating_sub(close_time_ms)))
}

fn publish_calls(node: &Node, batch_id: BatchId) {
    node.consensus.update_report(|report| report.last_called = batch_id);
    node.update_pipeline(|view| view.last_called = batch_id);
}

/// Publishes a state that came from a snapshot, in which one batch may be frozen.
fn publish_restored(node: &Node, settlement: &mut Settlement, index: LogIndex) {
    node.batches.clear();
    // They may be of a history that the snapshot replaces.
    *node.progress.last_result.lock() = None;
    node.progress.final_totals.send_replace(None);
    node.telemetry.timelines.clear_records();
    let batch_id = settlement.chain().batch_id.next();
    if let Some(positions_digest) = settlement.get_positions_digest(batch_id) {
        node.batches.insert_frozen(batch_id, positions_digest, 0);
        publish_calls(node, batch_id);
    }
    node.snapshots.note_restored(settlement.chain().batch_id, &node.attestations, &node.key);
    publish_progress(node, settlement, index);
}

fn publish_progress(node: &Node, settlement: &mut Settlement, index: LogIndex) {
    if let Some(totals) = settlement.get_final_totals() {
        node.progress.final_totals.send_replace(Some(totals));
    }
    let is_ready = settlement.is_funding_ready();
    node.telemetry.timelines.observe_funding(settlement, is_ready);
    if let Some(batch_id) = settlement.get_funding_batch() {
        let states = settlement.list_answer_states().swap_remove(0).1;
        let [answered, awaited] = [AnswerState::Answered, AnswerState::Awaited].map(|expected| {
            states.iter().filter(|(_, state)| *state == expected).map(|it| it.0).collect()
        });
        *node.progress.funding_answers.lock() = FundingAnswers {
            batch_id,
            answered,
            awaited,
            joined_count: settlement.count_joined_trades() as u64,
        };
        // A batch can cease to be ready before it closes, as during a pause.
        let last_funded = BatchId(batch_id.0 - u64::from(!is_ready));
        node.update_pipeline(|view| view.last_funded = last_funded);
    }
    node.consensus.update_report(|report| report.applied.settlement = index);
    node.progress.settlement.send_replace(SettlementProgress {
        index,
        settled_trade_count: settlement.settled_trade_count(),
        awaited_date: settlement.find_awaited_date(),
    });
}
