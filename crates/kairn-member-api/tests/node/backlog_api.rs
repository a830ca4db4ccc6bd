//! What the back office sees of a backlog, and of an outbox that the network does not drain.

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use kairn_api::{TlsConnector, load_key, load_secret};
use kairn_member::{
    MAX_QUEUED_TRADES, MemberConfig, MemberNode, NewTrade, NodeConfig, verify_daily_statement,
};
use kairn_member_api::{ApiClient, types::*};
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Command};
use reqwest::{StatusCode, header::RETRY_AFTER};

use crate::{fixture::*, process_fixture::*};

/// Such a start reads millions of rows, and a busy host gives it a fraction of a core.
const FULL_OUTBOX_START_TIMEOUT: Duration = Duration::from_secs(600);
const FULL_OUTBOX_THREAD_NAME: &str = "full-outbox";

/// Reads the events after `cursor` up to a call with `expected_count` carried trades. Returns its
/// positions, and the cursor of its page's end.
async fn find_positions(
    api: &ApiClient,
    mut cursor: u128,
    expected_count: u64,
) -> (Vec<i128>, u128) {
    let positions = wait_until(async || {
        let page = api.list_events(cursor, 1000).await.unwrap();
        cursor = page.next_cursor.0;
        page.events.into_iter().rev().find_map(|event| match event {
            EventView::FundingCalled { positions, carried_count, .. } => {
                (carried_count == expected_count).then_some(positions)
            }
            _ => None,
        })
    });
    (positions.await.iter().map(|position| position.net.0).collect(), cursor)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn funding_called_event_includes_the_carried_trades() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let (amount, mut cursor) = (OPENING_BALANCE + 1, 0);
    for trade_count in 1..=2 {
        let trade = fixture.create_trade(&format!("T{trade_count}"), amount);
        buyer.api.submit_trades(&[trade]).await.unwrap();
        let positions;
        (positions, cursor) = find_positions(&seller.api, cursor, trade_count).await;
        assert_eq!(positions, [i128::from(trade_count * amount), -i128::from(trade_count)]);
    }
    let expected = [i128::from(2 * amount), -2];
    let last_batch = seller.api.get_status().await.unwrap().settled_batch + 3;
    let has_passed = async || seller.api.get_status().await.unwrap().settled_batch > last_batch;
    wait_until(async || has_passed().await.then_some(())).await;

    // A node that has lost its disk gives the same positions for the settled batches.
    let config = seller.stop().await;
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    let seller = MemberProcess::start(config).await;
    assert_eq!(find_positions(&seller.api, cursor, 2).await.0, expected);
    assert_eq!(find_positions(&seller.api, 0, 1).await.0[1].signum(), -1);
}

/// Returns what `select` gives for the first event that it accepts.
async fn find_event<T>(api: &ApiClient, select: impl Fn(EventView) -> Option<T>) -> T {
    let mut cursor = 0;
    wait_until(async || {
        let page = api.list_events(cursor, 1000).await.unwrap();
        cursor = page.next_cursor.0;
        page.events.into_iter().find_map(&select)
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn funding_called_event_of_rules_5_includes_the_carried_trades() {
    let fixture = ProcessFixture::start_with_rules(get_noon_ms(), 5).await;
    let trades = create_trades(SELLER, 0..2).into_iter();
    let trades = Vec::from_iter(trades.map(|trade| NewTrade { trade_date: fixture.date, ..trade }));
    let operator = fixture.connect("operator");
    submit_directly(&fixture.connect(&get_bic(SELLER)), &trades).await;
    let collecting_batch = operator.get_status().await.unwrap().pipeline.collecting_batch();
    wait_for_settled_batch(&operator, BatchId(collecting_batch.0 + 4)).await;
    activate_newest_rules(|name| fixture.connect(name)).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let positions = find_event(&seller.api, |event| match event {
        EventView::FundingCalled { positions, carried_count: 2, .. } => Some(positions),
        _ => None,
    });
    assert_eq!(Vec::from_iter(positions.await.iter().map(|it| it.net.0)), [20, -2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn event_and_statement_give_the_exact_reason_also_after_the_loss_of_the_disk() {
    let fixture = ProcessFixture::start_today().await;
    let mut config = fixture.create_config(BUYER);
    config.funding.batch_cash_limit = Some(30);
    let buyer = MemberProcess::start(config).await;
    let _seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let check_reasons = async |api: &ApiClient| {
        let (rolled, shortfalls) = find_event(api, |event| match event {
            EventView::Settled { rolled, shortfalls, .. } => {
                (!shortfalls.is_empty()).then_some((rolled, shortfalls))
            }
            _ => None,
        })
        .await;
        assert_eq!((&*rolled[0].reason, shortfalls[0].amount.0), ("own_not_authorised", 70));
        let mut statement =
            wait_until(async || api.get_statement(&fixture.date.to_string()).await.ok()).await;
        assert_eq!(statement.pending.as_ref().unwrap()[0].roll_reason, "own_not_authorised");
        verify_daily_statement(&statement, &fixture.network.genesis).unwrap();
        statement.pending.as_mut().unwrap()[0].roll_reason = "counterparty_cash".to_owned();
        verify_daily_statement(&statement, &fixture.network.genesis).unwrap_err();
    };
    buyer.api.submit_trades(&[fixture.create_trade("T1", 100)]).await.unwrap();
    wait_for_roll(&buyer.api, "T1", "own_not_authorised").await;
    check_reasons(&buyer.api).await;
    let config = buyer.stop().await;
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    check_reasons(&MemberProcess::start(config).await.api).await;
}

/// Fills the outbox on disk through an embedded node, which is far quicker than the API.
async fn fill_outbox(fixture: &ProcessFixture, config: &MemberConfig) {
    const CHUNK_TRADES: usize = 100_000;
    let key = load_key(&config.key_file).unwrap();
    let connector = Arc::new(TlsConnector::new(fixture.network.compute_network_id(), &key));
    let config = NodeConfig {
        peer: None,
        network: fixture.network.clone(),
        data_directory: config.data_directory.clone(),
        funding: UNLIMITED_FUNDING,
        funding_rule: None,
    };
    let node = MemberNode::start(config, key, Environment::from_system(), connector, None);
    let node = node.await.unwrap();
    let trade = NewTrade { trade_date: fixture.date, ..create_trades(BUYER, 0..1)[0] };
    for start in (CHUNK_TRADES..MAX_QUEUED_TRADES).step_by(CHUNK_TRADES) {
        // The outbox keeps one copy of equal trades.
        let mut trades = vec![trade; CHUNK_TRADES];
        trades.iter_mut().zip(start as u64 + 1..).for_each(|(it, amount)| it.terms.amount = amount);
        node.submit_trades(trades).await.unwrap();
    }
    node.shut_down().await;
}

/// Returns how long the threads named [`FULL_OUTBOX_THREAD_NAME`] have waited for a core in total.
fn sum_run_queue_delays() -> Duration {
    let read_delay = |task: std::io::Result<fs::DirEntry>| {
        let path = task.ok()?.path();
        let read_file = |name| fs::read_to_string(path.join(name)).ok();
        (read_file("comm")?.trim_end() == FULL_OUTBOX_THREAD_NAME).then_some(())?;
        Some(Duration::from_nanos(read_file("schedstat")?.split(' ').nth(1)?.parse().ok()?))
    };
    fs::read_dir("/proc/self/task").unwrap().filter_map(read_delay).sum()
}

/// The start has [`WAIT_TIMEOUT`] like any other, without the time in which the host gave it no core.
async fn start_on_full_outbox(config: MemberConfig) -> MemberProcess {
    let process = MemberProcess::spawn(config).await;
    let (start_time, earlier_delay) = (Instant::now(), sum_run_queue_delays());
    process.wait_until_ready_within(FULL_OUTBOX_START_TIMEOUT).await;
    let (elapsed, delay) = (start_time.elapsed(), sum_run_queue_delays() - earlier_delay);
    assert!(elapsed < WAIT_TIMEOUT + delay, "the start took {elapsed:?}, {delay:?} without a core");
    process
}

#[test]
fn trades_beyond_the_quota_are_queued_with_the_reason_until_the_outbox_answers_429() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // A thread that exits takes its run queue delay with it.
    builder.thread_name(FULL_OUTBOX_THREAD_NAME).thread_keep_alive(Duration::from_secs(3600));
    builder.worker_threads(2).enable_all().build().unwrap().block_on(check_full_outbox());
}

async fn check_full_outbox() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let mut parameters = fixture.network.genesis.parameters.clone();
    parameters.max_pending_trades = 1;
    fixture.connect("operator").execute(&Command::SetParameters(parameters)).await.unwrap();
    let unpayable = fixture.create_trade("unpayable", OPENING_BALANCE + 1);
    buyer.api.submit_trades(&[unpayable]).await.unwrap();
    let config = buyer.stop().await;
    fill_outbox(&fixture, &config).await;
    let buyer = start_on_full_outbox(config).await;

    let api = buyer.config.api.as_ref().unwrap();
    let token = load_secret(&api.token_file).unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let post_trades = async |trade_count: usize| {
        let trades = (1..=trade_count as u64).map(|amount| fixture.create_trade("T", amount));
        let request = SubmitRequest { trades: trades.collect() };
        let url = format!("http://{}/v1/trades?timeout_ms=300", api.listen_address);
        client.post(url).bearer_auth(&token).json(&request).send().await.unwrap()
    };
    wait_until(async || {
        let response: SubmitResponse = post_trades(1).await.json().await.ok()?;
        let TradeResult { status, reason, .. } = &response.results[0];
        assert_eq!(*status, SubmissionStatus::Queued);
        reason.as_ref().unwrap().contains("max_pending_trades").then_some(())
    })
    .await;

    // It counts the signed trades too, whose number changes while a refused group is split.
    let read_trade_count = async || {
        let request = client.get(format!("http://{}/v1/queued?limit=0", api.listen_address));
        let response = request.bearer_auth(&token).send().await.unwrap();
        response.json::<QueuedPage>().await.unwrap().total_count
    };
    let response = post_trades(250_000).await;
    assert_eq!(response.status(), StatusCode::TOO_MANY_REQUESTS);
    assert_eq!(response.headers()[RETRY_AFTER], "1");
    let body = response.text().await.unwrap();
    assert!(body.contains("outbox_full") && body.contains("max_pending_trades"), "{body}");
    assert_eq!(read_trade_count().await, MAX_QUEUED_TRADES as u64 - 100_000 + 1);
}
