//! How far each replica has applied the log, and what that means for the network.

use kairn_protocol::{BatchId, LogIndex};
use serde::{Deserialize, Serialize};

/// The last entry that each stage has applied. `Settlement` has also published its events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageIndexes {
    pub admission: LogIndex,
    pub settlement: LogIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressReport {
    pub applied: StageIndexes,
    /// The last batch whose funding calls the replica has published.
    pub last_called: BatchId,
    /// Whether members may be using the replica.
    pub is_serving: bool,
    /// The trades of the largest batch that fits the replica's memory, if that is known.
    pub max_batch_trades: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NetworkProgress {
    /// What the leader and a majority have applied.
    pub majority: StageIndexes,
    /// The last entry that every serving replica has acknowledged.
    pub serving_admission: LogIndex,
    /// The last batch whose calls every serving replica has published, if those are a majority.
    pub last_called: BatchId,
    /// The lowest limit of any replica.
    pub max_batch_trades: Option<u64>,
}

impl NetworkProgress {
    /// `voters` has one report per voter, so it usually includes `leader`.
    pub fn from_reports(leader: &ProgressReport, voters: &[ProgressReport]) -> Self {
        let has_majority = |condition: &dyn Fn(&ProgressReport) -> bool| {
            2 * voters.iter().filter(|report| condition(report)).count() > voters.len()
        };
        let find_majority_index = |get_index: fn(&ProgressReport) -> LogIndex| {
            let indexes = voters.iter().map(get_index);
            let reached = indexes.filter(|index| has_majority(&|it| get_index(it) >= *index));
            reached.max().unwrap_or(0).min(get_index(leader))
        };
        let serving = || voters.iter().filter(|report| report.is_serving);
        let last_called = serving().map(|it| it.last_called).fold(leader.last_called, Ord::min);
        Self {
            majority: StageIndexes {
                admission: find_majority_index(|report| report.applied.admission),
                settlement: find_majority_index(|report| report.applied.settlement),
            },
            serving_admission: (serving().map(|it| it.applied.admission))
                .fold(leader.applied.admission, Ord::min),
            last_called: if has_majority(&|it| it.is_serving) { last_called } else { BatchId(0) },
            max_batch_trades: voters.iter().filter_map(|it| it.max_batch_trades).min(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summarize(voters: [(u64, bool); 5]) -> (LogIndex, LogIndex, u64) {
        let reports = voters.map(|(index, is_serving)| ProgressReport {
            applied: StageIndexes { admission: index, settlement: index },
            last_called: BatchId(index),
            is_serving,
            max_batch_trades: None,
        });
        let progress = NetworkProgress::from_reports(&reports[0], &reports);
        (progress.majority.settlement, progress.serving_admission, progress.last_called.0)
    }

    #[test]
    fn counts_the_leader_a_majority_and_only_the_slow_replicas_that_serve() {
        assert_eq!(summarize([(9, true), (8, true), (7, true), (6, true), (1, false)]), (7, 6, 6));
        assert_eq!(summarize([(2, true), (8, true), (7, true), (6, true), (6, true)]), (2, 2, 2));
        let starting = [(9, true), (9, true), (9, false), (0, false), (0, false)];
        assert_eq!(summarize(starting), (9, 9, 0));
    }
}
