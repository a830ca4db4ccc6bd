//! Prints the µs for each signature of the library, and of a replica's verifier without and with
//! tables, for 320 keys. Each figure is the fastest of seven alternating passes.

use std::time::Instant;

use kairn_protocol::{Digest, GatewayId, MemberId, Principal, SecretKey, verify_signatures};
use kairn_signatures::{SignedDigest, Source, Verifier};

const KEY_COUNT: usize = 320;
const ITEM_COUNT: usize = 2560;

/// Returns the verifiers' costs. Without a verifier, it calls the library.
fn measure_costs(
    verifiers: &[Option<Verifier>; 3],
    items: &[SignedDigest],
    sources: &[Source],
    batch_length: usize,
) -> [f64; 3] {
    let mut costs = [f64::MAX; 3];
    for _ in 0..7 {
        for (verifier, cost) in verifiers.iter().zip(&mut costs) {
            let start = Instant::now();
            for (items, sources) in items.chunks(batch_length).zip(sources.chunks(batch_length)) {
                std::hint::black_box(match verifier {
                    Some(verifier) => verifier.verify_signatures(items, sources),
                    None => verify_signatures(items),
                });
            }
            *cost = cost.min(start.elapsed().as_secs_f64() * 1e6 / ITEM_COUNT as f64);
        }
    }
    costs
}

fn main() {
    let (items, sources): (Vec<_>, Vec<_>) = (0..ITEM_COUNT)
        .map(|index| {
            let member = index % KEY_COUNT;
            let key = SecretKey::from_seed(Digest::hash_value("key", &member).0);
            let digest = Digest::hash_value("command", &index);
            let signer = Principal::Member(MemberId(member as u16));
            let source = Source { signer, gateway: Some(GatewayId((member % 8) as _)) };
            ((key.public_key(), digest, key.sign(&digest)), source)
        })
        .unzip();

    let (verifier, mut build_times) = (Verifier::default(), Vec::new());
    for index in (0..ITEM_COUNT).cycle().take(5 * ITEM_COUNT) {
        let (start, table_count) = (Instant::now(), verifier.get_counts().built_table_count);
        assert_eq!(verifier.verify_signatures(&[items[index]], &[sources[index]]), [true]);
        if verifier.get_counts().built_table_count > table_count {
            build_times.push(start.elapsed());
        }
    }
    build_times.sort();
    let median = build_times.get(build_times.len() / 2);
    println!("{} tables; median call that builds one: {median:?}", build_times.len());

    let verifiers = [None, Some(Verifier::without_tables()), Some(verifier)];
    println!("library, without tables, with tables");
    for batch_length in [1, 2, 4, 8, 16, 128] {
        let costs = measure_costs(&verifiers, &items, &sources, batch_length);
        println!("batches of {batch_length}: {costs:.1?}");
    }
    // The forging gateway goes last, because its isolation outlasts its measurement.
    for (fault, is_one_signer) in [("one faulty member", true), ("one forging gateway", false)] {
        let (mut items, mut sources) = (items.clone(), sources.clone());
        for index in (0..ITEM_COUNT).step_by(128) {
            if is_one_signer {
                (items[index], sources[index]) = (items[0], sources[0]);
            }
            items[index].1 = Digest::ZERO;
        }
        let costs = measure_costs(&verifiers, &items, &sources, 128);
        println!("batches of 128 with one invalid signature, {fault}: {costs:.1?}");
    }
}
