//! The rules that decide one row of a trade group. They change nothing.

use kairn_protocol::{
    AgreementMode, Capability, MemberId, Rules, TradeDate, TradeNumber, TradeRecord, TradeRejection,
};

use super::{exposure::Exposure, marked_ids::MarkedIds};
use crate::{
    Directory,
    admission::{
        entry_index::EntryIndex,
        terms::{check_terms, create_record, is_padded},
    },
    prepare::PreparedRow,
};

/// A row that is not rejected.
pub(in crate::admission) enum RowVerdict {
    /// It adds a trade, under an agreement of this mode.
    New(AgreementMode),
    Duplicate(TradeNumber),
}

#[derive(Clone, Copy)]
pub(in crate::admission) struct RowRules {
    pub trade_date: TradeDate,
    pub active_rules: Rules,
    /// Follows the conflict flag, because in a scenario `T1` and `T1 ` are different ids.
    pub rejects_padded_ids: bool,
    pub adds_no_trade: bool,
    /// Whether a trusted agreement counts as a matched one.
    pub requires_match: bool,
    pub submitter: MemberId,
}

impl RowRules {
    #[inline(always)]
    pub fn check_row(
        &self,
        directory: &Directory,
        row: &PreparedRow,
        exposure: &Exposure,
        marked_ids: &MarkedIds,
        index: &EntryIndex,
    ) -> Result<RowVerdict, TradeRejection> {
        let terms = &row.terms;
        check_terms(directory, self.submitter, terms)?;
        let first = index.find_first_trade(row.lookup_index);
        let own_trade = match first {
            Some(_) if self.active_rules.has(Capability::PartyScopedIds) => {
                index.find_member_trade(row.lookup_index, self.submitter)
            }
            _ => first,
        };
        match own_trade {
            Some(own) if own == self.create_record(directory, row, own.number, index) => {
                return Ok(RowVerdict::Duplicate(own.number));
            }
            Some(_) => return Err(TradeRejection::ConflictingTerms),
            None => {}
        }
        let id = (self.trade_date, index.get_trade_key(row.lookup_index));
        let get_mark = |member| marked_ids.get_mark(member, id);
        let mark = get_mark(self.submitter);
        if self.adds_no_trade || mark.is_withdrawn {
            return Err(TradeRejection::Withdrawn);
        }
        if self.rejects_padded_ids && is_padded(&row.trade_id) {
            return Err(TradeRejection::PaddedTradeId);
        }
        if directory.is_suspended(self.submitter) || directory.is_suspended(terms.counterparty) {
            return Err(TradeRejection::MemberSuspended);
        }
        let mode =
            exposure.get_limit(terms.counterparty).get_mode().ok_or(TradeRejection::NoAgreement)?;
        exposure.check_limit(terms.counterparty, terms.amount)?;
        if get_mark(terms.counterparty).is_withdrawn {
            return Err(TradeRejection::Withdrawn);
        }
        // This is the last rule, so a wrong guess of the counterparty's ids is a trade that it sees.
        if first.is_some()
            && index.find_member_trade(row.lookup_index, terms.counterparty).is_some()
        {
            return Err(TradeRejection::ConflictingTerms);
        }
        let requires_match = self.requires_match || mark.needs_match;
        Ok(RowVerdict::New(if requires_match { AgreementMode::Matched } else { mode }))
    }

    #[inline(always)]
    pub fn create_record(
        &self,
        directory: &Directory,
        row: &PreparedRow,
        number: TradeNumber,
        index: &EntryIndex,
    ) -> TradeRecord {
        let trade = row.terms.to_trade(self.submitter, number);
        create_record(directory, &trade, index.get_trade_key(row.lookup_index), row.terms_hash)
    }
}
