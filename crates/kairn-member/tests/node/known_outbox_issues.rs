//! Each test shows a bug from the README's "Known issues", and must fail with that bug's id.

use kairn_protocol::*;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F241")]
async fn instruction_that_repeats_a_trade_number_notifies_the_counterparty_once() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let TradeAck::Accepted(trade) = submit_trades(&buyer, 0..1).await[0] else { panic!() };
    let item = (TradeReference::Number(trade), TradeInstruction::Hold);
    let command = Command::InstructTrades(vec![item; limits::MAX_COMMAND_ITEMS]);
    buyer.execute_command(command, None).await.unwrap();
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
    assert_eq!(notice_count, 1, "known issue F241: each copy has an event");
}
