//! Holds, cancellation and suspension.

use kairn_protocol::*;

use crate::network::*;

fn submit_funded_trade() -> (Network, TradeNumber) {
    let mut network = Network::new(3, 1);
    network.fund(ALICE, CASH, 100);
    network.fund(BOB, BOND, 1);
    let trade = network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
    (network, trade)
}

#[test]
fn held_trade_rolls_and_waits_until_its_holder_releases_it() {
    let (mut network, trade) = submit_funded_trade();
    assert_eq!(network.send(BOB, Command::Hold { trade }), DONE);
    network.freeze();
    assert_eq!(network.model.calls[&(BatchId(1), BOB)].positions.len(), 2);
    assert!(!network.ledger.is_funding_ready());
    network.finish_batch();
    assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::OwnHold));
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::CounterpartyHold));
    network.send(ALICE, Command::Release { trade });
    assert_eq!(network.run_batch().trade_count, 0);
    network.send(BOB, Command::Release { trade });
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn only_a_party_can_instruct_and_only_before_funding_closes() {
    let (mut network, trade) = submit_funded_trade();
    let not_pending = Outcome::Rejected(Rejection::TradeNotPending(trade));
    assert_eq!(network.send(CAROL, Command::Hold { trade }), not_pending);
    assert!(network.freeze() && network.close_funding());
    assert_eq!(network.send(CAROL, Command::Cancel { trade }), not_pending);
    assert_eq!(
        network.send(BOB, Command::Hold { trade }),
        Outcome::Rejected(Rejection::TradeReserved(trade))
    );
    assert!(network.ledger.settlement().is_trade_pending(trade));
    network.settle();
    assert_eq!(network.send(BOB, Command::Hold { trade }), not_pending);
}

#[test]
fn cancellation_needs_both_parties_and_moves_nothing() {
    let (mut network, trade) = submit_funded_trade();
    let build_receipt = |is_complete| Outcome::Applied(Receipt::Cancellation { is_complete });
    for _ in 0..2 {
        assert_eq!(network.send(ALICE, Command::Cancel { trade }), build_receipt(false));
    }
    assert_eq!(network.clone().run_batch().settled_count, 1);
    assert_eq!(network.send(BOB, Command::Cancel { trade }), build_receipt(true));
    network.run_batch();
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::Cancelling));
    let counts = network.run_batch();
    assert_eq!((counts.trade_count, counts.cancelled_count, counts.backlog_count), (0, 1, 0));
    assert!(!network.ledger.settlement().is_trade_pending(trade));
    assert_eq!(network.get_holding(ALICE, CASH).balance, 100);
    assert_eq!(network.run_batch().cancelled_count, 0);
}

#[test]
fn suspended_members_trades_wait_outside_the_batches() {
    let (mut network, trade) = submit_funded_trade();
    network.operate(Command::SetSuspended { member: BOB, is_suspended: true });
    let acks = list_acks(network.submit_trades(ALICE, [build_purchase(BOB, BOND, 1, 1)]));
    assert_eq!(acks, [TradeAck::Rejected(TradeRejection::MemberSuspended)]);
    assert_eq!(network.run_batch().rolled_count, 1);
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::Suspended));
    assert_eq!(network.run_batch().trade_count, 0);
    network.operate(Command::SetSuspended { member: BOB, is_suspended: false });
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn instructions_after_the_freeze_roll_the_trade_and_keep_the_frozen_positions() {
    let (mut frozen, trade) = submit_funded_trade();
    assert!(frozen.freeze());
    let get_positions_digest =
        |network: &Network| network.ledger.settlement().get_positions_digest(BatchId(1)).unwrap();
    let list_call_digests = |network: &Network| {
        [ALICE, BOB].map(|member| network.model.statements[&member].call_digest)
    };
    let mut uninstructed = frozen.clone();
    assert_eq!(uninstructed.finish_batch().settled_count, 1);

    for reason in [RollReason::OwnHold, RollReason::Cancelling, RollReason::Suspended] {
        let mut network = frozen.clone();
        match reason {
            RollReason::OwnHold => _ = network.send(BOB, Command::Hold { trade }),
            RollReason::Cancelling => {
                _ = [ALICE, BOB].map(|member| network.send(member, Command::Cancel { trade }));
            }
            _ => network.operate(Command::SetSuspended { member: BOB, is_suspended: true }),
        }
        assert_eq!(get_positions_digest(&network), get_positions_digest(&frozen), "{reason:?}");
        assert_eq!(network.finish_batch().settled_count, 0, "{reason:?}");
        assert_eq!(network.find_roll_reason(BOB, trade), Some(reason));
        assert_eq!(list_call_digests(&network), list_call_digests(&uninstructed), "{reason:?}");
    }
}
