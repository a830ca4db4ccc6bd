//! Times each batch from its scheduled close to the members' verified statements.
//!
//! Every replica keeps its own observations, in memory. `Settlement`'s thread marks the end of each
//! step. Members report their verification to any one replica, which passes it to its peers. See
//! `journal/timings.md`.

mod record;
mod slip;

use std::{collections::BTreeMap, time::Duration};

use kairn_http::Histogram;
use kairn_ledger::Settlement;
use kairn_protocol::{AnswerWait, BatchId, CloseStep, CloseTimeline, MemberId, ReplicaId};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::record::{CloseClock, CloseRecord};
pub(crate) use self::slip::SlipTracker;
use crate::batches::RETAINED_BATCH_COUNT;

/// How long after the statements a member's report of its verification still counts.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);

/// A member verified its statement of a batch, this many microseconds after the scheduled close.
pub(crate) type Verification = (BatchId, MemberId, u64);

#[derive(Default)]
pub(crate) struct Timelines(Mutex<State>);

#[derive(Default)]
struct State {
    records: BTreeMap<BatchId, CloseRecord>,
    /// Reported to this replica, and not yet sent to its peers.
    unshared: BTreeMap<(BatchId, MemberId), u64>,
    totals: CloseTotals,
}

/// The metrics of all batches that this process has timed.
#[derive(Clone, Default)]
pub(crate) struct CloseTotals {
    pub steps: BTreeMap<CloseStep, Histogram>,
    pub members: BTreeMap<MemberId, MemberTotals>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct MemberTotals {
    pub last_answer_count: u64,
    /// By how much those answers trailed the ones before them.
    pub answer_delay_us: u64,
    pub timeout_count: u64,
}

impl CloseTotals {
    fn add_steps(&mut self, steps: impl Iterator<Item = (CloseStep, u64)>) {
        for (step, duration_us) in steps {
            self.steps.entry(step).or_default().observe(Duration::from_micros(duration_us), 1);
        }
    }
}

impl Timelines {
    /// Starts the record of a batch whose `Freeze` this replica began to apply at `start`. `age` is the
    /// time from the scheduled close until now, or `None` if the replica may be replaying its log.
    pub fn record_freeze(
        &self,
        batch_id: BatchId,
        start: Instant,
        age: Option<Duration>,
        member_count: usize,
    ) {
        let clock = age.map(|age| CloseClock {
            anchor: start,
            anchor_offset: age.saturating_sub(start.elapsed()),
        });
        let mut record = CloseRecord::new(clock, member_count as u32);
        record.end_step(CloseStep::FreezeCommit, start);
        record.end_step(CloseStep::Freeze, Instant::now());
        let records = &mut self.0.lock().records;
        // The stage observes the funding only after the work that follows the calls.
        let previous = records.last_key_value().map(|(_, previous)| previous);
        if previous.is_some_and(|it| it.get_step_end_us(CloseStep::Statements).is_some()) {
            record.end_step(CloseStep::PreviousBatch, Instant::now());
        }
        records.insert(batch_id, record);
        if records.len() > RETAINED_BATCH_COUNT {
            records.pop_first();
        }
    }

    /// Must follow every entry. `is_ready` is that of [`Settlement::is_funding_ready`].
    pub fn observe_funding(&self, settlement: &Settlement, is_ready: bool) {
        for (batch_id, states) in settlement.list_answer_states() {
            if let Some(record) = self.0.lock().records.get_mut(&batch_id) {
                let is_next = settlement.get_funding_batch() == Some(batch_id);
                record.observe_funding(
                    states.into_iter(),
                    is_next.then_some(is_ready),
                    Instant::now(),
                );
            }
        }
    }

    /// Records that the replica has signed the result, for which it began to apply `CloseFunding` at `start`.
    pub fn record_close(&self, batch_id: BatchId, start: Instant) {
        let State { records, totals, .. } = &mut *self.0.lock();
        let Some(record) = records.get_mut(&batch_id) else { return };
        record.close_funding(start);
        record.end_step(CloseStep::Close, Instant::now());
        if let Some((member, delay_us)) = record.answers.get_last_delay_us() {
            let totals = totals.members.entry(member).or_default();
            totals.last_answer_count += 1;
            totals.answer_delay_us += delay_us;
        }
        record.answers.close();
        for answer in record.missing_answers.iter().filter(|_| record.clock.is_some()) {
            if answer.wait == AnswerWait::TimedOut {
                totals.members.entry(answer.member).or_default().timeout_count += 1;
            }
        }
    }

    pub fn record_certificate(&self, batch_id: BatchId) {
        if let Some(record) = self.0.lock().records.get_mut(&batch_id)
            && record.get_step_end_us(CloseStep::SettleCommit).is_none()
        {
            record.end_step(CloseStep::Certificate, Instant::now());
        }
    }

    /// Records that the replica has published the statements, for which it began to apply `Settle` at `start`.
    pub fn record_settlement(&self, batch_id: BatchId, start: Instant) {
        let State { records, totals, .. } = &mut *self.0.lock();
        let Some(record) = records.get_mut(&batch_id) else { return };
        record.end_step(CloseStep::SettleCommit, start);
        record.end_step(CloseStep::Statements, Instant::now());
        totals.add_steps(record.iter_steps().filter(|(step, _)| *step != CloseStep::Verification));
    }

    /// Records that `member` verified each batch that many microseconds ago. A report's delay on the way
    /// makes its time too late, so a repetition may correct it.
    pub fn add_report(&self, member: MemberId, ages_us: &[(BatchId, u64)]) {
        let (State { records, unshared, .. }, now) = (&mut *self.0.lock(), Instant::now());
        for &(batch_id, age_us) in ages_us {
            let Some(record) = records.get_mut(&batch_id) else { continue };
            let Some(clock) = record.clock else { continue };
            let time_us = clock.to_offset_us(now).saturating_sub(age_us);
            if record.verifications.add_time(member, time_us) {
                unshared.insert((batch_id, member), time_us);
            }
        }
    }

    /// Returns the reports that the peers have yet to get.
    pub fn take_unshared(&self) -> Vec<Verification> {
        let unshared = std::mem::take(&mut self.0.lock().unshared).into_iter();
        unshared.map(|((batch_id, member), time_us)| (batch_id, member, time_us)).collect()
    }

    /// Adds the reports that a peer received.
    pub fn add_verifications(&self, verifications: &[Verification]) {
        let records = &mut self.0.lock().records;
        for &(batch_id, member, time_us) in verifications {
            if let Some(record) = records.get_mut(&batch_id).filter(|it| it.clock.is_some()) {
                record.verifications.add_time(member, time_us);
            }
        }
    }

    /// Ends the last step of each batch that is older than `VERIFICATION_TIMEOUT`.
    pub fn close_verifications(&self) {
        let (State { records, totals, .. }, now) = (&mut *self.0.lock(), Instant::now());
        for record in records.values_mut().filter(|it| !it.verifications.is_closed()) {
            let times = record.clock.zip(record.get_step_end_us(CloseStep::Statements));
            let Some((clock, settled_us)) = times else { continue };
            let wait = Duration::from_micros(clock.to_offset_us(now).saturating_sub(settled_us));
            if wait >= VERIFICATION_TIMEOUT {
                record.verifications.close();
                totals.add_steps(record.iter_steps().filter(|it| it.0 == CloseStep::Verification));
            }
        }
    }

    pub fn get_timeline(&self, batch_id: BatchId, replica: ReplicaId) -> Option<CloseTimeline> {
        self.0.lock().records.get(&batch_id).map(|record| record.to_timeline(batch_id, replica))
    }

    pub fn get_totals(&self) -> CloseTotals {
        self.0.lock().totals.clone()
    }

    /// Must accompany a snapshot's installation, which may be of another history.
    pub fn clear_records(&self) {
        self.0.lock().records.clear();
    }
}
