//! Recent events in memory, by stream.
//!
//! An accepted trade is kept once, as a row of the submitter's recorded group. The receiver's stream
//! has a reference to it, from which a read builds the `TradeReceived` or `CounterpartySubmitted` event.

use std::ops::Range;

use kairn_protocol::{
    BatchId, EventBuffer, LogIndex, MemberId, StreamId, TradeNumber, TradeRow,
    limits::{MAX_MEMBERS, MAX_TRADE_ID_BYTES},
    prefetch_line,
};

use super::{
    group::{AcceptedRow, GroupResults, Notice, Origin, RecordedGroup, write_received_frame},
    page::{HistoryPage, PageWriter, write_frame},
};
use crate::{
    packing::{get_offset, write_truncated},
    trade_rows::{EncodedRow, TermsRow, read_row, read_trade_row, write_values},
};

const _: () = assert!(MAX_MEMBERS <= 1 << 14, "a member's id has at most two bytes");
/// A read loads the row of the trade that is this many ahead.
const PREFETCH_TRADES: usize = 8;

/// The accepted rows of one recorded group. A `RowGroup` may have none.
pub(super) struct Group {
    pub log_index: LogIndex,
    pub first_number: u64,
    /// Ordinals count a span's trades in log order.
    pub ordinals: Range<u32>,
    pub submitter: MemberId,
    pub date: u16,
    pub is_row_group: bool,
    /// Whether it is a `TradeGroup` of which every row is accepted and canonical.
    pub is_regular: bool,
    /// Both are offsets in the `bytes` of the submitter's stream.
    event: Range<u32>,
    id_prefix: Range<u32>,
}

impl Group {
    #[inline(always)]
    fn get_number(&self, ordinal: u32) -> u64 {
        self.first_number + u64::from(ordinal - self.ordinals.start)
    }
}

#[derive(Clone, Copy)]
struct EventPosition {
    log_index: LogIndex,
    ordinal: u32,
    end_offset: u32,
    group_index: Option<u32>,
}

pub(super) struct StoredEvent<'a> {
    pub log_index: LogIndex,
    /// The number of the span's trades that precede it.
    pub ordinal: u32,
    pub bytes: &'a [u8],
    pub group: Option<&'a Group>,
}

#[derive(Clone, Copy)]
struct ReceivedTrade {
    ordinal: u32,
    /// The index of its group, shifted left by one. The low bit is set if the trade was unmatched.
    group_and_flag: u32,
    /// In the `bytes` of the submitter's stream.
    row_offset: u32,
}

/// Locates an accepted row without its group, which would be another cache miss.
#[derive(Clone, Copy)]
struct RowPosition {
    /// Both are in the `bytes` of the submitter's stream.
    row_offset: u32,
    prefix_offset: u32,
    submitter: MemberId,
    prefix_length: u8,
}

/// An accepted row in a span.
#[derive(Clone, Copy)]
pub(super) struct RowReference<'a> {
    pub submitter: MemberId,
    is_in_row_group: bool,
    pub id_prefix: &'a [u8],
    /// The submitter's stream from the row on.
    pub bytes: &'a [u8],
}

impl<'a> RowReference<'a> {
    #[inline(always)]
    pub fn prefetch_bytes(&self) {
        [0, 56].into_iter().for_each(|offset| prefetch_line(self.bytes, offset));
        if !self.id_prefix.is_empty() {
            prefetch_line(self.id_prefix, 0);
        }
    }

    #[inline(always)]
    pub fn read_row(&self) -> TermsRow<'a> {
        let input = &mut { self.bytes };
        let row = match self.is_in_row_group {
            true => read_row(input),
            false => read_trade_row(input).map(TermsRow::from_trade_row).map(EncodedRow::Terms),
        };
        let Some(EncodedRow::Terms(row)) = row else { panic!("an appended row has changed") };
        row
    }
}

#[derive(Default)]
struct StreamBuffer {
    /// Consecutive encoded events.
    bytes: Vec<u8>,
    events: Vec<EventPosition>,
    received: Vec<ReceivedTrade>,
}

/// Doubling would make the cache twice as large as its contents.
#[inline(always)]
fn reserve_items<T>(items: &mut Vec<T>, count: usize) {
    if items.capacity() - items.len() < count {
        items.reserve_exact(count + 4 + items.len() / 4);
    }
}

/// A buffer with much unused capacity shrinks, so that one large event does not hold memory for ever.
fn recycle_buffer<T>(items: &mut Vec<T>) {
    items.shrink_to(items.len() + items.len() / 2);
    items.clear();
}

fn to_offset(length: usize) -> u32 {
    length.try_into().expect("a stream has less than 4 GiB in one span")
}

/// The events of all streams in `(after_index, through_index]`, which lies within one chunk.
#[derive(Default)]
pub(super) struct Span {
    pub after_index: LogIndex,
    pub through_index: LogIndex,
    /// Indexed by stream id.
    streams: Vec<StreamBuffer>,
    /// In log order.
    pub groups: Vec<Group>,
    /// The first number and the first ordinal of each sequence of trades with consecutive numbers.
    number_runs: Vec<(u64, u32)>,
    /// Those of the last trades, as far back as they are in `RowGroup` values.
    row_positions: Vec<RowPosition>,
    /// The memory of its contents.
    pub byte_count: usize,
    /// Set if this is the last span of that batch's chunk.
    pub sealed_batch: Option<BatchId>,
}

impl Span {
    /// Returns the span of the one entry `log_index`, with event buffers that never grow.
    pub(super) fn from_entry(
        after_index: LogIndex,
        log_index: LogIndex,
        events: &EventBuffer,
    ) -> Self {
        let mut capacities = Vec::new();
        for (stream, event) in events.iter() {
            capacities.resize(capacities.len().max(stream.to_index() + 1), 0);
            capacities[stream.to_index()] += event.len();
        }
        let create_buffer = |capacity| StreamBuffer {
            bytes: Vec::with_capacity(capacity),
            ..StreamBuffer::default()
        };
        let streams = capacities.into_iter().map(create_buffer).collect();
        let mut span = Self { after_index, streams, ..Self::default() };
        span.append(log_index, events);
        span
    }

    /// Returns an empty span with this one's buffers, whose pages are already mapped.
    pub(super) fn recycle_buffers(mut self) -> Self {
        for StreamBuffer { bytes, events, received } in &mut self.streams {
            recycle_buffer(bytes);
            recycle_buffer(events);
            recycle_buffer(received);
        }
        recycle_buffer(&mut self.groups);
        recycle_buffer(&mut self.row_positions);
        let Self { streams, groups, row_positions, .. } = self;
        Self { streams, groups, row_positions, ..Self::default() }
    }

    pub(super) fn start_after(self, after_index: LogIndex) -> Self {
        Self { after_index, through_index: after_index, ..self }
    }

    pub(super) fn count_trades(&self) -> u32 {
        self.groups.last().map_or(0, |group| group.ordinals.end)
    }

    /// Returns a number above the id of every stream that has events.
    pub(super) fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub(super) fn count_received_trades(&self, stream: StreamId) -> usize {
        self.streams.get(stream.to_index()).map_or(0, |buffer| buffer.received.len())
    }

    #[inline(always)]
    fn get_buffer_mut(&mut self, stream: StreamId) -> &mut StreamBuffer {
        if self.streams.len() <= stream.to_index() {
            self.streams.resize_with(stream.to_index() + 1, StreamBuffer::default);
        }
        &mut self.streams[stream.to_index()]
    }

    pub(super) fn append(&mut self, log_index: LogIndex, events: &EventBuffer) {
        for (stream, event) in events.iter() {
            let group = events.has_implicit_trades().then(|| RecordedGroup::parse(event)).flatten();
            let (ordinal, group_index) =
                (self.count_trades(), group.is_some().then_some(self.groups.len() as u32));
            let StreamBuffer { bytes, events, .. } = self.get_buffer_mut(stream);
            let start_offset = bytes.len();
            reserve_items(bytes, event.len());
            bytes.extend_from_slice(event);
            let end_offset = to_offset(bytes.len());
            reserve_items(events, 1);
            events.push(EventPosition { log_index, ordinal, end_offset, group_index });
            self.byte_count += event.len() + size_of::<EventPosition>();
            if let Some(group) = group {
                assert_eq!(stream, group.submitter.into(), "a group is in its submitter's stream");
                self.add_group(log_index, &group, start_offset as u32..end_offset);
            }
        }
        self.through_index = log_index;
    }

    fn add_group(&mut self, log_index: LogIndex, group: &RecordedGroup, event: Range<u32>) {
        let (first_ordinal, group_index) = (self.count_trades(), self.groups.len() as u32);
        let (mut ordinal, TradeNumber(first_number)) = (first_ordinal, group.get_first_number());
        let prefix_start = event.start + get_offset(group.event, group.id_prefix) as u32;
        let is_row_group = matches!(group.results, GroupResults::Rows(_));
        if !is_row_group {
            self.row_positions.clear();
        }
        let is_regular = group.visit_accepted_rows(|AcceptedRow { row, offset, notice }| {
            assert!(
                group.id_prefix.len() + row.id_suffix.len() <= MAX_TRADE_ID_BYTES
                    && row.terms.counterparty.to_index() < MAX_MEMBERS,
                "an accepted row of log index {log_index} has an invalid id or counterparty"
            );
            let received = &mut self.get_buffer_mut(row.terms.counterparty.into()).received;
            let row_offset = event.start + offset as u32;
            let group_and_flag =
                group_index << 1 | u32::from(notice.is_some_and(|it| it.is_unmatched));
            reserve_items(received, 1);
            prefetch_line(received, size_of_val(&received[..]) + 64);
            received.push(ReceivedTrade { ordinal, group_and_flag, row_offset });
            if is_row_group {
                let (submitter, prefix_length) = (group.submitter, group.id_prefix.len() as u8);
                reserve_items(&mut self.row_positions, 1);
                self.row_positions.push(RowPosition {
                    row_offset,
                    prefix_offset: prefix_start,
                    submitter,
                    prefix_length,
                });
            }
            ordinal += 1;
        });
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
            submitter: group.submitter,
            date: group.date,
            is_row_group,
            is_regular,
            event,
            id_prefix: prefix_start..prefix_start + group.id_prefix.len() as u32,
        });
        let trade_bytes =
            size_of::<ReceivedTrade>() + usize::from(is_row_group) * size_of::<RowPosition>();
        self.byte_count += size_of::<Group>() + (ordinal - first_ordinal) as usize * trade_bytes;
    }

    #[inline(always)]
    fn get_submitter_bytes(&self, group: &Group) -> &[u8] {
        &self.streams[StreamId::from(group.submitter).to_index()].bytes
    }

    #[inline(always)]
    pub(super) fn get_id_prefix(&self, group: &Group) -> &[u8] {
        let Range { start, end } = group.id_prefix;
        &self.get_submitter_bytes(group)[start as usize..end as usize]
    }

    pub(super) fn parse_group(&self, group: &Group) -> RecordedGroup<'_> {
        let Range { start, end } = group.event;
        RecordedGroup::parse(&self.get_submitter_bytes(group)[start as usize..end as usize])
            .expect("the event was parsed when it was appended")
    }

    #[inline(always)]
    fn locate_row(&self, trade: &ReceivedTrade) -> (&Group, RowReference<'_>) {
        let group = &self.groups[trade.group_and_flag as usize / 2];
        let reference = RowReference {
            submitter: group.submitter,
            is_in_row_group: group.is_row_group,
            id_prefix: self.get_id_prefix(group),
            bytes: &self.get_submitter_bytes(group)[trade.row_offset as usize..],
        };
        (group, reference)
    }

    /// Returns the number of the first trade.
    #[inline]
    pub(super) fn get_first_number(&self) -> Option<u64> {
        self.number_runs.first().map(|(first_number, _)| *first_number)
    }

    /// Returns the ordinal of the trade `number`, if [`Self::get_row`] has it, and starts to load its position.
    #[inline]
    pub(super) fn prefetch_trade(&self, TradeNumber(number): TradeNumber) -> Option<u32> {
        let run_index = self.number_runs.partition_point(|run| run.0 <= number).checked_sub(1)?;
        let (first_number, first_ordinal) = self.number_runs[run_index];
        let ordinal = first_ordinal.checked_add((number - first_number).try_into().ok()?)?;
        let end = self.number_runs.get(run_index + 1).map_or(self.count_trades(), |run| run.1);
        let index = ordinal.checked_sub(self.count_trades() - self.row_positions.len() as u32)?;
        (ordinal < end).then_some(())?;
        prefetch_line(&self.row_positions[index as usize..], 0);
        Some(ordinal)
    }

    /// `ordinal` is from [`Self::prefetch_trade`].
    #[inline]
    pub(super) fn get_row(&self, ordinal: u32) -> RowReference<'_> {
        let index = self.row_positions.len() - (self.count_trades() - ordinal) as usize;
        let RowPosition { row_offset, prefix_offset, submitter, prefix_length } =
            self.row_positions[index];
        let bytes = &self.streams[StreamId::from(submitter).to_index()].bytes;
        RowReference {
            submitter,
            is_in_row_group: true,
            id_prefix: &bytes[prefix_offset as usize..][..prefix_length.into()],
            bytes: &bytes[row_offset as usize..],
        }
    }

    /// Returns the events of `stream` after `after_index`, without the derived ones.
    pub(super) fn iter_events(
        &self,
        stream: StreamId,
        after_index: LogIndex,
    ) -> impl Iterator<Item = StoredEvent<'_>> {
        let buffer = self.streams.get(stream.to_index());
        buffer.into_iter().flat_map(move |StreamBuffer { bytes, events, .. }| {
            let first = events.partition_point(|event| event.log_index <= after_index);
            let mut start = events[..first].last().map_or(0, |event| event.end_offset as usize);
            events[first..].iter().map(move |event| {
                let end = event.end_offset as usize;
                StoredEvent {
                    log_index: event.log_index,
                    ordinal: event.ordinal,
                    bytes: &bytes[std::mem::replace(&mut start, end)..end],
                    group: event.group_index.map(|index| &self.groups[index as usize]),
                }
            })
        })
    }

    /// Appends the receiver's frame of `trade`.
    #[inline(always)]
    fn write_trade(&self, trade: &ReceivedTrade, output: &mut Vec<u8>) {
        let (group, reference) = self.locate_row(trade);
        let Group { log_index, date, submitter, is_row_group: is_notice, .. } = *group;
        let number = group.get_number(trade.ordinal);
        let origin = |submitter_side| Origin {
            log_index,
            number,
            date,
            submitter,
            submitter_side,
            is_notice,
        };
        let write_id = |id_suffix: &[u8], output: &mut Vec<u8>| {
            output.extend_from_slice(reference.id_prefix);
            output.extend_from_slice(id_suffix);
        };
        let write_notice = |optional_terms, output: &mut Vec<u8>| {
            if is_notice {
                let is_unmatched = trade.group_and_flag & 1 == 1;
                Notice { is_unmatched, optional_terms }.write_fields(output);
            }
        };
        let (row_bytes, mut bytes) = (reference.bytes, reference.bytes);
        if let Some(TradeRow { id_suffix, terms }) = TradeRow::decode_fast(&mut bytes) {
            // Such a row has the shortest varints, so its values are copied. A member's id takes
            // one or two bytes, and a signature follows the rows.
            let start = id_suffix.len() + 3 + usize::from(terms.counterparty.0 >= 0x80);
            let length = row_bytes.len() - bytes.len() - start;
            let values = row_bytes[start..].first_chunk::<16>().expect("a signature is longer");
            let copy_values = |output: &mut Vec<u8>| {
                write_truncated(values, length, output);
                write_notice(&[], output);
            };
            write_received_frame(
                origin(terms.side),
                |it| write_id(id_suffix, it),
                copy_values,
                output,
            );
        } else {
            let TermsRow { row: TradeRow { id_suffix, terms }, optional_terms, .. } =
                reference.read_row();
            let encode_values = |output: &mut Vec<u8>| {
                write_values(&terms, output);
                write_notice(optional_terms, output);
            };
            write_received_frame(
                origin(terms.side),
                |it| write_id(id_suffix, it),
                encode_values,
                output,
            );
        }
    }

    /// Writes and removes the first `trades`, up to `end_ordinal`. Returns `None` if the page is full.
    fn write_received_frames(
        &self,
        trades: &mut &[ReceivedTrade],
        end_ordinal: u32,
        writer: &mut PageWriter,
    ) -> Option<()> {
        while let Some(trade) = trades.first().filter(|trade| trade.ordinal < end_ordinal) {
            if let Some((_, row)) = trades.get(PREFETCH_TRADES).map(|it| self.locate_row(it)) {
                row.prefetch_bytes();
            }
            self.write_trade(trade, writer.begin_frame(self.locate_row(trade).0.log_index)?);
            *trades = &trades[1..];
        }
        Some(())
    }

    /// Returns false if `max_bytes` ended the page.
    pub(super) fn extend_page(
        &self,
        stream: StreamId,
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> bool {
        let after_index = page.through_index;
        let trades = self.streams.get(stream.to_index()).map_or(&[][..], |it| &it.received);
        let is_earlier = |it: &ReceivedTrade| self.locate_row(it).0.log_index <= after_index;
        let mut trades = &trades[trades.partition_point(is_earlier)..];
        let mut writer = PageWriter::new(page, max_bytes);
        writer.reserve_trades(trades.len());
        let mut write_frames = || {
            for event in self.iter_events(stream, after_index) {
                self.write_received_frames(&mut trades, event.ordinal, &mut writer)?;
                write_frame(event.log_index, event.bytes, writer.begin_frame(event.log_index)?);
            }
            self.write_received_frames(&mut trades, u32::MAX, &mut writer)
        };
        let is_complete = write_frames().is_some() && writer.end_entry();
        if is_complete {
            page.advance_to(self.through_index);
        }
        is_complete
    }
}
