//! Measures the storage components on a real disk, and checks every answer.
//!
//! ```text
//! measure_storage DIRECTORY index DATE_COUNT MILLION_KEYS_PER_DATE [KEYS_PER_SECOND]
//! measure_storage DIRECTORY log RECORD_BYTES
//! measure_storage DIRECTORY history STREAM_COUNT
//! ```

#[path = "../../kairn/src/allocator.rs"]
mod allocator;

use std::{
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, EventBuffer, MemberId, StreamId, TradeDate, TradeKey, TradeNumber, TradeRecord,
};
use kairn_storage::{
    History, HistoryOptions, Log, LogOptions, Result, SnapshotStore, TradeIndex, TradeIndexOptions,
};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_128;

const TRADES_PER_ENTRY: u64 = 2000;
/// Matches are expected for ten minutes, which is this many runs at 40,000 trades a second.
const MAX_RETAINED_RUNS: usize = 46;

#[derive(Default)]
struct Timings(Vec<Duration>);

impl Timings {
    fn measure<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
        self.0.push(start.elapsed());
        result
    }

    fn print_and_clear(&mut self, name: &str, items_per_call: u64) {
        self.0.sort();
        let count = self.0.len();
        let item_count = count as u128 * u128::from(items_per_call);
        let mean_ns = self.0.iter().sum::<Duration>().as_nanos() / item_count;
        let [p50, p99, p999, max] =
            [500, 990, 999, 1000].map(|rank| self.0[(count - 1) * rank / 1000]);
        println!(
            "{name}: {mean_ns} ns per item; per call of {items_per_call}: \
             p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}"
        );
        self.0.clear();
    }
}

fn print_memory() {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let lines =
        status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    lines.for_each(|line| println!("{line}"));
}

fn print_thread_times(item_count: u64) {
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read_text = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let cpu_ns = read_text("schedstat").split(' ').next().and_then(|it| it.parse::<u64>().ok());
        if let Some(item_ns @ 1..) = cpu_ns.map(|cpu_ns| cpu_ns / item_count) {
            println!("thread {}: {item_ns} ns of CPU per item", read_text("comm").trim());
        }
    }
}

/// Sleeps until `item_count` items are due.
fn limit_rate(start: Instant, item_count: u64, items_per_second: u64) {
    let due = Duration::from_secs_f64(item_count as f64 / items_per_second as f64);
    std::thread::sleep(due.saturating_sub(start.elapsed()));
}

fn evict_files(environment: &Environment, directory: &Path) -> Result<()> {
    for name in environment.file_system.list_directory(directory)? {
        let file = environment.file_system.open_file_read_only(&directory.join(name))?;
        file.evict_prefix(file.get_length()?);
    }
    Ok(())
}

fn measure_index(directory: &Path, date_count: u64, keys_per_date: u64, rate: u64) -> Result<()> {
    let environment = Environment::from_system();
    let store = SnapshotStore::open(&environment, directory)?;
    let mut index = TradeIndex::open(&environment, &store, TradeIndexOptions::default(), &[])?;
    let build_trade = |number: u64| {
        let (buyer, seller) = (MemberId(1), MemberId(319));
        let record = TradeRecord { number: TradeNumber(number), terms_hash: 3, buyer, seller };
        let key = TradeKey(xxh3_128(&number.to_le_bytes()));
        (TradeDate((number / keys_per_date) as u16), key, record)
    };
    let (key_count, start) = (date_count * keys_per_date, Instant::now());
    let mut timings = Timings::default();
    for first in (0..key_count).step_by(TRADES_PER_ENTRY as usize) {
        limit_rate(start, first, rate);
        let trades: Vec<_> = (first..first + TRADES_PER_ENTRY).map(build_trade).collect();
        let keys: Vec<_> = trades.iter().map(|(date, key, _)| (*date, *key)).collect();
        let records = timings.measure(|| {
            index.lookup(&keys).and_then(|records| index.insert(&trades).map(|()| records))
        })?;
        assert!(records.iter().all(Option::is_none));
        if (first + TRADES_PER_ENTRY).is_multiple_of(key_count / 4) {
            timings.print_and_clear(&format!("new keys up to {first}"), TRADES_PER_ENTRY);
        }
    }
    println!("inserted {key_count} keys in {:.1?}", start.elapsed());
    print_thread_times(key_count);
    print_memory();
    let files = timings.measure(|| index.checkpoint()).persist()?;
    timings.print_and_clear("checkpoint", 1);
    let byte_count: u64 = files.iter().map(|file| file.get_info().length).sum();
    println!("{} files, {:.1} bytes per key", files.len(), byte_count as f64 / key_count as f64);

    let mut index = Some(index);
    for page_cache in ["warm", "cold"] {
        drop(index.take());
        if page_cache == "cold" {
            evict_files(&environment, &directory.join("files"))?;
        }
        let (start, options) = (Instant::now(), TradeIndexOptions::default());
        let reader =
            index.insert(TradeIndex::open(&environment, &store, options, &files)?).get_reader();
        let open_time = start.elapsed();
        while reader.count_unloaded_dates() > 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        println!("{page_cache} open: {open_time:.1?}, and {:.1?} for all dates", start.elapsed());
    }
    let index = index.expect("it was opened");
    let (date, read_count) = (build_trade(key_count - 1).0, index.get_reader().count_block_reads());
    for first in (key_count..).step_by(TRADES_PER_ENTRY as usize).take(1000) {
        let keys =
            Vec::from_iter((first..first + TRADES_PER_ENTRY).map(|it| (date, build_trade(it).1)));
        assert!(timings.measure(|| index.lookup(&keys))?.iter().all(Option::is_none));
    }
    timings.print_and_clear("absent keys, cold", TRADES_PER_ENTRY);
    println!("they read {} blocks", index.get_reader().count_block_reads() - read_count);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..100 {
        let numbers = (0..TRADES_PER_ENTRY).map(|_| rng.random_range(0..key_count));
        let trades: Vec<_> = numbers.map(build_trade).collect();
        let keys: Vec<_> = trades.iter().map(|(date, key, _)| (*date, *key)).collect();
        let records = timings.measure(|| index.lookup(&keys))?;
        assert!(trades.iter().map(|trade| Some(trade.2)).eq(records.iter().copied()));
    }
    timings.print_and_clear("duplicates", TRADES_PER_ENTRY);
    // Every tenth trade awaits its match.
    let (reader, start) = (index.get_reader(), Instant::now());
    for _ in files.iter().take(MAX_RETAINED_RUNS) {
        reader.update_retained_records(|range| {
            let numbers = range.start().0.next_multiple_of(10)..=range.end().0.min(key_count);
            numbers.step_by(10).map(TradeNumber).collect()
        })?;
    }
    println!("retained {} records in {:.1?}", reader.count_retained_records(), start.elapsed());
    let read_count = reader.count_block_reads();
    for _ in 0..100 {
        let retained_count = key_count.min(MAX_RETAINED_RUNS as u64 * 500_000);
        let range = (key_count - retained_count) / 10..key_count / 10;
        let numbers = (0..TRADES_PER_ENTRY).map(|_| 10 * rng.random_range(range.clone()));
        let keys: Vec<_> = numbers.map(build_trade).map(|(date, key, _)| (date, key)).collect();
        assert!(timings.measure(|| index.lookup(&keys))?.iter().all(Option::is_some));
    }
    timings.print_and_clear("expected matches", TRADES_PER_ENTRY);
    println!("they read {} blocks", reader.count_block_reads() - read_count);
    print_memory();
    Ok(())
}

fn measure_log(directory: &Path, record_bytes: usize) -> Result<()> {
    let options = LogOptions::default();
    let log = Log::open(&Environment::from_system(), directory, options)?;
    let mut record = vec![0; record_bytes];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut record);
    let mut timings = Timings::default();
    for name in ["new segments", "recycled segments"] {
        // After its first segment the second pass reuses the first pass's files.
        let record_count = 4 * options.segment_bytes / record_bytes as u64;
        for index in (log.get_range().end..).take(record_count as usize) {
            timings.measure(|| log.append(index, &[&record]).and_then(|()| log.sync()))?;
        }
        timings.print_and_clear(name, 1);
        assert_eq!(log.read(log.get_range(), 0)?, [&record[..]]);
        log.reset(0)?;
    }
    Ok(())
}

/// Appends 1,000,000 trades a second in batches of 2 s, and reads every stream each 100 ms.
fn measure_history(directory: &Path, stream_count: u32) -> Result<()> {
    const EVENT_BYTES: usize = 90;
    const ENTRIES_PER_BATCH: u64 = 1000;
    let (environment, options) = (Environment::from_system(), HistoryOptions::default());
    let mut history = History::open(&environment, directory, options, BatchId(0), 0)?;
    let handle = history.get_handle();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let [mut appends, mut reads] = <[Timings; 2]>::default();
    let (start, mut events, mut live_bytes) = (Instant::now(), EventBuffer::default(), 0);
    for log_index in 1..=5 * ENTRIES_PER_BATCH {
        limit_rate(start, log_index * TRADES_PER_ENTRY, 1_000_000);
        events.clear();
        for _ in 0..TRADES_PER_ENTRY {
            let mut event = [b'A'; EVENT_BYTES];
            rng.fill_bytes(&mut event[30..]);
            let stream = if rng.random_bool(0.3) { 0 } else { rng.random_range(0..stream_count) };
            events.push_encoded(StreamId(stream), &event);
        }
        appends.measure(|| history.append(log_index, &events))?;
        if log_index % ENTRIES_PER_BATCH == 0 {
            history.seal(BatchId(log_index / ENTRIES_PER_BATCH), log_index)?;
        }
        for stream in (0..stream_count).filter(|_| log_index % 50 == 0).map(StreamId) {
            live_bytes +=
                reads.measure(|| handle.read(stream, log_index - 50, usize::MAX))?.frames.len();
        }
    }
    handle.sync()?;
    println!("wrote {live_bytes} bytes of frames in {:.1?}", start.elapsed());
    appends.print_and_clear("append", TRADES_PER_ENTRY);
    reads.print_and_clear("live read", 1);
    print_memory();

    let (start, mut stored_bytes) = (Instant::now(), 0);
    for batch_id in (1..=handle.get_sealed_batch().0).map(BatchId) {
        let chunk = handle.open_chunk(batch_id)?;
        for stream in chunk.list_streams() {
            stored_bytes += chunk.read(stream, 0, usize::MAX)?.frames.len();
        }
    }
    assert_eq!(stored_bytes, live_bytes);
    println!("read them from the chunks in {:.1?}", start.elapsed());
    Ok(())
}

#[tokio::main]
async fn main() -> std::result::Result<(), Box<dyn Error>> {
    const USAGE: &str = "usage: measure_storage DIRECTORY index|log|history NUMBER...";
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, component, numbers @ ..] = &arguments[..] else { return Err(USAGE.into()) };
    let numbers = numbers.iter().map(|number| number.parse());
    let numbers = numbers.collect::<std::result::Result<Vec<u64>, _>>()?;
    let directory = tempfile::tempdir_in(parent)?;
    match (component.as_str(), &numbers[..]) {
        ("index", &[date_count, millions, ref rate @ ..]) => {
            let rate = rate.first().copied().unwrap_or(u64::MAX);
            measure_index(directory.path(), date_count, millions * 1_000_000, rate)?;
        }
        ("log", &[record_bytes]) => measure_log(directory.path(), record_bytes as usize)?,
        ("history", &[stream_count]) => measure_history(directory.path(), stream_count as u32)?,
        _ => return Err(USAGE.into()),
    }
    Ok(())
}
