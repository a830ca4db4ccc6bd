//! Limits the rate at which clients read old history while trades arrive.
//!
//! Reading, decompressing and encrypting it takes whatever processor time there is, and then delays
//! acknowledgements. See `journal/history.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Charged before each read, so that waiting readers start one by one.
const READ_COST_BYTES: usize = 64 << 10;
/// Unused budget accumulates for this long.
const BURST_TIME: Duration = Duration::from_millis(100);
/// Reads are limited for this long after the pacer has seen a new trade.
const IDLE_TIME: Duration = Duration::from_secs(1);

pub(crate) struct ReadPacer {
    bytes_per_second: u64,
    /// Readers wait for it in order of arrival.
    queue: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

struct State {
    /// The time at which the budget covers all bytes read so far.
    next_read_at: Instant,
    accepted_trade_count: u64,
    idle_at: Instant,
}

impl ReadPacer {
    /// Half of a core does not count, because a replica with one core has the least to spare.
    pub fn new(bytes_per_second_per_core: u64, core_count: usize) -> Self {
        let now = Instant::now();
        Self {
            bytes_per_second: bytes_per_second_per_core * (2 * core_count as u64 - 1) / 2,
            queue: Default::default(),
            state: Mutex::new(State { next_read_at: now, accepted_trade_count: 0, idle_at: now }),
        }
    }

    /// Returns once a read may start. `accepted_trade_count` is the replica's total so far.
    pub async fn wait_for_budget(&self, accepted_trade_count: u64) {
        let _queue = self.queue.lock().await;
        let next_read_at = {
            let mut state = self.state.lock();
            if accepted_trade_count > state.accepted_trade_count {
                state.accepted_trade_count = accepted_trade_count;
                state.idle_at = Instant::now() + IDLE_TIME;
            }
            state.next_read_at
        };
        if next_read_at > Instant::now() {
            sleep_until(next_read_at).await;
        }
        self.charge_bytes(READ_COST_BYTES);
    }

    /// Makes later reads wait for the `byte_count` bytes that one has read.
    pub fn charge_bytes(&self, byte_count: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if now < state.idle_at {
            let cost = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
            let earliest = now.checked_sub(BURST_TIME).unwrap_or(now);
            state.next_read_at = state.next_read_at.max(earliest) + cost;
        }
    }
}
