//! Randomised model check of the active set. It assumes that no entry and no vote is lost from three disks at once.
//! The scripts are the counterexamples to simpler rules, in which the replicas A to E are 0 to 4.

mod cluster;
mod polls;
mod schedules;

use cluster::*;
use rand::RngExt;

fn start_with_leader(leader: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.start_election(leader);
    cluster.deliver_messages(|_| true);
    cluster
}

/// Runs random faults and changes, and heals. It then loses a site, and restarts survivors with and without their disks.
fn check_seed(seed: u64) -> Result<usize, &'static str> {
    let mut cluster = start_with_leader(seed as usize % SIZE, seed);
    cluster.unsynced_probability = [0.0, 0.1, 0.4][cluster.rng.random_range(0..3)];
    if cluster.rng.random_bool(0.4) {
        cluster.run_message_steps()
    } else {
        cluster.run_compound_steps()
    }
    let reduced_poll_count = cluster.reduced_poll_count;
    let survivors = cluster.draw_subset(ALL, 3);
    let has_progress = cluster.run_until_progress(ALL) && cluster.run_until_progress(survivors);
    let restarted = cluster.draw_subset(survivors, 1 + seed as u32 % 3);
    for id in iter_ids(restarted) {
        cluster.stop_replica(id);
        if seed.is_multiple_of(2) {
            cluster.damage_disk(id);
        }
    }
    let has_progress = has_progress && cluster.run_until_progress(survivors);
    cluster
        .violation
        .or((!has_progress).then_some("no progress"))
        .map_or(Ok(reduced_poll_count), Err)
}

/// `KAIRN_MODEL_SEEDS=FIRST..END` selects other seeds.
#[test]
fn random_faults_lose_no_commit_and_survivors_restart_alone() {
    let seeds = std::env::var("KAIRN_MODEL_SEEDS").unwrap_or("0..1000".to_owned());
    let (first, end) = seeds.split_once("..").expect("KAIRN_MODEL_SEEDS is not FIRST..END");
    let seeds = first.parse().unwrap()..end.parse::<u64>().unwrap();
    let check =
        |seed| check_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let reduced_poll_count: usize = seeds.map(check).sum();
    println!("{reduced_poll_count} polls omitted a replica during the faults");
    assert!(reduced_poll_count > 0);
}

/// E campaigns with the entry that demotes it. A and B vote, forget that, and commit with D. Then C's vote arrives.
#[test]
fn inactive_replica_wins_no_election_with_forgotten_votes() {
    let mut cluster = start_with_leader(3, 1);
    cluster.change_active_set(3, 0b01111, ALL);
    cluster.deliver_messages(|_| true);
    cluster.change_active_set(3, 0b01111, ALL);
    cluster.race_forgotten_votes(4, 0b00011, 3, true);
    assert!(cluster.reduced_poll_count > 0);
    assert_eq!(cluster.violation, None);
}

/// The set shrinks to ABC, and others try to commit. A minority then returns to that time, and ABC restart alone.
#[test]
fn nothing_commits_that_the_polled_replicas_could_all_lack() {
    for (committers, rolled_back, may_change) in [
        (0b11001, 0b00001, false),
        (0b00011, 0b00011, false),
        (0b11001, 0b00001, true),
        (0b11011, 0b00011, true),
    ] {
        let mut cluster = start_with_leader(0, 1);
        assert!(cluster.run_until_progress(0b00111));
        let disks = Vec::from_iter(cluster.replicas.iter().map(|replica| replica.disk.clone()));
        (0..6).for_each(|_| cluster.run_fair_round(committers, may_change));
        cluster.messages.clear();
        iter_ids(rolled_back).for_each(|id| cluster.replace_disk(id, disks[id].clone()));
        (0..3).for_each(|id| cluster.stop_replica(id));
        let has_progress = cluster.run_until_progress(0b00111);
        assert_eq!((cluster.violation, has_progress), (None, true), "committers {committers:05b}");
    }
}
