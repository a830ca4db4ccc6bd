use std::path::Path;

use kairn_platform::{Environment, MemoryFileSystem};
use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Directory, TableReader, extract_trades, pack_trades};
use crate::{History, HistoryOptions, HistoryPage, history::span::Span};

const MEMBER_COUNT: u16 = 40;

type EntryEvents = Vec<(StreamId, Event)>;

struct Generator {
    rng: ChaCha8Rng,
    next_number: u64,
    /// The probability of each unusual but valid input.
    irregularity: f64,
}

impl Generator {
    fn new(seed: u64, irregularity: f64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), next_number: 1 << 28, irregularity }
    }

    fn draw_irregularity(&mut self) -> bool {
        self.rng.random_bool(self.irregularity)
    }

    /// Member 0 has 30% of the trades.
    fn draw_member(&mut self) -> MemberId {
        MemberId(self.rng.random_range(0..MEMBER_COUNT + 6).saturating_sub(6))
    }

    fn draw_value(&mut self, bit_count: u32) -> u64 {
        let bit_count =
            if self.draw_irregularity() { self.rng.random_range(1..64) } else { bit_count };
        self.rng.random_range(1..1 << bit_count)
    }

    fn draw_characters(&mut self, length: usize) -> Vec<u8> {
        let (length, alphabet) = match self.draw_irregularity() {
            true => (self.rng.random_range(0..=25), b' '..=b'~'),
            false => (length, b'A'..=b'Z'),
        };
        (0..length).map(|_| self.rng.random_range(alphabet.clone())).collect()
    }

    fn push_group(&mut self, row_count: u32, events: &mut EntryEvents) {
        let submitter = self.draw_member();
        let trade_date = TradeDate(20_000 + u16::from(self.draw_irregularity()));
        let id_prefix = [format!("{submitter:02}").into_bytes(), self.draw_characters(0)].concat();
        self.next_number += u64::from(self.draw_irregularity()) << 28;
        let first_number = TradeNumber(self.next_number);
        let (mut rows, mut exceptions, position) = (Vec::new(), Vec::new(), events.len());
        for row_index in 0..row_count {
            let terms = TradeTerms {
                side: *[Side::Buy, Side::Sell].choose(&mut self.rng).unwrap(),
                counterparty: std::iter::repeat_with(|| self.draw_member())
                    .find(|it| *it != submitter)
                    .unwrap(),
                instrument: AssetId(self.draw_value(16) as u32),
                quantity: self.draw_value(10),
                amount: self.draw_value(24),
            };
            let id_suffix = &self.draw_characters(16);
            encode_into(&TradeRow { id_suffix, terms }, &mut rows);
            if self.draw_irregularity() {
                // Pads the amount's varint.
                *rows.last_mut().unwrap() |= 0x80;
                rows.push(0);
            }
            if self.draw_irregularity() {
                exceptions.push((row_index, TradeAck::Duplicate(TradeNumber(7))));
                continue;
            }
            let (number, receiver) = (TradeNumber(self.next_number), terms.counterparty);
            let trade_id = TradeId::from_parts(&id_prefix, id_suffix).unwrap();
            let terms = terms.to_trade(submitter, number).to_terms(receiver);
            events.push((
                receiver.into(),
                Event::TradeReceived { number, trade_date, trade_id, terms },
            ));
            self.next_number += 1;
        }
        let group = TradeGroup { trade_date, id_prefix: id_prefix.into(), rows: rows.into() };
        let command = SignedCommand {
            signer: Principal::Member(submitter),
            sequence: self.draw_value(20),
            payload: SignedCommand::encode_trade_payload(group, self.draw_irregularity()),
            signature: Signature(self.rng.random()),
        };
        let outcome =
            Outcome::Applied(Receipt::Trades(TradeAcks { first_number, row_count, exceptions }));
        let record = Box::new(RecordedCommand { index_in_entry: 0, command, outcome });
        events.insert(position, (submitter.into(), Event::CommandRecorded(record)));
        if self.draw_irregularity() {
            let stream = StreamId(self.rng.random_range(0..3));
            events.push((stream, Event::FundingClosed { batch_id: BatchId(1) }));
        }
    }

    fn generate_entries(&mut self, entry_count: usize, max_row_count: u32) -> Vec<EntryEvents> {
        let mut entries = vec![Vec::new(); entry_count];
        for events in &mut entries {
            for _ in 0..self.rng.random_range(0..8) {
                let row_count = self.rng.random_range(0..=max_row_count);
                self.push_group(row_count, events);
            }
        }
        entries
    }
}

fn encode_events(events: &EntryEvents) -> EventBuffer {
    let mut buffer = EventBuffer::default();
    events.iter().for_each(|(stream, event)| buffer.push(*stream, event));
    buffer
}

fn build_span(entries: &[EntryEvents]) -> Span {
    let mut span = Span::default();
    (1..)
        .zip(entries)
        .for_each(|(log_index, events)| span.append(log_index, &encode_events(events)));
    span
}

/// Writes `entries` as one chunk, in format 2 from `first_packed_index` on. Compares every stream
/// with its events, before and after the seal. Returns the chunk's length and its events' digest.
fn check_round_trip(
    entries: &[EntryEvents],
    spill_bytes: usize,
    first_packed_index: LogIndex,
) -> (u64, Digest) {
    let environment = Environment::in_memory(&MemoryFileSystem::new(0), 0);
    let options = HistoryOptions { spill_bytes, cache_bytes: 0, archive_directory: None };
    let mut history =
        History::open(&environment, Path::new("/history"), options, BatchId(0), 0).unwrap();
    let (handle, span) = (history.get_handle(), build_span(entries));
    for (log_index, events) in (1..).zip(entries) {
        if log_index == first_packed_index {
            handle.enable_format_2();
        }
        history.append(log_index, &encode_events(events)).unwrap();
    }
    let check_streams = |read_page: &dyn Fn(StreamId, LogIndex, usize) -> HistoryPage| {
        for (stream, expected) in span.iter_streams() {
            let max_bytes = [usize::MAX, 2_000, 0][stream.to_index() % 3];
            let (mut actual, mut cursor) = (Vec::new(), 0);
            while cursor < span.through_index {
                let page = read_page(stream, cursor, max_bytes);
                let indexes: Vec<_> = decode_events(&page.frames).map(|it| it.unwrap().0).collect();
                assert!(indexes.iter().all(|it| (cursor + 1..=page.through_index).contains(it)));
                assert!(page.frames.len() <= max_bytes || indexes.first() == indexes.last());
                actual.extend(page.frames);
                cursor = page.through_index;
            }
            assert!(actual == expected.frames, "stream {stream} differs");
        }
    };
    check_streams(&|stream, cursor, max_bytes| handle.read(stream, cursor, max_bytes).unwrap());
    history.seal(BatchId(1), span.through_index).unwrap();
    let chunk = handle.open_chunk(BatchId(1)).unwrap();
    check_streams(&|stream, cursor, max_bytes| chunk.read(stream, cursor, max_bytes).unwrap());
    (chunk.get_length(), chunk.hash_events().unwrap())
}

#[tokio::test]
async fn streams_keep_their_bytes_in_either_format_and_across_the_change() {
    for seed in 0..24 {
        let (irregularity, max_row_count) = ([0.0, 0.02, 0.3][seed % 3], [2, 60][seed % 2]);
        let entries = Generator::new(seed as u64, irregularity).generate_entries(30, max_row_count);
        assert!(extract_trades([build_span(&entries)].iter()).is_some());
        let digests =
            [0, 1, 15].map(|index| check_round_trip(&entries, 1000 << (seed / 2), index).1);
        assert_eq!(digests, [digests[0]; 3]);
    }
}

#[tokio::test]
async fn ordinary_trade_takes_less_than_its_signed_row() {
    let mut generator = Generator::new(0, 0.0);
    let (length, _) = check_round_trip(&generator.generate_entries(40, 200), 8 << 20, 1);
    let bytes_per_trade = length / (generator.next_number - (1 << 28));
    assert!(bytes_per_trade <= 20, "{bytes_per_trade}");
}

#[tokio::test]
async fn events_that_contradict_each_other_keep_their_bytes() {
    for seed in 0..200 {
        let mut generator = Generator::new(seed, 0.0);
        let mut events = generator.generate_entries(8, 3).concat();
        let [first, second] = [(); 2].map(|()| generator.rng.random_range(0..events.len()));
        match (seed % 4, &mut events[first].1) {
            (0, Event::TradeReceived { terms, .. }) => terms.amount += 1,
            (1, _) => drop(events.remove(first)),
            (2, _) => events.insert(second, events[first].clone()),
            _ => events.sort_by_key(|(_, event)| match event {
                Event::CommandRecorded(record) => record.command.sequence,
                _ => 0,
            }),
        }
        check_round_trip(&[events], 1 << 20, 1);
    }
}

/// The checksums are valid, as a faulty peer could send them.
#[test]
fn reader_survives_malformed_directories_tiles_and_residuals() {
    let mut generator = Generator::new(0, 0.05);
    let spans = [build_span(&generator.generate_entries(8, 50))];
    let trades = extract_trades(spans.iter()).unwrap();
    let ((directory, tiles), stream) = (pack_trades(&trades), StreamId(1));
    let intact = [directory, tiles, trades.residuals[stream.to_index()].clone().unwrap()];
    let read_stream = |[directory, mut tiles, residual]: [Vec<u8>; 3]| {
        let mut remainder = &mut tiles[..];
        for (index, length) in (0..).zip(decode::<Directory>(&directory).ok()?.tile_lengths) {
            if let Some((body, checksum)) =
                remainder.split_off_mut(..length as usize)?.split_last_chunk_mut()
            {
                *checksum = xxh3_64_with_seed(body, index).to_le_bytes();
            }
        }
        let reader = TableReader::new(&directory, stream)?;
        let tiles: Vec<_> =
            reader.iter_byte_ranges().flat_map(|range| &tiles[range]).copied().collect();
        reader.extend_page(&tiles, &residual, &mut HistoryPage::default(), usize::MAX)
    };
    assert_eq!(read_stream(intact.clone()), Some(true));
    let (rng, mut error_count) = (&mut generator.rng, 0);
    for case in 0..6000 {
        let mut parts = intact.clone();
        for _ in 0..rng.random_range(1..4) {
            let offset = rng.random_range(0..parts[case % 3].len());
            let byte = *[0, 1, 0x40, 0xff, rng.random()].choose(rng).unwrap();
            parts[case % 3][offset..]
                .iter_mut()
                .take([1, 1, 9][case / 3 % 3])
                .for_each(|it| *it = byte);
        }
        error_count += usize::from(read_stream(parts).is_none());
    }
    assert!((600..5400).contains(&error_count), "{error_count} inputs were refused");
}
