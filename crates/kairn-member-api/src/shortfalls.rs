//! The member's shortfalls, and the exact reasons of a statement.

use std::{sync::Arc, time::Duration};

use kairn_member::{
    MemberNode,
    books::{RollExplanation, Shortfalls},
};
use kairn_protocol::{BatchResult, Statement};
use tokio::{sync::Mutex, time::Instant};

use super::error::ApiError;

/// With fewer pending trades, monitoring reuses no result.
const MIN_REUSING_TRADES: u64 = 100_000;
/// About 30 times as long as a scan takes for one trade.
const REUSE_US_PER_TRADE: u64 = 2;
const MAX_REUSE_TIME: Duration = Duration::from_secs(30);

/// The shortfalls for the metrics and the list of problems. A large backlog changes all the time, so each scrape
/// would scan it.
#[derive(Default)]
pub(super) struct RecentShortfalls(Mutex<Option<(Instant, Arc<Shortfalls>)>>);

impl RecentShortfalls {
    /// Returns a result of [`read_shortfalls`] that is at most [`MAX_REUSE_TIME`] old.
    pub async fn read_recent(&self, node: &MemberNode) -> Arc<Shortfalls> {
        let pending_count = node.context().books.read().await.count_pending();
        self.reuse_or_scan(pending_count, read_shortfalls(node)).await
    }

    async fn reuse_or_scan(
        &self,
        pending_count: u64,
        scan: impl Future<Output = Arc<Shortfalls>>,
    ) -> Arc<Shortfalls> {
        let max_age = Duration::from_micros(pending_count * REUSE_US_PER_TRADE).min(MAX_REUSE_TIME);
        let mut last = self.0.lock().await;
        last.take_if(|(time, _)| pending_count < MIN_REUSING_TRADES || time.elapsed() >= max_age);
        if let Some((_, shortfalls)) = &*last {
            return shortfalls.clone();
        }
        let shortfalls = scan.await;
        last.insert((Instant::now(), shortfalls)).1.clone()
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn result_is_reused_only_for_a_large_backlog_and_a_bounded_time() {
        let (recent, mut scans) = (RecentShortfalls::default(), Vec::new());
        let reads =
            [(0, 10), (0, 10), (1, 1_000_000), (1, 1_000_000), (29, u32::MAX), (1, u32::MAX)];
        for (index, (delay_seconds, pending_count)) in reads.into_iter().enumerate() {
            tokio::time::sleep(Duration::from_secs(delay_seconds)).await;
            let scan = async {
                scans.push(index);
                Arc::default()
            };
            recent.reuse_or_scan(pending_count.into(), scan).await;
        }
        assert_eq!(scans, [0, 1, 3, 5]);
    }
}
