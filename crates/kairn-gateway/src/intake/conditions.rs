//! The replicas' state that decides which commands a gateway takes.

use serde::{Deserialize, Serialize};

/// What the replicas know, and a gateway needs, to decide whether it takes a command.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct IntakeConditions {
    pub is_disk_full: bool,
    pub member_bytes_per_second: u64,
    /// A time on the latest date whose trades the ledger does not reject for being in the future.
    /// Before rules 5 it is the next close.
    pub known_time_ms: Option<u64>,
    /// An upper bound of the current time by the majority's clocks, if one is known.
    pub max_time_ms: Option<u64>,
}
