//! Folds what a member's node sees of its event stream into the member's summary and the record.

use std::sync::Arc;

use kairn_member::{BookedTrade, Books, Observer, SettledBatch};
use kairn_protocol::*;
use parking_lot::Mutex;

use super::{
    Member, SubmittedTrade, UnmatchedTrades, ack_record::NumberRanges,
    statement_trades::StatementTrades,
};
use crate::{
    check::{AssetDigest, BatchSummary, get_batch, hash_trade},
    clock::RunClock,
    record::{Exchange, Recorder, compute_checksum, hash_command},
    run::EventSender,
};

/// An event's log index, and its index among the member's events of that entry.
type StreamPosition = (LogIndex, u32);

#[derive(Default)]
pub(super) struct StreamRecord {
    pub member: MemberId,
    pub clock: Option<RunClock>,
    pub events: Option<EventSender>,
    /// The numbers that the log gave to this member's submissions.
    pub own_numbers: NumberRanges,
    pub has_agreements: bool,
    pub cash_deposit_count: usize,
    pub batches: Vec<BatchSummary>,
    /// It has the fields of `batches` that depend on the statements' trades.
    pub statement_trades: Arc<StatementTrades>,
    pub movements: AssetDigest,
    pub last_position: StreamPosition,
}

pub(super) fn hash_booked_trade(booked: &BookedTrade, member: MemberId) -> u64 {
    let submitter = if booked.is_own_submission { member } else { booked.terms.counterparty };
    let id_hash = SubmittedTrade::from_booked(booked).hash_id();
    hash_trade(id_hash, &booked.terms.to_trade(member, booked.number), submitter)
}

impl StreamRecord {
    fn record_command(&mut self, recorded: &RecordedCommand) {
        match &recorded.outcome {
            Outcome::Applied(Receipt::Rows(results)) => {
                for result in results.iter() {
                    if let Ok(RowResult::Accepted { number, .. }) = result {
                        self.own_numbers.insert(number);
                    }
                }
            }
            Outcome::Applied(_) => match recorded.command.decode_command() {
                Ok(Command::Withdraw(it)) => {
                    self.movements.add_amount(it.asset, -i128::from(it.amount))
                }
                Ok(Command::SetAgreements(_)) => self.has_agreements = true,
                _ => {}
            },
            Outcome::Rejected(_) | Outcome::Refused(_) => {}
        }
    }

    /// Returns the batches, completed with the pending trades of `books`, and the movements.
    pub fn summarise(&mut self, books: &Books) -> (Vec<BatchSummary>, AssetDigest) {
        let mut batches = self.batches.clone();
        for (batch, folded) in batches.iter_mut().zip(&self.statement_trades.fold_queue().batches) {
            batch.copy_outcomes(folded);
        }
        for booked in books.iter_pending(TradeNumber(0)).map(|pending| pending.trade) {
            let batch = get_batch(&mut batches, booked.number.batch_id());
            batch.pending.insert(hash_booked_trade(&booked, self.member));
        }
        (batches, self.movements)
    }

    fn forward_event(&self, log_index: LogIndex, build_event: impl FnOnce() -> Event) {
        if let Some(events) = &self.events {
            events.send_event(self.member.into(), log_index, build_event());
        }
    }
}

/// Observes one incarnation of a node, which repeats the events after its last checkpoint. The
/// summary takes each event once, and the record every time.
pub(super) struct StreamObserver {
    member: MemberId,
    record: Arc<Mutex<StreamRecord>>,
    position: Mutex<StreamPosition>,
    recorder: Recorder,
    /// Whether the record also gets the checksums that cost time per trade or trade group.
    is_detailed: bool,
    /// Present if both parties submit every trade.
    unmatched_trades: Option<Arc<UnmatchedTrades>>,
}

impl StreamObserver {
    pub fn new(member: &Member) -> Self {
        let (record, recorder) = (member.stream_record.clone(), member.recorder.clone());
        let is_detailed = member.plan.is_mixed();
        let unmatched_trades = member.plan.is_matched().then(|| member.unmatched_trades.clone());
        Self {
            member: member.id,
            record,
            position: Mutex::default(),
            recorder,
            is_detailed,
            unmatched_trades,
        }
    }

    /// Calls `update` unless the summary already has the event.
    #[inline]
    fn record_once(&self, log_index: LogIndex, update: impl FnOnce(&mut StreamRecord)) {
        let mut position = self.position.lock();
        *position = (log_index, if position.0 == log_index { position.1 + 1 } else { 0 });
        let mut record = self.record.lock();
        if *position > record.last_position {
            record.last_position = *position;
            update(&mut record);
        }
    }
}

impl Observer for StreamObserver {
    fn on_trade_received(&self, log_index: LogIndex, trade: &BookedTrade) {
        self.record_once(log_index, |record| {
            let batch = get_batch(&mut record.batches, trade.number.batch_id());
            batch.received.insert(hash_booked_trade(trade, self.member));
            if let Some(trades) = &self.unmatched_trades {
                trades.lock().push((trade.number, SubmittedTrade::from_booked(trade)));
            }
        });
    }

    fn on_command_recorded(&self, log_index: LogIndex, command: &RecordedCommand) {
        self.record_once(log_index, |record| {
            record.record_command(command);
            record.forward_event(log_index, || Event::CommandRecorded(command.clone().into()));
        });
        if self.is_detailed {
            let checksum = hash_command(log_index, command);
            self.recorder.record_event(Exchange::Recorded { member: self.member, checksum });
        }
    }

    fn on_deposited(&self, log_index: LogIndex, amounts: &[AssetAmount]) {
        self.record_once(log_index, |record| {
            record.cash_deposit_count +=
                amounts.iter().filter(|it| it.asset == AssetId::CASH).count();
            amounts.iter().for_each(|it| record.movements.add_amount(it.asset, it.amount.into()));
            record.forward_event(log_index, || Event::Deposited(amounts.to_vec()));
        });
    }

    fn on_trade_split(
        &self,
        log_index: LogIndex,
        parent: &BookedTrade,
        children: &[BookedTrade; 2],
    ) {
        self.record_once(log_index, |record| {
            for child in children {
                let (batch_id, hash) =
                    (child.number.batch_id(), hash_booked_trade(child, self.member));
                get_batch(&mut record.batches, batch_id)
                    .add_child(hash, parent.number.batch_id() == batch_id);
            }
        });
    }

    fn on_derived_instruction(&self, log_index: LogIndex, event: &Event) {
        self.record_once(log_index, |record| record.forward_event(log_index, || event.clone()));
    }

    fn on_funding_called(&self, log_index: LogIndex, call: &FundingCall) {
        self.record_once(log_index, |record| {
            let call_us = record.clock.map(|clock| clock.measure_finality_us(call.close_time_ms));
            get_batch(&mut record.batches, call.batch_id).call_us = call_us;
            record.forward_event(log_index, || Event::FundingCalled(call.clone().into()));
        });
        if self.recorder.is_enabled() {
            let (member, batch_id, checksum) = (self.member, call.batch_id, compute_checksum(call));
            self.recorder.record_event(Exchange::Called { member, batch_id, checksum });
        }
    }

    fn on_settled(&self, log_index: LogIndex, settled: &SettledBatch<'_>) {
        let (member, certificate) = (self.member, &settled.certified.certificate);
        let BatchResult { batch_id, close_time_ms, .. } = certificate.result;
        self.record_once(log_index, |record| {
            let batch = get_batch(&mut record.batches, batch_id);
            if let Some(clock) = record.clock {
                batch.final_time_us = clock.get_time_us();
                batch.finality_us = clock.measure_finality_us(close_time_ms);
            }
            batch.add_statement(member, settled.call, settled.statement, certificate);
            record.statement_trades.push_statement(member, settled);
            record.statement_trades.fold_in_background();
            record.forward_event(log_index, || Event::Settled(settled.certified.clone().into()));
        });
        if self.recorder.is_enabled() {
            let trade_checksum = self.is_detailed.then(|| {
                let trades = StatementTrades::default();
                trades.push_statement(member, settled);
                get_batch(&mut trades.fold_queue().batches, batch_id).hash_outcomes()
            });
            let checksum = compute_checksum(settled.certified);
            self.recorder.record_event(Exchange::Booked {
                member,
                batch_id,
                checksum,
                trade_checksum,
            });
        }
    }
}
