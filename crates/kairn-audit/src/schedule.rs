//! Recomputes what the operator's commands fix for each batch: its close and its rules.

use std::collections::BTreeMap;

use kairn_protocol::{BatchId, Genesis, Parameters};

pub(crate) struct Schedule {
    /// `None` until the operator sets the schedule.
    pub(crate) next_close_ms: Option<u64>,
    /// Each rules version, by its first batch.
    rules_versions: BTreeMap<BatchId, u32>,
}

impl Schedule {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self { next_close_ms: None, rules_versions: [(BatchId(0), genesis.rules_version)].into() }
    }

    /// Returns the scheduled close of the batch that freezes at `time_ms`, and schedules the next.
    ///
    /// Closes stay whole intervals apart. The next is the first one after `time_ms`, but a freeze
    /// that is early by at most `max_clock_step_ms` counts as on time.
    pub(crate) fn take_close_time_ms(
        &mut self,
        time_ms: u64,
        parameters: &Parameters,
    ) -> Option<u64> {
        let close_ms = self.next_close_ms?;
        let (lateness_ms, interval_ms) =
            (i128::from(time_ms) - i128::from(close_ms), i128::from(parameters.batch_interval_ms));
        let is_on_time = (-i128::from(parameters.max_clock_step_ms)..=0).contains(&lateness_ms);
        let skipped_count =
            if is_on_time { 0 } else { lateness_ms.checked_div_euclid(interval_ms)? };
        let next_close_ms = i128::from(close_ms) + (skipped_count + 1) * interval_ms;
        self.next_close_ms = Some(next_close_ms.try_into().unwrap_or(u64::MAX));
        Some(close_ms)
    }

    /// Replaces any activation at or after `first_batch`.
    pub(crate) fn activate_rules(&mut self, version: u32, first_batch: BatchId) {
        self.rules_versions.retain(|batch_id, _| *batch_id < first_batch);
        self.rules_versions.insert(first_batch, version);
    }

    pub(crate) fn get_rules_version(&self, batch_id: BatchId) -> u32 {
        *self.rules_versions.range(..=batch_id).next_back().expect("the genesis has rules").1
    }
}
