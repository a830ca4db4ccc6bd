//! A node whose event stream stalls serves no outdated books, and does not report ready.

use kairn_member_api::types::*;

use crate::{fixture::*, process_fixture::*, proxy::*};

async fn start_buyer(fixture: &ProcessFixture) -> (MemberProcess, PageGate) {
    let page_gate = PageGate::default();
    let config = start_proxy(fixture, BUYER, |_| {}, page_gate.clone()).await;
    (MemberProcess::start(config).await, page_gate)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_fails_until_the_books_show_a_confirmed_withdrawal() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, page_gate) = start_buyer(&fixture).await;
    let withdrawal = CommandRequest::Withdraw { asset: "EUR".to_owned(), amount: U64(3) };
    buyer.api.execute_command(&withdrawal, "first").await.unwrap();

    let stall = page_gate.write().await;
    let end_stall = async {
        let error = wait_until(async || buyer.api.get_balances().await.err()).await;
        assert_eq!(get_error_code(Err::<(), _>(error)), "unavailable");
        drop(stall);
    };
    tokio::join!(buyer.api.execute_command(&withdrawal, "second"), end_stall).0.unwrap();
    let balances = wait_until(async || buyer.api.get_balances().await.ok()).await;
    assert_eq!(balances.holdings[0].balance, U64(OPENING_BALANCE - 6));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_fails_until_the_books_show_a_confirmed_authorisation() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, page_gate) = start_buyer(&fixture).await;
    let authorisation = CommandRequest::Authorise { asset: "EUR".to_owned(), amount: U64(3) };
    buyer.api.execute_command(&authorisation, "first").await.unwrap();

    let stall = page_gate.write().await;
    buyer.api.execute_command(&authorisation, "second").await.unwrap();
    assert_eq!(get_error_code(buyer.api.get_balances().await), "unavailable");
    drop(stall);
    let balances = wait_until(async || buyer.api.get_balances().await.ok()).await;
    assert_eq!(balances.holdings[0].standing_cap, U64(6));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_fails_until_the_books_show_a_confirmed_conflict_hold() {
    let fixture = ProcessFixture::start_today().await;
    let pause = kairn_protocol::Command::SetPaused { is_paused: true };
    fixture.connect("operator").execute(&pause).await.unwrap();
    let (buyer, page_gate) = start_buyer(&fixture).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    seller.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    // No command of the node's start may be what the read waits for.
    buyer.api.get_projection(None).await.unwrap();

    let stall = page_gate.write().await;
    let end_stall = async {
        let error = wait_until(async || buyer.api.list_pending(None, 1).await.err()).await;
        assert_eq!(get_error_code(Err::<(), _>(error)), "unavailable");
        drop(stall);
    };
    let conflict = [fixture.create_trade("T", 2)];
    let results = tokio::join!(buyer.api.submit_trades(&conflict), end_stall).0.unwrap();
    assert!(results[0].is_counterparty_trade_held);
    let page = wait_until(async || buyer.api.list_pending(None, 1).await.ok()).await;
    assert!(page.trades[0].is_held);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_has_fallen_behind_is_not_ready() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, page_gate) = start_buyer(&fixture).await;
    let url = format!("http://{}/readyz", buyer.config.api.as_ref().unwrap().listen_address);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let is_ready = async || http.get(&url).send().await.unwrap().status().is_success();

    let stall = page_gate.write().await;
    let operator = fixture.connect("operator");
    let get_settled_batch = async || operator.get_identity().await.unwrap().settled_batch.0;
    let stalled_batch = get_settled_batch().await;
    wait_until(async || (get_settled_batch().await > stalled_batch + 1).then_some(())).await;
    assert!(!is_ready().await);
    assert!(!buyer.api.get_status().await.unwrap().is_ready);
    drop(stall);
    wait_until(async || is_ready().await.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_is_not_active_lists_queued_trades_only_once_it_has_caught_up() {
    let fixture = ProcessFixture::start_today().await;
    let page_gate = PageGate::default();
    let mut config = start_proxy(&fixture, BUYER, |_| {}, page_gate.clone()).await;
    config.standby = true;
    let stall = page_gate.write().await;
    let buyer = MemberProcess::spawn(config).await;
    wait_until(async || buyer.api.get_status().await.ok()).await;
    assert_eq!(get_error_code(buyer.api.list_queued().await), "unavailable");
    drop(stall);
    wait_until(async || buyer.api.list_queued().await.ok()).await;
}
