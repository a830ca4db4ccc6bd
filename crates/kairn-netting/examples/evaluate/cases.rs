//! The funding cases on which the algorithms are compared.

use std::collections::HashMap;

use anyhow::Result;
use clap::{Args, ValueEnum};
use kairn_netting::{
    Parallelism,
    legacy::{Cover, FrozenBatch, Funding, MemberStatus, Readmission, compute_positions},
};
use kairn_protocol::{AssetId, BatchId, MemberId, Trade, limits::MAX_AMOUNT};
use kairn_testkit::{DEALER, Workload, WorkloadKind, WorkloadSpec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const INTERVAL_MS: u64 = 1000;

#[derive(Args, Clone, Copy)]
pub struct Market {
    #[arg(long, default_value_t = 400_000)]
    pub trades: u64,
    #[arg(long, default_value_t = 320)]
    pub members: usize,
    #[arg(long, default_value_t = 60_000)]
    pub instruments: usize,
}

impl Market {
    fn build_workload(self, kind: WorkloadKind, seed: u64) -> Result<Workload> {
        Workload::new(WorkloadSpec {
            seed,
            rate: self.trades,
            batch_interval_ms: INTERVAL_MS,
            batch_count: if kind == WorkloadKind::Peak { 1000 } else { 2 },
            member_count: self.members,
            instrument_count: self.instruments,
            ..WorkloadSpec::new(kind)
        })
    }

    /// Returns the trades of one batch, after `retried_count` of the dealer's from earlier batches.
    pub fn generate_trades(self, seed: u64, retried_count: usize) -> Result<Vec<Trade>> {
        let workload = self.build_workload(WorkloadKind::Peak, seed)?;
        let earlier_trades = (1..1000).flat_map(|id| workload.generate_batch(BatchId(id)));
        let retried = earlier_trades.filter(|trade| [trade.buyer, trade.seller].contains(&DEALER));
        let mut trades: Vec<Trade> = retried.take(retried_count).collect();
        let batch_id = trades.last().map_or(BatchId::FIRST, |trade| trade.number.batch_id().next());
        trades.extend(workload.generate_batch(batch_id));
        Ok(trades)
    }
}

/// A `tight` case covers net debits exactly. The others cover a tenth of the distance from the
/// net debit to the worst case in cash, and the whole worst case in securities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Case {
    FundedTight,
    /// 0.1% of net deliveries are short.
    FewFails,
    /// 2% of net deliveries are short.
    Fails,
    FailsTight,
    /// The dealer authorises nothing.
    DealerOut,
    DealerOutTight,
    /// The dealer is a net buyer, and has no cash.
    DealerNoCash,
    DealerNoCashTight,
    /// The first batch of the workload `gridlock`: cash is 0.5% of purchases, and 3% of deliveries are short.
    Gridlock,
    /// The same, with ample securities.
    CashGridlock,
}

impl Case {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no case is hidden").get_name().to_owned()
    }

    fn is_tight(self) -> bool {
        use Case::*;
        matches!(self, FundedTight | FailsTight | DealerOutTight | DealerNoCashTight)
    }

    fn get_fails_per_mille(self) -> u64 {
        match self {
            Self::FewFails => 1,
            Self::Fails | Self::FailsTight => 20,
            _ => 0,
        }
    }
}

/// Cover by member and asset, laid out like the ledger's register.
#[derive(Clone)]
pub struct CoverTable(pub Vec<Vec<u64>>);

impl Cover for CoverTable {
    #[inline]
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        self.0[member.to_index()][asset.to_index()]
    }
}

pub struct Problem {
    pub batch: FrozenBatch,
    pub cover: CoverTable,
    pub statuses: Vec<MemberStatus>,
}

impl Problem {
    pub fn new(case: Case, market: Market, seed: u64, mut trades: Vec<Trade>) -> Result<Self> {
        if matches!(case, Case::Gridlock | Case::CashGridlock) {
            return Self::generate_gridlock(case, market, seed);
        }
        let has_no_cash = matches!(case, Case::DealerNoCash | Case::DealerNoCashTight);
        if has_no_cash {
            // A fifth of its sales become purchases, so it buys in 60% of its trades.
            for trade in trades.iter_mut().filter(|trade| trade.seller == DEALER).step_by(5) {
                std::mem::swap(&mut trade.buyer, &mut trade.seller);
            }
        }
        let batch = compute_positions(trades, market.members, Parallelism::CurrentPool);
        let mut cover = vec![vec![0; market.instruments + 1]; market.members];
        if !case.is_tight() {
            add_debit_legs(batch.trades(), &mut cover);
        }
        for (member, cover) in (0..).map(MemberId).zip(&mut cover) {
            for position in batch.positions(member).iter().filter(|position| position.net < 0) {
                let debit = position.net.unsigned_abs();
                let key = (u64::from(member.0) << 32) | u64::from(position.asset.0);
                let hash = xxh3_64_with_seed(&key.to_le_bytes(), seed);
                let is_fail =
                    position.asset != AssetId::CASH && hash % 1000 < case.get_fails_per_mille();
                let cover = &mut cover[position.asset.to_index()];
                *cover = match is_fail {
                    true => ((debit * u128::from(hash >> 48)) >> 16) as u64,
                    false => (*cover).max(debit as u64),
                };
            }
            if !case.is_tight() {
                cover[0] += (batch.worst_case_cash(member) as u64 - cover[0]).min(MAX_AMOUNT) / 10;
            }
        }
        let mut statuses = vec![MemberStatus::Active; market.members];
        if has_no_cash {
            cover[DEALER.to_index()][0] = 0;
        } else if matches!(case, Case::DealerOut | Case::DealerOutTight) {
            cover[DEALER.to_index()].fill(0);
            statuses[DEALER.to_index()] = MemberStatus::Unauthorised;
        }
        Ok(Self { batch, cover: CoverTable(cover), statuses })
    }

    fn generate_gridlock(case: Case, market: Market, seed: u64) -> Result<Self> {
        let workload = market.build_workload(WorkloadKind::Gridlock, seed)?;
        let trades = workload.generate_batch(BatchId::FIRST);
        let mut cover = vec![vec![0; market.instruments + 1]; market.members];
        let due = workload.generate_deposits().take_while(|it| it.time_us < INTERVAL_MS * 1000);
        let opening_balances = workload.build_scenario().opening_balances;
        for deposit in opening_balances.into_iter().chain(due.flat_map(|it| it.deposits)) {
            cover[deposit.member.to_index()][deposit.asset.to_index()] += deposit.amount;
        }
        for trade in trades.iter().filter(|_| case == Case::CashGridlock) {
            cover[trade.seller.to_index()][trade.instrument.to_index()] += trade.quantity;
        }
        let batch = compute_positions(trades, market.members, Parallelism::CurrentPool);
        let statuses = vec![MemberStatus::Active; market.members];
        Ok(Self { batch, cover: CoverTable(cover), statuses })
    }

    pub fn get_funding(&self, readmission: Readmission) -> Funding<'_, CoverTable> {
        Funding { cover: &self.cover, statuses: &self.statuses, withheld: &[], readmission }
    }

    /// Returns whether both parties of `trade` authorised something.
    pub fn is_eligible(&self, trade: &Trade) -> bool {
        let parties = [trade.buyer, trade.seller];
        parties.iter().all(|party| self.statuses[party.to_index()] == MemberStatus::Active)
    }
}

/// Adds each member's worst case in each instrument to `cover`.
fn add_debit_legs(trades: &[Trade], cover: &mut [Vec<u64>]) {
    let mut legs: HashMap<(MemberId, MemberId, AssetId), i64> = HashMap::new();
    for &Trade { buyer, seller, instrument, quantity, .. } in trades {
        let receipt = if buyer < seller { quantity as i64 } else { -(quantity as i64) };
        *legs.entry((buyer.min(seller), buyer.max(seller), instrument)).or_default() += receipt;
    }
    for ((low, high, instrument), receipt) in legs {
        let debtor = if receipt < 0 { low } else { high };
        cover[debtor.to_index()][instrument.to_index()] += receipt.unsigned_abs();
    }
}
