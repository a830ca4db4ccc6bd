//! When funding closes, if the leader is cut off or stalls.

use std::time::Duration;

use kairn_protocol::*;
use kairn_replica::{backup::allow_lost_majority, testing::get_replica_host};

use crate::fixture::*;

const FUNDING_TIMEOUT_MS: u64 = 2_000;

/// Returns a frozen batch with one funded purchase, which stays open because member 2 does not answer.
async fn freeze_open_batch(replica_count: u64) -> (Fixture, ReplicaId, TradeNumber) {
    let fixture = Fixture::start_network(RULES_VERSION, replica_count).await;
    let parameters = Parameters {
        batch_interval_ms: 10_000,
        funding_timeout_ms: FUNDING_TIMEOUT_MS,
        ..Parameters::default()
    };
    fixture.operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    fixture.members[2].execute(&Command::Revoke { asset: AssetId::CASH }).await.unwrap();
    let agreement = Agreement { submitter: MemberId(2), limit: AgreementLimit::Unlimited };
    fixture.members[1].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    sleep_ms(3_000).await;
    fixture.members[2].execute(&build_purchases(&["unfunded"])).await.unwrap();
    let (number, leader) = (fixture.purchase("funded").await, fixture.find_leader().await);
    while fixture.get_status(leader).await.unwrap().pipeline.last_frozen < number.batch_id() {
        sleep_ms(1).await;
    }
    (fixture, leader, number)
}

#[tokio::test(start_paused = true)]
async fn trade_whose_hold_was_confirmed_does_not_settle_after_a_lost_majority() {
    let mut confirmed_count = 0;
    for delay_ms in (FUNDING_TIMEOUT_MS - 40..FUNDING_TIMEOUT_MS + 60).step_by(4) {
        let (mut fixture, leader, number) = freeze_open_batch(3).await;
        sleep_ms(delay_ms).await;
        fixture.cluster.network.set_host_isolated(&get_replica_host(leader), true);
        let hold = build_instruction(number, TradeInstruction::Hold);
        let applied = Receipt::InstructionOutcomes(vec![InstructionOutcome::Applied(number)]);
        if fixture.members[0].execute(&hold).await.ok() != Some(applied) {
            continue;
        }
        confirmed_count += 1;
        for id in (1..=3).map(ReplicaId) {
            fixture.cluster.kill_replica(id);
            if id != leader {
                fixture.cluster.replace_disk(id, None);
            }
            let machine = fixture.cluster.get_machine(id);
            let (disk, config) = (machine.disk.clone(), machine.config.clone());
            allow_lost_majority(&fixture.cluster.create_environment(&disk), &config).unwrap();
        }
        fixture.cluster.network.heal();
        fixture.cluster.start_all();
        fixture.wait_for_status(leader, |status| status.is_serving).await;
        sleep_ms(1_000).await;
        let status = fixture.get_status(leader).await.unwrap();
        assert_eq!(status.settled_trade_count, 0, "delay_ms is {delay_ms}");
    }
    assert!((1..25).contains(&confirmed_count), "{confirmed_count} holds were confirmed");
}

#[tokio::test(start_paused = true)]
async fn stall_of_the_leader_does_not_use_up_the_funding_timeout() {
    let (mut fixture, leader, number) = freeze_open_batch(1).await;
    sleep_ms(200).await;
    tokio::time::advance(Duration::from_secs(3)).await;
    sleep_ms(1_000).await;
    assert!(fixture.get_status(leader).await.unwrap().pipeline.last_closed < number.batch_id());
    fixture.wait_for_batch(leader, number.batch_id()).await;
}

#[tokio::test(start_paused = true)]
async fn batch_settles_while_all_links_flap_and_a_member_does_not_answer() {
    let (fixture, _, number) = freeze_open_batch(5).await;
    let ids = (1..=5).map(ReplicaId);
    for _ in 0..3 {
        for id in ids.clone() {
            fixture.cluster.network.set_host_isolated(&get_replica_host(id), true);
        }
        sleep_ms(1_200).await;
        fixture.cluster.network.heal();
        sleep_ms(4_800).await;
    }
    let status = fixture.get_status(ReplicaId(1)).await.unwrap();
    assert!(status.pipeline.last_settled >= number.batch_id(), "{status:?}");
}

async fn answer_calls(client: kairn_client::Client, member: MemberId) {
    let mut events = client.subscribe(member.into(), 0);
    while let Ok(page) = events.next_page().await {
        for event in decode_events(&page.frames) {
            if let Event::FundingCalled(call) = event.unwrap().1 {
                let authorisation = BatchAuthorisation {
                    batch_id: call.batch_id,
                    call_digest: call.compute_digest(member),
                    cash_cap: PRICE,
                    delivery_caps: Vec::new(),
                };
                // The calls of earlier batches are no longer open.
                client.execute(&Command::AuthoriseBatch(authorisation)).await.ok();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_reports_ready_and_never_answers_delays_few_batches() {
    let (mut fixture, leader, number) = freeze_open_batch(3).await;
    for member in [MemberId(0), MemberId(1)] {
        tokio::spawn(answer_calls(fixture.members[member.to_index()].clone(), member));
    }
    let mut waits_ms = Vec::new();
    for batch_id in (number.batch_id().0..).map(BatchId).take(4) {
        fixture.wait_for_status(leader, |it| it.pipeline.last_frozen >= batch_id).await;
        let start = tokio::time::Instant::now();
        fixture.wait_for_batch(leader, batch_id).await;
        waits_ms.push(start.elapsed().as_millis() as u64);
        fixture.members[2].execute(&Command::ReportReady).await.unwrap();
        fixture.purchase(&format!("funded-{batch_id}")).await;
    }
    let are_short = waits_ms.iter().map(|wait_ms| *wait_ms < FUNDING_TIMEOUT_MS / 2);
    assert_eq!(Vec::from_iter(are_short), [false, false, true, true], "{waits_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn settle_follows_the_close_by_one_commit_while_syncs_are_slow() {
    const SYNC_DELAY_MS: u64 = 1_000;
    let (mut fixture, leader, number) = freeze_open_batch(1).await;
    let faults = kairn_replica::Faults { sync_delay_ms: SYNC_DELAY_MS, ..Default::default() };
    fixture.cluster.set_faults(leader, &faults);
    fixture.cluster.kill_replica(leader);
    fixture.cluster.start_replica(leader);
    for batch_id in (number.batch_id().0..).map(BatchId).take(3) {
        fixture.wait_for_status(leader, |it| it.pipeline.last_closed >= batch_id).await;
        let start = tokio::time::Instant::now();
        fixture.wait_for_status(leader, |it| it.pipeline.last_settled >= batch_id).await;
        let elapsed_ms = start.elapsed().as_millis() as u64;
        assert!(elapsed_ms < 5 * SYNC_DELAY_MS / 2, "batch {batch_id} took {elapsed_ms} ms");
    }
}
