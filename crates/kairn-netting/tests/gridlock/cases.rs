//! Small problems with one right answer.

use kairn_protocol::limits::MAX_MEMBERS;

use crate::scenario::{FREE_DELIVERY_VALUE, Scenario};

#[test]
fn accepts_a_problem_without_candidates() {
    assert!(Scenario::new(0, 0).resolve().is_empty());
    assert!(Scenario::new(3, 1).resolve().is_empty());
}

#[test]
fn settles_a_cycle_of_payments_without_cash() {
    let mut scenario = Scenario::new(4, 1);
    for parties in [(0, 1), (1, 2), (2, 0), (2, 3)] {
        scenario.add_trade(parties, 0, 100, 1);
    }
    assert_eq!(scenario.resolve(), [true, true, true, false]);
}

#[test]
fn prefers_a_chain_through_every_possible_member_to_a_direct_payment() {
    let member_count = MAX_MEMBERS as u16;
    let mut scenario = Scenario::new(member_count, 1);
    scenario.covers[0] = 100;
    for member in 1..member_count {
        scenario.add_trade((member - 1, member), 0, 100, 1).weight = u8::MAX;
    }
    scenario.add_trade((0, member_count - 1), 0, 100, 1).is_selected = true;
    let selection = scenario.resolve();
    assert_eq!(selection.iter().position(|is_selected| !is_selected), Some(MAX_MEMBERS - 1));
}

#[test]
fn gives_scarce_cash_to_the_trade_of_higher_weight() {
    for (weights, expected) in [([4, 8], [false, true]), ([8, 4], [true, false])] {
        let mut scenario = Scenario::new(3, 1);
        scenario.covers[0] = 100;
        scenario.add_trade((0, 1), 0, 100, 1).weight = weights[0];
        scenario.add_trade((0, 2), 0, 100, 1).weight = weights[1];
        assert_eq!(scenario.resolve(), expected);
    }
}

#[test]
fn keeps_a_purchase_whose_securities_are_resold() {
    let mut scenario = Scenario::new(4, 2);
    (scenario.covers[0], scenario.covers[3]) = (50, 50);
    scenario.set_securities_cover(0, 0, 0);
    scenario.add_trade((0, 1), 0, 100, 10);
    scenario.add_trade((3, 0), 0, 50, 10);
    scenario.add_trade((0, 2), 1, 100, 10);
    assert_eq!(scenario.resolve(), [true, true, false]);
}

#[test]
fn ranks_a_free_delivery_by_the_given_value() {
    for (amount, expected) in
        [(FREE_DELIVERY_VALUE / 2, [true, false]), (2 * FREE_DELIVERY_VALUE, [false, true])]
    {
        let mut scenario = Scenario::new(3, 1);
        scenario.covers[2] = amount.into();
        scenario.set_securities_cover(0, 0, 10);
        scenario.add_trade((1, 0), 0, 0, 10);
        scenario.add_trade((2, 0), 0, amount, 10);
        assert_eq!(scenario.resolve(), expected);
    }
}

#[test]
fn keeps_the_receipt_that_pays_for_a_trade_outside_the_candidates() {
    let mut scenario = Scenario::new(3, 1);
    (scenario.covers[0], scenario.covers[1]) = (100, -100);
    scenario.add_trade((0, 1), 0, 100, 1).is_selected = true;
    scenario.add_trade((0, 2), 0, 100, 1).weight = 8;
    assert_eq!(scenario.resolve(), [true, false]);
}

#[test]
fn resolves_small_trades_beside_the_largest_possible_ones() {
    let (mut scenario, max_size) = (Scenario::new(4, 1), i64::MAX as u64);
    for parties in [(0, 1), (1, 0)] {
        scenario.add_trade(parties, 0, max_size, max_size).is_selected = true;
        scenario.add_trade(parties, 0, 100, 1);
    }
    scenario.add_trade((2, 3), 0, max_size, max_size);
    assert_eq!(scenario.resolve(), [true, true, true, true, false]);
}
