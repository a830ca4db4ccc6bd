//! SHA-256 of one block, for which the library's buffering costs half as much as its compression.

/// A message of at most 55 bytes, with its padding.
#[derive(Clone, Copy)]
pub(crate) struct ShortMessage([u8; 64]);

impl ShortMessage {
    #[inline(always)]
    pub fn new(bytes: &[u8]) -> Self {
        let mut message = Self([0; 64]);
        message.set_bytes(bytes, bytes.len());
        message
    }

    /// Sets the message to `bytes[..length]`. Any other bytes must be 0.
    #[inline(always)]
    pub fn set_bytes(&mut self, bytes: &[u8], length: usize) {
        self.0 = [0; 64];
        self.0[..55][..bytes.len()].copy_from_slice(bytes);
        self.0[length] = 0x80;
        self.0[56..].copy_from_slice(&(8 * length as u64).to_be_bytes());
    }

    /// Returns the first 16 bytes of the digest, little-endian.
    #[inline(always)]
    pub fn compute_hash(&self) -> u128 {
        let mut state = [
            0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
            0x5be0cd19,
        ];
        sha2::block_api::compress256(&mut state, std::slice::from_ref(&self.0));
        let words = state[..4].iter().rev();
        words.fold(0, |digest, word| digest << 32 | u128::from(word.swap_bytes()))
    }
}
