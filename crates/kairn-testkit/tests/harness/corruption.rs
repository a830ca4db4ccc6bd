//! Shows that every check can fail, by corrupting the records of a correct run.

use std::{collections::BTreeSet, time::Duration};

use kairn_protocol::*;
use kairn_testkit::{Guarantee::*, *};

use crate::faults::check_faults;

/// Changes the records, as a faulty network would have.
type Corruption = Box<dyn Fn(&mut Vec<Record>)>;

fn edit_exchanges(edit: impl Fn(&mut Exchange) + 'static) -> Corruption {
    Box::new(move |records| records.iter_mut().for_each(|record| edit(&mut record.exchange)))
}

fn edit_answers(edit: impl Fn(&mut Answer) + 'static) -> Corruption {
    edit_exchanges(move |exchange| {
        if let Exchange::Read { answer: Ok(answer), .. } = exchange {
            edit(answer);
        }
    })
}

/// Replaces each event with the events that `edit` returns.
fn replace_events(edit: impl Fn(Event) -> Vec<Event> + 'static) -> Corruption {
    edit_exchanges(move |exchange| {
        let Exchange::Page { frames, .. } = exchange else { return };
        let mut bytes = Vec::new();
        for (log_index, event) in decode_events(frames).map(Result::unwrap) {
            for event in edit(event) {
                encode_into(&EventFrame { log_index, event: &encode(&event) }, &mut bytes);
            }
        }
        *frames = bytes.into();
    })
}

fn edit_statements(edit: impl Fn(&mut Statement) + 'static) -> Corruption {
    replace_events(move |mut event| {
        if let Event::Settled(certified) = &mut event {
            let mut statement = decode(&certified.statement).unwrap();
            edit(&mut statement);
            certified.statement = encode(&statement).into();
        }
        vec![event]
    })
}

/// Runs `$body` on each exchange, answer or event that matches `$pattern`.
macro_rules! corrupt {
    ($edit:ident, $pattern:pat => $body:expr) => {
        $edit(|item| {
            if let $pattern = item {
                $body;
            }
        })
    };
}

fn edit_events(edit: impl Fn(&mut Event) + 'static) -> Corruption {
    replace_events(move |mut event| {
        edit(&mut event);
        vec![event]
    })
}

/// Replaces the result of each row with the one that `edit` returns.
fn replace_results(edit: fn(RowResult) -> RowResult) -> Corruption {
    edit_events(move |event| {
        if let Event::CommandRecorded(recorded) = event
            && let Outcome::Applied(Receipt::Rows(results)) = &mut recorded.outcome
        {
            let edited = Vec::from_iter(results.iter().map(|result| edit(result.unwrap())));
            *results = RowResults::new(results.first_number, &edited);
        }
    })
}

/// Delivers each event that `is_selected` accepts `count` times.
fn repeat_events(count: usize, is_selected: fn(&Event) -> bool) -> Corruption {
    replace_events(move |event| vec![event.clone(); if is_selected(&event) { count } else { 1 }])
}

fn is_command(event: &Event, is_selected: fn(Command) -> bool) -> bool {
    matches!(event, Event::CommandRecorded(recorded) if is_selected(recorded.command.decode_command().unwrap()))
}

fn is_trade_group(event: &Event) -> bool {
    matches!(event, Event::CommandRecorded(recorded) if recorded.command.is_trade_group())
}

/// Moves the start of every read to the end of the run, which makes its answer stale.
fn delay_reads(is_selected: fn(&Query) -> bool) -> Corruption {
    Box::new(move |records| {
        for record in records {
            if matches!(&record.exchange, Exchange::Read { query, .. } if is_selected(query)) {
                record.start_us += 60_000_000;
            }
        }
    })
}

fn reverse_command_times() -> Corruption {
    Box::new(|records| {
        for record in
            records.iter_mut().filter(|it| matches!(it.exchange, Exchange::Command { .. }))
        {
            (record.start_us, record.end_us) =
                (u64::MAX - record.end_us, u64::MAX - record.start_us);
        }
    })
}

fn remove_records(is_selected: fn(&Exchange) -> bool) -> Corruption {
    Box::new(move |records| records.retain(|record| !is_selected(&record.exchange)))
}

#[rustfmt::skip]
fn list_corruptions() -> Vec<(&'static str, Guarantee, Corruption)> {
    use Event::*;
    vec![
        ("lost trades", TradeDurability, repeat_events(0, is_trade_group)),
        ("invented trades", TradeDurability, remove_records(|exchange| matches!(exchange, Exchange::Trades { .. }))),
        ("trades applied twice", ExactlyOnce, repeat_events(2, is_trade_group)),
        ("duplicates answered as new", ExactlyOnce, corrupt!(edit_exchanges, Exchange::Trades { answer: Ok(acks), .. } =>
            acks.iter_mut().for_each(|ack| if let TradeAck::Duplicate(number) = *ack { *ack = TradeAck::Accepted(number) }))),
        ("settled trades retried", Audit, edit_statements(|statement| statement.rolled.clear())),
        ("rolled trades cancelled", ExactlyOnce, edit_statements(|statement| statement.cancelled = statement.retried.clone())),
        ("rolled trades dropped", Audit, corrupt!(edit_events, FundingCalled(call) => call.retried = Default::default())),
        ("parked trades in the positions", FrozenPositions, corrupt!(edit_events, FundingCalled(call) => call.carried = None)),
        ("a retried trade outside the batch", ExactlyOnce, edit_statements(|statement| statement.retried.push(TradeNumber::new(BatchId(999), 0)))),
        ("wrong positions", FrozenPositions, corrupt!(edit_events, FundingCalled(call) => call.positions.pop())),
        ("other positions on a replica", FrozenPositions, corrupt!(edit_answers, Answer::Batch(Some(view)) => view.positions_digest = Digest::ZERO)),
        ("delivery without payment", Atomicity, edit_statements(|statement| statement.transfers.retain(|transfer| transfer.asset != AssetId::CASH))),
        ("transfers without a receiver", Atomicity, edit_statements(|statement| statement.transfers.retain(|transfer| transfer.amount < 0))),
        ("transfers applied twice", Atomicity, edit_statements(|statement| statement.transfers.extend(statement.transfers.clone()))),
        ("parties with different terms", Atomicity, corrupt!(edit_events, CounterpartySubmitted(notice) => notice.terms.amount += 1)),
        ("batches settled twice", OrderedFinality, repeat_events(2, |event| matches!(event, Settled(_)))),
        ("a skipped batch", OrderedFinality, repeat_events(0, |event| matches!(event, FundingCalled(call) if call.batch_id.0 == 3))),
        ("minority certificates", OrderedFinality, corrupt!(edit_events, BatchSettled(report) => report.certificate.attestations.truncate(2))),
        ("a forked history", OrderedFinality, corrupt!(edit_events, BatchSettled(report) => report.certificate.result.previous_digest = Digest::ZERO)),
        ("lost deposits", Balances, repeat_events(0, |event| matches!(event, Deposited(_)))),
        ("deposits credited twice", CommandsOnce, repeat_events(2, |event| matches!(event, Deposited(_)))),
        ("withdrawals applied twice", CommandsOnce, repeat_events(2, |event| is_command(event, |command| matches!(command, Command::Withdraw(_))))),
        ("debits without a standing cap", Audit, repeat_events(0, |event| is_command(event, |command| matches!(command, Command::Authorise(_))))),
        ("debits without a batch cap", Audit, repeat_events(0, |event| is_command(event, |command| matches!(command, Command::AuthoriseBatch(_))))),
        ("caps that nobody granted", Authorisation, corrupt!(edit_exchanges, Exchange::FundingDecision { checksum, .. } => *checksum ^= 1)),
        ("unbounded exclusion", Exclusion, corrupt!(edit_events, BatchSettled(report) => report.counts.exclusion_rounds = 18)),
        ("rolls without exclusion", Audit, corrupt!(edit_events, BatchSettled(report) => report.exclusions.clear())),
        ("held trades settled", Audit, repeat_events(0, |event| is_command(event, |command| matches!(command, Command::InstructTrades(_))))),
        ("stale accounts", LinearizableReads, delay_reads(|query| matches!(query, Query::Account { .. }))),
        ("stale trade statuses", LinearizableReads, delay_reads(|query| matches!(query, Query::Trade { .. }))),
        ("acknowledged trades not found", LinearizableReads, corrupt!(edit_answers, Answer::Trade(view) => *view = None)),
        ("an isolated replica that acknowledges", MinorityRefusal, corrupt!(edit_exchanges, Exchange::Trades { answer: answer @ Err(_), .. } => *answer = Ok(Vec::new()))),
        ("an isolated replica that settles", MinorityRefusal, corrupt!(edit_answers, Answer::Status(status) => status.pipeline.last_settled.0 += 2)),
        ("an isolated replica that freezes", MinorityRefusal, corrupt!(edit_answers, Answer::Status(status) => status.pipeline.last_frozen.0 += 2)),
        ("no probes", MinorityRefusal, remove_records(|exchange| matches!(exchange, Exchange::Trades { .. } | Exchange::Read { .. }))),
        ("unanswered trades", Liveness, corrupt!(edit_exchanges, Exchange::Trades { answer, .. } => *answer = Ok(Vec::new()))),
        ("another call at the member", FrozenPositions, corrupt!(edit_exchanges, Exchange::Called { checksum, .. } => *checksum ^= 1)),
        ("a statement for another call", FrozenPositions, edit_statements(|statement| statement.call_digest = Digest::ZERO)),
        ("another statement at the member", OrderedFinality, corrupt!(edit_exchanges, Exchange::Booked { checksum, .. } => *checksum ^= 1)),
        ("a batch that no member booked", OrderedFinality, remove_records(|exchange| matches!(exchange, Exchange::Booked { batch_id: BatchId(3), .. }))),
        ("closes off the schedule", Audit, corrupt!(edit_events, BatchSettled(report) => report.certificate.result.close_time_ms += 1)),
        ("a ledger that is a day ahead", OrderedFinality, corrupt!(edit_events, BatchSettled(report) => report.certificate.result.close_time_ms += DAY_MS)),
        ("a backlog that the network forgot", ExactlyOnce, corrupt!(edit_events, BatchSettled(report) => report.counts.backlog_count = 0)),
        ("wrong books", Balances, corrupt!(edit_exchanges, Exchange::Books { holdings, .. } => holdings[0].balance += 1)),
        ("trades without an agreement", Audit, repeat_events(0, |event| is_command(event, |command| matches!(command, Command::SetAgreements(_))))),
        ("debits above the daily limit", Authorisation, corrupt!(edit_exchanges, Exchange::FundingLimits { daily_cash, .. } => *daily_cash = Some(0))),
        ("a stop that nobody requested", CommandsOnce, remove_records(|exchange| matches!(exchange, Exchange::FundingSwitch { .. }))),
        ("a late command that applies", Audit, corrupt!(edit_events, CommandRecorded(recorded) =>
            if recorded.outcome == Outcome::Rejected(Rejection::Superseded) { recorded.outcome = Outcome::Applied(Receipt::Done) })),
        ("a later request with a lower version", CommandsOnce, reverse_command_times()),
        ("a wrong available balance", Balances, corrupt!(edit_events, CommandRecorded(recorded) =>
            if let Outcome::Rejected(Rejection::InsufficientBalance { available }) = &mut recorded.outcome { *available += 1 })),
        ("one key with several outcomes", CommandsOnce, corrupt!(edit_exchanges, Exchange::Command { key: Some(key), .. } => key.clear())),
        ("conflicts that hold nothing", Audit, repeat_events(0, |event| matches!(event, ConflictHeld { .. }))),
        ("rows withdrawn without a cancellation", TradeDurability, replace_results(|result| match result {
            RowResult::Rejected(_) => RowResult::Rejected(TradeRejection::Withdrawn),
            result => result,
        })),
        ("acknowledged matches that the log defers", TradeDurability, replace_results(|result| match result {
            RowResult::Duplicate(_) => RowResult::Deferred(Deferral::TermsNeeded),
            result => result,
        })),
        ("matches that miss their batch", TradeDurability, corrupt!(edit_events, BatchFrozen { time_ms, .. } => *time_ms += 60_000)),
        ("a gap in a stream", Audit, repeat_events(0, |event| is_command(event, |command| matches!(command, Command::ClaimEpoch { .. })))),
        ("a late instruction that applies", Audit, corrupt!(edit_events, CommandRecorded(recorded) =>
            if let Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) = &mut recorded.outcome {
                outcomes.iter_mut().filter(|it| **it == InstructionOutcome::Superseded).for_each(|it| *it = InstructionOutcome::Recorded)
            })),
        ("another history on a replica", IdenticalStreams, corrupt!(edit_exchanges, Exchange::HistoryCopy { replica: ReplicaId(2), checksum, .. } => *checksum ^= 1)),
        ("a covered member excluded", Audit, corrupt!(edit_events, BatchSettled(report) =>
            report.exclusions.push(kairn_protocol::Exclusion { member: MemberId(9), round: 1, asset: AssetId::CASH, shortfall: 1 }))),
        ("another stream on a replica", IdenticalStreams, corrupt!(edit_exchanges, Exchange::StreamCopy { replica: ReplicaId(2), checksum, .. } => *checksum ^= 1)),
        ("a missing member record", Liveness, remove_records(|exchange| matches!(exchange, Exchange::Books { member: MemberId(3), .. }))),
        ("an unfinished run", Liveness, corrupt!(edit_exchanges, exchange @ Exchange::Finished { .. } => *exchange = Exchange::Failure(String::new()))),
    ]
}

/// Changes the summaries, the reports or the replicas' answers.
type SummaryCorruption = fn(&mut Evidence);

#[rustfmt::skip]
const SUMMARY_CORRUPTIONS: &[(&str, Guarantee, SummaryCorruption)] = &[
    ("lost trades", ExactlyOnce, |it| it.summaries[0].batches[0].finalised = Default::default()),
    ("trades both settled and pending", ExactlyOnce, |it| it.summaries[0].batches[0].pending.insert(1)),
    ("trades received under another id", TradeDurability, |it| it.summaries[0].batches[0].received.insert(1)),
    ("a wrong net", FrozenPositions, |it| it.summaries[0].batches[0].positions.add_amount(AssetId(1), 1)),
    ("a wrong net of the called trades", FrozenPositions, |it| it.summaries[0].batches[0].called_net.add_amount(AssetId::CASH, 1)),
    ("a trade that one party leaves unsettled", ExactlyOnce, |it| it.summaries[0].batches[0].unsettled_count += 1),
    ("delivery without payment", Atomicity, |it| it.summaries[0].batches[0].transfers_net.add_amount(AssetId::CASH, 1)),
    ("a transfer without a receiver", Atomicity, |it| it.summaries[0].batches[0].received_transfers.insert(1)),
    ("parties that settled different trades", Atomicity, |it| it.summaries[0].batches[0].sold.insert(1)),
    ("a wrong closing balance", Balances, |it| it.summaries[0].closing_balances.add_amount(AssetId(1), 1)),
    ("trades out of their order", TradeDurability, |it| it.summaries[0].reordered_count = 1),
    ("a missing summary", Liveness, |it| it.summaries.truncate(1)),
    ("a repeated summary", Liveness, |it| it.summaries.push(it.summaries[0].clone())),
    ("a summary of another plan", Liveness, |it| it.summaries[1].plan_digest = Digest::ZERO),
    ("a summary that ends early", Liveness, |it| it.summaries[1].batches[0].certificate_checksum = None),
    ("reports that end early", Liveness, |it| it.reports.truncate(1)),
    ("a certificate without a majority", OrderedFinality, |it| it.reports[0].certificate.attestations.clear()),
    ("a member with another certificate", OrderedFinality, |it| it.summaries[1].batches[0].certificate_checksum = Some(0)),
    ("a replica that differs", OrderedFinality, |it| it.replica_views[0].1.positions_digest = Digest::ZERO),
    ("a replica that does not answer", OrderedFinality, |it| it.replica_views.truncate(1)),
    ("too few accepted trades", Liveness, |it| it.expected_counts.0 = Some(u64::MAX)),
    ("too few settled trades", Liveness, |it| it.expected_counts.1 = u64::MAX),
];

fn record_correct_run() -> RunResult {
    check_faults(7, 12, async |cluster, replicas| {
        cluster
            .isolate_replicas(&replicas[..1], tokio::time::sleep(Duration::from_secs(5)))
            .await?;
        let overdraft = AssetAmount { asset: AssetId::CASH, amount: limits::MAX_AMOUNT };
        cluster.group.members[2]
            .execute_command(&Command::Withdraw(overdraft), "overdraft")
            .await?;
        cluster.inject_fault(FaultKind::ReorderedCommands, false).await
    })
}

#[test]
fn every_check_fails_for_some_corruption() {
    let RunResult { records, mut evidence, verdict, .. } = record_correct_run();
    evidence.summaries.reverse();
    assert!(evidence.check_summaries().list_violated().is_empty());
    // The auditor's own tests show that it can fail.
    let checks = verdict.tallies.into_keys().filter(|check| check.guarantee != Audit);
    let mut never_failed = BTreeSet::from_iter(checks);
    let mut expect_violation = |name, expected, verdict: Verdict| {
        assert!(
            verdict.list_violated().contains(&expected),
            "{name}: no {expected:?} in {verdict}"
        );
        never_failed.retain(|it| verdict.tallies.get(it).is_none_or(|it| it.violation_count == 0));
    };
    for (name, expected, corrupt) in list_corruptions() {
        let mut records = records.clone();
        corrupt(&mut records);
        let verdict = check_records(&evidence.genesis, evidence.member_count, &records, 0);
        expect_violation(name, expected, verdict.unwrap());
    }
    for &(name, expected, corrupt) in SUMMARY_CORRUPTIONS {
        let mut evidence = evidence.clone();
        corrupt(&mut evidence);
        expect_violation(name, expected, evidence.check_summaries());
    }
    assert!(never_failed.is_empty(), "{never_failed:#?}");
}

#[test]
fn hold_that_a_node_sends_by_itself_needs_a_conflicting_row() {
    let RunResult { mut records, evidence, verdict, .. } =
        check_faults(1, 16, async |cluster, _| {
            let parameters = &cluster.monitor.endpoint.network.genesis.parameters;
            // The workload sets the parameters too.
            for max_pending_trades in [1; 30].into_iter().chain([parameters.max_pending_trades]) {
                let parameters = Parameters { max_pending_trades, ..parameters.clone() };
                cluster.authorities.execute_command(Command::SetParameters(parameters)).await?;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            Ok(())
        });
    assert!(verdict.counts.contains_key("queued_conflict_holds"), "{verdict}");
    records.retain(|record| {
        !matches!(&record.exchange, Exchange::Trades { answer: Ok(acks), .. }
            if acks.iter().any(|ack| matches!(ack, TradeAck::Rejected(_))))
    });
    let verdict = check_records(&evidence.genesis, evidence.member_count, &records, 0).unwrap();
    assert!(verdict.to_string().contains("has no conflicting row"), "{verdict}");
}

#[test]
fn lost_record_hides_no_violation() {
    const LOST: MemberId = MemberId(1);
    let RunResult { mut records, evidence, .. } = record_correct_run();
    records.retain(|record| {
        use Exchange::*;
        !matches!(
            record.exchange,
            Trades { member: LOST, .. }
                | Command { member: Some(LOST), .. }
                | FundingLimits { member: LOST, .. }
                | FundingDecision { member: LOST, .. }
                | FundingSwitch { member: LOST, .. }
                | Recorded { member: LOST, .. }
                | Called { member: LOST, .. }
                | Booked { member: LOST, .. }
                | Books { member: LOST, .. }
        )
    });
    let list_violated = |records: &[Record], max_lost_count| {
        check_records(&evidence.genesis, evidence.member_count, records, max_lost_count)
            .unwrap()
            .list_violated()
    };
    assert_eq!(list_violated(&records, 1), [].into());
    assert!(list_violated(&records, 0).contains(&Liveness));
    let is_own_page =
        |it: &Record| matches!(it.exchange, Exchange::Page { stream, .. } if stream == LOST.into());
    let (pages, mut others): (Vec<_>, Vec<_>) = records.iter().cloned().partition(is_own_page);
    // Otherwise the comparison with the replicas' copies would find any change to the stream.
    others.retain(|record| !matches!(record.exchange, Exchange::StreamCopy { .. }));
    for (name, expected, corrupt) in list_corruptions() {
        let (mut records, mut own_pages) = (records.clone(), pages.clone());
        corrupt(&mut records);
        assert!(list_violated(&records, 1).contains(&expected), "{name}");
        corrupt(&mut own_pages);
        if own_pages != pages {
            assert_ne!(
                list_violated(&[own_pages, others.clone()].concat(), 1),
                [].into(),
                "{name}, in one stream"
            );
        }
    }
}

#[test]
fn record_file_drops_a_torn_tail_and_refuses_a_flipped_bit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("record");
    let exchange = Exchange::Failure("cause".repeat(20_000));
    let records = vec![Record { start_us: 1, end_us: 2, exchange }; 3];
    let file = RecordFile::create(&path).unwrap();
    records.iter().for_each(|record| file.write_record(record));
    file.close().unwrap();
    assert_eq!(read_records(&path).unwrap(), records);

    let mut bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert_eq!(read_records(&path).unwrap(), records[..2]);
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(read_records(&path).is_err());
}
