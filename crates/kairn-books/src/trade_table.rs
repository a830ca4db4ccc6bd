//! The member's trades of one batch, in ascending order of number.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use kairn_protocol::{
    BlockHasher, CHILD_ID_SEPARATOR, DecodeError, OptionalTerms, RequestVersion, RollReason,
    RowGroup, SubmissionNotice, TaggedFields, TermsRow, TradeDate, TradeId, TradeKey, TradeNumber,
    TradeTerms, decode, decode_next, encode_into, prefetch_line,
};
use serde::{Deserialize, Serialize};

/// An acknowledged trade to which the member is a party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookedTrade {
    pub number: TradeNumber,
    pub trade_date: TradeDate,
    pub trade_id: TradeId,
    pub terms: TradeTerms,
    /// `None` instead of empty terms.
    pub optional_terms: Option<OptionalTerms>,
    /// Present if a split created the trade. It then has the date and the id of the submitted one.
    pub link: Option<ChildLink>,
    pub is_own_submission: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildLink {
    pub parent: TradeNumber,
    /// See [`kairn_protocol::SplitChild::part`].
    pub part: u16,
}

/// The fields in which a submitted trade differs from its descendants.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RootTerms {
    number: TradeNumber,
    quantity: u64,
    amount: u64,
}

impl From<&BookedTrade> for RootTerms {
    fn from(root: &BookedTrade) -> Self {
        Self { number: root.number, quantity: root.terms.quantity, amount: root.terms.amount }
    }
}

impl From<&SubmissionNotice> for BookedTrade {
    #[inline]
    fn from(notice: &SubmissionNotice) -> Self {
        let SubmissionNotice { number, trade_date, trade_id, terms, .. } = *notice;
        let optional_terms = (!notice.optional_terms.is_empty()).then_some(notice.optional_terms);
        Self { optional_terms, ..Self::new(number, (trade_date, trade_id), terms) }
    }
}

impl BookedTrade {
    /// Returns a counterparty's trade without optional terms.
    #[inline]
    pub fn new(
        number: TradeNumber,
        (trade_date, trade_id): (TradeDate, TradeId),
        terms: TradeTerms,
    ) -> Self {
        Self {
            number,
            trade_date,
            trade_id,
            terms,
            optional_terms: None,
            link: None,
            is_own_submission: false,
        }
    }

    /// Returns the trade that the member's own `row` of `group` states, or `None` if its id is invalid.
    #[inline]
    pub fn from_row(group: &RowGroup, row: &TermsRow<&[u8]>, number: TradeNumber) -> Option<Self> {
        Some(Self {
            number,
            trade_date: group.trade_date,
            trade_id: TradeId::from_parts(&group.id_prefix, row.id)?,
            terms: row.terms,
            optional_terms: row.optional_terms.as_deref().copied(),
            link: None,
            is_own_submission: true,
        })
    }

    /// Returns the id that users see, which for a child ends with its part.
    pub fn format_id(&self) -> String {
        match self.link {
            None => self.trade_id.as_str().to_owned(),
            Some(link) => format!("{}{CHILD_ID_SEPARATOR}{}", self.trade_id, link.part),
        }
    }

    #[inline]
    pub fn add_to_hasher(&self, hasher: &mut BlockHasher) {
        hasher.add_trade(self.number, self.trade_date, &self.trade_id, &self.terms);
        if let Some(terms) = &self.optional_terms {
            hasher.add_optional_terms(terms);
        }
    }
}

pub(crate) fn is_shortage(reason: RollReason) -> bool {
    reason.is_own_shortage() || reason.is_counterparty_shortage()
}

/// A trade that no certified statement has settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingTrade {
    pub trade: BookedTrade,
    /// Why the trade did not settle in the last batch that tried or listed it, or `None` before its first one.
    pub roll_reason: Option<RollReason>,
    /// Whether the member submitted the trade too, before or after its counterparty.
    pub has_own_record: bool,
    /// Whether the trade cannot settle until the party that did not submit it first does so.
    pub is_unmatched: bool,
}

/// A [`PendingTrade`] without its id, which a scan of a large backlog need not read.
#[derive(Clone, Copy)]
pub(crate) struct TradeState {
    pub number: TradeNumber,
    pub terms: TradeTerms,
    pub roll_reason: Option<RollReason>,
    pub is_own_submission: bool,
    pub is_unmatched: bool,
}

impl From<&PendingTrade> for TradeState {
    fn from(&PendingTrade { trade, roll_reason, is_unmatched, .. }: &PendingTrade) -> Self {
        let (number, terms, is_own_submission) =
            (trade.number, trade.terms, trade.is_own_submission);
        Self { number, terms, roll_reason, is_own_submission, is_unmatched }
    }
}

/// Format 1 stored a boolean, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchState {
    NoRecord,
    OwnRecord,
    Unmatched,
    UnmatchedWithOwnRecord,
}

impl MatchState {
    pub fn has_own_record(self) -> bool {
        matches!(self, Self::OwnRecord | Self::UnmatchedWithOwnRecord)
    }

    pub fn is_unmatched(self) -> bool {
        matches!(self, Self::Unmatched | Self::UnmatchedWithOwnRecord)
    }
}

/// A trade that a batch has just accepted.
pub(crate) struct NewTrade<'a> {
    pub trade: &'a BookedTrade,
    pub match_state: MatchState,
    /// That of the member's row, if it is the submitter.
    pub version: RequestVersion,
    /// Present for a child.
    pub root: Option<RootTerms>,
}

impl<'a> NewTrade<'a> {
    #[inline]
    pub fn new(trade: &'a BookedTrade, match_state: MatchState) -> Self {
        Self { trade, match_state, version: RequestVersion(0), root: None }
    }
}

/// [`TradeTable::find_pending`] starts with this many of the last rows.
const MIN_SEARCH_LENGTH: usize = 1024;
const SEARCH_GROWTH_FACTOR: usize = 8;

const OWN_SUBMISSION_FLAG: u8 = 1;
/// The trade id is followed by a zero byte, and by the encoded [`OptionalTerms`].
const OPTIONAL_TERMS_FLAG: u8 = 2;
/// A [`ChildLink`] and [`RootTerms`] precede the optional terms, which every child has.
const CHILD_FLAG: u8 = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Row {
    number: TradeNumber,
    terms: TradeTerms,
    /// The offset in `Rows::trade_ids` at which the trade id and its optional terms end.
    id_end: u64,
    trade_date: TradeDate,
    /// Formats 1 and 2 stored a boolean, which has the encoding of the first flag.
    flags: u8,
    /// A copy from the optional terms, or 0, in bytes that would be padding. Decoding them takes most of a scan's time.
    #[serde(skip)]
    settlement_date: TradeDate,
}

/// Trades in ascending order of number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "StoredRows")]
pub struct Rows {
    rows: Vec<Row>,
    #[serde(with = "serde_bytes")]
    trade_ids: Vec<u8>,
    /// Each row's [`TradeNumber::index_in_batch`]. A search of `rows` would miss the cache at most of its steps.
    #[serde(skip)]
    search_keys: Vec<u32>,
}

#[derive(Deserialize)]
struct StoredRows {
    rows: Vec<Row>,
    #[serde(with = "serde_bytes")]
    trade_ids: Vec<u8>,
}

impl TryFrom<StoredRows> for Rows {
    type Error = &'static str;

    fn try_from(StoredRows { rows, trade_ids }: StoredRows) -> Result<Self, Self::Error> {
        if !rows.is_sorted_by_key(|row| row.id_end)
            || rows.last().is_some_and(|row| row.id_end > trade_ids.len() as u64)
        {
            return Err("a row's id_end is outside trade_ids");
        }
        let search_keys = rows.iter().map(|row| row.number.index_in_batch()).collect();
        let mut rows = Self { rows, trade_ids, search_keys };
        for index in 0..rows.row_count() {
            let terms = rows
                .decode_optional_terms(index)
                .map_err(|_| "a row's optional terms are invalid")?;
            rows.rows[index].settlement_date =
                terms.and_then(|terms| terms.settlement_date).unwrap_or_default();
        }
        Ok(rows)
    }
}

impl Rows {
    pub fn estimate_size(&self) -> usize {
        size_of_val(&*self.rows) + self.trade_ids.len()
    }

    pub fn iter_trades(&self) -> impl Iterator<Item = BookedTrade> {
        (0..self.rows.len()).map(|index| self.get_trade(index))
    }

    pub fn find_trade(&self, number: TradeNumber) -> Option<BookedTrade> {
        self.rows.binary_search_by_key(&number, |row| row.number).ok().map(|it| self.get_trade(it))
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn get_trade(&self, index: usize) -> BookedTrade {
        let Row { number, terms, trade_date, flags, .. } = self.rows[index];
        let is_own_submission = flags & OWN_SUBMISSION_FLAG != 0;
        let (trade_id, optional_terms) = (self.get_id(index), self.get_optional_terms(index));
        let link = self.get_origin(index).map(|(link, _)| link);
        BookedTrade { number, trade_date, trade_id, terms, optional_terms, link, is_own_submission }
    }

    #[inline]
    pub(crate) fn is_child(&self, index: usize) -> bool {
        self.rows[index].flags & CHILD_FLAG != 0
    }

    #[inline]
    fn get_origin(&self, index: usize) -> Option<(ChildLink, RootTerms)> {
        if !self.is_child(index) {
            return None;
        }
        decode_next(&mut self.split_id_bytes(index).1?).ok()
    }

    /// Returns the submitted trade from which the trade descends, or that trade itself.
    pub fn get_root(&self, index: usize) -> BookedTrade {
        let trade = self.get_trade(index);
        let Some((_, RootTerms { number, quantity, amount })) = self.get_origin(index) else {
            return trade;
        };
        BookedTrade {
            number,
            terms: TradeTerms { quantity, amount, ..trade.terms },
            link: None,
            ..trade
        }
    }

    #[inline]
    pub(crate) fn get_root_number(&self, index: usize) -> TradeNumber {
        self.get_origin(index).map_or(self.rows[index].number, |(_, root)| root.number)
    }

    /// Returns the trades that the children among these have replaced.
    pub fn iter_parents(&self) -> impl Iterator<Item = TradeNumber> {
        (0..self.rows.len()).filter_map(|index| Some(self.get_origin(index)?.0.parent))
    }

    #[inline]
    pub(crate) fn get_settlement_date(&self, index: usize) -> Option<TradeDate> {
        Some(self.rows[index].settlement_date).filter(|date| date.0 > 0)
    }

    #[inline]
    pub(crate) fn get_id(&self, index: usize) -> TradeId {
        TradeId::new(self.split_id_bytes(index).0).expect("the table holds valid trade ids")
    }

    /// Returns `None` for a plain trade.
    #[inline]
    pub fn get_optional_terms(&self, index: usize) -> Option<OptionalTerms> {
        self.decode_optional_terms(index).expect("the table holds valid optional terms")
    }

    #[inline]
    fn decode_optional_terms(&self, index: usize) -> Result<Option<OptionalTerms>, DecodeError> {
        if self.rows[index].flags & OPTIONAL_TERMS_FLAG == 0 {
            return Ok(None);
        }
        let Some(mut bytes) = self.split_id_bytes(index).1 else { return Ok(None) };
        if self.is_child(index) {
            decode_next::<(ChildLink, RootTerms)>(&mut bytes)?;
        }
        decode(bytes).map(Some)
    }

    #[inline]
    fn get_id_bytes(&self, index: usize) -> &[u8] {
        let id_start = index.checked_sub(1).map_or(0, |previous| self.rows[previous].id_end);
        &self.trade_ids[id_start as usize..self.rows[index].id_end as usize]
    }

    /// Returns the trade id, and the encoded optional terms.
    #[inline]
    fn split_id_bytes(&self, index: usize) -> (&[u8], Option<&[u8]>) {
        let bytes = self.get_id_bytes(index);
        if self.rows[index].flags & OPTIONAL_TERMS_FLAG == 0 {
            return (bytes, None);
        }
        let mut parts = bytes.splitn(2, |byte| *byte == 0);
        (parts.next().unwrap_or_default(), parts.next())
    }

    #[inline]
    fn push(&mut self, trade: &BookedTrade, root: Option<&RootTerms>) {
        let BookedTrade { number, trade_date, terms, is_own_submission, .. } = *trade;
        let mut flags = u8::from(is_own_submission) * OWN_SUBMISSION_FLAG;
        self.trade_ids.extend_from_slice(trade.trade_id.as_bytes());
        if let Some(optional_terms) = &trade.optional_terms {
            self.trade_ids.push(0);
            if let Some(origin) = trade.link.zip(root) {
                encode_into(&origin, &mut self.trade_ids);
                flags |= CHILD_FLAG;
            }
            encode_into(optional_terms, &mut self.trade_ids);
            flags |= OPTIONAL_TERMS_FLAG;
        }
        self.search_keys.push(number.index_in_batch());
        self.rows.push(Row {
            number,
            terms,
            id_end: self.trade_ids.len() as u64,
            trade_date,
            flags,
            settlement_date: trade
                .optional_terms
                .as_ref()
                .and_then(|terms| terms.settlement_date)
                .unwrap_or_default(),
        });
    }

    /// Appends the row at `index` of `source`.
    pub(crate) fn copy_row(&mut self, source: &Self, index: usize) {
        self.trade_ids.extend_from_slice(source.get_id_bytes(index));
        self.search_keys.push(source.search_keys[index]);
        self.rows.push(Row { id_end: self.trade_ids.len() as u64, ..source.rows[index] });
    }
}

/// Format 1 stored a boolean, which has the encoding of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Final,
    Pending,
    /// Pending, and carried by the batches.
    Carried,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct RowState {
    stage: Stage,
    roll_reason: Option<RollReason>,
    match_state: MatchState,
}

impl RowState {
    #[inline]
    fn is_pending(&self) -> bool {
        self.stage != Stage::Final
    }
}

/// Clones share the rows, so a change of a table that a checkpoint shares copies three bytes per trade.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TradeTable {
    rows: Arc<Rows>,
    states: Vec<RowState>,
    pending_count: usize,
    /// By row with an own record: the version of the member's first submission. The later rows of a shorter list
    /// have version 0. Only the checkpoint stores it.
    #[serde(skip)]
    pub(crate) versions: Arc<Vec<RequestVersion>>,
    #[serde(skip)]
    summary: OnceLock<TableSummary>,
}

/// What the pending trades of a table include. It lets a scan skip the tables whose trades only wait for their date.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TableSummary {
    /// Whether one last rolled for lack of cover.
    pub has_shortage: bool,
    /// By [`MatchState`].
    pub has_match_state: [bool; 4],
}

impl TradeTable {
    /// Returns an empty table that takes a quarter more trades than this one without growing.
    pub(crate) fn create_successor(&self) -> Self {
        let [row_count, id_bytes] =
            [self.states.len(), self.rows.trade_ids.len()].map(|it| it + it / 4);
        let rows = Rows {
            rows: Vec::with_capacity(row_count),
            trade_ids: Vec::with_capacity(id_bytes),
            search_keys: Vec::with_capacity(row_count),
        };
        Self { rows: Arc::new(rows), states: Vec::with_capacity(row_count), ..Self::default() }
    }

    /// Appends `trade`, whose number is above [`Self::last_number`].
    #[inline]
    pub(crate) fn push(&mut self, new: &NewTrade) {
        let NewTrade { trade, match_state, version, ref root } = *new;
        Arc::make_mut(&mut self.rows).push(trade, root.as_ref());
        self.set_version(self.states.len(), version);
        self.states.push(RowState { stage: Stage::Pending, roll_reason: None, match_state });
        self.pending_count += 1;
        self.summary.take();
    }

    /// The first call after a change reads the table.
    pub(crate) fn get_summary(&self) -> &TableSummary {
        self.summary.get_or_init(|| {
            let mut summary = TableSummary { has_shortage: false, has_match_state: [false; 4] };
            for state in self.states.iter().filter(|state| state.is_pending()) {
                summary.has_shortage |= state.roll_reason.is_some_and(is_shortage);
                summary.has_match_state[state.match_state as usize] = true;
            }
            summary
        })
    }

    #[inline]
    pub fn get_version(&self, index: usize) -> RequestVersion {
        self.versions.get(index).copied().unwrap_or_default()
    }

    #[inline]
    pub fn set_version(&mut self, index: usize, version: RequestVersion) {
        if version != self.get_version(index) {
            let versions = Arc::make_mut(&mut self.versions);
            versions.resize(versions.len().max(index + 1), RequestVersion(0));
            versions[index] = version;
        }
    }

    #[inline]
    pub fn get_rows(&self) -> &Rows {
        &self.rows
    }

    #[inline]
    pub fn get_trade_date(&self, index: usize) -> TradeDate {
        self.rows.rows[index].trade_date
    }

    #[inline]
    pub fn is_own_submission(&self, index: usize) -> bool {
        self.rows.rows[index].flags & OWN_SUBMISSION_FLAG != 0
    }

    #[inline]
    pub fn last_number(&self) -> Option<TradeNumber> {
        self.rows.rows.last().map(|row| row.number)
    }

    pub fn pending_count(&self) -> usize {
        self.pending_count
    }

    /// Returns the index of the pending trade `number`. The search is exponential from the last row, because
    /// most matches are of recent trades.
    #[inline]
    pub fn find_pending(&self, number: TradeNumber) -> Option<usize> {
        let (keys, key) = (&self.rows.search_keys[..], number.index_in_batch());
        let mut length = MIN_SEARCH_LENGTH;
        while length < keys.len() && keys[keys.len() - length] > key {
            length *= SEARCH_GROWTH_FACTOR;
        }
        self.search_pending(number, keys.len().saturating_sub(length)..keys.len())
    }

    /// Like [`Self::find_pending`], for a trade at or after `start_index`. The search is exponential from there, so a
    /// scan in ascending order costs O(1) per number.
    #[inline]
    pub fn find_pending_from(&self, number: TradeNumber, start_index: usize) -> Option<usize> {
        let (keys, key) = (&self.rows.search_keys[start_index..], number.index_in_batch());
        let mut end = 1;
        while end < keys.len() && keys[end] < key {
            end *= 2;
        }
        self.search_pending(number, start_index + end / 2..start_index + keys.len().min(end + 1))
    }

    #[inline]
    fn search_pending(&self, number: TradeNumber, indexes: Range<usize>) -> Option<usize> {
        let keys = &self.rows.search_keys[indexes.clone()];
        let index = indexes.start + keys.binary_search(&number.index_in_batch()).ok()?;
        let is_same_batch = self.last_number()?.batch_id() == number.batch_id();
        (is_same_batch && self.states[index].is_pending()).then_some(index)
    }

    #[inline]
    pub fn prefetch_row(&self, index: usize) {
        let start = index * size_of::<Row>();
        prefetch_line(&self.rows.rows, start);
        prefetch_line(&self.rows.rows, start + size_of::<Row>() - 1);
    }

    #[inline]
    pub fn get_terms(&self, index: usize) -> &TradeTerms {
        &self.rows.rows[index].terms
    }

    #[inline]
    pub fn get_pending(&self, index: usize) -> PendingTrade {
        let RowState { roll_reason, match_state, .. } = self.states[index];
        let (has_own_record, is_unmatched) =
            (match_state.has_own_record(), match_state.is_unmatched());
        PendingTrade {
            trade: self.rows.get_trade(index),
            roll_reason,
            has_own_record,
            is_unmatched,
        }
    }

    #[inline]
    pub(crate) fn get_state(&self, index: usize) -> TradeState {
        let (Row { number, terms, .. }, state) = (self.rows.rows[index], self.states[index]);
        TradeState {
            number,
            terms,
            roll_reason: state.roll_reason,
            is_own_submission: self.is_own_submission(index),
            is_unmatched: state.match_state.is_unmatched(),
        }
    }

    /// Returns the trade's entry in a [`crate::key_index::KeyIndex`].
    #[inline]
    pub fn compute_entry(&self, index: usize) -> (TradeKey, TradeNumber) {
        (self.rows.get_id(index).compute_key(), self.get_number(index))
    }

    pub fn share_rows(&self) -> Arc<Rows> {
        self.rows.clone()
    }

    /// Returns the pending trades whose numbers are above `after`.
    pub fn iter_pending(&self, after: TradeNumber) -> impl Iterator<Item = PendingTrade> + '_ {
        let start_index = self.rows.rows.partition_point(|row| row.number <= after);
        (start_index..self.states.len())
            .filter(|index| self.states[*index].is_pending())
            .map(|index| self.get_pending(index))
    }

    /// Returns the ascending indexes of the pending trades whose state `is_selected` accepts.
    pub fn iter_indexes(
        &self,
        is_selected: impl Fn(MatchState) -> bool,
    ) -> impl Iterator<Item = usize> {
        let states = self.states.iter().enumerate();
        states
            .filter(move |(_, it)| it.is_pending() && is_selected(it.match_state))
            .map(|(index, _)| index)
    }

    #[inline]
    pub fn get_match_state(&self, index: usize) -> MatchState {
        self.states[index].match_state
    }

    #[inline]
    pub fn get_number(&self, index: usize) -> TradeNumber {
        self.rows.rows[index].number
    }

    #[inline]
    pub fn get_roll_reason(&self, index: usize) -> Option<RollReason> {
        self.states[index].roll_reason
    }

    #[inline]
    pub fn is_carried(&self, index: usize) -> bool {
        self.states[index].stage == Stage::Carried
    }

    /// The trade is pending.
    #[inline]
    pub fn set_carried(&mut self, index: usize, is_carried: bool) {
        self.states[index].stage = if is_carried { Stage::Carried } else { Stage::Pending };
    }

    pub fn set_match_state(&mut self, index: usize, state: MatchState) {
        self.states[index].match_state = state;
        self.summary.take();
    }

    /// Records the outcome of a pending trade: it rolled for `roll_reason`, or is final if `None`.
    #[inline]
    pub fn set_outcome(&mut self, index: usize, roll_reason: Option<RollReason>) {
        self.summary.take();
        let state = &mut self.states[index];
        state.roll_reason = roll_reason;
        if roll_reason.is_none() {
            state.stage = Stage::Final;
            self.pending_count -= 1;
        }
    }

    /// Keeps only the rows in `rolled`, which is in ascending order of index. All rows are pending.
    pub fn retain_rolled(&mut self, rolled: &[(usize, RollReason)]) {
        self.summary.take();
        let rolled = rolled.iter().map(|(index, reason)| (*index, Some(*reason)));
        if rolled.len() * 2 < self.states.len() {
            *self = self.select_rolled(rolled);
        } else {
            self.pending_count = rolled.len();
            self.states.iter_mut().for_each(|state| state.stage = Stage::Final);
            for (index, roll_reason) in rolled {
                self.states[index] =
                    RowState { stage: Stage::Pending, roll_reason, ..self.states[index] };
            }
        }
        if let Some(Rows { rows, trade_ids, search_keys }) = Arc::get_mut(&mut self.rows) {
            rows.shrink_to_fit();
            search_keys.shrink_to_fit();
            trade_ids.shrink_to_fit();
        }
    }

    /// Returns a table of the rows in `rolled`, which is in ascending order of index.
    fn select_rolled(&self, rolled: impl Iterator<Item = (usize, Option<RollReason>)>) -> Self {
        let (mut table, mut rows) = (Self::default(), Rows::default());
        for (index, roll_reason) in rolled {
            rows.copy_row(&self.rows, index);
            table.set_version(table.states.len(), self.get_version(index));
            table.states.push(RowState { roll_reason, ..self.states[index] });
        }
        Self { rows: Arc::new(rows), pending_count: table.states.len(), ..table }
    }

    /// Drops the final trades once they are the majority, which keeps the amortised cost constant.
    pub fn compact(&mut self) {
        if self.pending_count * 2 < self.states.len() {
            let pending = self.states.iter().enumerate().filter(|(_, state)| state.is_pending());
            *self = self.select_rolled(pending.map(|(index, state)| (index, state.roll_reason)));
        }
    }
}

#[cfg(test)]
mod tests {
    use kairn_protocol::{AssetId, BatchId, MemberId, Side};

    use super::*;

    #[test]
    fn searches_find_exactly_the_pending_trades_also_after_decoding() {
        let (counterparty, instrument) = (MemberId(1), AssetId(1));
        let terms =
            TradeTerms { side: Side::Buy, counterparty, instrument, quantity: 1, amount: 1 };
        let (trade_date, trade_id) = (TradeDate(0), TradeId::new(b"T").unwrap());
        let mut table = TradeTable::default();
        for index in 0..10_000 {
            let number = TradeNumber::new(BatchId(2), 3 * index + 1);
            let trade = BookedTrade::new(number, (trade_date, trade_id), terms);
            table.push(&NewTrade::new(&trade, MatchState::OwnRecord));
        }
        table.set_outcome(7, None);
        for table in [decode(&kairn_protocol::encode(&table)).unwrap(), table] {
            for index in 0..30_003 {
                let row_index = index as usize / 3;
                let expected =
                    Some(row_index).filter(|it| index % 3 == 1 && *it != 7 && *it < 10_000);
                let number = TradeNumber::new(BatchId(2), index);
                assert_eq!(table.find_pending(number), expected);
                for start_index in [0, row_index / 2, row_index.min(10_000)] {
                    assert_eq!(table.find_pending_from(number, start_index), expected);
                }
                assert_eq!(table.find_pending(TradeNumber::new(BatchId(3), index)), None);
            }
        }
    }
}
