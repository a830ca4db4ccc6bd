//! Submits one member's trades in an open loop: on schedule, whatever has been answered so far.

use std::{
    collections::VecDeque,
    iter::Peekable,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::verification::MemberRecorder;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream::FuturesOrdered};
use kairn_member::{MemberNode, NewTrade};
use kairn_protocol::{TradeAck, TradeDate};
use kairn_scenario::ScheduledTrade;

use super::{AckRecord, Incarnation, SimulatedMember};
use crate::process::clock::RunClock;

/// All members wake on multiples of this, so that one timer expiry serves many trades. The wait
/// for the tick counts as latency.
const TICK_US: u64 = 2000;
/// Bounds the work between two awaits of a driver that has fallen behind.
const MAX_SUBMISSION_TRADES: usize = 4096;

/// Totals over all members of a process.
#[derive(Default)]
pub struct LoadCounters {
    pub submitted_count: AtomicU64,
    pub answered_count: AtomicU64,
    /// The highest latency since a reader last reset it.
    pub max_ack_us: AtomicU64,
}

struct Driver<'a, Trades: Iterator> {
    trades: Peekable<Trades>,
    trade_date: TradeDate,
    clock: RunClock,
    counters: &'a LoadCounters,
    /// The submissions without an answer, oldest first.
    unanswered: VecDeque<Vec<ScheduledTrade>>,
    record: AckRecord,
    recorder: Option<&'a MemberRecorder>,
}

/// Returns `record` once it has an answer to every trade of `member`.
pub async fn play_trades(
    member: &SimulatedMember,
    clock: RunClock,
    counters: &LoadCounters,
    record: AckRecord,
) -> Result<AckRecord> {
    let plan = &member.plan;
    let trades = plan
        .iter_trades(member.id)
        .map(|trade| ScheduledTrade { time_us: plan.scale_time_us(trade.time_us), ..trade });
    let mut driver = Driver {
        trades: trades.peekable(),
        // The ledger's clock starts at the genesis, so this date is valid however old that is.
        trade_date: TradeDate::from_time_ms(member.config.network.genesis.time_ms),
        clock,
        counters,
        unanswered: VecDeque::new(),
        record,
        recorder: member.recorder.as_ref(),
    };
    loop {
        let Incarnation { node, crash } = member.wait_for_node().await;
        if let Some(result) = crash.run_until_cancelled(driver.drive_node(&node)).await {
            result.with_context(|| format!("member {} cannot submit its trades", member.id))?;
            return Ok(driver.record);
        }
    }
}

impl<Trades: Iterator<Item = ScheduledTrade>> Driver<'_, Trades> {
    /// Is cancel-safe: a later call first submits again whatever had no answer.
    async fn drive_node(&mut self, node: &MemberNode) -> Result<()> {
        let mut answers = FuturesOrdered::new();
        let mut resubmission_count = self.unanswered.len();
        loop {
            while let Some(trades) = self.unanswered.get(answers.len()) {
                let trade_date = self.trade_date;
                let new_trades = trades
                    .iter()
                    .map(|trade| NewTrade {
                        trade_date,
                        trade_id: trade.trade_id,
                        terms: trade.terms,
                    })
                    .collect();
                answers.push_back(node.submit_trades(new_trades).await?.wait_for_acks());
            }
            let next_tick_us =
                self.trades.peek().map(|trade| trade.time_us.next_multiple_of(TICK_US));
            let clock = self.clock;
            tokio::select! {
                biased;
                Some(acks) = answers.next() => {
                    self.record_answer(&acks?, resubmission_count > 0)?;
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

    fn queue_due_trades(&mut self, time_us: u64) {
        let due = std::iter::from_fn(|| self.trades.next_if(|trade| trade.time_us <= time_us));
        let trades: Vec<_> = due.take(MAX_SUBMISSION_TRADES).collect();
        self.counters.submitted_count.fetch_add(trades.len() as u64, Relaxed);
        self.unanswered.push_back(trades);
    }

    fn record_answer(&mut self, acks: &[TradeAck], is_resubmission: bool) -> Result<()> {
        let trades = self.unanswered.pop_front().expect("each answer has a submission");
        ensure!(acks.len() == trades.len(), "{} trades got {} answers", trades.len(), acks.len());
        let time_us = self.clock.get_time_us();
        self.record.record_acks(&trades, acks, time_us, is_resubmission);
        if let Some(recorder) = self.recorder {
            let start_us = self.clock.get_start_time_ms() * 1000 + trades[0].time_us;
            let rows = trades.iter().map(|trade| (trade.trade_id, trade.terms)).collect();
            recorder.record_trades(start_us, rows, acks.to_vec());
        }
        self.counters.answered_count.fetch_add(acks.len() as u64, Relaxed);
        self.counters.max_ack_us.fetch_max(time_us.saturating_sub(trades[0].time_us), Relaxed);
        Ok(())
    }
}
