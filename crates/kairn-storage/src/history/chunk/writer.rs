//! Writes the chunk of the batch that settles next.

use std::{collections::VecDeque, path::Path, sync::Arc};

use kairn_platform::Environment;
use kairn_protocol::{BatchId, LogIndex, StreamId};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64;

use super::{Block, BlockIndex, Chunk, ChunkHeader, Table, TableCache, get_chunk_path};
use crate::{
    Result,
    files::{ImmutableFile, TemporaryFile},
    history::{
        page::HistoryPage,
        records::ChunkRecord,
        span::Span,
        table::{MAX_EARLIER_TABLES, ResidualWriter, has_row_groups, pack_trades},
    },
};

/// The uncompressed size at which a block of frames ends. A read decompresses whole blocks.
const BLOCK_BYTES: usize = 256 << 10;

fn append_block(
    file: &mut TemporaryFile,
    compressed: &[u8],
    length: usize,
    last_index: LogIndex,
) -> Result<Block> {
    let block = Block {
        offset: file.get_length(),
        compressed_length: compressed.len() as u64,
        length: length as u64,
        last_index,
        checksum: xxh3_64(compressed),
    };
    file.append(compressed).map(|()| block)
}

pub(in crate::history) struct ChunkWriter {
    file: TemporaryFile,
    header: ChunkHeader,
    blocks: Arc<RwLock<BlockIndex>>,
    table_cache: Arc<TableCache>,
    compression_buffer: Vec<u8>,
    /// The spans with trades of the last tables of format 3, newest first.
    earlier_tables: VecDeque<Vec<Arc<Span>>>,
}

impl ChunkWriter {
    pub(in crate::history) fn create(
        environment: &Environment,
        directory: &Path,
        after_index: LogIndex,
    ) -> Result<Self> {
        let header =
            ChunkHeader { after_index, through_index: after_index, ..ChunkHeader::default() };
        let mut file = TemporaryFile::create(environment, directory)?;
        file.append(&header.encode())?;
        let (blocks, table_cache, compression_buffer, earlier_tables) = Default::default();
        Ok(Self { file, header, blocks, table_cache, compression_buffer, earlier_tables })
    }

    /// `spans` are consecutive, and continue the chunk.
    pub(in crate::history) fn append_spans(&mut self, spans: &[Arc<Span>]) -> Result<()> {
        let (after_index, through_index) =
            (spans[0].after_index, spans[spans.len() - 1].through_index);
        assert_eq!(after_index, self.header.through_index, "a chunk's spans are consecutive");
        let stream_count = spans.iter().map(|span| span.count_streams()).max().unwrap_or(0);
        let streams = (0..stream_count as u32).map(StreamId);
        if let Some((directory, tiles)) = pack_trades(spans) {
            let directory = self.compress_block(&directory, through_index)?;
            let tiles = append_block(&mut self.file, &tiles, tiles.len(), through_index)?;
            self.blocks.write().tables.push(Table { after_index, directory, tiles });
            let mut tables = std::mem::take(&mut self.earlier_tables);
            let mut writer = ResidualWriter::new(spans, tables.iter().map(Vec::as_slice));
            let mut residual = Vec::new();
            for stream in streams {
                if writer.write_residual(stream, &mut residual) {
                    self.append_stream_block(stream, &residual, through_index)?;
                }
            }
            if has_row_groups(spans) {
                self.blocks.write().has_row_groups = true;
                tables.truncate(MAX_EARLIER_TABLES - 1);
                tables
                    .push_front(spans.iter().filter(|it| it.count_trades() > 0).cloned().collect());
                self.earlier_tables = tables;
            }
        } else {
            streams.into_iter().try_for_each(|stream| self.append_frames(spans, stream))?;
        }
        self.header.through_index = through_index;
        Ok(())
    }

    /// Writes the frames of `stream` as plain blocks, for spans without a table.
    fn append_frames(&mut self, spans: &[Arc<Span>], stream: StreamId) -> Result<()> {
        let mut page = HistoryPage::begin_after(spans[0].after_index);
        for span in spans {
            while !span.extend_page(stream, &mut page, BLOCK_BYTES) {
                self.append_stream_block(stream, &page.frames, page.through_index)?;
                page.frames.clear();
            }
        }
        if !page.frames.is_empty() {
            self.append_stream_block(stream, &page.frames, page.through_index)?;
        }
        Ok(())
    }

    fn append_stream_block(
        &mut self,
        stream: StreamId,
        bytes: &[u8],
        last_index: LogIndex,
    ) -> Result<()> {
        let block = self.compress_block(bytes, last_index)?;
        self.blocks.write().streams.entry(stream).or_default().push(block);
        Ok(())
    }

    fn compress_block(&mut self, bytes: &[u8], last_index: LogIndex) -> Result<Block> {
        let buffer = &mut self.compression_buffer;
        buffer.resize(buffer.len().max(lz4_flex::block::get_maximum_output_size(bytes.len())), 0);
        let length = lz4_flex::block::compress_into(bytes, buffer);
        let compressed = &buffer[..length.expect("the buffer has the maximum size")];
        append_block(&mut self.file, compressed, bytes.len(), last_index)
    }

    /// Returns a reader of the spans appended so far.
    pub(in crate::history) fn open_reader(&mut self) -> Result<Chunk> {
        let file = self.file.flush()?.clone();
        let (blocks, table_cache) = (self.blocks.clone(), self.table_cache.clone());
        Ok(Chunk { file, header: self.header, blocks, table_cache, fingerprint: 0 })
    }

    pub(in crate::history) fn publish(
        mut self,
        directory: &Path,
        batch_id: BatchId,
    ) -> Result<(ImmutableFile, ChunkRecord)> {
        let header = ChunkHeader { batch_id, index_offset: self.file.get_length(), ..self.header };
        let index = self.blocks.read().encode();
        self.file.append(&index)?;
        self.file.overwrite_header(&header.encode())?;
        Ok((
            self.file.publish(get_chunk_path(directory, batch_id))?,
            header.to_record(xxh3_64(&index)),
        ))
    }
}
