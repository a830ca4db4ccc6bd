//! The entries of the replicated log.

use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Certificate, Digest, HistoryEpochId, LogIndex, MemberId, SignedCommand, TradeDate,
};

/// One input of the state machine. A control entry in the wrong phase changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Commands(Vec<SignedCommand>),
    /// Ends the collection of `batch_id`. `time_ms` is a Unix time.
    Freeze {
        batch_id: BatchId,
        time_ms: u64,
    },
    /// Ends the funding of `batch_id`: exclusion and readmission run, and debits are reserved.
    CloseFunding {
        batch_id: BatchId,
    },
    /// Applies every transfer of the certified batch.
    Settle(Box<SettleEntry>),
    /// Begins the history epoch `id` and pauses settlement, under any rules, if `id` is above
    /// the current epoch's. `first_index` follows the last entry that a surviving replica had
    /// applied, and `last_settled` had settled by that entry. A value above the ledger's
    /// current one stands for the current one.
    BeginEpoch {
        id: HistoryEpochId,
        first_index: LogIndex,
        last_settled: BatchId,
    },
    /// From rules 5: the current UTC date by a majority of the replicas' clocks. Trades of that
    /// date are accepted although no `Freeze` has moved the ledger's clock there, as in a pause.
    ReportDate(TradeDate),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettleEntry {
    pub certificate: Certificate,
    /// The list that the certificate's `backlog_digest` covers. After the first batch of rules 4, it
    /// has only the agreements whose totals changed, also to zero.
    pub backlog: Vec<AgreementBacklog>,
    /// See [`crate::compute_batch_salt`].
    pub batch_salt: Digest,
    /// Whether every replica takes a snapshot after this entry.
    pub is_snapshot_due: bool,
}

/// The trades under one agreement, from the settled batch or an earlier one, that are still
/// unsettled. Lists of these are in ascending order of `(submitter, counterparty)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreementBacklog {
    pub submitter: MemberId,
    pub counterparty: MemberId,
    pub trade_count: u64,
    pub value: u128,
}
