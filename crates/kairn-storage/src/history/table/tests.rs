use std::{path::Path, sync::Arc};

use kairn_platform::{Environment, MemoryFileSystem};
use kairn_protocol::*;
use rand::{RngExt, seq::IndexedRandom};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Directory, EarlierTables, ResidualWriter, TableReader, pack_trades};
use crate::{
    History, HistoryOptions, HistoryPage,
    history::span::Span,
    test_events::{EntryEvents, FIRST_NUMBER, Generator},
};

fn encode_events(events: &EntryEvents, has_implicit_trades: bool) -> EventBuffer {
    let mut buffer =
        if has_implicit_trades { EventBuffer::with_implicit_trades() } else { Default::default() };
    let mut matches = Vec::new();
    for (stream, event) in events {
        match event {
            Event::TradeReceived { .. } | Event::CounterpartySubmitted(_)
                if has_implicit_trades => {}
            Event::MatchChanged { trades, is_matched: true } if !trades.is_empty() => {
                let party = MemberId(stream.0 as u16 - 1);
                matches.extend(trades.iter().rev().map(|number| (party, *number)));
                buffer.push_matches(&mut matches);
                matches.clear();
            }
            _ => buffer.push(*stream, event),
        }
    }
    buffer
}

/// Returns the frames of each stream, by its id.
fn encode_streams(entries: &[EntryEvents]) -> Vec<Vec<u8>> {
    let mut streams = Vec::new();
    for (log_index, events) in (1..).zip(entries) {
        for (stream, event) in encode_events(events, false).iter() {
            streams.resize(streams.len().max(stream.to_index() + 1), Vec::new());
            encode_into(&EventFrame { log_index, event }, &mut streams[stream.to_index()]);
        }
    }
    streams
}

fn build_spans(entries: &[EntryEvents]) -> [Arc<Span>; 1] {
    let mut span = Span::default();
    for (log_index, events) in (1..).zip(entries) {
        span.append(log_index, &encode_events(events, true));
    }
    [Arc::new(span)]
}

/// Writes `entries` as one chunk. Compares every stream
/// with its events, before and after the seal. Returns the chunk's length and its events' digest.
fn check_round_trip(
    entries: &[EntryEvents],
    spill_bytes: usize,
    has_implicit_trades: fn(LogIndex) -> bool,
) -> (u64, Digest) {
    let environment = Environment::in_memory(&MemoryFileSystem::new(0), 0);
    let options = HistoryOptions { spill_bytes, cache_bytes: 0, ..HistoryOptions::default() };
    let mut history =
        History::open(&environment, Path::new("/history"), options, BatchId(0), 0).unwrap();
    let (handle, streams) = (history.get_handle(), encode_streams(entries));
    let through_index = entries.len() as LogIndex;
    for (log_index, events) in (1..).zip(entries) {
        history.append(log_index, &encode_events(events, has_implicit_trades(log_index))).unwrap();
    }
    let check_streams = |read_page: &dyn Fn(StreamId, LogIndex, usize) -> HistoryPage| {
        for (stream, expected) in (0..).map(StreamId).zip(&streams) {
            let max_bytes = [usize::MAX, 2_000, 0][stream.to_index() % 3];
            let (mut actual, mut cursor) = (Vec::new(), 0);
            while cursor < through_index {
                let page = read_page(stream, cursor, max_bytes);
                let indexes: Vec<_> = decode_events(&page.frames).map(|it| it.unwrap().0).collect();
                assert!(indexes.iter().all(|it| (cursor + 1..=page.through_index).contains(it)));
                assert!(page.frames.len() <= max_bytes || indexes.first() == indexes.last());
                actual.extend(page.frames);
                cursor = page.through_index;
            }
            assert!(actual == *expected, "stream {stream} differs");
        }
    };
    check_streams(&|stream, cursor, max_bytes| handle.read(stream, cursor, max_bytes).unwrap());
    history.seal(BatchId(1), through_index).unwrap();
    let chunk = handle.open_chunk(BatchId(1)).unwrap();
    check_streams(&|stream, cursor, max_bytes| chunk.read(stream, cursor, max_bytes).unwrap());
    (chunk.get_length(), chunk.hash_events().unwrap())
}

#[tokio::test]
async fn streams_keep_their_bytes_in_either_format_and_across_the_change() {
    for seed in 0..24 {
        let (irregularity, max_row_count) = ([0.0, 0.02, 0.3][seed % 3], [2, 60][seed % 2]);
        let entries = Generator::new(seed as u64, irregularity).generate_entries(30, max_row_count);
        assert!(pack_trades(&build_spans(&entries)).is_some());
        let digests = [|_| false, |_| true, |log_index| log_index >= 15]
            .map(|is_implicit| check_round_trip(&entries, 1000 << (seed / 2), is_implicit).1);
        assert_eq!(digests, [digests[0]; 3]);
    }
}

#[tokio::test]
async fn ordinary_trade_takes_less_than_its_signed_row() {
    let mut generator = Generator::new(0, 0.0);
    let (length, _) = check_round_trip(&generator.generate_entries(40, 200), 8 << 20, |_| true);
    let bytes_per_trade = length / (generator.next_number - FIRST_NUMBER);
    assert!(bytes_per_trade <= 20, "{bytes_per_trade}");
}

#[tokio::test]
async fn streams_of_row_groups_keep_their_bytes_also_across_the_activation() {
    for seed in 0..36 {
        let (irregularity, max_row_count) = ([0.0, 0.02, 0.3][seed % 3], [2, 60][seed % 2]);
        let mut generator = Generator::new(seed as u64, irregularity);
        generator.first_row_group_number = FIRST_NUMBER + [0, 0, 30][seed / 6 % 3];
        let entries = generator.generate_entries(30, max_row_count);
        let digests = [|_| false, |_| true, |log_index| log_index % 7 != 3]
            .map(|is_implicit| check_round_trip(&entries, 1000 << (seed / 3), is_implicit).1);
        assert_eq!(digests, [digests[0]; 3]);
    }
}

#[tokio::test]
async fn second_submission_stores_no_id_or_terms_also_in_a_later_table() {
    let mut generator = Generator::with_row_groups(0, 0.0);
    let entries = generator.generate_entries(150, 200);
    // A signed row has 54 bytes on average. Nearly every trade has two, or one and a match by number.
    for spill_bytes in [8 << 20, 400 << 10] {
        let (length, _) = check_round_trip(&entries, spill_bytes, |_| true);
        let bytes_per_trade = length / (generator.next_number - FIRST_NUMBER);
        assert!(bytes_per_trade <= 46, "{bytes_per_trade} with spill_bytes {spill_bytes}");
    }
}

#[tokio::test]
async fn pages_of_one_stream_in_any_order_share_its_cached_tables() {
    let mut generator = Generator::with_row_groups(0, 0.02);
    let entries = generator.generate_entries(120, 60);
    let environment = Environment::in_memory(&MemoryFileSystem::new(0), 0);
    let options = HistoryOptions { spill_bytes: 40 << 10, ..HistoryOptions::default() };
    let mut history =
        History::open(&environment, Path::new("/history"), options, BatchId(0), 0).unwrap();
    for (log_index, events) in (1..).zip(&entries) {
        history.append(log_index, &encode_events(events, true)).unwrap();
    }
    history.seal(BatchId(1), 120).unwrap();
    let chunk = history.get_handle().open_chunk(BatchId(1)).unwrap();
    let streams = encode_streams(&entries);
    for _ in 0..1000 {
        let (index, cursor) =
            (generator.rng.random_range(1..7), generator.rng.random_range(0..120));
        let page = chunk.read(StreamId(index as u32), cursor, 4 << 10).unwrap();
        let frames = decode_sequence::<EventFrame>(&streams[index]).map(Result::unwrap);
        let frames = frames.filter(|it| (cursor + 1..=page.through_index).contains(&it.log_index));
        assert!(page.frames == Vec::from_iter(frames.flat_map(|frame| encode(&frame))));
    }
}

#[tokio::test]
async fn trades_with_more_distinct_optional_terms_than_a_key_can_name_are_stored_as_frames() {
    let (submitter, receiver, trade_date) = (MemberId(0), MemberId(1), TradeDate(1));
    let (side, instrument) = (Side::Buy, AssetId(1));
    let terms = TradeTerms { side, counterparty: receiver, instrument, quantity: 1, amount: 1 };
    let build_entry = |log_index: u64| {
        // With the widest range of dates, two different endings are too many.
        let trade_date = TradeDate(trade_date.0 + 60_000 * log_index as u16);
        let (number, trade_id) = (TradeNumber(log_index), TradeId::new(b"T").unwrap());
        let optional_terms =
            OptionalTerms { settlement_date: Some(trade_date), ..Default::default() };
        let row = Row::Terms(TermsRow {
            optional_terms: Some(Box::new(optional_terms)),
            ..TermsRow::new(trade_id, terms, RequestVersion(1))
        });
        let group = Command::SubmitRows(RowGroup::pack(trade_date, 0, [row].iter()));
        let command = SignedCommand {
            signer: Principal::Member(submitter),
            sequence: log_index,
            payload: SignedCommand::encode_tagged_payload(&group, &CommandFields::default()),
            signature: Signature([0; 64]),
        };
        let results =
            RowResults::new(number, &[RowResult::Accepted { number, is_unmatched: true }]);
        let outcome = Outcome::Applied(Receipt::Rows(results));
        let record = Box::new(RecordedCommand { index_in_entry: 0, command, outcome });
        let terms = terms.to_trade(submitter, number).to_terms(receiver);
        let notice = SubmissionNotice {
            number,
            trade_date,
            trade_id,
            terms,
            is_unmatched: true,
            optional_terms,
        };
        vec![
            (submitter.into(), Event::CommandRecorded(record)),
            (receiver.into(), Event::CounterpartySubmitted(notice)),
        ]
    };
    let entries = [0, 1].map(build_entry);
    assert!(pack_trades(&build_spans(&entries[..1])).is_some());
    assert!(pack_trades(&build_spans(&entries)).is_none());
    check_round_trip(&entries, 8 << 20, |_| true);
}

#[tokio::test]
async fn explicit_trade_events_are_stored_as_given_beside_implicit_ones() {
    for seed in 0..20 {
        let mut entries = Generator::new(seed, 0.02).generate_entries(8, 20);
        // The even log indexes are explicit, and contradict their groups.
        for (_, event) in entries.iter_mut().skip(1).step_by(2).flatten() {
            if let Event::TradeReceived { terms, .. } = event {
                terms.amount += 1;
            }
        }
        check_round_trip(&entries, 1000 << seed, |log_index| log_index % 2 == 1);
    }
}

#[test]
fn reader_survives_malformed_directories_tiles_and_residuals() {
    check_malformed_tables(Generator::new(0, 0.05));
    check_malformed_tables(Generator::with_row_groups(0, 0.05));
}

/// The checksums are valid, as a faulty peer could send them.
fn check_malformed_tables(mut generator: Generator) {
    let spans = build_spans(&generator.generate_entries(8, 50));
    let ((directory, tiles), stream) = (pack_trades(&spans).unwrap(), StreamId(1));
    let mut intact = [directory, tiles, Vec::new()];
    assert!(ResidualWriter::new(&spans, std::iter::empty()).write_residual(stream, &mut intact[2]));
    let read_stream = |[directory, mut tiles, residual]: [Vec<u8>; 3]| {
        let (offsets, _) =
            decode_next::<Directory>(&mut &directory[..]).ok()?.tile_offsets.as_chunks();
        for (index, bounds) in (0..).zip(offsets.array_windows()) {
            let [start, end] = bounds.map(|it| u32::from_le_bytes(it) as usize);
            if let Some((body, checksum)) = tiles.get_mut(start..end)?.split_last_chunk_mut() {
                *checksum = xxh3_64_with_seed(body, index).to_le_bytes();
            }
        }
        let reader = TableReader::new(&directory, stream)?;
        let tiles: Vec<_> =
            reader.iter_byte_ranges().flat_map(|range| &tiles[range]).copied().collect();
        let reader = reader.load_tiles(tiles)?;
        let (_, events) = reader.split_residual(&residual)?;
        reader.extend_page(events, &EarlierTables::new(), &mut HistoryPage::default(), usize::MAX)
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
