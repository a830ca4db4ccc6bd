//! Snapshots, and results on several threads. `fuzz` restores snapshots at random entries too.

use kairn_ledger::SettlementOptions;
use kairn_protocol::*;

use crate::network::*;

#[test]
fn snapshot_is_unaffected_by_later_entries() {
    let mut network = Network::new(2, 1);
    network.fund(ALICE, CASH, 10);
    network.fund(BOB, BOND, 1);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 10));
    let (clone, bytes) = (network.clone(), network.write_snapshot());
    assert!(network.freeze() && network.close_funding());
    assert_eq!(network.write_snapshot(), None);
    network.settle();
    assert_eq!(clone.write_snapshot(), bytes);
    assert_ne!(network.write_snapshot(), bytes);
}

#[test]
fn every_truncation_and_bit_flip_is_detected() {
    let mut network = Network::new(2, 1);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 10));
    network.run_batch();
    network.freeze();
    let bytes = network.write_snapshot().unwrap();
    for index in 0..bytes.len() {
        assert!(network.restore_snapshot(&bytes[..index]).is_err());
        let mut corrupt = bytes.clone();
        corrupt[index] ^= 1 << (index % 8);
        assert!(network.restore_snapshot(&corrupt).is_err(), "byte {index}");
    }
}

#[test]
fn large_batch_gives_the_same_bytes_in_parallel_and_after_a_restore() {
    let results = [false, true].map(|is_parallel| {
        let options = SettlementOptions { is_parallel, ..Default::default() };
        let mut network = Network::with_options(8, 1000, options);
        for member in (0..8).map(MemberId) {
            network.deposit(member, CASH, 20_000);
            let deposits =
                (1..=1000).map(|asset| Deposit { member, asset: AssetId(asset), amount: 3 });
            network.execute(DEPOSITORY, Command::Deposit(deposits.collect()));
            network.submit_trades(
                member,
                (0..3000u32).map(|index| {
                    let seller = MemberId((member.0 + 1 + (index % 7) as u16) % 8);
                    let asset = AssetId(1 + index * (3 + u32::from(member.0)) % 1000);
                    build_purchase(seller, asset, 1, 1 + u64::from(index % 50))
                }),
            );
        }
        network.freeze();
        if !is_parallel {
            network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
        }
        (1..8).for_each(|member| _ = network.authorise_batch(MemberId(member), 1, 20_000));
        let counts = network.finish_batch();
        assert!(counts.settled_count > 0 && counts.rolled_count > 0);
        (network.ledger.events().clone(), network.write_snapshot())
    });
    assert!(results[0] == results[1]);
}
