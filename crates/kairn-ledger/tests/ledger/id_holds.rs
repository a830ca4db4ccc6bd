//! Holds that precede their trades.

use kairn_protocol::*;

use crate::network::*;

fn create_network() -> Network {
    let mut network = Network::with_rules(RULES_5, 3, 1);
    network.fund(ALICE, CASH, 100);
    network.fund(BOB, BOND, 100);
    network
}

fn compute_key(trade_id: &str) -> TradeKey {
    TradeId::new(trade_id.as_bytes()).unwrap().compute_key()
}

fn build_id_hold(trade_id: &str, is_held: bool) -> Command {
    build_id_holds(vec![(TODAY, compute_key(trade_id))], is_held)
}

fn build_id_holds(ids: Vec<(TradeDate, TradeKey)>, is_held: bool) -> Command {
    Command::SetIdHolds { is_held, counterparty: None, ids }
}

fn build_outcome(result: InstructionResult) -> Outcome {
    Outcome::Applied(Receipt::Instructions(vec![result]))
}

/// Returns the trade, and whether its acceptance held it for `ALICE`.
fn accept_trade(network: &mut Network, submitter: MemberId, trade_id: &str) -> (TradeNumber, bool) {
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    let terms = build_purchase(BOB, BOND, 1, 1).to_trade(ALICE, TradeNumber(0)).to_terms(submitter);
    let TradeAck::Accepted(trade) = network.submit_row(submitter, TODAY, trade_id, terms) else {
        panic!("{trade_id} was not accepted")
    };
    (trade, network.list_events(ALICE).contains(&Event::IdHoldApplied { trade }))
}

#[test]
fn hold_of_an_id_applies_to_the_trade_of_either_submitter_until_its_release() {
    for submitter in [ALICE, BOB] {
        let mut network = create_network();
        network.send(ALICE, build_id_hold("T", true));
        network.send(CAROL, build_id_hold("other", true));
        let (trade, _) = accept_trade(&mut network, submitter, "T");
        let notice = Event::CounterpartyInstruction { trade, instruction: Instruction::Hold };
        assert!(network.list_events(BOB).contains(&notice));
        assert_eq!(network.ledger.admission().list_marked_dates(ALICE, compute_key("T")), []);
        accept_trade(&mut network, submitter, "other");
        assert_eq!(network.run_batch().settled_count, 1);
        assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::OwnHold));
        assert_eq!(network.send(ALICE, Command::Release { trade }), DONE);
        assert_eq!(network.run_batch().settled_count, 1);
    }
}

#[test]
fn lower_sequence_does_not_override_the_hold_or_release_of_an_id() {
    for is_held in [false, true] {
        let mut network = create_network();
        let sequence = network.get_next_sequence(ALICE);
        let outcome = network.send_at(ALICE, sequence + 1, &build_id_hold("T", is_held));
        assert_eq!(outcome, build_outcome(InstructionResult::Applied));
        let outcome = network.send_at(ALICE, sequence, &build_id_hold("T", !is_held));
        assert_eq!(outcome, build_outcome(InstructionResult::Skipped));
        assert_eq!(accept_trade(&mut network, ALICE, "T").1, is_held);
    }
}

#[test]
fn counterparty_hold_applies_only_to_earlier_marks() {
    let mut network = create_network();
    let last_settled = BatchId(0);
    network.apply(Entry::BeginEpoch { id: HistoryEpochId(5), first_index: 1, last_settled });
    let reject_row = |network: &mut Network, trade_id| {
        network.send(BOB, build_agreement(ALICE, AgreementLimit::Revoked));
        let ack = network.submit_row(ALICE, TODAY, trade_id, build_purchase(BOB, BOND, 1, 1));
        assert_eq!(ack, TradeAck::Rejected(TradeRejection::NoAgreement));
        network.send(BOB, build_agreement(ALICE, AgreementLimit::Unlimited));
    };
    for trade_id in ["earlier", "released", "lifted", "held"] {
        reject_row(&mut network, trade_id);
    }
    network.send(ALICE, Command::SetCounterpartyHold { counterparty: BOB, is_held: true });
    network.send(ALICE, build_id_hold("released", false));
    network.send(ALICE, build_id_hold("held", true));
    for trade_id in ["earlier", "later", "held"] {
        reject_row(&mut network, trade_id);
    }
    for (trade_id, expected) in [("earlier", true), ("released", false), ("later", false)] {
        assert_eq!(accept_trade(&mut network, ALICE, trade_id).1, expected, "{trade_id}");
    }
    network.send(ALICE, Command::SetCounterpartyHold { counterparty: BOB, is_held: false });
    assert!(!accept_trade(&mut network, ALICE, "lifted").1);
    assert!(accept_trade(&mut network, ALICE, "held").1);
}

#[test]
fn counterparty_release_lifts_only_earlier_holds_for_that_counterparty() {
    let mut network = create_network();
    let build_hold = |trade_id| {
        let ids = vec![(TODAY, compute_key(trade_id))];
        Command::SetIdHolds { is_held: true, counterparty: Some(BOB), ids }
    };
    let build_release =
        |counterparty| Command::SetCounterpartyHold { counterparty, is_held: false };
    for command in [
        build_id_hold("id first", true),
        build_hold("id first"),
        build_hold("id last"),
        build_id_hold("id last", true),
        build_hold("earlier"),
        build_release(BOB),
        build_hold("later"),
        build_release(CAROL),
    ] {
        network.send(ALICE, command);
    }
    for trade_id in ["id first", "id last", "earlier", "later"] {
        assert_eq!(
            accept_trade(&mut network, ALICE, trade_id).1,
            trade_id != "earlier",
            "{trade_id}"
        );
    }
}

#[test]
fn instruction_of_an_id_for_a_counterparty_changes_no_trade_with_another() {
    let cases = [
        (&[(Some(BOB), true), (Some(CAROL), true), (Some(CAROL), false)][..], true),
        (&[(None, true), (Some(CAROL), false)], true),
        (&[(Some(CAROL), true)], false),
        (&[(None, true), (Some(BOB), false)], false),
        (&[(Some(BOB), true), (None, false)], false),
        (&[(Some(BOB), false), (None, true)], true),
    ];
    for (instructions, expected) in cases {
        let (mut network, key) = (create_network(), compute_key("T"));
        for &(counterparty, is_held) in instructions {
            let ids = vec![(TODAY, key)];
            network.send(ALICE, Command::SetIdHolds { is_held, counterparty, ids });
        }
        assert_eq!(network.ledger.admission().list_marked_dates(ALICE, key), [TODAY]);
        assert_eq!(accept_trade(&mut network, ALICE, "T").1, expected, "{instructions:?}");
    }
}

#[test]
fn id_that_cannot_be_marked_is_skipped() {
    let mut network = create_network();
    let skipped = build_outcome(InstructionResult::Skipped);
    let ids = vec![(TradeDate(TODAY.0 + 2), TradeKey(0))];
    assert_eq!(network.send(ALICE, build_id_holds(ids, true)), skipped);
    network.send(ALICE, build_id_hold("T", false));
    let ids = Vec::from_iter((1..limits::MAX_MARKED_IDS).map(|it| (TODAY, TradeKey(it as u128))));
    for ids in ids.chunks(limits::MAX_COMMAND_ITEMS) {
        network.send(ALICE, build_id_holds(ids.to_vec(), true));
    }
    assert_eq!(network.send(ALICE, build_id_hold("further", true)), skipped);
    let outcome = network.send(ALICE, build_id_hold("T", true));
    assert_eq!(outcome, build_outcome(InstructionResult::Applied));
}

#[test]
fn instruction_of_an_id_changes_only_a_trade_from_its_next_number_on() {
    let mut network = create_network();
    let (earlier, _) = accept_trade(&mut network, ALICE, "earlier");
    let next_number = TradeNumber(earlier.0 + 1);
    for (trade_id, instruction) in [
        ("earlier", Instruction::Cancel),
        ("held", Instruction::Hold),
        ("withdrawn", Instruction::Cancel),
    ] {
        let command = Command::InstructId { instruction, id: (TODAY, compute_key(trade_id)) };
        let receipt = Receipt::IdInstruction { trade_date: TODAY, next_number, is_applied: true };
        assert_eq!(network.send(ALICE, command), Outcome::Applied(receipt));
    }
    assert_eq!(accept_trade(&mut network, ALICE, "held"), (next_number, true));
    for (trade_id, expected) in [
        ("earlier", TradeAck::Duplicate(earlier)),
        ("withdrawn", TradeAck::Rejected(TradeRejection::Withdrawn)),
    ] {
        let ack = network.submit_row(ALICE, TODAY, trade_id, build_purchase(BOB, BOND, 1, 1));
        assert_eq!(ack, expected);
    }
    assert_eq!(network.run_batch().settled_count, 1);
}

#[test]
fn earlier_rules_hold_no_id() {
    let mut network = Network::with_rules(RULES_4, 2, 1);
    let command = Command::InstructId { instruction: Instruction::Hold, id: (TODAY, TradeKey(0)) };
    assert_invalid(network.send(ALICE, command));
    assert_invalid(network.send(ALICE, build_id_hold("T", true)));
    let command = Command::SetCounterpartyHold { counterparty: BOB, is_held: true };
    assert_invalid(network.send(ALICE, command));
}

#[test]
fn marked_id_can_be_instructed_in_either_way_at_the_limit_of_marks() {
    use InstructionResult::{Applied, Skipped};
    let mut network = create_network();
    let build_command = |trade_id, counterparty, is_held| Command::SetIdHolds {
        is_held,
        counterparty,
        ids: vec![(TODAY, compute_key(trade_id))],
    };
    network.send(ALICE, build_command("held by id", Some(BOB), false));
    network.send(ALICE, build_command("released by id", Some(BOB), true));
    network.send(ALICE, build_command("held for BOB", None, false));
    let ids = Vec::from_iter((3..limits::MAX_MARKED_IDS).map(|it| (TODAY, TradeKey(it as u128))));
    for ids in ids.chunks(limits::MAX_COMMAND_ITEMS) {
        network.send(ALICE, build_id_holds(ids.to_vec(), false));
    }
    for (trade_id, counterparty, is_held, expected) in [
        ("held by id", None, true, Applied),
        ("released by id", None, false, Applied),
        ("held for BOB", Some(BOB), true, Applied),
        ("held for BOB", Some(CAROL), true, Skipped),
        ("further", Some(BOB), true, Skipped),
        ("further", None, true, Skipped),
    ] {
        let outcome = network.send(ALICE, build_command(trade_id, counterparty, is_held));
        assert_eq!(outcome, build_outcome(expected), "{trade_id}, {counterparty:?}");
    }
    for trade_id in ["held by id", "released by id", "held for BOB"] {
        let ack = network.submit_row(ALICE, TODAY, trade_id, build_purchase(BOB, BOND, 1, 1));
        let TradeAck::Accepted(trade) = ack else { panic!("{trade_id} got {ack:?}") };
        let is_held = network.list_events(ALICE).contains(&Event::IdHoldApplied { trade });
        assert_eq!(is_held, trade_id.starts_with("held"), "{trade_id}");
    }
}
