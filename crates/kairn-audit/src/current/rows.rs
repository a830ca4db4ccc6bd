//! Recomputes the result of each row of a group.
//!
//! A deferral has no effect, so any row may get one. Only the order that it imposes on later rows is checked.

use kairn_protocol::{
    AgreementMode, Deferral, Event, Instruction, InstructionOutcome, MemberId, NodeEpoch,
    OptionalTerms, Outcome, Receipt, Row, RowGroup, RowResult, Side, SubmissionNotice, TermsRow,
    Trade, TradeAck, TradeId, TradeInstruction, TradeKind, TradeNumber, TradeRejection,
};

use super::{
    BookTrade, TradeIdentity,
    instructions::{Notices, RequestOrigin},
    links::Predecessor,
};
use crate::{
    Auditor, TradeStep, ViolationKind,
    chunk::{DecodedCommand, Streams},
    claim::{Claim, IdScope},
    deferred::DeferredChecks,
    parties::get_parties,
    row_rules::{DatedId, find_date_defect, is_padded, is_retried_after_recovery},
    violation::{Check, require},
};

const CONFLICT: RowResult = RowResult::Rejected(TradeRejection::ConflictingTerms);
const UNKNOWN_PREDECESSOR: RowResult = RowResult::Rejected(TradeRejection::UnknownPredecessor);
const OUTSIDE_WINDOW: RowResult = RowResult::Rejected(TradeRejection::DateOutsideWindow);

/// A row with a valid id, and its terms.
struct SubmittedRow<'a> {
    submitter: MemberId,
    index: usize,
    id: DatedId,
    trade_id: TradeId,
    fields: &'a TermsRow<&'a [u8]>,
    /// The version of the hold that the row, or an instruction for its counterparty, puts on its trade.
    hold_version: Option<u64>,
    /// Whether a cancellation for its counterparty covers the row.
    is_withdrawn: bool,
}

impl SubmittedRow<'_> {
    fn to_trade(&self, number: TradeNumber) -> Trade {
        self.fields.terms.to_trade(self.submitter, number)
    }

    fn get_optional_terms(&self) -> Option<&OptionalTerms> {
        self.fields.optional_terms.as_deref()
    }

    fn compute_predecessor_id(&self) -> Option<DatedId> {
        self.get_optional_terms()?.after.map(|(date, trade_id)| (date, trade_id.compute_key()))
    }

    fn get_parties(&self) -> [MemberId; 2] {
        [self.submitter, self.fields.terms.counterparty]
    }

    /// Returns whether the counterparty would give an asset and receive none.
    fn needs_consent(&self) -> bool {
        matches!(
            (self.get_optional_terms().map(|terms| terms.kind), self.fields.terms.side),
            (Some(TradeKind::Free), Side::Buy) | (Some(TradeKind::Payment), Side::Sell)
        )
    }
}

/// A deferred row has no acknowledgement.
fn convert_to_ack(result: RowResult) -> Option<TradeAck> {
    match result {
        RowResult::Accepted { number, .. } => Some(TradeAck::Accepted(number)),
        RowResult::Duplicate(number) => Some(TradeAck::Duplicate(number)),
        RowResult::Rejected(rejection) => Some(TradeAck::Rejected(rejection)),
        RowResult::Deferred(_) => None,
    }
}

impl Auditor {
    /// `group` is the command of `decoded`, and is valid.
    pub(crate) fn replay_rows(
        &mut self,
        submitter: MemberId,
        decoded: &DecodedCommand,
        group: &RowGroup,
        streams: &mut Streams,
        deferred: &mut DeferredChecks,
    ) -> Check {
        let results = self.list_stated_results(decoded)?;
        let sequence = decoded.recorded.command.sequence;
        // A new node has read none of its predecessor's deferrals, and sends those rows first.
        let first_unread = sequence.saturating_sub(group.unread_group_count.into());
        let first_unread = first_unread.max(NodeEpoch::from_sequence(sequence).claim_sequence());
        if let Some(deferrals) = self.book.deferrals.get_mut(&submitter) {
            deferrals.retain(|_, (deferred_sequence, _)| *deferred_sequence >= first_unread);
        }
        let mut notices = Notices::default();
        for (index, (row, actual)) in group.iter_rows().zip(results).enumerate() {
            let check_result = |expected| {
                let violation =
                    ViolationKind::WrongRowResult { submitter, row: index, expected, actual };
                require(actual == expected, violation)
            };
            let fields = match (row?, actual) {
                (Row::Match { .. }, RowResult::Deferred(_)) => continue,
                (Row::Terms(fields), RowResult::Deferred(deferral)) => {
                    let scope =
                        (deferral == Deferral::PairQuota).then_some(fields.terms.counterparty);
                    self.book
                        .deferrals
                        .entry(submitter)
                        .or_default()
                        .insert(scope, (sequence, deferral));
                    continue;
                }
                (Row::Match { number, digest }, _) => {
                    let entry = self.book.trades.get(&number);
                    let awaited = match entry {
                        Some(entry) => entry.get_awaited_match(),
                        None => self.book.links.find_awaited_match(number),
                    };
                    check_result(match awaited == Some((submitter, digest)) {
                        true => RowResult::Duplicate(number),
                        false => RowResult::Deferred(Deferral::TermsNeeded),
                    })?;
                    if let Some(first_submitter) = entry.map(|entry| entry.submitter) {
                        self.set_matched(number, true, &[first_submitter, submitter], &mut notices);
                    }
                    continue;
                }
                (Row::Terms(fields), _) => fields,
            };
            let Some(trade_id) = TradeId::from_parts(&group.id_prefix, fields.id) else {
                check_result(RowResult::Rejected(TradeRejection::InvalidTradeId))?;
                continue;
            };
            let id = (group.trade_date, decoded.row_keys[index]);
            let bulk_record = self.book.bulk_records.get(&(submitter, fields.terms.counterparty));
            let [hold, cancel] =
                bulk_record.map_or([None; 2], |it| it.list_covering_versions(fields.version.0));
            let hold_version = fields.is_held.then_some(fields.version.0).max(hold).max(cancel);
            let is_withdrawn = cancel.is_some();
            let row = SubmittedRow {
                submitter,
                index,
                id,
                trade_id,
                fields: &fields,
                hold_version,
                is_withdrawn,
            };
            let (expected, claim) = self.compute_result(&row, actual, deferred);
            check_result(expected)?;
            if let Some(claim) = claim {
                deferred.push_claim(id.0, claim);
            }
            if self.trace.is_traced_id(&trade_id)
                && let Some(ack) = convert_to_ack(actual)
            {
                self.trace_submission(
                    id.0,
                    (submitter, &row.to_trade(TradeNumber(0)), row.get_optional_terms()),
                    ack,
                    decoded,
                );
            }
            self.apply_result(&row, actual, streams, &mut notices)?;
        }
        notices.expect_events(true, streams)
    }

    fn list_stated_results(&self, decoded: &DecodedCommand) -> Check<Vec<RowResult>> {
        if let Outcome::Applied(Receipt::Rows(results)) = &decoded.recorded.outcome
            && results.first_number == self.get_next_number()
            && let Ok(results) = results.iter().collect::<Result<Vec<_>, _>>()
            && results.len() == decoded.row_keys.len()
        {
            return Ok(results);
        }
        let (signer, cause) = (
            decoded.recorded.command.signer,
            "it has no answer for each row, from the next number",
        );
        Err(ViolationKind::InvalidCommand { signer, cause })
    }

    /// It takes from `actual` whether an earlier trade has the row's id, and returns that as a claim; see
    /// `trade_ids`.
    fn compute_result(
        &self,
        row: &SubmittedRow,
        actual: RowResult,
        deferred: &mut DeferredChecks,
    ) -> (RowResult, Option<Claim>) {
        let SubmittedRow { submitter, id: id @ (date, key), fields, .. } = *row;
        let (origin, counterparty) =
            (self.build_row_origin(submitter, row.index), fields.terms.counterparty);
        let is_outside = !self.clock.is_date_in_window(date);
        if !self.clock.is_date_indexed(date) {
            return (OUTSIDE_WINDOW, None);
        }
        // A row with a date outside the window counts only if it names a trade of its submitter.
        if is_outside && actual == OUTSIDE_WINDOW {
            return (actual, Some(Claim::from_existence(key, false, origin)));
        }
        let optional_terms = row.get_optional_terms();
        let kind = optional_terms.map_or(TradeKind::Dvp, |terms| terms.kind);
        let defect = self.find_terms_defect(submitter, &fields.terms, kind);
        if let Some(defect) = defect.or_else(|| find_date_defect(date, optional_terms?)) {
            let claim = is_outside.then(|| Claim::from_existence(key, true, origin));
            return (RowResult::Rejected(defect), claim);
        }

        let [own_record, other_record] = [submitter, counterparty]
            .map(|party| self.book.id_records.get(&party).and_then(|records| records.get(&id)));
        let is_distribution = row.trade_id.find_distribution_isin().is_some();
        let rejection = is_outside.then_some(TradeRejection::DateOutsideWindow);
        let rejection = rejection.or_else(|| {
            self.book.servicing.find_rejection(submitter, &row.trade_id, (&fields.terms, kind))
        });
        let rejection = rejection.or_else(|| {
            let has_padded_id = !fields.ignores_conflict && is_padded(&row.trade_id);
            let mut withdrawals =
                [own_record, other_record].map(|it| it.is_some_and(|it| it.record.has_cancel));
            withdrawals[0] |= row.is_withdrawn;
            self.find_new_trade_rejection(
                (submitter, counterparty),
                (!is_distribution).then_some(fields.terms.amount),
                has_padded_id,
                withdrawals,
            )
        });
        let deferrals = self.book.deferrals.get(&submitter);
        let deferral =
            deferrals.and_then(|it| it.get(&None).or_else(|| it.get(&Some(counterparty))));
        let expected = match (actual, rejection, deferral) {
            (RowResult::Duplicate(_) | CONFLICT, ..) => actual,
            (_, Some(rejection), _) => RowResult::Rejected(rejection),
            (_, None, Some((_, deferral))) => RowResult::Deferred(*deferral),
            (_, None, None) if !self.has_valid_predecessor(row, actual, deferred) => {
                UNKNOWN_PREDECESSOR
            }
            (_, None, None) => {
                let (limit, _) = self.agreements.get_usage((submitter, counterparty));
                let is_unmatched = limit.get_mode() == Some(AgreementMode::Matched)
                    || row.needs_consent()
                    || self.is_recovering(submitter)
                    || own_record.is_some_and(|record| record.needs_match);
                let is_unmatched = is_unmatched && !is_distribution;
                RowResult::Accepted { number: self.get_next_number(), is_unmatched }
            }
        };
        let scope = if rejection.is_none() { IdScope::BothParties } else { IdScope::Submitter };
        let trade = row.to_trade(TradeNumber(0));
        let claim =
            convert_to_ack(expected).and_then(|it| Claim::new(key, &trade, it, scope, origin));
        (expected, claim.map(|claim| claim.with_optional_terms(optional_terms)))
    }

    /// It takes from `actual` whether a trade that is not in the book exists, and queues that claim.
    fn has_valid_predecessor(
        &self,
        row: &SubmittedRow,
        actual: RowResult,
        deferred: &mut DeferredChecks,
    ) -> bool {
        let Some(id) = row.compute_predecessor_id() else { return true };
        match self.find_predecessor(row.get_parties(), id) {
            Predecessor::Invalid => false,
            Predecessor::Pending(_) | Predecessor::Cancelled => true,
            Predecessor::NotInBook => {
                let (has_trade, origin) = (
                    actual != UNKNOWN_PREDECESSOR,
                    self.build_row_origin(row.submitter, row.index),
                );
                let subject = (id.1, row.fields.terms.counterparty, self.book.migration_batch);
                deferred.push_claim(id.0, Claim::from_predecessor(subject, has_trade, origin));
                has_trade
            }
        }
    }

    fn apply_result(
        &mut self,
        row: &SubmittedRow,
        result: RowResult,
        streams: &mut Streams,
        notices: &mut Notices,
    ) -> Check {
        let SubmittedRow { submitter, id, fields, .. } = *row;
        match result {
            RowResult::Accepted { number, is_unmatched } => {
                return self.accept_row(row, number, is_unmatched, streams, notices);
            }
            RowResult::Duplicate(number) => {
                if let Some(version) = row.hold_version {
                    self.instruct_by_row(
                        (submitter, version),
                        number,
                        TradeInstruction::Hold,
                        notices,
                    );
                }
                if let Some(entry) = self.book.trades.get(&number)
                    && entry.submitter != submitter
                    && entry.trade == row.to_trade(number)
                    && entry.optional_terms.as_deref() == row.get_optional_terms()
                {
                    for part in self.book.list_parts(number) {
                        if self.book.trades[&part].is_unmatched {
                            self.set_matched(part, true, &row.get_parties(), notices);
                        }
                    }
                }
            }
            CONFLICT if !fields.ignores_conflict => {
                if let Some(entry) = self.book.find_by_id(submitter, id)
                    && get_parties(&entry.trade).contains(&fields.terms.counterparty)
                {
                    self.instruct_by_row(
                        (submitter, fields.version.0),
                        entry.trade.number,
                        TradeInstruction::Dispute,
                        notices,
                    );
                }
            }
            RowResult::Rejected(rejection)
                if (is_retried_after_recovery(rejection)
                    || rejection == TradeRejection::UnknownPredecessor)
                    && self.is_recovering(submitter) =>
            {
                if let Some(record) = self.book.get_or_insert_id_record(submitter, id) {
                    record.needs_match = true;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn instruct_by_row(
        &mut self,
        origin @ (submitter, _): RequestOrigin,
        number: TradeNumber,
        instruction: TradeInstruction,
        notices: &mut Notices,
    ) {
        if let InstructionOutcome::Applied(_) =
            self.instruct_trade(origin, number, instruction, notices)
            && !self.book.trades[&number].is_split
        {
            notices.push_own_hold(submitter, number, instruction);
        }
    }

    fn accept_row(
        &mut self,
        row: &SubmittedRow,
        number: TradeNumber,
        is_unmatched: bool,
        streams: &mut Streams,
        notices: &mut Notices,
    ) -> Check {
        let SubmittedRow { submitter, id: id @ (trade_date, _), trade_id, fields, .. } = *row;
        let (trade, receiver) = (row.to_trade(number), fields.terms.counterparty);
        let (terms, optional_terms) =
            (trade.to_terms(receiver), row.get_optional_terms().copied().unwrap_or_default());
        let notice =
            SubmissionNotice { number, trade_date, trade_id, terms, is_unmatched, optional_terms };
        streams.expect_event(
            receiver.into(),
            "CounterpartySubmitted",
            &Event::CounterpartySubmitted(notice),
        )?;
        self.agreements.add_trade((submitter, receiver), trade.amount);
        self.hash_accepted_trade(&trade, trade_date, &trade_id);
        for party in row.get_parties() {
            self.accounts[party.to_index()].trade_hasher.add_optional_terms(&optional_terms);
        }
        self.clock.traded_dates.insert(trade_date);
        if let Some(settlement_date) = optional_terms.settlement_date {
            self.clock.record_settlement_date(trade_date, settlement_date);
        }
        self.summary.accepted += 1;
        if is_unmatched {
            self.trace.record_trade(self.log_position.0, number, || TradeStep::MatchChanged {
                is_matched: false,
            });
        }

        let predecessor =
            row.compute_predecessor_id().map(|id| self.find_predecessor(row.get_parties(), id));
        let mut entry = BookTrade {
            is_unmatched,
            optional_terms: row.get_optional_terms().map(|terms| self.book.share_terms(terms)),
            awaits_predecessor: matches!(predecessor, Some(Predecessor::Pending(_))),
            ..BookTrade::new(trade, submitter, TradeIdentity::Exact(id))
        };
        for (index, party) in get_parties(&trade).into_iter().enumerate() {
            if let Some(id_record) =
                self.book.id_records.get_mut(&party).and_then(|it| it.remove(&id))
            {
                entry.records.get_or_insert_default()[index] = id_record.record;
            }
            if let Some(version) = row.hold_version.filter(|_| party == submitter) {
                let record = &mut entry.records.get_or_insert_default()[index];
                record.apply_instruction(TradeInstruction::Hold, version);
            }
            if entry.list_holds()[index] {
                notices.push_own_hold(party, number, TradeInstruction::Hold);
                self.tell_counterparty(party, &trade, Instruction::Hold, notices);
            }
        }
        self.insert_trade(entry);
        if let Some(predecessor) = predecessor {
            self.link_successor(number, predecessor, notices);
        }
        Ok(())
    }
}
