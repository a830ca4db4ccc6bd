//! Digests (BLAKE3) and signatures (Ed25519, verified by the rules of ZIP 215).

use std::{fmt, str::FromStr};

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{VerificationKey, ed25519::pkcs8};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeTuple};
use sha2::{Digest as _, Sha512};

use crate::encode;

/// Encodes `bytes` as they are. postcard copies an array byte by byte, but an `f64` as its eight little-endian
/// bytes. No arithmetic touches these values, so every bit pattern is preserved.
#[inline]
fn serialize_words<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    let mut words = serializer.serialize_tuple(bytes.len() / 8)?;
    for word in bytes.as_chunks().0 {
        words.serialize_element(&f64::from_le_bytes(*word))?;
    }
    words.end()
}

/// The inverse of [`serialize_words`].
#[inline]
fn deserialize_words<'de, D: Deserializer<'de>, const WORD_COUNT: usize, const LENGTH: usize>(
    deserializer: D,
) -> Result<[u8; LENGTH], D::Error>
where
    [f64; WORD_COUNT]: Deserialize<'de>,
{
    let (words, mut bytes) = (<[f64; WORD_COUNT]>::deserialize(deserializer)?, [0; LENGTH]);
    for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_le_bytes();
    }
    Ok(bytes)
}

macro_rules! define_byte_array {
    ($(#[$documentation:meta])* $name:ident($length:literal)) => {
        $(#[$documentation])*
        ///
        /// It is hexadecimal text in TOML and JSON.
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    hex::serialize(self.0, serializer)
                } else {
                    serialize_words(&self.0, serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::deserialize(deserializer).map(Self)
                } else {
                    deserialize_words::<_, { $length / 8 }, $length>(deserializer).map(Self)
                }
            }
        }
    };
}

define_byte_array! {
    /// A BLAKE3 digest.
    Digest(32)
}
define_byte_array! {
    /// The digest of a network's [`crate::Genesis`]. Every signature covers it.
    NetworkId(32)
}
define_byte_array! {
    /// An Ed25519 public key.
    PublicKey(32)
}
define_byte_array! {
    /// An Ed25519 signature of a [`Digest`].
    Signature(64)
}

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes `domain` and the concatenation of `parts`. Each purpose has its own `domain`.
    pub fn hash_parts(domain: &str, parts: &[&[u8]]) -> Self {
        // BLAKE3 hashes 16 KiB at once, but in parts only after the first 16 KiB. In this range, a
        // copy costs less than that start.
        const CONTIGUOUS_BYTES: std::ops::Range<usize> = 2 << 10..256 << 10;
        if CONTIGUOUS_BYTES.contains(&parts.iter().map(|part| part.len()).sum()) {
            let message = [&[domain.as_bytes(), &[0]], parts].concat().concat();
            return Self(blake3::hash(&message).into());
        }
        let mut hasher = blake3::Hasher::new();
        hasher.update(domain.as_bytes()).update(&[0]);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Hashes `domain` and the encoding of `value`.
    pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::hash_parts(domain, &[&encode(value)])
    }
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }

    /// Returns whether this is a curve point of large order. No signature verifies under any other
    /// bytes, except under a point of small order, for which anyone can sign.
    pub fn is_valid(&self) -> bool {
        // With the identity point as R and s = 0, verification succeeds exactly for small order.
        let mut trivial_signature = Signature([0; 64]);
        trivial_signature.0[0] = 1;
        VerificationKey::try_from(self.0).is_ok() && !self.verify(&Digest::ZERO, &trivial_signature)
    }
}

/// An Ed25519 private key. It signs commands or attestations, and authenticates TLS connections.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

/// Text that is not a private key.
#[derive(Debug, thiserror::Error)]
#[error("not an Ed25519 private key in PKCS#8 PEM form: {0}")]
pub struct InvalidSecretKey(pkcs8::Error);

impl SecretKey {
    /// `seed` must come from a cryptographic generator, except in tests.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn from_pem(text: &str) -> Result<Self, InvalidSecretKey> {
        pkcs8::DecodePrivateKey::from_pkcs8_pem(text).map(Self).map_err(InvalidSecretKey)
    }

    pub fn to_pem(&self) -> String {
        let pem = self.0.to_pkcs8_pem_v1(Default::default());
        pem.expect("a 32-byte key has a PKCS#8 encoding").to_string()
    }

    pub fn to_pkcs8_der(&self) -> Vec<u8> {
        self.0.to_pkcs8_der_v1().expect("a 32-byte key has a PKCS#8 encoding").as_bytes().to_vec()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }

    /// Returns the X25519 secret that this key shares with `peer`, unless `peer` is not a curve point
    /// of large order. The keys are converted as by libsodium's `crypto_sign_ed25519_*_to_curve25519`.
    pub fn compute_shared_secret(&self, peer: PublicKey) -> Option<[u8; 32]> {
        let point = CompressedEdwardsY(peer.0).decompress().filter(|it| !it.is_small_order())?;
        let scalar = *Sha512::digest(self.0.as_ref()).first_chunk()?;
        Some(point.to_montgomery().mul_clamped(scalar).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey({})", self.public_key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_array_is_encoded_as_its_bytes_for_every_kind_of_float() {
        // Signalling and quiet NaNs of both signs, an infinity, a negative zero and a subnormal.
        let words: [u64; 8] = [
            0x7ff0 << 48 | 1,
            0xfff0 << 48 | 1,
            0x7ff8 << 48,
            u64::MAX,
            0x7ff0 << 48,
            1 << 63,
            1,
            0x0102_0304,
        ];
        let bytes = words.map(u64::to_le_bytes).concat();
        let signature = Signature(bytes[..].try_into().unwrap());
        assert_eq!(encode(&signature), bytes);
        assert_eq!(crate::decode(&bytes), Ok(signature));
        assert!(crate::decode::<Signature>(&bytes[1..]).is_err());
    }

    #[test]
    fn digest_of_parts_is_that_of_their_concatenation_at_every_size() {
        for length in [0, 100, 3000, 300_000] {
            let part: Vec<_> = (0..length).map(|index| index as u8).collect();
            let expected = blake3::hash(&[b"domain\0ab", &part[..]].concat());
            assert_eq!(Digest::hash_parts("domain", &[b"ab", &part]), Digest(expected.into()));
        }
    }
}
