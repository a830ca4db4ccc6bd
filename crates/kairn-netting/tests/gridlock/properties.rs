//! Seeded random problems. `Scenario::resolve_with` checks every result.

use kairn_netting::{Parallelism, gridlock::compute_operation_limit};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Market, Scenario};

const GRIDLOCKED_MARKET: Market = Market {
    trade_count: 8000,
    member_count: 12,
    instrument_count: 40,
    cash_per_mille: 2,
    is_tight: false,
    max_weight: 1,
    zero_percent: 0,
};

fn generate_scenario(max_trade_count: usize, seed: u64) -> Scenario {
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let trade_count = rng.random_range(1..=max_trade_count);
    let market = Market {
        trade_count,
        member_count: rng.random_range(2..=3 + trade_count.isqrt() as u16),
        instrument_count: rng.random_range(1..=8),
        cash_per_mille: *[0, 5, 50, 300, 1000].choose(&mut rng).unwrap(),
        is_tight: rng.random(),
        max_weight: *[1, 4, u8::MAX].choose(&mut rng).unwrap(),
        zero_percent: *[0, 0, 10, 60].choose(&mut rng).unwrap(),
    };
    Scenario::generate(market, seed)
}

#[test]
fn returns_a_covered_selection_that_is_never_worse() {
    let improved_seeds = (0..400).filter(|seed| {
        let mut scenario = generate_scenario(300, *seed);
        scenario.select_greedily();
        scenario.resolve() != scenario.get_selection()
    });
    let improved_count = improved_seeds.count();
    assert!(improved_count > 250, "only {improved_count} of 400 selections improved");
}

#[test]
fn comes_near_the_exact_optimum_of_small_problems() {
    let (mut optimal_count, mut percentage_sum, seed_count) = (0, 0, 1000);
    for seed in 0..seed_count {
        let mut scenario = generate_scenario(11, seed as u64);
        scenario.select_greedily();
        let trade_count = scenario.candidates.len();
        let selections = (0..1 << trade_count)
            .map(|bits| Vec::from_iter((0..trade_count).map(|bit| bits >> bit & 1 == 1)));
        let covered = selections.filter(|selection| scenario.is_covered(selection));
        let optimum = covered.map(|selection| scenario.compute_value(&selection)).max().unwrap();
        let value = scenario.compute_value(&scenario.resolve());
        optimal_count += u128::from(value == optimum);
        percentage_sum += (100 * value).checked_div(optimum).unwrap_or(100);
    }
    assert!(optimal_count >= seed_count * 95 / 100, "{optimal_count} results are optimal");
    assert!(percentage_sum >= 98 * seed_count, "the percentages sum to {percentage_sum}");
}

/// Asserts that the result is within `max_gap` points of a simple upper bound: a member's purchases
/// beyond its cash and its sales cannot settle. Every weight must be 1.
fn check_gap(scenario: &Scenario, member_count: u16, max_gap: u128) {
    let all_trades = vec![true; scenario.candidates.len()];
    let cash_slacks = &scenario.compute_slacks(&all_trades)[..member_count.into()];
    let shortfall: u128 = cash_slacks.iter().map(|slack| slack.min(&0).unsigned_abs()).sum();
    let bound = 100 - 100 * shortfall / scenario.compute_value(&all_trades);
    let percentage = scenario.compute_percentage(&scenario.resolve());
    assert!(percentage + max_gap >= bound, "{percentage}% settled, with a bound of {bound}%");
}

#[test]
fn settles_nearly_all_that_the_net_debits_allow() {
    for (cash_per_mille, is_tight, max_gap) in [(2, false, 2), (2, true, 5), (0, false, 2)] {
        let market = Market { cash_per_mille, is_tight, ..GRIDLOCKED_MARKET };
        for seed in 0..3 {
            check_gap(&Scenario::generate(market, seed), market.member_count, max_gap);
        }
    }
}

/// No smaller trades make up for the rounding, and a shortfall can exceed every single trade.
#[test]
fn settles_trades_of_only_one_or_two_sizes() {
    let market = Market { trade_count: 20_000, member_count: 40, ..GRIDLOCKED_MARKET };
    for (seed, amounts) in
        [(0, [7001; 3]), (1, [7001; 3]), (2, [3, 3, 21_001]), (3, [3, 3, 21_001])]
    {
        let mut scenario = Scenario::generate(market, seed);
        for (candidate, amount) in scenario.candidates.iter_mut().zip(amounts.iter().cycle()) {
            candidate.amount = *amount;
        }
        check_gap(&scenario, market.member_count, 3);
    }
}

#[test]
fn does_not_overflow_on_extreme_values() {
    let mut improved_count = 0;
    for seed in 0..600 {
        let (mut scenario, mut rng) =
            (generate_scenario(40, seed), ChaCha8Rng::seed_from_u64(seed));
        // The sums fall on both sides of the limit above which the largest trades keep their state.
        let max_size = i64::MAX as u64 >> rng.random_range(0..9);
        let mut draw_size = |size: u64| match rng.random_range(0..4) {
            0 => size,
            1 => max_size,
            _ => rng.random_range(0..=max_size),
        };
        for candidate in &mut scenario.candidates {
            candidate.amount = draw_size(candidate.amount);
            candidate.quantity = draw_size(candidate.quantity);
        }
        for cover in scenario.covers.iter_mut().filter(|cover| **cover < u64::MAX.into()) {
            *cover = draw_size(*cover as u64).into();
        }
        scenario.select_greedily();
        improved_count += usize::from(scenario.resolve() != scenario.get_selection());
    }
    assert!(improved_count > 100, "only {improved_count} of 600 selections improved");
}

#[test]
fn stops_near_any_operation_limit_with_a_valid_result() {
    for (seed, cash_per_mille) in [(1, 0), (2, 5)] {
        let market =
            Market { trade_count: 2000, cash_per_mille, is_tight: true, ..GRIDLOCKED_MARKET };
        let mut scenario = Scenario::generate(market, seed);
        scenario.select_greedily();
        let full_count = scenario.resolve_with(u64::MAX, Parallelism::Sequential).1.operation_count;
        // Indexing the input and checking the result happen under any limit.
        let margin = 20 * market.trade_count as u64;
        assert!(full_count > 2 * margin, "the search takes only {full_count} operations");
        for limit in (0..100).map(|percent| full_count * percent / 100) {
            let count = scenario.resolve_with(limit, Parallelism::Sequential).1.operation_count;
            assert!(count <= limit + margin, "{count} operations under a limit of {limit}");
        }
    }
}

#[test]
fn gives_the_same_result_on_any_thread_count() {
    let market = Market { trade_count: 40_000, is_tight: true, max_weight: 9, ..GRIDLOCKED_MARKET };
    let (scenario, limit) = (Scenario::generate(market, 1), compute_operation_limit(40_000));
    let expected = scenario.resolve_with(limit, Parallelism::Sequential).1;
    assert!(!expected.toggled.is_empty());
    for thread_count in [1, 2, 5] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let resolution = pool.install(|| scenario.resolve_with(limit, Parallelism::CurrentPool).1);
        assert_eq!(resolution, expected, "{thread_count} threads");
    }
}
