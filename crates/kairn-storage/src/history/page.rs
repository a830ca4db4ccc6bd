//! Pages of a stream, which end at a log index.

use kairn_protocol::LogIndex;

use crate::packing::{read_bytes, read_varint, write_bytes, write_varint};

/// Appends an encoded [`kairn_protocol::EventFrame`].
#[inline]
pub(super) fn write_frame(log_index: LogIndex, event: &[u8], output: &mut Vec<u8>) {
    write_varint(log_index, output);
    write_bytes(event, output);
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

    /// Appends those of `frames` that follow this page. Returns whether all fitted in `max_bytes`,
    /// or `None` if they are malformed.
    pub(super) fn extend_from_frames(
        &mut self,
        mut frames: &[u8],
        max_bytes: usize,
    ) -> Option<bool> {
        let (after_index, mut last_index) = (self.through_index, 0);
        let mut writer = PageWriter::new(self, max_bytes);
        while !frames.is_empty() {
            let (log_index, event) = (read_varint(&mut frames)?, read_bytes(&mut frames)?);
            (std::mem::replace(&mut last_index, log_index) <= log_index).then_some(())?;
            if log_index > after_index {
                let Some(output) = writer.begin_frame(log_index) else { return Some(false) };
                write_frame(log_index, event, output);
            }
        }
        Some(writer.end_entry())
    }
}

/// Extends a page by whole log indexes: up to `max_bytes`, but an empty page by at least one.
pub(super) struct PageWriter<'a> {
    page: &'a mut HistoryPage,
    max_bytes: usize,
    /// The log index of the last frame, and the offset of the first frame with that index.
    log_index: LogIndex,
    entry_offset: usize,
}

impl<'a> PageWriter<'a> {
    pub fn new(page: &'a mut HistoryPage, max_bytes: usize) -> Self {
        Self { log_index: page.through_index, entry_offset: page.frames.len(), page, max_bytes }
    }

    /// Reserves memory for about `trade_count` more trades.
    pub fn reserve_trades(&mut self, trade_count: usize) {
        const TYPICAL_FRAME_BYTES: usize = 72;
        self.page.frames.reserve((trade_count * TYPICAL_FRAME_BYTES).min(self.max_bytes));
    }

    /// Returns the buffer for the next frame, or `None` if the page is full. The writer must then
    /// be dropped.
    #[inline(always)]
    pub fn begin_frame(&mut self, log_index: LogIndex) -> Option<&mut Vec<u8>> {
        if log_index != self.log_index {
            (self.end_entry() && self.entry_offset < self.max_bytes.max(1)).then_some(())?;
            self.log_index = log_index;
        }
        Some(&mut self.page.frames)
    }

    /// Must follow the last frame. Returns false if the last log index did not fit, and was removed.
    #[inline]
    pub fn end_entry(&mut self) -> bool {
        let length = self.page.frames.len();
        if (1..length).contains(&self.entry_offset) && length > self.max_bytes {
            self.page.frames.truncate(self.entry_offset);
            return false;
        }
        self.entry_offset = length;
        self.page.advance_to(self.log_index);
        true
    }
}
