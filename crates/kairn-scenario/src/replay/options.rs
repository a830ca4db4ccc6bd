//! What the caller of a replay chooses, and the progress that it gets.

use kairn_protocol::{BatchId, Capability, Rules};

/// The first rules that have every action of a scenario.
pub(super) const FIRST_REPLAY_RULES: Rules = Capability::IdInstructions.first_rules();
/// The last rules that the ledger implements, even if no network can activate them.
pub(super) const LAST_REPLAY_RULES: Rules = Capability::EligibleTrades.first_rules();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayProgress {
    /// The part of `trades.csv` that has been read, if the rows come from a file.
    pub byte_offset: u64,
    pub row_count: u64,
    pub rejected_count: u64,
    pub last_settled: BatchId,
}

#[derive(Clone, Copy, Debug)]
pub struct ReplayOptions {
    pub rules: Rules,
    pub is_readmission_enabled: bool,
    /// Whether to write only `batches.csv` and `report.json`, and to read no rows during a close. No
    /// other work then competes with the one that `close_us` measures.
    pub writes_only_batches: bool,
}
