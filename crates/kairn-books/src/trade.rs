//! A member's trade, and its state while it is pending.

use kairn_protocol::{
    BlockHasher, CHILD_ID_SEPARATOR, OptionalTerms, RequestVersion, RollReason, RowGroup,
    SubmissionNotice, TaggedFields, TermsRow, TradeDate, TradeId, TradeNumber, TradeTerms,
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
    pub number: TradeNumber,
    pub quantity: u64,
    pub amount: u64,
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
