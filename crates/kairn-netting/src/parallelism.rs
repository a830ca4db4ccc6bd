//! The choice between the calling thread and rayon. It never changes a result.

use rayon::prelude::*;

/// Below this many trades, waking other threads costs more than it saves.
const MIN_PARALLEL_TRADES: usize = 32_768;

/// The threads that a computation may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parallelism {
    /// Only the calling thread. No rayon pool is created or used.
    Sequential,
    /// Rayon's current pool, if the batch is large enough to gain from it.
    CurrentPool,
}

impl Parallelism {
    /// Returns the parallelism that is worth using for a batch of `trade_count` trades.
    pub(crate) fn limit_to(self, trade_count: usize) -> Self {
        if trade_count < MIN_PARALLEL_TRADES || self.get_thread_count() == 1 {
            Self::Sequential
        } else {
            self
        }
    }

    pub(crate) fn get_thread_count(self) -> usize {
        match self {
            Self::Sequential => 1,
            Self::CurrentPool => rayon::current_num_threads(),
        }
    }

    /// Applies `function` to each item, and returns the results in the order of `items`.
    pub fn map<T: Send, R: Send>(
        self,
        items: impl IntoIterator<Item = T>,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        match self {
            Self::Sequential => items.into_iter().map(function).collect(),
            Self::CurrentPool => {
                Vec::from_iter(items).into_par_iter().with_max_len(1).map(function).collect()
            }
        }
    }

    /// Sorts `items`, on several threads only if there are very many. Equal items must be identical.
    pub fn sort_items<T: Send + Ord>(self, items: &mut [T]) {
        // The sort of the standard library is about twice as fast on each thread as that of rayon.
        match self.limit_to(items.len() / 16) {
            Self::Sequential => items.sort_unstable(),
            Self::CurrentPool => {
                let (lower, _, upper) = items.select_nth_unstable(items.len() / 2);
                self.join(|| self.sort_items(lower), || self.sort_items(upper));
            }
        }
    }

    /// Calls both functions, and returns their results.
    pub(crate) fn join<A: Send, B: Send>(
        self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self {
            Self::Sequential => (first(), second()),
            Self::CurrentPool => rayon::join(first, second),
        }
    }

    /// Returns `length` copies of `value`. The page faults of a large vector cost as much as the
    /// computation that fills it, so they are spread over the threads too.
    pub(crate) fn allocate<T: Copy + Send + Sync>(self, value: T, length: usize) -> Vec<T> {
        match self {
            Self::Sequential => vec![value; length],
            Self::CurrentPool => rayon::iter::repeat_n(value, length).collect(),
        }
    }
}
