//! Shifts a wall clock.

use anyhow::Result;
use kairn_protocol::DAY_MS;

use super::Fault;
use crate::{Cluster, Exchange, Host, clock::sleep_ms, record::MAX_SKEW_MS};

impl Cluster<'_> {
    pub fn set_clock_offset(&self, host: Host, offset_ms: i64) -> Result<()> {
        if let Host::Replica(replica) = host {
            let wrong_clocks = &mut self.state.borrow_mut().wrong_clocks;
            wrong_clocks.remove(&replica);
            wrong_clocks.extend((offset_ms.abs() > MAX_SKEW_MS).then_some(replica));
            let is_majority =
                2 * wrong_clocks.len() >= self.monitor.endpoint.network.replicas.len();
            self.recorder.record_event(Exchange::ClockFault { offset_ms, is_majority });
        }
        self.driver.set_clock_offset(host, offset_ms)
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
