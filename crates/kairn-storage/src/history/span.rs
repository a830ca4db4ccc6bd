//! Recent events in memory: their bytes in log order, and for each stream a list of references.
//!
//! An accepted trade is kept once, as a row of the submitter's recorded group, and a match as its number.
//! A read builds the `TradeReceived`, `CounterpartySubmitted` and `MatchChanged` events from those.

mod read;

use std::ops::Range;

use kairn_protocol::{
    BatchId, BufferedEvent, EventBuffer, LogIndex, MemberId, RowResult, StreamId, TradeNumber,
    TradeRow,
    limits::{MAX_MEMBERS, MAX_TRADE_ID_BYTES},
    prefetch_line,
};

pub(super) use self::read::StreamEvent;
use super::group::{GroupResults, RecordedGroup};
use crate::{
    packing::get_offset,
    trade_rows::{EncodedRow, TermsRow, read_row},
};

/// Where an event is among the span's.
#[derive(Clone, Copy)]
pub(super) struct EventPosition {
    pub log_index: LogIndex,
    /// The number of the span's trades that precede it.
    pub ordinal: u32,
}

/// The accepted rows of one recorded group. A `RowGroup` may have none.
pub(super) struct Group {
    pub log_index: LogIndex,
    pub first_number: u64,
    /// Ordinals count a span's trades in log order.
    pub ordinals: Range<u32>,
    /// The index in [`Span::repeats`] of its first such row.
    pub first_repeat: u32,
    pub submitter: MemberId,
    pub date: u16,
    pub is_row_group: bool,
    /// Whether it is a `TradeGroup` of which every row is accepted and canonical.
    pub is_regular: bool,
    /// Like every offset, these are in [`Span::bytes`].
    event: Range<u32>,
    id_prefix: Range<u32>,
}

/// An element of a stream. `position` and `group` are indexes into the span's lists.
#[derive(Clone, Copy)]
enum Item {
    Event {
        position: u32,
        start_offset: u32,
        end_offset: u32,
    },
    Group {
        group: u32,
    },
    ReceivedTrade {
        group: u32,
        ordinal: u32,
        row_offset: u32,
        is_unmatched: bool,
    },
    /// Consecutive items with one `position` are one event.
    Match {
        position: u32,
        number: u64,
    },
}

#[derive(Default)]
struct Stream {
    items: Vec<Item>,
    received_count: usize,
}

/// Locates a row of a `RowGroup` without its group, which would be another cache miss.
#[derive(Clone, Copy)]
pub(super) struct RowPosition {
    row_offset: u32,
    prefix_offset: u32,
    pub submitter: MemberId,
    prefix_length: u8,
}

/// A row with terms that is a duplicate of the trade `number`.
#[derive(Clone, Copy)]
pub(super) struct Repeat {
    pub number: TradeNumber,
    pub row: RowPosition,
}

/// The lengths of a full span's lists, with which the next span starts. Growing them would copy them.
#[derive(Default)]
pub(super) struct SpanCapacity {
    byte_count: usize,
    item_counts: Vec<usize>,
    position_count: usize,
    group_count: usize,
    row_count: usize,
    repeat_count: usize,
}

fn allocate_list<T>(expected_length: usize) -> Vec<T> {
    Vec::with_capacity(expected_length + expected_length / 4)
}

fn trim_list<T>(list: &mut Vec<T>) {
    if list.capacity() > list.len() + list.len() / 2 + 16 {
        list.shrink_to_fit();
    }
}

fn to_offset(length: usize) -> u32 {
    length.try_into().expect("a span has less than 4 GiB")
}

/// The events of all streams in `(after_index, through_index]`, which lies within one chunk.
#[derive(Default)]
pub(super) struct Span {
    pub after_index: LogIndex,
    pub through_index: LogIndex,
    /// The explicit events.
    bytes: Vec<u8>,
    /// Indexed by stream id.
    streams: Vec<Stream>,
    /// This and the following lists are in log order.
    positions: Vec<EventPosition>,
    pub groups: Vec<Group>,
    /// The first number and the first ordinal of each sequence of trades with consecutive numbers.
    number_runs: Vec<(u64, u32)>,
    /// Those of the last trades, as far back as they are in `RowGroup` values.
    row_positions: Vec<RowPosition>,
    pub repeats: Vec<Repeat>,
    item_count: usize,
    /// Set if this is the last span of that batch's chunk.
    pub sealed_batch: Option<BatchId>,
}

impl Span {
    pub(super) fn new(after_index: LogIndex, capacity: &SpanCapacity) -> Self {
        let create_stream =
            |count: &usize| Stream { items: allocate_list(count + 16), received_count: 0 };
        Self {
            after_index,
            through_index: after_index,
            bytes: allocate_list(capacity.byte_count),
            streams: capacity.item_counts.iter().map(create_stream).collect(),
            positions: allocate_list(capacity.position_count),
            groups: allocate_list(capacity.group_count),
            row_positions: allocate_list(capacity.row_count),
            repeats: allocate_list(capacity.repeat_count),
            ..Self::default()
        }
    }

    pub(super) fn measure_capacity(&self) -> SpanCapacity {
        SpanCapacity {
            byte_count: self.bytes.len(),
            item_counts: self.streams.iter().map(|stream| stream.items.len()).collect(),
            position_count: self.positions.len(),
            group_count: self.groups.len(),
            row_count: self.row_positions.len(),
            repeat_count: self.repeats.len(),
        }
    }

    /// Frees the capacity that a span which has ended does not need.
    pub(super) fn trim_capacity(&mut self) {
        self.streams.truncate(self.count_streams());
        self.streams.iter_mut().for_each(|stream| trim_list(&mut stream.items));
        trim_list(&mut self.bytes);
        trim_list(&mut self.positions);
        trim_list(&mut self.groups);
        trim_list(&mut self.row_positions);
        trim_list(&mut self.repeats);
    }

    /// Returns the memory of its contents.
    pub(super) fn count_bytes(&self) -> usize {
        self.bytes.len()
            + self.item_count * size_of::<Item>()
            + size_of_val(&self.positions[..])
            + size_of_val(&self.groups[..])
            + size_of_val(&self.row_positions[..])
            + size_of_val(&self.repeats[..])
    }

    #[inline]
    pub(super) fn count_trades(&self) -> u32 {
        self.groups.last().map_or(0, |group| group.ordinals.end)
    }

    /// Returns one more than the id of the last stream that has events.
    pub(super) fn count_streams(&self) -> usize {
        self.streams.iter().rposition(|stream| !stream.items.is_empty()).map_or(0, |it| it + 1)
    }

    pub(super) fn count_received_trades(&self, stream: StreamId) -> usize {
        self.streams.get(stream.to_index()).map_or(0, |stream| stream.received_count)
    }

    #[inline(always)]
    fn push_item(&mut self, stream: StreamId, item: Item) {
        if self.streams.len() <= stream.to_index() {
            self.streams.resize_with(stream.to_index() + 1, Stream::default);
        }
        let Stream { items, received_count } = &mut self.streams[stream.to_index()];
        prefetch_line(items, size_of_val(&items[..]) + 64);
        items.push(item);
        *received_count += usize::from(matches!(item, Item::ReceivedTrade { .. }));
        self.item_count += 1;
    }

    fn push_position(&mut self, log_index: LogIndex) -> u32 {
        self.positions.push(EventPosition { log_index, ordinal: self.count_trades() });
        self.positions.len() as u32 - 1
    }

    pub(super) fn append(&mut self, log_index: LogIndex, events: &EventBuffer) {
        self.bytes.reserve(events.count_bytes());
        for event in events.iter_with_matches() {
            match event {
                BufferedEvent::Encoded(stream, event) => {
                    self.add_event(log_index, stream, event, events.has_implicit_trades())
                }
                BufferedEvent::Matches(matches) => {
                    let position = self.push_position(log_index);
                    for &(party, TradeNumber(number)) in matches {
                        self.push_item(party.into(), Item::Match { position, number });
                    }
                }
            }
        }
        self.through_index = log_index;
    }

    fn add_event(
        &mut self,
        log_index: LogIndex,
        stream: StreamId,
        event: &[u8],
        has_implicit_trades: bool,
    ) {
        let start_offset = self.bytes.len() as u32;
        self.bytes.extend_from_slice(event);
        let end_offset = to_offset(self.bytes.len());
        if let Some(group) = has_implicit_trades.then(|| RecordedGroup::parse(event)).flatten() {
            assert_eq!(stream, group.submitter.into(), "a group is in its submitter's stream");
            self.add_group(log_index, &group, start_offset..end_offset);
        } else {
            let position = self.push_position(log_index);
            self.push_item(stream, Item::Event { position, start_offset, end_offset });
        }
    }

    fn add_group(&mut self, log_index: LogIndex, recorded: &RecordedGroup, event: Range<u32>) {
        let RecordedGroup { submitter, date, id_prefix, .. } = *recorded;
        let (first_ordinal, group) = (self.count_trades(), self.groups.len() as u32);
        let (mut ordinal, first_repeat) = (first_ordinal, self.repeats.len() as u32);
        let prefix_offset = event.start + get_offset(recorded.event, id_prefix) as u32;
        self.push_item(submitter.into(), Item::Group { group });
        let mut add_trade = |span: &mut Self, row: TradeRow, row_offset, is_unmatched| {
            let receiver = row.terms.counterparty;
            assert!(
                id_prefix.len() + row.id_suffix.len() <= MAX_TRADE_ID_BYTES
                    && receiver.to_index() < MAX_MEMBERS,
                "an accepted row of log index {log_index} has an invalid id or counterparty"
            );
            let item = Item::ReceivedTrade { group, ordinal, row_offset, is_unmatched };
            span.push_item(receiver.into(), item);
            ordinal += 1;
        };
        let mut is_regular = false;
        match &recorded.results {
            GroupResults::Trades(_) => {
                self.row_positions.clear();
                is_regular = recorded.visit_accepted_rows(|accepted| {
                    add_trade(self, accepted.row, event.start + accepted.offset as u32, false)
                });
            }
            GroupResults::Rows(results) => recorded.visit_rows(results, |row, range, result| {
                let (row_offset, prefix_length) =
                    (event.start + range.start as u32, id_prefix.len() as u8);
                let position = RowPosition { row_offset, prefix_offset, submitter, prefix_length };
                match (row, result) {
                    (EncodedRow::Terms(row), RowResult::Accepted { is_unmatched, .. }) => {
                        add_trade(self, row.row, row_offset, is_unmatched);
                        self.row_positions.push(position);
                    }
                    (EncodedRow::Terms(_), RowResult::Duplicate(number)) => {
                        self.repeats.push(Repeat { number, row: position })
                    }
                    (_, RowResult::Accepted { .. }) => panic!("an accepted row has no terms"),
                    _ => {}
                }
            }),
        }
        let TradeNumber(first_number) = recorded.get_first_number();
        let last_run = self.number_runs.last();
        let next_number = last_run.map(|(number, start)| number + u64::from(first_ordinal - start));
        if ordinal > first_ordinal && next_number != Some(first_number) {
            assert!(next_number < Some(first_number), "trade number {first_number} is repeated");
            self.number_runs.push((first_number, first_ordinal));
        }
        self.groups.push(Group {
            log_index,
            first_number,
            ordinals: first_ordinal..ordinal,
            first_repeat,
            submitter,
            date,
            is_row_group: matches!(recorded.results, GroupResults::Rows(_)),
            is_regular,
            event,
            id_prefix: prefix_offset..prefix_offset + id_prefix.len() as u32,
        });
    }

    #[inline(always)]
    fn get_bytes(&self, Range { start, end }: &Range<u32>) -> &[u8] {
        &self.bytes[*start as usize..*end as usize]
    }

    #[inline(always)]
    pub(super) fn get_id_prefix(&self, group: &Group) -> &[u8] {
        self.get_bytes(&group.id_prefix)
    }

    pub(super) fn parse_group(&self, group: &Group) -> RecordedGroup<'_> {
        RecordedGroup::parse(self.get_bytes(&group.event))
            .expect("the event was parsed when it was appended")
    }

    /// Starts to load the event of `group`. The processor loads the rest of a long one by itself.
    #[inline]
    pub(super) fn prefetch_group(&self, group: &Group) {
        const MAX_LINE_COUNT: usize = 32;
        let Range { start, end } = group.event;
        for offset in (start as usize..end as usize).step_by(64).take(MAX_LINE_COUNT) {
            prefetch_line(&self.bytes, offset);
        }
        prefetch_line(&self.bytes, end as usize - 1);
    }

    /// Returns the number of the first trade.
    #[inline]
    pub(super) fn get_first_number(&self) -> Option<u64> {
        self.number_runs.first().map(|(first_number, _)| *first_number)
    }

    /// Finds the row of the trade `number`, if that is in a `RowGroup`. It does not load the result.
    #[inline]
    pub(super) fn find_row(&self, TradeNumber(number): TradeNumber) -> Option<&RowPosition> {
        let run_index = self.number_runs.partition_point(|run| run.0 <= number).checked_sub(1)?;
        let (first_number, first_ordinal) = self.number_runs[run_index];
        let ordinal = first_ordinal.checked_add((number - first_number).try_into().ok()?)?;
        let end = self.number_runs.get(run_index + 1).map_or(self.count_trades(), |run| run.1);
        let index = ordinal.checked_sub(self.count_trades() - self.row_positions.len() as u32)?;
        (ordinal < end).then(|| &self.row_positions[index as usize])
    }

    #[inline(always)]
    pub(super) fn prefetch_row(&self, row: &RowPosition) {
        for offset in [0, 64] {
            prefetch_line(&self.bytes, row.row_offset as usize + offset);
        }
        if row.prefix_length > 0 {
            prefetch_line(&self.bytes, row.prefix_offset as usize);
        }
    }

    /// Returns the id prefix of the row's group, and the row.
    #[inline(always)]
    pub(super) fn read_row(&self, row: &RowPosition) -> (&[u8], TermsRow<'_>) {
        let id_prefix = &self.bytes[row.prefix_offset as usize..][..row.prefix_length.into()];
        match read_row(&mut &self.bytes[row.row_offset as usize..]) {
            Some(EncodedRow::Terms(row)) => (id_prefix, row),
            _ => panic!("an appended row has changed"),
        }
    }
}
