//! What the API says on a network that began before rules 4.

use kairn_member::{MemberConfig, NewTrade};
use kairn_member_api::types::{SubmissionStatus, TradeRequest};
use kairn_protocol::{DAY_MS, TradeDate, TradeId};

use crate::{fixture::*, process_fixture::*};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiting_node_names_the_activation_that_it_needs() {
    let fixture = ProcessFixture::start_with_rules(get_noon_ms(), 3).await;
    let buyer = MemberProcess::spawn(fixture.create_config(BUYER)).await;
    let expected = "needs rules 6, and the network has rules 3";
    wait_until(async || buyer.api.get_status().await.err()?.to_string().find(expected)).await;
    let error = buyer.api.submit_trades(&[fixture.create_trade("T1", 10)]).await.unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
    activate_newest_rules(|name| fixture.connect(name)).await;
    buyer.wait_until_ready().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeat_of_a_padded_id_without_its_padding_is_not_a_second_trade() {
    let fixture = ProcessFixture::start_with_rules(get_noon_ms() - 3 * DAY_MS, 3).await;
    let (trade_date, trade_id) = (fixture.date, TradeId::new(b"T1 ").unwrap());
    let padded = NewTrade { trade_date, trade_id, ..create_trades(SELLER, 0..1)[0] };
    submit_directly(&fixture.connect(&get_bic(SELLER)), &[padded]).await;
    activate_newest_rules(|name| fixture.connect(name)).await;
    let create_trade = |trade_id, day_offset| TradeRequest {
        trade_date: TradeDate(trade_date.0 + day_offset).to_string(),
        ..fixture.create_trade(trade_id, 10)
    };
    for member in [BUYER, SELLER] {
        let process = MemberProcess::start(fixture.create_config(member)).await;
        for trades in
            [vec![create_trade("T2", 2), create_trade("T1", 0)], vec![create_trade("T1", 1)]]
        {
            let result = process.api.submit_trades(&trades).await;
            assert_eq!(get_error_code(result), "padded_ids_possible");
        }
        let problems = process.api.get_status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.code == "padded_ids_possible" && !it.is_outage));
        // The ledger answers a later date, which its own clock has not reached.
        let results = process.api.submit_trades(&[create_trade("T2", 2)]).await.unwrap();
        assert_eq!(results[0].status, SubmissionStatus::Rejected);

        let config = MemberConfig { skips_padded_id_check: true, ..process.stop().await };
        let process = MemberProcess::start(config).await;
        let results = process.api.submit_trades(&[create_trade("T3", 0)]).await.unwrap();
        assert!(results[0].trade_number.is_some(), "{results:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_date_is_refused_once_the_retention_window_has_passed_the_activation() {
    let fixture = ProcessFixture::start_with_rules(get_noon_ms() - 70 * DAY_MS, 3).await;
    activate_newest_rules(|name| fixture.connect(name)).await;
    let operator = fixture.connect("operator");
    let mut parameters = operator.get_directory(0, 0).await.unwrap().parameters;
    parameters.max_clock_step_ms = 70 * DAY_MS;
    operator.execute(&kairn_protocol::Command::SetParameters(parameters)).await.unwrap();
    fixture.clock_offset_ms.store(70 * DAY_MS, std::sync::atomic::Ordering::Relaxed);
    let last_padded_date = TradeDate(fixture.date.0 + 1);
    let get_floor = async || operator.get_network().await.unwrap().retention_floor;
    wait_until(async || (get_floor().await > last_padded_date).then_some(())).await;
    let seller = MemberProcess::start(fixture.create_config(SELLER)).await;
    let problems = seller.api.get_status().await.unwrap().problems;
    assert!(problems.iter().all(|it| it.code != "padded_ids_possible"), "{problems:?}");
    let results = seller.api.submit_trades(&[fixture.create_trade("T1", 10)]).await.unwrap();
    assert_eq!(results[0].status, SubmissionStatus::Rejected);
}
