//! Daily statements and their offline verification.

use std::sync::atomic::Ordering;

use kairn_member::{
    BooksError, NewTrade,
    VerificationError::{self, Mismatch},
    verify_daily_statement, verify_statement_file,
};
use kairn_member_api::types::*;
use kairn_protocol::{
    AssetAmount, AssetId, Command, DAY_MS, Genesis, TradeAck, TradeDate, TradeId,
};
use kairn_replica::testing::{get_fuzz_seed_count, mutate_bytes};

use crate::{fixture::*, process_fixture::*};

fn check_forgeries(statement: &DailyStatement, genesis: &Genesis) {
    type Forgery = fn(&mut DailyStatement);
    let forgeries: [(Forgery, &str); 15] = [
        (|statement| statement.trades.clear(), "trades"),
        (|statement| statement.trades[0].trade.amount.0 += 1, "trades"),
        (|statement| statement.trades[0].status = TradeState::Cancelled, "trades"),
        (|statement| statement.has_all_trades = false, "trades"),
        (
            |statement| statement.pending.as_mut().unwrap()[0].trade.quantity.0 += 1,
            "pending trades",
        ),
        (|statement| statement.balances[0].closing.0 += 1, "closing balances"),
        (|statement| statement.balances[0].opening.0 += 1, "opening balances"),
        (|statement| statement.movements[0].amount.0 += 1, "movements"),
        (|statement| statement.movements.push(statement.movements[0].clone()), "movements"),
        (|statement| statement.balances[0].asset = "USD".to_owned(), "names"),
        (|statement| statement.pending = Some(Vec::new()), "pending trades"),
        (|statement| statement.pending.as_mut().unwrap()[0].roll_reason.clear(), "pending trades"),
        (|statement| statement.pending.as_mut().unwrap()[0].trade.batch_id += 1, "pending trades"),
        (|statement| statement.last_batch += 1, "batch ids"),
        (|statement| statement.date = "2020-01-01".to_owned(), "dates"),
    ];
    for (forge, section) in forgeries {
        let mut forged = statement.clone();
        forge(&mut forged);
        assert_eq!(verify_daily_statement(&forged, genesis), Err(Mismatch(section)));
    }
    let other_member =
        DailyStatement { member_id: SELLER.0, bic: get_bic(SELLER), ..statement.clone() };
    assert_eq!(verify_daily_statement(&other_member, genesis), Err(Mismatch("names")));
    // A settled trade, and a pending one of the previous date, each changed in the proof too.
    for (id, forged_id) in [("second", "forged"), ("HYPERLINK", "HYPERLYNX")] {
        let text = serde_json::to_string(statement)
            .unwrap()
            .replace(id, forged_id)
            .replace(&hex::encode(id), &hex::encode(forged_id));
        let result = verify_statement_file(text.as_bytes(), genesis);
        assert!(
            matches!(result, Err(VerificationError::Proof(BooksError::TradesMismatch(_)))),
            "{result:?}"
        );
    }
    let other_genesis = Genesis { time_ms: 0, ..genesis.clone() };
    assert!(matches!(
        verify_daily_statement(statement, &other_genesis),
        Err(VerificationError::WrongNetwork(_))
    ));
    let relabelled = DailyStatement {
        network_id: other_genesis.compute_network_id().to_string(),
        ..statement.clone()
    };
    assert!(matches!(
        verify_daily_statement(&relabelled, &other_genesis),
        Err(VerificationError::Proof(_))
    ));
}

/// No object may have a field that the verifier skips, and that another parser could read.
fn check_unverified_fields(statement: &DailyStatement, genesis: &Genesis) {
    let text = serde_json::to_string(statement).unwrap();
    for (start, _) in text.match_indices("{\"") {
        let (before, after) = text.split_at(start + 1);
        let first_key = after.split(':').next().unwrap();
        for key in ["\"note\"", first_key] {
            let forged = format!("{before}{key}:{{\"trades\":[]}},{after}");
            let result = verify_statement_file(forged.as_bytes(), genesis);
            assert!(result.is_err(), "{key} before {after:.60}");
        }
    }
    let mut forged = serde_json::to_value(statement).unwrap();
    forged.as_object_mut().unwrap().remove("pending");
    assert!(verify_statement_file(forged.to_string().as_bytes(), genesis).is_err());
    let partial = DailyStatement { pending: None, ..statement.clone() };
    let reports = [statement, &partial].map(|it| verify_daily_statement(it, genesis).unwrap());
    assert_eq!(reports.each_ref().map(|it| it.pending_count), [Some(1), None]);
    assert_eq!(reports.map(|it| it.to_string().contains("THE PENDING TRADES")), [false, true]);
}

/// A proof with a mutated item must be refused, or certify the same batches.
fn check_mutated_proofs(statement: &DailyStatement, genesis: &Genesis) {
    let expected = verify_daily_statement(statement, genesis).unwrap().settlement_digest;
    let (seed_count, mut refused_count) = (get_fuzz_seed_count(300), 0);
    for seed in 0..seed_count {
        let mut mutated = statement.clone();
        let index = seed as usize % (statement.proof_batches.len() + 1);
        let item = mutated.proof_batches.get_mut(index).unwrap_or(&mut mutated.proof);
        *item = hex::encode(mutate_bytes(&hex::decode(&item).unwrap(), seed));
        match verify_daily_statement(&mutated, genesis) {
            Ok(report) => assert_eq!(report.settlement_digest, expected, "seed {seed}"),
            Err(_) => refused_count += 1,
        }
    }
    assert!(refused_count > seed_count * 9 / 10, "only {refused_count} proofs were refused");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statements_of_two_dates_join_and_verify_offline() {
    let today = TradeDate::from_time_ms(kairn_platform::Environment::from_system().get_time_ms());
    // The first date lasts until its trade has settled, however long the start takes.
    let (start, remaining_ms) = (std::time::Instant::now(), 600_000);
    let fixture = ProcessFixture::start(today.to_time_ms() + DAY_MS - remaining_ms).await;
    let (buyer, seller) = fixture.start_members().await;
    let (api, genesis) = (&buyer.api, &fixture.network.genesis);
    let [first_date, second_date] = [today, TradeDate(today.0 + 1)].map(|date| date.to_string());
    let formula = "=HYPERLINK(\"x\",1)";
    let trades = [fixture.create_trade("first", 10), fixture.create_trade(formula, 1 << 62)];
    seller.api.submit_trades(&trades).await.unwrap();
    wait_for_state(api, "first", TradeState::Settled).await;
    let offset_ms = remaining_ms - 1000 - start.elapsed().as_millis() as u64;
    fixture.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    wait_until(async || api.get_statement(&second_date).await.ok()).await;
    api.execute_command(&CommandRequest::Withdraw { asset: "EUR".to_owned(), amount: U64(3) }, "w")
        .await
        .unwrap();
    seller.api.submit_trades(&[fixture.create_trade("second", 20)]).await.unwrap();
    let final_batch = wait_for_state(api, "second", TradeState::Settled).await.final_batch;

    let (first, second) = (
        api.get_statement(&first_date).await.unwrap(),
        api.get_statement(&second_date).await.unwrap(),
    );
    verify_daily_statement(&first, genesis).unwrap();
    assert_eq!(verify_daily_statement(&second, genesis).unwrap().certified_balance_count, 2);
    assert_eq!((first.balances[0].opening, first.last_batch + 1), (U64(0), second.first_batch));
    assert_eq!(
        (second.balances[0].opening, second.balances[0].closing),
        (first.balances[0].closing, U64(OPENING_BALANCE - 33))
    );
    for (statement, expected) in [(&first, "first"), (&second, "second")] {
        assert_eq!(
            Vec::from_iter(statement.trades.iter().map(|it| &*it.trade.trade_id)),
            [expected]
        );
    }
    check_forgeries(&second, genesis);
    check_unverified_fields(&second, genesis);
    let part = api.get_statement_range(&second_date, final_batch, final_batch).await.unwrap();
    assert_eq!(verify_daily_statement(&part, genesis).unwrap().certified_balance_count, 2);
    assert_eq!(get_error_code(api.get_statement("2020-01-01").await), "not_found");

    let text = api.get_statement_csv(&second_date, None, None).await.unwrap();
    let rows: Vec<_> =
        csv::Reader::from_reader(text.as_bytes()).records().map(Result::unwrap).collect();
    assert!(rows.iter().flatten().all(|field| !field.starts_with(['=', '+', '-', '@'])), "{text}");
    assert_eq!(&rows.last().unwrap()[7], format!("'{formula}"));

    let config = buyer.stop().await;
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    let rebuilt = MemberProcess::start(config).await;
    assert_eq!(rebuilt.api.get_statement(&first_date).await.unwrap(), first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batch_is_in_the_statement_of_its_own_date_after_the_schedule_went_back() {
    // Rules 5 give such a batch the date of its `Freeze`.
    let fixture = ProcessFixture::start_with_rules(get_noon_ms(), 4).await;
    let operator = fixture.connect("operator");
    for (member, asset) in [(BUYER, AssetId::CASH), (SELLER, INSTRUMENT)] {
        let cap = Command::Authorise(vec![AssetAmount { asset, amount: 100 }]);
        fixture.connect(&get_bic(member)).execute(&cap).await.unwrap();
    }
    let settle_trade = async |trade_id: &str| {
        let trade_id = TradeId::new(trade_id.as_bytes()).unwrap();
        let trade =
            NewTrade { trade_date: fixture.date, trade_id, ..create_trades(SELLER, 0..1)[0] };
        let acks = submit_directly(&fixture.connect(&get_bic(SELLER)), &[trade]).await;
        let TradeAck::Accepted(number) = acks[0] else { panic!("{acks:?}") };
        wait_for_settled_batch(&operator, number.batch_id()).await;
    };
    settle_trade("before").await;
    let yesterday = TradeDate(fixture.date.0 - 1);
    let command = Command::SetSchedule { first_close_ms: yesterday.to_time_ms() };
    operator.execute(&command).await.unwrap();
    let collecting_batch = operator.get_status().await.unwrap().pipeline.collecting_batch();
    wait_for_settled_batch(&operator, collecting_batch).await;
    settle_trade("after").await;
    activate_newest_rules(|name| fixture.connect(name)).await;
    let buyer = MemberProcess::start(fixture.create_config(BUYER)).await;
    let (api, today) = (&buyer.api, fixture.date.to_string());
    let earlier = wait_until(async || api.get_statement(&yesterday.to_string()).await.ok()).await;
    verify_daily_statement(&earlier, &fixture.network.genesis).unwrap();

    let whole = api.get_statement(&today).await.unwrap();
    let report = verify_daily_statement(&whole, &fixture.network.genesis).unwrap();
    assert_eq!(
        (report.trade_count, report.gaps),
        (2, vec![[earlier.first_batch, earlier.last_batch]])
    );
    let batch_id = Some(earlier.last_batch);
    for (first_batch, last_batch, expected) in
        [(None, batch_id, "before"), (batch_id, None, "after")]
    {
        let part = api.get_statement_range(&today, first_batch, last_batch).await.unwrap();
        assert_eq!(verify_daily_statement(&part, &fixture.network.genesis).unwrap().trade_count, 1);
        assert_eq!(part.trades[0].trade.trade_id, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statement_of_a_date_that_the_clock_left_and_returned_to_adds_up_and_verifies() {
    let fixture = ProcessFixture::start_today().await;
    let (buyer, seller) = fixture.start_members().await;
    let (api, genesis) = (&buyer.api, &fixture.network.genesis);
    let [today, tomorrow] = [0, 1].map(|offset| TradeDate(fixture.date.0 + offset).to_string());
    let settle_trade = async |trade_id: &str, amount| {
        let unpayable = fixture.create_trade(&format!("unpayable-{trade_id}"), 1 << 61);
        let trades = [fixture.create_trade(trade_id, amount), unpayable];
        seller.api.submit_trades(&trades).await.unwrap();
        wait_for_state(api, trade_id, TradeState::Settled).await.final_batch.unwrap()
    };
    settle_trade("before", 1).await;
    fixture.clock_offset_ms.store(DAY_MS, Ordering::Relaxed);
    wait_until(async || api.get_statement(&tomorrow).await.ok()).await;
    let misdated_batch = settle_trade("misdated", 10).await;
    fixture.clock_offset_ms.store(0, Ordering::Relaxed);
    fixture.connect("operator").execute(&Command::RewindClock).await.unwrap();
    wait_until(async || api.get_statement_range(&today, Some(misdated_batch), None).await.ok())
        .await;
    settle_trade("after", 100).await;

    let statement = api.get_statement(&today).await.unwrap();
    let misdated = api.get_statement(&tomorrow).await.unwrap();
    let report = verify_daily_statement(&statement, genesis).unwrap();
    assert_eq!(report.gaps, [[misdated.first_batch, misdated.last_batch]]);
    assert_eq!(verify_daily_statement(&misdated, genesis).unwrap().trade_count, 1);
    let trade_ids = Vec::from_iter(statement.trades.iter().map(|it| &*it.trade.trade_id));
    assert_eq!(trade_ids, ["before", "after"]);
    assert_eq!(statement.pending.as_ref().unwrap().len(), 3);
    let cash_lines = statement.movements.iter().filter(|line| line.asset == "EUR");
    let expected = [
        (MovementKind::Deposit, i128::from(OPENING_BALANCE)),
        (MovementKind::Transfer, -1),
        (MovementKind::OtherDates, -10),
        (MovementKind::Transfer, -100),
    ];
    assert_eq!(Vec::from_iter(cash_lines.map(|line| (line.kind, line.amount.0))), expected);
    assert_eq!(statement.balances[0].closing, U64(OPENING_BALANCE - 111));

    let mut forged = statement.clone();
    forged.movements.retain(|line| line.kind != MovementKind::OtherDates);
    assert_eq!(verify_daily_statement(&forged, genesis), Err(Mismatch("movements")));
    for index in 0..statement.proof_batches.len() {
        let mut forged = statement.clone();
        forged.proof_batches.remove(index);
        assert!(verify_daily_statement(&forged, genesis).is_err(), "without item {index}");
    }
    check_mutated_proofs(&statement, genesis);
}
