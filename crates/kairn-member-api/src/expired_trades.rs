//! Answers the rows that name a pending trade whose date is outside the retention window.
//!
//! The ledger rejects every such row for its date, although the trade can still settle. The books have the
//! trade, so the node answers a repeat with `duplicate`, and holds the trade for a conflict.

use std::{collections::BTreeMap, time::Duration};

use kairn_member::{
    BookedTrade, Books, MemberNode, NewTrade, PendingTrade, request_order::RequestStart,
};
use kairn_protocol::{Instruction, TradeAck, TradeDate, TradeNumber, TradeRejection};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, timeout_at};

use super::{freshness::run_until_stopped, instructions::send_instructions};

const OUTSIDE_WINDOW: TradeAck = TradeAck::Rejected(TradeRejection::DateOutsideWindow);
/// The time for the look-up and the holds, if the request's own timeout leaves less.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) const UNKNOWN_REASON: &str = "trade_date is outside the retention window, and the node \
    could not look up or hold a pending trade with this trade_id in time; repeat the row";

/// A submission's trades, its conflict flag, and its start.
type Request<'a> = (&'a [NewTrade], bool, RequestStart);

#[derive(Clone, Copy)]
enum Verdict {
    Repeat(TradeNumber),
    /// It has the number of the trade if the row's conflict flag applies to it.
    Conflict(Option<TradeNumber>),
}

/// The rows of a submission that the books answer, by index.
#[derive(Default)]
pub(super) struct ExpiredRows(BTreeMap<usize, Verdict>);

impl ExpiredRows {
    /// Finds those of `trades`, which are sorted by date, that need not go to the outbox. There, a row could
    /// get its rejection when no request waits for it.
    pub async fn find_rows(node: &MemberNode, trades: &[NewTrade]) -> Self {
        let context = node.context();
        let retention_days = context.directory.get().parameters().retention_days;
        let compute_floor = |date: TradeDate| TradeDate(date.0.saturating_sub(retention_days));
        let today = TradeDate::from_time_ms(context.disk.environment.get_time_ms());
        // An ordinary submission must not wait for the books' lock.
        if trades.first().is_none_or(|trade| trade.trade_date >= compute_floor(today)) {
            return Self::default();
        }
        let floor = compute_floor(node.read_books(|books| books.checkpoint().date).await);
        let rows = trades.iter().copied().take_while(|trade| trade.trade_date < floor).enumerate();
        Self(find_verdicts(node, rows.collect()).await)
    }

    /// Returns the other `trades`, or `None` if those are all.
    pub fn list_other_trades(&self, trades: &[NewTrade]) -> Option<Vec<NewTrade>> {
        let others = trades.iter().enumerate().filter(|(index, _)| !self.0.contains_key(index));
        (!self.0.is_empty()).then(|| others.map(|(_, trade)| *trade).collect())
    }

    /// Holds the trades that these rows conflict with, and returns the rows' answers.
    pub async fn answer_rows(
        self,
        node: &MemberNode,
        (trades, holds_conflicts, start): Request<'_>,
        deadline: Instant,
    ) -> ExpiredAnswers {
        let context = node.context();
        let (mut acks, mut hold_indexes, mut numbers) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (index, verdict) in self.0 {
            let ack = match verdict {
                Verdict::Repeat(number) => TradeAck::Duplicate(number),
                Verdict::Conflict(_) => TradeAck::Rejected(TradeRejection::ConflictingTerms),
            };
            acks.insert(index, Some(ack));
            if let Verdict::Conflict(Some(number)) = verdict
                && holds_conflicts
                && !context.order.is_released_since(&start, trades[index].to_subject())
            {
                hold_indexes.push(index);
                numbers.push(number);
            }
        }
        if !numbers.is_empty() {
            let holds = send_instructions(node, (Instruction::Hold, start), numbers);
            match timeout_at(extend_deadline(deadline), holds).await {
                Ok(Ok(results)) => {
                    let held = hold_indexes.into_iter().zip(results).filter(|it| it.1.is_ok());
                    let ack = TradeAck::Rejected(TradeRejection::ConflictingTermsHeld);
                    acks.extend(held.map(|(index, _)| (index, Some(ack))));
                }
                _ => acks.extend(hold_indexes.into_iter().map(|index| (index, None))),
            }
        }
        ExpiredAnswers(acks)
    }
}

/// The answers of [`ExpiredRows`], by index. `None` is an unknown answer.
pub(super) struct ExpiredAnswers(BTreeMap<usize, Option<TradeAck>>);

impl ExpiredAnswers {
    /// Takes the `acks` of the other trades, and leaves one for each of `trades`. Returns the indexes of the
    /// rows whose answer is unknown although they are not queued.
    pub async fn merge_acks(
        mut self,
        node: &MemberNode,
        request @ (trades, ..): Request<'_>,
        acks: &mut Vec<Option<TradeAck>>,
        deadline: Instant,
    ) -> FxHashSet<usize> {
        if !self.0.is_empty() {
            let mut others = std::mem::take(acks).into_iter();
            let get_ack = |index| if self.0.contains_key(&index) { None } else { others.next()? };
            *acks = (0..trades.len()).map(get_ack).collect();
        }
        let rejected = (0..trades.len()).filter(|index| acks[*index] == Some(OUTSIDE_WINDOW));
        let rejected = Vec::from_iter(rejected.map(|index| (index, trades[index])));
        if !rejected.is_empty() {
            let caught_up =
                timeout_at(extend_deadline(deadline), node.context().wait_for_log_end());
            match run_until_stopped(node, caught_up).await {
                Some(Ok(Ok(_))) => {
                    let rows = ExpiredRows(find_verdicts(node, rejected).await);
                    self.0.extend(rows.answer_rows(node, request, deadline).await.0);
                }
                _ => self.0.extend(rejected.iter().map(|(index, _)| (*index, None))),
            }
        }
        self.0.iter().for_each(|(index, ack)| acks[*index] = *ack);
        self.0.into_iter().filter(|(_, ack)| ack.is_none()).map(|(index, _)| index).collect()
    }
}

fn extend_deadline(deadline: Instant) -> Instant {
    deadline.max(Instant::now() + MIN_TIMEOUT)
}

async fn find_verdicts(
    node: &MemberNode,
    rows: Vec<(usize, NewTrade)>,
) -> BTreeMap<usize, Verdict> {
    if rows.is_empty() {
        return BTreeMap::new();
    }
    let search = move |books: &Books| {
        let dates = FxHashSet::from_iter(rows.iter().map(|(_, row)| row.trade_date));
        let ids = FxHashSet::from_iter(rows.iter().map(|(_, row)| row.trade_id));
        let pending =
            books.iter_pending(TradeNumber(0)).filter(|PendingTrade { trade, .. }| {
                dates.contains(&trade.trade_date) && ids.contains(&trade.trade_id)
            });
        let pending =
            FxHashMap::from_iter(pending.map(|it| ((it.trade.trade_date, it.trade.trade_id), it)));
        let verdicts = rows.iter().filter_map(|(index, row)| {
            Some((*index, decide_row(books, row, pending.get(&(row.trade_date, row.trade_id))?)?))
        });
        verdicts.collect()
    };
    node.scan_books(search).await
}

/// Returns `None` for a match, which only the ledger can record. Without it, the trade cannot settle.
fn decide_row(books: &Books, row: &NewTrade, pending: &PendingTrade) -> Option<Verdict> {
    let BookedTrade { number, terms, is_own_submission, .. } = pending.trade;
    if row.terms == terms {
        return (!books.awaits_own_record(pending)).then_some(Verdict::Repeat(number));
    }
    let can_hold = !is_own_submission && row.terms.counterparty == terms.counterparty;
    Some(Verdict::Conflict(can_hold.then_some(number)))
}
