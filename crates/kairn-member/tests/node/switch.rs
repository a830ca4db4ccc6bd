//! The funding switch, and matching at a scale that delays an answer.

use std::time::Duration;

use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn only_the_unmatched_trades_wait_however_many_there_are() {
    for rules_version in [3, RULES_4] {
        let mut fixture = Fixture::start_with_rules(1, create_parameters(), rules_version).await;
        let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
        wait_for_batches(&buyer, 1).await;
        submit_trades(&seller, 0..2050).await;
        submit_trades(&buyer, 0..1).await;
        wait_for_batches(&buyer, 4).await;
        assert_buyer_books(&buyer, 10, 2049).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_paid_after_a_stop_that_is_confirmed_just_after_the_freeze() {
    for rules_version in [3, RULES_4] {
        let parameters = Parameters { funding_timeout_ms: 900, ..create_parameters() };
        let mut fixture = Fixture::start_with_rules(2, parameters, rules_version).await;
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
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_restore_a_stop_that_was_lifted() {
    for rules_version in [3, RULES_4] {
        for is_confirmed in [true, false] {
            let mut fixture =
                Fixture::start_with_rules(3, create_parameters(), rules_version).await;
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
}
