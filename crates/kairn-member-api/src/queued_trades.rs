//! Withdraws the queued trades that a cancellation names during a pause.
//!
//! Such a trade has no number to instruct, and could be accepted and settle right after the pause. The
//! ledger rejects its row instead, and every later one with its id. That is final.

use kairn_member::{
    Books, MemberNode, NewTrade,
    outbox::{RowId, withdraw_rows},
    request_order::{RequestStart, TradeSubject},
};
use kairn_protocol::{MemberId, TradeDate, TradeId, TradeNumber};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{error::ApiError, freshness::wait_while_running, state::NETWORK_TIMEOUT};

pub(super) const NOT_PENDING: &str = "the member has no such pending trade";
pub(super) const STILL_QUEUED: &str = "the trade is still queued";

pub(super) type DatedId = (TradeDate, TradeId);

/// What an instruction applies to.
#[derive(Clone, Copy)]
pub(super) enum SelectedTrade {
    Pending(TradeNumber),
    /// A trade that the network has not accepted.
    Queued(TradeSubject),
}

pub(super) type Selection = Vec<Result<SelectedTrade, &'static str>>;

/// The rows without an answer that a request may withdraw, each with its conflict flag.
#[derive(Default)]
pub(super) struct QueuedTrades(Vec<(NewTrade, bool)>);

impl QueuedTrades {
    /// Returns the rows that satisfy `is_selected`, if they can be withdrawn now. The books
    /// then have each trade that left the outbox earlier.
    pub async fn find_rows(
        node: &MemberNode,
        start: RequestStart,
        is_selected: impl Fn(&NewTrade) -> bool + Send + 'static,
    ) -> Result<Self, ApiError> {
        let context = node.context();
        if node.get_outbox_status().trade_count == 0 {
            return Ok(Self::default());
        }
        if !node.client().get_network().await?.is_paused {
            return Ok(Self::default());
        }
        let (order, rows) = (context.order.clone(), context.outbox.iter_trades());
        let position = order.get_position(&start, node.node_epoch())?;
        let later_trades = order.collect_later_trades(&start, node.node_epoch())?;
        // A delayed request must not withdraw a trade that was submitted since, or again after a withdrawal.
        let rows = rows.filter(move |(trade, _)| {
            is_selected(trade)
                && !later_trades.contains(&trade.to_subject())
                && order.check_submission([trade.to_subject()].into_iter(), position).is_ok()
        });
        let rows = context.disk.environment.run_blocking(move || rows.collect()).await;
        context.order.check_barrier_floor(position)?;
        wait_for_accepted_trades(node).await.map(|()| Self(rows))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ids(&self) -> Vec<DatedId> {
        self.0.iter().map(|(trade, _)| (trade.trade_date, trade.trade_id)).collect()
    }

    /// Withdraws the queued trades of `selection`. Those that remain `Queued` are withdrawn. The
    /// network may have accepted one meanwhile, which is then `Pending`.
    pub async fn withdraw_selected(
        self,
        node: &MemberNode,
        start: RequestStart,
        counterparty: Option<MemberId>,
        selection: &mut Selection,
    ) -> Result<(), ApiError> {
        let subjects = collect_queued_subjects(selection);
        if subjects.is_empty() {
            return Ok(());
        }
        let rows =
            self.0.iter().map(|(trade, holds_conflicts)| RowId::new(trade, *holds_conflicts));
        let rows = rows.filter(|row| subjects.contains(&row.subject)).collect();
        let context = node.context();
        let withdrawal = async {
            let withdrawn = withdraw_rows(context, rows, start.arrival).await?;
            context.wait_for_log_end().await.map(|_| withdrawn)
        };
        let result =
            wait_while_running(node, NETWORK_TIMEOUT, withdrawal).await.ok_or_else(|| {
                ApiError::outcome_unknown("some queued trades have no answer; repeat the request")
            })?;
        let withdrawn = result.map_err(ApiError::outcome_unknown)?;
        let pending =
            node.scan_books(move |books| find_numbers(books, &subjects, counterparty)).await;
        for selected in selection {
            if let Ok(SelectedTrade::Queued(subject)) = *selected {
                match pending.get(&subject) {
                    Some(number) => *selected = Ok(SelectedTrade::Pending(*number)),
                    None if withdrawn.contains(&subject) => {}
                    None => *selected = Err(NOT_PENDING),
                }
            }
        }
        Ok(())
    }
}

pub(super) fn collect_queued_subjects(selection: &Selection) -> FxHashSet<TradeSubject> {
    FxHashSet::from_iter(selection.iter().filter_map(|selected| match selected {
        Ok(SelectedTrade::Queued(subject)) => Some(*subject),
        _ => None,
    }))
}

/// Waits until the books have each trade that is accepted now.
pub(super) async fn wait_for_accepted_trades(node: &MemberNode) -> Result<(), ApiError> {
    let caught_up =
        wait_while_running(node, NETWORK_TIMEOUT, node.context().wait_for_log_end()).await;
    caught_up
        .ok_or_else(|| ApiError::unavailable("the member node is reading its event stream"))??;
    Ok(())
}

/// Returns the number of each pending trade among `subjects`, with `counterparty` if that is present.
pub(super) fn find_numbers(
    books: &Books,
    subjects: &FxHashSet<TradeSubject>,
    counterparty: Option<MemberId>,
) -> FxHashMap<TradeSubject, TradeNumber> {
    let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
    let trades = trades.filter(|it| counterparty.is_none_or(|id| id == it.terms.counterparty));
    let numbers = trades.map(|it| (TradeSubject::new(it.trade_date, &it.trade_id), it.number));
    numbers.filter(|(subject, _)| subjects.contains(subject)).collect()
}
