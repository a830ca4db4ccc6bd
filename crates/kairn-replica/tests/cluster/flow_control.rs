//! Replicas that apply the log more slowly than members submit. Every duration is virtual.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, channel::mpsc, future::try_join_all, stream};
use kairn_client::Client;
use kairn_protocol::*;

use crate::fixture::*;

const GROUP_TRADES: u64 = 1_000;

async fn install_settlement_delay(fixture: &mut Fixture, replicas: &[ReplicaId]) -> Arc<AtomicU64> {
    install_thread_delay(fixture, replicas, "settlement").await
}

/// Restarts `replicas` one by one. Their thread `thread_name` then waits the returned number of
/// milliseconds whenever it has work.
async fn install_thread_delay(
    fixture: &mut Fixture,
    replicas: &[ReplicaId],
    thread_name: &'static str,
) -> Arc<AtomicU64> {
    let delay_ms = Arc::new(AtomicU64::new(0));
    for &replica in replicas {
        let delay_ms = delay_ms.clone();
        fixture.cluster.kill_replica(replica);
        let machine = fixture.cluster.get_machine(replica);
        machine.config.tuning.index_run_bits = 16;
        machine.thread_delay = Some(Arc::new(move |name| {
            Duration::from_millis(if name == thread_name { delay_ms.load(Relaxed) } else { 0 })
        }));
        fixture.cluster.start_replica(replica);
        fixture.wait_for_batch(replica, BatchId(0)).await;
    }
    delay_ms
}

async fn list_followers(fixture: &Fixture) -> Vec<ReplicaId> {
    let leader = fixture.find_leader().await;
    (1..=5).map(ReplicaId).filter(|id| *id != leader).collect()
}

/// Returns a group of about 55 KB, whose trade ids follow from `group_index`.
fn build_group(side: Side, counterparty: MemberId, group_index: u64) -> Command {
    let terms = TradeTerms { side, counterparty, instrument: BOND, quantity: 1, amount: 1 };
    let trade_ids: Vec<_> =
        (0..GROUP_TRADES).map(|index| format!("{index:03}{group_index:047}")).collect();
    build_rows(get_trade_date(), terms, &trade_ids)
}

/// Buys from member 1 in `group_count` groups, of which 16 are in flight. It repeats a group until
/// none of its rows is deferred.
async fn submit_flood(member: Client, group_count: u64) {
    let member = member.with_timeout(Duration::from_secs(300));
    let next_sequence = AtomicU64::new(member.get_trade_sequence().await.unwrap());
    let submit_group = async |group_index| {
        let command = build_group(Side::Buy, MemberId(1), group_index);
        while let Receipt::Rows(results) = member
            .execute_with_sequence(&command, next_sequence.fetch_add(1, Relaxed))
            .await
            .unwrap()
            && results.iter().any(|result| matches!(result, Ok(RowResult::Deferred(_))))
        {
            sleep_ms(1_000).await;
        }
    };
    stream::iter(0..group_count).for_each_concurrent(16, submit_group).await;
}

/// Members 0 and 2 buy from member 1 in `group_count` groups in all, at most one each
/// `interval_ms`, and member 1 matches each. Returns the groups that lack a match at the end.
async fn count_unmatched_groups(fixture: &Fixture, group_count: u64, interval_ms: u64) -> u64 {
    let limit = AgreementLimit::MatchedUnlimited;
    let agreements = [0, 2].map(|id| Agreement { submitter: MemberId(id), limit });
    fixture.members[1].execute(&Command::SetAgreements(agreements.to_vec())).await.unwrap();
    // `execute` would read the next sequence for each group, and so send one at a time.
    let reservations = fixture.members.iter().map(|member| member.get_trade_sequence());
    let next_sequences = try_join_all(reservations).await.unwrap();
    let next_sequences = Vec::from_iter(next_sequences.into_iter().map(AtomicU64::new));
    let submit_group = async |member: MemberId, side, counterparty, group_index| {
        let command = build_group(side, counterparty, group_index);
        let sequence = next_sequences[member.to_index()].fetch_add(1, Relaxed);
        fixture.members[member.to_index()].execute_with_sequence(&command, sequence).await.unwrap();
    };
    let (sender, accepted) = mpsc::unbounded();
    let get_buyer = |group_index: u64| MemberId(group_index as u16 % 2 * 2);
    let buy = async |group_index| {
        submit_group(get_buyer(group_index), Side::Buy, MemberId(1), group_index).await;
        sender.unbounded_send(group_index).unwrap();
    };
    let matched_count = AtomicU64::new(0);
    let sell = async |group_index| {
        submit_group(MemberId(1), Side::Sell, get_buyer(group_index), group_index).await;
        matched_count.fetch_add(1, Relaxed);
    };
    let schedule = stream::iter(0..group_count).then(async |group_index| {
        sleep_ms(interval_ms).await;
        group_index
    });
    tokio::select! {
        biased;
        () = schedule.for_each_concurrent(32, buy) => {}
        () = accepted.for_each_concurrent(32, sell) => unreachable!("sender is still open"),
    }
    group_count - matched_count.load(Relaxed)
}

async fn limit_batch_to_groups(fixture: &Fixture, group_count: u64) {
    let parameters = Parameters {
        max_batch_trades: (group_count * GROUP_TRADES) as u32,
        ..fixture.cluster.config.genesis.parameters.clone()
    };
    fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
}

/// Answers each call of member 0 as soon as `replica` publishes it, until `trade_count` trades have
/// settled. Fails if a trade rolls.
async fn fund_until_settled(fixture: &Fixture, replica: ReplicaId, trade_count: u64) {
    let mut events = fixture.members[0].with_replica(replica).subscribe(MemberId(0).into(), 0);
    while fixture.get_status(replica).await.is_none_or(|it| it.settled_trade_count < trade_count) {
        let Ok(page) = events.next_page().await else {
            sleep_ms(10).await;
            continue;
        };
        for event in decode_events(&page.frames) {
            match event.unwrap().1 {
                Event::FundingCalled(call) if !call.positions.is_empty() => {
                    let command = Command::AuthoriseBatch(BatchAuthorisation {
                        batch_id: call.batch_id,
                        call_digest: call.compute_digest(MemberId(0)),
                        cash_cap: OPENING_BALANCE,
                        delivery_caps: Vec::new(),
                    });
                    fixture.members[0].execute(&command).await.expect("funding is still open");
                }
                _ => {}
            }
        }
    }
}

async fn revoke_standing_cap(fixture: &Fixture) {
    fixture.members[0].execute(&Command::Revoke { asset: AssetId::CASH }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn followers_that_publish_calls_after_the_funding_timeout_exclude_nobody() {
    let mut fixture = Fixture::start().await;
    revoke_standing_cap(&fixture).await;
    let followers = list_followers(&fixture).await;
    install_settlement_delay(&mut fixture, &followers).await.store(400, Relaxed);
    tokio::join!(
        submit_flood(fixture.members[0].clone(), 2),
        fund_until_settled(&fixture, followers[0], 2 * GROUP_TRADES)
    );
}

#[tokio::test(start_paused = true)]
async fn outbox_of_a_long_outage_drains_without_a_rolled_trade() {
    let mut fixture = Fixture::start().await;
    revoke_standing_cap(&fixture).await;
    let followers = list_followers(&fixture).await;
    let delay_ms = install_settlement_delay(&mut fixture, &followers[..1]).await;
    followers.iter().for_each(|replica| fixture.cluster.kill_replica(*replica));
    sleep_ms(180_000).await;
    followers.iter().for_each(|replica| fixture.cluster.start_replica(*replica));
    fixture.wait_for_batch(followers[0], BatchId(0)).await;
    // Only the replica that takes the outbox and streams the member's events is slow.
    delay_ms.store(300, Relaxed);
    tokio::join!(
        submit_flood(fixture.members[0].with_replica(followers[0]), 30),
        fund_until_settled(&fixture, followers[0], 30 * GROUP_TRADES)
    );
}

#[tokio::test(start_paused = true)]
async fn member_that_reconnects_slowly_after_an_outage_is_not_excluded() {
    let mut fixture = Fixture::start().await;
    revoke_standing_cap(&fixture).await;
    fixture.wait_for_batch(ReplicaId(1), BatchId(1)).await;
    fixture.purchase("before-the-outage").await;
    (1..=5).for_each(|id| fixture.cluster.kill_replica(ReplicaId(id)));
    sleep_ms(20_000).await;
    (1..=5).for_each(|id| fixture.cluster.start_replica(ReplicaId(id)));
    fixture.wait_for_status(ReplicaId(1), |it| it.is_serving).await;
    // Twice the funding timeout.
    sleep_ms(400).await;
    fund_until_settled(&fixture, ReplicaId(1), 1).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_majority_stops_trades_and_not_other_commands() {
    let mut fixture = Fixture::start().await;
    let (leader, followers) = (fixture.find_leader().await, list_followers(&fixture).await);
    let delay_ms = install_settlement_delay(&mut fixture, &followers[..3]).await;
    delay_ms.store(2_500, Relaxed);
    let flood = submit_flood(fixture.members[0].with_replica(leader), 60);
    let check_window = async {
        sleep_ms(2_000).await;
        delay_ms.store(0, Relaxed);
        fixture.members[0].with_replica(leader).execute(&Command::ReportReady).await.unwrap();
        let accepted_count = fixture.get_status(leader).await.unwrap().accepted_trade_count;
        assert!((1..30 * GROUP_TRADES).contains(&accepted_count), "{accepted_count}");
    };
    tokio::join!(flood, check_window);
}

#[tokio::test(start_paused = true)]
async fn light_member_is_acknowledged_while_a_flood_waits_for_settlement() {
    let mut fixture = Fixture::start().await;
    let agreement = Agreement { submitter: MemberId(2), limit: AgreementLimit::Unlimited };
    fixture.members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    let (leader, followers) = (fixture.find_leader().await, list_followers(&fixture).await);
    let delay_ms = install_settlement_delay(&mut fixture, &followers[..3]).await;
    delay_ms.store(2_500, Relaxed);
    let flood = submit_flood(fixture.members[0].with_replica(leader), 60);
    let purchase = async {
        sleep_ms(2_000).await;
        delay_ms.store(0, Relaxed);
        let count_accepted =
            async || fixture.get_status(leader).await.unwrap().accepted_trade_count;
        let flood_count = count_accepted().await;
        let light_member = fixture.members[2].with_replica(leader);
        light_member.execute(&build_purchases(&["single"])).await.unwrap();
        assert_eq!(count_accepted().await, flood_count + 1);
    };
    tokio::join!(flood, purchase);
}

#[tokio::test(start_paused = true)]
async fn stalled_follower_stops_serving_and_delays_nobody() {
    let mut fixture = Fixture::start().await;
    let (leader, follower) = (fixture.find_leader().await, fixture.find_follower().await);
    let delay_ms = install_settlement_delay(&mut fixture, &[follower]).await;
    delay_ms.store(20_000, Relaxed);
    submit_flood(fixture.members[0].with_replica(leader), 40).await;
    fixture.wait_for_status(leader, |it| it.settled_trade_count == 40 * GROUP_TRADES).await;
    let status = fixture.wait_for_status(follower, |it| !it.is_serving).await;
    assert_eq!(status.settled_trade_count, 0);
    delay_ms.store(0, Relaxed);
    let status = fixture.wait_for_status(follower, |it| it.is_serving).await;
    assert_eq!(status.settled_trade_count, 40 * GROUP_TRADES);
}

#[tokio::test(start_paused = true)]
async fn flood_leaves_capacity_for_other_members_until_the_batch_closes() {
    let mut fixture = Fixture::start().await;
    limit_batch_to_groups(&fixture, 20).await;
    let agreement = Agreement { submitter: MemberId(2), limit: AgreementLimit::Unlimited };
    fixture.members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    let leader = fixture.find_leader().await;
    fixture.wait_for_batch(leader, BatchId(1)).await;
    let purchase = async {
        sleep_ms(500).await;
        fixture.members[2].execute(&build_purchases(&["single"])).await.unwrap()
    };
    let ((), receipt) = tokio::join!(submit_flood(fixture.members[0].clone(), 30), purchase);
    let ack = get_row_result(receipt);
    assert!(matches!(ack, TradeAck::Accepted(it) if it.batch_id() == BatchId(2)), "{ack:?}");
}

/// With an equal share, member 1 would match half of what the two others submit.
#[tokio::test(start_paused = true)]
async fn matches_keep_up_with_two_counterparties_under_overload() {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    // Each replica then prepares about 25 groups a second.
    let replicas = [1, 2, 3].map(ReplicaId);
    install_thread_delay(&mut fixture, &replicas, "blocking").await.store(100, Relaxed);
    let unmatched_count = count_unmatched_groups(&fixture, 120, 0).await;
    assert!(unmatched_count <= 20, "{unmatched_count} of 120 groups are unmatched");
}

/// The quota allows 13,000 repeated trades a second.
#[tokio::test(start_paused = true)]
async fn matches_keep_up_above_the_quota_for_repeated_trades() {
    let fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let unmatched_count = count_unmatched_groups(&fixture, 160, 20).await;
    assert!(unmatched_count <= 20, "{unmatched_count} of 160 groups are unmatched");
}

/// Returns a network that has memory for 20 groups, in which no trade of member 0 can settle.
async fn start_network_with_small_memory() -> Fixture {
    let mut fixture = Fixture::start_network(RULES_VERSION, 3).await;
    let replicas = [1, 2, 3].map(ReplicaId);
    for replica in replicas {
        fixture.cluster.get_machine(replica).config.tuning.max_unsettled_trades = 20 * GROUP_TRADES;
    }
    install_settlement_delay(&mut fixture, &replicas).await;
    limit_batch_to_groups(&fixture, 10).await;
    revoke_standing_cap(&fixture).await;
    fixture
}

/// A batch's limit has a floor, so the backlog grows in every batch.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue K9")]
async fn backlog_stays_within_twice_max_unsettled_trades() {
    let fixture = start_network_with_small_memory().await;
    let flood = submit_flood(fixture.members[0].clone(), 80);
    let _ = tokio::time::timeout(Duration::from_secs(20), flood).await;
    let status = fixture.operator.get_status().await.unwrap();
    let unsettled_count = status.accepted_trade_count - status.settled_trade_count;
    assert!(unsettled_count <= 40 * GROUP_TRADES, "known issue K9: {unsettled_count} trades");
}

#[tokio::test(start_paused = true)]
async fn rolled_trades_lower_the_limit_of_a_batch_and_a_light_member_still_trades() {
    let fixture = start_network_with_small_memory().await;
    let agreement = Agreement { submitter: MemberId(2), limit: AgreementLimit::Unlimited };
    fixture.members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    let first_batch = fixture.operator.get_status().await.unwrap().pipeline.collecting_batch();
    let check_limit = async {
        sleep_ms(12_000).await;
        let status = fixture.operator.get_status().await.unwrap();
        let unsettled_count = status.accepted_trade_count - status.settled_trade_count;
        // Each batch still takes one entry, which has three groups.
        let batch_count = status.pipeline.collecting_batch().0 - first_batch.0 + 1;
        let expected = 20 * GROUP_TRADES..=(20 + 3 * batch_count) * GROUP_TRADES;
        assert!(
            expected.contains(&unsettled_count),
            "{unsettled_count} trades in {batch_count} batches"
        );
        let member = fixture.members[2].with_timeout(Duration::from_secs(2));
        let ack = get_row_result(member.execute(&build_purchases(&["single"])).await.unwrap());
        assert!(matches!(ack, TradeAck::Accepted(_)), "{ack:?}");
    };
    tokio::select! {
        biased;
        () = submit_flood(fixture.members[0].clone(), 80) => panic!("the whole flood was admitted"),
        () = check_limit => {}
    }
}

/// Returns a network whose replicas all have the same delay of `Settlement`, and its term.
async fn start_with_shared_delay() -> (Fixture, Arc<AtomicU64>, u64) {
    let mut fixture = Fixture::start().await;
    let delay_ms = install_settlement_delay(&mut fixture, &[1, 2, 3, 4, 5].map(ReplicaId)).await;
    let term = fixture.operator.get_status().await.unwrap().term;
    (fixture, delay_ms, term)
}

#[tokio::test(start_paused = true)]
async fn leader_keeps_leading_through_a_minute_of_overload() {
    let (mut fixture, delay_ms, term) = start_with_shared_delay().await;
    delay_ms.store(1_000, Relaxed);
    // The smallest batches keep the flood waiting throughout.
    let parameters =
        Parameters { max_batch_trades: 1, ..fixture.cluster.config.genesis.parameters.clone() };
    fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    let flood = submit_flood(fixture.members[0].clone(), 70);
    assert!(tokio::time::timeout(Duration::from_secs(65), flood).await.is_err());
    assert_eq!(fixture.wait_for_status(ReplicaId(1), |it| it.is_serving).await.term, term);
}

#[tokio::test(start_paused = true)]
async fn leader_keeps_leading_through_a_close_of_half_a_minute() {
    let (mut fixture, delay_ms, term) = start_with_shared_delay().await;
    revoke_standing_cap(&fixture).await;
    let (leader, batch_id) =
        (fixture.find_leader().await, fixture.purchase("short").await.batch_id());
    // Member 0 does not answer its call, so the next entries are those that close the funding.
    fixture.wait_for_status(leader, |it| it.pipeline.last_frozen == batch_id).await;
    sleep_ms(50).await;
    delay_ms.store(30_000, Relaxed);
    fixture.wait_for_status(leader, |it| it.pipeline.last_closed == batch_id).await;
    delay_ms.store(0, Relaxed);
    sleep_ms(25_000).await;
    assert!(fixture.get_status(leader).await.unwrap().pipeline.last_settled < batch_id);
    let status = fixture.wait_for_status(leader, |it| it.pipeline.last_settled > batch_id).await;
    assert_eq!(status.term, term);
}

/// The slow replica passes the `Settle` before its own close has ended, and so without the batch's totals.
#[tokio::test(start_paused = true)]
async fn replica_with_a_slow_close_acknowledges_until_a_limit_depends_on_that_close() {
    let mut fixture = Fixture::start().await;
    let agreement = Agreement { submitter: MemberId(0), limit: AgreementLimit::Value(2 * PRICE) };
    fixture.members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    let follower = fixture.find_follower().await;
    let delay_ms = install_settlement_delay(&mut fixture, &[follower]).await;
    let leader = fixture.find_leader().await;
    let parameters = Parameters {
        batch_interval_ms: 20_000,
        ..fixture.cluster.config.genesis.parameters.clone()
    };
    fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    let first_close_ms = (fixture.cluster.wall_clock)() + 1_000;
    fixture.operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
    // The first trade's batch, and no other, freezes and settles during one pause.
    let batch_id = fixture.purchase("first").await.batch_id();
    sleep_ms(100).await;
    delay_ms.store(10_000, Relaxed);
    fixture.wait_for_batch(leader, batch_id).await;
    delay_ms.store(0, Relaxed);
    fixture.purchase("within-limit").await;
    let batch_id = fixture.purchase("needs-freed-limit").await.batch_id();
    sleep_ms(50).await;
    let status = fixture.get_status(follower).await.unwrap();
    assert_eq!((status.accepted_trade_count, status.settled_trade_count), (2, 0));
    fixture.check_settled(follower, batch_id, 3).await;
}
