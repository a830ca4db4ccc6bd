//! Cuts a minority off, and checks that it refuses trades and balance reads.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kairn_api::{create_settlement_client, proto::QueryRequest};
use kairn_protocol::*;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Code, Status};

use super::{
    Fault,
    context::{format_replicas, list_replica_links},
};
use crate::{
    Cluster, Exchange,
    clock::sleep_ms,
    workload::{sign_invalid_probe, submit_probe},
};

const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL_MS: u64 = 50;

impl Cluster<'_> {
    /// Cuts `minority` off from all other replicas, but not from members, while `future` runs.
    pub async fn isolate_replicas<T>(
        &self,
        minority: &[ReplicaId],
        future: impl Future<Output = T>,
    ) -> Result<T> {
        // That includes the replicas that another fault adds meanwhile.
        let others =
            (1..=limits::MAX_REPLICAS as u64).map(ReplicaId).filter(|id| !minority.contains(id));
        // A real replica polls its control file, and messages that are under way still arrive.
        let start_us =
            self.recorder.get_time_us() + self.driver.get_link_delay().as_micros() as u64;
        let links = list_replica_links(minority, &Vec::from_iter(others));
        let isolation = async {
            let output = future.await;
            minority
                .iter()
                .for_each(|it| self.recorder.record_exchange(start_us, Exchange::Isolated(*it)));
            output
        };
        self.block_links(&links, isolation).await
    }
}

pub async fn cut_off_minority(fault: &Fault<'_>) -> Result<String> {
    let (minority, start) = (fault.choose_minority(true).await?, Instant::now());
    fault.record_start(&minority);
    let check_replica = async |&replica: &ReplicaId| {
        expect_refusals(fault, replica).await?;
        let refusal_ms = start.elapsed().as_millis();
        futures::join!(fault.wait_for_outage(), sleep_until(start + REFUSAL_TIMEOUT));
        // A replacement can remove `replica` from the monitor between the two reads.
        let probe = fault.monitor.get_probe(replica);
        let status = fault.monitor.read_replica(replica, Query::Status).await;
        if let Some(Answer::Status(status)) = status {
            ensure!(!status.is_serving, "replica {replica} serves without a majority");
            let read = probe.get_account(MemberId(0)).await;
            let is_refused = matches!(read, Err(kairn_client::ClientError::Unavailable { .. }));
            ensure!(is_refused, "replica {replica} answered {read:?} without a majority");
            fault.counts.borrow_mut().add_count("refusals", 1);
        }
        expect_refusals(fault, replica).await.map(|()| refusal_ms)
    };
    let checks = try_join_all(minority.iter().map(check_replica));
    let refusal_ms =
        fault.isolate_replicas(&minority, checks).await??.into_iter().max().unwrap_or(0);
    let replicas = format_replicas(&minority);
    Ok(format!("{replicas} cut off; refused trades and balance reads after {refusal_ms} ms"))
}

/// Asks until `replica` has refused both. A timeout or a broken connection is no refusal, so this
/// does nothing if another fault may cause those.
async fn expect_refusals(fault: &Fault<'_>, replica: ReplicaId) -> Result<()> {
    if fault.is_overlapping {
        return Ok(());
    }
    let (member, info) = (&fault.group.members[0], fault.monitor.get_info(replica)?);
    let probe = sign_invalid_probe(member);
    let submit_trade =
        async || Ok(matches!(submit_probe(member, &info, &probe).await?, Outcome::Refused(_)));
    let read_balance = async || {
        let channel = member.endpoint.connector.create_channel(&info.address, info.key);
        let request = QueryRequest { query: encode(&Query::Account { member: member.id }).into() };
        create_settlement_client(channel).query(request).await.map(|_| false)
    };
    let refusals =
        futures::future::try_join(wait_for_refusal(submit_trade), wait_for_refusal(read_balance));
    let describe = || format!("replica {replica} did not refuse within {REFUSAL_TIMEOUT:?}");
    timeout(REFUSAL_TIMEOUT, refusals).await.with_context(describe)?.map(drop)
}

async fn wait_for_refusal(is_refused: impl AsyncFn() -> Result<bool, Status>) -> Result<()> {
    loop {
        match is_refused().await {
            Ok(true) => return Ok(()),
            // Only an error of the transport has a source.
            Err(it)
                if it.code() == Code::Unavailable && std::error::Error::source(&it).is_none() =>
            {
                return Ok(());
            }
            Err(it) if !matches!(it.code(), Code::Unavailable | Code::Aborted) => {
                bail!("a probe failed: {it}")
            }
            _ => sleep_ms(PROBE_INTERVAL_MS).await,
        }
    }
}
