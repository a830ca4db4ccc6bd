use kairn_protocol::{Digest, GatewayId, MemberId, Principal, SecretKey};
use rand::RngExt;

use super::*;
use crate::{
    isolation::ISOLATION_PERIOD_SIGNATURES,
    table_cache::SIGNATURES_BEFORE_TABLE,
    test_items::{TestKey, run_rounds, sign_with_scalar},
};

fn create_source(member: u16, gateway: u16) -> Source {
    Source { signer: Principal::Member(MemberId(member)), gateway: Some(GatewayId(gateway as _)) }
}

fn sign_digest(key_seed: u8, is_valid: bool) -> SignedDigest {
    let key = SecretKey::from_seed([key_seed; 32]);
    let digest = if is_valid { Digest::ZERO } else { Digest([1; 32]) };
    (key.public_key(), digest, key.sign(&Digest::ZERO))
}

/// Verifies one command of each of 16 members, four for each gateway, and returns how many were
/// verified singly.
fn count_singles(verifier: &Verifier, invalid_members: &[u16]) -> usize {
    let expected = Vec::from_iter((0..16).map(|member| !invalid_members.contains(&member)));
    let items =
        Vec::from_iter((0..16).map(|member| sign_digest(member, expected[member as usize])));
    let sources = Vec::from_iter((0..16).map(|member| create_source(member, member / 4)));
    let previous_count = verifier.get_counts().single_count;
    assert_eq!(verifier.verify_signatures(&items, &sources), expected);
    verifier.get_counts().single_count - previous_count
}

#[test]
fn verdicts_equal_those_of_the_library() {
    run_rounds(|rng| {
        let mut keys = Vec::from_iter((0..4).map(|_| TestKey::generate(rng)));
        let verifiers = [Verifier::default(), Verifier::without_tables()];
        for length in 0..=34 {
            if length == 28 {
                keys[0] = TestKey::generate(rng);
            }
            let signers = Vec::from_iter((0..length).map(|_| rng.random_range(0..4)));
            let items = Vec::from_iter(signers.iter().map(|it| keys[*it].generate_item(rng)));
            let sources =
                signers.iter().map(|it| create_source(*it as u16, rng.random_range(0..3)));
            let sources = Vec::from_iter(sources);
            let expected = Vec::from_iter(items.iter().map(|it| it.0.verify(&it.1, &it.2)));
            for verifier in &verifiers {
                assert_eq!(verifier.verify_signatures(&items, &sources), expected, "{items:?}");
            }
        }
    });
}

#[test]
fn faulty_member_fails_one_batch_in_each_period() {
    let verifier = Verifier::without_tables();
    assert_eq!(count_singles(&verifier, &[]), 0);
    assert_eq!(count_singles(&verifier, &[5]), 16);
    assert_eq!(count_singles(&verifier, &[5]), 1);
    assert_eq!(count_singles(&verifier, &[]), 1);
    verifier.state.lock().isolation.advance_period(ISOLATION_PERIOD_SIGNATURES);
    assert_eq!(count_singles(&verifier, &[]), 0);
}

#[test]
fn forging_gateway_fails_only_its_own_batch() {
    let verifier = Verifier::without_tables();
    assert_eq!(count_singles(&verifier, &[4]), 16);
    assert_eq!(count_singles(&verifier, &[5]), 16);
    assert_eq!(count_singles(&verifier, &[6]), 4);
    let isolation = &verifier.state.lock().isolation;
    assert_eq!(isolation.select_partition(create_source(4, 0)), Partition::Common);
}

#[test]
fn each_call_builds_at_most_one_table_and_tables_isolate_every_failure() {
    let verifier = Verifier::default();
    let has_tables = verifier.backend.is_some();
    for call_count in 1..SIGNATURES_BEFORE_TABLE as usize + 16 {
        count_singles(&verifier, &[]);
        let table_count = (call_count + 1).saturating_sub(SIGNATURES_BEFORE_TABLE as usize);
        let expected = if has_tables { table_count } else { 0 };
        assert_eq!(verifier.get_counts().built_table_count, expected);
    }
    assert_eq!(count_singles(&verifier, &[3, 9]), if has_tables { 2 } else { 16 });
}

#[test]
fn rotations_and_forgeries_build_few_tables_and_keep_one() {
    let verifier = Verifier::default();
    let verify_copies = |item, count: u32| {
        let count = count as usize;
        verifier.verify_signatures(&vec![item; count], &vec![create_source(0, 0); count])
    };
    for key_seed in 0..4 {
        verify_copies(sign_digest(key_seed, true), SIGNATURES_BEFORE_TABLE - 1);
        verify_copies(sign_digest(key_seed, false), SIGNATURES_BEFORE_TABLE);
    }
    assert_eq!(verifier.get_counts().built_table_count, 0);
    for key_seed in 4..8 {
        verify_copies(sign_digest(key_seed, true), SIGNATURES_BEFORE_TABLE);
    }
    let expected = usize::from(verifier.backend.is_some());
    assert_eq!(verifier.get_counts().built_table_count, 4 * expected);
    assert_eq!(verifier.state.lock().tables.count_tables(), expected);
}

#[test]
fn previous_secret_cannot_sign_for_a_rotated_key() {
    let (verifier, source) = (Verifier::default(), create_source(0, 0));
    for _ in 0..SIGNATURES_BEFORE_TABLE {
        assert_eq!(verifier.verify_signatures(&[sign_with_scalar(2, 2)], &[source]), [true]);
    }
    assert_eq!(verifier.get_counts().built_table_count, usize::from(verifier.backend.is_some()));
    let items = [sign_with_scalar(3, 2), sign_with_scalar(3, 3), sign_with_scalar(2, 2)];
    assert_eq!(verifier.verify_signatures(&items, &[source; 3]), [false, true, true]);
}

/// Another thread can record the new key while the table of the previous key is being built.
#[test]
fn table_that_is_built_during_a_rotation_is_discarded() {
    let (mut cache, signer) = (TableCache::default(), create_source(0, 0).signer);
    let [previous_key, new_key] = [0, 1].map(|key_seed| sign_digest(key_seed, true).0);
    (0..SIGNATURES_BEFORE_TABLE).for_each(|_| cache.record_signature(signer, previous_key));
    let table = KeyTable::build(cache.reserve_table(signer).unwrap()).unwrap();
    cache.record_signature(signer, new_key);
    cache.insert_table(signer, table);
    assert_eq!(cache.count_tables(), 0);
}
