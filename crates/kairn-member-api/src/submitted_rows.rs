//! Reads the body of a submission into rows, within a budget of memory.

use std::{pin::pin, sync::Arc};

use axum::body::Body;
use futures::{Stream, TryStreamExt, stream};
use kairn_client::Directory;
use kairn_member::{NewRow, NewTrade, TradeIntake, compute_link_depths};
use kairn_protocol::{
    AssetId, OptionalTerms, Side, TradeAck, TradeDate, TradeId, TradeRejection, TradeTerms,
    parse_trade_date, parse_trade_id,
};
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use super::{
    error::{ApiError, shorten_text},
    freshness::PROBE_TIMEOUT,
    names::Names,
    optional_terms::{get_text, parse_optional_terms},
    responses::MAX_CONCURRENT_JOBS,
    state::ApiState,
    trade_decoder::{BodySplitter, BorrowedTrade, DecodeError, Fragment, check_submission_size},
    types::TradeKindView,
};

/// The memory that each request may use outside the shared budget, so that large requests cannot
/// keep a small one out. It holds 1,000 valid trades.
const UNBUDGETED_BYTES: usize = 256 << 10;
/// The most bytes of an invalid trade id that its result repeats.
const MAX_ECHOED_ID_BYTES: usize = 128;
/// A body of up to this size takes under 0.1 ms, and stays on the request's thread.
const MAX_INLINE_BYTES: usize = 16 << 10;

const MAX_INLINE_ROWS: usize = 100;
const CYCLE_REASON: &str = "after leads to a cycle among the trades of this request";

/// A trade that the node does not queue.
pub(super) struct InvalidRow {
    pub trade_id: String,
    /// Present if the date and the id are valid.
    pub id: Option<(TradeDate, TradeId)>,
    pub reason: String,
    /// Whether the cause is a BIC or an ISIN that the node's directory lacks.
    pub has_unknown_name: bool,
}

type ResolvedRow = Result<NewRow, Box<InvalidRow>>;

/// What the outbox and the response need of the request.
#[derive(Default)]
pub(super) struct SubmittedRows {
    /// One per trade of the request. A valid one has its index in `valid_rows`.
    pub rows: Vec<Result<usize, Box<InvalidRow>>>,
    pub valid_rows: Vec<NewRow>,
    /// Whether the network has not confirmed that the unknown names do not exist.
    pub are_names_stale: bool,
    /// Whether a row has a predecessor.
    has_links: bool,
    used_bytes: usize,
    /// One permit per byte of the shared budget.
    permits: Vec<OwnedSemaphorePermit>,
    reserved_bytes: usize,
}

impl SubmittedRows {
    pub async fn read_body(
        state: &ApiState,
        intake: &TradeIntake,
        body: Body,
    ) -> Result<Self, ApiError> {
        // One request asks the network at most once, and only if it has a name that the node lacks.
        let refreshed = OnceCell::new();
        let resolve_fragment = async |fragment: Fragment| {
            let (is_small, fragment) =
                (fragment.count_bytes() <= MAX_INLINE_BYTES, Arc::new(fragment));
            let resolve = |directory| {
                let (names, fragment) = (Names::new(directory, intake.member), fragment.clone());
                state.run_sized_job(is_small, move || {
                    (resolve_rows(&names, &fragment), names.has_missed())
                })
            };
            let (rows, has_missed) = resolve(intake.directory.clone()).await;
            if has_missed
                && let Some(directory) = refreshed.get_or_init(|| refresh_directory(state)).await
            {
                return Ok(resolve(Arc::clone(directory)).await.0);
            }
            Ok(rows)
        };
        let jobs = split_body(body).map_ok(&resolve_fragment);
        let (mut fragments, mut rows) =
            (pin!(jobs.try_buffered(MAX_CONCURRENT_JOBS)), Self::default());
        while let Some(fragment) = fragments.try_next().await? {
            let trades = fragment.map_err(|error| error.into_api_error(rows.rows.len()))?;
            check_submission_size(0, rows.rows.len() + trades.len())?;
            trades.into_iter().for_each(|trade| rows.push_row(trade));
            rows.reserve_memory(&state.submission_budget)?;
        }
        rows.are_names_stale = matches!(refreshed.get(), Some(None));
        if !rows.valid_rows.is_sorted_by_key(|row| row.trade.trade_date) {
            rows = state.environment.run_blocking(move || rows.sort_by_date()).await;
        }
        if rows.has_links {
            rows = state
                .run_sized_job(rows.rows.len() <= MAX_INLINE_ROWS, move || rows.sort_by_links())
                .await;
        }
        Ok(rows)
    }

    fn push_row(&mut self, trade: ResolvedRow) {
        let row = trade.map(|trade| {
            if let Some(terms) = &trade.optional_terms {
                self.used_bytes += size_of::<OptionalTerms>();
                self.has_links |= terms.after.is_some();
            }
            self.valid_rows.push(trade);
            self.valid_rows.len() - 1
        });
        self.used_bytes += size_of_val(&row)
            + match &row {
                Ok(_) => size_of::<(NewRow, Option<TradeAck>)>(),
                Err(row) => size_of::<InvalidRow>() + row.trade_id.len() + row.reason.capacity(),
            };
        self.rows.push(row);
    }

    /// Takes the memory of the rows so far from `budget`. It does not wait, because requests that
    /// each hold a part of the budget would deadlock.
    fn reserve_memory(&mut self, budget: &Arc<Semaphore>) -> Result<(), ApiError> {
        let missing_bytes = self.used_bytes.saturating_sub(UNBUDGETED_BYTES + self.reserved_bytes);
        let permit = budget.clone().try_acquire_many_owned(missing_bytes as u32).map_err(|_| {
            ApiError::unavailable("too many large submissions are in progress; no trade was taken")
        })?;
        self.permits.push(permit);
        self.reserved_bytes += missing_bytes;
        Ok(())
    }

    /// Sorts `valid_rows` stably, because a signed group has one date.
    fn sort_by_date(mut self) -> Self {
        let mut indexes: Vec<_> = self.rows.iter_mut().flatten().collect();
        indexes.sort_by_key(|index| self.valid_rows[**index].trade.trade_date);
        indexes.into_iter().enumerate().for_each(|(sorted_index, index)| *index = sorted_index);
        self.valid_rows.sort_by_key(|row| row.trade.trade_date);
        self
    }

    /// Puts each predecessor before its successors in `valid_rows`, and rejects the rows of a cycle.
    fn sort_by_links(mut self) -> Self {
        let links = self.valid_rows.iter().map(|NewRow { trade, optional_terms, .. }| {
            let after = optional_terms.as_ref().and_then(|terms| terms.after.as_ref());
            (
                (trade.trade_date, trade.trade_id.as_bytes()),
                after.map(|(date, id)| (*date, id.as_bytes())),
            )
        });
        let Some(depths) = compute_link_depths(links) else { return self };
        let mut rows =
            Vec::from_iter(self.rows.iter_mut().filter_map(|row| Some((*row.as_ref().ok()?, row))));
        rows.sort_unstable_by_key(|(index, _)| (depths[*index], *index));
        let mut sorted_rows = Vec::with_capacity(rows.len());
        for (index, row) in rows {
            let NewTrade { trade_date, trade_id, .. } = self.valid_rows[index].trade;
            *row = match depths[index] {
                Some(_) => {
                    sorted_rows.push(self.valid_rows[index].clone());
                    Ok(sorted_rows.len() - 1)
                }
                None => Err(Box::new(InvalidRow {
                    trade_id: trade_id.to_string(),
                    id: Some((trade_date, trade_id)),
                    reason: CYCLE_REASON.to_owned(),
                    has_unknown_name: false,
                })),
            };
        }
        Self { valid_rows: sorted_rows, ..self }
    }
}

/// Returns `None` during an outage, which must not keep the other rows out of the outbox.
async fn refresh_directory(state: &ApiState) -> Option<Arc<Directory>> {
    let node = state.get_node().ok()?;
    let refresh = node.context().directory.refresh(node.client());
    tokio::time::timeout(PROBE_TIMEOUT, refresh).await.ok()?.ok()
}

fn split_body(body: Body) -> impl Stream<Item = Result<Fragment, ApiError>> {
    let start = Some((body.into_data_stream(), BodySplitter::default()));
    stream::try_unfold(start, |state| async {
        let Some((mut body, mut splitter)) = state else { return Ok(None) };
        while let Some(bytes) = body.try_next().await.map_err(ApiError::from_body_error)? {
            if let Some(fragment) = splitter.push_bytes(&bytes)? {
                return Ok(Some((fragment, Some((body, splitter)))));
            }
        }
        Ok(Some((splitter.finish(), None)))
    })
}

fn resolve_rows(names: &Names, fragment: &Fragment) -> Result<Vec<ResolvedRow>, DecodeError> {
    let requests = fragment.decode_trades()?;
    let mut rows = Vec::with_capacity(requests.len());
    for run in requests.chunk_by(|left, right| left.trade_date == right.trade_date) {
        let trade_date =
            parse_trade_date(&run[0].trade_date).map_err(|error| format!("trade_date {error}"));
        rows.extend(run.iter().map(|request| resolve_row(names, request, &trade_date)));
    }
    Ok(rows)
}

fn resolve_row(
    names: &Names,
    request: &BorrowedTrade,
    trade_date: &Result<TradeDate, String>,
) -> ResolvedRow {
    let create_invalid = |id, reason, has_unknown_name| {
        let trade_id = shorten_text(&request.trade_id, MAX_ECHOED_ID_BYTES).into_owned();
        Box::new(InvalidRow { trade_id, id, reason, has_unknown_name })
    };
    let trade_date = trade_date.clone().map_err(|reason| create_invalid(None, reason, false))?;
    let trade_id = parse_trade_id(&request.trade_id)
        .map_err(|error| create_invalid(None, format!("trade_id {error}"), false))?;
    let optional_terms = parse_optional_terms(request, trade_date)
        .map_err(|reason| create_invalid(Some((trade_date, trade_id)), reason, false))?;
    let terms = resolve_terms(names, request).map_err(|rejection| {
        let has_unknown_name = rejection != TradeRejection::SubmitterNotParty;
        create_invalid(Some((trade_date, trade_id)), rejection.to_string(), has_unknown_name)
    })?;
    Ok(NewRow {
        optional_terms,
        is_held: request.hold,
        ..NewTrade { trade_date, trade_id, terms }.into()
    })
}

fn resolve_terms(names: &Names, request: &BorrowedTrade) -> Result<TradeTerms, TradeRejection> {
    let find_member = |bic| names.find_member(bic).ok_or(TradeRejection::UnknownMember);
    let (side, counterparty) = match (find_member(&request.buyer)?, find_member(&request.seller)?) {
        (buyer, seller) if buyer == names.member => (Side::Buy, seller),
        (buyer, seller) if seller == names.member => (Side::Sell, buyer),
        _ => return Err(TradeRejection::SubmitterNotParty),
    };
    let instrument = match request.kind {
        TradeKindView::Payment => AssetId::CASH,
        _ => (names.find_instrument(get_text(&request.isin).unwrap_or_default()))
            .ok_or(TradeRejection::UnknownInstrument)?,
    };
    let [quantity, amount] = [request.quantity, request.amount].map(|it| it.unwrap_or_default().0);
    Ok(TradeTerms { side, counterparty, instrument, quantity, amount })
}

#[cfg(test)]
mod tests {
    use kairn_protocol::MemberId;

    use super::*;

    fn reserve_rows(row_count: usize, budget: &Arc<Semaphore>) -> Option<SubmittedRows> {
        let mut rows = SubmittedRows::default();
        let (counterparty, instrument) = (MemberId(1), AssetId(1));
        let trade = NewTrade {
            trade_date: TradeDate(0),
            trade_id: parse_trade_id(&"T".repeat(52)).unwrap(),
            terms: TradeTerms { side: Side::Buy, counterparty, instrument, quantity: 1, amount: 1 },
        };
        (0..row_count).for_each(|_| rows.push_row(Ok(trade.into())));
        rows.reserve_memory(budget).ok().map(|()| rows)
    }

    #[test]
    fn full_budget_refuses_only_large_submissions() {
        assert!(reserve_rows(1000, &Arc::new(Semaphore::new(0))).is_some());
        let budget = Arc::new(Semaphore::new(3 << 19));
        let first = reserve_rows(10_000, &budget).unwrap();
        assert!(reserve_rows(10_000, &budget).is_none());
        drop(first);
        assert!(reserve_rows(10_000, &budget).is_some());
    }
}
