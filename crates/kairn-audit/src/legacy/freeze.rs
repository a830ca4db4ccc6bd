//! Recomputes the trades and net positions of a frozen batch.

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, Capability, FundingCall, MemberId, Trade, TradeNumber, TradeNumberSet,
};

use super::{
    carried::announce_carried_trades,
    pending::{FrozenBatch, MemberCall},
};
use crate::{
    Auditor, TradeStep, ViolationKind,
    account::net_trades,
    parties::{get_parties, iter_member_ids},
    violation::{Check, find_mismatch},
};

impl Auditor {
    /// `calls` are by member.
    pub(crate) fn freeze_legacy_trades(
        &mut self,
        batch_id: BatchId,
        calls: Vec<FundingCall>,
    ) -> Check {
        let rules = self.schedule.get_rules(batch_id);
        self.legacy.marked_ids.forget_dates_before(self.clock.index_floor);
        self.legacy.pending.start_next_batch();
        let may_carry = rules.has(Capability::CarriedBacklog) && !self.is_backlog_carried();
        let mut trades = if may_carry {
            self.take_carried_trades()
        } else if rules.has(Capability::CarriedBacklog) {
            Vec::new()
        } else {
            self.take_retried_trades(batch_id, &calls)?
        };
        let retried_count = trades.len();
        if trades.is_empty() {
            let next_trades = Vec::with_capacity(self.legacy.pending.collecting.len());
            trades = std::mem::replace(&mut self.legacy.pending.collecting, next_trades);
        } else {
            trades.append(&mut self.legacy.pending.collecting);
        }

        let mut trade_indexes = vec![Vec::new(); calls.len()];
        for (index, pending) in (0..).zip(&trades) {
            for party in get_parties(&pending.trade) {
                trade_indexes[party.to_index()].push(index);
            }
        }
        let mut batch = FrozenBatch { batch_id, trades, retried_count, calls: Vec::new() };
        self.legacy.pending.announced.resize(calls.len(), Vec::new());
        let announced =
            self.legacy.pending.announced.iter_mut().map(|numbers| may_carry.then_some(numbers));
        let jobs =
            iter_member_ids(calls.len()).zip(calls).zip(trade_indexes.into_iter().zip(announced));
        batch.calls =
            self.workers.try_map_items(jobs, |((member, call), (trade_indexes, announced))| {
                check_call(&batch, member, call, trade_indexes, announced)
            })?;
        self.trace.record_trades(self.log_position.0, |number| {
            batch.find_trade_index(number).map(|_| TradeStep::Frozen { batch_id })
        });
        self.legacy.pending.frozen.push_back(batch);
        Ok(())
    }
}

/// `announced` is present if the batch may carry trades.
fn check_call(
    batch: &FrozenBatch,
    member: MemberId,
    call: FundingCall,
    trade_indexes: Vec<u32>,
    announced: Option<&mut Vec<TradeNumber>>,
) -> Check<MemberCall> {
    let trades: Vec<Trade> =
        trade_indexes.iter().map(|index| batch.trades[*index as usize].trade).collect();
    let (earlier, new) =
        trades.split_at(trades.partition_point(|it| it.number.batch_id() < batch.batch_id));
    let (retried, carried) = match announced {
        Some(announced) => announce_carried_trades(member, announced, earlier),
        None => (earlier.iter().map(|trade| trade.number).collect::<TradeNumberSet>(), None),
    };
    let positions = net_trades(member, trades.iter());
    let new_positions = carried.as_ref().map(|_| net_trades(member, new.iter()));
    find_mismatch(&[
        ("retried", call.retried == retried),
        ("carried", call.carried == carried),
        ("positions", call.positions == *new_positions.as_ref().unwrap_or(&positions)),
        ("worst_case_cash", call.worst_case_cash == sum_debit_edges(member, &trades)),
    ])
    .map_err(|field| ViolationKind::WrongFundingCall { member, field })?;
    Ok(MemberCall { trade_indexes, retried, is_carrying: carried.is_some(), positions })
}

fn sum_debit_edges(member: MemberId, trades: &[Trade]) -> u128 {
    let mut debits = HashMap::<MemberId, i128>::new();
    for trade in trades {
        let sign = if trade.buyer == member { 1 } else { -1 };
        *debits.entry(trade.to_terms(member).counterparty).or_default() +=
            sign * i128::from(trade.amount);
    }
    debits.into_values().map(|debit| debit.max(0).unsigned_abs()).sum()
}
