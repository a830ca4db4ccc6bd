//! Closes whose results can be worked out by hand.

use kairn_netting::{
    Parallelism,
    close::{
        Backlog, Blocker, Collector, EligibleTrade, Funding, InvalidDecision, InvalidSnapshot,
        OVERDUE_BATCHES, adopt_decision, close_batch, close_covered_batch, compute_cash_calls,
        get_shard,
    },
};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, TradeNumber, limits::MAX_AMOUNT};

use crate::network::Network;

const CASH: u32 = 0;
const BOND: u32 = 1;
const SHARE: u32 = 2;

/// A small backlog is tried whole, and a large one is read through its queues.
fn list_networks(member_count: usize) -> [Network; 2] {
    [Network::new(member_count), Network::with_large_backlog(member_count)]
}

/// Keeps `member` excluded for ever, so that rule 1 protects none of its trades.
fn exclude_member(network: &mut Network, member: u16, counterparty: u16) {
    network.submit([member, counterparty], 900 + u32::from(member), 1 << 40, 0);
}

#[test]
fn worked_example_of_the_manual_rolls_one_trade() {
    let ([alder, birch, cedar, dahl], mut network) = ([0, 1, 2, 3], Network::new(4));
    network.submit([alder, birch], BOND, 100, 1000);
    network.submit([birch, cedar], BOND, 100, 900);
    network.submit([cedar, alder], SHARE, 50, 600);
    let unpayable = network.submit([alder, dahl], SHARE, 40, 500);
    network.submit([birch, dahl], SHARE, 20, 250);
    for (member, asset, amount) in [
        (alder, BOND, 100),
        (birch, SHARE, 20),
        (cedar, CASH, 300),
        (cedar, SHARE, 50),
        (dahl, CASH, 300),
    ] {
        network.deposit(member, asset, amount);
    }
    let (close, settled) = network.settle();
    let exclusions =
        close.decision.exclusions.iter().map(|it| (it.member.0, it.round, it.shortfall));
    assert!(exclusions.eq([(dahl, 1, 450), (birch, 2, 100), (alder, 3, 600)]));
    assert_eq!((settled.len(), close.counts.transfer_count), (4, 6));
    assert_eq!(network.backlog.find_trade(unpayable).unwrap().1, Blocker::Cash);
    network.deposit(dahl, CASH, 450);
    assert_eq!(network.settle().1, [unpayable]);
}

#[test]
fn cascade_ends_in_the_closing_round() {
    let mut network = Network::new(40);
    (0..39).for_each(|member| _ = network.submit([member, member + 1], BOND, 10, 0));
    let (close, settled) = network.settle();
    assert_eq!(
        (close.counts.exclusion_rounds, close.counts.excluded_count, settled.len()),
        (17, 39, 0)
    );
    network.deposit(0, BOND, 10);
    assert_eq!(network.settle().1.len(), 39);
}

#[test]
fn new_trade_completes_a_waiting_cycle_of_securities_or_of_cash() {
    for (instrument, quantity, amount) in [(BOND, 10, 0), (CASH, 0, 10)] {
        for mut network in list_networks(30) {
            for member in 0..30 {
                exclude_member(&mut network, member, (member + 1) % 30);
                network.submit([member, (member + 1) % 30], instrument, quantity, amount);
                assert_eq!(network.settle().1.len(), if member == 29 { 30 } else { 0 });
            }
        }
    }
}

#[test]
fn purchase_and_resale_settle_together_whichever_waited() {
    for (is_purchase_first, mut network) in
        [true, false].into_iter().flat_map(|it| list_networks(3).map(|network| (it, network)))
    {
        exclude_member(&mut network, 1, 0);
        network.deposit(0, BOND, 10);
        network.deposit(2, CASH, 110);
        // Older purchases, which the proceeds would also pay for, are ahead in the queue.
        (0..20).for_each(|_| _ = network.submit([0, 1], SHARE, 1, 50));
        network.deposit(0, SHARE, 20);
        network.settle();
        let mut trades = [([0, 1], 100), ([1, 2], 110)];
        trades.rotate_left(usize::from(!is_purchase_first));
        let first = network.submit(trades[0].0, BOND, 10, trades[0].1);
        assert_eq!(network.settle().1, []);
        let second = network.submit(trades[1].0, BOND, 10, trades[1].1);
        assert_eq!(network.settle().1, [first, second]);
    }
}

#[test]
fn purchase_and_resale_settle_although_an_older_delivery_would_take_the_securities() {
    let mut network = Network::with_large_backlog(4);
    network.deposit(0, 129, 10);
    network.deposit(2, CASH, 100);
    network.submit([1, 3], 129, 10, 0);
    network.settle();
    // So many other trades of the shard roll that the search on all shards does not know each of them.
    (0..3000).for_each(|_| _ = network.submit([3, 2], BOND, 1, 0));
    let chain = [network.submit([0, 1], 129, 10, 100), network.submit([1, 2], 129, 10, 100)];
    assert_eq!(network.settle().1, chain);
}

#[test]
fn deposit_completes_a_waiting_cycle_that_it_cannot_start() {
    for mut network in list_networks(2) {
        exclude_member(&mut network, 0, 1);
        let cycle = [network.submit([0, 1], BOND, 100, 0), network.submit([1, 0], BOND, 90, 0)];
        assert_eq!(network.settle().1, []);
        network.deposit(0, BOND, 10);
        assert_eq!(network.settle().1, cycle);
    }
}

#[test]
fn sweep_finds_a_set_whose_last_obstacle_blocked_neither_trade() {
    let mut network = Network::with_large_backlog(3);
    exclude_member(&mut network, 1, 0);
    network.deposit(0, BOND, 10);
    let chain = [network.submit([0, 1], BOND, 10, 100), network.submit([1, 2], BOND, 10, 100)];
    assert_eq!(network.settle().1, []);
    network.deposit(2, CASH, 100);
    assert_eq!(Vec::from_iter((0..10).flat_map(|_| network.settle().1)), chain);
}

#[test]
fn oldest_delivery_goes_first_unless_it_cannot_be_covered() {
    for mut network in list_networks(2) {
        network.deposit(1, CASH, 1_000_000);
        let deliveries = [(100, 1), (30, 1), (30, 500)].map(|(quantity, amount)| {
            let number = network.submit([0, 1], BOND, quantity, amount);
            network.settle();
            number
        });
        network.submit([0, 1], BOND, 30, 9000);
        network.deposit(0, BOND, 40);
        assert_eq!(network.settle().1, [deliveries[1]]);
        network.deposit(0, BOND, 90);
        assert_eq!(network.settle().1, [deliveries[0]]);
    }
}

#[test]
fn overdue_purchase_is_not_starved_by_newer_ones_that_unlock_more_value() {
    for mut network in list_networks(4) {
        network.deposit(1, SHARE, 1);
        let (old, first_batch) = (network.submit([1, 0], SHARE, 1, 100), network.batch_id);
        network.settle();
        while network.pending.contains_key(&old) {
            // Each new purchase of 100 delivers what a sale of a million needs.
            network.submit([2, 0], BOND, 1, 100);
            network.submit([0, 3], BOND, 1, 0);
            network.submit([3, 2], BOND, 1, 1_000_000);
            network.deposit(2, CASH, 1_000_000);
            network.deposit(0, CASH, 100);
            assert!(network.batch_id.0 <= first_batch.0 + u64::from(OVERDUE_BATCHES));
            network.settle();
        }
    }
}

#[test]
fn free_delivery_outranks_a_sale_of_less_than_the_mean_value() {
    let mut network = Network::new(3);
    network.deposit(0, BOND, 10);
    network.deposit(1, CASH, 10_000);
    network.deposit(2, SHARE, 1);
    let expected = [network.submit([0, 1], BOND, 10, 0), network.submit([2, 1], SHARE, 1, 5000)];
    network.submit([0, 1], BOND, 10, 100);
    assert_eq!(network.settle().1, expected);
}

#[test]
fn unauthorised_member_receives_free_deliveries_and_is_never_debited() {
    for mut network in list_networks(3) {
        network.set_authorised(0, false);
        network.deposit(1, BOND, 20);
        network.deposit(2, CASH, 100);
        let free = network.submit([1, 0], BOND, 10, 0);
        let others = [network.submit([1, 0], BOND, 10, 200), network.submit([0, 2], BOND, 10, 100)];
        assert_eq!(network.settle().1, [free]);
        network.deposit(0, CASH, 100);
        assert_eq!(network.settle().1, []);
        network.set_authorised(0, true);
        assert_eq!(network.settle().1, others);
    }
}

#[test]
fn cap_that_is_renewed_in_each_batch_drains_a_queue_without_a_report() {
    let mut network = Network::with_large_backlog(2);
    network.deposit(0, BOND, 1000);
    network.set_cap(0, BOND, 10);
    (0..5).for_each(|_| _ = network.submit([0, 1], BOND, 10, 0));
    assert_eq!([(); 6].map(|_| network.settle().1.len()), [1, 1, 1, 1, 1, 0]);
}

#[test]
fn largest_sizes_do_not_overflow() {
    for mut network in list_networks(3) {
        for _ in 0..2 {
            for parties in [[0, 1], [0, 1], [0, 1], [1, 2], [1, 2], [2, 0]] {
                network.submit(parties, BOND, MAX_AMOUNT, MAX_AMOUNT);
            }
            assert_eq!(network.settle().1.len(), 3);
        }
        network.deposit(0, BOND, i64::MAX);
        network.deposit(2, CASH, i64::MAX);
        assert_eq!(network.settle().1.len(), 2);
    }
}

#[test]
fn credit_above_the_largest_amount_is_refused_without_a_panic() {
    let mut network = Network::new(2);
    (0..2).for_each(|_| _ = network.submit([1, 0], BOND, MAX_AMOUNT, 1));
    network.freeze();
    let batch = network.frozen.as_ref().unwrap();
    let close =
        close_covered_batch(batch, &network.backlog, &network.accounts, Parallelism::Sequential);
    assert!(close.is_none());
}

#[test]
fn work_follows_the_changes_and_not_the_backlog() {
    let works = [2_000, 20_000].map(|waiting_count| {
        let mut network = Network::new(3);
        network.deposit(1, CASH, 1 << 40);
        network.deposit(1, SHARE, 1 << 40);
        for index in 0..waiting_count {
            network.submit([0, 1], BOND, 100 + index % 7, 10);
            network.submit([1, 2], SHARE, 1, 5000 + index % 7);
        }
        network.settle();
        let small = network.submit([0, 1], BOND, 5, 1);
        network.settle();
        let pages = network.backlog.snapshot().pages;
        let unchanged = network.settle().0.decision.work;
        network.deposit(0, BOND, 5);
        network.deposit(2, CASH, 5000);
        let (close, settled) = network.settle();
        assert!(settled.len() == 2 && settled[1] == small);
        assert_eq!(network.backlog.snapshot().pages, pages, "no page is written again");
        [unchanged, close.decision.work]
    });
    for (small, large) in works[0].iter().zip(&works[1]) {
        assert!(
            large.loaded_count <= 140 && large.trade_visits <= small.trade_visits + 100,
            "{small:?} {large:?}"
        );
    }
}

#[test]
fn one_unit_pays_for_a_long_alternating_chain() {
    let mut network = Network::new(2);
    exclude_member(&mut network, 0, 1);
    (0..5000).for_each(|_| _ = network.submit([0, 1], BOND, 1, 0));
    network.settle();
    network.set_authorised(1, false);
    (0..4999).for_each(|_| _ = network.submit([1, 0], BOND, 1, 0));
    exclude_member(&mut network, 1, 0);
    assert_eq!(network.settle().1, []);
    network.set_authorised(1, true);
    network.deposit(0, BOND, 1);
    let (close, settled) = network.settle();
    assert_eq!(settled.len(), 9999);
    assert!(close.decision.work.trade_visits < 40 * 10_000, "{:?}", close.decision.work);
}

/// Members 0 and 1 have no cash, and waiting payments of `amounts` to each other in turn. Member 0 also
/// has 3,000 older ones of `older_amount`.
fn build_payment_chain(older_amount: u64, amounts: impl Iterator<Item = u64>) -> Network {
    let mut network = Network::new(3);
    exclude_member(&mut network, 0, 2);
    exclude_member(&mut network, 1, 2);
    network.accounts.is_readmission_enabled = false;
    (0..3000).for_each(|_| _ = network.submit([2, 0], CASH, 0, older_amount));
    for (parties, amount) in [[1, 0], [0, 1]].into_iter().cycle().zip(amounts) {
        network.submit(parties, CASH, 0, amount);
    }
    assert_eq!(network.settle().1, []);
    network.accounts.is_readmission_enabled = true;
    network
}

#[test]
fn waiting_trades_that_exceed_the_slack_by_one_unit_are_not_read() {
    let mut network = build_payment_chain((1 << 20) + 1, std::iter::repeat_n(1 << 20, 6000));
    network.deposit(0, CASH, 1 << 20);
    let (close, settled) = network.settle();
    let work = close.decision.work;
    assert!(!work.is_unfinished && work.trade_visits < 40 * 6000, "{work:?}");
    assert_eq!(settled.len(), 6000);
    assert!(network.settle().0.decision.work.trade_visits < 1000);
}

/// Member 0 has more cash at each link of the chain, so each scan reads its queue from the start.
#[test]
fn close_that_reaches_its_work_limit_says_so_and_later_ones_finish_the_search() {
    let amounts = (0..12_000).map(|index| (1 << 20) + index % 2);
    let mut network = build_payment_chain(1 << 30, amounts);
    network.deposit(0, CASH, 1 << 20);
    network.deposit(1, CASH, 6000);
    let closes = [(); 4].map(|()| network.settle());
    assert!(closes[0].0.decision.work.is_unfinished && closes[0].1.len() < 12_000);
    assert!(!closes[3].0.decision.work.is_unfinished);
    assert_eq!(closes.iter().map(|(_, settled)| settled.len()).sum::<usize>(), 12_000);
}

#[test]
fn trades_of_a_long_outage_or_cash_queue_are_netted_again_instead_of_loaded() {
    for is_outage in [true, false] {
        let mut network = Network::new(3);
        let undeliverable = network.submit([0, 1], SHARE, 5, 1);
        network.settle();
        network.deposit(1, BOND, 1 << 20);
        network.set_authorised(0, !is_outage);
        (0..33_000).for_each(|index| _ = network.submit([1, 0], BOND, 1, 1 + index % 3));
        let unsettled = network.submit([2, 0], BOND, 1, 1);
        assert_eq!(network.settle().1, []);
        network.set_authorised(0, true);
        network.deposit(0, CASH, 1 << 20);
        let (close, settled) = network.settle();
        assert!(close.decision.work.loaded_count <= 2 && settled.len() == 33_000);
        for number in [undeliverable, unsettled] {
            assert_eq!(network.backlog.find_trade(number).unwrap().1, Blocker::Securities);
        }
    }
}

#[test]
fn prepared_close_is_rebuilt_only_in_the_shard_of_a_withdrawn_trade() {
    let mut network = Network::new(2);
    network.deposit(1, CASH, 1000);
    let numbers = Vec::from_iter((1..200).map(|instrument| {
        network.deposit(0, instrument, 1);
        network.submit([0, 1], instrument, 1, 1)
    }));
    network.freeze();
    let prepared = network.compute_close(None, Parallelism::Sequential);
    let shard = get_shard(network.withdraw(numbers[70]).trade.instrument);
    let close = network.compute_close(Some(&prepared), Parallelism::Sequential);
    assert!(close.shards.iter().enumerate().all(|(index, it)| it.is_reused == (index != shard)));
    assert_eq!(network.apply(&close).len(), 198);
}

#[test]
fn dated_trade_gets_the_age_of_its_batch_and_a_released_one_keeps_its_own() {
    let mut network = Network::new(2);
    let number = network.submit([0, 1], BOND, 1, 1);
    network.settle();
    let released = network.withdraw(number);
    let dated = network.submit([0, 1], BOND, 1, 1);
    let dated = network.withdraw(dated);
    network.collector.add(EligibleTrade { age: BatchId(u64::MAX), ..dated });
    network.collector.add(released);
    network.freeze();
    assert!(network.frozen.unwrap().iter_trades().eq([(released, false), (dated, false)]));
}

#[test]
fn call_allows_for_the_purchases_of_an_earlier_open_batch() {
    let mut network = Network::new(2);
    network.submit([0, 1], BOND, 1, 100);
    network.freeze();
    let earlier = network.frozen.take().unwrap();
    network.submit([0, 1], BOND, 1, 30);
    let call = compute_cash_calls(&network.collector, 2, &network.backlog, &[&earlier])[1];
    assert_eq!((call.position, call.worst_case, call.gross_purchases), (-30, 130, 130));
}

#[test]
fn decision_is_refused_if_it_is_uncovered_or_of_other_trades() {
    let mut network = Network::new(2);
    network.deposit(1, CASH, 10);
    let waiting = network.submit([0, 1], BOND, 1, 10);
    network.settle();
    network.deposit(0, BOND, 1);
    network.freeze();
    let decision = network.compute_close(None, Parallelism::Sequential).decision;
    let adopt = |network: &Network| {
        let (batch, funding) = (network.frozen.as_ref().unwrap(), network.accounts.get_funding());
        adopt_decision(
            batch,
            &network.backlog,
            funding.cover,
            decision.clone(),
            Parallelism::Sequential,
        )
        .err()
    };
    assert_eq!(adopt(&network), None);
    for (member, asset) in [(1, CASH), (0, BOND)] {
        network.deposit(member, asset, -1);
        assert_eq!(
            adopt(&network),
            Some(InvalidDecision::Uncovered { member: MemberId(member), asset: AssetId(asset) })
        );
    }
    network.withdraw(waiting);
    assert_eq!(adopt(&network), Some(InvalidDecision::Trades(1)));
    network.freeze();
    assert_eq!(adopt(&network), Some(InvalidDecision::Batch(BatchId(3))));
}

#[test]
fn snapshot_without_one_of_its_pages_is_refused() {
    let mut snapshot = Network::with_large_backlog(0).backlog.snapshot();
    snapshot.pages.remove(3);
    assert_eq!(
        Backlog::restore(snapshot, Parallelism::Sequential).err(),
        Some(InvalidSnapshot::PageList)
    );
}

#[test]
fn batch_of_over_a_million_trades_is_resolved_from_samples_on_any_threads() {
    let flow_percent = close_large_ring(8, 132_000, 4);
    assert!((1..66).contains(&flow_percent), "the flow had {flow_percent}% of the trades");
}

#[test]
fn large_deficits_go_to_a_sample_without_the_removal() {
    assert_eq!(close_large_ring(8, 120_000, 40), 50);
}

/// The last member must drop over half of its purchases, and the sample has only half.
#[test]
fn flow_gets_all_trades_if_its_sample_cannot_remove_the_deficits() {
    assert_eq!(close_large_ring(32, 20_500, 40), 150);
}

/// In a ring, each member buys from the next: `base_count` trades, and `step_per_mille` of that more than the one
/// before it. Returns the flows' candidates, as a rounded percentage of the trades.
fn close_large_ring(ring_length: u16, base_count: u32, step_per_mille: u32) -> u64 {
    let (mut collector, mut trade_count) = (Collector::default(), 0);
    for buyer in 0..ring_length {
        for _ in 0..base_count + base_count * u32::from(buyer) * step_per_mille / 1000 {
            let trade = Trade {
                number: TradeNumber::new(BatchId::FIRST, trade_count),
                quantity: 1,
                amount: 1 + u64::from(trade_count % 100),
                instrument: AssetId(1 + trade_count % 641),
                buyer: MemberId(buyer),
                seller: MemberId((buyer + 1) % ring_length),
            };
            collector.add(EligibleTrade {
                trade,
                age: BatchId::FIRST,
                is_submitted_by_buyer: false,
            });
            trade_count += 1;
        }
    }
    // One more member has all the cash and no trade, so the deficits alone do not show a gridlock.
    let cover = |member: MemberId, asset| {
        if asset == AssetId::CASH && member.0 < ring_length { 100 } else { 1 << 40 }
    };
    let is_authorised = vec![true; usize::from(ring_length) + 1];
    let funding =
        Funding { cover: &cover, is_authorised: &is_authorised, is_readmission_enabled: true };
    let batch = collector.freeze(BatchId::FIRST, is_authorised.len(), Parallelism::CurrentPool);
    let [close, parallel_close] = [Parallelism::Sequential, Parallelism::CurrentPool].map(|it| {
        close_batch(&batch, &Backlog::default(), &funding, Default::default(), it, &mut |_| ())
    });
    assert!(close.decision == parallel_close.decision, "the decision depends on the threads");

    let work = close.decision.work;
    assert!(!work.is_unfinished);
    // Member 0 buys the least, and no other can buy more than that and the ring's cash.
    let base_value = u128::from(base_count) * 101 / 2;
    assert!(
        close.counts.settled_value >= u128::from(ring_length) * base_value,
        "{:?}",
        close.counts
    );
    (200 * work.gridlock_trade_count / u64::from(trade_count)).div_ceil(2)
}
