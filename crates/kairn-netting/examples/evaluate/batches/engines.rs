//! The two closes behind one interface, each driven as the ledger drives it.

use std::{collections::BTreeMap, time::Instant};

use kairn_netting::{
    Cover, Parallelism,
    close::{self, Backlog, Collector, EligibleTrade},
    legacy::{self, BacklogRules, MemberStatus, QueueKind, WaitingTrades},
};
use kairn_protocol::{
    AssetId, BatchCounts, BatchId, Digest, MemberId, StatementTransfer, Trade, TradeNumber, encode,
};
use rayon::prelude::*;

use crate::cases::CoverTable;

const PARALLELISM: Parallelism = Parallelism::CurrentPool;

/// Balances, which are all cover unless their member is not authorised.
pub struct Accounts {
    pub balances: CoverTable,
    pub is_authorised: Vec<bool>,
}

impl Cover for Accounts {
    #[inline]
    fn get_cover(&self, member: MemberId, asset: AssetId) -> u64 {
        if self.is_authorised[member.to_index()] {
            self.balances.get_cover(member, asset)
        } else {
            0
        }
    }
}

impl Accounts {
    /// It panics if a balance goes negative.
    fn apply_transfers(&mut self, transfers: &[Vec<StatementTransfer>]) {
        self.balances.0.par_iter_mut().zip(transfers).for_each(|(balances, transfers)| {
            for transfer in transfers {
                let balance = &mut balances[transfer.asset.to_index()];
                *balance = balance.strict_add_signed(transfer.amount);
            }
        });
    }

    /// Stands for the ledger's work on a statement: it reads the balances, encodes and hashes.
    fn digest_statement(&self, member: MemberId, transfers: &[StatementTransfer]) -> Digest {
        let balances =
            transfers.iter().map(|it| (it.asset, self.balances.get_cover(member, it.asset)));
        kairn_protocol::compute_statement_digest(&encode(&(transfers, Vec::from_iter(balances))))
    }
}

/// The milliseconds of each named step.
pub struct Stopwatch {
    start: Instant,
    pub steps: BTreeMap<String, f64>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { start: Instant::now(), steps: BTreeMap::new() }
    }

    fn end_step(&mut self, name: &str) {
        let elapsed = std::mem::replace(&mut self.start, Instant::now()).elapsed();
        *self.steps.entry(name.to_lowercase()).or_default() += elapsed.as_secs_f64() * 1e3;
    }
}

pub trait Engine: Send {
    fn note_deposit(&mut self, member: MemberId, asset: AssetId, accounts: &Accounts);

    fn note_member_change(&mut self, member: MemberId);

    /// Freezes, closes and applies one batch. Returns its counts, and the number of loaded trades.
    fn settle_batch(
        &mut self,
        batch_id: BatchId,
        trades: Vec<Trade>,
        accounts: &mut Accounts,
        stopwatch: &mut Stopwatch,
    ) -> (BatchCounts, u64);

    fn list_waiting(&self) -> Vec<Trade>;
}

#[derive(Default)]
pub struct Rules6 {
    pub backlog: Backlog,
    /// With a value, a close is prepared first, and then this many of the batch's trades are withdrawn.
    pub withdrawn_count: Option<usize>,
}

impl Engine for Rules6 {
    fn note_deposit(&mut self, member: MemberId, asset: AssetId, _: &Accounts) {
        self.backlog.note_cover_change(member, asset);
    }

    fn note_member_change(&mut self, member: MemberId) {
        self.backlog.note_member_change(member);
    }

    fn settle_batch(
        &mut self,
        batch_id: BatchId,
        trades: Vec<Trade>,
        accounts: &mut Accounts,
        stopwatch: &mut Stopwatch,
    ) -> (BatchCounts, u64) {
        let (member_count, mut collector) = (accounts.is_authorised.len(), Collector::default());
        for &trade in &trades {
            collector.add(EligibleTrade { trade, age: batch_id, is_submitted_by_buyer: false });
        }
        stopwatch.end_step("collect");
        std::hint::black_box((
            close::compute_positions(&collector, PARALLELISM),
            close::compute_cash_calls(&collector, member_count, &self.backlog, &[]),
        ));
        stopwatch.end_step("calls");
        let mut batch = collector.freeze(batch_id, member_count, PARALLELISM);
        stopwatch.end_step("freeze");

        let funding = close::Funding {
            cover: accounts,
            is_authorised: &accounts.is_authorised,
            is_readmission_enabled: true,
        };
        let prepared = self.withdrawn_count.map(|count| {
            let prepared = close::close_batch(
                &batch,
                &self.backlog,
                &funding,
                Default::default(),
                PARALLELISM,
                &mut |_| (),
            );
            trades.iter().take(count).for_each(|trade| _ = batch.withdraw(trade));
            prepared
        });
        let slots = close::SlotCache::new(&batch, &self.backlog, accounts, PARALLELISM);
        stopwatch.end_step("prepare");
        self.backlog.move_recovered_trades(&mut batch, &funding, PARALLELISM);
        stopwatch.end_step("move");
        let end_step = &mut |step| stopwatch.end_step(&format!("{step:?}"));
        let close = close::close_batch(
            &batch,
            &self.backlog,
            &funding,
            close::Prepared { close: prepared.as_ref(), slots },
            PARALLELISM,
            end_step,
        );
        assert!(!close.decision.work.is_unfinished, "a work limit stopped batch {batch_id}");
        let transfers = (0..member_count as u16).into_par_iter().map(MemberId).map(|member| {
            let parts = close.shards.iter().map(|shard| shard.transfers.get(member));
            let transfers =
                Vec::from_iter(parts.chain([close.cash_transfers.get(member)])).concat();
            std::hint::black_box(accounts.digest_statement(member, &transfers));
            transfers
        });
        let transfers: Vec<_> = transfers.collect();
        stopwatch.end_step("statements");
        let adopted = close::adopt_decision(
            &batch,
            &self.backlog,
            funding.cover,
            close.decision.clone(),
            PARALLELISM,
        );
        assert_eq!(adopted.map(|it| it.counts), Ok(close.counts));
        stopwatch.end_step("adopt");

        accounts.apply_transfers(&transfers);
        self.backlog.apply(&batch, &close, PARALLELISM);
        stopwatch.end_step("apply");
        (close.counts, close.decision.work.loaded_count)
    }

    fn list_waiting(&self) -> Vec<Trade> {
        self.backlog.iter_trades().map(|(it, _)| it.trade).collect()
    }
}

pub struct Rules5 {
    waiting: WaitingTrades,
    trades: BTreeMap<TradeNumber, Trade>,
}

impl Default for Rules5 {
    fn default() -> Self {
        let mut waiting = WaitingTrades::default();
        waiting.cover_changes = Some(Default::default());
        Self { waiting, trades: BTreeMap::new() }
    }
}

impl Engine for Rules5 {
    fn note_deposit(&mut self, member: MemberId, asset: AssetId, accounts: &Accounts) {
        self.waiting.record_cover_change(member, asset, accounts);
    }

    fn note_member_change(&mut self, member: MemberId) {
        self.waiting.record_account_change(member);
    }

    fn settle_batch(
        &mut self,
        _: BatchId,
        trades: Vec<Trade>,
        accounts: &mut Accounts,
        stopwatch: &mut Stopwatch,
    ) -> (BatchCounts, u64) {
        let batch = legacy::compute_positions(trades, accounts.is_authorised.len(), PARALLELISM);
        stopwatch.end_step("freeze");
        batch.prepare_exclusion(PARALLELISM);
        stopwatch.end_step("prepare");
        let statuses = accounts
            .is_authorised
            .iter()
            .map(|it| if *it { MemberStatus::Active } else { MemberStatus::Unauthorised });
        let funding = legacy::Funding {
            cover: &*accounts,
            statuses: &statuses.collect::<Vec<_>>(),
            withheld: &[],
            readmission: Default::default(),
        };
        let find_trades =
            |numbers: &[TradeNumber]| numbers.iter().map(|number| self.trades[number]).collect();
        let rules = BacklogRules::Rules5 { previous_absences: &[] };
        let legacy::CarriedResolution { resolution, retried, queue_kinds, is_complete, .. } =
            legacy::resolve_carrying_batch(
                &batch,
                (&mut self.waiting, &find_trades),
                rules,
                &funding,
                None,
                PARALLELISM,
                |_| (),
            );
        stopwatch.end_step("legacy");
        resolution.transfers.par_iter().enumerate().for_each(|(member, transfers)| {
            std::hint::black_box(accounts.digest_statement(MemberId(member as u16), transfers));
        });
        stopwatch.end_step("statements");

        accounts.apply_transfers(&resolution.transfers);
        retried.iter().for_each(|trade| _ = self.trades.remove(&trade.number));
        let rolled = Vec::from_iter(
            resolution.rolled.iter().map(|it| *it.get_trade(&retried, batch.trades())),
        );
        self.trades.extend(rolled.iter().map(|trade| (trade.number, *trade)));
        for (member, transfers) in (0..).map(MemberId).zip(&resolution.transfers) {
            transfers
                .iter()
                .for_each(|it| self.waiting.record_cover_change(member, it.asset, accounts));
        }
        if is_complete {
            self.waiting.add_trades(&rolled, &queue_kinds);
        } else {
            let (trades, cover_changes) = (self.list_waiting(), self.waiting.cover_changes.take());
            self.waiting = WaitingTrades::default();
            self.waiting.cover_changes = cover_changes;
            self.waiting.add_trades(&trades, &vec![QueueKind::Due; trades.len()]);
            trades.iter().for_each(|trade| self.waiting.mark_queue_changed(trade, QueueKind::Due));
        }
        stopwatch.end_step("apply");
        (resolution.counts, retried.len() as u64)
    }

    fn list_waiting(&self) -> Vec<Trade> {
        self.trades.values().copied().collect()
    }
}
