//! Wrong clocks on a minority of the replicas, and the age of the genesis.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::SeqCst},
};

use kairn_protocol::*;

use crate::fixture::*;

const YEAR_MS: i64 = 365 * 86_400_000;

/// Starts a network, and returns the offset of each replica's clock, indexed by its id.
async fn start_with_clock_offsets() -> (Fixture, Arc<[AtomicI64; 6]>) {
    let mut fixture = Fixture::start().await;
    let offsets_ms = Arc::<[AtomicI64; 6]>::default();
    for id in (1..=5).map(ReplicaId) {
        let (offsets_ms, wall_clock) = (offsets_ms.clone(), fixture.cluster.wall_clock.clone());
        fixture.cluster.kill_replica(id);
        fixture.cluster.get_machine(id).wall_clock = Arc::new(move || {
            wall_clock().saturating_add_signed(offsets_ms[id.to_index()].load(SeqCst))
        });
    }
    fixture.cluster.start_all();
    fixture.purchase("first").await;
    sleep_ms(2_000).await;
    (fixture, offsets_ms)
}

/// Checks that `batch_count` batches close on schedule, at the correct time, and trading continues.
async fn check_schedule(fixture: &mut Fixture, replica: ReplicaId, batch_count: u64) {
    let start_ms = (fixture.cluster.wall_clock)();
    let last_frozen = fixture.get_status(replica).await.unwrap().pipeline.last_frozen;
    for number in 1..=batch_count {
        let batch_id = BatchId(last_frozen.0 + number);
        fixture.wait_for_batch(replica, batch_id).await;
        let batch = fixture.operator.with_replica(replica).get_batch(batch_id).await.unwrap();
        let close_time_ms = batch.unwrap().certificate.unwrap().result.close_time_ms;
        for time_ms in [close_time_ms, (fixture.cluster.wall_clock)()] {
            let error_ms = time_ms.abs_diff(start_ms + number * 1_000);
            assert!(error_ms <= 1_100, "batch {batch_id} is {error_ms} ms from its schedule");
        }
    }
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.check_settled(replica, batch_id, 2).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_of_the_leader_and_a_follower_do_not_move_the_schedule() {
    // At one hour per batch, 150 batches would move the retention floor beyond today.
    for (offset_ms, batch_count) in [(YEAR_MS, 150), (-YEAR_MS, 5), (600_000, 5)] {
        let (mut fixture, offsets_ms) = start_with_clock_offsets().await;
        let (leader, follower) = (fixture.find_leader().await, fixture.find_follower().await);
        for id in [leader, follower] {
            offsets_ms[id.to_index()].store(offset_ms, SeqCst);
        }
        check_schedule(&mut fixture, leader, batch_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_clocks_on_two_of_three_running_replicas_do_not_move_the_schedule() {
    for offset_ms in [YEAR_MS, -YEAR_MS] {
        let (mut fixture, offsets_ms) = start_with_clock_offsets().await;
        let leader = fixture.find_leader().await;
        let followers: Vec<_> = (1..=5).map(ReplicaId).filter(|id| *id != leader).collect();
        followers[..2].iter().for_each(|id| fixture.cluster.kill_replica(*id));
        for id in [leader, followers[2]] {
            offsets_ms[id.to_index()].store(offset_ms, SeqCst);
        }
        check_schedule(&mut fixture, leader, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn empty_machines_start_a_network_only_within_seven_days_of_its_genesis() {
    for (age_days, expected) in [(6, true), (8, false)] {
        let (mut fixture, offsets_ms) = start_with_clock_offsets().await;
        for id in (1..=5).map(ReplicaId) {
            fixture.cluster.replace_disk(id, None);
            offsets_ms[id.to_index()].store(age_days * DAY_MS as i64, SeqCst);
        }
        fixture.cluster.start_all();
        sleep_ms(10_000).await;
        let status = fixture.get_status(ReplicaId(1)).await.unwrap();
        assert_eq!(status.is_serving, expected, "age_days is {age_days}");
    }
}

/// Submits a new trade that is dated `day_offset` days after the start of the network.
async fn submit_on_date(fixture: &Fixture, day_offset: u16) -> TradeAck {
    let command = build_rows(TradeDate(get_trade_date().0 + day_offset), PURCHASE, &["dated"]);
    get_row_result(fixture.members[0].execute(&command).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn accepted_dates_follow_the_clocks_while_no_batch_freezes() {
    let first_close_ms = get_trade_date().to_time_ms() + 9 * DAY_MS;
    let postponement = Command::SetSchedule { first_close_ms };
    for command in [Command::SetPaused { is_paused: true }, postponement] {
        let (fixture, offsets_ms) = start_with_clock_offsets().await;
        fixture.operator.execute(&command).await.unwrap();
        let rejection = TradeAck::Rejected(TradeRejection::DateOutsideWindow);
        assert_eq!(submit_on_date(&fixture, 2).await, rejection);

        offsets_ms.iter().for_each(|offset_ms| offset_ms.store(3 * DAY_MS as i64, SeqCst));
        sleep_ms(5_000).await;
        let TradeAck::Accepted(trade) = submit_on_date(&fixture, 3).await else {
            panic!("today's trade is not accepted")
        };
        fixture.members[1]
            .execute(&build_instruction(trade, TradeInstruction::Hold))
            .await
            .unwrap();
        assert_eq!(submit_on_date(&fixture, 5).await, rejection);

        offsets_ms.iter().for_each(|offset_ms| offset_ms.store(0, SeqCst));
        sleep_ms(5_000).await;
        assert_eq!(submit_on_date(&fixture, 2).await, rejection);
    }
}
