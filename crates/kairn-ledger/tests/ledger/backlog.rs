//! Retries of rolled trades.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::*;

use crate::network::*;

/// Returns a network in which `trades` of the unfunded `ALICE` have rolled.
fn roll_trades(max_retry_trades: u32, trades: impl IntoIterator<Item = TradeTerms>) -> Network {
    let mut network = Network::new(11, 100);
    network.change_parameters(|parameters| parameters.max_retry_trades = max_retry_trades);
    network.submit_trades(ALICE, trades);
    assert_eq!(network.run_batch().settled_count, 0);
    network
}

fn run_retry(network: &mut Network) -> BTreeSet<TradeNumber> {
    network.run_batch();
    network.model.statements[&ALICE].retried.iter().collect()
}

fn build_spread_trades(count: u32, instrument_count: u32) -> impl Iterator<Item = TradeTerms> {
    (0..count).map(move |index| {
        let seller = MemberId((1 + index / instrument_count % 10) as u16);
        build_purchase(seller, AssetId(1 + index % instrument_count), 1, 1)
    })
}

#[test]
fn rolled_trades_rejoin_together_up_to_the_limit() {
    assert_eq!(run_retry(&mut roll_trades(100, build_spread_trades(100, 7))).len(), 100);
    assert!(
        (1..=100).contains(&run_retry(&mut roll_trades(100, build_spread_trades(101, 7))).len())
    );
}

#[test]
fn trades_rejoin_the_batch_that_is_collecting_when_they_roll() {
    let mut network = Network::new(2, 1);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
    assert!(network.freeze() && network.close_funding() && network.freeze());
    network.settle();
    network.freeze();
    let retried_counts = [(); 2].map(|()| network.finish_batch().retried_count);
    assert_eq!(retried_counts, [0, 1]);
}

#[test]
fn slices_keep_legs_whole_vary_and_reach_every_trade() {
    for instrument_count in [1, 3, 50] {
        let mut network = roll_trades(300, build_spread_trades(2000, instrument_count));
        let mut legs = BTreeMap::<_, BTreeSet<_>>::new();
        for trade in network.model.pending.values() {
            legs.entry((trade.seller, trade.instrument)).or_default().insert(trade.number);
        }
        let slices: Vec<_> = (0..30).map(|_| run_retry(&mut network)).collect();
        for slice in &slices {
            assert!((1..=300).contains(&slice.len()));
            assert!(legs.values().all(|leg| leg.is_subset(slice) || leg.is_disjoint(slice)));
        }
        assert_eq!(slices[..10].iter().flatten().collect::<BTreeSet<_>>().len(), 2000);
        assert_ne!(slices[..10], slices[10..20]);
    }
}

#[test]
fn leg_that_outgrows_its_retries_starves_no_other_trade() {
    let flood = [build_purchase(BOB, BOND, 1, 1); 15];
    let mut network = roll_trades(10, flood.into_iter().chain(build_spread_trades(8, 4)));
    let mut waiting: BTreeSet<_> = network.model.pending.keys().copied().collect();
    for _ in 0..8 {
        network.submit_trades(ALICE, flood);
        waiting = &waiting - &run_retry(&mut network);
    }
    assert_eq!(waiting, BTreeSet::new());
}

#[test]
fn backlog_of_seven_slices_drains_within_fifteen_batches_beside_new_trades() {
    let mut network = roll_trades(500, build_spread_trades(3500, 100));
    network.fund(ALICE, CASH, 10_000);
    let sellers = (1..11).map(MemberId);
    let deposits = sellers.clone().flat_map(|member| {
        (1..=100).map(move |asset| Deposit { member, asset: AssetId(asset), amount: 100 })
    });
    network.execute(DEPOSITORY, Command::Deposit(deposits.collect()));
    for batch in 2..=16 {
        let new_trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
        network.freeze();
        sellers.clone().for_each(|seller| _ = network.authorise_batch(seller, batch, 0));
        assert!(network.finish_batch().retried_count <= 500);
        assert!(!network.ledger.settlement().is_trade_pending(new_trade));
    }
    assert_eq!(network.ledger.settlement().pending_trade_count(), 0);
}
