//! Encodes long lists of integers as [`crate::encode_into`] does, without a branch on each length.

use crate::encode_into;

/// The rows that are encoded on the stack, before one copy.
const BLOCK_ROWS: usize = 32;
/// Three varints of 64 bits, and a word that the last one may write beyond its end.
const BLOCK_BYTES: usize = BLOCK_ROWS * 3 * 10 + 8;

/// Returns the unsigned integer that encodes `value`.
#[inline]
pub(crate) fn convert_to_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// Appends the length of `rows`, and then the integers that `get_fields` returns for each.
#[inline]
pub(crate) fn encode_rows<T, const FIELD_COUNT: usize>(
    rows: &[T],
    get_fields: impl Fn(&T) -> [u64; FIELD_COUNT],
    buffer: &mut Vec<u8>,
) {
    const { assert!(FIELD_COUNT <= 3) };
    encode_into(&rows.len(), buffer);
    let mut block = [0; BLOCK_BYTES];
    for rows in rows.chunks(BLOCK_ROWS) {
        let mut length = 0;
        for row in rows {
            for field in get_fields(row) {
                length += write_varint(field, &mut block[length..]);
            }
        }
        buffer.extend_from_slice(&block[..length]);
    }
}

/// Returns the length of the varint. It may overwrite the rest of the first 8 bytes of `output`.
#[inline(always)]
fn write_varint(value: u64, output: &mut [u8]) -> usize {
    if value >> 56 != 0 {
        return write_long_varint(value, output);
    }
    let bits = (value & 0x0FFF_FFFF) | (value & 0x00FF_FFFF_F000_0000) << 4;
    let bits = (bits & 0x0000_3FFF_0000_3FFF) | (bits & 0x0FFF_C000_0FFF_C000) << 2;
    let bits = (bits & 0x007F_007F_007F_007F) | (bits & 0x3F80_3F80_3F80_3F80) << 1;
    let last_index = (bits | 1).ilog2() / 8;
    let continuation_bits = 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last_index));
    output[..8].copy_from_slice(&(bits | continuation_bits).to_le_bytes());
    last_index as usize + 1
}

#[cold]
fn write_long_varint(value: u64, output: &mut [u8]) -> usize {
    let bytes = crate::encode(&value);
    output[..bytes.len()].copy_from_slice(&bytes);
    bytes.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn rows_have_the_bytes_of_postcard() {
        let boundaries = (0..64).flat_map(|shift| [0, 1, 2].map(|it| (1u64 << shift) - 1 + it));
        let values = boundaries.chain([u64::MAX; 2 * BLOCK_ROWS]);
        let rows = Vec::from_iter(values.map(|it| (it, it as i64, (it as i64).wrapping_neg())));
        for rows in [&rows[..0], &rows[..1], &rows] {
            let mut bytes = Vec::new();
            let get_fields =
                |it: &(u64, i64, i64)| [it.0, convert_to_zigzag(it.1), convert_to_zigzag(it.2)];
            encode_rows(rows, get_fields, &mut bytes);
            assert_eq!(bytes, encode(rows));
        }
    }
}
