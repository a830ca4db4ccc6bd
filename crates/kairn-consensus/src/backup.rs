//! Copies of the committed log: reading one from a running replica, and restoring it to a disk.

use std::{io, ops::Range, path::Path};

use bytes::Bytes;
use kairn_coordinator::{
    promotion::has_remaining_majority,
    rejoin::{LogId, compute_epoch},
};
use kairn_platform::{Environment, FileSystem};
use kairn_protocol::{DecodeError, HistoryEpochId, LogIndex};
use kairn_storage::StorageError;
use serde::{Deserialize, Serialize};

use crate::{
    config::ConsensusConfig,
    entry::{Entry, EntryKind, PAGE_BYTES, get_next_index},
    handle::Consensus,
    log::{Disk, LogView, PERMISSION_FILE_NAME},
    output::ApplyPoint,
};

/// A committed entry, encoded as in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogRecord(Bytes);

impl LogRecord {
    /// Returns the entry's index, and its payload unless it is one of Raft's own entries.
    pub fn decode_entry(&self) -> Result<(LogIndex, Option<Bytes>), DecodeError> {
        let Entry { header, payload } = Entry::decode_record(&self.0)?;
        Ok((header.log_id.index, (header.kind == EntryKind::Payload).then_some(payload)))
    }

    /// Returns the history epoch of the leader that appended the entry.
    pub fn decode_epoch(&self) -> Result<HistoryEpochId, DecodeError> {
        Ok(HistoryEpochId(compute_epoch(Entry::decode_record(&self.0)?.header.log_id.ballot.term)))
    }
}

impl Consensus {
    /// Returns the first records of `range`, or none if they are purged. The owner must have
    /// received all of `range`, which proves that these entries are the committed ones.
    pub async fn read_records(&self, range: Range<LogIndex>) -> io::Result<Vec<LogRecord>> {
        let entries = self.node.log.read_page(range, PAGE_BYTES).await?;
        Ok(entries.iter().map(|entry| LogRecord(entry.encode_record().into())).collect())
    }

    /// Returns the history epoch of this replica's vote. No leader of a later epoch has committed
    /// any entry that the owner has received.
    pub fn get_vote_epoch(&self) -> HistoryEpochId {
        HistoryEpochId(compute_epoch(self.node.log.get_vote().term))
    }

    /// Returns the id of the entry at `index`, if it is durable, and no later entry is purged.
    pub fn find_durable_log_id(&self, index: LogIndex) -> Option<LogId> {
        let (durable_log_id, view) =
            (self.node.log.get_durable_log_id(), self.node.log.lock_view());
        let next_log_id = view.iter_slots(index..).next().map(|slot| slot.header.log_id);
        let log_id = view.get_purged().into_iter().chain(next_log_id).find(|it| it.index == index);
        log_id.filter(|log_id| Some(*log_id) <= durable_log_id)
    }

    /// Returns whether the log has the entry `log_id`, or a snapshot covers its index.
    pub fn has_entry(&self, log_id: LogId) -> bool {
        self.node.log.lock_view().contains(log_id)
    }
}

/// Writes `pages`, the records that follow `snapshot`, as the log in the empty `config.directory`.
///
/// The log counts as a lost disk, because it may lack committed entries. Returns its last entry.
pub fn restore_log(
    environment: &Environment,
    config: &ConsensusConfig,
    snapshot: Option<&ApplyPoint>,
    pages: impl Iterator<Item = Result<Vec<LogRecord>, StorageError>>,
) -> Result<LogId, StorageError> {
    let (disk, _) = Disk::open(environment, config, None)?;
    if let Some(point) = snapshot {
        disk.purge(point.log_id)?;
    }
    let mut last_log_id = snapshot.map(|point| point.log_id).unwrap_or_default();
    for page in pages {
        let records: Vec<_> = page?.into_iter().map(|record| record.0).collect();
        disk.log.append(disk.log.get_range().end, &records)?;
        if let Some(Ok(last)) = records.last().map(Entry::decode_record) {
            last_log_id = last.header.log_id;
        }
    }
    disk.log.sync()?;
    disk.update_metadata(|metadata| metadata.vote = last_log_id.ballot)?;
    Ok(last_log_id)
}

/// Lets the stopped replica whose log is in `directory` start although a majority of disks is lost.
/// The permission ends when the replica next rejoins, whether it was needed or not.
pub fn allow_lost_majority(file_system: &dyn FileSystem, directory: &Path) -> io::Result<()> {
    file_system.create_directory(directory)?;
    file_system.replace_file(&directory.join(PERMISSION_FILE_NAME), &[])
}

/// Returns whether the stopped replica's log is intact but starts after the genesis, so that a start
/// without a snapshot would abandon it.
pub fn is_snapshot_needed(
    environment: &Environment,
    config: &ConsensusConfig,
) -> Result<bool, StorageError> {
    let opened = Disk::inspect(environment, config, None)?;
    Ok(opened.is_some_and(|(_, view)| view.get_purged().is_some()))
}

/// Returns whether the stopped replica whose log is in `directory` has the permission to lose a majority.
pub fn is_lost_majority_allowed(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<bool> {
    Ok(file_system.read_file(&directory.join(PERMISSION_FILE_NAME))?.is_some())
}

/// Returns whether the stopped replica can start with its log from a snapshot at `point`.
pub fn is_snapshot_of_log(
    environment: &Environment,
    config: &ConsensusConfig,
    point: &ApplyPoint,
) -> Result<bool, StorageError> {
    let Some((_, view)) = Disk::inspect(environment, config, None)? else { return Ok(false) };
    let (log_id, get_epoch) = (point.log_id, |log_id: LogId| compute_epoch(log_id.ballot.term));
    Ok(match view.get_last() {
        // Only a restore abandons committed entries, and it begins a new epoch.
        Some(last) if last.index < log_id.index => get_epoch(last) == get_epoch(log_id),
        _ => continues_from(&view, log_id),
    })
}

fn continues_from(view: &LogView, log_id: LogId) -> bool {
    view.get_purged() == Some(log_id)
        || view.get_range().contains(&log_id.index) && view.contains(log_id)
}

/// The entries of a stopped replica's log that follow its snapshot. The last ones may not be committed.
pub struct LogTail {
    disk: Disk,
    next_index: LogIndex,
    pub last_log_id: LogId,
}

impl LogTail {
    /// Returns the tail only if `config.lost_replicas` leaves no majority of the log's voters, even with its
    /// learners. Only the ledger's replicas can then elect a leader. A replica without the permission to lose a
    /// majority must report them too, or a peer with the permission would accept the loss alone.
    ///
    /// The replica must then start from `snapshot`, because damaged entries that it covers are purged.
    pub fn open_without_majority(
        environment: &Environment,
        config: &ConsensusConfig,
        snapshot: Option<&ApplyPoint>,
    ) -> Result<Option<Self>, StorageError> {
        // This spares an ordinary start with a lost minority a second scan of the log.
        let genesis_voters = std::slice::from_ref(&config.genesis_voters);
        let voter_sets = snapshot.map_or(genesis_voters, |point| &point.membership.voter_sets);
        if config.lost_replicas.is_empty()
            || (has_remaining_majority(voter_sets, &config.lost_replicas)
                && !is_lost_majority_allowed(&*environment.file_system, &config.directory)?)
        {
            return Ok(None);
        }
        let restored = snapshot.map(|point| point.log_id);
        let Some((disk, view)) = Disk::inspect(environment, config, restored)? else {
            return Ok(None);
        };
        let membership = view.get_last_membership().or(snapshot.map(|point| &point.membership));
        let has_majority = membership.is_none_or(|membership| {
            let members = membership.voter_sets.last().map(|it| it | &membership.learners);
            [&membership.voter_sets, members.as_slice()]
                .iter()
                .any(|sets| has_remaining_majority(sets, &config.lost_replicas))
        });
        let is_complete = match snapshot {
            Some(point) => continues_from(&view, point.log_id),
            None => view.get_purged().is_none(),
        };
        let next_index = get_next_index(restored);
        let last_log_id = view.get_last().filter(|_| is_complete && !has_majority);
        Ok(last_log_id.map(|last_log_id| Self { disk, next_index, last_log_id }))
    }

    /// Returns the next records, or `None` after the last one.
    pub fn read_page(&mut self) -> Result<Option<Vec<LogRecord>>, StorageError> {
        if self.next_index > self.last_log_id.index {
            return Ok(None);
        }
        let records = self.disk.log.read(self.next_index..u64::MAX, PAGE_BYTES as usize)?;
        self.next_index += records.len() as u64;
        Ok(Some(records.into_iter().map(LogRecord).collect()))
    }
}
