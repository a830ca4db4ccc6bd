//! Where a history epoch forks, when the surviving log ends with a deposed leader's entries.

use std::time::Duration;

use kairn_platform::FileSystem;
use kairn_protocol::*;
use kairn_replica::{Faults, backup::allow_lost_majority, testing::get_replica_host};

use crate::fixture::*;

const REPLICAS: [ReplicaId; 5] =
    [ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4), ReplicaId(5)];
const TAIL_TRADE_COUNT: u64 = 20;

/// A stopped cluster in which only the deposed leader has a disk.
struct Loss {
    fixture: Fixture,
    /// The deposed leader's status. Its log continues with trades and a `Settle`.
    survivor: ReplicaStatus,
    /// An index of that tail, at which the lost majority committed another entry.
    abandoned_index: LogIndex,
}

fn list_others(replica: ReplicaId) -> impl Iterator<Item = ReplicaId> {
    REPLICAS.into_iter().filter(move |id| *id != replica)
}

async fn lose_all_disks_but_the_deposed_leaders(snapshot_interval_batches: u64) -> Loss {
    let mut fixture = Fixture::start().await;
    for id in REPLICAS {
        fixture.cluster.kill_replica(id);
        let tuning = &mut fixture.cluster.get_machine(id).config.tuning;
        tuning.snapshot_interval_batches = snapshot_interval_batches;
    }
    fixture.cluster.start_all();
    let batch_id = fixture.purchase("shared").await.batch_id();
    let leader = fixture.find_leader().await;
    fixture.wait_for_batch(leader, batch_id).await;
    fixture.cluster.set_faults(leader, &Faults { delay_settle: true, ..Faults::default() });
    fixture.wait_for_status(leader, |it| it.pipeline.last_closed > it.pipeline.last_settled).await;
    let replicas = fixture.cluster.config.replicas.clone();
    fixture.cluster.config.replicas.retain(|replica| replica.id == leader);
    let member = create_client(&mut fixture.cluster, "AAAADEFF");
    fixture.cluster.config.replicas = replicas;
    member.execute(&build_purchases(&["shared-after-the-last-batch"])).await.unwrap();
    let member = member.with_timeout(Duration::from_millis(10));
    let first_sequence = member.get_trade_sequence().await.unwrap();
    sleep_ms(100).await;

    for id in list_others(leader) {
        let hosts = [leader, id].map(get_replica_host);
        fixture.cluster.network.set_link_blocked(&hosts[0], &hosts[1], true);
        fixture.cluster.network.set_link_blocked(&hosts[1], &hosts[0], true);
        fixture.cluster.network.set_link_blocked("AAAADEFF", &hosts[1], true);
    }
    fixture.cluster.set_faults(leader, &Faults::default());
    sleep_ms(30).await;
    for index in 0..TAIL_TRADE_COUNT {
        let command = build_purchases(&[format!("tail-{index}")]);
        member.execute_with_sequence(&command, first_sequence + index).await.unwrap_err();
    }
    drop(member);
    let follower = list_others(leader).next().unwrap();
    let survivor = fixture.get_status(leader).await.unwrap();
    let abandoned_index = survivor.applied_index + 1;
    fixture.wait_for_status(follower, |status| status.applied_index >= abandoned_index).await;

    fixture.cluster.kill_replica(leader);
    list_others(leader).for_each(|id| fixture.cluster.replace_disk(id, None));
    fixture.cluster.network.heal();
    for id in REPLICAS {
        let disk = fixture.cluster.get_machine(id).disk.clone();
        let environment = fixture.cluster.create_environment(&disk);
        allow_lost_majority(&environment, &fixture.cluster.machines[&id].config).unwrap();
    }
    Loss { fixture, survivor, abandoned_index }
}

/// Checks that the tail has applied, and that the epoch shares exactly the entries before it.
async fn check_fork(Loss { mut fixture, survivor, abandoned_index }: Loss) {
    let status = fixture.wait_for_status(survivor.replica, |status| status.is_serving).await;
    assert!(status.accepted_trade_count > survivor.accepted_trade_count);
    assert_eq!(status.pipeline.last_settled, survivor.pipeline.last_settled.next());
    let epochs = fixture.operator.get_network().await.unwrap().epochs;
    let forks = Vec::from_iter(epochs[1..].iter().map(|it| (it.first_index, it.last_settled)));
    assert_eq!(forks, [(abandoned_index, survivor.pipeline.last_settled)]);
    assert!(is_in_history(&epochs, HistoryEpochId(0), survivor.applied_index));
    assert!(!is_in_history(&epochs, HistoryEpochId(0), abandoned_index));
}

#[tokio::test(start_paused = true)]
async fn epoch_forks_between_the_applied_entries_and_a_deposed_leaders_tail() {
    let mut loss = lose_all_disks_but_the_deposed_leaders(1_000).await;
    loss.fixture.cluster.start_all();
    check_fork(loss).await;
}

/// Starts the cluster, and returns a voter that stops after the others have rejoined. The leader has
/// then committed the tail, and waits for that voter's commit point before it begins the epoch.
async fn start_with_delayed_epoch(loss: &mut Loss) -> ReplicaId {
    let (fixture, survivor) = (&mut loss.fixture, &loss.survivor);
    let stopped_replica = list_others(survivor.replica).last().unwrap();
    for id in list_others(stopped_replica) {
        let hosts = [stopped_replica, id].map(get_replica_host);
        let delay = Duration::from_millis(100);
        fixture.cluster.network.set_link_delay(&hosts[0], &hosts[1], Some(delay..=delay));
        fixture.cluster.network.set_link_delay(&hosts[1], &hosts[0], Some(delay..=delay));
    }
    fixture.cluster.start_all();
    sleep_ms(10).await;
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    while fixture.get_status(survivor.replica).await.unwrap().leader.is_none() {
        sleep_ms(1).await;
    }
    fixture.cluster.kill_replica(stopped_replica);
    sleep_ms(2_000).await;
    stopped_replica
}

#[tokio::test(start_paused = true)]
async fn tail_that_commits_before_the_epoch_begins_is_neither_served_nor_recorded_as_shared() {
    let mut loss = lose_all_disks_but_the_deposed_leaders(1).await;
    start_with_delayed_epoch(&mut loss).await;
    let (fixture, survivor) = (&mut loss.fixture, &loss.survivor);
    let status = fixture.get_status(survivor.replica).await.unwrap();
    assert_eq!(status.pipeline.last_settled, survivor.pipeline.last_settled.next());
    assert!(!status.is_serving && status.snapshot_index < loss.abandoned_index, "{status:?}");

    REPLICAS.into_iter().for_each(|id| fixture.cluster.kill_replica(id));
    fixture.cluster.network.heal();
    fixture.cluster.start_all();
    check_fork(loss).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_was_cut_off_just_before_the_epoch_began_installs_a_snapshot() {
    let mut loss = lose_all_disks_but_the_deposed_leaders(1).await;
    let stopped_replica = start_with_delayed_epoch(&mut loss).await;
    let fixture = &mut loss.fixture;
    let leader = fixture.get_status(loss.survivor.replica).await.unwrap().leader.unwrap();
    let follower = list_others(leader).find(|id| *id != stopped_replica).unwrap();
    let status = fixture.get_status(follower).await.unwrap();
    assert!(!status.is_serving && status.applied_index > loss.abandoned_index, "{status:?}");
    for id in list_others(follower) {
        let hosts = [id, follower].map(get_replica_host);
        fixture.cluster.network.set_link_blocked(&hosts[0], &hosts[1], true);
    }
    fixture.cluster.start_replica(stopped_replica);
    fixture.wait_for_status(leader, |status| status.is_serving).await;
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    let batch_id = BatchId(status.pipeline.last_settled.0 + 25);
    fixture.wait_for_batch(leader, batch_id).await;

    fixture.cluster.network.reset_connections(&get_replica_host(follower));
    fixture.cluster.network.heal();
    fixture.wait_for_batch(follower, batch_id).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_was_cut_off_within_the_previous_leaders_tail_installs_a_snapshot() {
    let (mut fixture, [survivor, .., follower]) = (Fixture::start().await, REPLICAS);
    fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    sleep_ms(2_000).await;
    let path = std::path::Path::new("/data/commit-point");
    let commit_point = fixture.cluster.get_machine(survivor).disk.read_file(path).unwrap().unwrap();
    let first_index = fixture.get_status(survivor).await.unwrap().applied_index;
    // The tail needs several appends, and a power loss hides that it was committed.
    for group in 0..40 {
        let ids = (0..2_000).map(|index| Digest::hash_value("id", &(group, index)).to_string());
        let ids: Vec<_> = ids.map(|id| id[..52].to_owned()).collect();
        fixture.members[0].execute(&build_purchases(&ids)).await.unwrap();
    }
    sleep_ms(500).await;
    let last_index = fixture.get_status(survivor).await.unwrap().applied_index;
    fixture.cluster.kill_replica(survivor);
    fixture.cluster.get_machine(survivor).disk.replace_file(path, &commit_point).unwrap();
    list_others(survivor).for_each(|id| fixture.cluster.replace_disk(id, None));
    for id in REPLICAS {
        let machine = fixture.cluster.get_machine(id);
        machine.config.consensus.max_retained_log_bytes = 0;
        let (disk, config) = (machine.disk.clone(), machine.config.clone());
        allow_lost_majority(&fixture.cluster.create_environment(&disk), &config).unwrap();
    }
    fixture.cluster.start_all();
    fixture.operator = create_client(&mut fixture.cluster, "operator");
    fixture.wait_for_status(follower, |status| status.is_serving).await;

    fixture.cluster.replace_disk(follower, None);
    let links =
        Vec::from_iter(list_others(follower).map(|id| [id, follower].map(get_replica_host)));
    fixture.cluster.network.set_bandwidth(Some(4 << 20));
    fixture.cluster.start_replica(follower);
    while fixture.get_status(follower).await.is_none_or(|it| it.applied_index <= first_index + 1) {
        sleep_ms(1).await;
    }
    links.iter().for_each(|[from, to]| fixture.cluster.network.set_link_blocked(from, to, true));
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    fixture.wait_for_batch(survivor, BatchId(12)).await;
    let applied_index = fixture.get_status(follower).await.unwrap().applied_index;
    assert!(applied_index < last_index, "{applied_index} is not in {first_index}..{last_index}");
    fixture.cluster.network.reset_connections(&get_replica_host(follower));
    fixture.cluster.network.heal();
    fixture.wait_for_batch(follower, BatchId(12)).await;
}
