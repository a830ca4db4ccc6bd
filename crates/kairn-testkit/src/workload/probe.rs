//! Trades sent to single replicas, with no retry or failover to hide what each one answers.

use std::{cell::RefCell, time::Duration};

use anyhow::Result;
use futures::{StreamExt, future::try_join_all, stream};
use kairn_api::{create_settlement_client, proto::SubmitRequest};
use kairn_protocol::*;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::{Actions, DEALER};
use crate::{
    Exchange,
    member::{Member, SubmittedTrade, build_row_group, list_acks},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a small purchase from the dealer, whose id is unique to `serial`.
fn build_probe_trade(member: &Member, serial: u64) -> SubmittedTrade {
    let terms = TradeTerms {
        side: Side::Buy,
        counterparty: DEALER,
        instrument: AssetId(1),
        quantity: 1,
        amount: 100,
    };
    let trade_id = TradeId::new(format!("PROBE{serial}").as_bytes()).expect("it is printable");
    SubmittedTrade::new(member.get_trade_date(), trade_id, terms)
}

fn build_probe_group(trade: SubmittedTrade) -> Command {
    build_row_group(trade.trade_date, [(trade.trade_id, trade.terms)].into_iter())
}

/// Returns a group of `member` with sequence 0, which is never valid. So it changes nothing in the log.
pub fn sign_invalid_probe(member: &Member) -> SignedCommand {
    let (command, endpoint) = (build_probe_group(build_probe_trade(member, 0)), &member.endpoint);
    let payload = SignedCommand::encode_tagged_payload(&command, &CommandFields::default());
    let (network_id, signer) =
        (endpoint.network.compute_network_id(), Principal::Member(member.id));
    SignedCommand::sign_payload(network_id, signer, 0, payload, &endpoint.key)
}

/// Sends `signed` to `replica` once, on a new connection.
pub async fn submit_probe(
    member: &Member,
    replica: &ReplicaInfo,
    signed: &SignedCommand,
) -> Result<Outcome, Status> {
    let requests = stream::iter([SubmitRequest { commands: vec![encode(signed).into()] }]);
    let channel = member.endpoint.connector.create_channel(&replica.address, replica.key);
    // The transport keeps a request stream that has not ended, which counts against the member's calls.
    let end = CancellationToken::new();
    let _end_guard = end.clone().drop_guard();
    let requests = requests.chain(stream::pending()).take_until(end.cancelled_owned());
    let mut responses = create_settlement_client(channel).submit(requests).await?;
    while let Some(response) = responses.get_mut().message().await? {
        if let Some(reply) = response.replies.first() {
            return decode(&reply.outcome).map_err(|error| Status::internal(error.to_string()));
        }
    }
    Err(Status::aborted("the Submit stream ended"))
}

/// Sends the group of `trade` to `replica` once, and records the answer.
async fn probe_replica(
    prober: &Member,
    replica: &ReplicaInfo,
    (trade, signed): &(SubmittedTrade, SignedCommand),
    is_repeat: bool,
) {
    let start_us = prober.recorder.get_time_us();
    let result = timeout(PROBE_TIMEOUT, submit_probe(prober, replica, signed)).await;
    let acks = match &result {
        Ok(Ok(Outcome::Applied(receipt))) => list_acks(receipt).ok(),
        _ => None,
    };
    let answer = acks.and_then(Option::from_iter).ok_or_else(|| format!("{result:?}"));
    let (member, replica) = (prober.id, Some(replica.id));
    let (trade_date, trades) = (trade.trade_date, vec![(trade.trade_id, trade.terms, 0)]);
    let exchange = Exchange::Trades { member, replica, is_repeat, trade_date, trades, answer };
    prober.recorder.record_exchange(start_us, exchange);
}

impl Actions<'_> {
    /// If the group has the probe member, sends each replica in turn a new trade, and the same signed
    /// bytes as the last one that any replica was sent. All share one stream, so they often arrive out of
    /// order.
    pub(super) async fn probe_replicas(&self, duration: Duration) -> Result<()> {
        let mut members = self.group.members.iter();
        let prober = members.find_map(|member| Some((member, member.direct_signer.as_ref()?)));
        let Some((prober, signer)) = prober else { return Ok(()) };
        let (deadline, probes) = (Instant::now() + duration, RefCell::new(Vec::new()));
        let repeat_probes = async |replica: &ReplicaInfo| {
            while Instant::now() < deadline {
                let trade = build_probe_trade(prober, probes.borrow().len() as u64);
                let probe = (trade, signer.sign_command(&build_probe_group(trade), None));
                probes.borrow_mut().push(probe.clone());
                self.sent.borrow_mut().trades.push((prober.id, trade));
                probe_replica(prober, replica, &probe, false).await;
                // The stream must go on, whatever that replica has done with the group.
                let repeat = async {
                    sleep(PROBE_INTERVAL).await;
                    let last = probes.borrow().last().cloned().expect("a probe was added");
                    probe_replica(prober, replica, &last, true).await;
                    sleep(PROBE_INTERVAL).await;
                };
                futures::join!(signer.submit_command(probe.1), repeat).0?;
            }
            Ok(())
        };
        try_join_all(prober.endpoint.network.replicas.iter().map(repeat_probes)).await.map(drop)
    }
}
