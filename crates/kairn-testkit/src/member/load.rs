//! Submits a member's trades, again after each crash of its node until they are answered.

use std::{
    collections::VecDeque,
    iter::Peekable,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt, TryFutureExt, future::try_join_all, stream::FuturesOrdered};
use kairn_member::{MemberError, MemberNode};
use kairn_protocol::TradeAck;
use kairn_scenario::ScheduledTrade;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Member, SubmittedTrade, http::HttpSubmitter, instructions::FollowedTrade,
    submitted_trade::submit_to_node,
};
use crate::{
    Exchange, FollowUp, PlannedSubmission, check::hash_optional_terms, clock::RunClock,
    plan::SubmissionIterator,
};

/// Each unanswered HTTP request needs a connection, and the driver stays below 512.
const MAX_HTTP_REQUESTS: usize = 500;
/// So that a stall does not exhaust the connections, the gap between two requests is at least the age
/// of the oldest unanswered one, divided by this. A stall of a minute then takes about 450.
const HTTP_GAP_DIVISOR: u64 = 48;
/// Of that gap. Rounding up to a tick adds as much on average.
const HTTP_GAP_SLACK_US: u64 = 250;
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
        let (followed_trades, receiver) = mpsc::unbounded_channel();
        let mut load = OpenLoop {
            member: self,
            submissions: self.plan.iter_submissions(self.id).peekable(),
            clock,
            counters,
            measured_period_us: self.plan.get_measured_period_us(),
            followed_trades,
            unanswered: VecDeque::new(),
            unanswered_count: 0,
            queued_count: 0,
        };
        let submit_trades = async move {
            loop {
                let incarnation = self.wait_for_incarnation().await;
                let call =
                    incarnation.call_node(|node| load.drive_node(node, incarnation.http.get()));
                if let Some(result) = call.await {
                    return result.with_context(|| format!("member {} cannot submit", self.id));
                }
            }
        };
        futures::try_join!(submit_trades, self.follow_trades(receiver, clock)).map(drop)
    }

    #[inline]
    pub fn to_submitted_trade(&self, trade: &ScheduledTrade) -> SubmittedTrade {
        let trade_date = self.get_trade_date();
        let optional_terms = trade.optional_terms.to_optional_terms(trade_date);
        SubmittedTrade {
            optional_terms,
            ..SubmittedTrade::new(trade_date, trade.trade_id, trade.terms)
        }
    }

    /// Submits trades outside the plan. Only [`Self::resubmit_trades`] adds them to the summary.
    pub async fn submit_trades(&self, trades: &[SubmittedTrade]) -> Result<Vec<TradeAck>> {
        let start_us = self.recorder.get_time_us();
        let acks = match &self.direct_signer {
            _ if trades.is_empty() => Vec::new(),
            None => {
                let submit = async |node: MemberNode| {
                    Ok(submit_to_node(&node, trades.iter().copied()).await?.wait_for_acks().await?)
                };
                self.call_node(submit).await?
            }
            Some(signer) => {
                let groups = trades.chunk_by(|left, right| left.trade_date == right.trade_date);
                try_join_all(groups.map(|group| signer.submit_trades(group))).await?.concat()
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
    pub async fn resubmit_trades(&self, trades: &[SubmittedTrade]) -> Result<()> {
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
        trades: impl Iterator<Item = SubmittedTrade>,
        acks: Vec<TradeAck>,
    ) {
        let mut trades = trades.peekable();
        let Some(&SubmittedTrade { trade_date, .. }) =
            trades.peek().filter(|_| self.recorder.is_enabled())
        else {
            return;
        };
        let trades = trades
            .map(|it| (it.trade_id, it.terms, hash_optional_terms(it.optional_terms.as_ref())))
            .collect();
        let (member, replica, is_repeat, answer) = (self.id, None, false, Ok(acks));
        let exchange = Exchange::Trades { member, replica, is_repeat, trade_date, trades, answer };
        self.recorder.record_exchange(start_us, exchange);
    }
}

/// Trades that are submitted together.
struct Request {
    /// In time order, with the run's times.
    trades: Arc<[ScheduledTrade]>,
    /// Each with the index of its trade, and that trade's time in the plan.
    follow_ups: Vec<(usize, u64, FollowUp)>,
    send_time_us: u64,
}

struct Answer {
    acks: Vec<TradeAck>,
    /// Of its arrival, which can precede that of an earlier request's answer.
    time_us: u64,
    is_resubmission: bool,
}

struct OpenLoop<'a> {
    member: &'a Member,
    submissions: Peekable<SubmissionIterator>,
    clock: RunClock,
    counters: &'a LoadCounters,
    measured_period_us: Range<u64>,
    followed_trades: mpsc::UnboundedSender<FollowedTrade>,
    /// The requests without an answer, oldest first.
    unanswered: VecDeque<Request>,
    unanswered_count: usize,
    /// The submissions that `submissions` has returned.
    queued_count: usize,
}

impl OpenLoop<'_> {
    /// Is cancel-safe: a later call first submits again whatever had no answer.
    async fn drive_node(
        &mut self,
        node: MemberNode,
        http: Option<&Arc<HttpSubmitter>>,
    ) -> Result<(), MemberError> {
        let (mut answers, clock) = (FuturesOrdered::new(), self.clock);
        let mut resubmission_count = self.unanswered.len();
        loop {
            while let Some(Request { trades, .. }) = self.unanswered.get(answers.len()) {
                let answer = match http {
                    Some(http) => {
                        let (http, trades) = (http.clone(), trades.clone());
                        // A task of its own, so that a busy member's JSON can use several cores.
                        let task = tokio::spawn(async move { http.submit_trades(&trades).await });
                        let answer = AbortOnDropHandle::new(task).map(|result| result?);
                        answer.map_err(|error| MemberError::Api(format!("{error:#}"))).left_future()
                    }
                    None => {
                        let trades = trades.iter().map(|it| self.member.to_submitted_trade(it));
                        let acks = submit_to_node(&node, trades).await?.wait_for_acks();
                        acks.map_ok(|acks| (acks, false)).err_into().right_future()
                    }
                };
                answers.push_back(answer.map_ok(move |(acks, is_resubmission)| Answer {
                    acks,
                    time_us: clock.get_time_us(),
                    is_resubmission,
                }));
            }
            let next_tick_us = self.find_next_tick_us(http.is_some());
            let (gate, next_row) = (&self.member.row_gate, self.queued_count);
            let next_tick = async {
                clock.sleep_until_tick(next_tick_us.unwrap_or(0)).await;
                gate.wait_until_unblocked(next_row).await
            };
            tokio::select! {
                biased;
                Some(answer) = answers.next() => {
                    self.record_answer(answer?, resubmission_count > 0);
                    resubmission_count = resubmission_count.saturating_sub(1);
                }
                () = next_tick, if next_tick_us.is_some() => {
                    self.queue_due_trades(clock.get_time_us().max(next_tick_us.unwrap_or(0)));
                    // A full request takes milliseconds, for which the tasks that this one has woken may wait.
                    match self.unanswered.back().map(|it| it.trades.len()) {
                        Some(MAX_SUBMISSION_TRADES) => tokio::task::yield_now().await,
                        _ => tokio::task::consume_budget().await,
                    }
                }
                else => return Ok(()),
            }
        }
    }

    /// Returns `None` if no trade is left, or the next request must wait for an answer.
    fn find_next_tick_us(&mut self, uses_http: bool) -> Option<u64> {
        let mut time_us = self.member.plan.scale_time_us(self.submissions.peek()?.trade.time_us);
        if uses_http
            && let Some((oldest, newest)) = self.unanswered.front().zip(self.unanswered.back())
            && newest.trades.len() < MAX_SUBMISSION_TRADES
        {
            let gap_us = (newest.send_time_us - oldest.send_time_us) / HTTP_GAP_DIVISOR;
            time_us = time_us.max(newest.send_time_us + gap_us.saturating_sub(HTTP_GAP_SLACK_US));
        }
        let has_connection = !uses_http || self.unanswered.len() < MAX_HTTP_REQUESTS;
        (has_connection && self.has_capacity()).then(|| self.clock.round_to_tick(time_us))
    }

    fn has_capacity(&self) -> bool {
        let LoadCounters { submitted_count, answered_count, .. } = self.counters;
        self.unanswered_count < MAX_MEMBER_TRADES
            || submitted_count.load(Relaxed) < answered_count.load(Relaxed) + MAX_PROCESS_TRADES
    }

    fn queue_due_trades(&mut self, time_us: u64) {
        let (plan, mut trades, mut follow_ups) = (&self.member.plan, Vec::new(), Vec::new());
        let is_due = |it: &PlannedSubmission| plan.scale_time_us(it.trade.time_us) <= time_us;
        let max_count = self.member.row_gate.get_row_limit() - self.queued_count;
        while trades.len() < max_count.min(MAX_SUBMISSION_TRADES)
            && let Some(PlannedSubmission { trade, follow_up }) = self.submissions.next_if(is_due)
        {
            follow_ups.extend(follow_up.map(|it| (trades.len(), trade.time_us, it)));
            trades.push(ScheduledTrade { time_us: plan.scale_time_us(trade.time_us), ..trade });
        }
        tracing::trace!(
            member = %self.member.id,
            trade_count = trades.len(),
            delay_sum_us = trades.iter().map(|trade| time_us - trade.time_us).sum::<u64>(),
            "submitting"
        );
        self.counters.submitted_count.fetch_add(trades.len() as u64, Relaxed);
        self.unanswered_count += trades.len();
        self.queued_count += trades.len();
        self.unanswered.push_back(Request {
            trades: trades.into(),
            follow_ups,
            send_time_us: time_us,
        });
    }

    fn record_answer(&mut self, answer: Answer, follows_crash: bool) {
        let Answer { acks, time_us, is_resubmission } = answer;
        let Request { trades, follow_ups, .. } =
            self.unanswered.pop_front().expect("each answer has a request");
        self.member.row_gate.record_acks(self.queued_count - self.unanswered_count, &acks);
        self.unanswered_count -= trades.len();
        assert_eq!(acks.len(), trades.len(), "each trade must get one answer");
        self.counters.answered_count.fetch_add(acks.len() as u64, Relaxed);
        for (index, submission_time_us, follow_up) in follow_ups {
            if let TradeAck::Accepted(_) | TradeAck::Duplicate(_) = acks[index] {
                let trade_id = trades[index].trade_id;
                let trade = FollowedTrade { trade_id, submission_time_us, follow_up };
                // The receiver ends early only together with this loop.
                let _ = self.followed_trades.send(trade);
            }
        }
        let new_trades = trades.iter().map(|trade| self.member.to_submitted_trade(trade));
        let mut record = self.member.ack_record.lock();
        let [start, end] = [self.measured_period_us.start, self.measured_period_us.end]
            .map(|time_us| trades.partition_point(|trade| trade.time_us < time_us));
        if start < end {
            self.counters
                .max_ack_us
                .fetch_max(time_us.saturating_sub(trades[start].time_us), Relaxed);
            record.record_latencies(&trades[start..end], time_us);
        }
        // Requests on different connections have no order.
        if !self.member.plan.uses_http(self.member.id) {
            record.answers.record_order(&trades, &acks);
        }
        record.record_acks(new_trades.clone(), &acks, is_resubmission || follows_crash);
        let start_us = self.clock.get_start_time_ms() * 1000 + trades[0].time_us;
        self.member.record_trades(start_us, new_trades, acks);
    }
}
