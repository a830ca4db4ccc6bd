//! Faults of a network on three sites. A site is a largest minority of the replicas.

use std::time::Duration;

use anyhow::{Context, Result};
use kairn_protocol::{Answer, BatchId, Query, ReplicaId};
use kairn_replica::Faults;
use tokio::time::timeout;

use super::{
    Fault,
    context::{format_replicas, list_replica_links},
    replica::pause_during,
};
use crate::{
    clock::{sleep_ms, wait_until},
    driver::Stop,
};

/// The time in which the network must do what a fault that runs alone expects of it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(50);
/// Only this many replicas reduce their active set.
const ACTIVE_SET_REPLICA_COUNT: usize = 5;
const FLAP_COUNT: usize = 4;
const FLAP_DOWN_MS: u64 = 1_200;
const FLAP_UP_MS: u64 = 2_400;
/// Above the shortest timeout of an append.
const NEEDED_SYNC_MS: u64 = 3_200;

/// Returns a site, and the other replicas.
async fn choose_site(
    fault: &Fault<'_>,
    has_leader: bool,
) -> Result<(Vec<ReplicaId>, Vec<ReplicaId>)> {
    let mut site = fault.shuffle_replicas(has_leader).await?;
    let others = site.split_off(fault.get_max_minority());
    Ok((site, others))
}

/// Waits until `replica` has settled a batch that had not closed at this call.
async fn wait_for_next_batch(fault: &Fault<'_>, replica: ReplicaId) -> Result<BatchId> {
    let get_pipeline = async || fault.wait_until_serving(replica).await.pipeline;
    let wait = async {
        let batch_id = get_pipeline().await.last_closed.next();
        wait_until(async || (get_pipeline().await.last_settled >= batch_id).then_some(batch_id))
            .await
    };
    let duration = PROGRESS_TIMEOUT + Duration::from_millis(fault.get_batch_interval_ms());
    let describe = || format!("replica {replica} settled no batch within {duration:?}");
    timeout(duration, wait).await.with_context(describe)
}

/// Returns the message with which `replica` reports a reduced active set, if it does.
async fn find_reduction(fault: &Fault<'_>, replica: ReplicaId) -> Option<String> {
    let answer = fault.monitor.get_probe(replica).query(&Query::Problems).await;
    let Ok(Answer::Problems(problems)) = answer else { return None };
    problems.into_iter().find(|it| it.code == "active_set_reduced").map(|it| it.message)
}

/// Returns whether `replica` reports that all of `site` is outside the active set.
async fn is_site_inactive(fault: &Fault<'_>, replica: ReplicaId, site: &[ReplicaId]) -> bool {
    let mut ids = site.to_vec();
    ids.sort();
    let ids = Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ");
    find_reduction(fault, replica).await.is_some_and(|it| it.contains(&format!("replica {ids} ")))
}

/// Waits until a fault that runs alone has ended for `survivor` too. A replica that has just been resumed may
/// not know yet that it left the active set, and the next fault would then stop the network.
async fn wait_for_whole_set(fault: &Fault<'_>, survivor: ReplicaId) -> Result<()> {
    let is_whole = async || {
        (fault.is_overlapping || find_reduction(fault, survivor).await.is_none()).then_some(())
    };
    timeout(PROGRESS_TIMEOUT, wait_until(is_whole)).await.context("the active set stays reduced")
}

/// The leader's site goes silent. Of five replicas, a survivor then restarts, and settlement must continue.
pub async fn lose_site(fault: &Fault<'_>) -> Result<String> {
    let (site, survivors) = choose_site(fault, true).await?;
    let restarted = &survivors[..fault.random.choose_item([1, 1, survivors.len()])];
    let can_restart = site.len() + survivors.len() == ACTIVE_SET_REPLICA_COUNT;
    fault.record_start(&site);
    let run_without_site = async {
        fault.wait_for_outage().await;
        if can_restart {
            let is_reduced =
                async || is_site_inactive(fault, survivors[0], &site).await.then_some(());
            let wait = |duration| timeout(duration, wait_until(is_reduced));
            if fault.is_overlapping {
                let is_reduced = wait(Duration::from_secs(5)).await.is_ok();
                fault.counts.borrow_mut().add_count("active_set_reductions", is_reduced.into());
            } else {
                wait(PROGRESS_TIMEOUT).await.context("the active set was not reduced")?;
                // The entry that omits the site from Rejoin's polls follows the one that the problem reports.
                wait_for_next_batch(fault, survivors[0]).await?;
            }
            fault.restart_replicas(restarted, Stop::Terminate, async {}).await?;
        }
        if fault.is_overlapping {
            fault.wait_for_outage().await;
            return Ok(());
        }
        wait_for_next_batch(fault, survivors[0]).await.map(drop)
    };
    pause_during(fault, &site, run_without_site).await??;
    wait_for_whole_set(fault, survivors[0]).await?;
    let restarted = format_replicas(if can_restart { restarted } else { &[] });
    Ok(format!("{} were silent, and {restarted} restarted meanwhile", format_replicas(&site)))
}

/// All links between the sites drop repeatedly, so that no site has a majority.
pub async fn flap_links(fault: &Fault<'_>) -> Result<String> {
    let replicas = fault.shuffle_replicas(true).await?;
    let sites = Vec::from_iter(replicas.chunks(fault.get_max_minority()));
    let pairs = sites
        .iter()
        .enumerate()
        .flat_map(|(index, site)| sites[..index].iter().map(move |other| (site, other)));
    let links = Vec::from_iter(pairs.flat_map(|(site, other)| list_replica_links(site, other)));
    fault.record_start(&replicas);
    for _ in 0..FLAP_COUNT {
        let draw_ms =
            |max_ms| if fault.is_overlapping { fault.random.draw_from(0..max_ms) } else { max_ms };
        fault.block_links(&links, sleep_ms(draw_ms(FLAP_DOWN_MS))).await?;
        sleep_ms(draw_ms(FLAP_UP_MS)).await;
    }
    Ok(format!("the links between {} sites dropped {FLAP_COUNT} times", sites.len()))
}

/// A site is silent, and every commit waits for a follower with a slow disk. A batch must still settle.
pub async fn slow_down_needed_follower(fault: &Fault<'_>) -> Result<String> {
    let (site, others) = choose_site(fault, false).await?;
    let Some(claim) = fault.claim_replica(others[0], None) else { return Ok(String::new()) };
    fault.record_start(&[&site[..], &[claim.replica]].concat());
    claim.set_faults(&Faults { sync_delay_ms: NEEDED_SYNC_MS, ..Faults::default() })?;
    let wait = async {
        if fault.is_overlapping {
            sleep_ms(fault.random.draw_from(0..2 * NEEDED_SYNC_MS)).await;
            return Ok(());
        }
        wait_for_next_batch(fault, others[others.len() - 1]).await.map(drop)
    };
    pause_during(fault, &site, wait).await??;
    claim.set_faults(&Faults::default())?;
    wait_for_whole_set(fault, claim.replica).await?;
    let site = format_replicas(&site);
    Ok(format!(
        "{site} were silent, and each sync of replica {} took {NEEDED_SYNC_MS} ms",
        claim.replica
    ))
}
