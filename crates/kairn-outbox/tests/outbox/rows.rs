//! Matches, repeats, conflicts and deferrals.

use std::time::Duration;

use kairn_outbox::{KnownTrade, NewRow, PreparedRows, RowDelay};
use kairn_protocol::*;

use crate::{network::*, node::*};

const CONFLICT: TradeAck = TradeAck::Rejected(TradeRejection::ConflictingTerms);

fn start_nodes(max_pending_trades: u64, mode: AgreementMode) -> (Network, Node, Node) {
    let mut network =
        Network::new(Parameters { max_pending_trades, ..Parameters::default() }, mode);
    let [alice, bob] = [ALICE, BOB].map(|member| Node::start(&mut network, member));
    (network, alice, bob)
}

/// Returns Bob's trade `X` as Alice's books have it.
fn add_trade_of_bob(network: &mut Network, bob: &mut Node) -> (KnownTrade, NewRow) {
    bob.submit(vec![build_row(BOB, ALICE, "X")]);
    bob.run(network);
    let row = build_row(ALICE, BOB, "X");
    (KnownTrade::new(network.find_number(&row).unwrap(), row.trade), row)
}

fn create_release(known: &KnownTrade) -> Command {
    let accepted_terms =
        Some(known.trade.terms.to_trade(ALICE, known.number).compute_terms_digest(None));
    Command::InstructTrades(vec![(
        TradeReference::Number(known.number),
        TradeInstruction::Release { accepted_terms },
    )])
}

#[test]
fn backlog_of_matches_leaves_up_to_a_16th_of_the_stream_to_new_trades() {
    const MATCH_COUNT: u32 = 8 * limits::MAX_GROUP_TRADES as u32;
    let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Matched);
    bob.submit(build_rows(BOB, ALICE, 0..MATCH_COUNT));
    bob.run(&mut network);
    alice.read_stream(&network, usize::MAX);
    let new_trades = alice.submit(build_rows(ALICE, BOB, MATCH_COUNT..MATCH_COUNT + 8192));
    alice.submit(build_rows(ALICE, BOB, 0..MATCH_COUNT));
    alice.run(&mut network);
    assert!(new_trades.is_answered());
    let results = network.list_results(ALICE);
    for rows in results[..MATCH_COUNT as usize].chunks(16_384) {
        let new_count = rows.iter().filter(|(trade_id, _)| trade_id.is_some()).count();
        assert!((512..=1_024).contains(&new_count), "{new_count} of 16,384 rows are new trades");
    }
}

#[test]
fn matches_go_by_number_and_ahead_of_a_backlog() {
    let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Matched);
    bob.submit(build_rows(BOB, ALICE, 0..2));
    bob.run(&mut network);
    alice.submit(build_rows(ALICE, CAROL, 100..10_000));
    // One row precedes its notice, and one follows it.
    let first = alice.submit(build_rows(ALICE, BOB, 0..1));
    alice.read_stream(&network, usize::MAX);
    let second = alice.submit(build_rows(ALICE, BOB, 1..2));
    alice.run(&mut network);
    let acks = [get_acks(first), get_acks(second)].concat();
    let numbers =
        build_rows(ALICE, BOB, 0..2).into_iter().map(|row| network.find_number(&row).unwrap());
    assert_eq!(acks, Vec::from_iter(numbers.clone().map(TradeAck::Duplicate)));
    assert_eq!(
        network.list_results(ALICE)[..2],
        Vec::from_iter(numbers.map(|it| (None, RowResult::Duplicate(it))))
    );
}

#[test]
fn wrong_notice_costs_only_a_second_attempt_with_the_terms() {
    let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Matched);
    let (other, _) = add_trade_of_bob(&mut network, &mut bob);
    let row = build_row(ALICE, BOB, "Y");
    let mut forged = KnownTrade::new(other.number, row.trade);
    forged.awaits_match = true;
    alice.state.handle_notices(vec![forged], alice.now);
    let submission = alice.submit(vec![row.clone()]);
    alice.run(&mut network);
    assert_eq!(network.list_results(ALICE)[0], (None, RowResult::Deferred(Deferral::TermsNeeded)));
    assert_eq!(get_acks(submission), [TradeAck::Accepted(network.find_number(&row).unwrap())]);
}

#[test]
fn held_match_is_sent_with_its_terms_and_does_not_settle() {
    let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Matched);
    let (known, row) = add_trade_of_bob(&mut network, &mut bob);
    alice.read_stream(&network, usize::MAX);
    alice.submit(vec![NewRow { is_held: true, ..row.clone() }]);
    alice.run(&mut network);
    assert!(!network.settle_and_check_trade(&row));
    let _release = alice.send_command(create_release(&known));
    alice.run(&mut network);
    assert!(network.settle_and_check_trade(&row));
}

#[test]
fn quota_of_one_counterparty_delays_no_other_and_keeps_the_order() {
    let (mut network, mut alice, _) = start_nodes(40, AgreementMode::Trusted);
    let blocked = alice.submit(build_rows(ALICE, BOB, 0..25));
    alice.run(&mut network);
    let (later, other) = (
        alice.submit(build_rows(ALICE, BOB, 25..30)),
        alice.submit(build_rows(ALICE, CAROL, 30..35)),
    );
    alice.run_for(&mut network, Duration::from_millis(20));
    assert!(other.is_answered() && !blocked.is_answered());
    assert_eq!(alice.state.get_delay(), Some(RowDelay::Deferred(Deferral::PairQuota)));
    for _ in 0..2 {
        network.settle_batch();
        alice.run(&mut network);
    }
    let numbers = [get_acks(blocked), get_acks(later)].concat().into_iter().map(|ack| match ack {
        TradeAck::Accepted(number) => number,
        ack => panic!("got {ack:?}"),
    });
    assert!(numbers.is_sorted());
}

#[test]
fn full_batch_is_reported_as_such_and_is_tried_ever_more_rarely() {
    let parameters = Parameters { max_batch_trades: 3, ..Parameters::default() };
    let mut network = Network::new(parameters, AgreementMode::Trusted);
    let mut alice = Node::start(&mut network, ALICE);
    let submission = alice.submit(build_rows(ALICE, BOB, 0..5));
    alice.run_for(&mut network, Duration::from_secs(600));
    assert_eq!(alice.state.get_delay(), Some(RowDelay::Deferred(Deferral::BatchFull)));
    assert!(network.list_results(ALICE).len() < 50);
    network.settle_batch();
    alice.run_for(&mut network, Duration::from_millis(100));
    assert!(submission.is_answered());
}

#[test]
fn deferred_row_waits_for_the_later_groups_of_its_counterparty() {
    let (mut network, mut alice, _) = start_nodes(4, AgreementMode::Trusted);
    let groups = [0..2, 2..3].map(|indexes| {
        alice.submit(build_rows(ALICE, BOB, indexes));
        alice.take_commands(Duration::from_millis(10)).remove(0)
    });
    let outcomes = groups.clone().map(|group| network.submit(group));
    alice.handle_reply(groups[0].sequence, outcomes[0].clone());
    assert_eq!(alice.take_commands(Duration::from_secs(10)), []);
    alice.handle_reply(groups[1].sequence, outcomes[1].clone());
    network.settle_batch();
    alice.run(&mut network);
    assert_eq!(network.count_accepted(), 2);
}

#[test]
fn repeat_shares_the_result_and_a_variant_waits_for_it() {
    let (mut network, mut alice, _) = start_nodes(4, AgreementMode::Trusted);
    let row = build_row(ALICE, BOB, "X");
    alice.submit(build_rows(ALICE, BOB, 0..1));
    let submissions =
        [row.clone(), change_amount(row.clone()), row.clone()].map(|row| alice.submit(vec![row]));
    alice.run(&mut network);
    assert_eq!(alice.state.count_rows(), 2);
    network.settle_batch();
    alice.run(&mut network);
    let number = network.find_number(&row).unwrap();
    assert_eq!(
        submissions.map(get_acks).concat(),
        [TradeAck::Accepted(number), CONFLICT, TradeAck::Duplicate(number)]
    );
}

#[test]
fn conflicting_row_that_waits_disputes_its_trade_on_the_control_stream() {
    for is_notice_first in [true, false] {
        let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Trusted);
        let (known, row) = add_trade_of_bob(&mut network, &mut bob);
        alice.submit(vec![change_amount(row.clone())]);
        assert!(alice.take_commands(Duration::ZERO)[0].is_trade_group(), "this group is lost");
        let ids = alice.state.take_unchecked_ids(alice.state.get_next_serial(), 10);
        assert_eq!(ids, Some(vec![(TODAY, row.trade.trade_id)]));
        match is_notice_first {
            true => alice.state.handle_booked_trades(vec![known], alice.now),
            false => alice.read_stream(&network, usize::MAX),
        }
        network.submit(alice.take_commands(Duration::ZERO).remove(0));
        assert!(!network.settle_and_check_trade(&row));
    }
}

#[test]
fn conflicting_row_holds_its_trade_only_if_it_was_submitted_after_the_release() {
    for (is_repeated, has_crash) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut network, mut alice, mut bob) = start_nodes(1 << 20, AgreementMode::Trusted);
        let (known, row) = add_trade_of_bob(&mut network, &mut bob);
        alice.submit(vec![change_amount(row.clone())]);
        let _release = alice.send_command(create_release(&known));
        let commands = alice.take_commands(Duration::ZERO);
        network.submit(commands.into_iter().find(|it| !it.is_trade_group()).unwrap());
        if is_repeated {
            alice.submit(vec![change_amount(row.clone())]);
        }
        if has_crash {
            alice.flush();
            alice.crash();
            alice.claim_epoch(&mut network);
        }
        alice.run(&mut network);
        assert_eq!(alice.answers.last().unwrap().1, CONFLICT);
        assert_eq!(network.settle_and_check_trade(&row), !is_repeated);
    }
}

#[test]
fn repeat_on_another_node_has_the_version_of_its_first_token() {
    let (mut network, first_node, mut bob) = start_nodes(1 << 20, AgreementMode::Trusted);
    let (known, row) = add_trade_of_bob(&mut network, &mut bob);
    let first_token = first_node.order.issue_token(NodeEpoch(1)).to_string();
    let mut alice = Node::start(&mut network, ALICE);
    let (_release, mut start) =
        (alice.send_command(create_release(&known)), alice.order.start_request(None));
    alice.order.set_first_token(&mut start, &first_token);
    let rows = PreparedRows::new(vec![change_amount(row.clone())]);
    let submission = alice.state.push_rows(rows, &start, alice.now).unwrap();
    alice.run(&mut network);
    assert_eq!(get_acks(submission), [CONFLICT]);
    assert!(network.settle_and_check_trade(&row));
}

#[test]
fn withdrawal_rejects_a_deferred_row_at_once() {
    let (mut network, mut alice, _) = start_nodes(4, AgreementMode::Trusted);
    let rows = build_rows(ALICE, BOB, 0..3);
    let submission = alice.submit(rows.clone());
    alice.run(&mut network);
    let reference = TradeReference::Id(TODAY, rows[2].trade.trade_id);
    let _result =
        alice.send_command(Command::InstructTrades(vec![(reference, TradeInstruction::Cancel)]));
    alice.run(&mut network);
    assert_eq!(
        submission.into_progress().acks[1..],
        [None, Some(TradeAck::Rejected(TradeRejection::Withdrawn))]
    );
}

#[test]
fn row_with_a_rejected_date_stays_until_its_owner_has_decided_and_delays_no_other() {
    let (mut network, mut alice, _) = start_nodes(1 << 20, AgreementMode::Trusted);
    let mut rows = build_rows(ALICE, BOB, 0..2);
    rows[0].trade.trade_date = TradeDate(TODAY.0 + 30);
    alice.submit(rows.clone());
    alice.run(&mut network);
    assert_eq!((network.count_accepted(), alice.state.count_rows()), (1, 1));
    alice.flush();
    alice.crash();
    alice.claim_epoch(&mut network);
    alice.run(&mut network);
    let expired = alice.state.list_expired_rows(10);
    assert_eq!(Vec::from_iter(expired.iter().map(|it| &it.row)), [&rows[0]]);
    assert_eq!(network.list_results(ALICE).len(), 2, "the row was not sent again");
    alice
        .state
        .finish_expired_rows(expired.into_iter().map(|row| (row, CONFLICT)).collect(), alice.now);
    assert_eq!(alice.state.count_rows(), 0);
}
