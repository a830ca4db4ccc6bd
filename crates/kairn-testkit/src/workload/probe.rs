//! Trades sent to single replicas, with no retry or failover to hide what each one answers.

use std::{cell::Cell, time::Duration};

use anyhow::Result;
use futures::{StreamExt, future::try_join_all, stream};
use kairn_api::{create_settlement_client, proto::SubmitRequest};
use kairn_member::NewTrade;
use kairn_protocol::*;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::{Actions, DEALER};
use crate::{Exchange, member::Member};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a small purchase from the dealer, whose id is unique to `sequence`.
fn build_probe_trade(member: &Member, sequence: u64) -> NewTrade {
    let terms = TradeTerms {
        side: Side::Buy,
        counterparty: DEALER,
        instrument: AssetId(1),
        quantity: 1,
        amount: 100,
    };
    let trade_id = TradeId::new(format!("PROBE{sequence}").as_bytes()).expect("it is printable");
    NewTrade { trade_date: member.get_trade_date(), trade_id, terms }
}

/// Sends the trade of [`build_probe_trade`] to `replica` once, on a new connection.
pub async fn submit_probe(
    member: &Member,
    replica: &ReplicaInfo,
    sequence: u64,
) -> Result<Outcome, Status> {
    let trade = build_probe_trade(member, sequence);
    let group =
        TradeGroup::pack(trade.trade_date, [(trade.trade_id.as_bytes(), trade.terms)].into_iter());
    let signed = member.sign_command(&Command::SubmitTrades(group), sequence);
    let requests = stream::iter([SubmitRequest { commands: vec![encode(&signed).into()] }]);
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

impl Actions<'_> {
    /// If the group has the probe member, sends each replica in turn a new trade, and the same signed
    /// bytes as the last one that any replica was sent.
    pub(super) async fn probe_replicas(&self, duration: Duration) -> Result<()> {
        let mut members = self.group.members.iter();
        let prober = members.find_map(|member| Some((member, member.direct_client.as_ref()?)));
        let Some((prober, client)) = prober else { return Ok(()) };
        let (deadline, last_sequence) = (Instant::now() + duration, Cell::new(0));
        let probe_replica = async |replica: &ReplicaInfo| {
            for is_repeat in
                [false, true].into_iter().cycle().take_while(|_| Instant::now() < deadline)
            {
                if !is_repeat {
                    last_sequence.set(client.reserve_sequences(1).await?);
                }
                let (start_us, trade) =
                    (prober.recorder.get_time_us(), build_probe_trade(prober, last_sequence.get()));
                self.sent.borrow_mut().trades.extend((!is_repeat).then_some((prober.id, trade)));
                let answer = match timeout(
                    PROBE_TIMEOUT,
                    submit_probe(prober, replica, last_sequence.get()),
                )
                .await
                {
                    Ok(Ok(Outcome::Applied(Receipt::Trades(acks)))) => Ok(acks.iter().collect()),
                    failure => Err(format!("{failure:?}")),
                };
                let (member, replica) = (prober.id, Some(replica.id));
                let (trade_date, trades) = (trade.trade_date, vec![(trade.trade_id, trade.terms)]);
                let exchange =
                    Exchange::Trades { member, replica, is_repeat, trade_date, trades, answer };
                prober.recorder.record_exchange(start_us, exchange);
                sleep(PROBE_INTERVAL).await;
            }
            Ok(())
        };
        try_join_all(prober.endpoint.network.replicas.iter().map(probe_replica)).await.map(drop)
    }
}
