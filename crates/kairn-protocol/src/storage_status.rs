//! Which history each replica stores, and how many copies of each batch that makes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::BatchId;

/// The history chunks on one replica's disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryInventory {
    /// The replica writes the chunks of later batches itself, from the log.
    pub last_batch: BatchId,
    /// The batch ids up to `last_batch` whose chunks are absent or damaged, ascending and disjoint.
    pub missing_batches: Vec<Range<u64>>,
}

impl HistoryInventory {
    /// Returns whether the replica can get the batch's chunk only from elsewhere.
    pub fn is_missing(&self, batch_id: BatchId) -> bool {
        let index = self.missing_batches.partition_point(|batches| batches.end <= batch_id.0);
        self.missing_batches.get(index).is_some_and(|batches| batches.start <= batch_id.0)
    }

    pub fn count_missing_batches(&self) -> u64 {
        self.missing_batches.iter().map(|batches| batches.end - batches.start).sum()
    }
}

/// The state of one replica's disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    pub history: HistoryInventory,
    /// Whether the replica follows a majority's log and takes commands. Unlike
    /// [`crate::ReplicaStatus::is_serving`], it is also true while stored files await repair.
    pub is_caught_up: bool,
    pub is_disk_low: bool,
    /// Why the history could not be listed, or moved to the archive, at the last attempt.
    pub archive_error: Option<String>,
    /// Why the replica could not start from its snapshot.
    pub snapshot_error: Option<String>,
    /// The bytes that the process has written to disks since it started.
    pub written_bytes: u64,
}

impl StorageStatus {
    /// A replica that has caught up counts for the batches that it is about to write, because the
    /// statuses of several replicas are never of the same instant.
    pub fn has_copy(&self, batch_id: BatchId) -> bool {
        (self.is_caught_up || batch_id <= self.history.last_batch)
            && !self.history.is_missing(batch_id)
    }
}

/// Divides the batches up to `last_batch` into ascending ranges, within each of which
/// [`StorageStatus::has_copy`] is constant for each of `statuses`.
pub fn partition_batches(statuses: &[&StorageStatus], last_batch: BatchId) -> Vec<Range<u64>> {
    let mut bounds = vec![BatchId::FIRST.0, last_batch.0 + 1];
    for StorageStatus { history, .. } in statuses {
        bounds.push(history.last_batch.0 + 1);
        bounds.extend(history.missing_batches.iter().flat_map(|it| [it.start, it.end]));
    }
    bounds.retain(|bound| *bound <= last_batch.0 + 1);
    bounds.sort_unstable();
    bounds.dedup();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

pub fn count_copies(statuses: &[&StorageStatus], batch_id: BatchId) -> u64 {
    statuses.iter().filter(|status| status.has_copy(batch_id)).count() as u64
}

/// The settled batches that have the fewest copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct HistoryCopies {
    pub min_copy_count: u64,
    /// The number of batches with `min_copy_count` copies, and the first and the last of them.
    pub batch_count: u64,
    pub first_batch: BatchId,
    pub last_batch: BatchId,
}

impl HistoryCopies {
    /// Returns `None` if none of the replicas has settled a batch.
    ///
    /// While any replica has caught up, the others do not count: they may have missed a restore.
    pub fn from_statuses(statuses: &[&StorageStatus]) -> Option<Self> {
        let has_current_replica = statuses.iter().any(|status| status.is_caught_up);
        let is_counted = |status: &&StorageStatus| status.is_caught_up || !has_current_replica;
        let statuses = &Vec::from_iter(statuses.iter().copied().filter(is_counted));
        let last_batch = statuses.iter().map(|status| status.history.last_batch).max()?;
        let mut ranges = partition_batches(statuses, last_batch);
        let count = |batches: &Range<u64>| count_copies(statuses, BatchId(batches.start));
        let min_copy_count = ranges.iter().map(count).min()?;
        ranges.retain(|batches| count(batches) == min_copy_count);
        Some(Self {
            min_copy_count,
            batch_count: ranges.iter().map(|batches| batches.end - batches.start).sum(),
            first_batch: BatchId(ranges.first()?.start),
            last_batch: BatchId(ranges.last()?.end - 1),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_status(last_batch: u64, missing: &[(u64, u64)], is_caught_up: bool) -> StorageStatus {
        let missing_batches = missing.iter().map(|(start, end)| *start..*end).collect();
        let history = HistoryInventory { last_batch: BatchId(last_batch), missing_batches };
        StorageStatus { history, is_caught_up, ..StorageStatus::default() }
    }

    #[test]
    fn finds_the_batches_with_the_fewest_copies() {
        let (complete, one_behind) = (create_status(10, &[], true), create_status(9, &[], true));
        let (empty, replaying) = (create_status(0, &[], false), create_status(6, &[], false));
        let abandoned = create_status(20, &[], false);
        let backfilling = create_status(10, &[(1, 6)], true);
        let damaged = create_status(10, &[(2, 3), (5, 8)], true);
        for (statuses, expected) in [
            (vec![&empty], None),
            (vec![&complete, &one_behind], Some([2, 10, 1, 10])),
            (vec![&complete, &empty], Some([1, 10, 1, 10])),
            (vec![&complete, &replaying], Some([1, 10, 1, 10])),
            (vec![&complete, &abandoned], Some([1, 10, 1, 10])),
            (vec![&abandoned, &replaying], Some([1, 14, 7, 20])),
            (vec![&complete, &backfilling, &damaged], Some([1, 2, 2, 5])),
            (vec![&replaying, &damaged], Some([0, 4, 2, 7])),
        ] {
            let actual = HistoryCopies::from_statuses(&statuses)
                .map(|it| [it.min_copy_count, it.batch_count, it.first_batch.0, it.last_batch.0]);
            assert_eq!(actual, expected, "{statuses:?}");
        }
    }
}
