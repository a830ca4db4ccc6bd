//! Detects that the active gateway is steadily slower than the standby.
//!
//! A hedge starts late, and its delay grows with the active server's latency, so it never wins against a
//! moderate, lasting lag. Its own round trip still measures the standby. See `journal/hedging.md`.

use std::time::Duration;

use kairn_api::CommandId;
use tokio::time::Instant;

/// The replies over which the active gateway's latency is averaged.
const MEAN_REPLY_COUNT: u32 = 16;
/// A round trip through the standby is fast if this many of them fit into the active gateway's mean.
const FAST_FACTOR: u32 = 2;
/// The fast round trips in a row that show a lag. One also occurs at the end of a common stall.
const MIN_FAST_COUNT: u32 = 3;

/// The caller replaces it whenever the active gateway or the standby changes.
#[derive(Default)]
pub(super) struct GatewayComparison {
    mean_latency: Duration,
    probe: Option<Probe>,
    fast_count: u32,
}

/// The hedge whose round trip is being measured.
struct Probe {
    sequence: u64,
    command: CommandId,
    /// A reply before this time is fast.
    deadline: Instant,
}

impl GatewayComparison {
    pub fn record_active_latency(&mut self, latency: Duration) {
        self.mean_latency =
            (self.mean_latency * (MEAN_REPLY_COUNT - 1) + latency) / MEAN_REPLY_COUNT;
    }

    pub fn record_hedge(&mut self, sequence: u64, command: CommandId, now: Instant) {
        if self.probe.take_if(|probe| probe.deadline <= now).is_some() {
            self.fast_count = 0;
        }
        let deadline = now + self.mean_latency / FAST_FACTOR;
        self.probe.get_or_insert(Probe { sequence, command, deadline });
    }

    /// Returns the id that authenticates the standby's reply, also after the active gateway has answered.
    pub fn find_probed_command(&self, sequence: u64) -> Option<CommandId> {
        self.probe.as_ref().filter(|probe| probe.sequence == sequence).map(|probe| probe.command)
    }

    /// Takes an authentic, final outcome. Returns whether the client should leave the active gateway.
    pub fn record_standby_reply(&mut self, sequence: u64, now: Instant) -> bool {
        let Some(probe) = self.probe.take_if(|probe| probe.sequence == sequence) else {
            return false;
        };
        self.fast_count = if now < probe.deadline { self.fast_count + 1 } else { 0 };
        self.fast_count >= MIN_FAST_COUNT
    }
}

#[test]
fn leaves_only_after_three_fast_round_trips_in_a_row() {
    use kairn_protocol::{Digest, Signature};

    let (mut comparison, mut now) = (GatewayComparison::default(), Instant::now());
    (0..100).for_each(|_| comparison.record_active_latency(Duration::from_millis(100)));
    let command = CommandId { digest: Digest([0; 32]), signature: Signature([0; 64]) };
    // `None` is a hedge without a reply.
    let round_trips_ms = [Some(40), Some(40), Some(60), Some(40), Some(40), None];
    for (sequence, round_trip_ms) in (0..).zip(round_trips_ms.into_iter().chain([Some(40); 3])) {
        comparison.record_hedge(sequence, command, now);
        now += Duration::from_millis(round_trip_ms.unwrap_or(1_000));
        let should_leave =
            round_trip_ms.is_some() && comparison.record_standby_reply(sequence, now);
        assert_eq!(should_leave, sequence == 8, "sequence {sequence}");
    }
}
