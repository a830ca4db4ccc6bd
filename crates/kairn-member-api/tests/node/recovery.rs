//! Crashes, lost disks and sequence collisions.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use kairn_member::{MemberError, Observer};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::{fixture::*, proxy::delay_streams};

#[derive(Default)]
struct Recorder {
    group_sizes: Mutex<Vec<usize>>,
    answered_ids: Mutex<Vec<TradeId>>,
    called_batches: Mutex<Vec<BatchId>>,
}

impl Observer for Recorder {
    fn on_trade_answered(&self, _: TradeDate, trade_id: &TradeId, _: TradeAck) {
        self.answered_ids.lock().push(*trade_id);
    }

    fn on_command_recorded(&self, _: LogIndex, recorded: &RecordedCommand) {
        if let Ok(Command::SubmitRows(group)) = recorded.command.decode_command() {
            self.group_sizes.lock().push(group.iter_rows().count());
        }
    }

    fn on_funding_called(&self, _: LogIndex, call: &FundingCall) {
        self.called_batches.lock().push(call.batch_id);
    }
}

#[tokio::test(start_paused = true)]
async fn sends_at_once_when_idle_and_groups_the_trades_that_follow() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let recorder = Arc::new(Recorder::default());
    let node =
        fixture.try_start_node(BUYER, UNLIMITED_FUNDING, Some(recorder.clone())).await.unwrap();
    for index in 0..15 {
        node.submit_trades(create_trades(BUYER, index..index + 1)).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    sleep(BATCH_INTERVAL).await;
    let acks = submit_trades(&node, 14..5000).await;
    assert!(matches!(acks[..2], [TradeAck::Duplicate(_), TradeAck::Accepted(_)]));
    sleep(BATCH_INTERVAL).await;
    assert_eq!(recorder.answered_ids.lock().len(), 5001);
    let expected_sizes = [1, 5, 5, 4, 4096, 890];
    assert_eq!((acks.len(), &recorder.group_sizes.lock()[..]), (4986, &expected_sizes[..]));
}

#[tokio::test(start_paused = true)]
async fn resends_the_outbox_after_a_power_loss() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_isolated(BUYER, true);
    buyer.submit_trades(create_trades(BUYER, 0..100)).await.unwrap();
    assert!(buyer.execute_command(create_withdrawal(5), Some("first")).now_or_never().is_none());
    sleep(BATCH_INTERVAL).await;
    fixture.cut_power(buyer);
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(5), Some("first"))).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 1005, 0).await;
}

#[tokio::test(start_paused = true)]
async fn applies_each_request_once_whenever_the_power_fails() {
    const ROUND_COUNT: u64 = 25;
    for seed in 0..4 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::start(seed, create_parameters()).await;
        let (mut buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        for round in 0..ROUND_COUNT {
            let (key, indexes) = (round.to_string(), round * 10..round * 10 + 10);
            buyer.submit_trades(create_trades(BUYER, indexes.clone())).await.unwrap();
            buyer.execute_command(create_withdrawal(1), Some(&key)).now_or_never();
            let max_delay_ms = if rng.random() { 20 } else { 1500 };
            sleep(Duration::from_millis(rng.random_range(0..max_delay_ms))).await;
            fixture.cut_power(buyer);
            buyer = fixture.start_node(BUYER).await;
            submit_trades(&buyer, indexes).await;
            await_bounded(buyer.execute_command(create_withdrawal(1), Some(&key))).await.unwrap();
        }
        wait_for_batches(&buyer, 4).await;
        assert_buyer_books(&buyer, ROUND_COUNT * 101, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebuilds_books_and_sequence_from_the_key_alone() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    submit_trades(&buyer, 0..10).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 10..20).await[0] else { panic!() };
    buyer.execute_command(create_hold(trade), None).await.unwrap();
    wait_for_batches(&buyer, 8).await;
    fixture.cut_power(buyer);
    fixture.disks[0] = MemoryFileSystem::new(9);
    let buyer = fixture.start_node(BUYER).await;
    assert!(matches!(
        submit_trades(&buyer, 19..21).await[..],
        [TradeAck::Duplicate(_), TradeAck::Accepted(_)]
    ));
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 200, 1).await;
    assert!(buyer.read_books(move |books| books.get_instructions(trade).own.is_held).await);
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_repeat_a_withdrawal_from_outside_the_sequence_window() {
    let mut fixture = Fixture::start(4, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_isolated(BUYER, true);
    buyer.execute_command(create_withdrawal(7), Some("first")).now_or_never();
    sleep(BATCH_INTERVAL).await;
    let old_disk = fixture.disks[0].clone_image();
    fixture.set_isolated(BUYER, false);
    for _ in 0..limits::SEQUENCE_WINDOW + 10 {
        buyer.execute_command(Command::ReportReady, None).await.unwrap();
    }
    fixture.cut_power(buyer);
    fixture.disks[0] = old_disk;
    // The rejection of the old sequence arrives before the stream shows that it applied.
    delay_streams(&mut fixture, BUYER, BATCH_INTERVAL);
    let buyer = fixture.start_node(BUYER).await;
    await_bounded(buyer.execute_command(create_withdrawal(7), Some("first"))).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 7, 0).await;
}

#[tokio::test(start_paused = true)]
async fn signs_again_after_another_program_took_the_sequence() {
    let mut fixture = Fixture::start(5, create_parameters()).await;
    let buyer = fixture.try_start_node(BUYER, Default::default(), None).await.unwrap();
    fixture.connect(&get_bic(BUYER)).execute(&create_withdrawal(1)).await.unwrap();
    await_bounded(buyer.execute_command(create_withdrawal(2), None)).await.unwrap();
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, 3, 0).await;
}

#[tokio::test(start_paused = true)]
async fn restart_reads_little_and_keeps_idempotency_keys_after_a_long_history() {
    let mut fixture = Fixture::start(6, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    buyer.execute_command(create_withdrawal(1), Some("first")).await.unwrap();
    for index in 0..600 {
        submit_trades(&buyer, index..index + 1).await;
        sleep(Duration::from_millis(30)).await;
    }
    wait_for_batches(&buyer, 2).await;
    buyer.shut_down().await;
    let recorder = Arc::new(Recorder::default());
    let buyer =
        fixture.try_start_node(BUYER, UNLIMITED_FUNDING, Some(recorder.clone())).await.unwrap();
    buyer.execute_command(create_withdrawal(1), Some("first")).await.unwrap();
    let reuse = buyer.execute_command(create_withdrawal(2), Some("first")).await;
    assert!(matches!(reuse, Err(MemberError::IdempotencyKeyReused)));
    wait_for_batches(&buyer, 1).await;
    assert_buyer_books(&buyer, 6001, 0).await;
    let called_batches = recorder.called_batches.lock();
    assert!(called_batches[0] > BatchId(15) && called_batches.len() <= 4, "{called_batches:?}");
    assert!(recorder.answered_ids.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn corrupt_checkpoint_is_rebuilt_and_a_failed_sync_stops_the_node() {
    let mut fixture = Fixture::start(7, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    submit_trades(&buyer, 0..3).await;
    wait_for_batches(&buyer, 3).await;
    fixture.cut_power(buyer);
    fixture.disks[0].flip_bit("/member/checkpoint".as_ref(), 800).unwrap();
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    assert_buyer_books(&buyer, 30, 0).await;
    sleep(BATCH_INTERVAL / 2).await;
    fixture.disks[0].fail_next_sync();
    assert!(matches!(await_bounded(buyer.wait_for_failure()).await, MemberError::Storage(_)));
    assert!(buyer.execute_command(create_withdrawal(1), None).await.is_err());
    assert_buyer_books(&buyer, 30, 0).await;
}

#[tokio::test(start_paused = true)]
async fn refuses_a_bad_command_or_directory_and_loses_nothing() {
    let mut fixture = Fixture::start(8, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let increments = vec![AssetAmount { asset: INSTRUMENT, amount: 1 << 60 }; 100_000];
    let oversized = buyer.execute_command(Command::Authorise(increments), None).await;
    assert!(
        matches!(oversized, Err(MemberError::Rejected(Rejection::Invalid(_)))),
        "{oversized:?}"
    );
    let second_node = fixture.try_start_node(BUYER, UNLIMITED_FUNDING, None).await;
    assert!(matches!(second_node, Err(MemberError::Storage(_))));
    buyer.execute_command(create_withdrawal(1), None).await.unwrap();
    buyer.shut_down().await;
    fixture.disks.swap(0, 1);
    let seller = fixture.try_start_node(SELLER, UNLIMITED_FUNDING, None).await;
    assert!(matches!(seller, Err(MemberError::ForeignDataDirectory)));
}

#[tokio::test(start_paused = true)]
async fn steady_commands_do_not_starve_the_trades_from_before_an_outage() {
    let mut fixture = Fixture::start(8, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let delay = Duration::from_millis(10);
    fixture.cluster.network.set_default_delay(delay..=delay);
    fixture.set_isolated(BUYER, true);
    fixture.cluster.network.reset_connections(&get_bic(BUYER));
    let submission = buyer.submit_trades(create_trades(BUYER, 0..5)).await.unwrap();
    // Commands overlap, so one is always in flight, and they outrun the sequence window.
    let node = buyer.clone();
    let commands = tokio::spawn(async move {
        loop {
            node.execute_command(Command::ReportReady, None).now_or_never();
            sleep(2 * delay).await;
        }
    });
    sleep(Duration::from_secs(10)).await;
    fixture.set_isolated(BUYER, false);
    let acks = tokio::time::timeout(Duration::from_secs(15), submission.wait_for_acks()).await;
    let acks = acks.expect("the trades got no answer within 15 s").unwrap();
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Accepted(_))), "{acks:?}");
    commands.abort();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 50, 0).await;
}

#[tokio::test(start_paused = true)]
async fn group_of_another_program_is_not_a_rollback() {
    let mut fixture = Fixture::start(9, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let earlier_process = fixture.connect(&get_bic(BUYER));
    submit_directly(&earlier_process, &create_trades(BUYER, 0..2)).await;
    sleep(Duration::from_millis(500)).await;
    let acks = submit_trades(&buyer, 0..2).await;
    wait_for_batches(&buyer, 3).await;
    assert!(acks.iter().all(|ack| matches!(ack, TradeAck::Duplicate(_))), "{acks:?}");
    assert_buyer_books(&buyer, 20, 0).await;
}

#[tokio::test(start_paused = true)]
async fn retried_withdrawal_applies_once_after_a_lost_or_old_disk() {
    for is_disk_lost in [true, false] {
        let mut fixture = Fixture::start(9, create_parameters()).await;
        let buyer = fixture.start_node(BUYER).await;
        wait_for_batches(&buyer, 2).await;
        let old_disk = fixture.disks[0].clone_image();
        buyer.execute_command(create_withdrawal(7), Some("first")).await.unwrap();
        fixture.cut_power(buyer);
        fixture.disks[0] = if is_disk_lost { MemoryFileSystem::new(9) } else { old_disk };
        // The retry arrives before the stream shows the first attempt.
        delay_streams(&mut fixture, BUYER, BATCH_INTERVAL);
        // The second start reads the stream from a checkpoint after the withdrawal.
        for _ in 0..2 {
            let buyer = fixture.start_node(BUYER).await;
            let retry = buyer.execute_command(create_withdrawal(7), Some("first"));
            await_bounded(retry).await.unwrap();
            let reuse = buyer.execute_command(create_withdrawal(8), Some("first")).await;
            assert!(matches!(reuse, Err(MemberError::IdempotencyKeyReused)), "{reuse:?}");
            wait_for_batches(&buyer, 5).await;
            assert_buyer_books(&buyer, 7, 0).await;
            fixture.cut_power(buyer);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawal_in_flight_from_a_lost_disk_does_not_apply_beside_its_retry() {
    let mut fixture = Fixture::start(11, create_parameters()).await;
    let earlier_process = fixture.connect(&get_bic(BUYER));
    let withdrawal = create_withdrawal(7);
    let request_key = Some(RequestKey::new(b"first", &withdrawal));
    let sequence = earlier_process.get_identity().await.unwrap().next_sequence;
    let in_flight = sign_command(
        &earlier_process,
        sequence,
        &withdrawal,
        &CommandFields { request_key, ..Default::default() },
    );
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    let trades = buyer.submit_trades(create_trades(BUYER, 0..3)).await.unwrap();
    await_bounded(buyer.execute_command(withdrawal, Some("first"))).await.unwrap();
    await_bounded(trades.wait_for_acks()).await.unwrap();
    earlier_process.submit(in_flight).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 37, 0).await;
}

#[tokio::test(start_paused = true)]
async fn stop_without_a_network_applies_at_once_and_is_confirmed_only_once_recorded() {
    let mut fixture = Fixture::start(12, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_isolated(BUYER, true);
    let stop = tokio::time::timeout(BATCH_INTERVAL * 5, buyer.set_funding_enabled(false));
    assert!(stop.await.is_err() && !buyer.is_funding_enabled());
    fixture.cut_power(buyer);
    fixture.set_isolated(BUYER, false);
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 8).await;
    assert!(!buyer.read_books(|books| books.is_funding_enabled()).await);
}

#[tokio::test(start_paused = true)]
async fn stopped_funding_survives_a_lost_or_old_disk() {
    for is_disk_lost in [true, false] {
        let mut fixture = Fixture::start(10, create_parameters()).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        let old_disk = fixture.disks[0].clone_image();
        buyer.set_funding_enabled(false).await.unwrap();
        wait_for_batches(&buyer, 1).await;
        fixture.cut_power(buyer);
        fixture.disks[0] = if is_disk_lost { MemoryFileSystem::new(9) } else { old_disk };
        let buyer = fixture.start_node(BUYER).await;
        submit_trades(&seller, 0..1).await;
        wait_for_batches(&buyer, 3).await;
        assert!(!buyer.is_funding_enabled());
        assert_buyer_books(&buyer, 0, 1).await;
        buyer.set_funding_enabled(true).await.unwrap();
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, 10, 0).await;
    }
}
