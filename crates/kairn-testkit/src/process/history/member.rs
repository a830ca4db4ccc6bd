//! A member without an outbox or books: it submits, funds, and checks each answer. The audit
//! recomputes its positions and statements.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kairn_client::{Client, ClientError};
use kairn_member::FundingDecision;
use kairn_protocol::*;
use kairn_scenario::ScheduledTrade;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Calendar, report::Resubmissions};
use crate::{
    Workload,
    member::{build_row_group, list_acks},
};

const GROUP_TRADES: usize = 1024;
/// The trades of one member and day that each check submits again.
const SAMPLE_TRADES: usize = 64;

/// An accepted trade, and the number with which it was acknowledged.
pub(super) type NumberedTrade = (ScheduledTrade, TradeNumber);

#[derive(Clone, Copy, Default)]
pub(super) struct StreamProgress {
    pub settled_batch: BatchId,
    pub received_count: u64,
}

pub(super) struct Member {
    id: MemberId,
    client: Client,
    next_group_sequence: AtomicU64,
    workload: Workload,
    calendar: Calendar,
    /// The first number of each group of each batch. The trades are generated again when needed.
    first_numbers: Mutex<Vec<(BatchId, Vec<TradeNumber>)>>,
    pub progress: watch::Sender<StreamProgress>,
}

impl Member {
    pub fn new(id: MemberId, client: Client, workload: Workload, calendar: Calendar) -> Self {
        let (first_numbers, progress) = Default::default();
        let next_group_sequence = CommandStream::Trades.compute_first_sequence(NodeEpoch(0)).into();
        Self { id, client, next_group_sequence, workload, calendar, first_numbers, progress }
    }

    async fn submit_group<'a>(
        &self,
        date: TradeDate,
        trades: impl ExactSizeIterator<Item = &'a ScheduledTrade> + Clone,
    ) -> Result<Vec<TradeAck>> {
        let row_count = trades.len();
        let group = build_row_group(date, trades.map(|it| (it.trade_id, it.terms)));
        let payload = SignedCommand::encode_tagged_payload(&group, &CommandFields::default());
        let (client, sequence) = (&self.client, self.next_group_sequence.fetch_add(1, Relaxed));
        let signer = Principal::Member(self.id);
        let signed = SignedCommand::sign_payload(
            client.network_id(),
            signer,
            sequence,
            payload,
            client.key(),
        );
        // The later groups wait for this one, even if its caller stops.
        let outcome = tokio::spawn(client.submit_without_timeout(signed)).await??;
        let acks = list_acks(&Client::convert_outcome(outcome, sequence)?)?;
        let acks = Vec::from_iter(acks.into_iter().flatten());
        let (id, ack_count) = (self.id, acks.len());
        ensure!(
            ack_count == row_count,
            "{row_count} trades of member {id} got {ack_count} answers"
        );
        Ok(acks)
    }

    /// Returns the first number of `trades`, all of which `batch_id` must accept.
    pub async fn submit_new_trades(
        &self,
        batch_id: BatchId,
        trades: &[ScheduledTrade],
    ) -> Result<TradeNumber> {
        let acks = self.submit_group(self.calendar.compute_date(batch_id), trades.iter()).await?;
        let is_accepted = |ack: &TradeAck| matches!(ack, TradeAck::Accepted(_));
        match acks[..] {
            [TradeAck::Accepted(first), ..]
                if first.batch_id() == batch_id && acks.iter().all(is_accepted) =>
            {
                Ok(first)
            }
            _ => bail!("new trades of member {} in batch {batch_id} got {acks:?}", self.id),
        }
    }

    /// Submits the member's generated trades of `batch_id`, and returns their count.
    pub async fn submit_batch(&self, batch_id: BatchId) -> Result<u64> {
        let trades: Vec<_> = self.workload.generate_batch_trades(self.id, batch_id).collect();
        let groups = trades.chunks(GROUP_TRADES).map(|it| self.submit_new_trades(batch_id, it));
        let first_numbers = try_join_all(groups).await?;
        self.first_numbers.lock().push((batch_id, first_numbers));
        Ok(trades.len() as u64)
    }

    /// Returns the first `max_count` trades that [`Self::submit_batch`] submitted in `batch_id`.
    pub fn recall_trades(&self, batch_id: BatchId, max_count: usize) -> Vec<NumberedTrade> {
        let batches = self.first_numbers.lock();
        let batch = batches.iter().find(|(id, _)| *id == batch_id);
        let first_numbers = batch.map(|(_, numbers)| numbers.clone()).unwrap_or_default();
        drop(batches);
        let numbers = first_numbers.into_iter().flat_map(|first| (first.0..).take(GROUP_TRADES));
        let trades = self.workload.generate_batch_trades(self.id, batch_id);
        trades.zip(numbers.map(TradeNumber)).take(max_count).collect()
    }

    /// Submits accepted `trades` of one batch again, and compares each answer with `get_expected`.
    pub async fn resubmit_trades(
        &self,
        trades: &[NumberedTrade],
        get_expected: impl Fn(TradeNumber) -> TradeAck,
    ) -> Result<usize> {
        let Some((_, first_number)) = trades.first() else { return Ok(0) };
        let date = self.calendar.compute_date(first_number.batch_id());
        let acks = self.submit_group(date, trades.iter().map(|(trade, _)| trade)).await?;
        for ((trade, number), ack) in trades.iter().zip(acks) {
            let (trade_id, expected) = (trade.trade_id, get_expected(*number));
            ensure!(ack == expected, "trade {trade_id} of {date} got {ack:?}, not {expected:?}");
        }
        Ok(trades.len())
    }

    /// Submits a sample of `batch_id` again, with the same terms and with others.
    pub async fn check_resubmissions(
        &self,
        batch_id: BatchId,
        retention_floor: TradeDate,
    ) -> Result<Resubmissions> {
        let mut trades = self.recall_trades(batch_id, SAMPLE_TRADES);
        let mut counts = Resubmissions::default();
        if self.calendar.compute_date(batch_id) < retention_floor {
            let expected = TradeAck::Rejected(TradeRejection::DateOutsideWindow);
            counts.expired_count = self.resubmit_trades(&trades, |_| expected).await?;
        } else {
            counts.duplicate_count = self.resubmit_trades(&trades, TradeAck::Duplicate).await?;
            trades.truncate(SAMPLE_TRADES / 8);
            trades.iter_mut().for_each(|(trade, _)| trade.terms.amount += 1);
            let expected = TradeAck::Rejected(TradeRejection::ConflictingTerms);
            counts.conflicting_count = self.resubmit_trades(&trades, |_| expected).await?;
        }
        Ok(counts)
    }

    /// Reads the member's stream and answers its funding calls.
    pub async fn consume_events(&self) -> Result<Infallible> {
        let mut stream = self.client.subscribe(self.id.into(), 0);
        let mut progress = StreamProgress::default();
        loop {
            for event in decode_events(&stream.next_page().await?.frames) {
                match event?.1 {
                    Event::CounterpartySubmitted(_) => progress.received_count += 1,
                    Event::FundingCalled(call) => self.answer_call(&call).await?,
                    Event::Settled(certified) => {
                        let statement = certified.open_statement(self.id)?;
                        progress.settled_batch = statement.batch_id;
                        self.progress.send_replace(progress);
                    }
                    _ => {}
                }
            }
        }
    }

    async fn answer_call(&self, call: &FundingCall) -> Result<()> {
        let FundingDecision { cash_cap, delivery_caps } =
            self.workload.decide_funding(self.id, call).context("the workload must fund")?;
        let batch_id = call.batch_id;
        let call_digest = call.compute_digest(self.id);
        let authorisation = BatchAuthorisation { batch_id, call_digest, cash_cap, delivery_caps };
        match self.client.execute(&Command::AuthoriseBatch(authorisation)).await {
            // Funding closes without the members that have no debit.
            Ok(_) | Err(ClientError::Rejected(Rejection::FundingNotOpen(_))) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
