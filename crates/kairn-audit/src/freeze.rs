//! Recomputes the trades and net positions of a frozen batch.

use hashbrown::HashMap;
use kairn_protocol::{
    BatchId, Capability, Event, FundingCall, MemberId, Trade, TradeNumber, TradeNumberSet, decode,
    limits::MAX_BATCHES_IN_FLIGHT,
};

use crate::{
    Auditor, TradeStep, ViolationKind,
    account::net_trades,
    carried::announce_carried_trades,
    chunk::Streams,
    pending::{FrozenBatch, MemberCall, get_parties},
    violation::{Check, find_mismatch, require},
};

/// Returns the ids from 0, in order.
pub(crate) fn iter_member_ids(member_count: usize) -> impl Iterator<Item = MemberId> {
    (0..member_count as u16).map(MemberId)
}

impl Auditor {
    pub(crate) fn replay_freeze(
        &mut self,
        batch_id: BatchId,
        time_ms: u64,
        streams: &mut Streams,
    ) -> Check {
        let is_in_order = batch_id == self.pending.collecting_batch
            && batch_id.0 < self.chain.batch_id.0 + MAX_BATCHES_IN_FLIGHT;
        let close_time_ms =
            self.schedule.take_close_time_ms(batch_id, time_ms, &self.directory.parameters);
        let close_time_ms = close_time_ms.filter(|_| is_in_order);
        let close_time_ms =
            close_time_ms.ok_or(ViolationKind::WrongPhase { step: "Freeze", batch_id })?;
        require(!self.schedule.is_paused, ViolationKind::Paused { step: "Freeze", batch_id })?;
        let (previous_rules, rules) = (self.get_active_rules(), self.schedule.get_rules(batch_id));
        self.clock.apply_freeze(time_ms, &self.directory.parameters, rules);
        self.intake.marked_ids.forget_dates_before(self.clock.index_floor);
        self.pending.start_next_batch();
        if previous_rules != rules {
            let event = Event::RulesActivated { version: rules.version() };
            self.expect_broadcast("RulesActivated", &event, streams)?;
        }

        let events = iter_member_ids(self.accounts.len())
            .map(|member| Ok((member, streams.take_event(member.into(), "FundingCalled")?)))
            .collect::<Check<Vec<_>>>()?;
        let calls = self.workers.try_map_items(events, |(member, event)| match decode(event)? {
            Event::FundingCalled(call) => Ok(call),
            _ => Err(ViolationKind::MissingEvent { stream: member.into(), event: "FundingCalled" }),
        })?;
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
            let next_trades = Vec::with_capacity(self.pending.collecting.len());
            trades = std::mem::replace(&mut self.pending.collecting, next_trades);
        } else {
            trades.append(&mut self.pending.collecting);
        }

        let mut trade_indexes = vec![Vec::new(); calls.len()];
        for (index, pending) in (0..).zip(&trades) {
            for party in get_parties(&pending.trade) {
                trade_indexes[party.to_index()].push(index);
            }
        }
        let mut batch =
            FrozenBatch { batch_id, close_time_ms, trades, retried_count, calls: Vec::new() };
        self.pending.announced.resize(calls.len(), Vec::new());
        let announced =
            self.pending.announced.iter_mut().map(|numbers| may_carry.then_some(numbers));
        let jobs =
            iter_member_ids(calls.len()).zip(calls).zip(trade_indexes.into_iter().zip(announced));
        batch.calls =
            self.workers.try_map_items(jobs, |((member, call), (trade_indexes, announced))| {
                check_call(&batch, member, *call, trade_indexes, announced)
            })?;
        for (call, account) in batch.calls.iter_mut().zip(&mut self.accounts) {
            let hasher = std::mem::take(&mut account.trade_hasher);
            call.trades_digest =
                previous_rules.has(Capability::CertifiedTrades).then(|| hasher.compute_digest());
        }
        self.trace.record_batch(self.log_position.0, &batch, |_| TradeStep::Frozen { batch_id });
        self.pending.frozen.push_back(batch);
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
        ("batch_id", call.batch_id == batch.batch_id),
        ("close_time_ms", call.close_time_ms == batch.close_time_ms),
        ("retried", call.retried == retried),
        ("carried", call.carried == carried),
        ("positions", call.positions == *new_positions.as_ref().unwrap_or(&positions)),
        ("worst_case_cash", call.worst_case_cash == sum_debit_edges(member, &trades)),
    ])
    .map_err(|field| ViolationKind::WrongFundingCall { member, field })?;
    Ok(MemberCall {
        trade_indexes,
        retried,
        is_carrying: carried.is_some(),
        digest: call.compute_digest(member),
        positions,
        trades_digest: None,
        authorisation: None,
        is_automatic: false,
        answer_sequence: 0,
    })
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
