//! Runs jobs on the thread pool, and takes their results in the order in which they started.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        mpsc::{Receiver, sync_channel},
    },
};

/// The result of a job on the thread pool.
pub struct Job<T>(Receiver<T>);

impl<T: Send + 'static> Job<T> {
    pub fn spawn(compute: impl FnOnce() -> T + Send + 'static) -> Self {
        let (sender, receiver) = sync_channel(1);
        // The receiver is gone only if nobody needs the result any more.
        rayon::spawn_fifo(move || drop(sender.send(compute())));
        Self(receiver)
    }

    /// Blocks, so it must not be called on the thread pool.
    pub fn wait_for_result(self) -> T {
        self.0.recv().expect("a panic on the thread pool aborts the process")
    }
}

/// Like [`Iterator::map`], but computes two items per thread of the pool ahead of the consumer.
pub(crate) fn map_ahead<I: Send + 'static, T: Send + 'static>(
    items: impl Iterator<Item = I>,
    compute: impl Fn(I) -> T + Send + Sync + 'static,
) -> impl Iterator<Item = T> {
    let compute = Arc::new(compute);
    let mut started = items.fuse().map(move |item| {
        let compute = Arc::clone(&compute);
        Job::spawn(move || compute(item))
    });
    let mut running = VecDeque::new();
    std::iter::from_fn(move || {
        running.extend(started.by_ref().take(2 * rayon::current_num_threads() - running.len()));
        running.pop_front().map(Job::wait_for_result)
    })
}
