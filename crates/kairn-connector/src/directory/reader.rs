//! Parses claimed files on a thread of its own, so that parsing overlaps with the replies.

use std::{
    fs::File,
    io::{BufReader, Seek},
    path::{Path, PathBuf},
};

use anyhow::Context;
use tokio::{sync::mpsc, task::JoinHandle};

use super::state::FileKey;
use crate::{
    InboundMessage, TradeMapper,
    channel::ChannelContext,
    iso20022::{check_structure, read_messages},
};

const PART_MESSAGES: usize = 1000;
/// It bounds the memory of the messages that are parsed, but not yet applied.
const MAX_WAITING_PARTS: usize = 20;
const READ_BYTES: usize = 64 << 10;

/// The hash of a message's file, and its index in that.
pub(super) type MessageOrigin = ([u8; 32], u64);

/// Consecutive messages of one file, or the error that refuses all of that file.
pub(super) type FilePart = (FileKey, anyhow::Result<Vec<(MessageOrigin, InboundMessage)>>);

pub(super) struct FileReader {
    pub directory: PathBuf,
    pub mapper: TradeMapper,
    pub context: ChannelContext,
}

impl FileReader {
    /// Reads `files` in order, each without the given number of leading messages. The receiver also
    /// closes after a failure, so the caller must await the task before it archives the files.
    pub fn spawn_task(
        self,
        files: Vec<(FileKey, u64)>,
    ) -> (mpsc::Receiver<FilePart>, JoinHandle<anyhow::Result<()>>) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING_PARTS);
        let task = tokio::task::spawn_blocking(move || {
            (files.iter()).try_for_each(|(key, count)| self.send_file(key, *count, &sender))
        });
        (receiver, task)
    }

    fn send_file(
        &self,
        key: &FileKey,
        skipped_count: u64,
        sender: &mpsc::Sender<FilePart>,
    ) -> anyhow::Result<()> {
        let send_part = |part| {
            sender.blocking_send((key.clone(), part)).ok().context("the channel has stopped")
        };
        let path = self.directory.join(&key.1);
        let (file, digest) = match check_file(&path) {
            Ok(checked) => checked,
            Err(error) => return send_part(Err(error)),
        };
        let input = BufReader::with_capacity(READ_BYTES, file);
        let messages = (0..).zip(read_messages(input, &self.mapper, self.context.get_today()));
        let mut part = Vec::new();
        for (index, message) in messages.skip(skipped_count as usize) {
            let message = message.with_context(|| format!("{} has changed", path.display()))?;
            part.push(((digest, index), message));
            if part.len() == PART_MESSAGES {
                send_part(Ok(std::mem::take(&mut part)))?;
            }
        }
        send_part(Ok(part))
    }
}

/// Reads the whole file, and returns it at its start, with its hash.
fn check_file(path: &Path) -> anyhow::Result<(File, [u8; 32])> {
    let mut file = File::open(path)?;
    check_structure(BufReader::with_capacity(READ_BYTES, &file))?;
    file.rewind()?;
    let digest = blake3::Hasher::new().update_reader(&file)?.finalize().into();
    file.rewind()?;
    Ok((file, digest))
}
