//! Decides which bundles are broadcast, and numbers those.

use std::time::Duration;

use tokio::time::Instant;

use super::BundleId;
use crate::{BundledCommand, bundle::encode_bundle, link::proto::Bundle};

/// The rate is measured over this time.
const RATE_PERIOD: Duration = Duration::from_millis(100);

pub struct BundleEncoder {
    last_id: BundleId,
    period_start: Instant,
    /// The bytes of the previous and of the current period.
    period_bytes: [u64; 2],
}

impl BundleEncoder {
    pub fn new(random_number: u64) -> Self {
        Self { last_id: random_number / 2, period_start: Instant::now(), period_bytes: [0; 2] }
    }

    /// Returns the bundle of `commands`. If its id is not 0, it also goes to the followers.
    pub fn encode_bundle(
        &mut self,
        commands: &[BundledCommand],
        broadcast_bytes_per_second: u64,
    ) -> Bundle {
        let byte_count = commands.iter().map(|it| it.command.payload.len() as u64).sum();
        let is_broadcast = self.measure_rate(byte_count) >= broadcast_bytes_per_second;
        self.last_id += 1;
        encode_bundle(if is_broadcast { self.last_id } else { 0 }, commands)
    }

    /// Counts `byte_count`, and returns the recent bytes per second.
    fn measure_rate(&mut self, byte_count: u64) -> u64 {
        let elapsed = self.period_start.elapsed();
        if elapsed >= RATE_PERIOD {
            let previous_bytes = if elapsed < 2 * RATE_PERIOD { self.period_bytes[1] } else { 0 };
            (self.period_start, self.period_bytes) = (Instant::now(), [previous_bytes, 0]);
        }
        self.period_bytes[1] += byte_count;
        self.period_bytes[0].max(self.period_bytes[1]) * 1000 / RATE_PERIOD.as_millis() as u64
    }
}
