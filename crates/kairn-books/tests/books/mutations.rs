//! Mutated events and checkpoints of rules 4. No bytes may cause a panic or a large allocation.

use kairn_books::{Books, BooksUpdate, Checkpoint};
use kairn_protocol::*;
use kairn_replica::testing::{get_fuzz_seed_count, mutate_bytes};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{network::read_stream, rules_4::generate_history};

const MEMBER: MemberId = MemberId(0);
const MUTATIONS_PER_SEED: u64 = 300;
/// The streams and the checkpoints here have less than 100 KiB.
const MAX_ALLOCATED_BYTES: u64 = 4 << 20;

fn check_allocation(run: impl FnOnce()) {
    let byte_count = allocation_counter::measure(run).bytes_max;
    assert!(byte_count < MAX_ALLOCATED_BYTES, "{byte_count} bytes were allocated at once");
}

#[test]
fn mutated_event_is_refused_or_leaves_the_certified_balances() {
    let (seed_count, mut refused_count) = (get_fuzz_seed_count(4), 0);
    for seed in 0..seed_count {
        let (network, mut rng) =
            (generate_history(seed, 300, |_, _| {}), ChaCha8Rng::seed_from_u64(seed));
        let stream = &network.streams[MEMBER.to_index()];
        let mut honest = Books::new(&network.genesis, MEMBER);
        read_stream(&mut honest, stream, None).unwrap();
        let events = Vec::from_iter(stream.iter().map(|(index, event)| (*index, encode(event))));
        for mutation in 0..MUTATIONS_PER_SEED {
            let (mutated_index, mut frames) = (rng.random_range(0..events.len()), Vec::new());
            let mutated = mutate_bytes(&events[mutated_index].1, rng.random());
            for (index, (log_index, event)) in events.iter().enumerate() {
                let event = if index == mutated_index { &mutated } else { event };
                encode_into(&EventFrame { log_index: *log_index, event }, &mut frames);
            }
            println!("seed {seed}, mutation {mutation}");
            check_allocation(|| {
                let mut books = Books::new(&network.genesis, MEMBER);
                let update = &mut BooksUpdate::default();
                let result = books.apply_page(&frames, honest.cursor(), None, update);
                refused_count += u64::from(result.is_err());
                books.list_calls();
                books.rewind();
                if books.settled_batch() == honest.settled_batch() {
                    let expected = Books::from_checkpoint(honest.checkpoint().clone());
                    assert_eq!(list_balances(&books), list_balances(&expected));
                }
            });
        }
    }
    assert!(refused_count > seed_count * MUTATIONS_PER_SEED / 2, "{refused_count} were refused");
}

fn list_balances(books: &Books) -> Vec<(AssetId, u64)> {
    let holdings = books.compute_holdings().into_iter().filter(|holding| holding.balance > 0);
    holdings.map(|holding| (holding.asset, holding.balance)).collect()
}

/// A node uses a decoded checkpoint only if its checksum, or the member's signature, is valid.
#[test]
fn mutated_checkpoint_is_decoded_or_refused() {
    let (seed_count, mut refused_count) = (get_fuzz_seed_count(4), 0);
    for seed in 0..seed_count {
        let network = generate_history(seed, 300, |_, _| {});
        let mut books = Books::new(&network.genesis, MEMBER);
        read_stream(&mut books, &network.streams[MEMBER.to_index()], None).unwrap();
        let encoded = encode(books.checkpoint());
        for mutation in 0..MUTATIONS_PER_SEED {
            let mutated = mutate_bytes(&encoded, seed * MUTATIONS_PER_SEED + mutation);
            check_allocation(|| {
                refused_count += u64::from(decode::<Checkpoint>(&mutated).is_err())
            });
        }
    }
    assert!(refused_count > seed_count * MUTATIONS_PER_SEED / 4, "{refused_count} were refused");
}
