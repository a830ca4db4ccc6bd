//! Separates the accepted trades from the rest of the streams.
//!
//! A residual is a sequence of frames, one for each event but `TradeReceived`. Each holds the number
//! of trades received since the entry's previous event, then a literal. For a trade group the literal
//! ends at the id prefix, and is followed by the prefix's length and by pairs: a literal, and a
//! count of accepted rows shifted left by one. The low bit is set if those rows are in the literal.

use std::ops::Range;

use kairn_protocol::{
    LogIndex, Outcome, Principal, Receipt, Signature, StreamId, TradeAck, TradeAcks, decode_next,
    limits::{MAX_MEMBERS, MAX_TRADE_ID_BYTES},
};

use super::{COMMAND_RECORDED_TAG, PREFETCH_BYTES, SUBMIT_TRADES_TAG, TRADE_RECEIVED_TAG, Terms};
use crate::{
    history::span::{Span, read_frame, write_frame},
    packing::{
        count_varint_bytes, read_bytes, read_varint, strip_bytes, strip_varint, write_bytes,
        write_varint,
    },
    prefetch::prefetch_line,
};

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub id_suffix: &'a [u8],
    pub terms: Terms,
}

/// What the trades of one signed group share.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    pub log_index: LogIndex,
    pub submitter: u16,
    pub date: u16,
    pub id_prefix: &'a [u8],
}

impl Row<'_> {
    /// Returns the rest of `frames`, if they start with exactly this trade's `TradeReceived`.
    #[inline(always)]
    fn strip_received_frame<'a>(
        &self,
        origin: Origin,
        number: u64,
        mut frames: &'a [u8],
    ) -> Option<&'a [u8]> {
        let input = &mut frames;
        strip_varint(input, origin.log_index)?;
        let event_length = *input.split_off_first()?;
        let remaining_length = input.len().checked_sub(event_length.into())?;
        strip_bytes(input, &[TRADE_RECEIVED_TAG])?;
        strip_varint(input, number)?;
        strip_varint(input, origin.date.into())?;
        strip_bytes(input, &[(origin.id_prefix.len() + self.id_suffix.len()) as u8])?;
        strip_bytes(input, origin.id_prefix)?;
        strip_bytes(input, self.id_suffix)?;
        strip_bytes(input, &[self.terms.side ^ 1])?;
        strip_varint(input, origin.submitter.into())?;
        for value in self.terms.values {
            strip_varint(input, value)?;
        }
        (frames.len() == remaining_length).then_some(frames)
    }
}

/// The accepted rows of one signed group, of which there is at least one.
pub(super) struct Group<'a> {
    pub origin: Origin<'a>,
    pub first_number: u64,
    pub rows: Range<usize>,
}

#[derive(Default)]
pub(in crate::history) struct Extraction<'a> {
    /// In order of trade number within each span.
    pub(super) groups: Vec<Group<'a>>,
    pub(super) rows: Vec<Row<'a>>,
    /// Indexed by stream id; `None` for a stream without events.
    pub residuals: Vec<Option<Vec<u8>>>,
}

/// Returns `None` if `spans` have no trade, or if a table would not reproduce their exact bytes.
pub(in crate::history) fn extract_trades<'a>(
    spans: impl Iterator<Item = &'a Span> + Clone,
) -> Option<Extraction<'a>> {
    let mut extraction = Extraction::default();
    // A trade's two events seldom have fewer bytes.
    extraction.rows.reserve(spans.clone().map(|span| span.byte_count).sum::<usize>() / 64);
    for span in spans {
        let (first_group, first_row) = (extraction.groups.len(), extraction.rows.len());
        let mut received_count = 0;
        for (stream, buffer) in span.iter_streams().filter(|(_, it)| !it.frames.is_empty()) {
            received_count += extraction.split_stream(stream, &buffer.frames)?;
        }
        extraction.groups[first_group..].sort_unstable_by_key(|group| group.first_number);
        (received_count == extraction.rows.len() - first_row).then_some(())?;
        extraction.compare_received_frames(span, first_group)?;
    }
    let groups = &extraction.groups;
    (!groups.is_empty() && groups.is_sorted_by_key(|it| it.origin.log_index)).then_some(extraction)
}

/// A `CommandRecorded` event of a group with an accepted trade. The slices are parts of the event.
struct RecordedGroup<'a> {
    date: u16,
    id_prefix: &'a [u8],
    rows: &'a [u8],
    acks: TradeAcks,
}

impl<'a> RecordedGroup<'a> {
    fn parse(event: &'a [u8]) -> Option<Self> {
        let mut input = event.strip_prefix(&[COMMAND_RECORDED_TAG])?;
        let (.., mut payload): (u32, Principal, u64, &[u8]) = decode_next(&mut input).ok()?;
        let (SUBMIT_TRADES_TAG, date, id_prefix, rows) = decode_next(&mut payload).ok()? else {
            return None;
        };
        input.split_off(..size_of::<Signature>())?;
        let Outcome::Applied(Receipt::Trades(acks)) = decode_next(&mut input).ok()? else {
            return None;
        };
        (acks.exceptions.len() < acks.row_count as usize).then_some(Self {
            date,
            id_prefix,
            rows,
            acks,
        })
    }
}

/// Also returns whether its varints are the shortest, as a reader writes them. A member may pad them.
#[inline(always)]
fn parse_row<'a>(input: &mut &'a [u8]) -> Option<(Row<'a>, bool)> {
    let input_length = input.len();
    let id_suffix = read_bytes(input)?;
    let side = match input.first()? {
        ..=1 => *input.split_off_first()?,
        _ => read_varint(input).filter(|side| *side <= 1)? as u8,
    };
    let receiver = u16::try_from(read_varint(input)?).ok()?;
    let values = [read_varint(input)?, read_varint(input)?, read_varint(input)?];
    let value_bytes: usize = values.iter().map(|value| count_varint_bytes(*value)).sum();
    let min_length = 2 + id_suffix.len() + count_varint_bytes(receiver.into()) + value_bytes;
    let row = Row { id_suffix, terms: Terms { side, receiver, values } };
    Some((row, input_length - input.len() == min_length))
}

impl<'a> Extraction<'a> {
    /// Returns the number of `TradeReceived` events in `frames`.
    fn split_stream(&mut self, stream: StreamId, mut frames: &'a [u8]) -> Option<usize> {
        self.residuals.resize(self.residuals.len().max(stream.to_index() + 1), None);
        let mut residual = self.residuals[stream.to_index()].take().unwrap_or_default();
        let (mut last_index, mut preceding_count, mut received_count) = (0, 0, 0);
        let mut residual_event = Vec::new();
        while !frames.is_empty() {
            prefetch_line(frames, PREFETCH_BYTES);
            let (log_index, event) = read_frame(&mut frames)?;
            if log_index != std::mem::replace(&mut last_index, log_index) {
                preceding_count = 0;
            }
            if event.first() == Some(&TRADE_RECEIVED_TAG) {
                preceding_count += 1;
                received_count += 1;
                continue;
            }
            residual_event.clear();
            write_varint(std::mem::take(&mut preceding_count), &mut residual_event);
            match RecordedGroup::parse(event) {
                Some(group) => {
                    self.split_group(stream, log_index, event, group, &mut residual_event)?
                }
                None => write_bytes(event, &mut residual_event),
            }
            write_frame(log_index, &residual_event, &mut residual);
        }
        self.residuals[stream.to_index()] = Some(residual);
        Some(received_count)
    }

    fn split_group(
        &mut self,
        stream: StreamId,
        log_index: LogIndex,
        event: &'a [u8],
        RecordedGroup { date, id_prefix, rows, acks }: RecordedGroup<'a>,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let submitter = stream.to_index().checked_sub(1).filter(|it| *it < MAX_MEMBERS)? as u16;
        let get_offset = |part: &[u8]| part.as_ptr().addr() - event.as_ptr().addr();
        write_bytes(&event[..get_offset(id_prefix)], output);
        write_varint(id_prefix.len() as u64, output);
        let mut literal = get_offset(id_prefix) + id_prefix.len()..get_offset(rows);
        let mut write_pair = |literal: Range<usize>, row_count: u64, is_in_literal: bool| {
            write_bytes(&event[literal], output);
            write_varint(row_count << 1 | u64::from(is_in_literal), output);
        };
        let (mut input, first_row, mut row_count) = (&event[literal.end..], self.rows.len(), 0);
        for ack in acks.iter() {
            prefetch_line(input, PREFETCH_BYTES);
            prefetch_line(&self.rows[self.rows.len()..], PREFETCH_BYTES);
            let start = get_offset(input);
            let (row, is_canonical) = parse_row(&mut input)?;
            let is_accepted = matches!(ack, TradeAck::Accepted(_));
            if is_accepted {
                let is_valid = id_prefix.len() + row.id_suffix.len() <= MAX_TRADE_ID_BYTES
                    && usize::from(row.terms.receiver) < MAX_MEMBERS;
                self.rows.push(is_valid.then_some(row)?);
                if is_canonical {
                    row_count += 1;
                    continue;
                }
            }
            if row_count > 0 {
                write_pair(literal.clone(), std::mem::take(&mut row_count), false);
                literal.start = start;
            }
            literal.end = get_offset(input);
            if is_accepted {
                write_pair(literal.clone(), 1, true);
                literal.start = literal.end;
            }
        }
        write_pair(literal, row_count, false);
        write_pair(get_offset(input)..event.len(), 0, false);
        let origin = Origin { log_index, submitter, date, id_prefix };
        let (first_number, rows) = (acks.first_number.0, first_row..self.rows.len());
        // A reader assigns the trades of one submitter and entry to its groups by number.
        let is_ordered = self.groups.last().is_none_or(|last| {
            (last.origin.submitter, last.origin.log_index) != (submitter, log_index)
                || last.first_number < first_number
        });
        is_ordered.then(|| self.groups.push(Group { origin, first_number, rows }))
    }

    /// Checks that each row from `first_group` on gives its receiver's next `TradeReceived` frame.
    fn compare_received_frames(&self, span: &Span, first_group: usize) -> Option<()> {
        let mut cursors: Vec<_> =
            span.iter_streams().skip(1).map(|(_, it)| &it.frames[..]).collect();
        for Group { origin, first_number, rows } in &self.groups[first_group..] {
            let numbers = *first_number..first_number.checked_add(rows.len() as u64)?;
            for (number, row) in numbers.zip(&self.rows[rows.clone()]) {
                let frames = cursors.get_mut(usize::from(row.terms.receiver))?;
                // The processor does not follow hundreds of streams by itself.
                prefetch_line(frames, 128);
                *frames = loop {
                    match row.strip_received_frame(*origin, number, frames) {
                        Some(remainder) => break remainder,
                        None => read_frame(frames)?,
                    };
                };
            }
        }
        Some(())
    }
}
