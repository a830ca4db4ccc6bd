//! Spreads faults over the time in which trades are played.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, RngExt, seq::SliceRandom};

use super::{Fault, FaultKind};
use crate::Cluster;

/// The duration of [`FaultKind::HistoryReads`], in batch intervals.
pub(super) const HISTORY_READ_BATCHES: u64 = 3;
/// The duration of [`FaultKind::Outage`]: 180 s at the default interval.
pub(super) const OUTAGE_BATCHES: u64 = 18;

/// A typical time from a fault until its repair, for those that do not wait for batches.
const TYPICAL_FAULT_DURATION_MS: u64 = 4000;
/// From this many trades a second, a restarted replica may need most of a run to catch up.
const HIGH_RATE: u64 = 200_000;

impl Cluster<'_> {
    /// Returns once the fault has been injected and repaired.
    pub async fn inject_fault(&self, kind: FaultKind, is_overlapping: bool) -> Result<()> {
        self.authorities.may_be_restored.update(|it| it || kind == FaultKind::Restore);
        let fault = Fault { cluster: self, kind, is_overlapping, record: None.into() };
        if !is_overlapping {
            self.monitor.update_usage().await;
        }
        let inject = async { fault.record_end(kind.inject_fault(&fault).await?).await };
        inject.await.with_context(|| format!("fault {kind} failed"))
    }

    /// Injects each of `kinds` alone. The seed fixes the order, the times and the choice of nodes.
    pub async fn inject_in_turn(&self, kinds: &[FaultKind]) -> Result<()> {
        self.authorities.may_be_restored.set(kinds.contains(&FaultKind::Restore));
        let plan = &self.group.plan;
        let (duration_ms, rate) =
            (plan.compute_load_duration_ms(), plan.compute_offered_rate().unwrap_or(0));
        let schedule = schedule_faults(
            kinds,
            duration_ms,
            plan.parameters.batch_interval_ms,
            rate,
            &mut *self.random.lock(),
        );
        for (kind, start_ms) in schedule {
            self.group.get_clock().sleep_until(start_ms * 1000).await;
            self.inject_fault(kind, false).await?;
        }
        Ok(())
    }

    /// Injects random ones of `kinds`, at gaps of up to `max_gap`, for as long as the load lasts.
    pub async fn inject_overlapping(&self, kinds: &[FaultKind], max_gap: Duration) -> Result<()> {
        self.authorities.may_be_restored.set(kinds.contains(&FaultKind::Restore));
        let (lock, has_restore) = (tokio::sync::RwLock::new(()), Cell::new(false));
        let inject_fault = async || {
            let kind = *self.random.choose_item(kinds);
            let _guards = match kind {
                // Only one restore strikes. The lock of each further one would put the faults in series.
                FaultKind::Restore if has_restore.replace(true) => return Ok(()),
                FaultKind::Restore => (None, Some(lock.write().await)),
                _ => (Some(lock.read().await), None),
            };
            self.inject_fault(kind, true).await
        };
        self.group.get_clock().sleep_until(0).await;
        let duration = Duration::from_millis(self.group.plan.compute_load_duration_ms());
        self.random.run_randomly(duration, max_gap, inject_fault).await
    }
}

/// Returns `kinds` in a random order, each with its earliest start. At a high `rate`, those that
/// need the load most come first, before any slow repair has used it up.
///
/// Each fault gets a share of `load_duration_ms` in proportion to its typical duration, and starts
/// at a random time that leaves it room in that share. At a high `rate`, `old-disk` starts with its
/// share: it strikes only after a copy of the data and a catch-up, and both grow with the history.
fn schedule_faults(
    kinds: &[FaultKind],
    load_duration_ms: u64,
    batch_interval_ms: u64,
    rate: u64,
    rng: &mut impl Rng,
) -> Vec<(FaultKind, u64)> {
    let estimate_duration_ms = |kind| match kind {
        FaultKind::KillLeaderAtFreeze => 3 * batch_interval_ms + TYPICAL_FAULT_DURATION_MS,
        FaultKind::DelaySettle => 2 * batch_interval_ms,
        FaultKind::HistoryReads => HISTORY_READ_BATCHES * batch_interval_ms,
        FaultKind::Outage => 2 * OUTAGE_BATCHES * batch_interval_ms,
        FaultKind::LoseSite | FaultKind::SlowNeededFollower => {
            2 * batch_interval_ms + 6 * TYPICAL_FAULT_DURATION_MS
        }
        FaultKind::FlappingLinks => 4 * TYPICAL_FAULT_DURATION_MS,
        _ => TYPICAL_FAULT_DURATION_MS,
    };
    let mut kinds = kinds.to_vec();
    kinds.shuffle(rng);
    let is_high_rate = rate >= HIGH_RATE;
    if is_high_rate {
        kinds.sort_by_key(|kind| match kind {
            FaultKind::Pause | FaultKind::Partition => 0,
            FaultKind::KillLeaderAtFreeze => 1,
            _ => 2,
        });
    }
    let total_ms: u64 = kinds.iter().copied().map(estimate_duration_ms).sum();
    let warm_up_ms = load_duration_ms / 20;
    let scale = (load_duration_ms - 2 * warm_up_ms) as f64 / total_ms as f64;
    let mut share_start_ms = warm_up_ms;
    let schedule_fault = |kind| {
        let duration_ms = estimate_duration_ms(kind);
        let share_ms = (duration_ms as f64 * scale) as u64;
        let delay_ms = rng.random_range(0..=share_ms.saturating_sub(duration_ms));
        let is_immediate = is_high_rate && kind == FaultKind::OldDisk;
        let start_ms = share_start_ms + if is_immediate { 0 } else { delay_ms };
        share_start_ms += share_ms;
        (kind, start_ms)
    };
    kinds.into_iter().map(schedule_fault).collect()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn schedules_the_leader_faults_first_at_a_high_rate() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let schedule = schedule_faults(FaultKind::ALL, 60_000, 5_000, 1_000_000, rng);
        assert!(schedule[..2].iter().any(|(kind, _)| *kind == FaultKind::Pause));
        assert_eq!(schedule[2].0, FaultKind::KillLeaderAtFreeze);
    }

    #[test]
    fn starts_old_disk_directly_after_the_warm_up_only_at_a_high_rate() {
        let compute_start_ms = |rate| {
            let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
            schedule_faults(&[FaultKind::OldDisk], 60_000, 5_000, rate, rng)[0].1
        };
        assert_eq!(compute_start_ms(HIGH_RATE), 3_000);
        assert!(compute_start_ms(40_000) > 3_000);
    }

    #[test]
    fn schedules_every_kind_once_within_the_load() {
        for (seed, duration_ms) in [(1, 120_000), (2, 3_000), (3, 10_000_000)] {
            let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let schedule = schedule_faults(FaultKind::ALL, duration_ms, 10_000, 40_000, rng);
            assert!(FaultKind::ALL.iter().all(|kind| schedule.iter().any(|item| item.0 == *kind)));
            assert!(schedule.is_sorted_by_key(|(_, start_ms)| *start_ms));
            assert!(schedule.iter().all(|(_, start_ms)| (1..duration_ms).contains(start_ms)));
        }
    }
}
