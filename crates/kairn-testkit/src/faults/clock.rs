//! Shifts a wall clock.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use kairn_protocol::{DAY_MS, ReplicaId};
use tokio::time::Instant;

use super::Fault;
use crate::{Cluster, Exchange, Host, clock::sleep_ms, record::MAX_SKEW_MS};

/// A replica polls the others' clocks every 500 ms, and two polls in a row may each take a second.
const MAX_READING_AGE: Duration = Duration::from_millis(2_500);

impl Cluster<'_> {
    pub fn set_clock_offset(&self, host: Host, offset_ms: i64) -> Result<()> {
        if let Host::Replica(replica) = host {
            if offset_ms.abs() > MAX_SKEW_MS {
                self.state.borrow_mut().wrong_clocks.insert(replica, None);
            } else if let Some(time) = self.state.borrow_mut().wrong_clocks.get_mut(&replica) {
                time.get_or_insert_with(Instant::now);
            }
            let is_majority = self.is_clock_majority_wrong(None, Duration::ZERO);
            self.recorder.record_event(Exchange::ClockFault { offset_ms, is_majority });
        }
        self.driver.set_clock_offset(host, offset_ms)
    }

    /// Counts the clock of `added`, and those that were corrected less than `max_age` ago, as wrong.
    fn is_clock_majority_wrong(&self, added: Option<ReplicaId>, max_age: Duration) -> bool {
        let clocks = &self.state.borrow().wrong_clocks;
        let wrong = clocks.iter().filter(|(_, time)| time.is_none_or(|it| it.elapsed() < max_age));
        let wrong = BTreeSet::from_iter(wrong.map(|(replica, _)| *replica).chain(added));
        2 * wrong.len() >= self.monitor.endpoint.network.replicas.len()
    }
}

/// Alone, it puts the leader a year ahead. Overlapping, it shifts any node's clock either way.
pub async fn shift_clock(fault: &Fault<'_>) -> Result<String> {
    let (random, replica) = (&fault.random, fault.shuffle_replicas(true).await?[0]);
    let (mut host, mut offset_ms) = (Host::Replica(replica), 365 * DAY_MS as i64);
    if fault.is_overlapping {
        let max_offset_ms =
            random.choose_item([300, MAX_SKEW_MS, 600_000, 10 * DAY_MS as i64, offset_ms]);
        offset_ms = random.draw_from(-max_offset_ms..=max_offset_ms);
        if random.draw_bool(0.25) {
            host = fault.get_member_host(random.choose_item(fault.group.iter_traders()), 0);
        }
    }
    // The replicas would see a wrong majority, through old readings, that the record does not show.
    let [is_majority, appears_as_majority] = [Duration::ZERO, MAX_READING_AGE]
        .map(|it| fault.is_clock_majority_wrong(Some(replica), it));
    let is_wrong = host == Host::Replica(replica) && offset_ms.abs() > MAX_SKEW_MS;
    if is_wrong && appears_as_majority && !is_majority {
        return Ok(String::new());
    }
    fault.record_start(&[replica]);
    fault.set_clock_offset(host, offset_ms)?;
    fault.wait_for_outage().await;
    if !fault.is_overlapping {
        sleep_ms(fault.get_batch_interval_ms()).await;
    }
    if offset_ms.abs() > MAX_SKEW_MS || random.draw_bool(0.5) {
        fault.set_clock_offset(host, 0)?;
    }
    Ok(format!("the clock of {host} was shifted by {offset_ms} ms"))
}
