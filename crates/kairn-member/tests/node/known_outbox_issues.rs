//! Each test shows a bug from the README's "Known issues", and must fail with that bug's id.

use std::time::Duration;

use kairn_member::Books;
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F129")]
async fn standing_cap_settles_no_trade_without_an_own_record_before_rules_4() {
    let mut fixture = Fixture::start_with_rules(1, create_parameters(), 3).await;
    for (member, asset) in [(BUYER, AssetId::CASH), (SELLER, INSTRUMENT)] {
        let cap = Command::Authorise(vec![AssetAmount { asset, amount: 10 }]);
        fixture.connect(&get_bic(member)).execute(&cap).await.unwrap();
    }
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(50)));
    submit_trades(&seller, 0..1).await;
    wait_for_batches(&buyer, 3).await;
    let pending_count = buyer.read_books(Books::count_pending).await;
    assert_eq!(pending_count, 1, "known issue F129: the trade settled");
}
