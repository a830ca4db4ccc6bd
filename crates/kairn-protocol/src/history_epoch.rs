//! History epochs. A restore abandons the end of the log, and the next epoch uses its indexes again.

use serde::{Deserialize, Serialize};

use crate::{BatchId, HistoryEpochId, LogIndex};

/// The default is the epoch of the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEpoch {
    pub id: HistoryEpochId,
    /// The first log index that the epoch may not share with the one before it.
    pub first_index: LogIndex,
    /// The last batch that had settled before `first_index`.
    pub last_settled: BatchId,
}

/// Returns whether the log through `log_index`, as it was read in the epoch `epoch_id`, is a prefix
/// of the history that consists of `epochs`, oldest first.
pub fn is_in_history(
    epochs: &[HistoryEpoch],
    epoch_id: HistoryEpochId,
    log_index: LogIndex,
) -> bool {
    let mut remaining = epochs.iter().skip_while(|epoch| epoch.id != epoch_id);
    remaining.next().is_some() && remaining.all(|later| log_index < later.first_index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_a_cursor_of_an_abandoned_history() {
        let restored =
            HistoryEpoch { id: HistoryEpochId(7), first_index: 100, last_settled: BatchId(3) };
        let epochs = [HistoryEpoch::default(), restored];
        for (id, log_index, expected) in
            [(0, 99, true), (0, 100, false), (7, 5, true), (7, 500, true), (8, 5, false)]
        {
            assert_eq!(is_in_history(&epochs, HistoryEpochId(id), log_index), expected);
        }
    }
}
