//! Finds a conflicting row that cannot be ordered against a release of its trade.
//!
//! With its conflict flag, the row could undo a later release. Without it, a trade that was disputed after
//! its release would settle. So the request that would send the row fails, and its caller decides.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::timeout;

use crate::{
    BookedTrade, Books, MemberError, NewTrade,
    context::Context,
    outbox::RowId,
    request_order::{RequestStart, TradeSubject},
};

/// How long a promotion waits for the books to show the releases of other nodes.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The row that would match each trade which may have been released.
type MatchingRows = FxHashMap<TradeSubject, RowId>;

/// Checks the flagged `trades` of a repeated submission, if this process has not recorded every release
/// since its first attempt.
pub(crate) async fn check_repeated_rows(
    context: &Context,
    trades: &[NewTrade],
    start: RequestStart,
    books_timeout: Duration,
) -> Result<(), MemberError> {
    let (role, order) = (context.role.get_state(), context.order.clone());
    if !role.has_rules_4() || !order.has_unrecorded_releases(&start, role.epoch) {
        return Ok(());
    }
    role.check_active()?;
    // A stale token gets its own error, after which the client repeats the request.
    order.get_position(&start, role.epoch)?;
    let caught_up = async {
        context.wait_for_progress(|progress| progress.cursor >= role.claim_index).await;
        context.wait_for_books().await
    };
    timeout(books_timeout, caught_up).await.map_err(|_| MemberError::BooksBehind)??;
    let is_selected = move |subject, is_held: bool| {
        // The release of a trade that is still held may be in flight.
        !order.is_released_since(&start, subject) && (!is_held || order.may_have_released(subject))
    };
    let released = context.read_books(move |books| list_released_trades(books, is_selected)).await;
    match find_conflict(&released, trades.iter().copied()) {
        Some(trade) => Err(MemberError::RepeatConflictsWithRelease(describe_trade(&trade))),
        None => Ok(()),
    }
}

/// Checks the rows that the promotion of a node which is not active would send.
pub(crate) async fn check_inherited_rows(context: &Context) -> Result<(), MemberError> {
    if context.outbox.get_status(&context.client).trade_count == 0 {
        return Ok(());
    }
    let caught_up = timeout(PROMOTION_TIMEOUT, context.wait_for_log_end()).await;
    caught_up.map_err(|_| MemberError::BooksBehind)??;
    let rows = context.outbox.iter_trades().filter_map(|(trade, flag)| flag.then_some(trade));
    let released =
        context.read_books(|books| list_released_trades(books, |_, is_held| !is_held)).await;
    match context.disk.environment.run_blocking(move || find_conflict(&released, rows)).await {
        Some(trade) => Err(MemberError::QueuedRowConflictsWithRelease(describe_trade(&trade))),
        None => Ok(()),
    }
}

/// The books keep only which pending trades have had an instruction, so each of those counts.
/// `is_selected` also gets whether the member holds the trade.
fn list_released_trades(
    books: &Books,
    is_selected: impl Fn(TradeSubject, bool) -> bool,
) -> MatchingRows {
    let rows = books.iter_instructions().filter_map(|(number, instructions)| {
        let BookedTrade { trade_date, trade_id, terms, is_own_submission, .. } =
            books.find_pending(number)?.trade;
        let row = RowId::new(&NewTrade { trade_date, trade_id, terms }, true);
        // A row holds only a trade that the counterparty submitted.
        (!is_own_submission && is_selected(row.subject, instructions.own.is_held))
            .then_some((row.subject, row))
    });
    rows.collect()
}

fn find_conflict(
    released: &MatchingRows,
    mut trades: impl Iterator<Item = NewTrade>,
) -> Option<NewTrade> {
    if released.is_empty() {
        return None;
    }
    trades.find(|trade| {
        let row = RowId::new(trade, true);
        released.get(&row.subject).is_some_and(|matching_row| row.is_conflict_with(matching_row))
    })
}

fn describe_trade(trade: &NewTrade) -> String {
    format!("{:?} of {}", trade.trade_id.as_str(), trade.trade_date)
}
