//! Bit fields and varints, without a branch on their length.
//!
//! The lengths of a trade's numbers are unpredictable, and postcard mispredicts most of them.

use kairn_protocol::{decode_next, decode_short_varint, encode_into};

/// The widest field that one unaligned word holds at any bit position.
const MAX_FIELD_BITS: u32 = 56;
/// A [`BitWriter`] may clear this many bytes after its last bit.
pub(crate) const WRITER_SLACK_BYTES: usize = 8;
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Returns the width of the smallest field that holds `value`.
#[inline]
pub(crate) fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Returns the low `width` bits of `value`. `width` is below 64.
#[inline]
pub(crate) fn mask_bits(value: u64, width: u32) -> u64 {
    value & !u64::MAX.wrapping_shl(width)
}

/// Writes consecutive little-endian fields.
pub(crate) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    pub position: WriterPosition,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct WriterPosition {
    /// Of the byte that holds `pending`.
    offset: usize,
    pending: u64,
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    #[inline]
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, position: WriterPosition::default() }
    }

    /// Returns the bytes that have a written bit.
    #[inline]
    pub fn into_bytes(self) -> &'a [u8] {
        &self.bytes[..self.position.offset + usize::from(self.position.pending_bits > 0)]
    }

    /// Discards the bits after `position`.
    #[inline]
    pub fn rewind(&mut self, position: WriterPosition) {
        self.position = position;
        self.write_word(0, 0);
    }

    /// `value` must fit `width`, which is at most 64.
    #[inline(always)]
    pub fn write_field(&mut self, value: u64, width: u32) {
        debug_assert!(count_bits(value) <= width);
        if width > MAX_FIELD_BITS {
            self.write_word(mask_bits(value, 32), 32);
            self.write_word(value >> 32, width - 32);
        } else {
            self.write_word(value, width);
        }
    }

    /// Like two calls of [`Self::write_field`], but usually as fast as one.
    #[inline(always)]
    pub fn write_two_fields(&mut self, [low, high]: [u64; 2], [low_bits, high_bits]: [u32; 2]) {
        if low_bits.wrapping_add(high_bits) <= MAX_FIELD_BITS {
            self.write_word(low | high.wrapping_shl(low_bits), low_bits.wrapping_add(high_bits));
        } else {
            self.write_field(low, low_bits);
            self.write_field(high, high_bits);
        }
    }

    /// `width` is at most 56.
    #[inline(always)]
    pub fn write_word(&mut self, value: u64, width: u32) {
        let WriterPosition { offset, pending, pending_bits } = self.position;
        let word = pending | value.wrapping_shl(pending_bits);
        let bit_count = pending_bits.wrapping_add(width);
        self.bytes[offset..offset.wrapping_add(8)].copy_from_slice(&word.to_le_bytes());
        self.position = WriterPosition {
            offset: offset.wrapping_add(bit_count as usize / 8),
            pending: word.wrapping_shr(bit_count & !7),
            pending_bits: bit_count % 8,
        };
    }
}

/// Reads what a [`BitWriter`] wrote. The bits after the end of `bytes` are zero.
pub(crate) struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub bit_position: usize,
}

impl BitReader<'_> {
    /// `width` is at most 64.
    #[inline(always)]
    pub fn read_field(&mut self, width: u32) -> u64 {
        if width > MAX_FIELD_BITS {
            self.read_word(32) | self.read_word(width - 32) << 32
        } else {
            self.read_word(width)
        }
    }

    /// Like two calls of [`Self::read_field`], but usually as fast as one.
    #[inline(always)]
    pub fn read_two_fields(&mut self, [low_bits, high_bits]: [u32; 2]) -> [u64; 2] {
        if low_bits.wrapping_add(high_bits) <= MAX_FIELD_BITS {
            let word = self.read_word(low_bits.wrapping_add(high_bits));
            [mask_bits(word, low_bits), word.wrapping_shr(low_bits)]
        } else {
            [self.read_field(low_bits), self.read_field(high_bits)]
        }
    }

    /// `width` is at most 56.
    #[inline(always)]
    pub fn read_word(&mut self, width: u32) -> u64 {
        let offset = self.bit_position / 8;
        let word = match self.bytes.get(offset..offset + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("the range has 8 bytes")),
            None => read_last_bytes(self.bytes, offset),
        };
        let value = mask_bits(word >> (self.bit_position % 8), width);
        self.bit_position = self.bit_position.wrapping_add(width as usize);
        value
    }
}

#[cold]
fn read_last_bytes(bytes: &[u8], offset: usize) -> u64 {
    bytes.iter().skip(offset).rfold(0, |word, byte| word << 8 | u64::from(*byte))
}

/// Returns the offset of `part`, which is a subslice of `bytes`.
#[inline]
pub(crate) fn get_offset(bytes: &[u8], part: &[u8]) -> usize {
    part.as_ptr().addr() - bytes.as_ptr().addr()
}

/// Returns the little-endian bytes and the length of the varint of `value`, which is below 2^56.
#[inline(always)]
fn spread_varint(value: u64) -> (u64, usize) {
    let groups = (value & 0x0fff_ffff) | (value >> 28 << 32);
    let groups = (groups & 0x0000_3fff_0000_3fff) | (groups & 0x0fff_c000_0fff_c000) << 2;
    let groups = (groups & 0x007f_007f_007f_007f) | (groups & 0x3f80_3f80_3f80_3f80) << 1;
    let last_index = (groups | 1).ilog2() / 8;
    (groups | mask_bits(CONTINUATION_BITS, 8 * last_index), last_index as usize + 1)
}

/// Appends the first `length` of `bytes`. A copy of fixed size needs no call of `memcpy`.
#[inline(always)]
pub(crate) fn write_truncated<const N: usize>(
    bytes: &[u8; N],
    length: usize,
    output: &mut Vec<u8>,
) {
    let end = output.len().wrapping_add(length);
    output.extend_from_slice(bytes);
    output.truncate(end);
}

/// Appends the same bytes as postcard.
#[inline(always)]
pub(crate) fn write_varint(value: u64, output: &mut Vec<u8>) {
    if value >> 56 != 0 {
        return encode_into(&value, output);
    }
    let (word, length) = spread_varint(value);
    write_truncated(&word.to_le_bytes(), length, output);
}

/// Reads a varint of postcard from the start of `input`, and advances `input` past it.
#[inline(always)]
pub(crate) fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let Some((value, length)) = decode_short_varint(input) else { return decode_next(input).ok() };
    *input = &input[length..];
    Some(value)
}

/// Returns the length of the first two varints of `input`, if it has eight bytes and they hold both.
#[inline(always)]
pub(crate) fn measure_two_varints(input: &[u8]) -> Option<usize> {
    let last_byte_flags = !u64::from_le_bytes(*input.first_chunk()?) & CONTINUATION_BITS;
    let later_flags = last_byte_flags & last_byte_flags.wrapping_sub(1);
    (later_flags != 0).then(|| later_flags.trailing_zeros() as usize / 8 + 1)
}

/// Appends `bytes` after their length.
#[inline(always)]
pub(crate) fn write_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    match bytes.len() {
        length @ ..0x80 => output.push(length as u8),
        length => write_varint(length as u64, output),
    }
    output.extend_from_slice(bytes);
}

/// Reads what [`write_bytes`] wrote.
#[inline(always)]
pub(crate) fn read_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    // Unlike an amount, a length is predictable, and the next field's address depends on it.
    let length = match input.first()? {
        ..0x80 => u64::from(*input.split_off_first()?),
        _ => read_varint(input)?,
    };
    input.split_off(..length as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn iter_boundaries() -> impl Iterator<Item = u64> + Clone {
        (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift, u64::MAX >> shift])
    }

    #[test]
    fn varints_have_the_bytes_of_postcard() {
        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        for value in iter_boundaries() {
            write_varint(value, &mut actual);
            encode_into(&value, &mut expected);
        }
        assert_eq!(actual, expected);
        let mut input = &actual[..];
        assert!(std::iter::from_fn(|| read_varint(&mut input)).eq(iter_boundaries()));
    }

    #[test]
    fn fields_of_every_width_are_read_back() {
        let mut bytes = vec![0; 2000];
        let mut writer = BitWriter::new(&mut bytes);
        writer.write_field(5, 3);
        iter_boundaries().for_each(|value| writer.write_field(value, count_bits(value)));
        let bit_count = 3 + iter_boundaries().map(count_bits).sum::<u32>() as usize;
        let mut reader = BitReader { bytes: &bytes[..bit_count.div_ceil(8)], bit_position: 3 };
        assert!(iter_boundaries().all(|value| reader.read_field(count_bits(value)) == value));
    }
}
