//! How many trades the collecting batch may take.

use crate::schedule::PipelineView;

/// One core closes this many trades in about a second.
const TRADES_PER_CORE: u64 = 4_000_000;
/// Leaves time and memory for the work that does not depend on trades, which matters on one core.
const RESERVED_TRADES: u64 = 1_000_000;
/// The memory of a replica apart from its batches.
const BASE_MEMORY_BYTES: u64 = 1 << 30;
/// The memory for each trade of a full batch, with three batches in flight and an exclusion.
const MEMORY_BYTES_PER_TRADE: u64 = 768;
const MIN_BATCH_TRADES: u64 = 2_000_000;
/// A replica's memory holds the unsettled trades of this many full batches.
const UNSETTLED_BATCHES: u64 = 3;
/// However large the backlog is, a batch keeps this fraction of its limit. New trades may be what pays for it.
const MIN_LIMIT_DIVISOR: u64 = 64;
/// This fraction of a batch is available from its start, for bursts. Under overload the busiest members
/// take it, and every member's share is lower by this fraction for the rest of the batch.
const BURST_DIVISOR: u64 = 64;

/// Returns the trades of the largest batch for a replica that has `memory_bytes`.
pub fn fit_batch_to_memory(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(BASE_MEMORY_BYTES) / MEMORY_BYTES_PER_TRADE).max(MIN_BATCH_TRADES)
}

/// Returns the trades of the largest batch that `core_count` cores close in time, up to `max_count`.
///
/// No batch makes room during a pause, and a trade that is not accepted cannot be held. The limit by
/// `core_count`, which only keeps batches punctual, does not apply then.
pub fn compute_batch_limit(core_count: usize, max_count: u64, is_paused: bool) -> u64 {
    if is_paused {
        return max_count;
    }
    max_count.min(TRADES_PER_CORE * core_count as u64 - RESERVED_TRADES)
}

/// Returns the unsettled trades that fit a replica whose result of [`fit_batch_to_memory`] is `max_batch_trades`.
pub fn fit_unsettled_to_memory(max_batch_trades: u64) -> u64 {
    max_batch_trades.saturating_mul(UNSETTLED_BATCHES)
}

/// Lowers `limit` so that the batch fits beside the `earlier_count` unsettled trades of earlier batches.
pub fn fit_batch_to_backlog(limit: u64, earlier_count: u64, max_unsettled_count: u64) -> u64 {
    max_unsettled_count
        .saturating_sub(earlier_count)
        .clamp(limit.div_ceil(MIN_LIMIT_DIVISOR), limit)
}

/// Returns how many of `limit` trades the collecting batch may hold at the Unix time `time_ms`.
///
/// The allowance grows until the close, so a flood cannot take the room of members that trade later.
pub fn compute_pacing_budget(limit: u64, view: &PipelineView, time_ms: u64) -> u64 {
    let remaining_ms = view.pipeline.next_close_ms.unwrap_or(0).saturating_sub(time_ms);
    // A leader's clock may be slightly behind. A close that is further ahead is outside the schedule.
    if remaining_ms / 2 >= view.batch_interval_ms {
        return limit;
    }
    let reserved_count = u128::from(limit - limit.div_ceil(BURST_DIVISOR))
        * u128::from(remaining_ms.min(view.batch_interval_ms))
        / u128::from(view.batch_interval_ms);
    limit - reserved_count as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_grows_evenly_from_a_small_burst_to_the_limit() {
        let mut view = PipelineView { batch_interval_ms: 10_000, ..PipelineView::default() };
        assert_eq!(compute_pacing_budget(800, &view, 0), 800);
        view.pipeline.next_close_ms = Some(50_000);
        let allowances = [0, 39_990, 40_000, 45_000, 50_000, 90_000]
            .map(|time_ms| compute_pacing_budget(800, &view, time_ms));
        assert_eq!(allowances, [800, 13, 13, 407, 800, 800]);
    }

    #[test]
    fn the_scarcer_of_cores_and_memory_limits_a_batch() {
        let limits = [(1, 64), (8, 4), (8, 1)].map(|(core_count, memory_gib)| {
            compute_batch_limit(core_count, fit_batch_to_memory(memory_gib << 30), false)
        });
        assert_eq!(limits, [3_000_000, 4_194_304, 2_000_000]);
    }

    #[test]
    fn only_max_count_limits_a_paused_batch() {
        assert_eq!(compute_batch_limit(1, 32_000_000, true), 32_000_000);
    }
}
