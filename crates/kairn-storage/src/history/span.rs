//! Recent events in memory, by stream.

use kairn_protocol::{BatchId, EventBuffer, LogIndex, StreamId};

use crate::packing::{read_bytes, read_varint, write_bytes, write_varint};

/// The uncompressed size at which a block ends. A read decompresses whole blocks.
const BLOCK_BYTES: usize = 256 << 10;
/// Includes the bytes that [`write_varint`] writes beyond a varint.
const MAX_FRAME_HEADER_BYTES: usize = 18;

/// Appends an encoded [`kairn_protocol::EventFrame`].
#[inline]
pub(super) fn write_frame(log_index: LogIndex, event: &[u8], output: &mut Vec<u8>) {
    write_varint(log_index, output);
    write_bytes(event, output);
}

#[inline(always)]
pub(super) fn read_frame<'a>(input: &mut &'a [u8]) -> Option<(LogIndex, &'a [u8])> {
    Some((read_varint(input)?, read_bytes(input)?))
}

/// All frames of one stream in an interval of log indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HistoryPage {
    /// Consecutive encoded [`kairn_protocol::EventFrame`] values.
    pub frames: Vec<u8>,
    /// The inclusive end of the interval, and the `after_index` of the next read.
    pub through_index: LogIndex,
}

impl HistoryPage {
    pub(super) fn begin_after(after_index: LogIndex) -> Self {
        Self { frames: Vec::new(), through_index: after_index }
    }

    pub(super) fn advance_to(&mut self, through_index: LogIndex) {
        self.through_index = self.through_index.max(through_index);
    }
}

#[derive(Default)]
pub(super) struct StreamBuffer {
    pub frames: Vec<u8>,
    /// Each log index that has frames, and the offset at which they end.
    ends: Vec<(LogIndex, usize)>,
}

impl StreamBuffer {
    pub(super) fn parse(frames: Vec<u8>) -> Option<Self> {
        let mut ends = Vec::new();
        let mut remainder = &frames[..];
        while !remainder.is_empty() {
            let (log_index, _) = read_frame(&mut remainder)?;
            set_end(&mut ends, log_index, frames.len() - remainder.len());
        }
        ends.is_sorted().then_some(Self { frames, ends })
    }

    /// Extends `page` by whole log indexes. Returns false if `max_bytes` ended the page.
    pub(super) fn extend_page(&self, page: &mut HistoryPage, max_bytes: usize) -> bool {
        let first = self.ends.partition_point(|(index, _)| *index <= page.through_index);
        let start_offset = first.checked_sub(1).map_or(0, |previous| self.ends[previous].1);
        let ends = &self.ends[first..];
        let free_bytes = max_bytes.saturating_sub(page.frames.len());
        let count = ends.partition_point(|(_, end)| end - start_offset <= free_bytes);
        let count = count.max(usize::from(page.frames.is_empty())).min(ends.len());
        if let Some((index, end_offset)) = ends[..count].last() {
            page.frames.extend_from_slice(&self.frames[start_offset..*end_offset]);
            page.through_index = *index;
        }
        count == ends.len()
    }

    /// Splits the frames at log-index boundaries. Returns each block with its last log index.
    pub(super) fn iter_blocks(&self) -> impl Iterator<Item = (&[u8], LogIndex)> {
        let mut start = 0;
        self.ends.iter().filter_map(move |(index, end)| {
            let is_block_end = end - start >= BLOCK_BYTES || *end == self.frames.len();
            is_block_end.then(|| (&self.frames[std::mem::replace(&mut start, *end)..*end], *index))
        })
    }
}

fn set_end(ends: &mut Vec<(LogIndex, usize)>, log_index: LogIndex, offset: usize) {
    match ends.last_mut() {
        Some((last_index, end)) if *last_index == log_index => *end = offset,
        _ => ends.push((log_index, offset)),
    }
}

/// The events of all streams in `(after_index, through_index]`, which lies within one chunk.
#[derive(Default)]
pub(super) struct Span {
    pub after_index: LogIndex,
    pub through_index: LogIndex,
    /// Indexed by stream id.
    streams: Vec<StreamBuffer>,
    pub byte_count: usize,
    /// Set if this is the last span of that batch's chunk.
    pub sealed_batch: Option<BatchId>,
}

impl Span {
    /// Returns the span of the one entry `log_index`, with buffers that never grow.
    pub(super) fn from_entry(
        after_index: LogIndex,
        log_index: LogIndex,
        events: &EventBuffer,
    ) -> Self {
        let mut capacities = Vec::new();
        for (stream, event) in events.iter() {
            capacities.resize(capacities.len().max(stream.to_index() + 1), 0);
            capacities[stream.to_index()] += MAX_FRAME_HEADER_BYTES + event.len();
        }
        let create_buffer =
            |capacity| StreamBuffer { frames: Vec::with_capacity(capacity), ends: Vec::new() };
        let streams = capacities.into_iter().map(create_buffer).collect();
        let mut span = Self { after_index, streams, ..Self::default() };
        span.append(log_index, events);
        span
    }

    /// Returns an empty span with this one's buffers, whose pages are already mapped. A buffer with
    /// much unused capacity shrinks, so that one large event does not hold memory for ever.
    pub(super) fn recycle_buffers(mut self) -> Self {
        for StreamBuffer { frames, ends } in &mut self.streams {
            frames.shrink_to(frames.len() + frames.len() / 2);
            ends.shrink_to(2 * ends.len());
            frames.clear();
            ends.clear();
        }
        Self { streams: self.streams, ..Self::default() }
    }

    pub(super) fn start_after(self, after_index: LogIndex) -> Self {
        Self { after_index, through_index: after_index, ..self }
    }

    pub(super) fn append(&mut self, log_index: LogIndex, events: &EventBuffer) {
        for (stream, event) in events.iter() {
            if self.streams.len() <= stream.to_index() {
                self.streams.resize_with(stream.to_index() + 1, StreamBuffer::default);
            }
            let StreamBuffer { frames, ends } = &mut self.streams[stream.to_index()];
            let start_offset = frames.len();
            let max_frame_bytes = MAX_FRAME_HEADER_BYTES + event.len();
            if frames.capacity() - start_offset < max_frame_bytes {
                // Doubling would make the cache twice as large as its events.
                frames.reserve_exact(max_frame_bytes + start_offset / 4);
            }
            write_frame(log_index, event, frames);
            set_end(ends, log_index, frames.len());
            self.byte_count += frames.len() - start_offset;
        }
        self.through_index = log_index;
    }

    /// Returns false if `max_bytes` ended the page.
    pub(super) fn extend_page(
        &self,
        stream: StreamId,
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> bool {
        let buffer = self.streams.get(stream.to_index());
        let is_complete = buffer.is_none_or(|buffer| buffer.extend_page(page, max_bytes));
        if is_complete {
            page.advance_to(self.through_index);
        }
        is_complete
    }

    pub(super) fn iter_streams(&self) -> impl Iterator<Item = (StreamId, &StreamBuffer)> {
        (0..).map(StreamId).zip(&self.streams)
    }
}
