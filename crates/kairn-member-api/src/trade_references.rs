//! Finds the trades that an instruction names.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kairn_member::{
    Books, MemberNode, NewTrade,
    request_order::{RequestStart, TradeSubject},
};
use kairn_protocol::{
    Instruction, MemberId, TradeDate, TradeId, TradeNumber,
    limits::{MAX_IDS_PER_QUERY, MAX_TRADE_LOOKUPS},
    parse_trade_date,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    error::ApiError,
    id_holds::{
        find_listed_ids, instruct_selected_ids, list_queued_ids, prepare_counterparty_ids,
        release_rejected_rows,
    },
    queued_trades::{
        DatedId, NOT_PENDING, QueuedTrades, STILL_QUEUED, SelectedTrade, Selection, find_numbers,
        wait_for_accepted_trades,
    },
    state::ApiState,
    trades::list_retained_dates,
    types::TradeReference,
};

const AMBIGUOUS: &str = "the id exists on several dates; pass trade_date";
const MAX_CONCURRENT_SEARCHES: usize = 2;
/// Shorter than a client waits for a response.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

type ParsedReference = (TradeId, Option<TradeDate>);

/// The trades without a number that an instruction may apply to.
pub(super) enum UnacceptedTrades {
    /// For a cancellation.
    Rows(QueuedTrades),
    /// For a hold or a release.
    Ids(Vec<DatedId>),
    /// Queued trades that the instruction selects, and cannot apply to.
    Failing(Vec<DatedId>),
}

async fn find_listed_rows(
    node: &MemberNode,
    start: RequestStart,
    keys: &[ParsedReference],
) -> Result<QueuedTrades, ApiError> {
    let trade_ids = FxHashSet::from_iter(keys.iter().map(|(trade_id, _)| *trade_id));
    let is_listed = move |trade: &NewTrade| trade_ids.contains(&trade.trade_id);
    QueuedTrades::find_rows(node, start, is_listed).await
}

impl UnacceptedTrades {
    fn list_ids(&self) -> Vec<DatedId> {
        match self {
            Self::Rows(rows) => rows.list_ids(),
            Self::Ids(ids) | Self::Failing(ids) => ids.clone(),
        }
    }

    /// `counterparty` is the one for which the trades were selected, if any. A release for it may add
    /// pending trades to `selection`.
    pub async fn instruct_selected(
        self,
        node: &MemberNode,
        request @ (instruction, start): (Instruction, RequestStart),
        counterparty: Option<MemberId>,
        selection: &mut Selection,
    ) -> Result<(), ApiError> {
        match self {
            Self::Rows(rows) => rows.withdraw_selected(node, start, counterparty, selection).await,
            Self::Ids(ids) => {
                instruct_selected_ids(node, request, &ids, counterparty, selection).await?;
                if let (Instruction::Release, Some(member)) = (instruction, counterparty) {
                    let held = release_rejected_rows(node, start, member, selection, ids).await?;
                    selection.extend(held.into_iter().map(SelectedTrade::Pending).map(Ok));
                }
                Ok(())
            }
            Self::Failing(_) => {
                let queued =
                    selection.iter_mut().filter(|it| matches!(it, Ok(SelectedTrade::Queued(_))));
                queued.for_each(|selected| *selected = Err(STILL_QUEUED));
                Ok(())
            }
        }
    }
}

/// Returns, for each of `keys`, its pending trade, or else that of `queued`, or why it has none.
///
/// An id without a date is ambiguous even if its other trade is final, because the caller may mean
/// that one. The books have only pending trades, so the network is asked about each other date.
async fn resolve_references(
    state: &ApiState,
    node: &MemberNode,
    start: RequestStart,
    keys: Vec<ParsedReference>,
    queued: Vec<DatedId>,
) -> Result<Selection, ApiError> {
    let (mut results, keys) =
        node.scan_books(move |books| (find_pending(books, &queued, &keys), keys)).await;
    let undated: Vec<_> = (keys.into_iter().zip(&results).enumerate())
        .filter(|(_, ((_, trade_date), _))| trade_date.is_none())
        .filter_map(|(index, ((trade_id, _), result))| Some((index, trade_id, result.ok()?.1)))
        .collect();
    if !undated.is_empty() {
        let dates = Vec::from_iter(list_retained_dates(state, node).await?);
        // In this order, a row that is accepted meanwhile is found by one of the searches.
        let queued_indexes = find_ids_reused_by_rows(node, start, undated.clone(), dates.clone());
        queued_indexes.await?.into_iter().for_each(|index| results[index] = Err(AMBIGUOUS));
        let search = find_reused_ids(node, undated, dates);
        let indexes = tokio::time::timeout(SEARCH_TIMEOUT, search).await.map_err(|_| {
            ApiError::unavailable(
                "the search for the trades without a trade_date timed out, and no instruction was \
                 sent; pass trade_date",
            )
        })??;
        indexes.into_iter().for_each(|index| results[index] = Err(AMBIGUOUS));
    }
    Ok(results.into_iter().map(|result| result.map(|(selected, _)| selected)).collect())
}

/// Like [`resolve_references`], but it also finds those that are not accepted.
pub(super) async fn select_listed_trades(
    state: &ApiState,
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    references: &[TradeReference],
) -> Result<(Selection, UnacceptedTrades), ApiError> {
    let keys = references.iter().map(parse_reference).collect::<Result<Vec<_>, _>>()?;
    let (results, keys) =
        node.scan_books(move |books| (find_pending(books, &[], &keys), keys)).await;
    let unknown = keys.iter().copied().enumerate().filter(|(index, _)| results[*index].is_err());
    let unknown = Vec::from_iter(unknown);
    let has_unknown_trade = !unknown.is_empty();
    // The outbox is read before the books' last scan, so a row that is accepted meanwhile is in one of them.
    let queued_indexes = find_queued_indexes(state, node, unknown).await?;
    // After a takeover, the active node may have queued a trade that this one lacks.
    node.context().role.check_active()?;
    let unaccepted = if instruction == Instruction::Cancel {
        UnacceptedTrades::Rows(find_listed_rows(node, start, &keys).await?)
    } else {
        let open = keys.iter().zip(results).filter(|(key, it)| key.1.is_none() || it.is_err());
        let trade_ids = open.map(|(key, _)| key.0).collect();
        UnacceptedTrades::Ids(find_listed_ids(node, trade_ids).await?)
    };
    if has_unknown_trade {
        // It may have left the outbox just before the search.
        wait_for_accepted_trades(node).await?;
    }
    let mut selection = resolve_references(state, node, start, keys, unaccepted.list_ids()).await?;
    for index in queued_indexes {
        if matches!(selection[index], Err(NOT_PENDING)) {
            selection[index] = Err(STILL_QUEUED);
        }
    }
    Ok((selection, unaccepted))
}

/// Returns the index of each of `keys` that a row without an answer has.
async fn find_queued_indexes(
    state: &ApiState,
    node: &MemberNode,
    keys: Vec<(usize, ParsedReference)>,
) -> Result<Vec<usize>, ApiError> {
    if node.get_outbox_status().trade_count == 0 {
        return Ok(Vec::new());
    }
    let retained_dates = match keys.iter().any(|(_, (_, date))| date.is_none()) {
        true => Vec::from_iter(list_retained_dates(state, node).await?),
        false => Vec::new(),
    };
    let outbox = node.context().outbox.clone();
    let search = move || {
        let mut indexes = Vec::new();
        for (index, (trade_id, date)) in keys {
            let dates = date.as_ref().map_or(&retained_dates[..], std::slice::from_ref);
            if !outbox.list_queued_dates(trade_id.compute_key(), dates)?.is_empty() {
                indexes.push(index);
            }
        }
        Ok(indexes)
    };
    node.context().disk.environment.run_blocking(search).await
}

/// Returns the id of the trade of `reference` if that is not accepted, with the rows to withdraw.
pub(super) async fn find_unaccepted_trade(
    state: &ApiState,
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    reference: &TradeReference,
) -> Result<Option<(DatedId, QueuedTrades)>, ApiError> {
    // The search for an accepted trade reports an invalid reference.
    let Ok(key @ (trade_id, trade_date)) = parse_reference(reference) else { return Ok(None) };
    let (ids, rows) = match trade_date {
        _ if instruction == Instruction::Cancel => {
            let rows = find_listed_rows(node, start, &[key]).await?;
            (rows.list_ids(), rows)
        }
        Some(date) if node.client().get_trade(date, trade_id).await?.is_some() => return Ok(None),
        _ => (find_listed_ids(node, vec![trade_id]).await?, QueuedTrades::default()),
    };
    if ids.is_empty() {
        return Ok(None);
    }
    match resolve_references(state, node, start, vec![key], ids.clone()).await?[0] {
        Err(AMBIGUOUS) => Err(ApiError::invalid(AMBIGUOUS)),
        Ok(SelectedTrade::Queued(subject)) => {
            let id = ids.into_iter().find(|(date, id)| TradeSubject::new(*date, id) == subject);
            Ok(id.map(|id| (id, rows)))
        }
        _ => Ok(None),
    }
}

/// Returns the trades with `counterparty`, and for a hold instructs the rejected ones.
pub(super) async fn select_counterparty_trades(
    node: &MemberNode,
    request @ (instruction, start): (Instruction, RequestStart),
    counterparty: MemberId,
) -> Result<(Selection, UnacceptedTrades), ApiError> {
    let is_selected = move |trade: &NewTrade| trade.terms.counterparty == counterparty;
    let unaccepted = if instruction != Instruction::Cancel {
        UnacceptedTrades::Ids(prepare_counterparty_ids(node, request, counterparty).await?)
    } else if let rows = QueuedTrades::find_rows(node, start, is_selected).await?
        && !rows.is_empty()
    {
        UnacceptedTrades::Rows(rows)
    } else {
        let ids = list_queued_ids(node, is_selected).await;
        wait_for_accepted_trades(node).await?;
        UnacceptedTrades::Failing(ids)
    };
    let ids = unaccepted.list_ids().into_iter();
    let mut subjects = FxHashSet::from_iter(ids.map(|(date, id)| TradeSubject::new(date, &id)));
    let select = move |books: &Books| {
        if !subjects.is_empty() {
            let pending = find_numbers(books, &subjects, None);
            subjects.retain(|subject| !pending.contains_key(subject));
        }
        let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        let pending = trades
            .filter(|it| it.terms.counterparty == counterparty)
            .map(|it| SelectedTrade::Pending(it.number));
        pending.chain(subjects.into_iter().map(SelectedTrade::Queued)).map(Ok).collect()
    };
    let selection = node.scan_books(select).await;
    if instruction == Instruction::Cancel {
        // The selection may include that submission's trades, and a cancellation is final.
        node.context().order.check_no_later_submission(&start, node.node_epoch(), counterparty)?;
    }
    Ok((selection, unaccepted))
}

fn parse_reference(reference: &TradeReference) -> Result<ParsedReference, ApiError> {
    let TradeReference { trade_id, trade_date } = reference;
    let invalid_id = || ApiError::invalid(format!("trade_id {trade_id:?} is not a trade id"));
    let trade_date = trade_date.as_deref().map(parse_trade_date).transpose();
    Ok((
        TradeId::new(trade_id.as_bytes()).ok_or_else(invalid_id)?,
        trade_date.map_err(|error| ApiError::invalid(format!("trade_date {error}")))?,
    ))
}

/// Finds all of `keys` in one pass over the pending trades.
fn find_pending(
    books: &Books,
    queued: &[DatedId],
    keys: &[ParsedReference],
) -> Vec<Result<(SelectedTrade, TradeDate), &'static str>> {
    let mut results: FxHashMap<_, _> = keys.iter().map(|key| (*key, Err(NOT_PENDING))).collect();
    let pending = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
    let pending = pending.map(|it| (it.trade_id, it.trade_date, SelectedTrade::Pending(it.number)));
    let queued = queued
        .iter()
        .map(|(date, id)| (*id, *date, SelectedTrade::Queued(TradeSubject::new(*date, id))));
    for (trade_id, trade_date, selected) in pending.chain(queued) {
        for key_date in [Some(trade_date), None] {
            if let Some(result) = results.get_mut(&(trade_id, key_date)) {
                *result = match (*result, selected) {
                    (Err(NOT_PENDING), _) => Ok((selected, trade_date)),
                    (Ok(first), SelectedTrade::Queued(_)) if first.1 == trade_date => Ok(first),
                    _ => Err(AMBIGUOUS),
                };
            }
        }
    }
    keys.iter().map(|key| results[key]).collect()
}

fn compute_ids_per_query(date_count: usize) -> usize {
    (MAX_TRADE_LOOKUPS / date_count).clamp(1, MAX_IDS_PER_QUERY)
}

/// Returns the index of each of `trades` whose id is queued on another of `dates`, or has been rejected,
/// withdrawn or released on one since `start`.
async fn find_ids_reused_by_rows(
    node: &MemberNode,
    start: RequestStart,
    trades: Vec<(usize, TradeId, TradeDate)>,
    dates: Vec<TradeDate>,
) -> Result<Vec<usize>, ApiError> {
    let context = node.context();
    let (order, outbox) = (context.order.clone(), context.outbox.clone());
    let position = order.get_position(&start, node.node_epoch())?;
    let search = move || {
        let mut indexes = Vec::new();
        for (index, trade_id, trade_date) in trades {
            let key = trade_id.compute_key();
            let other_dates = Vec::from_iter(dates.iter().copied().filter(|it| *it != trade_date));
            let subjects = other_dates.iter().map(|date| TradeSubject::from_key(*date, key));
            if !outbox.list_queued_dates(key, &other_dates)?.is_empty()
                || order.check_submission(subjects, position).is_err()
            {
                indexes.push(index);
            }
        }
        Ok::<_, ApiError>(indexes)
    };
    let indexes = context.disk.environment.run_blocking(search).await?;
    if !indexes.is_empty() {
        context.order.check_barrier_floor(position)?;
    }
    Ok(indexes)
}

/// Returns the index of each of `trades` whose id also exists on another of `dates`.
async fn find_reused_ids(
    node: &MemberNode,
    trades: Vec<(usize, TradeId, TradeDate)>,
    dates: Vec<TradeDate>,
) -> Result<Vec<usize>, ApiError> {
    let chunks = trades.chunks(compute_ids_per_query(dates.len())).map(<[_]>::to_vec);
    let dates = &dates;
    let searches = stream::iter(Vec::from_iter(chunks)).map(|trades| async move {
        let trade_ids: Vec<_> = trades.iter().map(|(_, trade_id, _)| *trade_id).collect();
        let found = node.client().find_trade_dates(&trade_ids, dates).await;
        let reused = (trades.into_iter().zip(found?))
            .filter(|((.., pending_date), dates)| dates.iter().any(|date| date != pending_date));
        Ok(reused.map(|((index, ..), _)| index).collect::<Vec<_>>())
    });
    searches.buffer_unordered(MAX_CONCURRENT_SEARCHES).try_concat().await
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{Query, encode};

    use super::*;

    #[test]
    fn search_for_the_longest_ids_fits_a_read_request() {
        for date_count in [1, 7, 32, 400] {
            let trade_id = TradeId::new(&[b'T'; 52]).unwrap();
            let query = Query::TradeDates {
                trade_ids: vec![trade_id; compute_ids_per_query(date_count)],
                trade_dates: vec![TradeDate(u16::MAX); date_count],
            };
            assert!(encode(&query).len() < 16_000, "{date_count} dates");
        }
    }
}
