//! The options of `Settlement`, and what it reports to its caller.

use std::sync::Arc;

use kairn_netting::Parallelism;
use kairn_protocol::{
    AgreementBacklog, BatchId, BatchReport, BatchResult, BusinessDay, CertificateChain, Digest,
    MerkleTree,
};

use crate::admitted::{AdmittedClose, Reply};

/// Choices of one process. Only the fault changes a result.
#[derive(Clone, Copy, Debug, Default)]
pub struct SettlementOptions {
    /// Whether large batches use rayon's current pool. If not, no pool is touched.
    pub is_parallel: bool,
    /// Omits `TradeReceived` events and the records of trade groups. It is off by default because
    /// members need them; a replay does not, and saves their encoding (`journal/pipeline.md`).
    pub skips_trade_events: bool,
    /// Fault injection: corrupts each result, to show that the majority outvotes this replica.
    pub has_wrong_result_fault: bool,
}

/// A timed step of `CloseFunding`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Exclusion,
    Readmission,
}

/// Whether a member with trades in an open batch has answered its funding call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnswerState {
    Answered,
    Awaited,
    /// The member is suspended, or missed an earlier call.
    NotAwaited,
}

impl AnswerState {
    pub(super) fn new(has_answered: bool, is_suspended: bool, is_absent: bool) -> Self {
        match has_answered {
            true => Self::Answered,
            false if is_suspended || is_absent => Self::NotAwaited,
            false => Self::Awaited,
        }
    }
}

#[derive(Debug, Default)]
pub struct SettlementOutput {
    /// The answers that `Admission` could not give, in entry order.
    pub replies: Vec<Reply>,
    pub progress: Option<Progress>,
}

/// What a control entry did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    Frozen { batch_id: BatchId, close_time_ms: u64, positions_digest: Digest },
    FundingClosed(Arc<Proposal>),
    Settled { report: Box<BatchReport>, is_snapshot_due: bool },
}

/// This replica's result of the batch whose funding has closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub result: BatchResult,
    /// The digest of `result`, which the replica signs.
    pub digest: Digest,
    pub backlog: Vec<AgreementBacklog>,
    pub batch_salt: Digest,
}

/// A majority certified another result than this replica computed. It must stop and be rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("batch {batch_id} was certified as {certified_digest}, but computed as {computed_digest}")]
pub struct Diverged {
    pub batch_id: BatchId,
    pub certified_digest: Digest,
    pub computed_digest: Digest,
}

impl SettlementOptions {
    pub(super) fn choose_parallelism(&self, trade_count: usize) -> Parallelism {
        /// Below this, waking the pool costs more than it saves.
        const MIN_PARALLEL_TRADES: usize = 10_000;
        if self.is_parallel && trade_count >= MIN_PARALLEL_TRADES {
            Parallelism::CurrentPool
        } else {
            Parallelism::Sequential
        }
    }
}

/// The parts of a result that are fixed at `Freeze`.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(super) struct FrozenDigests {
    pub close_time_ms: u64,
    pub batch_salt: Digest,
    pub positions_digest: Digest,
}

impl Proposal {
    /// `chain` ends with the previous batch, and `tree` has the statements.
    pub(super) fn new(
        close: AdmittedClose,
        chain: &CertificateChain,
        (frozen, business_day): (FrozenDigests, Option<BusinessDay>),
        tree: &MerkleTree,
        (backlog, backlog_digest): (Vec<AgreementBacklog>, Digest),
        options: SettlementOptions,
    ) -> Self {
        let FrozenDigests { close_time_ms, batch_salt, positions_digest } = frozen;
        let mut result = BatchResult {
            network_id: chain.network_id,
            batch_id: close.batch_id,
            previous_digest: chain.digest,
            rules_version: close.rules.version(),
            close_time_ms,
            positions_digest,
            statements_root: tree.root(),
            backlog_digest,
            next_signers: close.next_signers,
            context: close.context,
            business_day,
        };
        if options.has_wrong_result_fault {
            result.statements_root = Digest::hash_value("kairn injected fault", &tree.root());
        }
        Self { digest: result.compute_digest(), result, backlog, batch_salt }
    }

    /// `chain` ends with the certificate of this proposal's batch.
    pub(super) fn check_certificate(&self, chain: &CertificateChain) -> Result<(), Diverged> {
        let (certified_digest, computed_digest) = (chain.digest, self.digest);
        if certified_digest != computed_digest {
            return Err(Diverged { batch_id: chain.batch_id, certified_digest, computed_digest });
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DatedBatch {
    pub batch_id: BatchId,
    pub close_time_ms: u64,
}

/// A period in which a member did not fund its trades, or the operator had declared it in default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DefaultRecord {
    pub start: DatedBatch,
    /// Whether the last open batch excluded the member. If not, its failed trades are parked, or the default is declared.
    pub is_short: bool,
    pub end: Option<DatedBatch>,
}
