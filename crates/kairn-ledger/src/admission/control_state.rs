//! The state that the control entries change: the pipeline, the clock and the history epochs.

use kairn_protocol::{
    CertificateChain, Genesis, HistoryEpoch, Parameters, PipelineState, ReplicaKey, TradeDate,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct History {
    pub epochs: Vec<HistoryEpoch>,
    pub is_paused: bool,
}

impl Default for History {
    fn default() -> Self {
        Self { epochs: vec![HistoryEpoch::default()], is_paused: false }
    }
}

/// From rules 5, what holds between a `BeginEpoch` and the resumption. The lost commands may have
/// ended a trust or replaced a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecoveryState {
    /// Whether every new trade is unmatched.
    pub requires_match: bool,
    pub blocks_withdrawals: bool,
}

/// What lets the clock go back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClockState {
    /// `None`, which stands for the retention floor, before rules 4.
    pub index_floor: Option<TradeDate>,
    pub is_rewind_due: bool,
}

/// A rise of the index floor that waits for [`INDEX_EXPIRY_DELAY_MS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexExpiry {
    pub floor: TradeDate,
    pub elapsed_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pipeline {
    pub state: PipelineState,
    /// The interval with which the last `Freeze` set the next close, unless the operator has since.
    pub max_collection_ms: Option<u64>,
    pub chain: CertificateChain,
    /// The replica set at the last `CloseFunding`, which signs the batch after that one.
    pub next_signers: Vec<ReplicaKey>,
    pub collecting_trade_count: u32,
    pub time_ms: u64,
    pub retention_floor: TradeDate,
}

impl Pipeline {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            state: PipelineState::default(),
            max_collection_ms: None,
            chain: CertificateChain::new(genesis),
            next_signers: genesis.replicas.clone(),
            collecting_trade_count: 0,
            time_ms: genesis.time_ms,
            retention_floor: compute_retention_floor(genesis.time_ms, &genesis.parameters),
        }
    }

    pub(super) fn advance_clock(&mut self, time_ms: u64, parameters: &Parameters) {
        let latest_ms = self.time_ms.saturating_add(parameters.max_clock_step_ms);
        self.time_ms = time_ms.clamp(self.time_ms, latest_ms);
        // A longer retention must not bring back dates whose trade ids are already dropped.
        self.retention_floor =
            self.retention_floor.max(compute_retention_floor(self.time_ms, parameters));
    }
}

fn compute_retention_floor(time_ms: u64, parameters: &Parameters) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_sub(parameters.retention_days))
}
