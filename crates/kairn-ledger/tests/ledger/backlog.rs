//! The backlog under rules 4: what settles, and what a waiting trade costs. Tests that take the rules
//! as a parameter also show what rules 3 does with the same input.

mod rules_5;

use kairn_protocol::*;

use crate::network::*;

const DAVE: MemberId = MemberId(3);

/// Under rules 3, a batch of this network retries 1,000 trades.
fn create_network(rules_version: u32) -> Network {
    let mut network = Network::with_rules(rules_version, 4, 50);
    network.change_parameters(|parameters| parameters.max_retry_trades = 1000);
    network
}

fn submit_many(network: &mut Network, member: MemberId, trades: impl Iterator<Item = TradeTerms>) {
    for trades in Vec::from_iter(trades).chunks(limits::MAX_GROUP_TRADES) {
        let acks = list_acks(network.submit_trades(member, trades.iter().copied()));
        assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))));
    }
}

/// Neither trade of a pair can settle without the other, unless a party has cash.
fn submit_swaps(network: &mut Network, (first, second): (MemberId, MemberId), pair_count: usize) {
    network.deposit(first, BOND, pair_count as u64);
    network.deposit(second, EQUITY, pair_count as u64);
    let swap = [build_sale(second, BOND, 1, 100), build_purchase(second, EQUITY, 1, 100)];
    submit_many(network, first, swap.into_iter().cycle().take(2 * pair_count));
}

fn iter_flood(side: Side, counterparty: MemberId, count: u32) -> impl Iterator<Item = TradeTerms> {
    (0..count).map(move |index| TradeTerms {
        side,
        ..build_purchase(counterparty, AssetId(3 + index % 48), 1, 1000)
    })
}

/// Closes a batch that every member but `absent_member` authorises without limit.
fn close_batch(network: &mut Network, absent_member: Option<MemberId>) {
    assert!(network.freeze());
    let batch = network.get_pipeline().last_frozen.0;
    for member in (0..4).map(MemberId).filter(|member| Some(*member) != absent_member) {
        assert_eq!(network.authorise_batch(member, batch, limits::MAX_AMOUNT), DONE);
    }
    assert!(network.close_funding());
}

fn run_batch(network: &mut Network, absent_member: Option<MemberId>) -> BatchCounts {
    close_batch(network, absent_member);
    network.settle().unwrap()
}

fn count_tried_trades(network: &Network) -> usize {
    network.model.statements.values().map(|statement| statement.retried.len()).sum::<usize>() / 2
}

#[test]
fn swap_larger_than_a_slice_settles_whole_when_its_member_returns() {
    for (rules_version, pair_count, expected) in [(3, 550, 0), (4, 550, 1100), (4, 40_000, 80_000)]
    {
        let mut network = create_network(rules_version);
        submit_swaps(&mut network, (ALICE, BOB), pair_count);
        assert_eq!(run_batch(&mut network, Some(ALICE)).settled_count, 0);
        assert_eq!(run_batch(&mut network, None).settled_count, expected);
    }
}

#[test]
fn cycle_returns_whole_although_both_parties_stay_excluded() {
    let mut network = create_network(4);
    submit_swaps(&mut network, (ALICE, BOB), 550);
    for member in [ALICE, BOB] {
        network.trade(member, build_sale(CAROL, AssetId(9), 1, 1));
    }
    for _ in 0..3 {
        assert_eq!(run_batch(&mut network, Some(ALICE)).settled_count, 0);
    }
    let counts = run_batch(&mut network, None);
    assert_eq!((counts.settled_count, counts.excluded_count), (1100, 3));
}

#[test]
fn swap_does_not_wait_for_the_backlog_of_another_member() {
    // In the last case, the flood waits for the cash of a party to the swap.
    for (rules_version, side, counterparty, expected) in [
        (3, Side::Buy, DAVE, 0),
        (4, Side::Buy, DAVE, 2),
        (4, Side::Buy, BOB, 2),
        (4, Side::Sell, BOB, 2),
    ] {
        let mut network = create_network(rules_version);
        (3..=50).for_each(|asset| _ = network.deposit(ALICE, AssetId(asset), 1000));
        submit_many(&mut network, ALICE, iter_flood(side, counterparty, 10_000));
        run_batch(&mut network, None);
        submit_swaps(&mut network, (BOB, CAROL), 1);
        assert_eq!(run_batch(&mut network, Some(BOB)).settled_count, 0);
        assert_eq!(
            run_batch(&mut network, None).settled_count,
            expected,
            "{side:?} {counterparty}"
        );
    }
}

/// Returns the bytes of the events and of the `Settle` entry of an idle batch.
fn measure_idle_batch(network: &mut Network) -> usize {
    (0..2).for_each(|_| _ = run_batch(network, None));
    close_batch(network, None);
    let batch_id = network.get_pipeline().last_closed;
    let calls = network.model.calls.range((batch_id, ALICE)..);
    let call_bytes: usize = calls.map(|(_, call)| encode(call).len()).sum();
    let entry_bytes = encode(&network.ledger.build_settle_entry()).len();
    network.settle();
    call_bytes + entry_bytes + network.ledger.events().count_bytes()
}

#[test]
fn unchanged_backlog_is_neither_read_nor_listed() {
    for (rules_version, expected_bytes) in [(3, 5000..usize::MAX), (4, 0..100), (5, 0..100)] {
        let mut network = create_network(rules_version);
        let empty_bytes = measure_idle_batch(&mut network);
        submit_many(&mut network, ALICE, iter_flood(Side::Buy, BOB, 10_000));
        let added_bytes = measure_idle_batch(&mut network) - empty_bytes;
        assert!(expected_bytes.contains(&added_bytes), "{added_bytes} bytes");
        let counts = run_batch(&mut network, None);
        let visit_count = counts.readmission_trade_visits + count_tried_trades(&network) as u64;
        assert_eq!(visit_count == 0 && counts.trade_count == 10_000, rules_version >= 4);
    }
}

#[test]
fn first_roll_of_a_flood_ranks_none_of_its_trades() {
    for (rules_version, expected_visits) in [(3, 20_000..u64::MAX), (4, 0..10), (5, 0..10)] {
        let mut network = create_network(rules_version);
        network.deposit(ALICE, CASH, 999);
        network.deposit(BOB, BOND, 1);
        submit_many(&mut network, ALICE, iter_flood(Side::Buy, BOB, 10_000));
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 999));
        let counts = run_batch(&mut network, None);
        assert_eq!(counts.settled_count, 1);
        assert!(expected_visits.contains(&counts.readmission_trade_visits), "{counts:?}");
    }
}

#[test]
fn deposit_settles_the_oldest_trades_and_reads_few_others() {
    [RULES_4, RULES_5].map(create_network).into_iter().for_each(check_deposit_reads_few_trades);
}

fn check_deposit_reads_few_trades(mut network: Network) {
    (3..=50).for_each(|asset| _ = network.deposit(BOB, AssetId(asset), 1000));
    for _ in 0..2 {
        submit_many(&mut network, ALICE, iter_flood(Side::Buy, BOB, 5000));
        run_batch(&mut network, None);
    }
    network.deposit(ALICE, CASH, 100_000);
    let counts = run_batch(&mut network, None);
    assert_eq!(counts.settled_count, 100);
    assert!(counts.readmission_trade_visits < 1000, "{counts:?}");
    assert!(count_tried_trades(&network) < 200);
    let older = network.model.pending.keys().filter(|number| number.batch_id() == BatchId(1));
    assert_eq!(older.count(), 4900);
}

#[test]
fn business_of_a_flooded_seller_retries_no_trade_of_the_flood() {
    for rules_version in [RULES_4, RULES_5] {
        let to_sale = |terms| TradeTerms { amount: 1, ..terms };
        assert_eq!(count_retries_after_seller_business(rules_version, to_sale), 0);
    }
}

#[test]
#[should_panic(expected = "known issue K13")]
fn business_of_a_flooded_seller_retries_no_trade_of_a_flood_with_valuable_sales() {
    let to_sale = |terms| TradeTerms { instrument: BOND, amount: 600, ..terms };
    assert_eq!(count_retries_after_seller_business(RULES_5, to_sale), 0, "known issue K13");
}

/// Alice buys for 1,000 a trade from Bob, and sells to him as many. None of that can settle.
fn count_retries_after_seller_business(
    rules_version: u32,
    to_sale: fn(TradeTerms) -> TradeTerms,
) -> usize {
    let mut network = create_network(rules_version);
    submit_many(&mut network, ALICE, iter_flood(Side::Buy, BOB, 5000));
    let sales = iter_flood(Side::Sell, BOB, 5000).map(to_sale);
    submit_many(&mut network, ALICE, sales);
    (0..2).for_each(|_| _ = run_batch(&mut network, None));
    network.deposit(BOB, CASH, 48_000);
    (3..=50).for_each(|asset| _ = network.deposit(CAROL, AssetId(asset), 1));
    submit_many(&mut network, BOB, iter_flood(Side::Buy, CAROL, 48));
    assert_eq!(run_batch(&mut network, None).settled_count, 48);
    count_tried_trades(&network)
}

#[test]
fn quotas_count_rolled_trades_and_the_unsettled_trades_of_a_pair() {
    let mut network = Network::new(7, 1);
    network.change_parameters(|parameters| parameters.max_pending_trades = 8);
    let is_accepted = |network: &mut Network, seller| {
        let outcome =
            network.submit_trades(ALICE, [build_purchase(MemberId(seller), BOND, 1, 1); 2]);
        outcome != Outcome::Refused(Refusal::PendingQuota)
    };
    assert!((1..=5).all(|seller| is_accepted(&mut network, seller)));
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    assert!(!is_accepted(&mut network, 1));
    network.run_batch();
    assert!(!is_accepted(&mut network, 6));
    network.fund(ALICE, CASH, 4);
    [BOB, CAROL].into_iter().for_each(|seller| network.fund(seller, BOND, 2));
    assert_eq!(network.run_batch().settled_count, 4);
    network.run_batch();
    assert_eq!([1, 3, 6].map(|seller| is_accepted(&mut network, seller)), [true, false, true]);
}

#[test]
fn backlog_carries_over_the_activation_while_a_slice_is_in_flight() {
    let mut network = create_network(3);
    submit_swaps(&mut network, (ALICE, BOB), 550);
    run_batch(&mut network, Some(ALICE));
    network.activate_rules_4(BatchId(3));
    assert!(network.freeze() && network.freeze());
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    assert_eq!([(); 2].map(|()| network.finish_batch().retried_count), [100, 1000]);
    assert_eq!(run_batch(&mut network, None).settled_count, 1100);
}

#[test]
fn closing_round_counts_the_legs_of_waiting_trades() {
    let mut network = Network::new(24, 2);
    for seller in 0..21 {
        network.trade(MemberId(seller), build_sale(MemberId(seller + 1), BOND, 5, 1));
    }
    // The legs of member 23 are covered only if its waiting and its new trade offset each other.
    network.trade(MemberId(23), build_sale(ALICE, EQUITY, 5, 100));
    (1..24).for_each(|member| network.fund(MemberId(member), CASH, 10));
    network.fund(MemberId(23), EQUITY, 1);
    (0..2).for_each(|_| _ = network.run_batch());
    network.trade(MemberId(23), build_purchase(ALICE, EQUITY, 4, 1));
    let counts = network.run_batch();
    assert_eq!((counts.exclusion_rounds, counts.excluded_count), (17, 21));
}
