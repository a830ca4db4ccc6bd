//! Checks that a replica without a majority refuses trades and balance reads.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream};
use kairn_api::{Connector, TlsConnector, create_settlement_client, proto};
use kairn_protocol::{
    AssetId, Command, MemberId, Outcome, Principal, Query, ReplicaId, Side, SignedCommand,
    TradeDate, TradeGroup, TradeTerms, decode, encode,
};
use tokio::time::{Instant, sleep, timeout_at};
use tonic::Code;

use crate::process::member::SimulatedMember;

const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

type SettlementClient = proto::settlement_client::SettlementClient<kairn_api::Channel>;

/// Asks as `member` until `replica` has refused both. Fails if that is later than 2 s after `cut`.
/// A timeout or a broken connection does not count as a refusal.
pub async fn expect_refusals(
    member: &SimulatedMember,
    replica: ReplicaId,
    cut: Instant,
) -> Result<()> {
    let network = &member.config.network;
    let info =
        network.replicas.iter().find(|info| info.id == replica).context("unknown replica")?;
    let connector = TlsConnector::new(network.compute_network_id(), &member.key);
    let client = create_settlement_client(connector.create_channel(&info.address, info.key));
    let deadline = cut + REFUSAL_TIMEOUT;
    let trades = async {
        while !is_trade_refused(client.clone(), member).await? {
            sleep(PROBE_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let balances = async {
        while !is_balance_read_refused(client.clone(), member.id).await? {
            sleep(PROBE_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let describe = |request| {
        format!("cut-off replica {replica} did not refuse {request} within {REFUSAL_TIMEOUT:?}")
    };
    let (trades, balances) =
        tokio::join!(timeout_at(deadline, trades), timeout_at(deadline, balances));
    trades.with_context(|| describe("a trade"))??;
    balances.with_context(|| describe("a balance read"))?
}

fn classify_status(status: &tonic::Status) -> Result<bool> {
    // Only an error of the transport has a source.
    let is_from_replica = std::error::Error::source(status).is_none();
    match status.code() {
        Code::Unavailable => Ok(is_from_replica),
        _ => bail!("a probe of a cut-off replica failed: {status}"),
    }
}

async fn is_balance_read_refused(mut client: SettlementClient, member: MemberId) -> Result<bool> {
    let request = proto::QueryRequest { query: encode(&Query::Account { member }).into() };
    client.query(request).await.map_or_else(|status| classify_status(&status), |_| Ok(false))
}

/// The probe's sequence is 0, which is never valid: if it reaches the log, it changes nothing.
async fn is_trade_refused(mut client: SettlementClient, member: &SimulatedMember) -> Result<bool> {
    let network = &member.config.network;
    let terms = TradeTerms {
        side: Side::Buy,
        counterparty: MemberId(member.id.0 ^ 1),
        instrument: AssetId(1),
        quantity: 1,
        amount: 1,
    };
    let trade_date = TradeDate::from_time_ms(network.genesis.time_ms);
    let command =
        Command::SubmitTrades(TradeGroup::pack(trade_date, [(&b"PROBE"[..], terms)].into_iter()));
    let signer = Principal::Member(member.id);
    let signed =
        SignedCommand::sign(network.compute_network_id(), signer, 0, &command, &member.key);
    let request = proto::SubmitRequest { commands: vec![encode(&signed).into()] };
    let read_reply = async {
        let requests = stream::iter([request]).chain(stream::pending());
        let mut responses = client.submit(requests).await?.into_inner();
        while let Some(mut response) = responses.message().await? {
            if let Some(reply) = response.replies.pop() {
                return Ok(matches!(decode(&reply.outcome), Ok(Outcome::Refused(_))));
            }
        }
        Ok(false)
    };
    read_reply.await.or_else(|status| classify_status(&status))
}
