//! Improves a covered selection of trades when many members are short of cash at once.
//!
//! If trades could settle in part, and securities were unlimited, the best selection would be a
//! minimum-cost flow: dropping a purchase moves slack from the seller to the buyer, and costs its
//! weighted value. This module solves that flow on pairs of members, and rounds it to whole trades:
//!
//! 1. `items` selects every candidate, sorts them by amount, and groups them into arcs.
//! 2. `securities` drops deliveries until no securities position is short.
//! 3. `flow` solves the flow with `simplex`, and rounds it. It repeats that with ever smaller trades,
//!    which make up for the rounding of the larger ones.
//! 4. Between those rounds, `exchange` toggles sets of trades that depend on each other's securities,
//!    if that is a gain at the flow's prices of cash.
//! 5. `cash` removes the shortfalls that remain, and whatever then fits is selected. If there is
//!    almost no cash, `balancing` first makes the members' nets exact.
//!
//! The problem is NP-hard, so this is a heuristic. Its result is used only if a separate check on the
//! caller's own figures finds it covered and more valuable. `journal/gridlock.md` has the measurements.

mod balancing;
mod budget;
mod cash;
mod exchange;
mod flow;
mod items;
mod problem;
mod securities;
mod simplex;
mod solver;

pub use problem::{Candidate, Problem};
use solver::Solver;

use crate::Parallelism;

const BASE_OPERATION_LIMIT: u64 = 1 << 25;
const OPERATION_LIMIT_PER_CANDIDATE: u64 = 384;
/// With larger deficits the search could overflow, so it is not started.
const MAX_DEFICIT_SUM: u128 = 1 << 59;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolution {
    /// The indexes of the candidates whose `is_selected` changes, in ascending order. It is empty
    /// unless that removes all deficits, or there are none and the sum of the weighted values rises.
    pub toggled: Vec<u32>,
    pub operation_count: u64,
}

/// Returns a [`Problem::operation_limit`] that the measured problems of up to 1,000 members stay within.
pub fn compute_operation_limit(candidate_count: usize) -> u64 {
    BASE_OPERATION_LIMIT + OPERATION_LIMIT_PER_CANDIDATE * candidate_count as u64
}

/// Returns the changes that give a covered selection that is better than the given one, if it finds one. The
/// result depends only on `problem`. It may leave out a trade that fits, or an older one for a newer.
///
/// If the amounts and quantities sum to more than 2^61, the largest candidates keep their state.
///
/// # Panics
///
/// If a candidate names a member or a position that has no slack in `problem`.
pub fn resolve_gridlock(problem: &Problem, parallelism: Parallelism) -> Resolution {
    let deficits = problem.cash_slacks.iter().map(|slack| slack.min(&0).unsigned_abs());
    if deficits.fold(0, u128::saturating_add) > MAX_DEFICIT_SUM {
        return Resolution { toggled: Vec::new(), operation_count: 0 };
    }
    let mut solver = Solver::new(problem, parallelism.limit_to(problem.candidates.len()));
    solver.drop_impossible_items();
    solver.repair_securities((0..solver.securities_slacks.len() as u32).collect());
    solver.run_flow_rounds();
    solver.balance_members();
    solver.repair_cash();
    solver.select_fitting_items();

    let mut toggled = solver.list_toggled_candidates(problem.candidates.len());
    if !is_improvement(problem, &toggled) {
        toggled.clear();
    }
    Resolution { toggled, operation_count: solver.budget.get_operation_count() }
}

/// Returns whether toggling the candidates `toggled` leaves every debit covered, and gains value or removes a deficit. Their
/// amounts, and their quantities, must sum to less than 2^63.
fn is_improvement(problem: &Problem, toggled: &[u32]) -> bool {
    let mut cash_changes = vec![0i64; problem.cash_slacks.len()];
    let mut securities_changes = vec![0i64; problem.securities_slacks.len()];
    let mut gain = 0i128;
    for candidate in toggled.iter().map(|index| &problem.candidates[*index as usize]) {
        let sign = if candidate.is_selected { -1 } else { 1 };
        let (amount, quantity) = (sign * candidate.amount as i64, sign * candidate.quantity as i64);
        cash_changes[candidate.buyer.to_index()] -= amount;
        cash_changes[candidate.seller.to_index()] += amount;
        securities_changes[candidate.seller_position as usize] -= quantity;
        securities_changes[candidate.buyer_position as usize] += quantity;
        let value = if amount == 0 { problem.free_delivery_value } else { candidate.amount };
        gain += i128::from(sign * i64::from(candidate.weight)) * i128::from(value);
    }
    let mut cash = cash_changes.iter().zip(problem.cash_slacks);
    let mut securities = securities_changes.iter().zip(problem.securities_slacks);
    (gain > 0 || problem.cash_slacks.iter().any(|slack| *slack < 0))
        && cash.all(|(change, slack)| *slack >= (-change).into())
        && securities.all(|(change, slack)| *change >= 0 || *slack >= (-change).into())
}
