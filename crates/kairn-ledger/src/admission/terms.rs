//! The rules of a row that every version shares.

use std::ops::RangeInclusive;

use kairn_protocol::{
    AssetId, Capability, MemberId, OptionalTerms, PERMANENT_DATE, Trade, TradeDate, TradeId,
    TradeKey, TradeKind, TradeRecord, TradeRejection, TradeTerms,
    limits::{MAX_AMOUNT, MAX_SETTLEMENT_DAYS},
};

use crate::Directory;

/// A submitter's unsettled trades with one counterparty are limited to `max_pending_trades` divided by
/// this. That bounds the memory that it can make the counterparty's node use.
pub(super) const PAIR_QUOTA_DIVISOR: u64 = 4;

/// Members east of UTC are a day ahead for part of each day.
pub(super) fn compute_accepted_dates(
    retention_floor: TradeDate,
    current_date: TradeDate,
) -> RangeInclusive<TradeDate> {
    retention_floor..=TradeDate(current_date.0.saturating_add(1))
}

#[derive(Clone, Debug)]
pub(super) struct DateWindow {
    /// The trade dates that a new trade may have.
    pub accepted: RangeInclusive<TradeDate>,
    /// See [`crate::Admission::get_lookup_floor`].
    pub lookup_floor: TradeDate,
}

impl DateWindow {
    /// Returns whether the index's records of `date` count. Replicas drop expired dates at different times, and a clock
    /// that was ahead may have admitted trades with a date after the accepted ones.
    #[inline(always)]
    pub fn is_indexed(&self, date: TradeDate) -> bool {
        (self.lookup_floor..PERMANENT_DATE).contains(&date)
    }
}

#[inline(always)]
pub(super) fn check_terms(
    directory: &Directory,
    submitter: MemberId,
    terms: &TradeTerms,
) -> Result<(), TradeRejection> {
    check_counterparty(directory, submitter, terms.counterparty)?;
    if terms.instrument == AssetId::CASH || terms.instrument.to_index() >= directory.asset_count() {
        Err(TradeRejection::UnknownInstrument)
    } else if !(1..=MAX_AMOUNT).contains(&terms.quantity) {
        Err(TradeRejection::InvalidQuantity)
    } else if !(1..=MAX_AMOUNT).contains(&terms.amount) {
        Err(TradeRejection::InvalidAmount)
    } else {
        Ok(())
    }
}

/// Like [`check_terms`], for a row of `trade_date` that has `optional` terms.
pub(super) fn check_optional_terms(
    directory: &Directory,
    (submitter, trade_date): (MemberId, TradeDate),
    terms: &TradeTerms,
    optional: &OptionalTerms,
) -> Result<(), TradeRejection> {
    match optional.kind {
        TradeKind::Dvp => check_terms(directory, submitter, terms)?,
        TradeKind::Free => {
            check_terms(directory, submitter, &TradeTerms { amount: 1, ..*terms })?;
            if terms.amount != 0 {
                return Err(TradeRejection::AmountNotAllowed);
            }
        }
        TradeKind::Payment => {
            check_counterparty(directory, submitter, terms.counterparty)?;
            if terms.instrument != AssetId::CASH || terms.quantity != 0 {
                return Err(TradeRejection::SecuritiesNotAllowed);
            } else if !(1..=MAX_AMOUNT).contains(&terms.amount) {
                return Err(TradeRejection::InvalidAmount);
            }
        }
    }
    let dates = trade_date..=TradeDate(trade_date.0.saturating_add(MAX_SETTLEMENT_DAYS));
    match optional.settlement_date.is_none_or(|date| dates.contains(&date)) {
        true => Ok(()),
        false => Err(TradeRejection::InvalidSettlementDate),
    }
}

#[inline(always)]
fn check_counterparty(
    directory: &Directory,
    submitter: MemberId,
    counterparty: MemberId,
) -> Result<(), TradeRejection> {
    if counterparty.to_index() >= directory.member_count() {
        Err(TradeRejection::UnknownMember)
    } else if counterparty == submitter {
        Err(TradeRejection::SelfTrade)
    } else {
        Ok(())
    }
}

/// A padded id would make a second trade of a repeated row.
#[inline(always)]
pub(super) fn is_padded(trade_id: &TradeId) -> bool {
    matches!(trade_id.as_bytes(), [b' ', ..] | [.., b' '])
}

/// Returns the index record of `trade`. `summary` is its [`TradeKey::summarize_terms`].
#[inline(always)]
pub(super) fn create_record(
    directory: &Directory,
    trade: &Trade,
    key: TradeKey,
    summary: u64,
) -> TradeRecord {
    let Trade { number, buyer, seller, .. } = *trade;
    // The hash follows the rules that were active when the trade was accepted.
    let rules = directory.get_collection_rules(number.batch_id());
    let terms_hash = if rules.has(Capability::TermsSummary) {
        summary
    } else if rules.has(Capability::SecureTermsHash) {
        key.hash_terms(&trade.to_terms(buyer))
    } else {
        key.hash_terms_by_first_rules(&trade.to_terms(buyer))
    };
    TradeRecord { number, terms_hash, buyer, seller }
}
