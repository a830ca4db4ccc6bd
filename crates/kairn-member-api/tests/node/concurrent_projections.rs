//! Requests that arrive while many projections are in progress.

use futures::future::try_join_all;
use kairn_protocol::Query;
use tokio::sync::mpsc;

use crate::{fixture::*, process_fixture::*, proxy::*};

/// The number of permits for lists.
const PROJECTION_COUNT: usize = 32;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_do_not_wait_for_the_permits_of_projections() {
    let fixture = ProcessFixture::start_today_without_close().await;
    let (page_gate, query_gate) = (PageGate::default(), QueryGate::default());
    let gates = (page_gate.clone(), query_gate.clone());
    let config = start_gated_proxy(&fixture, BUYER, |_| {}, gates).await;
    let buyer = MemberProcess::start(config).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    // Each projection keeps its permit until the buyer's books have this trade.
    let page_guard = page_gate.write().await;
    seller.api.submit_trades(&[fixture.create_trade("T1", 1)]).await.unwrap();
    let (sender, mut queries) = mpsc::unbounded_channel();
    *query_gate.lock() = Some(sender);
    let api = &buyer.api;
    let projections = try_join_all((0..PROJECTION_COUNT).map(|_| api.get_projection(None)));
    let read_lists = async move {
        // A projection that has its permit asks for the end of the log.
        for _ in 0..PROJECTION_COUNT {
            while !matches!(queries.recv().await.unwrap().0, Query::Identity) {}
        }
        drop(queries);
        let lists = tokio::try_join!(api.list_funding_calls(), api.list_pending(None, 1));
        drop(page_guard);
        lists
    };
    let (projections, _) =
        await_bounded(async { tokio::try_join!(projections, read_lists) }).await.unwrap();
    assert!(projections.iter().all(|projection| projection.trade_count == 1));
}
