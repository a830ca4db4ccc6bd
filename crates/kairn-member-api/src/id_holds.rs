//! Holds or releases trades that the network has not accepted yet.
//!
//! The ledger marks the id, and holds the trade when it accepts it. The node marks only an id that it
//! has queued, or that the ledger has marked already, so a mistyped id is still an error.

use futures::{StreamExt, TryStreamExt, stream};
use kairn_member::{
    Books, MemberError, MemberNode, NewTrade,
    request_order::{Change, RequestStart, TradeSubject},
};
use kairn_protocol::{
    Command, HistoryEpochId, Instruction, MemberId, TradeId, TradeNumber, limits::MAX_IDS_PER_QUERY,
};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::timeout;

use super::{
    error::ApiError,
    instruction_commands::{create_unanswered_error, send_commands},
    queued_trades::{
        DatedId, NOT_PENDING, SelectedTrade, Selection, collect_queued_subjects, find_numbers,
        wait_for_accepted_trades,
    },
    state::NETWORK_TIMEOUT,
};

pub(super) const ID_SKIPPED: &str = "the trade is not accepted yet, and a later request overtook this \
    one, its trade_date is outside the retention window, or the member has too many marked ids";
const MAX_CONCURRENT_QUERIES: usize = 8;

pub(super) async fn list_queued_ids(
    node: &MemberNode,
    is_selected: impl Fn(&NewTrade) -> bool + Send + 'static,
) -> Vec<DatedId> {
    let trades = node.context().outbox.iter_trades().map(|(trade, _)| trade);
    let ids = trades.filter(is_selected).map(|trade| (trade.trade_date, trade.trade_id));
    node.context().disk.environment.run_blocking(move || ids.collect()).await
}

/// Returns each date on which one of `trade_ids` is queued or marked.
pub(super) async fn find_listed_ids(
    node: &MemberNode,
    trade_ids: Vec<TradeId>,
) -> Result<Vec<DatedId>, ApiError> {
    if trade_ids.is_empty() {
        return Ok(Vec::new());
    }
    // In this order, a row that is rejected meanwhile is in one of the lists.
    let listed = FxHashSet::from_iter(trade_ids.iter().copied());
    let mut ids = list_queued_ids(node, move |trade| listed.contains(&trade.trade_id)).await;
    ids.extend(find_marked_ids(node, &trade_ids).await?);
    Ok(ids)
}

async fn find_marked_ids(
    node: &MemberNode,
    trade_ids: &[TradeId],
) -> Result<Vec<DatedId>, ApiError> {
    let mut ids = Vec::new();
    let queries = trade_ids.chunks(MAX_IDS_PER_QUERY).map(|it| node.client().find_marked_dates(it));
    let dates = stream::iter(Vec::from_iter(queries)).buffered(MAX_CONCURRENT_QUERIES).try_concat();
    for (dates, trade_id) in dates.await?.into_iter().zip(trade_ids) {
        ids.extend(dates.into_iter().map(|date| (date, *trade_id)));
    }
    Ok(ids)
}

/// Returns the queued trades with `counterparty`. The books then have each other trade with it. For a
/// hold, it first holds the rows that were rejected after a loss of data, which only the ledger knows.
pub(super) async fn prepare_counterparty_ids(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    counterparty: MemberId,
) -> Result<Vec<DatedId>, ApiError> {
    let ids = list_queued_ids(node, move |trade| trade.terms.counterparty == counterparty).await;
    if instruction == Instruction::Hold && node.context().history_epoch != HistoryEpochId(0) {
        instruct_rejected_rows(node, (instruction, start), counterparty).await?;
    } else {
        wait_for_accepted_trades(node).await?;
    }
    Ok(ids)
}

/// Releases the rejected rows with `counterparty`. Returns the trades with it that the member holds, other
/// than the pending ones of `selection` and those with `queued_ids`: such a row may have been accepted.
///
/// It must follow the release of `queued_ids`. It would let those settle before their marks are set, and
/// [`instruct_selected_ids`] would count them as failed.
pub(super) async fn release_rejected_rows(
    node: &MemberNode,
    start: RequestStart,
    counterparty: MemberId,
    selection: &Selection,
    queued_ids: Vec<DatedId>,
) -> Result<Vec<TradeNumber>, ApiError> {
    let request = (Instruction::Release, start);
    if !instruct_rejected_rows(node, request, counterparty)
        .await
        .map_err(create_unanswered_error)?
    {
        return Ok(Vec::new());
    }
    let selected = Vec::from_iter(selection.iter().filter_map(|selected| match selected {
        Ok(SelectedTrade::Pending(number)) => Some(*number),
        _ => None,
    }));
    let list_held = move |books: &Books| {
        let selected = FxHashSet::from_iter(selected);
        let held = books
            .iter_instructions()
            .filter(|(it, state)| state.own.is_held && !selected.contains(it));
        let trades = held.filter_map(|(number, _)| Some(books.find_pending(number)?.trade));
        let trades = trades.filter(|trade| trade.terms.counterparty == counterparty);
        let mut numbers =
            FxHashMap::from_iter(trades.map(|it| ((it.trade_date, it.trade_id), it.number)));
        for id in &queued_ids {
            numbers.remove(id);
        }
        numbers.into_values().collect()
    };
    Ok(node.scan_books(list_held).await)
}

/// Returns false if a later request has superseded this one. The books then have each accepted trade.
async fn instruct_rejected_rows(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    counterparty: MemberId,
) -> Result<bool, ApiError> {
    let (context, is_held) = (node.context(), instruction == Instruction::Hold);
    let command = Command::SetCounterpartyHold { counterparty, is_held };
    let mut changes = Change::list_for_command(&command);
    if !is_held {
        // A later hold for the counterparty may have sent no such command.
        let position = context.order.get_position(&start, node.node_epoch())?;
        changes.push(Change::from_selection(counterparty, instruction, position));
    }
    let execution = context.execute_back_office_command(command, None, Some((start, changes)));
    let is_applied = match timeout(NETWORK_TIMEOUT, execution).await {
        Ok(Ok(_)) => true,
        Ok(Err(MemberError::RequestSuperseded)) => false,
        result => return Err(create_unanswered_error(result)),
    };
    wait_for_accepted_trades(node).await.map_err(create_unanswered_error)?;
    Ok(is_applied)
}

/// Holds or releases those of `ids` that `selection` has as `Queued`. Those that remain so need no
/// further command. The network may have accepted one meanwhile, which is then `Pending`.
pub(super) async fn instruct_selected_ids(
    node: &MemberNode,
    request @ (instruction, _): (Instruction, RequestStart),
    ids: &[DatedId],
    counterparty: Option<MemberId>,
    selection: &mut Selection,
) -> Result<(), ApiError> {
    let mut subjects = collect_queued_subjects(selection);
    let mut ids = ids.to_vec();
    ids.retain(|(date, trade_id)| subjects.remove(&TradeSubject::new(*date, trade_id)));
    if ids.is_empty() {
        return Ok(());
    }
    let keys = ids.iter().map(|(date, trade_id)| (*date, trade_id.compute_key()));
    let targets = Vec::from_iter(keys.map(|id| Ok((id, TradeSubject::from_key(id.0, id.1)))));
    let is_held = instruction == Instruction::Hold;
    let common_change = (!is_held).then(Change::from_id_release);
    let build_command = move |ids| Command::SetIdHolds { is_held, counterparty, ids };
    let results = send_commands(node, request, &targets, common_change, build_command).await?;
    let skipped = targets.iter().flatten().zip(results).filter(|(_, result)| result.is_err());
    let skipped = FxHashSet::from_iter(skipped.map(|((_, subject), _)| *subject));

    // A mark does nothing for a trade that was accepted before it.
    let mut accepted =
        find_accepted_subjects(node, ids.clone()).await.map_err(create_unanswered_error)?;
    if !is_held && !accepted.is_empty() {
        // An acceptance that ended the mark has released the trade, which may have settled since.
        ids.retain(|(date, trade_id)| accepted.contains(&TradeSubject::new(*date, trade_id)));
        let trade_ids = Vec::from_iter(ids.into_iter().map(|(_, trade_id)| trade_id));
        let marked = find_marked_ids(node, &trade_ids).await.map_err(create_unanswered_error)?;
        let marked =
            FxHashSet::from_iter(marked.iter().map(|(date, id)| TradeSubject::new(*date, id)));
        accepted.retain(|subject| marked.contains(subject) || skipped.contains(subject));
    }
    let mut pending = FxHashMap::default();
    if !accepted.is_empty() {
        wait_for_accepted_trades(node).await.map_err(create_unanswered_error)?;
        let subjects = accepted.clone();
        pending = node.scan_books(move |books| find_numbers(books, &subjects, counterparty)).await;
    }
    for selected in selection {
        if let Ok(SelectedTrade::Queued(subject)) = *selected {
            match pending.get(&subject) {
                Some(number) => *selected = Ok(SelectedTrade::Pending(*number)),
                None if accepted.contains(&subject) => *selected = Err(NOT_PENDING),
                None if skipped.contains(&subject) => *selected = Err(ID_SKIPPED),
                None => {}
            }
        }
    }
    Ok(())
}

/// Returns those of `ids` that a trade of the member has, whether it is pending or final.
async fn find_accepted_subjects(
    node: &MemberNode,
    mut ids: Vec<DatedId>,
) -> Result<FxHashSet<TradeSubject>, ApiError> {
    ids.sort_by_key(|(date, _)| *date);
    let chunks = ids.chunk_by(|left, right| left.0 == right.0);
    let queries = chunks.flat_map(|ids| ids.chunks(MAX_IDS_PER_QUERY)).map(|ids| async move {
        let (date, trade_ids) = (ids[0].0, Vec::from_iter(ids.iter().map(|id| id.1)));
        let dates = node.client().find_trade_dates(&trade_ids, &[date]).await?;
        let found = trade_ids.iter().zip(dates).filter(|(_, dates)| !dates.is_empty());
        Ok(FxHashSet::from_iter(found.map(|(trade_id, _)| TradeSubject::new(date, trade_id))))
    });
    stream::iter(Vec::from_iter(queries)).buffered(MAX_CONCURRENT_QUERIES).try_concat().await
}
