use std::{collections::BTreeSet, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_util::task::AbortOnDropHandle;

use super::cluster::*;

const STEP_COUNT: usize = 60;

/// Applies random faults under load, with at most two disks lost at a time, then heals and checks
/// that every acknowledged payload is on every replica. With `has_site_faults`, silent replicas leave the
/// active set almost at once, whole sites go silent, and the operator removes a replica and adds it again.
async fn check_seed(seed: u64, has_site_faults: bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = Cluster::new(5, seed);
    cluster
        .network
        .set_default_delay(Duration::ZERO..=Duration::from_millis(rng.random_range(1..30)));
    for replica in cluster.replicas.values_mut().filter(|_| has_site_faults) {
        replica.config.tuning.inactive_timeout_ms = 100;
    }
    cluster.start_all(1..=5).await;
    cluster.write(1).await;
    cluster.check_convergence().await;
    let mut old_disks: Vec<_> = (1..=5).map(|id| cluster.copy_disk(id)).collect();
    let (mut lost_disks, mut _membership_change) = (BTreeSet::new(), None);
    for _ in 0..STEP_COUNT {
        let running = cluster.list_running();
        lost_disks.retain(|id| !running.contains(id) || !cluster.get_status(*id).is_rejoined);
        let leader = cluster.find_leader().filter(|_| rng.random_bool(0.3));
        let id = leader.unwrap_or(rng.random_range(1..=5));
        match rng.random_range(0..if has_site_faults { 20 } else { 16 }) {
            0 => cluster.kill(id).await,
            1 => cluster.cut_power(id).await,
            2 if lost_disks.len() < 2 && lost_disks.insert(id) => cluster.erase_disk(id).await,
            3 if lost_disks.len() < 2 && lost_disks.insert(id) => {
                let current_disk = cluster.copy_disk(id);
                let old_disk = std::mem::replace(&mut old_disks[id as usize - 1], current_disk);
                cluster.replace_disk(id, old_disk).await;
            }
            4 => cluster.set_isolated(id, true),
            5 => cluster.set_link_blocked(id, rng.random_range(1..=5)),
            6 | 7 => cluster.network.heal(),
            8 => running.iter().for_each(|&id| cluster.take_snapshot(id)),
            9 => cluster.replicas[&id].disk.fail_after(rng.random_range(0..20)),
            10 if rng.random_bool(0.3) => {
                for id in 1..=5 {
                    cluster.cut_power(id).await;
                }
            }
            16..=18 => {
                cluster.network.heal();
                restart_stopped(&mut cluster).await;
                sleep_ms(rng.random_range(0..3_000)).await;
                [id, id % 5 + 1].into_iter().for_each(|id| cluster.set_isolated(id, true));
                sleep_ms(rng.random_range(0..5_000)).await;
            }
            19 => {
                _membership_change =
                    start_change(&cluster, Some(id).filter(|_| rng.random_bool(0.3)))
            }
            _ => restart_stopped(&mut cluster).await,
        }
        for _ in 0..rng.random_range(0..8) {
            cluster.try_write(rng.random_range(1..100)).await;
            sleep_ms(rng.random_range(0..200)).await;
        }
    }
    cluster.network.heal();
    (1..=5).for_each(|id| cluster.replicas[&id].disk.fail_after(u64::MAX / 2));
    sleep_ms(100).await;
    restart_stopped(&mut cluster).await;
    cluster.write(1).await;
    for _ in (0..10).filter(|_| has_site_faults) {
        _membership_change = start_change(&cluster, None);
        sleep_ms(2_000).await;
    }
    cluster.check_convergence().await;
    for id in 1..=5 {
        cluster.kill(id).await;
    }
}

/// Has the leader make every replica but `removed` a voter, unless it would remove itself.
fn start_change(cluster: &Cluster, removed: Option<u64>) -> Option<AbortOnDropHandle<()>> {
    let leader = cluster.find_leader().filter(|leader| Some(*leader) != removed)?;
    let (consensus, voters) =
        (cluster.get_consensus(leader).clone(), (1..=5).filter(move |id| Some(*id) != removed));
    let change = async move { drop(consensus.set_membership(to_replica_ids(voters)).await) };
    Some(AbortOnDropHandle::new(tokio::spawn(change)))
}

/// Starts the replicas that were killed, or that an injected disk failure has stopped.
async fn restart_stopped(cluster: &mut Cluster) {
    for id in cluster.list_running() {
        let error =
            futures::FutureExt::now_or_never(cluster.get_consensus(id).wait_for_fatal_error());
        if let Some(error) = error {
            assert!(matches!(error, crate::FatalError::Storage(_)), "replica {id}: {error}");
            cluster.kill(id).await;
        }
    }
    let running = cluster.list_running();
    for id in (1..=5).filter(|id| !running.contains(id)) {
        let replica = cluster.get_replica(id);
        replica.disk = replica.disk.kill_process();
        cluster.start(id).await;
    }
}

#[test]
fn keeps_acknowledged_entries_under_random_faults() {
    check_seeds("0..40", false);
}

#[test]
fn keeps_acknowledged_entries_while_the_active_set_changes() {
    check_seeds("0..15", true);
}

/// `KAIRN_CONSENSUS_SEEDS=FIRST..END` selects other seeds.
fn check_seeds(default_seeds: &str, has_site_faults: bool) {
    let seeds = std::env::var("KAIRN_CONSENSUS_SEEDS").unwrap_or(default_seeds.to_owned());
    let (first, end) = seeds.split_once("..").expect("KAIRN_CONSENSUS_SEEDS is not FIRST..END");
    for seed in first.parse().unwrap()..end.parse::<u64>().unwrap() {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        builder
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(check_seed(seed, has_site_faults));
    }
}
