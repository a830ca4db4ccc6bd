//! The task that reads the member's stream into its books.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kairn_client::EventPage;
use kairn_protocol::{BatchId, CertificateError, ReplicaId};
use tokio::sync::mpsc;

use crate::{
    BooksError, MemberError, Rollback,
    books::{BooksUpdate, Checkpoint, DayOpening, StatementRecord},
    context::{Context, Progress},
    continuity::{check_continuity, find_signer_change},
    outbox::Message,
};

/// A page up to this size that holds no statement takes less time than a change of thread.
const INLINE_PAGE_BYTES: usize = 16 << 10;
/// The most batches between checkpoints, for large books with a quiet stream.
const MAX_CHECKPOINT_BATCHES: usize = 360;
const REREAD_DELAY: Duration = Duration::from_millis(50);

/// The batches that one page settled, for the disk.
pub(crate) struct ArchiveJob {
    days: Vec<DayOpening>,
    statements: Vec<StatementRecord>,
    checkpoint: Checkpoint,
    /// The size of the pages since the previous job.
    stream_bytes: u64,
}

pub(crate) async fn follow_stream(
    context: &Arc<Context>,
    archive_jobs: mpsc::Sender<ArchiveJob>,
) -> Result<(), MemberError> {
    let cursor = context.progress.borrow().cursor;
    let mut stream = context.client.subscribe(context.member.into(), cursor);
    let mut stream_bytes = 0;
    let mut failed_replicas = BTreeSet::<ReplicaId>::new();
    loop {
        let page = stream.next_page().await?;
        let replica = page.replica;
        stream_bytes += page.frames.len() as u64;
        let AppliedPage { result, update, progress, checkpoint } = apply_page(context, page).await;
        let BooksUpdate { recorded, statements, days, has_funding_changed } = update;
        check_held_certificate(context, &statements)?;
        let Progress { cursor, settled_batch, .. } = progress;
        context.send_message(Message::Stream { recorded, cursor, settled_batch })?;
        context.progress.send_replace(progress);
        if has_funding_changed {
            context.funding_changed.notify_one();
        }
        if let Some(checkpoint) = checkpoint {
            failed_replicas.clear();
            let stream_bytes = std::mem::take(&mut stream_bytes);
            let job = ArchiveJob { days, statements, checkpoint, stream_bytes };
            archive_jobs.send(job).await.map_err(|_| MemberError::Stopped)?;
        }
        let Err(error) = result else { continue };
        match error {
            BooksError::Forked(batch_id) => return Err(Rollback::Certificate(batch_id).into()),
            BooksError::Certificate(CertificateError::NoMajority(batch_id))
                if settled_batch == BatchId(0) && learn_signers(context, batch_id).await =>
            {
                stream = context.client.subscribe(context.member.into(), cursor);
                continue;
            }
            _ => {}
        }
        tracing::error!(member = %context.member, %replica, %error, "refusing a replica's events");
        context.metrics.refused_pages.inc();
        stream.reject_page(replica, cursor);
        check_continuity(context).await?;
        failed_replicas.insert(replica);
        let replicas = context.client.list_replicas();
        let has_every_replica_failed =
            replicas.iter().all(|item| failed_replicas.contains(&item.id));
        // Before the first statement, the cause may be certificates that no replica can serve yet.
        if has_every_replica_failed && settled_batch != BatchId(0) {
            return Err(MemberError::Unverifiable(error));
        }
        tokio::time::sleep(REREAD_DELAY).await;
    }
}

struct AppliedPage {
    /// After an error the books are already rewound, so no other task sees a partly applied page.
    result: Result<(), BooksError>,
    update: BooksUpdate,
    progress: Progress,
    /// Present if the page settled a batch.
    checkpoint: Option<Checkpoint>,
}

async fn apply_page(context: &Arc<Context>, page: EventPage) -> AppliedPage {
    let mut books = context.books.clone().write_owned().await;
    let is_quick = page.frames.len() <= INLINE_PAGE_BYTES && !books.is_statement_due();
    let (observer, held) = (context.observer.clone(), context.progress.borrow().held);
    let mut apply = move || {
        let mut update = BooksUpdate::default();
        let result =
            books.apply_page(&page.frames, page.through_index, observer.as_deref(), &mut update);
        if result.is_err() {
            books.rewind();
        }
        let checkpoint = (!update.statements.is_empty()).then(|| books.checkpoint().clone());
        AppliedPage { result, update, progress: Progress::new(&books, Some(held)), checkpoint }
    };
    if is_quick { apply() } else { context.disk.environment.run_blocking(apply).await }
}

/// After a restart, the books pass the batch of the newest stored certificate again.
fn check_held_certificate(
    context: &Context,
    statements: &[StatementRecord],
) -> Result<(), Rollback> {
    let held = context.progress.borrow().held;
    let mut results = statements.iter().map(|record| &record.certified.certificate.result);
    match results.find(|result| result.batch_id == held.batch_id) {
        Some(result) if result.compute_digest() != held.digest => {
            Err(Rollback::Certificate(held.batch_id))
        }
        _ => Ok(()),
    }
}

/// Follows the changes of signers from the genesis to `first_batch`, the member's first. Returns
/// whether it found one.
async fn learn_signers(context: &Context, first_batch: BatchId) -> bool {
    let last_batch = BatchId(first_batch.0.saturating_sub(1));
    let mut has_changed = false;
    loop {
        let history = context.books.read().await.checkpoint().signers.clone();
        let Some(change) = find_signer_change(&context.client, &history, last_batch).await else {
            return has_changed;
        };
        if context.books.write().await.add_signer_change(&change).is_err() {
            return has_changed;
        }
        has_changed = true;
    }
}

/// Stores every statement, and a checkpoint whenever the stream since the last one has outgrown
/// it. That bounds a restart's reading by the size of the books, and the writing by that of the
/// stream, however large the backlog is.
pub(crate) async fn archive_batches(
    context: &Context,
    mut jobs: mpsc::Receiver<ArchiveJob>,
) -> Result<(), MemberError> {
    let (mut checkpoint_bytes, mut unsaved_bytes, mut unsaved_batches) = (0, 0, 0);
    while let Some(ArchiveJob { days, statements, checkpoint, stream_bytes }) = jobs.recv().await {
        unsaved_batches += statements.len();
        let stored = context.disk.run(move |disk| {
            days.iter().try_for_each(|opening| disk.write_opening(opening))?;
            statements.iter().try_for_each(|record| disk.write_statement(record))
        });
        stored.await?;
        context.archived_batch.send_replace(checkpoint.settled_batch);
        unsaved_bytes += stream_bytes;
        if unsaved_bytes >= checkpoint_bytes || unsaved_batches >= MAX_CHECKPOINT_BATCHES {
            // A restart does not read the stream before the checkpoint, so the outbox must already
            // know the outcome of every command recorded there.
            context.flush_outbox().await?;
            checkpoint_bytes =
                context.disk.run(move |disk| disk.write_checkpoint(&checkpoint)).await?;
            (unsaved_bytes, unsaved_batches) = (0, 0);
        }
    }
    Ok(())
}
