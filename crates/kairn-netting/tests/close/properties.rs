//! Properties of every close, on seeded traffic. `Network::apply` checks the rules.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use kairn_netting::{
    Parallelism,
    close::{
        Backlog, BacklogSnapshot, Close, Collector, FrozenBatch, adopt_decision, close_batch,
        close_covered_batch, compute_cash_calls, compute_positions,
    },
};
use kairn_protocol::{AssetId, MemberId, Trade, decode, encode, limits::MAX_MEMBERS};
use rand::{RngExt, seq::SliceRandom};

use crate::{
    checker::{Nets, compute_nets, compute_worst_cases},
    network::Network,
    traffic::Traffic,
};

/// `KAIRN_CLOSE_SEEDS=N` runs N seeds instead of the default number.
fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    0..std::env::var("KAIRN_CLOSE_SEEDS").map_or(default_count, |count| count.parse().unwrap())
}

fn create_network(seed: u64, traffic: &Traffic) -> Network {
    println!("seed {seed}");
    let create = if seed.is_multiple_of(2) { Network::new } else { Network::with_large_backlog };
    create(traffic.member_count.into())
}

fn assert_equal_closes(actual: &Close, expected: &Close) {
    assert_eq!(actual.decision, expected.decision);
    assert_eq!(actual.counts, expected.counts);
    for (actual, expected) in actual.shards.iter().zip(&expected.shards) {
        let changes = [actual, expected]
            .map(|shard| shard.trade_changes.iter().sorted_by_key(|it| it.number));
        let [actual, expected] = changes.map(Vec::from_iter);
        assert_eq!(actual, expected);
    }
    for member in (0..MAX_MEMBERS as u16).map(MemberId) {
        assert_eq!(actual.cash_transfers.get(member), expected.cash_transfers.get(member));
        for (actual, expected) in actual.shards.iter().zip(&expected.shards) {
            assert_eq!(actual.transfers.get(member), expected.transfers.get(member));
        }
    }
}

fn restore_backlog(backlog: &Backlog, parallelism: Parallelism) -> Backlog {
    let snapshot: BacklogSnapshot = decode(&encode(&backlog.snapshot())).unwrap();
    Backlog::restore(snapshot, parallelism).unwrap()
}

/// Collects the trades in another order, and some of them in bulk.
fn restore_batch(
    batch: &FrozenBatch,
    traffic: &mut Traffic,
    parallelism: Parallelism,
) -> FrozenBatch {
    let mut trades: Vec<_> = batch.iter_trades().collect();
    trades.shuffle(&mut traffic.rng);
    let mut sources = [Vec::new(), Vec::new()];
    trades.iter().for_each(|it| sources[traffic.rng.random_range(0..2)].push(it.0));
    let mut collector = Collector::default();
    sources[0].iter().for_each(|trade| collector.add(*trade));
    collector.add_sources(
        &Vec::from_iter(sources[1].chunks(7)),
        |it| it.iter().copied(),
        parallelism,
    );
    let mut restored = collector.freeze(batch.batch_id(), batch.member_count(), parallelism);
    for (trade, _) in trades.into_iter().filter(|(_, is_withdrawn)| *is_withdrawn) {
        assert_eq!(restored.withdraw(&trade.trade), Some(trade));
    }
    restored
}

#[test]
fn every_close_keeps_the_rules_and_finishes() {
    let (mut rolled_count, mut settled_late_count, mut overdue_count) = (0, 0, 0);
    for seed in list_seeds(200) {
        let mut traffic = Traffic::new(seed);
        let mut network = create_network(seed, &traffic);
        for batch in 0..16 {
            if batch % 8 != 6 {
                traffic.submit_trades(&mut network);
                traffic.change_network(&mut network);
            }
            let batch_id = network.batch_id;
            network.freeze();
            traffic.change_network(&mut network);
            if seed % 3 == 0 && traffic.rng.random_bool(0.3) {
                let member = MemberId(traffic.rng.random_range(0..traffic.member_count));
                network.move_trades(|it| it.trade.buyer == member || it.trade.number.0 % 5 == 0);
            }
            let close = network.compute_close(None, Parallelism::Sequential);
            assert!(!close.decision.work.is_unfinished);
            let settled = network.apply(&close);
            rolled_count += close.counts.rolled_count;
            settled_late_count += settled.iter().filter(|it| it.age < batch_id).count();
            overdue_count += settled.iter().filter(|it| it.age.0 + 6 <= batch_id.0).count();
        }
    }
    assert!(rolled_count > 0 && settled_late_count > 5000 && overdue_count > 500);
}

#[test]
fn cold_warm_restored_and_adopting_replicas_agree() {
    let parallelism = Parallelism::Sequential;
    for seed in list_seeds(40).map(|seed| seed + 1_000_000) {
        let mut traffic = Traffic::new(seed);
        let mut network = create_network(seed, &traffic);
        let mut pages = BTreeMap::new();
        for _ in 0..12 {
            traffic.submit_trades(&mut network);
            network.freeze();
            let prepared = network.compute_close(None, parallelism);
            network.cache_slots();
            traffic.change_network(&mut network);
            let warm = network.compute_close(Some(&prepared), parallelism);
            let cold = network.compute_close(None, parallelism);
            assert_equal_closes(&warm, &cold);

            let batch = restore_batch(network.frozen.as_ref().unwrap(), &mut traffic, parallelism);
            let funding = network.accounts.get_funding();
            let [mut restored, mut adopting] =
                [(); 2].map(|_| restore_backlog(&network.backlog, parallelism));
            let close = close_batch(
                &batch,
                &restored,
                &funding,
                Default::default(),
                parallelism,
                &mut |_| (),
            );
            assert_equal_closes(&close, &cold);
            restored.apply(&batch, &close, parallelism);
            let decision = decode(&encode(&cold.decision)).unwrap();
            let close =
                adopt_decision(&batch, &adopting, funding.cover, decision, parallelism).unwrap();
            assert_equal_closes(&close, &cold);
            adopting.apply(&batch, &close, parallelism);

            network.apply(&cold);
            let snapshot = network.backlog.snapshot();
            assert!(restored.snapshot() == snapshot && adopting.snapshot() == snapshot);
            for page in snapshot.pages {
                assert_eq!(*pages.entry(page.id).or_insert(page.clone()), page);
            }
            if traffic.rng.random_bool(0.2) {
                network.backlog = adopting;
            } else if traffic.rng.random_bool(0.2) {
                // The next comparison shows that a move leaves the indexes that a restore builds.
                network.freeze();
                network.cache_slots();
                network.move_trades(|it| it.trade.number.0 % 3 > 0);
                let warm = network.compute_close(None, parallelism);
                assert_equal_closes(&warm, &network.compute_close(None, parallelism));
                network.apply(&warm);
            }
        }
    }
}

#[test]
fn covered_close_equals_the_search_and_exists_exactly_if_nobody_is_short() {
    let mut covered_count = 0;
    for seed in list_seeds(100) {
        let mut traffic =
            Traffic { trade_count: 3, deposit_percents: [5000; 2], ..Traffic::new(seed) };
        let mut network = Network::new(traffic.member_count.into());
        for _ in 0..4 {
            traffic.submit_trades(&mut network);
            network.freeze();
            traffic.change_network(&mut network);
            let close = network.compute_close(None, Parallelism::Sequential);
            let (batch, backlog) = (network.frozen.as_ref().unwrap(), &network.backlog);
            let covered =
                close_covered_batch(batch, backlog, &network.accounts, Parallelism::Sequential);
            assert_eq!(
                covered.is_some(),
                close.counts.retried_count + close.counts.excluded_count == 0
            );
            covered
                .inspect(|covered| assert_equal_closes(covered, &close))
                .inspect(|_| covered_count += 1);
            network.apply(&close);
        }
    }
    assert!(covered_count > 100, "{covered_count}");
}

#[test]
fn thread_counts_agree_when_few_members_lack_cash() {
    assert_eq!(compare_thread_counts(50), 0);
}

#[test]
fn thread_counts_agree_in_a_gridlock() {
    assert!(compare_thread_counts(0) > 0);
}

/// Closes batches that are large enough for threads. Returns the trades that the flow was given.
fn compare_thread_counts(rich_member_count: u16) -> u64 {
    let mut traffic = Traffic {
        member_count: 60,
        instrument_count: 200,
        trade_count: 36_000,
        max_size: 1000,
        deposit_percents: [60, 3],
        event_probability: 0.25,
        ..Traffic::new(1)
    };
    let mut network = Network::new(traffic.member_count.into());
    (0..rich_member_count).for_each(|member| network.deposit(member, 0, 1 << 40));
    let mut flow_count = 0;
    for _ in 0..2 {
        traffic.submit_trades(&mut network);
        traffic.submit_trades(&mut network);
        network.freeze();
        traffic.change_network(&mut network);
        let expected = network.compute_close(None, Parallelism::Sequential);
        let snapshots = [2, 5].map(|thread_count| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
            pool.install(|| {
                let (parallelism, funding) =
                    (Parallelism::CurrentPool, network.accounts.get_funding());
                let batch =
                    restore_batch(network.frozen.as_ref().unwrap(), &mut traffic, parallelism);
                let mut backlog = restore_backlog(&network.backlog, parallelism);
                let close = close_batch(
                    &batch,
                    &backlog,
                    &funding,
                    Default::default(),
                    parallelism,
                    &mut |_| (),
                );
                assert_equal_closes(&close, &expected);
                backlog.apply(&batch, &close, parallelism);
                backlog.snapshot()
            })
        });
        network.apply(&expected);
        assert!(snapshots.iter().all(|snapshot| *snapshot == network.backlog.snapshot()));
        flow_count += expected.decision.work.gridlock_trade_count;
    }
    flow_count
}

#[test]
fn calls_and_counts_are_those_of_the_trades_at_the_freeze() {
    for seed in list_seeds(30) {
        let mut traffic = Traffic { event_probability: 0.3, ..Traffic::new(seed) };
        let mut network = Network::new(traffic.member_count.into());
        let members = (0..traffic.member_count).map(MemberId);
        for _ in 0..4 {
            traffic.submit_trades(&mut network);
            let new: Vec<_> = network.collector.iter_trades().map(|it| it.trade).collect();
            let all: Vec<_> = network.pending.values().map(|it| &it.0.trade).collect();
            let (worst_cases, mut positions) = (compute_worst_cases(&all), Nets::new());
            let calls =
                compute_cash_calls(&network.collector, members.len(), &network.backlog, &[]);
            for (member, call) in members.clone().zip(calls) {
                let worst_case = worst_cases.get(&(member, AssetId::CASH)).unwrap_or(&0);
                assert_eq!(call.worst_case, worst_case.unsigned_abs());
                if call.position != 0 {
                    positions.insert((member, AssetId::CASH), call.position);
                }
                let purchases = all.iter().filter(|trade| trade.buyer == member);
                assert_eq!(call.gross_purchases, purchases.map(|it| u128::from(it.amount)).sum());
                assert_eq!(
                    call.has_trades,
                    all.iter().any(|it| [it.buyer, it.seller].contains(&member))
                );
            }

            for part in compute_positions(&network.collector, Parallelism::Sequential) {
                for member in members.clone() {
                    positions
                        .extend(part.get(member).iter().map(|it| ((member, it.asset), it.net)));
                }
            }
            assert_eq!(positions, compute_nets(&new));

            network.freeze();
            traffic.change_network(&mut network);
            let get_pair = |it: &Trade| (it.buyer.min(it.seller), it.buyer.max(it.seller));
            let deliveries = new.iter().filter(|it| it.quantity > 0);
            let legs = BTreeSet::from_iter(deliveries.map(|it| (get_pair(it), it.instrument)));
            let close = network.compute_close(None, Parallelism::Sequential);
            let edges = BTreeSet::from_iter(new.iter().map(get_pair));
            assert_eq!(close.counts.leg_count, legs.len() as u64);
            assert_eq!(close.counts.edge_count, edges.len() as u64);
            network.apply(&close);
        }
    }
}
