//! One batch's events in one immutable file: a header, blocks, and the block index.
//!
//! A chunk has the first format that can hold it: 2 with a [trade table](super::table), and 3 if a table
//! has a group of rules 6.

mod table_cache;
mod writer;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, Certificate, Digest, Event, LogIndex, StreamId, decode_events, encode,
};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::table_cache::TableCache;
pub(super) use self::writer::ChunkWriter;
use super::{
    page::HistoryPage,
    records::ChunkRecord,
    table::{EarlierTables, MAX_EARLIER_TABLES, TableReader},
};
use crate::{Format, Result, StorageError, files::ImmutableFile};

const FORMAT: Format = Format { magic: *b"KAIRNHIS", version: 1 };
const INDEX_FORMAT: Format = Format { magic: *b"KAIRNHIX", version: 3 };
/// No LZ4 block expands by more.
const MAX_COMPRESSION_RATIO: u64 = 255;
/// A read with a lower `max_bytes` looks up one event. It neither uses nor displaces cached tables.
const MIN_PAGE_BYTES: usize = 1 << 10;
/// From this size on, the parts of a stream's tiles wait for the disk together. It costs a call for each.
const MIN_PREFETCH_BYTES: usize = 128 << 10;
const HASHED_PAGE_BYTES: usize = 16 << 20;

pub(super) fn get_chunk_path(directory: &Path, batch_id: BatchId) -> PathBuf {
    directory.join(format!("{:012}.chunk", batch_id.0))
}

/// Returns the batches that have a file with `extension` in `directory`, in ascending order.
pub(super) fn list_batches(
    environment: &Environment,
    directory: &Path,
    extension: &str,
) -> Result<Vec<BatchId>> {
    let names = environment.file_system.list_directory(directory)?;
    let parse_id = |name: &String| name.strip_suffix(extension)?.strip_suffix('.')?.parse().ok();
    Ok(names.iter().filter_map(parse_id).map(BatchId).collect())
}

#[derive(Clone, Copy, Default)]
pub(super) struct ChunkHeader {
    pub batch_id: BatchId,
    pub after_index: LogIndex,
    pub through_index: LogIndex,
    index_offset: u64,
}

impl ChunkHeader {
    fn read(file: &ImmutableFile, batch_id: BatchId) -> Result<Self> {
        let [stored_id, after_index, through_index, index_offset] = file.read_header(FORMAT)?;
        if stored_id != batch_id.0 {
            let reason = format!("expected batch {batch_id}, found batch {stored_id}");
            return Err(file.build_corruption_error(reason));
        }
        Ok(Self { batch_id, after_index, through_index, index_offset })
    }

    fn encode(&self) -> Vec<u8> {
        let Self { batch_id, after_index, through_index, index_offset } = *self;
        FORMAT.encode_header([batch_id.0, after_index, through_index, index_offset])
    }

    fn to_record(self, fingerprint: u64) -> ChunkRecord {
        let Self { batch_id, after_index, through_index, .. } = self;
        ChunkRecord { batch_id, after_index, through_index, fingerprint }
    }

    /// Returns whether a read after `after_index` starts in this chunk.
    pub(super) fn contains_cursor(&self, after_index: LogIndex) -> bool {
        (self.after_index..self.through_index).contains(&after_index)
    }
}

/// Consecutive frames of one stream, ending on a log-index boundary, or a part of a [`Table`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Block {
    offset: u64,
    compressed_length: u64,
    length: u64,
    last_index: LogIndex,
    checksum: u64,
}

/// The trades after `after_index`, through the `last_index` of both blocks. A stream's block that ends
/// in this interval is its residual.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Table {
    after_index: LogIndex,
    directory: Block,
    /// Not compressed.
    tiles: Block,
}

#[derive(Default, Serialize, Deserialize)]
struct BlockIndex {
    streams: BTreeMap<StreamId, Vec<Block>>,
    /// Absent in format 1.
    tables: Vec<Table>,
    /// Only the writer sets it. A table's directory tells a reader its format.
    #[serde(skip)]
    has_row_groups: bool,
}

impl BlockIndex {
    fn encode(&self) -> Vec<u8> {
        match (self.tables.is_empty(), self.has_row_groups) {
            (true, _) => Format { version: 1, ..INDEX_FORMAT }.encode_value(&self.streams),
            (false, false) => Format { version: 2, ..INDEX_FORMAT }.encode_value(self),
            (false, true) => INDEX_FORMAT.encode_value(self),
        }
    }

    fn decode(path: &Path, bytes: &[u8]) -> Result<Self> {
        match INDEX_FORMAT.match_version(bytes) {
            format @ Format { version: 1, .. } => {
                Ok(Self { streams: format.decode_value(path, bytes)?, ..Self::default() })
            }
            format => format.decode_value(path, bytes),
        }
    }

    /// Returns the first block of `stream` that ends after `after_index`.
    fn find_block(&self, stream: StreamId, after_index: LogIndex) -> Option<Block> {
        let blocks = self.streams.get(&stream)?;
        let block = blocks.get(blocks.partition_point(|block| block.last_index <= after_index));
        block.copied().filter(|block| block.last_index > after_index)
    }

    /// Returns a position in `tables`.
    fn find_table(&self, log_index: LogIndex) -> Option<usize> {
        let position = self.tables.partition_point(|table| table.tiles.last_index < log_index);
        (self.tables.get(position)?.after_index < log_index).then_some(position)
    }

    fn list_blocks(&self) -> Vec<Block> {
        let table_blocks = self.tables.iter().flat_map(|table| [table.directory, table.tiles]);
        self.streams.values().flatten().copied().chain(table_blocks).collect()
    }
}

/// The events of all streams after the previous batch's `Settle`, up to and including this batch's.
pub struct Chunk {
    pub(super) file: ImmutableFile,
    pub(super) header: ChunkHeader,
    /// Until the chunk is sealed, its writer adds blocks after `header.through_index`.
    blocks: Arc<RwLock<BlockIndex>>,
    /// Shared by the same readers as `blocks`.
    table_cache: Arc<TableCache>,
    /// Valid once the chunk is sealed.
    fingerprint: u64,
}

impl Chunk {
    /// Returns the file in `directory` that holds the chunk of `batch_id`.
    pub fn get_path(directory: &Path, batch_id: BatchId) -> PathBuf {
        get_chunk_path(directory, batch_id)
    }

    /// Opens the chunk of `batch_id` in a history or archive directory, without writing anything.
    pub fn open(environment: &Environment, directory: &Path, batch_id: BatchId) -> Result<Self> {
        Self::load(ImmutableFile::open(environment, get_chunk_path(directory, batch_id))?, batch_id)
    }

    /// Returns the batches that have a chunk in `directory`, in ascending order.
    pub fn list(environment: &Environment, directory: &Path) -> Result<Vec<BatchId>> {
        list_batches(environment, directory, "chunk")
    }

    /// Removes the chunks after `last_batch` from `directory`, which must not be a replica's.
    pub fn remove_after(
        environment: &Environment,
        directory: &Path,
        last_batch: BatchId,
    ) -> Result<()> {
        for batch_id in
            Self::list(environment, directory)?.into_iter().filter(|it| *it > last_batch)
        {
            environment.file_system.remove_file(&get_chunk_path(directory, batch_id))?;
        }
        Ok(())
    }

    pub(super) fn load(file: ImmutableFile, batch_id: BatchId) -> Result<Self> {
        let header = ChunkHeader::read(&file, batch_id)?;
        let index = file.read_bytes(header.index_offset, usize::MAX)?;
        let blocks = Arc::new(RwLock::new(BlockIndex::decode(&file.path, &index)?));
        Ok(Self { file, header, blocks, table_cache: Arc::default(), fingerprint: xxh3_64(&index) })
    }

    pub(super) fn to_record(&self) -> ChunkRecord {
        self.header.to_record(self.fingerprint)
    }

    pub fn get_batch_id(&self) -> BatchId {
        self.header.batch_id
    }

    /// Returns the log index of the previous batch's `Settle`.
    pub fn get_after_index(&self) -> LogIndex {
        self.header.after_index
    }

    /// Returns the log index of this batch's `Settle`.
    pub fn get_through_index(&self) -> LogIndex {
        self.header.through_index
    }

    /// Returns the streams that have events in this chunk, in ascending order.
    pub fn list_streams(&self) -> Vec<StreamId> {
        self.blocks.read().streams.keys().copied().collect()
    }

    /// Returns this chunk's frames of `stream` after `after_index`: at most `max_bytes`, but at
    /// least one whole log index. The last page reaches [`Self::get_through_index`].
    pub fn read(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Result<HistoryPage> {
        let cache = Some(&self.table_cache).filter(|_| max_bytes >= MIN_PAGE_BYTES);
        let mut earlier_tables = cache.map(|it| it.take_tables(stream)).unwrap_or_default();
        let mut page = HistoryPage::begin_after(after_index);
        while page.through_index < self.header.through_index {
            let block = self.blocks.read().find_block(stream, page.through_index);
            let Some(block) = block.filter(|it| it.last_index <= self.header.through_index) else {
                break;
            };
            let table = self.blocks.read().find_table(block.last_index);
            let is_complete = match table {
                Some(position) => self.read_table(
                    (position, stream),
                    &block,
                    &mut earlier_tables,
                    &mut page,
                    max_bytes,
                )?,
                None => page
                    .extend_from_frames(&self.read_block(&block)?, max_bytes)
                    .ok_or_else(|| self.build_block_error(&block))?,
            };
            if !is_complete {
                cache.inspect(|cache| cache.insert_tables(stream, earlier_tables));
                return Ok(page);
            }
            page.advance_to(block.last_index);
        }
        page.advance_to(self.header.through_index);
        Ok(page)
    }

    /// Returns the certificate with which the chunk ends, without verifying it.
    pub fn read_certificate(&self) -> Result<Certificate> {
        let page = self.read(StreamId::NETWORK, self.header.through_index.saturating_sub(1), 1)?;
        let certificate = decode_events(&page.frames).find_map(|event| match event {
            Ok((_, Event::BatchSettled(report))) => Some(report.certificate),
            _ => None,
        });
        certificate
            .ok_or_else(|| self.file.build_corruption_error("it does not end with a certificate"))
    }

    /// Returns whether `other` has the same log indexes and the same settlement result.
    pub fn is_same_batch(&self, other: &Self) -> bool {
        let read_result = |chunk: &Self| Some(chunk.read_certificate().ok()?.result);
        let get_indexes = |chunk: &Self| (chunk.header.after_index, chunk.header.through_index);
        self.to_record() == other.to_record()
            || get_indexes(self) == get_indexes(other)
                && read_result(self).is_some_and(|result| Some(result) == read_result(other))
    }

    /// Returns the length of the file.
    pub fn get_length(&self) -> u64 {
        self.file.length
    }

    /// Returns up to `max_bytes` of the file, for a peer's [`super::ChunkImport`].
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>> {
        self.file.read_bytes(offset, max_bytes)
    }

    /// Reads and checks every block.
    pub fn verify(&self) -> Result<()> {
        let blocks = self.blocks.read().list_blocks();
        blocks.iter().try_for_each(|block| self.read_compressed(block).map(drop))
    }

    pub fn hash_file(&self) -> Result<Digest> {
        let mut hasher = blake3::Hasher::new();
        self.file.scan(|bytes| {
            hasher.update(bytes);
            Ok(())
        })?;
        Ok(Digest(hasher.finalize().into()))
    }

    /// Returns a digest that does not depend on how the streams are cut into blocks.
    pub fn hash_events(&self) -> Result<Digest> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&encode(&(self.header.after_index, self.header.through_index)));
        for stream in self.list_streams() {
            let (mut stream_hasher, mut cursor) = (blake3::Hasher::new(), 0);
            while cursor < self.header.through_index {
                let page = self.read(stream, cursor, HASHED_PAGE_BYTES)?;
                stream_hasher.update(&page.frames);
                cursor = page.through_index;
            }
            hasher.update(&encode(&(stream, stream_hasher.finalize().as_bytes())));
        }
        Ok(Digest(hasher.finalize().into()))
    }

    /// Checks one block's checksum per item, which is the number of bytes read.
    pub(super) fn into_scrub(self) -> impl Iterator<Item = Result<u64>> {
        // The first eviction makes the reads reach the disk, and the last frees their pages.
        self.file.evict_from_page_cache();
        let mut blocks = self.blocks.read().list_blocks();
        blocks.sort_unstable_by_key(|block| Reverse(block.offset));
        std::iter::from_fn(move || {
            let result = self.read_compressed(&blocks.pop()?);
            if blocks.is_empty() {
                self.file.evict_from_page_cache();
            }
            Some(result.map(|bytes| bytes.len() as u64))
        })
    }

    fn read_compressed(&self, block: &Block) -> Result<Vec<u8>> {
        let compressed = self.file.read_bytes(block.offset, block.compressed_length as usize)?;
        let is_intact = xxh3_64(&compressed) == block.checksum
            && block.length <= compressed.len() as u64 * MAX_COMPRESSION_RATIO;
        is_intact.then_some(compressed).ok_or_else(|| self.build_block_error(block))
    }

    fn read_block(&self, block: &Block) -> Result<Vec<u8>> {
        lz4_flex::block::decompress(&self.read_compressed(block)?, block.length as usize)
            .map_err(|_| self.build_block_error(block))
    }

    /// Returns a reader of the trades of `stream` in the table at `position`.
    fn open_table(&self, position: usize, stream: StreamId) -> Result<TableReader> {
        let table = self.blocks.read().tables[position];
        let directory = self.read_block(&table.directory)?;
        let reader = TableReader::new(&directory, stream)
            .ok_or_else(|| self.build_block_error(&table.directory))?;
        let locate_range =
            |range: &Range<usize>| table.tiles.offset.saturating_add(range.start as u64);
        if reader.iter_byte_ranges().map(|range| range.len()).sum::<usize>() >= MIN_PREFETCH_BYTES {
            for range in reader.iter_byte_ranges() {
                self.file.prefetch_range(locate_range(&range) as usize, range.len());
            }
        }
        let mut tiles = Vec::new();
        for range in reader.iter_byte_ranges() {
            self.file.read_appending(locate_range(&range), range.len(), &mut tiles)?;
        }
        reader.load_tiles(tiles).ok_or_else(|| self.build_block_error(&table.tiles))
    }

    /// Extends `page`, and returns false if `max_bytes` ended it. `earlier_tables` is a cache for `stream`.
    fn read_table(
        &self,
        (position, stream): (usize, StreamId),
        block: &Block,
        earlier_tables: &mut EarlierTables,
        page: &mut HistoryPage,
        max_bytes: usize,
    ) -> Result<bool> {
        let residual = self.read_block(block)?;
        let reader = earlier_tables
            .remove(&position)
            .map_or_else(|| self.open_table(position, stream), Ok)?;
        let (table_count, events) =
            reader.split_residual(&residual).ok_or_else(|| self.build_block_error(block))?;
        let window = position.saturating_sub(MAX_EARLIER_TABLES)..position;
        earlier_tables.retain(|earlier, _| window.contains(earlier));
        for earlier in (position + 1).saturating_sub(table_count)..position {
            if let Entry::Vacant(entry) = earlier_tables.entry(earlier) {
                entry.insert(self.open_table(earlier, stream)?);
            }
        }
        let is_complete = reader.extend_page(events, earlier_tables, page, max_bytes);
        earlier_tables.insert(position, reader);
        is_complete.ok_or_else(|| self.build_block_error(block))
    }

    fn build_block_error(&self, block: &Block) -> StorageError {
        self.file.build_corruption_error(format!("the block at offset {} is invalid", block.offset))
    }
}
