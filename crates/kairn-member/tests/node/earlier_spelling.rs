//! The repeat of a trade that release 0.4.0 accepted under a spelling that is now refused.

use kairn_member::api::types::{SubmissionStatus::*, TradeRequest};
use kairn_protocol::{AssetId, Command, Side, TradeGroup, TradeTerms};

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
    fixture.replica_shutdown.cancel();
    let operator = fixture.connect("operator").with_timeout(std::time::Duration::from_secs(1));
    wait_until(async || operator.get_identity().await.err()).await;
    assert_eq!(seller.api.submit_trades(&trades).await.unwrap()[0].status, Unknown);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue K36")]
async fn repeat_without_its_padding_is_not_a_second_trade() {
    let fixture = ProcessFixture::start_today_with_rules(3).await;
    submit_as_written(&fixture, &["T1 "]).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let results = seller.api.submit_trades(&[fixture.create_trade("T1", 10)]).await.unwrap();
    assert_ne!(results[0].status, Accepted, "known issue K36");
}
