//! The member's trades of one batch, in ascending order of number.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use kairn_protocol::{
    RequestVersion, RollReason, TradeDate, TradeKey, TradeNumber, TradeTerms, prefetch_line,
};
use serde::{Deserialize, Serialize};

use crate::{
    trade::{MatchState, NewTrade, PendingTrade, TradeState, is_shortage},
    trade_rows::{OWN_SUBMISSION_FLAG, Row, Rows},
};

/// [`TradeTable::find_pending`] starts with this many of the last rows.
const MIN_SEARCH_LENGTH: usize = 1024;
const SEARCH_GROWTH_FACTOR: usize = 8;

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
    use crate::trade::BookedTrade;
    use kairn_protocol::TradeId;
    use kairn_protocol::decode;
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
