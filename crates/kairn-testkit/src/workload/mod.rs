//! Seeded workloads with the shape of a real market.
//!
//! A submitter's trades in a batch are a function of `(seed, submitter, batch)`, so each member
//! generates only its own, as it needs them. Opening balances are ample and independent of the
//! run's length. Shortages come from what members authorise: see [`Workload::decide_funding`].
//! The mixed workload adds low balances (`profile`), every other command (`actions`, `business_day`), and trades
//! sent to single replicas (`probe`). In `market` and `gridlock`, both parties can derive a trade
//! (`pairs`, `submissions`), and balances are short until the issuers' deposits arrive (`shortages`).

mod actions;
mod business_day;
mod drain;
mod events;
mod funding;
mod issuers;
mod market;
mod pairs;
mod probe;
mod profile;
mod scenario_events;
mod scenario_rows;
mod shortages;
mod spec;
mod submissions;
mod trades;

use std::sync::Arc;

pub use actions::Actions;
pub use events::WorkloadEvent;
pub use issuers::play_deposits;
use kairn_protocol::{limits::MAX_AMOUNT, *};
use kairn_scenario::{Scenario, ScenarioMember, ScheduledTrade, Settings};
use market::Market;
pub use probe::{sign_invalid_probe, submit_probe};
use rayon::prelude::*;
pub use scenario_events::play_events;
pub use shortages::ScheduledDeposits;
pub use spec::*;
use submissions::PairSubmissions;
pub use submissions::{FollowUp, PlannedSubmission};
use trades::SubmitterTrades;

/// The member that is a party to 30% of the trades.
pub const DEALER: MemberId = MemberId(0);

/// A million times the largest quantity of one trade.
const OPENING_QUANTITY: u64 = 1_000_000_000_000;
/// The batches within which a default's backlog must drain.
const MAX_DEFAULT_DRAIN_BATCHES: u64 = 15;

/// The last actions take up to four batches, and the refill and the matching then take several more.
const MAX_MIXED_DRAIN_BATCHES: u64 = 12;

/// The last deposits and submissions come in the first, and a cancellation then takes two more. The
/// others are for a network that has fallen behind.
const MAX_DEPOSIT_DRAIN_BATCHES: u64 = 6;

#[derive(Clone)]
pub struct Workload {
    spec: WorkloadSpec,
    market: Arc<Market>,
}

impl Workload {
    pub fn new(spec: WorkloadSpec) -> anyhow::Result<Self> {
        spec.validate()?;
        Ok(Self { market: Arc::new(Market::new(&spec)), spec })
    }

    pub fn get_spec(&self) -> &WorkloadSpec {
        &self.spec
    }

    fn iter_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.spec.member_count as u16).map(MemberId)
    }

    /// Returns whether both parties submit each trade from their own records, under matched agreements.
    pub fn is_two_sided(&self) -> bool {
        self.spec.is_market()
    }

    /// Returns whether the issuers send deposits after the opening balances.
    pub fn has_deposits(&self) -> bool {
        self.spec.has_pair_trades()
    }

    /// Returns whether every member authorises all that it owes, as the members of
    /// [`Self::build_scenario`] do.
    pub fn has_plain_funding(&self) -> bool {
        use WorkloadKind::*;
        matches!(self.spec.kind, Peak | Ordinary | Market | Gridlock | Opening)
    }

    /// Returns the number of trades of all submitters in the whole run.
    pub fn count_trades(&self) -> u64 {
        self.spec.count_trades_through(self.spec.batch_count)
            + self.spec.count_flood_through(self.spec.batch_count)
            + self.spec.count_early_trades()
    }

    /// Returns the cash amounts of the load's and the dated trades, if [`Self::has_deposits`]. It generates each trade.
    pub fn sum_load_value(&self) -> Option<u128> {
        let sum_batch = |batch| -> u128 {
            let batch = &self.build_pair_batch(batch);
            let seeds = self.iter_members().flat_map(|first| self.iter_seeds(batch, first));
            seeds.map(|seed| u128::from(self.derive_terms(&seed).0.amount)).sum()
        };
        let batches =
            self.spec.iter_dated_batches().into_par_iter().chain(self.spec.get_load_batches());
        self.spec.has_pair_trades().then(|| batches.map(sum_batch).sum())
    }

    /// Returns all that `submitter` submits in the whole run, in time order.
    pub fn generate_submissions(
        &self,
        submitter: MemberId,
    ) -> Box<dyn Iterator<Item = PlannedSubmission> + Send> {
        let (workload, batches) = (self.clone(), 1..=*self.spec.get_load_batches().end());
        match self.spec.has_pair_trades() {
            true => Box::new(PairSubmissions::new(workload, submitter, batches)),
            false => Box::new(SubmitterTrades::new(workload, submitter, batches).map(Into::into)),
        }
    }

    /// Returns the trades of [`Self::generate_submissions`].
    pub fn generate_trades(
        &self,
        submitter: MemberId,
    ) -> impl Iterator<Item = ScheduledTrade> + Send + use<> {
        self.generate_submissions(submitter).map(|submission| submission.trade)
    }

    /// Returns the trades of one batch that `submitter` submits first, in time order.
    pub fn generate_batch_trades(
        &self,
        submitter: MemberId,
        BatchId(batch): BatchId,
    ) -> Box<dyn Iterator<Item = ScheduledTrade> + Send> {
        if !self.spec.has_pair_trades() {
            return Box::new(SubmitterTrades::new(self.clone(), submitter, batch..=batch));
        }
        let mut seeds = Vec::from_iter(self.iter_seeds(&self.build_pair_batch(batch), submitter));
        seeds.sort_unstable();
        let workload = self.clone();
        Box::new(
            seeds.into_iter().map(move |it| workload.derive_submission(&it, it.first, it.time_us)),
        )
    }

    /// Returns the trades of all submitters in one batch, numbered in time order.
    pub fn generate_batch(&self, batch_id: BatchId) -> Vec<Trade> {
        let mut trades: Vec<_> = (self.iter_members())
            .flat_map(|member| self.generate_batch_trades(member, batch_id))
            .map(|trade| (trade.time_us, trade.submitter, trade.terms))
            .collect();
        trades.sort_by_key(|(time_us, ..)| *time_us);
        let numbers = (0..).map(|index| TradeNumber::new(batch_id, index));
        let numbered = trades.into_iter().zip(numbers);
        numbered.map(|((_, submitter, terms), number)| terms.to_trade(submitter, number)).collect()
    }

    /// Returns the members, instruments and opening balances. It has no events.
    pub fn build_scenario(&self) -> Scenario {
        let build_member =
            |index| ScenarioMember { bic: build_bic(index), batch_cash_limit: Some(MAX_AMOUNT) };
        let (cutoff_ms, opening_ms) = self.find_day_change_ms().unzip();
        let mut scenario = Scenario {
            settings: Settings {
                batch_interval_ms: self.spec.batch_interval_ms,
                drain_batches: self.count_drain_batches(),
                cutoff_ms,
                opening_ms,
                ..Settings::default()
            },
            members: (0..self.spec.member_count).map(build_member).collect(),
            isins: (0..self.spec.instrument_count).map(build_isin).collect(),
            ..Scenario::default()
        };
        let opening_cash = self.list_opening_cash();
        for (member, cash) in self.iter_members().zip(opening_cash) {
            let securities = self.market.iter_inventory(member).filter(|asset| {
                !(self.spec.has_pair_trades() && self.is_short_position(member, asset.0 - 1))
            });
            let (profile, cash) = (self.get_profile(member), (cash > 0).then_some(cash));
            let balances = securities.map(|asset| (asset, OPENING_QUANTITY));
            for (asset, ample) in cash.map(|it| (AssetId::CASH, it)).into_iter().chain(balances) {
                let amount = if profile.is_balance_low(asset) {
                    self.compute_typical_net(asset)
                } else {
                    ample
                };
                scenario.opening_balances.push(Deposit { member, asset, amount });
            }
        }
        scenario
    }

    fn get_ample_cash(&self) -> u64 {
        // An amount in an ISO 20022 statement has at most 18 digits.
        (MAX_AMOUNT / 2 / self.spec.member_count as u64).min(9 * 10u64.pow(17))
    }

    /// Returns the most batches that the run may need after its last trade.
    fn count_drain_batches(&self) -> u64 {
        match self.spec.kind {
            WorkloadKind::DealerDefault => MAX_DEFAULT_DRAIN_BATCHES,
            WorkloadKind::Mixed => MAX_MIXED_DRAIN_BATCHES,
            _ if self.has_deposits() => MAX_DEPOSIT_DRAIN_BATCHES,
            _ => Settings::default().drain_batches,
        }
    }
}

fn build_bic(index: usize) -> String {
    let get_letter = |divisor: usize| char::from(b'A' + (index / divisor % 26) as u8);
    format!("K{}{}{}DEFF", get_letter(26 * 26), get_letter(26), get_letter(1))
}

fn build_isin(index: usize) -> String {
    let body = format!("XS{:09}", index + 1);
    let check_digit = compute_isin_check_digit(body.as_bytes()).expect("the body is alphanumeric");
    format!("{body}{}", char::from(check_digit))
}

/// Hashes `words` into a uniform value. `purpose` separates the uses of one seed.
#[inline]
fn hash_words(seed: u64, purpose: Purpose, [first, second, third]: [u64; 3]) -> u64 {
    let words = [purpose as u64, first, second, third].map(u64::to_le_bytes);
    xxhash_rust::xxh3::xxh3_64_with_seed(words.as_flattened(), seed)
}

#[derive(Clone, Copy)]
enum Purpose {
    Market,
    Trades,
    Bursts,
    Rounding,
    DeliveryFail,
    Profile,
    Actions,
    PairTrade,
    Bias,
    Lag,
    Hold,
    ShortGroup,
    Cure,
    LateCash,
    Calendar,
}
