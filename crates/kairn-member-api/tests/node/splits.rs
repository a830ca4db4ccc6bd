//! Partial settlement, through the API and by the node's policy.

use kairn_member::{FundingPolicy, verify_daily_statement};
use kairn_member_api::{ApiClient, ApiClientError, types::*};
use kairn_protocol::{Command, Deposit};

use crate::{business_day::*, fixture::*, process_fixture::*};

/// Leaves the seller with `quantity`, and submits its sale `T` of 10 for 1,005.
async fn submit_short_sale(
    fixture: &ProcessFixture,
    seller: &ApiClient,
    quantity: u64,
) -> TradeRequest {
    let withdrawal = CommandRequest::Withdraw {
        asset: ISIN.to_owned(),
        amount: U64(OPENING_BALANCE - quantity),
    };
    seller.execute_command(&withdrawal, "withdraw").await.unwrap();
    let trade =
        TradeRequest { quantity: U64(10), allows_partial: true, ..fixture.create_trade("T", 1005) };
    submit_for_statuses(seller, std::slice::from_ref(&trade)).await;
    trade
}

async fn split_trade(
    api: &ApiClient,
    trade_id: &str,
    quantity: u64,
) -> Result<Vec<(String, u64, u64)>, ApiClientError> {
    let request = CommandRequest::Split {
        trade_id: trade_id.to_owned(),
        trade_date: None,
        quantity: U64(quantity),
    };
    let children = api
        .execute_command(&request, &format!("{trade_id:?} {quantity}").replace('·', "."))
        .await?
        .children;
    Ok(children.into_iter().map(|it| (it.trade_id.unwrap(), it.quantity.0, it.amount.0)).collect())
}

async fn deposit_securities(fixture: &ProcessFixture, amount: u64) {
    let deposit = Deposit { member: SELLER, asset: INSTRUMENT, amount };
    fixture.connect("depository").execute(&Command::Deposit(vec![deposit])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn children_replace_the_parent_and_follow_its_instructions() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let trade = submit_short_sale(&fixture, &seller.api, 4).await;
    submit_for_statuses(
        &seller.api,
        &[TradeRequest { after: Some("T".to_owned()), ..fixture.create_trade("NEXT", 1) }],
    )
    .await;
    wait_for_reason(&buyer.api, "T", "counterparty_securities").await;
    for (api, quantity, expected) in
        [(&buyer.api, 4, "only the seller"), (&seller.api, 10, "below the trade's quantity")]
    {
        let error = split_trade(api, "T", quantity).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let expected = [("T·1".to_owned(), 4, 402), ("T·2".to_owned(), 6, 603)];
    assert_eq!(split_trade(&seller.api, "T", 4).await.unwrap(), expected);
    wait_for_state(&buyer.api, "T·1", TradeState::Settled).await;
    assert_eq!(split_trade(&seller.api, "T", 4).await.unwrap(), expected);
    assert!(
        split_trade(&seller.api, "T", 3)
            .await
            .unwrap_err()
            .to_string()
            .contains("already been split")
    );
    assert_eq!(wait_for_state(&buyer.api, "T", TradeState::Split).await.children, ["T·1", "T·2"]);
    assert_eq!(
        submit_for_statuses(&buyer.api, std::slice::from_ref(&trade)).await,
        [SubmissionStatus::Duplicate]
    );
    assert_eq!(get_error_code(buyer.api.get_trade("T·3", None).await), "not_found");
    wait_for_reason(&buyer.api, "NEXT", "awaits_predecessor").await;

    // The conflict holds the child, whose own children inherit that.
    let conflict = TradeRequest { amount: U64(1), ..trade };
    assert!(buyer.api.submit_trades(&[conflict]).await.unwrap()[0].is_counterparty_trade_held);
    assert_eq!(split_trade(&seller.api, "T·2", 5).await.unwrap()[1], ("T·4".to_owned(), 1, 101));
    deposit_securities(&fixture, 7).await;
    let buyer = MemberProcess::start(buyer.stop().await).await;
    assert!(wait_for_reason(&buyer.api, "T·3", "own_hold").await.is_held_for_conflict);
    for (trade_id, child_id) in [("T·3", "T·3"), ("T", "T·4")] {
        wait_for_reason(&seller.api, "T·4", "counterparty_hold").await;
        let release = CommandRequest::Release { trade_id: trade_id.to_owned(), trade_date: None };
        buyer.api.execute_command(&release, &trade_id.replace('·', ".")).await.unwrap();
        wait_for_state(&buyer.api, child_id, TradeState::Settled).await;
    }
    for api in [&buyer.api, &seller.api] {
        wait_for_state(api, "NEXT", TradeState::Settled).await;
        let mut statement = get_verified_statement(&fixture, api, fixture.date).await;
        statement.trades.iter().for_each(|line| {
            let is_parent = ["T", "T·2"].contains(&&*line.trade.trade_id);
            assert_eq!(
                line.status,
                if is_parent { TradeState::Split } else { TradeState::Settled }
            );
        });
        assert_eq!(statement.trades.len(), 6);
        let last_batch = api.get_trade("T·4", None).await.unwrap().final_batch;
        let part = api.get_statement_range(&statement.date, last_batch, None).await.unwrap();
        assert_eq!(
            verify_daily_statement(&part, &fixture.network.genesis)
                .unwrap()
                .uncertified_child_count,
            1
        );
        statement.trades[0].status = TradeState::Cancelled;
        assert!(verify_daily_statement(&statement, &fixture.network.genesis).is_err());
        let events = list_all_events(api).await;
        assert_eq!(
            events.iter().filter(|it| matches!(it, EventView::TradeSplit { .. })).count(),
            2
        );
    }
    assert_eq!(get_balances(&buyer.api).await, [OPENING_BALANCE - 1006, 11]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn policy_splits_once_for_each_deliverable_balance() {
    let fixture = ProcessFixture::start_today().await;
    let mut config = fixture.create_config(SELLER);
    config.funding = FundingPolicy { splits_deliverable: true, ..UNLIMITED_FUNDING };
    let seller = MemberProcess::start(config).await;
    submit_short_sale(&fixture, &seller.api, 6).await;
    // The first child waits for the buyer, and keeps the balance from a further split.
    wait_for_reason(&seller.api, "T·1", "counterparty_cash").await;
    let batch_id = seller.api.get_status().await.unwrap().settled_batch;
    wait_until(async || {
        (seller.api.get_status().await.ok()?.settled_batch > batch_id + 3).then_some(())
    })
    .await;
    assert_eq!(seller.api.list_pending(None, 10).await.unwrap().total_count, 2);

    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    wait_for_state(&seller.api, "T·1", TradeState::Settled).await;
    deposit_securities(&fixture, 3).await;
    wait_for_state(&buyer.api, "T·3", TradeState::Settled).await;
    assert_eq!(get_balances(&buyer.api).await, [OPENING_BALANCE - 603 - 301, 9]);
    assert_eq!(
        wait_for_reason(&buyer.api, "T·4", "counterparty_securities").await.trade.amount,
        U64(101)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn own_record_of_the_parent_matches_its_children() {
    let fixture = ProcessFixture::start_today().await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let trade = submit_short_sale(&fixture, &seller.api, 4).await;
    split_trade(&seller.api, "T", 4).await.unwrap();
    let mut config = fixture.create_config(BUYER);
    config.funding = OWN_RECORD_POLICY;
    let buyer = MemberProcess::start(config).await;
    wait_for_reason(&seller.api, "T·1", "counterparty_unmatched").await;
    assert_eq!(submit_for_statuses(&buyer.api, &[trade]).await, [SubmissionStatus::Duplicate]);
    wait_for_state(&buyer.api, "T·1", TradeState::Settled).await;
    assert!(wait_for_reason(&buyer.api, "T·2", "counterparty_securities").await.has_own_record);
}
