//! The task that reads the member's stream into its books.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{Fuse, maybe_done},
};
use kairn_client::EventPage;
use kairn_outbox::{ExpiredRow, KnownTrade};
use kairn_protocol::{
    BatchId, CertificateError, Genesis, Identity, LogIndex, Parameters, ReplicaId,
};
use tokio::{sync::OwnedRwLockWriteGuard, time::Instant};

use crate::{
    Books, BooksError, MemberError, Rollback,
    archive::ArchiveWriter,
    books::{BooksUpdate, Checkpoint, StatementRecord},
    context::{Context, Progress},
    continuity::{find_current_index, find_signer_change},
    finality_reports::VerificationSender,
    lease::record_lease_commands,
    outbox::adopt_expired_rows,
    rebuild::Rebuilder,
    received_trades::ReceivedTrades,
};

/// A page up to this size that holds no statement takes less time than a change of thread.
const INLINE_PAGE_BYTES: usize = 16 << 10;
/// The books may lag by this fraction of the time until the next funding call must be answered.
const MAX_LAG_DIVISOR: u64 = 3;
const REREAD_DELAY: Duration = Duration::from_millis(50);

pub(crate) async fn consume_events(
    context: &Arc<Context>,
    genesis: &Genesis,
    archive: &ArchiveWriter,
    verifications: &VerificationSender,
) -> Result<(), MemberError> {
    let subscribe = || {
        let cursor = context.progress.borrow().cursor;
        context.client.subscribe(context.member.into(), cursor)
    };
    let mut stream = subscribe();
    let mut stream_bytes = 0;
    let mut failed_replicas = BTreeSet::<ReplicaId>::new();
    let mut rebuilder = Rebuilder::new(context, genesis);
    let (mut overdue_call, mut watched_batch) = (std::pin::pin!(Fuse::terminated()), None);
    let mut newest_call = None;
    let mut received_trades = ReceivedTrades::default();
    let mut started_page = None;
    loop {
        let progress = *context.progress.borrow();
        stream.allow_gateways(progress.is_current());
        stream.expect_index(progress.current_index);
        if progress.is_current() {
            // The books of a new member do not show the batches before its admission.
            let settled_batch =
                || progress.settled_batch.max(context.identity.lock().settled_batch);
            let (batch_id, close_time_ms) = Option::unzip(newest_call);
            let batch_id = batch_id.or(watched_batch).unwrap_or_else(settled_batch);
            if watched_batch.replace(batch_id) != Some(batch_id) {
                overdue_call.set(stream.watch_next_call(batch_id, close_time_ms).fuse());
            }
        }
        context.metrics.set_books_delay(None);
        let mut page_start = Instant::now();
        let mut application = match started_page.take() {
            Some(application) => application,
            None => {
                let page = tokio::select! {
                    biased;
                    page = stream.next_page() => page?,
                    replica = &mut overdue_call => {
                        tracing::info!(member = %context.member, %replica, "reading an overdue funding call");
                        context.metrics.overdue_calls.inc();
                        stream.move_to_replica(replica);
                        continue;
                    }
                };
                page_start = Instant::now();
                context.metrics.set_books_delay(Some("readers"));
                let books = context.books.clone().write_owned().await;
                Box::pin(maybe_done(apply_page(context, books, page)))
            }
        };
        context.metrics.set_books_delay(Some("page"));
        application.as_mut().await;
        let applied = application.as_mut().take_output().expect("the future has completed");
        // The books apply the next page while the outbox takes this one.
        if applied.allows_overlap()
            && let Ok(books) = context.books.clone().try_write_owned()
            && let Some(page) = stream.next_page().now_or_never()
        {
            let application = Box::pin(maybe_done(apply_page(context, books, page?)));
            let _ = futures::poll!(started_page.insert(application));
        }
        let page_cursors = (progress.cursor, applied.page.through_index);
        let AppliedPage { page, result, update, progress, checkpoint, last_call } = applied;
        let replica = page.replica;
        stream_bytes += page.frames.len() as u64;
        let BooksUpdate {
            recorded,
            notices,
            statements,
            days,
            has_funding_changed,
            has_epoch_changed,
        } = update;
        context.metrics.set_books_delay(Some("outbox"));
        check_held_certificate(context, &statements)?;
        // A node that catches up repeats statements that an earlier process may have verified.
        for record in statements.iter().filter(|_| context.progress.borrow().is_current()) {
            let batch_id = record.certified.certificate.result.batch_id;
            let _ = verifications.try_send((batch_id, Instant::now()));
        }
        let Progress { cursor, settled_batch, .. } = progress;
        received_trades.record_page(replica, page_cursors, &notices, settled_batch);
        let notices = notices.into_iter().map(KnownTrade::from).collect();
        newest_call = last_call.or(newest_call);
        let max_lag = compute_max_lag(context, newest_call.map(|call| call.1));
        context.outbox.update(|outbox| {
            let now = Instant::now();
            outbox.handle_stream(&recorded, cursor, now);
            outbox.handle_notices(notices, now);
            outbox.record_page_time(statements.is_empty().then(|| page_start.elapsed()), max_lag);
            // A freeze ends a full batch, and a settlement frees the quotas.
            if has_funding_changed || !statements.is_empty() {
                outbox.retry_deferred_rows(now);
            }
        });
        context.metrics.set_books_delay(Some("other"));
        adopt_expired_rows(context, &recorded).await;
        let previous_batch = context.progress.send_replace(progress).settled_batch;
        assert!(
            previous_batch <= settled_batch,
            "the books went back from batch {previous_batch} to {settled_batch}"
        );
        assert!(
            progress.checkpoint_cursor <= cursor,
            "the checkpoint at log index {} is ahead of the books at {cursor}",
            progress.checkpoint_cursor
        );
        record_lease_commands(context, &recorded);
        if has_epoch_changed {
            context.role.check_requested.notify_one();
        }
        if has_funding_changed {
            context.funding_changed.notify_one();
        }
        if let Some(checkpoint) = checkpoint {
            failed_replicas.clear();
            rebuilder.forget_sources();
            while let Some(sequence) = context.outbox.update(|it| it.release_settled(settled_batch))
            {
                tracing::error!(member = %context.member, sequence, "the stream lacks a group");
                if !rebuilder.rebuild_books().await? {
                    return Err(Rollback::Acknowledgement(sequence).into());
                }
                (stream, received_trades) = (subscribe(), ReceivedTrades::default());
            }
            archive.add_batches((days, statements), checkpoint, std::mem::take(&mut stream_bytes));
        }
        let Err(error) = result else { continue };
        let is_signer_change = match error {
            BooksError::Forked(batch_id) => return Err(Rollback::Certificate(batch_id).into()),
            BooksError::Certificate(CertificateError::NoMajority(batch_id)) => {
                settled_batch == BatchId(0) && learn_signers(context, batch_id).await
            }
            _ => false,
        };
        if !is_signer_change {
            tracing::error!(member = %context.member, %replica, %error, "refusing a replica's events");
            context.metrics.refused_pages.inc();
            context.client.ban_replica(replica);
            failed_replicas.insert(replica);
        }
        find_current_index(context).await?;
        let end_index = context.identity.lock().log_index;
        received_trades.check_survival(&context.client, context.member, end_index).await?;
        if !is_signer_change {
            // A page that the check has read ends the replica's back-off.
            context.client.ban_replica(replica);
        }
        let replicas = context.client.list_replicas();
        let failed_count = replicas.iter().filter(|it| failed_replicas.contains(&it.id)).count();
        // A majority is right, so the checkpoint is wrong. Before the first statement there is none,
        // and the cause may be certificates that no replica can serve yet.
        if failed_count > replicas.len() / 2 && settled_batch != BatchId(0) {
            if rebuilder.rebuild_books().await? {
                failed_replicas.clear();
            } else if failed_count == replicas.len() {
                return Err(MemberError::Unverifiable(error));
            }
        }
        tokio::time::sleep(REREAD_DELAY).await;
        stream = subscribe();
    }
}

/// Returns how much work the member's own groups may leave for the books. It falls towards the next close, after which
/// the books have only the funding timeout to reach the call.
fn compute_max_lag(context: &Context, last_close_ms: Option<u64>) -> Duration {
    let (directory, time_ms) = (context.directory.get(), context.disk.environment.get_time_ms());
    let Parameters { batch_interval_ms, funding_timeout_ms, .. } = *directory.parameters();
    let next_close_ms = last_close_ms.map_or(0, |it| it.saturating_add(batch_interval_ms));
    let remaining_ms = next_close_ms.saturating_sub(time_ms).min(batch_interval_ms);
    Duration::from_millis((funding_timeout_ms + remaining_ms) / MAX_LAG_DIVISOR)
}

struct AppliedPage {
    page: EventPage,
    /// After an error the books are already rewound, so no other task sees a partly applied page.
    result: Result<(), BooksError>,
    update: BooksUpdate,
    progress: Progress,
    /// Present if the page settled a batch.
    checkpoint: Option<Checkpoint>,
    /// The id and the close time of the newest frozen batch, if it is unsettled or the page settled it.
    last_call: Option<(BatchId, u64)>,
}

impl AppliedPage {
    /// Returns whether the page is large, and neither changes how the next one is read nor makes a task wait for it.
    fn allows_overlap(&self) -> bool {
        let BooksUpdate { statements, has_funding_changed, has_epoch_changed, .. } = &self.update;
        self.page.frames.len() > INLINE_PAGE_BYTES
            && self.result.is_ok()
            && statements.is_empty()
            && !(*has_funding_changed || *has_epoch_changed)
            // `adopt_expired_rows` would read the books.
            && self.update.recorded.iter().all(|it| ExpiredRow::list_recorded(it).is_empty())
    }
}

async fn apply_page(
    context: &Arc<Context>,
    mut books: OwnedRwLockWriteGuard<Books>,
    page: EventPage,
) -> AppliedPage {
    let is_quick = page.frames.len() <= INLINE_PAGE_BYTES && !books.is_statement_due();
    let (observer, previous) = (context.observer.clone(), *context.progress.borrow());
    let (identity, history_epoch) = (*context.identity.lock(), context.history_epoch);
    books.set_parameters(context.directory.get().parameters());
    let apply = move || {
        let mut update = BooksUpdate::default();
        let result = books
            .apply_page(&page.frames, page.through_index, observer.as_deref(), &mut update)
            .and_then(|()| check_statements_complete(&books, &identity));
        let mut current_index = previous.current_index;
        if result.is_err() {
            books.rewind();
            current_index = LogIndex::MAX;
        }
        let checkpoint =
            (!update.statements.is_empty()).then(|| books.copy_checkpoint(history_epoch));
        let progress = Progress::new(&books, Some(previous.held), current_index);
        let settled = update.statements.last().map(|it| &it.certified.certificate.result);
        let last_call =
            (books.list_calls().last().map(|it| (it.call.batch_id, it.call.close_time_ms)))
                .or(settled.map(|it| (it.batch_id, it.close_time_ms)));
        AppliedPage { page, result, update, progress, checkpoint, last_call }
    };
    if is_quick { apply() } else { context.disk.environment.run_blocking(apply).await }
}

/// A replica that sends only heartbeats fails no other check.
fn check_statements_complete(books: &Books, identity: &Identity) -> Result<(), BooksError> {
    let next_batch = books.get_first_unsettled_batch();
    if books.cursor() >= identity.log_index && next_batch <= identity.settled_batch {
        return Err(BooksError::MissingStatement(next_batch));
    }
    Ok(())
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
