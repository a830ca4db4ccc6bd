//! Verifies many Ed25519 signatures with one multiscalar multiplication, by the rules of ZIP 215.
//!
//! The equation is that of `ed25519_zebra::batch`, which decompresses every key in every batch.
//! Here the keys are cached; see `journal/peak.md`.

use std::{cell::RefCell, collections::BTreeMap};

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use sha2::{Digest as _, Sha512};

use crate::{Digest, PublicKey, Signature};

/// A thread's cache is emptied when it reaches this size.
const MAX_CACHED_KEYS: usize = 8192;

thread_local! {
    static KEY_POINTS: RefCell<BTreeMap<PublicKey, EdwardsPoint>> = RefCell::default();
}

/// Returns, for each item, the same answer as [`PublicKey::verify`], in less than half the time.
pub fn verify_signatures(items: &[(PublicKey, Digest, Signature)]) -> Vec<bool> {
    if items.len() > 1 && compute_residue(items).is_some_and(|residue| residue.is_identity()) {
        return vec![true; items.len()];
    }
    items.iter().map(|(key, digest, signature)| key.verify(digest, signature)).collect()
}

/// Returns `8 * sum(z * (R + k * A - s * B))` over `items`, with a 128-bit coefficient `z` for each,
/// or `None` if a key or a signature is malformed. It is the identity if all signatures are valid.
fn compute_residue(items: &[(PublicKey, Digest, Signature)]) -> Option<EdwardsPoint> {
    // The coefficients derive from all items (Fiat-Shamir), so no signer can choose them, and
    // verification needs no source of randomness.
    let mut transcript = Vec::with_capacity(size_of_val(items));
    for (key, digest, signature) in items {
        transcript.extend(key.0.iter().chain(&digest.0).chain(&signature.0));
    }
    let mut coefficients = vec![[0; 16]; items.len()];
    blake3::Hasher::new().update(&transcript).finalize_xof().fill(coefficients.as_flattened_mut());

    let mut scalars = Vec::with_capacity(2 * items.len() + 1);
    let mut points = Vec::with_capacity(2 * items.len() + 1);
    let mut key_scalars = BTreeMap::new();
    let mut base_scalar = Scalar::ZERO;
    for ((key, digest, signature), coefficient) in items.iter().zip(coefficients) {
        let (&commitment, &response) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
        let coefficient = Scalar::from(u128::from_le_bytes(coefficient));
        let hasher = Sha512::new().chain_update(commitment).chain_update(key.0);
        let challenge = Scalar::from_hash(hasher.chain_update(digest.0));
        base_scalar -= coefficient * Scalar::from_canonical_bytes(response).into_option()?;
        *key_scalars.entry(key).or_insert(Scalar::ZERO) += coefficient * challenge;
        scalars.push(coefficient);
        points.push(CompressedEdwardsY(commitment).decompress()?);
    }
    for (key, scalar) in key_scalars {
        scalars.push(scalar);
        points.push(decompress_key(key)?);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points).mul_by_cofactor())
}

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    KEY_POINTS.with_borrow_mut(|points| {
        if let Some(point) = points.get(key) {
            return Some(*point);
        }
        if points.len() >= MAX_CACHED_KEYS {
            points.clear();
        }
        Some(*points.entry(*key).or_insert(CompressedEdwardsY(key.0).decompress()?))
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    type Item = (PublicKey, Digest, Signature);

    /// Returns valid items, of which the first and the last have the same key.
    fn build_items() -> Vec<Item> {
        let items = (0..4u8).map(|index| {
            let key = SecretKey::from_pem(&SecretKey::from_seed([index % 3; 32]).to_pem()).unwrap();
            let digest = Digest::hash_value("test", &index);
            (key.public_key(), digest, key.sign(&digest))
        });
        items.collect()
    }

    fn is_batch_valid(items: &[Item]) -> bool {
        compute_residue(items).is_some_and(|residue| residue.is_identity())
    }

    #[test]
    fn identifies_a_flipped_bit_in_any_byte() {
        assert!(is_batch_valid(&build_items()));
        for byte_index in 0..128 {
            let mut items = build_items();
            let (key, digest, signature) = &mut items[3];
            let mut bytes = key.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0);
            *bytes.nth(byte_index).unwrap() ^= 1 << (byte_index % 8);
            assert_eq!(verify_signatures(&items), [true, true, true, false], "byte {byte_index}");
        }
    }

    #[test]
    fn rejects_two_errors_that_cancel_in_a_plain_sum() {
        let mut items = build_items();
        for (item, error) in items.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = item.2.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        assert_eq!(verify_signatures(&items), [false, false, true, true]);
    }

    #[test]
    fn agrees_with_single_verification_on_small_order_and_non_canonical_encodings() {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        // The identity, with y = p + 1.
        encodings.push([&[0xee][..], &[0xff; 30], &[0x7f]].concat().try_into().unwrap());
        // The group order, which is a non-canonical encoding of s = 0.
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for (key, commitment) in encodings.iter().zip(encodings.iter().rev()) {
            for (response, is_valid) in [([0; 32], true), (group_order, false)] {
                let signature = Signature([*commitment, response].concat().try_into().unwrap());
                let mut items = build_items();
                items.push((PublicKey(*key), Digest::ZERO, signature));
                assert_eq!(PublicKey(*key).verify(&Digest::ZERO, &signature), is_valid);
                assert_eq!(is_batch_valid(&items), is_valid);
            }
        }
    }

    /// A verifier that omitted the cofactor would reject most of these, depending on the batch.
    #[test]
    fn agrees_with_single_verification_on_mixed_order_points() {
        let (secret, nonce) = (Scalar::from(7u8).invert(), Scalar::from(11u8).invert());
        for key_torsion in EIGHT_TORSION {
            for commitment_torsion in EIGHT_TORSION {
                let key = (ED25519_BASEPOINT_POINT * secret + key_torsion).compress().0;
                let commitment =
                    (ED25519_BASEPOINT_POINT * nonce + commitment_torsion).compress().0;
                let message = [commitment, key, Digest::ZERO.0].concat();
                let challenge = Scalar::from_hash(Sha512::new().chain_update(message));
                for (error, is_valid) in [(Scalar::ZERO, true), (Scalar::ONE, false)] {
                    let response = (nonce + challenge * secret + error).to_bytes();
                    let signature = Signature([commitment, response].concat().try_into().unwrap());
                    let mut items = build_items();
                    items.push((PublicKey(key), Digest::ZERO, signature));
                    assert_eq!(PublicKey(key).verify(&Digest::ZERO, &signature), is_valid);
                    assert_eq!(is_batch_valid(&items), is_valid);
                }
            }
        }
    }
}
