//! Times `verify_signatures` against the library's batch verifier, alternately, on the same batches.
//!
//! `cargo run --release -p kairn-protocol --example signature_cost`

use std::time::Instant;

use ed25519_zebra::{VerificationKeyBytes, batch::Verifier};
use kairn_protocol::{Digest, PublicKey, SecretKey, Signature, verify_signatures};
use rand_chacha::{
    ChaCha8Rng,
    rand_core::{Rng, SeedableRng},
};

type Item = (PublicKey, Digest, Signature);

const KEY_COUNT: u32 = 320;
const SIGNATURE_COUNT: u32 = 20_000;

/// Returns microseconds per signature.
fn time_batches(items: &[Item], batch_size: usize, verify: impl FnMut(&[Item]) -> bool) -> f64 {
    let start = Instant::now();
    assert!(items.chunks(batch_size).all(verify));
    start.elapsed().as_secs_f64() * 1e6 / items.len() as f64
}

fn verify_with_library(items: &[Item], rng: &mut ChaCha8Rng) -> bool {
    let mut verifier = Verifier::new();
    for (key, digest, signature) in items {
        verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), &digest.0));
    }
    verifier.verify(rng).is_ok()
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let create_key = |index| SecretKey::from_seed(Digest::hash_value("key", &index).0);
    let keys: Vec<_> = (0..KEY_COUNT).map(create_key).collect();
    let items = (0..SIGNATURE_COUNT).map(|index| {
        let key = &keys[(rng.next_u32() % KEY_COUNT) as usize];
        let digest = Digest::hash_value("message", &index);
        (key.public_key(), digest, key.sign(&digest))
    });
    let items: Vec<_> = items.collect();
    for batch_size in [10, 20, 40, 100, 200] {
        for _ in 0..3 {
            let library_us =
                time_batches(&items, batch_size, |batch| verify_with_library(batch, &mut rng));
            let cached_us = time_batches(&items, batch_size, |batch| {
                !verify_signatures(batch).contains(&false)
            });
            println!("batch of {batch_size}: library {library_us:.1} us, cached {cached_us:.1} us");
        }
    }
}
