//! An auditor's recorded reads of single replicas, with no failover to hide what each one answers.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use kairn_api::proto::SubscribeRequest;
use kairn_protocol::*;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use xxhash_rust::xxh3::Xxh3;

use super::{Exchange, compute_checksum, truncate_page};
use crate::{member::Member, run::ReplicaMonitor};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A replica sends a page every second, but a busy one serves many streams.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The other streams saturate the network, which can then break a connection.
const MAX_SUBSCRIBE_ATTEMPTS: u32 = 5;
/// The reads that one replica has in flight after the load.
const MAX_CONCURRENT_READS: usize = 8;

impl ReplicaMonitor {
    /// Makes one attempt, and records it.
    pub async fn read_replica(&self, replica: ReplicaId, query: Query) -> Option<Answer> {
        let start_us = self.recorder.get_time_us();
        let result = self.get_probe(replica).query(&query).await;
        let answer = result.clone().map(Box::new).map_err(|error| error.to_string());
        let query = Box::new(query);
        self.recorder.record_exchange(start_us, Exchange::Read { replica, query, answer });
        result.ok()
    }

    /// Keeps reading each replica's status, and an account, a batch and a statement.
    pub async fn probe_reads(&self, member_count: usize) {
        let probe_replica = async |replica: ReplicaId, round: u64| {
            let Some(Answer::Status(status)) = self.read_replica(replica, Query::Status).await
            else {
                return;
            };
            let member = MemberId(((round + 61 * replica.0) % member_count as u64) as u16);
            let frozen = status.pipeline.last_frozen.max(BatchId::FIRST);
            let batch_id =
                if round.is_multiple_of(2) { frozen } else { BatchId(1 + round % frozen.0) };
            let queries = [
                Query::Identity,
                Query::Account { member },
                Query::Batch { batch_id },
                Query::Statement { batch_id, member },
            ];

            join_all(queries.map(|query| self.read_replica(replica, query))).await;
        };
        self.repeat_probe(probe_replica).await
    }

    /// Keeps reading from each replica the newest acknowledged trade of `members`, and one member's last.
    pub(crate) async fn probe_trades(&self, members: &[Arc<Member>]) {
        let probe_replica = async |replica: ReplicaId, round: u64| {
            let trades =
                Vec::from_iter(members.iter().filter_map(|it| it.ack_record.lock().last_trade));
            let newest = trades.iter().max_by_key(|(number, _)| *number);
            let other = trades.get((round + replica.0) as usize % trades.len().max(1));
            let queries = newest
                .into_iter()
                .chain(other)
                .map(|(_, it)| Query::Trade { trade_date: it.trade_date, trade_id: it.trade_id });
            join_all(queries.map(|query| self.read_replica(replica, query))).await;
        };
        self.repeat_probe(probe_replica).await
    }

    async fn repeat_probe(&self, probe_replica: impl AsyncFn(ReplicaId, u64)) {
        // The replica set may change, so each loop has an index in it and not an id.
        let loops = (0..limits::MAX_REPLICAS).map(async |index| {
            for round in 0.. {
                sleep(PROBE_INTERVAL).await;
                if let Some(replica) = self.list_replicas().get(index) {
                    probe_replica(*replica, round).await;
                }
            }
        });
        join_all(loops).await;
    }

    /// Sends each of `queries` to every replica, and retries until each has answered.
    pub async fn read_every_replica(&self, queries: &[Query]) {
        let read_answer = async |replica, query: &Query| {
            while let None | Some(Answer::Batch(None)) =
                self.read_replica(replica, query.clone()).await
            {
                sleep(RETRY_INTERVAL).await;
            }
        };
        let read_answers = async |replica| {
            let read_answer = |query| read_answer(replica, query);
            stream::iter(queries).for_each_concurrent(MAX_CONCURRENT_READS, read_answer).await
        };
        join_all(self.list_replicas().into_iter().map(read_answers)).await;
    }

    /// Reads every account and every settled batch from every replica, and returns the last batch.
    pub async fn read_final_state(&self, member_count: usize) -> Result<BatchId> {
        let last_batch = self.client.get_identity().await?.settled_batch;
        // The identity's log index makes any earlier state of an account a stale answer.
        self.read_every_replica(&[Query::Identity, Query::Status]).await;
        let accounts = (0..member_count as u16).map(|id| Query::Account { member: MemberId(id) });
        let batches = (1..=last_batch.0).map(|id| Query::Batch { batch_id: BatchId(id) });
        self.read_every_replica(&Vec::from_iter(accounts.chain(batches))).await;
        Ok(last_batch)
    }

    /// Reads the stored history of `replica` through `last_batch`, and retries until it answers.
    /// Reading a corrupt chunk also starts its repair.
    pub async fn record_history(&self, replica: ReplicaId, last_batch: BatchId) {
        let client = self.get_probe(replica).with_timeout(PAGE_TIMEOUT);
        let mut batch_id = BatchId::FIRST;
        while batch_id <= last_batch {
            if let Ok(Some(streams)) = client.read_history(batch_id).await {
                let checksum = compute_checksum(&streams);
                self.recorder.record_event(Exchange::HistoryCopy { replica, batch_id, checksum });
                batch_id = batch_id.next();
            } else {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Records each page of `stream` from any replica, and publishes its log index in `cursor`. It
    /// returns only an error.
    pub async fn record_pages(&self, stream: StreamId, cursor: &watch::Sender<u64>) -> Result<()> {
        let mut pages = self.client.subscribe(stream, 0);
        loop {
            let kairn_client::EventPage { through_index, frames, .. } = pages.next_page().await?;
            self.recorder.record_event(Exchange::Page { stream, through_index, frames });
            cursor.send_replace(through_index);
        }
    }

    /// Passes the frames of `stream`, from its start through `through_index`, to `consume_page`.
    pub async fn read_stream(
        &self,
        replica: ReplicaId,
        stream: StreamId,
        through_index: LogIndex,
        mut consume_page: impl FnMut(Bytes),
    ) -> Result<()> {
        let (start, mut cursor) = (Instant::now(), 0);
        let mut read_pages = async |cursor: &mut LogIndex| {
            let mut client = kairn_api::create_settlement_client(self.create_channel(replica)?);
            let request =
                SubscribeRequest { stream: stream.0, after_index: *cursor, ..Default::default() };
            let mut pages = timeout(PAGE_TIMEOUT, client.subscribe(request)).await??.into_inner();
            while *cursor < through_index {
                let page = timeout(PAGE_TIMEOUT, pages.message()).await??;
                let page = page.context("the stream ended")?;
                *cursor = page.through_index;
                let is_last = *cursor > through_index;
                consume_page(if is_last {
                    truncate_page(&page.frames, through_index)
                } else {
                    page.frames
                });
            }
            anyhow::Ok(())
        };
        let mut attempt_count = 0;
        let result = loop {
            attempt_count += 1;
            match read_pages(&mut cursor).await {
                Err(error)
                    if attempt_count < MAX_SUBSCRIBE_ATTEMPTS && error.is::<tonic::Status>() =>
                {
                    tracing::warn!(%replica, %stream, cursor, %error, "subscribing again");
                    sleep(RETRY_INTERVAL).await;
                }
                result => break result,
            }
        };
        let progress = format!("log index {cursor} of {through_index} in {:.1?}", start.elapsed());
        result.context(format!("cannot read stream {stream} of replica {replica} ({progress})"))
    }

    pub async fn record_stream_copy(
        &self,
        replica: ReplicaId,
        stream: StreamId,
        through_index: LogIndex,
    ) -> Result<()> {
        let mut hasher = Xxh3::new();
        self.read_stream(replica, stream, through_index, |page| hasher.update(&page)).await?;
        let checksum = hasher.digest128();
        self.recorder.record_event(Exchange::StreamCopy {
            stream,
            replica,
            through_index,
            checksum,
        });
        Ok(())
    }
}
