//! Everything that a workload's members and issuers send, as one sequence in time order.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use kairn_protocol::{Deposit, Instruction, MemberId, TradeId};
use kairn_scenario::ScheduledTrade;

use super::{PlannedSubmission, Workload};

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
    /// Returns the submissions of all members in time order.
    pub(crate) fn merge_submissions(&self) -> impl Iterator<Item = PlannedSubmission> + use<> {
        let mut sources =
            Vec::from_iter(self.iter_members().map(|it| self.generate_submissions(it).peekable()));
        let mut next_times: BinaryHeap<_> = (sources.iter_mut().enumerate())
            .filter_map(|(index, source)| Some(Reverse((source.peek()?.trade.time_us, index))))
            .collect();
        std::iter::from_fn(move || {
            let Reverse((_, index)) = next_times.pop()?;
            let submission = sources[index].next()?;
            next_times.extend(sources[index].peek().map(|it| Reverse((it.trade.time_us, index))));
            Some(submission)
        })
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
