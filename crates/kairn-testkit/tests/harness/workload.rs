//! The generated workloads have the stated shape.

use std::collections::{BTreeMap, HashSet};

use kairn_protocol::{
    AssetId, BatchId, FundingCall, MemberId, Position, Trade, is_valid_bic, is_valid_isin,
};
use kairn_testkit::{DEALER, Workload, WorkloadKind, WorkloadSpec};

fn build_workload(kind: WorkloadKind) -> Workload {
    Workload::new(WorkloadSpec::new(kind)).unwrap()
}

fn build_call(batch: u64, positions: Vec<Position>) -> FundingCall {
    FundingCall {
        batch_id: BatchId(batch),
        close_time_ms: 0,
        retried: Default::default(),
        carried: None,
        positions,
        worst_case_cash: 1100,
        cash_headroom: 0,
        standing_cash_headroom: 0,
    }
}

#[test]
fn peak_batch_has_the_shape_of_the_association() {
    let workload = build_workload(WorkloadKind::Peak);
    let trades = workload.generate_batch(BatchId(1));
    let get_edge = |trade: &Trade| (trade.buyer.min(trade.seller), trade.buyer.max(trade.seller));
    let edges: HashSet<_> = trades.iter().map(get_edge).collect();
    let legs: HashSet<_> = trades.iter().map(|trade| (get_edge(trade), trade.instrument)).collect();
    let instruments: HashSet<_> = trades.iter().map(|trade| trade.instrument).collect();
    let dealer_count = trades.iter().filter(|trade| get_edge(trade).0 == DEALER).count();
    let scenario = workload.build_scenario();
    println!(
        "{} edges, {} legs, {} instruments, {dealer_count} dealer trades, {} opening balances",
        edges.len(),
        legs.len(),
        instruments.len(),
        scenario.opening_balances.len()
    );
    assert_eq!(trades.len(), 400_000);
    assert!((38_000..42_000).contains(&edges.len()));
    assert!((305_000..335_000).contains(&legs.len()));
    assert!((38_000..46_000).contains(&instruments.len()));
    assert!((118_000..122_000).contains(&dealer_count));

    let holdings: HashSet<_> =
        scenario.opening_balances.iter().map(|deposit| (deposit.member, deposit.asset)).collect();
    assert!(trades.iter().all(|trade| holdings.contains(&(trade.seller, trade.instrument))));
    assert!(scenario.members.iter().all(|member| is_valid_bic(&member.bic)));
    assert!(scenario.isins.iter().all(|isin| is_valid_isin(isin)));
}

#[test]
fn submitters_together_generate_the_exact_count_of_distinct_ordered_trades() {
    for (member_count, instrument_count, rate) in [(2, 1, 7), (3, 300, 333), (1000, 5000, 1000)] {
        let spec = WorkloadSpec {
            member_count,
            instrument_count,
            rate,
            batch_interval_ms: 250,
            ..WorkloadSpec::new(WorkloadKind::Peak)
        };
        let workload = Workload::new(spec.clone()).unwrap();
        let repeated = Workload::new(spec).unwrap();
        let mut trade_ids = HashSet::new();
        for member in (0..member_count as u16).map(MemberId) {
            let trades: Vec<_> = workload.generate_trades(member).collect();
            assert!(trades.iter().copied().eq(repeated.generate_trades(member)));
            assert!(trades.is_sorted_by_key(|trade| trade.time_us));
            for trade in trades {
                assert!(trade.time_us < 1_500_000 && trade.terms.counterparty != member);
                assert!((1..=instrument_count).contains(&trade.terms.instrument.to_index()));
                assert!(trade.trade_id.as_bytes().len() == 36 && trade_ids.insert(trade.trade_id));
            }
        }
        assert_eq!(trade_ids.len() as u64, workload.count_trades());
        assert_eq!(workload.count_trades(), rate * 1500 / 1000);
    }
}

#[test]
fn bursts_double_the_rate() {
    let mut slot_counts = BTreeMap::<u64, u64>::new();
    for trade in build_workload(WorkloadKind::Peak).generate_trades(DEALER).take(59_000) {
        *slot_counts.entry(trade.time_us / 100_000).or_default() += 1;
    }
    let mut counts: Vec<_> = slot_counts.into_values().collect();
    counts.sort_unstable();
    assert!(counts[counts.len() - 1] * 10 > counts[counts.len() / 2] * 19);
}

#[test]
fn dealer_funds_only_before_and_after_its_outage() {
    let spec = WorkloadSpec::new(WorkloadKind::DealerDefault);
    for (outage_batches, expected) in [(None, vec![1, 7, 8]), (Some(4), vec![1, 6, 7, 8])] {
        let workload = Workload::new(WorkloadSpec { outage_batches, ..spec.clone() }).unwrap();
        let funded = (1..=8)
            .filter(|batch| workload.decide_funding(DEALER, &build_call(*batch, vec![])).is_some());
        assert_eq!(funded.collect::<Vec<_>>(), expected);
        let call = build_call(2, vec![Position { asset: AssetId::CASH, net: -100 }]);
        assert_eq!(workload.decide_funding(MemberId(1), &call).unwrap().cash_cap, 200);
    }
}

#[test]
fn two_percent_of_net_deliveries_are_short_until_the_drain() {
    let workload = build_workload(WorkloadKind::DeliveryFails);
    let positions: Vec<_> =
        (1..=50_000).map(|asset| Position { asset: AssetId(asset), net: -500 }).collect();
    let get_caps = |batch| {
        workload
            .decide_funding(DEALER, &build_call(batch, positions.clone()))
            .unwrap()
            .delivery_caps
    };
    assert!((900..1100).contains(&get_caps(1).len()));
    assert!(get_caps(1).iter().all(|cap| cap.amount < 500));
    assert_ne!(get_caps(1), get_caps(2));
    assert_eq!(get_caps(7), []);
}
