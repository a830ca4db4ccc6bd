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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue F241")]
async fn instruction_that_repeats_a_trade_number_notifies_the_counterparty_once() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let buyer = fixture.start_node(BUYER).await;
    let TradeAck::Accepted(trade) = submit_trades(&buyer, 0..1).await[0] else { panic!() };
    let trades = vec![trade; limits::MAX_COMMAND_ITEMS];
    let command = Command::Instruct { instruction: Instruction::Hold, trades };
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
