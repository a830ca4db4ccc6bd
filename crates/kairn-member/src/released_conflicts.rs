//! Finds a conflicting row that cannot be ordered against a release of its trade.
//!
//! With its conflict flag, the row could undo a later release. Without it, a trade that was disputed after
//! its release would settle. So the request that would send the row fails, and its caller decides.

use std::time::Duration;

use kairn_protocol::{Command, Instruction, LogIndex, Outcome, RecordedCommand, TradeNumber};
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
pub async fn check_repeated_rows(
    context: &Context,
    trades: &[NewTrade],
    start: RequestStart,
    books_timeout: Duration,
) -> Result<(), MemberError> {
    let (role, order) = (context.role.get_state(), context.order.clone());
    if !order.has_unrecorded_releases(&start, role.epoch) {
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

/// Checks the rows that the promotion of a node which is not active would send. The outbox then records
/// the further releases, for [`apply_late_releases`].
pub async fn check_inherited_rows(context: &Context) -> Result<(), MemberError> {
    if context.outbox.get_status(&context.client).trade_count == 0 {
        return Ok(());
    }
    let caught_up = timeout(PROMOTION_TIMEOUT, context.wait_for_log_end()).await;
    caught_up.map_err(|_| MemberError::BooksBehind)??;
    // A release that the outbox has seen by now is in the books, which are read below.
    context.outbox.update(|outbox| outbox.late_releases = Some(Default::default()));
    let rows = context.outbox.iter_trades().filter_map(|(trade, flag)| flag.then_some(trade));
    let released =
        context.read_books(|books| list_released_trades(books, |_, is_held| !is_held)).await;
    match context.disk.environment.run_blocking(move || find_conflict(&released, rows)).await {
        Some(trade) => Err(MemberError::QueuedRowConflictsWithRelease(describe_trade(&trade))),
        None => Ok(()),
    }
}

/// Keeps the inherited rows from holding a trade that the previous node released between
/// [`check_inherited_rows`] and the claim at `claim_index`. A node that is not active queues no row, so
/// such a release is later than each of them.
pub async fn apply_late_releases(
    context: &Context,
    claim_index: LogIndex,
) -> Result<(), MemberError> {
    if context.outbox.read(|outbox| outbox.late_releases.is_none()) {
        return Ok(());
    }
    context.wait_for_progress(|progress| progress.cursor >= claim_index).await;
    let numbers = context.outbox.update(|outbox| outbox.late_releases.take()).unwrap_or_default();
    let list_rows = move |books: &Books| -> MatchingRows {
        let rows = numbers.into_iter().filter_map(|number| find_matching_row(books, number));
        rows.map(|row| (row.subject, row)).collect()
    };
    let released = context.read_books(list_rows).await;
    if !released.is_empty() {
        context
            .outbox
            .update(|outbox| outbox.clear_conflict_flags(|it| is_conflict(&released, it)));
        // Otherwise a restart after the promotion's answer would send the rows with their flags.
        context.outbox.flush().await?;
    }
    Ok(())
}

/// A `Release` without a request key does not count, because a node sends such a command by itself.
pub fn list_back_office_releases(recorded: &RecordedCommand) -> Vec<TradeNumber> {
    let Outcome::Applied(receipt) = &recorded.outcome else { return Vec::new() };
    match recorded.command.decode_payload() {
        Ok((Command::Release { trade }, Some(_))) => vec![trade],
        Ok((Command::Instruct { instruction: Instruction::Release, trades }, _)) => {
            receipt.select_instructed(&trades).collect()
        }
        _ => Vec::new(),
    }
}

/// The books keep only which pending trades have had an instruction, so each of those counts.
/// `is_selected` also gets whether the member holds the trade.
fn list_released_trades(
    books: &Books,
    is_selected: impl Fn(TradeSubject, bool) -> bool,
) -> MatchingRows {
    let rows = books.iter_instructions().filter_map(|(number, instructions)| {
        let row = find_matching_row(books, number)?;
        is_selected(row.subject, instructions.own.is_held).then_some((row.subject, row))
    });
    rows.collect()
}

/// Returns `None` unless the trade is pending and the counterparty submitted it. A row holds no other.
fn find_matching_row(books: &Books, number: TradeNumber) -> Option<RowId> {
    let BookedTrade { trade_date, trade_id, terms, is_own_submission, .. } =
        books.find_pending(number)?.trade;
    (!is_own_submission).then(|| RowId::new(&NewTrade { trade_date, trade_id, terms }, true))
}

fn find_conflict(
    released: &MatchingRows,
    mut trades: impl Iterator<Item = NewTrade>,
) -> Option<NewTrade> {
    if released.is_empty() {
        return None;
    }
    trades.find(|trade| is_conflict(released, trade))
}

fn is_conflict(released: &MatchingRows, trade: &NewTrade) -> bool {
    let row = RowId::new(trade, true);
    released.get(&row.subject).is_some_and(|matching_row| row.is_conflict_with(matching_row))
}

fn describe_trade(trade: &NewTrade) -> String {
    format!("{:?} of {}", trade.trade_id.as_str(), trade.trade_date)
}
