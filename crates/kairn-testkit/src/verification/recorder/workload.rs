//! Who trades what, and how each member funds.

use kairn_member::FundingDecision;
use kairn_protocol::{
    AssetAmount, AssetId, Deposit, FundingCall, MemberId, Side, TradeId, TradeTerms,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Options;

/// An amount or quantity that no run exhausts.
pub const AMPLE_AMOUNT: u64 = 1 << 48;
pub const DEALER: MemberId = MemberId(0);
/// The number of earlier trades that duplicates are drawn from.
const SAMPLE_CAPACITY: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Profile {
    /// Is on 30% of the trades, and answers no call in two of every six batches.
    Dealer,
    /// Answers no call, so consecutive batches compete for one small standing cash cap.
    StandingCap,
    /// Has little cash, and keeps withdrawing it.
    ShortOfCash,
    /// Holds too little of some instruments, and caps one delivery in each batch.
    ShortOfSecurities,
    /// Authorises 90% of its net debit, on top of a small standing cap.
    TightCap,
    Funded,
}

pub fn get_profile(member: MemberId) -> Profile {
    match member.0 % 8 {
        _ if member == DEALER => Profile::Dealer,
        1 => Profile::StandingCap,
        2 => Profile::ShortOfCash,
        3 => Profile::ShortOfSecurities,
        4 => Profile::TightCap,
        _ => Profile::Funded,
    }
}

/// Returns `member`'s answer to `call` while the load runs.
pub fn decide_funding(member: MemberId, call: &FundingCall) -> Option<FundingDecision> {
    let iter_debits = |is_cash: bool| {
        let positions = call.positions.iter().filter(|position| position.net < 0);
        positions
            .filter(move |position| (position.asset == AssetId::CASH) == is_cash)
            .map(|position| AssetAmount { asset: position.asset, amount: -position.net as u64 })
    };
    let mut decision =
        FundingDecision { cash_cap: call.worst_case_cash as u64, delivery_caps: Vec::new() };
    match get_profile(member) {
        Profile::Dealer if matches!(call.batch_id.0 % 6, 2 | 3) => return None,
        Profile::StandingCap => return None,
        Profile::TightCap => {
            decision.cash_cap = iter_debits(true).map(|debit| debit.amount / 10 * 9).sum();
        }
        Profile::ShortOfSecurities => {
            let halve_amount =
                |debit: AssetAmount| AssetAmount { amount: debit.amount / 2, ..debit };
            decision.delivery_caps.extend(iter_debits(false).take(1).map(halve_amount));
        }
        _ => {}
    }
    Some(decision)
}

/// A seeded generator of uneven trades.
pub struct Workload {
    pub random: ChaCha8Rng,
    /// The instruments that each member starts with and sells, in ascending order.
    pub inventories: Vec<Vec<AssetId>>,
    /// About the standard deviation of a member's net cash in one batch.
    pub cash_unit: u64,
    sample: Vec<(MemberId, TradeId, TradeTerms)>,
}

/// Draws an index below `length`; a larger `exponent` favours low indexes more.
fn draw_skewed_index(random: &mut ChaCha8Rng, length: usize, exponent: i32) -> usize {
    (random.random::<f64>().powi(exponent) * length as f64) as usize
}

impl Workload {
    pub fn new(options: &Options, member_count: usize) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        let instrument_count = options.instrument_count as usize;
        let inventories = (0..member_count).map(|index| {
            let draw_count = if index == DEALER.to_index() { 16_000 } else { 400 };
            let mut inventory: Vec<_> = (0..draw_count)
                .map(|_| AssetId(1 + draw_skewed_index(&mut random, instrument_count, 4) as u32))
                .collect();
            inventory.sort();
            inventory.dedup();
            inventory
        });
        let inventories = inventories.collect();
        let trade_count = options.rate * options.batch_interval_ms / 1000 / member_count as u64;
        let cash_unit = 40_000 * trade_count.max(1).isqrt();
        Self { random, inventories, cash_unit, sample: Vec::new() }
    }

    /// Returns every member's opening balances.
    pub fn list_deposits(&self) -> Vec<Deposit> {
        let mut deposits = Vec::new();
        for (index, inventory) in self.inventories.iter().enumerate() {
            let member = MemberId(index as u16);
            let profile = get_profile(member);
            let amount =
                if profile == Profile::ShortOfCash { self.cash_unit } else { AMPLE_AMOUNT };
            deposits.push(Deposit { member, asset: AssetId::CASH, amount });
            deposits.extend(inventory.iter().enumerate().map(|(rank, &asset)| {
                let is_short = profile == Profile::ShortOfSecurities && rank % 10 == 9;
                Deposit { member, asset, amount: if is_short { 20 } else { AMPLE_AMOUNT } }
            }));
        }
        deposits
    }

    /// Returns a submitter and its trade. Three in a hundred reuse an earlier trade id: unchanged,
    /// from the counterparty's side, or with another amount.
    pub fn generate_trade(&mut self) -> (MemberId, TradeId, TradeTerms) {
        let kind = self.random.random_range(0..100);
        if kind < 3 && !self.sample.is_empty() {
            let (member, trade_id, terms) =
                self.sample[self.random.random_range(0..self.sample.len())];
            let mirrored = terms.to_trade(member, Default::default()).to_terms(terms.counterparty);
            return match kind {
                0 => (member, trade_id, terms),
                1 => (terms.counterparty, trade_id, mirrored),
                _ => (member, trade_id, TradeTerms { amount: terms.amount + 1, ..terms }),
            };
        }
        let trade = self.generate_new_trade();
        if self.sample.len() < SAMPLE_CAPACITY {
            self.sample.push(trade);
        } else {
            // The skew keeps some trades for minutes, and so beyond snapshots and restarts.
            self.sample[draw_skewed_index(&mut self.random, SAMPLE_CAPACITY, 64)] = trade;
        }
        trade
    }

    fn generate_new_trade(&mut self) -> (MemberId, TradeId, TradeTerms) {
        let random = &mut self.random;
        let other_count = self.inventories.len() - 1;
        let draw_member =
            |random: &mut _| MemberId(1 + draw_skewed_index(random, other_count, 2) as u16);
        let member = if random.random_bool(0.3) { DEALER } else { draw_member(random) };
        let mut counterparty = member;
        while counterparty == member {
            counterparty = draw_member(random);
        }
        let (side, seller) =
            if random.random() { (Side::Buy, counterparty) } else { (Side::Sell, member) };
        let inventory = &self.inventories[seller.to_index()];
        let instrument = inventory[draw_skewed_index(random, inventory.len(), 2)];
        let quantity = (10.0 * random.random_range(1e-5..1.0f64).powf(-0.6)) as u64;
        let amount = quantity * (100 + u64::from(instrument.0) * 37 % 900);
        let trade_id = format!("V{:020X}", random.random::<u128>() >> 48);
        let trade_id = TradeId::new(trade_id.as_bytes()).expect("21 ASCII characters");
        (member, trade_id, TradeTerms { side, counterparty, instrument, quantity, amount })
    }
}
