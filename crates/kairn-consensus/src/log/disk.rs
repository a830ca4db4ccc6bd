//! The files of the log, and their recovery. Every function here blocks.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_coordinator::rejoin::{Ballot, LogId};
use kairn_platform::Environment;
use kairn_storage::{Format, Log, LogOptions, StorageError, read_value, write_value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::view::LogView;
use crate::{
    config::ConsensusConfig,
    entry::{Entry, get_next_index},
};

const METADATA_FORMAT: Format = Format { magic: *b"KAIRNRFT", version: 1 };
/// The same contents, while the active set is reduced. Release 0.6.0 refuses to start on it, because as leader it would
/// restore all voters with one entry, which can lose commits.
const REDUCED_METADATA_FORMAT: Format = Format { version: 2, ..METADATA_FORMAT };
const METADATA_FILE_NAME: &str = "metadata";
/// Exists from the operator's permission to lose a majority until the replica next rejoins.
pub(crate) const PERMISSION_FILE_NAME: &str = "allow-lost-majority";
const LOG_DIRECTORY_PREFIX: &str = "log-";
const SCAN_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    /// Names the log's directory. It increases whenever a log is abandoned.
    generation: u64,
    pub vote: Ballot,
    pub is_vote_committed: bool,
    pub purged: Option<LogId>,
    pub has_lost_disk: bool,
    /// See [`REDUCED_METADATA_FORMAT`].
    #[serde(skip)]
    pub is_reduced: bool,
}

impl Metadata {
    fn read_file(
        environment: &Environment,
        directory: &Path,
    ) -> Result<Option<Self>, StorageError> {
        let path = directory.join(METADATA_FILE_NAME);
        match read_value(environment, &path, METADATA_FORMAT) {
            Err(StorageError::UnsupportedVersion { .. }) => {
                let metadata = read_value(environment, &path, REDUCED_METADATA_FORMAT)?;
                Ok(metadata.map(|metadata| Self { is_reduced: true, ..metadata }))
            }
            result => result,
        }
    }

    fn write_file(&self, environment: &Environment, directory: &Path) -> Result<(), StorageError> {
        let format = if self.is_reduced { REDUCED_METADATA_FORMAT } else { METADATA_FORMAT };
        write_value(environment, &directory.join(METADATA_FILE_NAME), format, self)
    }

    pub fn has_abandoned_log(&self) -> bool {
        self.generation > 1
    }
}

/// A clone refers to the same files.
#[derive(Clone)]
pub(crate) struct Disk {
    pub(super) environment: Environment,
    pub(super) directory: PathBuf,
    pub log: Log,
    /// Held while its file is written.
    metadata: Arc<Mutex<Metadata>>,
    pub is_lost_majority_allowed: bool,
}

impl Disk {
    /// Opens the log of a state machine that stands at `restored`.
    ///
    /// Damage to entries that `restored` covers only purges them. Any other log that is corrupt, or
    /// starts after `restored`, is abandoned whole and counts as a lost disk. Its files stay until the
    /// next such event, for an operator to salvage.
    pub fn open(
        environment: &Environment,
        config: &ConsensusConfig,
        restored: Option<LogId>,
    ) -> Result<(Self, LogView), StorageError> {
        environment.file_system.create_directory(&config.directory)?;
        let result = Metadata::read_file(environment, &config.directory).and_then(|metadata| {
            metadata.map(|metadata| Self::load(environment, config, metadata, restored)).transpose()
        });
        match result {
            Ok(Some(opened)) => return Ok(opened),
            Ok(None) => {}
            Err(error) if error.is_corrupt() => {
                tracing::error!(%error, "abandoning the log; rejoining as after a lost disk");
            }
            Err(error) => return Err(error),
        }
        let generation = remove_abandoned_logs(environment, &config.directory)? + 1;
        let metadata = Metadata { generation, has_lost_disk: true, ..Metadata::default() };
        metadata.write_file(environment, &config.directory)?;
        Self::load(environment, config, metadata, restored)
    }

    /// Opens the log, or returns `None` if it is absent or corrupt.
    ///
    /// `restored` must be the snapshot with which the replica starts, because damage to entries that it
    /// covers purges them, as in [`Self::open`]. Without it, the log opens as if a snapshot stood at its start.
    pub fn inspect(
        environment: &Environment,
        config: &ConsensusConfig,
        restored: Option<LogId>,
    ) -> Result<Option<(Self, LogView)>, StorageError> {
        let result = Metadata::read_file(environment, &config.directory).and_then(|metadata| {
            let load = |it: Metadata| Self::load(environment, config, it, restored.or(it.purged));
            metadata.map(load).transpose()
        });
        result.or_else(|error| if error.is_corrupt() { Ok(None) } else { Err(error) })
    }

    fn load(
        environment: &Environment,
        config: &ConsensusConfig,
        mut metadata: Metadata,
        restored: Option<LogId>,
    ) -> Result<(Self, LogView), StorageError> {
        let path = get_log_path(&config.directory, metadata.generation);
        let create_error = |reason: String| StorageError::Corrupt { path: path.clone(), reason };
        let segment_bytes = config.tuning.log_segment_bytes;
        let options = LogOptions { segment_bytes, ..LogOptions::default() };
        // Opening syncs the log. openraft assumes that what it recovers is durable.
        let log = Log::open_from(environment, &path, options, get_next_index(restored))?;
        if get_next_index(metadata.purged).max(log.get_range().start) > get_next_index(restored) {
            return Err(create_error("the log starts after the restored snapshot".to_owned()));
        }
        // Opening has dropped a damaged prefix, and only the snapshot can name the last purged entry.
        if let Some(restored) = restored
            && log.get_range().start > get_next_index(metadata.purged)
        {
            if has_conflict(&log, restored)? {
                return Err(create_error(format!(
                    "the log conflicts with the snapshot at {restored:?}"
                )));
            }
            metadata.purged = Some(restored);
            metadata.write_file(environment, &config.directory)?;
        }
        let first_index = get_next_index(metadata.purged);
        if log.get_range().end == 0 && metadata.purged.is_none() && !metadata.has_lost_disk {
            return Err(create_error("the log has no entries".to_owned()));
        }
        if log.get_range().start < first_index {
            log.purge_prefix(first_index)?;
        }

        let mut view = LogView::default();
        metadata.purged.into_iter().for_each(|log_id| view.purge(log_id));
        while view.get_range().end < log.get_range().end {
            for record in log.read(view.get_range().end..u64::MAX, SCAN_PAGE_BYTES)? {
                let entry = Entry::decode_record(&record);
                let entry = entry.map_err(|error| create_error(error.to_string()))?;
                let log_id = entry.header.log_id;
                if log_id.index != view.get_range().end || Some(log_id) < view.get_last() {
                    return Err(create_error(format!("{log_id:?} is out of order")));
                }
                view.append(entry);
            }
            view.evict(u64::MAX, config.tuning.log_cache_bytes);
        }
        let directory = config.directory.clone();
        let is_lost_majority_allowed =
            environment.file_system.read_file(&directory.join(PERMISSION_FILE_NAME))?.is_some();
        let (environment, metadata) = (environment.clone(), Arc::new(Mutex::new(metadata)));
        Ok((Self { environment, directory, log, metadata, is_lost_majority_allowed }, view))
    }

    pub fn mark_rejoined(&mut self) -> Result<(), StorageError> {
        self.log.sync()?;
        // The permission goes first, so that no crash leaves it in force for a later loss.
        if std::mem::take(&mut self.is_lost_majority_allowed) {
            self.environment.file_system.remove_file(&self.directory.join(PERMISSION_FILE_NAME))?;
            self.environment.file_system.sync_directory(&self.directory)?;
        }
        if self.get_metadata().has_lost_disk {
            self.update_metadata(|metadata| metadata.has_lost_disk = false)?;
        }
        Ok(())
    }

    pub fn get_metadata(&self) -> Metadata {
        *self.metadata.lock()
    }

    pub fn update_metadata(&self, update: impl FnOnce(&mut Metadata)) -> Result<(), StorageError> {
        let mut metadata = self.metadata.lock();
        update(&mut metadata);
        metadata.write_file(&self.environment, &self.directory)
    }

    /// Removes the entries through `log_id`. [`Self::load`] completes an interrupted purge. Concurrent
    /// purges may finish in either order.
    pub fn purge(&self, log_id: LogId) -> Result<(), StorageError> {
        self.update_metadata(|metadata| {
            if get_next_index(metadata.purged) <= log_id.index {
                metadata.purged = Some(log_id);
            }
        })?;
        self.log.purge_prefix(log_id.index + 1)
    }
}

/// Returns whether `log` has another entry than `log_id` at that index.
fn has_conflict(log: &Log, log_id: LogId) -> Result<bool, StorageError> {
    if !log.get_range().contains(&log_id.index) {
        return Ok(false);
    }
    let records = log.read(log_id.index..log_id.index + 1, 0)?;
    Ok(!Entry::decode_record(&records[0]).is_ok_and(|entry| entry.header.log_id == log_id))
}

fn get_log_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("{LOG_DIRECTORY_PREFIX}{generation}"))
}

/// Removes every log but the newest, and returns that one's generation, or 0.
fn remove_abandoned_logs(environment: &Environment, directory: &Path) -> Result<u64, StorageError> {
    let names = environment.file_system.list_directory(directory)?;
    let parse_generation = |name: &String| name.strip_prefix(LOG_DIRECTORY_PREFIX)?.parse().ok();
    let generations: Vec<u64> = names.iter().filter_map(parse_generation).collect();
    let newest = generations.iter().copied().max().unwrap_or(0);
    for generation in generations.into_iter().filter(|generation| *generation < newest) {
        environment.file_system.remove_directory(&get_log_path(directory, generation))?;
    }
    Ok(newest)
}
