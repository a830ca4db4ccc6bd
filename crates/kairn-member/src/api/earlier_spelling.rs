//! Recognises the repeat of a trade whose id or date is no longer accepted for a new one.
//!
//! Release 0.4.0 accepted `"T1 "`, and a date with a time. If the repeat of such a trade were
//! rejected, the back office would correct the row, which would make it a second trade.

use std::{collections::HashSet, time::Duration};

use futures::{StreamExt, stream};
use kairn_protocol::{TradeId, parse_trade_date};
use tokio::time::Instant;

use super::{names::Names, submission::resolve_terms, trade_decoder::BorrowedTrade};
use crate::{MemberNode, NewTrade, request_order::TradeSubject};

const MAX_CONCURRENT_QUERIES: usize = 32;
/// The most time that one request spends on these queries.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct SpellingLookup {
    remaining_time: Duration,
}

impl SpellingLookup {
    pub fn new() -> Self {
        Self { remaining_time: LOOKUP_TIMEOUT }
    }

    /// Returns the answer for each of `candidates` that was looked up in time, with the index of its row:
    /// the trade, if the network has it under that spelling. Submitting it gives `duplicate` or a conflict.
    /// A candidate that is only in the outbox has no answer, because the network may still accept it.
    pub async fn find_repeats(
        &mut self,
        node: &MemberNode,
        candidates: Vec<(usize, NewTrade)>,
    ) -> Vec<(usize, Option<NewTrade>)> {
        if candidates.is_empty() || self.remaining_time.is_zero() {
            return Vec::new();
        }
        let start = Instant::now();
        // A trade that has left the outbox by now has its answer before the query.
        let queued = &find_queued_subjects(node, &candidates).await;
        let queries = stream::iter(candidates).map(|(index, trade)| async move {
            let view = node.client().get_trade(trade.trade_date, trade.trade_id).await.ok()?;
            let is_final = view.is_some() || !queued.contains(&trade.to_subject());
            is_final.then(|| (index, view.map(|_| trade)))
        });
        let answers = queries.buffer_unordered(MAX_CONCURRENT_QUERIES);
        let repeats: Vec<_> =
            answers.take_until(tokio::time::sleep(self.remaining_time)).collect().await;
        self.remaining_time = self.remaining_time.saturating_sub(start.elapsed());
        repeats.into_iter().flatten().collect()
    }
}

async fn find_queued_subjects(
    node: &MemberNode,
    candidates: &[(usize, NewTrade)],
) -> HashSet<TradeSubject> {
    let subjects: HashSet<_> = candidates.iter().map(|(_, trade)| trade.to_subject()).collect();
    let queued = node.context().outbox.iter_trades().map(|(trade, _)| trade.to_subject());
    let filter_queued = move || queued.filter(|subject| subjects.contains(subject)).collect();
    node.context().disk.environment.run_blocking(filter_queued).await
}

pub(super) fn resolve_as_written(names: &Names, request: &BorrowedTrade) -> Option<NewTrade> {
    Some(NewTrade {
        trade_date: parse_trade_date(request.trade_date.split(['T', 't', ' ', '[']).next()?)
            .ok()?,
        trade_id: TradeId::new(request.trade_id.as_bytes())?,
        terms: resolve_terms(names, request).ok()?,
    })
}
