//! Moves members away from a replica that acknowledges much more slowly than its peers.
//!
//! A member is acknowledged when its own replica has applied the command, so one slow follower would
//! set the tail latency of a quarter of all trades. See `journal/capacity.md`.

use std::time::Duration;

use kairn_protocol::StreamId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A replica is slow if its latency exceeds this many halves of its peers' median, plus the margin.
const SLOW_HALVES: u32 = 3;
const SLOW_MARGIN: Duration = Duration::from_millis(5);
/// One slow period may be chance.
const SLOW_PERIOD_COUNT: u32 = 2;
/// Members leave one share at a time, because they may be what slows the replica down.
const SHARE_COUNT: u32 = 4;
const SHEDDING_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LoadShedder(Mutex<State>);

#[derive(Default)]
struct State {
    latency_sum: Duration,
    sample_count: u32,
    last_mean: Option<Duration>,
    slow_period_count: u32,
    /// How many of the `SHARE_COUNT` shares of the members are asked to leave, and until when.
    shedding: Option<(u32, Instant)>,
}

impl State {
    fn count_shed_shares(&self) -> u32 {
        self.shedding
            .filter(|(_, end)| Instant::now() < *end)
            .map_or(0, |(share_count, _)| share_count)
    }
}

impl LoadShedder {
    /// Records the time from taking a group of trades to acknowledging it.
    pub fn record_latency(&self, latency: Duration) {
        let mut state = self.0.lock();
        state.latency_sum += latency;
        state.sample_count += 1;
    }

    /// Returns the mean latency of the last period, if it had any trades.
    pub fn get_latency(&self) -> Option<Duration> {
        self.0.lock().last_mean
    }

    /// Ends a period, and compares it with the last period of the peers that had trades.
    pub fn end_period(&self, mut peer_latencies: Vec<Duration>) {
        let state = &mut *self.0.lock();
        state.last_mean = std::mem::take(&mut state.latency_sum)
            .checked_div(std::mem::take(&mut state.sample_count));
        peer_latencies.sort_unstable();
        // With fewer than two such peers, the members have nowhere better to go.
        let median =
            peer_latencies.get(peer_latencies.len() / 2).filter(|_| peer_latencies.len() >= 2);
        let is_slow = state
            .last_mean
            .zip(median)
            .is_some_and(|(own, median)| own > *median * SLOW_HALVES / 2 + SLOW_MARGIN);
        state.slow_period_count = if is_slow { state.slow_period_count + 1 } else { 0 };
        if state.slow_period_count == SLOW_PERIOD_COUNT {
            tracing::info!(latency = ?state.last_mean, ?median, "slower than the other replicas; asking members to use them");
            state.shedding = Some((
                (state.count_shed_shares() + 1).min(SHARE_COUNT),
                Instant::now() + SHEDDING_TIME,
            ));
            state.slow_period_count = 0;
        }
    }

    /// Returns whether the owner of `stream` should use another replica.
    pub fn is_shedding(&self, stream: StreamId) -> bool {
        stream.0 % SHARE_COUNT < self.0.lock().count_shed_shares()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_shed_members(own_latencies_ms: &[u64], peer_latencies_ms: &[u64]) -> usize {
        let shedder = LoadShedder::default();
        for latency_ms in own_latencies_ms {
            shedder.record_latency(Duration::from_millis(*latency_ms));
            shedder
                .end_period(peer_latencies_ms.iter().copied().map(Duration::from_millis).collect());
        }
        (1..=100).filter(|stream| shedder.is_shedding(StreamId(*stream))).count()
    }

    #[test]
    fn sheds_only_when_persistently_slower_than_most_peers() {
        assert_eq!(count_shed_members(&[50, 50], &[14, 15, 16]), 25);
        assert_eq!(count_shed_members(&[50; 20], &[14, 15, 16]), 100);
        assert_eq!(count_shed_members(&[50, 15, 50], &[14, 15, 16]), 0);
        assert_eq!(count_shed_members(&[50, 50], &[15, 45, 50]), 0);
        assert_eq!(count_shed_members(&[50, 50], &[15]), 0);
    }
}
