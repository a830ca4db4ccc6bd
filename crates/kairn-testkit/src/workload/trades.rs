//! One submitter's trades, generated on demand, and the times and ids of every workload's trades.

use std::ops::RangeInclusive;

use kairn_protocol::{MemberId, Side, TradeId, TradeTerms, limits::MAX_TRADE_ID_BYTES};
use kairn_scenario::ScheduledTrade;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{Purpose, Workload, WorkloadKind, WorkloadSpec, hash_words};

/// A batch interval has this many equal slots. A random tenth of them are bursts, in which every
/// member trades at twice its usual rate.
const SLOT_COUNT: u64 = 100;
const SLOTS_PER_BURST: u64 = 10;
/// The member's id follows, in four digits.
const ID_PREFIX: &[u8] = b"5493KAIRN0MEMBER";
const ID_PREFIX_BYTES: usize = 20;
const ID_BYTES: usize = 36;
const ID_ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// The start and length, in microseconds, of consecutive periods of one batch that get equally many
/// trades. A burst slot is two periods.
#[derive(Default)]
pub(super) struct BatchPeriods(Vec<(u64, u64)>);

impl BatchPeriods {
    pub fn new(spec: &WorkloadSpec, batch: u64) -> Self {
        let slot_us = spec.batch_interval_ms * 1000 / SLOT_COUNT;
        let has_bursts = spec.kind != WorkloadKind::Ordinary;
        let mut periods = Vec::new();
        for slot in 0..SLOT_COUNT {
            let start_us = ((batch - 1) * SLOT_COUNT + slot) * slot_us;
            let hash = hash_words(spec.seed, Purpose::Bursts, [batch, slot, 0]);
            if has_bursts && hash.is_multiple_of(SLOTS_PER_BURST) {
                periods.extend([start_us, start_us + slot_us / 2].map(|at| (at, slot_us / 2)));
            } else {
                periods.push((start_us, slot_us));
            }
        }
        Self(periods)
    }

    /// Returns the mean distance between `trade_count` trades, in periods with 32 fractional bits.
    pub fn compute_step(&self, trade_count: u64) -> u64 {
        ((self.0.len() as u64) << 32) / trade_count.max(1)
    }

    /// Returns the time of the trade at `trade_index`. `random_bits` select a point within its `step`.
    #[inline]
    pub fn compute_time_us(&self, trade_index: u64, step: u64, random_bits: u64) -> u64 {
        let jitter = (u128::from(step) * u128::from(random_bits)) >> 64;
        let position = trade_index * step + jitter as u64;
        let (start_us, length_us) = self.0[(position >> 32) as usize];
        start_us + ((u64::from(position as u32) * length_us) >> 32)
    }
}

/// With `is_random`, the id has the greatest length, and otherwise the prefix of `member`.
#[inline]
pub(super) fn draw_trade_id(member: MemberId, is_random: bool, rng: &mut impl Rng) -> TradeId {
    let mut id_bytes = [0; MAX_TRADE_ID_BYTES];
    let digits = [1000, 100, 10, 1].map(|divisor| b'0' + (member.0 / divisor % 10) as u8);
    id_bytes[..ID_PREFIX.len()].copy_from_slice(ID_PREFIX);
    id_bytes[ID_PREFIX.len()..ID_PREFIX_BYTES].copy_from_slice(&digits);
    let (start, end) =
        if is_random { (0, MAX_TRADE_ID_BYTES) } else { (ID_PREFIX_BYTES, ID_BYTES) };
    for characters in id_bytes[start..end].chunks_mut(8) {
        let mut fraction = rng.next_u64() >> 8;
        for character in characters {
            fraction *= ID_ALPHABET.len() as u64;
            *character = ID_ALPHABET[(fraction >> 56) as usize];
            fraction &= (1 << 56) - 1;
        }
    }
    TradeId::new(&id_bytes[..end]).expect("the id is alphanumeric")
}

/// An iterator over one submitter's trades, in time order.
pub(super) struct SubmitterTrades {
    workload: Workload,
    submitter: MemberId,
    remaining_batches: RangeInclusive<u64>,
    rng: Xoshiro256PlusPlus,
    periods: BatchPeriods,
    step: u64,
    trade_index: u64,
    trade_count: u64,
}

impl SubmitterTrades {
    pub fn new(workload: Workload, submitter: MemberId, batches: RangeInclusive<u64>) -> Self {
        Self {
            workload,
            submitter,
            remaining_batches: batches,
            rng: Xoshiro256PlusPlus::seed_from_u64(0),
            periods: BatchPeriods::default(),
            step: 0,
            trade_index: 0,
            trade_count: 0,
        }
    }

    fn start_batch(&mut self, batch: u64) {
        let Workload { spec, market } = &self.workload;
        let hash = |purpose, word| hash_words(spec.seed, purpose, [batch, word, 0]);
        let total = spec.count_batch_trades(batch);
        let ordinals = market.find_submissions(self.submitter, total, hash(Purpose::Rounding, 0));
        (self.trade_index, self.trade_count) = (0, ordinals.end - ordinals.start);
        if spec.is_flooder(self.submitter) {
            self.trade_count =
                spec.count_flood_through(batch) - spec.count_flood_through(batch - 1);
        }
        self.rng =
            Xoshiro256PlusPlus::seed_from_u64(hash(Purpose::Trades, self.submitter.0.into()));
        self.periods = BatchPeriods::new(spec, batch);
        self.step = self.periods.compute_step(self.trade_count);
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
            time_us: self.periods.compute_time_us(self.trade_index, self.step, self.rng.next_u64()),
            trade_id: draw_trade_id(
                self.submitter,
                self.workload.spec.has_random_ids,
                &mut self.rng,
            ),
            submitter: self.submitter,
            terms: self.draw_terms(),
            optional_terms: Default::default(),
            is_held: false,
        };
        self.trade_index += 1;
        Some(trade)
    }
}
