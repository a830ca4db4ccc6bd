//! Holds the trades that the rows of [`super::super::expired_conflicts`] conflict with.

use std::{convert::Infallible, sync::Arc};

use kairn_protocol::{Instruction, TradeNumber, limits::MAX_COMMAND_ITEMS};
use rustc_hash::FxHashSet;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    IDLE_TIME_FACTOR, KnownTrades, MIN_SEARCH_INTERVAL, create_hold_request, find_known_trades,
    list_conflicts,
};
use crate::{context::Context, outbox::OutboxState, request_order::Change};

pub(super) async fn hold_expired_conflicts(context: &Context) -> Infallible {
    let has_groups = |state: &OutboxState| state.expired.iter_recorded().next().is_some();
    loop {
        context.wait_until(|| is_stream_current(context) && context.outbox.read(has_groups)).await;
        let start_time = Instant::now();
        let (sequences, rows) = context.outbox.read(|state| {
            let rows = state.expired.iter_recorded().flat_map(|(_, group)| group.rows.clone());
            (Vec::from_iter(state.expired.iter_recorded().map(|it| it.0)), rows.collect())
        });
        let trades = find_known_trades(context, Arc::new(rows)).await;
        let interval = MIN_SEARCH_INTERVAL.max(start_time.elapsed() * IDLE_TIME_FACTOR);
        for sequence in sequences {
            if is_stream_current(context) && hold_group_conflicts(context, sequence, &trades).await
            {
                context.outbox.update(|state| state.expired.0.remove(&sequence));
            }
        }
        sleep(interval).await;
    }
}

/// Returns false while the stream is read again, and may yet show a release.
fn is_stream_current(context: &Context) -> bool {
    let progress = *context.progress.borrow();
    progress.is_current() && context.outbox.read(|state| state.cursor >= progress.current_index)
}

/// Returns whether the group with `sequence` needs no further hold.
async fn hold_group_conflicts(context: &Context, sequence: u64, trades: &KnownTrades) -> bool {
    let mut held = FxHashSet::<TradeNumber>::default();
    loop {
        let (reply, receiver) = oneshot::channel();
        let is_finished = context.outbox.update(|state| {
            let group = &state.expired.0[&sequence];
            let mut conflicts = list_conflicts(&group.rows, trades);
            conflicts.retain(|(_, it)| group.can_hold(*it) && !held.contains(it));
            conflicts.truncate(MAX_COMMAND_ITEMS);
            // Until the takeover ends, the stream may lack a release of the previous node.
            if conflicts.is_empty() || state.is_suspended || state.is_taking_over {
                return conflicts.is_empty();
            }
            for (row, _) in &conflicts {
                if let Some(arrival) = group.arrivals.get(&row.subject) {
                    // It fails only if the trade has a later change already.
                    let hold = Change::from_instruction(row.subject, Instruction::Hold);
                    drop(state.order.record_changes(&[hold], *arrival));
                }
            }
            let numbers = conflicts.iter().map(|(_, number)| *number);
            let numbers = numbers.filter(|number| held.insert(*number)).collect();
            state.push_request(create_hold_request(context, numbers), reply);
            false
        });
        if is_finished || !matches!(receiver.await, Ok(Ok(_))) {
            return is_finished;
        }
    }
}
