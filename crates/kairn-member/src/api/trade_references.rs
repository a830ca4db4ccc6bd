//! Finds the trades that an instruction names.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::ClientError;
use kairn_protocol::{
    Instruction, MemberId, TradeDate, TradeId, TradeNumber, limits::MAX_TRADE_LOOKUPS,
    parse_trade_date,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    ApiState,
    error::ApiError,
    queued_trades::{HOLD_OF_QUEUED, QueuedTrades, SelectedTrade, Selection, find_numbers},
    trades::list_retained_dates,
    types::TradeReference,
};
use crate::{Books, MemberNode, NewTrade, request_order::RequestStart};

pub(super) const NOT_PENDING: &str = "the member has no such pending trade";
const AMBIGUOUS: &str = "the id exists on several dates; pass trade_date";
/// This many of the longest ids fit the 16 KiB that a replica reads of a query.
const MAX_IDS_PER_QUERY: usize = 256;
const MAX_CONCURRENT_SEARCHES: usize = 2;
const MAX_CONCURRENT_QUERIES: usize = 32;
/// Shorter than a client waits for a response.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns, for each of `references`, its pending trade, or else that of `queued`, or why it has none.
///
/// An id without a date is ambiguous even if its other trade is final, because the caller may mean
/// that one. The books have only pending trades, so the network is asked about each other date.
async fn resolve_references(
    state: &ApiState,
    node: &MemberNode,
    references: &[TradeReference],
    queued: &QueuedTrades,
) -> Result<Selection, ApiError> {
    let queued = Vec::from_iter(queued.iter_trades());
    let keys = references.iter().map(parse_reference).collect::<Result<Vec<_>, _>>()?;
    let (mut results, keys) =
        node.read_books(move |books| (find_pending(books, &queued, &keys), keys)).await;
    let undated: Vec<_> = (keys.into_iter().zip(&results).enumerate())
        .filter(|(_, ((_, trade_date), _))| trade_date.is_none())
        .filter_map(|(index, ((trade_id, _), result))| Some((index, trade_id, result.ok()?.1)))
        .collect();
    if !undated.is_empty() {
        let dates = list_retained_dates(state, node).await?;
        let search = find_reused_ids(node, undated, dates.into_iter().collect());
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

/// Like [`resolve_references`], but it also withdraws the queued trades among them.
pub(super) async fn select_listed_trades(
    state: &ApiState,
    node: &MemberNode,
    request: (Instruction, RequestStart),
    references: &[TradeReference],
) -> Result<Selection, ApiError> {
    let trade_ids = FxHashSet::from_iter(references.iter().map(|it| it.trade_id.clone()));
    let is_listed = move |trade: &NewTrade| trade_ids.contains(trade.trade_id.as_str());
    let queued = QueuedTrades::find_rows(node, request, is_listed).await?;
    let mut selection = resolve_references(state, node, references, &queued).await?;
    queued.withdraw_selected(node, request, &mut selection).await?;
    Ok(selection)
}

/// Withdraws the trade of `reference` if it is queued. Returns whether it did.
pub(super) async fn withdraw_listed_trade(
    state: &ApiState,
    node: &MemberNode,
    request: (Instruction, RequestStart),
    reference: TradeReference,
) -> Result<bool, ApiError> {
    let trade_id = reference.trade_id.clone();
    let is_listed = move |trade: &NewTrade| trade.trade_id.as_str() == trade_id;
    let queued = QueuedTrades::find_rows(node, request, is_listed).await?;
    if queued.iter_trades().next().is_none() {
        return Ok(false);
    }
    let mut selection = resolve_references(state, node, &[reference], &queued).await?;
    queued.withdraw_selected(node, request, &mut selection).await?;
    match selection[0] {
        Err(cause @ (AMBIGUOUS | HOLD_OF_QUEUED)) => Err(ApiError::invalid(cause)),
        selected => Ok(matches!(selected, Ok(SelectedTrade::Queued(_)))),
    }
}

/// Returns the trades with `counterparty`, and withdraws the queued ones.
pub(super) async fn select_counterparty_trades(
    node: &MemberNode,
    request: (Instruction, RequestStart),
    counterparty: MemberId,
) -> Result<Selection, ApiError> {
    let is_selected = move |trade: &NewTrade| trade.terms.counterparty == counterparty;
    let queued = QueuedTrades::find_rows(node, request, is_selected).await?;
    let mut subjects = FxHashSet::from_iter(queued.iter_trades().map(NewTrade::to_subject));
    let select = move |books: &Books| {
        if !subjects.is_empty() {
            let pending = find_numbers(books, &subjects);
            subjects.retain(|subject| !pending.contains_key(subject));
        }
        let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        let pending = trades
            .filter(|it| it.terms.counterparty == counterparty)
            .map(|it| SelectedTrade::Pending(it.number));
        pending.chain(subjects.into_iter().map(SelectedTrade::Queued)).map(Ok).collect()
    };
    let mut selection = node.read_books(select).await;
    queued.withdraw_selected(node, request, &mut selection).await?;
    Ok(selection)
}

fn parse_reference(reference: &TradeReference) -> Result<(TradeId, Option<TradeDate>), ApiError> {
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
    queued: &[NewTrade],
    keys: &[(TradeId, Option<TradeDate>)],
) -> Vec<Result<(SelectedTrade, TradeDate), &'static str>> {
    let mut results: FxHashMap<_, _> = keys.iter().map(|key| (*key, Err(NOT_PENDING))).collect();
    let pending = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
    let pending = pending.map(|it| (it.trade_id, it.trade_date, SelectedTrade::Pending(it.number)));
    let queued = queued
        .iter()
        .map(|it| (it.trade_id, it.trade_date, SelectedTrade::Queued(it.to_subject())));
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
        let found = match node.client().find_trade_dates(&trade_ids, dates).await {
            // A replica of release 0.5.0 does not know the query.
            Err(ClientError::InvalidRequest(_)) => query_each_trade(node, trade_ids, dates).await,
            result => result,
        };
        let reused = (trades.into_iter().zip(found?))
            .filter(|((.., pending_date), dates)| dates.iter().any(|date| date != pending_date));
        Ok(reused.map(|((index, ..), _)| index).collect::<Vec<_>>())
    });
    searches.buffer_unordered(MAX_CONCURRENT_SEARCHES).try_concat().await
}

/// Gives the result of [`kairn_client::Client::find_trade_dates`], with a query for each id and date.
async fn query_each_trade(
    node: &MemberNode,
    trade_ids: Vec<TradeId>,
    dates: &[TradeDate],
) -> Result<Vec<Vec<TradeDate>>, ClientError> {
    let searches = stream::iter(trade_ids).map(|trade_id| async move {
        let mut found = Vec::new();
        for &date in dates {
            found.extend(node.client().get_trade(date, trade_id).await?.map(|_| date));
        }
        Ok(found)
    });
    searches.buffered(MAX_CONCURRENT_QUERIES).try_collect().await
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
