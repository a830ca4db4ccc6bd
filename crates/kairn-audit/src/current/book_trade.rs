//! One unsettled trade, with its instructions and the batch that it is in.

use std::sync::Arc;

use kairn_protocol::{
    BatchId, MatchDigest, MemberId, OptionalTerms, RollReason, TermsDigest, Trade, TradeDate,
    TradeNumber,
};

use super::{PartyRecord, backlog::Blocker};
use crate::{
    agreements::AgreementParties,
    row_rules::{DatedId, IdHash},
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TradeIdentity {
    Exact(DatedId),
    /// The trade was accepted before rules 6.
    Migrated(IdHash),
    /// A split created the trade, so only its number finds it.
    Child,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TradeState {
    Parked,
    /// The batch is collecting or funding.
    Joined(BatchId),
    /// The trade has rolled for lack of cover.
    Waiting(Blocker),
    /// The batch whose funding has closed settles it.
    Selected,
}

/// The number and the terms of the submitted trade from which a child descends.
#[derive(Clone, Copy)]
pub(crate) struct Descent {
    pub(super) root: TradeNumber,
    pub(super) terms: TermsDigest,
}

#[derive(Clone)]
pub(crate) struct BookTrade {
    pub(crate) trade: Trade,
    pub(crate) optional_terms: Option<Arc<OptionalTerms>>,
    pub(crate) descent: Option<Box<Descent>>,
    pub(crate) is_split: bool,
    pub(crate) awaits_predecessor: bool,
    pub(crate) submitter: MemberId,
    pub(crate) identity: TradeIdentity,
    pub(crate) is_unmatched: bool,
    /// By party index.
    pub(crate) records: Option<Box<[PartyRecord; 2]>>,
    pub(crate) state: TradeState,
    /// The first batch that froze the trade. It is set when the trade leaves that batch.
    pub(crate) age: Option<BatchId>,
    /// By party index: why the trade was last parked. The accepting batch states this if it lacks the trade.
    pub(crate) parking_reasons: Option<[RollReason; 2]>,
}

impl BookTrade {
    pub(crate) fn new(trade: Trade, submitter: MemberId, identity: TradeIdentity) -> Self {
        Self {
            trade,
            optional_terms: None,
            descent: None,
            is_split: false,
            awaits_predecessor: false,
            submitter,
            identity,
            is_unmatched: false,
            records: None,
            state: TradeState::Parked,
            age: None,
            parking_reasons: None,
        }
    }

    pub(super) fn get_settlement_date(&self) -> Option<TradeDate> {
        self.optional_terms.as_ref()?.settlement_date
    }

    /// Returns the number of the submitted trade, which is this one unless it is a child.
    pub(super) fn get_root(&self) -> TradeNumber {
        self.descent.as_ref().map_or(self.trade.number, |descent| descent.root)
    }

    /// Returns the digest of the submitted trade's terms.
    pub(super) fn compute_terms_digest(&self) -> TermsDigest {
        match &self.descent {
            Some(descent) => descent.terms,
            None => self.trade.compute_terms_digest(self.optional_terms.as_deref()),
        }
    }

    pub(super) fn get_agreement(&self) -> AgreementParties {
        (self.submitter, self.trade.to_terms(self.submitter).counterparty)
    }

    /// Returns the party and the digest with which a row can match the trade by its number.
    pub(super) fn get_awaited_match(&self) -> Option<(MemberId, MatchDigest)> {
        let (TradeIdentity::Exact((date, key)), true) = (self.identity, self.is_unmatched) else {
            return None;
        };
        let digest = self.trade.compute_match_digest(date, key, self.optional_terms.as_deref());
        Some((self.get_agreement().1, digest))
    }

    pub(super) fn is_cancelled(&self) -> bool {
        self.records.as_ref().is_some_and(|records| records.iter().all(|it| it.has_cancel))
    }

    /// Returns, by party index, whether the party holds the trade.
    pub(super) fn list_holds(&self) -> [bool; 2] {
        self.records.as_ref().map_or([false; 2], |it| {
            it.map(|record| record.is_holding(|| self.compute_terms_digest()))
        })
    }
}
