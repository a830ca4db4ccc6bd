//! The rules for a submitted row that every version shares.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use kairn_protocol::{
    AgreementLimit, AssetId, MemberId, OptionalTerms, Trade, TradeDate, TradeId, TradeKey,
    TradeKind, TradeRejection, TradeTerms,
    limits::{MAX_AMOUNT, MAX_SETTLEMENT_DAYS},
};

use crate::{Auditor, agreements::AgreementParties, parties::get_parties};

pub(crate) type DatedId = (TradeDate, TradeKey);

/// All that the auditor keeps of the id of an unsettled trade before rules 6. It fits that trade's padding.
pub(crate) type IdHash = [u8; 6];

/// It has a random key.
#[derive(Clone, Default)]
pub(crate) struct IdHasher(DefaultHashBuilder);

impl IdHasher {
    #[inline]
    pub(crate) fn hash_id(&self, id: DatedId) -> IdHash {
        *self.0.hash_one(id).to_le_bytes().first_chunk().expect("8 bytes")
    }
}

impl Auditor {
    /// Returns why `terms` are rejected whatever was submitted before them.
    #[inline]
    pub(crate) fn find_terms_defect(
        &self,
        submitter: MemberId,
        terms: &TradeTerms,
        kind: TradeKind,
    ) -> Option<TradeRejection> {
        let (is_free, is_payment) = (kind == TradeKind::Free, kind == TradeKind::Payment);
        let is_cash_only = terms.instrument == AssetId::CASH && terms.quantity == 0;
        let is_listed =
            terms.instrument != AssetId::CASH && self.directory.has_asset(terms.instrument);
        find_failed_condition([
            (self.directory.has_member(terms.counterparty), TradeRejection::UnknownMember),
            (terms.counterparty != submitter, TradeRejection::SelfTrade),
            (!is_payment || is_cash_only, TradeRejection::SecuritiesNotAllowed),
            (is_payment || is_listed, TradeRejection::UnknownInstrument),
            (
                is_payment || (1..=MAX_AMOUNT).contains(&terms.quantity),
                TradeRejection::InvalidQuantity,
            ),
            (!is_free || terms.amount == 0, TradeRejection::AmountNotAllowed),
            (is_free || (1..=MAX_AMOUNT).contains(&terms.amount), TradeRejection::InvalidAmount),
        ])
    }

    /// Returns why a row without a defect is rejected even if no trade has its id. `amount` is `None` for a row that
    /// needs no agreement.
    #[inline]
    pub(crate) fn find_new_trade_rejection(
        &self,
        parties: AgreementParties,
        amount: Option<u64>,
        has_padded_id: bool,
        [is_withdrawn, is_withdrawn_by_counterparty]: [bool; 2],
    ) -> Option<TradeRejection> {
        let (limit, used_value) = self.agreements.get_usage(parties);
        let limit = amount.map_or(AgreementLimit::Unlimited, |_| limit);
        let used_value = used_value + u128::from(amount.unwrap_or(0));
        find_failed_condition([
            (!is_withdrawn, TradeRejection::Withdrawn),
            (!has_padded_id, TradeRejection::PaddedTradeId),
            (!self.directory.is_any_suspended(parties.into()), TradeRejection::MemberSuspended),
            (limit != AgreementLimit::Revoked, TradeRejection::NoAgreement),
            (
                limit.get_value().is_none_or(|limit| used_value <= limit.into()),
                TradeRejection::AgreementLimitExceeded,
            ),
            (!is_withdrawn_by_counterparty, TradeRejection::Withdrawn),
        ])
    }

    /// Returns whether each new trade of `member` is unmatched, because data was lost.
    pub(crate) fn is_recovering(&self, member: MemberId) -> bool {
        self.schedule.is_recovering || self.accounts[member.to_index()].is_recovering
    }

    /// Adds an accepted trade to the `trades_digest` of each party.
    #[inline]
    pub(crate) fn hash_accepted_trade(
        &mut self,
        trade: &Trade,
        trade_date: TradeDate,
        trade_id: &TradeId,
    ) {
        for party in get_parties(trade) {
            let hasher = &mut self.accounts[party.to_index()].trade_hasher;
            hasher.add_trade(trade.number, trade_date, trade_id, &trade.to_terms(party));
        }
    }
}

pub(crate) fn find_date_defect(
    trade_date: TradeDate,
    terms: &OptionalTerms,
) -> Option<TradeRejection> {
    let day_count = terms.settlement_date?.0.checked_sub(trade_date.0);
    let is_valid = day_count.is_some_and(|count| count <= MAX_SETTLEMENT_DAYS);
    (!is_valid).then_some(TradeRejection::InvalidSettlementDate)
}

/// Returns whether a row that gets `rejection` during a recovery needs a match when it is accepted later.
pub(crate) fn is_retried_after_recovery(rejection: TradeRejection) -> bool {
    use TradeRejection::{AgreementLimitExceeded, MemberSuspended, NoAgreement};
    matches!(rejection, NoAgreement | AgreementLimitExceeded | MemberSuspended)
}

#[inline]
pub(crate) fn is_padded(trade_id: &TradeId) -> bool {
    matches!(trade_id.as_bytes(), [b' ', ..] | [.., b' '])
}

#[inline]
fn find_failed_condition<const N: usize>(
    conditions: [(bool, TradeRejection); N],
) -> Option<TradeRejection> {
    conditions.into_iter().find(|(is_met, _)| !is_met).map(|(_, rejection)| rejection)
}
