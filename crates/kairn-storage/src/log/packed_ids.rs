//! The id alphabets and the scan of numbers that both kinds of packed group use.

use std::sync::LazyLock;

use crate::{id_codec::IdEncoder, packing::measure_two_varints};

/// Four characters take 21 bits in the first, which covers ISO 23897, and 24 in the second.
pub(super) const ALPHABETS: [&[u8]; 2] = [
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-_",
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-_abcdefghijklmnopqrstuvwxyz",
];

pub(super) static ENCODERS: LazyLock<[IdEncoder; 2]> =
    LazyLock::new(|| ALPHABETS.map(IdEncoder::new));

/// Returns the first 16 bytes of `input`, and the length of the four varints that they start with.
#[inline(always)]
pub(super) fn measure_numbers(input: &[u8]) -> Option<(&[u8; 16], usize)> {
    let bytes = input.first_chunk()?;
    let length = measure_two_varints(bytes)?;
    Some((bytes, length + measure_two_varints(&bytes[length..])?))
}
