//! Rebuilds a log's state from its directory after a crash.

use std::path::Path;

use kairn_platform::Environment;

use super::{
    START_FILE_NAME, START_FORMAT, Start, State,
    segment::{ParsedSegment, Segment, get_segment_path, parse_segment_name},
};
use crate::{Result, StorageError, read_value, write_value};

pub(super) fn recover_state(
    environment: &Environment,
    directory: &Path,
    first_needed_index: u64,
) -> Result<State> {
    let file_system = &environment.file_system;
    file_system.create_directory(directory)?;
    file_system.sync_directory(directory)?;
    let start_path = directory.join(START_FILE_NAME);
    let start: Start = read_value(environment, &start_path, START_FORMAT)?.unwrap_or_default();
    let names = file_system.list_directory(directory)?;
    let (sequences, spare_sequences): (Vec<_>, _) = (names.iter())
        .filter_map(|name| parse_segment_name(name))
        .partition(|sequence| *sequence >= start.sequence);
    let mut state = State { start, spare_sequences, ..State::default() };

    let first_needed_index = first_needed_index.max(start.index);
    let mut contents = Vec::new();
    let (mut durable_index, mut damage) = (0u64, None);
    for sequence in sequences {
        let path = get_segment_path(directory, sequence);
        let file = file_system.open_file(&path)?;
        contents.resize(file.get_length()? as usize, 0);
        file.read_exact_at(&mut contents, 0)?;
        let parsed = match Segment::parse(file, path, &contents, first_needed_index) {
            Err(error) if error.is_corrupt() => {
                damage.get_or_insert(error);
                continue;
            }
            result => result?,
        };
        let ParsedSegment { segment, first_intact_index, .. } = parsed;
        durable_index = parsed.durable_index;
        damage = damage.or_else(|| check_continuity(&state, &segment).err());
        let follows_damage = damage.is_some() || first_intact_index > segment.file.first_index;
        if follows_damage
            && first_intact_index <= first_needed_index
            && segment.file.sequence == sequence
        {
            let dropped_sequences = state.start.sequence..sequence;
            let is_stored =
                |it: &u64| names.iter().any(|name| parse_segment_name(name) == Some(*it));
            state.spare_sequences.extend(dropped_sequences.filter(is_stored));
            state.start = Start { sequence, index: first_intact_index.max(start.index) };
            state.segments.clear();
            damage = None;
        }
        state.segments.push(segment);
    }
    if let Some(error) = damage {
        return Err(error);
    }
    if (state.start.sequence, state.start.index) != (start.sequence, start.index) {
        let (directory, first_index) = (directory.display(), state.start.index);
        tracing::warn!(%directory, first_index, "purging damaged log records that are not needed");
        write_value(environment, &start_path, START_FORMAT, &state.start)?;
    }

    if let Some(last) = state.segments.last() {
        if last.get_next_index() < start.index {
            let reason = format!("the log ends before its first index {}", start.index);
            return Err(StorageError::corrupt(&last.file.path, reason));
        }
        // After a failed sync the kernel serves data that it will never write. Writing the
        // unconfirmed records and markers again makes the following sync cover them.
        let offset = last.get_offset(durable_index.saturating_sub(1).max(last.file.first_index));
        let unconfirmed = &contents[offset as usize..last.end_offset as usize];
        last.file.file.write_all_at(unconfirmed, offset)?;
    }
    Ok(state)
}

/// A segment is synced before its successor is created, so a gap is never a torn write.
fn check_continuity(state: &State, segment: &Segment) -> Result<()> {
    let (sequence, first_index) = (segment.file.sequence, segment.file.first_index);
    let (expected_sequence, expected_index) = (state.get_next_sequence(), state.get_range().end);
    let is_continuous = first_index == expected_index
        || (state.segments.is_empty() && first_index < expected_index);
    if is_continuous && sequence == expected_sequence {
        return Ok(());
    }
    let reason = format!(
        "expected segment {expected_sequence} with record {expected_index}, \
         found segment {sequence} with first record {first_index}"
    );
    Err(StorageError::corrupt(&segment.file.path, reason))
}
