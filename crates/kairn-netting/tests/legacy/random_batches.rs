//! Seeded random batches, checked against the naive recomputation.

use kairn_netting::{
    Parallelism,
    legacy::{
        BacklogRules, MemberStatus, Readmission, Step, WaitingTrades, compute_positions,
        resolve_batch, resolve_carrying_batch,
    },
};
use kairn_protocol::{
    BatchCounts, BatchId, MemberId,
    limits::{MAX_AMOUNT, MAX_INSTRUMENTS, MAX_MEMBERS},
};
use kairn_testkit::{Workload, WorkloadKind, WorkloadSpec};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{checker::check_resolution, naive, problem::Problem};

const ALGORITHMS: [Readmission; 3] =
    [Readmission::Disabled, Readmission::LeastValue, Readmission::LeastDamage];

struct Shape {
    member_count: u16,
    instrument_count: u32,
    trade_count: u32,
    max_size: u64,
}

/// Covers most debits exactly, which makes every dropped trade start a cascade.
fn generate_problem(rng: &mut ChaCha8Rng, shape: Shape) -> Problem {
    let Shape { member_count, instrument_count, trade_count, max_size } = shape;
    let mut problem = Problem::without_cover(member_count.into());
    for _ in 0..trade_count {
        problem.batch_id.0 += u64::from(rng.random_ratio(3.min(trade_count), trade_count));
        let seller = rng.random_range(0..member_count);
        let buyer = (seller + rng.random_range(1..member_count)) % member_count;
        let max_instrument = rng.random_range(1..=instrument_count);
        let instrument = rng.random_range(1..=max_instrument);
        let [quantity, amount] = [(); 2].map(|()| rng.random_range(1..=max_size));
        problem.add_sale(seller, buyer, instrument, quantity, amount);
    }
    let short_percent = [0, 2, 10, 50][rng.random_range(0..4)];
    let ample_percent = [0, 50, 90][rng.random_range(0..3)];
    for (account, net) in naive::compute_nets(&problem.trades) {
        let debit = (-net).clamp(0, MAX_AMOUNT.into()) as u64;
        let cover = if rng.random_ratio(short_percent, 100) {
            rng.random_range(0..=debit)
        } else if rng.random_ratio(ample_percent, 100) {
            debit.saturating_add(max_size).min(MAX_AMOUNT)
        } else {
            debit
        };
        problem.covers.insert(account, cover);
    }
    if rng.random_ratio(1, 3) {
        for status in
            [MemberStatus::Unauthorised, MemberStatus::Suspended, MemberStatus::Unauthorised]
        {
            if rng.random() {
                problem.statuses[usize::from(rng.random_range(0..member_count))] = status;
            }
        }
        problem.withheld = (0..trade_count).filter(|_| rng.random_ratio(1, 50)).collect();
    }
    problem
}

fn check_small_batches(max_size: u64) {
    for seed in 0..1000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let shape = Shape {
            member_count: rng.random_range(2..12),
            instrument_count: rng.random_range(1..6),
            trade_count: rng.random_range(0..80),
            max_size,
        };
        let mut problem = generate_problem(&mut rng, shape);
        for readmission in ALGORITHMS {
            println!("seed {seed}, {readmission:?}");
            problem.readmission = readmission;
            problem.resolve_checked();
        }
    }
}

#[test]
fn batches_with_many_equal_sizes_match_the_naive_recomputation() {
    check_small_batches(3);
}

#[test]
fn batches_with_ordinary_sizes_match_the_naive_recomputation() {
    check_small_batches(1_000_000);
}

#[test]
fn sums_beyond_64_bits_match_the_naive_recomputation() {
    check_small_batches(MAX_AMOUNT);
}

#[test]
fn result_is_identical_on_any_thread_count() {
    for (seed, instrument_count, max_size) in
        [(1, 1, 100), (2, 3000, 100), (3, 500, MAX_AMOUNT), (4, 40, 1 << 40), (5, 200, 9)]
    {
        let shape = Shape { member_count: 40, instrument_count, trade_count: 40_000, max_size };
        let problem = generate_problem(&mut ChaCha8Rng::seed_from_u64(seed), shape);
        let (expected_batch, expected) = problem.resolve_unchecked(Parallelism::Sequential);
        check_resolution(&problem, &expected_batch, &expected);
        for thread_count in [2, 3, 8] {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
            let (batch, resolution) =
                pool.install(|| problem.resolve_unchecked(Parallelism::CurrentPool));
            assert!(resolution == expected, "seed {seed} differs on {thread_count} threads");
            for member in (0..40).map(MemberId) {
                assert_eq!(batch.positions(member), expected_batch.positions(member));
                assert_eq!(batch.worst_case_cash(member), expected_batch.worst_case_cash(member));
            }
        }
    }
}

/// Returns the counts of a batch in which 5 of 40 members have no cover: from rules 4, and before.
fn resolve_batch_without_cover(trade_count: u64) -> [BatchCounts; 2] {
    let spec = WorkloadSpec {
        rate: trade_count,
        batch_interval_ms: 1000,
        member_count: 40,
        instrument_count: 2000,
        ..WorkloadSpec::new(WorkloadKind::Peak)
    };
    let mut problem = Problem {
        trades: Workload::new(spec).unwrap().generate_batch(BatchId::FIRST),
        default_covers: (MAX_AMOUNT, MAX_AMOUNT),
        ..Problem::without_cover(40)
    };
    for member in (1..40).step_by(8) {
        (0..=2000).for_each(|asset| problem.set_cover(member, asset, 0));
    }
    let batch = compute_positions(problem.trades.clone(), 40, Parallelism::Sequential);
    let [resolution, parallel_resolution] = [1, 3].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| {
            let (parallelism, funding) = (Parallelism::CurrentPool, problem.get_funding());
            let batch = compute_positions(problem.trades.clone(), 40, parallelism);
            let waiting = &mut WaitingTrades::default();
            resolve_carrying_batch(
                &batch,
                (waiting, &|_| Vec::new()),
                BacklogRules::Rules5 { previous_absences: &[] },
                &funding,
                None,
                parallelism,
                |_| (),
            )
            .resolution
        })
    });
    assert!(resolution == parallel_resolution, "the result depends on the thread count");
    check_resolution(&problem, &batch, &resolution);

    let earlier = resolve_batch(&batch, &problem.get_funding(), Parallelism::Sequential, |_| ());
    [resolution.counts, earlier.counts]
}

#[test]
#[should_panic(expected = "known issue K8")]
fn members_without_cover_cost_at_most_two_visits_per_trade() {
    let [counts, _] = resolve_batch_without_cover(50_000);
    assert!(counts.readmission_trade_visits <= 2 * counts.trade_count, "known issue K8");
}

#[test]
fn members_without_cover_do_not_exhaust_the_visit_limit_under_rules_4() {
    let trade_count = 200_000;
    let [counts, earlier] = resolve_batch_without_cover(trade_count);
    let max_visits = (1 << 20) + 3 * trade_count;
    assert!(earlier.readmission_trade_visits > max_visits, "{earlier:?}");
    assert!(counts.readmission_trade_visits <= max_visits, "{counts:?}");
    assert!(counts.settled_value >= earlier.settled_value / 100 * 99, "{counts:?} {earlier:?}");
}

#[test]
fn empty_networks_and_the_highest_ids_are_accepted() {
    for member_count in [0, 1, 2] {
        Problem::without_cover(member_count).resolve_checked();
    }
    let mut problem = Problem::with_ample_cash(MAX_MEMBERS);
    problem.add_sale(MAX_MEMBERS as u16 - 1, MAX_MEMBERS as u16 - 2, MAX_INSTRUMENTS as u32, 1, 1);
    assert_eq!(problem.list_rolled_indexes(), [0]);
}

#[test]
fn funded_batch_skips_legs_exclusion_and_readmission() {
    let mut problem = Problem::with_ample_cash(2);
    problem.add_sale(0, 1, 1, 5, 50);
    let (batch, _) = problem.resolve_unchecked(Parallelism::Sequential);
    let list_steps = |problem: &Problem| {
        let mut steps = Vec::new();
        resolve_batch(&batch, &problem.get_funding(), Parallelism::Sequential, |step| {
            steps.push(step)
        });
        steps
    };
    use Step::*;
    assert_eq!(list_steps(&problem), [Cover, Legs, Exclusion, Readmission, Transfers]);
    problem.set_cover(0, 1, 5);
    assert_eq!(list_steps(&problem), [Cover, Transfers]);
}

#[test]
#[should_panic(expected = "invalid or out of order")]
fn trades_out_of_order_stop_the_computation() {
    let mut problem = Problem::without_cover(2);
    problem.add_payment(0, 1, 1);
    problem.add_payment(1, 0, 1);
    problem.trades.reverse();
    problem.resolve_unchecked(Parallelism::Sequential);
}
