//! Recomputes what the operator's commands fix for each batch: its close and its rules.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, Capability, Genesis, Parameters, Rules, TradeDate};

/// From rules 4, a `Freeze` that is early by at most this, or by at most an interval, is on time.
const MIN_EARLY_TOLERANCE_MS: u64 = 60_000;

pub(crate) struct Schedule {
    /// `None` until the operator sets the schedule.
    next_close_ms: Option<u64>,
    /// Whether the operator set `next_close_ms`, and no batch has frozen since.
    is_close_from_operator: bool,
    pub(crate) is_paused: bool,
    /// From rules 5, whether the pause is that of a `BeginEpoch`.
    pub(crate) is_recovering: bool,
    pub(crate) are_withdrawals_blocked: bool,
    /// Each rules version, by its first batch.
    rules_versions: BTreeMap<BatchId, u32>,
}

impl Schedule {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self {
            next_close_ms: None,
            is_close_from_operator: false,
            is_paused: false,
            is_recovering: false,
            are_withdrawals_blocked: false,
            rules_versions: [(BatchId(0), genesis.rules_version)].into(),
        }
    }

    pub(crate) fn set_next_close(&mut self, close_ms: u64) {
        (self.next_close_ms, self.is_close_from_operator) = (Some(close_ms), true);
    }

    /// Returns the close of `batch_id`, which freezes at `time_ms`, and schedules the next.
    ///
    /// Closes stay whole intervals apart. The next is the first one after `time_ms`, but a freeze
    /// that is slightly early counts as on time. From rules 4, none may precede the operator's close.
    pub(crate) fn take_close_time_ms(
        &mut self,
        batch_id: BatchId,
        time_ms: u64,
        parameters: &Parameters,
    ) -> Option<u64> {
        let close_ms = self.next_close_ms?;
        let (lateness_ms, interval_ms) =
            (i128::from(time_ms) - i128::from(close_ms), i128::from(parameters.batch_interval_ms));
        let rules = self.get_rules(batch_id);
        let guards_early_freeze = rules.has(Capability::EarlyFreezeGuard);
        if std::mem::take(&mut self.is_close_from_operator)
            && guards_early_freeze
            && lateness_ms < 0
        {
            return None;
        }
        let tolerance_ms = match guards_early_freeze {
            true => parameters.batch_interval_ms.max(MIN_EARLY_TOLERANCE_MS),
            false => parameters.max_clock_step_ms,
        };
        let is_on_time = (-i128::from(tolerance_ms)..=0).contains(&lateness_ms);
        let skipped_count =
            if is_on_time { 0 } else { lateness_ms.checked_div_euclid(interval_ms)? };
        let next_close_ms = i128::from(close_ms) + (skipped_count + 1) * interval_ms;
        self.next_close_ms = Some(next_close_ms.try_into().unwrap_or(u64::MAX));
        if rules.has(Capability::LateBatchDating)
            && TradeDate::from_time_ms(time_ms) > TradeDate::from_time_ms(close_ms)
        {
            return Some(time_ms);
        }
        Some(if guards_early_freeze && !is_on_time { close_ms.min(time_ms) } else { close_ms })
    }

    /// Replaces any activation at or after `first_batch`.
    pub(crate) fn activate_rules(&mut self, version: u32, first_batch: BatchId) {
        self.rules_versions.retain(|batch_id, _| *batch_id < first_batch);
        self.rules_versions.insert(first_batch, version);
    }

    pub(crate) fn get_rules(&self, batch_id: BatchId) -> Rules {
        Rules::new(
            *self.rules_versions.range(..=batch_id).next_back().expect("the genesis has rules").1,
        )
    }
}
