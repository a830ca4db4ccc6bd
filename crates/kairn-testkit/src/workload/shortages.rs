//! What the members of `market` and `gridlock` lack, and the issuers' deposits that supply it.
//!
//! Each member has *short positions*: instruments that it opens without, never buys, and sells only in
//! the trades that are to lack securities. So exactly those trades fail, at any rate and length. A
//! position has one delay, after which each of its sales gets a deposit. A newer trade's deposit
//! therefore never cures an older trade, which would distort the schedule.

use std::collections::BTreeMap;

use kairn_protocol::{AssetId, Deposit, MemberId, Side, TradeTerms};
use rand::Rng;

use super::{Purpose, Workload, WorkloadKind, hash_words, pairs::TradeSeed};

/// The instruments from this rank on form blocks of groups. In one group of each block, a member has
/// a short position for each [`Cure`].
const FIRST_SHORT_INDEX: u32 = 8;
const GROUP_SIZE: u32 = 4;
const GROUP_BITS: u32 = 3;
const BLOCK_SIZE: u32 = GROUP_SIZE << GROUP_BITS;
/// Any two members have different groups in at least one of this many consecutive blocks.
const DISTINCT_BLOCK_COUNT: u32 = 4;
pub(super) const MIN_INSTRUMENTS: u32 = FIRST_SHORT_INDEX + DISTINCT_BLOCK_COUNT * BLOCK_SIZE;

const MAX_FAST_CURE_MS: u64 = 120_000;
const MAX_SLOW_CURE_MS: u64 = 600_000;
const MAX_GRIDLOCK_CURE_BATCHES: u64 = 3;
const MAX_CASH_DELAY_BATCHES: u64 = 6;
const GRIDLOCK_CASH_PER_MILLE: u64 = 5;
/// Deposits are sent at these percentages of a batch interval. The funding of the previous batch has
/// closed by then, and they apply before their own batch closes.
const DEPOSIT_PERCENTS: std::ops::Range<u64> = 30..80;

/// When a short position gets its deposits. The value is the position's index in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cure {
    Fast,
    Slow,
    Never,
}

/// The deposits that are due at one time.
pub struct ScheduledDeposits {
    pub time_us: u64,
    pub deposits: Vec<Deposit>,
}

impl Workload {
    /// Returns whether `member` is a net buyer that opens without cash.
    #[inline]
    pub fn is_late_buyer(&self, member: MemberId) -> bool {
        self.spec.is_market() && member.0 % 10 == 3
    }

    #[inline]
    fn count_blocks(&self) -> u32 {
        (self.spec.instrument_count as u32 - FIRST_SHORT_INDEX) / BLOCK_SIZE
    }

    /// The group is a digit of a permutation of the member's id, rotated differently in each block.
    #[inline]
    fn get_short_group(&self, member: MemberId, block: u32) -> u32 {
        let digits = u32::from(member.0).wrapping_mul(0x9e37_79b1);
        let rotation = hash_words(self.spec.seed, Purpose::ShortGroup, [block.into(), 0, 0]) as u32;
        (digits >> (GROUP_BITS * (block % DISTINCT_BLOCK_COUNT))).wrapping_add(rotation)
            % (1 << GROUP_BITS)
    }

    #[inline]
    pub(super) fn is_short_position(&self, member: MemberId, index: u32) -> bool {
        index.checked_sub(FIRST_SHORT_INDEX).is_some_and(|offset| {
            let (block, group) = (offset / BLOCK_SIZE, offset % BLOCK_SIZE / GROUP_SIZE);
            offset % GROUP_SIZE <= Cure::Never as u32
                && block < self.count_blocks()
                && group == self.get_short_group(member, block)
        })
    }

    /// Returns the index of an instrument that `seller` holds, and that is no short position of `buyer`.
    #[inline]
    pub(super) fn draw_held_instrument(
        &self,
        buyer: MemberId,
        seller: MemberId,
        rng: &mut impl Rng,
    ) -> u32 {
        // Otherwise each repeat would add to the share of the instruments that are never short.
        let mut min_index = 0;
        loop {
            let index = self.market.find_held_instrument(seller, self.market.draw_instrument(rng));
            if index >= min_index
                && !self.is_short_position(seller, index)
                && !self.is_short_position(buyer, index)
            {
                return index;
            }
            min_index = FIRST_SHORT_INDEX;
        }
    }

    /// Returns the index of a short position of `seller` that is none of `buyer`.
    pub(super) fn draw_short_instrument(
        &self,
        buyer: MemberId,
        seller: MemberId,
        cure: Cure,
        rng: &mut impl Rng,
    ) -> u32 {
        loop {
            let offset = self.market.draw_instrument(rng).saturating_sub(FIRST_SHORT_INDEX);
            let block = offset / BLOCK_SIZE;
            let group = self.get_short_group(seller, block);
            if block < self.count_blocks() && group != self.get_short_group(buyer, block) {
                return FIRST_SHORT_INDEX + block * BLOCK_SIZE + group * GROUP_SIZE + cure as u32;
            }
        }
    }

    /// Returns the number of batches from a sale of `seller` to its deposit.
    fn find_cure_delay(&self, seller: MemberId, instrument: AssetId, cure: Cure) -> Option<u64> {
        let count_batches = |duration_ms: u64| duration_ms / self.spec.batch_interval_ms;
        let (fast_count, slow_count) =
            (count_batches(MAX_FAST_CURE_MS), count_batches(MAX_SLOW_CURE_MS));
        let (min, max) = match cure {
            _ if self.spec.kind == WorkloadKind::Gridlock => (1, MAX_GRIDLOCK_CURE_BATCHES),
            Cure::Fast => (1, fast_count.saturating_sub(1)),
            Cure::Slow => (fast_count + 1, slow_count),
            Cure::Never => return None,
        };
        let words = [seller.0.into(), instrument.0.into(), 0];
        Some(min + hash_words(self.spec.seed, Purpose::Cure, words) % (max.max(min) - min + 1))
    }

    /// Returns each member's opening cash.
    pub(super) fn list_opening_cash(&self) -> Vec<u64> {
        if self.spec.kind != WorkloadKind::Gridlock {
            let get_cash =
                |member| if self.is_late_buyer(member) { 0 } else { self.get_ample_cash() };
            return self.iter_members().map(get_cash).collect();
        }
        // Over a reversal, a member buys in half of its trades.
        let (batch, mut trade_counts) = (self.build_pair_batch(1), vec![0; self.spec.member_count]);
        for first in self.iter_members() {
            for second in self.iter_members() {
                let range = self.find_pair_range(&batch, first, second);
                let count = range.map_or(0, |it| it.ordinals.end - it.ordinals.start);
                [first, second].iter().for_each(|party| trade_counts[party.to_index()] += count);
            }
        }
        let mean_amount = self.market.compute_mean_amount();
        let compute_cash = |count: u64| count * mean_amount * GRIDLOCK_CASH_PER_MILLE / 2000;
        trade_counts.into_iter().map(compute_cash).collect()
    }

    /// Returns the issuers' deposits during the load and the drain, in time order. Those that are due
    /// after the load come in the drain's first batch, with ample cash for each member that had little.
    pub fn generate_deposits(&self) -> impl Iterator<Item = ScheduledDeposits> + Send + use<> {
        let (first_batch, last_batch) = self.spec.get_load_batches().into_inner();
        let batches = (first_batch..=last_batch + 1).filter({
            let has_deposits = self.has_deposits();
            move |_| has_deposits
        });
        let mut schedule = DepositSchedule {
            workload: self.clone(),
            drain_batch: last_batch + 1,
            by_time: BTreeMap::new(),
            cash_needs: vec![0; self.spec.member_count],
            opening_cash_needs: Vec::new(),
        };
        self.spec.iter_dated_batches().for_each(|batch| schedule.add_trades(batch));
        schedule.opening_cash_needs =
            std::mem::replace(&mut schedule.cash_needs, vec![0; self.spec.member_count]);
        batches.flat_map(move |batch| schedule.take_batch(batch))
    }
}

struct DepositSchedule {
    workload: Workload,
    drain_batch: u64,
    by_time: BTreeMap<u64, Vec<Deposit>>,
    /// Each late buyer's purchases, less its sales and its scheduled deposits.
    cash_needs: Vec<i128>,
    /// What the dated trades add to those at the opening.
    opening_cash_needs: Vec<i128>,
}

impl DepositSchedule {
    /// Schedules the deposits for the trades of `batch`, and returns all that are due during it.
    fn take_batch(&mut self, batch: u64) -> Vec<ScheduledDeposits> {
        let workload = self.workload.clone();
        if batch == self.drain_batch {
            let amount = workload.get_ample_cash();
            let is_gridlock = workload.spec.kind == WorkloadKind::Gridlock;
            for member in workload.iter_members() {
                if is_gridlock || workload.is_late_buyer(member) {
                    self.add_deposit(batch, 0, Deposit { member, asset: AssetId::CASH, amount });
                }
            }
        } else {
            self.add_trades(batch);
            if batch == workload.spec.get_opening_batch() {
                let needs = self.cash_needs.iter_mut().zip(&self.opening_cash_needs);
                needs.for_each(|(need, dated_need)| *need += dated_need);
            }
            self.add_late_cash(batch);
        }
        let later = self.by_time.split_off(&(batch * workload.spec.batch_interval_ms * 1000));
        let due = std::mem::replace(&mut self.by_time, later).into_iter();
        due.map(|(time_us, deposits)| ScheduledDeposits { time_us, deposits }).collect()
    }

    /// `hash` selects the time within `batch`.
    fn add_deposit(&mut self, batch: u64, hash: u64, deposit: Deposit) {
        let percent = DEPOSIT_PERCENTS.start + hash % DEPOSIT_PERCENTS.count() as u64;
        let interval_ms = self.workload.spec.batch_interval_ms;
        let time_us = ((batch.min(self.drain_batch) - 1) * 100 + percent) * interval_ms * 10;
        if deposit.amount > 0 {
            self.by_time.entry(time_us).or_default().push(deposit);
        }
    }

    /// Derives only the trades that lack securities or have a late buyer as a party.
    fn add_trades(&mut self, batch: u64) {
        let workload = &self.workload.clone();
        let pair_batch = &workload.build_pair_batch(batch);
        for range in
            workload.iter_members().flat_map(|it| workload.iter_pair_ranges(pair_batch, it))
        {
            let has_late_buyer = range.has_party(|member| workload.is_late_buyer(member));
            for ordinal in range.ordinals.clone() {
                let cure = workload.find_cure(batch, pair_batch.get_cycle_index(ordinal));
                if cure.map_or(has_late_buyer, |cure| cure != Cure::Never) {
                    self.add_trade(&workload.derive_seed(pair_batch, &range, ordinal), cure);
                }
            }
        }
    }

    fn add_trade(&mut self, seed: &TradeSeed, cure: Option<Cure>) {
        let (TradeTerms { side, instrument, mut quantity, amount, .. }, mut rng) =
            self.workload.derive_terms(seed);
        let (buyer, seller) =
            if side == Side::Buy { (seed.first, seed.second) } else { (seed.second, seed.first) };
        if self.workload.find_hold(seed).is_none_or(|hold| !hold.is_cancelled) {
            self.cash_needs[buyer.to_index()] += i128::from(amount);
            self.cash_needs[seller.to_index()] -= i128::from(amount);
        }
        let delay = cure.and_then(|cure| self.workload.find_cure_delay(seller, instrument, cure));
        let Some(delay) = delay else { return };
        let (spec, batch) = (&self.workload.spec, u64::from(seed.batch));
        let batch = if spec.is_backlog_batch(batch) { spec.get_opening_batch() } else { batch };
        let deposit = |amount| Deposit { member: seller, asset: instrument, amount };
        if self.workload.spec.kind == WorkloadKind::Gridlock {
            let timely_quantity = rng.next_u64() % quantity;
            self.add_deposit(batch, seed.hash, deposit(timely_quantity));
            quantity -= timely_quantity;
        }
        self.add_deposit(batch + delay, seed.hash, deposit(quantity));
    }

    fn add_late_cash(&mut self, batch: u64) {
        let workload = self.workload.clone();
        for member in workload.iter_members().filter(|member| workload.is_late_buyer(*member)) {
            let need = &mut self.cash_needs[member.to_index()];
            let amount = (*need).max(0) as u64;
            *need -= i128::from(amount);
            let hash =
                hash_words(workload.spec.seed, Purpose::LateCash, [member.0.into(), batch, 0]);
            let deposit = Deposit { member, asset: AssetId::CASH, amount };
            self.add_deposit(batch + 1 + hash % MAX_CASH_DELAY_BATCHES, hash >> 32, deposit);
        }
    }
}
