//! The funding switch, and matching at a scale that delays an answer.

use std::time::Duration;

use kairn_client::Client;
use kairn_protocol::*;
use kairn_replica::testing::derive_key;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn only_the_unmatched_trades_wait_however_many_there_are() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..2050).await;
    submit_trades(&buyer, 0..1).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 10, 2049).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_paid_after_a_stop_that_is_confirmed_just_after_the_freeze() {
    let parameters = Parameters { funding_timeout_ms: 900, ..create_parameters() };
    let mut fixture = Fixture::start(2, parameters).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..2001).await;
    submit_trades(&buyer, 0..1).await;
    // Funding stays open until the seller answers, which is after the stop.
    seller.set_funding_enabled(false).await.unwrap();
    wait_for_open_call(&buyer).await;
    sleep(Duration::from_millis(30)).await;
    buyer.set_funding_enabled(false).await.unwrap();
    seller.set_funding_enabled(true).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 0, 2001).await;
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_restore_a_stop_that_was_lifted() {
    for is_confirmed in [true, false] {
        let mut fixture = Fixture::start(3, create_parameters()).await;
        let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
        wait_for_batches(&buyer, 1).await;
        fixture.set_isolated(BUYER, !is_confirmed);
        let stop = tokio::time::timeout(BATCH_INTERVAL, buyer.set_funding_enabled(false));
        assert_eq!(stop.await.is_ok(), is_confirmed);
        let old_disk = fixture.disks[0].clone_image();
        fixture.set_isolated(BUYER, false);
        await_bounded(buyer.set_funding_enabled(true)).await.unwrap();
        fixture.cut_power(buyer);
        fixture.disks[0] = old_disk;
        let buyer = fixture.start_node(BUYER).await;
        wait_for_batches(&buyer, 8).await;
        submit_trades(&seller, 0..1).await;
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, 10, 0).await;
        assert!(buyer.is_funding_enabled());
    }
}

#[tokio::test(start_paused = true)]
async fn resumption_is_not_signed_again_above_a_later_stop() {
    let mut fixture = Fixture::start(4, create_parameters()).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    wait_for_batches(&buyer, 1).await;
    buyer.set_funding_enabled(false).await.unwrap();
    fixture.set_isolated(BUYER, true);
    for is_enabled in [true, false] {
        let setting = buyer.set_funding_enabled(is_enabled);
        assert!(tokio::time::timeout(Duration::from_millis(10), setting).await.is_err());
    }
    // This takes the sequence of the resumption. A new node epoch invalidates it likewise.
    let (cluster, key) = (&mut fixture.cluster, derive_key(&get_bic(BUYER)));
    let connector = cluster.create_connector("other", &key);
    let environment = cluster.create_environment(&fixture.disks[0]);
    let other_program = Client::new(&cluster.config, key, environment, connector);
    let sequence = other_program.get_identity().await.unwrap().next_sequence;
    other_program.execute_with_sequence(&create_withdrawal(1), sequence).await.unwrap();
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(100)));
    fixture.set_isolated(BUYER, false);
    let check_switch = async {
        loop {
            assert!(!buyer.is_funding_enabled(), "the resumption lifted the later stop");
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = check_switch => {}
        () = sleep(20 * BATCH_INTERVAL) => {}
    }
    await_bounded(buyer.set_funding_enabled(true)).await.unwrap();
    assert!(buyer.is_funding_enabled());
}
