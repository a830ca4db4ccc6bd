//! The checks of a finished run.

use kairn_protocol::{
    BatchId, BatchReport, BatchView, CertificateChain, CertificateError, Digest, Genesis, MemberId,
    ReplicaId, compute_batch_salt, compute_positions_digest,
};

use super::{AssetDigest, BatchSummary, MemberSummary, SetDigest};

/// A broken promise, or a gap in the evidence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckFailure {
    #[error("member {member} has {count} summaries, expected 1")]
    SummaryCount { member: MemberId, count: usize },
    #[error("the summary of member {0} is of another network or plan")]
    ForeignSummary(MemberId),
    #[error("the record of member {0} does not cover batch {1}")]
    IncompleteRecord(MemberId, BatchId),
    #[error("member {0}: a trade of batch {1} was lost, changed or settled twice")]
    NotExactlyOnce(MemberId, BatchId),
    #[error("member {0}: the frozen positions of batch {1} are not the net of its trades")]
    WrongPositions(MemberId, BatchId),
    #[error("member {0}: the transfers of batch {1} are not the net of its settled trades")]
    WrongTransfers(MemberId, BatchId),
    #[error("member {0}: the balances are not the sum of its deposits, withdrawals and transfers")]
    WrongBalances(MemberId),
    #[error("member {0} holds another certificate of batch {1} than the auditor")]
    OtherCertificate(MemberId, BatchId),
    #[error("batch {0}: the counterparties did not receive the trades that were acknowledged")]
    TradesNotReceived(BatchId),
    #[error("batch {0}: the frozen positions do not sum to zero")]
    PositionsNotZero(BatchId),
    #[error("batch {0}: the buyers and the sellers saw different trades settle")]
    OneSidedSettlement(BatchId),
    #[error("batch {0}: the transfers received are not the transfers sent")]
    OneSidedTransfers(BatchId),
    #[error("batch {0}: the certificate does not cover the positions that the members hold")]
    UncertifiedPositions(BatchId),
    #[error("batch {0}: the reported counts of settled trades or transfers are not the members'")]
    WrongCounts(BatchId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("replica {0} does not return the certified digests of batch {1}")]
    ReplicaDisagrees(ReplicaId, BatchId),
    #[error("{accepted} trades were accepted, but the workload has {expected}")]
    TradesNotAccepted { accepted: u64, expected: u64 },
    #[error("{settled} trades settled, but the workload funds at least {expected}")]
    TradesNotSettled { settled: u64, expected: u64 },
    #[error("the audit failed: {0}")]
    Audit(String),
}

/// Everything that the checks read.
#[derive(Clone)]
pub struct Evidence {
    pub genesis: Genesis,
    pub plan_digest: Digest,
    pub member_count: usize,
    /// For a generated workload: the trades that must be accepted, and the fewest that must settle.
    pub expected_counts: Option<(u64, u64)>,
    pub summaries: Vec<MemberSummary>,
    /// The auditor's view of each batch of the run, from batch 1.
    pub reports: Vec<BatchReport>,
    pub replicas: Vec<ReplicaId>,
    /// Each replica's own answer for each batch of the run.
    pub replica_views: Vec<(ReplicaId, BatchView)>,
}

impl Evidence {
    pub fn find_failures(&self) -> Vec<CheckFailure> {
        let mut failures = self.check_completeness();
        if !failures.is_empty() {
            return failures;
        }
        let mut summaries: Vec<_> = self.summaries.iter().collect();
        summaries.sort_by_key(|summary| summary.member);
        failures.extend(summaries.iter().flat_map(|summary| check_member(summary)));
        let chain = CertificateChain::new(&self.genesis);
        let mut certificates = self.reports.iter().map(|report| &report.certificate);
        let verification = certificates.try_fold(chain, |chain, next| chain.verify_next(next));
        failures.extend(verification.err().map(CheckFailure::from));
        for (index, report) in self.reports.iter().enumerate() {
            let views: Vec<_> = summaries.iter().map(|summary| &summary.batches[index]).collect();
            failures.extend(check_batch(report, &views));
            failures.extend(self.check_replicas(report));
        }
        failures.extend(self.check_progress());
        failures
    }

    /// Sums a count over all members and the batches of the run.
    pub fn sum_counts(&self, get_count: impl Fn(&BatchSummary) -> u64) -> u64 {
        let batches = self
            .summaries
            .iter()
            .flat_map(|summary| summary.batches.iter().take(self.reports.len()));
        batches.map(get_count).sum()
    }

    fn check_completeness(&self) -> Vec<CheckFailure> {
        let mut failures = Vec::new();
        let mut counts = vec![0; self.member_count];
        let last_batch = BatchId(self.reports.len() as u64);
        let network_id = self.genesis.compute_network_id();
        for summary in &self.summaries {
            let member = summary.member;
            let is_of_run =
                (summary.network_id, summary.plan_digest) == (network_id, self.plan_digest);
            match counts.get_mut(member.to_index()) {
                Some(count) if is_of_run => *count += 1,
                _ => failures.push(CheckFailure::ForeignSummary(member)),
            }
            let last_active =
                summary.batches.iter().rposition(|batch| batch.acknowledged.count > 0);
            if summary.get_settled_batch() < last_batch {
                failures.push(CheckFailure::IncompleteRecord(member, last_batch));
            } else if last_active >= Some(last_batch.to_index()) {
                failures.push(CheckFailure::IncompleteRecord(member, last_batch.next()));
            }
        }
        let wrong_counts = (0..).map(MemberId).zip(counts).filter(|(_, count)| *count != 1);
        failures.extend(
            wrong_counts.map(|(member, count)| CheckFailure::SummaryCount { member, count }),
        );
        failures
    }

    fn check_replicas(&self, report: &BatchReport) -> Vec<CheckFailure> {
        let result = &report.certificate.result;
        let expected = (result.batch_id, result.positions_digest, Some(result.compute_digest()));
        let has_expected_view = |replica: &ReplicaId| {
            self.replica_views.iter().any(|(id, view)| {
                id == replica
                    && (view.batch_id, view.positions_digest, view.settlement_digest) == expected
            })
        };
        let disagreeing = self.replicas.iter().filter(|replica| !has_expected_view(replica));
        disagreeing
            .map(|replica| CheckFailure::ReplicaDisagrees(*replica, result.batch_id))
            .collect()
    }

    fn check_progress(&self) -> Option<CheckFailure> {
        let (expected_accepted, expected_settled) = self.expected_counts?;
        let accepted = self.sum_counts(|batch| batch.acknowledged.count);
        let settled = self.sum_counts(|batch| batch.bought.count);
        if accepted != expected_accepted {
            return Some(CheckFailure::TradesNotAccepted { accepted, expected: expected_accepted });
        }
        let failure = CheckFailure::TradesNotSettled { settled, expected: expected_settled };
        (settled < expected_settled).then_some(failure)
    }
}

fn select_failures<const COUNT: usize>(
    checks: [(bool, CheckFailure); COUNT],
) -> impl Iterator<Item = CheckFailure> {
    checks.into_iter().filter_map(|(has_passed, failure)| (!has_passed).then_some(failure))
}

/// Checks one member's record by itself.
fn check_member(summary: &MemberSummary) -> Vec<CheckFailure> {
    let member = summary.member;
    let mut failures = Vec::new();
    for (batch_id, batch) in (1..).map(BatchId).zip(&summary.batches) {
        failures.extend(select_failures([
            (
                batch.acknowledged + batch.received == batch.finalised + batch.pending,
                CheckFailure::NotExactlyOnce(member, batch_id),
            ),
            (
                batch.positions == batch.settled_net + batch.rolled_net,
                CheckFailure::WrongPositions(member, batch_id),
            ),
            (
                batch.transfers_net == batch.settled_net,
                CheckFailure::WrongTransfers(member, batch_id),
            ),
        ]));
    }
    failures
        .extend((!summary.has_expected_balances()).then_some(CheckFailure::WrongBalances(member)));
    failures
}

/// Checks all members' views of a batch, in order of member id, against each other and `report`.
fn check_batch(report: &BatchReport, views: &[&BatchSummary]) -> Vec<CheckFailure> {
    let result = &report.certificate.result;
    let batch_id = result.batch_id;
    let sum = |get_digest: fn(&BatchSummary) -> SetDigest| -> SetDigest {
        views.iter().map(|view| get_digest(view)).sum()
    };
    let (settled, transfers) = (sum(|view| view.bought), sum(|view| view.sent_transfers));
    let positions: AssetDigest = views.iter().map(|view| view.positions).sum();
    let (call_digests, certificate_digests): (Vec<_>, Vec<_>) =
        views.iter().filter_map(|view| view.digests).unzip();
    let batch_salt = compute_batch_salt(views.iter().map(|view| view.statement_salt));
    let mut failures: Vec<_> = select_failures([
        (
            sum(|view| view.acknowledged) == sum(|view| view.received),
            CheckFailure::TradesNotReceived(batch_id),
        ),
        (positions == AssetDigest::default(), CheckFailure::PositionsNotZero(batch_id)),
        (settled == sum(|view| view.sold), CheckFailure::OneSidedSettlement(batch_id)),
        (
            transfers == sum(|view| view.received_transfers),
            CheckFailure::OneSidedTransfers(batch_id),
        ),
        (
            compute_positions_digest(batch_salt, &call_digests) == result.positions_digest,
            CheckFailure::UncertifiedPositions(batch_id),
        ),
        (
            (settled.count, transfers.count)
                == (report.counts.settled_count, report.counts.transfer_count),
            CheckFailure::WrongCounts(batch_id),
        ),
    ])
    .collect();
    let certificate_digest = result.compute_digest();
    for (member, digest) in (0..).map(MemberId).zip(certificate_digests) {
        if digest != certificate_digest {
            failures.push(CheckFailure::OtherCertificate(member, batch_id));
        }
    }
    failures
}
