use std::{path::Path, time::Duration};

use kairn_platform::{Environment, FileSystem};
use kairn_protocol::{BatchId, EventBuffer, EventFrame, LogIndex, StreamId, encode_into};
use kairn_storage::{
    Candidate, Chunk, History, HistoryHandle, HistoryOptions, Result, StorageError, Tier, Verdict,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{crash_at_every_operation, create_environment, damage_files, flip_bits};

const ENTRIES_PER_BATCH: u64 = 10;
/// Stream 3 has no events.
pub const STREAMS: [StreamId; 4] = [StreamId(0), StreamId(1), StreamId(2), StreamId(3)];

fn open_history_in(environment: &Environment, root: &Path, batch: u64) -> Result<History> {
    let archive_directory = Some(root.join("archive"));
    let options = HistoryOptions {
        spill_bytes: 200,
        cache_bytes: 400,
        archive_directory,
        ..HistoryOptions::default()
    };
    let (directory, log_index) = (root.join("history"), batch * ENTRIES_PER_BATCH);
    History::open(environment, &directory, options, BatchId(batch), log_index)
}

pub fn open_history(environment: &Environment, batch: u64) -> Result<History> {
    open_history_in(environment, Path::new("/"), batch)
}

fn build_events(log_index: LogIndex) -> EventBuffer {
    let mut rng = ChaCha8Rng::seed_from_u64(log_index);
    let mut events = EventBuffer::default();
    for _ in 0..rng.random_range(0..6) {
        let event = vec![rng.random(); rng.random_range(0..60)];
        events.push_encoded(StreamId(rng.random_range(0..3)), &event);
    }
    events
}

fn build_frames(stream: StreamId, after_index: LogIndex, through_index: LogIndex) -> Vec<u8> {
    let mut frames = Vec::new();
    for log_index in after_index + 1..=through_index {
        for (_, event) in build_events(log_index).iter().filter(|(other, _)| *other == stream) {
            encode_into(&EventFrame { log_index, event }, &mut frames);
        }
    }
    frames
}

pub fn append_through(history: &mut History, through_index: LogIndex) -> Result<()> {
    for log_index in history.get_handle().get_through_index() + 1..=through_index {
        history.append(log_index, &build_events(log_index))?;
        if log_index % ENTRIES_PER_BATCH == 0 {
            history.seal(BatchId(log_index / ENTRIES_PER_BATCH), log_index)?;
        }
    }
    Ok(())
}

/// Reads all streams from `first_cursor` to the end, and compares each page with the model.
pub fn check_streams(
    handle: &HistoryHandle,
    first_cursor: LogIndex,
    max_bytes: usize,
) -> Result<()> {
    let through_index = handle.get_through_index();
    for stream in STREAMS {
        let mut cursor = first_cursor;
        while cursor < through_index {
            let page = handle.read(stream, cursor, max_bytes)?;
            assert!(page.through_index > cursor);
            assert_eq!(page.frames, build_frames(stream, cursor, page.through_index));
            assert!(page.frames.len() <= max_bytes.max(5 * 62));
            cursor = page.through_index;
        }
    }
    Ok(())
}

fn copy_chunk(source: &HistoryHandle, target: &HistoryHandle, batch_id: BatchId) -> Result<()> {
    let chunk = source.open_chunk(batch_id)?;
    let mut import = target.begin_import(batch_id)?;
    for offset in (0..chunk.get_length()).step_by(100) {
        import.write(&chunk.read_bytes(offset, 100)?)?;
    }
    target.finish_imports(vec![import.verify()?])
}

pub fn list_missing_chunks(handle: &HistoryHandle) -> Vec<BatchId> {
    handle.get_inventory().missing_batches.into_iter().flatten().map(BatchId).collect()
}

pub fn check_files(handle: &HistoryHandle) {
    [Tier::Local, Tier::Archive].into_iter().for_each(|tier| handle.check_files(tier).unwrap());
}

/// Stands for the certificate chain: a candidate is valid if it has the events of `source`.
pub fn verify_candidates(handle: &HistoryHandle, source: &HistoryHandle) -> Result<()> {
    let get_verdict = |Candidate { chunk, .. }: Candidate| {
        let expected = source.open_chunk(chunk.get_batch_id()).unwrap().hash_events().unwrap();
        match chunk.hash_events() {
            Ok(digest) if digest == expected => Verdict::Valid,
            Err(StorageError::Io(_)) => Verdict::Undecided,
            _ => Verdict::Invalid,
        }
    };
    handle.verify_candidates(Tier::Local, get_verdict)?;
    handle.verify_candidates(Tier::Archive, get_verdict)
}

fn is_chunk(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "chunk")
}

pub fn create_history(environment: &Environment, batch_count: u64) -> History {
    let mut history = open_history(environment, 0).unwrap();
    append_through(&mut history, batch_count * ENTRIES_PER_BATCH).unwrap();
    history.get_handle().sync().unwrap();
    history
}

#[tokio::test(start_paused = true)]
async fn spans_stay_in_memory_for_a_lagging_reader_up_to_a_size_and_a_timeout() {
    // Returns whether a reader that has paused for `delay` at log index 1 continues from memory.
    let is_cached = async |unread_cache_bytes, delay| {
        let (spill_bytes, cache_bytes) = (200, 400);
        let options =
            HistoryOptions { spill_bytes, cache_bytes, unread_cache_bytes, ..Default::default() };
        let environment = create_environment(0).1;
        let mut history =
            History::open(&environment, Path::new("/history"), options, BatchId(0), 0).unwrap();
        let handle = history.get_handle();
        append_through(&mut history, 1).unwrap();
        let cursor = handle.read_recent(STREAMS[1], 0, usize::MAX).unwrap().through_index;
        tokio::time::advance(delay).await;
        append_through(&mut history, 10 * ENTRIES_PER_BATCH).unwrap();
        handle.sync().unwrap();
        let is_cached = handle.read_recent(STREAMS[1], cursor, usize::MAX).is_some();
        check_streams(&handle, cursor, 300).map(|()| is_cached).unwrap()
    };
    assert!(is_cached(1 << 20, Duration::from_secs(1)).await);
    assert!(!is_cached(1 << 20, Duration::from_secs(6)).await);
    assert!(!is_cached(2000, Duration::from_secs(1)).await);
}

#[tokio::test]
async fn every_cursor_reads_the_same_frames_from_memory_and_disk() {
    let mut history = open_history(&create_environment(0).1, 0).unwrap();
    let handle = history.get_handle();
    for through_index in 1..=35 {
        append_through(&mut history, through_index).unwrap();
        if through_index % 4 == 0 {
            tokio::task::yield_now().await;
        }
        for cursor in 0..through_index {
            check_streams(&handle, cursor, [0, 100, usize::MAX][cursor as usize % 3]).unwrap();
        }
    }
    assert!(handle.read_recent(STREAMS[0], 0, 100).is_none());
    assert_eq!(handle.read_recent(STREAMS[3], 34, 100).unwrap().through_index, 35);
    assert_eq!(handle.read_recent(STREAMS[0], 99, 100).unwrap().through_index, 99);
    assert!(handle.open_chunk(BatchId(4)).is_err_and(|error| error.is_missing()));
    assert!(history.append(35, &build_events(1)).is_err());
    assert!(history.seal(BatchId(5), 40).is_err());
}

#[tokio::test]
async fn entry_larger_than_the_cache_is_read_from_memory_without_waiting_for_the_disk() {
    let (disk, environment) = create_environment(0);
    let mut history = open_history(&environment, 0).unwrap();
    let (mut events, event) = (EventBuffer::default(), &[7; 4000]);
    events.push_encoded(STREAMS[1], event);
    let expected_files = disk.list_files();
    history.append(10, &events).unwrap();
    history.seal(BatchId(1), 10).unwrap();
    assert_eq!(disk.list_files(), expected_files);
    let handle = history.get_handle();
    handle.sync().unwrap();
    let mut expected = Vec::new();
    encode_into(&EventFrame { log_index: 10, event }, &mut expected);
    assert_eq!(handle.read_recent(STREAMS[1], 0, 0).unwrap().frames, expected);
}

#[tokio::test]
async fn large_spans_are_split_into_blocks_at_log_index_boundaries() {
    let (environment, directory) = (create_environment(0).1, Path::new("/history"));
    let options = HistoryOptions::default();
    let mut history = History::open(&environment, directory, options, BatchId(0), 0).unwrap();
    for log_index in 1..=20_000 {
        history.append(log_index, &build_events(log_index)).unwrap();
    }
    history.seal(BatchId(1), 20_001).unwrap();
    let chunk = history.get_handle().open_chunk(BatchId(1)).unwrap();
    assert_eq!(chunk.list_streams(), STREAMS[..3]);
    for cursor in [0, 15_000] {
        let page = chunk.read(STREAMS[1], cursor, usize::MAX).unwrap();
        assert_eq!(page.frames, build_frames(STREAMS[1], cursor, 20_000));
        assert_eq!(page.through_index, 20_001);
    }
}

#[tokio::test]
async fn crash_keeps_synced_and_archived_chunks_and_replay_restores_the_rest() {
    crash_at_every_operation(
        10,
        |environment, _, synced_batch: &mut u64| {
            let mut history = open_history(environment, 0)?;
            for batch in 1..=3 {
                append_through(&mut history, batch * ENTRIES_PER_BATCH + 5)?;
                history.get_handle().sync()?;
                *synced_batch = batch;
                history.get_handle().archive_chunks(BatchId(batch - 1))?;
            }
            Ok(())
        },
        |environment, synced_batch| {
            let mut history = open_history(environment, *synced_batch).unwrap();
            append_through(&mut history, 45).unwrap();
            check_streams(&history.get_handle(), 0, 500).unwrap();
        },
    );
}

#[tokio::test]
async fn chunks_skipped_by_a_snapshot_are_missing_until_imported() {
    let source = create_history(&create_environment(0).1, 9).get_handle();
    let mut history = create_history(&create_environment(1).1, 2);
    let handle = history.get_handle();
    history.reset(BatchId(7), 70).unwrap();
    append_through(&mut history, 95).unwrap();
    assert_eq!(list_missing_chunks(&handle), [3, 4, 5, 6, 7].map(BatchId));
    for batch in [5, 3, 7, 6, 4] {
        for cursor in 0..95 {
            let is_missing = list_missing_chunks(&handle).contains(&BatchId(cursor / 10 + 1));
            let result = handle.read(STREAMS[0], cursor, 100);
            assert_eq!(result.is_err_and(|error| error.is_missing()), is_missing);
        }
        copy_chunk(&source, &handle, BatchId(batch)).unwrap();
    }
    check_streams(&handle, 0, 500).unwrap();
}

#[tokio::test]
async fn chunks_after_the_snapshot_survive_a_restart_that_crashes_at_any_step() {
    crash_at_every_operation(
        4,
        |environment, _, is_synced: &mut bool| {
            let mut history = open_history(environment, 0)?;
            append_through(&mut history, 40)?;
            history.get_handle().sync()?;
            *is_synced = true;
            drop(history);
            let mut history = open_history(environment, 1)?;
            append_through(&mut history, 20)?;
            history.get_handle().sync()
        },
        |environment, is_synced| {
            let handle = open_history(environment, 4).unwrap().get_handle();
            let missing_chunks = list_missing_chunks(&handle);
            handle.verify_candidates(Tier::Local, |_| Verdict::Undecided).unwrap();
            assert_eq!(list_missing_chunks(&handle), missing_chunks);
            handle.verify_candidates(Tier::Local, |_| Verdict::Valid).unwrap();
            if *is_synced {
                check_streams(&handle, 0, 500).unwrap();
                let names = environment.file_system.list_directory(Path::new("/history")).unwrap();
                assert_eq!(names.len(), 4, "{names:?}");
            }
        },
    );
}

#[tokio::test]
async fn import_refuses_damaged_and_foreign_chunks() {
    let environment = create_environment(0).1;
    let handle = create_history(&environment, 3).get_handle();
    let bytes = handle.open_chunk(BatchId(2)).unwrap().read_bytes(0, usize::MAX).unwrap();
    let is_refused = |batch, bytes: &[u8]| {
        let mut import = handle.begin_import(BatchId(batch)).unwrap();
        import.write(bytes).unwrap();
        import
            .verify()
            .and_then(|it| handle.finish_imports(vec![it]))
            .is_err_and(|error| error.is_corrupt())
    };
    assert!(!is_refused(2, &bytes));
    assert!(is_refused(1, &bytes));
    for offset in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1;
        assert!(is_refused(2, &damaged) && is_refused(2, &bytes[..offset]));
    }
    let mut foreign = open_history(&create_environment(1).1, 1).unwrap();
    foreign.seal(BatchId(2), 17).unwrap();
    assert!(copy_chunk(&foreign.get_handle(), &handle, BatchId(2)).unwrap_err().is_corrupt());
    assert_eq!(environment.file_system.list_directory(Path::new("/history")).unwrap().len(), 3);
}

#[tokio::test]
async fn damaged_chunk_becomes_missing_and_is_repaired_from_a_peer() {
    let (disk, environment) = create_environment(0);
    let source = create_history(&environment, 3).get_handle();
    source.archive_chunks(BatchId(1)).unwrap();
    let repair = |environment: &Environment| {
        let handle = open_history(environment, 3).unwrap().get_handle();
        verify_candidates(&handle, &source).unwrap();
        let result = check_streams(&handle, 0, 500);
        let missing_chunks = list_missing_chunks(&handle);
        assert_eq!(result.is_err_and(|error| error.is_missing()), !missing_chunks.is_empty());
        for batch_id in &missing_chunks {
            copy_chunk(&source, &handle, *batch_id).unwrap();
        }
        check_streams(&handle, 0, 500).unwrap();
        missing_chunks.len()
    };
    flip_bits(&disk, 1, |environment, path, _| {
        assert_eq!(repair(environment), usize::from(is_chunk(path)))
    });
    damage_files(&disk, 500, |environment| assert!(repair(environment) <= 1));
}

#[tokio::test]
async fn archive_is_readable_alone_and_never_receives_a_corrupt_chunk() {
    let (disk, environment) = create_environment(0);
    let handle = create_history(&environment, 4).get_handle();
    disk.flip_bit(Path::new("/history/000000000002.chunk"), 600).unwrap();
    assert_eq!(handle.archive_chunks(BatchId(3)).unwrap(), 2);
    assert!(handle.verify_chunk(BatchId(2)).unwrap_err().is_missing());
    let archive = Path::new("/archive");
    assert_eq!(Chunk::list(&environment, archive).unwrap(), [1, 3].map(BatchId));
    let page = Chunk::open(&environment, archive, BatchId(3)).unwrap().read(STREAMS[1], 0, 9999);
    assert_eq!(page.unwrap().frames, build_frames(STREAMS[1], 20, 30));
    assert_eq!(disk.list_directory(Path::new("/history")).unwrap().len(), 2);

    let options = HistoryOptions { archive_directory: Some(archive.into()), ..Default::default() };
    let result = History::open(&environment, archive, options, BatchId(0), 0);
    assert!(matches!(result, Err(StorageError::InvalidArgument(_))));
}

/// Archives batches 1 to 6 of `history`, then loses the data directory and installs a snapshot of
/// batch 8. Returns the batches that it has to fetch from `source`.
fn rebuild_beside_archive(
    environment: &Environment,
    history: History,
    source: &HistoryHandle,
) -> Result<Vec<u64>> {
    history.get_handle().sync()?;
    history.get_handle().archive_chunks(BatchId(6))?;
    drop(history);
    environment.file_system.remove_directory(Path::new("/history"))?;
    open_history(environment, 0)?.reset(BatchId(8), 80)?;
    fetch_missing_chunks(&open_history(environment, 8)?.get_handle(), source)
}

fn fetch_missing_chunks(handle: &HistoryHandle, source: &HistoryHandle) -> Result<Vec<u64>> {
    let mut fetched_batches = Vec::new();
    verify_candidates(handle, source)?;
    while let Some(batch_id) = list_missing_chunks(handle).pop() {
        copy_chunk(source, handle, batch_id)?;
        fetched_batches.push(batch_id.0);
    }
    check_streams(handle, 0, 500)?;
    Ok(fetched_batches)
}

#[tokio::test]
async fn archived_chunks_of_an_abandoned_history_are_kept_and_never_served() {
    let source = create_history(&create_environment(0).1, 8).get_handle();
    let environment = create_environment(1).1;
    let mut history = create_history(&environment, 4);
    for batch in 5..=6 {
        history.append(batch * ENTRIES_PER_BATCH, &build_events(batch)).unwrap();
        history.seal(BatchId(batch), batch * ENTRIES_PER_BATCH).unwrap();
    }
    assert_eq!(rebuild_beside_archive(&environment, history, &source).unwrap(), [8, 7, 6, 5]);
    let unverified = Chunk::list(&environment, Path::new("/archive/unverified")).unwrap();
    assert_eq!(unverified, [5, 6].map(BatchId));
}

#[tokio::test]
async fn archive_that_outlives_its_disk_is_used_again_without_a_copy() {
    let source = create_history(&create_environment(0).1, 8).get_handle();
    crash_at_every_operation(
        1,
        |environment, _, _: &mut ()| {
            let mut history = open_history(environment, 0)?;
            append_through(&mut history, 60)?;
            assert_eq!(rebuild_beside_archive(environment, history, &source)?, [8, 7]);
            Ok(())
        },
        |environment, ()| {
            let handle = open_history(environment, 8).unwrap().get_handle();
            fetch_missing_chunks(&handle, &source).unwrap();
        },
    );
}

#[tokio::test]
async fn background_write_failure_reaches_the_writer() {
    let (disk, environment) = create_environment(0);
    let mut history = open_history(&environment, 0).unwrap();
    history.seal(BatchId(1), 10).unwrap();
    disk.fail_next_sync();
    tokio::task::yield_now().await;
    assert!(matches!(append_through(&mut history, 11), Err(StorageError::Io(_))));
    assert!(history.get_handle().sync().is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_see_no_gap_while_chunks_are_written_and_archived() {
    let directory = tempfile::tempdir().unwrap();
    let mut history = open_history_in(&Environment::from_system(), directory.path(), 0).unwrap();
    let handle = history.get_handle();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| append_through(&mut history, 500).unwrap());
        while !writer.is_finished() {
            check_streams(&handle, handle.get_through_index().saturating_sub(25), 100).unwrap();
            handle.archive_chunks(handle.get_sealed_batch()).unwrap();
        }
    });
    check_streams(&handle, 0, 1000).unwrap();
}

#[tokio::test]
async fn imported_group_is_durable_and_a_crash_publishes_no_partial_chunk() {
    let source = create_history(&create_environment(0).1, 4).get_handle();
    crash_at_every_operation(
        4,
        |environment, _, is_imported: &mut bool| {
            let handle = open_history(environment, 4)?.get_handle();
            let imports = (1..=4).map(BatchId).map(|batch_id| {
                let mut import = handle.begin_import(batch_id)?;
                import.write(&source.read_chunk_bytes(batch_id, 0, usize::MAX)?)?;
                import.verify()
            });
            handle.finish_imports(imports.collect::<Result<_>>()?).map(|()| *is_imported = true)
        },
        |environment, is_imported| {
            let handle = open_history(environment, 4).unwrap().get_handle();
            assert!(!*is_imported || list_missing_chunks(&handle).is_empty());
            fetch_missing_chunks(&handle, &source).unwrap();
        },
    );
}

#[tokio::test]
async fn chunk_is_missing_while_its_file_is_absent() {
    let (disk, environment) = create_environment(0);
    let handle = create_history(&environment, 4).get_handle();
    handle.archive_chunks(BatchId(2)).unwrap();
    let paths = [("/archive", 1), ("/archive", 2), ("/history", 4)]
        .map(|(directory, batch)| Chunk::get_path(Path::new(directory), BatchId(batch)));
    paths.iter().for_each(|path| disk.rename_file(path, &path.with_extension("moved")).unwrap());
    assert!(handle.verify_chunk(BatchId(1)).unwrap_err().is_missing());
    check_files(&handle);
    assert_eq!(list_missing_chunks(&handle), [1, 2, 4].map(BatchId));
    paths.iter().for_each(|path| disk.rename_file(&path.with_extension("moved"), path).unwrap());
    check_files(&handle);
    assert_eq!(list_missing_chunks(&handle), []);
}

#[tokio::test]
async fn scrub_finds_every_flipped_bit_and_a_restart_does_not_count_the_chunk() {
    let (disk, environment) = create_environment(0);
    create_history(&environment, 2).get_handle().archive_chunks(BatchId(1)).unwrap();
    let source = create_history(&create_environment(1).1, 2).get_handle();
    let count_damaged_chunks = |environment: &Environment| {
        let handle = open_history(environment, 2).unwrap().get_handle();
        verify_candidates(&handle, &source).unwrap();
        (1..=2).flat_map(|batch| handle.scrub_chunk(BatchId(batch))).flatten().for_each(drop);
        check_files(&handle);
        list_missing_chunks(&open_history(environment, 2).unwrap().get_handle()).len()
    };
    assert_eq!(count_damaged_chunks(&environment), 0);
    flip_bits(&disk, 1, |environment, path, _| {
        assert_eq!(count_damaged_chunks(environment), usize::from(is_chunk(path)));
    });
}

#[tokio::test]
#[should_panic(expected = "known issue F356")]
async fn retained_chunk_that_fails_its_verification_is_renamed() {
    let environment = create_environment(0).1;
    drop(create_history(&environment, 3));
    let mut history = open_history(&environment, 2).unwrap();
    history.reset(BatchId(3), 3 * ENTRIES_PER_BATCH).unwrap();
    history.get_handle().verify_candidates(Tier::Local, |_| Verdict::Invalid).unwrap();
    assert_eq!(list_missing_chunks(&history.get_handle()), [BatchId(3)]);
    let names = environment.file_system.list_directory(Path::new("/history")).unwrap();
    assert!(names.iter().any(|it| it.ends_with(".rejected")), "known issue F356: {names:?}");
}
