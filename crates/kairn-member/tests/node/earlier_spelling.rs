//! The repeat of a trade that release 0.4.0 accepted under a spelling that is now refused.

use kairn_member::api::types::{SubmissionStatus::*, TradeRequest};
use kairn_protocol::{AssetId, Command, Side, TradeGroup, TradeTerms};

use crate::{fixture::*, process_fixture::*};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_under_the_earlier_spelling_is_a_duplicate() {
    let fixture = ProcessFixture::start_today().await;
    let terms = TradeTerms {
        side: Side::Sell,
        counterparty: BUYER,
        instrument: AssetId(1),
        quantity: 1,
        amount: 10,
    };
    let group =
        TradeGroup::pack(fixture.date, ["T1 ", "T2"].iter().map(|id| (id.as_bytes(), terms)));
    fixture.connect(&get_bic(SELLER)).execute(&Command::SubmitTrades(group)).await.unwrap();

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
