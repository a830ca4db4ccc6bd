//! The rules of a row that every version shares.

use std::ops::RangeInclusive;

use kairn_protocol::{
    AssetId, Capability, MemberId, Trade, TradeDate, TradeId, TradeKey, TradeRecord,
    TradeRejection, TradeTerms, limits::MAX_AMOUNT,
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

#[inline(always)]
pub(super) fn check_terms(
    directory: &Directory,
    submitter: MemberId,
    terms: &TradeTerms,
) -> Result<(), TradeRejection> {
    if terms.counterparty.to_index() >= directory.member_count() {
        Err(TradeRejection::UnknownMember)
    } else if terms.counterparty == submitter {
        Err(TradeRejection::SelfTrade)
    } else if terms.instrument == AssetId::CASH
        || terms.instrument.to_index() >= directory.asset_count()
    {
        Err(TradeRejection::UnknownInstrument)
    } else if !(1..=MAX_AMOUNT).contains(&terms.quantity) {
        Err(TradeRejection::InvalidQuantity)
    } else if !(1..=MAX_AMOUNT).contains(&terms.amount) {
        Err(TradeRejection::InvalidAmount)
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
