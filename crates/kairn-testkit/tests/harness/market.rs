//! The traffic of `market` and `gridlock` has the stated shape. Each test measures it from the events and
//! the opening balances alone.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    sync::LazyLock,
};

use kairn_protocol::{AssetId, Instruction, MemberId, Trade, TradeId, TradeNumber};
use kairn_testkit::{DEALER, Workload, WorkloadEvent, WorkloadKind, WorkloadSpec};

const SECOND_US: u64 = 1_000_000;
const BATCH_US: u64 = 10 * SECOND_US;

type Position = (MemberId, AssetId);

struct MeasuredTrade {
    trade: Trade,
    trade_id: TradeId,
    /// Of each submission.
    times_us: Vec<u64>,
    instructions: Vec<(MemberId, Instruction)>,
}

struct Traffic {
    workload: Workload,
    opening_balances: HashMap<Position, u64>,
    /// In order of their first submissions.
    trades: Vec<MeasuredTrade>,
    deposits: HashMap<Position, Vec<(u64, u64)>>,
}

impl Traffic {
    fn new(spec: WorkloadSpec) -> Self {
        let workload = Workload::new(spec).unwrap();
        let balances = workload.build_scenario().opening_balances;
        let opening_balances =
            balances.iter().map(|it| ((it.member, it.asset), it.amount)).collect();
        let (mut trades, mut indexes) = (Vec::<MeasuredTrade>::new(), HashMap::new());
        let (mut deposits, mut last_time_us) = (HashMap::<_, Vec<_>>::new(), 0);
        for event in workload.generate_events() {
            assert!(event.get_time_us() >= last_time_us, "{event:?}");
            last_time_us = event.get_time_us();
            match event {
                WorkloadEvent::Submission(it) => {
                    let trade = it.terms.to_trade(it.submitter, TradeNumber(0));
                    let index = *indexes.entry(it.trade_id).or_insert(trades.len());
                    if index == trades.len() {
                        let (times_us, instructions) = Default::default();
                        trades.push(MeasuredTrade {
                            trade,
                            trade_id: it.trade_id,
                            times_us,
                            instructions,
                        });
                    }
                    assert!(trades[index].trade == trade && trade.buyer != trade.seller);
                    trades[index].times_us.push(it.time_us);
                }
                WorkloadEvent::Deposit { time_us, deposit: it } => {
                    deposits.entry((it.member, it.asset)).or_default().push((time_us, it.amount));
                }
                WorkloadEvent::Instruction { member, trade_id, instruction, .. } => {
                    trades[indexes[&trade_id]].instructions.push((member, instruction));
                }
            }
        }
        assert_eq!(trades.len() as u64, workload.count_trades());
        assert!(last_time_us < workload.get_spec().get_load_period_us().end + BATCH_US);
        Self { workload, opening_balances, trades, deposits }
    }

    /// Returns the trades whose sellers lack the securities, each with the time at which deposits have
    /// covered it and all earlier sales of that position.
    fn list_short_trades(&self) -> Vec<(&MeasuredTrade, Option<u64>)> {
        let purchases: HashSet<_> =
            self.trades.iter().map(|it| (it.trade.buyer, it.trade.instrument)).collect();
        let (mut sold_quantities, mut short_trades) = (HashMap::<_, u64>::new(), Vec::new());
        for measured @ MeasuredTrade { trade, .. } in &self.trades {
            let position = (trade.seller, trade.instrument);
            let sold = sold_quantities.entry(position).or_default();
            *sold += trade.quantity;
            if self.opening_balances.get(&position) < Some(sold) {
                assert!(!purchases.contains(&position), "a purchase could cure {trade:?}");
                let mut balance = 0;
                let cure =
                    self.deposits.get(&position).into_iter().flatten().find(|(_, amount)| {
                        balance += amount;
                        balance >= *sold
                    });
                short_trades.push((measured, cure.map(|(time_us, _)| *time_us)));
            }
        }
        short_trades
    }

    /// Returns each member's numbers of purchases and of sales in the batches with `indexes`.
    fn count_sides(&self, indexes: Range<u64>) -> BTreeMap<MemberId, [f64; 2]> {
        let mut counts = BTreeMap::<_, [f64; 2]>::new();
        for it in self.trades.iter().filter(|it| indexes.contains(&(it.times_us[0] / BATCH_US))) {
            counts.entry(it.trade.buyer).or_default()[0] += 1.0;
            counts.entry(it.trade.seller).or_default()[1] += 1.0;
        }
        counts
    }
}

fn build_spec(
    kind: WorkloadKind,
    rate: u64,
    batch_count: u64,
    member_count: usize,
) -> WorkloadSpec {
    WorkloadSpec { rate, batch_count, member_count, ..WorkloadSpec::new(kind) }
}

/// Long enough that the trades of its first half get their lags and cures during the load.
static LONG_MARKET: LazyLock<Traffic> =
    LazyLock::new(|| Traffic::new(build_spec(WorkloadKind::Market, 100, 124, 20)));
const FIRST_HALF_US: u64 = 62 * BATCH_US;

#[track_caller]
fn assert_share<T>(items: &[T], expected: f64, tolerance: f64, is_counted: impl Fn(&T) -> bool) {
    let share = items.iter().filter(|item| is_counted(item)).count() as f64 / items.len() as f64;
    assert!((share - expected).abs() <= tolerance, "the share is {share}, expected {expected}");
}

#[test]
fn both_parties_submit_with_the_stated_lags_and_ids() {
    let trades = &LONG_MARKET.trades;
    assert!(trades.iter().all(|it| it.times_us.len() == 2));
    let early = trades.iter().take_while(|it| it.times_us[0] < FIRST_HALF_US);
    let lags_us = Vec::from_iter(early.map(|it| it.times_us[1] - it.times_us[0]));
    assert_share(&lags_us, 0.90, 0.004, |lag_us| *lag_us < 200_000);
    assert_share(&lags_us, 0.09, 0.004, |lag_us| (200_000..10 * SECOND_US).contains(lag_us));
    assert_share(&lags_us, 0.01, 0.002, |lag_us| *lag_us >= 10 * SECOND_US);
    assert!((590 * SECOND_US..600 * SECOND_US).contains(lags_us.iter().max().unwrap()));
    assert_share(trades, 0.5, 0.005, |it| it.trade_id.as_bytes().len() == 52);
    assert_share(trades, 0.5, 0.005, |it| it.trade_id.as_str().starts_with("5493KAIRN0MEMBER"));
}

#[test]
fn twentieth_of_the_trades_lack_securities_until_the_stated_deposits() {
    let short_trades = LONG_MARKET.list_short_trades();
    assert_eq!(short_trades.len(), LONG_MARKET.trades.len() / 20);
    let uncured_count = short_trades.iter().filter(|(_, cure_us)| cure_us.is_none()).count();
    assert_eq!(uncured_count as u64, LONG_MARKET.workload.count_uncured_trades());
    let early = short_trades.iter().take_while(|(it, _)| it.times_us[0] < FIRST_HALF_US);
    let delays_us = Vec::from_iter(early.map(|&(it, cure_us)| {
        assert!(cure_us.is_none_or(|cure_us| cure_us / BATCH_US > it.times_us[0] / BATCH_US));
        cure_us.map(|cure_us| cure_us - it.times_us[0])
    }));
    assert_share(&delays_us, 0.5, 0.01, |delay| delay.is_some_and(|it| it <= 120 * SECOND_US));
    assert_share(&delays_us, 0.2, 0.01, Option::is_none);
}

#[test]
fn tenth_of_the_members_are_net_buyers_whose_cash_is_late() {
    let Traffic { trades, opening_balances, deposits, .. } = &*LONG_MARKET;
    let mut counts = LONG_MARKET.count_sides(0..124);
    counts.retain(|member, _| !opening_balances.contains_key(&(*member, AssetId::CASH)));
    assert_eq!(counts.len(), 2);
    let short_trades = LONG_MARKET.list_short_trades();
    let uncured_ids: HashSet<_> =
        short_trades.iter().filter(|it| it.1.is_none()).map(|it| it.0.trade_id).collect();
    for (member, [purchase_count, sale_count]) in counts {
        assert!(purchase_count > 1.35 * sale_count);
        // What it must have paid after each batch, if every trade that can settle does.
        let mut needs = vec![0i64; 124];
        for MeasuredTrade { trade, trade_id, times_us, instructions } in trades {
            let sign = i64::from(trade.buyer == member) - i64::from(trade.seller == member);
            if !uncured_ids.contains(trade_id) && instructions.len() < 3 {
                needs[(times_us[0] / BATCH_US) as usize] += sign * trade.amount as i64;
            }
        }
        let (mut net, mut need, mut delays) = (0, 0, HashSet::new());
        for (batch, batch_net) in (0..110).zip(needs) {
            net += batch_net;
            let amount = net - need;
            need = need.max(net);
            if amount > 0 {
                let mut cash_deposits = deposits[&(member, AssetId::CASH)].iter();
                let (time_us, _) = cash_deposits.find(|it| it.1 == amount as u64).unwrap();
                delays.insert(time_us / BATCH_US - batch);
            }
        }
        assert_eq!(delays, (1..=6).collect());
    }
}

#[test]
fn one_trade_in_a_thousand_is_held_and_then_released_or_cancelled() {
    use Instruction::*;
    let (mut released_count, mut cancelled_count) = (0, 0);
    for MeasuredTrade { instructions, .. } in &LONG_MARKET.trades {
        match instructions[..] {
            [] => {}
            [(holder, Hold), (releaser, Release)] if holder == releaser => released_count += 1,
            [(_, Hold), (first, Cancel), (second, Cancel)] if first != second => {
                cancelled_count += 1
            }
            _ => panic!("{instructions:?}"),
        }
    }
    assert_eq!(released_count + cancelled_count, LONG_MARKET.trades.len() as u64 / 1000);
    assert!((50..75).contains(&cancelled_count));
    assert_eq!(LONG_MARKET.workload.count_cancellations(), cancelled_count);
}

#[test]
fn market_has_the_shape_of_peak_and_nearly_every_member_is_short() {
    let traffic = Traffic::new(build_spec(WorkloadKind::Market, 20_000, 1, 320));
    let trades = &traffic.trades;
    assert_share(trades, 0.3, 0.005, |it| [it.trade.buyer, it.trade.seller].contains(&DEALER));
    // Zipf's law gives ranks 1 to 8 a share of 23.5%, and ranks 1 to 1,000 one of 64.6%.
    assert_share(trades, 0.235, 0.02, |it| it.trade.instrument.0 <= 8);
    assert_share(trades, 0.646, 0.02, |it| it.trade.instrument.0 <= 1000);
    assert_share(trades, 0.01, 0.002, |it| it.trade.quantity > 3162);
    let mut slot_counts = [0; 100];
    trades.iter().for_each(|it| slot_counts[(it.times_us[0] / 100_000) as usize] += 1);
    slot_counts.sort_unstable();
    assert!(slot_counts[99] * 10 > slot_counts[50] * 19);
    let sellers: HashSet<_> =
        traffic.list_short_trades().iter().map(|it| it.0.trade.seller).collect();
    assert!(sellers.len() >= 315, "{}", sellers.len());
    let value: u128 = trades.iter().map(|it| u128::from(it.trade.amount)).sum();
    assert_eq!(traffic.workload.sum_load_value(), Some(value));
}

#[test]
fn backlog_is_matched_before_the_load_and_never_cured() {
    let spec = build_spec(WorkloadKind::Market, 1000, 2, 7);
    let traffic =
        Traffic::new(WorkloadSpec { backlog_trades: 50_001, batch_interval_ms: 400, ..spec });
    let period_us = traffic.workload.get_spec().get_load_period_us();
    assert_eq!(period_us, 1_200_000..2_000_000);
    let mut short_trades = traffic.list_short_trades();
    short_trades.retain(|(_, cure_us)| cure_us.is_none());
    assert_eq!((short_trades.len(), traffic.workload.count_uncured_trades()), (50_009, 50_009));
    assert!(short_trades[..50_001].iter().all(|(it, _)| it.times_us[1] < period_us.start));
}

#[test]
fn smallest_and_sparsest_networks_have_every_trade() {
    for (kind, submission_count) in [(WorkloadKind::Market, 2), (WorkloadKind::Gridlock, 1)] {
        for (member_count, rate) in [(2, 33), (3, 1), (400, 7)] {
            let spec =
                WorkloadSpec { instrument_count: 136, ..build_spec(kind, rate, 2, member_count) };
            let traffic = Traffic::new(spec);
            assert!(traffic.trades.iter().all(|it| it.times_us.len() == submission_count));
        }
    }
}

#[test]
fn gridlock_has_the_stated_cash_imbalances_and_short_deliveries() {
    let traffic = Traffic::new(build_spec(WorkloadKind::Gridlock, 3000, 6, 30));
    let short_trades = traffic.list_short_trades();
    assert_eq!(short_trades.len(), traffic.trades.len() * 3 / 100);
    let is_cured_later = |&(it, cure_us): &(&MeasuredTrade, Option<u64>)| {
        cure_us.unwrap() / BATCH_US > it.times_us[0] / BATCH_US
    };
    // The others are small sales of a position that a larger sale leaves short.
    assert_share(&short_trades, 0.9, 0.1, is_cured_later);

    let mean_amount = traffic.trades.iter().map(|it| it.trade.amount as f64).sum::<f64>()
        / traffic.trades.len() as f64;
    for (member, [purchase_count, _]) in traffic.count_sides(0..6) {
        let cash = traffic.opening_balances[&(member, AssetId::CASH)] as f64;
        let share = cash / (purchase_count / 6.0 * mean_amount);
        assert!((0.0045..0.0055).contains(&share), "member {member} has {share}");
        let deposits = &traffic.deposits[&(member, AssetId::CASH)];
        assert!(deposits.iter().all(|(time_us, _)| *time_us > 6 * BATCH_US));
    }

    let [before, after] = [0..3, 3..6].map(|indexes| {
        let counts = traffic.count_sides(indexes).into_values();
        Vec::from_iter(counts.map(|[bought, sold]| (bought - sold) / (bought + sold)))
    });
    let imbalances = before.iter().copied();
    let spread = imbalances.clone().fold(0.0, f64::max) - imbalances.fold(0.0, f64::min);
    assert!((0.5..0.7).contains(&spread), "{before:?}");
    assert!(before.iter().zip(&after).all(|(before, after)| (before + after).abs() < 0.1));
}
