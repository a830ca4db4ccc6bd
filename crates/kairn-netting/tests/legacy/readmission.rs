//! Gridlock, chains, priority and the work of readmission.

use kairn_netting::legacy::{Cover, Readmission, RollCause};
use kairn_protocol::{AssetId, MemberId, Trade, TradeNumber};

use crate::{
    naive::iter_nets,
    problem::{CASH, Problem},
};

/// The gridlock example of Project Ubin phase 2 (`UbinPhase2-Fabric.pdf`, section 2.3).
fn build_five_banks() -> Problem {
    let mut problem = Problem::with_ample_securities(5);
    let [a, b, c, d, e] = [0, 1, 2, 3, 4];
    for (member, balance) in [(a, 3), (b, 4), (c, 5), (d, 4), (e, 3)] {
        problem.set_cover(member, CASH, balance);
    }
    let payers = [a, b, b, c, c, d, a, e, e, d];
    let payees = [b, c, c, d, e, e, c, a, b, a];
    for (index, amount) in [5, 6, 30, 8, 80, 7, 6, 8, 100, 5].into_iter().enumerate() {
        problem.add_payment(payers[index], payees[index], amount);
    }
    problem
}

#[test]
fn five_banks_settle_seven_of_ten_payments() {
    let problem = build_five_banks();
    assert_eq!(problem.list_rolled_indexes(), [2, 4, 8]);
    let transfers = problem.resolve_checked().transfers;
    let balances = [0, 1, 2, 3, 4].map(MemberId).map(|member| {
        let cash = iter_nets(&transfers[member.to_index()]).find(|net| net.asset == AssetId::CASH);
        i128::from(problem.get_cover(member, AssetId::CASH)) + cash.map_or(0, |cash| cash.net)
    });
    assert_eq!(balances, [5, 3, 9, 0, 2]);
}

#[test]
fn five_banks_settle_nothing_without_readmission() {
    let problem = Problem { readmission: Readmission::Disabled, ..build_five_banks() };
    assert_eq!(problem.resolve_checked().counts.settled_count, 0);
}

#[test]
fn unfundable_trade_does_not_hold_back_a_cycle_beside_it() {
    for (length, amount, onward_count, is_older) in
        [2u16, 3, 10, 300].into_iter().flat_map(|length| {
            [1, 99, 100, 101].into_iter().flat_map(move |amount| {
                [(0, false), (3, false), (0, true), (3, true)]
                    .map(|(count, is_older)| (length, amount, count, is_older))
            })
        })
    {
        // Member 0 is in the cycle, and also owes a chain of members that pay nothing back.
        let mut problem = Problem::with_ample_securities(usize::from(length + onward_count + 1));
        problem.add_payment(0, length, amount);
        for member in length..length + onward_count {
            problem.add_payment(member, member + 1, amount);
        }
        problem.batch_id.0 += u64::from(is_older);
        for member in 0..length {
            problem.add_payment(member, (member + 1) % length, 100);
        }
        let expected = Vec::from_iter(0..=u32::from(onward_count));
        assert_eq!(problem.list_rolled_indexes(), expected, "{problem:?}");
    }
}

#[test]
fn cycle_in_cash_and_securities_settles_without_any_cover() {
    let mut problem = Problem::without_cover(4);
    problem.add_sale(0, 3, 1, 10, 500);
    problem.batch_id.0 += 1;
    for member in 0..3 {
        problem.add_sale(member, (member + 1) % 3, 1, 10, 100);
    }
    assert_eq!(problem.list_rolled_indexes(), [0]);
}

#[test]
fn back_to_back_chain_settles_in_any_order_beside_a_failing_sale() {
    for is_reversed in [false, true] {
        let mut problem = Problem::without_cover(52);
        problem.set_cover(0, 1, 10);
        problem.set_cover(50, CASH, 100);
        problem.add_sale(25, 51, 1, 10, 100);
        for step in 0..50 {
            let seller = if is_reversed { 49 - step } else { step };
            problem.add_sale(seller, seller + 1, 1, 10, 100);
        }
        assert_eq!(problem.list_rolled_indexes(), [0]);
    }
}

#[test]
fn short_buyer_keeps_the_purchases_that_others_depend_on() {
    let mut problem = Problem::with_ample_securities(4);
    problem.set_cover(0, CASH, 100);
    problem.add_payment(0, 1, 90);
    problem.add_payment(1, 2, 90);
    problem.add_payment(0, 3, 100);
    assert_eq!(problem.list_rolled_indexes(), [2]);
}

#[test]
fn no_trade_starves_behind_newer_and_more_valuable_ones() {
    // The seller can deliver 10 in each batch, and sells 20 more in each, at ever higher prices.
    let mut problem = Problem::with_ample_cash(2);
    problem.set_cover(0, 1, 10);
    let mut settled: Vec<TradeNumber> = Vec::new();
    for batch_number in 1..=20 {
        problem.batch_id.0 = batch_number;
        problem.add_sale(0, 1, 1, 10, 100 * batch_number);
        problem.add_sale(0, 1, 1, 10, 100 * batch_number);
        let rolled = problem.list_rolled_indexes().into_iter();
        let rolled: Vec<Trade> = rolled.map(|index| problem.trades[index as usize]).collect();
        let old_trades = std::mem::replace(&mut problem.trades, rolled);
        let newly_settled = old_trades.iter().filter(|trade| !problem.trades.contains(trade));
        settled.extend(newly_settled.map(|trade| trade.number));
    }
    assert_eq!(settled.len(), 20);
    assert!(settled.is_sorted() && settled[19] < problem.trades[0].number, "{settled:?}");
}

#[test]
fn only_the_trades_of_short_positions_are_read() {
    let [few, many] = [10, 10_000].map(|funded_count| {
        let mut problem = Problem::with_ample_cash(3);
        problem.set_cover(0, 1, 15);
        problem.set_cover(0, 2, 10_000);
        problem.add_sale(0, 1, 1, 10, 100);
        problem.add_sale(0, 2, 1, 10, 90);
        (0..funded_count).for_each(|_| problem.add_sale(0, 1, 2, 1, 1));
        problem.resolve_checked()
    });
    assert_eq!(few.counts.readmission_trade_visits, many.counts.readmission_trade_visits);
    assert_eq!((many.rolled.len(), many.rolled[0].cause), (1, RollCause::SellerSecurities));
    assert_eq!(many.shortfalls, [vec![(AssetId(1), 5)], vec![], vec![]]);
}

#[test]
fn work_is_linear_when_two_members_make_each_other_short_repeatedly() {
    // Every drop leaves the other member short by one unit, until nothing is left.
    let mut problem = Problem::with_ample_securities(2);
    problem.add_payment(0, 1, 1);
    problem.batch_id.0 += 1;
    for _ in 0..20_000 {
        problem.add_payment(0, 1, 2);
        problem.add_payment(1, 0, 2);
    }
    let counts = problem.resolve_checked().counts;
    assert!(counts.readmission_trade_visits < 2_500_000, "{counts:?}");
    assert_eq!(counts.rolled_count, 1);
}
