//! The parameters of a workload.

use anyhow::ensure;
use kairn_protocol::{DAY_MS, MemberId, Parameters, limits::*};
use serde::{Deserialize, Serialize};

const DEFAULT_FLOOD_TRADES: u32 = 10_000_000;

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
        }
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            !(self.is_matched && self.kind == WorkloadKind::Mixed),
            "the mixed workload sets its own agreements: omit --matched"
        );
        let max_rate = u64::from(MAX_BATCH_TRADES) * 1000 / self.batch_interval_ms.max(1);
        let min_members = 2 + u64::from(self.reserves_last_member());
        for (parameter, value, range) in [
            ("batch_interval_ms", self.batch_interval_ms, 1..=DAY_MS),
            ("rate", self.rate, 1..=max_rate),
            ("batch_count", self.batch_count, 1..=10_000_000),
            ("member_count", self.member_count as u64, min_members..=MAX_MEMBERS as u64),
            ("instrument_count", self.instrument_count as u64, 1..=MAX_INSTRUMENTS as u64),
        ] {
            let (min, max) = (range.start(), range.end());
            ensure!(
                range.contains(&value),
                "{parameter} is {value}, but must be from {min} to {max}"
            );
        }
        Ok(())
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

    /// Returns the number of trades in the first `batch_count` batches.
    pub(super) fn count_trades_through(&self, batch_count: u64) -> u64 {
        self.rate * self.batch_interval_ms * batch_count / 1000
    }
}
