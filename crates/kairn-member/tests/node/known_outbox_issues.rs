//! Each test shows a bug from the README's "Known issues", and must fail with that bug's id.

use std::time::Duration;

use kairn_member::Books;
use kairn_protocol::*;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F129")]
async fn trades_without_an_own_record_or_a_net_debit_do_not_settle_before_rules_4() {
    let mut fixture = Fixture::start_with_rules(1, create_parameters(), 3).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(50)));
    let mut trades = create_trades(SELLER, 0..2);
    trades[1].terms.side = Side::Buy;
    seller.submit_trades(trades).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    let pending_count = buyer.read_books(Books::count_pending).await;
    assert_eq!(pending_count, 2, "known issue F129: the trades settled");
}
