//! Trade groups: validation, exact de-duplication and numbering.

use std::sync::Arc;

use kairn_protocol::{
    AgreementMode, AssetId, BatchId, FIRST_RULES_VERSION, MemberId, Outcome, Principal, RULES_4,
    Receipt, Refusal, Trade, TradeAck, TradeAcks, TradeDate, TradeNumber, TradeRecord,
    TradeRejection, TradeTerms, limits::MAX_AMOUNT,
};
use serde::{Deserialize, Serialize};

use super::{Admission, entry_index::EntryIndex, exposure::Exposure};
use crate::{
    Directory,
    admitted::{Action, ConflictingGroup, Effect},
    index_keys::is_party,
    prepare::{Payload, PreparedCommand, PreparedGroup, PreparedRow},
};

/// A submitter's unsettled trades with one counterparty are limited to `max_pending_trades` divided by
/// this. That bounds the memory that it can make the counterparty's node use.
const PAIR_QUOTA_DIVISOR: u64 = 4;

/// [`TradeAcks`] in at most one byte a row. The numbers of duplicates are left out, because the
/// index gives them again when the group is repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StoredAcks {
    first_number: TradeNumber,
    /// Absent if every row was accepted.
    rows: Option<Arc<[StoredRow]>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum StoredRow {
    Accepted,
    Duplicate,
    Rejected(TradeRejection),
}

impl StoredAcks {
    pub fn new(acks: &TradeAcks) -> Self {
        let rows = acks.iter().map(|ack| match ack {
            TradeAck::Accepted(_) => StoredRow::Accepted,
            TradeAck::Duplicate(_) => StoredRow::Duplicate,
            TradeAck::Rejected(rejection) => StoredRow::Rejected(rejection),
        });
        Self {
            first_number: acks.first_number,
            rows: (!acks.exceptions.is_empty()).then(|| rows.collect()),
        }
    }
}

impl Admission {
    /// Returns why a new, authentic command cannot be taken now.
    pub(super) fn find_refusal(&self, command: &PreparedCommand) -> Option<Refusal> {
        let (Ok(Payload::Trades(group)), Principal::Member(submitter)) =
            (&command.payload, command.signed.signer)
        else {
            return None;
        };
        let parameters = self.directory.parameters();
        let trade_date = group.trade_date;
        // The schedule follows the leader's clock at once, and the ledger's clock in bounded steps.
        let scheduled_close_ms = self.pipeline.state.next_close_ms.unwrap_or(0);
        if self.pipeline.collecting_trade_count >= parameters.max_batch_trades {
            Some(Refusal::BatchFull)
        } else if self.is_quota_reached(submitter, group) {
            Some(Refusal::PendingQuota)
        } else if trade_date > compute_latest_date(self.time_ms())
            && trade_date <= compute_latest_date(scheduled_close_ms)
        {
            let ledger_date = TradeDate::from_time_ms(self.time_ms());
            Some(Refusal::LedgerDateBehind { trade_date, ledger_date })
        } else {
            None
        }
    }

    fn is_quota_reached(&self, submitter: MemberId, group: &PreparedGroup) -> bool {
        let exposure = &self.exposures[submitter.to_index()];
        let (pending_count, quota) =
            (exposure.count_pending_trades(), self.directory.parameters().max_pending_trades);
        if self.get_active_rules() < RULES_4 {
            return pending_count >= quota;
        }
        let pair_quota = quota.div_ceil(PAIR_QUOTA_DIVISOR);
        let mut counterparties = group.rows.iter().flatten().map(|row| row.terms.counterparty);
        exposure.count_rolled_trades() >= quota
            || (pending_count >= pair_quota
                && counterparties.any(|it| exposure.count_pair_trades(it) >= pair_quota))
    }

    pub(super) fn admit_group(
        &mut self,
        submitter: MemberId,
        mut group: PreparedGroup,
        index: &mut EntryIndex,
    ) -> Action {
        let batch_id = self.pipeline.state.collecting_batch();
        let first_number = TradeNumber::new(batch_id, self.pipeline.collecting_trade_count);
        let row_count = group.rows.len() as u32;
        let is_date_accepted = (self.retention_floor()..=compute_latest_date(self.time_ms()))
            .contains(&group.trade_date);
        let (mut exceptions, mut conflicts) = (Vec::new(), Vec::new());
        let mut submission = Submission {
            submitter,
            batch_id,
            active_rules: self.get_active_rules(),
            rejects_padded_ids: group.holds_conflicts,
            directory: &self.directory,
            exposure: Arc::make_mut(&mut self.exposures[submitter.to_index()]),
            index,
            next_number: first_number,
        };
        for (row_index, row) in (0..).zip(&mut group.rows) {
            let ack = match row {
                _ if !is_date_accepted => Err(TradeRejection::DateOutsideWindow),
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
        self.pipeline.collecting_trade_count += accepted_count as u32;
        self.accepted_trade_count += accepted_count;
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

    /// Returns the first answer of this stage to a repeated group.
    pub(super) fn restore_acks(
        &self,
        stored: &StoredAcks,
        command: &PreparedCommand,
        index: &EntryIndex,
    ) -> TradeAcks {
        let (Ok(Payload::Trades(group)), Principal::Member(submitter)) =
            (&command.payload, command.signed.signer)
        else {
            unreachable!("a command with the digest of a trade group is that trade group");
        };
        // Replicas drop expired dates at different times, so none may use a match from one.
        let is_retained = group.trade_date >= self.retention_floor();
        let rows = (0..).zip(stored.rows.as_deref().unwrap_or_default()).zip(&group.rows);
        let exceptions = rows.filter_map(|((row_index, stored_row), row)| {
            let ack = match stored_row {
                StoredRow::Accepted => return None,
                StoredRow::Rejected(rejection) => TradeAck::Rejected(*rejection),
                StoredRow::Duplicate if !is_retained => {
                    TradeAck::Rejected(TradeRejection::DateOutsideWindow)
                }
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
        TradeAcks {
            first_number: stored.first_number,
            row_count: group.rows.len() as u32,
            exceptions: exceptions.collect(),
        }
    }
}

/// Members east of UTC are a day ahead for part of each day.
fn compute_latest_date(time_ms: u64) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_add(1))
}

/// The state that the rows of one group read and change.
struct Submission<'a> {
    batch_id: BatchId,
    active_rules: u32,
    /// Follows the conflict flag, because in a scenario `T1` and `T1 ` are different ids.
    rejects_padded_ids: bool,
    submitter: MemberId,
    directory: &'a Directory,
    exposure: &'a mut Exposure,
    index: &'a mut EntryIndex,
    next_number: TradeNumber,
}

impl Submission<'_> {
    #[inline]
    fn admit_row(&mut self, row: &mut PreparedRow) -> Result<TradeAck, TradeRejection> {
        let (terms, number) = (row.terms, self.next_number);
        self.check_terms(&terms)?;
        let first = self.index.find_first_trade(row.lookup_index);
        let own_trade = match first {
            Some(_) if self.active_rules >= RULES_4 => {
                self.index.find_member_trade(row.lookup_index, self.submitter)
            }
            _ => first,
        };
        match own_trade {
            Some(own) if own == self.create_record(row, own.number) => {
                return Ok(TradeAck::Duplicate(own.number));
            }
            Some(_) => return Err(TradeRejection::ConflictingTerms),
            None => {}
        }
        if self.rejects_padded_ids && matches!(row.trade_id.as_bytes(), [b' ', ..] | [.., b' ']) {
            return Err(TradeRejection::PaddedTradeId);
        }
        if self.directory.is_suspended(self.submitter)
            || self.directory.is_suspended(terms.counterparty)
        {
            return Err(TradeRejection::MemberSuspended);
        }
        let mode = self
            .exposure
            .get_limit(terms.counterparty)
            .get_mode()
            .ok_or(TradeRejection::NoAgreement)?;
        self.exposure.check_limit(terms.counterparty, terms.amount)?;
        // This is the last rule, so a wrong guess of the counterparty's ids is a trade that it sees.
        if first.is_some()
            && self.index.find_member_trade(row.lookup_index, terms.counterparty).is_some()
        {
            return Err(TradeRejection::ConflictingTerms);
        }
        self.exposure.add_trade(
            number.batch_id(),
            terms.counterparty,
            terms.amount,
            self.active_rules >= RULES_4,
        );
        self.index.insert_trade(row.lookup_index, self.create_record(row, number));
        row.is_unmatched = mode == AgreementMode::Matched;
        self.next_number.0 += 1;
        Ok(TradeAck::Accepted(number))
    }

    #[inline(always)]
    fn create_record(&self, row: &PreparedRow, number: TradeNumber) -> TradeRecord {
        let Trade { buyer, seller, .. } = row.terms.to_trade(self.submitter, number);
        // The hash follows the rules that were active when the trade was accepted.
        let rules_version = match number.batch_id() {
            batch_id if batch_id == self.batch_id => self.active_rules,
            batch_id => self.directory.get_rules_version(BatchId(batch_id.0 - 1)),
        };
        let get_key = || self.index.get_trade_key(row.lookup_index);
        let terms_hash = match rules_version {
            RULES_4.. => row.terms_hash,
            FIRST_RULES_VERSION => get_key().hash_terms_by_first_rules(&row.terms),
            _ => get_key().hash_terms(&row.terms),
        };
        TradeRecord { number, terms_hash, buyer, seller }
    }

    fn find_trade_of_same_parties(&self, row: &PreparedRow) -> Option<TradeNumber> {
        let own_trade = self.index.find_member_trade(row.lookup_index, self.submitter)?;
        is_party(&own_trade, row.terms.counterparty).then_some(own_trade.number)
    }

    #[inline]
    fn check_terms(&self, terms: &TradeTerms) -> Result<(), TradeRejection> {
        if terms.counterparty.to_index() >= self.directory.member_count() {
            Err(TradeRejection::UnknownMember)
        } else if terms.counterparty == self.submitter {
            Err(TradeRejection::SelfTrade)
        } else if terms.instrument == AssetId::CASH
            || terms.instrument.to_index() >= self.directory.asset_count()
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
}
