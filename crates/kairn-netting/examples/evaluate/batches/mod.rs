//! Runs one close over many batches of a workload, with the backlog that it leaves.

mod engines;
mod traffic;

use std::{collections::HashMap, ops::RangeInclusive, time::Instant};

use anyhow::{Context, Result};
use clap::Args;
use engines::{Accounts, Engine, Rules5, Rules6, Stopwatch};
use kairn_netting::{Cover, Parallelism, close::Backlog};
use kairn_protocol::{AssetId, BatchId, Trade, TradeNumber, encode};
use kairn_testkit::DEALER;
use traffic::{Traffic, TrafficOptions};

use crate::cases::CoverTable;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    traffic: TrafficOptions,
    /// Runs the close of rules 5.
    #[arg(long)]
    legacy: bool,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// The number of batches after the load, in which nothing changes.
    #[arg(long, default_value_t = 2)]
    idle_batches: u64,
    /// FIRST-LAST: the batches in which the dealer authorises nothing.
    #[arg(long, value_parser = parse_range)]
    dealer_outage: Option<RangeInclusive<u64>>,
    /// Prepares each close, and then withdraws this many trades. Rules 6 only.
    #[arg(long, conflicts_with = "legacy")]
    withdrawn_trades: Option<usize>,
    /// Prints the most batches in which one trade rolled although the cover alone could pay for it.
    #[arg(long)]
    waits: bool,
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').context("expected FIRST-LAST")?;
    Ok(first.parse()?..=last.parse()?)
}

/// The steps from `CloseFunding` to the signature.
const CLOSE_STEPS: [&str; 9] = [
    "legacy",
    "move",
    "cover",
    "exclusion",
    "securities",
    "cash",
    "gridlock",
    "transfers",
    "statements",
];
const OTHER_STEPS: [&str; 5] = ["collect", "freeze", "prepare", "adopt", "apply"];

/// Prints one row a batch. Times are in milliseconds, and the settled percentages are cumulative.
pub fn print_batches(options: &Options) -> Result<()> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.threads).build()?;
    if options.legacy {
        return run_batches(options, &mut Rules5::default(), &pool);
    }
    let mut engine = Rules6 { withdrawn_count: options.withdrawn_trades, ..Default::default() };
    run_batches(options, &mut engine, &pool)?;
    let start = Instant::now();
    let snapshot = engine.backlog.snapshot();
    let (snapshot_time, header_length) = (start.elapsed(), encode(&snapshot.header).len());
    let start = Instant::now();
    let restored = pool.install(|| Backlog::restore(snapshot, Parallelism::CurrentPool))?;
    eprintln!(
        "{} waiting trades: snapshot {snapshot_time:.1?} with a header of {header_length} bytes, restore {:.1?}, {} bytes of memory each",
        restored.count_trades(),
        start.elapsed(),
        engine.backlog.estimate_memory() / restored.count_trades().max(1)
    );
    Ok(())
}

fn run_batches(options: &Options, engine: &mut dyn Engine, pool: &rayon::ThreadPool) -> Result<()> {
    let (mut traffic, market) = (Traffic::new(&options.traffic)?, options.traffic.market);
    let balances = CoverTable(vec![vec![0; market.instruments + 1]; market.members]);
    let mut accounts = Accounts { balances, is_authorised: vec![true; market.members] };
    let mut opening_balances = traffic.list_opening_balances();
    let (mut totals, mut waits) = ([0u128; 4], HashMap::<TradeNumber, u32>::new());
    println!(
        "batch,new,waiting,loaded,visits,excluded,transfers,value_percent,count_percent,max_wait,close,{},{}",
        CLOSE_STEPS.join(","),
        OTHER_STEPS.join(",")
    );
    for batch_id in (1..=traffic.load_batches.end() + options.idle_batches).map(BatchId) {
        let (trades, deposits) = traffic.generate_batch(batch_id);
        for deposit in opening_balances.drain(..).chain(deposits) {
            accounts.balances.0[deposit.member.to_index()][deposit.asset.to_index()] +=
                deposit.amount;
            engine.note_deposit(deposit.member, deposit.asset, &accounts);
        }
        let is_authorised =
            options.dealer_outage.as_ref().is_none_or(|it| !it.contains(&batch_id.0));
        if std::mem::replace(&mut accounts.is_authorised[DEALER.to_index()], is_authorised)
            != is_authorised
        {
            engine.note_member_change(DEALER);
        }
        let (new_count, new_value) =
            (trades.len(), trades.iter().map(|it| u128::from(it.amount)).sum());
        let mut payable = Vec::new();
        if options.waits {
            payable = [engine.list_waiting(), trades.clone()].concat();
            payable.retain(|trade| is_payable(trade, &accounts));
        }

        let mut stopwatch = Stopwatch::start();
        let (counts, loaded_count) =
            pool.install(|| engine.settle_batch(batch_id, trades, &mut accounts, &mut stopwatch));
        if options.waits {
            let waiting = engine.list_waiting().into_iter().map(|it| it.number);
            let waiting: std::collections::HashSet<_> = waiting.collect();
            payable
                .iter()
                .filter(|it| waiting.contains(&it.number))
                .for_each(|it| *waits.entry(it.number).or_default() += 1);
        }
        if batch_id.0 >= *traffic.load_batches.start() {
            let changes =
                [counts.settled_value, new_value, counts.settled_count.into(), new_count as u128];
            totals.iter_mut().zip(changes).for_each(|(total, change)| *total += change);
        }
        let get_time = |step: &&str| stopwatch.steps.get(*step).copied().unwrap_or(0.0);
        let times =
            CLOSE_STEPS.iter().chain(&OTHER_STEPS).map(|step| format!("{:.1}", get_time(step)));
        println!(
            "{batch_id},{new_count},{},{loaded_count},{},{},{},{:.3},{:.3},{},{:.1},{}",
            counts.rolled_count,
            counts.readmission_trade_visits,
            counts.excluded_count,
            counts.transfer_count,
            100.0 * totals[0] as f64 / totals[1].max(1) as f64,
            100.0 * totals[2] as f64 / totals[3].max(1) as f64,
            waits.values().max().unwrap_or(&0),
            CLOSE_STEPS.iter().map(get_time).sum::<f64>(),
            Vec::from_iter(times).join(",")
        );
    }
    Ok(())
}

fn is_payable(trade: &Trade, cover: &impl Cover) -> bool {
    trade.amount <= cover.get_cover(trade.buyer, AssetId::CASH)
        && trade.quantity <= cover.get_cover(trade.seller, trade.instrument)
}
