//! The least time between two messages with commands, to the leader or into the log.

use std::time::Duration;

use crate::node::Node;

/// Acknowledgements that take longer than this show an overload, which each message adds to.
const NORMAL_LATENCY: Duration = Duration::from_millis(25);
const OVERLOAD_DIVISOR: u32 = 5;
const MAX_OVERLOAD_INTERVAL: Duration = Duration::from_millis(25);

pub(super) fn get_forward_interval(node: &Node) -> Duration {
    let latency = node.metrics.get_recent_ack_latency();
    compute_interval(node.config.tuning.forward_interval_ms, node.core_count, latency)
}

/// More cores afford more messages, so `configured_ms` is halved from 4 cores.
fn compute_interval(configured_ms: u64, core_count: usize, latency: Option<Duration>) -> Duration {
    let least =
        Duration::from_millis(if core_count >= 4 { configured_ms / 2 } else { configured_ms });
    let overload = latency.unwrap_or_default().saturating_sub(NORMAL_LATENCY) / OVERLOAD_DIVISOR;
    least.max(overload.min(MAX_OVERLOAD_INTERVAL))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrinks_with_cores_and_grows_with_overload() {
        // Cores, latency and the expected interval, both in milliseconds.
        for (core_count, latency_ms, expected_ms) in
            [(1, 30, 4), (8, 10, 2), (1, 75, 10), (8, 900, 25)]
        {
            let interval = compute_interval(4, core_count, Some(Duration::from_millis(latency_ms)));
            assert_eq!(interval, Duration::from_millis(expected_ms));
        }
    }
}
