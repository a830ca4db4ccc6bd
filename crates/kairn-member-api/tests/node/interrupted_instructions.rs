//! An instruction for a queued trade applies once per idempotency key, wherever it is interrupted.

use kairn_protocol::{Command, Parameters, Query};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use crate::{
    fixture::*, id_holds::accept_queued_trades, process_fixture::*, proxy::*, request_order::*,
};

/// Which node gets the repeats.
#[derive(Clone, Copy)]
enum Fault {
    Disconnection,
    Restart,
    Failover,
}

struct Scenario {
    fixture: ProcessFixture,
    buyer: MemberProcess,
    query_gate: QueryGate,
    action: &'static str,
}

impl Scenario {
    async fn start(action: &'static str) -> Self {
        let (fixture, query_gate) = (ProcessFixture::start_today().await, QueryGate::default());
        let gates = (PageGate::default(), query_gate.clone());
        let config = start_gated_proxy(&fixture, BUYER, |_| {}, gates).await;
        let buyer = MemberProcess::start(config).await;
        fill_paused_batch(&fixture, &buyer, &["QUEUED".to_owned()]).await;
        Self { fixture, buyer, query_gate, action }
    }

    /// The id is the idempotency key. Without an order token, only the key protects later requests.
    fn build_request(&self, trade_id: &str) -> RequestBuilder {
        let body = json!({ "action": self.action, "trade_id": trade_id });
        let request = create_request(&self.buyer, Method::POST, "commands");
        request.header("Idempotency-Key", trade_id).json(&body)
    }

    async fn repeat_request(&self, trade_id: &str) -> Value {
        let (status, result) = send_request(self.build_request(trade_id)).await;
        assert_eq!(status, StatusCode::OK, "{trade_id}: {result}");
        result
    }

    async fn set_hold(&self, trade_id: &str, is_held: bool) {
        let action = if is_held { "hold" } else { "release" };
        let date = self.fixture.date.to_string();
        let body = json!({ "action": action, "trade_id": trade_id, "trade_date": date });
        confirm_request(&self.buyer, "commands", body).await;
    }

    /// Queues a trade, and closes the connection of its instruction at the query with `cut_index`.
    /// With `is_overtaken`, the ledger accepts the trade just before the node's first command.
    /// Returns false if the request ended before that query.
    async fn interrupt_request(
        &self,
        trade_id: &str,
        cut_index: usize,
        is_overtaken: bool,
    ) -> bool {
        let Self { fixture, buyer, query_gate, .. } = self;
        let parameters =
            Parameters { max_batch_trades: 1, ..fixture.network.genesis.parameters.clone() };
        fixture.connect("operator").execute(&Command::SetParameters(parameters)).await.unwrap();
        queue_trades(fixture, buyer, &[trade_id.to_owned()]).await;
        if self.action == "release" {
            self.set_hold(trade_id, true).await;
        }
        let (sender, mut queries) = mpsc::unbounded_channel();
        *query_gate.lock() = Some(sender);
        let mut request = Box::pin(send_request(self.build_request(trade_id)));
        let (mut query_count, mut has_searched) = (0, false);
        let mut guard = loop {
            let (query, guard) = tokio::select! {
                query = queries.recv() => query.unwrap(),
                _ = &mut request => return query_gate.lock().take().is_none(),
            };
            // The search for the id's other dates is the last query that precedes every effect.
            if matches!(query, Query::TradeDates { .. }) && !has_searched {
                has_searched = true;
                if is_overtaken {
                    let sender = query_gate.lock().take();
                    accept_queued_trades(fixture, buyer).await;
                    *query_gate.lock() = sender;
                }
            }
            if has_searched && query_count == cut_index {
                break guard;
            }
            query_count += usize::from(has_searched);
        };
        drop((request, queries, query_gate.lock().take()));
        // The node cancels the query when it drops the request's handler.
        await_bounded(guard.closed()).await;
        true
    }

    /// Interrupts one request at each step, lets the ledger accept the trades, and returns their ids.
    async fn interrupt_each_step(&self) -> Vec<String> {
        let mut trade_ids = Vec::new();
        for is_overtaken in [false, true] {
            for cut_index in 0.. {
                let trade_id = format!("T-{is_overtaken}-{cut_index}");
                trade_ids.push(trade_id.clone());
                if !self.interrupt_request(&trade_id, cut_index, is_overtaken).await {
                    break;
                }
            }
        }
        accept_queued_trades(&self.fixture, &self.buyer).await;
        trade_ids
    }

    async fn inject_fault(self, fault: Fault) -> Self {
        let buyer = match fault {
            Fault::Disconnection => self.buyer,
            Fault::Restart => MemberProcess::start(self.buyer.stop().await).await,
            Fault::Failover => {
                let standby = start_standby(&self.buyer).await;
                self.buyer.stop().await;
                standby.api.promote_node().await.unwrap();
                standby
            }
        };
        Self { buyer, ..self }
    }
}

async fn check_hold_or_release(action: &'static str, fault: Fault) {
    let (scenario, is_hold) = (Scenario::start(action).await, action == "hold");
    let trade_ids = scenario.interrupt_each_step().await;
    let scenario = scenario.inject_fault(fault).await;
    for trade_id in &trade_ids {
        if is_held(&scenario.buyer, trade_id).await != is_hold {
            scenario.repeat_request(trade_id).await;
            assert_eq!(is_held(&scenario.buyer, trade_id).await, is_hold, "{trade_id} is lost");
        }
        scenario.set_hold(trade_id, !is_hold).await;
        scenario.repeat_request(trade_id).await;
        assert_eq!(is_held(&scenario.buyer, trade_id).await, !is_hold, "{trade_id} applied twice");
    }
}

async fn check_cancellation(fault: Fault) {
    let scenario = Scenario::start("cancel").await;
    let trade_ids = scenario.interrupt_each_step().await;
    let scenario = scenario.inject_fault(fault).await;
    let Scenario { fixture, buyer, .. } = &scenario;
    for trade_id in &trade_ids {
        let result = scenario.repeat_request(trade_id).await;
        match buyer.api.get_trade(trade_id, None).await {
            Ok(trade) => {
                assert_eq!(result["is_cancellation_complete"], false, "{trade_id}: {result}");
                assert!(trade.pending.unwrap().is_cancel_requested, "{trade_id} is lost");
            }
            Err(_) => assert_eq!(result["is_withdrawn"], true, "{trade_id}: {result}"),
        }
        // The repeat must not resolve the id again.
        let mut trade = fixture.create_trade(trade_id, 1);
        trade.trade_date = kairn_protocol::TradeDate(fixture.date.0 - 1).to_string();
        buyer.api.submit_trades(&[trade]).await.unwrap();
        assert_eq!(scenario.repeat_request(trade_id).await, result, "{trade_id}");
    }
}

const FAULTS: [Fault; 3] = [Fault::Disconnection, Fault::Restart, Fault::Failover];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_hold_applies_once() {
    futures::future::join_all(FAULTS.map(|fault| check_hold_or_release("hold", fault))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_release_applies_once() {
    futures::future::join_all(FAULTS.map(|fault| check_hold_or_release("release", fault))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interrupted_cancellation_applies_once() {
    futures::future::join_all(FAULTS.map(check_cancellation)).await;
}
