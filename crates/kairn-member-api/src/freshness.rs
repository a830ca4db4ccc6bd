//! Keeps the node from presenting books that lack what it has confirmed, or that have fallen behind.

use std::{sync::atomic::Ordering, time::Duration};

use kairn_protocol::{Identity, LogIndex};
use tokio::time::timeout;

use kairn_member::MemberNode;

use super::error::ApiError;

/// How long a request waits to learn whether the network answers.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a response waits for the books.
pub(super) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` once `node` has stopped. A key rotation stops it, and its books then no longer advance.
pub(super) async fn run_until_stopped<T>(
    node: &MemberNode,
    future: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        result = future => Some(result),
        _ = node.wait_for_failure() => None,
    }
}

/// Like [`run_until_stopped`], and also returns `None` after `duration`.
pub(super) async fn wait_while_running<T>(
    node: &MemberNode,
    duration: Duration,
    future: impl Future<Output = T>,
) -> Option<T> {
    run_until_stopped(node, timeout(duration, future)).await?.ok()
}

/// Fails soon if the books are catching up, or if the network does not answer.
pub(super) async fn fetch_log_end(node: &MemberNode) -> Result<LogIndex, ApiError> {
    node.is_ready().then_some(()).ok_or_else(ApiError::books_behind)?;
    Ok(node.client().with_timeout(PROBE_TIMEOUT).get_identity().await?.log_index)
}

/// Waits until the books have each trade that is accepted now.
pub(super) async fn wait_for_accepted_trades(
    node: &MemberNode,
    duration: Duration,
) -> Result<(), ApiError> {
    let caught_up = wait_while_running(node, duration, node.context().wait_for_log_end()).await;
    Ok(caught_up.ok_or_else(ApiError::books_behind)?.map(drop)?)
}

/// Lets the books catch up, so that the caller's next read shows the effect of its commands. If they
/// do not in time, it returns false, and reads fail until they have.
pub(super) async fn wait_for_own_commands(node: &MemberNode) -> bool {
    if let Ok(Ok(())) = timeout(CATCH_UP_TIMEOUT, node.context().wait_for_books()).await {
        return true;
    }
    let node = node.clone();
    node.context().late_command_count.fetch_add(1, Ordering::SeqCst);
    tokio::spawn(async move {
        tokio::select! {
            Ok(()) = node.context().wait_for_books() => {
                node.context().late_command_count.fetch_sub(1, Ordering::SeqCst);
            }
            _ = node.wait_for_failure() => {}
        }
    });
    false
}

/// Returns whether the books have caught up since the start, and show every confirmed command, including
/// those that another node confirmed before this one's claim.
pub(super) fn are_books_readable(node: &MemberNode) -> bool {
    let context = node.context();
    let claim_index = context.role.get_state().claim_index;
    node.is_ready()
        && context.progress.borrow().cursor >= claim_index
        && context.late_command_count.load(Ordering::SeqCst) == 0
}

/// Returns whether the books reach the end of the log, as `identity` gives it, in time.
pub(super) async fn wait_for_network(node: &MemberNode, identity: &Identity) -> bool {
    let caught_up = node.context().wait_for_progress(|it| it.cursor >= identity.log_index);
    timeout(CATCH_UP_TIMEOUT, caught_up).await.is_ok()
}

/// Returns whether the books are readable, and not known to have fallen behind. It waits only if they
/// lack more than the newest statement.
pub(super) async fn is_node_ready(node: &MemberNode, identity: Option<Identity>) -> bool {
    let settled_batch = node.context().progress.borrow().settled_batch;
    match identity.filter(|identity| settled_batch.next() < identity.settled_batch) {
        _ if !are_books_readable(node) => false,
        Some(identity) => wait_for_network(node, &identity).await,
        None => true,
    }
}
