//! Gives each row of a group its final result.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{
    AgreementMode, BatchId, Capability, CounterpartyRecord, Deferral, InstructionRecord,
    MatchDigest, MemberId, RequestVersion, RowResult, Side, TradeDate, TradeInstruction, TradeKind,
    TradeNumber, TradeRecord, TradeRejection,
    limits::{MAX_BATCH_TRADES, MAX_INDEXED_SETTLEMENT_DAYS},
};

use super::{
    IdRecords, TradeIntake, TradeStream,
    agreements::SubmitterAgreements,
    unmatched::{UnmatchedTrade, UnmatchedTrades},
};
use crate::{
    Directory,
    admission::{
        entry_index::EntryIndex,
        terms::{
            DateWindow, PAIR_QUOTA_DIVISOR, check_optional_terms, check_terms, create_record,
            is_padded,
        },
    },
    admitted::AdmittedRows,
    book_change::{BookChange, PartyInstruction, PartyRecords, SubmittedTrade},
    index_keys::is_party,
    prepare::{PreparedRowGroup, RowContent, RowTerms},
};

/// The state outside [`TradeIntake`] that decides the rows of one group.
pub(in crate::admission) struct GroupRules<'a> {
    pub directory: &'a Directory,
    pub submitter: MemberId,
    pub dates: DateWindow,
    /// Whether a trusted agreement counts as a matched one, as after a loss of data.
    pub requires_match: bool,
    pub first_number: TradeNumber,
}

impl TradeIntake {
    /// Returns one result for each row, and what they change in `Settlement`.
    pub fn admit_rows(
        &mut self,
        rules: GroupRules,
        group: PreparedRowGroup,
        index: &mut EntryIndex,
    ) -> (Vec<RowResult>, AdmittedRows) {
        let GroupRules { submitter, first_number, .. } = rules;
        let stream = Arc::make_mut(&mut self.streams[submitter.to_index()]);
        stream.forget_read_groups(group.unread_group_count);
        let agreements = self.agreements.borrow_submitter(submitter);
        let mut submission = Submission {
            trade_date: group.trade_date,
            settlement_date: group.trade_date,
            batch_id: first_number.batch_id(),
            next_index: first_number.index_in_batch(),
            changes: Vec::with_capacity(group.count_rows()),
            agreements,
            id_records: &mut self.id_records,
            counterparty_records: self.counterparty_records.get(&submitter).map(Arc::as_ref),
            unmatched: &mut self.unmatched,
            stream,
            rules,
            index,
        };
        let mut results = Vec::with_capacity(group.count_rows());
        let mut accepted = Vec::with_capacity(group.terms_rows.len());
        for row in group.iter_rows() {
            results.push(match row {
                RowContent::Terms(row_index, row) => {
                    let result = submission.admit_terms(row).unwrap_or_else(RowResult::Rejected);
                    if let RowResult::Accepted { is_unmatched, .. } = result {
                        accepted.push((row_index as u32, is_unmatched));
                    }
                    result
                }
                RowContent::Match { number, digest } => submission.admit_match(number, digest),
                RowContent::InvalidId => RowResult::Rejected(TradeRejection::InvalidTradeId),
            });
        }
        if submission.settlement_date > group.trade_date {
            let latest = self.settlement_dates.entry(group.trade_date).or_default();
            *latest = submission.settlement_date.max(*latest);
        }
        let mut changes = submission.changes;
        self.unmatched.hand_over_excess(&mut changes);
        let needs_books = results.iter().any(AdmittedRows::needs_books);
        (results, AdmittedRows { submitter, group, needs_books, first_number, accepted, changes })
    }
}

struct Submission<'a> {
    agreements: SubmitterAgreements<'a>,
    id_records: &'a mut IdRecords,
    counterparty_records: Option<&'a BTreeMap<MemberId, CounterpartyRecord>>,
    unmatched: &'a mut UnmatchedTrades,
    stream: &'a mut TradeStream,
    rules: GroupRules<'a>,
    index: &'a mut EntryIndex,
    trade_date: TradeDate,
    /// The latest date from which the retention of an accepted row's id counts.
    settlement_date: TradeDate,
    batch_id: BatchId,
    /// The next trade's index in the collecting batch.
    next_index: u32,
    changes: Vec<BookChange>,
}

impl Submission<'_> {
    #[inline(always)]
    fn admit_match(&mut self, number: TradeNumber, digest: MatchDigest) -> RowResult {
        let has_terms = |trade: &UnmatchedTrade| trade.digest == digest;
        match self.unmatched.match_trade(number, self.rules.submitter, has_terms) {
            Some(change) => {
                self.changes.push(change);
                RowResult::Duplicate(number)
            }
            None => RowResult::Deferred(Deferral::TermsNeeded),
        }
    }

    #[inline(always)]
    fn admit_terms(&mut self, row: &RowTerms) -> Result<RowResult, TradeRejection> {
        let GroupRules { directory, submitter, ref dates, .. } = self.rules;
        let date_check = match dates.accepted.contains(&self.trade_date) {
            true => Ok(()),
            false => Err(TradeRejection::DateOutsideWindow),
        };
        let is_indexed = dates.is_indexed(self.trade_date);
        let own_trade =
            self.index.find_member_trade(row.lookup_index, submitter).filter(|_| is_indexed);
        if own_trade.is_none() {
            date_check?;
        }
        match &row.optional_terms {
            None => check_terms(directory, submitter, &row.terms)?,
            Some(optional) => {
                check_optional_terms(directory, (submitter, self.trade_date), &row.terms, optional)?
            }
        }
        match own_trade {
            // The hashes of the first rules ignore optional terms.
            Some(own)
                if own == self.create_record(row, own.number)
                    && (row.optional_terms.is_none() || own.terms_hash == row.terms_hash) =>
            {
                Ok(self.repeat_trade(row, own.number))
            }
            Some(own) => {
                if !row.ignores_conflict && is_party(&own, row.terms.counterparty) {
                    self.instruct_trade(own.number, TradeInstruction::Dispute, row.version);
                }
                Err(TradeRejection::ConflictingTerms)
            }
            None => {
                let mode =
                    self.check_new_trade(row).inspect_err(|it| self.note_rejection(row, *it))?;
                Ok(match self.find_deferral(row.terms.counterparty) {
                    Some(deferral) => RowResult::Deferred(deferral),
                    None => {
                        let predecessor = self
                            .find_predecessor(row)
                            .inspect_err(|it| self.note_rejection(row, *it))?;
                        self.accept_trade(row, mode, predecessor)
                    }
                })
            }
        }
    }

    #[inline(always)]
    fn create_record(&self, row: &RowTerms, number: TradeNumber) -> TradeRecord {
        let trade = row.terms.to_trade(self.rules.submitter, number);
        if number.batch_id() == self.batch_id {
            let (buyer, seller) = (trade.buyer, trade.seller);
            return TradeRecord { number, terms_hash: row.terms_hash, buyer, seller };
        }
        let key = self.index.get_trade_key(row.lookup_index);
        create_record(self.rules.directory, &trade, key, row.terms_hash)
    }

    #[inline(always)]
    fn repeat_trade(&mut self, row: &RowTerms, number: TradeNumber) -> RowResult {
        // The hold comes first, so that the match cannot make the trade eligible.
        if let Some(version) = self.find_hold_version(row) {
            self.instruct_trade(number, TradeInstruction::Hold, version);
        }
        let party = self.rules.submitter;
        let trade = row.terms.to_trade(party, number);
        let has_terms = |unmatched: &UnmatchedTrade| unmatched.to_trade(number).trade == trade;
        // The first submitter may choose the ids of two predecessors, and so find a collision in 2^32 attempts.
        let digest = row
            .get_predecessor()
            .map(|_| trade.compute_terms_digest(row.optional_terms.as_deref()));
        if digest.is_some() {
            self.changes.extend(self.unmatched.hand_over_trade(number, party));
        }
        let change =
            self.unmatched.match_trade(number, party, has_terms).filter(|_| digest.is_none());
        self.changes.push(change.unwrap_or(BookChange::Confirm { trade, party, digest }));
        RowResult::Duplicate(number)
    }

    #[inline(always)]
    fn find_counterparty_record(&self, row: &RowTerms) -> Option<&CounterpartyRecord> {
        self.counterparty_records?.get(&row.terms.counterparty)
    }

    /// Returns the version under which the row holds its trade, if it does.
    #[inline(always)]
    fn find_hold_version(&self, row: &RowTerms) -> Option<RequestVersion> {
        let record = self.find_counterparty_record(row);
        record
            .and_then(|it| it.find_hold_version(row.version))
            .or(row.is_held.then_some(row.version))
    }

    fn instruct_trade(
        &mut self,
        number: TradeNumber,
        instruction: TradeInstruction,
        version: RequestVersion,
    ) {
        let party = self.rules.submitter;
        self.changes.extend(self.unmatched.hand_over_trade(number, party));
        self.changes.push(BookChange::Instruct(PartyInstruction {
            number,
            party,
            instruction,
            version,
        }));
    }

    #[inline(always)]
    fn check_new_trade(&self, row: &RowTerms) -> Result<AgreementMode, TradeRejection> {
        let GroupRules { directory, submitter, requires_match, .. } = self.rules;
        let counterparty = row.terms.counterparty;
        let is_distribution = match row.trade_id.find_distribution_isin() {
            Some(isin) => self.check_distribution(row, isin).map(|()| true)?,
            None if directory.is_retired(row.terms.instrument) => {
                return Err(TradeRejection::InstrumentRetired);
            }
            None => false,
        };
        let id = (self.trade_date, self.index.get_trade_key(row.lookup_index));
        let own_record = self.id_records.get_record(submitter, id);
        let other_record = self.id_records.get_record(counterparty, id);
        if own_record.is_some_and(|record| record.instructions.is_cancel_requested())
            || self.find_counterparty_record(row).is_some_and(|it| it.is_withdrawing(row.version))
        {
            return Err(TradeRejection::Withdrawn);
        }
        if !row.ignores_conflict && is_padded(&row.trade_id) {
            return Err(TradeRejection::PaddedTradeId);
        }
        if directory.is_suspended(submitter) || directory.is_suspended(counterparty) {
            return Err(TradeRejection::MemberSuspended);
        }
        let mode = match is_distribution {
            true => AgreementMode::Trusted,
            false => self.agreements.check_trade(counterparty, row.terms.amount)?,
        };
        if other_record.is_some_and(|record| record.instructions.is_cancel_requested()) {
            return Err(TradeRejection::Withdrawn);
        }
        // This is the last rule, so a wrong guess of the counterparty's ids is a trade that it sees.
        if self.index.find_member_trade(row.lookup_index, counterparty).is_some() {
            return Err(TradeRejection::ConflictingTerms);
        }
        let debited_side = row.optional_terms.as_ref().and_then(|it| it.kind.get_debited_side());
        let needs_match = requires_match
            || own_record.is_some_and(|record| record.needs_match)
            || debited_side.is_some_and(|side| side != row.terms.side);
        Ok(if needs_match && !is_distribution { AgreementMode::Matched } else { mode })
    }

    /// A distribution needs no agreement and no match, so it may debit only its submitter.
    #[cold]
    fn check_distribution(&self, row: &RowTerms, isin: &str) -> Result<(), TradeRejection> {
        let GroupRules { directory, submitter, .. } = self.rules;
        let is_payment =
            row.optional_terms.as_ref().is_some_and(|it| it.kind == TradeKind::Payment);
        let agent =
            directory.find_asset(isin).and_then(|it| directory.get_instrument(it).paying_agent);
        match is_payment && row.terms.side == Side::Buy && agent == Some(submitter) {
            true => Ok(()),
            false => Err(TradeRejection::ReservedTradeId),
        }
    }

    /// After a loss of data, the counterparty cannot hold a trade that is rejected now, and accepted later.
    #[cold]
    fn note_rejection(&mut self, row: &RowTerms, rejection: TradeRejection) {
        use TradeRejection::{
            AgreementLimitExceeded, MemberSuspended, NoAgreement, UnknownPredecessor,
        };
        let id = (self.trade_date, self.index.get_trade_key(row.lookup_index));
        if self.rules.requires_match
            && matches!(
                rejection,
                NoAgreement | AgreementLimitExceeded | MemberSuspended | UnknownPredecessor
            )
            && let Some(record) = self.id_records.get_or_insert_record(self.rules.submitter, id)
        {
            record.needs_match = true;
        }
    }

    /// Returns why a new trade with `counterparty` must wait, and records that for the later rows.
    #[inline(always)]
    fn find_deferral(&mut self, counterparty: MemberId) -> Option<Deferral> {
        let (directory, agreements) = (self.rules.directory, &self.agreements);
        let parameters = directory.parameters();
        // Other members cannot use up a member's equal share of a batch.
        let has_used_share = || {
            let share = parameters.max_batch_trades.div_ceil(directory.member_count() as u32);
            agreements.count_batch_trades() >= share || self.next_index == MAX_BATCH_TRADES - 1
        };
        let pair_quota = parameters.max_pending_trades.div_ceil(PAIR_QUOTA_DIVISOR);
        let deferral = if self.next_index >= parameters.max_batch_trades && has_used_share() {
            Deferral::BatchFull
        } else if agreements.count_pending_trades() >= parameters.max_pending_trades {
            Deferral::PendingQuota
        } else if agreements.count_pair_trades(counterparty) >= pair_quota {
            Deferral::PairQuota
        } else {
            self.stream.find_deferral(counterparty)?
        };
        self.stream.record_deferral(counterparty, deferral);
        Some(deferral)
    }

    /// Returns the number of the trade that the row's `after` names, if it has that term.
    #[inline(always)]
    fn find_predecessor(&self, row: &RowTerms) -> Result<Option<TradeNumber>, TradeRejection> {
        let Some((date, lookup_index)) = row.get_predecessor() else { return Ok(None) };
        let GroupRules { directory, submitter, ref dates, .. } = self.rules;
        let record =
            dates.is_indexed(date).then(|| self.index.find_member_trade(lookup_index, submitter));
        // Earlier rules remember no cancellation.
        let record = record.flatten().filter(|record| {
            is_party(record, row.terms.counterparty)
                && directory
                    .get_collection_rules(record.number.batch_id())
                    .has(Capability::BusinessDay)
        });
        record.map(|record| Some(record.number)).ok_or(TradeRejection::UnknownPredecessor)
    }

    #[inline(always)]
    fn accept_trade(
        &mut self,
        row: &RowTerms,
        mode: AgreementMode,
        predecessor: Option<TradeNumber>,
    ) -> RowResult {
        let (submitter, number) =
            (self.rules.submitter, TradeNumber::new(self.batch_id, self.next_index));
        self.next_index += 1;
        if let Some(date) = row.optional_terms.as_ref().and_then(|terms| terms.settlement_date)
            && date.0 - self.trade_date.0 <= MAX_INDEXED_SETTLEMENT_DAYS
        {
            self.settlement_date = self.settlement_date.max(date);
        }
        self.agreements.add_trade(row.terms.counterparty, row.terms.amount);
        self.index.insert_trade(row.lookup_index, self.create_record(row, number));

        let is_submitted_by_buyer = row.terms.side == Side::Buy;
        let trade =
            SubmittedTrade { trade: row.terms.to_trade(submitter, number), is_submitted_by_buyer };
        let (records, is_unmatched) =
            (self.take_records(row, &trade), mode == AgreementMode::Matched);
        let is_handed_over = records.is_some() || predecessor.is_some();
        if is_unmatched {
            let entry = UnmatchedTrade::new(trade, row.match_digest, is_handed_over);
            self.unmatched.insert_trade(number, entry);
        }
        if is_handed_over {
            self.changes.push(BookChange::HandOver { trade, is_unmatched, records });
            if let Some(predecessor) = predecessor {
                self.changes.extend(self.unmatched.hand_over_trade(predecessor, submitter));
                self.changes.push(BookChange::Link { successor: number, predecessor });
            }
        } else if !is_unmatched {
            self.changes.push(BookChange::Add(trade));
        }
        RowResult::Accepted { number, is_unmatched }
    }

    /// Returns what the parties had instructed for the id, with the row's own hold.
    #[inline(always)]
    fn take_records(
        &mut self,
        row: &RowTerms,
        submitted: &SubmittedTrade,
    ) -> Option<Box<PartyRecords>> {
        let id = (self.trade_date, self.index.get_trade_key(row.lookup_index));
        let parties = [submitted.trade.buyer, submitted.trade.seller];
        let has_record = |party| self.id_records.get_record(party, id).is_some();
        let hold_version = self.find_hold_version(row);
        if !(has_record(parties[0]) || has_record(parties[1]) || hold_version.is_some()) {
            return None;
        }
        let records = parties.map(|party| self.id_records.remove_record(party, id));
        let mut records =
            records.map(|it| it.map_or_else(InstructionRecord::default, |it| it.instructions));
        if let Some(version) = hold_version {
            records[row.terms.side as usize].apply_instruction(TradeInstruction::Hold, version);
        }
        Some(Box::new(records))
    }
}
