//! What members sent and saw. A fact that is seen twice must be the same both times.

use std::{collections::BTreeMap, fmt::Debug, sync::Arc};

use kairn_member::{NewTrade, Observer, SettledBatch, TradeOutcome};
use kairn_protocol::*;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::SetOnce;

use crate::simulation::{
    Check, Failure,
    failure::{Verdict, require},
};

/// A trade's date and id.
pub(crate) type TradeName = (TradeDate, String);

/// A command that a back office sent under one idempotency key.
pub(crate) struct Request {
    pub member: MemberId,
    pub command: Command,
    /// `None` if the member lost its disk before the answer.
    pub outcome: Option<Outcome>,
}

/// One batch, as one member booked it.
#[derive(Debug, PartialEq)]
pub(crate) struct Booking {
    pub log_index: LogIndex,
    pub statement_salt: Digest,
    pub transfers: Vec<StatementTransfer>,
    pub trades: BTreeMap<TradeNumber, (Trade, TradeOutcome)>,
}

#[derive(Default)]
pub(crate) struct Record {
    /// Every trade that was acknowledged or booked.
    pub trades: BTreeMap<TradeName, Trade>,
    pub requests: Vec<Request>,
    /// What the issuers sent. Each is confirmed before the final check.
    pub deposits: Vec<Deposit>,
    /// The deposits in each member's stream, by log index.
    pub credits: BTreeMap<(MemberId, LogIndex), Vec<AssetAmount>>,
    /// The commands in each member's stream, by sequence.
    pub commands: BTreeMap<(MemberId, u64), (LogIndex, RecordedCommand)>,
    pub calls: BTreeMap<(BatchId, MemberId), FundingCall>,
    pub bookings: BTreeMap<(BatchId, MemberId), Booking>,
    pub positions_digests: BTreeMap<BatchId, Digest>,
    pub settlement_digests: BTreeMap<BatchId, Digest>,
}

/// Stores `value` under `key`, or fails `check` if `facts` has another value there.
pub(super) fn insert_once<K: Ord + Debug, V: PartialEq + Debug>(
    check: Check,
    facts: &mut BTreeMap<K, V>,
    key: K,
    value: V,
) -> Verdict {
    match facts.get(&key) {
        Some(first) if *first != value => {
            Err(check.to_failure(format!("{key:?} was {first:?}, and is now {value:?}")))
        }
        Some(_) => Ok(()),
        None => {
            facts.insert(key, value);
            Ok(())
        }
    }
}

impl Record {
    pub fn add_ack(&mut self, submitter: MemberId, trade: &NewTrade, ack: TradeAck) -> Verdict {
        let (TradeAck::Accepted(number) | TradeAck::Duplicate(number)) = ack else { return Ok(()) };
        self.add_trade(trade.trade_date, trade.trade_id, trade.terms.to_trade(submitter, number))
    }

    fn add_trade(&mut self, date: TradeDate, id: TradeId, trade: Trade) -> Verdict {
        insert_once(Check::ExactlyOnce, &mut self.trades, (date, id.as_str().to_owned()), trade)
    }

    /// Returns the index of the new entry of `requests`.
    pub fn add_request(&mut self, member: MemberId, command: Command) -> usize {
        self.requests.push(Request { member, command, outcome: None });
        self.requests.len() - 1
    }

    pub fn add_positions_digest(&mut self, batch_id: BatchId, digest: Digest) -> Verdict {
        insert_once(Check::FrozenPositions, &mut self.positions_digests, batch_id, digest)
    }

    pub fn add_settlement_digest(&mut self, batch_id: BatchId, digest: Digest) -> Verdict {
        insert_once(Check::AtomicSettlement, &mut self.settlement_digests, batch_id, digest)
    }

    /// Returns the last batch that any member or probe has seen settled.
    pub fn get_settled_batch(&self) -> BatchId {
        self.settlement_digests.keys().next_back().copied().unwrap_or_default()
    }

    fn add_booking(
        &mut self,
        member: MemberId,
        log_index: LogIndex,
        batch: &SettledBatch,
    ) -> Verdict {
        let result = &batch.certified.certificate.result;
        let batch_id = result.batch_id;
        let is_in_order = batch_id == BatchId::FIRST
            || self.bookings.contains_key(&(BatchId(batch_id.0 - 1), member));
        require!(AtomicSettlement, is_in_order, "member {member} booked batch {batch_id} early");
        self.add_positions_digest(batch_id, result.positions_digest)?;
        self.add_settlement_digest(batch_id, result.compute_digest())?;
        let mut trades = BTreeMap::new();
        for (booked, outcome) in batch.iter_trades() {
            let trade = booked.terms.to_trade(member, booked.number);
            self.add_trade(booked.trade_date, booked.trade_id, trade)?;
            trades.insert(trade.number, (trade, outcome));
        }
        let booking = Booking {
            log_index,
            statement_salt: batch.statement.salt,
            transfers: batch.statement.transfers.clone(),
            trades,
        };
        insert_once(Check::AtomicSettlement, &mut self.bookings, (batch_id, member), booking)
    }
}

/// The [`Record`] of a run, and the first contradiction that an observer found in it.
#[derive(Clone, Default)]
pub(crate) struct SharedRecord {
    record: Arc<Mutex<Record>>,
    failure: Arc<SetOnce<Failure>>,
}

impl SharedRecord {
    pub fn lock(&self) -> MutexGuard<'_, Record> {
        self.record.lock()
    }

    pub async fn wait_for_failure(&self) -> Failure {
        self.failure.wait().await.clone()
    }

    fn update_record(&self, update: impl FnOnce(&mut Record) -> Verdict) {
        if let Err(failure) = update(&mut self.lock()) {
            // Only the first failure is reported.
            let _ = self.failure.set(failure);
        }
    }
}

pub(crate) struct MemberObserver {
    member: MemberId,
    record: SharedRecord,
    /// The log index of the last deposit.
    last_index: Mutex<LogIndex>,
}

impl MemberObserver {
    pub fn new(member: MemberId, record: SharedRecord) -> Self {
        Self { member, record, last_index: Mutex::new(0) }
    }
}

impl Observer for MemberObserver {
    fn on_deposited(&self, log_index: LogIndex, amounts: &[AssetAmount]) {
        let mut record = self.record.lock();
        let credits = record.credits.entry((self.member, log_index)).or_default();
        // One entry can hold several deposits, and a restart or a rewind repeats all of them.
        if std::mem::replace(&mut *self.last_index.lock(), log_index) != log_index {
            credits.clear();
        }
        credits.extend(amounts);
    }

    fn on_command_recorded(&self, log_index: LogIndex, recorded: &RecordedCommand) {
        let (key, value) =
            ((self.member, recorded.command.sequence), (log_index, recorded.clone()));
        self.record.update_record(|record| {
            insert_once(Check::ExactlyOnce, &mut record.commands, key, value)
        });
    }

    fn on_funding_called(&self, _log_index: LogIndex, call: &FundingCall) {
        let key = (call.batch_id, self.member);
        self.record.update_record(|record| {
            insert_once(Check::FrozenPositions, &mut record.calls, key, call.clone())
        });
    }

    fn on_settled(&self, log_index: LogIndex, batch: &SettledBatch<'_>) {
        self.record.update_record(|record| record.add_booking(self.member, log_index, batch));
    }
}
