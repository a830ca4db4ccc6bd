//! Folds what a member's node sees of its event stream into per-batch digests.

use std::sync::{Arc, LazyLock, mpsc};

use crate::verification::MemberRecorder;
use kairn_member::{BatchTrades, BookedTrade, Observer, SettledBatch, TradeOutcome};
use kairn_platform::LowPriority;
use kairn_protocol::{
    AssetAmount, BatchId, Command, Event, FundingCall, LogIndex, MemberId, Outcome, Position,
    Receipt, RecordedCommand, StatementTransfer, TradeAck,
};
use parking_lot::Mutex;

use super::ack_record::NumberRanges;
use crate::process::{
    check::{AssetDigest, BatchSummary, hash_trade, hash_transfer},
    clock::RunClock,
    run::EventSender,
};

pub type SharedStreamRecord = Arc<Mutex<StreamRecord>>;

/// Hashing a statement's trades takes longer than verifying it. On the members' threads it would
/// delay the statements of the other members of this process, which in a deployment have their own
/// machines. So one thread of low priority does it afterwards.
static CHECK_QUEUE: LazyLock<mpsc::Sender<SharedStreamRecord>> = LazyLock::new(|| {
    let (sender, records) = mpsc::channel::<SharedStreamRecord>();
    std::thread::spawn(move || {
        LowPriority::Background.apply_to_thread();
        records.iter().for_each(|record| record.lock().record_queued_trades());
    });
    sender
});

/// An event's log index, and its index among the member's events of that entry.
type StreamPosition = (LogIndex, u32);

pub struct StreamRecord {
    member: MemberId,
    pub(super) clock: Option<RunClock>,
    /// The numbers that the log gave to this member's submissions.
    pub(super) own_numbers: NumberRanges,
    pub(super) has_own_command: bool,
    batches: Vec<BatchSummary>,
    /// The trades of verified statements that `batches` does not include yet.
    queued_trades: Vec<(BatchId, BatchTrades)>,
    movements: AssetDigest,
    events: Option<EventSender>,
    last_position: StreamPosition,
}

pub(super) fn get_batch_summary(
    batches: &mut Vec<BatchSummary>,
    batch_id: BatchId,
) -> &mut BatchSummary {
    if batches.len() < batch_id.to_index() {
        batches.resize_with(batch_id.to_index(), BatchSummary::default);
    }
    &mut batches[batch_id.to_index() - 1]
}

fn hash_booked_trade(booked: &BookedTrade, member: MemberId) -> u64 {
    let submitter = if booked.is_own_submission { member } else { booked.terms.counterparty };
    hash_trade(&booked.trade_id, &booked.terms.to_trade(member, booked.number), submitter)
}

impl StreamRecord {
    pub fn new(member: MemberId, events: Option<EventSender>) -> Self {
        Self {
            member,
            clock: None,
            own_numbers: NumberRanges::default(),
            has_own_command: false,
            batches: Vec::new(),
            queued_trades: Vec::new(),
            movements: AssetDigest::default(),
            events,
            last_position: (0, 0),
        }
    }

    pub fn record_received_trade(&mut self, booked: &BookedTrade) {
        let batch = get_batch_summary(&mut self.batches, booked.number.batch_id());
        batch.received.insert(hash_booked_trade(booked, self.member));
    }

    pub fn record_deposits(&mut self, deposits: &[AssetAmount]) {
        for deposit in deposits {
            self.movements.add_amount(deposit.asset, deposit.amount.into());
        }
    }

    fn record_command(&mut self, recorded: &RecordedCommand) {
        self.has_own_command = true;
        match &recorded.outcome {
            Outcome::Applied(Receipt::Trades(acks)) => {
                for ack in acks.iter() {
                    if let TradeAck::Accepted(number) = ack {
                        self.own_numbers.insert(number);
                    }
                }
            }
            Outcome::Applied(_) => {
                if let Ok(Command::Withdraw(withdrawal)) = recorded.command.decode_command() {
                    self.movements.add_amount(withdrawal.asset, -i128::from(withdrawal.amount));
                }
            }
            Outcome::Rejected(_) | Outcome::Refused(_) => {}
        }
    }

    /// Records the outcomes of the trades of a verified statement.
    pub fn record_outcomes(
        &mut self,
        batch_id: BatchId,
        trades: impl Iterator<Item = (BookedTrade, TradeOutcome)>,
    ) {
        let member = self.member;
        for (booked, outcome) in trades {
            let trade = booked.terms.to_trade(member, booked.number);
            let batch = get_batch_summary(&mut self.batches, batch_id);
            if let TradeOutcome::Rolled(_) = outcome {
                batch.rolled_net.add_trade(&trade, member);
                continue;
            }
            let hash = hash_booked_trade(&booked, member);
            if let TradeOutcome::Settled = outcome {
                batch.settled_net.add_trade(&trade, member);
                if trade.buyer == member {
                    batch.bought.insert(hash);
                    batch.first_attempt_count += u64::from(trade.number.batch_id() == batch_id);
                } else {
                    batch.sold.insert(hash);
                }
            }
            get_batch_summary(&mut self.batches, trade.number.batch_id()).finalised.insert(hash);
        }
    }

    fn record_queued_trades(&mut self) {
        for (batch_id, trades) in std::mem::take(&mut self.queued_trades) {
            self.record_outcomes(batch_id, trades.iter());
        }
    }

    /// Records a verified statement without its trades, and returns the summary of its batch.
    pub fn record_statement(
        &mut self,
        batch_id: BatchId,
        positions: &[Position],
        transfers: &[StatementTransfer],
    ) -> &mut BatchSummary {
        let member = self.member;
        let batch = get_batch_summary(&mut self.batches, batch_id);
        batch.positions = positions.iter().map(|item| (item.asset, item.net)).collect();
        for transfer in transfers {
            let (asset, amount) = (transfer.asset, transfer.amount.unsigned_abs());
            batch.transfers_net.add_amount(asset, transfer.amount.into());
            if transfer.amount < 0 {
                batch.sent_transfers.insert(hash_transfer(
                    asset,
                    member,
                    transfer.counterparty,
                    amount,
                ));
            } else {
                let hash = hash_transfer(asset, transfer.counterparty, member, amount);
                batch.received_transfers.insert(hash);
            }
        }
        batch
    }

    /// Returns the batches, completed with the books' `pending` trades, and the movements.
    pub fn summarise(
        &mut self,
        pending: impl Iterator<Item = BookedTrade>,
    ) -> (Vec<BatchSummary>, AssetDigest) {
        self.record_queued_trades();
        let mut batches = self.batches.clone();
        for booked in pending {
            let batch = get_batch_summary(&mut batches, booked.number.batch_id());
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

/// Feeds a [`StreamRecord`] from one incarnation of a node, which repeats the events after its last
/// checkpoint.
pub struct StreamObserver {
    record: SharedStreamRecord,
    position: Mutex<StreamPosition>,
    recorder: Option<MemberRecorder>,
}

impl StreamObserver {
    pub fn new(record: &SharedStreamRecord, recorder: Option<MemberRecorder>) -> Self {
        Self { record: Arc::clone(record), position: Mutex::new((0, 0)), recorder }
    }

    /// Calls `update` unless the record already has the event.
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
        self.record_once(log_index, |record| record.record_received_trade(trade));
    }

    fn on_command_recorded(&self, log_index: LogIndex, command: &RecordedCommand) {
        self.record_once(log_index, |record| {
            record.record_command(command);
            record.forward_event(log_index, || Event::CommandRecorded(command.clone().into()));
        });
    }

    fn on_deposited(&self, log_index: LogIndex, amounts: &[AssetAmount]) {
        self.record_once(log_index, |record| {
            record.record_deposits(amounts);
            record.forward_event(log_index, || Event::Deposited(amounts.to_vec()));
        });
    }

    fn on_funding_called(&self, log_index: LogIndex, call: &FundingCall) {
        self.record_once(log_index, |record| {
            record.forward_event(log_index, || Event::FundingCalled(call.clone().into()));
        });
        self.recorder.iter().for_each(|recorder| recorder.on_funding_called(log_index, call));
    }

    fn on_settled(&self, log_index: LogIndex, settled: &SettledBatch<'_>) {
        self.record_once(log_index, |record| {
            let result = &settled.certified.certificate.result;
            let times = record.clock.map(|clock| {
                (clock.get_time_us(), clock.measure_finality_us(result.close_time_ms))
            });
            let (final_time_us, finality_us) = times.unwrap_or_default();
            let batch = record.record_statement(
                result.batch_id,
                &settled.call.positions,
                &settled.statement.transfers,
            );
            batch.digests = Some((settled.statement.call_digest, result.compute_digest()));
            batch.statement_salt = settled.statement.salt;
            batch.final_time_us = final_time_us;
            batch.finality_us = finality_us;
            record.queued_trades.push((result.batch_id, settled.trades.clone()));
            CHECK_QUEUE.send(self.record.clone()).expect("the checking thread never ends");
            record.forward_event(log_index, || Event::Settled(settled.certified.clone().into()));
        });
        self.recorder.iter().for_each(|recorder| recorder.on_settled(log_index, settled));
    }
}
