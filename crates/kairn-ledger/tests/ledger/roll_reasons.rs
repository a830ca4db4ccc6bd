//! Why a trade rolled for lack of cover.

use kairn_protocol::*;

use crate::network::*;

#[test]
fn only_the_short_member_learns_whether_it_lacked_a_balance_a_cap_or_an_answer() {
    let cases = [
        (99, Some(100), RollReason::OwnCash),
        (99, None, RollReason::OwnCash),
        (100, Some(99), RollReason::OwnNotAuthorised),
        (100, None, RollReason::OwnNoAnswer),
    ];
    for (balance, cash_cap, expected) in cases {
        let mut network = Network::new(2, 1);
        network.deposit(ALICE, CASH, balance);
        network.fund(BOB, BOND, 1);
        let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
        assert!(network.freeze());
        if let Some(cash_cap) = cash_cap {
            assert_eq!(network.authorise_batch(ALICE, 1, cash_cap), DONE);
        }
        network.finish_batch();
        assert_eq!(network.find_roll_reason(ALICE, trade), Some(expected));
        assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::CounterpartyCash));
    }
}
