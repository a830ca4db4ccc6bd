//! One batch's events in one immutable file: a header, compressed blocks, and the block index.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use kairn_platform::Environment;
use kairn_protocol::{
    BatchId, Certificate, Digest, Event, LogIndex, StreamId, decode_events, encode,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::span::{HistoryPage, Span, StreamBuffer};
use crate::{
    Format, Result, StorageError,
    files::{ImmutableFile, TemporaryFile},
};

const FORMAT: Format = Format { magic: *b"KAIRNHIS", version: 1 };
const INDEX_FORMAT: Format = Format { magic: *b"KAIRNHIX", version: 1 };
/// No LZ4 block expands by more.
const MAX_COMPRESSION_RATIO: u64 = 255;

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
    pub(super) fn read(file: &ImmutableFile, batch_id: BatchId) -> Result<Self> {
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

    /// Returns whether a read after `after_index` starts in this chunk.
    pub(super) fn contains_cursor(&self, after_index: LogIndex) -> bool {
        (self.after_index..self.through_index).contains(&after_index)
    }
}

/// Consecutive frames of one stream, ending on a log-index boundary.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Block {
    offset: u64,
    compressed_length: u64,
    length: u64,
    last_index: LogIndex,
    checksum: u64,
}

type BlockIndex = BTreeMap<StreamId, Vec<Block>>;

/// The events of all streams after the previous batch's `Settle`, up to and including this batch's.
pub struct Chunk {
    pub(super) file: ImmutableFile,
    pub(super) header: ChunkHeader,
    blocks: BlockIndex,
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

    pub(super) fn load(file: ImmutableFile, batch_id: BatchId) -> Result<Self> {
        let header = ChunkHeader::read(&file, batch_id)?;
        let index = file.read_bytes(header.index_offset, usize::MAX)?;
        let blocks = INDEX_FORMAT.decode_value(&file.path, &index)?;
        Ok(Self { file, header, blocks })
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
        self.blocks.keys().copied().collect()
    }

    /// Returns this chunk's frames of `stream` after `after_index`: at most `max_bytes`, but at
    /// least one whole log index. The last page reaches [`Self::get_through_index`].
    pub fn read(
        &self,
        stream: StreamId,
        after_index: LogIndex,
        max_bytes: usize,
    ) -> Result<HistoryPage> {
        let mut page = HistoryPage::begin_after(after_index);
        let blocks = self.blocks.get(&stream).map_or(&[][..], Vec::as_slice);
        for block in &blocks[blocks.partition_point(|block| block.last_index <= after_index)..] {
            if !self.read_block(block)?.extend_page(&mut page, max_bytes) {
                return Ok(page);
            }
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

    /// Returns the length of the file.
    pub fn get_length(&self) -> u64 {
        self.file.length
    }

    /// Returns up to `max_bytes` of the file, for a peer's [`super::ChunkImport`].
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> Result<Vec<u8>> {
        self.file.read_bytes(offset, max_bytes)
    }

    /// Reads and checks every block.
    pub(super) fn verify(&self) -> Result<()> {
        self.blocks.values().flatten().try_for_each(|block| self.read_block(block).map(drop))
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
        for (stream, blocks) in &self.blocks {
            let length: u64 = blocks.iter().map(|block| block.length).sum();
            hasher.update(&encode(&(stream, length)));
            for block in blocks {
                hasher.update(&self.read_block(block)?.frames);
            }
        }
        Ok(Digest(hasher.finalize().into()))
    }

    /// Checks one block's checksum per item, which is the number of bytes read.
    pub(super) fn into_scrub(mut self) -> impl Iterator<Item = Result<u64>> {
        // The first eviction makes the reads reach the disk, and the last frees their pages.
        self.file.evict_from_page_cache();
        let mut blocks: Vec<_> = std::mem::take(&mut self.blocks).into_values().flatten().collect();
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

    fn read_block(&self, block: &Block) -> Result<StreamBuffer> {
        let frames =
            lz4_flex::block::decompress(&self.read_compressed(block)?, block.length as usize);
        let buffer = frames.ok().and_then(|frames| StreamBuffer::parse(frames).ok());
        buffer.ok_or_else(|| self.build_block_error(block))
    }

    fn build_block_error(&self, block: &Block) -> StorageError {
        self.file.build_corruption_error(format!("the block at offset {} is invalid", block.offset))
    }
}

/// The chunk of the batch that settles next.
pub(super) struct ChunkWriter {
    file: TemporaryFile,
    header: ChunkHeader,
    blocks: BlockIndex,
}

impl ChunkWriter {
    pub(super) fn create(
        environment: &Environment,
        directory: &Path,
        after_index: LogIndex,
    ) -> Result<Self> {
        let header =
            ChunkHeader { after_index, through_index: after_index, ..ChunkHeader::default() };
        let mut file = TemporaryFile::create(environment, directory)?;
        file.append(&header.encode())?;
        Ok(Self { file, header, blocks: BlockIndex::new() })
    }

    pub(super) fn append_span(&mut self, span: &Span) -> Result<()> {
        assert_eq!(span.after_index, self.header.through_index, "a chunk's spans are consecutive");
        let mut buffer = Vec::new();
        for (stream, stream_buffer) in span.iter_streams() {
            for (frames, last_index) in stream_buffer.iter_blocks() {
                let max_length = lz4_flex::block::get_maximum_output_size(frames.len());
                buffer.resize(buffer.len().max(max_length), 0);
                let length = lz4_flex::block::compress_into(frames, &mut buffer);
                let compressed = &buffer[..length.expect("the buffer has the maximum size")];
                self.blocks.entry(stream).or_default().push(Block {
                    offset: self.file.get_length(),
                    compressed_length: compressed.len() as u64,
                    length: frames.len() as u64,
                    last_index,
                    checksum: xxh3_64(compressed),
                });
                self.file.append(compressed)?;
            }
        }
        self.header.through_index = span.through_index;
        Ok(())
    }

    /// Returns a reader of the spans appended so far.
    pub(super) fn open_reader(&mut self) -> Result<Chunk> {
        let file = self.file.flush()?.clone();
        Ok(Chunk { file, header: self.header, blocks: self.blocks.clone() })
    }

    pub(super) fn publish(mut self, directory: &Path, batch_id: BatchId) -> Result<ImmutableFile> {
        let header = ChunkHeader { batch_id, index_offset: self.file.get_length(), ..self.header };
        self.file.append(&INDEX_FORMAT.encode_value(&self.blocks))?;
        self.file.overwrite_header(&header.encode())?;
        self.file.publish(get_chunk_path(directory, batch_id))
    }
}
