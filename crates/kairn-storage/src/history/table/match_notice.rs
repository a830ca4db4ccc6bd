//! The residual body of a `MatchChanged` that reports a match, in format 3.
//!
//! Both parties of a matched trade get one. The body starts with an empty literal. Then comes the distance
//! of each number from the previous one, and of the first from the table's first. A body without any
//! distance lists the duplicates of the stream's previous group, in ascending order.

use kairn_protocol::{RowResult, TradeNumber};

use crate::{
    history::group::write_match_notice,
    packing::{read_varint, write_varint},
    trade_rows::{apply_change, encode_change},
};

/// The state that the writer and the reader of one residual both keep.
#[derive(Default)]
pub(super) struct MatchNotices {
    first_number: u64,
    /// Those of the last `RowGroup` of the current log index.
    duplicates: Vec<u64>,
    numbers: Vec<u64>,
}

impl MatchNotices {
    /// `first_number` is that of the table's first trade.
    pub fn new(first_number: u64) -> Self {
        Self { first_number, ..Self::default() }
    }

    /// Call it before each group. A writer also calls it at each new log index, where a read may start.
    pub fn clear_duplicates(&mut self) {
        self.duplicates.clear();
    }

    #[inline]
    pub fn add_result(&mut self, result: RowResult) {
        if let RowResult::Duplicate(TradeNumber(number)) = result {
            self.duplicates.push(number);
        }
    }

    /// Appends the body of the notice of `numbers`, which ascend.
    #[inline(always)]
    pub fn write_body(&mut self, numbers: &[u64], output: &mut Vec<u8>) {
        output.push(0);
        if self.duplicates.len() == numbers.len() {
            self.duplicates.sort_unstable();
            if self.duplicates.iter().eq(numbers) {
                return;
            }
        }
        let mut previous = self.first_number;
        for number in numbers {
            write_varint(encode_change(std::mem::replace(&mut previous, *number), *number), output);
        }
    }

    /// Appends the event. `body` follows the empty literal.
    pub fn write_event(&mut self, mut body: &[u8], output: &mut Vec<u8>) -> Option<()> {
        if body.is_empty() {
            self.duplicates.sort_unstable();
            write_match_notice(&self.duplicates, output);
            return Some(());
        }
        let mut number = self.first_number;
        self.numbers.clear();
        while !body.is_empty() {
            number = apply_change(number, read_varint(&mut body)?);
            self.numbers.push(number);
        }
        write_match_notice(&self.numbers, output);
        Some(())
    }
}
