//! The durable state of one FIX session: a log of commits, in segment files.
//!
//! A segment is named by the first outbound index that it can hold. It starts with a commit that has
//! every unanswered message, so recovery reads only the last segment. Earlier ones serve resends.

use std::{
    collections::VecDeque,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_platform::{File, FileSystem};
use kairn_protocol::{decode, encode_into};
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"KAIRNFIX\x01\0\0\0";
const SEGMENT_BYTES: u64 = 8 << 20;
/// With more segments, the oldest is removed once the peer has confirmed all of its messages.
const MAX_RETAINED_SEGMENTS: usize = 256;
const MAX_MESSAGES_PER_READ: usize = 1000;

/// Each outbound message has an *index*, which ascends across resets of the sequence numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceState {
    pub next_inbound_number: u64,
    pub next_index: u64,
    /// A message's `MsgSeqNum` is its index less this offset.
    pub index_offset: u64,
    /// The peer has processed every answer below this index.
    pub unconfirmed_index: u64,
    /// The unconfirmed answers from before a reset that have yet to be sent under new numbers.
    pub replay_indexes: Range<u64>,
}

impl Default for SequenceState {
    fn default() -> Self {
        Self {
            next_inbound_number: 1,
            next_index: 1,
            index_offset: 0,
            unconfirmed_index: 1,
            replay_indexes: 0..0,
        }
    }
}

/// The response to an application message, without its header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub message_type: compact_str::CompactString,
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentMessage {
    pub index: u64,
    pub time_ms: u64,
    /// It repeats an answer from before a reset, with `PossResend` (97).
    pub is_replay: bool,
    pub answer: Answer,
}

/// A change that is stored atomically.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    pub state: SequenceState,
    /// Application messages, which await their answers in this order.
    pub received: Vec<Bytes>,
    /// Each one that is not a replay answers the oldest unanswered message.
    pub sent: Vec<SentMessage>,
}

pub struct Store {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    /// The first index of each segment, ascending.
    segments: VecDeque<u64>,
    file: Arc<dyn File>,
    length: u64,
    rotation_length: u64,
    state: SequenceState,
    unanswered: VecDeque<Bytes>,
    /// The messages of the segment that was read last, and the indexes that they cover.
    cache: (Range<u64>, Vec<SentMessage>),
}

impl Store {
    /// Opens or creates the store, and drops a commit that a crash left incomplete.
    pub fn open(file_system: Arc<dyn FileSystem>, directory: PathBuf) -> anyhow::Result<Self> {
        file_system.create_directory(&directory)?;
        let names = file_system.list_directory(&directory)?;
        let mut segments: VecDeque<u64> =
            names.iter().filter_map(|name| name.strip_suffix(".log")?.parse().ok()).collect();
        if segments.is_empty() {
            create_segment(&*file_system, &directory, &Commit::default())?;
            segments.push_back(1);
        }
        let path = get_segment_path(&directory, segments[segments.len() - 1]);
        let (commits, length) = read_segment(&*file_system, &path)?;
        let file = file_system.open_file(&path)?;
        if length < file.get_length()? {
            tracing::warn!(path = %path.display(), length, "dropping an incomplete commit");
            file.set_length(length)?;
        }
        // A killed process may have left these unsynced, and a resend would now expose them.
        file.sync_data()?;
        file_system.sync_directory(&directory)?;
        let mut store = Self {
            file_system,
            directory,
            segments,
            file,
            length,
            rotation_length: SEGMENT_BYTES,
            state: SequenceState::default(),
            unanswered: VecDeque::new(),
            cache: Default::default(),
        };
        commits.into_iter().for_each(|commit| store.apply_commit(commit));
        Ok(store)
    }

    pub fn get_state(&self) -> &SequenceState {
        &self.state
    }

    pub fn get_unanswered(&self) -> &VecDeque<Bytes> {
        &self.unanswered
    }

    /// Returns the file whose sync makes every commit so far durable.
    pub fn get_file(&self) -> Arc<dyn File> {
        self.file.clone()
    }

    /// Writes `commit`, which then survives the process, but not yet a power loss.
    pub fn append_commit(&mut self, commit: Commit) -> anyhow::Result<()> {
        let record = encode_record(&commit);
        self.file.write_all_at(&record, self.length)?;
        self.length += record.len() as u64;
        self.apply_commit(commit);
        if self.length >= self.rotation_length
            && self.segments.back() < Some(&self.state.next_index)
        {
            self.rotate_segment()?;
        }
        Ok(())
    }

    fn apply_commit(&mut self, Commit { state, received, sent }: Commit) {
        self.state = state;
        self.unanswered.extend(received);
        self.unanswered.drain(..sent.iter().filter(|message| !message.is_replay).count());
    }

    fn rotate_segment(&mut self) -> anyhow::Result<()> {
        self.file.sync_data()?;
        let received = self.unanswered.iter().cloned().collect();
        let commit = Commit { state: self.state.clone(), received, sent: Vec::new() };
        self.file = create_segment(&*self.file_system, &self.directory, &commit)?;
        self.length = self.file.get_length()?;
        self.rotation_length = self.length + SEGMENT_BYTES;
        self.segments.push_back(self.state.next_index);
        while let Some(&end_index) = self.segments.get(1)
            && end_index <= self.state.unconfirmed_index
            && (self.segments.len() > MAX_RETAINED_SEGMENTS || end_index <= self.state.index_offset)
        {
            self.file_system.remove_file(&get_segment_path(&self.directory, self.segments[0]))?;
            self.segments.pop_front();
        }
        Ok(())
    }

    /// Returns the next stored messages from `first_index` on. They are empty only if none remains.
    pub fn read_messages(&mut self, first_index: u64) -> anyhow::Result<&[SentMessage]> {
        let mut index = first_index.max(self.segments[0]);
        while index < self.state.next_index {
            if !self.cache.0.contains(&index) {
                self.load_segment(index)?;
            }
            let (indexes, messages) = &self.cache;
            let start = messages.partition_point(|message| message.index < index);
            if start < messages.len() {
                let end = messages.len().min(start + MAX_MESSAGES_PER_READ);
                return Ok(&self.cache.1[start..end]);
            }
            index = indexes.end;
        }
        Ok(&[])
    }

    fn load_segment(&mut self, index: u64) -> anyhow::Result<()> {
        let position = self.segments.partition_point(|first_index| *first_index <= index);
        let end_index = self.segments.get(position).copied().unwrap_or(self.state.next_index);
        let indexes = self.segments[position - 1]..end_index;
        let path = get_segment_path(&self.directory, indexes.start);
        let (commits, length) = read_segment(&*self.file_system, &path)?;
        ensure!(
            commits.last().is_some_and(|commit| commit.state.next_index == end_index),
            "{} is corrupt at offset {length}",
            path.display()
        );
        self.cache = (indexes, commits.into_iter().flat_map(|commit| commit.sent).collect());
        Ok(())
    }
}

fn get_segment_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}.log"))
}

fn create_segment(
    file_system: &dyn FileSystem,
    directory: &Path,
    commit: &Commit,
) -> anyhow::Result<Arc<dyn File>> {
    let path = get_segment_path(directory, commit.state.next_index);
    file_system.replace_file(&path, &[MAGIC, &encode_record(commit)].concat())?;
    Ok(file_system.open_file(&path)?)
}

/// A record is the payload's length, its CRC-32C, and the payload.
fn encode_record(commit: &Commit) -> Vec<u8> {
    let mut record = vec![0; 8];
    encode_into(commit, &mut record);
    let header = [(record.len() - 8) as u32, crc32c::crc32c(&record[8..])];
    record[..8].copy_from_slice(header.map(u32::to_le_bytes).as_flattened());
    record
}

fn decode_record(bytes: &[u8]) -> Option<(Commit, &[u8])> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (payload, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let is_intact = crc32c::crc32c(payload) == u32::from_le_bytes(*checksum);
    Some((is_intact.then(|| decode(payload).ok())??, rest))
}

/// Returns the commits before the first invalid record, and the offset at which they end.
fn read_segment(file_system: &dyn FileSystem, path: &Path) -> anyhow::Result<(Vec<Commit>, u64)> {
    let describe_error = || format!("{} is missing, corrupt or of another format", path.display());
    let bytes = file_system.read_file(path)?.with_context(describe_error)?;
    let mut rest = bytes.strip_prefix(MAGIC).with_context(describe_error)?;
    let mut commits = Vec::new();
    while let Some((commit, remainder)) = decode_record(rest) {
        commits.push(commit);
        rest = remainder;
    }
    ensure!(!commits.is_empty(), describe_error());
    Ok((commits, (bytes.len() - rest.len()) as u64))
}

#[cfg(test)]
mod tests {
    use kairn_platform::MemoryFileSystem;

    use super::*;

    fn open_store(file_system: &MemoryFileSystem) -> anyhow::Result<Store> {
        Store::open(Arc::new(file_system.clone()), "/session".into())
    }

    /// Receives the next message, and answers the one before it.
    fn append_message(store: &mut Store, body_length: usize) -> anyhow::Result<()> {
        let mut state = store.get_state().clone();
        let received = vec![state.next_inbound_number.to_string().into()];
        let answer = Answer { message_type: "AR".into(), body: vec![7; body_length].into() };
        let sent = SentMessage { index: state.next_index, time_ms: 0, is_replay: false, answer };
        let sent = Vec::from_iter((state.next_inbound_number > 1).then_some(sent));
        state.next_inbound_number += 1;
        state.next_index += sent.len() as u64;
        store.append_commit(Commit { state, received, sent })
    }

    fn list_indexes(store: &mut Store) -> Vec<u64> {
        let mut indexes = Vec::new();
        while let messages @ [_, ..] =
            store.read_messages(indexes.last().map_or(1, |index| index + 1)).unwrap()
        {
            indexes.extend(messages.iter().map(|message| message.index));
        }
        indexes
    }

    #[test]
    fn power_loss_at_any_operation_keeps_every_synced_commit() {
        for operation_count in 0..40 {
            let file_system = MemoryFileSystem::new(operation_count);
            let mut store = open_store(&file_system).unwrap();
            file_system.fail_after(operation_count);
            let mut synced_number = 1;
            while append_message(&mut store, 2 << 20).is_ok() && store.file.sync_data().is_ok() {
                synced_number += 1;
            }
            let mut store = open_store(&file_system.cut_power()).unwrap();
            let state = store.get_state().clone();
            assert!((synced_number..=synced_number + 1).contains(&state.next_inbound_number));
            let last_number = Some(state.next_inbound_number - 1).filter(|number| *number > 0);
            let expected = Vec::from_iter(last_number.map(|it| Bytes::from(it.to_string())));
            assert_eq!(store.get_unanswered(), &expected);
            assert_eq!(list_indexes(&mut store), Vec::from_iter(1..state.next_index));
        }
    }

    #[test]
    fn segment_from_before_a_reset_is_removed_only_once_it_is_confirmed() {
        let mut store = open_store(&MemoryFileSystem::new(0)).unwrap();
        (0..5).for_each(|_| append_message(&mut store, 4 << 20).unwrap());
        store.state.index_offset = 4;
        (0..2).for_each(|_| append_message(&mut store, 4 << 20).unwrap());
        assert_eq!(list_indexes(&mut store)[0], 1);
        store.state.unconfirmed_index = 7;
        (0..2).for_each(|_| append_message(&mut store, 4 << 20).unwrap());
        assert_eq!(list_indexes(&mut store)[0], 3);
    }
}
