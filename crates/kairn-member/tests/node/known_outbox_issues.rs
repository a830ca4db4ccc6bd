//! Each test shows a bug from the README's "Known issues", and must fail with that bug's id.

use std::time::Duration;

use kairn_member::{Books, MemberNode};
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

async fn start_with_one_trade_per_batch() -> (Fixture, MemberNode) {
    let parameters = Parameters { max_batch_trades: 1, ..create_parameters() };
    let mut fixture = Fixture::start(1, parameters).await;
    let buyer = fixture.start_node(BUYER).await;
    wait_for_batches(&buyer, 1).await;
    (fixture, buyer)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F128")]
async fn groups_that_are_in_flight_at_the_close_of_a_full_batch_keep_their_order() {
    // With one of these, the first group arrives before the close, and the second after it.
    for close_delay_ms in (0..400).step_by(50) {
        let (mut fixture, buyer) = start_with_one_trade_per_batch().await;
        let operator = fixture.connect("operator");
        submit_trades(&buyer, 0..1).await;
        let first_close_ms = (fixture.cluster.wall_clock)() + close_delay_ms;
        operator.execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
        fixture.set_link_delays(BUYER, Some(Duration::from_millis(80)));
        let first = buyer.submit_trades(create_trades(BUYER, 1..2)).await.unwrap();
        sleep(Duration::from_millis(120)).await;
        let second_acks = submit_trades(&buyer, 2..3).await;
        let first_acks = await_bounded(first.wait_for_acks()).await.unwrap();
        let ([TradeAck::Accepted(first)], [TradeAck::Accepted(second)]) =
            (&first_acks[..], &second_acks[..])
        else {
            panic!()
        };
        assert!(first < second, "known issue F128: the later trade has the lower number");
    }
}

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
