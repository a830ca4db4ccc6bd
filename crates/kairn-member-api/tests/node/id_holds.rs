//! Holds and releases of trades that are still queued.

use kairn_member_api::types::{TradeRequest, TradeState};
use kairn_protocol::{Command, Event, MemberId, Parameters, Query, TradeReference, decode_events};
use reqwest::StatusCode;
use serde_json::{Value, json};

use crate::{fixture::*, process_fixture::*, proxy::*, request_order::*};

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
async fn counterparty_hold_of_a_queued_trade_applies_at_its_acceptance() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    let request = json!({ "instruction": "hold", "counterparty": get_bic(SELLER) });
    confirm_request(&buyer, "instructions", request).await;
    accept_queued_trades(&fixture, &buyer).await;
    assert!(is_held(&buyer, "T").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_repeat_of_a_settled_trade_cannot_be_held() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, _seller) = fixture.start_members().await;
    buyer.api.submit_trades(&[fixture.create_trade("SETTLED", 1)]).await.unwrap();
    wait_for_state(&buyer.api, "SETTLED", TradeState::Settled).await;
    fill_paused_batch(&fixture, &buyer, &["T", "SETTLED"].map(String::from)).await;
    let request = begin_request(&buyer, "commands", build_request("hold", "SETTLED")).await;
    assert_eq!(send_request(request).await.0, StatusCode::UNPROCESSABLE_ENTITY);
    let request = json!({ "instruction": "hold", "trades": [{ "trade_id": "SETTLED" }] });
    assert_eq!(confirm_request(&buyer, "instructions", request).await["failed_count"], 1);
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
    let fixture = ProcessFixture::start_today().await;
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

/// Starts the buyer, with a gate for its queries and a queued trade `T`.
async fn start_gated_buyer(fixture: &ProcessFixture) -> (MemberProcess, QueryGate) {
    let query_gate = QueryGate::default();
    let gates = (PageGate::default(), query_gate.clone());
    let config = start_gated_proxy(fixture, BUYER, |_| {}, gates).await;
    let buyer = MemberProcess::start(config).await;
    fill_paused_batch(fixture, &buyer, &["T".to_owned()]).await;
    (buyer, query_gate)
}

/// Sends an instruction for a counterparty, and runs `step` after the node has listed its queued trades.
async fn instruct_around_step(
    gated_buyer: (&MemberProcess, &QueryGate),
    request: Value,
    step: impl Future<Output = ()>,
) -> Value {
    // The request's second query of the log's end follows that list.
    let mut query_count = 0;
    let is_delayed = |query: &Query| {
        query_count += usize::from(matches!(query, Query::Identity));
        query_count == 2
    };
    instruct_around_query(gated_buyer, request, is_delayed, step).await
}

fn is_id_search(query: &Query) -> bool {
    matches!(query, Query::TradeDates { .. })
}

/// Sends a bulk instruction, and runs `step` before its first query that satisfies `is_delayed`.
async fn instruct_around_query(
    (buyer, query_gate): (&MemberProcess, &QueryGate),
    request: Value,
    mut is_delayed: impl FnMut(&Query) -> bool,
    step: impl Future<Output = ()>,
) -> Value {
    let (sender, mut queries) = tokio::sync::mpsc::unbounded_channel();
    *query_gate.lock() = Some(sender);
    let run_step = async {
        let (delayed_query, guard) = loop {
            let (query, guard) = queries.recv().await.unwrap();
            if is_delayed(&query) {
                break (query, guard);
            }
        };
        // The node repeats an unanswered query after a second, and `step` may take longer. Other
        // queries than a search must pass, because the outbox sends them too.
        let mut guards = vec![guard];
        let delay_repeats = async {
            while let Some((query, guard)) = queries.recv().await {
                guards.extend((is_id_search(&query) && query == delayed_query).then_some(guard));
            }
        };
        tokio::select! {
            () = step => {}
            () = delay_repeats => unreachable!("query_gate has the sender"),
        }
        drop((query_gate.lock().take(), queries, guards));
    };
    tokio::join!(confirm_request(buyer, "instructions", request), await_bounded(run_step)).0
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_release_that_lets_a_queued_trade_settle_counts_as_applied() {
    let fixture = ProcessFixture::start_today().await;
    let _seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let (buyer, query_gate) = start_gated_buyer(&fixture).await;
    confirm_request(&buyer, "commands", build_request("hold", "T")).await;
    let request = json!({ "instruction": "release", "trades": [{ "trade_id": "T" }] });
    let acceptance = async {
        accept_queued_trades(&fixture, &buyer).await;
        let resumption = Command::SetPaused { is_paused: false };
        fixture.connect("operator").execute(&resumption).await.unwrap();
    };
    let report =
        instruct_around_query((&buyer, &query_gate), request, is_id_search, acceptance).await;
    assert_eq!([&report["applied_count"], &report["failed_count"]], [1, 0], "{report}");
    wait_for_state(&buyer.api, "T", TradeState::Settled).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn release_for_a_counterparty_counts_each_released_trade() {
    let fixture = ProcessFixture::start_today().await;
    let _seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let (buyer, query_gate) = start_gated_buyer(&fixture).await;
    let [hold, release] =
        ["hold", "release"].map(|it| json!({ "instruction": it, "counterparty": get_bic(SELLER) }));
    confirm_request(&buyer, "instructions", hold).await;
    let run_batch = async {
        accept_queued_trades(&fixture, &buyer).await;
        let operator = fixture.connect("operator");
        let get_pipeline = async || operator.get_status().await.unwrap().pipeline;
        let last_batch = get_pipeline().await.last_frozen.next().next();
        operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
        // It adds no trade, so the counts also hold if the request continues earlier.
        wait_until(async || (get_pipeline().await.last_settled >= last_batch).then_some(())).await;
    };
    let report = instruct_around_step((&buyer, &query_gate), release, run_batch).await;
    assert_eq!([&report["applied_count"], &report["failed_count"]], [2, 0], "{report}");
    // Nobody cancels, so both have then settled. Unlike a look-up, this needs no read of history.
    let count_pending =
        async || buyer.api.list_pending(None, 1).await.ok().map(|it| it.total_count);
    wait_until(async || (count_pending().await? == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn release_for_a_counterparty_includes_a_rejected_row_that_is_accepted_meanwhile() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, query_gate) = start_gated_buyer(&fixture).await;
    let [hold, release] =
        ["hold", "release"].map(|it| json!({ "instruction": it, "counterparty": get_bic(SELLER) }));
    confirm_request(&buyer, "instructions", hold).await;
    let operator = fixture.connect("operator");
    let create_suspension = |is_suspended| Command::SetSuspended { member: SELLER, is_suspended };
    operator.execute(&create_suspension(true)).await.unwrap();
    accept_queued_trades(&fixture, &buyer).await;
    operator.execute(&create_suspension(false)).await.unwrap();
    fill_paused_batch(&fixture, &buyer, &["QUEUED".to_owned()]).await;
    let submit_again = async {
        accept_queued_trades(&fixture, &buyer).await;
        buyer.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
        assert!(is_held(&buyer, "T").await);
    };
    let report = instruct_around_step((&buyer, &query_gate), release, submit_again).await;
    assert_eq!([&report["applied_count"], &report["failed_count"]], [3, 0], "{report}");
    assert!(!is_held(&buyer, "T").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_hold_instructs_the_pending_trades_before_the_queued_ones() {
    let fixture = ProcessFixture::start_today().await;
    let trade_ids = Vec::from_iter((0..10_000).map(|index| format!("T{index}")));
    let buyer = queue_during_pause(&fixture, &trade_ids).await;
    let request = json!({ "instruction": "hold", "counterparty": get_bic(SELLER) });
    let report = confirm_request(&buyer, "instructions", request).await;
    assert_eq!([&report["applied_count"], &report["failed_count"]], [10_001, 0], "{report}");
    let mut stream = fixture.connect(&get_bic(BUYER)).subscribe(BUYER.into(), 0);
    let mut first_items = Vec::new();
    while first_items.len() < 3 {
        let page = await_bounded(stream.next_page()).await.unwrap();
        first_items.extend(decode_events(&page.frames).filter_map(|event| {
            let Event::CommandRecorded(recorded) = event.unwrap().1 else { return None };
            let Ok(Command::InstructTrades(items)) = recorded.command.decode_command() else {
                return None;
            };
            Some(items[0].0)
        }));
    }
    // Two commands are in flight together, in either order.
    assert!(
        first_items[..2].iter().any(|it| matches!(it, TradeReference::Number(_))),
        "{first_items:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn release_for_a_counterparty_includes_a_row_that_was_rejected_while_held() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    let [hold, release] =
        ["hold", "release"].map(|it| json!({ "instruction": it, "counterparty": get_bic(SELLER) }));
    confirm_request(&buyer, "instructions", hold).await;
    let operator = fixture.connect("operator");
    let create_suspension = |is_suspended| Command::SetSuspended { member: SELLER, is_suspended };
    operator.execute(&create_suspension(true)).await.unwrap();
    accept_queued_trades(&fixture, &buyer).await;
    operator.execute(&create_suspension(false)).await.unwrap();
    assert_eq!(confirm_request(&buyer, "instructions", release).await["applied_count"], 1);
    buyer.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    assert!(!is_held(&buyer, "T").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_with_hold_is_held_from_its_acceptance_until_a_release() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["OTHER".to_owned()]).await;
    let _seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let trade = TradeRequest { hold: true, ..fixture.create_trade("T", 1) };
    confirm_request(&buyer, "trades?timeout_ms=100", json!({ "trades": [trade] })).await;
    let queued = buyer.api.list_queued().await.unwrap();
    let file = String::from_utf8(kairn_member_api::format_trade_file(&queued)).unwrap();
    let flags = Vec::from_iter(file.lines().filter_map(|line| line.rsplit(',').next()));
    assert_eq!(flags, ["hold", "false", "true"]);
    accept_queued_trades(&fixture, &buyer).await;
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    wait_for_roll(&buyer.api, "T", "own_hold").await;
    confirm_request(&buyer, "commands", build_request("release", "T")).await;
    wait_for_state(&buyer.api, "T", TradeState::Settled).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cancellation_right_after_a_failback_withdraws_a_queued_trade() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["SINGLE", "LISTED"].map(String::from)).await;
    let standby = start_standby(&buyer).await;
    standby.api.promote_node().await.unwrap();
    buyer.api.promote_node().await.unwrap();
    let result = confirm_request(&buyer, "commands", build_request("cancel", "SINGLE")).await;
    assert_eq!(result["is_withdrawn"], true, "{result}");
    let request = json!({ "instruction": "cancel", "trades": [{ "trade_id": "LISTED" }] });
    assert_eq!(confirm_request(&buyer, "instructions", request).await["withdrawn_count"], 1);
    assert_eq!(buyer.api.list_queued().await.unwrap().total_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn release_for_a_counterparty_skips_an_id_that_is_accepted_with_another() {
    let (fixture, third) = (ProcessFixture::start_today().await, MemberId(2));
    let admission = Command::AdmitMembers(vec![create_admission(third)]);
    fixture.connect("operator").execute(&admission).await.unwrap();
    let (buyer, query_gate) = start_gated_buyer(&fixture).await;
    let mut trade = fixture.create_trade("T", 1);
    trade.seller = get_bic(third);
    confirm_request(&buyer, "trades?timeout_ms=100", json!({ "trades": [trade] })).await;
    confirm_request(&buyer, "commands", build_request("hold", "T")).await;
    let request = json!({ "instruction": "release", "counterparty": get_bic(third) });
    let acceptance = accept_queued_trades(&fixture, &buyer);
    instruct_around_step((&buyer, &query_gate), request, acceptance).await;
    assert!(is_held(&buyer, "T").await);
}

async fn queue_trade_of_yesterday(fixture: &ProcessFixture, buyer: &MemberProcess, trade_id: &str) {
    let mut trade = fixture.create_trade(trade_id, 1);
    trade.trade_date = kairn_protocol::TradeDate(fixture.date.0 - 1).to_string();
    let response =
        confirm_request(buyer, "trades?timeout_ms=100", json!({ "trades": [trade] })).await;
    assert_eq!(response["results"][0]["status"], "queued");
}
