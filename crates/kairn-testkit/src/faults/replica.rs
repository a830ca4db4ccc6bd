//! Faults of a replica's process.

use std::time::Duration;

use anyhow::{Result, ensure};
use kairn_protocol::{ReplicaId, ReplicaStatus, limits::MAX_BATCHES_IN_FLIGHT};
use kairn_replica::{CrashPoint, Faults};
use tokio::time::Instant;

use super::{Claim, Fault, FaultKind, context::format_replicas, schedule::OUTAGE_BATCHES};
use crate::{clock::sleep_ms, driver::*};

/// The time that a fault may take to strike, beyond the batch intervals that it waits for.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(60);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_SYNC_MS: u64 = 500;
const THROTTLED_RUN_MS: u64 = 20;

pub async fn kill_replicas(fault: &Fault<'_>) -> Result<String> {
    let replicas = match fault.kind {
        FaultKind::KillLeader => vec![fault.shuffle_replicas(true).await?[0]],
        FaultKind::Kill => fault.choose_minority(false).await?,
        _ => fault.monitor.list_replicas(),
    };
    fault.record_start(&replicas);
    let is_immediate = fault.kind == FaultKind::RestartAll && !fault.is_overlapping;
    // The replicas of an overlapping fault return at different times.
    let groups = replicas.chunks(if fault.is_overlapping { 1 } else { replicas.len() });
    let wait = async || if is_immediate { Duration::ZERO } else { fault.wait_for_outage().await };
    let restarts = groups.map(|group| fault.restart_replicas(group, Stop::Kill, wait()));
    let outage = futures::future::try_join_all(restarts).await?[0];
    Ok(format!("{} killed for {outage:?}", format_replicas(&replicas)))
}

pub async fn stop_network(fault: &Fault<'_>) -> Result<String> {
    let replicas = fault.monitor.list_replicas();
    let outage_ms = OUTAGE_BATCHES * fault.get_batch_interval_ms();
    fault.record_start(&replicas);
    fault.restart_replicas(&replicas, Stop::Kill, sleep_ms(outage_ms)).await?;
    Ok(format!("every replica was stopped for {outage_ms} ms"))
}

pub async fn restart_in_turn(fault: &Fault<'_>) -> Result<String> {
    let replicas = fault.monitor.list_replicas();
    fault.record_start(&replicas);
    for claim in replicas.iter().filter_map(|replica| fault.claim_replica(*replica, None)) {
        fault.restart_replicas(&[claim.replica], Stop::Terminate, async {}).await?;
        match fault.is_overlapping {
            true => drop(fault.wait_until_serving(claim.replica).await),
            false => fault.monitor.wait_until_healthy().await?,
        }
    }
    Ok(format!("{} stopped and restarted in turn", format_replicas(&replicas)))
}

pub(super) async fn pause_during<T>(
    fault: &Fault<'_>,
    replicas: &[ReplicaId],
    wait: impl Future<Output = T>,
) -> Result<T> {
    let set_paused = |is_paused| {
        replicas.iter().try_for_each(|it| fault.driver.set_paused(Host::Replica(*it), is_paused))
    };
    set_paused(true)?;
    let output = wait.await;
    set_paused(false).map(|()| output)
}

pub async fn pause_replicas(fault: &Fault<'_>) -> Result<String> {
    let replicas = fault.choose_minority(true).await?;
    fault.record_start(&replicas);
    let outage = pause_during(fault, &replicas, fault.wait_for_outage()).await?;
    Ok(format!("{} paused for {outage:?}", format_replicas(&replicas)))
}

pub async fn throttle_follower(fault: &Fault<'_>) -> Result<String> {
    let (replica, start) = (fault.shuffle_replicas(false).await?[0], Instant::now());
    fault.record_start(&[replica]);
    for _ in 0..fault.random.draw_from(30..60) {
        pause_during(fault, &[replica], sleep_ms(4 * THROTTLED_RUN_MS)).await?;
        sleep_ms(THROTTLED_RUN_MS).await;
    }
    Ok(format!("replica {replica} ran for a fifth of {:.1?}", start.elapsed()))
}

pub async fn slow_down_disk(fault: &Fault<'_>) -> Result<String> {
    let (leader, start) = (fault.shuffle_replicas(true).await?[0], Instant::now());
    let Some(claim) = fault.claim_replica(leader, None) else { return Ok(String::new()) };
    fault.record_start(&[leader]);
    claim.set_faults(&Faults { sync_delay_ms: SLOW_SYNC_MS, ..Faults::default() })?;
    // An idle leader writes nothing, so its slow disk does not show.
    let is_under_load = fault.group.get_clock().get_time_ms() + FAILOVER_TIMEOUT.as_millis() as u64
        <= fault.group.plan.compute_load_duration_ms();
    let has_successor = |status: &ReplicaStatus| status.leader.is_some_and(|id| id != leader);
    let timeout = if fault.is_overlapping { Duration::ZERO } else { FAILOVER_TIMEOUT };
    let outcome = match fault
        .monitor
        .wait_for_any("the slow leader hands over", timeout, has_successor)
        .await
    {
        Ok(_) => format!("handed over after {} ms", start.elapsed().as_millis()),
        Err(error) if is_under_load && !fault.is_overlapping => return Err(error),
        Err(_) => "stayed".to_owned(),
    };
    fault.wait_for_outage().await;
    claim.set_faults(&Faults::default())?;
    Ok(format!("leader {leader} had a slow disk, and {outcome}"))
}

fn has_full_pipeline(status: &ReplicaStatus) -> bool {
    status.is_serving && status.pipeline.count_batches_in_flight() == MAX_BATCHES_IN_FLIGHT
}

fn build_delay(crash_at_freeze: Option<CrashPoint>) -> Faults {
    Faults { delay_settle: true, crash_at_freeze, ..Faults::default() }
}

/// Delays `Settle` on every replica, or for an overlapping fault on the leader, while `action` runs.
/// That gets their claims, and the time within which three batches must be in flight.
async fn delay_during(
    fault: &Fault<'_>,
    action: impl AsyncFnOnce(&[Claim<'_>], Duration) -> Result<String>,
) -> Result<String> {
    let (replicas, timeout) = match fault.is_overlapping {
        true => (Vec::from_iter(fault.monitor.find_leader().await), Duration::ZERO),
        false => (fault.monitor.list_replicas(), TRIGGER_TIMEOUT),
    };
    let claims = replicas
        .into_iter()
        .filter_map(|it| fault.claim_replica(it, Some(ExitCause::InjectedCrash)));
    let claims = Vec::from_iter(claims);
    if claims.is_empty() {
        return Ok(String::new());
    }
    claims.iter().try_for_each(|claim| claim.set_faults(&build_delay(None)))?;
    let detail =
        action(&claims, timeout + Duration::from_millis(4 * fault.get_batch_interval_ms())).await?;
    claims.iter().try_for_each(|claim| claim.set_faults(&Faults::default()))?;
    if fault.kind == FaultKind::KillLeaderAtFreeze {
        fault.wait_until_repaired(claims[0].replica).await;
    }
    Ok(detail)
}

pub async fn delay_settlement(fault: &Fault<'_>) -> Result<String> {
    let wait_until_full = async |_: &[Claim<'_>], timeout| {
        fault.record_start(&[]);
        if fault.is_overlapping {
            tokio::time::sleep(timeout).await;
            return Ok(format!("Settle was delayed for {timeout:?}"));
        }
        let status =
            fault.monitor.wait_for_any("three batches are in flight", timeout, has_full_pipeline);
        let pipeline = status.await?.pipeline;
        let (oldest, newest) = (pipeline.last_settled.next(), pipeline.collecting_batch());
        Ok(format!("batches {oldest} to {newest} were in flight"))
    };
    delay_during(fault, wait_until_full).await
}

/// Kills a leader at each crash point, or for an overlapping fault at one.
pub async fn kill_leaders_at_freeze(fault: &Fault<'_>) -> Result<String> {
    let mut points = vec![(CrashPoint::AfterCommit, "after"), (CrashPoint::BeforeCommit, "before")];
    if fault.is_overlapping {
        points.remove(fault.random.draw_from(0..2));
    }
    let kill_leaders = async |claims: &[Claim<'_>], timeout| {
        let mut detail = String::new();
        for (point, order) in points {
            fault.record_end(detail).await?;
            let (deadline, mut leader) = (Instant::now() + timeout, None);
            while leader.is_none() && Instant::now() < deadline {
                leader = kill_at_freeze(fault, claims, point, deadline).await?;
            }
            ensure!(leader.is_some() || fault.is_overlapping, "no leader died within {timeout:?}");
            let leader = format_replicas(leader.as_slice());
            detail = format!(
                "{leader} died as leader {order} a Freeze committed, with 3 batches in flight"
            );
        }
        Ok(detail)
    };
    delay_during(fault, kill_leaders).await
}

/// Arms only the current leader, so that its successor survives. Returns it if it died.
async fn kill_at_freeze(
    fault: &Fault<'_>,
    claims: &[Claim<'_>],
    point: CrashPoint,
    deadline: Instant,
) -> Result<Option<ReplicaId>> {
    const POLL_INTERVAL_MS: u64 = 20;
    sleep_ms(POLL_INTERVAL_MS).await;
    let leader = fault.monitor.find_leader().await;
    let Some(claim) = claims.iter().find(|it| Some(it.replica) == leader) else { return Ok(None) };
    // The leader creates this file before it exits. One of an earlier crash would prevent the next.
    let marker = claim.create_endpoint()?.data_directory.with_file_name("faults.toml.fired");
    let get_disk = || claim.create_endpoint().map(|it| it.environment.file_system);
    let _ = get_disk()?.remove_file(&marker);
    // A fault that runs alone keeps the dead leader stopped until it has a successor.
    let stop_count = i32::from(!fault.is_overlapping);
    fault.update_replica(claim.replica, stop_count)?;
    claim.set_faults(&build_delay(Some(point)))?;
    let mut current = leader;
    while get_disk()?.open_file(&marker).is_err() && current == leader && Instant::now() < deadline
    {
        fault.record_start(&[claim.replica]);
        sleep_ms(POLL_INTERVAL_MS).await;
        current = fault.monitor.find_leader().await.or(leader);
    }
    claim.set_faults(&build_delay(None))?;
    let has_died = get_disk()?.open_file(&marker).is_ok();
    if has_died && !fault.is_overlapping {
        let condition = "a surviving replica has three batches in flight";
        fault.monitor.wait_for_any(condition, FAILOVER_TIMEOUT, has_full_pipeline).await?;
        fault.monitor.wait_for_leader().await?;
    }
    fault.update_replica(claim.replica, -stop_count)?;
    if has_died && !fault.is_overlapping {
        // On a busy host the exit can come after the failover, and only the claim explains it.
        fault.monitor.wait_until_healthy().await?;
    }
    Ok(leader.filter(|_| has_died))
}
