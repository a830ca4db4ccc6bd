//! The auditor's view of a run: the network stream, and each batch's timings.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use kairn_client::Client;
use kairn_protocol::{BatchId, BatchReport, BatchTimings, Event, StreamId, decode_events};
use tokio::sync::watch;

use super::EventSender;
use crate::{Progress, ProgressSink, RunPlan, clock::RunClock};

#[derive(Clone, Debug, Default)]
pub struct NetworkRecord {
    /// From batch 1.
    pub reports: Vec<BatchReport>,
    pub timings: Vec<BatchTimings>,
    pub max_batches_in_flight: u64,
}

/// Reads the network stream from its start into a [`NetworkRecord`].
pub struct NetworkRecorder {
    auditor: Client,
    record: watch::Sender<NetworkRecord>,
    stall_timeout: Duration,
}

impl NetworkRecorder {
    pub fn new(auditor: Client, plan: &RunPlan) -> Self {
        let stall_timeout = plan.compute_stall_timeout();
        Self { auditor, record: watch::Sender::default(), stall_timeout }
    }

    /// Returns the record through `batch_id`, once [`Self::record_stream`] has come that far.
    pub async fn wait_for_batch(&self, batch_id: BatchId) -> Result<NetworkRecord> {
        let mut receiver = self.record.subscribe();
        let mut record =
            receiver.wait_for(|record| record.reports.len() >= batch_id.to_index()).await?.clone();
        record.reports.truncate(batch_id.to_index());
        record.timings.truncate(batch_id.to_index());
        Ok(record)
    }

    /// Returns only if the network stalls. With `live`, it reports each phase as it happens.
    pub async fn record_stream(
        &self,
        live: Option<(RunClock, &ProgressSink)>,
        events: Option<&EventSender>,
    ) -> Result<Infallible> {
        self.record.send_replace(NetworkRecord::default());
        let mut stream = self.auditor.subscribe(StreamId::NETWORK, 0);
        loop {
            let read_events = async {
                loop {
                    let page = stream.next_page().await?;
                    if !page.frames.is_empty() {
                        return anyhow::Ok(page.frames);
                    }
                }
            };
            let frames = tokio::time::timeout(self.stall_timeout, read_events).await;
            let frames = frames
                .with_context(|| format!("no batch advanced for {:?}", self.stall_timeout))??;
            for item in decode_events(&frames) {
                let (log_index, event) = item?;
                if let Some((clock, progress)) = live {
                    describe_event(&event, clock).inspect(|description| progress(description));
                }
                if let Some(events) = events {
                    events.send_event(StreamId::NETWORK, log_index, event.clone());
                }
                self.record_event(event).await;
            }
        }
    }

    async fn record_event(&self, event: Event) {
        match event {
            Event::BatchFrozen { batch_id, .. } => self.record.send_modify(|record| {
                let batch_count = batch_id.next().0 - record.reports.len() as u64;
                record.max_batches_in_flight = record.max_batches_in_flight.max(batch_count);
            }),
            Event::BatchSettled(report) => {
                let timings = self.fetch_timings(report.certificate.result.batch_id).await;
                self.record.send_modify(|record| {
                    record.reports.push(*report);
                    record.timings.push(timings);
                });
            }
            _ => {}
        }
    }

    /// Returns the timings of the first replica to answer that has settled the batch itself.
    async fn fetch_timings(&self, batch_id: BatchId) -> BatchTimings {
        let auditor = self.auditor.with_timeout(Duration::from_secs(2));
        let requests = auditor.list_replicas().into_iter().map(|replica| {
            let client = auditor.with_replica(replica.id);
            Box::pin(async move {
                let view = client.get_batch(batch_id).await.ok().flatten();
                view.filter(|view| view.certificate.is_some())
                    .and_then(|view| view.timings)
                    .ok_or(())
            })
        });
        futures::future::select_ok(requests).await.map(|(timings, _)| timings).unwrap_or_default()
    }
}

fn describe_event(event: &Event, clock: RunClock) -> Option<Progress> {
    let time_ms = clock.get_time_ms();
    match event {
        &Event::BatchFrozen { batch_id, .. } => Some(Progress::Frozen { time_ms, batch_id }),
        &Event::FundingClosed { batch_id } => Some(Progress::FundingClosed { time_ms, batch_id }),
        Event::BatchSettled(report) => {
            let finality_ms =
                clock.measure_finality_us(report.certificate.result.close_time_ms) / 1000;
            Some(Progress::Settled { time_ms, finality_ms, report: report.clone() })
        }
        _ => None,
    }
}
