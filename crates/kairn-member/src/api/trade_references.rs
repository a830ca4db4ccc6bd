//! Finds the pending trades that a bulk instruction lists.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kairn_client::ClientError;
use kairn_protocol::{
    TradeDate, TradeId, TradeNumber, limits::MAX_TRADE_LOOKUPS, parse_trade_date,
};
use rustc_hash::FxHashMap;

use super::{ApiState, error::ApiError, trades::list_retained_dates, types::TradeReference};
use crate::{Books, MemberNode};

const NOT_PENDING: &str = "the member has no such pending trade";
const AMBIGUOUS: &str = "the id exists on several dates; pass trade_date";
const MAX_CONCURRENT_SEARCHES: usize = 2;
const MAX_CONCURRENT_QUERIES: usize = 32;
/// Shorter than a client waits for a response.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns, for each of `references`, the number of its pending trade, or why it has none.
///
/// An id without a date is ambiguous even if its other trade is final, because the caller may mean
/// that one. The books have only pending trades, so the network is asked about each other date.
pub(super) async fn resolve_references(
    state: &ApiState,
    node: &MemberNode,
    references: &[TradeReference],
) -> Result<Vec<Result<TradeNumber, &'static str>>, ApiError> {
    let keys = references.iter().map(parse_reference).collect::<Result<Vec<_>, _>>()?;
    let (mut results, keys) = node.read_books(|books| (find_pending(books, &keys), keys)).await;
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
    Ok(results.into_iter().map(|result| result.map(|(number, _)| number)).collect())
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
    keys: &[(TradeId, Option<TradeDate>)],
) -> Vec<Result<(TradeNumber, TradeDate), &'static str>> {
    let mut results: FxHashMap<_, _> = keys.iter().map(|key| (*key, Err(NOT_PENDING))).collect();
    for trade in books.iter_pending(TradeNumber(0)).map(|pending| pending.trade) {
        for trade_date in [Some(trade.trade_date), None] {
            if let Some(result) = results.get_mut(&(trade.trade_id, trade_date)) {
                *result = match *result {
                    Err(NOT_PENDING) => Ok((trade.number, trade.trade_date)),
                    _ => Err(AMBIGUOUS),
                };
            }
        }
    }
    keys.iter().map(|key| results[key]).collect()
}

/// Returns the index of each of `trades` whose id also exists on another of `dates`.
async fn find_reused_ids(
    node: &MemberNode,
    trades: Vec<(usize, TradeId, TradeDate)>,
    dates: Vec<TradeDate>,
) -> Result<Vec<usize>, ApiError> {
    let chunks = trades.chunks((MAX_TRADE_LOOKUPS / dates.len()).max(1)).map(<[_]>::to_vec);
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
