//! Replicas with an empty, damaged or failing disk, or with a wrong result.

mod history;
mod waiting_trades;

use std::path::PathBuf;

use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use kairn_replica::{Faults, ReplicaError, backup::allow_lost_majority};

use crate::fixture::*;

/// Checks that `replica` has the trade-id index and the history from before it was damaged.
async fn check_rebuilt(fixture: &mut Fixture, replica: ReplicaId, first: TradeNumber) {
    let batch_id = fixture.purchase("second").await.batch_id();
    fixture.check_settled(replica, batch_id, 2).await;
    sleep_ms(2_000).await;
    let client = fixture.members[0].with_replica(replica);
    let trade =
        client.get_trade(get_trade_date(), TradeId::new(b"first").unwrap()).await.unwrap().unwrap();
    assert_eq!((trade.number, trade.status), (first, TradeStatus::Settled(first.batch_id())));
}

#[tokio::test(start_paused = true)]
async fn empty_disk_is_rebuilt_from_a_certified_snapshot() {
    let mut fixture = Fixture::start().await;
    let (first, replica) = (fixture.purchase("first").await, fixture.find_leader().await);
    fixture.wait_for_batch(replica, BatchId(10)).await;
    fixture.cluster.replace_disk(replica, None);
    fixture.cluster.start_replica(replica);
    let status = fixture.wait_for_status(replica, |status| status.is_serving).await;
    assert!(status.snapshot_index > 0);
    check_rebuilt(&mut fixture, replica, first).await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_file_of_any_kind_is_repaired_from_the_others() {
    for directory in ["snapshots", "consensus", "history", "owner"] {
        let mut fixture = Fixture::start().await;
        let (first, replica) = (fixture.purchase("first").await, fixture.find_follower().await);
        fixture.wait_for_batch(replica, BatchId(7)).await;
        fixture.cluster.kill_replica(replica);
        let disk = fixture.cluster.get_machine(replica).disk.clone();
        let mut paths = disk.list_files();
        paths.retain(|path| {
            path.starts_with(format!("/data/{directory}"))
                && disk.read_file(path).unwrap().unwrap().len() > 40
        });
        assert!(!paths.is_empty(), "{directory} has no file");
        paths.iter().for_each(|path| disk.flip_bit(path, 8 * 40).unwrap());
        fixture.cluster.start_replica(replica);
        fixture.wait_for_status(replica, |status| status.is_serving).await;
        // The first read of a damaged history chunk finds the damage, and starts its repair.
        let _ = fixture.auditor.with_replica(replica).read_history(first.batch_id()).await;
        check_rebuilt(&mut fixture, replica, first).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replica_with_a_wrong_result_is_outvoted_and_rebuilt() {
    for is_leader in [true, false] {
        let mut fixture = Fixture::start().await;
        let replica =
            if is_leader { fixture.find_leader().await } else { fixture.find_follower().await };
        fixture.cluster.set_faults(replica, &Faults { wrong_result: true, ..Faults::default() });
        sleep_ms(50).await;
        let first = fixture.purchase("first").await;
        sleep_ms(4_000).await;
        assert!(matches!(
            fixture.cluster.take_failure(replica).await,
            Some(ReplicaError::Diverged(_))
        ));
        fixture.cluster.set_faults(replica, &Faults::default());
        fixture.cluster.start_replica(replica);
        check_rebuilt(&mut fixture, replica, first).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_sync_stops_the_replica() {
    let mut fixture = Fixture::start().await;
    let replica = fixture.find_follower().await;
    fixture.cluster.get_machine(replica).disk.fail_next_sync();
    let first = fixture.purchase("first").await;
    sleep_ms(500).await;
    assert!(!fixture.cluster.take_failure(replica).await.unwrap().is_repaired_by_restart());
    fixture.cluster.start_replica(replica);
    check_rebuilt(&mut fixture, replica, first).await;
}

#[tokio::test(start_paused = true)]
async fn full_disk_during_a_snapshot_download_only_delays_the_replica() {
    let mut fixture = Fixture::start().await;
    let (first, replica) = (fixture.purchase("first").await, fixture.find_follower().await);
    fixture.wait_for_batch(replica, BatchId(10)).await;
    fixture.cluster.replace_disk(replica, None);
    fixture.cluster.start_replica(replica);
    let disk = fixture.cluster.get_machine(replica).disk.clone();
    while list_files_named(&disk, "snapshots/files").is_empty() {
        sleep_ms(1).await;
    }
    disk.set_capacity(0);
    sleep_ms(100).await;
    disk.set_capacity(u64::MAX);
    let error = fixture.cluster.take_failure(replica).await;
    assert!(error.is_none(), "{error:?}");
    check_rebuilt(&mut fixture, replica, first).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_the_data_directory_of_another_replica() {
    let mut fixture = Fixture::start().await;
    let image = fixture.cluster.get_machine(ReplicaId(1)).disk.clone_image();
    fixture.cluster.replace_disk(ReplicaId(2), Some(image));
    fixture.cluster.start_replica(ReplicaId(2));
    sleep_ms(100).await;
    let error = fixture.cluster.take_failure(ReplicaId(2)).await.unwrap();
    assert!(error.to_string().contains("belongs to replica 1"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_corrupt_index_file_does_not_block_a_rebuild() {
    let mut fixture = Fixture::start().await;
    let first = fixture.purchase("first").await;
    let trade_ids: Vec<_> = (0..200).map(|index| format!("T{index}")).collect();
    fixture.members[0].execute(&build_purchases(&trade_ids)).await.unwrap();
    let (leader, follower) = (fixture.find_leader().await, fixture.find_follower().await);
    fixture.wait_for_batch(leader, BatchId(10)).await;
    let disk = fixture.cluster.get_machine(leader).disk.clone();
    for path in disk.list_files().iter().filter(|path| path.starts_with("/data/snapshots/files")) {
        disk.flip_bit(path, 8 * 40).unwrap();
    }
    fixture.cluster.replace_disk(follower, None);
    fixture.cluster.start_replica(follower);
    fixture.check_settled(follower, first.batch_id(), 201).await;
}

#[tokio::test(start_paused = true)]
async fn auditor_read_of_a_corrupt_chunk_starts_its_repair() {
    let mut fixture = Fixture::start().await;
    let replica = fixture.find_follower().await;
    fixture.wait_for_batch(replica, BatchId(3)).await;
    let auditor = fixture.auditor.with_replica(replica);
    let expected = auditor.read_history(BatchId::FIRST).await.unwrap();
    let disk = &fixture.cluster.get_machine(replica).disk;
    // This byte is in the first block of events, which opening the chunk does not read.
    disk.flip_bit("/data/history/000000000001.chunk".as_ref(), 8 * 100).unwrap();
    assert!(auditor.read_history(BatchId::FIRST).await.is_err());
    sleep_ms(2_000).await;
    assert_eq!(auditor.read_history(BatchId::FIRST).await.unwrap(), expected);
}

fn list_files_named(disk: &MemoryFileSystem, pattern: &str) -> Vec<PathBuf> {
    let mut paths = disk.list_files();
    paths.retain(|path| path.to_string_lossy().contains(pattern));
    paths
}

#[tokio::test(start_paused = true)]
async fn corrupt_snapshot_on_every_replica_removes_nothing_and_starts_no_new_network() {
    let mut fixture = Fixture::start().await;
    fixture.purchase("first").await;
    fixture.wait_for_batch(ReplicaId(1), BatchId(12)).await;
    let replicas = [1, 2, 3, 4, 5].map(ReplicaId);
    let disks = replicas.map(|replica| {
        fixture.cluster.kill_replica(replica);
        let disk = fixture.cluster.get_machine(replica).disk.clone();
        disk.flip_bit("/data/snapshots/manifest".as_ref(), 8 * 20).unwrap();
        disk
    });
    let count_files = |disk: &MemoryFileSystem| {
        [".chunk", "snapshots/manifest"].map(|pattern| list_files_named(disk, pattern).len())
    };
    let expected = disks.each_ref().map(count_files);
    for _ in 0..2 {
        fixture.cluster.start_all();
        sleep_ms(10_000).await;
        for replica in replicas {
            assert!(fixture.cluster.take_failure(replica).await.is_none());
            assert!(fixture.get_status(replica).await.is_none_or(|status| !status.is_serving));
        }
        let operator = create_client(&mut fixture.cluster, "operator");
        assert!(operator.get_identity().await.is_err(), "a new network is serving");
        replicas.into_iter().for_each(|replica| fixture.cluster.kill_replica(replica));
        assert_eq!(disks.each_ref().map(count_files), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn quarantine_is_removed_once_the_replica_is_rebuilt() {
    let mut fixture = Fixture::start().await;
    let (first, replica) = (fixture.purchase("first").await, fixture.find_follower().await);
    fixture.wait_for_batch(replica, BatchId(12)).await;
    fixture.cluster.kill_replica(replica);
    let disk = fixture.cluster.get_machine(replica).disk.clone();
    disk.flip_bit("/data/snapshots/manifest".as_ref(), 8 * 20).unwrap();
    fixture.cluster.start_replica(replica);
    sleep_ms(100).await;
    assert!(!list_files_named(&disk, "quarantine").is_empty());
    check_rebuilt(&mut fixture, replica, first).await;
    sleep_ms(2_000).await;
    assert!(list_files_named(&disk, "quarantine").is_empty());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K34")]
async fn loss_of_every_disk_and_marker_starts_no_new_network() {
    let mut fixture = Fixture::start().await;
    fixture.wait_for_batch(ReplicaId(1), BatchId(2)).await;
    (1..=5).for_each(|id| fixture.cluster.replace_disk(ReplicaId(id), None));
    fixture.cluster.start_all();
    let operator = create_client(&mut fixture.cluster, "operator");
    assert!(operator.get_identity().await.is_err(), "known issue K34: an empty network serves");
}

/// The survivor starts long before the second replica, and only the third has a usable snapshot.
#[tokio::test(start_paused = true)]
async fn survivor_with_a_damaged_snapshot_keeps_its_log_until_every_peer_has_answered() {
    for has_usable_snapshot in [true, false] {
        let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
        let ids @ [survivor, erased, restored] = [1, 2, 3].map(ReplicaId);
        fixture.wait_for_status(restored, |status| status.snapshot_index > 0).await;
        let old_backup = fixture.cluster.get_machine(restored).disk.clone_image();
        fixture.wait_for_batch(survivor, BatchId(12)).await;
        fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        sleep_ms(5_000).await;
        let backup = fixture.cluster.get_machine(restored).disk.clone_image();
        fixture.purchase("after-the-backup").await;
        sleep_ms(100).await;

        fixture.cluster.kill_replica(survivor);
        let disk = &fixture.cluster.get_machine(survivor).disk;
        disk.flip_bit("/data/snapshots/manifest".as_ref(), 8 * 20).unwrap();
        fixture.cluster.replace_disk(erased, None);
        fixture
            .cluster
            .replace_disk(restored, Some(if has_usable_snapshot { backup } else { old_backup }));
        for id in ids {
            let machine = fixture.cluster.get_machine(id);
            let (disk, config) = (machine.disk.clone(), machine.config.clone());
            allow_lost_majority(&fixture.cluster.create_environment(&disk), &config).unwrap();
            fixture.cluster.start_replica(id);
            sleep_ms(60_000).await;
        }
        let status = fixture.wait_for_status(survivor, |status| status.is_serving).await;
        assert_eq!(status.accepted_trade_count, u64::from(has_usable_snapshot));
    }
}

#[tokio::test(start_paused = true)]
async fn damage_of_the_only_snapshot_does_not_block_the_restart_of_peers_with_whole_logs() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let (first, [damaged, peers @ ..]) =
        (fixture.purchase("first").await, [1, 2, 3].map(ReplicaId));
    for id in peers {
        fixture.cluster.kill_replica(id);
        fixture.cluster.get_machine(id).config.consensus.retained_log_bytes = u64::MAX / 2;
        fixture.cluster.start_replica(id);
        fixture.wait_for_status(id, |status| status.is_serving).await;
    }
    fixture.wait_for_batch(damaged, BatchId(12)).await;
    for id in [1, 2, 3].map(ReplicaId) {
        fixture.cluster.kill_replica(id);
        let disk = &fixture.cluster.get_machine(id).disk;
        disk.flip_bit("/data/snapshots/manifest".as_ref(), 8 * 20).unwrap();
    }
    fixture.cluster.start_all();
    fixture.wait_for_status(damaged, |status| status.is_serving).await;
    check_rebuilt(&mut fixture, damaged, first).await;
}
