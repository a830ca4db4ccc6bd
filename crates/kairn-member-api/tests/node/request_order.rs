//! A request that was delayed on its way to the ledger overrides no later one.

use kairn_api::load_secret;
use kairn_member::MemberConfig;
use kairn_member_api::types::*;
use kairn_protocol::{Command, Parameters};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};

use crate::{fixture::*, process_fixture::*};

pub fn create_request(member: &MemberProcess, method: Method, path: &str) -> RequestBuilder {
    let api = member.config.api.as_ref().unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let request = client.request(method, format!("http://{}/v1/{path}", api.listen_address));
    request.bearer_auth(load_secret(&api.token_file).unwrap())
}

/// Returns a request with the order token of this moment, for the caller to send later.
pub async fn begin_request(member: &MemberProcess, path: &str, body: Value) -> RequestBuilder {
    let (_, response) = send_request(create_request(member, Method::GET, "order-token")).await;
    let token = response["order_token"].as_str().unwrap_or_default();
    let method = if path == "funding" { Method::PUT } else { Method::POST };
    let request = create_request(member, method, path).header("Order-Token", token);
    request.header("Idempotency-Key", rand::random::<u64>()).json(&body)
}

pub async fn send_request(request: RequestBuilder) -> (StatusCode, Value) {
    let response = request.send().await.unwrap();
    (response.status(), response.json().await.unwrap())
}

pub async fn confirm_request(member: &MemberProcess, path: &str, body: Value) -> Value {
    let (status, body) = send_request(begin_request(member, path, body).await).await;
    assert_eq!(status, StatusCode::OK, "{body}");
    body
}

pub async fn assert_refused(request: RequestBuilder, expected_code: &str) {
    let (status, body) = send_request(request).await;
    assert_eq!((status, &body["code"]), (StatusCode::CONFLICT, &json!(expected_code)), "{body}");
}

pub async fn is_held(member: &MemberProcess, trade_id: &str) -> bool {
    member.api.get_projection(None).await.unwrap();
    member.api.get_trade(trade_id, None).await.unwrap().pending.unwrap().is_held
}

pub async fn start_standby(primary: &MemberProcess) -> MemberProcess {
    let mut config = primary.config.clone();
    config.api.as_mut().unwrap().listen_address = find_free_address();
    config.data_directory.set_file_name("standby");
    MemberProcess::start(MemberConfig { standby: true, ..config }).await
}

/// Keeps the collecting batch open for an hour.
async fn postpone_close(fixture: &ProcessFixture) {
    let first_close_ms = fixture.network.genesis.time_ms + 3_600_000;
    fixture.connect("operator").execute(&Command::SetSchedule { first_close_ms }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_copy_of_a_rejected_trade_is_refused() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let operator = fixture.connect("operator");
    let unlisted = TradeRequest { isin: "DE0007164600".to_owned(), ..fixture.create_trade("U", 1) };
    let listing = Command::ListInstruments {
        issuer: kairn_protocol::IssuerId(1),
        isins: vec![unlisted.isin.clone()],
    };
    let create_suspension = |is_suspended| Command::SetSuspended { member: SELLER, is_suspended };
    operator.execute(&create_suspension(true)).await.unwrap();
    // The network rejects the first trade, and the node the second.
    for (trade, remedy) in
        [(fixture.create_trade("T", 1), create_suspension(false)), (unlisted, listing)]
    {
        let body = json!({ "trades": [trade] });
        let delayed = begin_request(&buyer, "trades", body.clone()).await;
        let response = confirm_request(&buyer, "trades", body.clone()).await;
        assert_eq!(response["results"][0]["status"], "rejected");
        operator.execute(&remedy).await.unwrap();
        assert_refused(delayed, "stale_order_token").await;
        let response = confirm_request(&buyer, "trades", body).await;
        assert_eq!(response["results"][0]["status"], "accepted");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_command_or_funding_setting_is_superseded_by_a_later_one() {
    let fixture = ProcessFixture::start_today().await;
    postpone_close(&fixture).await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    buyer.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    let instruct = |action| json!({ "action": action, "trade_id": "T" });
    let set_limit = |limit| json!({ "action": "set_agreements", "agreements": [{ "submitter": get_bic(SELLER), "limit": limit }] });
    let cases = [
        ("funding", json!({ "is_enabled": true }), json!({ "is_enabled": false })),
        ("commands", instruct("cancel"), instruct("release")),
        ("commands", instruct("release"), instruct("hold")),
        ("commands", set_limit("unlimited"), set_limit("revoked")),
        (
            "commands",
            json!({ "action": "authorise", "asset": "EUR", "amount": "9" }),
            json!({ "action": "revoke", "asset": "EUR" }),
        ),
    ];
    for (path, earlier, later) in cases {
        let (delayed, delayed_copy) = (
            begin_request(&buyer, path, earlier).await,
            begin_request(&buyer, path, later.clone()).await,
        );
        confirm_request(&buyer, path, later).await;
        assert_refused(delayed, "superseded").await;
        assert_eq!(send_request(delayed_copy).await.0, StatusCode::OK);
    }
    // A further hold does not make a superseded cancellation valid again.
    let delayed = begin_request(&buyer, "commands", instruct("cancel")).await;
    confirm_request(&buyer, "commands", instruct("release")).await;
    confirm_request(&buyer, "commands", instruct("hold")).await;
    assert_refused(delayed, "superseded").await;
    assert!(is_held(&buyer, "T").await);
    assert!(!buyer.api.get_status().await.unwrap().is_funding_enabled);

    // A new process does not know the later requests, but still gives a repeat its stored result.
    let applied = begin_request(&buyer, "commands", instruct("hold")).await;
    assert_eq!(send_request(applied.try_clone().unwrap()).await.0, StatusCode::OK);
    let delayed = begin_request(&buyer, "commands", instruct("release")).await;
    let _buyer = MemberProcess::start(buyer.stop().await).await;
    assert_refused(delayed, "stale_order_token").await;
    let (_, request) = applied.build_split();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    assert_eq!(client.execute(request.unwrap()).await.unwrap().status(), StatusCode::OK);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_revocation_leaves_a_later_increase() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let revocation = json!({ "action": "revoke", "asset": "EUR" });
    let delayed = begin_request(&buyer, "commands", revocation).await;
    let increase = json!({ "action": "authorise", "asset": "EUR", "amount": "9" });
    confirm_request(&buyer, "commands", increase).await;
    let (_, body) = send_request(delayed).await;
    assert_eq!(body["revoked_amount"], "0");
    assert_eq!(buyer.api.get_balances().await.unwrap().holdings[0].standing_cap, U64(9));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_keeps_its_position_across_a_key_rotation() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let resume = begin_request(&buyer, "funding", json!({ "is_enabled": true })).await;
    let stop = begin_request(&buyer, "funding", json!({ "is_enabled": false })).await;
    buyer.api.rotate_key().await.unwrap();
    wait_until(async || buyer.api.get_projection(None).await.ok()).await;
    assert_eq!(send_request(stop).await.0, StatusCode::OK);
    assert_refused(resume, "superseded").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_bulk_release_skips_the_trades_that_were_held_later() {
    let fixture = ProcessFixture::start_today().await;
    postpone_close(&fixture).await;
    let (buyer, seller) = fixture.start_members().await;
    let trades = ["early", "late", "conflict"].map(|trade_id| fixture.create_trade(trade_id, 1));
    seller.api.submit_trades(&trades).await.unwrap();
    let hold = |trade_id| json!({ "action": "hold", "trade_id": trade_id });
    confirm_request(&buyer, "commands", hold("early")).await;
    let release = json!({ "instruction": "release", "counterparty": get_bic(SELLER) });
    let delayed = begin_request(&buyer, "instructions", release.clone()).await;
    confirm_request(&buyer, "commands", hold("late")).await;
    buyer.api.submit_trades(&[fixture.create_trade("conflict", 2)]).await.unwrap();
    let (_, report) = send_request(delayed).await;
    assert_eq!((&report["applied_count"], &report["failed_count"]), (&json!(1), &json!(2)));
    for (trade_id, expected) in [("early", false), ("late", true), ("conflict", true)] {
        assert_eq!(is_held(&buyer, trade_id).await, expected, "{trade_id}");
    }

    // The delayed request would select trades that arrive after its repeat.
    let cancel = json!({ "instruction": "cancel", "counterparty": get_bic(SELLER) });
    let delayed = begin_request(&buyer, "instructions", cancel.clone()).await;
    confirm_request(&buyer, "instructions", cancel).await;
    assert_refused(delayed, "superseded").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conflicting_row_that_is_queued_in_transit_or_repeated_undoes_no_release() {
    let fixture = ProcessFixture::start_today().await;
    postpone_close(&fixture).await;
    let (buyer, seller) = fixture.start_members().await;
    seller.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    let conflict = json!({ "trades": [fixture.create_trade("T", 2)] });
    let release = json!({ "action": "release", "trade_id": "T" });
    let in_transit = begin_request(&buyer, "trades", conflict.clone()).await;
    let first_token =
        in_transit.try_clone().unwrap().build().unwrap().headers()["Order-Token"].clone();
    confirm_request(&buyer, "commands", release.clone()).await;
    let (_, response) = send_request(in_transit).await;
    assert_eq!(response["results"][0]["status"], "rejected");
    assert!(
        !is_held(&buyer, "T").await
            && response["results"][0]["is_counterparty_trade_held"].is_null()
    );

    let buyer = MemberProcess::start(buyer.stop().await).await;
    let repeat = begin_request(&buyer, "trades", conflict.clone()).await;
    assert_eq!(
        send_request(repeat.header("First-Order-Token", first_token)).await.0,
        StatusCode::OK
    );
    assert!(!is_held(&buyer, "T").await);

    let (buyer, reconnection) = fixture.spawn_disconnected(&buyer.stop().await).await;
    wait_until(async || buyer.api.list_queued().await.ok()).await;
    let response = confirm_request(&buyer, "trades?timeout_ms=0", conflict).await;
    assert_eq!(response["results"][0]["status"], "queued");
    reconnection.cancel();
    buyer.wait_until_ready().await;
    confirm_request(&buyer, "commands", release).await;
    wait_until(async || (buyer.api.list_queued().await.unwrap().total_count == 0).then_some(()))
        .await;
    assert!(!is_held(&buyer, "T").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_starts_during_an_outage_queues_and_lists_the_rows_with_known_names() {
    let fixture = ProcessFixture::start_today().await;
    let config = MemberProcess::start(fixture.create_config(BUYER)).await.stop().await;
    let (buyer, reconnection) = fixture.spawn_disconnected(&config).await;
    wait_until(async || buyer.api.list_queued().await.ok()).await;
    let unlisted = TradeRequest { isin: "DE0007164600".to_owned(), ..fixture.create_trade("U", 1) };
    let body = json!({ "trades": [unlisted, fixture.create_trade("T", 1)] });
    let results = &confirm_request(&buyer, "trades?timeout_ms=0", body.clone()).await["results"];
    assert_eq!([&results[0]["status"], &results[1]["status"]], ["unknown", "queued"]);
    let queued = buyer.api.list_queued().await.unwrap();
    assert_eq!(json!(queued.trades), json!([fixture.create_trade("T", 1)]));
    reconnection.cancel();
    buyer.wait_until_ready().await;
    let results = &confirm_request(&buyer, "trades", body).await["results"];
    assert_eq!([&results[0]["status"], &results[1]["status"]], ["rejected", "duplicate"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn default_agreement_covers_a_later_member_and_no_delayed_request_undoes_it() {
    let (fixture, third) = (ProcessFixture::start_today().await, kairn_protocol::MemberId(2));
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let [revocation, grant] = ["revoked", "unlimited"]
        .map(|limit| json!({ "action": "set_default_agreement", "limit": limit }));
    let delayed = begin_request(&buyer, "commands", revocation).await;
    confirm_request(&buyer, "commands", grant).await;
    assert_refused(delayed, "superseded").await;
    fixture
        .connect("operator")
        .execute(&Command::AdmitMembers(vec![create_admission(third)]))
        .await
        .unwrap();
    let newcomer = MemberProcess::start(fixture.create_config(third)).await;
    let submit_trade = async |trade_id| {
        let trade = TradeRequest { seller: get_bic(third), ..fixture.create_trade(trade_id, 1) };
        newcomer.api.submit_trades(&[trade]).await.unwrap()[0].status
    };
    assert_eq!(submit_trade("T1").await, SubmissionStatus::Accepted);
    wait_for_roll(&buyer.api, "T1", "own_unmatched").await;

    let agreements = [json!({ "submitter": get_bic(third), "limit": "revoked" })];
    confirm_request(
        &buyer,
        "commands",
        json!({ "action": "set_agreements", "agreements": agreements }),
    )
    .await;
    assert_eq!(submit_trade("T2").await, SubmissionStatus::Rejected);
    let expected = DefaultAgreement {
        limit: AgreementLimitView::Unlimited,
        revoked_submitters: vec![get_bic(third)],
    };
    assert_eq!(buyer.api.get_default_agreement().await.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_promotion_undoes_no_later_one() {
    let fixture = ProcessFixture::start_today().await;
    let primary = MemberProcess::start(fixture.create_config(BUYER)).await;
    let standby = start_standby(&primary).await;
    let delayed = begin_request(&standby, "promotion", Value::Null).await;
    standby.api.promote_node().await.unwrap();
    let has_role = async |role| primary.api.get_status().await.unwrap().role == role;
    wait_until(async || has_role(NodeRoleView::Superseded).await.then_some(())).await;
    primary.api.promote_node().await.unwrap();
    wait_until(async || {
        let status = standby.api.get_status().await.unwrap();
        (status.role == NodeRoleView::Superseded).then_some(())
    })
    .await;
    assert_refused(delayed, "stale_order_token").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promotion_of_the_active_node_makes_a_delayed_one_of_the_standby_stale() {
    let fixture = ProcessFixture::start_today().await;
    let primary = MemberProcess::start(fixture.create_config(BUYER)).await;
    let standby = start_standby(&primary).await;
    let delayed = begin_request(&standby, "promotion", Value::Null).await;
    let stop = begin_request(&primary, "funding", json!({ "is_enabled": false })).await;
    primary.api.promote_node().await.unwrap();
    assert_refused(delayed, "stale_order_token").await;
    assert_eq!(send_request(stop).await.0, StatusCode::OK);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_apply_once_while_the_active_node_is_promoted_repeatedly() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, _seller) = fixture.start_members().await;
    let promote = async {
        loop {
            buyer.api.promote_node().await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(rand::random_range(0..30))).await;
        }
    };
    let send_requests = async |client_index| {
        for index in 0..10 {
            let trade = fixture.create_trade(&format!("T{client_index}-{index}"), 1);
            let response = confirm_request(&buyer, "trades", json!({ "trades": [trade] })).await;
            assert_eq!(response["results"][0]["status"], "accepted");
            let withdrawal = json!({ "action": "withdraw", "asset": "EUR", "amount": "1000" });
            confirm_request(&buyer, "commands", withdrawal).await;
        }
    };
    tokio::select! {
        () = promote => {}
        _ = futures::future::join_all((0..4).map(send_requests)) => {}
    }
    let client = fixture.connect(&get_bic(BUYER));
    wait_until(async || {
        let balance = client.get_account(BUYER).await.unwrap().holdings[0].balance;
        (OPENING_BALANCE - balance == 40_040).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_of_a_starting_node_undoes_no_later_takeover() {
    let fixture = ProcessFixture::start_today().await;
    let primary = MemberProcess::start(fixture.create_config(BUYER)).await;
    let standby = start_standby(&primary).await;
    let (primary, reconnection) = fixture.spawn_disconnected(&primary.stop().await).await;
    let delayed = begin_request(&primary, "promotion", Value::Null).await;
    standby.api.promote_node().await.unwrap();
    reconnection.cancel();
    primary.wait_until_ready().await;
    assert_refused(delayed, "stale_order_token").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_of_a_starting_node_is_valid_only_if_its_directory_was_the_last_active_one() {
    let fixture = ProcessFixture::start_today().await;
    let resume = json!({ "is_enabled": true });
    let config = MemberProcess::start(fixture.create_config(BUYER)).await.stop().await;
    let (mut active, reconnection) = fixture.spawn_disconnected(&config).await;
    let delayed = begin_request(&active, "funding", resume.clone()).await;
    reconnection.cancel();
    active.wait_until_ready().await;
    assert_eq!(send_request(delayed).await.0, StatusCode::OK);

    for name in ["copy", "empty"] {
        let data_directory = config.data_directory.with_file_name(name);
        if name == "copy" {
            std::fs::create_dir(&data_directory).unwrap();
            for file in ["role", "last-run"] {
                std::fs::copy(config.data_directory.join(file), data_directory.join(file)).unwrap();
            }
        }
        let config = MemberConfig { data_directory, ..config.clone() };
        let (successor, reconnection) = fixture.spawn_disconnected(&config).await;
        let delayed = begin_request(&successor, "funding", resume.clone()).await;
        active.api.set_funding_enabled(false).await.unwrap();
        reconnection.cancel();
        successor.wait_until_ready().await;
        assert_refused(delayed, "stale_order_token").await;
        active = successor;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_of_a_starting_node_is_stale_on_a_clone_with_the_same_path() {
    for has_run_as_standby in [false, true] {
        let fixture = ProcessFixture::start_today().await;
        let config = fixture.create_config(BUYER);
        let original = MemberProcess::start(config.clone()).await;
        let paths = ["role", "last-run"].map(|name| config.data_directory.join(name));
        let snapshot = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        // The clone has no evidence of this stop, or of the end of the original.
        original.api.set_funding_enabled(false).await.unwrap();
        original.stop().await;
        paths.iter().zip(snapshot).for_each(|(path, data)| std::fs::write(path, data).unwrap());
        if has_run_as_standby {
            MemberProcess::start(MemberConfig { standby: true, ..config.clone() })
                .await
                .stop()
                .await;
        }
        let (clone, reconnection) = fixture.spawn_disconnected(&config).await;
        let delayed = begin_request(&clone, "funding", json!({ "is_enabled": true })).await;
        reconnection.cancel();
        clone.wait_until_ready().await;
        assert_refused(delayed, "stale_order_token").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn delayed_key_rotation_does_not_replace_a_later_key() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let delayed = begin_request(&buyer, "key-rotation", Value::Null).await;
    let applied = begin_request(&buyer, "key-rotation", Value::Null).await;
    assert_eq!(send_request(applied.try_clone().unwrap()).await.0, StatusCode::OK);
    for request in [delayed, applied] {
        assert_refused(request, "superseded").await;
    }
    buyer.api.rotate_key().await.unwrap();
}

/// Pauses a network whose batch is full with `ACCEPTED`. Returns the buyer, which has queued `trade_ids`.
pub async fn queue_during_pause(fixture: &ProcessFixture, trade_ids: &[String]) -> MemberProcess {
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    fill_paused_batch(fixture, &buyer, trade_ids).await;
    buyer
}

pub async fn fill_paused_batch(
    fixture: &ProcessFixture,
    buyer: &MemberProcess,
    trade_ids: &[String],
) {
    let parameters =
        Parameters { max_batch_trades: 1, ..fixture.network.genesis.parameters.clone() };
    for command in [Command::SetParameters(parameters), Command::SetPaused { is_paused: true }] {
        fixture.connect("operator").execute(&command).await.unwrap();
    }
    buyer.api.submit_trades(&[fixture.create_trade("ACCEPTED", 1)]).await.unwrap();
    queue_trades(fixture, buyer, trade_ids).await;
}

pub async fn queue_trades(fixture: &ProcessFixture, member: &MemberProcess, trade_ids: &[String]) {
    let trades = Vec::from_iter(trade_ids.iter().map(|id| fixture.create_trade(id, 1)));
    let response =
        confirm_request(member, "trades?timeout_ms=100", json!({ "trades": trades })).await;
    assert_eq!(response["results"][0]["status"], "queued");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_instruction_during_a_pause_withdraws_signed_and_unsigned_trades() {
    let fixture = ProcessFixture::start_today().await;
    let trade_ids = Vec::from_iter((0..5000).map(|index| format!("T{index}")));
    let buyer = queue_during_pause(&fixture, &trade_ids).await;
    let get_counts = |report: Value| {
        ["applied_count", "withdrawn_count", "failed_count"]
            .map(|name| report[name].as_u64().unwrap())
    };
    let trades = ["T0", "T4999", "ACCEPTED", "UNKNOWN"].map(|id| json!({ "trade_id": id }));
    let listed = json!({ "instruction": "hold", "trades": trades });
    assert_eq!(get_counts(confirm_request(&buyer, "instructions", listed).await), [3, 0, 1]);
    assert!(is_held(&buyer, "ACCEPTED").await);
    let listed = json!({ "instruction": "cancel", "trades": trades });
    assert_eq!(get_counts(confirm_request(&buyer, "instructions", listed).await), [3, 2, 1]);
    assert_eq!(buyer.api.list_queued().await.unwrap().total_count, 4998);
    let all = json!({ "instruction": "cancel", "counterparty": get_bic(SELLER) });
    assert_eq!(get_counts(confirm_request(&buyer, "instructions", all).await), [4999, 4998, 0]);
    assert_eq!(buyer.api.list_queued().await.unwrap().total_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_or_delayed_instruction_does_not_withdraw_a_later_submission() {
    let (fixture, trade_ids) = (ProcessFixture::start_today().await, ["T".to_owned()]);
    // The refused trades fill the window, so each later row stays queued.
    let refused_ids = Vec::from_iter((0..4096).map(|index| format!("F{index}")));
    let buyer = queue_during_pause(&fixture, &refused_ids).await;
    queue_trades(&fixture, &buyer, &trade_ids).await;
    let begin_instruction = async |action| {
        begin_request(&buyer, "commands", json!({ "action": action, "trade_id": "T" })).await
    };
    let cancellation = begin_instruction("cancel").await;
    let delayed = [begin_instruction("hold").await, begin_instruction("cancel").await];
    for _ in 0..2 {
        let (_, result) = send_request(cancellation.try_clone().unwrap()).await;
        assert_eq!(result["is_withdrawn"], true, "{result}");
        queue_trades(&fixture, &buyer, &trade_ids).await;
    }
    let [delayed_hold, delayed_cancellation] = delayed;
    assert_refused(delayed_cancellation, "superseded").await;
    // A hold applies to a queued trade, and leaves it queued.
    let (status, result) = send_request(delayed_hold).await;
    assert!(status == StatusCode::OK && result["is_withdrawn"] != true, "{result}");
    let (_, result) = send_request(cancellation).await;
    assert_eq!(result["is_withdrawn"], true, "{result}");
    assert_eq!(buyer.api.list_queued().await.unwrap().total_count, 4097);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_submission_of_a_withdrawn_trade_is_rejected() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    let cancellation =
        begin_request(&buyer, "commands", json!({ "action": "cancel", "trade_id": "T" })).await;
    for _ in 0..2 {
        let (_, result) = send_request(cancellation.try_clone().unwrap()).await;
        assert_eq!(result["is_withdrawn"], true, "{result}");
    }
    fixture.connect("operator").execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    let results = buyer.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    assert!(results[0].reason.as_ref().is_some_and(|it| it.contains("cancelled")), "{results:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn withdrawn_trade_is_not_sent_again_from_an_old_outbox() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    let (config, old_directory) = (buyer.stop().await, fixture.directory.path().join("old"));
    let copy = std::process::Command::new("cp")
        .arg("-a")
        .args([&config.data_directory, &old_directory])
        .status();
    assert!(copy.unwrap().success());
    let buyer = MemberProcess::start(config).await;
    let result =
        confirm_request(&buyer, "commands", json!({ "action": "cancel", "trade_id": "T" })).await;
    assert_eq!([&result["is_withdrawn"], &result["is_cancellation_complete"]], [true, true]);
    let mut config = buyer.stop().await;
    config.data_directory = old_directory;
    let buyer = MemberProcess::start(config).await;
    wait_until(async || (buyer.api.list_queued().await.unwrap().total_count == 0).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_amendment_does_not_block_the_release_of_an_own_trade() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = queue_during_pause(&fixture, &["T".to_owned()]).await;
    confirm_request(&buyer, "commands", json!({ "action": "hold", "trade_id": "ACCEPTED" })).await;
    let amendment = json!({ "trades": [fixture.create_trade("ACCEPTED", 2)] });
    let response = confirm_request(&buyer, "trades?timeout_ms=100", amendment).await;
    assert_eq!(response["results"][0]["status"], "queued");
    confirm_request(&buyer, "commands", json!({ "action": "release", "trade_id": "ACCEPTED" }))
        .await;
    assert!(!is_held(&buyer, "ACCEPTED").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promotion_waits_for_a_standby_that_is_starting() {
    let fixture = ProcessFixture::start_today().await;
    let config = MemberProcess::start(fixture.create_config(BUYER)).await.stop().await;
    let config = MemberConfig { standby: true, ..config };
    let (standby, reconnection) = fixture.spawn_disconnected(&config).await;
    let mut promotion = std::pin::pin!(standby.api.promote_node());
    let delay = std::time::Duration::from_millis(100);
    assert!(tokio::time::timeout(delay, &mut promotion).await.is_err());
    reconnection.cancel();
    promotion.await.unwrap();
}
