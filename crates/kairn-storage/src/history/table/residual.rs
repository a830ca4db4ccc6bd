//! A stream's events, without the trades that a table holds.
//!
//! Each event has the distances of its log index and its ordinal from the previous event's, and then
//! a body of bytes that starts with a literal. For a `TradeGroup` the literal ends at the id prefix,
//! and is followed by the prefix's length and by pairs: a literal, and a count of accepted rows
//! shifted left by one. The low bit is set if those rows are in the literal. A `RowGroup` has the
//! body of [`super::row_group`], and the notice of a match that of [`super::match_notice`].
//!
//! In format 3, one byte precedes the events: the number of tables to whose trades they refer, counting
//! back from their own.

use std::{ops::Range, sync::Arc};

use kairn_protocol::{StreamId, TradeAcks};

use super::{
    has_row_groups, match_notice::MatchNotices, repeats::RepeatFinder, row_group::RowGroupWriter,
};
use crate::{
    history::{
        group::{GroupResults, GroupRow, RecordedGroup, write_match_notice},
        span::{EventPosition, Span, StreamEvent},
    },
    packing::{get_offset, write_bytes, write_varint},
};

pub(in crate::history) struct ResidualWriter<'a> {
    spans: &'a [Arc<Span>],
    is_format_3: bool,
    /// For each span, the result of [`RepeatFinder::count_tables`].
    table_counts: Vec<Vec<u8>>,
    row_groups: RowGroupWriter,
    notices: MatchNotices,
    body: Vec<u8>,
}

impl<'a> ResidualWriter<'a> {
    /// `earlier_tables` are the spans of the chunk's previous tables, newest first.
    pub fn new(
        spans: &'a [Arc<Span>],
        earlier_tables: impl Iterator<Item = &'a [Arc<Span>]>,
    ) -> Self {
        let finder = RepeatFinder::new(std::iter::once(spans).chain(earlier_tables));
        let table_counts = spans.iter().map(|span| finder.count_tables(span)).collect();
        let first_number = spans.iter().find_map(|span| span.get_first_number());
        let notices = MatchNotices::new(first_number.expect("a table has a trade"));
        let (row_groups, body) = Default::default();
        Self { spans, is_format_3: has_row_groups(spans), table_counts, row_groups, notices, body }
    }

    /// Replaces `residual` with that of `stream`. Returns whether the stream has any event.
    pub fn write_residual(&mut self, stream: StreamId, residual: &mut Vec<u8>) -> bool {
        let Self { spans, is_format_3, table_counts, row_groups, notices, body } = self;
        residual.clear();
        residual.extend(is_format_3.then_some(0));
        let (mut last_index, mut last_ordinal, mut first_ordinal) = (0, 0, 0);
        for (span, table_counts) in spans.iter().zip(table_counts) {
            let mut reader = span.open_stream(stream, 0, false);
            while let Some(content) = reader.read_event() {
                let event = match content {
                    StreamEvent::ReceivedTrade(_) => continue,
                    StreamEvent::Encoded(position, _) | StreamEvent::Matches(position) => position,
                    StreamEvent::Group(group) => {
                        EventPosition { log_index: group.log_index, ordinal: group.ordinals.start }
                    }
                };
                body.clear();
                if event.log_index != last_index {
                    notices.clear_duplicates();
                }
                match content {
                    StreamEvent::Encoded(_, bytes) => write_bytes(bytes, body),
                    StreamEvent::Group(group) => match &span.parse_group(group) {
                        recorded @ RecordedGroup { results: GroupResults::Trades(acks), .. } => {
                            write_group(recorded, acks, group.is_regular, body)
                        }
                        recorded @ RecordedGroup {
                            results: GroupResults::Rows(results), ..
                        } => {
                            let counts = &table_counts[group.first_repeat as usize..];
                            let count =
                                row_groups.write_body((recorded, results), counts, notices, body);
                            residual[0] = residual[0].max(count);
                        }
                    },
                    _ if *is_format_3 => notices.write_body(&reader.numbers, body),
                    _ => {
                        let mut notice = Vec::new();
                        write_match_notice(&reader.numbers, &mut notice);
                        write_bytes(&notice, body);
                    }
                }
                let ordinal = first_ordinal + event.ordinal;
                write_varint(event.log_index - last_index, residual);
                write_varint((ordinal - last_ordinal).into(), residual);
                write_bytes(body, residual);
                (last_index, last_ordinal) = (event.log_index, ordinal);
            }
            first_ordinal += span.count_trades();
        }
        residual.len() > usize::from(*is_format_3)
            || spans.iter().any(|span| span.count_received_trades(stream) > 0)
    }
}

fn write_group(group: &RecordedGroup, acks: &TradeAcks, is_regular: bool, output: &mut Vec<u8>) {
    let RecordedGroup { event, id_prefix, rows, .. } = *group;
    let (prefix_offset, rows_offset) = (get_offset(event, id_prefix), get_offset(event, rows));
    write_bytes(&event[..prefix_offset], output);
    write_varint(id_prefix.len() as u64, output);
    let mut write_pair = |literal: Range<usize>, row_count: u32, is_in_literal: bool| {
        write_bytes(&event[literal], output);
        write_varint(u64::from(row_count) << 1 | u64::from(is_in_literal), output);
    };
    let (mut literal, mut row_count) = (prefix_offset + id_prefix.len()..rows_offset, 0);
    if is_regular {
        row_count = acks.row_count;
    } else {
        group.visit_trade_rows(acks, |GroupRow { range, is_accepted, is_canonical, .. }| {
            if is_accepted && is_canonical {
                return row_count += 1;
            }
            if row_count > 0 {
                write_pair(literal.clone(), std::mem::take(&mut row_count), false);
                literal.start = range.start;
            }
            literal.end = range.end;
            if is_accepted {
                write_pair(literal.clone(), 1, true);
                literal.start = literal.end;
            }
        });
    }
    write_pair(literal, row_count, false);
    write_pair(rows_offset + rows.len()..event.len(), 0, false);
}
