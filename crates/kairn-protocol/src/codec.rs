//! The one binary encoding (postcard).

use std::convert::Infallible;

use serde::{Deserialize, Serialize};

/// Bytes that are not the encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: String,
}

impl DecodeError {
    pub(crate) fn new<T>(cause: impl std::fmt::Display) -> Self {
        Self { type_name: std::any::type_name::<T>(), cause: cause.to_string() }
    }
}

/// Encodes `value` into a new buffer.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values are short, and would otherwise grow their buffer four times.
    let mut buffer = Vec::with_capacity(128);
    encode_into(value, &mut buffer);
    buffer
}

/// Returns the length of the encoding of `value`, without allocating it.
pub fn count_encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("protocol types have a known length")
}

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, AppendFlavor(buffer))
        .expect("protocol types have a known length");
}

/// Unlike `postcard::to_extend`, it copies byte strings whole.
struct AppendFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for AppendFlavor<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        // These are mostly varints, for which a call of `memcpy` costs more than the copy.
        if bytes.len() <= 4 {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Like [`encode_into`], but passes `buffer` to `drain`, and empties it, whenever it has `chunk_bytes`.
pub fn encode_in_chunks<T: Serialize + ?Sized>(
    value: &T,
    buffer: &mut Vec<u8>,
    chunk_bytes: usize,
    drain: impl FnMut(&[u8]),
) {
    let flavor = ChunkFlavor { output: AppendFlavor(buffer), chunk_bytes, drain };
    postcard::serialize_with_flavor(value, flavor).expect("protocol types have a known length");
}

struct ChunkFlavor<'a, F> {
    output: AppendFlavor<'a>,
    chunk_bytes: usize,
    drain: F,
}

impl<F: FnMut(&[u8])> postcard::ser_flavors::Flavor for ChunkFlavor<'_, F> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    #[inline]
    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        for piece in bytes.chunks(self.chunk_bytes) {
            if self.output.0.len() >= self.chunk_bytes {
                (self.drain)(self.output.0);
                self.output.0.clear();
            }
            self.output.try_extend(piece)?;
        }
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Decodes a `T` that fills `bytes` exactly.
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(DecodeError::new::<T>)
}

/// Decodes a `T` from the start of `bytes`, and advances `bytes` past it.
#[inline]
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes).map_err(DecodeError::new::<T>)?;
    *bytes = remainder;
    Ok(value)
}

/// Decodes consecutive values until `bytes` ends. An error ends the iteration.
#[inline]
pub fn decode_sequence<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<T, DecodeError>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| decode_next(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

/// Reads the next field of a value whose fields depend on the rules.
pub(crate) fn read_field<'de, A: serde::de::SeqAccess<'de>, T: Deserialize<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| serde::de::Error::custom("a field is missing"))
}
