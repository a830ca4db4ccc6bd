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
        let hold = Command::Hold { trade: number };
        if fixture.members[0].execute(&hold).await.is_err() {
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
