//! Stores statements and checkpoints, without ever making the books wait for the disk.

use kairn_protocol::BatchId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::backfill::Backfill;
use crate::{
    MemberError,
    books::{Checkpoint, DayOpening, StatementRecord},
    context::Context,
    remote_checkpoint::CheckpointUploader,
};

/// Beyond this, the statements that wait for the disk are dropped, and later read again from the stream.
const MAX_UNSTORED_BYTES: usize = 32 << 20;

/// All batches that have settled since the disk last took any.
#[derive(Default)]
struct UnstoredBatches {
    days: Vec<DayOpening>,
    statements: Vec<StatementRecord>,
    statement_bytes: usize,
    last_dropped_batch: Option<BatchId>,
    checkpoint: Option<Checkpoint>,
    /// The size of the pages that held the batches.
    stream_bytes: u64,
}

#[derive(Default)]
pub(crate) struct ArchiveWriter {
    unstored: Mutex<UnstoredBatches>,
    batches_added: Notify,
    pub uploader: CheckpointUploader,
}

impl ArchiveWriter {
    /// Takes the batches that some pages of `stream_bytes` settled, and the books after them.
    pub fn add_batches(
        &self,
        (days, statements): (Vec<DayOpening>, Vec<StatementRecord>),
        checkpoint: Checkpoint,
        stream_bytes: u64,
    ) {
        let last_batch = statements.last().map(StatementRecord::batch_id);
        assert_eq!(
            last_batch,
            Some(checkpoint.settled_batch),
            "a checkpoint follows its statement"
        );
        let unstored = &mut *self.unstored.lock();
        if unstored.statement_bytes > MAX_UNSTORED_BYTES {
            *unstored = UnstoredBatches {
                last_dropped_batch: unstored.statements.last().map(StatementRecord::batch_id),
                stream_bytes: unstored.stream_bytes,
                ..UnstoredBatches::default()
            };
        }
        unstored.statement_bytes += statements.iter().map(|it| it.estimate_size()).sum::<usize>();
        unstored.days.extend(days);
        unstored.statements.extend(statements);
        unstored.checkpoint = Some(checkpoint);
        unstored.stream_bytes += stream_bytes;
        self.batches_added.notify_one();
    }

    /// Stores every statement, and a checkpoint whenever the stream since the last one has outgrown
    /// it. That bounds a restart's reading by the size of the books, and the writing by that of the
    /// stream, however large the backlog is.
    pub async fn store_batches(
        &self,
        context: &Context,
        backfill: &Backfill,
    ) -> Result<(), MemberError> {
        let stored_bytes = context.disk.run(|disk| disk.get_checkpoint_size()).await;
        let (mut checkpoint_bytes, mut unsaved_bytes) = (stored_bytes.unwrap_or(0), 0);
        loop {
            self.batches_added.notified().await;
            let batches = std::mem::take(&mut *self.unstored.lock());
            let UnstoredBatches { days, statements, checkpoint: Some(mut checkpoint), .. } =
                batches
            else {
                continue;
            };
            if let Some(last_batch) = batches.last_dropped_batch {
                backfill.extend_gap(context, last_batch).await?;
            }
            context.disk.run(move |disk| disk.write_batches(&days, &statements)).await?;
            backfill.note_stored(context, checkpoint.settled_batch).await;
            unsaved_bytes += batches.stream_bytes;
            if unsaved_bytes >= checkpoint_bytes {
                // A restart does not read the stream before the checkpoint, so the outbox must already
                // know the outcome of every command recorded there.
                checkpoint.extension.outbox_end_index = context.outbox.flush().await?;
                let write =
                    context.disk.run(|disk| Ok((disk.write_checkpoint(&checkpoint)?, checkpoint)));
                (checkpoint_bytes, checkpoint) = write.await?;
                self.uploader.offer_checkpoint(
                    checkpoint,
                    checkpoint_bytes,
                    std::mem::take(&mut unsaved_bytes),
                );
            }
        }
    }
}
