//! The auditor does not trust its source, so no bytes may make it panic.

use kairn_audit::Auditor;
use kairn_protocol::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedMutRandom};

use crate::{
    generator::{FIRST_RULES_6_SEED, generate_history},
    history::{audit_chunks, replay_chunks},
};

const MUTATION_COUNT: u64 = 400;
const AUDITED_CHUNK_COUNT: usize = 3;

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut Xoshiro256PlusPlus) {
    let offset = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes[offset] ^= 1 << rng.random_range(0..8),
        1 => bytes[offset] = rng.random(),
        // A small integer becomes the largest, and the encoding stays valid.
        2 => drop(bytes.splice(offset..=offset, encode(&u64::MAX))),
        _ => bytes.truncate(offset),
    }
}

/// Returns the number of mutations that were violations. `audit` applies one to a chunk's index.
fn count_violations(audit: impl Fn(usize, &mut Xoshiro256PlusPlus) -> bool) -> u64 {
    let results = (0..MUTATION_COUNT).map(|seed| {
        println!("seed {seed}");
        audit(seed as usize % AUDITED_CHUNK_COUNT, &mut Xoshiro256PlusPlus::seed_from_u64(seed))
    });
    results.map(|is_valid| u64::from(!is_valid)).sum()
}

#[test]
fn malformed_event_is_a_violation_or_harmless() {
    [1, FIRST_RULES_6_SEED + 1].into_iter().for_each(mutate_events);
}

fn mutate_events(history_seed: u64) {
    let network = generate_history(history_seed);
    let chunks = network.get_settled_chunks();
    let violation_count = count_violations(|chunk_index, rng| {
        let records = chunks[chunk_index].records.iter();
        let mut events: Vec<_> = records.map(|record| (record, encode(&record.event))).collect();
        mutate_bytes(&mut events.choose_mut(rng).unwrap().1, rng);
        let pages: Vec<_> = (events.iter())
            .map(|(it, event)| (it.stream, encode(&EventFrame { log_index: it.log_index, event })))
            .collect();
        let mut auditor =
            replay_chunks(Auditor::new(&network.genesis), &chunks[..chunk_index]).unwrap();
        auditor.audit_chunk(&pages).is_ok() && auditor.finish().is_ok()
    });
    assert!(violation_count > MUTATION_COUNT * 3 / 4, "only {violation_count} violations");
}

#[test]
fn malformed_statement_with_a_valid_certificate_is_a_violation_or_harmless() {
    [2, FIRST_RULES_6_SEED + 4].into_iter().for_each(mutate_statements);
}

fn mutate_statements(history_seed: u64) {
    let network = generate_history(history_seed);
    let violation_count = count_violations(|chunk_index, rng| {
        let mut chunks = network.get_settled_chunks()[..=chunk_index].to_vec();
        chunks[chunk_index].certify_edit(|statements, _| {
            let statement = statements.choose_mut(rng).unwrap();
            *statement = loop {
                let mut bytes = encode(statement);
                mutate_bytes(&mut bytes, rng);
                if let Ok(mutated) = decode(&bytes) {
                    break mutated;
                }
            };
        });
        audit_chunks(Auditor::new(&network.genesis), &chunks).is_ok()
    });
    assert!(violation_count > MUTATION_COUNT / 2, "only {violation_count} violations");
}
