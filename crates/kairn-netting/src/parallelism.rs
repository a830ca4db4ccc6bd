//! The choice between the calling thread and rayon. It never changes a result.

use std::{cmp::Reverse, mem::MaybeUninit, sync::Mutex};

use rayon::prelude::*;

/// Below this many trades, waking other threads costs more than it saves.
const MIN_PARALLEL_TRADES: usize = 32_768;
const PAGE_BYTES: usize = 1 << 12;
const HUGE_PAGE_BYTES: usize = 1 << 21;
/// The allocator nearly always serves a smaller buffer from memory that was used before.
const MIN_TOUCHED_BYTES: usize = 1 << 24;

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

    /// Like [`Self::map`], for items of very uneven cost. `get_size` estimates that cost from an item's index.
    ///
    /// The largest items start first. Work stealing alone may start one last, and then waits for it.
    pub fn map_largest_first<T: Send, R: Send>(
        self,
        items: impl IntoIterator<Item = T>,
        get_size: impl Fn(usize) -> usize,
        function: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        if self == Self::Sequential {
            return self.map(items, function);
        }
        let mut jobs = Vec::from_iter(items.into_iter().enumerate());
        let mut results = Vec::from_iter(jobs.iter().map(|_| None));
        jobs.sort_by_cached_key(|(index, _)| Reverse(get_size(*index)));
        let queue = Mutex::new(jobs.into_iter());
        let take_job = || queue.lock().expect("no job runs under the lock").next();
        let thread_results = self.map(0..self.get_thread_count(), |_| {
            Vec::from_iter(std::iter::from_fn(take_job).map(|(index, it)| (index, function(it))))
        });
        for (index, result) in thread_results.into_iter().flatten() {
            results[index] = Some(result);
        }
        results.into_iter().flatten().collect()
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

    /// Writes to each page of `memory`, if it is large. A page fault costs more than filling the page, so
    /// one thread can then fill it several times as fast.
    pub fn touch_pages(self, memory: &mut [MaybeUninit<u8>]) {
        if self == Self::CurrentPool && memory.len() >= MIN_TOUCHED_BYTES {
            self.map(memory.chunks_mut(HUGE_PAGE_BYTES), |chunk| {
                chunk.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
            });
        }
    }

    /// Calls both functions, and returns their results.
    pub fn join<A: Send, B: Send>(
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
