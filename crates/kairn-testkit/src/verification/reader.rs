//! An auditor's reads of single replicas, with no failover to hide what each one answers.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use kairn_api::{Connector, create_settlement_client, proto::SubscribeRequest};
use kairn_client::Client;
use kairn_protocol::{
    Answer, BatchId, EventFrame, LogIndex, MemberId, Query, ReplicaId, ReplicaInfo, StreamId,
    TradeDate, TradeId, decode_next,
};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::Xxh3;

use crate::verification::{Exchange, RecordSink};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(200);
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica sends a page every second, but a busy one serves many streams.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The other streams saturate the network, which then drops some packets of a new connection.
const MAX_SUBSCRIBE_ATTEMPTS: u32 = 5;
/// The reads that one replica has in flight after the load.
const MAX_CONCURRENT_READS: usize = 8;

pub struct ReplicaReader {
    pub auditor: Client,
    /// Authenticates as `auditor`.
    pub connector: Arc<dyn Connector>,
    pub sink: Arc<dyn RecordSink>,
}

/// Returns the frames of `page` up to and including the log index `through_index`.
pub fn truncate_page(page: &Bytes, through_index: LogIndex) -> Bytes {
    let (mut remainder, mut length) = (&page[..], 0);
    while let Ok(EventFrame { log_index, .. }) = decode_next(&mut remainder)
        && log_index <= through_index
    {
        length = page.len() - remainder.len();
    }
    page.slice(..length)
}

impl ReplicaReader {
    /// Makes one attempt, and records it.
    async fn read_replica(&self, replica: ReplicaId, query: Query) -> Option<Answer> {
        let client = self.auditor.with_replica(replica).with_timeout(PROBE_TIMEOUT);
        let start_us = self.sink.get_time_us();
        let result = client.query(&query).await;
        let answer = result.clone().map(Box::new).map_err(|error| error.to_string());
        let query = Box::new(query);
        self.sink.record_exchange(start_us, Exchange::Read { replica, query, answer });
        result.ok()
    }

    /// Reads the status, and an account, a batch, a statement and the trade of `get_trade`, for ever.
    pub async fn probe_reads(
        &self,
        replica: ReplicaId,
        member_count: u16,
        get_trade: impl Fn() -> Option<(TradeDate, TradeId)>,
    ) {
        for round in 0u64.. {
            sleep(PROBE_INTERVAL).await;
            let Some(Answer::Status(status)) = self.read_replica(replica, Query::Status).await
            else {
                continue;
            };
            let member = MemberId(((round + 61 * replica.0) % u64::from(member_count)) as u16);
            let frozen = status.pipeline.last_frozen;
            let earlier = BatchId(1 + round % frozen.0.max(1));
            let batch_id = if round % 2 == 0 { frozen.max(BatchId::FIRST) } else { earlier };
            let mut queries = vec![
                Query::Identity,
                Query::Account { member },
                Query::Batch { batch_id },
                Query::Statement { batch_id, member },
            ];
            queries.extend(
                get_trade().map(|(trade_date, trade_id)| Query::Trade { trade_date, trade_id }),
            );
            join_all(queries.into_iter().map(|query| self.read_replica(replica, query))).await;
        }
    }

    /// Sends each of `queries` to every replica, and retries until each has answered.
    pub async fn read_every_replica(&self, queries: &[Query]) {
        join_all(self.auditor.list_replicas().into_iter().map(|replica| {
            stream::iter(queries).for_each_concurrent(
                MAX_CONCURRENT_READS,
                move |query| async move {
                    while let None | Some(Answer::Batch(None)) =
                        self.read_replica(replica.id, query.clone()).await
                    {
                        sleep(PROBE_INTERVAL).await;
                    }
                },
            )
        }))
        .await;
    }

    /// Reads every account, and every batch up to `last_batch`, from every replica.
    pub async fn read_final_state(&self, member_count: u16, last_batch: BatchId) {
        // Its log index makes any earlier state of an account a stale answer.
        self.read_every_replica(&[Query::Identity]).await;
        let accounts = (0..member_count).map(|id| Query::Account { member: MemberId(id) });
        let batches = (1..=last_batch.0).map(|id| Query::Batch { batch_id: BatchId(id) });
        self.read_every_replica(&Vec::from_iter(accounts.chain(batches))).await;
    }

    /// Passes the frames of `stream`, from its start through `through_index`, to `consume_page`.
    pub async fn read_stream(
        &self,
        replica: &ReplicaInfo,
        stream: StreamId,
        through_index: LogIndex,
        mut consume_page: impl FnMut(Bytes),
    ) -> anyhow::Result<()> {
        let (start, mut cursor) = (Instant::now(), None);
        let read_pages = async {
            let mut attempt_count = 0;
            let mut pages = loop {
                let channel = self.connector.create_channel(&replica.address, replica.key);
                let mut client = create_settlement_client(channel);
                let request = SubscribeRequest { stream: stream.0, after_index: 0 };
                attempt_count += 1;
                match timeout(PAGE_TIMEOUT, client.subscribe(request)).await? {
                    Err(_) if attempt_count < MAX_SUBSCRIBE_ATTEMPTS => sleep(PROBE_INTERVAL).await,
                    result => break result?.into_inner(),
                }
            };
            loop {
                let page = timeout(PAGE_TIMEOUT, pages.message()).await??;
                let page = page.context("the stream ended")?;
                if page.through_index >= through_index {
                    consume_page(truncate_page(&page.frames, through_index));
                    return anyhow::Ok(());
                }
                cursor = Some(page.through_index);
                consume_page(page.frames);
            }
        };
        let result = read_pages.await;
        result.with_context(|| {
            let progress = cursor.map_or("no page arrived".to_owned(), |index| {
                format!("the pages reached log index {index} of {through_index}")
            });
            let (id, elapsed) = (replica.id, start.elapsed());
            format!("cannot read stream {stream} of replica {id} ({progress} in {elapsed:.1?})")
        })
    }

    pub async fn record_stream_copy(
        &self,
        replica: &ReplicaInfo,
        stream: StreamId,
        through_index: LogIndex,
    ) -> anyhow::Result<()> {
        let mut hasher = Xxh3::new();
        self.read_stream(replica, stream, through_index, |page| hasher.update(&page)).await?;
        let (replica, checksum) = (replica.id, hasher.digest128());
        self.sink.record_event(Exchange::StreamCopy { stream, replica, through_index, checksum });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use kairn_api::Channel;
    use kairn_platform::MemoryFileSystem;
    use kairn_protocol::{Command, Parameters, PublicKey};
    use kairn_replica::testing::{MemoryCluster, derive_key};

    use super::*;
    use crate::verification::RecordFile;

    /// Its first `failure_count` channels go to an in-memory address without a listener.
    struct FailingConnector {
        connector: Arc<dyn Connector>,
        failure_count: u32,
        channel_count: AtomicU32,
    }

    impl Connector for FailingConnector {
        fn create_channel(&self, address: &str, server_key: PublicKey) -> Channel {
            let is_failing = self.channel_count.fetch_add(1, Relaxed) < self.failure_count;
            self.connector.create_channel(if is_failing { "absent:1" } else { address }, server_key)
        }
    }

    /// Returns the frames of the network's stream, and the number of connection attempts.
    async fn read_after_failures(failure_count: u32) -> (anyhow::Result<Vec<u8>>, u32) {
        let mut cluster = MemoryCluster::new(1, 1, Parameters::default());
        cluster.start_all();
        let [(operator, _), (client, connector)] =
            ["operator", "auditor"].map(derive_key).map(|key| {
                let connector = cluster.create_connector("clients", &key);
                let environment = cluster.create_environment(&MemoryFileSystem::new(0));
                (Client::new(&cluster.config, key, environment, connector.clone()), connector)
            });
        operator.execute(&Command::AdmitAuditor { key: client.key().public_key() }).await.unwrap();
        let through_index = client.get_identity().await.unwrap().log_index;
        let connector =
            Arc::new(FailingConnector { connector, failure_count, channel_count: 0.into() });
        let directory = tempfile::tempdir().unwrap();
        let sink = Arc::new(RecordFile::create(&directory.path().join("record")).unwrap());
        let reader = ReplicaReader { auditor: client, connector: connector.clone(), sink };
        let (replica, mut frames) = (&cluster.config.replicas[0], Vec::new());
        let read = reader
            .read_stream(replica, StreamId::NETWORK, through_index, |page| frames.extend(page));
        (read.await.map(|()| frames), connector.channel_count.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn reads_the_same_stream_after_four_failed_connections() {
        let (expected, attempt_count) = read_after_failures(0).await;
        assert_eq!(attempt_count, 1);
        assert!(!expected.as_ref().unwrap().is_empty());
        let (frames, attempt_count) = read_after_failures(4).await;
        assert_eq!((frames.unwrap(), attempt_count), (expected.unwrap(), 5));
    }

    #[tokio::test(start_paused = true)]
    async fn fails_after_five_failed_connections() {
        let (result, attempt_count) = read_after_failures(5).await;
        let message = result.unwrap_err().to_string();
        assert!(message.contains("of replica 1 (no page arrived"), "{message}");
        assert_eq!(attempt_count, 5);
    }
}
