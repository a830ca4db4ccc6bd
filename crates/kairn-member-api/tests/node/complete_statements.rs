//! A statement is complete, or says that it is not, or is refused.

use std::{fs, path::PathBuf};

use kairn_member::{VerificationError::Mismatch, verify_daily_statement};
use kairn_member_api::types::*;
use kairn_platform::Environment;
use kairn_protocol::{Command, DAY_MS, TradeDate};

use crate::{process_fixture::*, request_order::create_request};

/// Two past dates. The trade `held` is accepted on the first, and settles on the second.
struct TwoDates {
    fixture: ProcessFixture,
    buyer: MemberProcess,
    dates: [String; 2],
}

impl TwoDates {
    async fn start() -> Self {
        let today = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
        let fixture = ProcessFixture::start(today.to_time_ms() - 3 * DAY_MS / 2).await;
        let dates = [2, 1].map(|day_count| TradeDate(today.0 - day_count).to_string());
        let (buyer, seller) = fixture.start_members().await;
        let (api, operator) = (&buyer.api, fixture.connect("operator"));
        operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
        let trades = [fixture.create_trade("first", 10), fixture.create_trade("held", 20)];
        seller.api.submit_trades(&trades).await.unwrap();
        let (trade_id, trade_date) = ("held".to_owned(), Some(dates[0].clone()));
        let hold =
            CommandRequest::Hold { trade_id: trade_id.clone(), trade_date: trade_date.clone() };
        api.execute_command(&hold, "hold").await.unwrap();
        operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
        wait_for_state(api, "first", TradeState::Settled).await;

        fixture.clock_offset_ms.store(DAY_MS, std::sync::atomic::Ordering::Relaxed);
        wait_until(async || api.get_statement(&dates[1]).await.ok()).await;
        let release = CommandRequest::Release { trade_id, trade_date };
        api.execute_command(&release, "release").await.unwrap();
        wait_for_state(api, "held", TradeState::Settled).await;
        Self { fixture, buyer, dates }
    }

    fn get_directory(&self, index: usize) -> PathBuf {
        self.buyer.config.data_directory.join("statements").join(&self.dates[index])
    }

    /// Returns the statement of the date at `index`, which must verify.
    async fn get_statement(&self, index: usize) -> DailyStatement {
        let statement = self.buyer.api.get_statement(&self.dates[index]).await.unwrap();
        let report = verify_daily_statement(&statement, &self.fixture.network.genesis).unwrap();
        assert_eq!(report.is_complete, statement.is_complete);
        assert_eq!(report.to_string().contains("INCOMPLETE"), !statement.is_complete);
        statement
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_whole_date_with_a_later_batch_is_complete() {
    let network = TwoDates::start().await;
    let (api, genesis) = (&network.buyer.api, &network.fixture.network.genesis);
    let [first, second] = [network.get_statement(0).await, network.get_statement(1).await];
    assert_eq!([first.is_complete, second.is_complete], [true, false]);
    for (date, statement) in network.dates.iter().zip([&first, &second]) {
        let text = api.get_statement_csv(date, None, None).await.unwrap();
        assert_eq!(text.contains("\nincomplete,"), !statement.is_complete);
        let forged = DailyStatement { is_complete: !statement.is_complete, ..statement.clone() };
        assert_eq!(verify_daily_statement(&forged, genesis), Err(Mismatch("batch ids")));
    }
    for (first_batch, last_batch) in
        [(Some(first.last_batch), None), (None, Some(first.last_batch - 1))]
    {
        let mut part = api.get_statement_range(&first.date, first_batch, last_batch).await.unwrap();
        assert!(!verify_daily_statement(&part, genesis).unwrap().is_complete);
        part.proof_batches.extend(first.proof_batches.last().cloned());
        part.is_complete = true;
        assert!(verify_daily_statement(&part, genesis).is_err());
    }

    network.fixture.replica_shutdown.cancel();
    let is_unreachable = |status: NodeStatus| status.network_state == NetworkState::Unreachable;
    wait_until(async || is_unreachable(api.get_status().await.ok()?).then_some(())).await;
    assert_eq!(get_error_code(api.get_statement(&second.date).await), "unavailable");
    assert_eq!(network.get_statement(0).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn date_without_its_last_file_is_refused() {
    let network = TwoDates::start().await;
    network.get_statement(0).await;
    let paths = fs::read_dir(network.get_directory(0)).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.file_name().unwrap().as_encoded_bytes().starts_with(b"0"));
    fs::remove_file(files.max().unwrap()).unwrap();
    assert_eq!(
        get_error_code(network.buyer.api.get_statement(&network.dates[0]).await),
        "internal"
    );
    network.get_statement(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statement_needs_no_directory_of_another_date() {
    let network = TwoDates::start().await;
    network.get_statement(1).await;
    fs::remove_dir_all(network.get_directory(0)).unwrap();
    assert_eq!(network.get_statement(1).await.trades[0].trade.trade_id, "held");

    // An earlier release did not store these files.
    fs::remove_dir_all(network.get_directory(1).join("earlier")).unwrap();
    assert_eq!(
        get_error_code(network.buyer.api.get_statement(&network.dates[1]).await),
        "internal"
    );
}

/// The backlog is large enough for the last two dates to share the opening of the second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statement_survives_the_daily_removal_of_the_previous_date() {
    const TRADE_COUNT: usize = 10_000;
    let today = TradeDate::from_time_ms(Environment::from_system().get_time_ms());
    let fixture = ProcessFixture::start(today.to_time_ms() - 7 * DAY_MS / 2).await;
    let (buyer, seller) = fixture.start_members().await;
    let (api, operator) = (&buyer.api, fixture.connect("operator"));
    operator.execute(&Command::SetPaused { is_paused: true }).await.unwrap();
    let trades: Vec<_> =
        (0..TRADE_COUNT).map(|index| fixture.create_trade(&format!("T{index}"), 1)).collect();
    seller.api.submit_trades(&trades).await.unwrap();
    let references = trades.iter().map(|trade| TradeReference {
        trade_id: trade.trade_id.clone(),
        trade_date: Some(fixture.date.to_string()),
    });
    let hold = InstructionRequest {
        instruction: InstructionKind::Hold,
        counterparty: None,
        trades: Some(references.collect()),
    };
    assert_eq!(api.instruct_trades(hold).await.unwrap().applied_count, TRADE_COUNT as u64);
    seller.api.submit_trades(&[fixture.create_trade("first", 10)]).await.unwrap();
    operator.execute(&Command::SetPaused { is_paused: false }).await.unwrap();
    wait_for_state(api, "first", TradeState::Settled).await;

    let get_date = |day_count| TradeDate(fixture.date.0 + day_count).to_string();
    let archive_directory = buyer.config.data_directory.join("statements");
    for day_count in 1..=3 {
        let (date, previous_date) = (get_date(day_count), get_date(day_count - 1));
        fixture.clock_offset_ms.fetch_add(DAY_MS, std::sync::atomic::Ordering::Relaxed);
        // The previous date is complete once the archive has the first batch of `date`.
        wait_until(async || {
            api.get_statement(&previous_date).await.ok().filter(|it| it.is_complete)
        })
        .await;
        api.get_statement(&date).await.unwrap();
        fs::remove_dir_all(archive_directory.join(previous_date)).unwrap();
        let statement = api.get_statement(&date).await.unwrap();
        verify_daily_statement(&statement, &fixture.network.genesis).unwrap();
    }
    let mut entries = fs::read_dir(archive_directory.join(get_date(3))).unwrap();
    assert!(entries.any(|it| it.unwrap().file_name().as_encoded_bytes().starts_with(b"backlog-")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trade_of_a_removed_date_that_settled_later_is_listed_with_its_terms() {
    let network = TwoDates::start().await;
    network.get_statement(1).await;
    fs::remove_dir_all(network.get_directory(0)).unwrap();
    let details = network.buyer.api.get_trade("held", Some(&network.dates[0])).await.unwrap();
    assert_eq!(details.trade.map(|trade| trade.amount), Some(U64(20)));
    let request = create_request(&network.buyer, reqwest::Method::GET, "final-trades");
    let lines: Vec<FinalTradeLine> = request.send().await.unwrap().json().await.unwrap();
    let trade_ids = Vec::from_iter(lines.iter().map(|line| line.trade.trade_id.as_str()));
    // The linked file also has `first`, which is listed if no removed batch lies in between.
    assert!(matches!(trade_ids[..], ["held"] | ["held", "first"]), "{trade_ids:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_date_is_told_from_a_date_without_batches() {
    let network = TwoDates::start().await;
    let api = &network.buyer.api;
    let get_date = |day_count| TradeDate(network.fixture.date.0 + day_count).to_string();
    let first_close_ms = network.fixture.date.to_time_ms() + 3 * DAY_MS;
    network
        .fixture
        .connect("operator")
        .execute(&Command::SetSchedule { first_close_ms })
        .await
        .unwrap();
    network.fixture.clock_offset_ms.store(3 * DAY_MS, std::sync::atomic::Ordering::Relaxed);
    wait_until(async || api.get_statement(&get_date(3)).await.ok()).await;
    fs::remove_dir_all(network.get_directory(0)).unwrap();
    assert_eq!(get_error_code(api.get_statement(&get_date(0)).await), "internal");
    for date in ["2020-01-01".to_owned(), get_date(2), get_date(4)] {
        assert_eq!(get_error_code(api.get_statement(&date).await), "not_found", "{date}");
    }
}
