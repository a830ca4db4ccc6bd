//! The index's files. Each holds the entries of one trade date with a range of insertion ordinals.
//!
//! A *run* is a full memtable, grouped into one checksummed block per shard. A *delta* is a part of
//! an unfilled memtable, in insertion order; it is only read on open.

use std::ops::Range;

use bytes::BufMut;
use kairn_protocol::{TradeDate, TradeKey, TradeRecord};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    entry::{ENTRY_BYTES, Entry, Fingerprint, Layout, decode_key, decode_record},
    locator::MAX_BLOCK_ENTRIES,
};
use crate::{FileWriter, Format, Result, SnapshotStore, StoredFile};

const FORMAT: Format = Format { magic: *b"KAIRNIDX", version: 1 };
const HEADER_BYTES: usize = Format::get_header_length(5);
const CHECKSUM_BYTES: usize = 8;

#[derive(Clone)]
pub(super) struct Header {
    pub date: TradeDate,
    pub layout: Layout,
    pub ordinals: Range<u64>,
}

impl Header {
    pub(super) fn read(stored: &StoredFile) -> Result<Self> {
        let [date, salt, run_bits, start, end] = stored.file.read_header(FORMAT)?;
        match (u16::try_from(date), u32::try_from(run_bits)) {
            (Ok(date), Ok(run_bits))
                if Layout::RUN_BITS_RANGE.contains(&run_bits) && start < end =>
            {
                let layout = Layout { salt, run_bits };
                Ok(Self { date: TradeDate(date), layout, ordinals: start..end })
            }
            _ => Err(stored.file.build_corruption_error("a header field is out of range")),
        }
    }

    pub(super) fn create_file(&self, store: &SnapshotStore) -> Result<FileWriter> {
        let Self { date, layout: Layout { salt, run_bits }, ordinals } = self.clone();
        let words = [date.0.into(), salt, run_bits.into(), ordinals.start, ordinals.end];
        store.create_file(&FORMAT.encode_header(words))
    }

    pub(super) fn count_entries(&self) -> u64 {
        self.ordinals.end - self.ordinals.start
    }

    pub(super) fn is_run(&self) -> bool {
        self.count_entries() == self.layout.get_run_length() as u64
    }

    /// Starts to load what an open reads: a run's summary, or a whole delta.
    pub(super) fn prefetch_opened_range(&self, stored: &StoredFile) {
        let length =
            if self.is_run() { self.get_summary_bytes() } else { stored.file.length as usize };
        stored.file.prefetch_range(HEADER_BYTES, length);
    }

    /// Returns the length of a run's block boundaries.
    fn get_boundary_bytes(&self) -> usize {
        size_of::<u32>() * (self.layout.get_shard_count() + 1)
    }

    /// Returns the length of a run's block boundaries, fingerprints and their checksum.
    fn get_summary_bytes(&self) -> usize {
        let fingerprint_bytes = size_of::<Fingerprint>() * self.layout.get_run_length();
        self.get_boundary_bytes() + fingerprint_bytes + CHECKSUM_BYTES
    }

    /// The seed ties `bytes` to its offset in this run.
    fn compute_checksum(&self, bytes: &[u8], offset: usize) -> [u8; CHECKSUM_BYTES] {
        let seed = self.layout.salt ^ self.ordinals.start.rotate_left(32) ^ offset as u64;
        xxh3_64_with_seed(bytes, seed).to_le_bytes()
    }
}

#[derive(Clone)]
pub(super) struct Delta {
    pub header: Header,
    pub stored: StoredFile,
}

impl Delta {
    pub(super) fn read_entries(&self) -> Result<Vec<Entry>> {
        let bytes = self.stored.read_verified()?;
        match bytes[HEADER_BYTES..].as_chunks() {
            (entries, []) if entries.len() as u64 == self.header.count_entries() => {
                Ok(entries.to_vec())
            }
            _ => Err(self.stored.file.build_corruption_error("wrong number of entries")),
        }
    }
}

pub(super) struct Run {
    header: Header,
    pub stored: StoredFile,
    /// The block of shard `s` holds the entries `boundaries[s]..boundaries[s + 1]`.
    boundaries: Vec<u32>,
}

impl Run {
    /// Writes a full memtable's `entries`, and puts the run's summary in `summary`.
    pub(super) fn write(
        store: &SnapshotStore,
        header: Header,
        entries: &[Entry],
        summary: &mut Vec<u8>,
    ) -> Result<Self> {
        let layout = header.layout;
        let hash_entry = |entry| layout.hash_key(decode_key(entry));
        let mut boundaries = vec![0u32; layout.get_shard_count() + 1];
        entries.iter().for_each(|entry| boundaries[layout.get_shard(hash_entry(entry)) + 1] += 1);
        for shard in 0..layout.get_shard_count() {
            boundaries[shard + 1] += boundaries[shard];
        }
        // A counting sort of positions by shard.
        let mut cursors = boundaries.clone();
        let mut sorted = vec![(0u32, Fingerprint::default()); entries.len()];
        for (position, entry) in (0..).zip(entries) {
            let hash = hash_entry(entry);
            let cursor = &mut cursors[layout.get_shard(hash)];
            sorted[*cursor as usize] = (position, hash.get_fingerprint());
            *cursor += 1;
        }

        summary.clear();
        summary.reserve(header.get_summary_bytes());
        boundaries.iter().for_each(|boundary| summary.put_u32_le(*boundary));
        sorted.iter().for_each(|(_, fingerprint)| summary.extend_from_slice(fingerprint));
        summary.extend(header.compute_checksum(summary, HEADER_BYTES));
        let mut writer = header.create_file(store)?;
        writer.append(summary)?;
        let mut offset = HEADER_BYTES + summary.len();
        let mut block: Vec<Entry> = Vec::new();
        for &[start, end] in boundaries.array_windows() {
            let positions = sorted[start as usize..end as usize].iter();
            block.clear();
            block.extend(positions.map(|(position, _)| entries[*position as usize]));
            writer.append(block.as_flattened())?;
            writer.append(&header.compute_checksum(block.as_flattened(), offset))?;
            offset += block.len() * ENTRY_BYTES + CHECKSUM_BYTES;
        }
        Ok(Self { header, stored: writer.finish()?, boundaries })
    }

    /// Reads only the run's summary, into `summary`.
    pub(super) fn open(header: Header, stored: StoredFile, summary: &mut Vec<u8>) -> Result<Self> {
        let mut run = Self { header, stored, boundaries: Vec::new() };
        let length = run.header.get_summary_bytes() - CHECKSUM_BYTES;
        let bytes = run.read_checked(HEADER_BYTES, length, summary)?;
        let (words, _) = bytes[..run.header.get_boundary_bytes()].as_chunks();
        run.boundaries = words.iter().copied().map(u32::from_le_bytes).collect();
        let is_valid = run.boundaries.first() == Some(&0)
            && run.boundaries.last() == Some(&(run.header.count_entries() as u32))
            && (run.boundaries.array_windows())
                .all(|[start, end]| start <= end && (end - start) as usize <= MAX_BLOCK_ENTRIES);
        if !is_valid {
            return Err(run.stored.file.build_corruption_error("invalid block boundaries"));
        }
        Ok(run)
    }

    fn get_block_range(&self, shard: usize) -> Range<usize> {
        self.boundaries[shard] as usize..self.boundaries[shard + 1] as usize
    }

    /// Returns the fingerprints of one block from this run's `summary`.
    pub(super) fn get_fingerprints<'a>(
        &self,
        summary: &'a [u8],
        shard: usize,
    ) -> &'a [Fingerprint] {
        &summary[self.header.get_boundary_bytes()..].as_chunks().0[self.get_block_range(shard)]
    }

    /// Reads `length` bytes and the checksum that follows them into `buffer`.
    fn read_checked<'a>(
        &self,
        offset: usize,
        length: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8]> {
        buffer.resize(length + CHECKSUM_BYTES, 0);
        self.stored.file.read_exact(buffer, offset as u64)?;
        let (bytes, checksum) = buffer.split_at(length);
        if self.header.compute_checksum(bytes, offset) != checksum {
            let reason = format!("checksum mismatch at offset {offset}");
            return Err(self.stored.file.build_corruption_error(reason));
        }
        Ok(bytes)
    }

    /// Returns a block's offset, and its length without the checksum.
    fn locate_block(&self, shard: usize) -> (usize, usize) {
        let range = self.get_block_range(shard);
        let first_offset = HEADER_BYTES + self.header.get_summary_bytes();
        let offset = first_offset + range.start * ENTRY_BYTES + shard * CHECKSUM_BYTES;
        (offset, range.len() * ENTRY_BYTES)
    }

    fn read_block<'a>(&self, shard: usize, buffer: &'a mut Vec<u8>) -> Result<&'a [Entry]> {
        let (offset, length) = self.locate_block(shard);
        Ok(self.read_checked(offset, length, buffer)?.as_chunks().0)
    }

    pub(super) fn prefetch_block(&self, shard: usize) {
        let (offset, length) = self.locate_block(shard);
        self.stored.file.prefetch_range(offset, length + CHECKSUM_BYTES);
    }

    /// Looks `key` up with one read.
    pub(super) fn find_record(
        &self,
        key: TradeKey,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<TradeRecord>> {
        let layout = self.header.layout;
        let block = self.read_block(layout.get_shard(layout.hash_key(key)), buffer)?;
        Ok(block.iter().find(|entry| decode_key(entry) == key).map(decode_record))
    }

    /// Passes every entry to `visit`, after checking that a lookup would find it.
    pub(super) fn scan_entries(&self, mut visit: impl FnMut(&Entry)) -> Result<()> {
        let layout = self.header.layout;
        let (mut summary, mut buffer) = (Vec::new(), Vec::new());
        let length = self.header.get_summary_bytes() - CHECKSUM_BYTES;
        self.read_checked(HEADER_BYTES, length, &mut summary)?;
        for shard in 0..layout.get_shard_count() {
            let fingerprints = self.get_fingerprints(&summary, shard);
            for (entry, fingerprint) in
                self.read_block(shard, &mut buffer)?.iter().zip(fingerprints)
            {
                let hash = layout.hash_key(decode_key(entry));
                if layout.get_shard(hash) != shard || hash.get_fingerprint() != *fingerprint {
                    let reason =
                        format!("an entry of block {shard} does not match its fingerprint");
                    return Err(self.stored.file.build_corruption_error(reason));
                }
                visit(entry);
            }
        }
        Ok(())
    }
}
