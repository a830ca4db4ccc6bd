//! Bounds on the bytes that are proposed and not yet applied.

use std::collections::VecDeque;

use kairn_protocol::LogIndex;

use super::NetworkProgress;

/// The work that may wait for a majority's `Admission`. Every acknowledgement waits behind it.
const ADMISSION_PERIOD_MS: u64 = 80;
/// The window also covers the time until the leader learns of an entry's admission, or it would shrink in each round
/// trip. That time includes the queue, so it is estimated as this many times the fastest recent commit.
const REPORT_DELAY_COMMITS: u64 = 3;
const MAX_REPORT_DELAY_MS: u64 = 240;
/// A commit is recent for one to two of these.
const COMMIT_PERIOD_MS: u64 = 500;
const MIN_ADMISSION_BYTES: u64 = 512 << 10;
/// The same for `Settlement`, which takes no trades while it closes a batch. Each of a batch's three
/// control entries waits behind it.
const SETTLEMENT_PERIOD_MS: u64 = 1_000;
const MIN_SETTLEMENT_BYTES: u64 = 1 << 20;
/// The work of this many periods may wait, so that acknowledgements go on through a close.
const HEAVY_SETTLEMENT_PERIODS: u64 = 3;
const LIGHT_SETTLEMENT_PERIODS: u64 = 4;
/// Under overload, heavy signers may fill only this fraction of a period. A standing queue would
/// delay each control entry, and leave light signers no room while a batch closes.
const OVERLOAD_SETTLEMENT_DIVISOR: u64 = 4;
/// `Settlement` is closing a batch if it completes nothing for this long. Heavy signers may then fill a further period.
const MIN_CLOSE_STALL_MS: u64 = 100;
/// That addition shrinks at this fraction of the speed of `Settlement`, so that they do not stop after the close either.
const CLOSE_DECAY_DIVISOR: u64 = 4;
/// A window has the size of the best of this many periods. With few, a run of slow commits would shrink it.
const PERIOD_COUNT: usize = 12;
/// The leader is overloaded if a quarter of a period's work waits in its queue, or at least these bytes have for this long.
const STANDING_QUEUE_BYTES: u64 = 256 << 10;
/// On a fast replica they are at least this fraction of a period's work, or any burst would count.
const STANDING_QUEUE_DIVISOR: u64 = 16;
const STANDING_QUEUE_MS: u64 = 500;
/// Light signers may exceed the window by this much, so that even one flood cannot take all of it.
const LIGHT_RESERVE_BYTES: u64 = 1 << 20;
/// Commands other than trade groups have their own window, so that they never wait for trades.
const OTHER_WINDOW_BYTES: u64 = 2 << 20;
/// Light trades go on during a pause, so the replica may never get close enough to end it.
const MAX_PAUSE_MS: u64 = 200;
/// After a pause for a replica outside the majority, there is none for this many times as long.
const PAUSE_SPACING_FACTOR: u64 = 2;

/// The bytes of trade groups and of other commands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntryBytes {
    pub trades: u64,
    pub other: u64,
}

/// What the next entry may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credit {
    pub allows_trades: bool,
    /// See [`super::TieredQueue`] for light items. It is true if `allows_trades` is.
    pub allows_light_trades: bool,
    pub allows_other: bool,
    /// Whether trades have been waiting for capacity, and not only for a burst to pass.
    pub is_overloaded: bool,
}

/// A window as large as the most that its stage has completed in one of the last periods. It thus
/// bounds a time, on a machine of any speed.
#[derive(Debug)]
struct StageWindow {
    period_ms: u64,
    /// The size covers this time too.
    report_delay_ms: u64,
    min_bytes: u64,
    completed_bytes: u64,
    completion_ms: u64,
    period_start_ms: u64,
    /// The current period comes first. A stall counts as one period, so it keeps the size.
    period_bytes: [u64; PERIOD_COUNT],
}

impl StageWindow {
    fn new(period_ms: u64, min_bytes: u64) -> Self {
        let (completed_bytes, completion_ms, period_start_ms, period_bytes) = Default::default();
        Self {
            period_ms,
            report_delay_ms: 0,
            min_bytes,
            completed_bytes,
            completion_ms,
            period_start_ms,
            period_bytes,
        }
    }

    fn record_completion(&mut self, completed_bytes: u64, now_ms: u64) {
        if completed_bytes <= self.completed_bytes {
            return;
        }
        if now_ms - self.period_start_ms >= self.period_ms {
            self.period_bytes.rotate_right(1);
            (self.period_start_ms, self.period_bytes[0]) = (now_ms, 0);
        }
        self.period_bytes[0] += completed_bytes - self.completed_bytes;
        (self.completed_bytes, self.completion_ms) = (completed_bytes, now_ms);
    }

    fn get_size(&self) -> u64 {
        let duration_ms = self.period_ms + self.report_delay_ms;
        (self.get_period_bytes() * duration_ms / self.period_ms).max(self.min_bytes)
    }

    fn get_period_bytes(&self) -> u64 {
        self.period_bytes.into_iter().fold(0, u64::max)
    }

    fn count_waiting_bytes(&self, proposed_bytes: u64) -> u64 {
        proposed_bytes - self.completed_bytes
    }

    fn has_capacity(&self, proposed_bytes: u64) -> bool {
        self.count_waiting_bytes(proposed_bytes) < self.get_size()
    }
}

/// The windows of one leader in one term. Times are monotonic milliseconds.
#[derive(Debug)]
pub struct Windows {
    /// The sum over all proposals.
    proposed: EntryBytes,
    /// The index of each recent committed entry, and `proposed` up to it. The first one is applied.
    committed: VecDeque<(LogIndex, EntryBytes)>,
    admission: StageWindow,
    settlement: StageWindow,
    /// The fastest commit of the current period and of the one before it.
    min_commit_ms: [u64; 2],
    commit_period_start_ms: u64,
    pause_start_ms: Option<u64>,
    next_pause_ms: u64,
    /// Since when [`STANDING_QUEUE_BYTES`] have waited.
    queue_start_ms: Option<u64>,
    /// What a replica's memory holds for `Settlement`. Beyond it, `Admission` stops.
    pub max_settlement_bytes: u64,
    /// Whether heavy signers go on during a close under overload. Otherwise `Admission` is mostly idle then.
    pub overlaps_close: bool,
    /// When `Settlement` was last seen in a close.
    close_ms: Option<u64>,
}

impl Default for Windows {
    fn default() -> Self {
        Self {
            proposed: EntryBytes::default(),
            committed: VecDeque::from([Default::default()]),
            admission: StageWindow::new(ADMISSION_PERIOD_MS, MIN_ADMISSION_BYTES),
            settlement: StageWindow::new(SETTLEMENT_PERIOD_MS, MIN_SETTLEMENT_BYTES),
            min_commit_ms: [0; 2],
            commit_period_start_ms: 0,
            pause_start_ms: None,
            next_pause_ms: 0,
            queue_start_ms: None,
            max_settlement_bytes: u64::MAX,
            overlaps_close: false,
            close_ms: None,
        }
    }
}

impl Windows {
    /// Returns the sum to pass to [`Self::record_commit`].
    pub fn record_proposal(&mut self, bytes: EntryBytes) -> EntryBytes {
        self.proposed.trades += bytes.trades;
        self.proposed.other += bytes.other;
        self.proposed
    }

    /// Takes the result of each proposal, in order. `index` is `None` if it failed.
    pub fn record_commit(&mut self, index: Option<LogIndex>, sum: EntryBytes) {
        match index {
            Some(index) => self.committed.push_back((index, sum)),
            None => self.committed.back_mut().expect("the first entry stays").1 = sum,
        }
    }

    /// Takes the time from an entry's proposal to its commit.
    pub fn record_commit_time(&mut self, duration_ms: u64, now_ms: u64) {
        let [mut current_ms, mut previous_ms] = self.min_commit_ms;
        if now_ms - self.commit_period_start_ms >= COMMIT_PERIOD_MS {
            (current_ms, previous_ms) = (duration_ms, current_ms);
            self.commit_period_start_ms = now_ms;
        }
        self.min_commit_ms = [current_ms.min(duration_ms), previous_ms];
        let min_ms = self.min_commit_ms[0].min(previous_ms);
        self.admission.report_delay_ms = MAX_REPORT_DELAY_MS.min(REPORT_DELAY_COMMITS * min_ms);
    }

    /// Returns the bytes of the trade groups that are proposed after `index`.
    pub fn count_trade_bytes_after(&self, index: LogIndex) -> u64 {
        self.proposed.trades - self.sum_through(index).trades
    }

    /// `queued_bytes` are those of the trade groups that are not proposed yet.
    pub fn compute_credit(
        &mut self,
        progress: &NetworkProgress,
        queued_bytes: u64,
        now_ms: u64,
    ) -> Credit {
        let admitted = self.sum_through(progress.majority.admission);
        self.admission.record_completion(admitted.trades, now_ms);
        let published = self.sum_through(progress.majority.settlement);
        self.settlement.record_completion(published.trades, now_ms);
        self.update_pause(self.count_trade_bytes_after(progress.serving_admission), now_ms);
        let applied_index = progress.majority.settlement.min(progress.serving_admission);
        self.committed.drain(..self.find_position(applied_index));
        let size = self.settlement.get_size();
        self.queue_start_ms = (queued_bytes
            >= STANDING_QUEUE_BYTES.max(size / STANDING_QUEUE_DIVISOR))
        .then(|| self.queue_start_ms.unwrap_or(now_ms));
        let is_overloaded = queued_bytes > size / OVERLOAD_SETTLEMENT_DIVISOR
            || self.queue_start_ms.is_some_and(|start_ms| now_ms - start_ms >= STANDING_QUEUE_MS);
        let period_bytes = (self.settlement.get_period_bytes())
            .min(self.max_settlement_bytes / LIGHT_SETTLEMENT_PERIODS);
        let light_bytes = size.max(period_bytes * LIGHT_SETTLEMENT_PERIODS) + LIGHT_RESERVE_BYTES;
        let close_ms = self.compute_close_allowance_ms(admitted.trades, now_ms);
        let heavy_bytes = match is_overloaded {
            true => {
                size / OVERLOAD_SETTLEMENT_DIVISOR + period_bytes * close_ms / SETTLEMENT_PERIOD_MS
            }
            false => size.max(period_bytes * HEAVY_SETTLEMENT_PERIODS),
        };
        let waiting_bytes = self.settlement.count_waiting_bytes(self.proposed.trades);
        let allows_light_trades =
            self.admission.has_capacity(self.proposed.trades) && waiting_bytes < light_bytes;
        Credit {
            allows_light_trades,
            allows_trades: allows_light_trades
                && waiting_bytes < heavy_bytes.max(MIN_SETTLEMENT_BYTES)
                && self.pause_start_ms.is_none(),
            allows_other: self.proposed.other - admitted.other < OTHER_WINDOW_BYTES,
            is_overloaded,
        }
    }

    /// Returns the work of `Settlement` that heavy signers may add because of a close.
    fn compute_close_allowance_ms(&mut self, admitted_bytes: u64, now_ms: u64) -> u64 {
        if self.overlaps_close
            && admitted_bytes > self.settlement.completed_bytes
            && now_ms - self.settlement.completion_ms >= MIN_CLOSE_STALL_MS
        {
            self.close_ms = Some(now_ms);
        }
        let compute_rest = |close_ms| {
            SETTLEMENT_PERIOD_MS.saturating_sub((now_ms - close_ms) / CLOSE_DECAY_DIVISOR)
        };
        self.close_ms.map_or(0, compute_rest)
    }

    /// Names the window for which [`Self::compute_credit`] has just allowed no heavy trades.
    pub fn get_delay_cause(&self) -> &'static str {
        match self.pause_start_ms {
            Some(_) => "slow_replica",
            None if self.admission.has_capacity(self.proposed.trades) => "settlement",
            None => "admission",
        }
    }

    /// At the majority's full speed, a slightly slower replica falls behind without bound, and its
    /// members with it. So an overloaded leader pauses for it, but for at most a third of the time.
    /// A replica for which that is too little stops serving.
    fn update_pause(&mut self, lag_bytes: u64, now_ms: u64) {
        let size = self.admission.get_size();
        let is_overloaded = !self.admission.has_capacity(self.proposed.trades);
        match self.pause_start_ms {
            None if is_overloaded && 2 * lag_bytes > 3 * size && now_ms >= self.next_pause_ms => {
                self.pause_start_ms = Some(now_ms);
            }
            Some(start_ms) if 2 * lag_bytes <= size || now_ms - start_ms >= MAX_PAUSE_MS => {
                self.pause_start_ms = None;
                self.next_pause_ms = now_ms + PAUSE_SPACING_FACTOR * (now_ms - start_ms);
            }
            _ => {}
        }
    }

    fn find_position(&self, index: LogIndex) -> usize {
        self.committed.partition_point(|(committed, _)| *committed <= index).saturating_sub(1)
    }

    fn sum_through(&self, index: LogIndex) -> EntryBytes {
        self.committed[self.find_position(index)].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::StageIndexes;

    const ENTRY_BYTES: u64 = 100_000;
    const DURATION_MS: u64 = 60_000;
    const REPORT_DELAY_MS: usize = 15;
    const MAX_SERVING_LAG_MS: u64 = 500;

    /// Floods a model whose stages apply these bytes per millisecond: the majority's `Admission`, its
    /// `Settlement`, and another replica's `Admission`. Returns the bytes per millisecond, and the
    /// longest queue of each stage in milliseconds.
    fn run_flood(rates: [u64; 3]) -> (u64, [u64; 3]) {
        run_delayed_flood(rates, REPORT_DELAY_MS, 0)
    }

    fn run_delayed_flood(
        rates: [u64; 3],
        report_delay_ms: usize,
        commit_ms: u64,
    ) -> (u64, [u64; 3]) {
        let (mut windows, mut entry_count) = (Windows::default(), 0);
        let (mut applied_bytes, mut max_lags_ms) = ([0; 3], [0; 3]);
        let mut reports = VecDeque::from(vec![NetworkProgress::default(); report_delay_ms]);
        for now_ms in 0..DURATION_MS {
            let progress = reports.pop_front().unwrap();
            while windows.compute_credit(&progress, u64::MAX, now_ms).allows_trades {
                entry_count += 1;
                let sum = windows.record_proposal(EntryBytes { trades: ENTRY_BYTES, other: 0 });
                windows.record_commit(Some(entry_count), sum);
                windows.record_commit_time(commit_ms, now_ms);
            }
            assert!(windows.compute_credit(&progress, 0, now_ms).allows_other);
            for stage in 0..3 {
                let lag_bytes = entry_count * ENTRY_BYTES - applied_bytes[stage];
                max_lags_ms[stage] = max_lags_ms[stage].max(lag_bytes / rates[stage]);
                applied_bytes[stage] += lag_bytes.min(rates[stage]);
            }
            let [admission, settlement, other] = applied_bytes.map(|bytes| bytes / ENTRY_BYTES);
            let is_serving = max_lags_ms[2] < MAX_SERVING_LAG_MS;
            reports.push_back(NetworkProgress {
                majority: StageIndexes { admission, settlement: settlement.min(admission) },
                serving_admission: if is_serving { other.min(admission) } else { admission },
                ..NetworkProgress::default()
            });
        }
        assert!(windows.committed.len() < 2_000);
        (entry_count * ENTRY_BYTES / DURATION_MS, max_lags_ms)
    }

    #[test]
    fn flood_runs_at_the_rate_of_the_slower_stage_with_a_bounded_queue() {
        for rate in [8_000, 100_000] {
            let (actual_rate, [lag_ms, ..]) = run_flood([rate, 5 * rate, rate]);
            assert!(actual_rate >= rate * 99 / 100 && lag_ms < 120, "{actual_rate}, {lag_ms}");
            let (actual_rate, [_, lag_ms, _]) = run_flood([5 * rate, rate, 5 * rate]);
            assert!(actual_rate >= rate * 99 / 100 && lag_ms < 300, "{actual_rate}, {lag_ms}");
        }
    }

    #[test]
    fn flood_keeps_its_rate_if_reports_take_longer_than_a_period() {
        let (rate, [lag_ms, ..]) = run_delayed_flood([100_000, 500_000, 100_000], 120, 40);
        assert!(rate >= 95_000 && lag_ms < 120, "{rate}, {lag_ms}");
    }

    #[test]
    fn slightly_slower_replica_stays_current_and_a_slow_one_costs_nothing() {
        let (rate, [.., lag_ms]) = run_flood([10_000, 50_000, 9_000]);
        assert!(rate >= 8_800 && lag_ms < 200, "{rate}, {lag_ms}");
        for slow_rate in [5_000, 100] {
            let (rate, _) = run_flood([10_000, 50_000, slow_rate]);
            assert!(rate >= 9_800, "{rate}");
        }
    }

    /// Returns how long `Settlement` can stop, after a steady load, until heavy and light trades wait.
    fn measure_stall_ms(mut windows: Windows, queued_bytes: u64) -> [u64; 2] {
        let (mut progress, mut stall_ms) = (NetworkProgress::default(), [0; 2]);
        for index in 1..=1_000 {
            let sum = windows.record_proposal(EntryBytes { trades: ENTRY_BYTES, other: 0 });
            windows.record_commit(Some(index), sum);
            progress.majority = StageIndexes { admission: index, settlement: index.min(500) };
            progress.serving_admission = index;
            let credit = windows.compute_credit(&progress, queued_bytes, 10 * index);
            stall_ms[0] += 10 * u64::from(index >= 500 && credit.allows_trades);
            stall_ms[1] += 10 * u64::from(index >= 500 && credit.allows_light_trades);
        }
        stall_ms
    }

    #[test]
    fn close_stops_only_heavy_trades_under_overload_or_what_exceeds_the_memory() {
        assert_eq!(measure_stall_ms(Windows::default(), 0), [3_000, 4_110]);
        assert_eq!(measure_stall_ms(Windows::default(), STANDING_QUEUE_BYTES), [3_000, 4_110]);
        assert_eq!(measure_stall_ms(Windows::default(), 1 << 20), [250, 4_110]);
        let windows = Windows { overlaps_close: true, ..Windows::default() };
        assert_eq!(measure_stall_ms(windows, 1 << 20), [1_250, 4_110]);
        let windows = Windows { max_settlement_bytes: 200 * ENTRY_BYTES, ..Windows::default() };
        assert_eq!(measure_stall_ms(windows, 0), [1_500, 2_110]);
    }

    #[test]
    fn replica_that_stays_behind_pauses_heavy_trades_only_briefly() {
        let (mut windows, mut pauses_ms) = (Windows::default(), Vec::new());
        for index in 1..=500_u64 {
            let sum = windows.record_proposal(EntryBytes { trades: ENTRY_BYTES, other: 0 });
            windows.record_commit(Some(index), sum);
            // The majority falls behind once, which starts a pause.
            let applied = if (100..120).contains(&index) { 100 } else { index };
            let progress = NetworkProgress {
                majority: StageIndexes { admission: applied, settlement: applied },
                serving_admission: index.saturating_sub(30),
                ..NetworkProgress::default()
            };
            let credit = windows.compute_credit(&progress, 0, 10 * index);
            pauses_ms.extend(
                (credit.allows_light_trades && !credit.allows_trades).then_some(10 * index),
            );
        }
        assert!(pauses_ms.last().is_some_and(|time_ms| *time_ms < 1_400), "{pauses_ms:?}");
    }

    #[test]
    fn failed_proposals_free_their_window() {
        let (mut windows, progress) = (Windows::default(), NetworkProgress::default());
        let sum = windows.record_proposal(EntryBytes { trades: 8 << 20, other: 8 << 20 });
        let credit = windows.compute_credit(&progress, 0, 0);
        assert!(!(credit.allows_trades || credit.allows_light_trades || credit.allows_other));
        windows.record_commit(None, sum);
        let credit = windows.compute_credit(&progress, 0, 1);
        assert!(credit.allows_trades && credit.allows_light_trades && credit.allows_other);
    }
}
