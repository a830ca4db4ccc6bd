//! Trade ids as words of four characters, each a number in the radix of an alphabet.

use kairn_protocol::limits::MAX_TRADE_ID_BYTES;

use crate::packing::{BitReader, BitWriter, count_bits};

const WORD_CHARACTERS: usize = 4;
/// A valid id has at most 95 different characters. A word then has at most 28 bits.
const MAX_ALPHABET_LENGTH: usize = 128;
/// The summand of a character outside the alphabet. Four of them do not overflow a word's 32 bits.
const FOREIGN_SUMMAND: u32 = 1 << 29;
/// The fractional bits of [`IdDecoder::radix_reciprocal`]. The division of a word is then exact.
const RECIPROCAL_BITS: u32 = 36;

/// An id, with room to copy a whole id's length from any offset in it.
pub(crate) type IdBuffer = [u8; 2 * MAX_TRADE_ID_BYTES];

fn count_word_bits(alphabet: &[u8]) -> u32 {
    count_bits((alphabet.len() as u64).pow(WORD_CHARACTERS as u32).saturating_sub(1))
}

pub(crate) struct IdEncoder {
    word_bits: u32,
    /// What each character adds to a word, at each of its positions.
    summands: [[u32; 256]; WORD_CHARACTERS],
}

impl IdEncoder {
    pub fn new(alphabet: &[u8]) -> Self {
        let length = alphabet.len();
        assert!(length <= MAX_ALPHABET_LENGTH, "an alphabet has {length} characters");
        let mut summands = [[FOREIGN_SUMMAND; _]; _];
        for (position, summands) in (0..).zip(&mut summands) {
            for (digit, character) in (0..).zip(alphabet) {
                summands[usize::from(*character)] = digit * (length as u32).pow(position);
            }
        }
        Self { word_bits: count_word_bits(alphabet), summands }
    }

    #[inline(always)]
    fn encode_word(&self, characters: &[u8]) -> u32 {
        let pairs = characters.iter().zip(&self.summands);
        pairs.map(|(it, summands)| summands[usize::from(*it)]).fold(0, u32::wrapping_add)
    }

    /// Returns false, and writes nothing, if `id` has a character outside the alphabet.
    #[inline(always)]
    pub fn write_id(&self, id: &[u8], writer: &mut BitWriter) -> bool {
        let (start, word_bits, mut union) = (writer.position, self.word_bits % 32, 0);
        let (word_pairs, remainder) = id.as_chunks::<{ 2 * WORD_CHARACTERS }>();
        for pair in word_pairs {
            let (low, high) = pair.split_at(WORD_CHARACTERS);
            let (low, high) = (self.encode_word(low), self.encode_word(high));
            union |= low | high;
            writer.write_word(u64::from(low) | u64::from(high) << word_bits, 2 * word_bits);
        }
        for word in remainder.chunks(WORD_CHARACTERS).map(|word| self.encode_word(word)) {
            union |= word;
            writer.write_word(word.into(), word_bits);
        }
        if union >= FOREIGN_SUMMAND {
            writer.rewind(start);
        }
        union < FOREIGN_SUMMAND
    }
}

pub(crate) struct IdDecoder {
    /// By digit. Those beyond the radix give 0.
    characters: [u8; MAX_ALPHABET_LENGTH],
    radix: u64,
    radix_reciprocal: u64,
    word_bits: u32,
}

impl IdDecoder {
    /// Returns `None` if `alphabet` is too long.
    pub fn new(alphabet: &[u8]) -> Option<Self> {
        let (mut characters, radix) = ([0; _], alphabet.len() as u64);
        characters.get_mut(..alphabet.len())?.copy_from_slice(alphabet);
        let radix_reciprocal = (1u64 << RECIPROCAL_BITS).div_ceil(radix.max(1));
        Some(Self { characters, radix, radix_reciprocal, word_bits: count_word_bits(alphabet) })
    }

    #[inline(always)]
    pub fn count_id_bits(&self, length: usize) -> usize {
        length.div_ceil(WORD_CHARACTERS).wrapping_mul(self.word_bits as usize)
    }

    /// Reads `length` characters into `id`, from `offset` on. It may overwrite three more.
    #[inline(always)]
    pub fn read_id(
        &self,
        reader: &mut BitReader,
        length: usize,
        id: &mut IdBuffer,
        offset: usize,
    ) -> Option<()> {
        (offset.checked_add(length)? <= MAX_TRADE_ID_BYTES).then_some(())?;
        let (words, _) = id[offset..].as_chunks_mut::<WORD_CHARACTERS>();
        for characters in &mut words[..length.div_ceil(WORD_CHARACTERS)] {
            let (mut word, mut decoded) = (reader.read_word(self.word_bits), 0);
            for shift in [0, 8, 16, 24] {
                // The last quotient is 0.
                let quotient = word.wrapping_mul(self.radix_reciprocal) >> RECIPROCAL_BITS;
                let quotient = if shift < 24 { quotient } else { 0 };
                let digit = word.wrapping_sub(quotient.wrapping_mul(self.radix)) as usize;
                decoded |= u32::from(self.characters[digit % MAX_ALPHABET_LENGTH]) << shift;
                word = quotient;
            }
            *characters = decoded.to_le_bytes();
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn ids_of_every_length_and_alphabet_are_read_back_and_foreign_ones_leave_no_bits() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for radix in 1..=MAX_ALPHABET_LENGTH as u8 {
            let (alphabet, mut bytes) = (Vec::from_iter(1..=radix), vec![0xff; 4096]);
            let (encoder, mut writer) = (IdEncoder::new(&alphabet), BitWriter::new(&mut bytes));
            // The last digit gives the largest words, whose division has the largest error.
            let mut generate_id = |length| match length % 3 {
                0 => vec![radix; length],
                _ => (0..length).map(|_| *alphabet.choose(&mut rng).unwrap()).collect(),
            };
            let ids: Vec<_> = (0..=MAX_TRADE_ID_BYTES).map(&mut generate_id).collect();
            for id in &ids {
                assert!(encoder.write_id(id, &mut writer));
                assert!(!encoder.write_id(&[&[0], &id[..], &[0]].concat(), &mut writer));
            }
            let (decoder, mut buffer) = (IdDecoder::new(&alphabet).unwrap(), [0; _]);
            let mut reader = BitReader { bytes: &bytes, bit_position: 0 };
            for id in ids {
                decoder.read_id(&mut reader, id.len(), &mut buffer, 0).unwrap();
                assert_eq!(buffer[..id.len()], id, "radix {radix}");
            }
        }
    }
}
