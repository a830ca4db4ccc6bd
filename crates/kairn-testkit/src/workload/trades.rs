//! One submitter's trades, generated on demand.

use std::ops::RangeInclusive;

use kairn_protocol::{MemberId, Side, TradeId, TradeTerms, limits::MAX_TRADE_ID_BYTES};
use kairn_scenario::ScheduledTrade;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{Purpose, Workload, WorkloadKind, hash_words};

/// A batch interval has this many equal slots. A random tenth of them are bursts, in which every
/// member trades at twice its usual rate.
const SLOT_COUNT: u64 = 100;
const SLOTS_PER_BURST: u64 = 10;
const ID_PREFIX_BYTES: usize = 20;
const ID_BYTES: usize = 36;
const ID_ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// An iterator over one submitter's trades, in time order.
pub struct SubmitterTrades {
    workload: Workload,
    submitter: MemberId,
    remaining_batches: RangeInclusive<u64>,
    id_bytes: [u8; MAX_TRADE_ID_BYTES],
    rng: Xoshiro256PlusPlus,
    /// The start and length, in microseconds, of consecutive periods of the current batch that get
    /// equally many trades. A burst slot is two periods.
    periods: Vec<(u64, u64)>,
    /// The mean distance between trades in `periods`, with 32 fractional bits.
    step: u64,
    trade_index: u64,
    trade_count: u64,
}

impl SubmitterTrades {
    pub(super) fn new(
        workload: Workload,
        submitter: MemberId,
        batches: RangeInclusive<u64>,
    ) -> Self {
        let mut id_bytes = [0; MAX_TRADE_ID_BYTES];
        let prefix = format!("5493KAIRN0MEMBER{:04}", submitter.0);
        id_bytes[..ID_PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
        Self {
            workload,
            submitter,
            remaining_batches: batches,
            id_bytes,
            rng: Xoshiro256PlusPlus::seed_from_u64(0),
            periods: Vec::new(),
            step: 0,
            trade_index: 0,
            trade_count: 0,
        }
    }

    fn start_batch(&mut self, batch: u64) {
        let Workload { spec, market } = &self.workload;
        let hash = |purpose, word| hash_words(spec.seed, purpose, [batch, word, 0]);
        let total = spec.count_trades_through(batch) - spec.count_trades_through(batch - 1);
        self.trade_index = 0;
        self.trade_count =
            market.count_submissions(self.submitter, total, hash(Purpose::Rounding, 0));
        if spec.is_flooder(self.submitter) {
            self.trade_count =
                spec.count_flood_through(batch) - spec.count_flood_through(batch - 1);
        }
        self.rng =
            Xoshiro256PlusPlus::seed_from_u64(hash(Purpose::Trades, self.submitter.0.into()));
        let slot_us = spec.batch_interval_ms * 1000 / SLOT_COUNT;
        let has_bursts = spec.kind != WorkloadKind::Ordinary;
        self.periods.clear();
        for slot in 0..SLOT_COUNT {
            let start_us = ((batch - 1) * SLOT_COUNT + slot) * slot_us;
            if has_bursts && hash(Purpose::Bursts, slot).is_multiple_of(SLOTS_PER_BURST) {
                self.periods.extend([start_us, start_us + slot_us / 2].map(|at| (at, slot_us / 2)));
            } else {
                self.periods.push((start_us, slot_us));
            }
        }
        self.step = ((self.periods.len() as u64) << 32) / self.trade_count.max(1);
    }

    /// Returns the time of the trade at `trade_index`: a random point within its own step.
    #[inline]
    fn draw_time_us(&mut self) -> u64 {
        let jitter = (u128::from(self.step) * u128::from(self.rng.next_u64())) >> 64;
        let position = self.trade_index * self.step + jitter as u64;
        let (start_us, length_us) = self.periods[(position >> 32) as usize];
        start_us + ((u64::from(position as u32) * length_us) >> 32)
    }

    #[inline]
    fn draw_terms(&mut self) -> TradeTerms {
        loop {
            let terms = self.workload.market.draw_terms(self.submitter, &mut self.rng);
            if !self.workload.spec.is_flooder(self.submitter) || terms.side == Side::Buy {
                return terms;
            }
        }
    }

    #[inline]
    fn draw_trade_id(&mut self) -> TradeId {
        let (start, end) = match self.workload.spec.has_random_ids {
            true => (0, MAX_TRADE_ID_BYTES),
            false => (ID_PREFIX_BYTES, ID_BYTES),
        };
        for characters in self.id_bytes[start..end].chunks_mut(8) {
            let mut fraction = self.rng.next_u64() >> 8;
            for character in characters {
                fraction *= ID_ALPHABET.len() as u64;
                *character = ID_ALPHABET[(fraction >> 56) as usize];
                fraction &= (1 << 56) - 1;
            }
        }
        TradeId::new(&self.id_bytes[..end]).expect("the id is alphanumeric")
    }
}

impl Iterator for SubmitterTrades {
    type Item = ScheduledTrade;

    #[inline]
    fn next(&mut self) -> Option<ScheduledTrade> {
        while self.trade_index == self.trade_count {
            let batch = self.remaining_batches.next()?;
            self.start_batch(batch);
        }
        let trade = ScheduledTrade {
            time_us: self.draw_time_us(),
            trade_id: self.draw_trade_id(),
            submitter: self.submitter,
            terms: self.draw_terms(),
        };
        self.trade_index += 1;
        Some(trade)
    }
}
