//! Books the trades of rules 6: the member's own groups, and its counterparties' submissions.

use kairn_protocol::{
    AgreementMode, LogIndex, RequestVersion, Row, RowGroup, RowResult, RowResults, Side,
    SubmissionNotice, TermsRow, TradeId, TradeInstruction, TradeKind, TradeNumber, TradeRejection,
};

use crate::{
    BookedTrade, Books, BooksError,
    trade::{MatchState, NewTrade},
};

impl Books {
    pub(crate) fn add_counterparty_trade(
        &mut self,
        notice: &SubmissionNotice,
    ) -> Result<BookedTrade, BooksError> {
        let trade = BookedTrade::from(notice);
        // Only an agreement that the member signed lets one submission bind it, whatever a replica says.
        let is_trusted = !notice.is_unmatched
            && self.get_agreement_mode(trade.terms.counterparty) == Some(AgreementMode::Trusted);
        // A distribution only credits the member, so it needs no record of the back office either.
        let is_distribution = notice.trade_id.find_distribution_isin().is_some()
            && (notice.optional_terms.kind, notice.terms.side) == (TradeKind::Payment, Side::Sell);
        let match_state = match is_trusted {
            _ if is_distribution => MatchState::OwnRecord,
            true => MatchState::NoRecord,
            false => MatchState::Unmatched,
        };
        self.add_trade(&NewTrade::new(&trade, match_state))?;
        Ok(trade)
    }

    pub(crate) fn apply_rows(
        &mut self,
        log_index: LogIndex,
        group: &RowGroup,
        results: &RowResults,
        sequence: u64,
    ) -> Result<(), BooksError> {
        let mut results = results.iter();
        for row in group.iter_rows() {
            let result = results.next().ok_or(BooksError::OutcomeMismatch(sequence))?;
            match (row?, result?) {
                (Row::Match { number, .. }, RowResult::Duplicate(matched)) if matched == number => {
                    self.mark_matched(log_index, number, group.first_version)
                }
                (Row::Terms(row), RowResult::Rejected(TradeRejection::ConflictingTerms)) => {
                    self.apply_conflict(group, &row)?
                }
                (
                    Row::Terms(row),
                    RowResult::Rejected(
                        TradeRejection::NoAgreement
                        | TradeRejection::AgreementLimitExceeded
                        | TradeRejection::MemberSuspended,
                    ),
                ) => {
                    if let Some(trade_id) = TradeId::from_parts(&group.id_prefix, row.id) {
                        self.note_rejected_id(group.trade_date, trade_id, row.terms.counterparty)?
                    }
                }
                (_, RowResult::Rejected(_) | RowResult::Deferred(_)) => {}
                (Row::Terms(row), RowResult::Accepted { number, is_unmatched }) => {
                    let trade = build_trade(group, &row, number, sequence)?;
                    let match_state = match is_unmatched {
                        true => MatchState::UnmatchedWithOwnRecord,
                        false => MatchState::OwnRecord,
                    };
                    let version = row.version;
                    self.add_trade(&NewTrade { trade: &trade, match_state, version, root: None })?;
                    if let Some(version) = self.find_row_hold(&row) {
                        self.instruct_trade(number, TradeInstruction::Hold, version)?;
                    }
                }
                (Row::Terms(row), RowResult::Duplicate(number)) => {
                    let trade = build_trade(group, &row, number, sequence)?;
                    self.mark_own_record(log_index, &trade, row.version);
                    if row.optional_terms.as_ref().is_some_and(|terms| terms.allows_partial) {
                        self.mark_descendants(log_index, &trade, row.version);
                    }
                    if let Some(version) = self.find_row_hold(&row) {
                        self.note_row_instruction(number, TradeInstruction::Hold, version)?;
                    }
                }
                (Row::Match { .. }, _) => return Err(BooksError::OutcomeMismatch(sequence)),
            }
        }
        results.next().map_or(Ok(()), |_| Err(BooksError::OutcomeMismatch(sequence)))
    }

    #[inline]
    fn find_row_hold(&self, row: &TermsRow<&[u8]>) -> Option<RequestVersion> {
        self.find_hold_version(row.terms.counterparty, (row.version, row.is_held))
    }

    /// A row disputes the trade with its id if that is of the same counterparty, which submitted it.
    fn apply_conflict(
        &mut self,
        group: &RowGroup,
        row: &TermsRow<&[u8]>,
    ) -> Result<(), BooksError> {
        let trade_id = TradeId::from_parts(&group.id_prefix, row.id);
        let pending =
            trade_id.and_then(|id| self.find_pending_by_key(group.trade_date, id.compute_key()));
        let disputed = pending.map(|pending| pending.trade).filter(|trade| {
            !row.ignores_conflict
                && !trade.is_own_submission
                && trade.terms.counterparty == row.terms.counterparty
        });
        disputed.map_or(Ok(()), |trade| {
            self.note_row_instruction(trade.number, TradeInstruction::Dispute, row.version)
        })
    }
}

#[inline]
fn build_trade(
    group: &RowGroup,
    row: &TermsRow<&[u8]>,
    number: TradeNumber,
    sequence: u64,
) -> Result<BookedTrade, BooksError> {
    BookedTrade::from_row(group, row, number).ok_or(BooksError::OutcomeMismatch(sequence))
}
