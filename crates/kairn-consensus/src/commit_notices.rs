//! Omits the appends without entries by which Raft announces each commit.
//!
//! Under load the next entry follows within milliseconds and announces the commit too. That halves
//! the messages between replicas; see `journal/replica-cost.md`.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::time::{Instant, timeout_at};

/// After entries that were at most this far apart, the next one is expected as soon.
pub(crate) const BUSY_INTERVAL: Duration = Duration::from_millis(8);
/// The entries in a row that show a load, and not only the close of a batch.
const MIN_BUSY_ENTRIES: u32 = 3;

/// Drops each of `appends` for which `is_notice` holds, if another append is expected and follows.
/// openraft matches replies to appends by log id, so it needs no reply to those.
pub(crate) fn omit_commit_notices<T: Send>(
    appends: impl Stream<Item = T> + Send + Unpin,
    is_notice: fn(&T) -> bool,
) -> impl Stream<Item = T> + Send {
    let seed = (appends.fuse(), Instant::now(), 0u32);
    stream::unfold(seed, move |(mut appends, mut deadline, mut entry_count)| async move {
        let mut append = appends.next().await?;
        while is_notice(&append)
            && entry_count >= MIN_BUSY_ENTRIES
            && Instant::now() < deadline
            && let Ok(Some(next)) = timeout_at(deadline, appends.next()).await
        {
            append = next;
        }
        if !is_notice(&append) {
            let now = Instant::now();
            entry_count = if now <= deadline { entry_count.saturating_add(1) } else { 1 };
            deadline = now + BUSY_INTERVAL;
        }
        Some((append, (appends, deadline, entry_count)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn omits_notices_between_frequent_entries_and_sends_the_last() {
        let start = Instant::now();
        // Each append is its time in milliseconds. The multiples of 5 have entries.
        let appends =
            stream::iter([0, 2, 5, 7, 10, 12, 15, 16, 17, 100, 102]).then(async |time_ms| {
                tokio::time::sleep_until(start + Duration::from_millis(time_ms)).await;
                time_ms
            });
        let sent = omit_commit_notices(appends.boxed(), |time_ms| time_ms % 5 != 0);
        let sent: Vec<_> = sent.map(|it| (it, start.elapsed().as_millis())).collect().await;
        let expected =
            [(0, 0), (2, 2), (5, 5), (7, 7), (10, 10), (15, 15), (17, 23), (100, 100), (102, 102)];
        assert_eq!(sent, expected);
    }
}
