//! The task that keeps the ledger's sweep threshold equal to the policy's.
//!
//! The ledger makes the withdrawal, so it applies once, whichever node is active or down; see `journal/sweep.md`.

use std::sync::Arc;

use kairn_protocol::{Command, HistoryEpochId};

use crate::{MemberError, context::Context};

pub async fn register_sweep_threshold(
    context: Arc<Context>,
    threshold: Option<u64>,
) -> Result<(), MemberError> {
    let mut has_warned = false;
    loop {
        context.wait_until_acting().await;
        let books = context.books.read().await;
        let (registered, settled_batch) = (books.get_sweep_threshold(), books.settled_batch());
        // After a loss of data, the restored day may be one whose lost sweep the issuer has paid out already. It has ended,
        // or is before its cut-off, only once an open batch of the new history has settled.
        let checkpoint = books.checkpoint();
        let awaits_open_batch = context.history_epoch != HistoryEpochId::default()
            && registered.is_none()
            && (checkpoint.history_epoch() != Some(context.history_epoch)
                || checkpoint.get_business_day().is_some_and(|day| !day.is_open));
        let is_recovering = books.is_member_recovering() || awaits_open_batch;
        let has_calendar = books.get_business_day().is_some();
        drop(books);
        if threshold.is_some() && !has_calendar && !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                "funding.sweep_threshold has no effect until the network has a calendar"
            );
        }
        if registered != threshold && !is_recovering {
            context.send_policy_command(Command::SetSweepThreshold(threshold), None).await?;
            context.wait_for_books().await?;
        }
        context.wait_for_progress(|progress| progress.settled_batch > settled_batch).await;
    }
}
