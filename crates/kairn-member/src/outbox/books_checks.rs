//! Looks up in the books the rows that wait, and those whose date the ledger has rejected.
//!
//! No row waits for the first lookup, so lagging books delay no signature.

use std::{collections::BTreeMap, time::Duration};

use kairn_outbox::{ExpiredRow, KnownTrade, NewTrade};
use kairn_protocol::{
    Command, NodeEpoch, RecordedCommand, TradeAck, TradeDate, TradeInstruction, TradeKey,
    TradeReference, TradeRejection,
};
use tokio::time::{Instant, sleep};

use crate::{
    BookedTrade, Books, MemberError,
    context::{Context, MAX_INLINE_LOOKUPS},
};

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

fn convert_trade(booked: BookedTrade) -> KnownTrade {
    let BookedTrade {
        number, trade_date, trade_id, terms, optional_terms, is_own_submission, ..
    } = booked;
    let mut known = KnownTrade::new(number, NewTrade { trade_date, trade_id, terms });
    known.optional_terms = optional_terms.map(Box::new);
    known.is_own_submission = is_own_submission;
    known
}

fn find_pending_trade(books: &Books, (date, key): (TradeDate, TradeKey)) -> Option<KnownTrade> {
    // A child stands for its root, which may have left the books.
    let pending = books.iter_family(date, key).min_by_key(|it| it.trade.number)?;
    let mut known = convert_trade(books.find_root(pending.trade.number)?);
    known.awaits_match = books.awaits_own_record(&pending);
    Some(known)
}

async fn check_waiting_rows(context: &Context) {
    loop {
        let end_serial = context.outbox.read(|state| state.get_next_serial());
        sleep(CHECK_INTERVAL).await;
        while let Some(ids) =
            context.outbox.update(|it| it.take_unchecked_ids(end_serial, MAX_INLINE_LOOKUPS))
        {
            let mut trades = Vec::new();
            if !ids.is_empty() {
                // Books that have gone back may lack a trade.
                context.wait_for_progress(|progress| progress.is_current()).await;
                let keys = Vec::from_iter(ids.iter().map(|(date, id)| (*date, id.compute_key())));
                let find_trades = |books: &Books| {
                    keys.into_iter().filter_map(|id| find_pending_trade(books, id)).collect()
                };
                trades = context.look_up_trades(ids.len(), find_trades).await;
            }
            context.outbox.update(|state| state.handle_booked_trades(trades, Instant::now()));
            tokio::task::yield_now().await;
        }
    }
}

/// Returns the row's result, and the hold or dispute that the ledger lacks for it, if any.
fn decide_expired_row(
    books: &Books,
    expired: &ExpiredRow,
) -> (TradeAck, Option<(TradeReference, TradeInstruction)>) {
    let NewTrade { trade_date, trade_id, .. } = expired.row.trade;
    let pending = find_pending_trade(books, (trade_date, trade_id.compute_key()));
    let find_final_trade = || {
        let mut trades = books.list_late_trades(trade_id.compute_key()).into_iter();
        let late = trades.find(|it| it.trade.trade_date == trade_date)?;
        Some(convert_trade(late.root.unwrap_or(late.trade)))
    };
    let find_missing_item = |number, instruction| {
        let mut family = books.iter_family(trade_date, trade_id.compute_key());
        let is_missing = family.any(|pending| {
            let mut record = books.get_instruction_record(pending.trade.number);
            record.apply_instruction(instruction, expired.version);
            !books.is_split(pending.trade.number)
                && record != books.get_instruction_record(pending.trade.number)
        });
        is_missing.then_some((TradeReference::Number(number), instruction))
    };
    match pending.or_else(find_final_trade).filter(|known| known.number < expired.end_number) {
        Some(known) if !known.has_terms_of(&expired.row) => {
            let item = find_missing_item(known.number, TradeInstruction::Dispute);
            (
                TradeAck::Rejected(TradeRejection::ConflictingTerms),
                item.filter(|_| known.is_disputed_by(&expired.row)),
            )
        }
        // Only the ledger can record a match. Without it, the trade cannot settle.
        Some(known) if !known.awaits_match => {
            let item = find_missing_item(known.number, TradeInstruction::Hold);
            (TradeAck::Duplicate(known.number), item.filter(|_| expired.row.is_held))
        }
        _ => (TradeAck::Rejected(TradeRejection::DateOutsideWindow), None),
    }
}

/// Keeps the rows among `recorded` for which another process has yet to hold a trade, so that this node does so if it
/// takes over. The books must have applied `recorded`.
pub(crate) async fn adopt_expired_rows(context: &Context, recorded: &[RecordedCommand]) {
    let role = context.role.get_state();
    let is_own =
        |sequence| role.check_active().is_ok() && NodeEpoch::from_sequence(sequence) == role.epoch;
    for recorded in recorded.iter().filter(|it| !is_own(it.command.sequence)) {
        let mut rows = ExpiredRow::list_recorded(recorded);
        if !rows.is_empty() {
            let books = context.books.read().await;
            rows.retain(|row| decide_expired_row(&books, row).1.is_some());
            context.outbox.update(|state| {
                rows.into_iter()
                    .for_each(|row| state.adopt_expired_row(row, recorded.command.sequence));
            });
        }
    }
}

/// The ledger compares such a row with no trade, although a pending trade with its id can still settle. A node that is
/// not active keeps the row until the books show its hold.
async fn answer_expired_rows(context: &Context) -> Result<(), MemberError> {
    loop {
        let rows = context.outbox.update(|state| state.list_expired_rows(ROWS_PER_READ));
        if rows.is_empty() {
            context.outbox.rows_expired.notified().await;
            continue;
        }
        context.wait_for_books().await?;
        let decide_rows = |books: &Books| {
            Vec::from_iter(rows.into_iter().map(|row| (decide_expired_row(books, &row), row)))
        };
        let (mut instructed, mut results) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), Vec::new());
        for ((ack, item), expired) in context.read_books(decide_rows).await {
            match item {
                Some(item) => {
                    instructed.entry(expired.version).or_default().extend([(item, (expired, ack))])
                }
                None => results.push((expired, ack)),
            }
        }
        let mut is_finished = true;
        for (version, (items, rows)) in instructed {
            match context
                .send_versioned_command(Command::InstructTrades(items), None, version)
                .await?
            {
                true => results.extend(rows),
                false => is_finished = false,
            }
        }
        context.outbox.update(|state| state.finish_expired_rows(results, Instant::now()));
        if !is_finished {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
