//! One file of the log: a header, then records and sync markers, then stale bytes.
//!
//! Each record's checksum is seeded with its index and the segment's random salt. The bytes that a
//! recycled file keeps from its previous use therefore never parse as a record, and no payload can
//! imitate a marker.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::{Buf, BufMut, Bytes};
use kairn_platform::File;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::packed_record::{Packing, pack_record, unpack_record};
use crate::{Format, Result, StorageError};

const FORMAT: Format = Format { magic: *b"KAIRNLOG", version: 2 };
const HEADER_BYTES: u64 = Format::get_header_length(3) as u64;
const RECORD_HEADER_BYTES: usize = 12;
/// The value of the length field that starts a sync marker.
const MARKER_TAG: u32 = u32::MAX;
/// Set in the length field of a packed record.
const PACKED_FLAG: u32 = 1 << 31;
const MARKER_BYTES: usize = 28;
/// Bounds the search for the index of a record that follows a marker, and was appended during its sync.
const MAX_UNMARKED_RECORDS: usize = 1024;

pub(super) fn get_segment_path(directory: &Path, sequence: u64) -> PathBuf {
    directory.join(format!("{sequence:012}.segment"))
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".segment")?.parse().ok()
}

/// Returns the length of `contents`, the file at `path`, without the zeros that pad a log segment.
/// The trailing zeros of any other file are data. Fault injection uses it to damage only data.
pub fn compute_unpadded_length(path: &Path, contents: &[u8]) -> usize {
    match path.file_name().and_then(|name| parse_segment_name(name.to_str()?)) {
        Some(_) => contents.iter().rposition(|byte| *byte != 0).map_or(0, |offset| offset + 1),
        None => contents.len(),
    }
}

/// The immutable attributes of a segment.
pub(super) struct SegmentFile {
    pub file: Arc<dyn File>,
    pub path: PathBuf,
    pub sequence: u64,
    pub first_index: u64,
    pub salt: u64,
    /// Only format 2 has packed records.
    pub is_format_2: bool,
}

impl SegmentFile {
    pub(super) fn encode_header(&self) -> Vec<u8> {
        let format = if self.is_format_2 { FORMAT } else { Format { version: 1, ..FORMAT } };
        format.encode_header([self.sequence, self.first_index, self.salt])
    }

    fn compute_checksum(&self, index: u64, payload: &[u8]) -> u64 {
        xxh3_64_with_seed(payload, self.salt.wrapping_add(index))
    }

    /// The checksum of a packed record is inverted, so that it covers the flag too.
    fn compute_record_checksum(&self, index: u64, stored: &[u8], is_packed: bool) -> u64 {
        self.compute_checksum(index, stored) ^ if is_packed { u64::MAX } else { 0 }
    }

    /// Packs the record if there is a `packing`, and the segment has format 2.
    pub(super) fn encode_record(
        &self,
        index: u64,
        payload: &[u8],
        packing: Option<Packing>,
        buffer: &mut Vec<u8>,
    ) {
        let packed = packing.filter(|_| self.is_format_2).and_then(|it| pack_record(payload, it));
        let (stored, is_packed) = (packed.as_deref().unwrap_or(payload), packed.is_some());
        buffer.put_u32_le(stored.len() as u32 | if is_packed { PACKED_FLAG } else { 0 });
        buffer.put_u64_le(self.compute_record_checksum(index, stored, is_packed));
        buffer.put_slice(stored);
    }

    /// If `bytes` starts with the intact record `index`, returns its stored bytes, and whether they
    /// are packed.
    fn check_record<'a>(&self, index: u64, mut bytes: &'a [u8]) -> Option<(&'a [u8], bool)> {
        let length = bytes.try_get_u32_le().ok()?;
        let checksum = bytes.try_get_u64_le().ok()?;
        let (stored, is_packed) =
            (bytes.get(..(length & !PACKED_FLAG) as usize)?, length & PACKED_FLAG != 0);
        (self.compute_record_checksum(index, stored, is_packed) == checksum)
            .then_some((stored, is_packed))
    }

    /// Returns the payload if `bytes` starts with the intact record `index`.
    pub(super) fn decode_record(&self, index: u64, bytes: &Bytes) -> Option<Bytes> {
        match self.check_record(index, bytes)? {
            (packed, true) => unpack_record(packed).map(Bytes::from),
            (payload, false) => Some(bytes.slice_ref(payload)),
        }
    }

    /// Returns a marker which states that all records below `durable_index` were synced.
    pub(super) fn encode_marker(&self, durable_index: u64) -> Vec<u8> {
        let mut marker = Vec::with_capacity(MARKER_BYTES);
        marker.put_u32_le(MARKER_TAG);
        marker.put_u64_le(self.salt);
        marker.put_u64_le(durable_index);
        marker.put_u64_le(self.compute_checksum(durable_index, &marker));
        marker
    }

    fn decode_marker(&self, bytes: &[u8]) -> Option<u64> {
        let marker = bytes.get(..MARKER_BYTES)?;
        if !marker.starts_with(&MARKER_TAG.to_le_bytes()) {
            return None;
        }
        let durable_index = (&marker[RECORD_HEADER_BYTES..]).get_u64_le();
        (self.encode_marker(durable_index) == marker).then_some(durable_index)
    }
}

pub(super) struct Segment {
    pub file: Arc<SegmentFile>,
    pub record_offsets: Vec<u64>,
    /// The offset of the next record or marker.
    pub end_offset: u64,
}

pub(super) struct ParsedSegment {
    pub segment: Segment,
    /// The markers show the records below this index to be durable.
    pub durable_index: u64,
    /// The records below this index are unreadable.
    pub first_intact_index: u64,
}

impl Segment {
    pub(super) fn new(file: SegmentFile) -> Self {
        Self { file: Arc::new(file), record_offsets: Vec::new(), end_offset: HEADER_BYTES }
    }

    pub(super) fn get_next_index(&self) -> u64 {
        self.file.first_index + self.record_offsets.len() as u64
    }

    /// Returns the offset of record `index`, or `end_offset` if it is beyond this segment.
    pub(super) fn get_offset(&self, index: u64) -> u64 {
        let position = (index - self.file.first_index) as usize;
        self.record_offsets.get(position).copied().unwrap_or(self.end_offset)
    }

    /// Parses `contents` up to the first invalid bytes, but skips damage below `first_needed_index`.
    pub(super) fn parse(
        file: Arc<dyn File>,
        path: PathBuf,
        contents: &[u8],
        first_needed_index: u64,
    ) -> Result<ParsedSegment> {
        let format = FORMAT.match_version(contents);
        let [sequence, first_index, salt] = format.decode_header(&path, contents)?;
        let is_format_2 = format == FORMAT;
        let mut segment =
            Self::new(SegmentFile { file, path, sequence, first_index, salt, is_format_2 });
        let (mut durable_index, mut first_intact_index) = (first_index, first_index);
        loop {
            let remainder = &contents[segment.end_offset as usize..];
            if let Some(index) = segment.file.decode_marker(remainder) {
                durable_index = index;
                segment.end_offset += MARKER_BYTES as u64;
            } else if let Some((stored, _)) =
                segment.file.check_record(segment.get_next_index(), remainder)
            {
                segment.record_offsets.push(segment.end_offset);
                segment.end_offset += (RECORD_HEADER_BYTES + stored.len()) as u64;
            } else if let Err(error) = segment.check_torn_tail(remainder) {
                let (length, index) =
                    segment.skip_damage(remainder, first_needed_index).ok_or(error)?;
                segment.end_offset += length as u64;
                segment.record_offsets.resize((index - first_index) as usize, segment.end_offset);
                first_intact_index = index;
            } else {
                return Ok(ParsedSegment { segment, durable_index, first_intact_index });
            }
        }
    }

    /// Returns the offset in `remainder` and the index of each marker.
    fn find_markers(&self, remainder: &[u8]) -> Vec<(usize, u64)> {
        let marker_prefix = &self.file.encode_marker(0)[..RECORD_HEADER_BYTES];
        memchr::memmem::find_iter(remainder, marker_prefix)
            .filter_map(|offset| Some((offset, self.file.decode_marker(&remainder[offset..])?)))
            .collect()
    }

    /// Returns the length of the damage with which `remainder` starts, and the index of the record
    /// after it, unless that exceeds `max_index`. A record's checksum proves its index.
    fn skip_damage(&self, remainder: &[u8], max_index: u64) -> Option<(usize, u64)> {
        let (index, markers) = (self.get_next_index(), self.find_markers(remainder));
        let find_record = |offset: usize, first_index: u64| {
            let mut bytes = remainder.get(offset..)?;
            while self.file.decode_marker(bytes).is_some() {
                bytes = &bytes[MARKER_BYTES..];
            }
            let mut indexes = (first_index..=max_index).take(MAX_UNMARKED_RECORDS);
            Some((offset, indexes.find(|it| self.file.check_record(*it, bytes).is_some())?))
        };
        let length = u32::from_le_bytes(*remainder.first_chunk()?) & !PACKED_FLAG;
        let (last_offset, last_index) = *markers.last()?;
        find_record(RECORD_HEADER_BYTES + length as usize, index + 1)
            .or_else(|| find_record(MARKER_BYTES, index))
            .or_else(|| markers.iter().find_map(|it| find_record(it.0, it.1.max(index))))
            // No synced record follows the damage.
            .or((last_index <= max_index).then_some((last_offset, last_index)))
    }

    /// Fails if a marker in `remainder` shows that the unparsable record had been synced.
    fn check_torn_tail(&self, remainder: &[u8]) -> Result<()> {
        let index = self.get_next_index();
        if self.find_markers(remainder).iter().any(|(_, durable_index)| *durable_index > index) {
            let reason = format!("synced record {index} at offset {} is invalid", self.end_offset);
            return Err(StorageError::corrupt(&self.file.path, reason));
        }
        Ok(())
    }
}
