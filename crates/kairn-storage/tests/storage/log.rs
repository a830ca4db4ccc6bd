use std::{
    collections::BTreeSet,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use kairn_platform::{Environment, FileSystem};
use kairn_protocol::*;
use kairn_storage::{Log, LogOptions, Result, StorageError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{crash_at_every_operation, create_environment, damage_files, flip_bits};

const OPTIONS: LogOptions =
    LogOptions { segment_bytes: 2000, max_spare_segments: 2, ..LogOptions::SMALL };
/// With these options an append of up to 32 bytes is padded to 256. `OPTIONS` pads no test record.
const PADDING_OPTIONS: LogOptions = LogOptions { segment_bytes: 4096, ..OPTIONS };

pub fn open_log(environment: &Environment) -> Result<Log> {
    open_log_with(environment, OPTIONS)
}

fn open_log_with(environment: &Environment, options: LogOptions) -> Result<Log> {
    Log::open(environment, Path::new("/log"), options)
}

fn build_record(index: u64) -> Vec<u8> {
    index.to_le_bytes().repeat(25)
}

pub fn append_synced(log: &Log, record_count: u64) {
    for index in (log.get_range().end..).take(record_count as usize) {
        log.append(index, &[build_record(index)]).unwrap();
        log.sync().unwrap();
    }
}

pub fn read_all(log: &Log) -> Result<Vec<Vec<u8>>> {
    Ok(log.read(log.get_range(), usize::MAX)?.into_iter().map(Vec::from).collect())
}

#[derive(Clone, Default)]
struct Contents {
    first_index: u64,
    records: Vec<Vec<u8>>,
    durable_count: usize,
}

/// The log's contents before and after the operation that is in progress.
#[derive(Default)]
struct Model([Contents; 2]);

/// Successive operations take their record length from the cycle of `record_lengths`.
fn run_random_operations(
    environment: &Environment,
    options: LogOptions,
    record_lengths: &[usize],
    seed: u64,
    model: &mut Model,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut log = open_log_with(environment, options)?;
    for &record_length in record_lengths.iter().cycle().take(50) {
        let [before, after] = &mut model.0;
        let range = log.get_range();
        let count = rng.random_range(0..=after.records.len());
        match rng.random_range(0..16) {
            0 | 1 => {
                before.durable_count = before.durable_count.min(count);
                after.durable_count = before.durable_count;
                after.records.truncate(count);
                log.truncate_suffix(range.start + count as u64)?;
            }
            2 | 3 => {
                after.first_index += count as u64;
                after.durable_count = after.durable_count.saturating_sub(count);
                after.records.drain(..count);
                log.purge_prefix(after.first_index)?;
            }
            4 => {
                *after = Contents { first_index: rng.random_range(0..50), ..Contents::default() };
                log.reset(after.first_index)?;
            }
            5 => {
                log = open_log_with(environment, options)?;
                after.durable_count = after.records.len();
            }
            6..10 => {
                assert_eq!(log.sync()?, range.end);
                after.durable_count = after.records.len();
            }
            _ => {
                // Few distinct records, so that stale bytes often line up with new ones.
                let records = [(); 2].map(|()| vec![rng.random_range(0..2); record_length]);
                after.records.extend(records.clone());
                log.append(range.end, &records)?;
            }
        }
        assert_eq!(read_all(&log)?, after.records);
        *before = after.clone();
    }
    Ok(())
}

fn check_crash_recovery(options: LogOptions, record_lengths: &[usize]) {
    let workload = |environment: &_, seed, model: &mut _| {
        run_random_operations(environment, options, record_lengths, seed, model)
    };
    crash_at_every_operation(40, workload, |environment, model| {
        let log = open_log_with(environment, options).unwrap();
        let (first_index, records) = (log.get_range().start, read_all(&log).unwrap());
        assert!(model.0.iter().any(|expected| expected.first_index == first_index
            && expected.records.starts_with(&records)
            && records.len() >= expected.durable_count));
        let recovered = Contents { first_index, durable_count: records.len(), records };
        model.0 = [recovered.clone(), recovered];
    });
}

#[test]
fn crash_keeps_synced_records_and_restores_no_removed_record() {
    check_crash_recovery(OPTIONS, &[400]);
}

#[test]
fn crash_of_a_padded_log_keeps_synced_records_and_restores_no_removed_record() {
    check_crash_recovery(PADDING_OPTIONS, &[4, 1000, 0, 4]);
}

#[test]
fn only_the_trailing_zeros_of_a_segment_are_padding() {
    let lengths = ["/log/000000000001.segment", "/log/start"]
        .map(|path| kairn_storage::compute_unpadded_length(Path::new(path), &[7, 0, 7, 0, 0]));
    assert_eq!(lengths, [3, 5]);
}

#[test]
fn damage_to_a_padded_log_is_corruption_or_loses_no_record() {
    let (disk, environment) = create_environment(0);
    let log = open_log_with(&environment, PADDING_OPTIONS).unwrap();
    // These fill one segment and start a second. A record that ends in zeros resembles the padding.
    let expected: Vec<_> = (0..87u64).map(|index| index.to_le_bytes().to_vec()).collect();
    for (index, record) in (0..).zip(&expected) {
        log.append(index, &[record]).unwrap();
        log.sync().unwrap();
    }
    let tail = disk.read_file(Path::new("/log/000000000001.segment")).unwrap().unwrap();
    assert!(tail.ends_with(&[0; 32]), "the last segment has no padding");
    flip_bits(&disk, 1, |environment, _, _| match open_log_with(environment, PADDING_OPTIONS) {
        Ok(log) => assert_eq!(read_all(&log).unwrap(), expected),
        Err(error) => assert!(error.is_corrupt(), "{error}"),
    });
}

#[test]
fn disk_without_space_for_the_padding_stops_writes_and_keeps_synced_records() {
    let (disk, environment) = create_environment(0);
    let log = open_log_with(&environment, LogOptions::SMALL).unwrap();
    // The first 64 KiB of padding fit, and the second do not.
    disk.set_capacity(100 << 10);
    let append = |index| log.append(index, &[build_record(index)]).and_then(|()| log.sync());
    let synced_count = (0..).take_while(|index| append(*index).is_ok()).count() as u64;
    disk.set_capacity(1 << 20);
    assert!(synced_count > 0 && append(synced_count).is_err());

    let environment = Environment::in_memory(&disk.cut_power(), 1);
    let log = open_log_with(&environment, LogOptions::SMALL).unwrap();
    append_synced(&log, 1);
    assert!(read_all(&log).unwrap().into_iter().eq((0..=synced_count).map(build_record)));
}

#[test]
fn small_appends_rarely_extend_the_file_and_survive_a_crash() {
    let open = |environment: &_| open_log_with(environment, LogOptions::SMALL);
    let append = |environment: &Environment, _, durable_count: &mut u64| {
        let log = open(environment)?;
        let mut lengths = BTreeSet::new();
        for index in (log.get_range().end..).take(20) {
            log.append(index, &[build_record(index)])?;
            *durable_count = log.sync()?;
            let segment = environment.file_system.open_file(Path::new("/log/000000000000.segment"));
            lengths.insert(segment?.get_length()?);
        }
        assert_eq!(lengths.len(), 1);
        Ok(())
    };
    crash_at_every_operation(3, append, |environment, durable_count| {
        let records = read_all(&open(environment).unwrap()).unwrap();
        assert!(records.len() as u64 >= *durable_count);
        assert!((0..).zip(records).all(|(index, record)| record == build_record(index)));
    });
}

#[test]
fn damage_to_a_synced_record_is_corruption_and_never_a_torn_tail() {
    let (disk, environment) = create_environment(0);
    let log = open_log(&environment).unwrap();
    append_synced(&log, 22);
    log.purge_prefix(1).unwrap();
    let expected = read_all(&log).unwrap();
    flip_bits(&disk, 1, |environment, _, _| match open_log(environment) {
        Ok(log) => assert_eq!(read_all(&log).unwrap(), expected),
        Err(error) => assert!(error.is_corrupt(), "{error}"),
    });
    disk.flip_bit(Path::new("/log/000000000001.segment"), 800).unwrap();
    assert!(read_all(&log).unwrap_err().is_corrupt());
}

#[test]
fn damage_below_the_first_needed_record_loses_no_later_record() {
    let (disk, environment) = create_environment(0);
    let log = open_log(&environment).unwrap();
    // Groups of four make the last unneeded record share its sync with needed ones.
    for first_index in (0..24).step_by(4) {
        log.append(first_index, &[0, 1, 2, 3].map(|it| build_record(first_index + it))).unwrap();
        log.sync().unwrap();
    }
    let last_path = Path::new("/log/000000000001.segment");
    let find_record = |index| {
        let (contents, record) = (disk.read_file(last_path).unwrap().unwrap(), build_record(index));
        contents.windows(record.len()).position(|bytes| bytes == record).unwrap() as u64
    };
    // The last segment's header is needed, and so are the lengths in the group of record 18.
    let is_unneeded = |path: &Path, offset| {
        path != last_path
            || (find_record(12) - 12..find_record(16) - 12).contains(&offset)
            || (find_record(17)..find_record(18) - 12).contains(&offset)
    };
    flip_bits(&disk, 1, |environment, path, offset| {
        for _ in 0..2 {
            match Log::open_from(environment, Path::new("/log"), OPTIONS, 18) {
                Ok(log) => {
                    assert!(log.get_range().start <= 18 && log.get_range().end == 24);
                    assert!(
                        read_all(&log).unwrap().into_iter().eq(log.get_range().map(build_record))
                    );
                }
                Err(error) => assert!(error.is_corrupt() && !is_unneeded(path, offset), "{error}"),
            }
        }
    });
}

#[test]
fn damaged_files_never_yield_a_wrong_record() {
    let (disk, environment) = create_environment(0);
    append_synced(&open_log(&environment).unwrap(), 30);
    damage_files(&disk, 1000, |environment| match open_log(environment) {
        Ok(log) => {
            assert!(read_all(&log).unwrap().into_iter().eq(log.get_range().map(build_record)))
        }
        Err(error) => assert!(error.is_corrupt(), "{error}"),
    });
}

#[test]
fn failed_sync_stops_writes_and_reopening_makes_the_tail_durable() {
    for seed in 0..20 {
        let (disk, environment) = create_environment(seed);
        let log = open_log(&environment).unwrap();
        append_synced(&log, 2);
        log.append(2, &[build_record(2)]).unwrap();
        disk.fail_next_sync();
        assert!(log.sync().is_err());
        assert!(log.sync().is_err());
        assert!(log.append(3, &[b"record"]).is_err());

        let restarted = Environment::in_memory(&disk.kill_process(), seed);
        append_synced(&open_log(&restarted).unwrap(), 1);
        let log = open_log(&Environment::in_memory(&disk.cut_power(), seed)).unwrap();
        assert_eq!(log.get_range(), 0..4);
    }
}

#[test]
fn reads_are_clipped_and_bad_indexes_are_refused() {
    let log = open_log(&create_environment(0).1).unwrap();
    append_synced(&log, 30);
    log.purge_prefix(3).unwrap();
    assert_eq!(log.read(3..30, 0).unwrap().len(), 1);
    assert_eq!(log.read(3..30, 3000).unwrap().len(), 15);
    assert_eq!(log.read(28..99, usize::MAX).unwrap().len(), 2);
    assert!(log.read(30..99, usize::MAX).unwrap().is_empty());
    assert!(log.read(2..5, usize::MAX).unwrap_err().is_missing());
    assert!(matches!(log.append(31, &[b"gap"]), Err(StorageError::InvalidArgument(_))));
    log.purge_prefix(40).unwrap();
    assert_eq!(log.get_range(), 40..40);
}

#[test]
fn purged_segments_are_recycled() {
    let (disk, environment) = create_environment(0);
    let log = open_log(&environment).unwrap();
    disk.set_capacity(5 * OPTIONS.segment_bytes);
    for _ in 0..50 {
        append_synced(&log, 10);
        log.purge_prefix(log.get_range().end).unwrap();
    }
    assert!(disk.list_directory(Path::new("/log")).unwrap().len() <= 4);
}

#[test]
fn reads_and_syncs_run_concurrently_with_appends_and_removals() {
    let directory = tempfile::tempdir().unwrap();
    let log = Log::open(&Environment::from_system(), directory.path(), OPTIONS).unwrap();
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let range = log.get_range();
                match log.read(range.clone(), usize::MAX) {
                    Ok(records) => {
                        assert!(
                            range.zip(records).all(|(index, read)| read == build_record(index))
                        );
                    }
                    Err(error) => assert!(error.is_missing(), "{error}"),
                }
                log.sync().unwrap();
            }
        });
        for _ in 0..20 {
            append_synced(&log, 20);
            log.truncate_suffix(log.get_range().end - 5).unwrap();
            log.purge_prefix(log.get_range().end - 5).unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn purges_on_another_thread_lose_no_later_record() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Log::open(&Environment::from_system(), directory.path(), OPTIONS).unwrap();
    let (log, (sender, purge_indexes)) = (open(), std::sync::mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(|| purge_indexes.into_iter().for_each(|it| log.purge_prefix(it).unwrap()));
        for index in (0..40).map(|step| 7 * step) {
            append_synced(&log, 7);
            sender.send(index).unwrap();
        }
        drop(sender);
    });
    drop(log);
    assert!(read_all(&open()).unwrap().into_iter().eq((273..280).map(build_record)));
}

#[test]
fn each_purge_removes_a_bounded_number_of_surplus_segments() {
    let (disk, environment) = create_environment(0);
    let options = LogOptions { segment_bytes: 1, max_spare_segments: 2, max_removed_segments: 3 };
    let log = Log::open(&environment, Path::new("/log"), options).unwrap();
    (0..13).for_each(|index| log.append(index, &[b"record"]).unwrap());
    let file_counts = [10, 11, 12, 13].map(|index| {
        log.purge_prefix(index).unwrap();
        disk.list_files().iter().filter(|path| !path.ends_with("start")).count()
    });
    assert_eq!(file_counts, [10, 7, 4, 3]);
}

/// Returns an entry with one group of 1,200 trades.
fn build_trade_record(sequence: u64) -> Vec<u8> {
    // Ids with a common prefix would make the record too short to be packed.
    let generate_id = |row: u64| format!("{:016X}", (row * sequence).wrapping_mul(u64::MAX / 977));
    let trade_ids: Vec<_> = (0..1200).map(generate_id).collect();
    let (side, counterparty, instrument) = (Side::Buy, MemberId(1), AssetId(9));
    let terms = TradeTerms { side, counterparty, instrument, quantity: 500, amount: sequence };
    let group = TradeGroup::pack(TradeDate(1), trade_ids.iter().map(|it| (it.as_bytes(), terms)));
    let payload = SignedCommand::encode_trade_payload(group, true);
    let (signer, signature) = (Principal::Member(MemberId(0)), Signature([7; 64]));
    encode(&Entry::Commands(vec![SignedCommand { signer, sequence, payload, signature }]))
}

#[test]
fn format_2_packs_trades_from_the_next_segment_on_and_survives_a_crash_at_any_step() {
    let records: Vec<_> = (1..=6).map(build_trade_record).collect();
    let options = LogOptions { segment_bytes: records[0].len() as u64 * 3 / 2, ..OPTIONS };
    let append_records = |environment: &Environment, durable_count: &mut u64| {
        let log = open_log_with(environment, options)?;
        for index in log.get_range().end..records.len() as u64 {
            log.append(index, &records[index as usize..][..1])?;
            *durable_count = log.sync()?;
            log.enable_packing(|record| Some(record));
        }
        Ok(())
    };
    crash_at_every_operation(
        2,
        |environment, _, durable_count| append_records(environment, durable_count),
        |environment, durable_count| {
            let stored = read_all(&open_log_with(environment, options).unwrap()).unwrap();
            assert!(stored.len() as u64 >= *durable_count && records.starts_with(&stored));
            append_records(environment, durable_count).unwrap();
        },
    );

    let (disk, environment) = create_environment(0);
    append_records(&environment, &mut 0).unwrap();
    assert!(read_all(&open_log_with(&environment, options).unwrap()).unwrap() == records);
    let names = disk.list_directory(Path::new("/log")).unwrap();
    let read_segment = |name| disk.read_file(&Path::new("/log").join(name)).unwrap().unwrap();
    let segments: Vec<_> = names.iter().map(read_segment).collect();
    // The version follows the magic. The first segment keeps format 1, and its plain records.
    assert_eq!((segments[0][8], segments[1][8]), (1, 2));
    assert!(segments[0].len() > records[0].len() + records[1].len());
    let packed_bytes: usize = segments[1..].iter().map(Vec::len).sum();
    assert!(packed_bytes < records[2..].concat().len() * 3 / 4, "{packed_bytes} bytes");
}
