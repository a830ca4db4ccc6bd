//! The checks of time, pauses, history epochs, the directory and activation can fail.

use kairn_audit::ViolationKind::*;
use kairn_protocol::*;

use crate::{
    history::{assert_last_ack, assert_last_invalid, audit_last_edit, audit_last_payload},
    network::{BANK, BOND, BUYER, Network, TRADE_DATE, build_purchase},
};

const OUTSIDE_WINDOW: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);

fn submit_on_day(network: &mut Network, day: u16) {
    let rows = [(&b"T1"[..], build_purchase(1, BOND, 1, 1))];
    let group = TradeGroup::pack(TradeDate(TRADE_DATE.0 + day), rows.into_iter());
    network.execute(BUYER, &Command::SubmitTrades(group));
}

fn run_batch_after_days(network: &mut Network, day_count: i64) {
    network.freeze_batch_at_offset(day_count * DAY_MS as i64);
    network.close_funding();
    network.settle_batch();
}

/// `T1` is accepted on each of the days 0 to 6. The clock then jumps a year ahead, which drops the
/// ids of day 0, and a `Freeze` has the right time again.
fn build_network_after_jump(is_rewound: bool) -> Network {
    let parameters = Parameters { max_clock_step_ms: 400 * DAY_MS, ..Parameters::default() };
    let mut network = Network::new(2, 100, parameters);
    for day in 0..7 {
        submit_on_day(&mut network, day);
        run_batch_after_days(&mut network, i64::from(day < 5));
    }
    run_batch_after_days(&mut network, 365);
    if is_rewound {
        network.execute(Principal::Operator, &Command::RewindClock);
    }
    run_batch_after_days(&mut network, -365);
    network
}

#[test]
fn the_clock_goes_back_only_on_request_and_admits_no_duplicate() {
    let accepted = TradeAck::Accepted(TradeNumber::new(BatchId(10), 0));
    let duplicate = TradeAck::Duplicate(TradeNumber::new(BatchId(2), 0));
    for (is_rewound, day, expected, wrong_ack) in [
        (false, 1, OUTSIDE_WINDOW, duplicate),
        (true, 0, OUTSIDE_WINDOW, accepted),
        (true, 1, duplicate, accepted),
    ] {
        let mut network = build_network_after_jump(is_rewound);
        submit_on_day(&mut network, day);
        assert_last_ack(network, expected, wrong_ack);
    }
}

#[test]
fn repeat_of_a_future_dated_trade_is_a_duplicate_from_rules_5() {
    let duplicate = TradeAck::Duplicate(TradeNumber::new(BatchId(2), 0));
    for (rules_version, expected, wrong_ack) in
        [(4, OUTSIDE_WINDOW, duplicate), (5, duplicate, OUTSIDE_WINDOW)]
    {
        let parameters = Parameters { max_clock_step_ms: 9 * DAY_MS, ..Parameters::default() };
        let mut network = Network::with_genesis(rules_version, 3, 2, 100, parameters);
        run_batch_after_days(&mut network, 3);
        submit_on_day(&mut network, 3);
        network.execute(Principal::Operator, &Command::RewindClock);
        run_batch_after_days(&mut network, -3);
        submit_on_day(&mut network, 3);
        assert_last_ack(network, expected, wrong_ack);
    }
}

#[test]
fn detects_a_close_that_is_dated_after_an_early_freeze() {
    let mut network = Network::default();
    network.freeze_batch_at_offset(-60_001);
    let kind = audit_last_edit(network, |chunk, _| chunk.get_call_mut(0).close_time_ms += 60_001);
    assert_eq!(kind, WrongFundingCall { member: MemberId(0), field: "close_time_ms" });
}

#[test]
fn detects_a_freeze_before_a_postponed_close() {
    let mut network = Network::default();
    let close_ms = network.get_pipeline().next_close_ms.unwrap();
    network.execute(Principal::Operator, &Command::SetSchedule { first_close_ms: close_ms });
    let postponement = Command::SetSchedule { first_close_ms: close_ms + DAY_MS };
    let kind = audit_last_payload(network, encode(&postponement).to_vec());
    assert_eq!(kind, WrongPhase { step: "Freeze", batch_id: BatchId(1) });
}

/// Begins history epoch 5, and resumes settlement.
fn restore_network(mut network: Network) -> Network {
    network.apply_entry(Entry::BeginEpoch {
        last_settled: BatchId(u64::MAX),
        id: HistoryEpochId(5),
        first_index: u64::MAX,
    });
    network.execute(Principal::Operator, &Command::SetPaused { is_paused: false });
    network
}

#[test]
fn detects_a_batch_that_advances_during_a_pause() {
    for step in ["Freeze", "CloseFunding"] {
        for command in [Command::RewindClock, Command::SetPaused { is_paused: true }] {
            let mut network = Network::default();
            if step == "CloseFunding" {
                network.freeze_batch();
                network.freeze_batch();
            }
            let kind = audit_last_edit(restore_network(network), |chunk, network| {
                let signed = &mut chunk.get_last_command_mut().command;
                *signed = network.sign_command(signed.signer, signed.sequence, &command);
                for record in &mut chunk.records {
                    if let Event::PauseChanged { is_paused } = &mut record.event {
                        *is_paused = true;
                    }
                }
            });
            assert_eq!(kind, Paused { step, batch_id: BatchId(1) });
        }
    }
}

#[test]
fn detects_a_history_epoch_that_does_not_follow() {
    let valid = HistoryEpoch { id: HistoryEpochId(5), ..HistoryEpoch::default() };
    for (epoch, expected) in [
        (HistoryEpoch::default(), WrongHistoryEpoch("id")),
        (HistoryEpoch { first_index: 1000, ..valid }, WrongHistoryEpoch("first_index")),
        (HistoryEpoch { last_settled: BatchId(1), ..valid }, WrongHistoryEpoch("last_settled")),
        (valid, MissingEvent { stream: BUYER.stream_id(), event: "EpochBegan" }),
    ] {
        let kind = audit_last_edit(restore_network(Network::default()), |chunk, _| {
            for record in chunk.records.iter_mut().filter(|it| it.stream == StreamId::NETWORK) {
                if let Event::EpochBegan(recorded) = &mut record.event {
                    *recorded = epoch;
                }
            }
        });
        assert_eq!(kind, expected);
    }
}

#[test]
fn detects_a_history_epoch_that_omits_a_shared_batch() {
    let mut network = Network::default();
    network.run_batch();
    let kind = audit_last_edit(restore_network(network), |chunk, _| {
        for record in &mut chunk.records {
            if let Event::EpochBegan(epoch) = &mut record.event {
                epoch.last_settled.0 -= 1;
            }
        }
    });
    assert_eq!(kind, WrongHistoryEpoch("last_settled"));
}

#[test]
fn detects_a_certificate_with_another_epoch_or_directory() {
    let edits: [fn(&mut Option<BatchContext>); 3] = [
        |context| context.as_mut().unwrap().epoch = HistoryEpochId(0),
        |context| context.as_mut().unwrap().instrument_count -= 1,
        |context| context.as_mut().unwrap().directory_digest = Digest::ZERO,
    ];
    for edit in edits {
        let kind = audit_last_edit(restore_network(Network::default()), |chunk, _| {
            chunk.certify_edit(|_, result| edit(&mut result.context));
        });
        assert_eq!(kind, WrongReport("context"));
    }
}

#[test]
fn detects_a_member_that_is_admitted_under_both_forms_of_its_bic() {
    let mut network = Network::default();
    network.admit_member("B000DEFFXXX".to_owned());
    assert_last_invalid(network, "already admitted");
}

/// Under rules 3, the first `report_count` of the three replicas and two members report rules 4.
/// Then `signer` sends `command`.
fn execute_during_upgrade(report_count: usize, signer: Principal, command: Command) -> Network {
    let mut network = Network::with_genesis(3, 3, 2, 100, Parameters::default());
    let replicas = (1..=3).map(|id| Principal::Replica(ReplicaId(id)));
    let members = (0..2).map(|id| Principal::Member(MemberId(id)));
    for reporter in replicas.chain(members).take(report_count) {
        network.execute(reporter, &Command::ReportRules { version: 4 });
    }
    network.execute(signer, &command);
    network
}

#[test]
fn detects_rules_that_apply_too_early() {
    let activation = Command::ActivateRules { version: 4, first_batch: BatchId(1) };
    for (report_count, signer, command, expected_cause) in [
        (2, Principal::Operator, activation.clone(), "a replica has not reported"),
        (4, Principal::Operator, activation.clone(), "a member has not reported"),
        (2, BUYER, Command::ReportRules { version: 4 }, "a replica has not reported"),
        (5, BANK, Command::DepositOnce(Vec::new()), "later rules"),
        (5, Principal::Operator, Command::SetPaused { is_paused: false }, "later rules"),
    ] {
        assert_last_invalid(execute_during_upgrade(report_count, signer, command), expected_cause);
    }
    let kind =
        audit_last_edit(execute_during_upgrade(5, Principal::Operator, activation), |chunk, _| {
            chunk
                .records
                .remove(chunk.find_record(|it| matches!(it, Event::RulesActivated { .. })));
        });
    assert!(matches!(kind, MissingEvent { event: "RulesActivated", .. }), "{kind:?}");
}
