//! Detects a schedule that slips.
//!
//! After a `Freeze` that is a whole interval late, the ledger skips the closes that have passed. Later
//! batches then look punctual, although fewer of them settle than the schedule promises.

use std::{collections::VecDeque, time::Duration};

use kairn_coordinator::schedule::PipelineView;
use kairn_protocol::{Problem, ScheduleSlip};
use tokio::time::Instant;

/// A problem needs this many late batches, which one election or restart does not cause.
const MIN_LATE_BATCHES: usize = 3;
const MIN_SLIP_MS: u64 = 5_000;
/// Those must lie within this many intervals, or within `MIN_WINDOW` if that is longer.
const WINDOW_INTERVALS: u64 = 30;
const MIN_WINDOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct SlipTracker {
    total: ScheduleSlip,
    /// The time and the slip in milliseconds of each late batch in the window.
    recent: VecDeque<(Instant, u64)>,
    /// Whether the operator has paused settlement since the last `Freeze`.
    was_paused: bool,
}

impl SlipTracker {
    /// Takes the views before and after one entry. Only a replica that `is_serving` counts a slip,
    /// since another may be replaying its log.
    pub fn observe_entry(&mut self, before: &PipelineView, after: &PipelineView, is_serving: bool) {
        self.was_paused |= after.is_paused;
        if after.pipeline.last_frozen != before.pipeline.last_frozen.next() {
            return;
        }
        // Without `max_collection_ms` the operator has set the close, perhaps in the past.
        let is_by_operator =
            std::mem::take(&mut self.was_paused) || before.max_collection_ms.is_none();
        let closes = before.pipeline.next_close_ms.zip(after.pipeline.next_close_ms);
        let interval_ms = after.batch_interval_ms.max(1);
        let slip_ms = closes
            .map_or(0, |(close_ms, next_ms)| next_ms.saturating_sub(close_ms))
            .saturating_sub(interval_ms);
        if slip_ms > 0 && is_serving && !is_by_operator {
            self.total.slip_ms += slip_ms;
            self.total.skipped_close_count += slip_ms / interval_ms;
            self.expire_slips(interval_ms);
            self.recent.push_back((Instant::now(), slip_ms));
        }
    }

    pub fn get_total(&self) -> ScheduleSlip {
        self.total
    }

    /// Returns the length of the window.
    fn expire_slips(&mut self, interval_ms: u64) -> Duration {
        let window = Duration::from_millis(interval_ms.saturating_mul(WINDOW_INTERVALS));
        let window = window.max(MIN_WINDOW);
        self.recent.retain(|(time, _)| time.elapsed() < window);
        window
    }

    pub fn find_problem(&mut self, interval_ms: u64) -> Option<Problem> {
        let window = self.expire_slips(interval_ms);
        let slip_ms: u64 = self.recent.iter().map(|(_, slip_ms)| slip_ms).sum();
        (self.recent.len() >= MIN_LATE_BATCHES && slip_ms >= MIN_SLIP_MS).then(|| {
            let message = format!(
                "The schedule has slipped by {:.1} s in the last {} s: {} batches froze more than the \
                 interval of {interval_ms} ms late. `kairn batch` shows the slow step.",
                slip_ms as f64 / 1000.0,
                window.as_secs(),
                self.recent.len()
            );
            Problem::new_warning("schedule_slipped", message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL_MS: u64 = 1000;

    fn create_view() -> PipelineView {
        let mut view = PipelineView {
            batch_interval_ms: INTERVAL_MS,
            max_collection_ms: Some(INTERVAL_MS),
            ..Default::default()
        };
        view.pipeline.next_close_ms = Some(0);
        view
    }

    fn freeze_batch(tracker: &mut SlipTracker, view: &mut PipelineView, skipped_count: u64) {
        let before = *view;
        view.pipeline.last_frozen = before.pipeline.last_frozen.next();
        *view.pipeline.next_close_ms.as_mut().unwrap() += (1 + skipped_count) * INTERVAL_MS;
        view.max_collection_ms = Some(INTERVAL_MS);
        tracker.observe_entry(&before, view, true);
    }

    #[tokio::test(start_paused = true)]
    async fn only_repeated_slips_are_a_problem_and_it_expires() {
        let (mut tracker, mut view) = (SlipTracker::default(), create_view());
        let is_problem = [0, 9, 0, 1, 1].map(|skipped_count| {
            freeze_batch(&mut tracker, &mut view, skipped_count);
            tracker.find_problem(INTERVAL_MS).is_some()
        });
        assert_eq!(is_problem, [false, false, false, false, true]);
        tokio::time::advance(MIN_WINDOW).await;
        assert_eq!(tracker.find_problem(INTERVAL_MS), None);
        assert_eq!(tracker.get_total(), ScheduleSlip { skipped_close_count: 11, slip_ms: 11_000 });
    }

    #[test]
    fn pause_and_new_schedule_of_the_operator_are_no_slip() {
        let (mut tracker, mut view) = (SlipTracker::default(), create_view());
        tracker.observe_entry(&view, &PipelineView { is_paused: true, ..view }, true);
        freeze_batch(&mut tracker, &mut view, 5);
        view.max_collection_ms = None;
        freeze_batch(&mut tracker, &mut view, 7);
        freeze_batch(&mut tracker, &mut view, 1);
        assert_eq!(tracker.get_total().skipped_close_count, 1);
    }
}
