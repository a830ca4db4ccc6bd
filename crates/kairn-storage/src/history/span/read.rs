//! Reads one stream of a span.

use kairn_protocol::{
    LogIndex, StreamId, TradeRow,
    limits::{MAX_MEMBERS, MAX_TRADE_ID_BYTES},
    prefetch_line,
};

use super::{EventPosition, Group, Item, Span};
use crate::{
    history::{
        group::{Notice, Origin, write_match_notice, write_received_frame},
        page::{HistoryPage, PageWriter, write_frame},
    },
    packing::{get_offset, write_truncated},
    trade_rows::{EncodedRow, TermsRow, read_row, read_trade_row, write_values},
};

const _: () = assert!(MAX_MEMBERS <= 1 << 14, "a member's id has at most two bytes");
/// A read loads the bytes of the item that is this many ahead.
const PREFETCH_ITEMS: usize = 12;

pub(in crate::history) enum StreamEvent<'a> {
    Encoded(EventPosition, &'a [u8]),
    Group(&'a Group),
    ReceivedTrade(ReceivedTrade<'a>),
    /// A `MatchChanged` that reports a match. [`StreamReader::numbers`] has its trades.
    Matches(EventPosition),
}

pub(in crate::history) struct ReceivedTrade<'a> {
    group: &'a Group,
    ordinal: u32,
    row_offset: u32,
    is_unmatched: bool,
}

pub(in crate::history) struct StreamReader<'a> {
    span: &'a Span,
    items: &'a [Item],
    /// Whether the caller reads the rows of received trades.
    needs_rows: bool,
    /// Those of the last [`StreamEvent::Matches`], in ascending order.
    pub numbers: Vec<u64>,
}

impl<'a> StreamReader<'a> {
    #[inline(always)]
    fn prefetch_item(&self, item: Item) {
        let Span { bytes, groups, positions, .. } = self.span;
        match item {
            Item::ReceivedTrade { .. } if !self.needs_rows => {}
            Item::ReceivedTrade { group, row_offset, .. } => {
                prefetch_line(std::slice::from_ref(&groups[group as usize].log_index), 0);
                [0, 64].into_iter().for_each(|it| prefetch_line(bytes, row_offset as usize + it));
            }
            Item::Group { group } => self.span.prefetch_group(&groups[group as usize]),
            Item::Event { position, .. } | Item::Match { position, .. } => {
                prefetch_line(&positions[position as usize..], 0)
            }
        }
    }

    #[inline(always)]
    fn take_item(&mut self) -> Option<Item> {
        if let Some(item) = self.items.get(PREFETCH_ITEMS) {
            self.prefetch_item(*item);
        }
        self.items.split_off_first().copied()
    }

    #[inline(always)]
    pub fn read_event(&mut self) -> Option<StreamEvent<'a>> {
        let Span { groups, positions, .. } = self.span;
        Some(match self.take_item()? {
            Item::Event { position, start_offset, end_offset } => StreamEvent::Encoded(
                positions[position as usize],
                self.span.get_bytes(&(start_offset..end_offset)),
            ),
            Item::Group { group } => StreamEvent::Group(&groups[group as usize]),
            Item::ReceivedTrade { group, ordinal, row_offset, is_unmatched } => {
                let group = &groups[group as usize];
                let trade = ReceivedTrade { group, ordinal, row_offset, is_unmatched };
                StreamEvent::ReceivedTrade(trade)
            }
            Item::Match { position, number } => {
                self.numbers.clear();
                self.numbers.push(number);
                while let Some(&Item::Match { position: next, number }) = self.items.first()
                    && next == position
                {
                    self.numbers.push(number);
                    self.take_item();
                }
                self.numbers.sort_unstable();
                StreamEvent::Matches(positions[position as usize])
            }
        })
    }
}

impl Span {
    fn get_log_index(&self, item: &Item) -> LogIndex {
        match *item {
            Item::Event { position, .. } | Item::Match { position, .. } => {
                self.positions[position as usize].log_index
            }
            Item::Group { group } | Item::ReceivedTrade { group, .. } => {
                self.groups[group as usize].log_index
            }
        }
    }

    /// Returns a reader of the events of `stream` after `after_index`.
    pub(in crate::history) fn open_stream(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        needs_rows: bool,
    ) -> StreamReader<'_> {
        let mut items = self.streams.get(stream.to_index()).map_or(&[][..], |it| &it.items);
        if after_index > self.after_index {
            items = &items[items.partition_point(|it| self.get_log_index(it) <= after_index)..];
        }
        let reader = StreamReader { span: self, items, needs_rows, numbers: Vec::new() };
        items.iter().take(PREFETCH_ITEMS).for_each(|item| reader.prefetch_item(*item));
        reader
    }

    /// Appends the receiver's frame of `trade`.
    #[inline(always)]
    fn write_trade(&self, trade: &ReceivedTrade, output: &mut Vec<u8>) {
        let Group { log_index, date, submitter, is_row_group, ref id_prefix, .. } = *trade.group;
        let mut input = &self.bytes[trade.row_offset as usize..];
        let row = match is_row_group {
            true => read_row(&mut input),
            false => {
                read_trade_row(&mut input).map(TermsRow::from_trade_row).map(EncodedRow::Terms)
            }
        };
        let Some(EncodedRow::Terms(row)) = row else { panic!("an appended row has changed") };
        let TermsRow { row: TradeRow { id_suffix, terms }, optional_terms, .. } = row;
        let origin = Origin {
            log_index,
            number: trade.group.first_number
                + u64::from(trade.ordinal - trade.group.ordinals.start),
            date,
            submitter,
            submitter_side: terms.side,
            is_notice: is_row_group,
        };
        // A signature follows the rows, so each copy can have a fixed length.
        let id_offset = get_offset(&self.bytes, id_suffix);
        let write_id = |output: &mut Vec<u8>| {
            if !id_prefix.is_empty() {
                self.copy_bytes::<MAX_TRADE_ID_BYTES>(
                    id_prefix.start as usize,
                    id_prefix.len(),
                    output,
                );
            }
            self.copy_bytes::<MAX_TRADE_ID_BYTES>(id_offset, id_suffix.len(), output);
        };
        let write_ending = |output: &mut Vec<u8>| {
            let start = id_offset + id_suffix.len() + 2 + usize::from(terms.counterparty.0 >= 0x80);
            let end = self.bytes.len() - input.len() - row.trailer.len();
            match row.is_canonical {
                true => self.copy_bytes::<32>(start, end - start, output),
                false => write_values(&terms, output),
            }
            if is_row_group {
                Notice { is_unmatched: trade.is_unmatched, optional_terms }.write_fields(output);
            }
        };
        write_received_frame(origin, write_id, write_ending, output);
    }

    /// `length` is at most `N`.
    #[inline(always)]
    fn copy_bytes<const N: usize>(&self, offset: usize, length: usize, output: &mut Vec<u8>) {
        let bytes = self.bytes[offset..].first_chunk::<N>().expect("a signature is longer");
        write_truncated(bytes, length, output);
    }

    /// Returns `None` if the page is full.
    fn write_frames(&self, mut reader: StreamReader, writer: &mut PageWriter) -> Option<()> {
        let mut notice = Vec::new();
        while let Some(event) = reader.read_event() {
            let (log_index, event) = match event {
                StreamEvent::ReceivedTrade(trade) => {
                    self.write_trade(&trade, writer.begin_frame(trade.group.log_index)?);
                    continue;
                }
                StreamEvent::Encoded(position, event) => (position.log_index, event),
                StreamEvent::Group(group) => (group.log_index, self.get_bytes(&group.event)),
                StreamEvent::Matches(position) => {
                    notice.clear();
                    write_match_notice(&reader.numbers, &mut notice);
                    (position.log_index, &notice[..])
                }
            };
            write_frame(log_index, event, writer.begin_frame(log_index)?);
        }
        Some(())
    }

    /// Returns false if `max_bytes` ended the page.
    pub(in crate::history) fn extend_page(
        &self,
        stream: StreamId,
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> bool {
        let reader = self.open_stream(stream, page.through_index, true);
        let mut writer = PageWriter::new(page, max_bytes);
        writer.reserve_trades(reader.items.len() / 2);
        let is_complete = self.write_frames(reader, &mut writer).is_some() && writer.end_entry();
        if is_complete {
            page.advance_to(self.through_index);
        }
        is_complete
    }
}
