//! Settlement dates, the calendar, kinds and repos, through the API.

use std::sync::atomic::Ordering;

use kairn_member::verify_daily_statement;
use kairn_member_api::{ApiClient, format_trade_file, types::*};
use kairn_protocol::{CalendarDay, Command, DAY_MS, TradeDate};

use crate::{api::send_json, fixture::*, process_fixture::*};

const HOUR_MS: u64 = DAY_MS / 24;

fn add_days(fixture: &ProcessFixture, day_count: u16) -> TradeDate {
    TradeDate(fixture.date.0 + day_count)
}

/// Sets the replica's clock to `hour` of a later date. The fixture starts at noon.
async fn move_clock(fixture: &ProcessFixture, day_count: u16, hour: u64) {
    let time_ms = add_days(fixture, day_count).to_time_ms() + hour * HOUR_MS;
    fixture.clock_offset_ms.store(time_ms - fixture.network.genesis.time_ms, Ordering::Relaxed);
    fixture.connect("operator").execute(&Command::ConfirmTime { time_ms }).await.unwrap();
}

/// Each day is open from 07:00 to 18:00.
async fn set_calendar(fixture: &ProcessFixture, day_counts: &[u16]) {
    let days = day_counts.iter().map(|day_count| {
        let date = add_days(fixture, *day_count);
        let [opening_ms, cutoff_ms] = [7, 18].map(|hour| date.to_time_ms() + hour * HOUR_MS);
        CalendarDay { date, opening_ms, cutoff_ms }
    });
    fixture.connect("operator").execute(&Command::SetCalendar(days.collect())).await.unwrap();
}

pub async fn submit_for_statuses(
    api: &ApiClient,
    trades: &[TradeRequest],
) -> Vec<SubmissionStatus> {
    api.submit_trades(trades).await.unwrap().iter().map(|result| result.status).collect()
}

pub async fn wait_for_reason(api: &ApiClient, trade_id: &str, reason: &str) -> PendingTradeView {
    wait_until(async || {
        let pending = api.get_trade(trade_id, None).await.ok()?.pending?;
        (pending.wait_reason == reason && pending.roll_reason.is_some()).then_some(pending)
    })
    .await
}

pub async fn get_balances(api: &ApiClient) -> [u64; 2] {
    let holdings = api.get_balances().await.unwrap().holdings;
    ["EUR", ISIN]
        .map(|asset| holdings.iter().find(|it| it.asset == asset).map_or(0, |it| it.balance.0))
}

pub async fn get_verified_statement(
    fixture: &ProcessFixture,
    api: &ApiClient,
    date: TradeDate,
) -> DailyStatement {
    let statement = api.get_statement(&date.to_string()).await.unwrap();
    let report = verify_daily_statement(&statement, &fixture.network.genesis).unwrap();
    assert!(report.are_trades_certified && report.is_complete == statement.is_complete);
    statement
}

pub async fn list_all_events(api: &ApiClient) -> Vec<EventView> {
    let (end, mut cursor, mut events) = (api.get_status().await.unwrap().cursor.0, 0, Vec::new());
    while cursor < end {
        let page = api.list_events(cursor, 0).await.unwrap();
        events.extend(page.events);
        cursor = page.next_cursor.0;
    }
    events
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn dated_trade_is_projected_survives_a_restart_and_settles_on_its_date() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let date_trade = |trade_id, amount, day_count| TradeRequest {
        settlement_date: Some(add_days(&fixture, day_count).to_string()),
        ..fixture.create_trade(trade_id, amount)
    };
    let trades = [
        date_trade("NEXT", 70, 1),
        date_trade("LARGE", OPENING_BALANCE, 2),
        TradeRequest { hold: true, ..date_trade("HELD", 9, 1) },
        date_trade("TODAY", 5, 0),
    ];
    assert_eq!(submit_for_statuses(&seller.api, &trades).await, [SubmissionStatus::Accepted; 4]);
    let repeats = [
        trades[0].clone(),
        date_trade("HELD", 9, 2),
        fixture.create_trade("LARGE", OPENING_BALANCE),
    ];
    let results = buyer.api.submit_trades_with_flag(&repeats, Some(false)).await.unwrap();
    let statuses = Vec::from_iter(results.iter().map(|result| result.status));
    assert_eq!(
        statuses,
        [SubmissionStatus::Duplicate, SubmissionStatus::Rejected, SubmissionStatus::Rejected]
    );
    wait_for_state(&buyer.api, "TODAY", TradeState::Settled).await;

    let buyer = MemberProcess::start(buyer.stop().await).await;
    let pending = wait_for_reason(&buyer.api, "NEXT", "not_due").await;
    assert_eq!(
        (&pending.trade.settlement_date, pending.age_days),
        (&trades[0].settlement_date, None)
    );
    let projection = buyer.api.get_projection(None).await.unwrap();
    assert_eq!(
        (projection.trade_count, projection.withheld_count, projection.assets[0].net.0),
        (0, 0, 0)
    );
    let dates = projection.dates.iter().map(|it| {
        (it.trade_count, it.withheld_count, it.assets[0].net.0, it.assets[0].shortfall.0)
    });
    assert_eq!(Vec::from_iter(dates), [(1, 1, -70, 0), (1, 0, -i128::from(OPENING_BALANCE), 75)]);

    move_clock(&fixture, 1, 12).await;
    let settled = wait_for_state(&buyer.api, "NEXT", TradeState::Settled).await;
    assert_eq!(settled.trade.unwrap().settlement_date, trades[0].settlement_date);
    assert_eq!(get_balances(&buyer.api).await, [OPENING_BALANCE - 75, 2]);
    let held = wait_for_reason(&buyer.api, "HELD", "counterparty_hold").await;
    assert_eq!((held.age_days, held.at_fault), (Some(0), Some(FaultView::Counterparty)));
    wait_for_reason(&buyer.api, "LARGE", "not_due").await;

    let mut statement = get_verified_statement(&fixture, &buyer.api, add_days(&fixture, 1)).await;
    let trade = &mut statement.trades[0].trade;
    assert_eq!(trade.trade_id, "NEXT");
    // With the field names omitted, the two lines would have one encoding.
    trade.after = trade.settlement_date.take();
    assert!(verify_daily_statement(&statement, &fixture.network.genesis).is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cut_off_completes_the_statement_with_its_fails_and_a_closed_network_is_no_problem() {
    let fixture = ProcessFixture::start_today().await;
    set_calendar(&fixture, &[0, 3]).await;
    let (buyer, seller) = fixture.start_members().await;
    let short =
        TradeRequest { quantity: U64(2 * OPENING_BALANCE), ..fixture.create_trade("SHORT", 10) };
    let dated = TradeRequest {
        settlement_date: Some(add_days(&fixture, 3).to_string()),
        ..fixture.create_trade("DATED", 20)
    };
    submit_for_statuses(
        &seller.api,
        &[short, dated, TradeRequest { hold: true, ..fixture.create_trade("HELD", 1) }],
    )
    .await;
    wait_for_reason(&seller.api, "SHORT", "own_securities").await;
    let hold = CommandRequest::Hold { trade_id: "HELD".to_owned(), trade_date: None };
    buyer.api.execute_command(&hold, "hold").await.unwrap();
    assert!(!buyer.api.list_fails(None, 10).await.unwrap().is_final);

    move_clock(&fixture, 0, 19).await;
    let fails =
        wait_until(async || buyer.api.list_fails(None, 10).await.ok().filter(|page| page.is_final))
            .await;
    let expected = [
        ("SHORT", Some(0), Some(FaultView::Counterparty)),
        ("HELD", Some(0), Some(FaultView::Both)),
    ];
    assert_eq!(
        Vec::from_iter(fails.trades.iter().map(|it| (
            &*it.trade.trade_id,
            it.age_days,
            it.at_fault
        ))),
        expected
    );
    let first_page = buyer.api.list_fails(None, 1).await.unwrap();
    let last_page = buyer.api.list_fails(first_page.next.map(|it| it.0), 1).await.unwrap();
    assert_eq!(
        (&*last_page.trades[0].trade.trade_id, last_page.next, last_page.total_count),
        ("HELD", None, 2)
    );
    let statement = get_verified_statement(&fixture, &buyer.api, fixture.date).await;
    let lines = statement
        .pending
        .iter()
        .flatten()
        .map(|it| (&*it.trade.trade_id, it.age_days, it.at_fault));
    assert_eq!(Vec::from_iter(lines), [expected[0], ("DATED", None, None), expected[1]]);
    assert!(statement.is_complete);
    let mut truncated = DailyStatement { is_complete: false, ..statement.clone() };
    truncated.proof_batches.pop();
    assert!(verify_daily_statement(&truncated, &fixture.network.genesis).is_err());

    submit_for_statuses(&seller.api, &[fixture.create_trade("EVENING", 300)]).await;
    assert_eq!(wait_for_reason(&buyer.api, "EVENING", "network_closed").await.age_days, None);
    let status = buyer.api.get_status().await.unwrap();
    assert_eq!(
        (status.network_state, status.business_date),
        (NetworkState::Closed, add_days(&fixture, 1).to_string())
    );
    assert!(status.problems.is_empty(), "{:?}", status.problems);
    wait_for_reason(&seller.api, "SHORT", "own_securities").await;
    assert_eq!(buyer.api.get_projection(None).await.unwrap().trade_count, 2);

    let buyer = MemberProcess::start(buyer.stop().await).await;
    move_clock(&fixture, 3, 8).await;
    wait_for_state(&buyer.api, "DATED", TradeState::Settled).await;
    wait_for_state(&buyer.api, "EVENING", TradeState::Settled).await;
    assert_eq!(get_balances(&buyer.api).await, [OPENING_BALANCE - 320, 2]);
    assert_eq!(
        wait_for_reason(&buyer.api, "SHORT", "counterparty_securities").await.age_days,
        Some(1)
    );
    assert_eq!(buyer.api.get_status().await.unwrap().network_state, NetworkState::Running);
    assert_eq!(get_verified_statement(&fixture, &buyer.api, fixture.date).await, statement);
    assert!(get_verified_statement(&fixture, &buyer.api, add_days(&fixture, 1)).await.is_complete);
    assert_eq!(
        get_verified_statement(&fixture, &buyer.api, add_days(&fixture, 3)).await.trades.len(),
        2
    );
    let last_dates =
        list_all_events(&buyer.api).await.into_iter().filter_map(|event| match event {
            EventView::Settled { business_date, is_last_of_day: true, .. } => Some(business_date),
            _ => None,
        });
    assert_eq!(Vec::from_iter(last_dates), [fixture.date.to_string()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn free_delivery_and_payment_wait_for_the_debited_party() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let free = TradeRequest {
        kind: TradeKindView::Free,
        quantity: U64(7),
        ..fixture.create_trade("FREE", 0)
    };
    let payment = TradeRequest {
        kind: TradeKindView::Payment,
        isin: String::new(),
        quantity: U64(0),
        ..fixture.create_trade("PAYMENT", 40)
    };
    let invalid = [
        (TradeRequest { amount: U64(1), ..free.clone() }, "omit amount"),
        (TradeRequest { isin: ISIN.to_owned(), ..payment.clone() }, "omit isin"),
        (
            TradeRequest { settlement_date: Some("2001-01-01".to_owned()), ..free.clone() },
            "before trade_date",
        ),
        (
            TradeRequest { settlement_date: Some("tomorrow".to_owned()), ..free.clone() },
            "settlement_date \"tomorrow\"",
        ),
        (
            TradeRequest { after_trade_date: Some(fixture.date.to_string()), ..free.clone() },
            "needs after",
        ),
    ];
    for (trade, expected) in invalid {
        let reason = buyer.api.submit_trades(&[trade]).await.unwrap().remove(0).reason.unwrap();
        assert!(reason.contains(expected), "{reason}");
    }
    submit_for_statuses(&buyer.api, std::slice::from_ref(&free)).await;
    submit_for_statuses(&seller.api, std::slice::from_ref(&payment)).await;
    wait_for_reason(&seller.api, "FREE", "own_unmatched").await;
    wait_for_reason(&buyer.api, "PAYMENT", "own_unmatched").await;

    assert_eq!(submit_for_statuses(&seller.api, &[free]).await, [SubmissionStatus::Duplicate]);
    let short_payment = serde_json::json!({
        "trade_id": "PAYMENT", "trade_date": payment.trade_date, "buyer": payment.buyer, "seller": payment.seller,
        "amount": "40", "kind": "payment",
    });
    buyer.api.submit_trades_with_flag(&[short_payment], None).await.unwrap();
    wait_for_state(&seller.api, "FREE", TradeState::Settled).await;
    wait_for_state(&seller.api, "PAYMENT", TradeState::Settled).await;
    assert_eq!(get_balances(&seller.api).await, [40, OPENING_BALANCE - 7]);
    let statement = get_verified_statement(&fixture, &seller.api, fixture.date).await;
    let lines = statement.trades.iter().map(|line| (line.trade.kind, &*line.trade.isin));
    assert_eq!(Vec::from_iter(lines), [(TradeKindView::Free, ISIN), (TradeKindView::Payment, "")]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_follows_its_predecessor_in_any_order_of_rows_and_is_cancelled_with_it() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let link_trade = |trade_id, after: &str| TradeRequest {
        after: Some(after.to_owned()),
        ..fixture.create_trade(trade_id, 10)
    };
    let hold_trade = |trade_id| TradeRequest { hold: true, ..fixture.create_trade(trade_id, 100) };
    let trades = [
        TradeRequest {
            buyer: get_bic(SELLER),
            seller: get_bic(BUYER),
            amount: U64(99),
            ..link_trade("CLOSE", "OPEN")
        },
        link_trade("CYCLE-1", "CYCLE-2"),
        link_trade("THIRD", "SECOND"),
        link_trade("CYCLE-2", "CYCLE-1"),
        link_trade("SECOND", "FIRST"),
        link_trade("ORPHAN", "UNKNOWN"),
        hold_trade("OPEN"),
        hold_trade("FIRST"),
    ];
    let results = seller.api.submit_trades(&trades).await.unwrap();
    for (trade, result) in trades.iter().zip(results) {
        let reason = result.reason.unwrap_or_default();
        assert_eq!(result.trade_id, trade.trade_id);
        assert_eq!(reason.contains("cycle"), trade.trade_id.starts_with("CYCLE"), "{reason}");
        assert_eq!(reason.contains("after does not name"), trade.trade_id == "ORPHAN", "{reason}");
    }
    wait_for_reason(&buyer.api, "CLOSE", "awaits_predecessor").await;
    assert_eq!(buyer.api.get_projection(None).await.unwrap().withheld_count, 5);

    let cancel = CommandRequest::Cancel { trade_id: "FIRST".to_owned(), trade_date: None };
    for member in [&buyer, &seller] {
        member.api.execute_command(&cancel, "cancel").await.unwrap();
    }
    let release = CommandRequest::Release { trade_id: "OPEN".to_owned(), trade_date: None };
    seller.api.execute_command(&release, "release").await.unwrap();
    for api in [&buyer.api, &seller.api] {
        let close = wait_for_state(api, "CLOSE", TradeState::Settled).await;
        assert!(close.final_batch > api.get_trade("OPEN", None).await.unwrap().final_batch);
        wait_for_state(api, "THIRD", TradeState::Cancelled).await;
        assert_eq!(get_verified_statement(&fixture, api, fixture.date).await.trades.len(), 5);
        let events = list_all_events(api).await;
        assert_eq!(
            events
                .iter()
                .filter(|it| matches!(it, EventView::CancelledWithPredecessor { .. }))
                .count(),
            2
        );
    }
    assert_eq!(get_balances(&buyer.api).await, [OPENING_BALANCE - 1, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_terms_survive_a_restart_and_a_successor_waits_for_its_corrected_predecessor() {
    let fixture = ProcessFixture::start_today().await;
    let config = MemberProcess::start(fixture.create_config(SELLER)).await.stop().await;
    let (seller, _) = fixture.spawn_disconnected(&config).await;
    let successor = TradeRequest {
        settlement_date: Some(add_days(&fixture, 1).to_string()),
        after: Some("OPEN".to_owned()),
        allows_partial: true,
        ..fixture.create_trade("CLOSE", 5)
    };
    let trades = [fixture.create_trade("OPEN", 0), fixture.create_trade("OPEN", 7), successor];
    let body = serde_json::json!({ "trades": trades });
    let path = "/v1/trades?timeout_ms=0";
    wait_until(async || {
        let (_, text) = send_json(&seller, reqwest::Method::POST, path, None, body.clone()).await;
        (text.matches(r#""status":"queued""#).count() == 3).then_some(())
    })
    .await;
    let queued =
        wait_until(async || seller.api.list_queued().await.ok().filter(|it| it.total_count == 3))
            .await;
    let text = String::from_utf8(format_trade_file(&queued)).unwrap();
    let expected = format!(",true,{},OPEN,{},true\n", add_days(&fixture, 1), fixture.date);
    assert!(
        text.contains(",settlement_date,after,after_trade_date,allows_partial\n")
            && text.ends_with(&expected),
        "{text}"
    );
    seller.stop().await;

    let seller = MemberProcess::start(config).await;
    let trade = wait_for_reason(&seller.api, "CLOSE", "not_due").await.trade;
    assert_eq!((trade.after.as_deref(), trade.allows_partial), (Some("OPEN"), true));
}
