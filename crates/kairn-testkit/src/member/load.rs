//! Submits a member's trades, again after each crash of its node until they are answered.

use std::{
    collections::VecDeque,
    iter::Peekable,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream::FuturesOrdered};
use kairn_member::{MemberError, MemberNode, NewTrade};
use kairn_protocol::{Command, Receipt, TradeAck, TradeGroup};
use kairn_scenario::ScheduledTrade;

use super::Member;
use crate::{Exchange, clock::RunClock};

/// All members wake on multiples of this, so that one timer expiry serves many trades. The wait
/// for the tick counts as latency.
const TICK_US: u64 = 2000;
/// Bounds the work between two awaits of a member that has fallen behind.
const MAX_SUBMISSION_TRADES: usize = 4096;

/// Bound the memory under overload. While a process has the first number of unanswered trades, each
/// member may have only the second. The others are generated later, and keep their scheduled times.
const MAX_PROCESS_TRADES: u64 = 4 << 20;
const MAX_MEMBER_TRADES: usize = 16 << 10;

/// Totals over all members of a process.
#[derive(Default)]
pub struct LoadCounters {
    pub submitted_count: AtomicU64,
    pub answered_count: AtomicU64,
    /// The highest latency since a reader last reset it.
    pub max_ack_us: AtomicU64,
}

impl Member {
    /// Submits the plan's trades in an open loop: on schedule, whatever has been answered so far.
    pub(super) async fn play_trades(&self, clock: RunClock, counters: &LoadCounters) -> Result<()> {
        let scale_time = |it: ScheduledTrade| ScheduledTrade {
            time_us: self.plan.scale_time_us(it.time_us),
            ..it
        };
        let trades = self.plan.iter_trades(self.id).map(scale_time).peekable();
        let mut load = OpenLoop {
            member: self,
            trades,
            clock,
            counters,
            unanswered: VecDeque::new(),
            unanswered_count: 0,
        };
        loop {
            let incarnation = self.wait_for_incarnation().await;
            if let Some(result) = incarnation.call_node(|node| load.drive_node(node)).await {
                return result.with_context(|| format!("member {} cannot submit", self.id));
            }
        }
    }

    #[inline]
    pub fn to_new_trade(&self, trade: &ScheduledTrade) -> NewTrade {
        NewTrade { trade_date: self.get_trade_date(), trade_id: trade.trade_id, terms: trade.terms }
    }

    /// Submits trades outside the plan. Only [`Self::resubmit_trades`] adds them to the summary.
    pub async fn submit_trades(&self, trades: &[NewTrade]) -> Result<Vec<TradeAck>> {
        let mut start_us = self.recorder.get_time_us();
        let acks = match (&self.direct_client, trades.first()) {
            (_, None) => Vec::new(),
            (None, _) => {
                let submit = async |node: MemberNode| {
                    node.submit_trades(trades.to_vec()).await?.wait_for_acks().await
                };
                self.call_node(submit).await?
            }
            (Some(client), Some(first)) => {
                let rows = trades.iter().map(|trade| (trade.trade_id.as_bytes(), trade.terms));
                let command = Command::SubmitTrades(TradeGroup::pack(first.trade_date, rows));
                let sequence = client.reserve_sequences(1).await?;
                // That is a linearizable read, and no part of the acknowledgement's latency.
                start_us = self.recorder.get_time_us();
                let Receipt::Trades(acks) =
                    client.execute_with_sequence(&command, sequence).await?
                else {
                    bail!("the receipt of a trade group has no acknowledgements")
                };
                acks.iter().collect()
            }
        };
        let mut remaining = acks.iter().copied();
        for trades in trades.chunk_by(|left, right| left.trade_date == right.trade_date) {
            self.record_trades(
                start_us,
                trades.iter().copied(),
                remaining.by_ref().take(trades.len()).collect(),
            );
        }
        Ok(acks)
    }

    /// Submits trades that may have been accepted before, and adds each accepted one to the summary
    /// exactly once.
    pub async fn resubmit_trades(&self, trades: &[NewTrade]) -> Result<()> {
        for trades in trades.chunks(MAX_SUBMISSION_TRADES) {
            let acks = self.submit_trades(trades).await?;
            self.ack_record.lock().record_acks(trades.iter().copied(), &acks, true);
        }
        Ok(())
    }

    /// All of `trades` have one date.
    fn record_trades(
        &self,
        start_us: u64,
        trades: impl Iterator<Item = NewTrade>,
        acks: Vec<TradeAck>,
    ) {
        let mut trades = trades.peekable();
        let Some(&NewTrade { trade_date, .. }) =
            trades.peek().filter(|_| self.recorder.is_enabled())
        else {
            return;
        };
        let trades = trades.map(|trade| (trade.trade_id, trade.terms)).collect();
        let (member, replica, is_repeat, answer) = (self.id, None, false, Ok(acks));
        let exchange = Exchange::Trades { member, replica, is_repeat, trade_date, trades, answer };
        self.recorder.record_exchange(start_us, exchange);
    }
}

struct OpenLoop<'a, Trades: Iterator> {
    member: &'a Member,
    trades: Peekable<Trades>,
    clock: RunClock,
    counters: &'a LoadCounters,
    /// The submissions without an answer, oldest first.
    unanswered: VecDeque<Vec<ScheduledTrade>>,
    unanswered_count: usize,
}

impl<Trades: Iterator<Item = ScheduledTrade>> OpenLoop<'_, Trades> {
    /// Is cancel-safe: a later call first submits again whatever had no answer.
    async fn drive_node(&mut self, node: MemberNode) -> Result<(), MemberError> {
        let (mut answers, clock) = (FuturesOrdered::new(), self.clock);
        let mut resubmission_count = self.unanswered.len();
        loop {
            while let Some(trades) = self.unanswered.get(answers.len()) {
                let trades = trades.iter().map(|trade| self.member.to_new_trade(trade)).collect();
                answers.push_back(node.submit_trades(trades).await?.wait_for_acks());
            }
            let next_tick_us = self.trades.peek().map(|it| it.time_us.next_multiple_of(TICK_US));
            let next_tick_us = next_tick_us.filter(|_| self.has_capacity());
            tokio::select! {
                biased;
                Some(acks) = answers.next() => {
                    self.record_answer(acks?, resubmission_count > 0);
                    resubmission_count = resubmission_count.saturating_sub(1);
                }
                () = clock.sleep_until(next_tick_us.unwrap_or(0)), if next_tick_us.is_some() => {
                    self.queue_due_trades(clock.get_time_us().max(next_tick_us.unwrap_or(0)));
                    tokio::task::consume_budget().await;
                }
                else => return Ok(()),
            }
        }
    }

    fn has_capacity(&self) -> bool {
        let LoadCounters { submitted_count, answered_count, .. } = self.counters;
        self.unanswered_count < MAX_MEMBER_TRADES
            || submitted_count.load(Relaxed) < answered_count.load(Relaxed) + MAX_PROCESS_TRADES
    }

    fn queue_due_trades(&mut self, time_us: u64) {
        let due = std::iter::from_fn(|| self.trades.next_if(|trade| trade.time_us <= time_us));
        let trades: Vec<_> = due.take(MAX_SUBMISSION_TRADES).collect();
        self.counters.submitted_count.fetch_add(trades.len() as u64, Relaxed);
        self.unanswered_count += trades.len();
        self.unanswered.push_back(trades);
    }

    fn record_answer(&mut self, acks: Vec<TradeAck>, is_resubmission: bool) {
        let trades = self.unanswered.pop_front().expect("each answer has a submission");
        self.unanswered_count -= trades.len();
        assert_eq!(acks.len(), trades.len(), "each trade must get one answer");
        let (time_us, scheduled_us) = (self.clock.get_time_us(), trades[0].time_us);
        self.counters.answered_count.fetch_add(acks.len() as u64, Relaxed);
        self.counters.max_ack_us.fetch_max(time_us.saturating_sub(scheduled_us), Relaxed);
        let new_trades = trades.iter().map(|trade| self.member.to_new_trade(trade));
        let mut record = self.member.ack_record.lock();
        record.record_latencies(&trades, time_us);
        record.record_acks(new_trades.clone(), &acks, is_resubmission);
        self.member.record_trades(
            self.clock.get_start_time_ms() * 1000 + scheduled_us,
            new_trades,
            acks,
        );
    }
}
