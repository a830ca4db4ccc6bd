//! The timeline of a close, the schedule's slip, and who may read them.

use std::time::Duration;

use kairn_client::{Client, ClientError};
use kairn_protocol::*;
use tokio::time::Instant;

use crate::fixture::*;

const FUNDING_TIMEOUT_MS: u64 = 2_000;
const INTERVAL_MS: u64 = 10_000;

async fn set_parameters(fixture: &Fixture, batch_interval_ms: u64, funding_timeout_ms: u64) {
    let parameters = Parameters { batch_interval_ms, funding_timeout_ms, ..Parameters::default() };
    fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
}

/// Returns a network in which member 0's purchases need its answer.
async fn start_network() -> Fixture {
    let fixture = Fixture::start_network(RULES_VERSION, 3).await;
    set_parameters(&fixture, INTERVAL_MS, FUNDING_TIMEOUT_MS).await;
    fixture.members[0].execute(&Command::Revoke { asset: AssetId::CASH }).await.unwrap();
    sleep_ms(3_000).await;
    fixture
}

async fn freeze_purchase(fixture: &Fixture, trade_id: &str) -> BatchId {
    let batch_id = fixture.purchase(trade_id).await.batch_id();
    while fixture.operator.get_batch(batch_id).await.unwrap().is_none() {
        sleep_ms(5).await;
    }
    batch_id
}

async fn answer_call(fixture: &Fixture, member: MemberId, batch_id: BatchId) {
    let client = &fixture.members[member.to_index()];
    let call_digest =
        client.get_statement(batch_id, member).await.unwrap().unwrap().call.compute_digest(member);
    let answer =
        BatchAuthorisation { batch_id, call_digest, cash_cap: PRICE, delivery_caps: Vec::new() };
    client.execute(&Command::AuthoriseBatch(answer)).await.unwrap();
}

async fn get_timeline(client: &Client, batch_id: BatchId) -> CloseTimeline {
    CloseTimeline::select_best(&client.list_timelines(batch_id).await).unwrap().clone()
}

fn get_duration_ms(timeline: &CloseTimeline, step: CloseStep) -> u64 {
    timeline.steps.iter().find(|it| it.name == step.get_name()).unwrap().duration_us / 1000
}

#[tokio::test(start_paused = true)]
async fn steps_add_up_to_the_last_verification_and_name_the_last_members() {
    let mut fixture = start_network().await;
    let batch_id = freeze_purchase(&fixture, "late").await;
    answer_call(&fixture, MemberId(1), batch_id).await;
    sleep_ms(1_000).await;
    let members = get_timeline(&fixture.operator, batch_id).await.members.unwrap();
    assert_eq!(Vec::from_iter(members.iter_missing(AnswerWait::Waiting)), [MemberId(0)]);
    answer_call(&fixture, MemberId(0), batch_id).await;
    fixture.wait_for_batch(ReplicaId(1), batch_id).await;
    let mut verification_times = Vec::new();
    for _ in &fixture.members {
        sleep_ms(100).await;
        verification_times.push(Instant::now());
    }
    let certificate = fixture.operator.get_batch(batch_id).await.unwrap().unwrap().certificate;
    let expected_ms = (fixture.cluster.wall_clock)() - certificate.unwrap().result.close_time_ms;
    // The earliest time counts, so a report corrects one that was delayed on its way.
    sleep_ms(700).await;
    for (member, time) in fixture.members.iter().zip(verification_times) {
        member.report_verifications(&[(batch_id, Instant::now())]).await;
        member.report_verifications(&[(batch_id, time), (BatchId(999), time)]).await;
        member.report_verifications(&[(batch_id, Instant::now())]).await;
    }
    sleep_ms(1_000).await;

    let timelines = fixture.auditor.list_timelines(batch_id).await;
    assert_eq!(timelines.len(), 3);
    for timeline in &timelines {
        let sum_us: u64 = timeline.steps.iter().map(|step| step.duration_us).sum();
        assert_eq!(sum_us, timeline.total_us);
        assert!(
            (sum_us / 1000).abs_diff(expected_ms) <= expected_ms / 20,
            "{expected_ms} ms: {timeline:?}"
        );
        assert!(
            (1_000..1_100).contains(&get_duration_ms(timeline, CloseStep::Funding)),
            "{timeline:?}"
        );
        let members = timeline.members.as_ref().unwrap();
        let lasts = [members.answers, members.verifications]
            .map(|it| it.map(|it| (it.count, it.last_member)));
        assert_eq!(lasts, [Some((2, MemberId(0))), Some((3, MemberId(2)))]);
        assert_eq!(members.missing_answers, []);
    }
    let best = CloseTimeline::select_best(&timelines).unwrap();
    assert_eq!(best.replica, fixture.find_leader().await);
    assert_eq!(
        Vec::from_iter(best.steps.iter().map(|it| &*it.name)),
        CloseStep::ALL.map(|it| it.1)
    );
}

#[tokio::test(start_paused = true)]
async fn silent_member_is_named_only_to_the_operator_and_auditors() {
    let mut fixture = start_network().await;
    let batch_id = freeze_purchase(&fixture, "unanswered").await;
    answer_call(&fixture, MemberId(1), batch_id).await;
    let leader = fixture.find_leader().await;
    fixture.wait_for_batch(leader, batch_id.next()).await;
    for client in [&fixture.operator, &fixture.auditor] {
        // The next batch carries the rolled trade, and does not wait for the absent member again.
        for (batch_id, wait) in
            [(batch_id, AnswerWait::TimedOut), (batch_id.next(), AnswerWait::NotAwaited)]
        {
            let members = get_timeline(client, batch_id).await.members.unwrap();
            assert_eq!(Vec::from_iter(members.iter_missing(wait)), [MemberId(0)]);
        }
        assert_eq!(client.list_usage(0, u64::MAX).await.unwrap().len(), 1);
        let report =
            client.query(&Query::ReportVerifications { ages_us: vec![(batch_id, 0)] }).await;
        assert!(matches!(report, Err(ClientError::PermissionDenied(_))), "{report:?}");
    }
    let issuer = create_client(&mut fixture.cluster, "central-bank");
    for client in [&fixture.members[0], &fixture.members[1], &issuer] {
        let timeline = get_timeline(client, batch_id).await;
        assert!(get_duration_ms(&timeline, CloseStep::Funding) >= FUNDING_TIMEOUT_MS);
        assert_eq!(timeline.members, None);
        let usage = client.list_usage(0, u64::MAX).await;
        assert!(matches!(usage, Err(ClientError::PermissionDenied(_))), "{usage:?}");
    }
    let ages_us = vec![(batch_id, u64::MAX); limits::MAX_REPORTED_BATCHES + 1];
    let report = fixture.members[0].query(&Query::ReportVerifications { ages_us }).await;
    assert!(matches!(report, Err(ClientError::InvalidRequest(_))), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn timeline_survives_its_leader_and_a_replay_has_no_times() {
    let mut fixture = start_network().await;
    let (batch_id, leader) =
        (freeze_purchase(&fixture, "unanswered").await, fixture.find_leader().await);
    fixture.wait_for_batch(leader, batch_id).await;
    fixture.cluster.kill_replica(leader);
    fixture.cluster.start_replica(leader);
    fixture.wait_for_batch(leader, batch_id).await;
    let operator = create_client(&mut fixture.cluster, "operator");
    let replayed = get_timeline(&operator.with_replica(leader), batch_id).await;
    let kept = get_timeline(&operator, batch_id).await;
    assert_eq!((replayed.steps.len(), replayed.total_us), (0, 0));
    assert!(kept.has_step(CloseStep::Statements) && !kept.has_step(CloseStep::Certificate));
    let [replayed, kept] = [replayed, kept].map(|it| it.members.unwrap().missing_answers);
    assert!(replayed == kept && kept[0].wait == AnswerWait::TimedOut, "{replayed:?}, {kept:?}");
}

#[tokio::test(start_paused = true)]
async fn closes_that_take_longer_than_the_interval_are_reported_as_a_slip() {
    let fixture = Fixture::start_network(RULES_VERSION, 3).await;
    set_parameters(&fixture, 200, 100).await;
    sleep_ms(3_000).await;
    let leader = fixture.find_leader().await;
    let operator = fixture.operator.with_replica(leader);
    assert_eq!(operator.get_schedule_slip().await.unwrap(), ScheduleSlip::default());
    let before = operator.get_status().await.unwrap().pipeline;
    fixture
        .cluster
        .network
        .set_default_delay(Duration::from_millis(60)..=Duration::from_millis(60));
    sleep_ms(20_000).await;
    fixture.cluster.network.set_default_delay(Duration::from_millis(1)..=Duration::from_millis(2));
    sleep_ms(3_000).await;
    let after = operator.get_status().await.unwrap().pipeline;
    let scheduled_count = (after.next_close_ms.unwrap() - before.next_close_ms.unwrap()) / 200;
    let skipped_close_count = scheduled_count - (after.last_frozen.0 - before.last_frozen.0);
    let expected = ScheduleSlip { skipped_close_count, slip_ms: 200 * skipped_close_count };
    assert_eq!(operator.get_schedule_slip().await.unwrap(), expected);
    assert_eq!(fixture.list_problem_codes(leader).await, ["schedule_slipped"]);
    sleep_ms(60_000).await;
    assert_eq!(fixture.list_problem_codes(leader).await, [""; 0]);
}
