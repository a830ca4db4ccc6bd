//! Retries of rolled trades, before rules 4.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::*;

use crate::network::*;

/// Returns a network in which `trades` of `ALICE` have rolled. She has no cash, but a standing cap.
fn roll_trades(max_retry_trades: u32, trades: impl IntoIterator<Item = TradeTerms>) -> Network {
    let mut network = Network::with_rules(3, 11, 100);
    network.change_parameters(|parameters| parameters.max_retry_trades = max_retry_trades);
    for member in (0..11).map(MemberId) {
        network.send(member, Command::Authorise(vec![AssetAmount { asset: CASH, amount: 1 }]));
    }
    network.submit_trades(ALICE, trades);
    assert_eq!(network.run_batch().settled_count, 0);
    network
}

/// Returns a network that retries 100 trades, in which 400 of the absent `ALICE` have rolled, and
/// `other_count` between two members that are short.
fn roll_absent_trades(rules_version: u32, other_count: u32) -> Network {
    let genesis = Genesis { rules_version, ..build_genesis() };
    let mut network = Network::from_genesis(genesis, 11, 100, Default::default());
    network.change_parameters(|parameters| parameters.max_retry_trades = 100);
    (1..11).for_each(|member| network.fund(MemberId(member), CASH, 1));
    network.submit_trades(ALICE, build_spread_trades(400, 100));
    let others =
        (0..other_count).map(|index| build_purchase(MemberId(2), AssetId(1 + index), 1, 1));
    network.submit_trades(BOB, others);
    assert_eq!(network.run_batch().settled_count, 0);
    network
}

/// Runs a batch, and returns its numbers of retried trades with and without `ALICE`.
fn count_retries(network: &mut Network) -> (usize, usize) {
    let total_count = network.run_batch().retried_count as usize;
    let absent_count = network.model.statements[&ALICE].retried.len();
    (absent_count, total_count - absent_count)
}

#[test]
fn absent_member_displaces_no_other_retry_and_none_of_its_trades_starves() {
    let mut network = roll_absent_trades(3, 90);
    let mut retried = BTreeSet::new();
    for _ in 0..50 {
        assert_eq!(count_retries(&mut network), (8, 90));
        retried.extend(network.model.statements[&ALICE].retried.iter());
    }
    assert_eq!(retried.len(), 400);
    // Work that was prepared while she was absent is discarded.
    while network.ledger.prepare_step() {}
    network.send(ALICE, Command::ReportReady);
    assert!(count_retries(&mut network).0 > 70);
}

#[test]
fn trades_of_a_member_that_returns_all_rejoin_while_another_stays_absent() {
    let mut network = roll_absent_trades(3, 90);
    network.send(BOB, Command::Revoke { asset: CASH });
    network.run_batch();
    assert!(network.run_batch().retried_count <= 10);
    network.send(BOB, Command::ReportReady);
    assert_eq!(count_retries(&mut network), (8, 90));
}

#[test]
fn all_trades_share_the_slices_under_rules_2_or_if_the_others_do_not_fit() {
    for (rules_version, other_count) in [(2, 90), (3, 91)] {
        let (absent_count, other_count) =
            count_retries(&mut roll_absent_trades(rules_version, other_count));
        assert!(
            absent_count > 70 && absent_count + other_count <= 100,
            "{absent_count} {other_count}"
        );
    }
}

#[test]
fn trades_of_an_absent_seller_are_sliced_only_above_the_limit() {
    for (trade_count, expected_count) in [(100, 100), (101, 10)] {
        let mut network = Network::with_rules(3, 2, trade_count as usize);
        network.change_parameters(|parameters| parameters.max_retry_trades = 100);
        network.fund(BOB, CASH, 1000);
        let sales = (1..=trade_count).map(|asset| TradeTerms {
            side: Side::Sell,
            ..build_purchase(BOB, AssetId(asset), 1, 1)
        });
        network.submit_trades(ALICE, sales);
        assert_eq!(network.run_batch().settled_count, 0);
        assert_eq!(count_retries(&mut network), (expected_count, 0));
    }
}

#[test]
fn activation_of_rules_3_discards_the_prepared_retries() {
    let mut network = roll_absent_trades(2, 90);
    for id in 1..=3 {
        network.execute(Principal::Replica(ReplicaId(id)), Command::ReportRules { version: 3 });
    }
    while network.ledger.prepare_step() {}
    let first_batch = network.get_pipeline().collecting_batch();
    network.operate(Command::ActivateRules { version: 3, first_batch });
    assert_eq!(count_retries(&mut network), (8, 90));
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
    let mut network = Network::with_rules(3, 2, 1);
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
