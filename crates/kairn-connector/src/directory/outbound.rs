//! Writes statuses into files that appear in the outbound directory only when they are complete.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Context;

use crate::{
    channel::ChannelContext,
    iso20022::{AccountOwner, MessageWriter},
    status::Status,
};

const MAX_FILE_MESSAGES: u64 = 10_000;
const TEMPORARY_NAME: &str = ".writing";

pub(super) struct OutboundDirectory {
    path: PathBuf,
    context: ChannelContext,
    owner: AccountOwner,
    writer: Option<MessageWriter<Vec<u8>>>,
    /// The last file's allocation. A new one for each file would cost a page fault every 4 KiB.
    buffer: Vec<u8>,
    message_count: u64,
    /// The time in the last file's name. It only increases, so the names sort in order.
    last_time_ms: u64,
}

impl OutboundDirectory {
    pub fn new(path: PathBuf, context: &ChannelContext) -> Self {
        let owner = AccountOwner::new(&context.bic, &context.currency, &context.accounts);
        Self {
            path,
            context: context.clone(),
            owner,
            writer: None,
            buffer: Vec::new(),
            message_count: 0,
            last_time_ms: 0,
        }
    }

    /// The status is durable only after [`Self::flush_file`].
    pub fn add_status(&mut self, message_id: &str, status: Status) -> anyhow::Result<()> {
        let writer = self.writer.get_or_insert_with(|| {
            let buffer = std::mem::take(&mut self.buffer);
            MessageWriter::new(buffer, &self.owner, self.context.environment.get_time_ms())
        });
        writer.write_status(message_id, status)?;
        self.message_count += 1;
        if self.message_count == MAX_FILE_MESSAGES { self.flush_file() } else { Ok(()) }
    }

    /// A name includes the content's hash, so no file replaces one that the back office is reading.
    pub fn flush_file(&mut self) -> anyhow::Result<()> {
        let Some(writer) = self.writer.take() else { return Ok(()) };
        let mut content = writer.finish()?;
        self.last_time_ms = self.context.environment.get_time_ms().max(self.last_time_ms + 1);
        let name = format!("{}-{}.xml", self.last_time_ms, &blake3::hash(&content).to_hex()[..12]);
        self.write_file(&name, &content)
            .with_context(|| format!("cannot write {name} in {}", self.path.display()))?;
        content.clear();
        self.buffer = content;
        self.context.metrics.sent.inc_by(std::mem::take(&mut self.message_count));
        Ok(())
    }

    fn write_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let temporary_path = self.path.join(TEMPORARY_NAME);
        let mut file = File::create(&temporary_path)?;
        file.write_all(content)?;
        file.sync_data()?;
        fs::rename(temporary_path, self.path.join(name))?;
        File::open(&self.path)?.sync_all()
    }
}
