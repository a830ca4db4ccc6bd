//! Compares all members' views of each batch with each other and with its certificate.

use std::collections::BTreeSet;

use kairn_protocol::{
    BatchReport, BatchResult, Certificate, Command, Digest, Event, Genesis, LogIndex, MemberId,
    ReplicaKey, compute_batch_salt, compute_positions_digest,
};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::{
    member::{MemberBatch, MemberHistory},
    sums::sum_by_asset,
    verdict::{Verdict, check},
};

/// Sixteen rounds and the closing round.
const MAX_EXCLUSION_ROUNDS: u64 = 17;

/// Returns the certified results of the batches that every stream holds, from batch 1 on.
pub fn check_batches(
    genesis: &Genesis,
    network_events: &[(LogIndex, Event)],
    histories: &[MemberHistory],
    verdict: &mut Verdict,
) -> Vec<BatchResult> {
    let reports = network_events.iter().filter_map(|(_, event)| match event {
        Event::BatchSettled(report) => Some(&**report),
        _ => None,
    });
    let batch_count = histories.iter().map(|history| history.batches.len()).min().unwrap_or(0);
    let reports: Vec<_> = reports.take(batch_count).collect();
    let mut results = Vec::<BatchResult>::new();
    for report in &reports {
        let (result, previous) = (&report.certificate.result, results.last());
        let is_chained = result.batch_id.to_index() == results.len() + 1
            && result.network_id == genesis.compute_network_id()
            && result.previous_digest == previous.map_or(Digest::ZERO, BatchResult::compute_digest);
        let signers = previous.map_or(&genesis.replicas, |previous| &previous.next_signers);
        let signature_count = count_signatures(&report.certificate, signers);
        check!(
            verdict,
            OrderedFinality,
            is_chained && 2 * signature_count > signers.len(),
            "batch {}: is_chained is {is_chained}, with {signature_count} valid signatures",
            result.batch_id
        );
        results.push(result.clone());
    }
    check_schedule(genesis, network_events, &results, verdict);
    let verdicts = reports.par_iter().enumerate().map(|(index, report)| {
        let views: Vec<_> = histories.iter().map(|history| &history.batches[index]).collect();
        let mut verdict = Verdict::default();
        check_positions(report, &views, &mut verdict);
        check_transfers(report, &views, &mut verdict);
        check_exclusion(report, &views, &mut verdict);
        verdict
    });
    verdict.merge_all(verdicts);
    verdict.add_count("batches", results.len() as u64);
    results
}

/// A run sets its parameters and its schedule once, before the first batch.
fn check_schedule(
    genesis: &Genesis,
    network_events: &[(LogIndex, Event)],
    results: &[BatchResult],
    verdict: &mut Verdict,
) {
    let (mut interval_ms, mut next_close_ms) = (genesis.parameters.batch_interval_ms, 0);
    for (_, event) in network_events {
        let Event::CommandRecorded(recorded) = event else { continue };
        match recorded.command.decode_command() {
            Ok(Command::SetParameters(parameters)) => interval_ms = parameters.batch_interval_ms,
            Ok(Command::SetSchedule { first_close_ms }) => next_close_ms = first_close_ms,
            _ => {}
        }
    }
    for &BatchResult { batch_id, close_time_ms, .. } in results {
        let delay_ms = close_time_ms.checked_sub(next_close_ms);
        check!(
            verdict,
            OrderedFinality,
            delay_ms.is_some_and(|delay_ms| delay_ms.is_multiple_of(interval_ms)),
            "batch {batch_id} closes at {close_time_ms} ms, expected {next_close_ms} ms plus a multiple of {interval_ms} ms"
        );
        verdict.add_count("closes_skipped", delay_ms.unwrap_or(0) / interval_ms.max(1));
        next_close_ms = close_time_ms + interval_ms;
    }
}

fn count_signatures(certificate: &Certificate, signers: &[ReplicaKey]) -> usize {
    let digest = certificate.result.compute_digest();
    let has_signed = |signer: &&ReplicaKey| {
        let mut attestations = certificate.attestations.iter();
        attestations.any(|attestation| signer.key.verify(&digest, &attestation.signature))
    };
    signers.iter().filter(has_signed).count()
}

fn check_positions(report: &BatchReport, views: &[&MemberBatch], verdict: &mut Verdict) {
    let batch_id = report.certificate.result.batch_id;
    let positions = views.iter().flat_map(|view| &view.positions);
    let sums = sum_by_asset(positions.map(|position| (position.asset, position.net)));
    check!(
        verdict,
        FrozenPositions,
        sums.is_empty(),
        "batch {batch_id}: the positions in {} assets do not sum to zero",
        sums.len()
    );
    let mut digests = Vec::new();
    for (member, view) in (0..).map(MemberId).zip(views) {
        let is_certified = view.certificate.as_ref() == Some(&report.certificate);
        check!(
            verdict,
            OrderedFinality,
            is_certified,
            "batch {batch_id}: the certificate does not cover the statement of member {member}"
        );
        digests.push(view.call_digest);
    }
    let batch_salt = compute_batch_salt(views.iter().map(|view| view.salt));
    let is_unchanged = compute_positions_digest(batch_salt, &digests)
        == report.certificate.result.positions_digest;
    check!(
        verdict,
        FrozenPositions,
        is_unchanged,
        "batch {batch_id}: the certified positions differ from those of the funding calls"
    );
}

fn check_transfers(report: &BatchReport, views: &[&MemberBatch], verdict: &mut Verdict) {
    let batch_id = report.certificate.result.batch_id;
    let fingerprint =
        views.iter().fold(0u64, |sum, view| sum.wrapping_add(view.outcome_fingerprint));
    check!(
        verdict,
        Atomicity,
        fingerprint == 0,
        "batch {batch_id}: buyers and sellers disagree on its trades or their outcomes"
    );
    let backlog_count: i64 = views.iter().map(|view| view.backlog_count).sum();
    check!(
        verdict,
        ExactlyOnce,
        report.counts.backlog_count as i64 == backlog_count,
        "batch {batch_id}: the network keeps {} unsettled trades, and the members {backlog_count}",
        report.counts.backlog_count
    );
    let (mut sent, mut received) = (Vec::new(), Vec::new());
    for (member, view) in (0..).map(MemberId).zip(views) {
        for transfer in &view.transfers {
            let amount = transfer.amount.unsigned_abs();
            if transfer.amount < 0 {
                sent.push((transfer.asset, member, transfer.counterparty, amount));
            } else {
                received.push((transfer.asset, transfer.counterparty, member, amount));
            }
        }
    }
    sent.sort_unstable();
    received.sort_unstable();
    check!(
        verdict,
        Atomicity,
        sent == received,
        "batch {batch_id}: the transfers sent differ from the transfers received"
    );
    for transfers in sent.chunk_by(|left, right| left.0 == right.0) {
        let parties: BTreeSet<_> =
            transfers.iter().flat_map(|transfer| [transfer.1, transfer.2]).collect();
        check!(
            verdict,
            Atomicity,
            transfers.len() < parties.len(),
            "batch {batch_id}: asset {} has {} transfers among {} members",
            transfers[0].0,
            transfers.len(),
            parties.len()
        );
    }
    verdict.add_count("transfers", sent.len() as u64);
}

fn check_exclusion(report: &BatchReport, views: &[&MemberBatch], verdict: &mut Verdict) {
    let (batch_id, round_count) =
        (report.certificate.result.batch_id, report.counts.exclusion_rounds);
    check!(
        verdict,
        Exclusion,
        round_count <= MAX_EXCLUSION_ROUNDS,
        "batch {batch_id}: exclusion took {round_count} rounds"
    );
    let excluded: FxHashSet<_> =
        report.exclusions.iter().map(|exclusion| exclusion.member).collect();
    for (member, view) in (0..).map(MemberId).zip(views) {
        let is_justified =
            excluded.contains(&member) || view.uncovered_counterparties.is_subset(&excluded);
        check!(
            verdict,
            Exclusion,
            is_justified,
            "batch {batch_id}: a trade of member {member} rolled although neither party was excluded"
        );
    }
    let first_round = report.exclusions.iter().filter(|exclusion| exclusion.round == 1);
    let first_excluded: BTreeSet<_> = first_round.map(|exclusion| exclusion.member).collect();
    let short = (0..).map(MemberId).zip(views).filter(|(_, view)| view.is_short);
    let short: BTreeSet<_> = short.map(|(member, _)| member).collect();
    check!(
        verdict,
        Exclusion,
        first_excluded == short && short.is_empty() == excluded.is_empty(),
        "batch {batch_id}: round 1 excluded {first_excluded:?}, but the short members were {short:?}"
    );
    verdict.add_count("exclusions", excluded.len() as u64);
}
