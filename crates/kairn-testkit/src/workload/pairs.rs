//! The trades of `market` and `gridlock`, which either party or an issuer can derive by itself.
//!
//! The trades of a batch have consecutive ordinals, and each ordered pair of members has a range of
//! them that takes constant time to find. A trade is a function of the seed, its batch and its ordinal.
//! Its index in a cycle of `CYCLE_LENGTH` ordinals decides whether it lacks securities or is held, so
//! every machine knows the totals of a run without generating it.

use std::ops::Range;

use kairn_protocol::{MemberId, Side, TradeTerms};
use kairn_scenario::ScheduledTrade;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{
    Purpose, Workload, WorkloadKind, hash_words,
    shortages::Cure,
    trades::{BatchPeriods, draw_trade_id},
};

const CYCLE_LENGTH: u64 = 2000;
/// Of the trades of `market`, one in this many lacks securities, and one in this many never gets them.
const SHORT_PERIOD: u16 = 20;
const UNCURED_PERIOD: u16 = 100;
/// The indexes in a cycle of the two trades that are held.
const RELEASED_INDEX: u16 = 7;
const CANCELLED_INDEX: u16 = 1007;

/// The lag of a second submission: the cumulative percentage of the trades, and their range.
const LAGS_US: [(u64, Range<u64>); 3] =
    [(90, 0..200_000), (99, 200_000..10_000_000), (100, 10_000_000..600_000_000)];
const HOLD_DURATIONS_US: Range<u64> = 1_000_000..30_000_000;
/// What is due after the load happens within this share of the next batch interval.
const DRAIN_WINDOW_PERCENT: u64 = 80;

/// A member's bias is about its purchases less its sales, per mille of both together.
const LATE_BUYER_BIAS: i64 = 200;
const MAX_GRIDLOCK_BIAS: u64 = 300;
const REVERSAL_BATCHES: u64 = 3;

/// The trades of one batch.
pub(super) struct PairBatch {
    pub batch: u64,
    trade_count: u64,
    rounding: u64,
    /// The index in the cycle of ordinal 0.
    rotation: u64,
    periods: BatchPeriods,
}

/// The trades of one batch that `first` submits before `second` does.
pub(super) struct PairRange {
    first: MemberId,
    second: MemberId,
    pub ordinals: Range<u64>,
    /// See [`BatchPeriods::compute_step`].
    step: u64,
}

/// All that is needed to derive one trade.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TradeSeed {
    /// Of the first submission.
    pub time_us: u64,
    pub hash: u64,
    pub batch: u32,
    pub first: MemberId,
    pub second: MemberId,
    cycle_index: u16,
}

/// The first submitter holds such a trade at once. At `end_time_us` it releases the trade, or both
/// parties cancel it.
#[derive(Clone, Copy)]
pub(super) struct Hold {
    pub end_time_us: u64,
    pub is_cancelled: bool,
}

impl PairRange {
    pub fn has_party(&self, is_selected: impl Fn(MemberId) -> bool) -> bool {
        is_selected(self.first) || is_selected(self.second)
    }
}

impl PairBatch {
    pub fn get_cycle_index(&self, ordinal: u64) -> u16 {
        ((ordinal + self.rotation) % CYCLE_LENGTH) as u16
    }

    /// Returns the number of trades whose index in the cycle is `index` modulo `period`.
    fn count_periodic(&self, period: u64, index: u16) -> u64 {
        let count_below = |end: u64| (end + period - 1 - u64::from(index)) / period;
        count_below(self.rotation + self.trade_count) - count_below(self.rotation)
    }
}

/// Maps the low 32 bits of `bits` to a uniform value in `range`.
fn scale_to_range(bits: u64, range: &Range<u64>) -> u64 {
    range.start + ((u64::from(bits as u32) * (range.end - range.start)) >> 32)
}

impl Workload {
    pub(super) fn build_pair_batch(&self, batch: u64) -> PairBatch {
        let hash = |word| hash_words(self.spec.seed, Purpose::Rounding, [batch, word, 0]);
        PairBatch {
            batch,
            trade_count: self.spec.count_batch_trades(batch),
            rounding: hash(0),
            rotation: hash(1) % CYCLE_LENGTH,
            periods: BatchPeriods::new(&self.spec, batch),
        }
    }

    /// Returns `None` if the pair has no trade in `batch`.
    pub(super) fn find_pair_range(
        &self,
        batch: &PairBatch,
        first: MemberId,
        second: MemberId,
    ) -> Option<PairRange> {
        let all = self.market.find_submissions(first, batch.trade_count, batch.rounding);
        let rounding =
            hash_words(self.spec.seed, Purpose::Rounding, [batch.batch, 2, first.0.into()]);
        let ordinals = self.market.split_submissions(first, second, all, rounding);
        (!ordinals.is_empty()).then(|| {
            let step = batch.periods.compute_step(ordinals.end - ordinals.start);
            PairRange { first, second, ordinals, step }
        })
    }

    /// Returns the ranges of all trades that `first` submits first.
    pub(super) fn iter_pair_ranges<'a>(
        &'a self,
        batch: &'a PairBatch,
        first: MemberId,
    ) -> impl Iterator<Item = PairRange> + 'a {
        self.iter_members().filter_map(move |second| self.find_pair_range(batch, first, second))
    }

    /// Times ascend with the ordinals of `range`.
    #[inline]
    pub(super) fn derive_seed(
        &self,
        batch: &PairBatch,
        range: &PairRange,
        ordinal: u64,
    ) -> TradeSeed {
        let hash = hash_words(self.spec.seed, Purpose::PairTrade, [batch.batch, ordinal, 0]);
        let index = ordinal - range.ordinals.start;
        TradeSeed {
            time_us: batch.periods.compute_time_us(index, range.step, hash << 32),
            hash,
            batch: batch.batch as u32,
            first: range.first,
            second: range.second,
            cycle_index: batch.get_cycle_index(ordinal),
        }
    }

    /// Returns the terms for the first submitter, and the generator from which the id follows.
    #[inline]
    pub(super) fn derive_terms(&self, seed: &TradeSeed) -> (TradeTerms, Xoshiro256PlusPlus) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.hash);
        let [first_bias, second_bias] =
            [seed.first, seed.second].map(|member| self.get_bias(member, seed.batch.into()));
        let is_purchase = ((rng.next_u64() % 2000) as i64) < 1000 + first_bias - second_bias;
        let (side, buyer, seller) = match is_purchase {
            true => (Side::Buy, seed.first, seed.second),
            false => (Side::Sell, seed.second, seed.first),
        };
        let index = match self.find_cure(seed.batch.into(), seed.cycle_index) {
            Some(cure) => self.draw_short_instrument(buyer, seller, cure, &mut rng),
            None => self.draw_held_instrument(buyer, seller, &mut rng),
        };
        (self.market.build_terms(side, seed.second, index, rng.next_u64()), rng)
    }

    /// Returns the trade as `party` submits it at `time_us`.
    #[inline]
    pub(super) fn derive_submission(
        &self,
        seed: &TradeSeed,
        party: MemberId,
        time_us: u64,
    ) -> ScheduledTrade {
        let (mut terms, mut rng) = self.derive_terms(seed);
        if party != seed.first {
            terms.counterparty = seed.first;
            terms.side = if terms.side == Side::Buy { Side::Sell } else { Side::Buy };
        }
        let is_random =
            self.spec.has_random_ids || self.spec.is_market() && rng.next_u64() & 1 == 0;
        let trade_id = draw_trade_id(seed.first, is_random, &mut rng);
        let mut trade = ScheduledTrade::new(time_us, trade_id, party, terms);
        if self.spec.opening_trades > 0 && self.spec.is_backlog_batch(seed.batch.into()) {
            trade.optional_terms.settlement_days = Some(1);
        }
        trade
    }

    #[inline]
    fn get_bias(&self, member: MemberId, batch: u64) -> i64 {
        if self.spec.is_market() {
            return if self.is_late_buyer(member) { LATE_BUYER_BIAS } else { 0 };
        }
        let hash = hash_words(self.spec.seed, Purpose::Bias, [member.0.into(), 0, 0]);
        let bias = (hash % (2 * MAX_GRIDLOCK_BIAS + 1)) as i64 - MAX_GRIDLOCK_BIAS as i64;
        if ((batch - 1) / REVERSAL_BATCHES).is_multiple_of(2) { bias } else { -bias }
    }

    /// Returns `None` if the seller has the securities.
    #[inline]
    pub(super) fn find_cure(&self, batch: u64, cycle_index: u16) -> Option<Cure> {
        if self.spec.kind == WorkloadKind::Gridlock {
            return [0, 33, 66].contains(&(cycle_index % 100)).then_some(Cure::Fast);
        }
        if self.spec.backlog_trades > 0 && self.spec.is_backlog_batch(batch)
            || cycle_index.is_multiple_of(UNCURED_PERIOD)
        {
            return Some(Cure::Never);
        }
        let is_slow = matches!(cycle_index / SHORT_PERIOD % 10, 1 | 4 | 7);
        let cure = if is_slow { Cure::Slow } else { Cure::Fast };
        cycle_index.is_multiple_of(SHORT_PERIOD).then_some(cure)
    }

    #[inline]
    pub(super) fn find_hold(&self, seed: &TradeSeed) -> Option<Hold> {
        let is_held = matches!(seed.cycle_index, RELEASED_INDEX | CANCELLED_INDEX)
            && self.spec.is_market()
            && !self.spec.is_backlog_batch(seed.batch.into());
        is_held.then(|| {
            let bits = hash_words(self.spec.seed, Purpose::Hold, [seed.hash, 0, 0]);
            let end_time_us = seed.time_us + scale_to_range(bits, &HOLD_DURATIONS_US);
            Hold {
                end_time_us: self.limit_to_drain(end_time_us),
                is_cancelled: seed.cycle_index == CANCELLED_INDEX,
            }
        })
    }

    /// Returns the time of the second submission. The backlog has only the shortest lags, so that it
    /// is matched before the load.
    #[inline]
    pub(super) fn compute_second_time_us(&self, seed: &TradeSeed) -> u64 {
        let bits = hash_words(self.spec.seed, Purpose::Lag, [seed.hash, 0, 0]);
        let is_backlog = self.spec.is_backlog_batch(seed.batch.into());
        let percentile = if is_backlog { 0 } else { (bits >> 32) % 100 };
        let (_, lags_us) = LAGS_US.iter().find(|it| percentile < it.0).expect("the last is 100");
        self.limit_to_drain(seed.time_us + scale_to_range(bits, lags_us))
    }

    /// Moves a time after the drain's window into that window.
    #[inline]
    fn limit_to_drain(&self, time_us: u64) -> u64 {
        let end_us = self.spec.get_load_period_us().end;
        let window_us = self.spec.batch_interval_ms * 1000 * DRAIN_WINDOW_PERCENT / 100;
        time_us.checked_sub(end_us).map_or(time_us, |excess_us| end_us + excess_us % window_us)
    }

    /// Returns the trades of `market`'s load whose index in the cycle is `index` modulo `period`.
    fn count_in_load(&self, period: u64, index: u16) -> u64 {
        let batches = self.spec.get_load_batches().filter(|_| self.is_two_sided());
        batches.map(|batch| self.build_pair_batch(batch).count_periodic(period, index)).sum()
    }

    /// Returns the number of trades, with the backlog, whose sellers never get the securities.
    pub fn count_uncured_trades(&self) -> u64 {
        let dated = self.spec.iter_dated_batches().map(|batch| self.build_pair_batch(batch));
        let dated_count: u64 =
            dated.map(|batch| batch.count_periodic(UNCURED_PERIOD.into(), 0)).sum();
        self.spec.backlog_trades + dated_count + self.count_in_load(UNCURED_PERIOD.into(), 0)
    }

    /// Returns the number of trades that their parties ask to cancel.
    pub fn count_cancellations(&self) -> u64 {
        self.count_in_load(CYCLE_LENGTH, CANCELLED_INDEX)
    }

    /// Returns the seeds of the trades that `first` submits first, in no order of time.
    pub(super) fn iter_seeds<'a>(
        &'a self,
        batch: &'a PairBatch,
        first: MemberId,
    ) -> impl Iterator<Item = TradeSeed> + 'a {
        self.iter_pair_ranges(batch, first).flat_map(move |range| {
            range.ordinals.clone().map(move |ordinal| self.derive_seed(batch, &range, ordinal))
        })
    }
}
