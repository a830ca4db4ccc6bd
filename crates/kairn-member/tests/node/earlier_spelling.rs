//! The repeat of a trade that release 0.4.0 accepted under a spelling that is now refused.

use std::{sync::atomic::Ordering, time::Duration};

use kairn_member::api::types::{
    SubmissionStatus::{self, *},
    TradeRequest,
};
use kairn_platform::Environment;
use kairn_protocol::{AssetId, Command, DAY_MS, Side, TradeDate, TradeGroup, TradeTerms};

use crate::{fixture::*, process_fixture::*};

async fn submit_as_written(fixture: &ProcessFixture, trade_ids: &[&str]) {
    let terms = TradeTerms {
        side: Side::Sell,
        counterparty: BUYER,
        instrument: AssetId(1),
        quantity: 1,
        amount: 10,
    };
    let group = TradeGroup::pack(fixture.date, trade_ids.iter().map(|id| (id.as_bytes(), terms)));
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn padded_id_is_found_on_the_first_date_of_the_retention_window() {
    let today = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
    let start_date = TradeDate(today.0 - 64);
    let mut fixture =
        ProcessFixture::start_with_rules(start_date.to_time_ms() + DAY_MS / 2, 3).await;
    let operator = fixture.connect("operator");
    let parameters = operator.get_directory(0, 0).await.unwrap().parameters;
    let parameters = kairn_protocol::Parameters { max_clock_step_ms: 30 * DAY_MS, ..parameters };
    operator.execute(&Command::SetParameters(parameters)).await.unwrap();
    let advance_clock = async |fixture: &ProcessFixture, day_count: u16| {
        fixture.clock_offset_ms.store(u64::from(day_count) * DAY_MS, Ordering::Relaxed);
        let get_date =
            async || TradeDate::from_time_ms(operator.get_network().await.unwrap().time_ms);
        wait_until(async || (get_date().await.0 == start_date.0 + day_count).then_some(())).await;
    };
    // The trade is dated one day after the ledger's date.
    advance_clock(&fixture, 3).await;
    fixture.date = TradeDate(start_date.0 + 4);
    submit_as_written(&fixture, &["T1 "]).await;
    advance_clock(&fixture, 64).await;
    assert_eq!(operator.get_network().await.unwrap().retention_floor, fixture.date);
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    assert_eq!(submit_ids(&fixture, &seller, &["T1", "T2"]).await, [Rejected, Accepted]);
}
