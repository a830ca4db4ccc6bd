//! Random markets with long queues and scarce cover. The model checks each batch, and a twin that is
//! restored from snapshots must give the same bytes, so no result depends on a cache.

use kairn_protocol::*;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

const MEMBER_COUNT: u16 = 5;
const INSTRUMENT_COUNT: u32 = 3;

fn apply_random_step(network: &mut Network, rng: &mut ChaCha8Rng) {
    let member = MemberId(rng.random_range(0..MEMBER_COUNT));
    let other = MemberId((member.0 + rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT);
    let asset = AssetId(rng.random_range(0..=INSTRUMENT_COUNT));
    let amount = 1 << rng.random_range(0..12);
    let pending = network.model.pending.values().choose(rng).copied().unwrap_or_default();
    let (trade, pipeline) = (pending.number, network.get_pipeline());
    match rng.random_range(0..40) {
        0..5 => {
            let trades = (0..1 << rng.random_range(0..8)).map(|_| {
                let instrument = AssetId(rng.random_range(1..=INSTRUMENT_COUNT));
                build_purchase(other, instrument, rng.random_range(1..30), rng.random_range(1..30))
            });
            network.submit_trades(member, trades);
        }
        5..10 => drop(network.deposit(member, asset, amount)),
        10..12 => drop(network.send(member, Command::Withdraw(AssetAmount { asset, amount }))),
        12 => network.fund(member, asset, amount),
        13..15 => drop(network.send(member, Command::Revoke { asset })),
        15 => drop(network.send(pending.buyer, Command::Hold { trade })),
        16 => {
            for trade in network.model.list_held_trades(member) {
                network.send(member, Command::Release { trade });
            }
        }
        17 => {
            network.send(pending.buyer, Command::Cancel { trade });
            network.send(pending.seller, Command::Cancel { trade });
        }
        18 => network.operate(Command::SetSuspended { member: BOB, is_suspended: rng.random() }),
        19 => network.change_parameters(|it| it.is_readmission_enabled = rng.random_ratio(3, 4)),
        20..26 if network.freeze() => {
            for member in (0..MEMBER_COUNT).map(MemberId) {
                let batch_id = pipeline.collecting_batch();
                let mut authorisation = network.build_authorisation(member, batch_id, 1 << 20);
                match rng.random_range(0..12) {
                    0 => continue,
                    1 if asset == CASH => authorisation.cash_cap = amount,
                    1 => authorisation.delivery_caps.push(AssetAmount { asset, amount }),
                    _ => {}
                }
                network.send(member, Command::AuthoriseBatch(authorisation));
            }
        }
        _ if network.close_funding() => {}
        _ => drop(network.settle()),
    }
}

/// `KAIRN_FUZZ_SEEDS` sets the number of seeds for a longer run.
#[test]
fn covered_trades_settle_whatever_changes_and_across_restores() {
    let seed_count = std::env::var("KAIRN_FUZZ_SEEDS").map_or(40, |count| count.parse().unwrap());
    let (mut settled_count, mut pending_count) = (0, 0);
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let rules_version = if seed < seed_count / 2 { RULES_4 } else { RULES_5 };
        let mut network =
            Network::with_rules(rules_version - 1, MEMBER_COUNT, INSTRUMENT_COUNT as usize);
        network.change_parameters(|parameters| parameters.max_retry_trades = 50);
        network.activate_rules(rules_version, BatchId(1 + seed % 8));
        let mut twin = network.clone();
        for step in 0..300 {
            apply_random_step(&mut twin, &mut rng.clone());
            apply_random_step(&mut network, &mut rng);
            assert!(twin.ledger.events() == network.ledger.events(), "seed {seed}, step {step}");
            while rng.random_ratio(3, 4) && network.ledger.prepare_step() {}
            if rng.random_ratio(1, 4)
                && let Some(bytes) = twin.write_snapshot()
            {
                assert!(network.write_snapshot().unwrap() == bytes, "seed {seed}, step {step}");
                twin.restore_snapshot(&bytes).unwrap();
            }
        }
        settled_count += network.ledger.settlement().settled_trade_count();
        pending_count += network.ledger.settlement().pending_trade_count();
    }
    assert!(settled_count.min(pending_count) > 100 * seed_count, "{settled_count} {pending_count}");
}
