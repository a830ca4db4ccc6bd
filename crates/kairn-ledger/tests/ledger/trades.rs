//! Validation, de-duplication, agreements and dates, with row 15 of the public failures.

use kairn_protocol::{TradeAck::*, TradeRejection::*, limits::MAX_AMOUNT, *};

use crate::network::*;

#[test]
fn invalid_row_is_rejected_alone_and_its_id_stays_free() {
    let mut network = Network::new(2, 1);
    let valid = build_purchase(BOB, BOND, MAX_AMOUNT, MAX_AMOUNT);
    let (longest_id, overlong_id) = ("X".repeat(52), "X".repeat(53));
    let cases = [
        ("", valid, InvalidTradeId),
        ("\n", valid, InvalidTradeId),
        (&overlong_id, valid, InvalidTradeId),
        ("A", TradeTerms { counterparty: CAROL, ..valid }, UnknownMember),
        ("A", TradeTerms { counterparty: ALICE, ..valid }, SelfTrade),
        ("A", TradeTerms { instrument: CASH, ..valid }, UnknownInstrument),
        ("A", TradeTerms { instrument: EQUITY, ..valid }, UnknownInstrument),
        ("A", TradeTerms { quantity: 0, ..valid }, InvalidQuantity),
        ("A", TradeTerms { quantity: MAX_AMOUNT + 1, ..valid }, InvalidQuantity),
        ("A", TradeTerms { amount: 0, ..valid }, InvalidAmount),
        ("A", TradeTerms { amount: MAX_AMOUNT + 1, ..valid }, InvalidAmount),
    ];
    let mut rows = cases.map(|(trade_id, terms, _)| (trade_id, terms)).to_vec();
    let mut expected = cases.map(|(_, _, rejection)| Rejected(rejection)).to_vec();
    rows.extend([("A", valid), (&longest_id, valid)]);
    expected.extend([0, 1].map(|index| Accepted(TradeNumber::new(BatchId(1), index))));
    assert_eq!(list_acks(network.send(ALICE, build_group(TODAY, &rows))), expected);
}

#[test]
fn trade_is_accepted_once_whichever_party_repeats_it() {
    let mut network = Network::new(3, 1);
    let terms = build_purchase(BOB, BOND, 1, 10);
    let mirrored = TradeTerms { side: Side::Sell, counterparty: ALICE, ..terms };
    let rows = [("A", terms), ("A", terms), ("A", TradeTerms { amount: 11, ..terms })];
    let first = network.sign(Principal::Member(ALICE), &build_group(TODAY, &rows));
    let second = network.sign(Principal::Member(BOB), &build_group(TODAY, &[("A", mirrored)]));
    let replies =
        network.apply(Entry::Commands(vec![first.clone(), second, first.clone()])).replies;
    let acks: Vec<_> = replies.into_iter().map(|reply| list_acks(reply.outcome)).collect();
    let number = TradeNumber::new(BatchId(1), 0);
    let expected = vec![Accepted(number), Duplicate(number), Rejected(ConflictingTerms)];
    assert_eq!(acks, [expected.clone(), vec![Duplicate(number)], expected.clone()]);

    network.run_batch();
    network.operate(Command::SetSuspended { member: ALICE, is_suspended: true });
    assert_eq!(list_acks(network.submit(&first)), expected);
    assert_eq!(
        list_acks(network.send(BOB, build_group(TODAY, &[("A", mirrored)]))),
        [Duplicate(number)]
    );
    let outsider = build_group(TODAY, &[("A", terms)]);
    assert_eq!(list_acks(network.send(CAROL, outsider)), [Rejected(ConflictingTerms)]);
    let other_date = build_group(TradeDate(TODAY.0 - 1), &[("A", terms)]);
    assert_eq!(
        list_acks(network.send(CAROL, other_date)),
        [Accepted(TradeNumber::new(BatchId(2), 0))]
    );
}

/// Submits two different terms under `trade_id` that have the same hash by rules 1, and returns the
/// first terms with the result of the second.
fn submit_colliding_terms(network: &mut Network, trade_id: &str) -> (TradeTerms, TradeAck) {
    // With this quantity, xxh3 multiplies the amount by zero.
    let key = TradeId::new(trade_id.as_bytes()).unwrap().compute_key();
    let quantity = 0xdb97_9083_e96d_d4de_u64.wrapping_add(key.0 as u64);
    let [first, second] = [10, 11].map(|amount| build_purchase(BOB, BOND, quantity, amount));
    assert_eq!(key.hash_terms_by_first_rules(&first), key.hash_terms_by_first_rules(&second));
    let group = build_group(TODAY, &[(trade_id, first), (trade_id, second)]);
    let acks = list_acks(network.send(ALICE, group));
    assert!(matches!(acks[0], Accepted(_)), "{acks:?}");
    (first, acks[1])
}

#[test]
fn terms_that_collide_by_rules_1_conflict_in_a_new_network() {
    assert_eq!(submit_colliding_terms(&mut Network::new(2, 1), "T2").1, Rejected(ConflictingTerms));
}

#[test]
fn trades_from_before_an_activation_of_rules_2_stay_duplicates() {
    let mut network = Network::with_first_rules(2, 1);
    let (terms, duplicate) = submit_colliding_terms(&mut network, "T2");
    assert_eq!(duplicate, Duplicate(TradeNumber::new(BatchId(1), 0)));
    for id in 1..=3 {
        network.execute(Principal::Replica(ReplicaId(id)), Command::ReportRules { version: 2 });
    }
    network.operate(Command::ActivateRules { version: 2, first_batch: BatchId(1) });
    for _ in 0..2 {
        let repeat = network.send(ALICE, build_group(TODAY, &[("T2", terms)]));
        assert_eq!(list_acks(repeat), [duplicate]);
        network.run_batch();
    }
    assert_eq!(submit_colliding_terms(&mut network, "T5").1, Rejected(ConflictingTerms));
}

#[test]
fn small_and_large_terms_are_compared_on_both_sides_of_the_activation_of_rules_4() {
    let mut network = Network::with_rules(3, 2, 1);
    network.activate_rules_4(BatchId(2));
    let mut trades = Vec::new();
    for batch in 1..=4 {
        for amount in [10, 1 << 50] {
            let (trade_id, terms) =
                (format!("T{batch}-{amount}"), build_purchase(BOB, BOND, 1, amount));
            let acks = list_acks(network.send(ALICE, build_group(TODAY, &[(&trade_id, terms)])));
            let Accepted(number) = acks[0] else { panic!("{acks:?}") };
            trades.push((trade_id, terms, number));
        }
        for (trade_id, terms, number) in &trades {
            let other_terms = TradeTerms { amount: terms.amount + 1, ..*terms };
            let repeats = build_group(TODAY, &[(trade_id, *terms), (trade_id, other_terms)]);
            let expected = [Duplicate(*number), Rejected(ConflictingTerms)];
            assert_eq!(list_acks(network.send(ALICE, repeats)), expected);
        }
        network.run_batch();
    }
    assert_eq!(network.ledger.admission().get_active_rules().version(), 4);
}

#[test]
fn agreement_limit_covers_every_unsettled_trade() {
    let mut network = Network::new(2, 1);
    let set_limit = |network: &mut Network, limit| {
        network.send(BOB, Command::SetAgreements(vec![Agreement { submitter: ALICE, limit }]));
    };
    let submit = |network: &mut Network, amount| {
        list_acks(network.submit_trades(ALICE, [build_purchase(BOB, BOND, 1, amount)]))[0]
    };
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 40));
    network.run_batch();
    set_limit(&mut network, AgreementLimit::Value(100));
    for _ in 0..2 {
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 20));
        network.freeze();
    }
    assert_eq!(submit(&mut network, 21), Rejected(AgreementLimitExceeded));
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 20));
    assert_eq!(submit(&mut network, 1), Rejected(AgreementLimitExceeded));

    network.fund(ALICE, CASH, 60);
    network.fund(BOB, BOND, 2);
    assert_eq!(network.finish_batch().settled_value, 60);
    assert_eq!(submit(&mut network, 61), Rejected(AgreementLimitExceeded));
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 60));

    set_limit(&mut network, AgreementLimit::Revoked);
    assert_eq!(submit(&mut network, 1), Rejected(NoAgreement));
    assert_eq!(network.ledger.admission().list_agreements(BOB), []);
}

#[test]
fn dates_follow_the_ledger_clock_and_the_floor_never_moves_back() {
    let mut network = Network::new(2, 1);
    let submit = |network: &mut Network, day_offset: i16| {
        let trade_date = TradeDate(TODAY.0.strict_add_signed(day_offset));
        network.send(ALICE, build_group(trade_date, &[("A", build_purchase(BOB, BOND, 1, 1))]))
    };
    for (day_offset, is_accepted) in [(-6, false), (-5, true), (1, true), (2, false)] {
        let ack = list_acks(submit(&mut network, day_offset))[0];
        assert_eq!(ack == Rejected(DateOutsideWindow), !is_accepted);
    }

    network.freeze_at(START_MS + 3 * DAY_MS);
    network.finish_batch();
    assert_eq!(network.ledger.admission().time_ms(), START_MS + 3_600_000);
    let refusal =
        Refusal::LedgerDateBehind { trade_date: TradeDate(TODAY.0 + 3), ledger_date: TODAY };
    assert_eq!(submit(&mut network, 3), Outcome::Refused(refusal));
    assert_eq!(list_acks(submit(&mut network, 5)), [Rejected(DateOutsideWindow)]);

    network.change_parameters(|parameters| parameters.max_clock_step_ms = u64::MAX);
    network.run_batch();
    assert!(matches!(list_acks(submit(&mut network, 3))[0], Accepted(_)));
    network.change_parameters(|parameters| parameters.retention_days = 30);
    network.run_batch();
    assert_eq!(list_acks(submit(&mut network, -5)), [Rejected(DateOutsideWindow)]);
    assert_eq!(network.ledger.admission().retention_floor(), TradeDate(TODAY.0 - 2));
}

#[test]
fn offsetting_trades_and_delivery_cycles_settle_without_assets() {
    let mut network = Network::new(3, 2);
    for (buyer, seller) in [(ALICE, BOB), (BOB, CAROL), (CAROL, ALICE)] {
        network.trade(buyer, build_purchase(seller, BOND, 7, 100));
    }
    for (buyer, seller) in [(ALICE, BOB), (BOB, ALICE)] {
        network.trade(buyer, build_purchase(seller, EQUITY, MAX_AMOUNT, MAX_AMOUNT));
    }
    let counts = network.run_batch();
    assert_eq!((counts.settled_count, counts.transfer_count), (5, 0));
}
