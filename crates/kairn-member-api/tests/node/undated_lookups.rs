//! The dates that a request without a date searches.

use kairn_protocol::{DAY_MS, Query, TradeDate};
use tokio::sync::mpsc;

use crate::{fixture::*, process_fixture::*, proxy::*};

/// Asserts that a look-up queries the retention windows of the ledger and of this machine, and the dates
/// between them.
async fn check_searched_dates(ledger_offset_days: i64) {
    let start_time_ms = get_noon_ms().strict_add_signed(ledger_offset_days * DAY_MS as i64);
    let fixture = ProcessFixture::start_without_close(start_time_ms).await;
    let query_gate = QueryGate::default();
    let gates = (PageGate::default(), query_gate.clone());
    let config = start_gated_proxy(&fixture, BUYER, |_| {}, gates).await;
    let buyer = MemberProcess::start(config).await;
    let (sender, mut queries) = mpsc::unbounded_channel();
    *query_gate.lock() = Some(sender);
    let collect_dates = async {
        let mut dates = Vec::new();
        while let Some((query, _)) = queries.recv().await {
            if let Query::TradeDates { trade_dates, .. } = query {
                dates.extend(trade_dates.iter().map(|date| date.0));
            }
        }
        dates
    };
    let look_up_trade = async {
        buyer.api.get_trade("T1", None).await.unwrap_err();
        *query_gate.lock() = None;
    };
    let local_date = TradeDate::from_time_ms(get_noon_ms());
    let (mut dates, ()) = tokio::join!(collect_dates, look_up_trade);
    let retention_days = fixture.network.genesis.parameters.retention_days;
    let (TradeDate(ledger_day), TradeDate(local_day)) = (fixture.date, local_date);
    let expected = ledger_day.min(local_day) - retention_days..=ledger_day.max(local_day) + 1;
    dates.sort_unstable();
    assert_eq!(dates, Vec::from_iter(expected), "offset of {ledger_offset_days} days");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookup_before_the_first_batch_searches_only_recent_dates() {
    for ledger_offset_days in [0, -100, 10] {
        check_searched_dates(ledger_offset_days).await;
    }
}
