//! Lets concurrent requests share one scan of the books, so that the queue of scans stays short.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

#[derive(Default)]
pub(super) struct SharedScan<T> {
    /// The key and the result of the scan that has not started yet.
    next_scan: Mutex<(usize, Weak<OnceCell<T>>)>,
    /// Held during a scan.
    scan_lock: tokio::sync::Mutex<()>,
}

impl<T: Clone> SharedScan<T> {
    /// Returns the result of a scan that starts after this call: `scan`, or that of another caller with the
    /// same `key`.
    pub async fn run_scan(&self, key: usize, scan: impl Future<Output = T>) -> T {
        let result = {
            let mut next_scan = self.next_scan.lock();
            let result = next_scan.1.upgrade().filter(|_| next_scan.0 == key).unwrap_or_default();
            *next_scan = (key, Arc::downgrade(&result));
            result
        };
        let start_scan = || async {
            let _guard = self.scan_lock.lock().await;
            self.next_scan.lock().1 = Weak::new();
            scan.await
        };
        result.get_or_init(start_scan).await.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    /// Runs a caller for each arrival time, key and timeout, in milliseconds. A scan takes 10 ms. Returns the
    /// start time of each caller's scan, unless the caller timed out.
    async fn run_callers(callers: &[(u64, usize, u64)]) -> Vec<Option<u128>> {
        let (shared, start) = (SharedScan::default(), Instant::now());
        let run_caller = async |&(arrival_ms, key, timeout_ms)| {
            sleep(Duration::from_millis(arrival_ms)).await;
            let scan = async {
                let start_ms = start.elapsed().as_millis();
                sleep(Duration::from_millis(10)).await;
                start_ms
            };
            timeout(Duration::from_millis(timeout_ms), shared.run_scan(key, scan)).await.ok()
        };
        join_all(callers.iter().map(run_caller)).await
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_the_first_scan_that_starts_after_their_arrival() {
        let callers = [0, 1, 2, 9, 11, 19, 40].map(|arrival_ms| (arrival_ms, 0, 100));
        assert_eq!(run_callers(&callers).await, [0, 10, 10, 10, 20, 20, 40].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn callers_with_different_keys_share_no_scan() {
        let callers = [(0, 0, 100), (1, 0, 100), (2, 1, 100), (3, 1, 100)];
        assert_eq!(run_callers(&callers).await, [0, 10, 20, 20].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn another_caller_repeats_a_cancelled_scan() {
        let callers = [(0, 0, 100), (1, 0, 14), (2, 0, 100)];
        assert_eq!(run_callers(&callers).await, [Some(0), None, Some(15)]);
    }
}
