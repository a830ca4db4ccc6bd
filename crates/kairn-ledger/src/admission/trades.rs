//! Trade groups: validation, exact de-duplication and numbering.

use std::sync::Arc;

use kairn_protocol::{
    AssetId, BatchId, FIRST_RULES_VERSION, MemberId, Outcome, Principal, Receipt, Refusal, Trade,
    TradeAck, TradeAcks, TradeDate, TradeKey, TradeNumber, TradeRecord, TradeRejection, TradeTerms,
    limits::MAX_AMOUNT,
};
use serde::{Deserialize, Serialize};

use super::{Admission, exposure::Exposure};
use crate::{
    Directory,
    admitted::{Action, Effect},
    prepare::{Payload, PreparedCommand, PreparedGroup, PreparedRow},
};

/// The part of the trade-id index that one entry reads and extends.
pub(super) struct EntryIndex<'a> {
    lookups: &'a [(TradeDate, TradeKey)],
    records: Vec<Option<TradeRecord>>,
    pub new_records: Vec<(TradeDate, TradeKey, TradeRecord)>,
}

impl<'a> EntryIndex<'a> {
    pub fn new(lookups: &'a [(TradeDate, TradeKey)], matches: &[Option<TradeRecord>]) -> Self {
        Self { lookups, records: matches.to_vec(), new_records: Vec::with_capacity(lookups.len()) }
    }
}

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
        } else if self.exposures[submitter.to_index()].count_pending_trades()
            >= parameters.max_pending_trades
        {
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

    pub(super) fn admit_group(
        &mut self,
        submitter: MemberId,
        group: PreparedGroup,
        index: &mut EntryIndex,
    ) -> Action {
        let batch_id = self.pipeline.state.collecting_batch();
        let first_number = TradeNumber::new(batch_id, self.pipeline.collecting_trade_count);
        let row_count = group.rows.len() as u32;
        let is_date_accepted = (self.retention_floor()..=compute_latest_date(self.time_ms()))
            .contains(&group.trade_date);
        let first_record = index.new_records.len();
        let mut exceptions = Vec::new();
        let mut submission = Submission {
            submitter,
            directory: &self.directory,
            exposure: Arc::make_mut(&mut self.exposures[submitter.to_index()]),
            index,
            next_number: first_number,
        };
        for (row_index, row) in (0..).zip(&group.rows) {
            let ack = match row {
                _ if !is_date_accepted => Err(TradeRejection::DateOutsideWindow),
                None => Err(TradeRejection::InvalidTradeId),
                Some(row) => submission.admit_row(row),
            };
            if !matches!(ack, Ok(TradeAck::Accepted(_))) {
                exceptions.push((row_index, ack.unwrap_or_else(TradeAck::Rejected)));
            }
        }

        let accepted = &index.new_records[first_record..];
        if !accepted.is_empty() {
            let checksum = self.index_checksums.entry(group.trade_date).or_default();
            accepted.iter().for_each(|(_, key, record)| checksum.add_record(*key, record));
        }
        self.pipeline.collecting_trade_count += accepted.len() as u32;
        self.accepted_trade_count += accepted.len() as u64;
        let acks = TradeAcks { first_number, row_count, exceptions };
        Action::Decided(Outcome::Applied(Receipt::Trades(acks)), Effect::Trades(submitter, group))
    }

    /// Returns the first outcome of a repeated group.
    pub(super) fn restore_acks(
        &self,
        stored: &StoredAcks,
        command: &PreparedCommand,
        index: &EntryIndex,
    ) -> Outcome {
        let Ok(Payload::Trades(group)) = &command.payload else {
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
                    let record =
                        row.as_ref().and_then(|row| index.records[row.lookup_index as usize]);
                    TradeAck::Duplicate(
                        record.expect("the index holds every retained trade").number,
                    )
                }
            };
            Some((row_index, ack))
        });
        Outcome::Applied(Receipt::Trades(TradeAcks {
            first_number: stored.first_number,
            row_count: group.rows.len() as u32,
            exceptions: exceptions.collect(),
        }))
    }
}

/// Members east of UTC are a day ahead for part of each day.
fn compute_latest_date(time_ms: u64) -> TradeDate {
    TradeDate(TradeDate::from_time_ms(time_ms).0.saturating_add(1))
}

/// The state that the rows of one group read and change.
struct Submission<'a, 'entry> {
    submitter: MemberId,
    directory: &'a Directory,
    exposure: &'a mut Exposure,
    index: &'a mut EntryIndex<'entry>,
    next_number: TradeNumber,
}

impl Submission<'_, '_> {
    #[inline]
    fn admit_row(&mut self, row: &PreparedRow) -> Result<TradeAck, TradeRejection> {
        let (terms, number) = (row.terms, self.next_number);
        self.check_terms(&terms)?;
        let (trade_date, key) = self.index.lookups[row.lookup_index as usize];
        let Trade { buyer, seller, .. } = terms.to_trade(self.submitter, number);
        let create_record = |number: TradeNumber| {
            // An activation can still change the rules of the collecting batch, so the hash follows
            // those of the batch before it.
            let previous_batch = BatchId(number.batch_id().0 - 1);
            let terms_hash = match self.directory.get_rules_version(previous_batch) {
                FIRST_RULES_VERSION => key.hash_terms_by_first_rules(&terms),
                _ => row.terms_hash,
            };
            TradeRecord { number, terms_hash, buyer, seller }
        };
        let slot = &mut self.index.records[row.lookup_index as usize];
        match *slot {
            Some(first) if first == create_record(first.number) => {
                return Ok(TradeAck::Duplicate(first.number));
            }
            Some(_) => return Err(TradeRejection::ConflictingTerms),
            None => {}
        }
        let record = create_record(number);
        if self.directory.is_suspended(self.submitter)
            || self.directory.is_suspended(terms.counterparty)
        {
            return Err(TradeRejection::MemberSuspended);
        }
        self.exposure.add_trade(number.batch_id(), terms.counterparty, terms.amount)?;
        *slot = Some(record);
        self.index.new_records.push((trade_date, key, record));
        self.next_number.0 += 1;
        Ok(TradeAck::Accepted(number))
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
