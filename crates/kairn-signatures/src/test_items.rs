//! Generates keys and signatures for differential tests, with the edge cases of ZIP 215.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
};
use kairn_protocol::{Digest, PublicKey, Signature};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest as _, Sha512};

use crate::SignedDigest;

/// Runs `test` with each seed below `KAIRN_FUZZ_ROUNDS`, which defaults to 6.
pub fn run_rounds(test: impl Fn(&mut ChaCha8Rng)) {
    let round_count = std::env::var("KAIRN_FUZZ_ROUNDS").map_or(6, |it| it.parse().unwrap());
    (0..round_count).for_each(|seed| test(&mut ChaCha8Rng::seed_from_u64(seed)));
}

/// Returns a canonical scalar, often with digits at the limits of the signed recoding.
pub fn generate_scalar(rng: &mut ChaCha8Rng) -> Scalar {
    const BOUNDARY_BYTES: [u8; 10] = [0, 1, 0x08, 0x77, 0x7f, 0x80, 0x81, 0x88, 0x89, 0xff];
    let mut bytes: [u8; 32] = rng.random();
    match rng.random_range(0..8) {
        0 => return Scalar::from(bytes[0] % 3),
        1 => return -Scalar::from(bytes[0] % 3),
        2 => bytes.fill(BOUNDARY_BYTES[rng.random_range(0..10)]),
        3 => bytes = bytes.map(|byte| BOUNDARY_BYTES[usize::from(byte % 10)]),
        _ => return Scalar::from_bytes_mod_order(bytes),
    }
    bytes[31] &= 0x0f;
    Scalar::from_bytes_mod_order(bytes)
}

/// Returns a scalar and an encoding. Unless the encoding is arbitrary, it is that of the scalar's
/// multiple of the base point plus a point of small order.
fn generate_point(rng: &mut ChaCha8Rng) -> (Scalar, [u8; 32]) {
    let (scalar, torsion) = (generate_scalar(rng), EIGHT_TORSION[rng.random_range(0..8)]);
    let encode_point = |point: EdwardsPoint| point.compress().0;
    let (scalar, mut bytes) = match rng.random_range(0..12) {
        0 => (Scalar::ZERO, encode_point(torsion)),
        // y = p + offset is not canonical. The offsets 0 and 1 have small order.
        1 => {
            let mut bytes = [0xff; 32];
            let offset_limit = if rng.random() { 2 } else { 19 };
            bytes[0] = 0xed + rng.random_range(0..offset_limit);
            (Scalar::ZERO, bytes)
        }
        2 => (scalar, rng.random()),
        3 | 4 => (scalar, encode_point(ED25519_BASEPOINT_POINT * scalar + torsion)),
        _ => (scalar, encode_point(ED25519_BASEPOINT_POINT * scalar)),
    };
    // With x = 0, a set sign bit is not canonical either.
    if scalar == Scalar::ZERO && rng.random() {
        bytes[31] ^= 0x80;
    }
    (scalar, bytes)
}

pub fn compute_challenge(key: PublicKey, digest: Digest, commitment: &[u8]) -> Scalar {
    Scalar::from_hash(Sha512::new().chain_update([commitment, &key.0, &digest.0].concat()))
}

/// Returns an item whose key is `key_scalar * B`, signed with `signing_scalar`. It is valid exactly
/// if the two are equal.
pub fn sign_with_scalar(key_scalar: u8, signing_scalar: u8) -> SignedDigest {
    let key = PublicKey((ED25519_BASEPOINT_POINT * Scalar::from(key_scalar)).compress().0);
    let commitment = ED25519_BASEPOINT_POINT.compress().0;
    let challenge = compute_challenge(key, Digest::ZERO, &commitment);
    let response = (Scalar::ONE + challenge * Scalar::from(signing_scalar)).to_bytes();
    (key, Digest::ZERO, Signature([commitment, response].concat().try_into().unwrap()))
}

pub struct TestKey {
    secret: Scalar,
    pub key: PublicKey,
}

impl TestKey {
    pub fn generate(rng: &mut ChaCha8Rng) -> Self {
        let (secret, bytes) = generate_point(rng);
        Self { secret, key: PublicKey(bytes) }
    }

    /// Returns a signature under this key. About half are damaged or malformed.
    pub fn generate_item(&self, rng: &mut ChaCha8Rng) -> SignedDigest {
        let (mut digest, (nonce, mut commitment)) = (Digest(rng.random()), generate_point(rng));
        let fault = rng.random_range(0..16);
        if fault == 0 {
            // The computed point then differs from R only in the sign of x.
            commitment[31] ^= 0x80;
        }
        let challenge = compute_challenge(self.key, digest, &commitment);
        let mut response = (nonce + challenge * self.secret).to_bytes();
        match fault {
            1 => commitment[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
            2 => response[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
            3 => digest.0[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
            4 => response = generate_scalar(rng).to_bytes(),
            5 => add_group_order(&mut response),
            6 => response = [0xff; 32],
            _ => {}
        }
        (self.key, digest, Signature([commitment, response].concat().try_into().unwrap()))
    }
}

/// Makes a scalar's encoding non-canonical, without changing its residue.
fn add_group_order(bytes: &mut [u8; 32]) {
    let mut carry = 1;
    for (byte, addend) in bytes.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
}
