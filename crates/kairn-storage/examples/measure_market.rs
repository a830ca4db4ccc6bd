//! Measures what history and the log take for one `market` trade of rules 6, and checks the streams.
//!
//! ```text
//! measure_market DIRECTORY TRADES_PER_SECOND EVENT_DELAY_MS packed|plain
//! ```
//!
//! Both parties submit each trade. The second sends a match by number if it lags by more than
//! `EVENT_DELAY_MS`, and otherwise the whole row. `plain` stores each event as the ledger emits it,
//! and packs the log as format 2 does.

#[path = "../../kairn/src/allocator.rs"]
mod allocator;

use std::{
    collections::BTreeMap,
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use kairn_platform::Environment;
use kairn_protocol::*;
use kairn_storage::{Chunk, History, HistoryOptions, Log, LogOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3Default;

const MEMBER_COUNT: usize = 320;
const TRADE_COUNT: u64 = 2_000_000;
/// Each member with a waiting row sends one group in each entry.
const ENTRY_INTERVAL_MS: u64 = 10;
const TRADE_DATE: TradeDate = TradeDate(20_000);
const ID_ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// A second submission, with the number of its trade.
type SecondRow = (Row<TradeId>, TradeNumber, MemberId);

struct Market {
    rng: ChaCha8Rng,
    event_delay_ms: u64,
    next_number: u64,
    /// By the entry in which they are due, and then by member.
    second_rows: BTreeMap<(LogIndex, usize), Vec<SecondRow>>,
}

impl Market {
    /// Member 0 is a party to 30% of the trades.
    fn draw_member(&mut self) -> MemberId {
        let index = (self.rng.random::<f64>().powi(2) * MEMBER_COUNT as f64) as u16;
        MemberId(if self.rng.random_bool(0.11) { 0 } else { index })
    }

    fn draw_row(&mut self) -> (MemberId, TermsRow<TradeId>) {
        let submitter = self.draw_member();
        let counterparty =
            std::iter::repeat_with(|| self.draw_member()).find(|it| *it != submitter);
        let (mut id, length) = match self.rng.random() {
            true => (format!("KAIRN00000000000{:04}", submitter.0).into_bytes(), 36),
            false => (Vec::new(), 52),
        };
        id.resize_with(length, || ID_ALPHABET[self.rng.random_range(0..ID_ALPHABET.len())]);
        let quantity = 2f64.powf(self.rng.random_range(3.0..13.0)) as u64;
        let terms = TradeTerms {
            side: if self.rng.random() { Side::Buy } else { Side::Sell },
            counterparty: counterparty.expect("the iterator is endless"),
            instrument: AssetId(60_000f64.powf(self.rng.random()) as u32),
            quantity,
            amount: quantity * self.rng.random_range(500..20_000),
        };
        let id = TradeId::new(&id).expect("the id is alphanumeric");
        (submitter, TermsRow::new(id, terms, RequestVersion(1 << 36)))
    }

    /// Returns the events of one entry, as the ledger emits them.
    fn generate_entry(&mut self, log_index: LogIndex, trade_count: u64) -> Vec<(StreamId, Event)> {
        let (mut first_rows, mut events) = (vec![Vec::new(); MEMBER_COUNT], Vec::new());
        for (submitter, row) in (0..trade_count).map(|_| self.draw_row()) {
            first_rows[submitter.to_index()].push(row);
        }
        for (submitter, first_rows) in (0..).map(MemberId).zip(first_rows) {
            let second_rows = self.second_rows.remove(&(log_index, submitter.to_index()));
            let (first_number, position) = (TradeNumber(self.next_number), events.len());
            let (mut rows, mut results, mut matches) = (Vec::new(), Vec::new(), BTreeMap::new());
            for (row, number, first_party) in second_rows.unwrap_or_default() {
                rows.push(row);
                results.push(RowResult::Duplicate(number));
                for party in [first_party, submitter] {
                    matches.entry(party).or_insert_with(Vec::new).push(number);
                }
            }
            for row in first_rows {
                let notice = self.accept_row(log_index, submitter, &row);
                results.push(RowResult::Accepted { number: notice.number, is_unmatched: true });
                events.push((row.terms.counterparty.into(), Event::CounterpartySubmitted(notice)));
                rows.push(Row::Terms(row));
            }
            events.extend(matches.into_iter().map(|(member, mut trades)| {
                trades.sort();
                (member.into(), Event::MatchChanged { trades, is_matched: true })
            }));
            if !rows.is_empty() {
                let group = Command::SubmitRows(RowGroup::pack(TRADE_DATE, 2, rows.iter()));
                let command = SignedCommand {
                    signer: Principal::Member(submitter),
                    sequence: 3 << 35 | log_index,
                    payload: SignedCommand::encode_tagged_payload(&group, &Default::default()),
                    signature: Signature(self.rng.random()),
                };
                let outcome =
                    Outcome::Applied(Receipt::Rows(RowResults::new(first_number, &results)));
                let record =
                    RecordedCommand { index_in_entry: submitter.0.into(), command, outcome };
                events
                    .insert(position, (submitter.into(), Event::CommandRecorded(Box::new(record))));
            }
        }
        events
    }

    /// Numbers the trade, and schedules its second submission.
    fn accept_row(
        &mut self,
        log_index: LogIndex,
        submitter: MemberId,
        row: &TermsRow<TradeId>,
    ) -> SubmissionNotice {
        let (number, receiver) = (TradeNumber(self.next_number), row.terms.counterparty);
        self.next_number += 1;
        let terms = row.terms.to_trade(submitter, number).to_terms(receiver);
        // The latest tenth lags by up to a second here, so that a short run has it too.
        let max_lag_ms = if self.rng.random_bool(0.9) { 200 } else { 1000 };
        let lag_ms = self.rng.random_range(0..max_lag_ms);
        let second_row = match lag_ms >= self.event_delay_ms {
            true => Row::Match { number, digest: MatchDigest(self.rng.random()) },
            false => Row::Terms(TermsRow { terms, ..row.clone() }),
        };
        let key = (log_index + 1 + lag_ms / ENTRY_INTERVAL_MS, receiver.to_index());
        self.second_rows.entry(key).or_default().push((second_row, number, submitter));
        let (trade_id, optional_terms) = (row.id, OptionalTerms::default());
        SubmissionNotice {
            number,
            trade_date: TRADE_DATE,
            trade_id,
            terms,
            is_unmatched: true,
            optional_terms,
        }
    }
}

/// Returns the CPU time of the thread `name`.
fn read_thread_time(name: &str) -> Duration {
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let times = tasks.filter_map(|task| {
        let read_text = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let time_ns = read_text("schedstat").split(' ').next()?.parse().ok()?;
        (read_text("comm").trim() == name).then(|| Duration::from_nanos(time_ns))
    });
    times.sum()
}

fn add_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    *total += start.elapsed();
    result
}

fn measure_market(
    directory: &Path,
    mut market: Market,
    rate: u64,
    is_packed: bool,
) -> Result<(), Box<dyn Error>> {
    let (environment, options) = (Environment::from_system(), HistoryOptions::default());
    let mut history =
        History::open(&environment, &directory.join("history"), options, BatchId(0), 0)?;
    let log = Log::open(&environment, &directory.join("log"), LogOptions::default())?;
    log.enable_packing(|record| Some(record));
    if is_packed {
        log.enable_format_3();
    }
    let (handle, mut digests) = (history.get_handle(), vec![Xxh3Default::new(); MEMBER_COUNT + 1]);
    let mut buffer =
        if is_packed { EventBuffer::with_implicit_trades() } else { Default::default() };
    let [mut append_time, mut live_time, mut log_time, mut read_time] = [Duration::ZERO; 4];
    let (entry_trades, mut log_index, mut entry_bytes) = (rate * ENTRY_INTERVAL_MS / 1000, 0, 0);
    while log_index < TRADE_COUNT / entry_trades || !market.second_rows.is_empty() {
        log_index += 1;
        let trade_count = if log_index <= TRADE_COUNT / entry_trades { entry_trades } else { 0 };
        let (events, mut commands) = (market.generate_entry(log_index, trade_count), Vec::new());
        let mut matches = Vec::new();
        let buffered = events.iter().filter_map(|(stream, event)| match event {
            Event::CounterpartySubmitted(_) if is_packed => None,
            _ => Some((*stream, event)),
        });
        let buffered = Vec::from_iter(buffered);
        add_time(&mut append_time, || {
            buffer.clear();
            for &(stream, event) in &buffered {
                if let Event::MatchChanged { trades, .. } = event {
                    let party = MemberId(stream.0 as u16 - 1);
                    matches.extend(trades.iter().map(|number| (party, *number)));
                } else {
                    buffer.push_matches(&mut matches);
                    matches.clear();
                    buffer.push(stream, event);
                }
            }
            buffer.push_matches(&mut matches);
            history.append(log_index, &buffer)
        })?;
        for (stream, event) in events {
            digests[stream.to_index()]
                .update(&encode(&EventFrame { log_index, event: &encode(&event) }));
            if let Event::CommandRecorded(record) = event {
                commands.push(record.command);
            }
        }
        let record = encode(&Entry::Commands(commands));
        entry_bytes += record.len();
        add_time(&mut log_time, || log.append(log_index - 1, &[&record]))?;
        for stream in (0..=MEMBER_COUNT as u32).filter(|_| log_index % 5 == 0).map(StreamId) {
            add_time(&mut live_time, || handle.read(stream, log_index - 5, usize::MAX))?;
        }
    }
    history.seal(BatchId(1), log_index)?;
    while !handle.has_chunk(BatchId(1)) {
        std::thread::sleep(Duration::from_millis(10));
    }
    let chunk = handle.open_chunk(BatchId(1))?;
    for (stream, expected) in (0..).map(StreamId).zip(digests) {
        let (mut digest, mut cursor) = (Xxh3Default::new(), 0);
        while cursor < log_index {
            let page = add_time(&mut read_time, || chunk.read(stream, cursor, 4 << 20))?;
            digest.update(&page.frames);
            cursor = page.through_index;
        }
        assert_eq!(digest.digest(), expected.digest(), "stream {stream} differs");
    }
    // The dealer catches up in the pages of a subscription, after history has left the page cache.
    let file = environment
        .file_system
        .open_file_read_only(&Chunk::get_path(&directory.join("history"), BatchId(1)))?;
    file.evict_prefix(chunk.get_length());
    let (start, mut cursor) = (Instant::now(), 0);
    while cursor < log_index {
        cursor = chunk.read(MemberId(0).into(), cursor, 1 << 20)?.through_index;
    }
    let dealer_time = start.elapsed();
    let mut log_bytes = 0;
    for file in std::fs::read_dir(directory.join("log"))? {
        // A segment is allocated ahead.
        log_bytes += std::fs::read(file?.path())?.iter().rposition(|it| *it != 0).unwrap_or(0);
    }
    let [history_bytes, entry_bytes, log_bytes] =
        [chunk.get_length() as usize, entry_bytes, log_bytes]
            .map(|byte_count| byte_count as f64 / TRADE_COUNT as f64);
    let [append_ns, write_ns, live_ns, read_ns, dealer_ns, log_ns] =
        [append_time, read_thread_time("history"), live_time, read_time, dealer_time, log_time]
            .map(|time| time.as_nanos() / u128::from(TRADE_COUNT));
    println!(
        "a trade: history {history_bytes:.1} bytes, append {append_ns} ns, write {write_ns} ns, live \
         read {live_ns} ns, chunk read {read_ns} ns, the dealer's cold read {dealer_ns} ns; \
         log {log_bytes:.1} of {entry_bytes:.1} bytes, {log_ns} ns"
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    const USAGE: &str =
        "usage: measure_market DIRECTORY TRADES_PER_SECOND EVENT_DELAY_MS packed|plain";
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, rate, event_delay_ms, form] = &arguments[..] else { return Err(USAGE.into()) };
    let rate = rate.parse().ok().filter(|rate| *rate >= 100).ok_or(USAGE)?;
    let market = Market {
        rng: ChaCha8Rng::seed_from_u64(1),
        event_delay_ms: event_delay_ms.parse()?,
        next_number: TradeNumber::new(BatchId(1000), 0).0,
        second_rows: BTreeMap::new(),
    };
    measure_market(tempfile::tempdir_in(parent)?.path(), market, rate, form == "packed")
}
