//! The outbox while the ledger defers some of its rows.

use std::time::Duration;

use kairn_member::{MemberNode, NewTrade};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

const THIRD_MEMBER: MemberId = MemberId(2);
const PAIR_QUOTA: u64 = 1000;

fn create_agreement(submitter: MemberId, limit: AgreementLimit) -> Command {
    Command::SetAgreements(vec![Agreement { submitter, limit }])
}

/// Starts the buyer, and fills its quota with the seller, whose node does not run.
async fn start_at_pair_quota() -> (Fixture, MemberNode) {
    let parameters = Parameters { max_pending_trades: 4 * PAIR_QUOTA, ..create_parameters() };
    let mut fixture = Fixture::start(1, parameters).await;
    let admission = Command::AdmitMembers(vec![create_admission(THIRD_MEMBER)]);
    fixture.connect("operator").execute(&admission).await.unwrap();
    let agreement = create_agreement(BUYER, AgreementLimit::Unlimited);
    fixture.connect(&get_bic(THIRD_MEMBER)).execute(&agreement).await.unwrap();
    let buyer = fixture.start_node(BUYER).await;
    submit_trades(&buyer, 0..PAIR_QUOTA).await;
    (fixture, buyer)
}

fn create_third_member_trade(index: u64) -> NewTrade {
    let mut trade = create_trades(BUYER, index..index + 1)[0];
    trade.terms.counterparty = THIRD_MEMBER;
    trade
}

async fn list_pending(node: &MemberNode, counterparty: MemberId) -> Vec<TradeId> {
    let list = move |books: &kairn_member::Books| {
        let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        trades.filter(|it| it.terms.counterparty == counterparty).map(|it| it.trade_id).collect()
    };
    node.read_books(list).await
}

#[tokio::test(start_paused = true)]
async fn rows_beyond_a_pair_quota_delay_no_other_counterparty_and_keep_their_order() {
    for is_restarted in [false, true] {
        let (mut fixture, mut buyer) = start_at_pair_quota().await;
        // Each submission shares its group with a refused row. Together they pass the sequence window.
        let refused = create_trades(BUYER, 2000..2600);
        for (index, trade) in (3000..).zip(&refused) {
            buyer.submit_trades(vec![*trade]).await.unwrap();
            let submission = buyer.submit_trades(vec![create_third_member_trade(index)]).await;
            let acks = await_bounded(submission.unwrap().wait_for_acks()).await.unwrap();
            assert!(matches!(acks[..], [TradeAck::Accepted(_)]), "{acks:?}");
        }
        assert_eq!(buyer.list_queued_trades().await.unwrap(), refused);
        if is_restarted {
            sleep(BATCH_INTERVAL).await;
            fixture.cut_power(buyer);
            buyer = fixture.start_node(BUYER).await;
            wait_for_batches(&buyer, 3).await;
        }
        let command = Command::SetParameters(create_parameters());
        fixture.connect("operator").execute(&command).await.unwrap();
        wait_for_batches(&buyer, 5).await;
        let expected = Vec::from_iter(refused.iter().map(|trade| trade.trade_id));
        assert_eq!(list_pending(&buyer, SELLER).await[PAIR_QUOTA as usize..], expected);
        assert_eq!(list_pending(&buyer, THIRD_MEMBER).await.len(), refused.len());
        assert_eq!(buyer.get_outbox_status().trade_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn row_beside_a_deferred_one_is_not_accepted_after_its_rejection() {
    let (mut fixture, buyer) = start_at_pair_quota().await;
    let (operator, replayer) = (fixture.connect("operator"), fixture.connect(&get_bic(BUYER)));
    let create_suspension =
        |is_suspended| Command::SetSuspended { member: THIRD_MEMBER, is_suspended };
    operator.execute(&create_suspension(true)).await.unwrap();
    sleep(BATCH_INTERVAL).await;
    let start_index = replayer.get_identity().await.unwrap().log_index;
    let trades = vec![create_trades(BUYER, 2000..2001)[0], create_third_member_trade(2001)];
    buyer.submit_trades(trades.clone()).await.unwrap();
    let repeat = buyer.submit_trades(trades[1..].to_vec()).await.unwrap();
    let rejection = TradeAck::Rejected(TradeRejection::MemberSuspended);
    assert_eq!(await_bounded(repeat.wait_for_acks()).await.unwrap(), [rejection]);
    operator.execute(&create_suspension(false)).await.unwrap();
    operator.execute(&Command::SetParameters(create_parameters())).await.unwrap();
    // A gateway can send the group again.
    let mut stream = replayer.subscribe(BUYER.into(), start_index);
    let copy = loop {
        let page = await_bounded(stream.next_page()).await.unwrap();
        let group = decode_events(&page.frames).find_map(|event| match event.unwrap().1 {
            Event::CommandRecorded(it) if it.command.is_trade_group() => Some(it.command),
            _ => None,
        });
        if let Some(group) = group {
            break group;
        }
    };
    replayer.submit(copy).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_eq!(list_pending(&buyer, THIRD_MEMBER).await, []);
}

#[tokio::test(start_paused = true)]
async fn repeat_with_other_terms_or_conflict_flag_does_not_overtake_the_refused_row() {
    // The repeat arrives before the refusal does, or between the refusal and the group's split.
    let cases = [0, 1, 5, 50].map(|delay_ms| [(0, false, delay_ms), (1, true, delay_ms)]);
    for (amount_increment, holds_conflicts, delay_ms) in cases.concat() {
        let (mut fixture, buyer) = start_at_pair_quota().await;
        let operator = fixture.connect("operator");
        let mut trade = create_third_member_trade(2001);
        let group = [create_trades(BUYER, 2000..2001)[0], trade];
        submit_with_flag(&buyer, &group, true).await;
        sleep(Duration::from_millis(delay_ms)).await;
        trade.terms.amount += amount_increment;
        let repeat = submit_with_flag(&buyer, &[trade], holds_conflicts).await;
        let acks = await_bounded(repeat.wait_for_acks()).await.unwrap();
        assert!(!matches!(acks[..], [TradeAck::Accepted(_)]), "{delay_ms} ms: {acks:?}");
        assert_eq!(buyer.list_queued_trades().await.unwrap(), group[..1]);
        operator.execute(&Command::SetParameters(create_parameters())).await.unwrap();
        wait_for_batches(&buyer, 3).await;
        assert_eq!(list_pending(&buyer, THIRD_MEMBER).await, [trade.trade_id]);
    }
}

#[tokio::test(start_paused = true)]
async fn match_passes_the_rows_that_a_quota_refuses() {
    let (mut fixture, buyer) = start_at_pair_quota().await;
    buyer
        .execute_command(create_agreement(SELLER, AgreementLimit::MatchedUnlimited), None)
        .await
        .unwrap();
    buyer.submit_trades(create_trades(BUYER, 2000..2010)).await.unwrap();
    let matches = buyer.submit_trades(create_trades(BUYER, 2010..2020)).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    let seller = fixture.try_start_node(SELLER, Default::default(), None).await.unwrap();
    submit_trades(&seller, 2010..2020).await;
    let acks = await_bounded(matches.wait_for_acks()).await.unwrap();
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Duplicate(_))), "{acks:?}");
    assert_eq!(buyer.list_queued_trades().await.unwrap(), create_trades(BUYER, 2000..2010));
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_holds_its_trade_while_it_waits_behind_a_refusal() {
    let (mut fixture, buyer) = start_at_pair_quota().await;
    let seller = fixture.try_start_node(SELLER, Default::default(), None).await.unwrap();
    let TradeAck::Accepted(trade) = submit_trades(&seller, 2001..2003).await[0] else { panic!() };
    let mut trades = create_trades(BUYER, 2000..2003);
    trades[1].terms.amount += 1;
    let submission = buyer.submit_trades(trades[1..].to_vec()).await.unwrap();
    buyer.submit_trades(trades[..1].to_vec()).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    let is_held = move |books: &kairn_member::Books| {
        [trade, TradeNumber(trade.0 + 1)].map(|it| books.get_instructions(it).own.is_held)
    };
    assert_eq!(buyer.read_books(is_held).await, [true, false]);
    let command = Command::SetParameters(create_parameters());
    fixture.connect("operator").execute(&command).await.unwrap();
    let acks = await_bounded(submission.wait_for_acks()).await.unwrap();
    assert_eq!(acks[0], TradeAck::Rejected(TradeRejection::ConflictingTerms));
}

#[tokio::test(start_paused = true)]
async fn groups_that_a_full_batch_refuses_keep_their_order() {
    // Each group's back-off would have another phase at the close.
    for delay_ms in (0..400).step_by(100) {
        let parameters =
            Parameters { max_batch_trades: 1, batch_interval_ms: 3000, ..create_parameters() };
        let mut fixture = Fixture::start(2, parameters).await;
        let buyer = fixture.start_node(BUYER).await;
        wait_for_batches(&buyer, 1).await;
        for index in 0..4 {
            buyer.submit_trades(create_trades(BUYER, index..index + 1)).await.unwrap();
            sleep(Duration::from_millis(150 + delay_ms)).await;
        }
        wait_for_batches(&buyer, 5).await;
        let expected = Vec::from_iter(create_trades(BUYER, 0..4).iter().map(|it| it.trade_id));
        assert_eq!(list_pending(&buyer, SELLER).await, expected, "{delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_passes_the_rows_that_a_full_batch_refuses() {
    let parameters =
        Parameters { max_batch_trades: 1, batch_interval_ms: 10_000, ..create_parameters() };
    let mut fixture = Fixture::start(3, parameters).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 3..4).await[0] else { panic!() };
    buyer.submit_trades(create_trades(BUYER, 0..3)).await.unwrap();
    let mut conflict = create_trades(BUYER, 3..4);
    conflict[0].terms.amount += 1;
    let acks = buyer.submit_trades(conflict).await.unwrap().wait_for_acks().await.unwrap();
    assert_eq!(acks, [TradeAck::Rejected(TradeRejection::ConflictingTerms)]);
    assert!(buyer.read_books(|books| books.list_calls().is_empty()).await);
    assert!(buyer.read_books(|books| books.settled_batch()).await < trade.batch_id());
    wait_for_batches(&buyer, 5).await;
    assert_buyer_books(&buyer, 30, 1).await;
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_the_order_of_rows_that_moved_between_queues() {
    let (mut fixture, mut buyer) = start_at_pair_quota().await;
    let operator = fixture.connect("operator");
    let mut expected = create_trades(BUYER, 2000..2008);
    expected[7].trade_id = expected[2].trade_id;
    expected[7].terms.amount += 1;
    for trade in &expected {
        buyer.submit_trades(vec![*trade]).await.unwrap();
        sleep(BATCH_INTERVAL).await;
    }
    // One row is accepted each time. The next two are refused, and return to the front of their retry queue.
    for quota in PAIR_QUOTA + 1..=PAIR_QUOTA + 2 {
        let parameters = Parameters { max_pending_trades: 4 * quota, ..create_parameters() };
        operator.execute(&Command::SetParameters(parameters)).await.unwrap();
        wait_for_batches(&buyer, 3).await;
        expected.remove(0);
        assert_eq!(buyer.list_queued_trades().await.unwrap(), expected);
        fixture.cut_power(buyer);
        buyer = fixture.start_node(BUYER).await;
        assert_eq!(buyer.list_queued_trades().await.unwrap(), expected);
        wait_for_batches(&buyer, 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_groups_keep_their_order_while_commands_pass_the_sequence_window() {
    let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
    let mut fixture = Fixture::start(4, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    submit_trades(&buyer, 0..1).await;
    let expected = create_trades(BUYER, 1..4);
    for index in 0..2 * limits::SEQUENCE_WINDOW {
        if index % 20 == 0 && index / 20 < expected.len() {
            buyer.submit_trades(vec![expected[index / 20]]).await.unwrap();
        }
        let agreement = create_agreement(SELLER, AgreementLimit::Unlimited);
        buyer.execute_command(agreement, None).await.unwrap();
        let queued = buyer.list_queued_trades().await.unwrap();
        assert_eq!(queued, expected[..queued.len()], "after {index} commands");
    }
}

async fn set_replica_disk_capacity(fixture: &mut Fixture, byte_count: u64) {
    for id in 1..=3 {
        fixture.cluster.get_machine(ReplicaId(id)).disk.set_capacity(byte_count);
    }
    sleep(2 * BATCH_INTERVAL).await;
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_holds_its_trade_while_the_disks_are_nearly_full() {
    // With 600 earlier rows, the window is full and the two rows stay unsigned.
    for earlier_count in [1, 600] {
        let mut fixture = Fixture::start(5, create_parameters()).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let agreement = create_agreement(SELLER, AgreementLimit::MatchedUnlimited);
        buyer.execute_command(agreement, None).await.unwrap();
        let TradeAck::Accepted(trade) = submit_trades(&seller, 0..2).await[0] else { panic!() };
        set_replica_disk_capacity(&mut fixture, 1 << 20).await;
        let (mut known, new) =
            (create_trades(BUYER, 0..2), create_trades(BUYER, 2..2 + earlier_count));
        known[0].terms.amount += 1;
        let new_submission = buyer.submit_trades(new.clone()).await.unwrap();
        let submission = buyer.submit_trades(known.clone()).await.unwrap();
        wait_for_batches(&buyer, 5).await;
        assert!(buyer.read_books(move |books| books.get_instructions(trade).own.is_held).await);
        assert_eq!(buyer.list_queued_trades().await.unwrap(), [new, known].concat());
        assert_buyer_books(&buyer, 0, 2).await;
        set_replica_disk_capacity(&mut fixture, 1 << 40).await;
        let acks = await_bounded(submission.wait_for_acks()).await.unwrap();
        let conflict = TradeAck::Rejected(TradeRejection::ConflictingTerms);
        assert_eq!(acks, [conflict, TradeAck::Duplicate(TradeNumber(trade.0 + 1))]);
        let acks = await_bounded(new_submission.wait_for_acks()).await.unwrap();
        assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))), "{acks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_group_does_not_grow_the_log_during_a_pause() {
    let commands =
        [Command::SetPaused { is_paused: false }, Command::SetParameters(create_parameters())];
    for command in commands {
        let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
        let mut fixture = Fixture::start(1, parameters).await;
        let (buyer, operator) = (fixture.start_node(BUYER).await, fixture.connect("operator"));
        wait_for_batches(&buyer, 1).await;
        operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        submit_trades(&buyer, 0..1).await;
        let count_new_entries = async || {
            sleep(10 * BATCH_INTERVAL).await;
            let start_index = operator.get_identity().await.unwrap().log_index;
            sleep(20 * BATCH_INTERVAL).await;
            operator.get_identity().await.unwrap().log_index - start_index
        };
        let idle_count = count_new_entries().await;
        buyer.submit_trades(create_trades(BUYER, 1..2)).await.unwrap();
        let entry_count = count_new_entries().await;
        assert!(
            entry_count <= idle_count + 1,
            "{entry_count} entries, and {idle_count} while idle"
        );

        operator.execute(&command).await.unwrap();
        sleep(3 * BATCH_INTERVAL).await;
        assert_eq!(buyer.get_outbox_status().trade_count, 0, "{command:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn conflicting_row_behind_a_full_batch_holds_its_trade() {
    let parameters =
        Parameters { max_batch_trades: 1, batch_interval_ms: 10_000, ..create_parameters() };
    let mut fixture = Fixture::start(3, parameters).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 3..4).await[0] else { panic!() };
    let mut rows = create_trades(BUYER, 2..4);
    rows[1].terms.amount += 1;
    let submission = buyer.submit_trades(rows).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert!(buyer.read_books(move |books| books.get_instructions(trade).own.is_held).await);
    let acks = await_bounded(submission.wait_for_acks()).await.unwrap();
    assert_eq!(acks[1], TradeAck::Rejected(TradeRejection::ConflictingTerms));
    assert_buyer_books(&buyer, 10, 1).await;
}

#[tokio::test(start_paused = true)]
async fn groups_that_are_in_flight_at_the_close_of_a_full_batch_keep_their_order() {
    // With one of these, the first group arrives before the close, and the second after it.
    for close_delay_ms in (0..400).step_by(50) {
        let (mut fixture, buyer) = start_with_one_trade_per_batch().await;
        let operator = fixture.connect("operator");
        submit_trades(&buyer, 0..1).await;
        let first_close_ms = (fixture.cluster.wall_clock)() + close_delay_ms;
        operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
        fixture.set_link_delays(BUYER, Some(Duration::from_millis(80)));
        let first = buyer.submit_trades(create_trades(BUYER, 1..2)).await.unwrap();
        sleep(Duration::from_millis(120)).await;
        let second_acks = submit_trades(&buyer, 2..3).await;
        let first_acks = await_bounded(first.wait_for_acks()).await.unwrap();
        let ([TradeAck::Accepted(first)], [TradeAck::Accepted(second)]) =
            (&first_acks[..], &second_acks[..])
        else {
            panic!()
        };
        assert!(first < second, "the later trade has the lower number");
    }
}

#[tokio::test(start_paused = true)]
async fn resubmission_of_a_rejected_row_survives_a_restart() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = (fixture.start_node(BUYER).await, fixture.connect(&get_bic(SELLER)));
    wait_for_batches(&buyer, 1).await;
    seller.execute(&create_agreement(BUYER, AgreementLimit::Revoked)).await.unwrap();
    let trades = create_trades(BUYER, 0..1);
    let first = buyer.submit_trades(trades.clone()).await.unwrap();
    let acks = await_bounded(first.wait_for_acks()).await.unwrap();
    assert_eq!(acks, [TradeAck::Rejected(TradeRejection::NoAgreement)]);

    buyer.submit_trades(trades.clone()).await.unwrap();
    fixture.set_isolated(BUYER, true);
    assert_eq!(buyer.list_queued_trades().await.unwrap(), trades);
    buyer.shut_down().await;
    seller.execute(&create_agreement(BUYER, AgreementLimit::Unlimited)).await.unwrap();
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 3).await;
    assert_eq!(list_pending(&buyer, SELLER).await, [trades[0].trade_id]);
}

#[tokio::test(start_paused = true)]
async fn deferred_rows_for_many_counterparties_delay_no_row_that_has_room() {
    const RETRY_QUEUE_COUNT: u16 = 600;
    let (mut fixture, buyer) = start_at_pair_quota().await;
    let operator = fixture.connect("operator");
    let members = Vec::from_iter((3..3 + RETRY_QUEUE_COUNT).map(MemberId));
    let admissions = members.iter().map(|member| MemberAdmission {
        bic: format!("BANKDEFF{:03}", member.0),
        ..create_admission(*member)
    });
    operator.execute(&Command::AdmitMembers(admissions.collect())).await.unwrap();
    for member in &members {
        let agreement = create_agreement(BUYER, AgreementLimit::Unlimited);
        fixture.connect(&get_bic(*member)).execute(&agreement).await.unwrap();
    }
    let set_quota = async |max_pending_trades| {
        let parameters = Parameters { max_pending_trades, ..create_parameters() };
        operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    };
    set_quota(PAIR_QUOTA).await;
    let mut trades = create_trades(BUYER, 2000..2000 + u64::from(RETRY_QUEUE_COUNT));
    trades.iter_mut().zip(members).for_each(|(it, member)| it.terms.counterparty = member);
    let submission = buyer.submit_trades(trades).await.unwrap();
    wait_for_batches(&buyer, 3).await;

    // The seller stays at its pair quota.
    let refused = create_trades(BUYER, 4000..4001);
    buyer.submit_trades(refused.clone()).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    set_quota(4 * PAIR_QUOTA).await;
    let acks = await_bounded(submission.wait_for_acks()).await.unwrap();
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))), "{acks:?}");
    assert_eq!(buyer.list_queued_trades().await.unwrap(), refused);
}
