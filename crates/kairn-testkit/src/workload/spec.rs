//! The parameters of a workload.

use std::ops::{Range, RangeInclusive};

use anyhow::ensure;
use kairn_protocol::{DAY_MS, MemberId, Parameters, limits::*};
use serde::{Deserialize, Serialize};

use super::shortages::MIN_INSTRUMENTS;

const DEFAULT_FLOOD_TRADES: u32 = 10_000_000;
/// More would fill the dealer's default `max_pending_trades`.
const MAX_BACKLOG_TRADES: u64 = 50_000_000;
const DEFAULT_OPENING_TRADES: u64 = 25_000_000;
/// The backlog is submitted at this many trades a second, or at the load's rate if that is higher.
pub(super) const MIN_BACKLOG_RATE: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadKind {
    /// Every member funds every batch.
    Peak,
    /// As `Peak`, without bursts.
    Ordinary,
    /// The dealer stops funding after batch 1, and the others have little spare cash.
    DealerDefault,
    /// 2% of each batch's net deliveries are short.
    DeliveryFails,
    /// As `Peak`, while the last member submits purchases that it never pays for.
    UnpayableFlood,
    /// Low balances and caps, with holds, cancellations, withdrawals and every other command.
    Mixed,
    /// Both parties submit, 5% of the trades lack securities, and a tenth of the members get cash late.
    Market,
    /// Every member has cash for 0.5% of its purchases, and 3% of the deliveries are short.
    Gridlock,
    /// As `Market`. Halfway through, the next business date opens, on which many earlier trades are due.
    Opening,
}

impl std::str::FromStr for WorkloadKind {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        clap::ValueEnum::from_str(name, false)
    }
}

/// Equal specifications give equal workloads on every machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadSpec {
    pub kind: WorkloadKind,
    pub seed: u64,
    /// The mean number of trades per second.
    pub rate: u64,
    /// The number of batches that receive new trades.
    pub batch_count: u64,
    pub member_count: usize,
    pub instrument_count: usize,
    pub batch_interval_ms: u64,
    /// The number of batches, from batch 2, that the dealer of `DealerDefault` does not fund.
    /// Without it, the dealer funds again in the first batch that has no new trades.
    pub outage_batches: Option<u64>,
    /// The number of unpayable trades of `UnpayableFlood`.
    pub flood_trades: Option<u32>,
    /// Whether every agreement is matched, and each member submits the trades that it receives.
    #[serde(default)]
    pub is_matched: bool,
    /// Whether a trade id has 52 random characters, instead of a prefix of 20 and 16 random ones.
    #[serde(default)]
    pub has_random_ids: bool,
    /// The number of trades without securities that `Market` has waiting when its load starts.
    #[serde(default)]
    pub backlog_trades: u64,
    /// The number of trades of `Opening` that precede its load, and settle on the next business date.
    #[serde(default)]
    pub opening_trades: u64,
}

impl WorkloadSpec {
    /// Returns six batches of the association's members and instruments.
    pub fn new(kind: WorkloadKind) -> Self {
        Self {
            kind,
            seed: 0,
            rate: 40_000,
            batch_count: 6,
            member_count: 320,
            instrument_count: 60_000,
            batch_interval_ms: Parameters::default().batch_interval_ms,
            outage_batches: None,
            flood_trades: None,
            is_matched: false,
            has_random_ids: false,
            backlog_trades: 0,
            opening_trades: if kind == WorkloadKind::Opening { DEFAULT_OPENING_TRADES } else { 0 },
        }
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            !(self.is_matched && self.kind == WorkloadKind::Mixed),
            "the mixed workload sets its own agreements: omit --matched"
        );
        ensure!(
            self.backlog_trades == 0 || self.kind == WorkloadKind::Market,
            "only the market workload has a backlog: omit --backlog-trades"
        );
        let is_opening = self.kind == WorkloadKind::Opening;
        ensure!(
            self.opening_trades == 0 || is_opening,
            "only the opening workload has dated trades: omit --opening-trades"
        );
        let min_instruments = if self.has_pair_trades() { MIN_INSTRUMENTS.into() } else { 1 };
        let max_rate = u64::from(MAX_BATCH_TRADES) * 1000 / self.batch_interval_ms.max(1);
        let min_members = 2 + u64::from(self.reserves_last_member());
        for (parameter, value, range) in [
            ("batch_interval_ms", self.batch_interval_ms, 1..=DAY_MS),
            ("rate", self.rate, 1..=max_rate),
            ("batch_count", self.batch_count, 1..=10_000_000),
            ("member_count", self.member_count as u64, min_members..=MAX_MEMBERS as u64),
            (
                "instrument_count",
                self.instrument_count as u64,
                min_instruments..=MAX_INSTRUMENTS as u64,
            ),
            ("backlog_trades", self.backlog_trades, 0..=MAX_BACKLOG_TRADES),
            ("opening_trades", self.opening_trades, is_opening.into()..=MAX_BACKLOG_TRADES),
        ] {
            let (min, max) = (range.start(), range.end());
            ensure!(
                range.contains(&value),
                "{parameter} is {value}, but must be from {min} to {max}"
            );
        }
        ensure!(
            !is_opening || self.get_opening_batch() * self.batch_interval_ms < DAY_MS,
            "the opening would be more than a day after the start: lower batch_count or batch_interval_ms"
        );
        Ok(())
    }

    /// Returns whether the module `pairs` defines the trades.
    pub(super) fn has_pair_trades(&self) -> bool {
        self.is_market() || self.kind == WorkloadKind::Gridlock
    }

    /// Returns whether the load is that of `Market`.
    #[inline]
    pub(super) fn is_market(&self) -> bool {
        matches!(self.kind, WorkloadKind::Market | WorkloadKind::Opening)
    }

    /// Returns the number of trades that precede the load. Both kinds are called its backlog below.
    #[inline]
    pub(super) fn count_early_trades(&self) -> u64 {
        self.backlog_trades + self.opening_trades
    }

    /// Returns the batch with which `Opening` opens its second date. Half of the load's batches precede it.
    pub fn get_opening_batch(&self) -> u64 {
        self.get_load_batches().start() + self.batch_count / 2
    }

    /// Returns the number of batches, from batch 1, that receive the backlog.
    fn count_backlog_batches(&self) -> u64 {
        let batch_trades = self.rate.max(MIN_BACKLOG_RATE) * self.batch_interval_ms / 1000;
        self.count_early_trades().div_ceil(batch_trades)
    }

    #[inline]
    pub(super) fn is_backlog_batch(&self, batch: u64) -> bool {
        self.count_early_trades() > 0 && batch <= self.count_backlog_batches()
    }

    /// Returns the batches that receive the dated trades of `Opening`.
    pub(super) fn iter_dated_batches(&self) -> Range<u64> {
        1..if self.opening_trades > 0 { self.count_backlog_batches() + 1 } else { 1 }
    }

    /// Returns the batches that are measured. A backlog precedes them, and then one batch without trades.
    #[inline]
    pub fn get_load_batches(&self) -> RangeInclusive<u64> {
        let earlier_count =
            if self.count_early_trades() == 0 { 0 } else { self.count_backlog_batches() + 1 };
        earlier_count + 1..=earlier_count + self.batch_count
    }

    /// Returns the period in which the trades of [`Self::get_load_batches`] are first submitted.
    #[inline]
    pub fn get_load_period_us(&self) -> Range<u64> {
        let (batches, interval_us) = (self.get_load_batches(), self.batch_interval_ms * 1000);
        (batches.start() - 1) * interval_us..batches.end() * interval_us
    }

    /// Returns the number of trades that are scheduled for `batch`, without the flood.
    pub(super) fn count_batch_trades(&self, batch: u64) -> u64 {
        if self.is_backlog_batch(batch) {
            let count_through =
                |batch| self.count_early_trades() * batch / self.count_backlog_batches();
            return count_through(batch) - count_through(batch - 1);
        }
        let index = batch.checked_sub(*self.get_load_batches().start());
        index.map_or(0, |it| self.count_trades_through(it + 1) - self.count_trades_through(it))
    }

    fn reserves_last_member(&self) -> bool {
        matches!(self.kind, WorkloadKind::Mixed | WorkloadKind::UnpayableFlood)
    }

    pub(super) fn is_flooder(&self, member: MemberId) -> bool {
        self.kind == WorkloadKind::UnpayableFlood && member.to_index() == self.count_traders()
    }

    /// Returns the number of unpayable trades in the first `batch_count` batches. The flood takes the
    /// first half of the run, so that the second shows the cost of an unchanged backlog.
    pub(crate) fn count_flood_through(&self, batch_count: u64) -> u64 {
        if self.kind != WorkloadKind::UnpayableFlood {
            return 0;
        }
        let flood_batches = self.batch_count.div_ceil(2);
        let trade_count = u64::from(self.flood_trades.unwrap_or(DEFAULT_FLOOD_TRADES));
        trade_count * batch_count.min(flood_batches) / flood_batches
    }

    /// Returns the number of members that trade in the market.
    pub(super) fn count_traders(&self) -> usize {
        self.member_count - usize::from(self.reserves_last_member())
    }

    /// Returns the number of trades in the first `batch_count` batches of the load.
    pub(crate) fn count_trades_through(&self, batch_count: u64) -> u64 {
        self.rate * self.batch_interval_ms * batch_count / 1000
    }
}
