//! No trade settles on terms that the member disputes or has not matched.

use kairn_member::{BooksError, MemberError, NodeOptions};
use kairn_protocol::*;

use crate::{fixture::*, proxy::falsify_streams};

#[tokio::test(start_paused = true)]
async fn conflicting_submission_holds_the_trade_of_the_counterparty() {
    for (holds_conflicts, spent_cash, pending_count) in [(true, 0, 1), (false, 1, 0)] {
        let mut fixture = Fixture::start(1, create_parameters()).await;
        let buyer = fixture.start_node(BUYER).await;
        let (options, disk) =
            (NodeOptions { holds_conflicts, ..NodeOptions::default() }, fixture.disks[1].clone());
        let seller =
            fixture.try_start_on(SELLER, ("seller", &disk), options, UNLIMITED_FUNDING, None);
        let seller = seller.await.unwrap();
        wait_for_batches(&buyer, 1).await;
        let mut mistyped = create_trades(BUYER, 0..1);
        (mistyped[0].terms.quantity, mistyped[0].terms.amount) = (1_000_000, 1);
        let acks = buyer.submit_trades(mistyped).await.unwrap().wait_for_acks().await.unwrap();
        let TradeAck::Accepted(trade) = acks[0] else { panic!() };
        let ack = submit_trades(&seller, 0..1).await[0];
        assert_eq!(ack, TradeAck::Rejected(TradeRejection::ConflictingTerms));
        wait_for_batches(&buyer, 3).await;
        assert_buyer_books(&buyer, spent_cash, pending_count).await;
        let instructions = seller.read_books(move |books| books.get_instructions(trade)).await;
        assert_eq!(instructions.own.is_held, holds_conflicts);
        assert_eq!(seller.read_books(move |it| it.is_conflict_held(trade)).await, holds_conflicts);
    }
}

fn create_agreement(limit: AgreementLimit) -> Command {
    Command::SetAgreements(vec![Agreement { submitter: SELLER, limit }])
}

#[tokio::test(start_paused = true)]
async fn unmatched_trade_waits_and_its_submitter_cancels_it_alone() {
    let mut fixture = Fixture::start(2, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    buyer.execute_command(create_agreement(AgreementLimit::MatchedValue(30)), None).await.unwrap();
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..3).await[0] else { panic!() };
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 0, 3).await;
    seller
        .execute_command(create_instruction(trade, TradeInstruction::Cancel), None)
        .await
        .unwrap();
    // The match of the first trade comes too late to undo its cancellation.
    submit_trades(&buyer, 0..2).await;
    fixture.cut_power(buyer);
    let buyer = fixture.start_node(BUYER).await;
    for node in [&seller, &buyer] {
        wait_for_batches(node, 3).await;
        let pending: Vec<_> =
            node.read_books(|books| books.iter_pending(TradeNumber(0)).collect()).await;
        assert!(matches!(pending[..], [pending] if pending.is_unmatched), "{pending:?}");
    }
    assert_buyer_books(&buyer, 10, 1).await;
}

#[tokio::test(start_paused = true)]
async fn books_refuse_the_settlement_of_a_trade_that_they_know_as_unmatched() {
    let mut fixture = Fixture::start(3, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 3, |event| match &event {
        Event::CommandRecorded(it)
            if it.command.decode_command() == Ok(create_agreement(AgreementLimit::Unlimited)) =>
        {
            None
        }
        _ => Some(event),
    });
    let buyer = fixture.start_node(BUYER).await;
    for limit in [AgreementLimit::MatchedUnlimited, AgreementLimit::Unlimited] {
        buyer.execute_command(create_agreement(limit), None).await.unwrap();
    }
    wait_for_batches(&buyer, 1).await;
    submit_trades(&seller, 0..1).await;
    let error = await_bounded(buyer.wait_for_failure()).await;
    assert!(
        matches!(error, MemberError::Unverifiable(BooksError::UnmatchedTradeSettled(_))),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn own_record_that_precedes_the_requirement_of_a_match_is_submitted_again() {
    let mut fixture = Fixture::start(4, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..1).await[0] else { panic!() };
    let buyer = fixture.try_start_node(BUYER, OWN_RECORD_POLICY, None).await.unwrap();
    submit_trades(&buyer, 0..1).await;
    buyer.execute_command(Command::RequireMatch { trades: vec![trade] }, None).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn own_record_is_required_without_an_automatic_answer() {
    let policy = kairn_member::FundingPolicy { batch_cash_limit: None, ..OWN_RECORD_POLICY };
    let mut fixture = Fixture::start(5, create_parameters()).await;
    let seller = fixture.start_node(SELLER).await;
    submit_trades(&seller, 0..1).await;
    let buyer = fixture.try_start_node(BUYER, policy.clone(), None).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    let cap = Command::Authorise(vec![AssetAmount { asset: AssetId::CASH, amount: 10 }]);
    buyer.execute_command(cap, None).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 0, 1).await;
    submit_trades(&buyer, 0..1).await;
    wait_for_batches(&buyer, 4).await;
    assert_buyer_books(&buyer, 10, 0).await;
}

#[tokio::test(start_paused = true)]
async fn trades_without_an_own_record_or_a_net_debit_do_not_settle() {
    let mut fixture = Fixture::start(1, create_parameters()).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_link_delays(BUYER, Some(std::time::Duration::from_millis(50)));
    let mut trades = create_trades(SELLER, 0..2);
    trades[1].terms.side = Side::Buy;
    seller.submit_trades(trades).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 0, 2).await;
}
