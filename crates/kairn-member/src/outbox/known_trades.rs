//! Acts on the rows that wait for room in the ledger or on the replicas' disks although they add no trade.
//!
//! Such a row has the date and id of a pending trade. If it conflicts, that trade must not settle
//! meanwhile. If it matches, the trade's settlement may be what frees the quota.

mod delayed;
mod expired;
mod matches;

use std::{sync::Arc, time::Duration};

use kairn_client::SubmitDelay;
use kairn_protocol::{Command, Instruction, Refusal, TradeNumber, limits::MAX_COMMAND_ITEMS};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    CommandRequest, NewTrade, OutboxState, RowId,
    ahead::{RowScope, send_ahead},
    command::Attempt,
    pause::defer_refused_groups,
    queue::unpack_trades,
};
use crate::{
    BookedTrade, Books, MemberError, PendingTrade, context::Context, request_order::TradeSubject,
};

const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// The interval is at least this many times as long as the last search took.
const IDLE_TIME_FACTOR: u32 = 4;
/// The books do not advance while this many trades are read.
const TRADES_PER_READ: usize = 1 << 16;

/// The pending trades that a row repeats, each with its own row if that row can hold it.
type KnownTrades = FxHashMap<TradeSubject, Option<(TradeNumber, RowId)>>;

pub async fn handle_known_trades(context: &Context) -> Result<(), MemberError> {
    tokio::select! {
        biased;
        result = handle_refused_rows(context) => result,
        never = delayed::hold_delayed_conflicts(context) => match never {},
        never = matches::prioritise_matches(context) => match never {},
        never = expired::hold_expired_conflicts(context) => match never {},
        never = defer_refused_groups(context) => match never {},
    }
}

async fn handle_refused_rows(context: &Context) -> Result<(), MemberError> {
    let mut interval = MIN_SEARCH_INTERVAL;
    loop {
        sleep(interval).await;
        let Some(SubmitDelay::Refused(
            refusal @ (Refusal::PendingQuota | Refusal::BatchFull | Refusal::DiskFull),
        )) = context.client.get_submit_delay()
        else {
            continue;
        };
        if !context.is_acting() {
            continue;
        }
        let start_time = Instant::now();
        let rows = Arc::new(context.outbox.read(|it| Vec::from_iter(it.unanswered.iter_ids())));
        let trades = find_known_trades(context, rows.clone()).await;
        interval = MIN_SEARCH_INTERVAL.max(start_time.elapsed() * IDLE_TIME_FACTOR);
        if trades.is_empty() {
            continue;
        }
        let conflicts = list_conflicts(&rows, &trades);
        if refusal == Refusal::PendingQuota {
            hold_conflicts(context, &conflicts).await;
        }
        // A full batch moves no row to a lane by itself, because it ends with the next close.
        if refusal == Refusal::BatchFull && !conflicts.is_empty() {
            context.outbox.update(OutboxState::split_main_groups);
        }
        let scope = if refusal == Refusal::DiskFull { RowScope::All } else { RowScope::Lanes };
        send_ahead(context, Arc::new(trades.into_keys().collect()), scope).await;
    }
}

async fn find_known_trades(context: &Context, rows: Arc<Vec<RowId>>) -> KnownTrades {
    let list_subjects = move || Arc::new(FxHashSet::from_iter(rows.iter().map(|id| id.subject)));
    let subjects = context.disk.environment.run_blocking(list_subjects).await;
    let select_trade = move |books: &Books, pending: PendingTrade| {
        let BookedTrade { number, trade_date, trade_id, terms, is_own_submission } = pending.trade;
        let subject = TradeSubject::new(trade_date, &trade_id);
        subjects.contains(&subject).then(|| {
            let can_hold = !is_own_submission && !books.get_instructions(number).own.is_held;
            let row = RowId::new(&NewTrade { trade_date, trade_id, terms }, true);
            (subject, can_hold.then_some((number, row)))
        })
    };
    let mut trades = KnownTrades::default();
    search_pending_trades(context, select_trade, |found| trades.extend(found)).await;
    trades
}

/// Applies `select` to each pending trade, and passes the results of each read of the books to `consume`.
async fn search_pending_trades<T: Send + 'static>(
    context: &Context,
    select: impl Fn(&Books, PendingTrade) -> Option<T> + Clone + Send + 'static,
    mut consume: impl FnMut(Vec<T>),
) {
    let mut cursor = Some(TradeNumber(0));
    while let Some(after) = cursor {
        let select = select.clone();
        let search = move |books: &Books| {
            let (mut found, mut last_number) = (Vec::new(), None);
            for pending in books.iter_pending(after).take(TRADES_PER_READ) {
                last_number = Some(pending.trade.number);
                found.extend(select(books, pending));
            }
            (found, last_number)
        };
        let (found, last_number) = context.read_books(search).await;
        consume(found);
        cursor = last_number;
    }
}

/// Returns each row that the ledger will answer with a hold, and the trade that it holds.
fn list_conflicts(rows: &[RowId], trades: &KnownTrades) -> Vec<(RowId, TradeNumber)> {
    let conflicts = rows.iter().filter_map(|row| {
        let (number, matching_row) = (*trades.get(&row.subject)?)?;
        row.is_conflict_with(&matching_row).then_some((*row, number))
    });
    conflicts.collect()
}

fn create_hold_request(context: &Context, trades: Vec<TradeNumber>) -> CommandRequest {
    let command = Command::Instruct { instruction: Instruction::Hold, trades };
    let request = CommandRequest::new(&command, None, context.history_epoch);
    request.expect("trades has at most MAX_COMMAND_ITEMS")
}

/// Returns whether the ledger has applied each command, which may still have skipped a trade.
async fn hold_conflicts(context: &Context, conflicts: &[(RowId, TradeNumber)]) -> bool {
    let mut is_applied = true;
    for conflicts in conflicts.chunks(MAX_COMMAND_ITEMS) {
        let (reply, receiver) = oneshot::channel();
        context.outbox.update(|state| {
            // Once a row has its answer, the back office may have released the trade.
            let unanswered = conflicts.iter().filter(|(row, _)| state.unanswered.has_row(row));
            let (rows, trades): (FxHashSet<_>, Vec<_>) = unanswered.copied().unzip();
            if trades.is_empty() || state.check_active().is_err() {
                return;
            }
            // A row that is signed already would be superseded by the hold, and not report it.
            if state.has_signed_row(&rows) {
                state.conflict_fence_count += 1;
                state.start_fence();
            }
            // Under a later sequence, the hold could undo a release that follows the row's answer.
            let sequence = state.sequences.take_next();
            state.push_request(create_hold_request(context, trades).with_sequence(sequence), reply);
        });
        // After a failure, the next search finds the trades again.
        is_applied &= matches!(receiver.await, Ok(Ok(_)));
    }
    is_applied
}

/// The groups that a fence invalidates stay in the leader's queue while it delays them, and a full queue
/// drops valid ones.
const MAX_UNANSWERED_FENCES: usize = 16;

impl OutboxState {
    /// Returns whether no further group is signed until one has an answer or a refusal. A conflicting row
    /// then stays unsigned, and needs no fence.
    pub(super) fn is_limited_by_fences(&self) -> bool {
        self.conflict_fence_count >= MAX_UNANSWERED_FENCES
            && self.open.values().any(|open| {
                open.needs_room() && !open.is_refused && open.attempt() == Attempt::Sending
            })
    }

    /// Returns whether an open group has one of `rows`, which have the conflict flag.
    fn has_signed_row(&self, rows: &FxHashSet<RowId>) -> bool {
        let flagged = self.open.values().filter(|open| open.holds_conflicts);
        let mut trades =
            flagged.filter_map(|open| open.decode_group()).flat_map(|it| unpack_trades(&it));
        trades.any(|trade| rows.contains(&RowId::new(&trade, true)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outbox::{
        command::Route,
        queue::Chunk,
        variants::tests::{COUNTERPARTY, create_outbox},
    };

    #[test]
    fn refusal_of_one_group_ends_the_limit_on_the_others() {
        let (mut state, _) = create_outbox(Route::Lane(COUNTERPARTY));
        let (&sequence, open) = state.open.first_key_value().unwrap();
        let mut trades = unpack_trades(&open.decode_group().unwrap());
        trades[0].trade_date.0 += 1;
        state.send_group(Chunk::new(&trades, true), Route::Main, false);
        state.conflict_fence_count = MAX_UNANSWERED_FENCES;
        assert!(!state.has_room(false));
        state.handle_refusal(sequence);
        assert!(state.has_room(false));
    }
}
