//! The dates that a request without a date searches.

use kairn_protocol::{Query, RULES_VERSION, TradeDate};
use tokio::sync::mpsc;

use crate::{fixture::*, process_fixture::*, proxy::*};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue F286")]
async fn lookup_before_the_first_batch_searches_only_recent_dates() {
    let fixture = ProcessFixture::start_today_without_close(RULES_VERSION).await;
    let query_gate = QueryGate::default();
    let gates = (PageGate::default(), query_gate.clone());
    let config = start_gated_proxy(&fixture, BUYER, |_| {}, gates, |_| true).await;
    let buyer = MemberProcess::start(config).await;
    let (sender, mut queries) = mpsc::unbounded_channel();
    *query_gate.lock() = Some(sender);
    let collect_dates = async {
        let mut dates = Vec::new();
        while let Some((query, _)) = queries.recv().await {
            if let Query::Trade { trade_date: TradeDate(day), .. } = query {
                dates.push(day);
            }
        }
        dates
    };
    let look_up_trade = async {
        buyer.api.get_trade("T1", None).await.unwrap_err();
        *query_gate.lock() = None;
    };
    let (dates, ()) = tokio::join!(collect_dates, look_up_trade);
    assert!(dates.contains(&fixture.date.0));
    // A few queries for the window around the date of the empty books are harmless.
    assert!(dates.len() < 50, "known issue F286: {} dates", dates.len());
}
