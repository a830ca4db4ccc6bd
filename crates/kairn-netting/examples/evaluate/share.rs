//! Compares the share of a batch that each algorithm settles.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use kairn_netting::{
    Parallelism,
    close::{Backlog, Collector, EligibleTrade, Funding, SHARD_COUNT, close_batch},
    legacy::{
        BacklogRules, Cover, MemberStatus, Readmission, RolledTrade, WaitingTrades, resolve_batch,
        resolve_carrying_batch,
    },
};
use kairn_protocol::{AssetId, BatchId, Trade};

use crate::cases::{Case, CoverTable, Market, Problem};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    market: Market,
    /// All cases, unless some are given.
    #[arg(long, value_delimiter = ',')]
    cases: Vec<Case>,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    /// Writes each problem to a subdirectory, as input for `tools/settlement_bound.py`.
    #[arg(long)]
    export_directory: Option<PathBuf>,
}

const ALGORITHMS: [(&str, Readmission); 3] = [
    ("exclusion", Readmission::Disabled),
    ("least_value", Readmission::LeastValue),
    ("least_damage", Readmission::LeastDamage),
];

pub fn print_shares(options: &Options) -> Result<()> {
    let cases = if options.cases.is_empty() { Case::value_variants() } else { &options.cases };
    let names =
        ["gross"].into_iter().chain(ALGORITHMS.map(|(name, _)| name)).chain(["rules_5", "rules_6"]);
    let columns = Vec::from_iter(names.map(|name| format!("{name}_value,{name}_count")));
    println!("problem,{}", columns.join(","));
    for &seed in &options.seeds {
        let trades = options.market.generate_trades(seed, 0)?;
        for &case in cases {
            let name = format!("{}-{seed}", case.get_name());
            let problem = Problem::new(case, options.market, seed, trades.clone())?;
            let mut row = vec![name.clone(), measure_share(&problem, &settle_gross(&problem))?];
            for (_, algorithm) in ALGORITHMS {
                row.push(measure_share(&problem, &settle_net(&problem, algorithm))?);
            }
            row.push(measure_share(&problem, &settle_by_rules_5(&problem))?);
            row.push(measure_share(&problem, &settle_by_rules_6(&problem))?);
            println!("{}", row.join(","));
            if let Some(directory) = &options.export_directory {
                export_problem(&problem, &directory.join(name))?;
            }
        }
    }
    Ok(())
}

/// Returns, by trade index, whether the trade settles.
fn settle_net(problem: &Problem, algorithm: Readmission) -> Vec<bool> {
    let funding = problem.get_funding(algorithm);
    let resolution = resolve_batch(&problem.batch, &funding, Parallelism::Sequential, |_| ());
    mark_settled_trades(problem, &resolution.rolled)
}

/// Like [`settle_net`] with the default algorithm, followed by the completion step of rules 4 and 5.
fn settle_by_rules_5(problem: &Problem) -> Vec<bool> {
    let funding = problem.get_funding(Readmission::default());
    let result = resolve_carrying_batch(
        &problem.batch,
        (&mut WaitingTrades::default(), &|_| Vec::new()),
        BacklogRules::Rules5 { previous_absences: &[] },
        &funding,
        None,
        Parallelism::Sequential,
        |_| (),
    );
    mark_settled_trades(problem, &result.resolution.rolled)
}

fn settle_by_rules_6(problem: &Problem) -> Vec<bool> {
    let (mut collector, backlog) = (Collector::default(), Backlog::default());
    for &trade in problem.batch.trades() {
        collector.add(EligibleTrade { trade, age: BatchId::FIRST, is_submitted_by_buyer: false });
    }
    let batch = collector.freeze(BatchId::FIRST, problem.statuses.len(), Parallelism::CurrentPool);
    let is_authorised =
        &Vec::from_iter(problem.statuses.iter().map(|it| *it == MemberStatus::Active));
    let funding = Funding { cover: &problem.cover, is_authorised, is_readmission_enabled: true };
    let close = close_batch(
        &batch,
        &backlog,
        &funding,
        Default::default(),
        Parallelism::CurrentPool,
        &mut |_| (),
    );
    let mut is_settled = vec![false; problem.batch.trades().len()];
    for it in (0..SHARD_COUNT).flat_map(|shard| close.iter_settled(shard, &batch, &backlog)) {
        is_settled
            [problem.batch.find_trade_index(it.trade.number).expect("it was added") as usize] =
            true;
    }
    is_settled
}

fn mark_settled_trades(problem: &Problem, rolled: &[RolledTrade]) -> Vec<bool> {
    let mut is_settled = vec![true; problem.batch.trades().len()];
    rolled.iter().for_each(|trade| is_settled[trade.trade_index as usize] = false);
    is_settled
}

/// Settles one trade at a time, in order, and retries the rest until none settles.
fn settle_gross(problem: &Problem) -> Vec<bool> {
    let trades = problem.batch.trades();
    let mut balances = problem.cover.clone();
    let mut is_settled = vec![false; trades.len()];
    let mut queue = Vec::from_iter((0..trades.len()).filter(|&i| problem.is_eligible(&trades[i])));
    let mut old_length = usize::MAX;
    while queue.len() < std::mem::replace(&mut old_length, queue.len()) {
        queue.retain(|&index| {
            let trade = &trades[index];
            is_settled[index] = balances.get_cover(trade.buyer, AssetId::CASH) >= trade.amount
                && balances.get_cover(trade.seller, trade.instrument) >= trade.quantity;
            if is_settled[index] {
                apply_trade(&mut balances, trade);
            }
            !is_settled[index]
        });
    }
    is_settled
}

/// A balance that goes negative wraps, and so has its top bit set.
fn apply_trade(balances: &mut CoverTable, trade: &Trade) {
    for (sender, receiver, asset, amount) in [
        (trade.buyer, trade.seller, AssetId::CASH, trade.amount as i64),
        (trade.seller, trade.buyer, trade.instrument, trade.quantity as i64),
    ] {
        for (member, change) in [(sender, -amount), (receiver, amount)] {
            let balance = &mut balances.0[member.to_index()][asset.to_index()];
            *balance = balance.wrapping_add_signed(change);
        }
    }
}

/// Checks that the settled trades are covered, and formats their percentages of value and count.
fn measure_share(problem: &Problem, is_settled: &[bool]) -> Result<String> {
    let trades = problem.batch.trades();
    let mut balances = problem.cover.clone();
    let (mut value, mut count) = (0.0, 0.0);
    for (trade, _) in trades.iter().zip(is_settled).filter(|(_, is_settled)| **is_settled) {
        apply_trade(&mut balances, trade);
        value += trade.amount as f64 / problem.batch.value() as f64;
        count += 1.0 / trades.len() as f64;
    }
    ensure!(balances.0.iter().flatten().all(|balance| balance >> 63 == 0), "a debit is uncovered");
    Ok(format!("{:.3},{:.3}", 100.0 * value, 100.0 * count))
}

fn export_problem(problem: &Problem, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    let mut trades = BufWriter::new(File::create(directory.join("trades.csv"))?);
    writeln!(trades, "buyer,seller,instrument,quantity,amount,is_eligible")?;
    for trade in problem.batch.trades() {
        let Trade { buyer, seller, instrument, quantity, amount, .. } = trade;
        let is_eligible = u8::from(problem.is_eligible(trade));
        writeln!(trades, "{buyer},{seller},{instrument},{quantity},{amount},{is_eligible}")?;
    }
    let mut covers = BufWriter::new(File::create(directory.join("cover.csv"))?);
    writeln!(covers, "member,asset,cover")?;
    for (member, row) in problem.cover.0.iter().enumerate() {
        for (asset, cover) in row.iter().enumerate().filter(|(_, cover)| **cover > 0) {
            writeln!(covers, "{member},{asset},{cover}")?;
        }
    }
    trades.flush()?;
    Ok(covers.flush()?)
}
