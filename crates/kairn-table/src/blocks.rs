//! Cuts CSV text into blocks of whole records, which threads can parse independently.

use std::io::Read;

use memchr::{memchr, memchr_iter, memrchr};

use crate::error::InputError;

/// About a millisecond of parsing, so that a block does not hold a shared thread for long.
pub(super) const BLOCK_BYTES: usize = 256 * 1024;

pub(super) struct TextBlock {
    /// A line feed, then whole records. It keeps a CSV reader from removing a byte order mark.
    pub(super) text: Vec<u8>,
    /// The number of lines of the file before the first record.
    pub(super) preceding_line_count: u64,
    pub(super) end_byte_offset: u64,
    /// Whether the last line feed was added, because the file ends with a digit.
    pub(super) ends_in_open_number: bool,
}

pub(super) struct BlockSplitter {
    name: String,
    /// `None` after the end of the file or an error.
    source: Option<Box<dyn Read + Send>>,
    pub(super) separator: u8,
    /// A line feed, then the text that is in no block yet.
    pending: Vec<u8>,
    line_count: u64,
    byte_offset: u64,
    ends_in_open_number: bool,
}

impl BlockSplitter {
    /// Reads the start of `source`, for [`Self::get_head`].
    pub(super) fn new(name: &str, source: Box<dyn Read + Send>) -> Result<Self, InputError> {
        let mut splitter = Self {
            name: name.to_owned(),
            source: Some(source),
            separator: b',',
            pending: vec![b'\n'],
            line_count: 0,
            byte_offset: 0,
            ends_in_open_number: false,
        };
        splitter.read_more()?;
        Ok(splitter)
    }

    /// Returns the start of the file, before any block is taken. Every line ends with a line feed.
    pub(super) fn get_head(&self) -> &[u8] {
        &self.pending[1..]
    }

    /// Reads at least as much as is pending, so that a long record is scanned only a few times.
    fn read_more(&mut self) -> Result<(), InputError> {
        let Some(mut source) = self.source.take() else { return Ok(()) };
        let (start, limit) = (self.pending.len(), self.pending.len().max(BLOCK_BYTES));
        self.pending.reserve(limit + 1);
        let byte_count = source.by_ref().take(limit as u64).read_to_end(&mut self.pending);
        let byte_count = byte_count.map_err(|error| InputError::new(&self.name, None, error))?;
        if byte_count == limit {
            self.source = Some(source);
        } else if self.pending.last() != Some(&b'\n') {
            self.ends_in_open_number = self.pending.last().is_some_and(u8::is_ascii_digit);
            self.pending.push(b'\n');
        }
        // The previous read may have ended with a CR.
        replace_bare_carriage_returns(&mut self.pending[start - 1..]);
        Ok(())
    }

    fn read_block(&mut self) -> Result<Option<TextBlock>, InputError> {
        let end = loop {
            self.read_more()?;
            match find_end_of_records(&self.pending, self.separator) {
                1 if self.source.is_some() => {}
                1 if self.pending.len() == 1 => return Ok(None),
                1 => {
                    let line = Some(self.line_count + 1);
                    return Err(InputError::new(
                        &self.name,
                        line,
                        "a double quote is never closed",
                    ));
                }
                end => break end,
            }
        };
        let remainder = self.pending[end - 1..].to_vec();
        let mut text = std::mem::replace(&mut self.pending, remainder);
        text.truncate(end);
        let preceding_line_count = self.line_count;
        self.line_count += memchr_iter(b'\n', &text[1..]).count() as u64;
        self.byte_offset += end as u64 - 1;
        Ok(Some(TextBlock {
            text,
            preceding_line_count,
            end_byte_offset: self.byte_offset,
            ends_in_open_number: self.ends_in_open_number,
        }))
    }
}

impl Iterator for BlockSplitter {
    type Item = Result<TextBlock, InputError>;

    /// An error ends the iteration.
    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().inspect_err(|_| self.pending.truncate(1)).transpose()
    }
}

/// Replaces each CR that no LF follows with an LF, so that a file may mix its line ends. The last
/// byte stays, because its successor is unknown.
fn replace_bare_carriage_returns(text: &mut [u8]) {
    let mut start = 0;
    while let Some(offset) = memchr(b'\r', &text[start..]) {
        start += offset + 1;
        if text.get(start).is_some_and(|next| *next != b'\n') {
            text[start - 1] = b'\n';
        }
    }
}

/// Returns the offset after the last line feed outside double quotes. `text` starts with one.
fn find_end_of_records(text: &[u8], separator: u8) -> usize {
    let (mut end, mut start) = (0, 0);
    loop {
        // Only a quote at the start of a field opens one.
        let mut quotes = memchr_iter(b'"', &text[start..]).map(|offset| start + offset);
        let opening = quotes.find(|index| [separator, b'\n'].contains(&text[index - 1]));
        let unquoted = &text[start..opening.unwrap_or(text.len())];
        end = memrchr(b'\n', unquoted).map_or(end, |offset| start + offset + 1);
        let Some(opening) = opening else { return end };
        start = opening;
        // A doubled quote closes the field and opens it again.
        while text.get(start) == Some(&b'"') {
            let Some(length) = memchr(b'"', &text[start + 1..]) else { return end };
            start += length + 2;
        }
    }
}
