//! What this replica observes of one batch's close.

use std::{collections::BTreeMap, time::Duration};

use kairn_ledger::AnswerState;
use kairn_protocol::{
    AnswerWait, BatchId, CloseMembers, CloseStep, CloseTimeline, MemberId, MemberTimes,
    MissingAnswer, ReplicaId, StepTime,
};
use tokio::time::Instant;

/// Converts instants to the time since a batch's scheduled close, which may precede this process.
#[derive(Clone, Copy)]
pub(super) struct CloseClock {
    pub anchor: Instant,
    /// The time from the scheduled close to `anchor`.
    pub anchor_offset: Duration,
}

impl CloseClock {
    pub fn to_offset_us(self, time: Instant) -> u64 {
        let offset = self.anchor_offset + time.saturating_duration_since(self.anchor);
        offset.as_micros().try_into().unwrap_or(u64::MAX)
    }
}

/// When each member completed a step. It keeps only the summary once it is closed.
#[derive(Default)]
pub(super) struct Completions {
    /// In ascending order.
    times_us: Vec<(u64, MemberId)>,
    members: BTreeMap<MemberId, u64>,
    summary: Option<MemberTimes>,
    is_closed: bool,
}

impl Completions {
    /// Returns whether this is the member's earliest time so far, which alone counts.
    pub fn add_time(&mut self, member: MemberId, time_us: u64) -> bool {
        if self.is_closed || self.members.get(&member).is_some_and(|known_us| *known_us <= time_us)
        {
            return false;
        }
        let times = &mut self.times_us;
        if self.members.insert(member, time_us).is_some() {
            times.retain(|it| it.1 != member);
        }
        times.insert(times.partition_point(|it| it.0 <= time_us), (time_us, member));
        let get_percentile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
        let (last_us, last_member) = get_percentile(100);
        let (p50_us, p90_us) = (get_percentile(50).0, get_percentile(90).0);
        let count = times.len() as u32;
        let tied_count = count - 1 - times.partition_point(|it| it.0 < last_us) as u32;
        self.summary =
            Some(MemberTimes { count, p50_us, p90_us, last_us, last_member, tied_count });
        true
    }

    /// Returns the last member, if it trailed every other, and by how much.
    pub fn get_last_delay_us(&self) -> Option<(MemberId, u64)> {
        let [(previous_us, _), (last_us, member)] = *self.times_us.last_chunk()?;
        (last_us > previous_us).then_some((member, last_us - previous_us))
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn close(&mut self) {
        *self = Self { summary: self.summary, is_closed: true, ..Self::default() };
    }
}

pub(super) struct CloseRecord {
    /// `None` if the replica replays the batch, whose times would then be those of the replay.
    pub clock: Option<CloseClock>,
    step_ends_us: [Option<u64>; CloseStep::ALL.len()],
    pub member_count: u32,
    pub answers: Completions,
    pub missing_answers: Vec<MissingAnswer>,
    pub verifications: Completions,
    is_funding_ready: bool,
}

impl CloseRecord {
    pub fn new(clock: Option<CloseClock>, member_count: u32) -> Self {
        Self {
            clock,
            step_ends_us: Default::default(),
            member_count,
            answers: Completions::default(),
            missing_answers: Vec::new(),
            verifications: Completions::default(),
            is_funding_ready: false,
        }
    }

    /// Only the first end of a step counts.
    pub fn end_step(&mut self, step: CloseStep, time: Instant) {
        let end_us = &mut self.step_ends_us[step as usize];
        *end_us = end_us.or(self.clock.map(|clock| clock.to_offset_us(time)));
    }

    pub fn get_step_end_us(&self, step: CloseStep) -> Option<u64> {
        self.step_ends_us[step as usize]
    }

    /// `is_ready` is `None` while the previous batch is unsettled, and else whether funding may close.
    pub fn observe_funding(
        &mut self,
        states: impl Iterator<Item = (MemberId, AnswerState)>,
        is_ready: Option<bool>,
        time: Instant,
    ) {
        self.is_funding_ready = is_ready == Some(true);
        self.missing_answers.clear();
        for (member, state) in states {
            let wait = match state {
                AnswerState::Answered => {
                    self.clock.map(|it| self.answers.add_time(member, it.to_offset_us(time)));
                    continue;
                }
                AnswerState::Awaited if !self.is_funding_ready => AnswerWait::Waiting,
                AnswerState::Awaited | AnswerState::NotAwaited => AnswerWait::NotAwaited,
            };
            self.missing_answers.push(MissingAnswer { member, wait });
        }
        if is_ready.is_some() {
            self.end_step(CloseStep::PreviousBatch, time);
        }
        match self.is_funding_ready {
            true => self.end_step(CloseStep::Funding, time),
            // A batch can cease to be ready, as during a pause.
            false => self.step_ends_us[CloseStep::Funding as usize] = None,
        }
    }

    /// `start` is when the replica began to apply `CloseFunding`. After a timeout, `Funding` lasts until then.
    pub fn close_funding(&mut self, start: Instant) {
        self.end_step(CloseStep::Funding, start);
        self.end_step(CloseStep::CloseCommit, start);
        let waiting = self.missing_answers.iter_mut().filter(|it| it.wait == AnswerWait::Waiting);
        waiting.for_each(|answer| answer.wait = AnswerWait::TimedOut);
        self.missing_answers.shrink_to_fit();
    }

    /// Returns each step that has ended, with its duration. A step whose end the replica did not see is
    /// part of the next one, so the durations have no gap.
    pub fn iter_steps(&self) -> impl Iterator<Item = (CloseStep, u64)> {
        let mut ends_us = self.step_ends_us;
        // A member may have its statement from a replica that is ahead of this one.
        ends_us[CloseStep::Verification as usize] = (self.get_step_end_us(CloseStep::Statements))
            .and(self.verifications.summary)
            .map(|times| times.last_us);
        let mut previous_us = 0;
        CloseStep::ALL.into_iter().zip(ends_us).filter_map(move |((step, ..), end_us)| {
            let duration_us = end_us?.saturating_sub(previous_us);
            previous_us += duration_us;
            Some((step, duration_us))
        })
    }

    pub fn to_timeline(&self, batch_id: BatchId, replica: ReplicaId) -> CloseTimeline {
        let to_step_time = |(step, duration_us): (CloseStep, u64)| StepTime {
            name: step.get_name().to_owned(),
            duration_us,
        };
        CloseTimeline {
            batch_id,
            replica,
            steps: self.iter_steps().map(to_step_time).collect(),
            total_us: self.iter_steps().map(|(_, duration_us)| duration_us).sum(),
            members: Some(CloseMembers {
                member_count: self.member_count,
                answers: self.answers.summary,
                missing_answers: self.missing_answers.clone(),
                verifications: self.verifications.summary,
            }),
        }
    }
}
