//! Full disks and flooding members.

use std::time::Duration;

use futures::future::join_all;
use kairn_protocol::*;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn nearly_full_disks_refuse_new_trades_and_still_settle() {
    let mut fixture = Fixture::start().await;
    let hold_all = Command::SetSchedule { first_close_ms: (fixture.cluster.wall_clock)() + 4_000 };
    fixture.operator.execute(&hold_all).await.unwrap();
    let batch_id = fixture.purchase("before").await.batch_id();
    // Three of five disks have less than `min_free_disk_bytes` left.
    (1..=3).for_each(|id| fixture.cluster.get_machine(ReplicaId(id)).disk.set_capacity(1 << 20));
    sleep_ms(2_000).await;
    let error = fixture.members[0]
        .with_timeout(Duration::from_secs(5))
        .execute(&build_purchases(&["during"]))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("disk is nearly full"), "{error}");
    fixture.check_settled(ReplicaId(1), batch_id, 1).await;

    (1..=3).for_each(|id| fixture.cluster.get_machine(ReplicaId(id)).disk.set_capacity(1 << 40));
    fixture.purchase("after").await;
}

#[tokio::test(start_paused = true)]
async fn flood_of_duplicates_is_throttled_and_other_members_are_served() {
    let fixture = Fixture::start().await;
    let trade_ids: Vec<_> = (0..4_000).map(|index| format!("T{index}")).collect();
    let command = build_purchases(&trade_ids);
    let flooder = fixture.members[0].with_timeout(Duration::from_secs(600));
    flooder.execute(&command).await.unwrap();
    let start = tokio::time::Instant::now();
    let flood = async {
        for _ in 0..10 {
            join_all((0..10).map(|_| flooder.execute(&command)))
                .await
                .into_iter()
                .for_each(|result| drop(result.unwrap()));
        }
        start.elapsed()
    };
    let other = async {
        sleep_ms(1_000).await;
        fixture.members[2].execute(&Command::ReportReady).await.unwrap();
        start.elapsed()
    };
    // These are durations of virtual time, so they do not depend on the machine.
    let (flood_time, other_time) = tokio::join!(flood, other);
    assert!(flood_time > Duration::from_secs(10), "{flood_time:?}");
    assert!(other_time < Duration::from_millis(1_100), "{other_time:?}");
}

#[tokio::test(start_paused = true)]
async fn history_reads_are_limited_only_while_trades_arrive() {
    let mut fixture = Fixture::start().await;
    let replica = fixture.find_follower().await;
    let trade_ids: Vec<_> = (0..4_000).map(|index| format!("{index:040}")).collect();
    fixture.members[0].execute(&build_purchases(&trade_ids)).await.unwrap();
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.check_settled(replica, batch_id, 4_001).await;
    let auditor = fixture.auditor.with_replica(replica);
    let measure_bytes_per_second = async || {
        let (start, mut byte_count) = (tokio::time::Instant::now(), 0);
        while start.elapsed() < Duration::from_secs(2) {
            let streams = auditor.read_history(batch_id).await.unwrap().unwrap();
            byte_count += streams.values().map(Vec::len).sum::<usize>();
        }
        byte_count / 2
    };
    let trade = async {
        for index in 0..20 {
            fixture.purchase(&format!("T{index}")).await;
            sleep_ms(100).await;
        }
    };
    // These are rates in virtual time, so they do not depend on the machine.
    let (busy_rate, ()) = tokio::join!(measure_bytes_per_second(), trade);
    assert!((4 << 20..17 << 20).contains(&busy_rate), "{busy_rate}");
    measure_bytes_per_second().await;
    assert!(measure_bytes_per_second().await > 17 << 20);
}

#[tokio::test(start_paused = true)]
async fn subscription_outlasts_a_wait_for_the_read_budget() {
    let mut fixture = Fixture::start().await;
    let replica = fixture.find_follower().await;
    let batch_id = fixture.purchase("first").await.batch_id();
    // After a snapshot and a restart, the first batches are only on the disk.
    fixture.wait_for_batch(replica, BatchId(batch_id.0 + 4)).await;
    fixture.cluster.kill_replica(replica);
    // With one core the budget is 8 KiB a second, so each read delays the next by 8 s.
    fixture.cluster.get_machine(replica).config.tuning.history_bytes_per_second_per_core = 16 << 10;
    fixture.cluster.start_replica(replica);
    fixture.wait_for_batch(replica, batch_id).await;

    // A stream that is bound to one replica fails after 2.5 s without a heartbeat.
    let member = fixture.members[0].with_replica(replica);
    let subscribe = || member.subscribe(MemberId(0).into(), 0);
    let expected = subscribe().next_page().await.unwrap();
    let start = tokio::time::Instant::now();
    let page = subscribe().next_page().await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(5), "the read did not wait for the budget");
    assert_eq!((page.through_index, page.frames), (expected.through_index, expected.frames));
}

#[tokio::test(start_paused = true)]
async fn new_trades_are_refused_while_the_majority_needs_a_nearly_full_disk() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.get_machine(ReplicaId(3)).disk.set_capacity(1 << 20);
    fixture.cluster.kill_replica(ReplicaId(5));
    sleep_ms(5_000).await;
    fixture.purchase("before").await;

    fixture.cluster.kill_replica(ReplicaId(4));
    sleep_ms(5_000).await;
    let member = fixture.members[0].with_timeout(Duration::from_secs(10));
    let result = member.execute(&build_purchases(&["during"])).await;
    assert!(result.is_err(), "{result:?}");

    fixture.cluster.start_replica(ReplicaId(4));
    fixture.purchase("after").await;
}
