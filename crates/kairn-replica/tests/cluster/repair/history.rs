//! The copies of settled history, and the files that nothing reads. Durations are virtual.

use std::{path::Path, sync::Arc, time::Duration};

use kairn_platform::{Environment, FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use kairn_replica::{Faults, backup::allow_lost_majority};
use kairn_storage::{Chunk, History, HistoryOptions};

use crate::fixture::*;

const REPLICAS: [ReplicaId; 5] =
    [ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4), ReplicaId(5)];
const HISTORY_DIRECTORY: &str = "/data/history";
const RECORD_FILE: &str = "/data/history.records";
const ARCHIVE_DIRECTORY: &str = "/archive";
/// Covers the pause before a scrub pass, the pass, and the repair.
const SCRUB_TIME_MS: u64 = 45_000;

fn get_disk(fixture: &mut Fixture, replica: ReplicaId) -> MemoryFileSystem {
    fixture.cluster.get_machine(replica).disk.clone()
}

fn read_chunk(disk: &MemoryFileSystem, directory: &str, batch: u64) -> Option<Vec<u8>> {
    disk.read_file(&Chunk::get_path(Path::new(directory), BatchId(batch))).unwrap()
}

/// The bit is in the first block of events, which opening the chunk does not read.
fn corrupt_chunk(disk: &MemoryFileSystem, directory: &str, batch: u64) {
    disk.flip_bit(&Chunk::get_path(Path::new(directory), BatchId(batch)), 8 * 100).unwrap();
}

async fn get_storage(fixture: &Fixture, replica: ReplicaId) -> StorageStatus {
    match fixture.operator.with_replica(replica).query(&Query::Storage).await.unwrap() {
        Answer::Storage(status) => status,
        answer => panic!("unexpected {answer:?}"),
    }
}

fn remove_chunk(fixture: &mut Fixture, replica: ReplicaId, batch: u64) {
    let path = Chunk::get_path(Path::new(HISTORY_DIRECTORY), BatchId(batch));
    get_disk(fixture, replica).remove_file(&path).unwrap();
}

/// Returns a network at batch 12, and the disk of replica 1, which has archived its first batches.
async fn start_with_archive() -> (Fixture, MemoryFileSystem) {
    let (mut fixture, replica) = (Fixture::start().await, REPLICAS[0]);
    fixture.cluster.kill_replica(replica);
    let config = &mut fixture.cluster.get_machine(replica).config;
    config.archive_directory = Some(ARCHIVE_DIRECTORY.into());
    config.tuning.local_history_batches = 2;
    fixture.cluster.start_replica(replica);
    fixture.wait_for_batch(replica, BatchId(12)).await;
    let disk = get_disk(&mut fixture, replica);
    (fixture, disk)
}

async fn start_with_snapshot_interval(batch_count: u64) -> Fixture {
    let mut fixture = Fixture::start().await;
    for replica in REPLICAS {
        fixture.cluster.kill_replica(replica);
        fixture.cluster.get_machine(replica).config.tuning.snapshot_interval_batches = batch_count;
    }
    fixture.cluster.start_all();
    fixture
}

/// Returns a network whose snapshots have runs of the trade-id index.
async fn start_with_index_runs() -> Fixture {
    let mut fixture = Fixture::start().await;
    let trade_ids: Vec<_> = (0..200).map(|index| format!("T{index}")).collect();
    fixture.members[0].execute(&build_purchases(&trade_ids)).await.unwrap();
    fixture.wait_for_batch(REPLICAS[0], BatchId(10)).await;
    fixture
}

/// Flips a bit in every snapshot file. The result tells whether one of those files is still in use.
fn corrupt_snapshot_files(disk: MemoryFileSystem) -> impl Fn(&MemoryFileSystem) -> bool {
    let mut paths = disk.list_files();
    paths.retain(|path| path.starts_with("/data/snapshots/files"));
    paths.iter().for_each(|path| disk.flip_bit(path, 8 * 40).unwrap());
    let contents: Vec<_> = paths.iter().map(|path| disk.read_file(path).unwrap()).collect();
    move |disk| paths.iter().zip(&contents).any(|(path, it)| disk.read_file(path).unwrap() == *it)
}

/// Erases each replica once the previous one serves. `slow_worker` stands for a long history.
async fn erase_replicas_in_turn(mut fixture: Fixture, slow_worker: &'static str) {
    for batch_id in [20, 40, 60].map(BatchId) {
        fixture.wait_for_batch(REPLICAS[0], batch_id).await;
    }
    let get_delay =
        move |name: &str| Duration::from_millis(if name == slow_worker { 2_000 } else { 0 });
    for replica in REPLICAS {
        fixture.cluster.replace_disk(replica, None);
        fixture.cluster.get_machine(replica).thread_delay = Some(Arc::new(get_delay));
        fixture.cluster.start_replica(replica);
        fixture.wait_for_status(replica, |status| status.is_serving).await;
        let disk = get_disk(&mut fixture, replica);
        for batch in 1..=60 {
            let chunk = read_chunk(&disk, HISTORY_DIRECTORY, batch);
            assert!(chunk.is_some(), "replica {replica} serves without batch {batch}");
        }
    }
    for batch_id in (1..=60).map(BatchId) {
        assert!(fixture.auditor.read_history(batch_id).await.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn erasing_each_replica_once_the_previous_one_serves_keeps_all_history() {
    erase_replicas_in_turn(Fixture::start().await, "backfill").await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_replays_the_whole_log_serves_only_once_its_chunks_are_written() {
    erase_replicas_in_turn(start_with_snapshot_interval(u64::MAX).await, "history").await;
}

#[tokio::test(start_paused = true)]
async fn deleted_archive_is_copied_again_without_a_read_and_filled_once_it_is_marked() {
    let (fixture, disk) = start_with_archive().await;
    let read_archive = || [1, 2, 3, 4, 5].map(|batch| read_chunk(&disk, ARCHIVE_DIRECTORY, batch));
    assert!(read_archive().iter().all(Option::is_some));
    disk.remove_directory(Path::new(ARCHIVE_DIRECTORY)).unwrap();
    sleep_ms(7_000).await;
    let storage = get_storage(&fixture, REPLICAS[0]).await;
    assert!(storage.archive_error.is_some() && storage.history.missing_batches.is_empty());
    assert!((1..=5).all(|batch| read_chunk(&disk, HISTORY_DIRECTORY, batch).is_some()));
    disk.create_directory(Path::new(ARCHIVE_DIRECTORY)).unwrap();
    disk.replace_file(&Path::new(ARCHIVE_DIRECTORY).join("owner"), &[]).unwrap();
    sleep_ms(3_000).await;
    assert!(read_archive().iter().all(Option::is_some));
}

#[tokio::test(start_paused = true)]
async fn corrupt_local_and_archived_chunks_are_repaired_without_a_read() {
    let (mut fixture, archiving_disk) = start_with_archive().await;
    let copies = [
        (archiving_disk, ARCHIVE_DIRECTORY),
        (get_disk(&mut fixture, REPLICAS[1]), HISTORY_DIRECTORY),
    ];
    let read_copies = || copies.each_ref().map(|(disk, path)| read_chunk(disk, path, 4).unwrap());
    let expected = read_copies();
    copies.iter().for_each(|(disk, directory)| corrupt_chunk(disk, directory, 4));
    sleep_ms(SCRUB_TIME_MS).await;
    assert!(read_copies() == expected);
}

#[tokio::test(start_paused = true)]
async fn corrupt_index_file_is_replaced_without_a_read() {
    let (mut fixture, replica) = (start_with_index_runs().await, REPLICAS[0]);
    let has_corrupt_file = corrupt_snapshot_files(get_disk(&mut fixture, replica));
    sleep_ms(SCRUB_TIME_MS).await;
    fixture.check_settled(replica, BatchId(10), 200).await;
    assert!(!has_corrupt_file(&get_disk(&mut fixture, replica)));
}

#[tokio::test(start_paused = true)]
async fn replica_that_has_not_rejoined_answers_no_settled_batch() {
    let mut fixture = Fixture::start().await;
    fixture.wait_for_batch(REPLICAS[0], BatchId(8)).await;
    REPLICAS.into_iter().for_each(|replica| fixture.cluster.cut_power(replica));
    fixture.cluster.start_replica(REPLICAS[0]);
    fixture.wait_for_status(REPLICAS[0], |status| status.snapshot_index > 0).await;
    // The others may have been restored from a backup that ends before this batch.
    let auditor = fixture.auditor.with_replica(REPLICAS[0]);
    assert!(auditor.get_batch(BatchId(2)).await.is_err());
    assert!(auditor.get_statement(BatchId(2), MemberId(0)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn replicas_settle_but_do_not_report_serving_while_only_a_stopped_one_has_a_batch() {
    let (mut fixture, [stopped, others @ ..]) = (Fixture::start().await, REPLICAS);
    fixture.wait_for_batch(stopped, BatchId(10)).await;
    fixture.cluster.kill_replica(stopped);
    others.into_iter().for_each(|replica| remove_chunk(&mut fixture, replica, 2));
    // After this restart, the replica has never had an answer from the stopped one.
    fixture.cluster.kill_replica(others[0]);
    fixture.cluster.start_replica(others[0]);
    let batch_id = fixture.purchase("T1").await.batch_id();
    sleep_ms(10_000).await;
    for replica in others {
        let status = fixture.get_status(replica).await.unwrap();
        assert!(!status.is_serving && status.pipeline.last_settled > batch_id, "{status:?}");
    }
    fixture.cluster.start_replica(stopped);
    for replica in others {
        fixture.check_settled(replica, batch_id, 1).await;
        assert_eq!(get_storage(&fixture, replica).await.history.missing_batches, []);
    }
}

#[tokio::test(start_paused = true)]
async fn batch_that_no_replica_has_is_reported_and_blocks_no_repair() {
    let (mut fixture, [erased, others @ ..]) = (Fixture::start().await, REPLICAS);
    fixture.wait_for_batch(erased, BatchId(10)).await;
    for replica in others {
        corrupt_chunk(&get_disk(&mut fixture, replica), HISTORY_DIRECTORY, 3);
    }
    fixture.cluster.replace_disk(erased, None);
    fixture.cluster.start_replica(erased);
    // This is before the first scrub, so the peers learn of the damage from the erased replica.
    sleep_ms(10_000).await;
    for replica in REPLICAS {
        assert!(fixture.get_status(replica).await.unwrap().is_serving);
        let history = get_storage(&fixture, replica).await.history;
        assert!(history.is_missing(BatchId(3)) && history.count_missing_batches() == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn log_is_kept_until_a_batch_that_no_replica_has_is_written_again() {
    let mut fixture = start_with_snapshot_interval(12).await;
    fixture.wait_for_batch(REPLICAS[0], BatchId(6)).await;
    REPLICAS.into_iter().for_each(|replica| remove_chunk(&mut fixture, replica, 2));
    for replica in REPLICAS {
        fixture.wait_for_status(replica, |it| it.is_serving && it.snapshot_index > 0).await;
        assert!(read_chunk(&get_disk(&mut fixture, replica), HISTORY_DIRECTORY, 2).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn majority_with_corrupt_snapshots_reports_them_and_keeps_settling() {
    let mut fixture = start_with_index_runs().await;
    for replica in &REPLICAS[..3] {
        drop(corrupt_snapshot_files(get_disk(&mut fixture, *replica)));
    }
    sleep_ms(SCRUB_TIME_MS).await;
    for replica in &REPLICAS[..3] {
        assert!(fixture.cluster.take_failure(*replica).await.is_none());
        assert!(get_storage(&fixture, *replica).await.snapshot_error.is_some());
    }
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.check_settled(REPLICAS[4], batch_id, 201).await;
}

#[tokio::test(start_paused = true)]
async fn backfill_leaves_the_free_space_that_trades_need() {
    let (mut fixture, replica) = (Fixture::start().await, REPLICAS[0]);
    fixture.wait_for_batch(replica, BatchId(10)).await;
    fixture.cluster.replace_disk(replica, None);
    fixture.cluster.get_machine(replica).config.tuning.min_free_disk_bytes = 1 << 30;
    get_disk(&mut fixture, replica).set_capacity(2 << 30);
    fixture.cluster.start_replica(replica);
    sleep_ms(5_000).await;
    let storage = get_storage(&fixture, replica).await;
    assert!(storage.is_caught_up && !storage.is_disk_low && storage.history.is_missing(BatchId(1)));
    get_disk(&mut fixture, replica).set_capacity(3 << 30);
    fixture.wait_for_status(replica, |status| status.is_serving).await;
}

#[tokio::test(start_paused = true)]
async fn replica_without_a_majority_supplies_no_history() {
    let mut fixture = Fixture::start().await;
    fixture.wait_for_batch(REPLICAS[0], BatchId(10)).await;
    let (leader, isolated) = (fixture.find_leader().await, fixture.find_follower().await);
    // It reaches the other followers, which cannot tell whether it has missed a restore.
    let faults = Faults { blocked_peers: vec![leader.0], ..Faults::default() };
    fixture.cluster.set_faults(isolated, &faults);
    fixture.wait_for_status(isolated, |status| !status.is_serving).await;
    let others = || REPLICAS.into_iter().filter(|replica| *replica != isolated);
    others().for_each(|replica| remove_chunk(&mut fixture, replica, 2));
    sleep_ms(5_000).await;
    for replica in others() {
        assert!(get_storage(&fixture, replica).await.history.is_missing(BatchId(2)));
    }
    fixture.cluster.set_faults(isolated, &Faults::default());
    fixture.wait_for_status(leader, |status| status.is_serving).await;
}

/// Starts replica 1 on `image`, and replicas 2 to 4 on empty disks. None of them retains its log.
fn restore_without_the_last_replica(fixture: &mut Fixture, image: MemoryFileSystem) {
    let ([restored @ .., absent], mut image) = (REPLICAS, Some(image));
    for replica in restored {
        fixture.cluster.replace_disk(replica, image.take());
        let disk = get_disk(fixture, replica);
        let environment = fixture.cluster.create_environment(&disk);
        let config = &mut fixture.cluster.get_machine(replica).config;
        config.lost_replicas = vec![absent.0];
        config.consensus.max_retained_log_bytes = 0;
        allow_lost_majority(&environment, config).unwrap();
        fixture.cluster.start_replica(replica);
    }
    fixture.operator = create_client(&mut fixture.cluster, "operator");
}

/// Settles through `batch_id`, and then restarts replicas 1 to 4 so that they accept replica 5.
async fn resume_and_clear_lost_replicas(fixture: &mut Fixture, batch_id: BatchId) {
    let [restored @ .., _] = REPLICAS;
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    for replica in restored {
        fixture.wait_for_batch(restored[0], batch_id).await;
        fixture.cluster.kill_replica(replica);
        fixture.cluster.get_machine(replica).config.lost_replicas.clear();
        fixture.cluster.start_replica(replica);
        fixture.wait_for_batch(replica, batch_id).await;
    }
}

/// Stops replica 5 after `last_batch`, and restores the others to batch 8. It starts again once they
/// have purged their logs, and lack the chunks that could be compared with its own.
async fn start_replica_that_missed_a_restore(last_batch: u64) -> Fixture {
    let (mut fixture, [restored @ .., absent]) = (Fixture::start().await, REPLICAS);
    let mut images = Vec::new();
    for batch in 1..=14 {
        fixture.wait_for_batch(restored[0], BatchId(batch)).await;
        if batch == 8 {
            images.extend(restored.map(|replica| get_disk(&mut fixture, replica).clone_image()));
        }
        if batch == last_batch {
            fixture.cluster.kill_replica(absent);
        }
    }
    restore_without_the_last_replica(&mut fixture, images.swap_remove(0));
    resume_and_clear_lost_replicas(&mut fixture, BatchId(25)).await;
    for replica in restored {
        (1..=last_batch).for_each(|batch| remove_chunk(&mut fixture, replica, batch));
    }
    sleep_ms(2_000).await;
    fixture.cluster.start_replica(absent);
    sleep_ms(10_000).await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn replica_with_an_abandoned_history_stops_although_no_peer_has_its_last_batch() {
    let mut fixture = start_replica_that_missed_a_restore(14).await;
    let error = fixture.cluster.take_failure(REPLICAS[4]).await.expect("the replica must stop");
    assert!(error.to_string().contains("the cluster has abandoned entries"), "{error}");
    assert!(get_storage(&fixture, REPLICAS[0]).await.history.is_missing(BatchId(10)));
}

#[tokio::test(start_paused = true)]
async fn replica_that_stopped_before_the_restored_state_rejoins_and_supplies_its_history() {
    let mut fixture = start_replica_that_missed_a_restore(5).await;
    fixture.wait_for_batch(REPLICAS[4], BatchId(25)).await;
    assert!(!get_storage(&fixture, REPLICAS[0]).await.history.is_missing(BatchId(2)));
}

#[tokio::test(start_paused = true)]
async fn abandoned_chunk_is_replaced_although_its_certificate_survived_the_restore() {
    let (mut fixture, [restored @ .., absent]) = (start_with_snapshot_interval(4).await, REPLICAS);
    let set_settle_delay = |fixture: &mut Fixture, delay_settle| {
        let faults = Faults { delay_settle, ..Faults::default() };
        REPLICAS.into_iter().for_each(|replica| fixture.cluster.set_faults(replica, &faults));
    };
    // The image ends between the `CloseFunding` and the `Settle` of batch 8, which takes a snapshot.
    fixture.wait_for_batch(absent, BatchId(7)).await;
    set_settle_delay(&mut fixture, true);
    fixture.wait_for_status(restored[0], |it| it.pipeline.last_closed == BatchId(8)).await;
    let image = get_disk(&mut fixture, restored[0]).clone_image();
    fixture.purchase("abandoned").await;
    fixture.cluster.kill_replica(absent);
    set_settle_delay(&mut fixture, false);
    fixture.wait_for_batch(restored[0], BatchId(9)).await;
    // This is the disk of a replica that has sealed the chunk, and has not published that snapshot.
    let chunk = read_chunk(&get_disk(&mut fixture, restored[0]), HISTORY_DIRECTORY, 8).unwrap();
    let disk = get_disk(&mut fixture, absent);
    disk.replace_file(&Chunk::get_path(Path::new(HISTORY_DIRECTORY), BatchId(8)), &chunk).unwrap();
    let abandoned_result = open_chunk(&disk, 8).read_certificate().unwrap().result;

    restore_without_the_last_replica(&mut fixture, image);
    for replica in restored {
        fixture.wait_for_batch(replica, BatchId(8)).await;
        sleep_ms(1_000).await;
        fixture.cluster.kill_replica(replica);
        fixture.cluster.get_machine(replica).config.lost_replicas.clear();
        fixture.cluster.start_replica(replica);
        fixture.wait_for_batch(replica, BatchId(8)).await;
    }
    fixture.cluster.start_replica(absent);
    fixture.wait_for_batch(absent, BatchId(8)).await;
    let peer_disk = get_disk(&mut fixture, restored[0]);
    assert_eq!(open_chunk(&peer_disk, 8).read_certificate().unwrap().result, abandoned_result);
    assert!(read_events(&disk, 8) == read_events(&peer_disk, 8), "the abandoned chunk is served");
}

fn open_chunk(disk: &MemoryFileSystem, batch: u64) -> Chunk {
    Chunk::open(&Environment::in_memory(disk, 0), Path::new(HISTORY_DIRECTORY), BatchId(batch))
        .unwrap()
}

fn read_events(disk: &MemoryFileSystem, batch: u64) -> Vec<(StreamId, (LogIndex, Event))> {
    let (chunk, mut events) = (open_chunk(disk, batch), Vec::new());
    for stream in chunk.list_streams() {
        let frames = chunk.read(stream, 0, usize::MAX).unwrap().frames;
        events.extend(decode_events(&frames).map(|event| (stream, event.unwrap())));
    }
    events.sort_by_key(|(_, (log_index, _))| *log_index);
    events
}

/// Replaces a chunk with one that has valid checksums, the same log indexes, and edited events. Its
/// record makes the replica take it for its own.
fn edit_chunk(disk: &MemoryFileSystem, batch: u64, edit_event: fn(&mut Event)) {
    let (scratch, original) = (MemoryFileSystem::new(0), open_chunk(disk, batch));
    let mut history = History::open(
        &Environment::in_memory(&scratch, 0),
        Path::new(HISTORY_DIRECTORY),
        HistoryOptions::default(),
        BatchId(batch - 1),
        original.get_after_index(),
    )
    .unwrap();
    for events in read_events(disk, batch).chunk_by_mut(|left, right| left.1.0 == right.1.0) {
        let mut buffer = EventBuffer::default();
        for (stream, (_, event)) in &mut *events {
            edit_event(event);
            buffer.push(*stream, event);
        }
        history.append(events[0].1.0, &buffer).unwrap();
    }
    history.seal(BatchId(batch), original.get_through_index()).unwrap();
    history.get_handle().sync().unwrap();
    let path = Chunk::get_path(Path::new(HISTORY_DIRECTORY), BatchId(batch));
    disk.replace_file(&path, &read_chunk(&scratch, HISTORY_DIRECTORY, batch).unwrap()).unwrap();
    let records = scratch.read_file(Path::new(RECORD_FILE)).unwrap().unwrap();
    let offset = records.iter().position(|byte| *byte != 0).unwrap();
    let file = disk.open_file(Path::new(RECORD_FILE)).unwrap();
    file.write_all_at(&records[offset..], offset as u64).unwrap();
}

fn edit_certificate(event: &mut Event) {
    if let Event::BatchSettled(report) = event {
        report.certificate.result.close_time_ms += 1;
    }
}

fn edit_freeze_time(event: &mut Event) {
    if let Event::BatchFrozen { time_ms, .. } = event {
        *time_ms += 1;
    }
}

/// Erases replica 5, while replicas 1 and 2 have wrong chunks of batches 3 and 5. One of the two is
/// the first source. `intact_count` of replicas 3 and 4 keep those chunks, and nobody else does.
/// Returns the number of batches that replica 5 then lacks; it must have no wrong one.
async fn rebuild_beside_wrong_chunks(edit_event: fn(&mut Event), intact_count: usize) -> u64 {
    let (mut fixture, [sources @ .., erased]) = (Fixture::start().await, REPLICAS);
    fixture.wait_for_batch(erased, BatchId(12)).await;
    let (disks, batches) = (sources.map(|replica| get_disk(&mut fixture, replica)), [3, 5]);
    let expected = batches.map(|batch| read_events(&disks[0], batch));
    for (wrong_index, batch) in batches.into_iter().enumerate() {
        edit_chunk(&disks[wrong_index], batch, edit_event);
        for index in (0..4 - intact_count).filter(|index| *index != wrong_index) {
            remove_chunk(&mut fixture, sources[index], batch);
        }
    }
    fixture.cluster.replace_disk(erased, None);
    fixture.cluster.start_replica(erased);
    sleep_ms(15_000).await;
    let history = get_storage(&fixture, erased).await.history;
    for (batch, expected) in batches.into_iter().zip(expected) {
        if !history.is_missing(BatchId(batch)) {
            let actual = read_events(&get_disk(&mut fixture, erased), batch);
            assert!(actual == expected, "the wrong chunk of batch {batch} was copied");
        }
    }
    history.count_missing_batches()
}

#[tokio::test(start_paused = true)]
async fn chunk_outside_the_certificate_chain_is_never_copied() {
    assert_eq!(rebuild_beside_wrong_chunks(edit_certificate, 0).await, 2);
    assert_eq!(rebuild_beside_wrong_chunks(edit_certificate, 1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn chunk_whose_events_differ_from_every_other_copy_is_never_copied() {
    assert_eq!(rebuild_beside_wrong_chunks(edit_freeze_time, 1).await, 2);
    assert_eq!(rebuild_beside_wrong_chunks(edit_freeze_time, 2).await, 0);
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_the_last_copy_of_a_batch_after_the_snapshot() {
    let (mut fixture, [others @ .., stopped]) = (start_with_snapshot_interval(8).await, REPLICAS);
    fixture.wait_for_batch(stopped, BatchId(13)).await;
    fixture.cluster.kill_replica(stopped);
    let expected = read_events(&get_disk(&mut fixture, stopped), 11);
    fixture.wait_for_batch(others[0], BatchId(20)).await;
    // The others purge the log that the stopped replica needs, and it loses its own.
    for replica in others {
        fixture.cluster.kill_replica(replica);
        fixture.cluster.get_machine(replica).config.consensus.max_retained_log_bytes = 0;
        fixture.cluster.start_replica(replica);
        fixture.wait_for_batch(replica, BatchId(20)).await;
    }
    fixture.wait_for_batch(others[0], BatchId(36)).await;
    get_disk(&mut fixture, stopped).remove_directory(Path::new("/data/consensus")).unwrap();
    others.into_iter().for_each(|replica| remove_chunk(&mut fixture, replica, 11));
    fixture.cluster.start_replica(stopped);
    sleep_ms(10_000).await;
    for replica in REPLICAS {
        assert_eq!(get_storage(&fixture, replica).await.history.missing_batches, []);
        assert!(read_events(&get_disk(&mut fixture, replica), 11) == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn files_have_format_3_only_under_rules_6() {
    for rules_version in [3, 5, Rules::NEWEST.version()] {
        let mut fixture = Fixture::start_with_rules(rules_version).await;
        fixture.purchase("T1").await;
        fixture.wait_for_batch(REPLICAS[0], BatchId(10)).await;
        let disk = get_disk(&mut fixture, REPLICAS[0]);
        let files = disk.list_files().into_iter().map(|path| disk.read_file(&path).unwrap());
        let bytes: Vec<_> = files.flatten().flatten().collect();
        let version = 2 + u8::from(Rules::new(rules_version).has(Capability::StoredFormat3));
        for (magic, expected_version) in
            [(b"KAIRNHIX", version), (b"KAIRNOWN", version), (b"KAIRNIDX", 2)]
        {
            let versions = bytes.windows(magic.len() + 1).filter_map(|it| it.strip_prefix(magic));
            assert_eq!(versions.max(), Some(&[expected_version][..]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn start_without_the_data_directories_leaves_the_archives_in_service() {
    let mut fixture = Fixture::start().await;
    for replica in REPLICAS {
        fixture.cluster.kill_replica(replica);
        let config = &mut fixture.cluster.get_machine(replica).config;
        config.archive_directory = Some(ARCHIVE_DIRECTORY.into());
        config.tuning.local_history_batches = 2;
    }
    fixture.cluster.start_all();
    fixture.wait_for_batch(REPLICAS[0], BatchId(12)).await;
    for data_directory in ["/unmounted", "/data"] {
        for replica in REPLICAS {
            fixture.cluster.kill_replica(replica);
            fixture.cluster.get_machine(replica).config.data_directory = data_directory.into();
            let disk = get_disk(&mut fixture, replica);
            let marker = disk.read_file(Path::new("/data.served")).unwrap().unwrap();
            disk.replace_file(Path::new("/unmounted.served"), &marker).unwrap();
        }
        fixture.cluster.start_all();
        sleep_ms(5_000).await;
    }
    for replica in REPLICAS {
        assert!(read_chunk(&get_disk(&mut fixture, replica), ARCHIVE_DIRECTORY, 1).is_some());
        assert_eq!(get_storage(&fixture, replica).await.history.missing_batches, []);
    }
}

#[tokio::test(start_paused = true)]
async fn archive_of_release_0_5_is_verified_and_adopted_without_a_peer() {
    let (mut fixture, _) = start_with_archive().await;
    fixture.cluster.kill_replica(REPLICAS[0]);
    let disk = get_disk(&mut fixture, REPLICAS[0]);
    for path in [RECORD_FILE, "/data/history.archive-id", "/archive/owner"] {
        let _ = disk.remove_file(Path::new(path));
    }
    // That release moved chunks here after a start without the data directory.
    disk.create_directory(Path::new("/archive/unverified")).unwrap();
    for batch in 1..=6 {
        let [from, to] = [ARCHIVE_DIRECTORY, "/archive/unverified"]
            .map(|directory| Chunk::get_path(Path::new(directory), BatchId(batch)));
        if batch <= 3 {
            disk.rename_file(&from, &to).unwrap();
        }
        REPLICAS[1..].iter().for_each(|replica| remove_chunk(&mut fixture, *replica, batch));
    }
    fixture.cluster.start_replica(REPLICAS[0]);
    sleep_ms(15_000).await;
    for replica in REPLICAS {
        let storage = get_storage(&fixture, replica).await;
        assert_eq!((storage.history.missing_batches, storage.archive_error), (vec![], None));
    }
}

#[tokio::test(start_paused = true)]
async fn chunks_from_before_a_restore_are_neither_served_nor_copied() {
    for has_records in [true, false] {
        let (mut fixture, [replica, ..]) = (Fixture::start().await, REPLICAS);
        fixture.wait_for_batch(replica, BatchId(8)).await;
        let image = get_disk(&mut fixture, replica).clone_image();
        fixture.purchase("abandoned").await;
        fixture.wait_for_batch(replica, BatchId(16)).await;
        let abandoned_disk = get_disk(&mut fixture, replica).clone_image();
        fixture.cluster.kill_replica(REPLICAS[4]);
        restore_without_the_last_replica(&mut fixture, image);
        fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
        fixture.wait_for_batch(replica, BatchId(25)).await;
        fixture.cluster.kill_replica(replica);
        let (disk, batches) = (get_disk(&mut fixture, replica), 10..=15);
        let expected = Vec::from_iter(batches.clone().map(|batch| read_events(&disk, batch)));
        for batch in batches.clone() {
            let chunk = read_chunk(&abandoned_disk, HISTORY_DIRECTORY, batch).unwrap();
            let path = Chunk::get_path(Path::new(HISTORY_DIRECTORY), BatchId(batch));
            disk.replace_file(&path, &chunk).unwrap();
            remove_chunk(&mut fixture, REPLICAS[1], batch);
        }
        if !has_records {
            let _ = disk.remove_file(Path::new(RECORD_FILE));
        }
        fixture.cluster.start_replica(replica);
        fixture.wait_for_batch(replica, BatchId(25)).await;
        let auditor = create_client(&mut fixture.cluster, "auditor");
        for batch_id in batches.clone().map(BatchId) {
            let expected = auditor.with_replica(REPLICAS[2]).read_history(batch_id).await.unwrap();
            let answer = auditor.with_replica(replica).read_history(batch_id).await;
            assert!(answer.ok().is_none_or(|it| it == expected), "batch {batch_id} is abandoned");
        }
        sleep_ms(10_000).await;
        for disk in [replica, REPLICAS[1]].map(|replica| get_disk(&mut fixture, replica)) {
            assert!(batches.clone().map(|batch| read_events(&disk, batch)).eq(expected.clone()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn changed_chunk_is_replaced_although_its_certificate_is_right() {
    let (mut fixture, replica) = (Fixture::start().await, REPLICAS[0]);
    fixture.wait_for_batch(replica, BatchId(12)).await;
    let disk = get_disk(&mut fixture, replica);
    let (expected, edited_disk) = (read_events(&disk, 3), disk.clone_image());
    edit_chunk(&edited_disk, 3, edit_freeze_time);
    let chunk = read_chunk(&edited_disk, HISTORY_DIRECTORY, 3).unwrap();
    disk.replace_file(&Chunk::get_path(Path::new(HISTORY_DIRECTORY), BatchId(3)), &chunk).unwrap();
    sleep_ms(SCRUB_TIME_MS).await;
    assert!(read_events(&disk, 3) == expected);
}

#[tokio::test(start_paused = true)]
async fn rebuild_moves_the_quarantined_history_back_instead_of_copying_it() {
    let (mut fixture, [replica, others @ ..]) = (Fixture::start().await, REPLICAS);
    fixture.wait_for_batch(replica, BatchId(12)).await;
    fixture.cluster.kill_replica(replica);
    let disk = get_disk(&mut fixture, replica);
    disk.flip_bit(Path::new("/data/snapshots/manifest"), 8 * 20).unwrap();
    disk.remove_directory(Path::new("/data/consensus")).unwrap();
    for batch in 1..=6 {
        others.into_iter().for_each(|other| remove_chunk(&mut fixture, other, batch));
    }
    fixture.cluster.start_replica(replica);
    sleep_ms(10_000).await;
    assert_eq!(get_storage(&fixture, replica).await.history.missing_batches, []);
}

#[tokio::test(start_paused = true)]
async fn repeated_trades_stop_no_majority_whose_index_files_are_damaged() {
    let mut fixture = start_with_index_runs().await;
    for replica in &REPLICAS[..3] {
        let disk = get_disk(&mut fixture, *replica);
        for path in disk.list_files().iter().filter(|it| it.starts_with("/data/snapshots/files")) {
            let length = disk.open_file(path).unwrap().get_length().unwrap();
            disk.flip_bit(path, 8 * (length - 20)).unwrap();
        }
    }
    let trade_ids: Vec<_> = (0..200).map(|index| format!("T{index}")).collect();
    let _ = fixture.members[0].execute(&build_purchases(&trade_ids)).await;
    sleep_ms(1_000).await;
    for replica in REPLICAS {
        fixture.wait_for_batch(replica, BatchId(12)).await;
    }
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.check_settled(REPLICAS[0], batch_id, 201).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_log_records_that_a_snapshot_covers_cost_no_log() {
    let mut fixture = Fixture::start().await;
    for replica in REPLICAS {
        fixture.cluster.kill_replica(replica);
        fixture.cluster.get_machine(replica).config.consensus.retained_log_bytes = 1 << 20;
    }
    fixture.cluster.start_all();
    let batch_id = fixture.purchase("COVERED-TRADE").await.batch_id();
    fixture.wait_for_batch(REPLICAS[0], BatchId(batch_id.0 + 10)).await;
    for replica in REPLICAS {
        fixture.cluster.kill_replica(replica);
        let disk = get_disk(&mut fixture, replica);
        let mut paths =
            disk.list_files().into_iter().filter(|it| it.starts_with("/data/consensus"));
        let find_trade = |path: std::path::PathBuf| {
            let contents = disk.read_file(&path).unwrap().unwrap();
            Some((path, contents.windows(13).position(|bytes| bytes == b"COVERED-TRADE")?))
        };
        let (path, offset) = paths.find_map(find_trade).unwrap();
        disk.flip_bit(&path, 8 * offset as u64).unwrap();
    }
    fixture.cluster.start_all();
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.check_settled(REPLICAS[0], batch_id, 2).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_missed_a_restore_keeps_the_chunks_of_the_abandoned_batches() {
    // The returning replica has a snapshot from before the backup, or none.
    for snapshot_interval in [6, u64::MAX] {
        let (mut fixture, [restored @ .., absent]) =
            (start_with_snapshot_interval(snapshot_interval).await, REPLICAS);
        fixture.wait_for_batch(restored[0], BatchId(8)).await;
        let image = get_disk(&mut fixture, restored[0]).clone_image();
        fixture.purchase("abandoned").await;
        fixture.wait_for_batch(absent, BatchId(10)).await;
        fixture.cluster.kill_replica(absent);
        let expected = read_chunk(&get_disk(&mut fixture, absent), HISTORY_DIRECTORY, 9).unwrap();
        restore_without_the_last_replica(&mut fixture, image);
        resume_and_clear_lost_replicas(&mut fixture, BatchId(13)).await;
        fixture.cluster.start_replica(absent);
        fixture.wait_for_batch(absent, BatchId(13)).await;
        sleep_ms(3_000).await;
        let disk = get_disk(&mut fixture, absent);
        assert_ne!(read_chunk(&disk, HISTORY_DIRECTORY, 9).unwrap(), expected);
        assert!(
            disk.list_files().iter().any(|it| disk.read_file(it).unwrap().unwrap() == expected)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replica_verifies_no_chunk_before_it_has_caught_up() {
    let (mut fixture, replica) = (Fixture::start().await, REPLICAS[0]);
    fixture.wait_for_batch(replica, BatchId(8)).await;
    REPLICAS.into_iter().for_each(|replica| fixture.cluster.kill_replica(replica));
    let _ = get_disk(&mut fixture, replica).remove_file(Path::new(RECORD_FILE));
    fixture.cluster.start_replica(replica);
    sleep_ms(3_000).await;
    // A restore by release 0.4.0 began no epoch, so only the majority's chain shows it.
    assert!(get_storage(&fixture, replica).await.history.is_missing(BatchId(2)));
    REPLICAS[1..].iter().for_each(|replica| fixture.cluster.start_replica(*replica));
    fixture.wait_for_batch(replica, BatchId(8)).await;
    assert_eq!(get_storage(&fixture, replica).await.history.missing_batches, []);
}

#[tokio::test(start_paused = true)]
async fn batch_that_the_peers_have_yet_to_verify_is_not_lost() {
    let (mut fixture, [replica, others @ ..]) = (Fixture::start().await, REPLICAS);
    fixture.wait_for_batch(replica, BatchId(12)).await;
    REPLICAS.into_iter().for_each(|replica| fixture.cluster.kill_replica(replica));
    let expected = read_events(&get_disk(&mut fixture, replica), 4);
    edit_chunk(&get_disk(&mut fixture, replica), 4, edit_certificate);
    remove_chunk(&mut fixture, replica, 5);
    for replica in REPLICAS {
        get_disk(&mut fixture, replica).remove_file(Path::new(RECORD_FILE)).unwrap();
    }
    let get_delay = |name: &str| Duration::from_secs(if name == "backfill" { 2 } else { 0 });
    for other in others {
        fixture.cluster.get_machine(other).thread_delay = Some(Arc::new(get_delay));
    }
    fixture.cluster.start_all();
    sleep_ms(20_000).await;
    assert!(read_events(&get_disk(&mut fixture, replica), 4) == expected);
}

#[tokio::test(start_paused = true)]
async fn lookup_of_a_trade_that_waited_needs_none_of_the_batches_between() {
    let (mut fixture, replica) = (Fixture::start().await, REPLICAS[0]);
    fixture.operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    let trade = fixture.purchase("held").await;
    fixture.members[0].execute(&build_instruction(trade, TradeInstruction::Hold)).await.unwrap();
    fixture.operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    for batch in [20, 40] {
        fixture.wait_for_batch(replica, BatchId(batch)).await;
    }
    fixture.members[0]
        .execute(&build_instruction(trade, TradeInstruction::Release { accepted_terms: None }))
        .await
        .unwrap();
    for batch in [60, 80] {
        fixture.wait_for_batch(replica, BatchId(batch)).await;
    }
    let member = fixture.members[0].with_replica(replica);
    let get_status = async || {
        let view = member.get_trade(get_trade_date(), TradeId::new(b"held").unwrap()).await;
        view.unwrap().unwrap().status
    };
    // This search takes two steps.
    let expected = get_status().await;
    assert!(matches!(expected, TradeStatus::Settled(BatchId(41..=43))), "{expected:?}");
    for batch in [10, 36] {
        REPLICAS.into_iter().for_each(|replica| remove_chunk(&mut fixture, replica, batch));
    }
    sleep_ms(2_000).await;
    assert_eq!(get_status().await, expected);
}
