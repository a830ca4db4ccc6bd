//! Writes the result files from what the members received, on a thread of its own.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::mpsc,
    thread::JoinHandle,
};

use anyhow::{Context, Result, anyhow, ensure};
use kairn_platform::LowPriority;
use kairn_protocol::{BatchId, BatchTimings, Event, LogIndex, StreamId, TradeAck};
use kairn_scenario::{AckWriter, ResultCollector, TradeRecordRow, TradeTotals};

use crate::RunPlan;

enum Message {
    Event(StreamId, LogIndex, Event),
    /// The run is over. It has one item of timings per batch.
    Finish(Vec<BatchTimings>),
}

#[derive(Clone)]
pub struct EventSender(mpsc::Sender<Message>);

impl EventSender {
    pub fn send_event(&self, stream: StreamId, log_index: LogIndex, event: Event) {
        // If the writer has stopped, `finish` returns its error.
        let _ = self.0.send(Message::Event(stream, log_index, event));
    }
}

pub struct ResultFiles {
    directory: PathBuf,
    sender: EventSender,
    collector: JoinHandle<Result<TradeTotals>>,
}

impl ResultFiles {
    pub fn create(directory: &Path, plan: &RunPlan) -> Result<Self> {
        let collector = ResultCollector::create(directory, &plan.scenario)?;
        let (sender, receiver) = mpsc::channel();
        let min_last_batch = plan.compute_min_last_batch();
        let collector =
            std::thread::Builder::new().name("result-files".to_owned()).spawn(move || {
                LowPriority::Background.apply_to_thread();
                collect_events(collector, &receiver, min_last_batch)
            })?;
        Ok(Self { directory: directory.to_owned(), sender: EventSender(sender), collector })
    }

    pub fn get_sender(&self) -> &EventSender {
        &self.sender
    }

    /// Completes the files, with one batch per item of `timings`. `acks` has each member's answers.
    pub fn finish(
        self,
        plan: &RunPlan,
        timings: &[BatchTimings],
        acks: Vec<Vec<TradeAck>>,
    ) -> Result<TradeTotals> {
        let _ = self.sender.0.send(Message::Finish(timings.to_vec()));
        let mut acks: Vec<_> = acks.into_iter().map(Vec::into_iter).collect();
        let mut writer = AckWriter::create(&self.directory, &plan.scenario)?;
        for row in plan.iter_rows()? {
            match row? {
                TradeRecordRow::Valid(trade) => {
                    let ack = acks[trade.submitter.to_index()].next();
                    writer.write_ack(&trade, ack.context("trades.csv changed during the run")?)?;
                }
                TradeRecordRow::Rejected(row) => writer.write_rejected(&row)?,
            }
        }
        writer.finish()?;
        self.collector.join().map_err(|_| anyhow!("the writer of the result files panicked"))?
    }
}

/// The cluster runs on until it is stopped, and the last batch is known only at the end. So each
/// stream's events after `min_last_batch` are held back until then.
fn collect_events(
    mut collector: ResultCollector,
    receiver: &mpsc::Receiver<Message>,
    min_last_batch: BatchId,
) -> Result<TradeTotals> {
    let mut deferred_streams = BTreeSet::new();
    let mut deferred_events = Vec::new();
    let timings = loop {
        let (stream, log_index, event) = match receiver.recv()? {
            Message::Event(stream, log_index, event) => (stream, log_index, event),
            Message::Finish(timings) => break timings,
        };
        if deferred_streams.contains(&stream) {
            deferred_events.push((stream, log_index, event));
            continue;
        }
        collector.record_event(stream, log_index, &event)?;
        let certificate = match &event {
            Event::Settled(statement) => &statement.certificate,
            Event::BatchSettled(report) => &report.certificate,
            _ => continue,
        };
        if certificate.result.batch_id == min_last_batch {
            deferred_streams.insert(stream);
        }
    };
    let last_batch = BatchId(timings.len() as u64);
    collector.set_last_batch(last_batch);
    for (stream, log_index, event) in deferred_events {
        collector.record_event(stream, log_index, &event)?;
    }
    for (batch_id, timings) in (1..).map(BatchId).zip(timings) {
        collector.record_timings(batch_id, timings);
    }
    let complete_batch = collector.get_last_complete_batch();
    ensure!(
        complete_batch == last_batch,
        "the result files end at batch {complete_batch}, expected {last_batch}"
    );
    Ok(collector.finish()?)
}
