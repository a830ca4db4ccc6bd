//! Recomputes the lists and the positions of each funding call.

use kairn_protocol::{
    AssetId, BatchId, BusinessDay, CarriedTrades, FundingCall, Trade, TradeNumberSet,
};

use super::book_trade::TradeState;
use crate::{
    Auditor, TradeStep, ViolationKind,
    account::net_trades,
    parties::{get_parties, iter_member_ids},
    violation::{Check, find_mismatch},
};

/// One member's trades of a batch that freezes, in ascending order of number.
#[derive(Clone, Default)]
struct CalledTrades {
    joined: Vec<Trade>,
    /// The batch accepted them, and they are not in it.
    omitted: TradeNumberSet,
    /// What the earlier batches whose funding is open can still debit.
    earlier_purchases: u128,
}

impl Auditor {
    /// `calls` are those of `batch_id`, by member. The batch must not be among the funding ones yet.
    pub(crate) fn check_calls(
        &mut self,
        batch_id: BatchId,
        business_day: Option<BusinessDay>,
        calls: &[FundingCall],
    ) -> Check {
        let mut called = vec![CalledTrades::default(); calls.len()];
        for entry in self.book.iter_batch(batch_id) {
            for party in get_parties(&entry.trade) {
                match entry.state == TradeState::Joined(batch_id) {
                    true => called[party.to_index()].joined.push(entry.trade),
                    false => called[party.to_index()].omitted.push(entry.trade.number),
                }
            }
        }
        for earlier_id in self.funding_batches.iter().map(|batch| batch.batch_id) {
            let entries = self.book.iter_batch(earlier_id);
            for entry in entries.filter(|entry| entry.state == TradeState::Joined(earlier_id)) {
                called[entry.trade.buyer.to_index()].earlier_purchases +=
                    u128::from(entry.trade.amount);
            }
        }
        let jobs = iter_member_ids(calls.len()).zip(calls).zip(called);
        self.workers.try_map_items(jobs, |((member, call), called)| {
            let CalledTrades { joined, omitted, earlier_purchases } = called;
            let numbers = joined.iter().map(|trade| trade.number);
            let retried =
                TradeNumberSet::from_iter(numbers.take_while(|it| it.batch_id() < batch_id));
            let carried = (!retried.is_empty() || !omitted.is_empty())
                .then(|| CarriedTrades { withdrawn: omitted, ..CarriedTrades::default() });
            let edges = self.book.backlog.list_legs(member, &joined, Some(AssetId::CASH));
            let worst_case: u128 =
                edges.into_iter().map(|(_, debit)| debit.max(0).unsigned_abs()).sum();
            let is_open = business_day.is_none_or(|day| day.is_open);
            let worst_case = if is_open { worst_case + earlier_purchases } else { 0 };
            find_mismatch(&[
                ("retried", call.retried == retried),
                ("carried", call.carried == carried),
                ("positions", call.positions == net_trades(member, joined.iter())),
                ("worst_case_cash", call.worst_case_cash == worst_case),
            ])
            .map_err(|field| ViolationKind::WrongFundingCall { member, field })
        })?;
        self.trace.record_trades(self.log_position.0, |number| {
            let has_joined = self.book.trades.get(&number)?.state == TradeState::Joined(batch_id);
            has_joined.then_some(TradeStep::Frozen { batch_id })
        });
        Ok(())
    }
}
