//! Each test shows a bug from docs/known-issues.md, and must fail with that bug's id.

use kairn_protocol::*;

use crate::fixture::*;

const TRADE_COUNT: u64 = 4096;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F241")]
async fn holds_and_releases_in_turn_do_not_flood_the_counterparty() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let TradeAck::Accepted(first) = submit_trades(&buyer, 0..TRADE_COUNT).await[0] else {
        panic!()
    };
    let release = TradeInstruction::Release { accepted_terms: None };
    for instruction in [TradeInstruction::Hold, release].repeat(4) {
        let numbers = (first.0..first.0 + TRADE_COUNT).map(TradeNumber);
        let items = numbers.map(|number| (TradeReference::Number(number), instruction));
        buyer.execute_command(Command::InstructTrades(items.collect()), None).await.unwrap();
    }
    let seller = fixture.connect(&get_bic(SELLER));
    let end_index = seller.get_identity().await.unwrap().log_index;
    let (mut stream, mut notice_count) = (seller.subscribe(SELLER.into(), 0), 0);
    loop {
        let page = await_bounded(stream.next_page()).await.unwrap();
        let events = decode_events(&page.frames).map(Result::unwrap);
        notice_count +=
            events.filter(|(_, it)| matches!(it, Event::CounterpartyInstruction { .. })).count();
        if page.through_index >= end_index {
            break;
        }
    }
    assert!(notice_count > 0);
    assert!(notice_count as u64 <= 4 * TRADE_COUNT, "known issue F241: each change has an event");
}
