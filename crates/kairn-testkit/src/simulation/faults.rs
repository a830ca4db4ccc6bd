//! The faults that act on the in-memory network, disks and threads.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use kairn_gateway::Misbehavior;
use kairn_platform::FileSystem;
use kairn_protocol::GatewayInfo;
use kairn_replica::{Faults, testing::DATA_DIRECTORY};

use super::{driver::Simulation, replacement::replace_replica};
use crate::{
    Exchange, FaultKind,
    clock::sleep_ms,
    driver::{ExitCause, Host, Stop},
    faults::{Fault, context::list_links},
    member::Member,
};

/// The name of the thread that writes and syncs the Raft log.
const LOG_WRITER: &str = "raft-log";
/// The time after which a machine loses power even if it has not reached the chosen write.
const WRITE_TIMEOUT_MS: u64 = 60;

pub(super) async fn inject_fault(simulation: &Simulation, fault: &Fault<'_>) -> Result<()> {
    let (random, network) = (&fault.random, simulation.cluster.borrow().network.clone());
    let replicas =
        Vec::from_iter(fault.shuffle_replicas(true).await?.into_iter().map(Host::Replica));
    let members = fault.group.iter_traders().map(|member| fault.get_member_host(member, 0));
    let gateways = Vec::from_iter(simulation.gateways.borrow().keys().copied().map(Host::Gateway));
    let hosts = random.shuffle_items(members.chain(gateways).chain(replicas.clone()).collect());
    let block_links = async |links: Vec<_>| {
        fault.record_start(&[]);
        tracing::info!(?links);
        fault.block_links(&links, fault.wait_for_outage()).await.map(drop)
    };
    match fault.kind {
        FaultKind::SlowLinks => {
            let max_delay = Duration::from_millis(random.choose_item([50, 200, 600]));
            let set_delay = |delay: Option<_>| {
                hosts.iter().for_each(|to| {
                    network.set_link_delay(&hosts[0].to_string(), &to.to_string(), delay.clone())
                });
            };
            fault.record_start(&[]);
            tracing::info!(host = %hosts[0], ?max_delay);
            set_delay(Some(Duration::ZERO..=max_delay));
            fault.wait_for_outage().await;
            set_delay(None);
        }
        FaultKind::SplitNetwork => {
            let (left, right) = hosts.split_at(random.draw_from(1..hosts.len()));
            block_links(list_links(left, right, true)).await?;
        }
        FaultKind::OneWayPartition => {
            let minority = &replicas[..random.draw_from(1..=fault.get_max_minority())];
            let (from, to) = random.choose_item([(minority, &hosts[..]), (&hosts, minority)]);
            block_links(list_links(from, to, false)).await?;
        }
        FaultKind::BlockedLinks => {
            let links = list_links(&replicas, &replicas, false).into_iter();
            block_links(links.filter(|_| random.draw_bool(0.3)).collect()).await?;
        }
        FaultKind::ConnectionReset => {
            fault.record_start(&[]);
            for _ in 0..random.draw_from(1..=8) {
                network.reset_connections(&hosts[0].to_string());
                random.sleep_randomly(300).await;
            }
        }
        FaultKind::SlowThreads => {
            let prefixes = ["", "", LOG_WRITER, "admission", "settlement", "snapshot", "blocking"];
            let stall = (random.choose_item(prefixes), random.choose_item([30, 300, 1_500]));
            let host = random.choose_item([hosts[0], replicas[0]]);
            fault.record_start(&[]);
            simulation.stall_threads(&[host], stall, fault.wait_for_outage()).await;
        }
        FaultKind::FailedMemberDisk => {
            let strike = async |member: &Member| {
                *member.disk_error.lock() = Some(false);
                simulation
                    .get_disk(fault.get_member_host(member, 0))
                    .fail_after(random.draw_from(0..12));
                random.sleep_randomly(1_000).await;
                let has_stopped = member.disk_error.lock().is_some_and(|has_occurred| has_occurred);
                fault.counts.borrow_mut().add_count("member_disk_errors", has_stopped.into());
                fault.restart_member(member, false).await
            };
            fault.strike_members(strike).await?;
        }
        FaultKind::FaultyGateway => {
            use Misbehavior::{Delay, Drop, Lie, Omit, Reorder, Repeat};
            let strike = async |gateways: &mut [GatewayInfo]| {
                let sender = simulation.gateways.borrow()[&gateways[0].id].misbehavior.clone();
                let misbehavior =
                    random.choose_item([Delay, Drop, Reorder, Repeat, Lie, Lie, Omit]);
                tracing::info!(?misbehavior);
                fault.counts.borrow_mut().add_count(&format!("misbehavior.{misbehavior:?}"), 1);
                sender.send_replace(misbehavior);
                sleep_ms(fault.get_batch_interval_ms()).await;
                fault.wait_for_outage().await;
                sender.send_replace(Misbehavior::None);
                Ok(String::new())
            };
            fault.strike_gateways(1, strike).await?;
        }
        FaultKind::PowerLoss => cut_power(simulation, fault).await?,
        FaultKind::FullDisk => fill_disk(simulation, fault).await?,
        FaultKind::FailedSync | FaultKind::BitFlips => damage_disk(simulation, fault).await?,
        FaultKind::WrongResult => compute_wrong_result(fault).await?,
        FaultKind::Replacement => replace_replica(simulation, fault).await?,
        kind => bail!("fault {kind} does not act on simulated hardware"),
    }
    Ok(())
}

impl Simulation {
    async fn stall_threads(&self, hosts: &[Host], stall: (&'static str, u64), wait: impl Future) {
        tracing::info!(?hosts, ?stall);
        let set_stall = |stall| {
            hosts.iter().for_each(|it| self.timings.lock().entry(*it).or_default().stall = stall)
        };
        set_stall(Some(stall));
        wait.await;
        set_stall(None);
    }
}

async fn cut_power(simulation: &Simulation, fault: &Fault<'_>) -> Result<()> {
    let (random, mut replicas) = (&fault.random, fault.shuffle_replicas(true).await?);
    replicas.truncate(random.choose_item([1, 1, fault.get_max_minority(), replicas.len()]));
    fault.record_start(&replicas);
    let is_within_write = random.draw_bool(0.5);
    if !is_within_write && random.draw_bool(0.7) {
        // Entries then wait unwritten.
        let hosts = Vec::from_iter(replicas.iter().copied().map(Host::Replica));
        simulation
            .stall_threads(&hosts, (LOG_WRITER, 600), sleep_ms(random.draw_from(100..=600)))
            .await;
    }
    let cut_power = async |replica| {
        // A write and its sync take no simulated time, so the disk is failed between the two.
        let claim =
            is_within_write.then(|| fault.claim_replica(replica, Some(ExitCause::Disk))).flatten();
        if claim.is_some() {
            simulation.get_disk(Host::Replica(replica)).fail_after(random.draw_from(0..12));
            fault.update_replica(replica, 1)?;
            sleep_ms(random.choose_item([1, 10]) * WRITE_TIMEOUT_MS).await;
            fault.update_replica(replica, -1)?;
        }
        fault.restart_replicas(&[replica], Stop::PowerLoss, fault.wait_for_outage()).await
    };
    try_join_all(replicas.into_iter().map(cut_power)).await.map(drop)
}

async fn fill_disk(simulation: &Simulation, fault: &Fault<'_>) -> Result<()> {
    let mut replicas = fault.shuffle_replicas(true).await?.into_iter();
    let claim = replicas.find_map(|replica| fault.claim_replica(replica, Some(ExitCause::Disk)));
    let Some(claim) = claim else { return Ok(()) };
    fault.record_start(&[claim.replica]);
    let disk = simulation.get_disk(Host::Replica(claim.replica));
    let space = disk.get_disk_space(DATA_DIRECTORY.as_ref())?;
    let free_bytes = fault.random.choose_item([0, 2 << 10, 512 << 10]);
    disk.set_capacity(space.total_bytes - space.available_bytes + free_bytes);
    fault.wait_for_outage().await;
    disk.set_capacity(space.total_bytes);
    fault.wait_until_repaired(claim.replica).await;
    Ok(())
}

/// After a failed sync the process restarts on the same page cache, which may show data that never
/// became durable. The power loss that follows reveals that.
async fn damage_disk(simulation: &Simulation, fault: &Fault<'_>) -> Result<()> {
    let Some(claim) = fault.claim_damage(Some(ExitCause::Disk)).await? else { return Ok(()) };
    let (random, disk) = (&fault.random, simulation.get_disk(Host::Replica(claim.replica)));
    let (mut files, mut stop) = (Vec::new(), Stop::PowerLoss);
    if fault.kind == FaultKind::FailedSync {
        disk.fail_next_sync();
    } else {
        let flip_bit = |_| disk.flip_random_bit(kairn_storage::compute_unpadded_length);
        files.extend((0..random.draw_from(1..=6)).filter_map(flip_bit));
        tracing::info!(?files, "flipped bits");
        claim.set_faults(&Faults::default())?;
        stop = random.choose_item([Stop::Kill, Stop::PowerLoss]);
    }
    if files.is_empty() || random.draw_bool(0.5) {
        fault.wait_for_outage().await;
    }
    fault.restart_replicas(&[claim.replica], stop, fault.wait_for_outage()).await?;
    claim.wait_for_file_repair(&files).await
}

async fn compute_wrong_result(fault: &Fault<'_>) -> Result<()> {
    let Some(claim) = fault.claim_damage(Some(ExitCause::Diverged)).await? else { return Ok(()) };
    let start_us = fault.recorder.get_time_us();
    claim.set_faults(&Faults { wrong_result: true, ..Faults::default() })?;
    sleep_ms(fault.get_batch_interval_ms()).await;
    fault.wait_for_outage().await;
    claim.set_faults(&Faults::default())?;
    // The replica polls its control file.
    sleep_ms(100).await;
    fault.wait_until_repaired(claim.replica).await;
    fault.recorder.record_exchange(start_us, Exchange::WrongResult(claim.replica));
    Ok(())
}
