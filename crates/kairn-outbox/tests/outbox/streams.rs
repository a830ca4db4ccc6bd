//! Sequences and windows.

use std::{collections::VecDeque, ops::Range, time::Duration};

use kairn_outbox::OutboxError;
use kairn_protocol::*;

use crate::{network::*, node::*};

const WITHDRAWAL: Command = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 1 });
const DUPLICATE: RowResult = RowResult::Duplicate(TradeNumber(1));

fn start_node() -> (Network, Node) {
    let mut network = Network::new(Parameters::default(), AgreementMode::Trusted);
    let node = Node::start(&mut network, ALICE);
    (network, node)
}

/// Submits `rows_per_ms` rows for one counterparty over a round trip of 100 ms, and returns the most unsigned rows
/// during `measured_ms`. `get_result` takes the time, and returns `None` during a stall.
///
/// The time is simulated, and the member's stream is never read.
fn measure_unsigned_rows(
    rows_per_ms: u32,
    measured_ms: Range<u32>,
    get_result: impl Fn(u32) -> Option<RowResult>,
) -> usize {
    let (_, mut node) = start_node();
    let (mut replies, mut max_count) = (VecDeque::new(), 0);
    for time_ms in 0..measured_ms.end {
        node.submit(build_rows(ALICE, BOB, time_ms * rows_per_ms..(time_ms + 1) * rows_per_ms));
        let commands = node.take_commands(Duration::from_millis(1));
        let reply_time = node.now + Duration::from_millis(100);
        replies.extend(commands.into_iter().map(|command| (reply_time, command)));
        while let Some(result) = get_result(time_ms)
            && let Some((_, command)) = replies.pop_front_if(|it| it.0 <= node.now)
        {
            let Ok(Command::SubmitRows(group)) = command.decode_command() else {
                panic!("expected a group")
            };
            let results = vec![result; group.iter_rows().count()];
            let receipt = Receipt::Rows(RowResults::new(TradeNumber(2), &results));
            node.handle_reply(command.sequence, Outcome::Applied(receipt));
        }
        node.answers.clear();
        if measured_ms.contains(&time_ms) {
            max_count = max_count.max(node.state.count_unsigned_rows());
        }
    }
    max_count
}

#[test]
fn windows_carry_a_dealer_over_a_long_round_trip_and_through_a_stall() {
    let get_result = |time_ms| (!(2000..2300).contains(&time_ms)).then_some(DUPLICATE);
    let unsigned_count = measure_unsigned_rows(400, 1500..3000, get_result);
    assert!(unsigned_count <= 2 * limits::MAX_GROUP_TRADES, "{unsigned_count} rows wait");
}

#[test]
fn busy_pair_regains_its_rate_after_its_quota_has_deferred_rows() {
    let get_result = |time_ms| match time_ms {
        1000..1150 => Some(RowResult::Deferred(Deferral::PairQuota)),
        _ => Some(DUPLICATE),
    };
    let unsigned_count = measure_unsigned_rows(100, 3500..4000, get_result);
    assert!(unsigned_count <= 2 * limits::MAX_GROUP_TRADES, "{unsigned_count} rows wait");
}

#[test]
fn control_command_waits_for_no_row() {
    let (mut network, mut node) = start_node();
    node.submit(build_rows(ALICE, BOB, 0..20_000));
    node.take_commands(Duration::ZERO);
    let mut result = node.send_command(WITHDRAWAL);
    let command = node.take_commands(Duration::ZERO).remove(0);
    node.handle_reply(command.sequence, network.submit(command));
    assert_eq!((result.try_recv(), network.count_accepted()), (Ok(Ok(Receipt::Done)), 0));
}

#[test]
fn command_whose_sequence_another_program_took_applies_once() {
    let (mut network, mut node) = start_node();
    let results = [(); 3].map(|()| node.send_command(WITHDRAWAL));
    network.execute(Principal::Member(ALICE), Command::ReportReady);
    node.run(&mut network);
    assert!(results.into_iter().all(|mut result| result.try_recv() == Ok(Ok(Receipt::Done))));
    assert_eq!(
        network
            .iter_recorded(ALICE)
            .filter(|it| it.command.decode_command() == Ok(WITHDRAWAL))
            .count(),
        3
    );
}

#[test]
fn nothing_is_signed_behind_a_key_rotation_unless_it_is_rejected() {
    for is_key_new in [true, false] {
        let (mut network, mut node) = start_node();
        let new_key =
            derive_key(Principal::Member(if is_key_new { MemberId(9) } else { BOB })).public_key();
        let commands = [WITHDRAWAL, Command::RotateKey { new_key }, WITHDRAWAL];
        let [mut earlier, _rotation, mut later] =
            commands.map(|command| node.send_command(command));
        let submission = node.submit(build_rows(ALICE, BOB, 0..1));
        node.run(&mut network);
        let expected = if is_key_new { Err(OutboxError::KeyReplaced) } else { Ok(Receipt::Done) };
        assert_eq!([earlier.try_recv(), later.try_recv()], [Ok(Ok(Receipt::Done)), Ok(expected)]);
        assert_eq!(submission.is_answered(), !is_key_new);
    }
}

#[test]
fn replaced_node_drops_the_rows_that_its_successor_got_results_for() {
    let mut network = Network::new(Parameters::default(), AgreementMode::Matched);
    let [mut first, mut bob] = [ALICE, BOB].map(|member| Node::start(&mut network, member));
    bob.submit(build_rows(BOB, ALICE, 0..1));
    bob.run(&mut network);
    first.submit(build_rows(ALICE, BOB, 0..3));
    let mut result = first.send_command(WITHDRAWAL);
    first.take_commands(Duration::ZERO);
    let mut second = Node::start(&mut network, ALICE);
    second.read_stream(&network, usize::MAX);
    second.submit(build_rows(ALICE, BOB, 0..2));
    second.run(&mut network);
    first.run(&mut network);
    first.state.deactivate(NodeEpoch(2), first.now);
    assert_eq!((first.state.count_rows(), result.try_recv()), (1, Ok(Err(OutboxError::NotActive))));
}
