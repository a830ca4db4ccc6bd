//! The records.

use kairn_outbox::{NewRow, Record, StoredRow};
use kairn_protocol::*;

use crate::{network::*, node::*};

fn list_rows(node: &Node) -> Vec<NewRow> {
    let mut handles = node.state.list_handles();
    handles.sort();
    handles.into_iter().map(|handle| node.state.get_row(handle).unwrap().clone()).collect()
}

#[test]
fn rows_keep_their_order_flags_and_optional_terms() {
    let mut rows = build_rows(ALICE, BOB, 0..40_000);
    let optional_terms = OptionalTerms {
        settlement_date: Some(TradeDate(TODAY.0 + 2)),
        kind: TradeKind::Free,
        after: Some((TODAY, rows[0].trade.trade_id)),
        allows_partial: true,
    };
    (rows[1].optional_terms, rows[2].is_held) = (Some(Box::new(optional_terms)), true);
    (rows[3].ignores_conflict, rows[4].trade.trade_date) = (true, TradeDate(TODAY.0 - 1));
    rows.push(change_amount(rows[0].clone()));
    let mut node = Node::new(ALICE);
    node.submit(rows.clone());
    node.flush();
    node.crash();
    assert_eq!(list_rows(&node), rows);
}

#[test]
fn row_that_waits_does_not_keep_the_log_from_being_purged() {
    let parameters = Parameters { max_pending_trades: 2000, ..Parameters::default() };
    let mut network = Network::new(parameters, AgreementMode::Trusted);
    let mut alice = Node::start(&mut network, ALICE);
    let held =
        build_rows(ALICE, BOB, 0..501).into_iter().map(|row| NewRow { is_held: true, ..row });
    let held = Vec::from_iter(held);
    alice.submit(held.clone());
    for round in 2..60 {
        alice.submit(build_rows(ALICE, CAROL, 500 * round..500 * (round + 1)));
        alice.flush();
        alice.run(&mut network);
        network.settle_batch();
    }
    alice.flush();
    assert!(alice.log.values().map(Vec::len).sum::<usize>() < 100_000);
    let sequence = alice.state.get_answered_sequence(CommandStream::Trades);
    alice.crash();
    assert_eq!(list_rows(&alice), held[500..]);
    assert!(
        (sequence - 10..=sequence)
            .contains(&alice.state.get_answered_sequence(CommandStream::Trades))
    );
}

#[test]
fn acknowledgement_that_the_stream_lacks_is_reported_after_a_restart() {
    let mut network = Network::new(Parameters::default(), AgreementMode::Trusted);
    let mut alice = Node::start(&mut network, ALICE);
    alice.submit(build_rows(ALICE, BOB, 0..1));
    alice.run(&mut network);
    alice.flush();
    alice.crash();
    let sequence = CommandStream::Trades.compute_first_sequence(NodeEpoch(1));
    assert_eq!(alice.state.release_settled(BatchId::FIRST), Some(sequence));
    alice.read_stream(&network, usize::MAX);
    assert_eq!(alice.state.release_settled(BatchId::FIRST), None);
}

#[test]
fn conversion_that_a_crash_interrupts_keeps_each_row_once() {
    let (mut node, rows) = (Node::new(ALICE), build_rows(ALICE, BOB, 0..40_000));
    let is_converted =
        |node: &Node| node.log.values().any(|it| *it == Record::Converted.encode_bytes());
    for is_interrupted in [true, false] {
        let mut recovered = node.recover_records();
        let stored = rows.iter().map(|row| StoredRow {
            row: row.clone(),
            version: RequestVersion(1 << 36),
            first_sequence: 1,
        });
        recovered.unconverted_rows = Some(stored.collect());
        node.restart_from(recovered);
        if is_interrupted {
            _ = node.write_batch()
        } else {
            node.flush()
        }
        assert_eq!(is_converted(&node), !is_interrupted);
    }
    node.crash();
    assert_eq!(list_rows(&node), rows);
}
