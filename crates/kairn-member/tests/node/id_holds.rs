//! Holds and releases of trades that are still queued.

use kairn_protocol::{Command, Parameters};
use reqwest::StatusCode;
use serde_json::{Value, json};

use crate::{fixture::*, process_fixture::*, request_order::*};

fn build_request(action: &str, trade_id: &str) -> Value {
    json!({ "action": action, "trade_id": trade_id })
}

/// Makes room in the paused batch, and waits until it has accepted the queued trades.
pub async fn accept_queued_trades(fixture: &ProcessFixture, buyer: &MemberProcess) {
    let parameters = Parameters::clone(&fixture.network.genesis.parameters);
    fixture.connect("operator").execute(&Command::SetParameters(parameters)).await.unwrap();
    wait_until(async || (buyer.api.list_queued().await.unwrap().total_count == 0).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn latest_instruction_of_a_queued_trade_applies_at_its_acceptance() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["HELD", "RELEASED"].map(String::from)).await;
    let delayed_release = begin_request(&buyer, "commands", build_request("release", "HELD")).await;
    let mut holds = Vec::new();
    for trade_id in ["HELD", "RELEASED"] {
        let hold = begin_request(&buyer, "commands", build_request("hold", trade_id)).await;
        let (status, result) = send_request(hold.try_clone().unwrap()).await;
        assert_eq!(status, StatusCode::OK, "{result}");
        assert!(result["is_withdrawn"].is_null(), "{result}");
        holds.push(hold);
    }
    assert_refused(delayed_release, "superseded").await;
    confirm_request(&buyer, "commands", build_request("release", "RELEASED")).await;
    for repeat in holds {
        assert_eq!(send_request(repeat).await.0, StatusCode::OK);
    }
    for action in ["hold", "release"] {
        let request = begin_request(&buyer, "commands", build_request(action, "UNKNOWN")).await;
        assert_eq!(send_request(request).await.0, StatusCode::NOT_FOUND);
    }
    let buyer = MemberProcess::start(buyer.stop().await).await;
    accept_queued_trades(&fixture, &buyer).await;
    assert!(is_held(&buyer, "HELD").await);
    assert!(!is_held(&buyer, "RELEASED").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counterparty_instructions_include_trades_that_are_accepted_meanwhile() {
    let fixture = ProcessFixture::start_today().await;
    let trade_ids = Vec::from_iter((0..20_000).map(|index| format!("T{index}")));
    let buyer = queue_during_pause(&fixture, &trade_ids).await;
    let instruct_all = async |instruction| {
        let request = json!({ "instruction": instruction, "counterparty": get_bic(SELLER) });
        let report = confirm_request(&buyer, "instructions", request).await;
        assert_eq!([&report["applied_count"], &report["failed_count"]], [20_001, 0], "{report}");
    };
    instruct_all("hold").await;
    instruct_all("release").await;
    tokio::join!(instruct_all("hold"), accept_queued_trades(&fixture, &buyer));
    buyer.api.get_projection(None).await.unwrap();
    let pending = buyer.api.list_pending(None, 30_000).await.unwrap().trades;
    assert_eq!(pending.iter().filter(|trade| trade.is_held).count(), 20_001);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_repeat_of_a_settled_trade_cannot_be_held() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, _seller) = fixture.start_members().await;
    buyer.api.submit_trades(&[fixture.create_trade("SETTLED", 1)]).await.unwrap();
    wait_for_state(&buyer.api, "SETTLED", kairn_member::api::types::TradeState::Settled).await;
    fill_paused_batch(&fixture, &buyer, &["T", "SETTLED"].map(String::from)).await;
    let request = begin_request(&buyer, "commands", build_request("hold", "SETTLED")).await;
    assert_eq!(send_request(request).await.0, StatusCode::UNPROCESSABLE_ENTITY);
    let request = json!({ "instruction": "hold", "trades": [{ "trade_id": "SETTLED" }] });
    assert_eq!(confirm_request(&buyer, "instructions", request).await["failed_count"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counterparty_instruction_fails_for_a_queued_trade_before_rules_5() {
    let fixture = ProcessFixture::start_today_with_rules(kairn_protocol::RULES_4).await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    for (instruction, failed_count) in [("hold", 1), ("release", 0), ("cancel", 1)] {
        let request = json!({ "instruction": instruction, "counterparty": get_bic(SELLER) });
        let report = confirm_request(&buyer, "instructions", request).await;
        assert_eq!([&report["applied_count"], &report["failed_count"]], [1, failed_count]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_release_for_a_counterparty_supersedes_a_delayed_hold() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let [hold, release] =
        ["hold", "release"].map(|it| json!({ "instruction": it, "counterparty": get_bic(SELLER) }));
    let delayed = begin_request(&buyer, "instructions", hold).await;
    confirm_request(&buyer, "instructions", release).await;
    assert_refused(delayed, "superseded").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn instruction_without_a_date_fails_if_the_id_is_queued_on_another() {
    let fixture = ProcessFixture::start_today_with_rules(kairn_protocol::RULES_4).await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    queue_trade_of_yesterday(&fixture, &buyer, "ACCEPTED").await;
    for action in ["hold", "release", "cancel"] {
        let request = begin_request(&buyer, "commands", build_request(action, "ACCEPTED")).await;
        assert_eq!(send_request(request).await.0, StatusCode::BAD_REQUEST, "{action}");
        let request = json!({ "instruction": action, "trades": [{ "trade_id": "ACCEPTED" }] });
        assert_eq!(confirm_request(&buyer, "instructions", request).await["failed_count"], 1);
    }
    assert_eq!(get_error_code(buyer.api.get_trade("ACCEPTED", None).await), "invalid_request");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_cancellation_without_a_date_withdraws_no_trade_of_another_date() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    let request = json!({ "instruction": "cancel", "trades": [{ "trade_id": "T" }] });
    let delayed = begin_request(&buyer, "instructions", request.clone()).await;
    assert_eq!(confirm_request(&buyer, "instructions", request).await["withdrawn_count"], 1);
    queue_trade_of_yesterday(&fixture, &buyer, "T").await;
    let (_, report) = send_request(delayed).await;
    assert_eq!([&report["withdrawn_count"], &report["failed_count"]], [0, 1], "{report}");
}

async fn queue_trade_of_yesterday(fixture: &ProcessFixture, buyer: &MemberProcess, trade_id: &str) {
    let mut trade = fixture.create_trade(trade_id, 1);
    trade.trade_date = kairn_protocol::TradeDate(fixture.date.0 - 1).to_string();
    let response =
        confirm_request(buyer, "trades?timeout_ms=100", json!({ "trades": [trade] })).await;
    assert_eq!(response["results"][0]["status"], "queued");
}
