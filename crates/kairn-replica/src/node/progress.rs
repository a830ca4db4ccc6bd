//! How far the stages have applied the log.

use std::sync::Arc;

use kairn_coordinator::{funding::FundingAnswers, schedule::PipelineView};
use kairn_ledger::{BusinessClock, FinalTotals, Proposal};
use kairn_protocol::{
    Digest, HistoryEpochId, LogIndex, PipelineState, ReplicaId, ReplicaKey, Rules, TradeDate,
};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AdmissionProgress {
    pub index: LogIndex,
    pub accepted_trade_count: u64,
    pub collecting_trade_count: u64,
    pub unsettled_trade_count: u64,
    pub unmatched_trade_count: u64,
    pub max_batches_in_flight: u64,
    pub pipeline: PipelineState,
    /// The digest of the result of `pipeline.last_settled`.
    pub settled_digest: Digest,
    pub history_epoch: HistoryEpochId,
    /// `None` before rules 5, which lack `ReportDate`.
    pub ledger_date: Option<TradeDate>,
    /// The active rules, once the state is loaded.
    pub rules: Option<Rules>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SettlementProgress {
    pub index: LogIndex,
    pub settled_trade_count: u64,
    /// See [`Settlement::find_awaited_date`].
    pub awaited_date: Option<TradeDate>,
}

/// What the stages publish as they apply the log, so that other tasks need not lock them.
#[derive(Default)]
pub(crate) struct Progress {
    pub admission: watch::Sender<AdmissionProgress>,
    pub settlement: watch::Sender<SettlementProgress>,
    /// The last closed batch's result and signers. `settlement` stays locked for a while after it has both.
    pub last_result: Mutex<Option<(Arc<Proposal>, Vec<ReplicaKey>)>>,
    /// Those of the last closed batch; see [`Admission::get_late_batch`].
    pub final_totals: watch::Sender<Option<Arc<FinalTotals>>>,
    /// Changes only when a batch changes phase.
    pub pipeline: watch::Sender<PipelineView>,
    /// Those of the last batch that was open for funding.
    pub funding_answers: Mutex<FundingAnswers>,
    /// See [`Admission::list_signer_sets`].
    pub signer_sets: Mutex<[Vec<ReplicaId>; 3]>,
    /// A copy of that of `Admission`, whose lock a large entry can hold for long.
    pub business_clock: Mutex<BusinessClock>,
    /// The index of history's newest funding calls or statements, which subscribers get without delay.
    pub urgent_index: watch::Sender<LogIndex>,
}
