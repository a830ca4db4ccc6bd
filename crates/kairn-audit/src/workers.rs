//! Runs independent jobs on the calling thread, or on a pool if the caller asked for one.

use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

#[derive(Clone, Default)]
pub(crate) struct Workers(Option<Arc<ThreadPool>>);

impl Workers {
    /// If the pool cannot start, jobs run on the calling thread, with the same results.
    pub(crate) fn new(thread_count: usize) -> Self {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count);
        Self((thread_count > 1).then(|| builder.build().ok().map(Arc::new)).flatten())
    }

    /// Returns the results in the order of `items`.
    pub(crate) fn map_items<T: Send, R: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        job: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let Some(pool) = &self.0 else { return items.into_iter().map(job).collect() };
        let items: Vec<T> = items.into_iter().collect();
        pool.install(|| items.into_par_iter().with_max_len(1).map(job).collect())
    }

    /// Runs `consume` on another thread beside `produce`, or after it if there is no pool.
    pub(crate) fn run_pipeline<P, C: Send>(
        &self,
        produce: impl FnOnce() -> P,
        consume: impl FnOnce() -> C + Send,
    ) -> (P, C) {
        if self.0.is_none() {
            return (produce(), consume());
        }
        std::thread::scope(|scope| {
            let consumer = scope.spawn(consume);
            (produce(), consumer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    pub(crate) fn sort_items<T: Ord + Send>(&self, items: &mut [T]) {
        match &self.0 {
            Some(pool) => pool.install(|| items.par_sort_unstable()),
            None => items.sort_unstable(),
        }
    }

    /// Returns the error of the earliest item that has one.
    pub(crate) fn try_map_items<T: Send, R: Send, E: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        job: impl Fn(T) -> Result<R, E> + Send + Sync,
    ) -> Result<Vec<R>, E> {
        self.map_items(items, job).into_iter().collect()
    }
}
