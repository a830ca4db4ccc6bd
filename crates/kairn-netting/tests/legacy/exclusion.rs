//! The rounds of exclusion, and the work that they take.

use kairn_netting::{
    Parallelism,
    legacy::{MAX_EXCLUSION_ROUNDS, MemberStatus, Readmission, RollCause},
};
use kairn_protocol::{AssetId, MemberId, RollReason, Side};

use crate::problem::{CASH, Problem};

/// Member 0 cannot deliver, and each later member sells on what it buys from all earlier ones.
/// Each leg is split into `trades_per_leg` trades.
fn build_cascade(trades_per_leg: u64) -> Problem {
    let mut problem = Problem::with_ample_cash(10);
    problem.readmission = Readmission::Disabled;
    for seller in 0..9 {
        for instrument in 1..=3 {
            for _ in 0..trades_per_leg {
                problem.add_sale(seller, seller + 1, instrument, 10 / trades_per_leg, 1);
            }
        }
    }
    problem
}

#[test]
fn ten_times_the_trades_on_the_same_legs_take_the_same_work() {
    let [few, many] = [1, 10].map(|count| build_cascade(count).resolve_checked().counts);
    assert_eq!(many.trade_count, 10 * few.trade_count);
    let (batch, _) = build_cascade(10).resolve_unchecked(Parallelism::Sequential);
    assert_eq!(batch.count_legs(Parallelism::Sequential), 27);
    for counts in [few, many] {
        assert_eq!((counts.exclusion_rounds, counts.edge_count), (9, 9));
        // The last member only receives, so it cannot go short and its legs are not visited.
        assert_eq!((counts.exclusion_edge_visits, counts.exclusion_leg_visits), (9, 24));
        assert_eq!(counts.readmission_trade_visits, 0);
    }
}

#[test]
fn no_edge_is_visited_twice_when_both_its_members_are_excluded() {
    let mut problem = build_cascade(1);
    for first in 0..10 {
        for second in 0..first {
            problem.add_sale(first, second, 4, 1, 1);
            problem.add_sale(second, first, 4, 1, 1);
        }
    }
    let counts = problem.resolve_checked().counts;
    assert_eq!((counts.excluded_count, counts.exclusion_rounds), (9, 9));
    assert_eq!((counts.edge_count, counts.exclusion_edge_visits), (45, 45));
}

/// Each member pays the next 1,000 and 1, and is short by one unit without the previous one's 1.
/// Members 500 to 502 form a cycle that needs no cover, but whose worst case is uncovered.
fn build_chain_beside_a_cycle() -> Problem {
    let mut problem = Problem::with_ample_securities(503);
    for member in 0..499 {
        problem.add_payment(member, member + 1, 1000);
        problem.add_payment(member, member + 1, 1);
        problem.set_cover(member, CASH, 1000);
    }
    for (payer, payee) in [(500, 501), (501, 502), (502, 500)] {
        problem.add_payment(payer, payee, 50);
    }
    problem
}

#[test]
fn chain_of_500_members_ends_with_the_closing_round() {
    let problem = Problem { readmission: Readmission::Disabled, ..build_chain_beside_a_cycle() };
    let resolution = problem.resolve_checked();
    assert_eq!(resolution.counts.exclusion_rounds, u64::from(MAX_EXCLUSION_ROUNDS) + 1);
    assert_eq!((resolution.counts.excluded_count, resolution.counts.settled_count), (502, 0));
    assert!(resolution.exclusions[..499].iter().all(|exclusion| exclusion.shortfall == 1));
}

#[test]
fn readmission_recovers_what_the_closing_round_cost() {
    assert_eq!(build_chain_beside_a_cycle().list_rolled_indexes(), [1]);
}

#[test]
fn unauthorised_member_stays_out_and_none_of_its_trades_is_read() {
    let mut problem = Problem::with_ample_securities(3);
    problem.statuses[0] = MemberStatus::Unauthorised;
    problem.set_cover(0, 1, 0);
    problem.set_cover(1, CASH, 100);
    problem.set_cover(2, CASH, 100);
    problem.add_payment(1, 0, 10);
    problem.add_payment(0, 1, 10);
    problem.add_payment(0, 2, 30);
    let resolution = problem.resolve_checked();
    let causes = Vec::from_iter(resolution.rolled.iter().map(|rolled| rolled.cause));
    assert_eq!(causes, [RollCause::SellerSecurities, RollCause::BuyerCash, RollCause::BuyerCash]);
    assert_eq!(resolution.shortfalls[0], [(AssetId::CASH, 30)]);
    assert_eq!(resolution.counts.readmission_trade_visits, 0);
}

#[test]
fn without_readmission_the_member_excluded_first_is_the_cause() {
    let mut problem = build_cascade(1);
    problem.add_sale(1, 0, 4, 1, 1);
    problem.set_cover(1, 4, 1);
    let resolution = problem.resolve_checked();
    let cause = resolution.rolled.last().unwrap().cause;
    assert_eq!(cause.to_reason(Side::Buy), Some(RollReason::OwnSecurities));
    assert_eq!(cause.to_reason(Side::Sell), Some(RollReason::CounterpartySecurities));
    for member in (0..9).map(MemberId) {
        assert_eq!(resolution.shortfalls[member.to_index()], [1, 2, 3].map(|id| (AssetId(id), 10)));
    }
}

#[test]
fn withheld_receipt_makes_an_onward_sale_roll() {
    let mut problem = Problem::with_ample_cash(3);
    problem.set_cover(0, 1, 10);
    problem.add_sale(0, 1, 1, 10, 100);
    problem.add_sale(1, 2, 1, 10, 100);
    assert!(problem.list_rolled_indexes().is_empty());
    problem.withheld = vec![0];
    let causes = Vec::from_iter(problem.resolve_checked().rolled.iter().map(|rolled| rolled.cause));
    assert_eq!(causes, [RollCause::Withheld, RollCause::SellerSecurities]);
}
