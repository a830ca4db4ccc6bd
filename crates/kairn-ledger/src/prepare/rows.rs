//! From rules 6: decodes a group's rows, and hashes their ids and terms.

use kairn_protocol::{
    HistoryEpochId, MatchDigest, MemberId, OptionalTerms, RequestVersion, Row, RowGroup, TermsRow,
    TradeDate, TradeId, TradeKey, TradeNumber, TradeTerms, hash_rows, limits::MAX_GROUP_TRADES,
    prefetch_start,
};

/// The size of the shortest valid row.
const MIN_ROW_BYTES: usize = 6;

#[derive(Debug)]
pub(crate) struct PreparedRowGroup {
    pub trade_date: TradeDate,
    pub unread_group_count: u32,
    /// One for each row. Rows are stored by kind, so that a pass over one kind has no unpredictable branch.
    kinds: Vec<RowKind>,
    pub terms_rows: Vec<RowTerms>,
    pub match_rows: Vec<(TradeNumber, MatchDigest)>,
    pub highest_version: RequestVersion,
    pub history_epoch: Option<HistoryEpochId>,
}

#[derive(Clone, Copy, Debug)]
enum RowKind {
    Terms,
    Match,
    InvalidId,
}

pub(crate) enum RowContent<'a> {
    /// With its index in [`PreparedRowGroup::terms_rows`].
    Terms(usize, &'a RowTerms),
    Match {
        number: TradeNumber,
        digest: MatchDigest,
    },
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
    /// See [`TradeKey::summarize_terms`]. With optional terms, it is `match_digest` under a set top bit.
    pub terms_hash: u64,
    pub match_digest: MatchDigest,
    /// The trade's index in [`super::PreparedEntry::lookups`].
    pub lookup_index: u32,
    /// That of the trade that `after` names, if the row has one.
    predecessor_index: u32,
}

impl RowTerms {
    /// Returns the trade date of the predecessor, and its index in [`super::PreparedEntry::lookups`].
    #[inline(always)]
    pub fn get_predecessor(&self) -> Option<(TradeDate, u32)> {
        Some((self.optional_terms.as_ref()?.after.as_ref()?.0, self.predecessor_index))
    }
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
        let mut prepared = Self {
            trade_date,
            unread_group_count,
            kinds: Vec::with_capacity((group.rows.len() / MIN_ROW_BYTES).min(MAX_GROUP_TRADES)),
            terms_rows: Vec::with_capacity(capacity),
            match_rows: Vec::with_capacity(capacity),
            highest_version: RequestVersion(0),
            history_epoch,
        };
        for row in group.iter_rows() {
            let row_count = prepared.kinds.len();
            let row = row.map_err(|_| format!("row {row_count} is not an encoded trade"))?;
            if row_count == MAX_GROUP_TRADES {
                return Err(format!("the group has more than {MAX_GROUP_TRADES} trades"));
            }
            let kind = match row {
                Row::Match { number, digest } => {
                    prepared.match_rows.push((number, digest));
                    RowKind::Match
                }
                Row::Terms(row) => prepared.push_terms_row(row, &group.id_prefix),
            };
            prepared.kinds.push(kind);
        }
        let get_trade = |row: &RowTerms| row.terms.to_trade(submitter, TradeNumber(0));
        let store_hashes = |row: &mut RowTerms, key: TradeKey, plain_digest| {
            row.terms_hash = key.summarize_terms(&row.terms);
            row.match_digest = match row.optional_terms.as_deref() {
                None => plain_digest,
                terms => get_trade(row).compute_match_digest(trade_date, key, terms),
            };
            row.lookup_index = add_lookup(trade_date, key);
            if let Some(optional_terms) = &row.optional_terms {
                row.terms_hash = u64::from_le_bytes(row.match_digest.0) | 1 << 63;
                if let Some((date, trade_id)) = &optional_terms.after {
                    row.predecessor_index = add_lookup(*date, trade_id.compute_key());
                }
            }
        };
        hash_rows(&mut prepared.terms_rows, trade_date, |it| &it.trade_id, get_trade, store_hashes);
        Ok(prepared)
    }

    /// Leaves the row's hashes and its lookup unset.
    #[inline(always)]
    fn push_terms_row(&mut self, row: TermsRow<&[u8]>, id_prefix: &[u8]) -> RowKind {
        let TermsRow { id, terms, optional_terms, version, is_held, ignores_conflict } = row;
        self.highest_version = self.highest_version.max(version);
        // A copy of the whole value would wait for the stores of its fields.
        let TradeTerms { side, counterparty, instrument, quantity, amount } = terms;
        prefetch_start(self.terms_rows.spare_capacity_mut().get(4..5).unwrap_or_default());
        let row = self.terms_rows.push_mut(RowTerms {
            trade_id: TradeId::PLACEHOLDER,
            terms: TradeTerms { side, counterparty, instrument, quantity, amount },
            optional_terms,
            version,
            is_held,
            ignores_conflict,
            terms_hash: 0,
            match_digest: MatchDigest([0; 8]),
            lookup_index: 0,
            predecessor_index: 0,
        });
        if !row.trade_id.set_parts(id_prefix, id) {
            self.terms_rows.pop();
            return RowKind::InvalidId;
        }
        RowKind::Terms
    }

    pub fn count_rows(&self) -> usize {
        self.kinds.len()
    }

    #[inline(always)]
    pub fn iter_rows(&self) -> impl Iterator<Item = RowContent<'_>> {
        let (mut terms_rows, mut match_rows) =
            (self.terms_rows.iter().enumerate(), self.match_rows.iter());
        self.kinds.iter().map_while(move |kind| match kind {
            RowKind::Terms => terms_rows.next().map(|(index, row)| RowContent::Terms(index, row)),
            RowKind::Match => {
                match_rows.next().map(|&(number, digest)| RowContent::Match { number, digest })
            }
            RowKind::InvalidId => Some(RowContent::InvalidId),
        })
    }

    /// Starts to load the first rows, which another core has written.
    #[inline]
    pub fn prefetch_rows(&self) {
        prefetch_start(&self.kinds);
        prefetch_start(&self.terms_rows);
        prefetch_start(&self.match_rows);
    }
}
