//! The encoded rows of a signed trade group.

use kairn_protocol::{
    AssetId, MatchDigest, MemberId, OptionalTerms, RequestVersion, Side, Terminated, TradeRow,
    TradeTerms, count_encoded_bytes, decode_next, decode_short_varint, limits::MAX_TRADE_ID_BYTES,
    read_varint_pair,
};

use crate::{
    id_codec::IdBuffer,
    packing::{read_bytes, read_varint, write_truncated, write_varint},
};

/// The indexes of the variants `Command::SubmitTrades` and `Command::SubmitRows`.
const SUBMIT_TRADES_TAG: u32 = 0;
const SUBMIT_ROWS_TAG: u32 = 40;
/// Starts a tagged payload.
const TAGGED_MARKER: u8 = 0x7f;
/// Starts a `Row::Match`.
const MATCH_MARKER: u8 = 0xff;
/// Bits of the byte that holds a row's side; see `kairn_protocol::RowGroup`.
const SELL_FLAG: u8 = 1;
const VERSION_FLAG: u8 = 1 << 1;
const OPTIONAL_TERMS_FLAG: u8 = 1 << 4;
/// The flags of a row that has a [`TermsRow::trailer`].
pub(crate) const TRAILER_FLAGS: u8 = VERSION_FLAG | OPTIONAL_TERMS_FLAG;
/// The flags of a row are below this.
pub(crate) const FLAGS_BOUND: u8 = 1 << 6;

/// The slices are parts of a command's payload.
#[derive(Clone, Copy)]
pub(crate) struct EncodedGroup<'a> {
    pub date: u16,
    pub id_prefix: &'a [u8],
    pub rows: &'a [u8],
    /// Whether it is a `RowGroup` of rules 6, whose rows [`read_row`] reads. [`read_trade_row`] reads
    /// those of a `TradeGroup`.
    pub is_row_group: bool,
}

/// Returns the trade group in a command's `payload`, if it has one.
pub(crate) fn parse_trade_group(payload: &[u8]) -> Option<EncodedGroup<'_>> {
    let is_row_group = payload.first() == Some(&TAGGED_MARKER);
    let input = &mut &payload[usize::from(is_row_group)..];
    let expected_tag = if is_row_group { SUBMIT_ROWS_TAG } else { SUBMIT_TRADES_TAG };
    (decode_next::<u32>(input).ok()? == expected_tag).then_some(())?;
    let date = decode_next(input).ok()?;
    if is_row_group {
        decode_next::<(u32, RequestVersion)>(input).ok()?;
    }
    let (id_prefix, rows) = decode_next(input).ok()?;
    Some(EncodedGroup { date, id_prefix, rows, is_row_group })
}

/// Also returns whether [`write_trade_row`] gives the same bytes. A member may pad its varints.
#[inline(always)]
pub(crate) fn read_trade_row<'a>(input: &mut &'a [u8]) -> Option<(TradeRow<'a>, bool)> {
    #[inline(never)]
    fn read_any_row(mut input: &[u8]) -> Option<(TradeRow<'_>, bool, &[u8])> {
        let input_length = input.len();
        let row = decode_next(&mut input).ok()?;
        Some((row, count_encoded_bytes(&row) == input_length - input.len(), input))
    }

    if let Some(row) = TradeRow::decode_fast(input) {
        return Some((row, true));
    }
    let (row, is_canonical);
    (row, is_canonical, *input) = read_any_row(input)?;
    Some((row, is_canonical))
}

/// One row of a `RowGroup`.
pub(crate) enum EncodedRow<'a> {
    Terms(TermsRow<'a>),
    /// `change` is the varint of the distance from the previous such row's number, in zigzag form.
    Match {
        change: u64,
        digest: &'a [u8],
        is_canonical: bool,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct TermsRow<'a> {
    pub row: TradeRow<'a>,
    /// Without the side.
    pub flags: u8,
    /// The bytes after the amount: the change of version, and then `optional_terms`.
    pub trailer: &'a [u8],
    /// An encoded `Terminated<OptionalTerms>`, or nothing.
    pub optional_terms: &'a [u8],
    /// Whether [`write_trade_row`], followed by `trailer`, gives the same bytes.
    pub is_canonical: bool,
}

impl<'a> TermsRow<'a> {
    #[inline(always)]
    pub fn from_trade_row((row, is_canonical): (TradeRow<'a>, bool)) -> Self {
        Self { row, flags: 0, trailer: &[], optional_terms: &[], is_canonical }
    }
}

/// Reads a varint, and clears `is_canonical` if a shorter one has its value.
#[inline(always)]
fn read_checked_varint(input: &mut &[u8], is_canonical: &mut bool) -> Option<u64> {
    let bytes = *input;
    let value = read_varint(input)?;
    let length = bytes.len() - input.len();
    *is_canonical &= (length == 1) | (bytes[length - 1] != 0);
    Some(value)
}

/// Reads a row of a `RowGroup` that the ledger has decoded.
#[inline(always)]
pub(crate) fn read_row<'a>(input: &mut &'a [u8]) -> Option<EncodedRow<'a>> {
    if *input.first()? != MATCH_MARKER {
        if let Some(row) = read_usual_row(input) {
            return Some(EncodedRow::Terms(row));
        }
        let row;
        (row, *input) = read_any_terms_row(input)?;
        return Some(EncodedRow::Terms(row));
    }
    let mut is_canonical = true;
    *input = &input[1..];
    let change = read_checked_varint(input, &mut is_canonical)?;
    let digest = input.split_off(..size_of::<MatchDigest>())?;
    Some(EncodedRow::Match { change, digest, is_canonical })
}

/// Leaves `input` unchanged unless the row is canonical, has no optional terms, and has no very large value.
#[inline(always)]
fn read_usual_row<'a>(input: &mut &'a [u8]) -> Option<TermsRow<'a>> {
    let (&length @ ..0x80, remainder) = input.split_first()? else { return None };
    let (id_suffix, remainder) = remainder.split_at_checked(length.into())?;
    let (&flags @ ..OPTIONAL_TERMS_FLAG, mut remainder) = remainder.split_first()? else {
        return None;
    };
    let [counterparty, instrument] = read_varint_pair(&mut remainder)?;
    let [quantity, amount] = read_varint_pair(&mut remainder)?;
    let terms = TradeTerms {
        side: if flags & SELL_FLAG == 0 { Side::Buy } else { Side::Sell },
        counterparty: MemberId(counterparty.try_into().ok()?),
        instrument: AssetId(instrument.try_into().ok()?),
        quantity,
        amount,
    };
    // Whether a row changes the version is unpredictable, so this has no branch.
    let trailer_length = decode_short_varint(remainder)?.1 * usize::from(flags & VERSION_FLAG != 0);
    let trailer;
    (trailer, *input) = remainder.split_at(trailer_length);
    let (row, flags) = (TradeRow { id_suffix, terms }, flags & !SELL_FLAG);
    Some(TermsRow { row, flags, trailer, optional_terms: &[], is_canonical: true })
}

/// Also returns the rest of `input`.
#[inline(never)]
fn read_any_terms_row(mut input: &[u8]) -> Option<(TermsRow<'_>, &[u8])> {
    let input = &mut input;
    let mut is_canonical = *input.first()? < 0x80;
    let (id_suffix, flags) = (read_bytes(input)?, *input.split_off_first()?);
    (flags < FLAGS_BOUND).then_some(())?;
    let mut read_value = || read_checked_varint(input, &mut is_canonical);
    let terms = TradeTerms {
        side: if flags & SELL_FLAG == 0 { Side::Buy } else { Side::Sell },
        counterparty: MemberId(read_value()?.try_into().ok()?),
        instrument: AssetId(read_value()?.try_into().ok()?),
        quantity: read_value()?,
        amount: read_value()?,
    };
    let trailer = *input;
    if flags & VERSION_FLAG != 0 {
        read_varint(input)?;
    }
    let optional_terms = *input;
    if flags & OPTIONAL_TERMS_FLAG != 0 {
        decode_next::<Terminated<OptionalTerms>>(input).ok()?;
    }
    let [trailer, optional_terms] =
        [trailer, optional_terms].map(|it| &it[..it.len() - input.len()]);
    let (row, flags) = (TradeRow { id_suffix, terms }, flags & !SELL_FLAG);
    Some((TermsRow { row, flags, trailer, optional_terms, is_canonical }, input))
}

/// Returns the `change` of an [`EncodedRow::Match`] of `number` that follows one of `previous_number`.
#[inline]
pub(crate) fn encode_change(previous_number: u64, number: u64) -> u64 {
    let distance = number.wrapping_sub(previous_number) as i64;
    (distance << 1 ^ distance >> 63) as u64
}

/// The inverse of [`encode_change`].
#[inline]
pub(crate) fn apply_change(previous_number: u64, change: u64) -> u64 {
    previous_number.wrapping_add(change >> 1 ^ (change & 1).wrapping_neg())
}

#[inline]
pub(crate) fn write_match_row(change: u64, digest: &[u8], output: &mut Vec<u8>) {
    output.push(MATCH_MARKER);
    write_varint(change, output);
    output.extend_from_slice(digest);
}

/// Appends an encoded `TradeRow` whose id is `id[start..end]`, with `flags` beside its side.
#[inline(always)]
pub(crate) fn write_trade_row(
    id: &IdBuffer,
    [start, end]: [usize; 2],
    (terms, flags): (&TradeTerms, u8),
    output: &mut Vec<u8>,
) -> Option<()> {
    let length = end.checked_sub(start)?;
    output.push(length as u8);
    write_truncated::<MAX_TRADE_ID_BYTES>(id[start..].first_chunk()?, length, output);
    output.push(terms.side as u8 | flags);
    write_varint(terms.counterparty.0.into(), output);
    write_values(terms, output);
    Some(())
}

/// Appends the fields that are the same for both parties.
#[inline(always)]
pub(crate) fn write_values(terms: &TradeTerms, output: &mut Vec<u8>) {
    write_varint(terms.instrument.0.into(), output);
    write_varint(terms.quantity, output);
    write_varint(terms.amount, output);
}
