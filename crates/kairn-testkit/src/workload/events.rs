//! Everything that a workload's members and issuers send, as one sequence in time order.

use std::collections::BTreeMap;

use kairn_protocol::{Deposit, Instruction, MemberId, TradeId};
use kairn_scenario::ScheduledTrade;
use rayon::prelude::*;

use super::{PlannedSubmission, Workload, spec::MIN_BACKLOG_RATE};

/// The most trades, on average, that are generated at once.
const SLICE_TRADES: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkloadEvent {
    Submission(ScheduledTrade),
    Deposit { time_us: u64, deposit: Deposit },
    Instruction { time_us: u64, member: MemberId, trade_id: TradeId, instruction: Instruction },
}

impl WorkloadEvent {
    pub fn get_time_us(&self) -> u64 {
        match *self {
            Self::Submission(ScheduledTrade { time_us, .. })
            | Self::Deposit { time_us, .. }
            | Self::Instruction { time_us, .. } => time_us,
        }
    }
}

impl Workload {
    /// Returns the submissions of all members in time order, and at equal times in order of member.
    ///
    /// It generates a slice of time for one member after another, in parallel. A merge that takes one
    /// submission at a time would miss the cache in each member's generator.
    pub(crate) fn merge_submissions(&self) -> impl Iterator<Item = PlannedSubmission> + use<> {
        let mut sources =
            Vec::from_iter(self.iter_members().map(|it| self.generate_submissions(it).peekable()));
        let slice_us = (SLICE_TRADES * 1_000_000).div_ceil(self.spec.rate.max(MIN_BACKLOG_RATE));
        let generate_slice = move || {
            let start_us =
                sources.iter_mut().filter_map(|it| Some(it.peek()?.trade.time_us)).min()?;
            let is_due = |it: &PlannedSubmission| it.trade.time_us < start_us + slice_us;
            let parts: Vec<Vec<_>> = (sources.par_iter_mut())
                .map(|source| std::iter::from_fn(|| source.next_if(is_due)).collect())
                .collect();
            let mut order = Vec::with_capacity(parts.iter().map(Vec::len).sum());
            for (part_index, part) in (0u32..).zip(&parts) {
                let keys =
                    (0u32..).zip(part).map(|(index, it)| (it.trade.time_us, part_index, index));
                order.extend(keys);
            }
            order.sort_unstable();
            Some(
                order.into_iter().map(move |(_, part, index)| parts[part as usize][index as usize]),
            )
        };
        std::iter::from_fn(generate_slice).flatten()
    }

    /// Returns the submissions, deposits and instructions of the whole market, through the drain, in
    /// time order. [`Self::build_scenario`] has the opening balances, and [`Self::is_two_sided`] says
    /// whether the agreements are matched. They are the whole workload only if
    /// [`Self::has_plain_funding`].
    pub fn generate_events(&self) -> impl Iterator<Item = WorkloadEvent> + use<> {
        let mut submissions = self.merge_submissions().peekable();
        let deposits = self.generate_deposits().flat_map(|scheduled| {
            let time_us = scheduled.time_us;
            scheduled.deposits.into_iter().map(move |it| (time_us, it))
        });
        let mut deposits = deposits.peekable();
        // By time, and then by the order in which they became known.
        let (mut instructions, mut instruction_count) = (BTreeMap::new(), 0u64);
        std::iter::from_fn(move || {
            let submission_us = submissions.peek().map_or(u64::MAX, |it| it.trade.time_us);
            let instruction_us =
                instructions.keys().next().map_or(u64::MAX, |(time_us, _)| *time_us);
            let max_deposit_us = submission_us.min(instruction_us);
            if let Some((time_us, deposit)) = deposits.next_if(|it| it.0 <= max_deposit_us) {
                return Some(WorkloadEvent::Deposit { time_us, deposit });
            }
            if instruction_us <= submission_us {
                return instructions.pop_first().map(|(_, event)| event);
            }
            let PlannedSubmission { trade, follow_up } = submissions.next()?;
            let (member, trade_id) = (trade.submitter, trade.trade_id);
            for (time_us, instruction) in
                follow_up.into_iter().flat_map(|it| it.iter_instructions(trade.time_us))
            {
                instruction_count += 1;
                let event = WorkloadEvent::Instruction { time_us, member, trade_id, instruction };
                instructions.insert((time_us, instruction_count), event);
            }
            Some(WorkloadEvent::Submission(trade))
        })
    }
}
