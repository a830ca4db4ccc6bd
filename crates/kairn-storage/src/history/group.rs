//! A recorded trade group, from which the `TradeReceived` events of its accepted rows are derived.

use std::ops::Range;

use kairn_protocol::{
    LogIndex, MemberId, Outcome, Principal, Receipt, Side, Signature, TradeAcks, TradeRow,
    decode_next,
};

use crate::{
    packing::{get_offset, write_varint},
    trade_rows::{parse_trade_group, read_trade_row},
};

/// The indexes of variants of `Event`.
const TRADE_RECEIVED_TAG: u8 = 0;
const COMMAND_RECORDED_TAG: u8 = 1;

/// A `CommandRecorded` event of a group with an accepted trade. The slices are parts of the event.
pub(super) struct RecordedGroup<'a> {
    pub event: &'a [u8],
    pub submitter: MemberId,
    pub date: u16,
    pub id_prefix: &'a [u8],
    pub rows: &'a [u8],
    pub acks: TradeAcks,
}

pub(super) struct GroupRow<'a> {
    pub row: TradeRow<'a>,
    /// Its bytes in the event.
    pub range: Range<usize>,
    pub is_accepted: bool,
    /// Whether all its varints are the shortest.
    pub is_canonical: bool,
}

impl<'a> RecordedGroup<'a> {
    pub fn parse(event: &'a [u8]) -> Option<Self> {
        let mut input = event.strip_prefix(&[COMMAND_RECORDED_TAG])?;
        let (_, Principal::Member(submitter), _, payload): (u32, _, u64, _) =
            decode_next(&mut input).ok()?
        else {
            return None;
        };
        let (date, id_prefix, rows) = parse_trade_group(payload)?;
        input.split_off(..size_of::<Signature>())?;
        let Outcome::Applied(Receipt::Trades(acks)) = decode_next(&mut input).ok()? else {
            return None;
        };
        let has_trades = acks.exceptions.len() < acks.row_count as usize;
        has_trades.then_some(Self { event, submitter, date, id_prefix, rows, acks })
    }

    #[inline(always)]
    pub fn visit_rows(&self, mut visit: impl FnMut(GroupRow<'a>)) {
        let mut input = &self.event[get_offset(self.event, self.rows)..];
        let mut exceptions = &self.acks.exceptions[..];
        for row_index in 0..self.acks.row_count {
            let start = self.event.len() - input.len();
            let (row, is_canonical) =
                read_trade_row(&mut input).expect("a group with acknowledgements has valid rows");
            let is_accepted = exceptions.first().is_none_or(|(index, _)| *index != row_index);
            exceptions = &exceptions[usize::from(!is_accepted)..];
            let range = start..self.event.len() - input.len();
            visit(GroupRow { row, range, is_accepted, is_canonical });
        }
    }
}

/// A `TradeReceived` event, without its id and its values.
pub(super) struct Origin {
    pub log_index: LogIndex,
    pub number: u64,
    pub date: u16,
    pub submitter: MemberId,
    pub submitter_side: Side,
}

/// Appends the frame of a `TradeReceived`. `write_id` appends the characters of the id, and
/// `write_values` the instrument, the quantity and the amount.
#[inline(always)]
pub(super) fn write_received_frame(
    origin: Origin,
    write_id: impl FnOnce(&mut Vec<u8>),
    write_values: impl FnOnce(&mut Vec<u8>),
    output: &mut Vec<u8>,
) {
    write_varint(origin.log_index, output);
    // The event has fewer than 128 bytes, so each length is one byte.
    let event_offset = output.len() + 1;
    output.extend_from_slice(&[0, TRADE_RECEIVED_TAG]);
    write_varint(origin.number, output);
    write_varint(origin.date.into(), output);
    output.push(0);
    let id_offset = output.len();
    write_id(output);
    output[id_offset - 1] = (output.len() - id_offset) as u8;
    output.push(origin.submitter_side as u8 ^ 1);
    write_varint(origin.submitter.0.into(), output);
    write_values(output);
    output[event_offset - 1] = (output.len() - event_offset) as u8;
}
