//! The member's shortfalls, and the exact reasons of a statement.

use std::sync::Arc;

use kairn_member::{
    MemberNode,
    books::{RollExplanation, Shortfalls},
};
use kairn_protocol::{BatchResult, Statement};

use super::error::ApiError;

/// It scans the backlog only if that has changed, and without the books' lock.
pub(super) async fn read_shortfalls(node: &MemberNode) -> Arc<Shortfalls> {
    let books = node.context().books.read().await;
    if let Some(shortfalls) = books.get_cached_shortfalls() {
        return shortfalls;
    }
    let scan = books.prepare_shortfalls();
    drop(books);
    node.context().disk.environment.run_blocking(scan).await
}

/// Gives a statement that the books have passed the reasons and the shortfalls that they computed for it. This may
/// wait until the statement is on disk. If its files were removed, the certified reasons stay.
pub(super) async fn explain_statement(
    node: &MemberNode,
    result: &BatchResult,
    statement: &mut Statement,
) -> Result<(), ApiError> {
    if !RollExplanation::is_needed(statement, result.rules()) {
        return Ok(());
    }
    let (context, batch_id) = (node.context(), result.batch_id);
    let mut explanation = context.books.read().await.get_explanation(batch_id);
    if explanation.is_none() {
        let date = result.get_business_date();
        let mut archived_batch = context.archived_batch.subscribe();
        let read = || context.disk.run(move |disk| disk.read_statement(date, batch_id));
        let is_archived = *archived_batch.borrow() >= batch_id;
        let mut record = read().await.ok().flatten();
        if record.is_none() && !is_archived {
            drop(archived_batch.wait_for(|archived| *archived >= batch_id).await);
            record = read().await?;
        }
        explanation = record.and_then(|record| record.detail.get_explanation().cloned());
    }
    explanation.map_or(Ok(()), |it| it.apply_to(statement).map_err(ApiError::internal))
}
