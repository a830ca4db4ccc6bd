//! Withdraws the queued trades that a cancellation names during a pause. It needs rules 5.
//!
//! Such a trade has no number to instruct, and could be accepted and settle right after the pause. The
//! ledger rejects its row instead, and every later one with its id. That is final, so a hold fails.

use kairn_protocol::{Instruction, RULES_5, TradeNumber};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::timeout;

use super::{error::ApiError, state::NETWORK_TIMEOUT, trade_references::NOT_PENDING};
use crate::{
    Books, MemberNode, NewTrade,
    outbox::{RowId, withdraw_rows},
    request_order::{RequestStart, TradeSubject},
};

pub(super) const HOLD_OF_QUEUED: &str = "the trade is still queued, so it cannot be held; cancel it, \
    or stop funding until it is accepted";

/// What an instruction applies to.
#[derive(Clone, Copy)]
pub(super) enum SelectedTrade {
    Pending(TradeNumber),
    Queued(TradeSubject),
}

pub(super) type Selection = Vec<Result<SelectedTrade, &'static str>>;

/// The rows without an answer that a request may withdraw, each with its conflict flag.
#[derive(Default)]
pub(super) struct QueuedTrades(Vec<(NewTrade, bool)>);

impl QueuedTrades {
    /// Returns the rows that satisfy `is_selected`, if `instruction` concerns queued trades now. The books
    /// then have each trade that left the outbox earlier.
    pub async fn find_rows(
        node: &MemberNode,
        (instruction, start): (Instruction, RequestStart),
        is_selected: impl Fn(&NewTrade) -> bool + Send + 'static,
    ) -> Result<Self, ApiError> {
        let context = node.context();
        if instruction == Instruction::Release
            || !context.role.get_state().has_rules_4()
            || node.get_outbox_status().trade_count == 0
        {
            return Ok(Self::default());
        }
        let network = node.client().get_network().await?;
        if !network.is_paused || network.rules_version < RULES_5 {
            return Ok(Self::default());
        }
        let (order, rows) = (context.order.clone(), context.outbox.iter_trades());
        let position = order.get_position(&start, node.node_epoch())?;
        // A delayed request must not withdraw a trade that was submitted again since an earlier withdrawal.
        let rows = rows.filter(move |(trade, _)| {
            is_selected(trade)
                && order.check_submission([trade.to_subject()].into_iter(), position).is_ok()
        });
        let rows = context.disk.environment.run_blocking(move || rows.collect()).await;
        let caught_up = timeout(NETWORK_TIMEOUT, context.wait_for_log_end()).await;
        caught_up
            .map_err(|_| ApiError::unavailable("the member node is reading its event stream"))??;
        Ok(Self(rows))
    }

    pub fn iter_trades(&self) -> impl Iterator<Item = NewTrade> {
        self.0.iter().map(|(trade, _)| *trade)
    }

    /// Withdraws the queued trades of `selection`. Those that remain `Queued` are withdrawn. The
    /// network may have accepted one meanwhile, which is then `Pending`.
    pub async fn withdraw_selected(
        self,
        node: &MemberNode,
        (instruction, start): (Instruction, RequestStart),
        selection: &mut Selection,
    ) -> Result<(), ApiError> {
        if instruction == Instruction::Hold {
            let queued =
                selection.iter_mut().filter(|it| matches!(it, Ok(SelectedTrade::Queued(_))));
            queued.for_each(|selected| *selected = Err(HOLD_OF_QUEUED));
            return Ok(());
        }
        let subjects =
            FxHashSet::from_iter(selection.iter().filter_map(|selected| match selected {
                Ok(SelectedTrade::Queued(subject)) => Some(*subject),
                _ => None,
            }));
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
        let result = timeout(NETWORK_TIMEOUT, withdrawal).await.map_err(|_| {
            ApiError::outcome_unknown("some queued trades have no answer; repeat the request")
        })?;
        let withdrawn = result.map_err(ApiError::outcome_unknown)?;
        let pending = node.read_books(move |books| find_numbers(books, &subjects)).await;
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

/// Returns the number of each pending trade among `subjects`.
pub(super) fn find_numbers(
    books: &Books,
    subjects: &FxHashSet<TradeSubject>,
) -> FxHashMap<TradeSubject, TradeNumber> {
    let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
    let numbers = trades.map(|it| (TradeSubject::new(it.trade_date, &it.trade_id), it.number));
    numbers.filter(|(subject, _)| subjects.contains(subject)).collect()
}
