//! Trade groups: validation, exact de-duplication and numbering.

use std::sync::Arc;

use itertools::Itertools;
use kairn_protocol::{
    AgreementMode, Capability, MemberId, Outcome, PERMANENT_DATE, Principal, Receipt, Refusal,
    TradeAck, TradeAcks, TradeDate, TradeNumber, TradeRejection,
};

use super::{
    exposure::Exposure,
    marked_ids::MarkedIds,
    refused_groups::OrderedGroup,
    row_rules::{RowRules, RowVerdict},
    stored_acks::{StoredAcks, StoredRow},
};
use crate::{
    Directory,
    admission::{
        Admission,
        entry_index::EntryIndex,
        terms::{PAIR_QUOTA_DIVISOR, compute_accepted_dates},
    },
    admitted::{Action, ConflictingGroup, Effect},
    index_keys::is_party,
    prepare::{Payload, PreparedCommand, PreparedGroup, PreparedRow},
};

impl Admission {
    /// Returns why a new, authentic command cannot be taken now.
    pub(in crate::admission) fn decide_refusal(
        &mut self,
        command: &PreparedCommand,
        index: &EntryIndex,
    ) -> Option<Refusal> {
        let (Ok(Payload::Trades(group)), Principal::Member(submitter)) =
            (&command.payload, command.signed.signer)
        else {
            return None;
        };
        let (parameters, active_rules) = (self.directory.parameters(), self.get_active_rules());
        let (exposure, quota) =
            (&self.legacy.exposures[submitter.to_index()], parameters.max_pending_trades);
        let (pending_count, pair_quota) =
            (exposure.count_pending_trades(), quota.div_ceil(PAIR_QUOTA_DIVISOR));
        let rules = self.build_row_rules(submitter, group);
        let has_row_quotas = active_rules.has(Capability::RowQuotas);
        let has_pair_quota = active_rules.has(Capability::PairQuota);
        let consumes_quota = |row: &PreparedRow| {
            !has_row_quotas
                || (self.is_date_accepted(group.trade_date)
                    && matches!(
                        rules.check_row(
                            &self.directory,
                            row,
                            exposure,
                            &self.legacy.marked_ids,
                            index
                        ),
                        Ok(RowVerdict::New(_))
                    ))
        };
        let rows = || group.rows.iter().flatten();
        let has_new_trade = || !has_row_quotas || rows().any(consumes_quota);
        let is_pair_full =
            |row: &PreparedRow| exposure.count_pair_trades(row.terms.counterparty) >= pair_quota;
        let counted = if has_pair_quota && !has_row_quotas {
            exposure.count_rolled_trades()
        } else {
            pending_count
        };

        let trade_date = group.trade_date;
        let ledger_date = self.get_date();
        let refusal = if self.pipeline.collecting_trade_count >= parameters.max_batch_trades
            && has_new_trade()
        {
            Some(Refusal::BatchFull)
        } else if (counted >= quota && has_new_trade())
            || (has_pair_quota
                && pending_count >= pair_quota
                && rows().any(|row| is_pair_full(row) && consumes_quota(row)))
        {
            Some(Refusal::PendingQuota)
        } else if trade_date > *self.get_accepted_dates().end()
            && compute_accepted_dates(TradeDate(0), self.get_scheduled_date()).contains(&trade_date)
        {
            return Some(Refusal::LedgerDateBehind { trade_date, ledger_date });
        } else {
            None
        };
        if !has_row_quotas
            || (refusal.is_none() && !self.legacy.refused_groups.has_member(submitter))
        {
            return refusal;
        }

        let counterparties = rows().map(|row| row.terms.counterparty).sorted_unstable().dedup();
        let counterparties = if has_new_trade() { counterparties.collect() } else { Vec::new() };
        let group = OrderedGroup { submitter, sequence: command.signed.sequence, counterparties };
        let Some(refusal) = refusal else { return self.legacy.refused_groups.check_order(&group) };
        let is_pair_limited = refusal == Refusal::PendingQuota && counted < quota;
        self.legacy.refused_groups.record_refusal(&group, refusal, is_pair_limited);
        Some(refusal)
    }

    /// Returns the current date by the schedule, which follows the leader's clock at once, while the
    /// ledger's clock follows it in bounded steps. A close that the operator set may be at any time.
    fn get_scheduled_date(&self) -> TradeDate {
        let close_ms = self.pipeline.state.next_close_ms.unwrap_or(0);
        TradeDate::from_time_ms(if !self.get_active_rules().has(Capability::DateReports) {
            close_ms
        } else if self.history.is_paused {
            // Wrong clocks may have set the close, and no `Freeze` corrects it during a pause.
            0
        } else {
            self.pipeline.max_collection_ms.map_or(0, |it| close_ms.saturating_sub(it))
        })
    }

    pub(super) fn is_date_accepted(&self, trade_date: TradeDate) -> bool {
        self.get_accepted_dates().contains(&trade_date)
    }

    fn build_row_rules(&self, submitter: MemberId, group: &PreparedGroup) -> RowRules {
        RowRules {
            submitter,
            trade_date: group.trade_date,
            active_rules: self.get_active_rules(),
            rejects_padded_ids: group.holds_conflicts,
            adds_no_trade: group.adds_no_trade,
            requires_match: self.is_recovering(submitter),
        }
    }

    pub(in crate::admission) fn admit_group(
        &mut self,
        (submitter, sequence): (MemberId, u64),
        mut group: PreparedGroup,
        index: &mut EntryIndex,
    ) -> Action {
        let first_number = self.get_next_trade_number();
        let row_count = group.rows.len() as u32;
        let is_date_accepted = self.is_date_accepted(group.trade_date);
        // A clock that was ahead may have admitted trades with a date after the window.
        let may_repeat = self.get_active_rules().has(Capability::DelayedIdExpiry)
            && (self.retention_floor()..PERMANENT_DATE).contains(&group.trade_date);
        let (mut exceptions, mut conflicts) = (Vec::new(), Vec::new());
        let mut submission = Submission {
            rules: self.build_row_rules(submitter, &group),
            directory: &self.directory,
            exposure: Arc::make_mut(&mut self.legacy.exposures[submitter.to_index()]),
            marked_ids: &mut self.legacy.marked_ids,
            index,
            sequence,
            next_number: first_number,
        };
        for (row_index, row) in (0..).zip(&mut group.rows) {
            let ack = match row {
                _ if !is_date_accepted => (row.as_ref().filter(|_| may_repeat))
                    .and_then(|row| submission.find_duplicate(row))
                    .ok_or(TradeRejection::DateOutsideWindow),
                None => Err(TradeRejection::InvalidTradeId),
                Some(row) => submission.admit_row(row),
            };
            if !matches!(ack, Ok(TradeAck::Accepted(_))) {
                if group.holds_conflicts
                    && let (Err(TradeRejection::ConflictingTerms), Some(row)) = (ack, row)
                    && let Some(number) = submission.find_trade_of_same_parties(row)
                {
                    conflicts.push((exceptions.len() as u16, number));
                }
                exceptions.push((row_index, ack.unwrap_or_else(TradeAck::Rejected)));
            }
        }

        let accepted_count = submission.next_number.0 - first_number.0;
        self.add_accepted_trades(accepted_count as u32);
        let acks = TradeAcks { first_number, row_count, exceptions };
        if conflicts.is_empty() {
            Action::Decided(
                Outcome::Applied(Receipt::Trades(acks)),
                Effect::Trades(submitter, group),
            )
        } else {
            Action::Conflicts(ConflictingGroup { submitter, group, acks, conflicts })
        }
    }

    /// Returns the first answer of this stage to a repeated group, unless the index no longer has its duplicates.
    pub(in crate::admission) fn restore_acks(
        &self,
        stored: &StoredAcks,
        command: &PreparedCommand,
        index: &EntryIndex,
    ) -> Option<TradeAcks> {
        let (Ok(Payload::Trades(group)), Principal::Member(submitter)) =
            (&command.payload, command.signed.signer)
        else {
            unreachable!("a command with the digest of a trade group is that trade group");
        };
        // Replicas drop expired dates at different times, so none may use a match from one.
        let has_duplicate = stored
            .rows
            .iter()
            .flat_map(|rows| rows.iter())
            .any(|row| matches!(row, StoredRow::Duplicate));
        if has_duplicate && group.trade_date < self.index_floor() {
            return None;
        }
        let rows = (0..).zip(stored.rows.as_deref().unwrap_or_default()).zip(&group.rows);
        let exceptions = rows.filter_map(|((row_index, stored_row), row)| {
            let ack = match stored_row {
                StoredRow::Accepted => return None,
                StoredRow::Rejected(rejection) => TradeAck::Rejected(*rejection),
                StoredRow::Duplicate => {
                    let record = row
                        .as_ref()
                        .and_then(|row| index.find_member_trade(row.lookup_index, submitter));
                    TradeAck::Duplicate(
                        record.expect("the index holds every retained trade").number,
                    )
                }
            };
            Some((row_index, ack))
        });
        Some(TradeAcks {
            first_number: stored.first_number,
            row_count: group.rows.len() as u32,
            exceptions: exceptions.collect(),
        })
    }
}

/// The state that the rows of one group read and change.
struct Submission<'a> {
    rules: RowRules,
    directory: &'a Directory,
    exposure: &'a mut Exposure,
    marked_ids: &'a mut MarkedIds,
    index: &'a mut EntryIndex,
    sequence: u64,
    next_number: TradeNumber,
}

impl Submission<'_> {
    #[inline]
    fn admit_row(&mut self, row: &mut PreparedRow) -> Result<TradeAck, TradeRejection> {
        let (terms, number, rules) = (row.terms, self.next_number, self.rules);
        let verdict =
            rules.check_row(self.directory, row, self.exposure, self.marked_ids, self.index);
        let mode = match verdict.inspect_err(|rejection| self.mark_id(row, *rejection))? {
            RowVerdict::Duplicate(number) => return Ok(TradeAck::Duplicate(number)),
            RowVerdict::New(mode) => mode,
        };
        self.exposure.add_trade(
            number.batch_id(),
            terms.counterparty,
            terms.amount,
            rules.active_rules.has(Capability::PairQuota),
        );
        let record = rules.create_record(self.directory, row, number, self.index);
        self.index.insert_trade(row.lookup_index, record);
        row.is_unmatched = mode == AgreementMode::Matched;
        let id = (rules.trade_date, self.index.get_trade_key(row.lookup_index));
        row.is_held_by =
            [(rules.submitter, terms.counterparty), (terms.counterparty, rules.submitter)]
                .map(|parties| self.marked_ids.take_hold(parties, id));
        self.next_number.0 += 1;
        Ok(TradeAck::Accepted(number))
    }

    fn find_duplicate(&self, row: &PreparedRow) -> Option<TradeAck> {
        match self.rules.check_row(self.directory, row, self.exposure, self.marked_ids, self.index)
        {
            Ok(RowVerdict::Duplicate(number)) => Some(TradeAck::Duplicate(number)),
            _ => None,
        }
    }

    fn mark_id(&mut self, row: &PreparedRow, rejection: TradeRejection) {
        use TradeRejection::{AgreementLimitExceeded, MemberSuspended, NoAgreement, Withdrawn};
        let RowRules { submitter, trade_date, adds_no_trade, requires_match, .. } = self.rules;
        let is_withdrawn = match rejection {
            Withdrawn if adds_no_trade => true,
            NoAgreement | AgreementLimitExceeded | MemberSuspended if requires_match => false,
            _ => return,
        };
        let id = (trade_date, self.index.get_trade_key(row.lookup_index));
        if let Some(mark) = self.marked_ids.get_or_insert_mark(submitter, (id, None), self.sequence)
        {
            mark.is_withdrawn |= is_withdrawn;
            mark.needs_match |= !is_withdrawn;
        }
    }

    fn find_trade_of_same_parties(&self, row: &PreparedRow) -> Option<TradeNumber> {
        let own_trade = self.index.find_member_trade(row.lookup_index, self.rules.submitter)?;
        is_party(&own_trade, row.terms.counterparty).then_some(own_trade.number)
    }
}
