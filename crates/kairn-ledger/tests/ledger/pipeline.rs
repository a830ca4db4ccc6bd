//! Control entries, certificates and the wait for funding, with row 4 of the public failures.

use kairn_ledger::SettlementOptions;
use kairn_protocol::*;

use crate::network::*;

fn freeze_funded_trade(options: SettlementOptions) -> Network {
    let mut network = Network::with_options(3, 1, options);
    network.fund(ALICE, CASH, 500);
    network.fund(BOB, BOND, 5);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
    network.freeze();
    network
}

#[track_caller]
fn assert_ignored(network: &mut Network, entry: Entry) {
    let before = (network.get_pipeline(), network.write_snapshot());
    assert_eq!(network.apply(entry).progress, None);
    assert!(network.ledger.events().is_empty());
    assert_eq!((network.get_pipeline(), network.write_snapshot()), before);
}

#[test]
fn freeze_that_was_proposed_before_a_postponement_changes_nothing() {
    for delay_ms in [1, 365 * DAY_MS] {
        let mut network = freeze_funded_trade(Default::default());
        let time_ms = network.get_pipeline().next_close_ms.unwrap();
        network.operate(Command::SetSchedule { first_close_ms: time_ms + delay_ms });
        assert_ignored(&mut network, Entry::Freeze { batch_id: BatchId(2), time_ms });
        assert!(network.freeze_at(time_ms + delay_ms));
    }
}

#[test]
fn control_entries_in_the_wrong_phase_change_nothing() {
    let mut network = freeze_funded_trade(Default::default());
    for batch in [0, 1, 3, u64::MAX] {
        assert_ignored(&mut network, Entry::Freeze { batch_id: BatchId(batch), time_ms: u64::MAX });
    }
    assert!(network.freeze());
    assert!(!network.freeze(), "four batches are in flight");
    for batch in [0, 2, 3, u64::MAX] {
        assert_ignored(&mut network, Entry::CloseFunding { batch_id: BatchId(batch) });
    }
    assert_eq!(network.trade(ALICE, build_purchase(BOB, BOND, 1, 1)).batch_id(), BatchId(3));
    assert!(network.close_funding());
    assert_ignored(&mut network, Entry::CloseFunding { batch_id: BatchId(1) });
}

#[test]
fn repeated_settle_applies_once_also_after_a_restart() {
    let mut network = freeze_funded_trade(Default::default());
    let mut unclosed = network.clone();
    network.close_funding();
    let settle = network.ledger.build_settle_entry().unwrap();
    assert_ignored(&mut unclosed, settle.clone());
    network.apply(settle.clone());
    assert_ignored(&mut network, settle.clone());
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    assert_ignored(&mut network, settle.clone());
    assert!(network.freeze() && network.close_funding());
    assert_ignored(&mut network, settle);
    assert_eq!(network.get_holding(BOB, CASH).balance, 100);
}

#[test]
fn settle_needs_a_majority_and_the_certified_backlog() {
    let mut network = freeze_funded_trade(Default::default());
    network.close_funding();
    let Some(Entry::Settle(mut valid)) = network.ledger.build_settle_entry() else { panic!() };
    valid.certificate.attestations.truncate(2);
    let corruptions: [fn(&mut SettleEntry); 5] = [
        |entry| entry.certificate.attestations.truncate(1),
        |entry| entry.certificate.attestations[1] = entry.certificate.attestations[0],
        |entry| entry.certificate.attestations[1].signature.0[0] ^= 1,
        |entry| entry.certificate.result.statements_root = Digest::ZERO,
        |entry| {
            entry.backlog.push(AgreementBacklog {
                submitter: ALICE,
                counterparty: BOB,
                trade_count: 1,
                value: 1,
            })
        },
    ];
    for corrupt in corruptions {
        let mut entry = valid.clone();
        corrupt(&mut entry);
        assert_ignored(&mut network, Entry::Settle(entry));
    }
    assert!(network.apply(Entry::Settle(valid)).progress.is_some());
}

#[test]
fn replica_with_a_wrong_result_diverges_and_emits_nothing() {
    let faulty_options = SettlementOptions { has_wrong_result_fault: true, ..Default::default() };
    let [mut correct, mut faulty] = [Default::default(), faulty_options].map(freeze_funded_trade);
    assert!(correct.close_funding() && faulty.close_funding());
    let error = faulty.ledger.apply(correct.ledger.build_settle_entry().unwrap()).unwrap_err();
    assert_eq!(error.batch_id, BatchId(1));
    assert!(faulty.ledger.events().is_empty());
}

#[test]
fn schedule_stays_on_its_grid() {
    let mut network = Network::new(0, 0);
    let year_ms = 365 * DAY_MS;
    let cases = [
        (10_000, 20_000),
        (19_000, 30_000),
        (55_000, 60_000),
        (70_000, 80_000),
        (year_ms + 1, year_ms + 10_000),
        (90_000, 100_000),
    ];
    for (time_ms, next_close_ms) in cases {
        network.freeze_at(START_MS + time_ms);
        assert!(network.ledger.is_funding_ready());
        network.finish_batch();
        assert_eq!(network.get_pipeline().next_close_ms, Some(START_MS + next_close_ms));
    }
}

#[test]
fn funding_is_ready_when_nobody_is_short() {
    let mut network = freeze_funded_trade(Default::default());
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 450));
    network.freeze();
    assert!(network.ledger.is_funding_ready());
    network.close_funding();
    assert!(!network.ledger.is_funding_ready());
    network.settle();
    assert!(!network.ledger.is_funding_ready());
    network.fund(ALICE, CASH, 50);
    assert!(network.ledger.is_funding_ready());
}

#[test]
fn funding_is_no_longer_ready_after_a_cover_is_lowered() {
    let cash = AssetAmount { asset: CASH, amount: 50 };
    let changes: [&dyn Fn(&mut Network) -> Outcome; 5] = [
        &|network| network.send(ALICE, Command::Withdraw(cash)),
        &|network| network.send(ALICE, Command::Revoke { asset: CASH }),
        &|network| network.authorise_batch(ALICE, 1, 49),
        &|network| network.send(ALICE, Command::ReportFundingEnabled { is_enabled: false }),
        &|network| network.send(BOB, Command::Revoke { asset: BOND }),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut network = Network::new(2, 1);
        network.fund(ALICE, CASH, 50);
        network.deposit(ALICE, CASH, 50);
        network.fund(BOB, BOND, 1);
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
        network.freeze();
        network.authorise_batch(ALICE, 1, 50);
        assert!(network.ledger.is_funding_ready());
        assert!(matches!(change(&mut network), Outcome::Applied(_)), "change {index}");
        assert!(!network.ledger.is_funding_ready(), "change {index}");
    }
}

#[test]
fn member_that_missed_a_call_is_not_awaited_until_it_reports_ready() {
    let mut network = Network::new(3, 1);
    network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
    for (batch, is_alice_awaited) in [(1, true), (2, false), (3, true)] {
        if batch == 3 {
            network.send(ALICE, Command::ReportReady);
        }
        network.freeze();
        assert!(!network.ledger.is_funding_ready());
        network.authorise_batch(BOB, batch, 0);
        assert_eq!(network.ledger.is_funding_ready(), !is_alice_awaited);
        network.finish_batch();
    }
}

#[test]
fn member_admitted_after_a_freeze_starts_with_the_next_batch() {
    let mut network = freeze_funded_trade(Default::default());
    network.operate(Command::AdmitMembers(vec![build_admission(3)]));
    let (stream, event) = network.ledger.events().iter().last().unwrap();
    let (member, key) = (MemberId(3), build_admission(3).key);
    let admitted = Event::Admitted { member, first_batch: BatchId(2), key };
    assert_eq!((stream, decode(event).unwrap()), (member.into(), admitted));
    assert_eq!(
        network.authorise_batch(member, 1, 0),
        Outcome::Rejected(Rejection::FundingNotOpen(BatchId(1)))
    );
    network.freeze();
    for has_statement in [false, true] {
        network.finish_batch();
        assert_eq!(network.model.statements.contains_key(&member), has_statement);
    }
}

#[test]
fn statement_digest_depends_on_a_secret_that_other_members_lack() {
    let salts = [100, 101].map(|sequence| {
        let mut network = Network::new(0, 0);
        let admission = Command::AdmitMembers(vec![build_admission(0), build_admission(1)]);
        network.submit(&network.sign_at(Principal::Operator, sequence, &admission));
        network.run_batch();
        [ALICE, BOB].map(|member| network.model.statements[&member].salt)
    });
    let distinct_salts: std::collections::BTreeSet<_> = salts.as_flattened().iter().collect();
    assert_eq!(distinct_salts.len(), 4);
}

#[test]
fn certificate_digests_depend_on_a_secret_that_members_lack() {
    let [first, second] = [100, 101].map(|sequence| {
        let mut network = Network::new(0, 0);
        let admission = Command::AdmitMembers(vec![build_admission(0), build_admission(1)]);
        network.submit(&network.sign_at(Principal::Operator, sequence, &admission));
        network.freeze();
        network.close_funding();
        network.ledger.settlement().proposal().unwrap().result.clone()
    });
    assert_ne!(first.positions_digest, second.positions_digest);
    assert_ne!(first.backlog_digest, second.backlog_digest);
}
