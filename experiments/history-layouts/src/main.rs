//! Writes the events of one real chunk in each candidate layout of history, and reads them back.
//! `journal/history-layout.md` has the results.
//!
//! ```text
//! cargo run --release -- HISTORY_DIRECTORY BATCH_ID [prototypes]
//! ```

#[path = "../../../crates/kairn/src/allocator.rs"]
mod allocator;
mod prototypes;

use std::path::Path;

use kairn_platform::{Environment, Threading};
use kairn_protocol::*;
use kairn_storage::{Chunk, History, HistoryOptions};

const PAGE_BYTES: usize = 1 << 20;

/// What the calling thread has used.
#[derive(Clone, Copy)]
struct Cost {
    cpu_ns: u64,
    read_count: u64,
    read_bytes: u64,
    disk_bytes: u64,
}

fn read_counters() -> [u64; 4] {
    // The scheduler updates the thread's time when it switches.
    std::thread::sleep(std::time::Duration::from_micros(1));
    let read_words = |name| std::fs::read_to_string(format!("/proc/thread-self/{name}")).unwrap();
    let parse_word =
        |text: &str, index| text.split_whitespace().nth(index).unwrap().parse().unwrap();
    let io = read_words("io");
    [
        parse_word(&read_words("schedstat"), 0),
        parse_word(&io, 5),
        parse_word(&io, 1),
        parse_word(&io, 9),
    ]
}

fn measure_cost(operation: impl FnOnce()) -> Cost {
    let before = read_counters();
    operation();
    let after = read_counters();
    let [cpu_ns, read_count, read_bytes, disk_bytes] =
        std::array::from_fn(|it| after[it] - before[it]);
    Cost { cpu_ns, read_count, read_bytes, disk_bytes }
}

impl Cost {
    fn print_member_read(self, name: &str) {
        let [cpu_ms, read_mb, disk_mb] =
            [self.cpu_ns, self.read_bytes, self.disk_bytes].map(|it| it as f64 / 1e6);
        println!(
            "  {name}: {cpu_ms:.0} ms of CPU, {} reads of {read_mb:.1} MB, {disk_mb:.1} MB from the disk",
            self.read_count
        );
    }
}

struct Corpus {
    /// Indexed by stream id.
    streams: Vec<Vec<u8>>,
    trade_count: u64,
    /// The members with the longest and the median stream.
    readers: [(&'static str, StreamId); 2],
}

impl Corpus {
    fn load(chunk: &Chunk) -> Self {
        let ids: Vec<_> = (0..=chunk.list_streams().last().unwrap().0).map(StreamId).collect();
        let streams: Vec<_> =
            ids.iter().map(|id| chunk.read(*id, 0, usize::MAX).unwrap().frames).collect();
        let frames = streams.iter().flat_map(|frames| decode_sequence::<EventFrame>(frames));
        let trade_count =
            frames.filter(|frame| frame.as_ref().unwrap().event[0] == 0).count() as u64;
        let mut members = ids[1..].to_vec();
        members.sort_by_key(|id| streams[id.to_index()].len());
        let readers =
            [("dealer", members[members.len() - 1]), ("median member", members[members.len() / 2])];
        Self { streams, trade_count, readers }
    }

    fn visit_entries(&self, mut visit: impl FnMut(LogIndex, &EventBuffer)) {
        let iter_frames =
            |frames| decode_sequence::<EventFrame>(frames).map(Result::unwrap).peekable();
        let mut cursors: Vec<_> = self.streams.iter().map(|frames| iter_frames(frames)).collect();
        let (mut events, mut ordered) = (EventBuffer::with_implicit_trades(), Vec::new());
        while let Some(log_index) =
            cursors.iter_mut().filter_map(|it| Some(it.peek()?.log_index)).min()
        {
            events.clear();
            for (stream, cursor) in (0..).map(StreamId).zip(&mut cursors) {
                let mut index_in_entry = 0u32;
                while let Some(frame) = cursor.next_if(|frame| frame.log_index == log_index) {
                    match frame.event {
                        // `TradeReceived` and `CommandRecorded`.
                        [0, ..] => continue,
                        [1, record @ ..] => index_in_entry = decode_next(&mut &*record).unwrap(),
                        _ => {}
                    }
                    ordered.push((index_in_entry, stream, frame.event));
                }
            }
            ordered.sort_by_key(|(index_in_entry, ..)| *index_in_entry);
            ordered.drain(..).for_each(|(_, stream, event)| events.push_encoded(stream, event));
            visit(log_index, &events);
        }
    }
}

fn measure_format(corpus: &Corpus, environment: &Environment, version: u32) {
    let directory = tempfile::tempdir().unwrap();
    // Without a cache, the appending thread does the worker's writes.
    let options = HistoryOptions { cache_bytes: 0, ..HistoryOptions::default() };
    let mut history = History::open(environment, directory.path(), options, BatchId(0), 0).unwrap();
    let handle = history.get_handle();
    if version == 2 {
        handle.enable_format_2();
    }
    let overhead = measure_cost(|| corpus.visit_entries(|_, _| {}));
    let write = measure_cost(|| {
        corpus.visit_entries(|log_index, events| history.append(log_index, events).unwrap());
        history.seal(BatchId(1), handle.get_through_index()).unwrap();
        handle.sync().unwrap();
    });
    let chunk = handle.open_chunk(BatchId(1)).unwrap();
    let check_stream = |stream: StreamId, max_bytes| {
        let (mut expected, mut cursor) = (&corpus.streams[stream.to_index()][..], 0);
        while cursor < chunk.get_through_index() {
            let page = chunk.read(stream, cursor, max_bytes).unwrap();
            expected = expected.strip_prefix(&page.frames[..]).expect("the stream has its bytes");
            cursor = page.through_index;
        }
        assert!(expected.is_empty());
    };
    let audit =
        measure_cost(|| chunk.list_streams().into_iter().for_each(|it| check_stream(it, 16 << 20)));
    let rebuild = measure_cost(|| {
        let mut import = handle.begin_import(BatchId(1)).unwrap();
        for offset in (0..chunk.get_length()).step_by(2 << 20) {
            import.write(&chunk.read_bytes(offset, 2 << 20).unwrap()).unwrap();
        }
        import.verify().unwrap().get_chunk().hash_file().unwrap();
    });
    let [write_ns, audit_ns, rebuild_ns] =
        [write.cpu_ns - overhead.cpu_ns, audit.cpu_ns, rebuild.cpu_ns]
            .map(|it| it / corpus.trade_count);
    let bytes = chunk.get_length() as f64 / corpus.trade_count as f64;
    println!(
        "format {version}: {bytes:.1} bytes; write {write_ns} ns, all streams {audit_ns} ns, copy {rebuild_ns} ns"
    );
    let file =
        environment.file_system.open_file(&Chunk::get_path(directory.path(), BatchId(1))).unwrap();
    for (name, stream) in corpus.readers {
        file.evict_prefix(chunk.get_length());
        measure_cost(|| check_stream(stream, PAGE_BYTES)).print_member_read(name);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let mut environment = Environment::from_system();
    environment.threading = Threading::Inline;
    let batch_id = BatchId(arguments[1].parse().expect("BATCH_ID is a number"));
    let corpus =
        Corpus::load(&Chunk::open(&environment, Path::new(&arguments[0]), batch_id).unwrap());
    println!("{} trades; bytes and ns are per trade", corpus.trade_count);
    if arguments.len() > 2 {
        return prototypes::measure_prototypes(&corpus, &environment);
    }
    [1, 2].into_iter().for_each(|version| measure_format(&corpus, &environment, version));
}
