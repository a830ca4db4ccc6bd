//! The index's files. Each holds the entries of one trade date with a range of insertion ordinals.
//!
//! A *run* is a full memtable, grouped into one checksummed block per shard. A *delta* is a part of
//! an unfilled memtable, in insertion order; it is only read on open.

use std::ops::Range;

use bytes::BufMut;
use kairn_protocol::{TradeDate, TradeKey, TradeNumber, TradeRecord, prefetch_line};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    block::RowFormat,
    entry::{ENTRY_BYTES, Entry, Fingerprint, Layout, PREFETCH_KEYS, decode_key, decode_record},
    retained::RetainedEntries,
};
use crate::{FileWriter, Format, Result, SnapshotStore, StoredFile};

const FORMAT: Format = Format { magic: *b"KAIRNIDX", version: 2 };
const HEADER_BYTES: usize = Format::get_header_length(5);
const CHECKSUM_BYTES: usize = 8;
/// The widths of a run's rows are chosen from this many blocks.
const SAMPLE_BLOCK_COUNT: usize = 64;

#[derive(Clone)]
pub(super) struct Header {
    pub date: TradeDate,
    pub layout: Layout,
    pub ordinals: Range<u64>,
}

impl Header {
    pub(super) fn read(stored: &StoredFile) -> Result<Self> {
        let bytes = stored.file.read_bytes(0, HEADER_BYTES)?;
        let format = FORMAT.match_version(&bytes);
        let [date, salt, run_bits, start, end] = format.decode_header(&stored.file.path, &bytes)?;
        match (u16::try_from(date), u32::try_from(run_bits)) {
            (Ok(date), Ok(run_bits))
                if Layout::RUN_BITS_RANGE.contains(&run_bits) && start < end =>
            {
                let layout = Layout { salt, run_bits, is_packed: format == FORMAT };
                Ok(Self { date: TradeDate(date), layout, ordinals: start..end })
            }
            _ => Err(stored.file.build_corruption_error("a header field is out of range")),
        }
    }

    pub(super) fn create_file(&self, store: &SnapshotStore) -> Result<FileWriter> {
        let Self { date, layout: Layout { salt, run_bits, is_packed }, ordinals } = self.clone();
        assert!(is_packed, "date {date} of format 1 is rewritten before it gets an entry");
        let words = [date.0.into(), salt, run_bits.into(), ordinals.start, ordinals.end];
        store.create_file(&FORMAT.encode_header(words))
    }

    pub(super) fn count_entries(&self) -> u64 {
        self.ordinals.end - self.ordinals.start
    }

    pub(super) fn is_run(&self) -> bool {
        self.count_entries() == self.layout.get_run_length() as u64
    }

    pub(super) fn prefetch_summary(&self, stored: &StoredFile) {
        stored.file.prefetch_range(HEADER_BYTES, self.get_summary_bytes());
    }

    /// Returns the length of a run's block boundaries.
    fn get_boundary_bytes(&self) -> usize {
        size_of::<u32>() * (self.layout.get_shard_count() + 1)
    }

    /// Returns the offset in a run's summary at which its block boundaries and fingerprints end.
    fn get_fingerprints_end(&self) -> usize {
        self.get_boundary_bytes() + size_of::<Fingerprint>() * self.layout.get_run_length()
    }

    /// Includes the checksum. Only format 2 has block offsets and a row format.
    fn get_summary_bytes(&self) -> usize {
        let offset_bytes = if self.layout.is_packed { self.get_boundary_bytes() } else { 0 };
        self.get_fingerprints_end()
            + offset_bytes
            + RowFormat::get_encoded_length(self.layout)
            + CHECKSUM_BYTES
    }

    /// The seed ties `bytes` to its offset in this run.
    fn compute_checksum(&self, bytes: &[u8], offset: usize) -> [u8; CHECKSUM_BYTES] {
        let seed = self.layout.salt ^ self.ordinals.start.rotate_left(32) ^ offset as u64;
        xxh3_64_with_seed(bytes, seed).to_le_bytes()
    }

    /// Fills `buffer` with two extents, each an offset and a length. The checksum of both follows
    /// the first one.
    fn read_checked(
        &self,
        stored: &StoredFile,
        [(offset, length), (second_offset, second_length)]: [(usize, usize); 2],
        buffer: &mut Vec<u8>,
    ) -> Result<()> {
        buffer.clear();
        stored.file.read_appending(offset as u64, length + CHECKSUM_BYTES, buffer)?;
        let checksum = *buffer.last_chunk().expect("the checksum was read");
        buffer.truncate(length);
        stored.file.read_appending(second_offset as u64, second_length, buffer)?;
        if self.compute_checksum(buffer, offset) != checksum {
            let reason = format!("checksum mismatch at offset {offset}");
            return Err(stored.file.build_corruption_error(reason));
        }
        Ok(())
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
    /// Where each block starts, and the last one ends, after the summary.
    block_offsets: Vec<u32>,
    row_format: RowFormat,
    pub retained: RetainedEntries,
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
        let mut member_union = 0;
        for entry in entries {
            prefetch_line(entry, 1024);
            boundaries[layout.get_shard(hash_entry(entry)) + 1] += 1;
            let TradeRecord { buyer, seller, .. } = decode_record(entry);
            member_union |= buyer.0 | seller.0;
        }
        for shard in 0..layout.get_shard_count() {
            boundaries[shard + 1] += boundaries[shard];
        }
        // A counting sort of positions by shard.
        let mut cursors = boundaries.clone();
        let mut sorted = vec![(0u32, Fingerprint::default()); entries.len()];
        for (position, entry) in (0..).zip(entries) {
            prefetch_line(entry, 1024);
            let hash = hash_entry(entry);
            let cursor = &mut cursors[layout.get_shard(hash)];
            sorted[*cursor as usize] = (position, hash.get_fingerprint());
            prefetch_line(&sorted[*cursor as usize..], 64);
            *cursor += 1;
        }

        summary.clear();
        summary.reserve(header.get_summary_bytes());
        boundaries.iter().for_each(|boundary| summary.put_u32_le(*boundary));
        sorted.iter().for_each(|(_, fingerprint)| summary.extend_from_slice(fingerprint));
        let (fingerprints, _) =
            summary[header.get_boundary_bytes()..].as_chunks::<{ size_of::<Fingerprint>() }>();
        let ranges = boundaries.array_windows().map(|[start, end]| *start as usize..*end as usize);
        let iter_entries = |range: Range<usize>| {
            sorted[range].iter().map(|(position, _)| &entries[*position as usize])
        };
        let sample = ranges.clone().take(SAMPLE_BLOCK_COUNT).map(iter_entries);
        let row_format =
            RowFormat::new(layout, decode_record(&entries[0]).number, member_union, sample);
        let encode_block = row_format.create_block_encoder();

        // The summary precedes the blocks, and holds their offsets.
        let (mut blocks, mut block_offsets) = (Vec::with_capacity(size_of_val(entries)), vec![0]);
        let (mut block_entries, mut block) = (Vec::new(), Vec::new());
        for range in ranges {
            block_entries.clear();
            block_entries.extend(iter_entries(range.clone()));
            for entry in iter_entries(range.end..sorted.len()).take(PREFETCH_KEYS) {
                [0, entry.len() - 1].into_iter().for_each(|offset| prefetch_line(entry, offset));
            }
            encode_block(&block_entries, &mut block);
            let offset = HEADER_BYTES + header.get_summary_bytes() + blocks.len();
            blocks.extend_from_slice(&block);
            block.extend_from_slice(fingerprints[range].as_flattened());
            blocks.extend(header.compute_checksum(&block, offset));
            block_offsets.push(blocks.len() as u32);
        }
        block_offsets.iter().for_each(|offset| summary.put_u32_le(*offset));
        row_format.encode(summary);
        summary.extend(header.compute_checksum(summary, HEADER_BYTES));
        let mut writer = header.create_file(store)?;
        writer.append(summary)?;
        writer.append(&blocks)?;
        block_offsets.shrink_to_fit();
        let (stored, retained) = (writer.finish()?, RetainedEntries::default());
        Ok(Self { header, stored, boundaries, block_offsets, row_format, retained })
    }

    /// Reads only the run's summary, into `summary`.
    pub(super) fn open(header: Header, stored: StoredFile, summary: &mut Vec<u8>) -> Result<Self> {
        let length = header.get_summary_bytes() - CHECKSUM_BYTES;
        header.read_checked(&stored, [(HEADER_BYTES, length), (0, 0)], summary)?;
        let read_words = |offset: usize| -> Vec<_> {
            let (words, _) = summary[offset..][..header.get_boundary_bytes()].as_chunks();
            words.iter().copied().map(u32::from_le_bytes).collect()
        };
        let boundaries = read_words(0);
        let block_offsets = if header.layout.is_packed {
            read_words(header.get_fingerprints_end())
        } else {
            let get_offset = |(shard, boundary): (usize, &u32)| {
                (*boundary as usize * ENTRY_BYTES + shard * CHECKSUM_BYTES) as u32
            };
            boundaries.iter().enumerate().map(get_offset).collect()
        };
        let is_valid = boundaries.first() == Some(&0)
            && boundaries.last() == Some(&(header.count_entries() as u32))
            && boundaries.is_sorted()
            && block_offsets
                .is_sorted_by(|start, end| *start as usize + CHECKSUM_BYTES <= *end as usize);
        let row_format = &summary[length - RowFormat::get_encoded_length(header.layout)..];
        match RowFormat::decode(header.layout, row_format).filter(|_| is_valid) {
            Some(row_format) => {
                let retained = RetainedEntries::default();
                Ok(Self { header, stored, boundaries, block_offsets, row_format, retained })
            }
            None => {
                Err(stored.file.build_corruption_error("invalid block boundaries or row format"))
            }
        }
    }

    pub(super) fn get_first_number(&self) -> TradeNumber {
        self.row_format.get_base_number()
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

    /// Returns the offset and the length of a block's rows, and of the fingerprints that they need.
    fn locate_block(&self, shard: usize) -> [(usize, usize); 2] {
        let range = self.get_block_range(shard);
        let [start, end] = [shard, shard + 1].map(|it| self.block_offsets[it] as usize);
        let offset = HEADER_BYTES + self.header.get_summary_bytes() + start;
        let fingerprint_bytes =
            if self.header.layout.is_packed { size_of::<Fingerprint>() } else { 0 };
        let fingerprint_offset =
            HEADER_BYTES + self.header.get_boundary_bytes() + range.start * fingerprint_bytes;
        [
            (offset, end - start - CHECKSUM_BYTES),
            (fingerprint_offset, range.len() * fingerprint_bytes),
        ]
    }

    fn read_block<'a>(
        &self,
        shard: usize,
        buffer: &'a mut Vec<u8>,
    ) -> Result<(&'a [u8], &'a [Fingerprint])> {
        let extents = self.locate_block(shard);
        self.header.read_checked(&self.stored, extents, buffer)?;
        let (rows, fingerprints) = buffer.split_at(extents[0].1);
        Ok((rows, fingerprints.as_chunks().0))
    }

    pub(super) fn prefetch_block(&self, shard: usize) {
        for (offset, length) in self.locate_block(shard).into_iter().filter(|it| it.1 > 0) {
            self.stored.file.prefetch_range(offset, length);
        }
    }

    /// Looks `key` up in one block.
    pub(super) fn find_record(
        &self,
        key: TradeKey,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<TradeRecord>> {
        let (layout, format) = (self.header.layout, self.row_format);
        let shard = layout.get_shard(layout.hash_key(key));
        let (block, row_count) =
            (self.read_block(shard, buffer)?, self.get_block_range(shard).len());
        let mut entries =
            format.decode_block(block, shard, row_count, |it| it == (key.0 >> 64) as u64);
        Ok(entries.find(|entry| decode_key(entry) == key).as_ref().map(decode_record))
    }

    /// Passes every entry to `visit`, after checking that a lookup would find it.
    pub(super) fn scan_entries(&self, mut visit: impl FnMut(&Entry)) -> Result<()> {
        let layout = self.header.layout;
        let (mut summary, mut buffer) = (Vec::new(), Vec::new());
        let length = self.header.get_summary_bytes() - CHECKSUM_BYTES;
        self.header.read_checked(&self.stored, [(HEADER_BYTES, length), (0, 0)], &mut summary)?;
        for shard in 0..layout.get_shard_count() {
            let fingerprints = self.get_fingerprints(&summary, shard);
            let block = self.read_block(shard, &mut buffer)?;
            let entries = self.row_format.decode_block(block, shard, fingerprints.len(), |_| true);
            for (ref entry, fingerprint) in entries.zip(fingerprints) {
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
