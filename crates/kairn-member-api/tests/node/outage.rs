//! The API of a node that starts during an outage, or just before one.

use kairn_member::MemberConfig;
use kairn_member_api::types::*;

use crate::{fixture::*, process_fixture::*};

/// Runs a process that takes a stop, and ends before it has reached the cluster.
async fn stop_funding_during_outage(fixture: &ProcessFixture, config: &MemberConfig) {
    let (buyer, _) = fixture.spawn_disconnected(config).await;
    assert_eq!(get_error_code(buyer.api.set_funding_enabled(false).await), "outcome_unknown");
    buyer.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_applies_if_the_node_is_still_waiting_for_the_cluster() {
    let fixture = ProcessFixture::start_today().await;
    let config = MemberProcess::start(fixture.create_config(BUYER)).await.stop().await;
    stop_funding_during_outage(&fixture, &config).await;
    let stop_path = config.data_directory.join("funding-stop-early");
    let old_copy = std::fs::read(&stop_path).unwrap();

    let buyer = MemberProcess::start(config).await;
    assert!(!buyer.api.get_status().await.unwrap().is_funding_enabled);
    buyer.api.set_funding_enabled(true).await.unwrap();
    let config = buyer.stop().await;
    std::fs::write(&stop_path, &old_copy).unwrap();
    let buyer = MemberProcess::start(config).await;
    assert!(buyer.api.get_status().await.unwrap().is_funding_enabled);

    // A new stop applies, although the file has one that was lifted.
    let config = buyer.stop().await;
    std::fs::write(&stop_path, old_copy).unwrap();
    stop_funding_during_outage(&fixture, &config).await;
    let buyer = MemberProcess::start(config).await;
    assert!(!buyer.api.get_status().await.unwrap().is_funding_enabled);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_during_an_outage_survives_a_restart_on_an_old_disk() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let config = buyer.stop().await;
    let old_directory = config.data_directory.with_file_name("old");
    copy_directory(&config.data_directory, &old_directory);
    let buyer = MemberProcess::start(config).await;
    for is_enabled in [false, true] {
        buyer.api.set_funding_enabled(is_enabled).await.unwrap();
    }
    let config = MemberConfig { data_directory: old_directory, ..buyer.stop().await };
    stop_funding_during_outage(&fixture, &config).await;
    let buyer = MemberProcess::start(config).await;
    assert!(!buyer.api.get_status().await.unwrap().is_funding_enabled);
    seller.api.submit_trades(&[fixture.create_trade("T", 1)]).await.unwrap();
    wait_for_roll(&buyer.api, "T", "own_not_authorised").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_has_served_no_request_queues_a_trade_and_lists_its_conflict_flag() {
    let fixture = ProcessFixture::start_today().await;
    let config = fixture.create_config(BUYER);
    let api = &MemberProcess::spawn(config.clone()).await.api;
    wait_until(async || api.list_queued().await.ok()).await;
    fixture.replica_shutdown.cancel();
    let operator = fixture.connect("operator").with_timeout(std::time::Duration::from_millis(200));
    wait_until(async || operator.get_identity().await.err()).await;
    let api_config = config.api.as_ref().unwrap();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for (amount, holds_conflicts) in [(1, true), (2, false)] {
        let query = format!("timeout_ms=100&holds_conflicts={holds_conflicts}");
        let request =
            client.post(format!("http://{}/v1/trades?{query}", api_config.listen_address));
        let request = request.bearer_auth(kairn_api::load_secret(&api_config.token_file).unwrap());
        let body = SubmitRequest { trades: vec![fixture.create_trade("T", amount)] };
        let text = request.json(&body).send().await.unwrap().text().await.unwrap();
        assert!(text.contains(r#""status":"queued""#), "{text}");
    }
    let page = serde_json::to_value(api.list_queued().await.unwrap()).unwrap();
    assert_eq!(page["no_conflict_hold_indexes"], serde_json::json!([1]));
}
