//! The back-office API, as a back office uses it.

use kairn_api::{generate_key_file, load_key, load_secret, save_secret};
use kairn_member::{MemberConfig, TlsConfig};
use kairn_member_api::{ApiClient, types::*};
use kairn_protocol::TradeDate;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{fixture::*, process_fixture::*};

/// Not representable as a JSON number in JavaScript.
const LARGE_AMOUNT: u64 = (1 << 53) + 1;

pub async fn send_json(
    member: &MemberProcess,
    method: Method,
    path: &str,
    token: Option<&str>,
    body: Value,
) -> (StatusCode, String) {
    let api = member.config.api.as_ref().unwrap();
    let token = token.map_or_else(|| load_secret(&api.token_file).unwrap(), str::to_owned);
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let request = client.request(method, format!("http://{}{path}", api.listen_address));
    let response = request.bearer_auth(token).json(&body).send().await.unwrap();
    (response.status(), response.text().await.unwrap())
}

fn create_withdrawal(amount: u64) -> CommandRequest {
    CommandRequest::Withdraw { asset: "EUR".to_owned(), amount: U64(amount) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trade_goes_from_submission_to_verified_settlement() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let trade = fixture.create_trade("A/1 ?&#", LARGE_AMOUNT);
    let trades = [
        trade.clone(),
        TradeRequest { isin: "XX0000000000".to_owned(), ..trade.clone() },
        TradeRequest { trade_date: "08.01.2027".to_owned(), ..trade.clone() },
        TradeRequest { amount: U64(1), ..trade.clone() },
        trade.clone(),
    ];
    let results = seller.api.submit_trades(&trades).await.unwrap();
    let statuses: Vec<_> = results.iter().map(|result| result.status.to_string()).collect();
    assert_eq!(statuses, ["accepted", "rejected", "rejected", "rejected", "duplicate"]);
    assert_eq!(results[4].batch_id, results[0].batch_id);
    assert!(results[2].reason.as_ref().unwrap().contains("08.01.2027"));

    let details = wait_for_state(&buyer.api, &trade.trade_id, TradeState::Settled).await;
    let (_, balances) = send_json(&buyer, Method::GET, "/v1/balances", None, Value::Null).await;
    assert!(balances.contains(&format!("\"{}\"", OPENING_BALANCE - LARGE_AMOUNT)), "{balances}");
    assert_eq!(get_error_code(buyer.api.get_trade("absent", None).await), "not_found");

    let (mut cursor, mut accepted_ids) = (0, Vec::new());
    let transfers = wait_until(async || {
        let page = buyer.api.list_events(cursor, 1000).await.unwrap();
        cursor = page.next_cursor.0;
        page.events.into_iter().find_map(|event| {
            match event {
                EventView::TradeAccepted { trade, .. } => accepted_ids.push(trade.trade_id),
                EventView::Settled { batch_id, transfers, .. }
                    if Some(batch_id) == details.final_batch =>
                {
                    return Some(transfers);
                }
                _ => {}
            }
            None
        })
    });
    assert_eq!(transfers.await[0].amount, I128(-i128::from(LARGE_AMOUNT)));
    assert_eq!(accepted_ids, [trade.trade_id]);
    let (_, metrics) = send_json(&seller, Method::GET, "/metrics", None, Value::Null).await;
    assert!(metrics.contains("kairn_member_accepted_trades_total 1\n"), "{metrics}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_apply_once_per_idempotency_key() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let withdrawal = create_withdrawal(5);
    let (first, second) = tokio::join!(
        buyer.api.execute_command(&withdrawal, "w"),
        buyer.api.execute_command(&withdrawal, "w")
    );
    assert_eq!(first.unwrap(), second.unwrap());
    let buyer = MemberProcess::start(buyer.stop().await).await;
    let api = &buyer.api;
    api.execute_command(&withdrawal, "w").await.unwrap();
    assert_eq!(
        get_error_code(api.execute_command(&create_withdrawal(6), "w").await),
        "idempotency_key_reused"
    );
    assert_eq!(
        get_error_code(api.execute_command(&create_withdrawal(1 << 62), "large").await),
        "rejected"
    );
    assert_eq!(get_error_code(api.execute_command(&withdrawal, "").await), "invalid_request");
    api.execute_command(
        &CommandRequest::Authorise { asset: "EUR".to_owned(), amount: U64(9) },
        "a",
    )
    .await
    .unwrap();
    let expected = HoldingView {
        asset: "EUR".to_owned(),
        balance: U64(OPENING_BALANCE - 5),
        standing_cap: U64(9),
    };
    assert_eq!(api.get_balances().await.unwrap().holdings, [expected]);
    let revoked =
        api.execute_command(&CommandRequest::Revoke { asset: "EUR".to_owned() }, "r").await;
    assert_eq!(revoked.unwrap().revoked_amount, Some(U64(9)));
    let agreements = vec![AgreementView {
        submitter: get_bic(SELLER),
        limit: AgreementLimitView::Value(U64(3)),
        mode: Some(AgreementModeView::Trusted),
    }];
    api.execute_command(&CommandRequest::SetAgreements { agreements: agreements.clone() }, "s")
        .await
        .unwrap();
    assert_eq!(api.list_agreements().await.unwrap(), agreements);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pending_trades_are_held_released_and_cancelled() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    buyer.api.set_funding_enabled(false).await.unwrap();
    seller
        .api
        .submit_trades(&["held", "cancelled"].map(|trade_id| fixture.create_trade(trade_id, 10)))
        .await
        .unwrap();
    wait_for_roll(&buyer.api, "held", "own_not_authorised").await;
    let page = buyer.api.list_pending(None, 1).await.unwrap();
    assert_eq!((page.total_count, page.shortfalls[0].amount), (2, U128(20)));
    let last_page = buyer.api.list_pending(page.next.map(|next| next.0), 1).await.unwrap();
    assert_eq!((&*last_page.trades[0].trade.trade_id, last_page.next), ("cancelled", None));

    let (trade_id, trade_date) = ("held".to_owned(), Some(fixture.date.to_string()));
    let hold = CommandRequest::Hold { trade_id: trade_id.clone(), trade_date: trade_date.clone() };
    seller.api.execute_command(&hold, "hold").await.unwrap();
    let cancel = CommandRequest::Cancel { trade_id: "cancelled".to_owned(), trade_date: None };
    for (member, is_complete) in [(&buyer, false), (&seller, true)] {
        let result = member.api.execute_command(&cancel, "cancel").await.unwrap();
        assert_eq!(result.is_cancellation_complete, Some(is_complete));
    }
    buyer.api.set_funding_enabled(true).await.unwrap();
    wait_for_state(&buyer.api, "cancelled", TradeState::Cancelled).await;
    seller
        .api
        .execute_command(&CommandRequest::Release { trade_id, trade_date }, "release")
        .await
        .unwrap();
    wait_for_state(&buyer.api, "held", TradeState::Settled).await;
    assert_eq!(
        buyer.api.get_balances().await.unwrap().holdings[0].balance,
        U64(OPENING_BALANCE - 10)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trade_id_on_two_distant_dates_needs_the_date() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let trade = fixture.create_trade("T1", 1 << 62);
    let trade_date = TradeDate(fixture.date.0 - 40).to_string();
    let trades = [TradeRequest { trade_date, ..trade.clone() }, trade];
    let results = buyer.api.submit_trades(&trades).await.unwrap();
    assert!(results.iter().all(|result| result.status == SubmissionStatus::Accepted));
    let hold = CommandRequest::Hold { trade_id: "T1".to_owned(), trade_date: None };
    let message = buyer.api.execute_command(&hold, "hold").await.unwrap_err().to_string();
    assert!(message.contains("pass trade_date") && message.contains(&trades[0].trade_date));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_route_but_the_probes_needs_the_token() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let (_, document) =
        send_json(&buyer, Method::GET, "/openapi.json", Some("wrong"), Value::Null).await;
    let document: Value = serde_json::from_str(&document).unwrap();
    assert_eq!(document["components"]["schemas"]["U64"]["type"], "string");
    assert_eq!(document["paths"].as_object().unwrap().len(), 26);
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let method = method.to_uppercase().parse().unwrap();
            let expected = if ["/livez", "/readyz"].contains(&&**path) {
                StatusCode::OK
            } else {
                StatusCode::UNAUTHORIZED
            };
            assert_eq!(
                send_json(&buyer, method, path, Some("wrong"), Value::Null).await.0,
                expected,
                "{path}"
            );
        }
    }
    let mut trade = json!(fixture.create_trade("number", 10));
    trade["amount"] = json!(10);
    let (status, body) =
        send_json(&buyer, Method::POST, "/v1/trades", None, json!({ "trades": [trade] })).await;
    assert!(status == StatusCode::BAD_REQUEST && body.contains("trades[0].amount"), "{body}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_queued_trades_and_is_not_ready_without_a_cluster() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    fixture.replica_shutdown.cancel();
    let check_readiness =
        async || send_json(&buyer, Method::GET, "/readyz", None, Value::Null).await.0;
    wait_until(async || (check_readiness().await == StatusCode::SERVICE_UNAVAILABLE).then_some(()))
        .await;
    let request = json!({ "trades": [fixture.create_trade("queued", 10)] });
    let (_, body) =
        send_json(&buyer, Method::POST, "/v1/trades?timeout_ms=1000", None, request).await;
    assert!(body.contains(r#""status":"queued""#), "{body}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotates_the_key_over_tls_and_rebuilds_from_the_new_key() {
    let fixture = ProcessFixture::start_today().await;
    let mut config = fixture.create_config(BUYER);
    let certified = rcgen::generate_simple_self_signed(["member.test".to_owned()]).unwrap();
    let [certificate_file, key_file] =
        ["api.crt", "api.key"].map(|name| fixture.directory.path().join(name));
    std::fs::write(&certificate_file, certified.cert.pem()).unwrap();
    save_secret(&key_file, &certified.signing_key.serialize_pem()).unwrap();
    config.api.as_mut().unwrap().tls = Some(TlsConfig { certificate_file, key_file });
    let buyer = MemberProcess::start(config).await;
    buyer.api.execute_command(&create_withdrawal(1), "before").await.unwrap();
    let rotation = buyer.api.rotate_key().await.unwrap();
    assert_eq!(
        load_key(&buyer.config.key_file).unwrap().public_key().to_string(),
        rotation.public_key
    );
    buyer.api.execute_command(&create_withdrawal(2), "after").await.unwrap();
    assert!(fixture.connect(&get_bic(BUYER)).get_identity().await.is_err());

    // The process died after it had registered a further key, and before it replaced the key file.
    let config = buyer.stop().await;
    let new_key =
        generate_key_file(&config.key_file.with_added_extension("next")).unwrap().public_key();
    let client =
        kairn_client::Client::connect_tls(&fixture.network, load_key(&config.key_file).unwrap());
    client.await.unwrap().execute(&kairn_protocol::Command::RotateKey { new_key }).await.unwrap();
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    let buyer = MemberProcess::start(config).await;
    assert_eq!(load_key(&buyer.config.key_file).unwrap().public_key(), new_key);
    assert_eq!(
        buyer.api.get_balances().await.unwrap().holdings[0].balance,
        U64(OPENING_BALANCE - 3)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_accepts_the_nodes_own_certificate_and_no_other_of_its_issuer() {
    let fixture = ProcessFixture::start_today().await;
    let create_parameters = |name: &str, is_ca| {
        let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
        parameters.is_ca = is_ca;
        parameters
    };
    let [issuer_key, key, other_key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
    let is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let parameters = create_parameters("issuer.test", is_ca);
    let issuer = rcgen::CertifiedIssuer::self_signed(parameters, issuer_key).unwrap();
    let [leaf, other_leaf] =
        [("localhost", &key), ("other.test", &other_key)].map(|(name, key)| {
            create_parameters(name, rcgen::IsCa::NoCa).signed_by(key, &issuer).unwrap().pem()
        });
    let self_signed = create_parameters("localhost", is_ca).self_signed(&key).unwrap().pem();

    let mut config = fixture.create_config(BUYER);
    let [certificate_file, key_file] =
        ["api.crt", "api.key"].map(|name| fixture.directory.path().join(name));
    save_secret(&key_file, &key.serialize_pem()).unwrap();
    for certificate in [self_signed, leaf.clone(), leaf + &issuer.pem()] {
        std::fs::write(&certificate_file, &certificate).unwrap();
        let api = config.api.as_mut().unwrap();
        api.tls = Some(TlsConfig {
            certificate_file: certificate_file.clone(),
            key_file: key_file.clone(),
        });
        let (port, token_file) = (api.listen_address.port(), api.token_file.clone());
        let buyer = MemberProcess::start(config).await;
        for (host, is_named) in [("localhost", true), ("127.0.0.1", false)] {
            let (url, token) =
                (format!("https://{host}:{port}"), load_secret(&token_file).unwrap());
            let client = ApiClient::new(&url, &token, Some(certificate.as_bytes())).unwrap();
            assert_eq!(client.get_status().await.is_ok(), is_named, "{url}");
        }
        std::fs::write(&certificate_file, other_leaf.clone() + &issuer.pem()).unwrap();
        let error = ApiClient::from_config(&buyer.config).unwrap().get_status().await.unwrap_err();
        assert!(error.to_string().contains("not that of certificate_file"), "{error}");
        config = buyer.stop().await;
    }
}

#[test]
fn refuses_settings_that_would_expose_the_token_or_have_no_effect() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("member.toml");
    let load = |sections: &str| {
        let paths = "network_file = 'network.toml'\nkey_file = 'key.pem'\ndata_directory = 'data'";
        std::fs::write(&path, format!("{paths}\n{sections}")).unwrap();
        MemberConfig::load(&path).map_err(|error| error.to_string())
    };
    let api = load("[api]\ntoken_file = 'token'").unwrap().api.unwrap();
    assert_eq!(
        (api.listen_address.to_string(), api.token_file),
        ("127.0.0.1:7300".to_owned(), directory.path().join("token"))
    );
    for (sections, expected) in [
        ("[api]\ntoken_file = 'token'\nlisten_address = '0.0.0.0:7300'", "api.tls is required"),
        ("[funding]\ndaily_cash_limit = 5", "without funding.batch_cash_limit"),
        ("[funding]\nbatch_limit = 5", "batch_limit"),
    ] {
        assert!(load(sections).unwrap_err().contains(expected), "{sections}");
    }
    assert!(ApiClient::new("http://member.test:7300", "token", None).is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuses_a_standing_cap_that_would_bypass_the_own_record_check() {
    let fixture = ProcessFixture::start_today().await;
    let mut config = fixture.create_config(BUYER);
    config.funding.requires_own_record = true;
    let buyer = MemberProcess::start(config).await;
    let request = CommandRequest::Authorise { asset: "EUR".to_owned(), amount: U64(9) };
    assert_eq!(get_error_code(buyer.api.execute_command(&request, "a").await), "invalid_request");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_or_foreign_cursor_is_refused() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, _seller) = fixture.start_members().await;
    let get_status =
        async |path: String| send_json(&buyer, Method::GET, &path, None, Value::Null).await.0;
    for cursor in ["", "-1", "1.0", "1e3", "0x1", "%00", "%FF", &"9".repeat(39), &"1".repeat(9999)]
    {
        for route in ["events", "pending"] {
            let status = get_status(format!("/v1/{route}?after={cursor}")).await;
            assert_eq!(status, StatusCode::BAD_REQUEST, "{route} after {cursor:.40}");
        }
    }
    let boundaries = [0, 1, 1 << 32, i64::MAX as u64, u64::MAX - 1, u64::MAX];
    for (epoch, log_index) in
        boundaries.into_iter().flat_map(|it| boundaries.map(|index| (it, index)))
    {
        let cursor = u128::from(epoch) << 64 | u128::from(log_index);
        let expected = if cursor <= 1 { StatusCode::OK } else { StatusCode::GONE };
        assert_eq!(get_status(format!("/v1/events?after={cursor}")).await, expected, "{cursor}");
    }
    for number in boundaries {
        assert_eq!(get_status(format!("/v1/pending?after={number}")).await, StatusCode::OK);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submission_with_an_oversized_content_length_is_refused_before_its_body() {
    let fixture = ProcessFixture::start_today().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let api = buyer.config.api.as_ref().unwrap();
    let (token, length) = (load_secret(&api.token_file).unwrap(), (384 << 20) + 1);
    let head = format!(
        "POST /v1/trades HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {length}\r\n\r\n"
    );
    let mut stream = tokio::net::TcpStream::connect(api.listen_address).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 413"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_of_events_respect_their_limit_and_omit_no_event() {
    use crate::request_order::{create_request, send_request};

    let fixture = ProcessFixture::start_today_without_close().await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    for index in 0..10 {
        buyer.api.submit_trades(&[fixture.create_trade(&format!("T{index}"), 1)]).await.unwrap();
    }
    buyer.api.get_projection(None).await.unwrap();
    let get_page = async |query: String| {
        send_request(create_request(&buyer, reqwest::Method::GET, &format!("events?{query}"))).await
    };
    let (mut cursor, mut trade_ids) = (U128(0), Vec::new());
    while trade_ids.len() < 10 {
        let (_, page) = get_page(format!("after={cursor}&limit=3")).await;
        let page: EventPage = serde_json::from_value(page).unwrap();
        assert_ne!(std::mem::replace(&mut cursor, page.next_cursor), cursor);
        let page_ids = Vec::from_iter(page.events.into_iter().filter_map(|event| match event {
            EventView::TradeAccepted { trade, .. } => Some(trade.trade_id),
            _ => None,
        }));
        assert!(page_ids.len() <= 3, "{page_ids:?}");
        trade_ids.extend(page_ids);
    }
    assert_eq!(trade_ids, Vec::from_iter((0..10).map(|index| format!("T{index}"))));
    for limit in [0, 100_001] {
        assert_eq!(get_page(format!("limit={limit}")).await.0, 400);
    }
}
