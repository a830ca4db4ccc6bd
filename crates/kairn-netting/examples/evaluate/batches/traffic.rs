//! The trades and deposits of each batch. Every trade is eligible in the batch of its first submission.

use std::iter::Peekable;

use anyhow::Result;
use clap::{Args, ValueEnum};
use kairn_protocol::{AssetId, BatchId, Deposit, MemberId, Trade, TradeNumber};
use kairn_testkit::{Workload, WorkloadKind, WorkloadSpec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cases::Market;

const INTERVAL_MS: u64 = 10_000;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// The benchmark workload in which everything is covered.
    Peak,
    Market,
    Gridlock,
    /// As `peak`, but a fifth of the positions open empty, so their sales wait for their purchases. A
    /// tenth of the members buy in 60% of their trades, and get half of the cash that they need.
    Chronic,
}

#[derive(Args)]
pub struct TrafficOptions {
    #[command(flatten)]
    pub market: Market,
    #[arg(long, default_value = "market")]
    workload: Kind,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of batches with new trades.
    #[arg(long, default_value_t = 12)]
    batches: u64,
    /// For `market`: starts with this many trades that lack securities.
    #[arg(long, default_value_t = 0)]
    backlog_trades: u64,
}

pub struct Traffic {
    workload: Workload,
    is_chronic: bool,
    seed: u64,
    member_count: usize,
    deposits: Peekable<Box<dyn Iterator<Item = (u64, Vec<Deposit>)>>>,
    /// The batches with new trades, after those of `--backlog-trades`.
    pub load_batches: std::ops::RangeInclusive<u64>,
}

impl Traffic {
    pub fn new(options: &TrafficOptions) -> Result<Self> {
        let spec = WorkloadSpec {
            seed: options.seed,
            rate: options.market.trades * 1000 / INTERVAL_MS,
            batch_interval_ms: INTERVAL_MS,
            batch_count: options.batches,
            member_count: options.market.members,
            instrument_count: options.market.instruments,
            backlog_trades: options.backlog_trades,
            ..WorkloadSpec::new(match options.workload {
                Kind::Peak | Kind::Chronic => WorkloadKind::Peak,
                Kind::Market => WorkloadKind::Market,
                Kind::Gridlock => WorkloadKind::Gridlock,
            })
        };
        let (load_batches, workload) = (spec.get_load_batches(), Workload::new(spec)?);
        let deposits: Box<dyn Iterator<Item = _>> =
            Box::new(workload.generate_deposits().map(|it| (it.time_us, it.deposits)));
        Ok(Self {
            workload,
            is_chronic: options.workload == Kind::Chronic,
            seed: options.seed,
            member_count: options.market.members,
            deposits: deposits.peekable(),
            load_batches,
        })
    }

    fn is_net_buyer(&self, member: MemberId) -> bool {
        self.is_chronic && member.0 % 10 == 3
    }

    pub fn list_opening_balances(&self) -> Vec<Deposit> {
        let mut balances = self.workload.build_scenario().opening_balances;
        balances.retain(|&Deposit { member, asset, .. }| {
            let key = (u64::from(member.0) << 32) | u64::from(asset.0);
            match asset {
                AssetId::CASH => !self.is_net_buyer(member),
                _ => {
                    !self.is_chronic
                        || !xxh3_64_with_seed(&key.to_le_bytes(), self.seed).is_multiple_of(5)
                }
            }
        });
        balances
    }

    /// Call it for each batch in order. After the load, a batch has neither trades nor deposits.
    pub fn generate_batch(&mut self, batch_id: BatchId) -> (Vec<Trade>, Vec<Deposit>) {
        if batch_id.0 > *self.load_batches.end() {
            return Default::default();
        }
        let (mut trades, mut deposits) = (self.workload.generate_batch(batch_id), Vec::new());
        while let Some((_, due)) =
            self.deposits.next_if(|it| it.0 < batch_id.0 * INTERVAL_MS * 1000)
        {
            deposits.extend(due);
        }
        let mut needs = vec![0i64; self.member_count];
        for (trade, index) in trades.iter_mut().zip(0u32..) {
            if index % 5 == 0 && self.is_net_buyer(trade.seller) && !self.is_net_buyer(trade.buyer)
            {
                std::mem::swap(&mut trade.buyer, &mut trade.seller);
            }
            trade.number = TradeNumber::new(batch_id, index);
            needs[trade.buyer.to_index()] += trade.amount as i64;
            needs[trade.seller.to_index()] -= trade.amount as i64;
        }
        let needs = (0..).map(MemberId).zip(needs).filter(|it| self.is_net_buyer(it.0) && it.1 > 1);
        deposits.extend(needs.map(|(member, need)| Deposit {
            member,
            asset: AssetId::CASH,
            amount: need as u64 / 2,
        }));
        (trades, deposits)
    }
}
