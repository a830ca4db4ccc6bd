//! A back office's record of a trade.

use kairn_member::{BookedTrade, MemberError, MemberNode, NewRow, NewTrade, Submission};
use kairn_protocol::{OptionalTerms, TradeDate, TradeId, TradeTerms};

use crate::check::{hash_optional_terms, hash_trade_id};

/// `terms` are from the side of the member that submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubmittedTrade {
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
    /// `None` instead of empty terms.
    pub optional_terms: Option<OptionalTerms>,
    pub is_held: bool,
}

impl SubmittedTrade {
    /// Returns a plain trade that is not held.
    #[inline]
    pub fn new(trade_date: TradeDate, trade_id: TradeId, terms: TradeTerms) -> Self {
        Self { trade_date, trade_id, terms, optional_terms: None, is_held: false }
    }

    /// A child has other terms than the trade with its id.
    #[inline]
    pub fn from_booked(booked: &BookedTrade) -> Self {
        let BookedTrade { trade_date, trade_id, terms, optional_terms, .. } = *booked;
        Self { optional_terms, ..Self::new(trade_date, trade_id, terms) }
    }

    /// Returns the `id_hash` of [`crate::check::hash_trade`].
    #[inline]
    pub fn hash_id(&self) -> u64 {
        hash_trade_id(self.trade_date, &self.trade_id)
            ^ hash_optional_terms(self.optional_terms.as_ref())
    }
}

pub(super) async fn submit_to_node(
    node: &MemberNode,
    trades: impl Iterator<Item = SubmittedTrade>,
) -> Result<Submission, MemberError> {
    let ignores_conflict = !node.holds_conflicts();
    let rows =
        trades.map(|SubmittedTrade { trade_date, trade_id, terms, optional_terms, is_held }| {
            let (trade, optional_terms) =
                (NewTrade { trade_date, trade_id, terms }, optional_terms.map(Box::new));
            NewRow { trade, optional_terms, is_held, ignores_conflict }
        });
    node.submit_rows(rows.collect()).await
}
