//! Rebuilds the books from the start of one replica's stream.
//!
//! A statement does not cover every event. If a replica omits, say, a standing cap, the checkpoint
//! lacks it, and a later statement fails verification whichever replica sends it. If it omits a group
//! that nets to zero, the group looks lost. The node stops for either only once the whole stream of
//! every replica has given the same result.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kairn_client::EventPage;
use kairn_protocol::{
    BatchId, Certificate, Event, EventFrame, Genesis, LogIndex, ReplicaId, decode, decode_next,
};

use tokio::time::Instant;

use crate::{
    Books, BooksError, MemberError,
    books::BooksUpdate,
    context::{Context, Progress},
    continuity::{check_continuity, find_current_index},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Rebuilder<'a> {
    context: &'a Arc<Context>,
    genesis: &'a Genesis,
    /// The replicas that have served a rebuild since the last verified statement.
    sources: BTreeSet<ReplicaId>,
}

impl<'a> Rebuilder<'a> {
    pub fn new(context: &'a Arc<Context>, genesis: &'a Genesis) -> Self {
        Self { context, genesis, sources: BTreeSet::new() }
    }

    pub fn forget_sources(&mut self) {
        self.sources.clear();
    }

    /// Replaces the books with those that another replica's stream gives for the same batch.
    /// Returns false once every replica that answers, and at least a majority, has been read.
    pub async fn rebuild_books(&mut self) -> Result<bool, MemberError> {
        let context = self.context;
        context.progress.send_modify(|progress| progress.current_index = LogIndex::MAX);
        loop {
            check_continuity(context).await?;
            let replicas = context.client.list_replicas();
            for source in replicas.iter().map(|replica| replica.id) {
                if self.sources.contains(&source) {
                    continue;
                }
                tracing::warn!(member = %context.member, replica = %source, "rebuilding the books");
                let Ok(books) = self.read_stream(source).await else { continue };
                self.sources.insert(source);
                if let Some(books) = books {
                    return self.replace_books(books).await.map(|()| true);
                }
            }
            if self.sources.len() > replicas.len() / 2 {
                return find_current_index(context).await.map(|()| false);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn replace_books(&self, books: Books) -> Result<(), MemberError> {
        let context = self.context;
        let progress = Progress::new(&books, Some(context.progress.borrow().held), LogIndex::MAX);
        *context.books.write().await = books;
        context.progress.send_replace(progress);
        find_current_index(context).await
    }

    /// Returns the books at the current checkpoint, unless the stream of `source` does not verify.
    async fn read_stream(&self, source: ReplicaId) -> Result<Option<Books>, MemberError> {
        let context = self.context;
        let target = Arc::new(context.books.read().await.checkpoint().clone());
        let end_index = context.identity.lock().log_index;
        let mut books = Books::new(self.genesis, context.member);
        let mut stream = context.client.with_replica(source).subscribe(context.member.into(), 0);
        while books.settled_batch() < target.settled_batch {
            if books.cursor() >= end_index {
                return Ok(None);
            }
            let (page, target) = (stream.next_page().await?, target.clone());
            let applied = context.disk.environment.run_blocking(move || {
                let (changes, mut update) = (&target.signers.changes, BooksUpdate::default());
                apply_through_batch(&mut books, &page, changes, target.settled_batch, &mut update)
                    .map(|()| (books, update))
            });
            let Ok((advanced, BooksUpdate { recorded, .. })) = applied.await else {
                return Ok(None);
            };
            books = advanced;
            // The outbox must not take the books for current until they are replaced.
            context.outbox.update(|outbox| outbox.handle_stream(&recorded, 0, Instant::now()));
        }
        books.rewind();
        Ok((books.checkpoint().settled_digest == target.settled_digest).then_some(books))
    }
}

/// Applies the events of `page` up to the statement of `last_batch`. `signer_changes` includes those
/// from before the member's admission, which its stream lacks.
pub(crate) fn apply_through_batch(
    books: &mut Books,
    page: &EventPage,
    signer_changes: &[Certificate],
    last_batch: BatchId,
    update: &mut BooksUpdate,
) -> Result<(), BooksError> {
    let (mut unread, mut through_index) = (&page.frames[..], page.through_index);
    while !unread.is_empty() {
        let frame: EventFrame = decode_next(&mut unread)?;
        match decode(frame.event)? {
            Event::Admitted { first_batch, .. } => {
                let mut earlier =
                    signer_changes.iter().filter(|it| it.result.batch_id < first_batch);
                earlier.try_for_each(|change| books.add_signer_change(change))?;
            }
            Event::Settled(certified) if certified.certificate.result.batch_id >= last_batch => {
                through_index = frame.log_index;
                break;
            }
            _ => {}
        }
    }
    let frames = &page.frames[..page.frames.len() - unread.len()];
    books.apply_page(frames, through_index, None, update)
}
