//! The API of a node that starts during an outage, or just before one.

use kairn_member::{
    MemberConfig,
    api::{ApiClient, types::*},
    run_member,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{fixture::*, process_fixture::*};

/// Starts a node without requesting its status, which would load the directory.
async fn spawn_member(config: &MemberConfig) -> (AbortOnDropHandle<anyhow::Result<()>>, ApiClient) {
    let task = tokio::spawn(run_member(config.clone(), std::future::pending()));
    let api = wait_until(async || {
        let api = ApiClient::from_config(config).ok()?;
        let result = api.list_queued().await;
        (!matches!(result, Err(kairn_member::api::ApiClientError::Transport(_)))).then_some(api)
    });
    (AbortOnDropHandle::new(task), api.await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_applies_if_the_node_is_still_waiting_for_the_cluster() {
    let fixture = ProcessFixture::start_today().await;
    let config = MemberProcess::start(fixture.create_config(BUYER)).await.stop().await;
    let silent_replica = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut network, mut cut_off) = (fixture.network.clone(), config.clone());
    network.replicas[0].address = silent_replica.local_addr().unwrap().to_string();
    cut_off.network_file = fixture.directory.path().join("cut-off.toml");
    cut_off.api.as_mut().unwrap().listen_address = find_free_address();
    network.save(&cut_off.network_file).unwrap();
    let (task, api) = spawn_member(&cut_off).await;
    assert_eq!(get_error_code(api.set_funding_enabled(false).await), "outcome_unknown");
    task.abort();
    assert!(task.await.unwrap_err().is_cancelled());
    let stop_path = config.data_directory.join("funding-stop-early");
    let old_copy = std::fs::read(&stop_path).unwrap();

    let buyer = MemberProcess::start(config).await;
    assert!(!buyer.api.get_status().await.unwrap().is_funding_enabled);
    buyer.api.set_funding_enabled(true).await.unwrap();
    let config = buyer.stop().await;
    std::fs::write(&stop_path, old_copy).unwrap();
    let buyer = MemberProcess::start(config).await;
    assert!(buyer.api.get_status().await.unwrap().is_funding_enabled);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_has_served_no_request_queues_a_trade_and_lists_its_conflict_flag() {
    let fixture = ProcessFixture::start_today().await;
    let config = fixture.create_config(BUYER);
    let (_task, api) = spawn_member(&config).await;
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
