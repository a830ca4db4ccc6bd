//! Request keys, deposit references and node epochs.

use kairn_protocol::*;

use crate::network::*;

const WITHDRAWAL: Command = Command::Withdraw(AssetAmount { asset: CASH, amount: 100 });

fn claim_epoch(network: &mut Network, epoch: u32, nonce: u64) -> Outcome {
    let claim = Command::ClaimEpoch { node: NodeId(nonce), is_promoted: false, nonce };
    network.send_at(ALICE, NodeEpoch(epoch).claim_sequence(), &claim)
}

fn deposit_once(network: &mut Network, rows: &[(&str, u64)]) -> Outcome {
    let rows = rows.iter().map(|&(reference, amount)| ReferencedDeposit {
        reference: reference.into(),
        deposit: Deposit { member: ALICE, asset: CASH, amount },
    });
    network.execute(CENTRAL_BANK, Command::DepositOnce(rows.collect()))
}

fn build_deposit_outcome(duplicate_rows: &[u32]) -> Outcome {
    Outcome::Applied(Receipt::Deposits { duplicate_rows: duplicate_rows.into() })
}

#[test]
fn request_applies_once_under_any_sequence_and_epoch() {
    let mut network = Network::new(2, 1);
    network.deposit(ALICE, CASH, 1000);
    assert_eq!(network.send_with_key(ALICE, "key", &WITHDRAWAL), DONE);
    let repeated =
        Outcome::Rejected(Rejection::RequestRepeated { log_index: network.ledger.log_index() });
    assert_eq!(network.send_with_key(ALICE, "key", &WITHDRAWAL), repeated);

    network.change_parameters(|parameters| parameters.max_clock_step_ms = u64::MAX);
    for day in 1..=20 {
        let date = TradeDate(TODAY.0 + day);
        network.freeze_at(date.to_time_ms());
        network.finish_batch();
        network.submit_row(ALICE, date, "T", build_purchase(BOB, BOND, 1, 1));
    }
    assert!(network.ledger.admission().index_floor() > TODAY);
    assert_eq!(claim_epoch(&mut network, 1, 1), DONE);
    assert_eq!(network.send_with_key(ALICE, "key", &WITHDRAWAL), repeated);
    assert_eq!(
        network.send_with_key(ALICE, "key", &Command::ReportReady),
        Outcome::Rejected(Rejection::RequestKeyReused)
    );
    assert_eq!(network.send_with_key(BOB, "key", &Command::ReportReady), DONE);
    assert_eq!(network.get_holding(ALICE, CASH).balance, 900);
}

#[test]
fn rejected_request_does_not_apply_when_it_is_repeated() {
    let mut network = Network::new(1, 1);
    let outcome = network.send_with_key(ALICE, "key", &WITHDRAWAL);
    assert_eq!(outcome, Outcome::Rejected(Rejection::InsufficientBalance { available: 0 }));
    network.deposit(ALICE, CASH, 1000);
    network.send_with_key(ALICE, "key", &WITHDRAWAL);
    assert_eq!(network.get_holding(ALICE, CASH).balance, 1000);
}

#[test]
fn one_claim_wins_and_no_command_of_an_earlier_epoch_applies() {
    let mut network = Network::new(2, 1);
    let sequence = network.get_next_sequence(ALICE);
    assert_eq!(network.send_at(ALICE, sequence, &Command::ReportReady), DONE);
    let outside_window =
        Outcome::Rejected(Rejection::SequenceOutsideWindow { next_sequence: sequence + 1 });
    assert_eq!(claim_epoch(&mut network, 2, 7), outside_window);
    assert_eq!(network.send_at(ALICE, NodeEpoch(1).claim_sequence(), &WITHDRAWAL), outside_window);

    let stale = Outcome::Rejected(Rejection::StaleEpoch { active_epoch: NodeEpoch(1) });
    assert_eq!(claim_epoch(&mut network, 1, 7), DONE);
    assert_eq!(claim_epoch(&mut network, 1, 8), stale);
    assert_eq!(claim_epoch(&mut network, 1, 7), DONE);
    let node = network.ledger.admission().get_node(ALICE, None);
    assert_eq!((node.epoch, node.node), (NodeEpoch(1), Some(NodeId(7))));
    for command in [WITHDRAWAL, build_group(TODAY, &[("T", build_purchase(BOB, BOND, 1, 1))])] {
        assert_eq!(network.send_at(ALICE, sequence + 1, &command), stale);
    }
    assert_eq!(network.send_at(ALICE, sequence, &Command::ReportReady), DONE);
    assert_eq!(network.send(ALICE, Command::ReportReady), DONE);
}

#[test]
fn each_deposit_reference_is_credited_once() {
    let mut network = Network::new(1, 1);
    assert_eq!(deposit_once(&mut network, &[("A", 1), ("B", 10)]), build_deposit_outcome(&[]));
    assert_eq!(deposit_once(&mut network, &[("C", 100), ("A", 1)]), build_deposit_outcome(&[1]));
    assert_eq!(
        deposit_once(&mut network, &[("D", 5), ("B", 11)]),
        Outcome::Rejected(Rejection::ReferenceReused { row: 1 })
    );
    assert_invalid(deposit_once(&mut network, &[("D", 5), ("D", 5)]));
    assert_invalid(deposit_once(&mut network, &[("A ", 1)]));
    assert_eq!(deposit_once(&mut network, &[("D", 1000)]), build_deposit_outcome(&[]));
    assert_eq!(network.get_holding(ALICE, CASH).balance, 1111);
}

#[test]
fn reference_of_a_deposit_above_the_supply_can_still_be_credited() {
    let mut network = Network::new(1, 1);
    assert_eq!(
        deposit_once(&mut network, &[("A", 1), ("B", u64::MAX)]),
        Outcome::Rejected(Rejection::SupplyExceeded(CASH))
    );
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    assert_eq!(deposit_once(&mut network, &[("A", 1)]), build_deposit_outcome(&[]));
    assert_eq!(deposit_once(&mut network, &[("A", 1)]), build_deposit_outcome(&[0]));
    assert_eq!(network.get_holding(ALICE, CASH).balance, 1);
}
