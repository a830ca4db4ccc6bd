//! Problems that are stated by their covers, and a check that shares no code with the solver.

use kairn_netting::{
    Parallelism,
    gridlock::{Candidate, Problem, Resolution, compute_operation_limit, resolve_gridlock},
};
use kairn_protocol::MemberId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const FREE_DELIVERY_VALUE: u64 = 1000;
pub const AMPLE_COVER: i128 = 1 << 100;

pub struct Scenario {
    pub candidates: Vec<Candidate>,
    member_count: usize,
    /// The cash of each member, then the position of each member in each instrument.
    pub covers: Vec<i128>,
}

/// The shape of a generated scenario.
#[derive(Clone, Copy)]
pub struct Market {
    pub trade_count: usize,
    pub member_count: u16,
    pub instrument_count: u32,
    /// Each member's cash, in thousandths of its purchases.
    pub cash_per_mille: i128,
    /// If so, a position's cover is its net delivery, or sometimes less. Otherwise it is ample.
    pub is_tight: bool,
    pub max_weight: u8,
    /// The percentages of trades without an amount, and without a quantity.
    pub zero_percent: u32,
}

impl Scenario {
    /// Returns a scenario without trades or cash, and with ample securities.
    pub fn new(member_count: u16, instrument_count: u32) -> Self {
        let member_count = usize::from(member_count);
        let mut covers = vec![AMPLE_COVER; member_count * (1 + instrument_count as usize)];
        covers[..member_count].fill(0);
        Self { candidates: Vec::new(), member_count, covers }
    }

    /// Sizes are heavy-tailed, and members with lower ids buy more often. No trade is selected.
    pub fn generate(market: Market, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = Self::new(market.member_count, market.instrument_count);
        for _ in 0..market.trade_count {
            let first = rng.random_range(0..market.member_count);
            let second = (first + rng.random_range(1..market.member_count)) % market.member_count;
            let parties = match rng.random_ratio(1, 5) {
                true => (first.min(second), first.max(second)),
                false => (first, second),
            };
            let instrument = rng.random_range(0..market.instrument_count);
            let quantity = 10_000 / rng.random_range(8..=1000);
            let sizes = [quantity * rng.random_range(90..110), quantity]
                .map(|size| if rng.random_ratio(market.zero_percent, 100) { 0 } else { size });
            scenario.add_trade(parties, instrument, sizes[0], sizes[1]).weight =
                rng.random_range(1..=market.max_weight);
        }
        for candidate in &scenario.candidates {
            scenario.covers[candidate.buyer.to_index()] += i128::from(candidate.amount);
        }
        let slacks = scenario.compute_slacks(&vec![true; market.trade_count]);
        for (index, (cover, slack)) in scenario.covers.iter_mut().zip(slacks).enumerate() {
            if index < scenario.member_count {
                *cover = *cover * market.cash_per_mille / 1000;
            } else if market.is_tight {
                *cover = (*cover - slack).max(0) / if rng.random_ratio(1, 20) { 2 } else { 1 };
            }
        }
        scenario
    }

    /// Adds a trade of weight 1 that is not selected.
    pub fn add_trade(
        &mut self,
        (buyer, seller): (u16, u16),
        instrument: u32,
        amount: u64,
        quantity: u64,
    ) -> &mut Candidate {
        let get_position = |member: u16| instrument * self.member_count as u32 + u32::from(member);
        self.candidates.push_mut(Candidate {
            amount,
            quantity,
            buyer_position: get_position(buyer),
            seller_position: get_position(seller),
            buyer: MemberId(buyer),
            seller: MemberId(seller),
            weight: 1,
            is_selected: false,
        })
    }

    pub fn set_securities_cover(&mut self, member: u16, instrument: usize, cover: i128) {
        self.covers[self.member_count * (1 + instrument) + usize::from(member)] = cover;
    }

    /// Returns the indexes into `covers` that `candidate` changes, each with its change.
    fn list_changes(&self, candidate: &Candidate) -> [(usize, i128); 4] {
        let (amount, quantity) = (i128::from(candidate.amount), i128::from(candidate.quantity));
        [
            (candidate.buyer.to_index(), -amount),
            (candidate.seller.to_index(), amount),
            (self.member_count + candidate.seller_position as usize, -quantity),
            (self.member_count + candidate.buyer_position as usize, quantity),
        ]
    }

    pub fn compute_slacks(&self, selection: &[bool]) -> Vec<i128> {
        let mut slacks = self.covers.clone();
        for (candidate, _) in self.candidates.iter().zip(selection).filter(|it| *it.1) {
            for (index, change) in self.list_changes(candidate) {
                slacks[index] += change;
            }
        }
        slacks
    }

    pub fn is_covered(&self, selection: &[bool]) -> bool {
        self.compute_slacks(selection).iter().all(|slack| *slack >= 0)
    }

    pub fn compute_value(&self, selection: &[bool]) -> u128 {
        let selected = self.candidates.iter().zip(selection).filter(|it| *it.1);
        let values = selected.map(|(candidate, _)| {
            let value = if candidate.amount == 0 { FREE_DELIVERY_VALUE } else { candidate.amount };
            u128::from(value) * u128::from(candidate.weight)
        });
        values.sum()
    }

    /// Returns the value of `selection` in percent of that of all trades.
    pub fn compute_percentage(&self, selection: &[bool]) -> u128 {
        100 * self.compute_value(selection) / self.compute_value(&vec![true; selection.len()])
    }

    /// Selects each trade that fits after those before it, in a scenario that has none selected.
    pub fn select_greedily(&mut self) {
        let mut slacks = self.covers.clone();
        for index in 0..self.candidates.len() {
            let changes = self.list_changes(&self.candidates[index]);
            if changes.iter().all(|(position, change)| slacks[*position] + change >= 0) {
                changes.iter().for_each(|(position, change)| slacks[*position] += change);
                self.candidates[index].is_selected = true;
            }
        }
    }

    pub fn get_selection(&self) -> Vec<bool> {
        self.candidates.iter().map(|candidate| candidate.is_selected).collect()
    }

    /// Returns the new selection, after checking it.
    pub fn resolve(&self) -> Vec<bool> {
        let operation_limit = compute_operation_limit(self.candidates.len());
        self.resolve_with(operation_limit, Parallelism::Sequential).0
    }

    /// Asserts that the new selection is covered, and that it is more valuable or unchanged.
    pub fn resolve_with(
        &self,
        operation_limit: u64,
        parallelism: Parallelism,
    ) -> (Vec<bool>, Resolution) {
        let mut selection = self.get_selection();
        assert!(self.is_covered(&selection), "the scenario's own selection is not covered");
        let (slacks, old_value) = (self.compute_slacks(&selection), self.compute_value(&selection));
        let (cash_slacks, securities_slacks) = slacks.split_at(self.member_count);
        let problem = Problem {
            candidates: &self.candidates,
            cash_slacks,
            securities_slacks,
            free_delivery_value: FREE_DELIVERY_VALUE,
            operation_limit,
        };
        let resolution = resolve_gridlock(&problem, parallelism);
        assert!(resolution.toggled.is_sorted_by(|left, right| left < right));
        resolution.toggled.iter().for_each(|index| selection[*index as usize] ^= true);
        assert!(self.is_covered(&selection));
        assert!(resolution.toggled.is_empty() || self.compute_value(&selection) > old_value);
        (selection, resolution)
    }
}
