//! Compares the settled value with the optimum, on batches small enough to try every subset.

use kairn_netting::Parallelism;
use kairn_protocol::Trade;

use crate::{
    checker::{Nets, get_slack, list_legs},
    network::{Accounts, Network},
    traffic::Traffic,
};

/// Returns the greatest value of a covered subset of `trades`.
fn find_optimum(trades: &[Trade], accounts: &Accounts) -> u128 {
    let (mut positions, mut slacks) = (Vec::new(), Vec::new());
    let mut get_index = |position| {
        positions.iter().position(|it| *it == position).unwrap_or_else(|| {
            positions.push(position);
            slacks.push(get_slack(accounts, &Nets::new(), position));
            positions.len() - 1
        })
    };
    let legs = trades.iter().map(|trade| {
        list_legs(trade).map(|(_, debited, receiver, size)| {
            (get_index(debited), get_index((receiver, debited.1)), size)
        })
    });
    let legs: Vec<_> = legs.collect();
    let (mut value, mut best_value) = (0, 0);
    // Consecutive Gray codes differ in one trade.
    for step in 1..1u32 << trades.len() {
        let index = step.trailing_zeros() as usize;
        let sign = if (step ^ (step >> 1)) & (1 << index) != 0 { 1 } else { -1 };
        for (debited, credited, size) in legs[index] {
            slacks[debited] -= sign * size;
            slacks[credited] += sign * size;
        }
        value += sign * i128::from(trades[index].amount);
        if value > best_value && slacks.iter().all(|slack| *slack >= 0) {
            best_value = value;
        }
    }
    best_value.unsigned_abs()
}

#[test]
fn small_batches_settle_nearly_the_optimum() {
    let (mut shares, mut optimal_count) = (Vec::new(), 0);
    for seed in 0..400 {
        let mut traffic = Traffic {
            member_count: 3 + seed as u16 % 3,
            instrument_count: 1 + seed as u32 % 2,
            trade_count: 14,
            max_size: 100,
            deposit_percents: [60, 60],
            event_probability: 0.0,
            ..Traffic::new(seed)
        };
        let mut network = Network::new(traffic.member_count.into());
        traffic.submit_trades(&mut network);
        traffic.change_network(&mut network);
        let trades: Vec<_> = network.collector.iter_trades().map(|it| it.trade).collect();
        let optimum = find_optimum(&trades, &network.accounts);
        network.freeze();
        let close = network.compute_close(None, Parallelism::Sequential);
        network.apply(&close);
        assert!(close.counts.settled_value <= optimum, "seed {seed}");
        optimal_count += usize::from(close.counts.settled_value == optimum);
        shares.extend((100 * close.counts.settled_value).checked_div(optimum));
    }
    let mean_share = shares.iter().sum::<u128>() / shares.len() as u128;
    println!("{optimal_count} of 400 are optimal, and the mean share is {mean_share}%");
    assert!(optimal_count >= 360 && mean_share >= 96);
}
