//! Looks up in the books the rows that wait, and those whose date the ledger has rejected.
//!
//! No row waits for the first lookup, so lagging books delay no signature.

use std::{collections::BTreeMap, time::Duration};

use kairn_outbox::{ExpiredRow, KnownTrade, NewTrade};
use kairn_protocol::{
    Command, NodeEpoch, RecordedCommand, RequestVersion, TermsDigest, TradeAck, TradeDate,
    TradeInstruction, TradeKey, TradeNumber, TradeReference, TradeRejection,
};
use tokio::time::{Instant, sleep};

use crate::{
    BookedTrade, Books, MAX_KEYED_INSTRUCTIONS, MemberError,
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

/// What the ledger must apply before a row gets its result.
#[derive(Default)]
struct MissingRequests {
    /// A hold or a dispute, with its version.
    instruction: Option<(RequestVersion, (TradeReference, TradeInstruction))>,
    matches: Vec<(TradeNumber, TermsDigest)>,
}

impl MissingRequests {
    fn is_empty(&self) -> bool {
        self.instruction.is_none() && self.matches.is_empty()
    }
}

/// Returns the result that the row would have got within the retention window.
fn decide_expired_row(books: &Books, expired: &ExpiredRow) -> (TradeAck, MissingRequests) {
    let NewTrade { trade_date, trade_id, terms } = expired.row.trade;
    let key = trade_id.compute_key();
    let pending = find_pending_trade(books, (trade_date, key));
    let find_final_trade = || {
        let mut trades = books.list_late_trades(key).into_iter();
        let late = trades.find(|it| it.trade.trade_date == trade_date)?;
        Some(convert_trade(late.root.unwrap_or(late.trade)))
    };
    let iter_parts =
        || books.iter_family(trade_date, key).filter(|it| !books.is_split(it.trade.number));
    let find_missing_item = |number, instruction, version| {
        let is_missing = iter_parts().any(|pending| {
            let mut record = books.get_instruction_record(pending.trade.number);
            record.apply_instruction(instruction, version);
            record != books.get_instruction_record(pending.trade.number)
        });
        is_missing.then_some((version, (TradeReference::Number(number), instruction)))
    };
    match pending.or_else(find_final_trade).filter(|known| known.number < expired.end_number) {
        Some(known) if !known.has_terms_of(&expired.row) => {
            let item = find_missing_item(known.number, TradeInstruction::Dispute, expired.version);
            let instruction = item.filter(|_| known.is_disputed_by(&expired.row));
            (
                TradeAck::Rejected(TradeRejection::ConflictingTerms),
                MissingRequests { instruction, matches: Vec::new() },
            )
        }
        Some(known) => {
            let hold_version =
                books.find_hold_version(terms.counterparty, (expired.version, expired.row.is_held));
            let instruction = hold_version.and_then(|version| {
                find_missing_item(known.number, TradeInstruction::Hold, version)
            });
            let unmatched =
                iter_parts().filter(|it| books.awaits_own_record(it) && it.is_unmatched);
            let matches = unmatched.filter_map(|it| {
                Some((it.trade.number, books.compute_terms_digest(it.trade.number)?))
            });
            (
                TradeAck::Duplicate(known.number),
                MissingRequests { instruction, matches: matches.collect() },
            )
        }
        None => (TradeAck::Rejected(TradeRejection::DateOutsideWindow), MissingRequests::default()),
    }
}

/// Keeps the rows among `recorded` for which another process has yet to hold or match a trade, so that this node does so if it
/// takes over. The books must have applied `recorded`.
pub(crate) async fn adopt_expired_rows(context: &Context, recorded: &[RecordedCommand]) {
    let role = context.role.get_state();
    let is_own =
        |sequence| role.check_active().is_ok() && NodeEpoch::from_sequence(sequence) == role.epoch;
    for recorded in recorded.iter().filter(|it| !is_own(it.command.sequence)) {
        let mut rows = ExpiredRow::list_recorded(recorded);
        if !rows.is_empty() {
            let books = context.books.read().await;
            rows.retain(|row| !decide_expired_row(&books, row).1.is_empty());
            context.outbox.update(|state| {
                rows.into_iter()
                    .for_each(|row| state.adopt_expired_row(row, recorded.command.sequence));
            });
        }
    }
}

/// The ledger compares such a row with no trade, although a pending trade with its id can still settle. A node that is
/// not active keeps the row until the books show its hold or its match.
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
        let (mut instructions, mut matches) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut results, mut requested_results) = (Vec::new(), Vec::new());
        for ((ack, missing), expired) in context.read_books(decide_rows).await {
            if missing.is_empty() {
                results.push((expired, ack));
                continue;
            }
            if let Some((version, item)) = missing.instruction {
                instructions.entry(version).or_default().push(item);
            }
            matches.entry(expired.version).or_default().extend(missing.matches);
            requested_results.push((expired, ack));
        }
        // The holds come first, so that no match makes a held trade eligible.
        let is_finished = send_items(context, instructions, Command::InstructTrades).await?
            && send_items(context, matches, Command::MatchTrades).await?;
        results.extend(requested_results.into_iter().filter(|_| is_finished));
        context.outbox.update(|state| state.finish_expired_rows(results, Instant::now()));
        if !is_finished {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Sends `items` under their versions, and returns whether every command has applied.
async fn send_items<T: Clone>(
    context: &Context,
    items: BTreeMap<RequestVersion, Vec<T>>,
    create_command: fn(Vec<T>) -> Command,
) -> Result<bool, MemberError> {
    for (version, items) in items {
        for items in items.chunks(MAX_KEYED_INSTRUCTIONS) {
            if !context
                .send_versioned_command(create_command(items.to_vec()), None, version)
                .await?
            {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
