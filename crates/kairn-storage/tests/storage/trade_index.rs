use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    path::Path,
};

use kairn_platform::Environment;
use kairn_protocol::{IndexChecksum, MemberId, TradeDate, TradeKey, TradeNumber, TradeRecord};
use kairn_storage::{
    IndexCheckpoint, Result, Snapshot, SnapshotStore, StoredFile, TradeIndex, TradeIndexOptions,
};

use crate::{
    faults::{crash_at_every_operation, create_environment, damage_files, flip_bits},
    snapshot::{build_snapshot, open_store, run_download},
};

const SMALL_RUNS: TradeIndexOptions =
    TradeIndexOptions { run_bits: 6, max_small_runs: usize::MAX, min_loaded_keys: u64::MAX };

/// The keys differ in few bits, like keys that a member has searched for, and each is used on both
/// dates.
pub fn build_trade(number: u64) -> (TradeDate, TradeKey, TradeRecord) {
    let key = TradeKey(u128::from(number / 200 * 100 + number % 100) << 70);
    let (buyer, seller) = (MemberId(number as u16), MemberId(7));
    let record = TradeRecord { number: TradeNumber(number), terms_hash: !number, buyer, seller };
    (TradeDate((number / 100 % 2) as u16), key, record)
}

pub fn insert_trades(index: &mut TradeIndex, numbers: Range<u64>) -> Result<()> {
    index.insert(&numbers.map(build_trade).collect::<Vec<_>>())
}

/// Checks that exactly the trades below `trade_count` are present among `numbers`.
fn check_lookups(index: &TradeIndex, numbers: Range<u64>, trade_count: u64) -> Result<()> {
    let trades: Vec<_> = numbers.map(build_trade).collect();
    let keys: Vec<_> = trades.iter().map(|(date, key, _)| (*date, *key)).collect();
    let records = index.lookup(&keys)?;
    assert_eq!(records.len(), trades.len());
    for ((_, _, record), actual) in trades.into_iter().zip(records) {
        assert_eq!(actual, (record.number.0 < trade_count).then_some(record));
    }
    Ok(())
}

fn check_contents(index: &TradeIndex, trade_count: u64) -> Result<()> {
    check_lookups(index, 0..2 * trade_count + 10, trade_count)?;
    let mut expected = BTreeMap::<_, IndexChecksum>::new();
    for (date, key, record) in (0..trade_count).map(build_trade) {
        expected.entry(date).or_default().add_record(key, &record);
    }
    assert_eq!(index.compute_checksums()?, expected);
    Ok(())
}

pub fn publish_checkpoint(
    store: &SnapshotStore,
    checkpoint: IndexCheckpoint,
    trade_count: u64,
) -> Result<bool> {
    let shared_files = checkpoint.persist()?;
    store.publish(Snapshot { shared_files, ..build_snapshot(store, trade_count)? })
}

/// Opens the published checkpoint, and returns it with the number of its trades.
pub fn open_latest(environment: &Environment) -> Result<(SnapshotStore, TradeIndex, u64)> {
    let store = open_store(environment)?;
    let latest = store.get_latest().map(|snapshot| (snapshot.index, snapshot.shared_files));
    let (trade_count, files) = latest.unwrap_or_default();
    let index = TradeIndex::open(environment, &store, SMALL_RUNS, &files)?;
    Ok((store, index, trade_count))
}

#[tokio::test]
async fn lookups_are_exact_across_memtables_runs_and_locators() {
    for (run_bits, trade_count) in [(6, 70_000), (7, 140_000), (9, 100_000), (17, 400_000)] {
        let environment = create_environment(0).1;
        let store = open_store(&environment).unwrap();
        let options = TradeIndexOptions { run_bits, ..SMALL_RUNS };
        let mut index = TradeIndex::open(&environment, &store, options, &[]).unwrap();
        for start in (0..trade_count).step_by(1000) {
            insert_trades(&mut index, start..start + 1000).unwrap();
            check_lookups(&index, start..start + 2000, start + 1000).unwrap();
            tokio::task::yield_now().await;
        }
        check_contents(&index, trade_count).unwrap();
        publish_checkpoint(&store, index.checkpoint(), trade_count).unwrap();
        check_contents(&open_latest(&environment).unwrap().1, trade_count).unwrap();
    }
}

/// Opens the published checkpoint, and loads only date 1.
fn open_with_deferred_date(environment: &Environment) -> Result<(SnapshotStore, TradeIndex)> {
    let store = open_store(environment)?;
    let files = store.get_latest().expect("a checkpoint is published").shared_files;
    let options = TradeIndexOptions { min_loaded_keys: 1, ..SMALL_RUNS };
    let index = TradeIndex::open(environment, &store, options, &files)?;
    assert_eq!(index.get_reader().count_unloaded_dates(), 1);
    Ok((store, index))
}

#[tokio::test]
async fn date_that_an_open_defers_is_exact_whatever_uses_it_first() {
    for first_use in 0..5 {
        let environment = create_environment(0).1;
        let (store, mut index, _) = open_latest(&environment).unwrap();
        insert_trades(&mut index, 0..1000).unwrap();
        publish_checkpoint(&store, index.checkpoint(), 1000).unwrap();
        let (store, mut index) = open_with_deferred_date(&environment).unwrap();
        let trade_count = [1000, 1000, 1000, 1001, 1400][first_use];
        match first_use {
            0 => check_lookups(&index, 0..2000, 1000).unwrap(),
            1 => drop(index.compute_checksums().unwrap()),
            2 => {
                while index.get_reader().count_unloaded_dates() > 0 {
                    tokio::task::yield_now().await;
                }
            }
            _ => {
                insert_trades(&mut index, 1000..trade_count).unwrap();
                publish_checkpoint(&store, index.checkpoint(), trade_count).unwrap();
                // Only a new run needs the earlier ones.
                let unloaded_count = index.get_reader().count_unloaded_dates();
                assert_eq!(unloaded_count, usize::from(trade_count == 1001));
            }
        }
        check_contents(&index, trade_count).unwrap();
        check_contents(&open_latest(&environment).unwrap().1, trade_count).unwrap();
    }
}

#[tokio::test]
async fn damage_to_a_deferred_date_is_corruption_and_never_an_absent_key() {
    let (disk, environment) = create_environment(0);
    let (store, mut index, _) = open_latest(&environment).unwrap();
    insert_trades(&mut index, 0..300).unwrap();
    publish_checkpoint(&store, index.checkpoint(), 300).unwrap();
    flip_bits(&disk, 7, |environment, _, _| match open_with_deferred_date(environment) {
        // The second lookup follows the first one's failed load.
        Ok((_, index)) => (0..2).for_each(|_| {
            assert!(check_lookups(&index, 0..400, 300).err().is_none_or(|it| it.is_corrupt()))
        }),
        Err(error) => assert!(error.is_corrupt(), "{error}"),
    });
}

#[tokio::test]
async fn several_threads_load_the_same_index() {
    let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::from_system());
    let store = SnapshotStore::open(&environment, directory.path()).unwrap();
    let options = TradeIndexOptions { run_bits: 10, ..SMALL_RUNS };
    let mut index = TradeIndex::open(&environment, &store, options, &[]).unwrap();
    insert_trades(&mut index, 0..140_000).unwrap();
    let files = index.checkpoint().persist().unwrap();
    let options = TradeIndexOptions { min_loaded_keys: 1, ..options };
    check_contents(&TradeIndex::open(&environment, &store, options, &files).unwrap(), 140_000)
        .unwrap();
}

#[tokio::test]
async fn lookup_that_started_earlier_sees_later_runs_dropped_dates_and_a_replaced_index() {
    let (_store, mut index, _) = open_latest(&create_environment(0).1).unwrap();
    let keys: Vec<_> = (0..3000).map(build_trade).map(|(date, key, _)| (date, key)).collect();
    let check_lookup = |index: &TradeIndex, partial| {
        let expected = index.lookup(&keys).unwrap();
        assert!(index.finish_lookup(&keys, partial).unwrap() == expected);
    };
    for (start, end) in [(0, 300), (300, 301), (301, 2000), (2000, 2000)] {
        let partial = index.get_reader().start_lookup(&keys).unwrap();
        insert_trades(&mut index, start..end).unwrap();
        index.checkpoint().persist().unwrap();
        check_lookup(&index, partial);
    }
    let start_lookup = || index.get_reader().start_lookup(&keys).unwrap();
    let (for_other, for_dropped) = (start_lookup(), start_lookup());
    let (_store, mut other, _) = open_latest(&create_environment(1).1).unwrap();
    insert_trades(&mut other, 1500..3000).unwrap();
    other.checkpoint().persist().unwrap();
    check_lookup(&other, for_other);
    index.drop_dates_before(TradeDate(1));
    check_lookup(&index, for_dropped);
}

#[tokio::test]
async fn checkpoint_holds_exactly_the_earlier_trades_whenever_it_is_persisted() {
    let environment = create_environment(0).1;
    let (store, mut index, _) = open_latest(&environment).unwrap();
    let mut checkpoints = Vec::new();
    for trade_count in 1..=300 {
        insert_trades(&mut index, trade_count - 1..trade_count).unwrap();
        assert!(index.checkpoint().persist().unwrap().len() <= trade_count as usize / 64 + 8);
        checkpoints.push((trade_count, index.checkpoint()));
    }
    checkpoints.sort_by_key(|(trade_count, _)| (trade_count % 3 == 0, trade_count * 37 % 101));
    for (trade_count, checkpoint) in checkpoints {
        let files = checkpoint.persist().unwrap();
        store.remove_unused_files().unwrap();
        let reopened = TradeIndex::open(&environment, &store, SMALL_RUNS, &files).unwrap();
        check_contents(&reopened, trade_count).unwrap();
    }
}

#[tokio::test]
async fn crash_keeps_the_published_checkpoint_and_replay_restores_the_rest() {
    crash_at_every_operation(
        4,
        |environment, _, published_count: &mut u64| {
            let (store, mut index, _) = open_latest(environment)?;
            for trade_count in [30, 40, 350, 400] {
                insert_trades(&mut index, *published_count..trade_count)?;
                publish_checkpoint(&store, index.checkpoint(), trade_count)?;
                *published_count = trade_count;
            }
            Ok(())
        },
        |environment, published_count| {
            let (store, mut index, trade_count) = open_latest(environment).unwrap();
            assert!(trade_count >= *published_count);
            check_contents(&index, trade_count).unwrap();
            *published_count = trade_count + 170;
            insert_trades(&mut index, trade_count..*published_count).unwrap();
            publish_checkpoint(&store, index.checkpoint(), *published_count).unwrap();
        },
    );
}

#[tokio::test]
async fn date_of_format_1_is_read_and_then_rewritten_with_a_crash_at_any_step() {
    // Release 0.6.0's writer of format 1 stored the first 240 trades, in three runs and two deltas.
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/index-format-1");
    let source = SnapshotStore::open(&Environment::from_system(), &fixture).unwrap();
    crash_at_every_operation(
        2,
        |environment, _, published_count: &mut u64| {
            let store = open_store(environment)?;
            let mut download = store.begin_download(source.get_latest().unwrap().to_manifest())?;
            run_download(&source, &mut download)?;
            store.publish(download.finish()?)?;
            *published_count = 240;
            let (store, mut index, _) = open_latest(environment)?;
            check_contents(&index, 240)?;
            for trade_count in [290, 400] {
                insert_trades(&mut index, *published_count..trade_count)?;
                publish_checkpoint(&store, index.checkpoint(), trade_count)?;
                *published_count = trade_count;
            }
            Ok(())
        },
        |environment, published_count| {
            let (_store, mut index, trade_count) = open_latest(environment).unwrap();
            assert!(trade_count >= *published_count);
            insert_trades(&mut index, trade_count..700).unwrap();
            index.checkpoint().persist().unwrap();
            check_contents(&index, 700).unwrap();
        },
    );
}

#[tokio::test]
async fn crash_during_the_rewrite_of_small_runs_keeps_the_published_checkpoint() {
    // First the number of runs causes the rewrite, and then a larger setting.
    for (run_bits, max_small_runs) in [(6, 2), (7, usize::MAX)] {
        let reopen_index = |environment: &Environment| {
            let store = open_store(environment)?;
            let latest = store.get_latest().map(|snapshot| (snapshot.index, snapshot.shared_files));
            let (trade_count, files) = latest.unwrap_or_default();
            let options = TradeIndexOptions { run_bits, max_small_runs, ..SMALL_RUNS };
            let index = TradeIndex::open(environment, &store, options, &files)?;
            Result::Ok((store, index, trade_count))
        };
        crash_at_every_operation(
            4,
            |environment, _, published_count: &mut u64| {
                let (store, mut index, _) = open_latest(environment)?;
                insert_trades(&mut index, 0..400)?;
                publish_checkpoint(&store, index.checkpoint(), 400)?;
                *published_count = 400;
                let small_runs = store.get_latest().unwrap().shared_files;
                let small_runs = Vec::from_iter(small_runs.iter().map(|file| file.get_info()));
                drop((store, index));
                let (store, mut index, _) = reopen_index(environment)?;
                insert_trades(&mut index, 400..600)?;
                publish_checkpoint(&store, index.checkpoint(), 600)?;
                *published_count = 600;
                let files = store.get_latest().unwrap().shared_files;
                assert!(files.iter().all(|file| !small_runs.contains(&file.get_info())));
                store.remove_unused_files().map(drop)
            },
            |environment, published_count| {
                let (store, mut index, trade_count) = reopen_index(environment).unwrap();
                assert!(trade_count >= *published_count);
                check_contents(&index, trade_count).unwrap();
                *published_count = trade_count + 170;
                insert_trades(&mut index, trade_count..*published_count).unwrap();
                publish_checkpoint(&store, index.checkpoint(), *published_count).unwrap();
                check_contents(&index, *published_count).unwrap();
            },
        );
    }
}

#[tokio::test]
async fn expected_match_reads_no_file_also_soon_after_a_restart() {
    let environment = create_environment(0).1;
    let (store, mut index, _) = open_latest(&environment).unwrap();
    let update = |index: &TradeIndex, interval: u64| {
        let list_expected = |range: RangeInclusive<TradeNumber>| {
            let numbers = (0..2000).step_by(interval as usize).map(TradeNumber);
            numbers.filter(|number| range.contains(number)).collect()
        };
        index.get_reader().update_retained_records(list_expected).unwrap();
    };
    let count_reads = |index: &TradeIndex, numbers: &mut dyn Iterator<Item = u64>| {
        let earlier_count = index.get_reader().count_block_reads();
        numbers.for_each(|number| check_lookups(index, number..number + 1, 2000).unwrap());
        index.get_reader().count_block_reads() - earlier_count
    };
    for start in (0..2000).step_by(50) {
        insert_trades(&mut index, start..start + 50).unwrap();
        publish_checkpoint(&store, index.checkpoint(), start + 50).unwrap();
        assert_eq!(count_reads(&index, &mut (0..start + 50).step_by(10)), 0);
        update(&index, 10);
    }
    // Each date has 15 runs, which hold 960 of its 1,000 trades.
    assert_eq!(index.get_reader().count_retained_records(), 192);
    assert_eq!(count_reads(&index, &mut (1..1800).step_by(10)), 180);
    (0..64).for_each(|_| update(&index, 20));
    assert_eq!(index.get_reader().count_retained_records(), 96);
    assert_eq!(count_reads(&index, &mut (0..2000).step_by(20)), 0);

    let (_store, index, _) = open_latest(&environment).unwrap();
    assert_eq!(count_reads(&index, &mut (0..2000).step_by(20)), 96);
    (0..30).for_each(|_| update(&index, 20));
    assert_eq!(count_reads(&index, &mut (0..2000).step_by(20)), 0);
    check_contents(&index, 2000).unwrap();
}

#[tokio::test]
async fn few_memtables_stay_in_memory_if_the_updates_stop() {
    let (_store, mut index, _) = open_latest(&create_environment(0).1).unwrap();
    insert_trades(&mut index, 0..200).unwrap();
    index.get_reader().update_retained_records(|_| Vec::new()).unwrap();
    insert_trades(&mut index, 200..5000).unwrap();
    index.checkpoint().persist().unwrap();
    assert_eq!(index.get_reader().count_retained_records(), 2 * 8 * 64);
    index.get_reader().update_retained_records(|_| Vec::new()).unwrap();
    assert_eq!(index.get_reader().count_retained_records(), 0);
}

#[tokio::test]
async fn packed_run_distinguishes_keys_that_differ_in_any_one_bit() {
    let (_store, mut index, _) = open_latest(&create_environment(0).1).unwrap();
    let build_record = |bit: u32| TradeRecord {
        number: TradeNumber(u64::MAX >> (bit / 2)),
        terms_hash: bit.into(),
        buyer: MemberId(u16::MAX),
        seller: MemberId(0),
    };
    let trades: Vec<_> =
        (0..128).map(|bit| (TradeDate(0), TradeKey(1 << bit), build_record(bit))).collect();
    index.insert(&Vec::from_iter(trades.iter().copied().step_by(2))).unwrap();
    index.checkpoint().persist().unwrap();
    for (bit, (date, key, record)) in trades.into_iter().enumerate() {
        assert_eq!(index.get_reader().get(date, key).unwrap(), (bit % 2 == 0).then_some(record));
    }
}

#[tokio::test]
async fn damaged_files_never_yield_a_wrong_answer() {
    let (disk, environment) = create_environment(0);
    let (store, mut index, _) = open_latest(&environment).unwrap();
    insert_trades(&mut index, 0..110).unwrap();
    publish_checkpoint(&store, index.checkpoint(), 110).unwrap();
    store.remove_unused_files().unwrap();
    let check_disk = |environment: &Environment| {
        let (store, index, trade_count) = open_latest(environment)?;
        if let Some(snapshot) = store.get_latest() {
            snapshot.state.read_state()?;
        }
        check_contents(&index, trade_count)
    };
    flip_bits(&disk, 1, |environment, _, _| {
        assert!(check_disk(environment).unwrap_err().is_corrupt());
    });
    damage_files(&disk, 500, |environment| {
        assert!(check_disk(environment).err().is_none_or(|error| error.is_corrupt()));
    });
}

#[tokio::test]
async fn downloaded_index_is_exact_and_an_incomplete_one_is_detected() {
    let (source, mut index, _) = open_latest(&create_environment(0).1).unwrap();
    insert_trades(&mut index, 0..300).unwrap();
    publish_checkpoint(&source, index.checkpoint(), 300).unwrap();
    let environment = create_environment(1).1;
    let store = open_store(&environment).unwrap();
    let mut download = store.begin_download(source.get_latest().unwrap().to_manifest()).unwrap();
    run_download(&source, &mut download).unwrap();
    let files = download.finish().unwrap().shared_files;
    let open = |files: &[StoredFile]| TradeIndex::open(&environment, &store, SMALL_RUNS, files);
    check_contents(&open(&files).unwrap(), 300).unwrap();
    for position in 0..files.len() {
        let incomplete = [&files[..position], &files[position + 1..]].concat();
        let checksums = open(&incomplete).and_then(|index| index.compute_checksums());
        assert_ne!(checksums.ok(), index.compute_checksums().ok());
    }
}

#[tokio::test]
async fn dropped_dates_are_forgotten_and_their_files_removed() {
    let (disk, environment) = create_environment(0);
    let (store, mut index, _) = open_latest(&environment).unwrap();
    insert_trades(&mut index, 0..101).unwrap();
    publish_checkpoint(&store, index.checkpoint(), 1).unwrap();
    index.drop_dates_before(TradeDate(1));
    tokio::task::yield_now().await;
    check_lookups(&index, 0..100, 0).unwrap();
    check_lookups(&index, 100..200, 101).unwrap();
    publish_checkpoint(&store, index.checkpoint(), 2).unwrap();
    store.remove_unused_files().unwrap();
    assert_eq!(disk.list_files().len(), 3, "the manifest, the state and one delta");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_is_missed_while_other_threads_write_runs_and_checkpoints() {
    let directory = tempfile::tempdir().unwrap();
    let environment = Environment::from_system();
    let store = SnapshotStore::open(&environment, directory.path()).unwrap();
    let options = TradeIndexOptions { run_bits: 13, ..SMALL_RUNS };
    let mut index = TradeIndex::open(&environment, &store, options, &[]).unwrap();
    std::thread::scope(|scope| {
        for start in (0..200_000u64).step_by(5000) {
            insert_trades(&mut index, start..start + 5000).unwrap();
            let (checkpoint, reader, store) = (index.checkpoint(), index.get_reader(), &store);
            scope.spawn(move || {
                publish_checkpoint(store, checkpoint, start + 5000).unwrap();
                for (date, key, record) in (0..start).step_by(97).map(build_trade) {
                    assert_eq!(reader.get(date, key).unwrap(), Some(record));
                }
            });
            check_lookups(&index, start.saturating_sub(20_000)..start + 6000, start + 5000)
                .unwrap();
        }
    });
    let files = store.get_latest().unwrap().shared_files;
    let reopened = TradeIndex::open(&environment, &store, options, &files).unwrap();
    check_contents(&reopened, 200_000).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn dates_opened_on_threads_stay_exact_after_they_release_memory() {
    let directory = tempfile::tempdir().unwrap();
    let environment = Environment::from_system();
    let store = SnapshotStore::open(&environment, directory.path()).unwrap();
    let mut index = TradeIndex::open(&environment, &store, SMALL_RUNS, &[]).unwrap();
    insert_trades(&mut index, 0..300).unwrap();
    let files = index.checkpoint().persist().unwrap();
    let mut index = TradeIndex::open(&environment, &store, SMALL_RUNS, &files).unwrap();
    check_contents(&index, 300).unwrap();

    // Two newer dates make the first two inactive.
    let newer = (0..200).map(build_trade).map(|it| (TradeDate(it.0.0 + 2), it.1, it.2));
    index.insert(&newer.collect::<Vec<_>>()).unwrap();
    index.checkpoint().persist().unwrap();
    insert_trades(&mut index, 300..600).unwrap();
    check_lookups(&index, 0..800, 600).unwrap();
}

#[tokio::test]
async fn small_runs_are_rewritten_when_they_are_many_or_the_setting_is_larger() {
    for (run_bits, max_file_count) in [(6, 128), (19, 2)] {
        let environment = create_environment(0).1;
        let (store, mut index, _) = open_latest(&environment).unwrap();
        insert_trades(&mut index, 0..1000).unwrap();
        publish_checkpoint(&store, index.checkpoint(), 1000).unwrap();
        let options = TradeIndexOptions { run_bits, ..TradeIndexOptions::default() };
        let files = store.get_latest().unwrap().shared_files;
        let mut index = TradeIndex::open(&environment, &store, options, &files).unwrap();
        let (earlier_checkpoint, keys) =
            (index.checkpoint(), [build_trade(5)].map(|it| (it.0, it.1)));
        let partial = index.get_reader().start_lookup(&keys).unwrap();
        insert_trades(&mut index, 1000..2000).unwrap();
        // There are few runs yet, so only the larger setting can have caused a rewrite.
        publish_checkpoint(&store, index.checkpoint(), 2000).unwrap();
        let file_count = store.get_latest().unwrap().shared_files.len();
        assert!(file_count <= max_file_count, "{file_count} files after one insertion");
        (2..60)
            .for_each(|step| insert_trades(&mut index, step * 1000..step * 1000 + 1000).unwrap());
        check_contents(&index, 60_000).unwrap();
        assert_eq!(index.finish_lookup(&keys, partial).unwrap(), [Some(build_trade(5).2)]);
        let files = earlier_checkpoint.persist().unwrap();
        check_contents(&TradeIndex::open(&environment, &store, options, &files).unwrap(), 1000)
            .unwrap();
        publish_checkpoint(&store, index.checkpoint(), 60_000).unwrap();
        let file_count = store.get_latest().unwrap().shared_files.len();
        assert!(file_count <= max_file_count, "{file_count} files");
        check_contents(&open_latest(&environment).unwrap().1, 60_000).unwrap();
    }
}
