//! Trades sent to single replicas, with no retry or failover to hide what each one answers.

use std::sync::{Arc, atomic::Ordering};

use anyhow::bail;
use futures::{StreamExt, stream};
use kairn_api::{Connector, create_settlement_client, proto::SubmitRequest};
use kairn_protocol::{
    Command, MemberId, Outcome, Principal, Receipt, ReplicaInfo, SecretKey, Side, SignedCommand,
    TradeAck, TradeGroup, TradeId, TradeTerms, decode, encode,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    Keys, Platform, Recorder,
    workload::{DEALER, Workload},
};
use crate::verification::{
    Exchange, RecordSink,
    reader::{PROBE_INTERVAL, PROBE_TIMEOUT},
};

pub struct Prober {
    recorder: Arc<Recorder>,
    /// The last member, which signs the probe trades.
    member: MemberId,
    key: SecretKey,
    connector: Arc<dyn Connector>,
    terms: TradeTerms,
    last_sequence: Mutex<u64>,
}

impl Prober {
    /// Spawns the probes of every replica.
    pub async fn start(
        recorder: &Arc<Recorder>,
        platform: &Platform,
        keys: &Keys,
        workload: &Workload,
    ) -> anyhow::Result<Arc<Self>> {
        let member = MemberId(keys.members.len() as u16 - 1);
        let key = keys.members[member.to_index()].1.clone();
        let identity = platform.create_client(&key).get_identity().await?;
        let instrument = workload.inventories[DEALER.to_index()][0];
        let prober = Arc::new(Self {
            recorder: recorder.clone(),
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
        for replica in &platform.network.replicas {
            recorder.requests.spawn(prober.clone().probe_trades(replica.clone()));
        }
        Ok(prober)
    }

    /// Call it once the probes have ended.
    pub fn record_end(&self) {
        let (member, network_id) = (self.member, self.recorder.auditor.network_id());
        self.recorder.record_event(Exchange::MemberFinished { member, network_id });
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
}
