//! The distributions that a workload draws from: members, instruments, sizes and prices.
//!
//! Only integer arithmetic and correctly rounded square roots are used, so that members on
//! different machines derive the same market from one seed.

use std::ops::Range;

use kairn_protocol::{AssetId, MemberId, Side, TradeTerms};
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};

use super::{DEALER, Purpose, WorkloadSpec, hash_words};

/// The dealer submits half of its trades, as every member does.
const DEALER_SUBMISSION_PERCENT: u64 = 15;
/// An ordinary member holds this many instruments of each octave of popularity rank. If every
/// member held every instrument, the association would open with 19 million balances.
const INVENTORY_PER_OCTAVE: u32 = 256;
const SIZE_QUANTILE_COUNT: usize = 4096;
const MIN_QUANTITY: f64 = 100.0;
/// A quantity is one of the quantiles, plus less than this.
const ODD_LOT_COUNT: u64 = 16;
const PRICES: Range<u32> = 500..20_000;

pub(super) struct Market {
    members: Vec<MemberProfile>,
    trader_count: usize,
    /// The end of the last member's `submission_range`.
    submission_total: u64,
    /// Never draws the dealer.
    counterparties: WeightedAliasIndex<u64>,
    /// Draws an instrument's index, which is also its popularity rank.
    instruments: WeightedAliasIndex<u64>,
    prices: Vec<u32>,
    quantities: Vec<u32>,
}

struct MemberProfile {
    /// The member's share of all submissions.
    submission_range: Range<u64>,
    /// The member holds every instrument ranked below `2^inventory_bits`, and that many of each
    /// later octave.
    inventory_bits: u32,
    /// Selects which instruments of an octave the member holds.
    inventory_offset: u32,
}

impl Market {
    pub(super) fn new(spec: &WorkloadSpec) -> Self {
        let mut rng =
            Xoshiro256PlusPlus::seed_from_u64(hash_words(spec.seed, Purpose::Market, [0; 3]));
        // Zipf with exponent 7/8 gives about 40,000 edges in 400,000 trades of 320 members.
        let compute_weight = |rank: f64| (1e9 * rank.sqrt().sqrt().sqrt() / rank) as u64;
        let mut weights = vec![0];
        weights.extend((1..spec.count_traders()).map(|rank| compute_weight(rank as f64 + 2.0)));
        let counterparties =
            WeightedAliasIndex::new(weights.clone()).expect("a weight is positive");
        weights[DEALER.to_index()] = weights.iter().sum::<u64>() * DEALER_SUBMISSION_PERCENT
            / (100 - DEALER_SUBMISSION_PERCENT);

        weights.resize(spec.member_count, 0);
        let mean_weight = weights.iter().sum::<u64>() / spec.member_count as u64;
        let mut submission_total = 0;
        let mut members = Vec::new();
        for weight in weights {
            let inventory_scale = (weight / mean_weight).max(1);
            members.push(MemberProfile {
                submission_range: submission_total..submission_total + weight,
                inventory_bits: INVENTORY_PER_OCTAVE.ilog2() + inventory_scale.ilog2(),
                inventory_offset: rng.next_u32(),
            });
            submission_total += weight;
        }
        members[DEALER.to_index()].inventory_bits = u32::BITS;

        let popularity = (1..=spec.instrument_count as u64).map(compute_popularity);
        Self {
            members,
            trader_count: spec.count_traders(),
            submission_total,
            counterparties,
            instruments: WeightedAliasIndex::new(popularity.collect()).expect("positive weights"),
            prices: (0..spec.instrument_count).map(|_| rng.random_range(PRICES)).collect(),
            quantities: (0..SIZE_QUANTILE_COUNT).map(compute_quantity).collect(),
        }
    }

    /// Returns `submitter`'s part of `trade_count` ordinals. For one `rounding`, the parts of all
    /// members are disjoint, and omit no ordinal.
    pub(super) fn find_submissions(
        &self,
        submitter: MemberId,
        trade_count: u64,
        rounding: u64,
    ) -> Range<u64> {
        let weights = self.members[submitter.to_index()].submission_range.clone();
        scale_weights(weights, self.submission_total, 0..trade_count, rounding)
    }

    /// Returns `counterparty`'s part of the `ordinals` of `submitter`, with the weights by which
    /// [`Self::draw_terms`] draws a counterparty.
    pub(super) fn split_submissions(
        &self,
        submitter: MemberId,
        counterparty: MemberId,
        ordinals: Range<u64>,
        rounding: u64,
    ) -> Range<u64> {
        if counterparty == submitter {
            return 0..0;
        }
        let get_range = |member: MemberId| &self.members[member.to_index()].submission_range;
        let get_weight = |member| get_range(member).end - get_range(member).start;
        let own_weight = if submitter == DEALER { 0 } else { get_weight(submitter) };
        let others_weight = self.submission_total - get_weight(DEALER) - own_weight;
        let dealer_weight = match submitter {
            DEALER => 0,
            _ => (others_weight * DEALER_SUBMISSION_PERCENT
                / (100 - 2 * DEALER_SUBMISSION_PERCENT))
                .max(1),
        };
        let weights = if counterparty == DEALER {
            0..dealer_weight
        } else {
            let skipped_weight =
                get_weight(DEALER) + if counterparty > submitter { own_weight } else { 0 };
            let start = dealer_weight + get_range(counterparty).start - skipped_weight;
            start..start + get_weight(counterparty)
        };
        scale_weights(weights, dealer_weight + others_weight, ordinals, rounding)
    }

    #[inline]
    pub(super) fn draw_terms(&self, submitter: MemberId, rng: &mut impl Rng) -> TradeTerms {
        let counterparty = self.draw_counterparty(submitter, rng);
        let bits = rng.next_u64();
        let (side, seller) =
            if bits & 1 == 0 { (Side::Buy, counterparty) } else { (Side::Sell, submitter) };
        let index = self.find_held_instrument(seller, self.draw_instrument(rng));
        self.build_terms(side, counterparty, index, bits)
    }

    /// Returns an instrument's index.
    #[inline]
    pub(super) fn draw_instrument(&self, rng: &mut impl Rng) -> u32 {
        self.instruments.sample(rng) as u32
    }

    /// The random `bits`, but for the lowest, select the quantity and the price.
    #[inline]
    pub(super) fn build_terms(
        &self,
        side: Side,
        counterparty: MemberId,
        index: u32,
        bits: u64,
    ) -> TradeTerms {
        let lot = u64::from(self.quantities[(bits >> 1) as usize % SIZE_QUANTILE_COUNT]);
        let quantity = lot + (bits >> 16) % ODD_LOT_COUNT;
        // The price varies by about 1% between trades.
        let price_per_mille = 992 + (bits >> 32) % 16;
        let amount = quantity * u64::from(self.prices[index as usize]) * price_per_mille / 1000;
        TradeTerms { side, counterparty, instrument: AssetId(index + 1), quantity, amount }
    }

    /// Returns the expected cash amount of a trade.
    pub(super) fn compute_mean_amount(&self) -> u64 {
        let lot_sum: u64 = self.quantities.iter().copied().map(u64::from).sum();
        let quantity = lot_sum / SIZE_QUANTILE_COUNT as u64 + ODD_LOT_COUNT / 2;
        let weights = (1..=self.prices.len() as u64).map(compute_popularity);
        let prices = weights.clone().zip(&self.prices).map(|(it, price)| it * u64::from(*price));
        quantity * (prices.sum::<u64>() / weights.sum::<u64>())
    }

    /// Returns the instruments that `member` opens with, which are all that it sells.
    pub(super) fn iter_inventory(&self, member: MemberId) -> impl Iterator<Item = AssetId> {
        (0..self.prices.len() as u32)
            .filter(move |index| self.find_held_instrument(member, *index) == *index)
            .map(|index| AssetId(index + 1))
    }

    #[inline]
    fn draw_counterparty(&self, submitter: MemberId, rng: &mut impl Rng) -> MemberId {
        const DEALER_ODDS: u64 = u64::MAX / (100 - DEALER_SUBMISSION_PERCENT);
        if submitter != DEALER
            && (self.trader_count == 2 || rng.next_u64() < DEALER_ODDS * DEALER_SUBMISSION_PERCENT)
        {
            return DEALER;
        }
        loop {
            let counterparty = MemberId(self.counterparties.sample(rng) as u16);
            if counterparty != submitter {
                return counterparty;
            }
        }
    }

    /// Returns the instrument that `member` holds among those ranked next to `index`.
    #[inline]
    pub(super) fn find_held_instrument(&self, member: MemberId, index: u32) -> u32 {
        let profile = &self.members[member.to_index()];
        let stride_mask = (1 << (index | 1).ilog2().saturating_sub(profile.inventory_bits)) - 1;
        let held_index = (index & !stride_mask) | (profile.inventory_offset & stride_mask);
        if (held_index as usize) < self.prices.len() { held_index } else { 0 }
    }
}

/// Returns the part of `ordinals` that `weights` have of `total_weight`. `rounding` selects where the
/// boundaries are rounded up.
fn scale_weights(
    weights: Range<u64>,
    total_weight: u64,
    ordinals: Range<u64>,
    rounding: u64,
) -> Range<u64> {
    let scale_weight = |weight: u64| {
        let scaled = u128::from(weight) * u128::from(ordinals.end - ordinals.start)
            + u128::from(rounding % total_weight);
        ordinals.start + (scaled / u128::from(total_weight)) as u64
    };
    scale_weight(weights.start)..scale_weight(weights.end)
}

fn compute_popularity(rank: u64) -> u64 {
    (1 << 40) / rank
}

/// Returns a quantile of the Pareto distribution with shape 4/3, whose variance is infinite.
fn compute_quantity(quantile_index: usize) -> u32 {
    let odds = SIZE_QUANTILE_COUNT as f64 / (quantile_index as f64 + 0.25);
    (MIN_QUANTITY * odds.sqrt() * odds.sqrt().sqrt()) as u32
}
