//! The file that holds records: a header, then blocks of length, CRC-32C and LZ4-compressed records.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    path::{Path, PathBuf},
    sync::mpsc,
    thread::JoinHandle,
};

use anyhow::{Context, ensure};
use kairn_protocol::{decode_sequence, encode_into};
use parking_lot::Mutex;

use super::Record;

/// The magic and the format version.
const FILE_HEADER: &[u8; 12] = b"KAIRNREC\x03\0\0\0";
/// Small enough that compressing a block holds a member's one core for well under a millisecond.
const BLOCK_BYTES: usize = 128 << 10;

/// Encodes records on the caller's thread, and compresses and writes whole blocks on its own.
pub struct RecordFile {
    path: PathBuf,

    /// `None` once the file is closed.
    writer: Mutex<Option<BlockWriter>>,
}

struct BlockWriter {
    block: Vec<u8>,
    sender: mpsc::Sender<Vec<u8>>,
    thread: JoinHandle<io::Result<()>>,
}

impl RecordFile {
    /// Replaces any file at `path`.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let mut file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (sender, blocks) = mpsc::channel::<Vec<u8>>();
        let thread = std::thread::Builder::new().name("record".to_owned()).spawn(move || {
            file.write_all(FILE_HEADER)?;
            for block in blocks {
                let payload = lz4_flex::block::compress_prepend_size(&block);
                let words = [payload.len() as u32, crc32c::crc32c(&payload)].map(u32::to_le_bytes);
                file.write_all(words.as_flattened())?;
                file.write_all(&payload)?;
            }
            file.sync_all()
        })?;
        let writer = Mutex::new(Some(BlockWriter { block: Vec::new(), sender, thread }));
        Ok(Self { path: path.to_owned(), writer })
    }

    /// Returns once every record is on disk. Later records are dropped.
    pub fn close(&self) -> anyhow::Result<()> {
        let Some(BlockWriter { block, sender, thread }) = self.writer.lock().take() else {
            return Ok(());
        };
        // If the thread has ended, `join` returns its error.
        let _ = sender.send(block);
        drop(sender);
        let result = thread.join().expect("the writer does not panic");
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn write_record(&self, record: &Record) {
        let Some(BlockWriter { block, sender, .. }) = &mut *self.writer.lock() else { return };
        encode_into(record, block);
        if block.len() >= BLOCK_BYTES {
            // If the thread has ended, `close` returns its error.
            let _ = sender.send(std::mem::take(block));
        }
    }
}

/// A compressed block whose checksum has been verified.
pub(crate) struct Block(Vec<u8>);

impl Block {
    pub fn decode_records(&self) -> anyhow::Result<Vec<Record>> {
        let bytes = lz4_flex::block::decompress_size_prepended(&self.0)?;
        Ok(decode_sequence(&bytes).collect::<Result<_, _>>()?)
    }
}

/// Returns `None` at the end of the file, or at a torn block.
fn read_block(reader: &mut impl Read) -> anyhow::Result<Option<Block>> {
    let mut words = [[0; 4]; 2];
    match reader.read_exact(words.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let [length, checksum] = words.map(u32::from_le_bytes);
    let mut payload = Vec::new();
    if reader.take(length.into()).read_to_end(&mut payload)? < length as usize {
        return Ok(None);
    }
    ensure!(crc32c::crc32c(&payload) == checksum, "a block has the wrong checksum");
    Ok(Some(Block(payload)))
}

fn open_file(path: &Path) -> anyhow::Result<BufReader<File>> {
    let mut reader = BufReader::with_capacity(BLOCK_BYTES, File::open(path)?);
    let mut header = [0; FILE_HEADER.len()];
    reader.read_exact(&mut header).context("the file header is incomplete")?;
    ensure!(&header == FILE_HEADER, "the file is not a record file of format version 3");
    Ok(reader)
}

/// Ends after the first error. A torn last block is dropped; the checker then reports the missing
/// end of the record.
pub(crate) fn read_blocks(path: &Path) -> impl Iterator<Item = anyhow::Result<Block>> {
    let mut state = Some(open_file(path));
    std::iter::from_fn(move || {
        let block = state.take()?.and_then(|mut reader| {
            let block = read_block(&mut reader)?;
            state = Some(Ok(reader));
            Ok(block)
        });
        block.with_context(|| format!("cannot read {}", path.display())).transpose()
    })
}

/// Reads a whole file of [`RecordFile`] into memory.
pub fn read_records(path: &Path) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for block in read_blocks(path) {
        records.extend(block?.decode_records()?);
    }
    Ok(records)
}
