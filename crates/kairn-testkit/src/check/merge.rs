//! Checks the members' summaries against each other, the certificates and the replicas.
//!
//! A digest is a sum of hashes, so "what the submitters had acknowledged is what their
//! counterparties received" is an equation between two sums over members.

use std::ops::RangeInclusive;

use kairn_protocol::*;

use super::{AssetDigest, BatchSummary, MemberSummary, SetDigest, Verdict, check};
use crate::record::compute_checksum;

/// Everything that the check of the summaries reads.
#[derive(Clone)]
pub struct Evidence {
    pub genesis: Genesis,
    pub plan_digest: Digest,
    pub member_count: usize,
    /// The trades that must be accepted, if the plan determines that, and the fewest that must settle.
    pub expected_counts: (Option<u64>, u64),
    /// Present if the drain removes every reason to roll but those that the plan counts.
    pub expected_outcomes: Option<ExpectedOutcomes>,
    pub summaries: Vec<MemberSummary>,
    /// The auditor's view of each batch of the run, from batch 1.
    pub reports: Vec<BatchReport>,
    pub replicas: Vec<ReplicaId>,
    /// Each replica's own answer for each batch of the run.
    pub replica_views: Vec<(ReplicaId, BatchView)>,
}

/// How the trades of `market` or `gridlock` must end.
#[derive(Clone, Debug)]
pub struct ExpectedOutcomes {
    /// Whether each member submits every trade that it receives.
    pub is_two_sided: bool,
    /// Each range is one value unless members were lost.
    pub accepted_counts: RangeInclusive<u64>,
    /// The trades that are never cured cannot settle, so this count leaves room for no other.
    pub pending_counts: RangeInclusive<u64>,
    /// A trade settles instead if its hold comes too late.
    pub max_cancelled_count: u64,
}

impl Evidence {
    pub fn check_summaries(&self) -> Verdict {
        let mut verdict = self.check_completeness();
        if !verdict.list_violated().is_empty() {
            return verdict;
        }
        let mut summaries = Vec::from_iter(&self.summaries);
        summaries.sort_by_key(|summary| summary.member);
        summaries.iter().for_each(|summary| check_member(summary, &mut verdict));
        let list_views = |index: usize| summaries.iter().map(|it| &it.batches[index]).collect();
        check_reports(&self.genesis, &self.reports, list_views, &mut verdict);
        for result in self.reports.iter().map(|report| &report.certificate.result) {
            let expected =
                (result.batch_id, result.positions_digest, Some(result.compute_digest()));
            for replica in &self.replicas {
                let views = self.replica_views.iter().filter(|(id, _)| id == replica);
                let mut views =
                    views.map(|(_, it)| (it.batch_id, it.positions_digest, it.settlement_digest));
                check!(
                    verdict,
                    OrderedFinality,
                    views.any(|view| view == expected),
                    "replica {replica} does not return the certified digests of batch {}",
                    result.batch_id
                );
            }
        }
        let (expected, min_settled) = self.expected_counts;
        let accepted = self.sum_counts(|batch| batch.acknowledged.count);
        let settled = self.sum_counts(|batch| batch.bought.count);
        let expected = expected.unwrap_or(accepted);
        check!(
            verdict,
            Liveness,
            accepted == expected && settled >= min_settled,
            "{accepted} trades were accepted and {settled} settled, expected {expected} and at least {min_settled}"
        );
        if let Some(expected) = &self.expected_outcomes {
            self.check_outcomes(expected, accepted, settled, &mut verdict);
        }
        verdict
    }

    fn check_outcomes(
        &self,
        expected: &ExpectedOutcomes,
        accepted: u64,
        settled: u64,
        verdict: &mut Verdict,
    ) {
        for MemberSummary { member, batches, .. } in &self.summaries {
            let index = batches.iter().position(|batch| batch.duplicates != batch.received);
            check!(
                verdict,
                TradeDurability,
                !expected.is_two_sided || index.is_none(),
                "member {member} received other trades than it matched, in batch {}",
                index.unwrap_or(0) + 1
            );
        }
        let cancelled = self.sum_counts(|batch| batch.cancelled_count);
        let pending = accepted.saturating_sub(settled + cancelled);
        let is_expected = expected.accepted_counts.contains(&accepted)
            && expected.pending_counts.contains(&pending)
            && cancelled <= expected.max_cancelled_count;
        check!(
            verdict,
            Liveness,
            is_expected,
            "{accepted} trades were accepted, {cancelled} cancelled and {pending} are pending, against {expected:?}"
        );
    }

    /// Sums a count over all members and the batches of the run.
    pub fn sum_counts(&self, get_count: impl Fn(&BatchSummary) -> u64) -> u64 {
        let batches =
            self.summaries.iter().flat_map(|it| it.batches.iter().take(self.reports.len()));
        batches.map(get_count).sum()
    }

    fn check_completeness(&self) -> Verdict {
        let (mut verdict, mut counts) = (Verdict::default(), vec![0; self.member_count]);
        let (batch_count, network_id) = (self.reports.len(), self.genesis.compute_network_id());
        for summary @ MemberSummary { member, batches, .. } in &self.summaries {
            let is_of_run =
                (summary.network_id, summary.plan_digest) == (network_id, self.plan_digest);
            let count = counts.get_mut(member.to_index()).filter(|_| is_of_run);
            check!(
                verdict,
                Liveness,
                count.map(|count| *count += 1).is_some(),
                "the summary of member {member} is of another network or plan"
            );
            let is_complete = summary.get_settled_batch().to_index() >= batch_count
                && batches.iter().skip(batch_count).all(|batch| batch.acknowledged.count == 0);
            check!(
                verdict,
                Liveness,
                is_complete,
                "the summary of member {member} ends before batch {batch_count}, or has later trades"
            );
        }
        for (member, count) in counts.into_iter().enumerate() {
            check!(verdict, Liveness, count == 1, "member {member} has {count} summaries");
        }
        verdict
    }
}

/// Checks one member's summary by itself.
fn check_member(summary: &MemberSummary, verdict: &mut Verdict) {
    for (batch_id, batch) in (1..).zip(&summary.batches) {
        verdict.subject = format!("member {}, batch {batch_id}", summary.member);
        let is_once =
            batch.acknowledged + batch.received + batch.children == batch.finalised + batch.pending;
        check!(verdict, ExactlyOnce, is_once, "a trade was lost, changed or settled twice");
    }
    verdict.subject = format!("member {}", summary.member);
    let count = summary.reordered_count;
    check!(verdict, TradeDurability, count == 0, "{count} trades were accepted out of their order");
    let is_explained = summary.has_expected_balances();
    check!(verdict, Balances, is_explained, "the balances are not the sum of the movements");
}

/// Checks one member's view of one batch by itself.
fn check_net(batch: &BatchSummary, verdict: &mut Verdict) {
    let is_net = batch.positions == batch.called_net;
    check!(verdict, FrozenPositions, is_net, "the positions are not the net of the trades");
    let is_net = batch.transfers_net == batch.settled_net;
    check!(verdict, Atomicity, is_net, "the transfers are not the net of the settled trades");
}

/// Checks that `reports` form a certified chain, and each against the views that `list_views`
/// returns for its index, in order of member id.
pub(super) fn check_reports<'a>(
    genesis: &Genesis,
    reports: &[BatchReport],
    list_views: impl Fn(usize) -> Vec<&'a BatchSummary>,
    verdict: &mut Verdict,
) {
    let (mut digest, mut signers) = (Digest::ZERO, &genesis.replicas);
    for (index, report) in reports.iter().enumerate() {
        let Certificate { result, attestations } = &report.certificate;
        verdict.subject = format!("batch {}", index + 1);
        let is_chained = (result.network_id, result.batch_id.to_index(), result.previous_digest)
            == (genesis.compute_network_id(), index + 1, digest);
        check!(verdict, OrderedFinality, is_chained, "the result does not extend the chain");
        digest = result.compute_digest();
        let has_signed = |signer: &&ReplicaKey| {
            attestations
                .iter()
                .any(|it| it.replica == signer.id && signer.key.verify(&digest, &it.signature))
        };
        let has_majority = 2 * signers.iter().filter(has_signed).count() > signers.len();
        check!(verdict, OrderedFinality, has_majority, "no majority signed the result");
        signers = &result.next_signers;
        let views = list_views(index);
        check_views(report, &views, verdict);
        for (member, view) in views.into_iter().enumerate() {
            verdict.subject = format!("member {member}, batch {}", index + 1);
            check_net(view, verdict);
        }
    }
    verdict.subject.clear();
}

fn check_views(report: &BatchReport, views: &[&BatchSummary], verdict: &mut Verdict) {
    let sum = |get_digest: fn(&BatchSummary) -> SetDigest| {
        views.iter().fold(SetDigest::default(), |sum, view| sum + get_digest(view))
    };
    let is_received = sum(|view| view.acknowledged) == sum(|view| view.received);
    check!(verdict, TradeDurability, is_received, "other trades were received than acknowledged");

    let positions = views.iter().fold(AssetDigest::default(), |sum, view| sum + view.positions);
    let is_zero = positions == AssetDigest::default();
    check!(verdict, FrozenPositions, is_zero, "the positions do not sum to zero");
    let count: u64 = views.iter().map(|view| view.unsettled_count).sum();
    let expected = 2 * report.counts.backlog_count;
    check!(
        verdict,
        ExactlyOnce,
        count == expected,
        "the members have {count} unsettled trades, expected {expected}"
    );
    let batch_salt = compute_batch_salt(views.iter().map(|view| view.statement_salt));
    let call_digests = Vec::from_iter(views.iter().map(|view| view.call_digest));
    let digest = compute_positions_digest(batch_salt, &call_digests);
    let is_certified = digest == report.certificate.result.positions_digest;
    check!(verdict, FrozenPositions, is_certified, "the members' positions are not certified");
    let checksum = Some(compute_checksum(&report.certificate));
    let other = views.iter().position(|view| view.certificate_checksum != checksum);
    check!(verdict, OrderedFinality, other.is_none(), "member {other:?} has another certificate");

    let (settled, transfers) = (sum(|view| view.bought), sum(|view| view.sent_transfers));
    let is_two_sided = settled == sum(|view| view.sold)
        && sum(|view| view.unsettled_purchases) == sum(|view| view.unsettled_sales);
    check!(verdict, Atomicity, is_two_sided, "buyers and sellers saw different outcomes");
    let is_two_sided = transfers == sum(|view| view.received_transfers);
    check!(verdict, Atomicity, is_two_sided, "other transfers were received than sent");
    let counts = (report.counts.settled_count, report.counts.transfer_count);
    let is_counted = counts == (settled.count, transfers.count);
    check!(verdict, Atomicity, is_counted, "the members do not count {counts:?} trades, transfers");
}
