//! Finds the trades that a request names.
//!
//! The ledger takes an instruction for any id, also before it accepts a trade. The node sends one only for an id
//! that is known, so a mistyped id is an error.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use kairn_member::{Books, InstructedTrade, MemberNode, NewRow, RequestStart};
use kairn_protocol::{
    BatchId, Instruction, MemberId, TradeDate, TradeId, TradeKey, TradeNumber,
    limits::{MAX_IDS_PER_QUERY, MAX_TRADE_LOOKUPS},
    parse_trade_date, split_child_id,
};
use rustc_hash::FxHashSet;

use super::{
    error::ApiError,
    families::find_in_family,
    freshness::wait_for_accepted_trades,
    state::{ApiState, NETWORK_TIMEOUT},
};

const MAX_CONCURRENT_QUERIES: usize = 4;
/// Shorter than a client waits for a response.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest lag of the ledger's clock that a search covers. With two retention windows, this many dates
/// fit [`MAX_TRADE_LOOKUPS`].
const MAX_CLOCK_LAG_DAYS: u16 = 800;

#[derive(Clone, Copy)]
pub(super) struct Reference {
    pub trade_id: TradeId,
    /// Selects a child of that trade.
    pub part: Option<u16>,
    pub trade_date: Option<TradeDate>,
}

type RootReference = (TradeId, Option<TradeDate>);

/// Why a reference names no trade.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum Unresolved {
    #[error("the member has no such pending trade")]
    NotFound,
    #[error("the id exists on several dates; pass trade_date")]
    Ambiguous(BTreeSet<TradeDate>),
}

impl Unresolved {
    /// `dates` has none, or several.
    pub fn from_dates(dates: BTreeSet<TradeDate>) -> Self {
        if dates.is_empty() { Self::NotFound } else { Self::Ambiguous(dates) }
    }

    pub fn into_api_error(self, trade_id: &str) -> ApiError {
        match self {
            Self::NotFound => ApiError::not_found(format!(
                "the member has no trade with trade_id {trade_id:?} that is pending or within the retention window"
            )),
            Self::Ambiguous(dates) => ApiError::invalid(format!(
                "trade_id {trade_id:?} exists on several dates ({}); pass trade_date",
                Vec::from_iter(dates.iter().map(TradeDate::to_string)).join(", ")
            )),
        }
    }
}

pub(super) fn parse_reference(
    trade_id: &str,
    trade_date: Option<&str>,
) -> Result<Reference, ApiError> {
    let invalid_id = || {
        ApiError::invalid(format!(
            "trade_id {trade_id:?} is not a trade id, which has 1 to 52 printable ASCII characters"
        ))
    };
    let trade_date = trade_date.map(parse_trade_date).transpose();
    let (root_id, part) = split_child_id(trade_id);
    Ok(Reference {
        trade_id: TradeId::new(root_id.as_bytes()).ok_or_else(invalid_id)?,
        part,
        trade_date: trade_date.map_err(|error| ApiError::invalid(format!("trade_date {error}")))?,
    })
}

fn select_date(dates: BTreeSet<TradeDate>) -> Result<TradeDate, Unresolved> {
    match dates.first() {
        Some(date) if dates.len() == 1 => Ok(*date),
        _ => Err(Unresolved::from_dates(dates)),
    }
}

/// Returns the dates on which the outbox or the books have the id with `key`. Ask the ledger after this, because a
/// row leaves the outbox before the books have its trade.
fn list_local_dates(node: &MemberNode, books: &Books, key: TradeKey) -> BTreeSet<TradeDate> {
    let pending = books.iter_candidates(key).map(|it| it.trade.trade_date);
    let late = books.list_late_trades(key).into_iter().map(|it| it.trade.trade_date);
    pending.chain(late).chain(node.context().outbox.list_queued_dates(key)).collect()
}

/// Returns the only date on which the member has a queued, pending or recent trade with `trade_id`.
pub(super) async fn find_trade_date(
    state: &ApiState,
    node: &MemberNode,
    trade_id: TradeId,
) -> Result<TradeDate, ApiError> {
    let mut dates =
        list_local_dates(node, &*node.context().books.read().await, trade_id.compute_key());
    let search = async |searched: &[TradeDate]| match searched {
        [] => Ok::<_, ApiError>(Vec::new()),
        _ => Ok(node.client().find_trade_dates(&[trade_id], searched).await?.concat()),
    };
    // The retention window rarely moves, so the search does not wait to learn it.
    let last_dates = state.retained_dates.lock().clone();
    let (retained_dates, found) = tokio::try_join!(list_retained_dates(node), search(&last_dates))?;
    if retained_dates == last_dates {
        dates.extend(found);
    } else {
        dates.extend(search(&retained_dates).await?);
        *state.retained_dates.lock() = retained_dates;
    }
    select_date(dates).map_err(|error| error.into_api_error(trade_id.as_str()))
}

/// Returns the trade of each of `references`.
pub(super) async fn resolve_references(
    node: &MemberNode,
    request: (Instruction, RequestStart),
    references: &[Reference],
) -> Result<Vec<Result<InstructedTrade, Unresolved>>, ApiError> {
    let (children, roots): (Vec<Reference>, Vec<_>) =
        references.iter().partition(|it| it.part.is_some());
    let roots = Vec::from_iter(roots.iter().map(|it| (it.trade_id, it.trade_date)));
    let roots = resolve_roots(node, request, &roots).await?;
    if children.is_empty() {
        return Ok(roots);
    }
    // The counterparty may have reported a split that the books have not read yet.
    wait_for_accepted_trades(node, NETWORK_TIMEOUT).await?;
    let find_children = move |books: &Books| {
        Vec::from_iter(children.into_iter().map(|Reference { trade_id, part, trade_date }| {
            let (trade, ..) = find_in_family(books, (trade_id, part), trade_date)
                .map_err(Unresolved::from_dates)?;
            Ok(InstructedTrade::from(&trade))
        }))
    };
    let mut trades = [roots, node.read_books(find_children).await].map(Vec::into_iter);
    Ok(references.iter().filter_map(|it| trades[usize::from(it.part.is_some())].next()).collect())
}

/// A dated reference that is pending or queued needs no query.
///
/// An id without a date is ambiguous even if its other trade is final, because the caller may mean that one.
async fn resolve_roots(
    node: &MemberNode,
    (instruction, start): (Instruction, RequestStart),
    references: &[RootReference],
) -> Result<Vec<Result<InstructedTrade, Unresolved>>, ApiError> {
    let (reader, listed) = (node.clone(), references.to_vec());
    let search = move |books: &Books| {
        Vec::from_iter(listed.iter().map(|(trade_id, trade_date)| {
            let mut dates = list_local_dates(&reader, books, trade_id.compute_key());
            dates.retain(|date| trade_date.is_none_or(|it| it == *date));
            dates
        }))
    };
    let mut dates = match references.len() {
        1 => search(&*node.context().books.read().await),
        _ => node.read_books(search).await,
    };
    let search = search_ledger(node, start, references, &mut dates);
    let has_unread_trades =
        tokio::time::timeout(SEARCH_TIMEOUT, search).await.map_err(|_| {
            ApiError::unavailable(
                "the search for the trades timed out, and no instruction was sent; pass trade_date",
            )
        })??;
    // A release takes the terms that it accepts from the books.
    if has_unread_trades && instruction == Instruction::Release {
        wait_for_accepted_trades(node, NETWORK_TIMEOUT).await?;
    }
    let trades = references.iter().zip(dates).map(|(&(trade_id, _), dates)| {
        select_date(dates).map(|trade_date| InstructedTrade::new(trade_date, trade_id))
    });
    Ok(trades.collect())
}

/// Adds the dates on which the ledger has a trade or an instruction record, for each of `references` that has no
/// date or was not found. Returns whether it found a trade that the node did not have.
async fn search_ledger(
    node: &MemberNode,
    start: RequestStart,
    references: &[RootReference],
    dates: &mut [BTreeSet<TradeDate>],
) -> Result<bool, ApiError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, (_, trade_date)) in references.iter().enumerate() {
        if trade_date.is_none() || dates[index].is_empty() {
            groups.entry(*trade_date).or_default().push(index);
        }
    }
    let retained_dates = match groups.contains_key(&None) {
        true => list_retained_dates(node).await?,
        false => Vec::new(),
    };
    let mut queries = Vec::new();
    for (trade_date, indexes) in &groups {
        let searched = trade_date.as_ref().map_or(&retained_dates[..], std::slice::from_ref);
        queries.extend(indexes.chunks(compute_ids_per_query(searched.len())).map(
            |indexes| async move {
                let trade_ids = Vec::from_iter(indexes.iter().map(|index| references[*index].0));
                // In this order, an id whose trade is accepted meanwhile is in one of the answers.
                let marked = node.client().find_marked_dates(&trade_ids).await?;
                let accepted = node.client().find_trade_dates(&trade_ids, searched).await?;
                Ok::<_, ApiError>(Vec::from_iter(indexes.iter().copied().zip(marked).zip(accepted)))
            },
        ));
    }
    let (mut answers, mut has_unread_trades) =
        (stream::iter(queries).buffered(MAX_CONCURRENT_QUERIES), false);
    while let Some(answer) = answers.try_next().await? {
        for ((index, marked), accepted) in answer {
            let ((trade_id, trade_date), dates) = (references[index], &mut dates[index]);
            accepted.into_iter().for_each(|date| has_unread_trades |= dates.insert(date));
            dates.extend(marked.into_iter().filter(|date| trade_date.is_none_or(|it| it == *date)));
            if trade_date.is_none() && !dates.is_empty() {
                // A delayed request may mean a row that has since been rejected or withdrawn.
                let key = trade_id.compute_key();
                for date in &retained_dates {
                    dates.extend(
                        node.context()
                            .order
                            .has_later_rejection(&start, *date, key)?
                            .then_some(*date),
                    );
                }
            }
        }
    }
    Ok(has_unread_trades)
}

fn compute_ids_per_query(date_count: usize) -> usize {
    (MAX_TRADE_LOOKUPS / date_count).clamp(1, MAX_IDS_PER_QUERY)
}

/// Returns the retention windows around the ledger's date and this machine's, and the dates between. They differ if
/// settlement is delayed, or if a clock is wrong. While the ledger's clock catches up after an outage, it
/// also returns the dates from the retention floor on.
async fn list_retained_dates(node: &MemberNode) -> Result<Vec<TradeDate>, ApiError> {
    let (context, client) = (node.context(), node.client());
    let (directory, network) =
        tokio::try_join!(context.directory.refresh(client), client.get_network())?;
    let (day_count, TradeDate(floor)) =
        (directory.parameters().retention_days, network.retention_floor);
    let local_date = TradeDate::from_time_ms(context.disk.environment.get_time_ms());
    let books = context.books.read().await;
    // Before the member's first statement, only the floor shows the ledger's date.
    let ledger_date = match books.settled_batch() {
        BatchId(0) => TradeDate(floor.saturating_add(day_count)),
        _ => books.checkpoint().date,
    };
    let get_window = |TradeDate(day)| day.saturating_sub(day_count)..=day.saturating_add(1);
    let window_start = *get_window(ledger_date).start();
    let earlier_days = floor.max(window_start.saturating_sub(MAX_CLOCK_LAG_DAYS))..window_start;
    let pause_days = (ledger_date.0..local_date.0).take(MAX_CLOCK_LAG_DAYS as usize);
    let days = [local_date, ledger_date].into_iter().flat_map(get_window);
    Ok(BTreeSet::from_iter(days.chain(earlier_days).chain(pause_days))
        .into_iter()
        .map(TradeDate)
        .collect())
}

/// Returns the pending trades with `counterparty`, which can settle first, and then the queued ones.
///
/// An instruction for an id applies to whichever row is accepted. So an id that is also queued with another member
/// is only ever held.
pub(super) async fn select_counterparty_trades(
    node: &MemberNode,
    instruction: Instruction,
    counterparty: MemberId,
) -> Result<Vec<Result<InstructedTrade, Unresolved>>, ApiError> {
    let outbox = &node.context().outbox;
    let get_id = |row: &NewRow| InstructedTrade::new(row.trade.trade_date, row.trade.trade_id);
    let is_selected = |row: &NewRow| row.trade.terms.counterparty == counterparty;
    let queued = Vec::from_iter(outbox.list_rows(usize::MAX, is_selected).await.iter().map(get_id));
    let mut open_ids = FxHashSet::from_iter(queued.iter().copied());
    let mut shared_ids = FxHashSet::default();
    if instruction != Instruction::Hold && !queued.is_empty() {
        let is_shared = |row: &NewRow| !is_selected(row) && open_ids.contains(&get_id(row));
        shared_ids.extend(outbox.list_rows(usize::MAX, is_shared).await.iter().map(get_id));
    }
    // The books then have each row that had left the outbox.
    wait_for_accepted_trades(node, NETWORK_TIMEOUT).await?;
    let select = move |books: &Books| {
        let trades = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade);
        let pending = trades.filter(|trade| {
            trade.terms.counterparty == counterparty && !books.is_split(trade.number)
        });
        let pending = pending.map(|trade| Ok(InstructedTrade::from(&trade)));
        let queued = queued.into_iter().filter(|it| {
            open_ids.remove(it)
                && books.iter_family(it.trade_date, it.trade_id.compute_key()).next().is_none()
        });
        let queued = queued
            .map(|it| if shared_ids.contains(&it) { Err(Unresolved::NotFound) } else { Ok(it) });
        pending.chain(queued).collect()
    };
    Ok(node.scan_books(select).await)
}

/// See [`Books::list_rejected_ids`].
pub(super) async fn select_rejected_trades(
    node: &MemberNode,
    counterparty: MemberId,
) -> Vec<InstructedTrade> {
    let ids = node.read_books(move |books| books.list_rejected_ids(counterparty)).await;
    ids.into_iter()
        .map(|(trade_date, trade_id)| InstructedTrade::new(trade_date, trade_id))
        .collect()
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
