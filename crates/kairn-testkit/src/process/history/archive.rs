//! Audits each chunk that reaches the archive directory, and then removes it to save disk space.

use std::{
    fs,
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

use anyhow::{Result, bail};
use kairn_audit::{AuditSummary, Auditor, audit_cluster, audit_directories};
use kairn_client::Client;
use kairn_platform::Environment;
use kairn_protocol::{BatchId, Genesis};
use kairn_storage::Chunk;
use tokio::task::JoinHandle;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The load waits while the archive holds more chunks than this.
const MAX_BACKLOG_CHUNKS: usize = 32;

pub(super) struct ArchiveAuditor {
    directory: PathBuf,
    /// Dropping it ends the task.
    stop: mpsc::Sender<()>,
    task: JoinHandle<Result<Auditor>>,
}

impl ArchiveAuditor {
    pub fn start(genesis: &Genesis, directory: PathBuf) -> Self {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
        let mut auditor = Auditor::new(genesis).with_threads(thread_count);
        let (stop, stopped) = mpsc::channel();
        let directories = [directory.clone()];
        let task = tokio::task::spawn_blocking(move || {
            let environment = Environment::from_system();
            while stopped.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if !Chunk::list(&environment, &directories[0])?.is_empty() {
                    audit_directories(&mut auditor, &environment, &directories, |auditor, _| {
                        let batch_id = BatchId(auditor.get_summary().batch_count);
                        // A file that remains costs only disk space.
                        let _ = fs::remove_file(Chunk::get_path(&directories[0], batch_id));
                    })?;
                }
            }
            Ok(auditor)
        });
        Self { directory, stop, task }
    }

    /// Waits until the audit is near the archive's end. It fails if the audit has.
    pub async fn limit_backlog(&mut self) -> Result<()> {
        let environment = Environment::from_system();
        while !self.task.is_finished() {
            if Chunk::list(&environment, &self.directory)?.len() <= MAX_BACKLOG_CHUNKS {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        (&mut self.task).await??;
        bail!("the audit of the archive ended early")
    }

    /// Audits the remaining batches through `client`. Also returns the number read from the archive.
    pub async fn finish(self, client: &Client) -> Result<(AuditSummary, u64)> {
        drop(self.stop);
        let mut auditor = self.task.await??;
        let archived_batch_count = auditor.get_summary().batch_count;
        audit_cluster(&mut auditor, client, |_, _| {}).await?;
        Ok((auditor.finish()?.summary, archived_batch_count))
    }
}
