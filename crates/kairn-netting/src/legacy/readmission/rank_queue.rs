//! A priority queue that sorts its lowest ranks a run at a time. Unlike a binary heap of a million
//! ranks, it reads memory in order, and it knows which ranks come next, so their trades can be prefetched.

use std::{cmp::Reverse, collections::BinaryHeap};

/// A debit's rank: its priority, then its score, then the complement of its graph index.
pub(super) type Rank = u128;

const FIRST_RUN_LENGTH: usize = 16;
/// Each run is this many times longer than the last, up to this fraction of the unsorted ranks.
const RUN_FACTOR: usize = 8;

#[derive(Default)]
pub(super) struct RankQueue {
    /// In descending order. It is empty only if the queue is.
    run: Vec<Rank>,
    /// The pushed ranks that are below the first of `run`.
    pushed: BinaryHeap<Reverse<Rank>>,
    /// All other ranks. None is below the first of `run`.
    unsorted: Vec<Rank>,
    run_length: usize,
}

impl RankQueue {
    pub fn replace_ranks(&mut self, ranks: impl Iterator<Item = Rank>) {
        self.run.clear();
        self.pushed.clear();
        self.unsorted.clear();
        self.unsorted.extend(ranks);
        self.run_length = 0;
        self.sort_next_run();
    }

    #[inline]
    pub fn peek(&self) -> Option<Rank> {
        let rank = *self.run.last()?;
        Some(self.pushed.peek().map_or(rank, |Reverse(pushed)| rank.min(*pushed)))
    }

    #[inline]
    pub fn pop(&mut self) -> Option<Rank> {
        let rank = self.peek()?;
        if self.run.pop_if(|last| *last == rank).is_none() {
            self.pushed.pop();
        } else if self.run.is_empty() {
            self.sort_next_run();
        }
        Some(rank)
    }

    #[inline]
    pub fn push(&mut self, rank: Rank) {
        match self.run.first() {
            None => self.run.push(rank),
            Some(highest) if rank < *highest => self.pushed.push(Reverse(rank)),
            Some(_) => self.unsorted.push(rank),
        }
    }

    /// Returns most of the ranks that are popped next, the lowest last.
    #[inline]
    pub fn get_run(&self) -> &[Rank] {
        &self.run
    }

    fn sort_next_run(&mut self) {
        let max_length = self.unsorted.len() / RUN_FACTOR;
        self.run_length = (RUN_FACTOR * self.run_length).min(max_length).max(FIRST_RUN_LENGTH);
        let start = self.unsorted.len().saturating_sub(self.run_length);
        if start > 0 {
            self.unsorted.select_nth_unstable_by_key(start, |rank| Reverse(*rank));
        }
        self.run.extend(self.unsorted.drain(start..));
        self.run.sort_unstable_by_key(|rank| Reverse(*rank));
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn pops_in_the_order_of_a_binary_heap() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut queue = RankQueue::default();
        for length in [0, 1, 16, 17, 20_000, 200, 3000] {
            let ranks = (0..length).map(|_| Reverse(rng.random_range(0..5000)));
            let mut expected: BinaryHeap<Reverse<Rank>> = ranks.collect();
            queue.replace_ranks(expected.iter().map(|rank| rank.0));
            for _ in 0..15_000 {
                if rng.random_ratio(1, 3) {
                    let rank = rng.random_range(0..5000);
                    queue.push(rank);
                    expected.push(Reverse(rank));
                } else {
                    assert_eq!(queue.pop(), expected.pop().map(|rank| rank.0));
                }
            }
        }
    }
}
