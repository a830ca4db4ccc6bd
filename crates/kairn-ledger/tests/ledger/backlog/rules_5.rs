//! From rules 5, chains, the order by age and the stated reasons do not depend on a queue's length.
//! Tests that take the rules as a parameter also show what rules 4 do with the same input.

use kairn_protocol::{RollReason::*, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{DAVE, count_tried_trades, create_network, run_batch, submit_many};
use crate::{model::compute_nets, network::*};

fn run_batches(network: &mut Network, batch_count: usize) -> u64 {
    (0..batch_count).map(|_| run_batch(network, None).settled_count).sum()
}

/// Returns the buyer's and the seller's reasons in the last statements that list the trade.
fn run_and_track_reasons(network: &mut Network, number: TradeNumber) -> Option<[RollReason; 2]> {
    let Trade { buyer, seller, .. } = network.model.pending[&number];
    let reasons = (0..3).filter_map(|_| {
        run_batch(network, None);
        Some([network.find_roll_reason(buyer, number)?, network.find_roll_reason(seller, number)?])
    });
    reasons.last()
}

/// Alice has no cash, and buys from Bob. Returns her last purchase, which alone is of `BOND` for 1,000.
fn queue_purchases(network: &mut Network, older_terms: TradeTerms) -> TradeNumber {
    [BOND, EQUITY].into_iter().for_each(|asset| _ = network.deposit(BOB, asset, 1 << 20));
    submit_many(network, ALICE, std::iter::repeat_n(older_terms, 3000));
    run_batch(network, None);
    let purchase = network.trade(ALICE, build_purchase(BOB, BOND, 10, 1000));
    assert_eq!(run_batches(network, 2), 0);
    purchase
}

#[test]
fn purchase_and_resale_settle_behind_any_older_purchases() {
    let older_purchases = [
        build_purchase(BOB, EQUITY, 10, 1000),
        build_purchase(BOB, BOND, 10, 2000),
        build_purchase(DAVE, BOND, 10, 1000),
    ];
    for older_terms in older_purchases {
        let mut network = create_network(RULES_5);
        let purchase = queue_purchases(&mut network, older_terms);
        network.deposit(CAROL, CASH, 1001);
        network.trade(ALICE, build_sale(CAROL, BOND, 10, 1001));
        assert_eq!(run_batches(&mut network, 1), 2, "{older_terms:?}");
        assert!(!network.model.pending.contains_key(&purchase));
    }
}

#[test]
fn waiting_chain_settles_when_its_last_party_has_cover() {
    for (resale_amount, funded_member, deposit) in [(1001, CAROL, 1001), (900, ALICE, 100)] {
        let mut network = create_network(RULES_5);
        queue_purchases(&mut network, build_purchase(BOB, EQUITY, 10, 1000));
        if funded_member != CAROL {
            network.deposit(CAROL, CASH, resale_amount);
        }
        network.trade(ALICE, build_sale(CAROL, BOND, 10, resale_amount));
        assert_eq!(run_batches(&mut network, 3), 0);
        network.deposit(funded_member, CASH, deposit);
        assert_eq!(run_batches(&mut network, 1), 2, "{funded_member}");
    }
}

#[test]
fn two_purchases_and_their_resale_settle_beside_other_waiting_trades() {
    let mut network = create_network(RULES_5);
    [CASH, BOND].into_iter().for_each(|asset| _ = network.deposit(BOB, asset, 1000));
    network.trade(ALICE, build_purchase(BOB, BOND, 3, 27));
    run_batches(&mut network, 3);
    for (build_terms, quantity, amount) in [
        (build_sale as fn(_, _, _, _) -> _, 4, 32),
        (build_purchase, 2, 22),
        (build_purchase, 1, 11),
        (build_purchase, 3, 24),
        (build_sale, 4, 36),
    ] {
        network.trade(ALICE, build_terms(BOB, BOND, quantity, amount));
    }
    assert_eq!(run_batches(&mut network, 1), 3);
}

#[test]
fn no_set_of_waiting_trades_could_settle_in_a_small_random_market() {
    let mut settled_count = 0;
    for seed in 0..400 {
        let (mut network, mut rng) = (create_network(RULES_5), ChaCha8Rng::seed_from_u64(seed));
        [CASH, BOND].into_iter().for_each(|asset| _ = network.deposit(BOB, asset, 1000));
        for _ in 0..3 {
            for _ in 0..3 {
                let buyer = rng.random_range(0..3);
                let seller = MemberId((buyer + rng.random_range(1..3)) % 3);
                let quantity = rng.random_range(1..5);
                let amount = quantity * rng.random_range(8..12);
                network.trade(MemberId(buyer), build_purchase(seller, BOND, quantity, amount));
            }
            let member = MemberId(rng.random_range(0..3));
            network.deposit(member, CASH, rng.random_range(1..4));
            settled_count += run_batches(&mut network, 1);
            let trades = Vec::from_iter(network.model.pending.values());
            for mask in 1..1 << trades.len() {
                let set = (0..trades.len()).filter(|it| mask >> it & 1 == 1).map(|it| trades[it]);
                let is_short = compute_nets(set).into_iter().any(|((member, asset), net)| {
                    net + i128::from(network.get_holding(member, asset).balance) < 0
                });
                assert!(is_short, "seed {seed}: the set {mask:b} of {trades:?} could settle");
            }
        }
    }
    assert!(settled_count > 400, "only {settled_count} trades settled");
}

#[test]
fn every_one_of_many_resales_finds_its_purchase() {
    let mut network = create_network(RULES_5);
    queue_purchases(&mut network, build_purchase(BOB, EQUITY, 10, 1000));
    submit_many(&mut network, ALICE, std::iter::repeat_n(build_purchase(BOB, BOND, 1, 10), 3000));
    run_batches(&mut network, 2);
    network.deposit(CAROL, CASH, 30_000);
    submit_many(&mut network, ALICE, std::iter::repeat_n(build_sale(CAROL, BOND, 1, 10), 3000));
    assert_eq!(run_batches(&mut network, 1), 6000);
}

#[test]
fn older_purchases_get_the_cash_behind_purchases_that_lack_securities() {
    for (rules_version, purchase_count, expected_batch) in [(4, 40, 2), (5, 40, 3), (5, 3000, 3)] {
        let mut network = create_network(rules_version);
        let purchases = |seller, count| vec![build_purchase(seller, BOND, 1, 100); count];
        network.deposit(CAROL, BOND, 1 << 20);
        for (seller, count) in [(BOB, 5000), (CAROL, purchase_count)] {
            submit_many(&mut network, ALICE, purchases(seller, count).into_iter());
            run_batch(&mut network, None);
        }
        submit_many(&mut network, ALICE, purchases(CAROL, purchase_count).into_iter());
        network.deposit(ALICE, CASH, 100 * purchase_count as u64);
        assert_eq!(run_batches(&mut network, 1), purchase_count as u64);
        let mut waiting = network.model.pending.values().filter(|trade| trade.seller == CAROL);
        assert!(
            waiting.all(|trade| trade.number.batch_id() == BatchId(expected_batch)),
            "rules {rules_version}, {purchase_count} purchases"
        );
    }
}

#[test]
fn search_does_not_read_the_trades_of_a_member_that_authorised_nothing() {
    let mut network = create_network(RULES_5);
    submit_many(&mut network, ALICE, std::iter::repeat_n(build_sale(DAVE, BOND, 1, 100), 5000));
    run_batch(&mut network, Some(DAVE));
    network.deposit(BOB, EQUITY, 1);
    network.trade(ALICE, build_purchase(BOB, EQUITY, 1, 100));
    let counts = run_batch(&mut network, Some(DAVE));
    assert!(counts.readmission_trade_visits < 1000, "{counts:?}");
}

#[test]
fn older_sale_replaces_a_newer_one_after_readmission_dropped_both() {
    for (rules_version, expected) in [(4, [true, false]), (5, [false, true])] {
        let mut network = create_network(rules_version);
        [ALICE, CAROL].into_iter().for_each(|member| _ = network.deposit(member, BOND, 3));
        network.deposit(BOB, CASH, 200);
        network.trade(CAROL, build_purchase(ALICE, BOND, 2, 300));
        let older = network.trade(CAROL, build_purchase(BOB, BOND, 1, 100));
        assert_eq!(run_batches(&mut network, 2), 0);
        network.trade(BOB, build_purchase(ALICE, BOND, 3, 300));
        network.trade(BOB, build_purchase(CAROL, BOND, 1, 300));
        let newer = network.trade(BOB, build_sale(CAROL, BOND, 1, 300));
        run_batch(&mut network, None);
        assert_eq!([older, newer].map(|it| network.model.pending.contains_key(&it)), expected);
    }
}

/// Alice is a flooded buyer. Returns her purchase from Carol, who has no securities, and its reasons.
fn roll_purchase_of_flooded_buyer(network: &mut Network) -> (TradeNumber, [RollReason; 2]) {
    queue_purchases(network, build_purchase(BOB, EQUITY, 10, 1000));
    let number = network.trade(ALICE, build_purchase(CAROL, BOND, 10, 5000));
    (number, run_and_track_reasons(network, number).unwrap())
}

#[test]
fn flooded_buyer_is_told_although_its_seller_was_short_too() {
    for (rules_version, expected) in
        [(4, [CounterpartySecurities, OwnSecurities]), (5, [OwnCash, CounterpartyCash])]
    {
        let mut network = create_network(rules_version);
        let (number, first_reasons) = roll_purchase_of_flooded_buyer(&mut network);
        network.deposit(CAROL, BOND, 10);
        assert_eq!(run_and_track_reasons(&mut network, number).unwrap_or(first_reasons), expected);
    }
}

#[test]
fn activation_corrects_the_reasons_and_settles_the_chains_of_the_backlog() {
    let mut network = create_network(RULES_4);
    let (number, _) = roll_purchase_of_flooded_buyer(&mut network);
    network.deposit(CAROL, BOND, 10);
    network.deposit(DAVE, CASH, 1000);
    network.trade(ALICE, build_sale(DAVE, BOND, 10, 1000));
    assert_eq!(run_batches(&mut network, 3), 0);
    network.activate_rules(RULES_5, network.get_pipeline().collecting_batch().next());
    assert_eq!(run_and_track_reasons(&mut network, number), Some([OwnCash, CounterpartyCash]));
    assert_eq!(network.ledger.settlement().settled_trade_count(), 2);
    run_batches(&mut network, 2);
    assert_eq!(count_tried_trades(&network), 0);
}

#[test]
fn reasons_follow_the_exclusion_without_readmission() {
    for rules_version in [RULES_4, RULES_5] {
        let mut network = create_network(rules_version);
        network.change_parameters(|parameters| parameters.is_readmission_enabled = false);
        let number = network.trade(ALICE, build_purchase(BOB, BOND, 10, 1000));
        network.trade(ALICE, build_sale(CAROL, EQUITY, 1, 1));
        assert_eq!(run_and_track_reasons(&mut network, number), Some([OwnCash, CounterpartyCash]));
        for (asset, expected) in [
            (CASH, [OwnSecurities, CounterpartySecurities]),
            (EQUITY, [CounterpartySecurities, OwnSecurities]),
        ] {
            network.deposit(ALICE, asset, 1000);
            let reasons = run_and_track_reasons(&mut network, number);
            assert_eq!(reasons, (rules_version == RULES_5).then_some(expected));
            network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
            run_batch(&mut network, None);
            assert_eq!(count_tried_trades(&network), 0);
        }
    }
}
