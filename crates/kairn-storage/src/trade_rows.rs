//! The encoded rows of a signed trade group.

use kairn_protocol::{
    TradeRow, TradeTerms, count_encoded_bytes, decode_next, limits::MAX_TRADE_ID_BYTES,
};

use crate::{
    id_codec::IdBuffer,
    packing::{write_truncated, write_varint},
};

/// The index of the variant `Command::SubmitTrades`.
const SUBMIT_TRADES_TAG: u32 = 0;

/// Returns the trade date, the id prefix and the rows of a command's `payload`, if it is a trade group.
pub(crate) fn parse_trade_group(mut payload: &[u8]) -> Option<(u16, &[u8], &[u8])> {
    (decode_next::<u32>(&mut payload).ok()? == SUBMIT_TRADES_TAG).then_some(())?;
    decode_next(&mut payload).ok()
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

/// Appends an encoded `TradeRow` whose id is `id[start..end]`.
#[inline(always)]
pub(crate) fn write_trade_row(
    id: &IdBuffer,
    [start, end]: [usize; 2],
    terms: &TradeTerms,
    output: &mut Vec<u8>,
) -> Option<()> {
    let length = end.checked_sub(start)?;
    output.push(length as u8);
    write_truncated::<MAX_TRADE_ID_BYTES>(id[start..].first_chunk()?, length, output);
    output.push(terms.side as u8);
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
