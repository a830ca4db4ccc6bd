//! Seeded workloads with the shape of a real market.
//!
//! A submitter's trades in a batch are a function of `(seed, submitter, batch)`, so each member
//! generates only its own, as it needs them. Opening balances are ample and independent of the
//! run's length. Shortages come from what members authorise: see [`Workload::decide_funding`].
//! The mixed workload adds low balances (`profile`), every other command (`actions`), and trades
//! sent to single replicas (`probe`).

mod actions;
mod drain;
mod funding;
mod market;
mod probe;
mod profile;
mod scenario_events;
mod spec;
mod trades;

use std::sync::Arc;

pub use actions::{Actions, to_new_trade};
use kairn_protocol::{limits::MAX_AMOUNT, *};
use kairn_scenario::{Scenario, ScenarioMember, Settings};
use market::Market;
pub use probe::submit_probe;
pub use scenario_events::play_events;
pub use spec::*;
use trades::SubmitterTrades;

/// The member that is a party to 30% of the trades.
pub const DEALER: MemberId = MemberId(0);

/// A million times the largest quantity of one trade.
const OPENING_QUANTITY: u64 = 1_000_000_000_000;
/// The batches within which a default's backlog must drain.
const MAX_DEFAULT_DRAIN_BATCHES: u64 = 15;

/// The last actions take up to four batches, and the refill and the matching then take several more.
const MAX_MIXED_DRAIN_BATCHES: u64 = 12;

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

    /// Returns the number of trades of all submitters in the whole run.
    pub fn count_trades(&self) -> u64 {
        self.spec.count_trades_through(self.spec.batch_count)
            + self.spec.count_flood_through(self.spec.batch_count)
    }

    /// Returns `submitter`'s trades of the whole run, in time order.
    pub fn generate_trades(&self, submitter: MemberId) -> SubmitterTrades {
        SubmitterTrades::new(self.clone(), submitter, 1..=self.spec.batch_count)
    }

    /// Returns `submitter`'s trades of one batch, in time order.
    pub fn generate_batch_trades(&self, submitter: MemberId, batch_id: BatchId) -> SubmitterTrades {
        SubmitterTrades::new(self.clone(), submitter, batch_id.0..=batch_id.0)
    }

    /// Returns the trades of all submitters in one batch, numbered in time order.
    pub fn generate_batch(&self, batch_id: BatchId) -> Vec<Trade> {
        let mut trades: Vec<_> = (0..self.spec.member_count as u16)
            .flat_map(|id| self.generate_batch_trades(MemberId(id), batch_id))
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
        let mut scenario = Scenario {
            settings: Settings {
                batch_interval_ms: self.spec.batch_interval_ms,
                drain_batches: self.count_drain_batches(),
                ..Settings::default()
            },
            members: (0..self.spec.member_count).map(build_member).collect(),
            isins: (0..self.spec.instrument_count).map(build_isin).collect(),
            ..Scenario::default()
        };
        let opening_cash = MAX_AMOUNT / 2 / self.spec.member_count as u64;
        for member in scenario.iter_member_ids() {
            let (profile, securities) =
                (self.get_profile(member), self.market.iter_inventory(member));
            let balances = securities.map(|asset| (asset, OPENING_QUANTITY));
            for (asset, ample) in [(AssetId::CASH, opening_cash)].into_iter().chain(balances) {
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

    /// Returns the most batches that the run may need after its last trade.
    fn count_drain_batches(&self) -> u64 {
        match self.spec.kind {
            WorkloadKind::DealerDefault => MAX_DEFAULT_DRAIN_BATCHES,
            WorkloadKind::Mixed => MAX_MIXED_DRAIN_BATCHES,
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
}
