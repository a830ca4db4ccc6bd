//! Requests to single replicas, with no retry or failover to hide what each one answers.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::bail;
use futures::{StreamExt, future::join_all, stream};
use kairn_api::{Connector, create_settlement_client, proto::SubmitRequest};
use kairn_protocol::{
    Answer, BatchId, Command, MemberId, Outcome, Principal, Query, Receipt, ReplicaId, ReplicaInfo,
    SecretKey, Side, SignedCommand, TradeAck, TradeGroup, TradeId, TradeTerms, decode, encode,
};
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    Keys, Platform, Recorder,
    workload::{DEALER, Workload},
};
use crate::Exchange;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Prober {
    recorder: Arc<Recorder>,
    replicas: Vec<ReplicaInfo>,
    /// The last member, which signs the probe trades.
    member: MemberId,
    key: SecretKey,
    connector: Arc<dyn Connector>,
    terms: TradeTerms,
    last_sequence: Mutex<u64>,
}

impl Prober {
    /// Spawns the probes of every replica into `tasks`.
    pub async fn start(
        recorder: &Arc<Recorder>,
        platform: &Platform,
        keys: &Keys,
        workload: &Workload,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        let member = MemberId(keys.members.len() as u16 - 1);
        let key = keys.members[member.to_index()].1.clone();
        let identity = platform.create_client(&key).get_identity().await?;
        let instrument = workload.inventories[DEALER.to_index()][0];
        let prober = Arc::new(Self {
            recorder: recorder.clone(),
            replicas: platform.network.replicas.clone(),
            member,
            connector: (platform.create_connector)(&key),
            key,
            terms: TradeTerms {
                side: Side::Buy,
                counterparty: DEALER,
                instrument,
                quantity: 1,
                amount: 100,
            },
            last_sequence: Mutex::new(identity.next_sequence),
        });
        for replica in &prober.replicas {
            tasks.spawn(prober.clone().probe_reads(replica.id));
            recorder.requests.spawn(prober.clone().probe_trades(replica.clone()));
        }
        Ok(prober)
    }

    async fn read_replica(&self, replica: ReplicaId, query: Query) -> Option<Answer> {
        let client = self.recorder.auditor.with_replica(replica).with_timeout(PROBE_TIMEOUT);
        let start_us = self.recorder.get_time_us();
        let result = client.query(&query).await;
        let answer = result.clone().map(Box::new).map_err(|error| error.to_string());
        let query = Box::new(query);
        self.recorder.record_exchange(start_us, Exchange::Read { replica, query, answer });
        result.ok()
    }

    async fn probe_reads(self: Arc<Self>, replica: ReplicaId) {
        for round in 0u64.. {
            sleep(PROBE_INTERVAL).await;
            let Some(Answer::Status(status)) = self.read_replica(replica, Query::Status).await
            else {
                continue;
            };
            let member = MemberId(((round + 61 * replica.0) % u64::from(self.member.0)) as u16);
            let frozen = status.pipeline.last_frozen;
            let earlier = BatchId(1 + round % frozen.0.max(1));
            let batch_id = if round % 2 == 0 { frozen.max(BatchId::FIRST) } else { earlier };
            let mut queries = vec![
                Query::Account { member },
                Query::Batch { batch_id },
                Query::Statement { batch_id, member },
            ];
            let trade_date = self.recorder.trade_date;
            let trade_id = *self.recorder.last_acknowledged.lock();
            queries.extend(trade_id.map(|trade_id| Query::Trade { trade_date, trade_id }));
            join_all(queries.into_iter().map(|query| self.read_replica(replica, query))).await;
        }
    }

    /// Alternates between a new trade and a repeat of the last one that any replica was sent.
    async fn probe_trades(self: Arc<Self>, replica: ReplicaInfo) {
        let recorder = &self.recorder;
        let mut is_repeat = true;
        while !recorder.is_draining.load(Ordering::Relaxed) && !recorder.abandon.is_cancelled() {
            is_repeat = !is_repeat;
            let sequence = {
                let mut last_sequence = self.last_sequence.lock();
                *last_sequence += u64::from(!is_repeat);
                *last_sequence
            };
            let trade_id = TradeId::new(format!("PROBE{sequence}").as_bytes()).expect("ASCII");
            let start_us = recorder.get_time_us();
            let request = timeout(PROBE_TIMEOUT, self.submit_trade(&replica, sequence, trade_id));
            let answer = request.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            let exchange = Exchange::Trades {
                member: self.member,
                replica: Some(replica.id),
                is_repeat,
                trades: vec![(trade_id, self.terms)],
                answer: answer.map_err(|error| error.to_string()),
            };
            recorder.record_exchange(start_us, exchange);
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn submit_trade(
        &self,
        replica: &ReplicaInfo,
        sequence: u64,
        trade_id: TradeId,
    ) -> anyhow::Result<Vec<TradeAck>> {
        let rows = std::iter::once((trade_id.as_bytes(), self.terms));
        let command = Command::SubmitTrades(TradeGroup::pack(self.recorder.trade_date, rows));
        let (network_id, signer) =
            (self.recorder.auditor.network_id(), Principal::Member(self.member));
        let signed = SignedCommand::sign(network_id, signer, sequence, &command, &self.key);
        let request = SubmitRequest { commands: vec![encode(&signed).into()] };
        let channel = self.connector.create_channel(&replica.address, replica.key);
        let mut client = create_settlement_client(channel);
        let requests = stream::iter([request]).chain(stream::pending());
        let mut responses = client.submit(requests).await?.into_inner();
        while let Some(response) = responses.message().await? {
            if let Some(reply) = response.replies.first() {
                match decode(&reply.outcome)? {
                    Outcome::Applied(Receipt::Trades(acks)) => return Ok(acks.iter().collect()),
                    outcome => bail!("{outcome:?}"),
                }
            }
        }
        bail!("the Submit stream ended")
    }

    /// Reads every account, and every batch up to `last_batch`, from every replica. It retries until
    /// each has answered.
    pub async fn read_final_state(&self, last_batch: BatchId) {
        join_all(self.replicas.iter().map(async |replica| {
            let accounts = (0..=self.member.0).map(|id| Query::Account { member: MemberId(id) });
            let batches = (1..=last_batch.0).map(|id| Query::Batch { batch_id: BatchId(id) });
            for query in accounts.chain(batches) {
                while let None | Some(Answer::Batch(None)) =
                    self.read_replica(replica.id, query.clone()).await
                {
                    sleep(PROBE_INTERVAL).await;
                }
            }
        }))
        .await;
    }
}
