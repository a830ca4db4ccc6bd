//! A recorded trade group, from which the counterparties' events of its accepted rows are derived.

use std::ops::Range;

use kairn_protocol::{
    LogIndex, MemberId, OptionalTerms, Outcome, Principal, Receipt, RowResult, RowResults, Side,
    Signature, Terminated, TradeAcks, TradeNumber, TradeRow, decode, decode_next, encode_into,
};

use crate::{
    packing::{get_offset, write_varint},
    trade_rows::{EncodedGroup, EncodedRow, parse_trade_group, read_row, read_trade_row},
};

/// The indexes of variants of `Event`.
const TRADE_RECEIVED_TAG: u8 = 0;
const COMMAND_RECORDED_TAG: u8 = 1;
const MATCH_CHANGED_TAG: u8 = 12;
const COUNTERPARTY_SUBMITTED_TAG: u8 = 20;

/// A `CommandRecorded` event of a `TradeGroup` with an accepted trade, or of a `RowGroup` that applied.
/// The slices are parts of the event.
pub(super) struct RecordedGroup<'a> {
    pub event: &'a [u8],
    pub submitter: MemberId,
    pub date: u16,
    pub id_prefix: &'a [u8],
    pub rows: &'a [u8],
    /// The end of the event.
    pub encoded_outcome: &'a [u8],
    pub results: GroupResults,
}

pub(super) enum GroupResults {
    Trades(TradeAcks),
    Rows(RowResults),
}

/// A row of a `TradeGroup`.
pub(super) struct GroupRow<'a> {
    pub row: TradeRow<'a>,
    /// Its bytes in the event.
    pub range: Range<usize>,
    pub is_accepted: bool,
    /// Whether all its varints are the shortest.
    pub is_canonical: bool,
}

pub(super) struct AcceptedRow<'a> {
    pub row: TradeRow<'a>,
    /// In the event.
    pub offset: usize,
    pub notice: Option<Notice<'a>>,
}

/// What a `CounterpartySubmitted` has beyond the fields of a `TradeReceived`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Notice<'a> {
    pub is_unmatched: bool,
    /// As in the row.
    pub optional_terms: &'a [u8],
}

impl Notice<'_> {
    /// Appends the end of the event.
    #[inline(always)]
    pub fn write_fields(&self, output: &mut Vec<u8>) {
        output.push(self.is_unmatched.into());
        if !self.optional_terms.is_empty() {
            let terms = decode::<Terminated<OptionalTerms>>(self.optional_terms);
            encode_into(&terms.expect("the optional terms were decoded with their row").0, output);
        }
    }
}

impl<'a> RecordedGroup<'a> {
    pub fn parse(event: &'a [u8]) -> Option<Self> {
        let mut input = event.strip_prefix(&[COMMAND_RECORDED_TAG])?;
        let (_, Principal::Member(submitter), _, payload): (u32, _, u64, _) =
            decode_next(&mut input).ok()?
        else {
            return None;
        };
        let EncodedGroup { date, id_prefix, rows, is_row_group } = parse_trade_group(payload)?;
        let encoded_outcome = input.get(size_of::<Signature>()..)?;
        let results = match (decode(encoded_outcome).ok()?, is_row_group) {
            (Outcome::Applied(Receipt::Trades(acks)), false)
                if acks.exceptions.len() < acks.row_count as usize =>
            {
                GroupResults::Trades(acks)
            }
            (Outcome::Applied(Receipt::Rows(results)), true) => GroupResults::Rows(results),
            _ => return None,
        };
        Some(Self { event, submitter, date, id_prefix, rows, encoded_outcome, results })
    }

    pub fn get_first_number(&self) -> TradeNumber {
        match &self.results {
            GroupResults::Trades(acks) => acks.first_number,
            GroupResults::Rows(results) => results.first_number,
        }
    }

    /// Returns the event from the first row on. The fast decoder reads beyond a row.
    #[inline(always)]
    fn get_row_input(&self) -> &'a [u8] {
        &self.event[get_offset(self.event, self.rows)..]
    }

    /// `acks` are this group's.
    #[inline(always)]
    pub fn visit_trade_rows(&self, acks: &TradeAcks, mut visit: impl FnMut(GroupRow<'a>)) {
        let (mut input, mut exceptions) = (self.get_row_input(), &acks.exceptions[..]);
        for row_index in 0..acks.row_count {
            let start = self.event.len() - input.len();
            let (row, is_canonical) =
                read_trade_row(&mut input).expect("a group with acknowledgements has valid rows");
            let is_accepted = exceptions.first().is_none_or(|(index, _)| *index != row_index);
            exceptions = &exceptions[usize::from(!is_accepted)..];
            let range = start..self.event.len() - input.len();
            visit(GroupRow { row, range, is_accepted, is_canonical });
        }
    }

    /// Passes each row with its bytes in the event, and its result. `results` are this group's.
    #[inline(always)]
    pub fn visit_rows(
        &self,
        results: &RowResults,
        mut visit: impl FnMut(EncodedRow<'a>, Range<usize>, RowResult),
    ) {
        let mut input = self.get_row_input();
        for result in results.iter() {
            let start = self.event.len() - input.len();
            let row = read_row(&mut input).expect("a group with results has valid rows");
            let result = result.expect("the ledger has encoded the results");
            visit(row, start..self.event.len() - input.len(), result);
        }
    }

    /// Returns whether this is a `TradeGroup` of which every row is accepted and canonical.
    #[inline(always)]
    pub fn visit_accepted_rows(&self, mut visit: impl FnMut(AcceptedRow<'a>)) -> bool {
        let mut is_regular = matches!(self.results, GroupResults::Trades(_));
        match &self.results {
            GroupResults::Trades(acks) => self.visit_trade_rows(acks, |it| {
                is_regular &= it.is_accepted & it.is_canonical;
                if it.is_accepted {
                    visit(AcceptedRow { row: it.row, offset: it.range.start, notice: None });
                }
            }),
            GroupResults::Rows(results) => self.visit_rows(results, |row, range, result| {
                let RowResult::Accepted { is_unmatched, .. } = result else { return };
                let EncodedRow::Terms(row) = row else { panic!("an accepted row has no terms") };
                let notice = Some(Notice { is_unmatched, optional_terms: row.optional_terms });
                visit(AcceptedRow { row: row.row, offset: range.start, notice });
            }),
        }
        is_regular
    }
}

/// The receiver's event of a trade, without its id and its values.
pub(super) struct Origin {
    pub log_index: LogIndex,
    pub number: u64,
    pub date: u16,
    pub submitter: MemberId,
    pub submitter_side: Side,
    /// Whether the event is a `CounterpartySubmitted`, instead of a `TradeReceived`.
    pub is_notice: bool,
}

/// Appends the frame of a received trade. `write_id` appends the characters of the id, and
/// `write_values` the rest of the event from the instrument on.
#[inline(always)]
pub(super) fn write_received_frame(
    origin: Origin,
    write_id: impl FnOnce(&mut Vec<u8>),
    write_values: impl FnOnce(&mut Vec<u8>),
    output: &mut Vec<u8>,
) {
    write_varint(origin.log_index, output);
    // Without optional terms the event has fewer than 128 bytes, so each length is one byte.
    let event_offset = output.len() + 1;
    let tag = if origin.is_notice { COUNTERPARTY_SUBMITTED_TAG } else { TRADE_RECEIVED_TAG };
    output.extend_from_slice(&[0, tag]);
    write_varint(origin.number, output);
    write_varint(origin.date.into(), output);
    output.push(0);
    let id_offset = output.len();
    write_id(output);
    output[id_offset - 1] = (output.len() - id_offset) as u8;
    output.push(origin.submitter_side as u8 ^ 1);
    write_varint(origin.submitter.0.into(), output);
    write_values(output);
    match output.len() - event_offset {
        length @ ..0x80 => output[event_offset - 1] = length as u8,
        length => widen_length(length, event_offset - 1, output),
    }
}

/// Appends the `MatchChanged` event which reports that the trades `numbers` are matched.
#[inline(always)]
pub(super) fn write_match_notice(numbers: &[u64], output: &mut Vec<u8>) {
    output.push(MATCH_CHANGED_TAG);
    write_varint(numbers.len() as u64, output);
    numbers.iter().for_each(|number| write_varint(*number, output));
    output.push(true.into());
}

/// Replaces the byte at `offset` with the varint of `length`.
#[cold]
fn widen_length(length: usize, offset: usize, output: &mut Vec<u8>) {
    output.splice(offset..=offset, kairn_protocol::encode(&length));
}
