//! Looks up in the books the rows that wait, and those whose date the ledger has rejected.
//!
//! No row waits for the first lookup, so lagging books delay no signature.

use std::{collections::BTreeMap, time::Duration};

use kairn_outbox::{ExpiredRow, KnownTrade, NewTrade};
use kairn_protocol::{
    Command, TradeAck, TradeDate, TradeId, TradeInstruction, TradeReference, TradeRejection,
};
use tokio::time::{Instant, sleep};

use crate::{BookedTrade, Books, MemberError, context::Context};

/// A row is looked up once it has waited for one to two of these.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The books do not advance while this many rows are looked up.
const ROWS_PER_READ: usize = 1 << 14;

pub(crate) async fn compare_rows_with_books(context: &Context) -> Result<(), MemberError> {
    tokio::select! {
        biased;
        result = answer_expired_rows(context) => result,
        () = check_waiting_rows(context) => Ok(()),
    }
}

fn convert_trade(books: &Books, booked: BookedTrade) -> KnownTrade {
    let BookedTrade { number, trade_date, trade_id, terms, is_own_submission } = booked;
    let mut known = KnownTrade::new(number, NewTrade { trade_date, trade_id, terms });
    known.optional_terms = books.get_optional_terms(number).map(Box::new);
    known.is_own_submission = is_own_submission;
    known
}

fn find_pending_trade(books: &Books, (date, trade_id): (TradeDate, TradeId)) -> Option<KnownTrade> {
    let pending = books.find_pending_by_key(date, trade_id.compute_key())?;
    let mut known = convert_trade(books, pending.trade);
    known.awaits_match = books.awaits_own_record(&pending);
    Some(known)
}

async fn check_waiting_rows(context: &Context) {
    loop {
        let end_serial = context.outbox.read(|state| state.get_next_serial());
        sleep(CHECK_INTERVAL).await;
        while let Some(ids) =
            context.outbox.update(|it| it.take_unchecked_ids(end_serial, ROWS_PER_READ))
        {
            let mut trades = Vec::new();
            if !ids.is_empty() {
                // Books that have gone back may lack a trade.
                context.wait_for_progress(|progress| progress.is_current()).await;
                let find_trades = |books: &Books| {
                    ids.into_iter().filter_map(|id| find_pending_trade(books, id)).collect()
                };
                trades = context.read_books(find_trades).await;
            }
            context.outbox.update(|state| state.handle_booked_trades(trades, Instant::now()));
        }
    }
}

/// Returns the row's result, and the trade that it disputes, if any.
fn decide_expired_row(books: &Books, expired: &ExpiredRow) -> (TradeAck, Option<TradeReference>) {
    let NewTrade { trade_date, trade_id, .. } = expired.row.trade;
    let pending = find_pending_trade(books, (trade_date, trade_id));
    let is_pending = pending.is_some();
    let find_final_trade = || {
        let mut trades = books.list_late_trades(trade_id.compute_key()).into_iter();
        Some(convert_trade(books, trades.find(|it| it.trade.trade_date == trade_date)?.trade))
    };
    match pending.or_else(find_final_trade).filter(|known| known.number < expired.end_number) {
        Some(known) if !known.has_terms_of(&expired.row) => {
            let is_disputed = is_pending && known.is_disputed_by(&expired.row);
            let reference = is_disputed.then_some(TradeReference::Number(known.number));
            (TradeAck::Rejected(TradeRejection::ConflictingTerms), reference)
        }
        // Only the ledger can record a match. Without it, the trade cannot settle.
        Some(known) if !known.awaits_match => (TradeAck::Duplicate(known.number), None),
        _ => (TradeAck::Rejected(TradeRejection::DateOutsideWindow), None),
    }
}

/// The ledger compares such a row with no trade, although a pending trade with its id can still settle.
async fn answer_expired_rows(context: &Context) -> Result<(), MemberError> {
    loop {
        context.wait_until_acting().await;
        let rows = context.outbox.update(|state| state.list_expired_rows(ROWS_PER_READ));
        if rows.is_empty() {
            context.outbox.rows_expired.notified().await;
            continue;
        }
        context.wait_for_books().await?;
        let decide_rows = |books: &Books| {
            Vec::from_iter(rows.into_iter().map(|row| (decide_expired_row(books, &row), row)))
        };
        let (mut instructions, mut results) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for ((ack, disputed), expired) in context.read_books(decide_rows).await {
            let item = match ack {
                TradeAck::Duplicate(number) if expired.row.is_held => {
                    Some((TradeReference::Number(number), TradeInstruction::Hold))
                }
                _ => disputed.map(|trade| (trade, TradeInstruction::Dispute)),
            };
            item.into_iter()
                .for_each(|item| instructions.entry(expired.version).or_default().push(item));
            results.push((expired, ack));
        }
        let mut has_applied = true;
        for (version, items) in instructions {
            let command = Command::InstructTrades(items);
            has_applied &= context.send_versioned_command(command, None, version).await?;
        }
        if has_applied {
            context.outbox.update(|state| state.finish_expired_rows(results, Instant::now()));
        } else {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
