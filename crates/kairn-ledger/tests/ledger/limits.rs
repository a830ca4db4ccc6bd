//! Each limit at its maximum and one above: row 13 of the public failures.

use kairn_protocol::{limits::*, *};

use crate::network::*;

#[test]
fn largest_directory_settles_a_batch() {
    let mut network = Network::new(2, 0);
    network.operate(Command::AdmitMembers((2..MAX_MEMBERS as u16).map(build_admission).collect()));
    let one_more = Command::AdmitMembers(vec![build_admission(MAX_MEMBERS as u16)]);
    assert_invalid(network.execute(Principal::Operator, one_more));
    for first in (0..MAX_INSTRUMENTS).step_by(MAX_COMMAND_ITEMS) {
        network.operate(build_listing(first..MAX_INSTRUMENTS.min(first + MAX_COMMAND_ITEMS)));
    }
    assert_invalid(
        network.execute(Principal::Operator, build_listing(MAX_INSTRUMENTS..MAX_INSTRUMENTS + 1)),
    );

    let (buyer, instrument) = (MemberId(MAX_MEMBERS as u16 - 1), AssetId(MAX_INSTRUMENTS as u32));
    let agreement = Agreement { submitter: buyer, limit: AgreementLimit::Value(MAX_AMOUNT) };
    network.send(BOB, Command::SetAgreements(vec![agreement]));
    network.fund(buyer, CASH, MAX_AMOUNT);
    network.fund(BOB, instrument, MAX_AMOUNT);
    network.trade(buyer, build_purchase(BOB, instrument, MAX_AMOUNT, MAX_AMOUNT));
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn lists_groups_and_payloads_are_bounded() {
    let mut network = Network::new(2, 1);
    let build_increments =
        |count| Command::Authorise(vec![AssetAmount { asset: CASH, amount: 1 }; count]);
    assert_eq!(network.send(ALICE, build_increments(MAX_COMMAND_ITEMS)), DONE);
    assert_invalid(network.send(ALICE, build_increments(MAX_COMMAND_ITEMS + 1)));

    let terms = build_purchase(BOB, BOND, 1, 1);
    assert_eq!(
        list_acks(network.submit_trades(ALICE, [terms; MAX_GROUP_TRADES])).len(),
        MAX_GROUP_TRADES
    );
    assert_invalid(network.submit_trades(ALICE, [terms; MAX_GROUP_TRADES + 1]));

    let build_padded = |id_bytes| build_group(TODAY, &[("X".repeat(id_bytes), terms)]);
    let overhead = encode(&build_padded(100_000)).len() - 100_000;
    assert_eq!(list_acks(network.send(ALICE, build_padded(MAX_COMMAND_BYTES - overhead))).len(), 1);
    assert_invalid(network.send(ALICE, build_padded(MAX_COMMAND_BYTES - overhead + 1)));
}

#[test]
fn supply_and_standing_caps_stop_at_the_largest_amount() {
    let mut network = Network::new(2, 1);
    network.fund(ALICE, CASH, MAX_AMOUNT - 1);
    let exceeded = Outcome::Rejected(Rejection::SupplyExceeded(CASH));
    let deposits = [ALICE, BOB].map(|member| Deposit { member, asset: CASH, amount: 1 });
    assert_eq!(network.execute(CENTRAL_BANK, Command::Deposit(deposits.into())), exceeded);
    assert_eq!(network.deposit(BOB, CASH, u64::MAX), exceeded);
    assert_eq!(network.deposit(BOB, CASH, 1), DONE);
    network.send(BOB, Command::Withdraw(AssetAmount { asset: CASH, amount: 1 }));
    assert_eq!(network.deposit(BOB, CASH, 1), DONE);

    let increment = AssetAmount { asset: CASH, amount: 1 };
    let exceeded = Outcome::Rejected(Rejection::StandingCapExceeded(CASH));
    assert_eq!(network.send(ALICE, Command::Authorise(vec![increment; 2])), exceeded);
    assert_eq!(network.send(ALICE, Command::Authorise(vec![increment])), DONE);
}

#[test]
fn sums_beyond_64_bits_roll_and_count_against_agreements() {
    let mut network = Network::new(2, 1);
    network.fund(ALICE, CASH, MAX_AMOUNT);
    network.fund(BOB, BOND, MAX_AMOUNT);
    network.submit_trades(ALICE, [build_purchase(BOB, BOND, MAX_AMOUNT, MAX_AMOUNT); 6]);
    assert!(network.freeze() && network.freeze());
    assert_eq!(network.finish_batch().settled_count, 1);
    let agreement = Agreement { submitter: ALICE, limit: AgreementLimit::Value(MAX_AMOUNT) };
    network.send(BOB, Command::SetAgreements(vec![agreement]));
    let acks = list_acks(network.submit_trades(ALICE, [build_purchase(BOB, BOND, 1, 1)]));
    assert_eq!(acks, [TradeAck::Rejected(TradeRejection::AgreementLimitExceeded)]);
}

#[test]
fn refusals_leave_the_sequence_free_and_spare_other_commands() {
    let mut network = Network::new(2, 1);
    network.change_parameters(|parameters| {
        (parameters.max_batch_trades, parameters.max_pending_trades) = (2, 12)
    });
    let terms = build_purchase(BOB, BOND, 1, 1);
    network.trade(ALICE, terms);
    network.trade(ALICE, terms);
    let third = network.sign(Principal::Member(ALICE), &build_group(TODAY, &[("C", terms)]));
    assert_eq!(network.submit(&third), Outcome::Refused(Refusal::BatchFull));
    network.run_batch();
    assert_eq!(
        list_acks(network.submit(&third)),
        [TradeAck::Accepted(TradeNumber::new(BatchId(2), 0))]
    );
    assert_eq!(network.submit_trades(ALICE, [terms]), Outcome::Refused(Refusal::PendingQuota));
    network.trade(BOB, build_purchase(ALICE, BOND, 1, 1));
    network.fund(ALICE, CASH, 3);
    network.fund(BOB, BOND, 3);
    assert_eq!(network.run_batch().settled_count, 4);
    network.trade(ALICE, terms);
}
