//! Commands that arrive out of order, and the funding switch.

use kairn_protocol::*;

use crate::network::*;

const STOP: Command = Command::ReportFundingEnabled { is_enabled: false };

/// Also returns Alice's authorisation, with which the trade settles.
fn freeze_one_trade() -> (Network, TradeNumber, Command) {
    let mut network = Network::new(2, 1);
    network.deposit(ALICE, CASH, 1000);
    network.fund(BOB, BOND, 1);
    let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 1000));
    assert!(network.freeze());
    let authorisation = network.build_authorisation(ALICE, BatchId(1), 1000);
    (network, trade, Command::AuthoriseBatch(authorisation))
}

#[test]
fn lower_sequence_never_overrides_a_later_setting() {
    let (network, trade, authorisation) = freeze_one_trade();
    let zero_cap = Command::AuthoriseBatch(network.build_authorisation(ALICE, BatchId(1), 0));
    let increment = Command::Authorise(vec![AssetAmount { asset: CASH, amount: 1000 }]);
    let suspend = |is_suspended| Command::SetSuspended { member: BOB, is_suspended };
    let (alice, operator) = (Principal::Member(ALICE), Principal::Operator);
    let cases = [
        (alice, authorisation, zero_cap),
        (alice, increment, Command::Revoke { asset: CASH }),
        (alice, Command::Release { trade }, Command::Hold { trade }),
        (alice, Command::Hold { trade }, Command::Release { trade }),
        (
            alice,
            build_agreement(BOB, AgreementLimit::Unlimited),
            build_agreement(BOB, AgreementLimit::Revoked),
        ),
        (alice, Command::ReportFundingEnabled { is_enabled: true }, STOP),
        (operator, suspend(false), suspend(true)),
        (operator, Command::SetPaused { is_paused: true }, Command::SetPaused { is_paused: false }),
        (
            operator,
            Command::SetSchedule { first_close_ms: 1 },
            Command::SetSchedule { first_close_ms: 2 },
        ),
    ];
    for (signer, earlier, later) in cases {
        let mut network = network.clone();
        assert!(matches!(
            network.submit(&network.sign_at(signer, 101, &later)),
            Outcome::Applied(_)
        ));
        network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
        let outcome = network.submit(&network.sign_at(signer, 100, &earlier));
        assert_eq!(outcome, Outcome::Rejected(Rejection::Superseded), "{earlier:?}");
        assert_eq!(network.finish_batch().settled_count, 0);
    }
}

#[test]
fn late_revocation_and_late_command_on_another_subject_apply() {
    let mut network = Network::new(3, 1);
    network.send_at(ALICE, 103, &Command::Authorise(vec![AssetAmount { asset: CASH, amount: 5 }]));
    network.send_at(ALICE, 102, &build_agreement(BOB, AgreementLimit::Revoked));
    assert_eq!(network.send_at(ALICE, 101, &build_agreement(CAROL, AgreementLimit::Revoked)), DONE);
    let outcome = network.send_at(ALICE, 100, &Command::Revoke { asset: CASH });
    assert_eq!(outcome, Outcome::Applied(Receipt::Revoked { amount: 5 }));
}

#[test]
fn stop_removes_and_rejects_automatic_authorisations() {
    let (mut network, trade, authorisation) = freeze_one_trade();
    assert_eq!(network.send(ALICE, authorisation.clone()), DONE);
    assert_eq!(network.send(ALICE, STOP), DONE);
    assert_eq!(network.send(ALICE, authorisation), Outcome::Rejected(Rejection::FundingStopped));
    network.finish_batch();
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::OwnNotAuthorised));
}

#[test]
fn stop_leaves_manual_authorisations() {
    let (mut network, _, authorisation) = freeze_one_trade();
    assert_eq!(network.send(ALICE, STOP), DONE);
    assert_eq!(network.send_with_key(ALICE, "key", &authorisation), DONE);
    assert_eq!(network.send(ALICE, STOP), DONE);
    assert_eq!(network.finish_batch().settled_count, 1);
}
