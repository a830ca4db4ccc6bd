//! Proves signatures valid with precomputed multiples of their keys.
//!
//! For a key `A` and a signature `(R, s)` with challenge `k`, this computes `s B - k A` as a sum of
//! 96 table entries, and compares its canonical encoding with the bytes of `R`. If they are equal
//! and `s` is canonical, then `R` decodes to that point, so `8 (s B - k A - R)` is the identity:
//! the signature is valid under ZIP 215. A mismatch proves nothing, because ZIP 215 also accepts a
//! non-canonical `R`, and a difference of small order.

#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod point;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector_field;

#[cfg(not(target_arch = "x86_64"))]
mod ifma {
    use super::{field::Element, point::Addends};

    #[derive(Clone, Copy)]
    pub enum Ifma {}

    impl Ifma {
        pub fn detect() -> Option<Self> {
            None
        }

        pub fn sum_addends(self, _: &[Addends], _: usize) -> Vec<[Element; 3]> {
            match self {}
        }
    }
}

use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY};
use kairn_protocol::PublicKey;
use sha2::{Digest as _, Sha512};

use self::{
    ifma::Ifma,
    point::{Multiples, compress_points},
};
use crate::SignedDigest;

/// 512 KiB.
type BaseMultiples = Multiples<8>;
/// 64 KiB.
type KeyMultiples = Multiples<4>;

const STEP_COUNT: usize = BaseMultiples::STEP_COUNT + KeyMultiples::STEP_COUNT;
/// The signatures that share one inversion. This bounds the temporary memory.
const CHUNK_LENGTH: usize = 64;

static BASE_MULTIPLES: LazyLock<Option<BaseMultiples>> =
    LazyLock::new(|| Multiples::build(ED25519_BASEPOINT_POINT));

pub(crate) struct KeyTable {
    key: PublicKey,
    /// Those of the key's negation.
    multiples: KeyMultiples,
}

impl KeyTable {
    /// Returns `None` if the library cannot decompress `key`.
    pub fn build(key: PublicKey) -> Option<Self> {
        Some(Self { key, multiples: Multiples::build(-CompressedEdwardsY(key.0).decompress()?)? })
    }

    pub fn get_key(&self) -> PublicKey {
        self.key
    }
}

pub(crate) struct TableBackend {
    ifma: Ifma,
    base: &'static BaseMultiples,
}

impl TableBackend {
    /// Returns `None` without AVX-512 IFMA, because the library's batches are then faster.
    pub fn detect() -> Option<Self> {
        Some(Self { ifma: Ifma::detect()?, base: BASE_MULTIPLES.as_ref()? })
    }

    /// Returns `true` for each signature that its key's table proves valid. The caller must pass
    /// every other signature to the library.
    pub fn match_signatures(&self, inputs: &[(&SignedDigest, &KeyTable)]) -> Vec<bool> {
        let mut matches = Vec::with_capacity(inputs.len());
        for chunk in inputs.chunks(CHUNK_LENGTH) {
            let responses = chunk.iter().map(|((_, _, signature), _)| {
                Scalar::from_canonical_bytes(*signature.0.last_chunk()?).into_option()
            });
            let responses = Vec::from_iter(responses);
            let terms = chunk.iter().zip(&responses).map(|((item, table), response)| {
                let (key, digest, signature) = item;
                let hasher = Sha512::new().chain_update(&signature.0[..32]).chain_update(key.0);
                let challenge = Scalar::from_hash(hasher.chain_update(digest.0));
                (response.unwrap_or(Scalar::ZERO), challenge, *table)
            });
            let commitments = self.compute_commitments(terms);
            matches.extend(chunk.iter().enumerate().map(
                |(index, ((key, _, signature), table))| {
                    *key == table.key
                        && responses[index].is_some()
                        && commitments.as_ref().is_some_and(|it| it[index] == signature.0[..32])
                },
            ));
        }
        matches
    }

    /// Returns the canonical encoding of `s B - k A` for each `(s, k, A)` of `terms`.
    fn compute_commitments<'a>(
        &self,
        terms: impl ExactSizeIterator<Item = (Scalar, Scalar, &'a KeyTable)>,
    ) -> Option<Vec<[u8; 32]>> {
        let mut addends = Vec::with_capacity(STEP_COUNT * terms.len());
        for (response, challenge, table) in terms {
            self.base.select_addends(&response, &mut addends);
            table.multiples.select_addends(&challenge, &mut addends);
        }
        compress_points(&self.ifma.sum_addends(&addends, STEP_COUNT))
    }
}
