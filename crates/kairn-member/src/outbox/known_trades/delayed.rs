//! Holds the trades that conflict with rows which wait without a refusal.
//!
//! The leader's flow control can delay a trade group for most of a batch interval, whatever its rows are.
//! It does not delay a `Hold`.

use std::{convert::Infallible, time::Duration};

use kairn_client::SubmitDelay;
use kairn_protocol::{Refusal, TradeNumber};
use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use super::{IDLE_TIME_FACTOR, MIN_SEARCH_INTERVAL, hold_conflicts, search_pending_trades};
use crate::{
    BookedTrade, Books, PendingTrade,
    context::Context,
    outbox::{
        NewTrade, RowId,
        command::{Attempt, Route},
    },
};

/// Under overload every group is delayed, so the interval is this many times as long as the last search took.
const PREFERRED_IDLE_TIME_FACTOR: u32 = 50;
/// Only [`IDLE_TIME_FACTOR`] makes the interval longer than this.
const MAX_PREFERRED_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn hold_delayed_conflicts(context: &Context) -> Infallible {
    let mut interval = MIN_SEARCH_INTERVAL;
    // The ledger can skip a trade that is pending in the books. Each further hold could add a fence.
    let mut handled = FxHashSet::default();
    loop {
        let end_sequence = context.outbox.read(|state| state.next_sequence());
        sleep(interval).await;
        if !has_delayed_group(context, end_sequence) {
            (interval, handled) = (MIN_SEARCH_INTERVAL, FxHashSet::default());
            continue;
        }
        let start_time = Instant::now();
        let conflicts = find_unanswered_conflicts(context).await;
        let elapsed = start_time.elapsed();
        interval = (elapsed * PREFERRED_IDLE_TIME_FACTOR)
            .clamp(MIN_SEARCH_INTERVAL, MAX_PREFERRED_INTERVAL)
            .max(elapsed * IDLE_TIME_FACTOR);
        let (earlier, new): (Vec<_>, Vec<_>) =
            conflicts.into_iter().partition(|conflict| handled.contains(conflict));
        handled = earlier.into_iter().collect();
        if hold_conflicts(context, &new).await {
            handled.extend(new);
        }
    }
}

/// Returns whether a group with a sequence below `end_sequence` waits, other than for a refusal that
/// [`super::handle_refused_rows`] acts on.
fn has_delayed_group(context: &Context, end_sequence: u64) -> bool {
    let lacks_room = matches!(
        context.client.get_submit_delay(),
        Some(SubmitDelay::Refused(Refusal::PendingQuota | Refusal::BatchFull | Refusal::DiskFull))
    );
    let is_delayed = context.outbox.read(|state| {
        state.open.range(..end_sequence).any(|(_, open)| {
            let is_refused = lacks_room && (open.is_refused || open.route == Route::Main);
            open.trade_count > 0 && open.attempt() == Attempt::Sending && !is_refused
        })
    });
    is_delayed && context.is_acting()
}

/// Like [`super::list_conflicts`], but it does not copy the outbox's rows, which can be millions.
async fn find_unanswered_conflicts(context: &Context) -> Vec<(RowId, TradeNumber)> {
    let select_trade = |books: &Books, PendingTrade { trade, .. }| {
        let BookedTrade { number, trade_date, trade_id, terms, is_own_submission } = trade;
        let can_hold = !is_own_submission && !books.get_instructions(number).own.is_held;
        can_hold.then(|| (RowId::new(&NewTrade { trade_date, trade_id, terms }, true), number))
    };
    let mut conflicts = Vec::new();
    search_pending_trades(context, select_trade, |trades| {
        context.outbox.read(|state| {
            conflicts.extend(trades.into_iter().flat_map(|(matching_row, number)| {
                state.unanswered.iter_conflicts(matching_row).map(move |row| (row, number))
            }))
        });
    })
    .await;
    conflicts
}
