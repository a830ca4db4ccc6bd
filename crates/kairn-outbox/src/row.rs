//! A submitted row, and its form in a group.

use kairn_protocol::{
    MatchDigest, MemberId, OptionalTerms, RequestVersion, Row, RowGroup, TermsRow, TradeDate,
    TradeGroup, TradeId, TradeKey, TradeNumber, TradeTerms,
};

/// A trade, from the side of the member that submits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewTrade {
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
}

/// A trade with the fields of [`TermsRow`] that a plain one lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRow {
    pub trade: NewTrade,
    /// `None` instead of empty terms.
    pub optional_terms: Option<Box<OptionalTerms>>,
    pub is_held: bool,
    pub ignores_conflict: bool,
}

impl From<NewTrade> for NewRow {
    fn from(trade: NewTrade) -> Self {
        Self { trade, optional_terms: None, is_held: false, ignores_conflict: false }
    }
}

/// 64 bits of a [`TradeKey`]. Equal values only order rows: whatever merges two rows compares them whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct IdHash(u64);

impl IdHash {
    pub fn from_key(key: TradeKey) -> Self {
        Self(key.0 as u64)
    }

    pub fn from_id(trade_id: &TradeId) -> Self {
        Self::from_key(trade_id.compute_key())
    }

    /// Returns a hash of the id and `trade_date`.
    pub fn add_date(self, trade_date: TradeDate) -> u64 {
        self.0 ^ u64::from(trade_date.0)
    }
}

impl NewRow {
    pub(crate) fn to_terms_row(&self, version: RequestVersion) -> Row<TradeId> {
        let Self { trade, ref optional_terms, is_held, ignores_conflict } = *self;
        let (id, terms, optional_terms) = (trade.trade_id, trade.terms, optional_terms.clone());
        Row::Terms(TermsRow { id, terms, optional_terms, version, is_held, ignores_conflict })
    }

    pub(crate) fn compute_match_digest(&self, member: MemberId) -> MatchDigest {
        let NewTrade { trade_date, trade_id, terms } = self.trade;
        let (key, optional_terms) = (trade_id.compute_key(), self.optional_terms.as_deref());
        terms.to_trade(member, TradeNumber(0)).compute_match_digest(trade_date, key, optional_terms)
    }
}

/// Returns each row of `group` with its version, or the digest of a match. A row that no outbox writes is `None`.
pub(crate) fn list_group_rows(
    group: &RowGroup,
) -> impl Iterator<Item = Option<Result<(NewRow, RequestVersion), MatchDigest>>> {
    group.iter_rows().map(|row| match row.ok()? {
        Row::Match { digest, .. } => Some(Err(digest)),
        Row::Terms(TermsRow { id, terms, optional_terms, version, is_held, ignores_conflict }) => {
            let trade_id = TradeId::from_parts(&group.id_prefix, id)?;
            let trade = NewTrade { trade_date: group.trade_date, trade_id, terms };
            Some(Ok((NewRow { trade, optional_terms, is_held, ignores_conflict }, version)))
        }
    })
}

/// Returns each row of a group of rules 1 to 5, or `None` for an invalid one.
pub fn list_legacy_trades(group: &TradeGroup) -> impl Iterator<Item = Option<NewTrade>> {
    group.iter_rows().map(|row| {
        let row = row.ok()?;
        let trade_id = TradeId::from_parts(&group.id_prefix, row.id_suffix)?;
        Some(NewTrade { trade_date: group.trade_date, trade_id, terms: row.terms })
    })
}
