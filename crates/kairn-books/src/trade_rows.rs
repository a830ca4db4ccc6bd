//! The compact, immutable terms and ids of a batch's trades.

use kairn_protocol::{
    DecodeError, OptionalTerms, TradeDate, TradeId, TradeNumber, TradeTerms, decode, decode_next,
    encode_into,
};
use serde::{Deserialize, Serialize};

use crate::trade::{BookedTrade, ChildLink, RootTerms};

pub(crate) const OWN_SUBMISSION_FLAG: u8 = 1;
/// The trade id is followed by a zero byte, and by the encoded [`OptionalTerms`].
const OPTIONAL_TERMS_FLAG: u8 = 2;
/// A [`ChildLink`] and [`RootTerms`] precede the optional terms, which every child has.
const CHILD_FLAG: u8 = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub number: TradeNumber,
    pub terms: TradeTerms,
    /// The offset in `Rows::trade_ids` at which the trade id and its optional terms end.
    id_end: u64,
    pub trade_date: TradeDate,
    /// Formats 1 and 2 stored a boolean, which has the encoding of the first flag.
    pub flags: u8,
    /// A copy from the optional terms, or 0, in bytes that would be padding. Decoding them takes most of a scan's time.
    #[serde(skip)]
    settlement_date: TradeDate,
}

/// Trades in ascending order of number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "StoredRows")]
pub struct Rows {
    pub(crate) rows: Vec<Row>,
    #[serde(with = "serde_bytes")]
    pub(crate) trade_ids: Vec<u8>,
    /// Each row's [`TradeNumber::index_in_batch`]. A search of `rows` would miss the cache at most of its steps.
    #[serde(skip)]
    pub(crate) search_keys: Vec<u32>,
}

#[derive(Deserialize)]
struct StoredRows {
    pub rows: Vec<Row>,
    #[serde(with = "serde_bytes")]
    pub trade_ids: Vec<u8>,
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
    pub(crate) fn push(&mut self, trade: &BookedTrade, root: Option<&RootTerms>) {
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
