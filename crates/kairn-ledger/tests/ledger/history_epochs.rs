//! Restores and pauses.

use kairn_protocol::*;

use crate::network::*;

const RESUME: Command = Command::SetPaused { is_paused: false };

fn begin_epoch(network: &mut Network, id: u64, first_index: LogIndex) {
    network.apply(Entry::BeginEpoch {
        last_settled: BatchId(u64::MAX),
        id: HistoryEpochId(id),
        first_index,
    });
}

#[test]
fn restored_network_settles_only_its_closed_batch_until_it_resumes() {
    for rules_version in [3, RULES_4] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        network.fund(ALICE, CASH, 3);
        network.fund(BOB, BOND, 3);
        let [_, frozen, collecting] = [(); 3].map(|()| {
            let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
            network.freeze();
            trade
        });
        assert!(network.close_funding());
        begin_epoch(&mut network, 5, LogIndex::MAX);
        assert_eq!(network.list_events(ALICE).len(), usize::from(rules_version == RULES_4));
        assert_eq!(network.settle().unwrap().settled_count, 1);
        network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
        assert!(!network.close_funding() && !network.freeze());

        assert_eq!(network.send(BOB, Command::Hold { trade: frozen }), DONE);
        for member in [ALICE, BOB] {
            network.send(member, Command::Cancel { trade: collecting });
        }
        network.operate(RESUME);
        network.finish_batch();
        network.run_batch();
        assert_eq!(network.get_holding(ALICE, BOND).balance, 1);
    }
}

#[test]
fn epoch_begins_once_and_later_results_carry_it() {
    let mut network = Network::new(2, 1);
    network.run_batch();
    begin_epoch(&mut network, 5, 3);
    network.operate(RESUME);
    begin_epoch(&mut network, 5, 4);
    let expected = HistoryEpoch { id: HistoryEpochId(5), first_index: 3, last_settled: BatchId(1) };
    assert_eq!(network.ledger.admission().history_epochs(), [HistoryEpoch::default(), expected]);
    assert!(network.freeze() && network.close_funding());
    assert_eq!(
        network.ledger.settlement().proposal().unwrap().result.context.unwrap().epoch,
        expected.id
    );
    begin_epoch(&mut network, 6, LogIndex::MAX);
    assert_eq!(network.ledger.admission().history_epoch().first_index, network.ledger.log_index());
}

#[test]
fn resumption_from_before_a_restore_does_not_end_its_pause() {
    for rules_version in [RULES_4, RULES_5] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        begin_epoch(&mut network, 5, LogIndex::MAX);
        let mut resume_in_epoch = |id| {
            let payload =
                SignedCommand::encode_payload_in_epoch(&RESUME, None, Some(HistoryEpochId(id)));
            let sequence = network.ledger.admission().get_next_sequence(Principal::Operator);
            network.submit(&network.sign_payload(Principal::Operator, sequence, payload))
        };
        let outcomes = [0, 5].map(&mut resume_in_epoch);
        match rules_version {
            RULES_4 => outcomes.into_iter().for_each(assert_invalid),
            _ => assert_eq!(outcomes, [Outcome::Rejected(Rejection::WrongHistoryEpoch), DONE]),
        }
    }
}

fn restore_network(network: &mut Network) {
    begin_epoch(network, 5, LogIndex::MAX);
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
}

fn fund_both_parties(network: &mut Network) {
    network.fund(ALICE, CASH, 100);
    network.fund(BOB, BOND, 100);
}

#[test]
fn trust_binds_again_only_when_it_is_granted_again_and_settlement_has_resumed() {
    let mut network = Network::with_rules(RULES_5, 3, 1);
    network.send(ALICE, build_agreement(CAROL, AgreementLimit::Value(7)));
    restore_network(&mut network);
    let limits = network.ledger.admission().list_agreements(ALICE).into_iter().map(|it| it.limit);
    assert!(limits.eq([AgreementLimit::MatchedUnlimited, AgreementLimit::MatchedValue(7)]));
    fund_both_parties(&mut network);
    let (sale, purchase) = (build_sale(ALICE, BOND, 1, 1), build_purchase(BOB, BOND, 1, 1));
    network.send(ALICE, build_agreement(BOB, AgreementLimit::Unlimited));
    for member in [ALICE, BOB] {
        network.send(member, Command::ReportFundingEnabled { is_enabled: true });
    }
    let unmatched = network.trade(BOB, sale);
    network.submit_row(BOB, TODAY, "matched", sale);
    network.submit_row(ALICE, TODAY, "matched", purchase);
    network.operate(RESUME);
    network.trade(BOB, sale);
    let untrusted = network.trade(ALICE, purchase);
    assert_eq!(network.run_batch().settled_count, 2);
    for (party, trade) in [(ALICE, unmatched), (BOB, untrusted)] {
        assert_eq!(network.find_roll_reason(party, trade), Some(RollReason::OwnUnmatched));
    }
}

#[test]
fn trade_of_a_member_that_has_not_finished_its_recovery_is_unmatched() {
    let mut network = Network::with_rules(RULES_5, 2, 1);
    restore_network(&mut network);
    fund_both_parties(&mut network);
    network.send(ALICE, build_agreement(BOB, AgreementLimit::Unlimited));
    network.operate(RESUME);
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    let trades = [false, true].map(|is_enabled| {
        network.send(BOB, Command::ReportFundingEnabled { is_enabled });
        network.trade(BOB, build_sale(ALICE, BOND, 1, 1))
    });
    assert_eq!(network.run_batch().settled_count, 1);
    assert_eq!(network.find_roll_reason(ALICE, trades[0]), Some(RollReason::OwnUnmatched));
}

#[test]
fn member_finishes_its_recovery_without_turning_funding_on() {
    let mut network = Network::with_rules(RULES_5, 2, 1);
    restore_network(&mut network);
    fund_both_parties(&mut network);
    network.send(ALICE, build_agreement(BOB, AgreementLimit::Unlimited));
    network.operate(RESUME);
    let early_trade = network.trade(BOB, build_sale(ALICE, BOND, 1, 1));
    network.send(BOB, Command::FinishRecovery);
    network.trade(BOB, build_sale(ALICE, BOND, 1, 1));
    assert_eq!(network.run_batch().settled_count, 1);
    assert_eq!(network.find_roll_reason(ALICE, early_trade), Some(RollReason::OwnUnmatched));
    assert_invalid(Network::with_rules(RULES_4, 2, 1).send(BOB, Command::FinishRecovery));
}

#[test]
fn trade_that_was_rejected_during_the_recovery_is_unmatched_later() {
    let mut network = Network::with_rules(RULES_5, 2, 1);
    restore_network(&mut network);
    fund_both_parties(&mut network);
    let sale = build_sale(ALICE, BOND, 1, 2);
    network.send(ALICE, build_agreement(BOB, AgreementLimit::Value(1)));
    let ack = network.submit_row(BOB, TODAY, "lost", sale);
    assert_eq!(ack, TradeAck::Rejected(TradeRejection::AgreementLimitExceeded));
    network.send(BOB, Command::ReportFundingEnabled { is_enabled: true });
    network.operate(RESUME);
    network.send(ALICE, build_agreement(BOB, AgreementLimit::Unlimited));
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    let TradeAck::Accepted(lost) = network.submit_row(BOB, TODAY, "lost", sale) else { panic!() };
    network.trade(BOB, sale);
    assert_eq!(network.run_batch().settled_count, 1);
    assert_eq!(network.find_roll_reason(ALICE, lost), Some(RollReason::OwnUnmatched));
}

#[test]
fn no_authorisation_from_before_a_restore_is_drawn_unless_it_was_reserved() {
    for (rules_version, expected_count) in [(RULES_4, 1), (RULES_5, 0)] {
        let mut network = Network::with_rules(rules_version, 2, 1);
        fund_both_parties(&mut network);
        for _ in 0..2 {
            network.trade(ALICE, build_purchase(BOB, BOND, 1, 1));
            network.freeze();
        }
        assert!(network.close_funding());
        assert_eq!(network.authorise_batch(ALICE, 2, 100), DONE);
        begin_epoch(&mut network, 5, LogIndex::MAX);
        assert_eq!(network.settle().unwrap().settled_count, 1);
        network.fund(BOB, BOND, 1);
        let is_stopped = network.authorise_batch(ALICE, 2, 100) != DONE;
        assert_eq!(is_stopped, rules_version == RULES_5);
        network.operate(RESUME);
        assert_eq!(network.finish_batch().settled_count, expected_count);
    }
}

#[test]
fn withdrawals_after_a_restore_wait_for_the_operator_and_keep_their_keys() {
    let withdrawal = Command::Withdraw(AssetAmount { asset: CASH, amount: 1 });
    for command in [Command::AllowWithdrawals, RESUME] {
        let mut network = Network::with_rules(RULES_5, 2, 1);
        network.deposit(ALICE, CASH, 1);
        restore_network(&mut network);
        network.operate(Command::SetPaused { is_paused: true });
        let outcome = network.send_with_key(ALICE, "key", &withdrawal);
        assert_eq!(outcome, Outcome::Rejected(Rejection::WithdrawalsBlocked));
        network.operate(command);
        assert_eq!(network.send_with_key(ALICE, "key", &withdrawal), DONE);
    }
}
