//! How long the leader waits for the answers to a batch's funding calls.
//!
//! The funding timeout runs while members can read the calls. An interruption, which is an outage or a
//! change of leader, restarts it, and after an outage members first get time to reconnect. From a batch's
//! second interruption on, the total time counts too, so that a repeated fault cannot keep funding open.
//! If most members are slow, the delay is the network's, and funding stays open while answers keep arriving.
//! A member that keeps missing the timeout gets a shorter one ([`LateMembers`]).
//!
//! No result depends on this module, and none of its state is replicated. See `journal/funding-timeouts.md`.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, MemberId};

/// After an outage all members reconnect at once. No funding timeout starts for this many of its length.
const RECONNECTION_TIMEOUTS: u64 = 3;
/// After repeated interruptions, funding closes once the calls have been readable for this many timeouts.
const MAX_READABLE_TIMEOUTS: u64 = 3;
/// The same, if half of the members answered at least one timeout ago, which shows that members could answer.
const MAX_ANSWERED_TIMEOUTS: u64 = 2;
/// A dealer with 30% of an opening's trades then has over a microsecond for each.
const EXTENSION_MS_PER_MILLION_TRADES: u64 = 400;
/// A shorter commit does not extend the timeout, and a longer one only by the maximum.
const MIN_COMMIT_EXTENSION_MS: u64 = 500;
const MAX_COMMIT_EXTENSION_MS: u64 = 10_000;
/// The shorter timeout is this fraction of the funding timeout.
const SHORT_TIMEOUT_DIVISOR: u64 = 4;
/// The number of batches with the shorter timeout, after a member's second, third, and any later miss.
const SHORT_BATCH_COUNTS: [u32; 3] = [4, 8, 16];
/// This many consecutive timely answers restore a member's whole timeout.
const RESTORING_ANSWER_COUNT: u32 = 2;

/// Who has answered the calls of `batch_id`, as far as `Settlement` has applied the log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FundingAnswers {
    pub batch_id: BatchId,
    pub answered: Vec<MemberId>,
    /// The members that have trades and no answer, and are neither suspended nor absent.
    pub awaited: Vec<MemberId>,
    /// The trades of the batch that an earlier one accepted, as at an opening.
    pub joined_count: u64,
}

impl FundingAnswers {
    /// Returns what the funding timeout of `batch_id` gains, because members net its joined trades only after the call.
    pub fn compute_extension_ms(&self, batch_id: BatchId) -> u64 {
        let million_count =
            if self.batch_id == batch_id { self.joined_count / 1_000_000 } else { 0 };
        million_count * EXTENSION_MS_PER_MILLION_TRADES
    }
}

/// Returns what the funding timeout gains while a commit takes `commit_duration_ms`. A member learns only at a
/// commit that another command, such as its standby's renewal request, has taken the sequence of its answer.
pub(crate) fn compute_commit_extension_ms(commit_duration_ms: u64) -> u64 {
    if commit_duration_ms < MIN_COMMIT_EXTENSION_MS {
        return 0;
    }
    commit_duration_ms.min(MAX_COMMIT_EXTENSION_MS)
}

/// The batch whose funding closes next, at one monotonic time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FundingView<'a> {
    pub batch_id: BatchId,
    pub timeout_ms: u64,
    /// The last batch whose calls members can read.
    pub last_called: BatchId,
    /// The previous batch has settled.
    pub can_close: bool,
    pub answers: &'a FundingAnswers,
    pub now_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct LateMember {
    /// The whole timeouts that the member has missed.
    miss_count: usize,
    /// The batches until it gets the whole timeout again.
    short_batch_count: u32,
    consecutive_answer_count: u32,
}

/// The members that have recently missed a whole funding timeout.
///
/// An answer after the close is rejected, so only a whole timeout shows whether a member would meet it. Each
/// member therefore gets one again after [`SHORT_BATCH_COUNTS`] batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct LateMembers(BTreeMap<MemberId, LateMember>);

impl LateMembers {
    fn has_short_timeout(&self, member: &MemberId) -> bool {
        self.0.get(member).is_some_and(|late| late.short_batch_count > 0)
    }

    /// `is_miss` is true if the awaited members of `answers` had a whole timeout on a prompt network.
    fn record_close(&mut self, answers: &FundingAnswers, is_miss: bool) {
        for member in &answers.answered {
            self.0.entry(*member).and_modify(|late| late.consecutive_answer_count += 1);
        }
        self.0.retain(|_, late| late.consecutive_answer_count < RESTORING_ANSWER_COUNT);
        for late in self.0.values_mut() {
            late.short_batch_count = late.short_batch_count.saturating_sub(1);
        }
        for member in answers.awaited.iter().filter(|_| is_miss) {
            let late = self.0.entry(*member).or_default();
            late.miss_count += 1;
            let index = late.miss_count.min(SHORT_BATCH_COUNTS.len() + 1).checked_sub(2);
            late.short_batch_count = index.map_or(0, |index| SHORT_BATCH_COUNTS[index]);
        }
    }

    fn record_late_answers(&mut self, answers: &FundingAnswers) {
        for member in &answers.awaited {
            self.0.entry(*member).and_modify(|late| late.consecutive_answer_count = 0);
        }
    }
}

/// Why the leader did not wait for every answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Expiry {
    WholeTimeout,
    ShortTimeout,
    Interruptions,
}

/// What this replica has observed of one batch, as leader or as follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct BatchWait {
    batch_id: BatchId,
    /// The total time for which the calls were readable, including the time for reconnections.
    readable_ms: u64,
    /// The monotonic time of the previous observation, if the calls were readable then.
    last_readable_ms: Option<u64>,
    interruption_count: u32,
    /// `readable_ms` when half of the members had answered.
    half_answered_ms: Option<u64>,
    /// The number of answers, and `readable_ms` at the last one.
    last_answer: Option<(usize, u64)>,
    /// `readable_ms` when only members with the shorter timeout were left.
    others_answered_ms: Option<u64>,
    expiry: Option<Expiry>,
}

impl BatchWait {
    /// Returns whether half of the members answered within the shorter timeout.
    fn has_prompt_answers(&self, timeout_ms: u64) -> bool {
        self.half_answered_ms.is_some_and(|it| it <= timeout_ms / SHORT_TIMEOUT_DIVISOR)
    }

    /// Returns the `readable_ms` until which a slow network may still be delivering answers.
    fn find_answers_end_ms(&self, timeout_ms: u64) -> u64 {
        let last_answer = self.last_answer.filter(|_| !self.has_prompt_answers(timeout_ms));
        let end_ms = last_answer.map_or(0, |it| it.1 + timeout_ms / SHORT_TIMEOUT_DIVISOR);
        end_ms.min(timeout_ms * MAX_READABLE_TIMEOUTS)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FundingTimers {
    /// The start of the timeout, for even and odd batches: two can be frozen at one time.
    starts: [Option<(BatchId, u64)>; 2],
    /// When this replica last began or ceased to serve.
    pub serving_change_ms: Option<u64>,
    wait: BatchWait,
    late_members: LateMembers,
}

impl FundingTimers {
    pub fn record_interruption(&mut self) {
        self.starts = Default::default();
        self.wait.interruption_count += u32::from(self.wait.last_readable_ms.take().is_some());
    }

    /// Members get a whole funding timeout after the resumption.
    pub fn record_pause(&mut self) {
        (self.starts, self.wait) = Default::default();
    }

    pub fn exclude_stall(&mut self, duration_ms: u64) {
        let starts_ms = self.starts.iter_mut().flatten().map(|(_, start_ms)| start_ms);
        starts_ms.chain(&mut self.wait.last_readable_ms).for_each(|it| *it += duration_ms);
    }

    /// Returns the time until funding may close without the missing answers, or `None` if no timeout runs.
    pub fn poll(&mut self, view: &FundingView) -> Option<u64> {
        let FundingView { batch_id, timeout_ms, now_ms, .. } = *view;
        if self.wait.batch_id != batch_id {
            self.finish_batch(view);
            self.wait = BatchWait { batch_id, ..BatchWait::default() };
        }
        if view.last_called < batch_id {
            self.record_interruption();
            return None;
        }
        let reconnection_ms = timeout_ms.saturating_mul(RECONNECTION_TIMEOUTS);
        let is_reconnecting = self
            .serving_change_ms
            .is_some_and(|change_ms| now_ms.saturating_sub(change_ms) < reconnection_ms);
        let mut whole_remaining_ms = None;
        if is_reconnecting {
            self.starts = Default::default();
            self.wait.interruption_count = self.wait.interruption_count.max(1);
        } else {
            self.measure_timeout(view.last_called, now_ms);
            whole_remaining_ms =
                Some(timeout_ms.saturating_sub(self.measure_timeout(batch_id, now_ms)));
        }
        if !view.can_close {
            return None;
        }
        self.record_answers(view);
        let BatchWait { readable_ms, interruption_count, .. } = self.wait;
        let count_until = |end_ms: u64| end_ms.saturating_sub(readable_ms);
        let short_end_ms = self.wait.others_answered_ms.filter(|_| interruption_count == 0);
        let short_end_ms = short_end_ms.map(|it| it + timeout_ms / SHORT_TIMEOUT_DIVISOR);
        let total_end_ms = (interruption_count >= 2).then(|| self.compute_total_limit(timeout_ms));
        let answers_remaining_ms = count_until(self.wait.find_answers_end_ms(timeout_ms));
        let candidates = [
            whole_remaining_ms.map(|it| (it.max(answers_remaining_ms), Expiry::WholeTimeout)),
            short_end_ms.map(|it| (count_until(it), Expiry::ShortTimeout)),
            total_end_ms.map(|it| (count_until(it), Expiry::Interruptions)),
        ];
        let (remaining_ms, expiry) = candidates.into_iter().flatten().min_by_key(|it| it.0)?;
        self.wait.expiry = self.wait.expiry.or((remaining_ms == 0).then_some(expiry));
        Some(remaining_ms)
    }

    /// Returns the time since the timeout of `batch_id` started, and starts it if it has not.
    fn measure_timeout(&mut self, batch_id: BatchId, now_ms: u64) -> u64 {
        let start = &mut self.starts[batch_id.to_index() % 2];
        let (_, start_ms) =
            *start.insert(start.filter(|it| it.0 == batch_id).unwrap_or((batch_id, now_ms)));
        now_ms.saturating_sub(start_ms)
    }

    fn record_answers(&mut self, view: &FundingView) {
        let (wait, answers) = (&mut self.wait, view.answers);
        let previous_ms = wait.last_readable_ms.replace(view.now_ms).unwrap_or(view.now_ms);
        wait.readable_ms += view.now_ms.saturating_sub(previous_ms);
        if answers.batch_id != view.batch_id || answers.answered.is_empty() {
            return;
        }
        wait.last_answer.take_if(|(count, _)| *count < answers.answered.len());
        wait.last_answer.get_or_insert((answers.answered.len(), wait.readable_ms));
        if answers.answered.len() >= answers.awaited.len() {
            wait.half_answered_ms.get_or_insert(wait.readable_ms);
        }
        // The others' answers have had the network's present delay, so that is not taken from the timeout.
        let is_short = answers.awaited.iter().all(|it| self.late_members.has_short_timeout(it));
        wait.others_answered_ms =
            is_short.then(|| wait.others_answered_ms.unwrap_or(wait.readable_ms));
    }

    fn compute_total_limit(&self, timeout_ms: u64) -> u64 {
        let answered_limit_ms = self.wait.half_answered_ms.map_or(u64::MAX, |answered_ms| {
            (answered_ms + timeout_ms).max(timeout_ms * MAX_ANSWERED_TIMEOUTS)
        });
        answered_limit_ms.min(timeout_ms * MAX_READABLE_TIMEOUTS)
    }

    /// A miss counts only without an interruption, and if half of the members answered within the shorter timeout.
    fn finish_batch(&mut self, view: &FundingView) {
        let (wait, answers) = (self.wait, view.answers);
        if answers.batch_id != wait.batch_id {
            return;
        }
        let is_prompt = wait.interruption_count == 0 && wait.has_prompt_answers(view.timeout_ms);
        if is_prompt && wait.expiry.is_some() {
            self.late_members.record_late_answers(answers);
        }
        let is_miss = is_prompt && wait.expiry == Some(Expiry::WholeTimeout);
        self.late_members.record_close(answers, is_miss);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT_MS: u64 = 2_000;
    const STEP_MS: u64 = 10;
    const NEVER_MS: u64 = u64::MAX;

    #[derive(Default)]
    struct Leader {
        timers: FundingTimers,
        last_closed: BatchId,
        now_ms: u64,
    }

    impl Leader {
        /// Returns when funding closes, if member `n` answers after `delays_ms[n]`, and the network serves at the
        /// times for which `is_serving` holds. All times count from the freeze.
        fn run_batch(&mut self, delays_ms: &[u64], is_serving: impl Fn(u64) -> bool) -> u64 {
            let (batch_id, start_ms) = (self.last_closed.next(), self.now_ms);
            for elapsed_ms in (0..600_000).step_by(STEP_MS as usize) {
                let members = (0..delays_ms.len() as u16).map(MemberId);
                let (answered, awaited) =
                    members.partition(|member| delays_ms[member.to_index()] <= elapsed_ms);
                let answers = &FundingAnswers { batch_id, answered, awaited, joined_count: 0 };
                let now_ms = start_ms + elapsed_ms;
                if elapsed_ms > 0 && is_serving(elapsed_ms) != is_serving(elapsed_ms - STEP_MS) {
                    self.timers.serving_change_ms = Some(now_ms);
                }
                let last_called = if is_serving(elapsed_ms) { batch_id } else { BatchId(0) };
                let timeout_ms = TIMEOUT_MS;
                let view = FundingView {
                    batch_id,
                    timeout_ms,
                    last_called,
                    can_close: true,
                    answers,
                    now_ms,
                };
                if self.timers.poll(&view) == Some(0) || answers.awaited.is_empty() {
                    self.timers.poll(&FundingView { batch_id: batch_id.next(), ..view });
                    (self.last_closed, self.now_ms) = (batch_id, now_ms + 10_000);
                    return elapsed_ms;
                }
            }
            panic!("the funding of batch {batch_id} stays open");
        }

        fn run_batches(&mut self, count: usize, delays_ms: &[u64]) -> Vec<u64> {
            (0..count).map(|_| self.run_batch(delays_ms, |_| true)).collect()
        }
    }

    #[test]
    fn one_outage_gives_the_time_to_reconnect_and_a_whole_timeout() {
        let is_serving = |time_ms| !(1_900..60_000).contains(&time_ms);
        assert_eq!(Leader::default().run_batch(&[0, 0, NEVER_MS], is_serving), 68_000);
    }

    #[test]
    fn repeated_outages_do_not_keep_funding_open() {
        let is_serving = |time_ms| time_ms % 2_000 < 1_010;
        for (delays_ms, expected_ms) in
            [([0, 0, NEVER_MS], 7_000), ([6_000, 6_000, NEVER_MS], 9_000), ([NEVER_MS; 3], 11_000)]
        {
            assert_eq!(Leader::default().run_batch(&delays_ms, is_serving), expected_ms);
        }
    }

    #[test]
    fn member_that_keeps_missing_the_timeout_gets_a_whole_one_ever_more_rarely() {
        let durations_ms = Leader::default().run_batches(51, &[20, 100, NEVER_MS]);
        let whole = (0..).zip(&durations_ms).filter(|(_, it)| **it == TIMEOUT_MS).map(|it| it.0);
        assert_eq!(Vec::from_iter(whole), [0, 1, 6, 15, 32, 49]);
        assert!(durations_ms.iter().all(|it| [600, TIMEOUT_MS].contains(it)), "{durations_ms:?}");
    }

    #[test]
    fn two_timely_answers_restore_the_whole_timeout() {
        for (answer_count, expected_ms) in [(1, 520), (2, 1_500)] {
            let mut leader = Leader::default();
            leader.run_batches(2, &[20, 20, NEVER_MS]);
            leader.run_batches(answer_count, &[20, 20, 20]);
            assert_eq!(leader.run_batches(1, &[20, 20, 1_500]), [expected_ms]);
        }
    }

    #[test]
    fn member_that_needs_most_of_the_timeout_gets_it_back() {
        let mut leader = Leader::default();
        leader.run_batches(2, &[20, 20, NEVER_MS]);
        let expected_ms = [520, 520, 520, 520, 1_500, 1_500, 1_500, 1_500];
        assert_eq!(leader.run_batches(8, &[20, 20, 1_500]), expected_ms);
    }

    #[test]
    fn funding_stays_open_while_a_slow_network_delivers_answers() {
        let run_batch = |delays_ms: &[u64]| Leader::default().run_batch(delays_ms, |_| true);
        let slow_ms = Vec::from_iter((0..20).map(|index| 1_500 + 400 * index));
        assert_eq!(run_batch(&slow_ms[..5]), 3_100);
        assert_eq!(run_batch(&[1_500, 1_900, NEVER_MS]), 2_400);
        assert_eq!(run_batch(&slow_ms), MAX_READABLE_TIMEOUTS * TIMEOUT_MS);
        // Where half of the members are prompt, the others cannot extend the timeout.
        assert_eq!(run_batch(&[&[20; 5], &slow_ms[..5]].concat()), TIMEOUT_MS);
    }

    #[test]
    fn delay_of_the_network_counts_against_no_member() {
        let mut leader = Leader::default();
        assert_eq!(leader.run_batches(4, &[600, 600, NEVER_MS]), [TIMEOUT_MS; 4]);
        for _ in 0..4 {
            leader.run_batch(&[20, 20, NEVER_MS], |time_ms| time_ms != 100);
        }
        assert_eq!(leader.run_batches(3, &[20, 20, NEVER_MS]), [TIMEOUT_MS, TIMEOUT_MS, 520]);
        // The shorter timeout starts with the last answer of the others, and an interruption suspends it.
        assert_eq!(leader.run_batches(1, &[1_000, 1_200, 1_600]), [1_600]);
        assert_eq!(leader.run_batch(&[20, 20, 5_000], |time_ms| time_ms != 100), 5_000);
    }
}
