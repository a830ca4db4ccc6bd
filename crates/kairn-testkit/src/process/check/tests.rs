//! Plants one defect at a time in what two members saw, and expects the check that catches it.

use kairn_member::{BookedTrade, TradeOutcome};
use kairn_protocol::{Certificate, *};
use kairn_scenario::ScheduledTrade;

use super::{CheckFailure::*, *};
use crate::process::{
    FaultKind, FaultRecord, Report,
    faults::MemberLatencies,
    member::{AckRecord, NumberRanges, StreamRecord},
    report::Percentiles,
};

const BUYER: MemberId = MemberId(0);
const SELLER: MemberId = MemberId(1);
const BOND: AssetId = AssetId(1);
const BATCH: BatchId = BatchId::FIRST;
const REPLICA: ReplicaId = ReplicaId(1);

/// Everything that one member saw of the only batch.
#[derive(Clone, Default)]
struct MemberView {
    acknowledged: Vec<BookedTrade>,
    received: Vec<BookedTrade>,
    positions: Vec<Position>,
    outcomes: Vec<(BookedTrade, TradeOutcome)>,
    transfers: Vec<StatementTransfer>,
    pending: Vec<BookedTrade>,
    closing_balances: Vec<(AssetId, i128)>,
}

/// The buyer submits two purchases of 10 bonds for 100. The first settles, and the second rolls.
fn build_view(member: MemberId) -> MemberView {
    let (sign, counterparty) = if member == BUYER { (1, SELLER) } else { (-1, BUYER) };
    let [first, second] = [0, 1].map(|index| {
        let number = TradeNumber::new(BATCH, index);
        let trade = Trade {
            number,
            quantity: 10,
            amount: 100,
            instrument: BOND,
            buyer: BUYER,
            seller: SELLER,
        };
        BookedTrade {
            number,
            trade_date: TradeDate(0),
            trade_id: TradeId::new(format!("T{index}").as_bytes()).unwrap(),
            terms: trade.to_terms(member),
            is_own_submission: member == BUYER,
        }
    });
    let moves = [(AssetId::CASH, -100 * sign), (BOND, 10 * sign)];
    let trades = vec![first, second];
    let (acknowledged, received) =
        if member == BUYER { (trades, vec![]) } else { (vec![], trades) };
    MemberView {
        acknowledged,
        received,
        positions: moves
            .map(|(asset, amount)| Position { asset, net: 2 * i128::from(amount) })
            .into(),
        outcomes: vec![
            (first, TradeOutcome::Settled),
            (second, TradeOutcome::Rolled(RollReason::OwnCash)),
        ],
        transfers: moves
            .map(|(asset, amount)| StatementTransfer { asset, counterparty, amount })
            .into(),
        pending: vec![second],
        closing_balances: moves.map(|(asset, amount)| (asset, 1000 + i128::from(amount))).into(),
    }
}

fn to_scheduled_trade(booked: &BookedTrade, submitter: MemberId) -> ScheduledTrade {
    ScheduledTrade { time_us: 0, trade_id: booked.trade_id, submitter, terms: booked.terms }
}

fn summarise_view(member: MemberId, view: &MemberView, result: &BatchResult) -> MemberSummary {
    let mut stream = StreamRecord::new(member, None);
    stream.record_deposits(&[AssetId::CASH, BOND].map(|asset| AssetAmount { asset, amount: 1000 }));
    view.received.iter().for_each(|trade| stream.record_received_trade(trade));
    stream.record_outcomes(BATCH, view.outcomes.iter().copied());
    let batch = stream.record_statement(BATCH, &view.positions, &view.transfers);
    batch.digests =
        Some((compute_call_digest(BATCH, member, &view.positions), result.compute_digest()));
    let mut summary = MemberSummary::new(result.network_id, Digest::ZERO, member);
    (summary.batches, summary.movements) = stream.summarise(view.pending.iter().copied());
    summary.closing_batch = BATCH;
    summary.closing_balances = view.closing_balances.iter().copied().collect();
    let mut acks = AckRecord::new(false);
    for trade in &view.acknowledged {
        acks.record_acks(
            &[to_scheduled_trade(trade, member)],
            &[TradeAck::Accepted(trade.number)],
            1,
            false,
        );
    }
    acks.complete_summary(&mut summary, &NumberRanges::default());
    summary
}

/// The certificate covers the correct views, whatever `plant_defect` does to them.
fn build_evidence(plant_defect: impl FnOnce(&mut [MemberView; 2])) -> Evidence {
    let key = SecretKey::from_seed([1; 32]);
    let replicas = vec![ReplicaKey { id: REPLICA, key: key.public_key() }];
    let genesis = Genesis {
        currency: "EUR".to_owned(),
        rules_version: RULES_VERSION,
        time_ms: 0,
        operator_key: key.public_key(),
        central_bank_key: key.public_key(),
        replicas: replicas.clone(),
        parameters: Parameters::default(),
    };
    let members = [BUYER, SELLER];
    let call_digests = members.map(|id| compute_call_digest(BATCH, id, &build_view(id).positions));
    let result = BatchResult {
        network_id: genesis.compute_network_id(),
        batch_id: BATCH,
        previous_digest: Digest::ZERO,
        rules_version: RULES_VERSION,
        close_time_ms: 0,
        positions_digest: compute_positions_digest(
            compute_batch_salt([Digest::ZERO; 2]),
            &call_digests,
        ),
        statements_root: Digest::ZERO,
        backlog_digest: Digest::ZERO,
        next_signers: replicas,
        context: (RULES_VERSION >= kairn_protocol::RULES_4).then(Default::default),
    };
    let mut views = members.map(build_view);
    plant_defect(&mut views);
    let replica_view = BatchView {
        batch_id: BATCH,
        positions_digest: result.positions_digest,
        settlement_digest: Some(result.compute_digest()),
        certificate: None,
        report: None,
        timings: None,
    };
    let attestations =
        vec![Attestation { replica: REPLICA, signature: key.sign(&result.compute_digest()) }];
    Evidence {
        genesis,
        plan_digest: Digest::ZERO,
        member_count: 2,
        expected_counts: Some((2, 1)),
        summaries: members.map(|id| summarise_view(id, &views[id.to_index()], &result)).into(),
        reports: vec![BatchReport {
            certificate: Certificate { result, attestations },
            counts: BatchCounts { settled_count: 1, transfer_count: 2, ..BatchCounts::default() },
            exclusions: Vec::new(),
        }],
        replicas: vec![REPLICA],
        replica_views: vec![(REPLICA, replica_view)],
    }
}

#[track_caller]
fn check_views(plant_defect: impl FnOnce(&mut [MemberView; 2]), expected: &[CheckFailure]) {
    assert_eq!(build_evidence(plant_defect).find_failures(), expected);
}

#[track_caller]
fn check_evidence(plant_defect: impl FnOnce(&mut Evidence), expected: &[CheckFailure]) {
    let mut evidence = build_evidence(|_| {});
    plant_defect(&mut evidence);
    assert_eq!(evidence.find_failures(), expected);
}

#[test]
fn correct_run_passes_in_any_order_of_summaries() {
    check_evidence(|_| {}, &[]);
    check_evidence(|evidence| evidence.summaries.reverse(), &[]);
}

#[test]
fn detects_a_lost_trade() {
    check_views(|[buyer, _]| buyer.pending.clear(), &[NotExactlyOnce(BUYER, BATCH)]);
}

#[test]
fn detects_a_trade_that_is_both_settled_and_pending() {
    check_views(
        |[_, seller]| seller.pending.push(seller.received[0]),
        &[NotExactlyOnce(SELLER, BATCH)],
    );
}

#[test]
fn detects_a_trade_that_the_counterparty_received_under_another_id() {
    let plant_defect = |[_, seller]: &mut [MemberView; 2]| {
        seller.received[1].trade_id = TradeId::new(b"OTHER").unwrap();
        seller.pending = vec![seller.received[1]];
    };
    check_views(plant_defect, &[TradesNotReceived(BATCH)]);
}

#[test]
fn detects_a_wrong_net() {
    let expected =
        [WrongPositions(BUYER, BATCH), PositionsNotZero(BATCH), UncertifiedPositions(BATCH)];
    check_views(|[buyer, _]| buyer.positions[1].net += 1, &expected);
}

#[test]
fn detects_delivery_without_payment() {
    let plant_defect = |views: &mut [MemberView; 2]| {
        for view in views {
            view.transfers.remove(0);
            view.closing_balances[0].1 = 1000;
        }
    };
    let expected =
        [WrongTransfers(BUYER, BATCH), WrongTransfers(SELLER, BATCH), WrongCounts(BATCH)];
    check_views(plant_defect, &expected);
}

#[test]
fn detects_a_transfer_that_its_receiver_did_not_get() {
    check_views(
        |[buyer, _]| buyer.transfers[0].counterparty = MemberId(7),
        &[OneSidedTransfers(BATCH)],
    );
}

#[test]
fn detects_parties_that_settled_different_trades() {
    let plant_defect = |[_, seller]: &mut [MemberView; 2]| {
        (seller.outcomes[0].0, seller.outcomes[1].0) = (seller.received[1], seller.received[0]);
        seller.pending = vec![seller.received[0]];
    };
    check_views(plant_defect, &[OneSidedSettlement(BATCH)]);
}

#[test]
fn detects_a_wrong_closing_balance() {
    check_views(|[_, seller]| seller.closing_balances[1].1 += 1, &[WrongBalances(SELLER)]);
}

#[test]
fn detects_a_missing_or_repeated_summary() {
    let expected =
        [SummaryCount { member: BUYER, count: 2 }, SummaryCount { member: SELLER, count: 0 }];
    check_evidence(|evidence| evidence.summaries[1] = evidence.summaries[0].clone(), &expected);
    check_evidence(|evidence| evidence.summaries.truncate(1), &expected[1..]);
}

#[test]
fn detects_a_summary_of_another_plan() {
    let expected = [ForeignSummary(SELLER), SummaryCount { member: SELLER, count: 0 }];
    check_evidence(|evidence| evidence.summaries[1].plan_digest = Digest([1; 32]), &expected);
}

#[test]
fn detects_a_record_that_ends_early() {
    let expected = [IncompleteRecord(SELLER, BATCH)];
    check_evidence(|evidence| evidence.summaries[1].batches[0].digests = None, &expected);
    check_evidence(|evidence| evidence.reports.clear(), &[IncompleteRecord(BUYER, BATCH)]);
}

#[test]
fn detects_a_certificate_without_a_majority() {
    let expected = [CheckFailure::Certificate(CertificateError::NoMajority(BATCH))];
    check_evidence(|evidence| evidence.reports[0].certificate.attestations.clear(), &expected);
}

#[test]
fn detects_a_member_with_another_certificate() {
    let plant_defect = |evidence: &mut Evidence| {
        evidence.summaries[0].batches[0].digests.as_mut().unwrap().1 = Digest::ZERO;
    };
    check_evidence(plant_defect, &[OtherCertificate(BUYER, BATCH)]);
}

#[test]
fn detects_a_replica_that_differs_or_does_not_answer() {
    let expected = [ReplicaDisagrees(REPLICA, BATCH)];
    check_evidence(
        |evidence| evidence.replica_views[0].1.positions_digest = Digest::ZERO,
        &expected,
    );
    check_evidence(|evidence| evidence.replica_views.clear(), &expected);
}

#[test]
fn detects_a_run_without_the_expected_progress() {
    let expected = [TradesNotAccepted { accepted: 2, expected: 3 }];
    check_evidence(|evidence| evidence.expected_counts = Some((3, 1)), &expected);
    let expected = [TradesNotSettled { settled: 1, expected: 2 }];
    check_evidence(|evidence| evidence.expected_counts = Some((2, 2)), &expected);
}

#[test]
fn resubmitted_row_is_accepted_only_if_its_own_first_transmission_was() {
    let trade = to_scheduled_trade(&build_view(BUYER).acknowledged[0], BUYER);
    let [answered, unanswered, foreign] = [0, 1, 2].map(|index| TradeNumber::new(BATCH, index));
    let mut own_numbers = NumberRanges::default();
    [unanswered, answered].into_iter().for_each(|number| own_numbers.insert(number));
    let mut record = AckRecord::new(true);
    record.record_acks(&[trade], &[TradeAck::Accepted(answered)], 1, false);
    let acks = [answered, unanswered, unanswered, foreign].map(TradeAck::Duplicate);
    record.record_acks(&[trade; 4], &acks, 2, true);
    let mut summary = MemberSummary::new(NetworkId([0; 32]), Digest::ZERO, BUYER);
    let expected =
        [TradeAck::Accepted(answered), acks[0], TradeAck::Accepted(unanswered), acks[2], acks[3]];
    assert_eq!(record.complete_summary(&mut summary, &own_numbers), expected);
    assert_eq!(summary.batches[0].acknowledged.count, 2);
}

#[test]
fn fault_report_splits_latencies_by_struck_member_and_not_by_latency() {
    let mut evidence = build_evidence(|_| {});
    // The struck member is the faster one. Only the samples at 1.1 s overlap the fault.
    for (summary, latency_us) in evidence.summaries.iter_mut().zip([7_000, 50_001]) {
        let samples = [(900_000, 800_000), (1_100_000, latency_us), (1_100_000, latency_us)];
        for (scheduled_us, latency_us) in samples.into_iter().chain([(1_500_000, 900_000)]) {
            summary.latency_timeline.record_latency(scheduled_us, latency_us);
        }
        let batch = &mut summary.batches[0];
        (batch.final_time_us, batch.finality_us) = (1_100_000 + 2 * latency_us, 2 * latency_us);
    }
    let build_fault = |time_ms, repaired_ms| FaultRecord {
        kind: FaultKind::Kill,
        time_ms,
        repaired_ms,
        is_under_load: true,
        longest_ack_gap_ms: 0,
        member_gap_ms: Percentiles::default(),
        slow_ack_share: 0.0,
        struck_replicas: vec![REPLICA],
        struck_member_ids: [BUYER].into(),
        struck_members: MemberLatencies::default(),
        other_members: MemberLatencies::default(),
        detail: String::new(),
    };
    let faults = vec![build_fault(1000, 1500), build_fault(0, 1100), build_fault(1300, 2000)];
    let faults = Report::from_evidence(&evidence, &[], faults).faults;
    let build_percentiles = |ms| Percentiles { p50: ms, p99: ms, max: ms };
    let build_expected = |ack_ms, finality_ms| MemberLatencies {
        member_count: 1,
        trade_count: 2,
        ack_ms: build_percentiles(ack_ms),
        finality_count: 1,
        finality_ms: build_percentiles(finality_ms),
    };
    assert_eq!(faults[0].struck_members, build_expected(7.0, 14.0));
    assert_eq!(faults[0].other_members, build_expected(51.0, 100.002));
    assert!(faults[1..].iter().all(|fault| fault.other_members.finality_count == 0));
}
