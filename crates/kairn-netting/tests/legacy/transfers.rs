//! The pairing of debtors with creditors.

use kairn_protocol::limits::MAX_AMOUNT;

use crate::problem::Problem;

fn build_funded_problem(member_count: usize) -> Problem {
    Problem { default_covers: (MAX_AMOUNT, MAX_AMOUNT), ..Problem::without_cover(member_count) }
}

#[test]
fn equal_amounts_are_paired_first() {
    // In ascending order, 4 and 6 against 1, 4 and 5 would take four transfers per asset.
    let mut problem = build_funded_problem(5);
    for (seller, buyer, size) in [(1, 2, 1), (0, 3, 4), (1, 4, 5)] {
        problem.add_sale(seller, buyer, 1, size, size);
    }
    assert_eq!(problem.resolve_checked().counts.transfer_count, 6);
}

#[test]
fn credit_beyond_64_bits_arrives_in_several_transfers() {
    let mut problem = build_funded_problem(5);
    (1..5).for_each(|payer| problem.add_payment(payer, 0, MAX_AMOUNT));
    let resolution = problem.resolve_checked();
    assert_eq!(resolution.counts.settled_value, 4 * u128::from(MAX_AMOUNT));
}
