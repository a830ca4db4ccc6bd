//! From rules 6: decodes a group's rows, and hashes their ids and terms.

use kairn_protocol::{
    HistoryEpochId, MatchDigest, MemberId, OptionalTerms, RequestVersion, Row, RowGroup, TradeDate,
    TradeId, TradeKey, TradeNumber, TradeTerms, limits::MAX_GROUP_TRADES,
};

#[derive(Debug)]
pub(crate) struct PreparedRowGroup {
    pub trade_date: TradeDate,
    pub unread_group_count: u32,
    pub rows: Vec<RowContent>,
    pub highest_version: RequestVersion,
    pub history_epoch: Option<HistoryEpochId>,
}

#[derive(Debug)]
pub(crate) enum RowContent {
    Terms(RowTerms),
    Match { number: TradeNumber, digest: MatchDigest },
    InvalidId,
}

#[derive(Debug)]
pub(crate) struct RowTerms {
    pub trade_id: TradeId,
    pub terms: TradeTerms,
    pub optional_terms: Option<Box<OptionalTerms>>,
    pub version: RequestVersion,
    pub is_held: bool,
    pub ignores_conflict: bool,
    /// See [`TradeKey::summarize_terms`].
    pub terms_hash: u64,
    pub match_digest: MatchDigest,
    /// The trade's index in [`super::PreparedEntry::lookups`].
    pub lookup_index: u32,
}

impl PreparedRowGroup {
    /// `add_lookup` returns the index of a date and key among the entry's lookups.
    pub fn decode(
        group: &RowGroup,
        submitter: MemberId,
        history_epoch: Option<HistoryEpochId>,
        mut add_lookup: impl FnMut(TradeDate, TradeKey) -> u32,
    ) -> Result<Self, String> {
        let RowGroup { trade_date, unread_group_count, .. } = *group;
        let capacity = (group.rows.len() / super::TYPICAL_ROW_BYTES + 1).min(MAX_GROUP_TRADES);
        let (mut rows, mut highest_version) = (Vec::with_capacity(capacity), RequestVersion(0));
        for row in group.iter_rows() {
            let row = row.map_err(|_| format!("row {} is not an encoded trade", rows.len()))?;
            if rows.len() == MAX_GROUP_TRADES {
                return Err(format!("the group has more than {MAX_GROUP_TRADES} trades"));
            }
            let row = match row {
                Row::Match { number, digest } => {
                    rows.push(RowContent::Match { number, digest });
                    continue;
                }
                Row::Terms(row) => row,
            };
            highest_version = highest_version.max(row.version);
            rows.push(TradeId::from_parts(&group.id_prefix, row.id).map_or(
                RowContent::InvalidId,
                |trade_id| {
                    let (key, trade) =
                        (trade_id.compute_key(), row.terms.to_trade(submitter, TradeNumber(0)));
                    RowContent::Terms(RowTerms {
                        trade_id,
                        terms: row.terms,
                        version: row.version,
                        is_held: row.is_held,
                        ignores_conflict: row.ignores_conflict,
                        terms_hash: key.summarize_terms(&row.terms),
                        match_digest: trade.compute_match_digest(
                            trade_date,
                            key,
                            row.optional_terms.as_deref(),
                        ),
                        lookup_index: add_lookup(trade_date, key),
                        optional_terms: row.optional_terms,
                    })
                },
            ));
        }
        Ok(Self { trade_date, unread_group_count, rows, highest_version, history_epoch })
    }
}
