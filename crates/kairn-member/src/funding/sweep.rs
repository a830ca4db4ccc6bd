//! The task that keeps the ledger's sweep threshold equal to the policy's.
//!
//! The ledger makes the withdrawal, so it applies once, whichever node is active or down; see `journal/sweep.md`.

use std::sync::Arc;

use kairn_protocol::Command;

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
        // After a loss of data, the first batch may end a day whose lost sweep the issuer has paid out already.
        let is_recovering = books.is_member_recovering()
            || books.checkpoint().history_epoch().is_some_and(|it| it != context.history_epoch);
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
