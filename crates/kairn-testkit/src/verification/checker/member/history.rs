//! The result of one member's replay, which the other checks compare.

use kairn_protocol::{
    AssetAmount, BatchId, Certificate, Command, Digest, LogIndex, MemberId, Outcome, Position,
    StatementTransfer,
};
use rustc_hash::FxHashSet;

use crate::verification::checker::trade_index::AcceptedTrade;

/// One settled batch, as one member saw it.
pub struct MemberBatch {
    pub positions: Vec<Position>,
    pub call_digest: Digest,
    pub transfers: Vec<StatementTransfer>,
    pub salt: Digest,
    /// The certificate, if its result covers the member's statement.
    pub certificate: Option<Certificate>,
    pub call_checksum: u128,
    pub statement_checksum: u128,
    /// The member's purchases of this and earlier batches that are unsettled after this batch.
    pub backlog_count: i64,
    /// Whether a net debit exceeded its cover, without the held and cancelled trades.
    pub is_short: bool,
    /// The hashes of the member's purchases with their outcomes, less those of its sales.
    pub outcome_fingerprint: u64,
    /// The counterparties of the trades that rolled for lack of cover.
    pub uncovered_counterparties: FxHashSet<MemberId>,
}

/// The account from `log_index` until the next state.
pub struct AccountState {
    pub log_index: LogIndex,
    pub last_settled: BatchId,
    pub fingerprint: u64,
}

#[derive(Default)]
pub struct MemberHistory {
    /// The trades that the member submitted and the network accepted.
    pub accepted: Vec<AcceptedTrade>,
    /// The commands other than trade groups.
    pub commands: Vec<(Command, Outcome)>,
    pub deposits: Vec<AssetAmount>,
    /// From batch 1 on.
    pub batches: Vec<MemberBatch>,
    pub states: Vec<AccountState>,
}
