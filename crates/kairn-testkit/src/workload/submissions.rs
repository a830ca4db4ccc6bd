//! One member's submissions in `market` and `gridlock`, merged from its pairs in time order.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::RangeInclusive,
};

use kairn_protocol::{Instruction, MemberId};
use kairn_scenario::ScheduledTrade;

use super::{
    Workload,
    pairs::{PairBatch, PairRange, TradeSeed},
};

/// An instruction is due at least this long after the submission or the instruction before it, because
/// a scenario's times are whole milliseconds.
const MIN_INSTRUCTION_GAP_US: u64 = 1000;

/// One party's submission of a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedSubmission {
    pub trade: ScheduledTrade,
    pub follow_up: Option<FollowUp>,
}

/// What the submitter instructs for a trade, once that has its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowUp {
    has_hold: bool,
    is_cancelled: bool,
    end_time_us: u64,
}

impl From<ScheduledTrade> for PlannedSubmission {
    fn from(trade: ScheduledTrade) -> Self {
        Self { trade, follow_up: None }
    }
}

impl FollowUp {
    /// Returns the times and instructions that follow a submission at `time_us`, in order.
    pub fn iter_instructions(self, time_us: u64) -> impl Iterator<Item = (u64, Instruction)> {
        let hold_time_us = time_us + MIN_INSTRUCTION_GAP_US;
        let end_time_us = self.end_time_us.max(hold_time_us + MIN_INSTRUCTION_GAP_US);
        let last = if self.is_cancelled { Instruction::Cancel } else { Instruction::Release };
        let hold = self.has_hold.then_some((hold_time_us, Instruction::Hold));
        hold.into_iter().chain([(end_time_us, last)])
    }
}

pub(super) struct PairSubmissions {
    workload: Workload,
    member: MemberId,
    remaining_batches: RangeInclusive<u64>,
    batch: PairBatch,
    /// The member's ranges in `batch`, each with its next ordinal and that trade's seed.
    cursors: Vec<(PairRange, u64, TradeSeed)>,
    /// The time and the index of each cursor that has a trade left.
    next_times: BinaryHeap<Reverse<(u64, u32)>>,
    /// The trades whose first submission is past, with the time of the member's own.
    second_submissions: BinaryHeap<Reverse<(u64, TradeSeed)>>,
}

impl PairSubmissions {
    pub fn new(workload: Workload, member: MemberId, batches: RangeInclusive<u64>) -> Self {
        let (cursors, next_times, second_submissions) = Default::default();
        Self {
            batch: workload.build_pair_batch(*batches.start()),
            workload,
            member,
            remaining_batches: batches,
            cursors,
            next_times,
            second_submissions,
        }
    }

    fn start_batch(&mut self, batch: u64) {
        let (workload, member) = (&self.workload, self.member);
        self.batch = workload.build_pair_batch(batch);
        let batch = &self.batch;
        let others = workload.iter_members().filter(|_| workload.is_two_sided());
        let received = others.filter_map(|first| workload.find_pair_range(batch, first, member));
        self.cursors.clear();
        for range in workload.iter_pair_ranges(batch, member).chain(received) {
            let (ordinal, index) = (range.ordinals.start, self.cursors.len() as u32);
            let seed = workload.derive_seed(batch, &range, ordinal);
            self.next_times.push(Reverse((seed.time_us, index)));
            self.cursors.push((range, ordinal, seed));
        }
    }

    /// Returns the earliest remaining trade of the batch, unless that is after `max_time_us`.
    #[inline]
    fn take_seed(&mut self, max_time_us: u64) -> Option<TradeSeed> {
        let mut next = self.next_times.peek_mut().filter(|next| next.0.0 <= max_time_us)?;
        let (range, ordinal, seed) = &mut self.cursors[next.0.1 as usize];
        let taken = *seed;
        *ordinal += 1;
        if *ordinal < range.ordinals.end {
            *seed = self.workload.derive_seed(&self.batch, range, *ordinal);
            next.0.0 = seed.time_us;
        } else {
            PeekMut::pop(next);
        }
        Some(taken)
    }

    #[inline]
    fn build_submission(&self, seed: &TradeSeed, time_us: u64) -> PlannedSubmission {
        let has_hold = seed.first == self.member;
        let hold = self.workload.find_hold(seed).filter(|hold| has_hold || hold.is_cancelled);
        PlannedSubmission {
            trade: self.workload.derive_submission(seed, self.member, time_us),
            follow_up: hold.map(|it| FollowUp {
                has_hold,
                is_cancelled: it.is_cancelled,
                end_time_us: it.end_time_us,
            }),
        }
    }
}

impl Iterator for PairSubmissions {
    type Item = PlannedSubmission;

    fn next(&mut self) -> Option<PlannedSubmission> {
        loop {
            while self.next_times.is_empty()
                && let Some(batch) = self.remaining_batches.next()
            {
                self.start_batch(batch);
            }
            let second_time_us = self.second_submissions.peek().map_or(u64::MAX, |it| it.0.0);
            let Some(seed) = self.take_seed(second_time_us) else {
                let Reverse((time_us, seed)) = self.second_submissions.pop()?;
                return Some(self.build_submission(&seed, time_us));
            };
            if seed.first == self.member {
                return Some(self.build_submission(&seed, seed.time_us));
            }
            let time_us = self.workload.compute_second_time_us(&seed);
            self.second_submissions.push(Reverse((time_us, seed)));
        }
    }
}
