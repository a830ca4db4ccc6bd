//! The repeat of a trade that release 0.4.0 accepted under a spelling that is now refused.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use kairn_api::TlsConnector;
use kairn_member::{
    MemberConfig, MemberNode, NewTrade, NodeConfig,
    api::types::{
        SubmissionStatus::{self, *},
        TradeRequest,
    },
};
use kairn_platform::Environment;
use kairn_protocol::{
    AssetId, BatchId, Command, DAY_MS, Parameters, Query, RULES_4, Side, TradeDate, TradeGroup,
    TradeId, TradeTerms,
};
use kairn_replica::testing::derive_key;

use crate::{fixture::*, process_fixture::*, proxy::*};

const TERMS: TradeTerms = TradeTerms {
    side: Side::Sell,
    counterparty: BUYER,
    instrument: AssetId(1),
    quantity: 1,
    amount: 10,
};

async fn submit_as_written(fixture: &ProcessFixture, trade_ids: &[&str]) {
    let group = TradeGroup::pack(fixture.date, trade_ids.iter().map(|id| (id.as_bytes(), TERMS)));
    fixture.connect(&get_bic(SELLER)).execute(&Command::SubmitTrades(group)).await.unwrap();
}

async fn stop_replica(fixture: &ProcessFixture) {
    fixture.replica_shutdown.cancel();
    let operator = fixture.connect("operator").with_timeout(Duration::from_secs(1));
    wait_until(async || operator.get_identity().await.err()).await;
}

async fn submit_ids(
    fixture: &ProcessFixture,
    process: &MemberProcess,
    trade_ids: &[&str],
) -> Vec<SubmissionStatus> {
    let trades = Vec::from_iter(trade_ids.iter().map(|id| fixture.create_trade(id, 10)));
    process.api.submit_trades(&trades).await.unwrap().iter().map(|it| it.status).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_under_the_earlier_spelling_is_a_duplicate() {
    let fixture = ProcessFixture::start_today().await;
    submit_as_written(&fixture, &["T1 ", "T2"]).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let add_time = |trade_id| TradeRequest {
        trade_date: format!("{}T23:30:00-05:00", fixture.date),
        ..fixture.create_trade(trade_id, 10)
    };
    let trades = [
        fixture.create_trade("T1 ", 10),
        add_time("T2"),
        fixture.create_trade("T3 ", 10),
        add_time("T4"),
    ];
    let results = seller.api.submit_trades(&trades).await.unwrap();
    assert_eq!(
        Vec::from_iter(results.iter().map(|it| it.status)),
        [Duplicate, Duplicate, Rejected, Rejected]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_that_cannot_be_looked_up_has_an_unknown_status() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let trades = [fixture.create_trade("T1 ", 10)];
    assert_eq!(seller.api.submit_trades(&trades).await.unwrap()[0].status, Rejected);
    stop_replica(&fixture).await;
    assert_eq!(seller.api.submit_trades(&trades).await.unwrap()[0].status, Unknown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_without_its_padding_is_not_a_second_trade() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    submit_as_written(&fixture, &["T1 ", "  T2 ", "T3 ", "T3"]).await;
    let (buyer, mut seller) = fixture.start_members().await;
    let trade_ids = ["T1", "T2", "T3", "T1 "];
    let expected = [Rejected, Rejected, Duplicate, Duplicate];
    assert_eq!(submit_ids(&fixture, &seller, &trade_ids).await, expected);
    assert_eq!(submit_ids(&fixture, &buyer, &trade_ids).await, expected);
    seller = MemberProcess::start(seller.stop().await).await;
    assert_eq!(submit_ids(&fixture, &seller, &trade_ids).await, expected);
    assert_eq!(submit_ids(&fixture, &seller, &["T4"]).await, [Accepted]);

    stop_replica(&fixture).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T1"]).await, [Unknown]);
    assert!(seller.api.list_queued().await.unwrap().trades.is_empty());
}

/// Starts a network with rules 3 whose clock is 64 days behind. Its retention window has 60 days.
async fn start_old_network() -> ProcessFixture {
    let today = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
    let start_time_ms = TradeDate(today.0 - 64).to_time_ms() + DAY_MS / 2;
    let fixture = ProcessFixture::start_with_rules(start_time_ms, 3).await;
    let operator = fixture.connect("operator");
    let parameters = operator.get_directory(0, 0).await.unwrap().parameters;
    let parameters = Parameters { max_clock_step_ms: 30 * DAY_MS, ..parameters };
    operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    fixture
}

/// Moves the ledger's date and `fixture.date` to `day_count` days after the genesis.
async fn advance_clock(fixture: &mut ProcessFixture, day_count: u16) {
    fixture.date =
        TradeDate(TradeDate::from_time_ms(fixture.network.genesis.time_ms).0 + day_count);
    fixture.clock_offset_ms.store(u64::from(day_count) * DAY_MS, Ordering::Relaxed);
    let operator = fixture.connect("operator");
    let get_date = async || TradeDate::from_time_ms(operator.get_network().await.unwrap().time_ms);
    wait_until(async || (get_date().await == fixture.date).then_some(())).await;
}

async fn check_first_date_of_window(is_query_known: QueryFilter) {
    let mut fixture = start_old_network().await;
    // The trade is dated one day after the ledger's date.
    advance_clock(&mut fixture, 3).await;
    let trade_date = TradeDate(fixture.date.0 + 1);
    fixture.date = trade_date;
    submit_as_written(&fixture, &["T1 "]).await;
    advance_clock(&mut fixture, 64).await;
    fixture.date = trade_date;
    let network = fixture.connect("operator").get_network().await.unwrap();
    assert_eq!(network.retention_floor, trade_date);
    let config =
        start_filtering_proxy(&fixture, SELLER, |_| {}, PageGate::default(), is_query_known).await;
    let seller = MemberProcess::start(config).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T1", "T2"]).await, [Rejected, Accepted]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn padded_id_is_found_on_the_first_date_of_the_retention_window() {
    check_first_date_of_window(|_| true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_takes_trades_beside_replicas_that_lack_the_later_queries() {
    check_first_date_of_window(|query| {
        matches!(
            query,
            Query::Identity
                | Query::Directory { .. }
                | Query::Status
                | Query::Account { .. }
                | Query::Trade { .. }
                | Query::Batch { .. }
                | Query::Statement { .. }
                | Query::Storage
        )
    })
    .await;
}

async fn request_rules_4(fixture: &ProcessFixture) {
    let operator = fixture.connect("operator");
    wait_until(async || {
        let first_batch = BatchId(operator.get_identity().await.unwrap().settled_batch.0 + 5);
        operator.execute(&Command::ActivateRules { version: RULES_4, first_batch }).await.ok()
    })
    .await;
}

async fn wait_for_rules_4(fixture: &ProcessFixture) {
    let operator = fixture.connect("operator");
    wait_until(async || {
        let batch = operator.get_batch(operator.get_identity().await.ok()?.settled_batch).await;
        (batch.ok()??.certificate?.result.rules_version == RULES_4).then_some(())
    })
    .await;
}

/// Returns whether the node reports its scan as an outage, if it reports the scan.
async fn find_scan_problem(process: &MemberProcess) -> Option<bool> {
    let problems = wait_until(async || process.api.get_status().await.ok()).await.problems;
    problems.iter().find(|it| it.code == "reading_trade_ids").map(|it| it.is_outage)
}

/// Submits a trade to a node whose stream stalls, and returns whether its outbox took the trade.
async fn is_trade_taken(fixture: &ProcessFixture, process: &MemberProcess, trade_id: &str) -> bool {
    match process.api.submit_trades(&[fixture.create_trade(trade_id, 10)]).await {
        Ok(results) => assert!(matches!(results[0].status, Accepted | Queued), "{results:?}"),
        error => {
            assert_eq!(get_error_code(error), "unavailable");
            return false;
        }
    }
    true
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_takes_no_trade_at_each_start_until_it_has_read_the_padded_ids() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    let page_gate = PageGate::default();
    let config = start_proxy(&fixture, SELLER, |_| {}, page_gate.clone()).await;
    let scan_path = config.data_directory.join("padded-ids");
    for trade_id in ["T1", "T2"] {
        submit_as_written(&fixture, &[&format!("{trade_id} ")]).await;
        let stall = page_gate.write().await;
        let seller = MemberProcess::spawn(config.clone()).await;
        let scan_problem = find_scan_problem(&seller).await;
        assert!(!is_trade_taken(&fixture, &seller, trade_id).await, "{trade_id}");
        assert_eq!(scan_problem, Some(true));
        assert!(seller.api.list_queued().await.unwrap().trades.is_empty());
        drop(stall);
        seller.wait_until_ready().await;
        assert_eq!(find_scan_problem(&seller).await, None);
        assert_eq!(submit_ids(&fixture, &seller, &["T1", trade_id]).await, [Rejected, Rejected]);
        wait_until(async || scan_path.exists().then_some(())).await;
        seller.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_skips_the_padded_id_check_does_not_wait_for_its_stream() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    let page_gate = PageGate::default();
    let mut config = start_proxy(&fixture, SELLER, |_| {}, page_gate.clone()).await;
    config.skips_padded_id_check = true;
    let _stall = page_gate.write().await;
    let seller = MemberProcess::spawn(config).await;
    assert_eq!(find_scan_problem(&seller).await, None);
    assert!(is_trade_taken(&fixture, &seller, "T1").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_dates_of_the_window_up_to_the_activation_wait_for_the_stream() {
    let mut fixture = start_old_network().await;
    let page_gate = PageGate::default();
    let config = start_proxy(&fixture, SELLER, |_| {}, page_gate.clone()).await;
    // These nodes only report their support of rules 4.
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let seller =
        MemberProcess::start(MemberConfig { skips_padded_id_check: true, ..config.clone() }).await;
    request_rules_4(&fixture).await;
    buyer.stop().await;
    seller.stop().await;
    wait_for_rules_4(&fixture).await;
    let activation_date = fixture.date;
    let _stall = page_gate.write().await;

    advance_clock(&mut fixture, 10).await;
    let seller = MemberProcess::spawn(config.clone()).await;
    wait_until(async || (find_scan_problem(&seller).await == Some(false)).then_some(())).await;
    assert!(is_trade_taken(&fixture, &seller, "T1").await);
    fixture.date = TradeDate(activation_date.0 + 1);
    assert!(!is_trade_taken(&fixture, &seller, "T2").await);
    seller.stop().await;

    advance_clock(&mut fixture, 64).await;
    let seller = MemberProcess::spawn(config).await;
    wait_until(async || find_scan_problem(&seller).await.is_none().then_some(())).await;
    assert!(is_trade_taken(&fixture, &seller, "T3").await);
}

/// Leaves `"T1 "` and `"T2 "` in the seller's outbox behind a full batch, and starts its process.
async fn start_with_queued_padded_ids(fixture: &ProcessFixture) -> MemberProcess {
    let operator = fixture.connect("operator");
    submit_as_written(fixture, &["T0"]).await;
    let parameters =
        Parameters { max_batch_trades: 1, ..fixture.network.genesis.parameters.clone() };
    operator.execute(&Command::SetParameters(parameters)).await.unwrap();

    let (config, key) = (fixture.create_config(SELLER), derive_key(&get_bic(SELLER)));
    let node_config = NodeConfig {
        network: fixture.network.clone(),
        data_directory: config.data_directory.clone(),
        funding: UNLIMITED_FUNDING,
        funding_rule: None,
    };
    let connector = Arc::new(TlsConnector::new(fixture.network.compute_network_id(), &key));
    let node = MemberNode::start(node_config, key, Environment::from_system(), connector, None);
    let node = node.await.unwrap();
    let trades = ["T1 ", "T2 "].map(|trade_id| NewTrade {
        trade_date: fixture.date,
        trade_id: TradeId::new(trade_id.as_bytes()).unwrap(),
        terms: TERMS,
    });
    let _submission = node.submit_trades(trades.into()).await.unwrap();
    node.shut_down().await;
    let seller = MemberProcess::start(config).await;
    assert_eq!(seller.api.list_queued().await.unwrap().trades.len(), 2);
    seller
}

async fn drain_outbox(fixture: &ProcessFixture, process: &MemberProcess) {
    let parameters = fixture.network.genesis.parameters.clone();
    fixture.connect("operator").execute(&Command::SetParameters(parameters)).await.unwrap();
    wait_until(async || process.api.list_queued().await.ok()?.trades.is_empty().then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_of_a_queued_padded_id_is_not_rejected() {
    let fixture = ProcessFixture::start_today_without_close(3).await;
    let seller = start_with_queued_padded_ids(&fixture).await;
    let trade_ids = ["T1 ", "T1", "T3 "];
    assert_eq!(submit_ids(&fixture, &seller, &trade_ids).await, [Unknown, Rejected, Rejected]);
    drain_outbox(&fixture, &seller).await;
    assert_eq!(submit_ids(&fixture, &seller, &trade_ids).await, [Duplicate, Rejected, Rejected]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn queued_padded_id_that_the_network_rejects_leaves_its_id_free() {
    let fixture = ProcessFixture::start_today_without_close(3).await;
    let seller = start_with_queued_padded_ids(&fixture).await;
    let operator = fixture.connect("operator");
    let set_suspension = async |is_suspended| {
        operator.execute(&Command::SetSuspended { member: BUYER, is_suspended }).await.unwrap()
    };
    set_suspension(true).await;
    drain_outbox(&fixture, &seller).await;
    set_suspension(false).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T1 ", "T1"]).await, [Rejected, Accepted]);
    let seller = MemberProcess::start(seller.stop().await).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T2"]).await, [Accepted]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failback_drops_a_queued_padded_id_that_the_standby_submitted_without_padding() {
    let fixture = ProcessFixture::start_today_without_close(3).await;
    let seller = start_with_queued_padded_ids(&fixture).await;
    let _buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    request_rules_4(&fixture).await;
    let config = seller.stop().await;
    let (operator, genesis) = (fixture.connect("operator"), &fixture.network.genesis);
    operator.execute(&Command::SetParameters(genesis.parameters.clone())).await.unwrap();
    operator.execute(&Command::SetSchedule { first_close_ms: genesis.time_ms }).await.unwrap();
    wait_for_rules_4(&fixture).await;

    let data_directory = config.data_directory.with_file_name("standby");
    let standby =
        MemberProcess::start(MemberConfig { data_directory, standby: true, ..config.clone() })
            .await;
    standby.api.promote_node().await.unwrap();
    assert_eq!(submit_ids(&fixture, &standby, &["T1 ", "T1"]).await, [Rejected, Accepted]);
    standby.stop().await;

    let seller = MemberProcess::start(config).await;
    seller.api.promote_node().await.unwrap();
    drain_outbox(&fixture, &seller).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T1 ", "T2 "]).await, [Rejected, Duplicate]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn counterparty_knows_a_padded_id_that_is_accepted_under_rules_4() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    let (buyer, seller) = fixture.start_members().await;
    request_rules_4(&fixture).await;
    wait_for_rules_4(&fixture).await;
    let get_settled_batch = async || buyer.api.get_status().await.unwrap().settled_batch;
    let last_batch = get_settled_batch().await + 3;
    wait_until(async || (get_settled_batch().await > last_batch).then_some(())).await;
    // After a start, a submission waits until the scan has read the activation.
    let buyer = MemberProcess::start(buyer.stop().await).await;
    assert_eq!(submit_ids(&fixture, &buyer, &["T0"]).await, [Accepted]);

    // An outbox of release 0.4.0 sends the row like this.
    seller.stop().await;
    submit_as_written(&fixture, &["T1 "]).await;
    // The network rejects this row for its amount while the scan has not reached the padded id.
    wait_until(async || {
        let results = buyer.api.submit_trades(&[fixture.create_trade("T1", 0)]).await.unwrap();
        results[0].reason.as_ref()?.contains("with a space").then_some(())
    })
    .await;
    assert_eq!(submit_ids(&fixture, &buyer, &["T1"]).await, [Rejected]);

    // The node is down when the next one is accepted. Then it also loses its file.
    let config = buyer.stop().await;
    submit_as_written(&fixture, &["T2 "]).await;
    for _ in 0..2 {
        let buyer = MemberProcess::start(config.clone()).await;
        assert_eq!(submit_ids(&fixture, &buyer, &["T1", "T2"]).await, [Rejected, Rejected]);
        buyer.stop().await;
        std::fs::remove_file(config.data_directory.join("padded-ids")).unwrap();
    }
}
