//! Fast forms of the usual [`TradeRow`] and of signed varints. postcard mispredicts the length of most of its varints.

use crate::{AssetId, MemberId, Side, TradeRow, TradeTerms};

const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// A padded varint ends with a zero byte that follows a continuation byte.
#[inline(always)]
fn has_padding(word: u64, mask: u64) -> bool {
    let nonzero_flags = (word & !CONTINUATION_BITS).wrapping_add(!CONTINUATION_BITS) | word;
    !nonzero_flags & word << 8 & CONTINUATION_BITS & mask != 0
}

/// Returns the low seven bits of each byte, without gaps.
#[inline(always)]
fn join_groups(groups: u64) -> u64 {
    let groups = (groups & 0x007f_007f_007f_007f) | (groups & 0x7f00_7f00_7f00_7f00) >> 1;
    let groups = (groups & 0x0000_3fff_0000_3fff) | (groups & 0x3fff_0000_3fff_0000) >> 2;
    (groups & 0x0fff_ffff) | (groups >> 32 << 28)
}

/// Returns the value and the length of the varint at the start of `input`, if it has at most eight bytes.
#[inline(always)]
pub fn decode_short_varint(input: &[u8]) -> Option<(u64, usize)> {
    let pad_input = || input.iter().rfold(u64::MAX, |word, byte| word << 8 | u64::from(*byte));
    let word = input.first_chunk().map_or_else(pad_input, |bytes| u64::from_le_bytes(*bytes));
    let flags = !word & CONTINUATION_BITS;
    let mask = flags ^ flags.checked_sub(1)?;
    Some((join_groups(word & mask), flags.trailing_zeros() as usize / 8 + 1))
}

/// Reads a shortest signed varint of at most eight bytes. For any other input it returns `None`.
#[inline(always)]
pub(crate) fn read_signed_varint(input: &mut &[u8]) -> Option<i64> {
    let pad_input = || input.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
    let word = input.first_chunk().map_or_else(pad_input, |bytes| u64::from_le_bytes(*bytes));
    let flags = !word & CONTINUATION_BITS;
    let mask = flags ^ flags.wrapping_sub(1);
    if flags == 0 || has_padding(word, mask) {
        return None;
    }
    *input = input.get((flags.trailing_zeros() as usize >> 3) + 1..)?;
    let zigzag = join_groups(word & mask);
    Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

/// Returns the little-endian bytes of the signed varint of `value` and their number, if that is at most seven.
#[inline(always)]
pub(crate) fn encode_signed_varint(value: i64) -> Option<(u64, usize)> {
    let zigzag = (value << 1 ^ value >> 63) as u64;
    if zigzag >> 49 != 0 {
        return None;
    }
    let groups = (zigzag & 0x0fff_ffff) | (zigzag >> 28 << 32);
    let groups = (groups & 0x0000_3fff_0000_3fff) | (groups & 0x0fff_c000_0fff_c000) << 2;
    let groups = (groups & 0x007f_007f_007f_007f) | (groups & 0x3f80_3f80_3f80_3f80) << 1;
    let last_index = (groups | 1).ilog2() / 8;
    Some((groups | CONTINUATION_BITS & !(u64::MAX << (8 * last_index)), last_index as usize + 1))
}

/// Reads two shortest varints that have at most eight bytes together. `input` must have eight bytes.
#[inline(always)]
pub fn read_varint_pair(input: &mut &[u8]) -> Option<[u64; 2]> {
    let word = u64::from_le_bytes(*input.first_chunk()?);
    let first_flags = !word & CONTINUATION_BITS;
    let second_flags = first_flags & first_flags.wrapping_sub(1);
    let mask = second_flags ^ second_flags.wrapping_sub(1);
    if second_flags == 0 || has_padding(word, mask) {
        return None;
    }
    *input = &input[(second_flags.trailing_zeros() as usize >> 3) + 1..];
    let groups = join_groups(word & mask);
    let last_flag = first_flags.trailing_zeros();
    let first_bits = last_flag.wrapping_sub(last_flag >> 3) % 64;
    Some([groups & !(u64::MAX << first_bits), groups >> first_bits])
}

impl<'a> TradeRow<'a> {
    /// Reads a row from the start of `input`, and advances `input` past it.
    ///
    /// It returns `None` and leaves `input` unchanged if the row is invalid, has a padded varint or
    /// very large values, or is near the end of `input`. [`crate::decode_next`] handles those cases.
    #[inline(always)]
    pub fn decode_fast(input: &mut &'a [u8]) -> Option<Self> {
        let (&length @ ..0x80, remainder) = input.split_first()? else { return None };
        let (id_suffix, remainder) = remainder.split_at_checked(length.into())?;
        let (&side @ ..=1, mut remainder) = remainder.split_first()? else { return None };
        let [counterparty, instrument] = read_varint_pair(&mut remainder)?;
        let [quantity, amount] = read_varint_pair(&mut remainder)?;
        let terms = TradeTerms {
            side: if side == 0 { Side::Buy } else { Side::Sell },
            counterparty: MemberId(counterparty.try_into().ok()?),
            instrument: AssetId(instrument.try_into().ok()?),
            quantity,
            amount,
        };
        *input = remainder;
        Some(Self { id_suffix, terms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode_next, encode};

    #[test]
    fn signed_varints_have_the_bytes_of_postcard_at_every_length() {
        let sizes = (0..63).flat_map(|shift| [(1i64 << shift) - 1, 1 << shift, i64::MAX >> shift]);
        for value in sizes.flat_map(|size| [size, -size, -size - 1]) {
            let expected = encode(&value);
            let actual = encode_signed_varint(value).map(|it| it.0.to_le_bytes()[..it.1].to_vec());
            assert_eq!(actual.as_ref(), (expected.len() <= 7).then_some(&expected));
            for suffix in [&[][..], &[0xff; 8]] {
                let bytes = [&expected, suffix].concat();
                let mut input = &bytes[..];
                let result = read_signed_varint(&mut input).map(|value| (value, input));
                assert_eq!(result, (expected.len() <= 8).then_some((value, suffix)));
            }
            assert_eq!(read_signed_varint(&mut &expected[..expected.len() - 1]), None);
        }
        assert_eq!(read_signed_varint(&mut &[0x81, 0][..]), None);
    }

    #[test]
    fn fast_decoder_accepts_only_the_shortest_encoding_of_the_same_row() {
        // Every sequence of nine of these bytes after the side, and then eight more bytes.
        const BYTES: [u8; 4] = [0, 0x01, 0x80, 0xff];
        let mut accepted_count = 0;
        for case in 0..1usize << 18 {
            let mut bytes = vec![1, b'A', (case % 3) as u8];
            bytes.extend((0..9).map(|index| BYTES[case >> (2 * index) & 3]).chain([0x7f; 8]));
            let (mut fast_input, mut input) = (&bytes[..], &bytes[..]);
            let Some(row) = TradeRow::decode_fast(&mut fast_input) else {
                assert_eq!(fast_input, input);
                continue;
            };
            assert_eq!(decode_next(&mut input), Ok(row));
            assert_eq!(fast_input, input);
            assert_eq!(encode(&row), bytes[..bytes.len() - input.len()]);
            accepted_count += 1;
        }
        assert!(accepted_count > 10_000, "only {accepted_count} rows were accepted");
    }
}
