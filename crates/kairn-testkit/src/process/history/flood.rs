//! Measures the acknowledgement of new trades while the dealer resubmits its old ones.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use kairn_protocol::{BatchId, MemberId, TradeAck, limits::MAX_GROUP_TRADES};

use tokio::{task::JoinSet, time::Instant};

use super::{FloodReport, market::Market, member::Member};
use crate::{DEALER, Percentiles};

/// The other members together submit one group of new trades per interval: 40,000 trades a second.
const GROUP_INTERVAL: Duration = Duration::from_millis(2);
const GROUP_TRADES: usize = 80;
/// The number of full groups of duplicates that the dealer keeps in flight.
const FLOOD_DEPTH: usize = 16;

/// Fills one batch in an open loop for at most `duration`, and settles it.
pub(super) async fn measure_acks(
    market: &mut Market,
    duration: Duration,
    has_duplicates: bool,
) -> Result<FloodReport> {
    let batch_id = market.collecting_batch;
    let mut groups = Vec::new();
    for member in (0..market.members.len() as u16).map(MemberId).filter(|id| *id != DEALER) {
        let trades: Vec<_> = market.workload.generate_batch_trades(member, batch_id).collect();
        groups.extend(trades.chunks(GROUP_TRADES).map(<[_]>::to_vec).enumerate());
    }
    groups.sort_by_key(|(index, _)| *index);
    groups.truncate(duration.div_duration_f64(GROUP_INTERVAL) as usize);
    market.accepted_count += groups.iter().map(|(_, trades)| trades.len() as u64).sum::<u64>();

    let (start, duplicate_count) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let mut floods = JoinSet::new();
    let old_batches = market.list_retained_batches();
    for batches in old_batches.chunks(old_batches.len().div_ceil(FLOOD_DEPTH)) {
        if has_duplicates {
            let dealer = market.members[DEALER.to_index()].clone();
            floods.spawn(resubmit_batches(dealer, batches.to_vec(), duplicate_count.clone()));
        }
    }
    let mut submissions = JoinSet::new();
    for (group_index, (_, trades)) in (0..).zip(groups) {
        let member = market.members[trades[0].submitter.to_index()].clone();
        let due_time = start + GROUP_INTERVAL * group_index;
        submissions.spawn(async move {
            tokio::time::sleep_until(due_time).await;
            member.submit_new_trades(batch_id, &trades).await?;
            Ok((due_time.elapsed().as_micros() as u64, trades.len() as u64))
        });
    }
    let samples: Result<Vec<_>> = tokio::select! {
        samples = submissions.join_all() => samples.into_iter().collect(),
        Some(result) = floods.join_next() => Err(result?.unwrap_err()),
    };
    let duplicate_rate = duplicate_count.load(Relaxed) as f64 / start.elapsed().as_secs_f64();
    let ack_ms = Percentiles::from_samples(samples?.into_iter());
    floods.shutdown().await;
    market.freeze_batch().await?;
    market.wait_for_settlement().await?;
    Ok(FloodReport { is_cache_cold: false, duplicates_per_second: duplicate_rate as u64, ack_ms })
}

async fn resubmit_batches(
    member: Arc<Member>,
    batches: Vec<BatchId>,
    duplicate_count: Arc<AtomicU64>,
) -> Result<Infallible> {
    loop {
        for batch_id in &batches {
            for trades in member.recall_trades(*batch_id, usize::MAX).chunks(MAX_GROUP_TRADES) {
                let count = member.resubmit_trades(trades, TradeAck::Duplicate).await?;
                duplicate_count.fetch_add(count as u64, Relaxed);
            }
        }
        tokio::task::yield_now().await;
    }
}
