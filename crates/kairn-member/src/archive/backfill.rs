//! Fills a gap in the stored statements, while the node goes on with new batches.
//!
//! The file `backfill` exists while there is a gap. It holds the books from before the gap, from which a
//! second copy of them reads the stream.

use std::time::Duration;

use kairn_protocol::{BatchId, Genesis, ReplicaId};
use tokio::sync::{Mutex, Notify};

use super::{has_version, ignore_corruption};
use crate::{
    Books, MemberError,
    books::{BooksUpdate, Checkpoint, CheckpointFormat2},
    context::Context,
    disk::{Disk, ValueFile},
    rebuild::apply_through_batch,
};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The most of the stream that a restart reads again.
const MAX_UNSAVED_BYTES: usize = 256 << 20;

fn get_backfill_file() -> ValueFile {
    ValueFile::new("backfill", b"KAIRNMBF").with_version(2)
}

impl Disk {
    /// Records that the statements after `start` may be missing, or all of them if it is `None`.
    pub fn write_backfill_start(&self, start: Option<&Checkpoint>) -> Result<(), MemberError> {
        self.write(&get_backfill_file(), &start)
    }

    fn read_backfill_start(&self) -> Result<Option<Option<Checkpoint>>, MemberError> {
        let contents = match self.read(&get_backfill_file()) {
            Err(error) if has_version(&error, 1) => self
                .read::<Option<CheckpointFormat2>>(&get_backfill_file().with_version(1))
                .map(|contents| contents.map(|start| start.map(Checkpoint::from))),
            contents => contents,
        };
        let contents = ignore_corruption(contents.map(Some))?;
        Ok(contents.unwrap_or(Some(None)))
    }
}

struct Coverage {
    /// The last batch of the gap, if there is one.
    gap_end: Option<BatchId>,
    newest_stored_batch: BatchId,
}

pub(crate) struct Backfill {
    /// Held while the file is created or removed.
    coverage: Mutex<Coverage>,
    gap_opened: Notify,
}

impl Backfill {
    /// Must be called before the books advance.
    pub async fn load(context: &Context) -> Result<Self, MemberError> {
        let settled_batch = context.progress.borrow().settled_batch;
        let gap_end = context.disk.run(Disk::read_backfill_start).await?.map(|_| settled_batch);
        let coverage = Mutex::new(Coverage { gap_end, newest_stored_batch: settled_batch });
        let backfill = Self { coverage, gap_opened: Notify::new() };
        backfill.note_stored(context, settled_batch).await;
        Ok(backfill)
    }

    pub(super) async fn note_stored(&self, context: &Context, batch_id: BatchId) {
        let mut coverage = self.coverage.lock().await;
        coverage.newest_stored_batch = batch_id;
        if coverage.gap_end.is_none() {
            context.archived_batch.send_replace(batch_id);
        }
    }

    /// Records that statements are missing from the stored checkpoint up to `last_batch`.
    pub(super) async fn extend_gap(
        &self,
        context: &Context,
        last_batch: BatchId,
    ) -> Result<(), MemberError> {
        tracing::warn!(member = %context.member, "the disk fell behind; reading statements again");
        let mut coverage = self.coverage.lock().await;
        if coverage.gap_end.replace(last_batch).is_none() {
            let copy_checkpoint = |disk: &Disk| {
                let start = ignore_corruption(disk.read_checkpoint())?;
                disk.write_backfill_start(start.as_ref())
            };
            context.disk.run(copy_checkpoint).await?;
        }
        self.gap_opened.notify_one();
        Ok(())
    }

    pub async fn fill_gaps(&self, context: &Context, genesis: &Genesis) -> Result<(), MemberError> {
        let (mut attempt_count, mut retry_delay) = (context.member.to_index(), FIRST_RETRY_DELAY);
        loop {
            let Some(gap_end) = self.coverage.lock().await.gap_end else {
                self.gap_opened.notified().await;
                continue;
            };
            let start = context.disk.run(Disk::read_backfill_start).await?.flatten();
            let books =
                start.map_or_else(|| Books::new(genesis, context.member), Books::from_checkpoint);
            let replicas = context.client.list_replicas();
            let source = replicas[attempt_count % replicas.len()].id;
            if !store_statements(context, source, books, gap_end).await? {
                tokio::time::sleep(retry_delay).await;
                (attempt_count, retry_delay) =
                    (attempt_count + 1, MAX_RETRY_DELAY.min(retry_delay * 2));
                continue;
            }
            let mut coverage = self.coverage.lock().await;
            if coverage.gap_end.take_if(|end| *end == gap_end).is_some() {
                context.disk.run(|disk| disk.remove(&get_backfill_file())).await?;
                context.archived_batch.send_replace(coverage.newest_stored_batch);
            }
        }
    }
}

/// Verifies and stores the statements after `books`. Returns whether `source` served them up to `gap_end`.
async fn store_statements(
    context: &Context,
    source: ReplicaId,
    mut books: Books,
    gap_end: BatchId,
) -> Result<bool, MemberError> {
    let signer_changes = context.books.read().await.checkpoint().signers.changes.clone();
    let mut stream =
        context.client.with_replica(source).subscribe(context.member.into(), books.cursor());
    let (mut saved_batch, mut unsaved_bytes) = (books.settled_batch(), 0);
    let mut result = Ok(());
    while result.is_ok() && books.settled_batch() < gap_end {
        let page = stream.next_page().await.map_err(|error| error.to_string());
        let (progress, signer_changes) = (*context.progress.borrow(), signer_changes.clone());
        unsaved_bytes += page.as_ref().map_or(0, |page| page.frames.len());
        let apply = move |disk: &Disk| {
            let mut update = BooksUpdate::default();
            let mut result = page.and_then(|page| {
                apply_through_batch(&mut books, &page, &signer_changes, gap_end, &mut update)
                    .map_err(|error| error.to_string())
            });
            // A batch settles before the one after the next freezes.
            let is_past_gap = progress.settled_batch > gap_end.next()
                && books.cursor() >= progress.checkpoint_cursor;
            if is_past_gap && books.settled_batch() < gap_end {
                result = Err("its stream lacks a statement".to_owned());
            }
            disk.write_batches(&update.days, &update.statements)?;
            let is_save_due = result.is_err()
                || unsaved_bytes > MAX_UNSAVED_BYTES
                || books.settled_batch() >= gap_end;
            if is_save_due && books.settled_batch() > saved_batch {
                disk.write_backfill_start(Some(books.checkpoint()))?;
                (saved_batch, unsaved_bytes) = (books.settled_batch(), 0);
            }
            Ok((books, result, saved_batch, unsaved_bytes))
        };
        (books, result, saved_batch, unsaved_bytes) = context.disk.run(apply).await?;
    }
    let log_error =
        |error: &_| tracing::warn!(replica = %source, error, "cannot read older statements");
    Ok(result.inspect_err(log_error).is_ok())
}
