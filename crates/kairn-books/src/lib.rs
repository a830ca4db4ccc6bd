//! The member's books: a pure fold over its event stream, which trusts no single replica.
//!
//! The books have two parts. The [`Checkpoint`] holds what certified statements have confirmed:
//! the stream up to the freeze of the last settled batch, and that batch's outcome. The *tail*
//! holds everything after it, one [`Period`] per batch, and is one replica's word:
//!
//! ```text
//! stream:  ... FundingCalled(4) | trades of 5 ... Settled(4) ... FundingCalled(5) | trades of 6
//! books:        checkpoint      |             period of batch 5 (frozen)          | collecting
//! ```
//!
//! A verified `Settled(5)` moves the period of batch 5 into the checkpoint, where only its rolled
//! trades stay. [`Books::rewind`] drops the tail. A checkpoint's size therefore depends on the
//! member's assets and backlog, and not on its history or the size of a batch.

mod account;
mod amounts;
mod backlog;
mod business_dates;
mod calendar;
mod calls;
mod checkpoint;
mod close_out;
mod error;
mod events;
mod explanation;
mod fails;
mod instructions;
mod key_index;
mod late_trades;
mod legacy;
mod matching;
mod net;
mod observer;
mod outcomes;
mod parking;
mod rows;
mod settlement;
mod signers;
mod splits;
mod trade;
mod trade_rows;
mod trade_table;
mod verification;
mod views;
mod waiting;

use std::{
    collections::VecDeque,
    iter::Peekable,
    sync::{Arc, OnceLock},
};

pub use account::chain_movements;
pub use account::{Movement, PartyInstructions, TradeInstructions};
pub use amounts::Amounts;
pub use backlog::Backlog;
pub use calls::CallState;
pub use checkpoint::Checkpoint;
pub use error::BooksError;
pub use explanation::{
    BooksSnapshot, Case, DateExposure, Exposure, Exposures, RefinedReasons, RollExplanation,
    Shortfalls,
};
pub use fails::{DayFails, Fail};
use kairn_protocol::{
    AssetAmount, BatchId, BlockHasher, Certificate, CertifiedStatement, Digest, FundingCall,
    Genesis, LogIndex, MemberId, Parameters, Position, RecordedCommand, RequestVersion,
    SubmissionNotice, TradeDate, TradeNumber,
};
pub use late_trades::{FinalState, LateTrade};
pub use legacy::{
    CarriedRecord, CheckpointFormat2, FinishedRequest, POLICY_HOLD_KEY, get_carried,
    to_final_result,
};
pub use net::{NetTotals, add_positions};
pub use observer::Observer;
pub use outcomes::{BatchTrades, SettledBatch, TradeOutcome};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
pub use signers::SignerHistory;
pub use verification::sum_transfers;
pub use waiting::WaitingNet;

use self::{
    account::{Account, AccountChange},
    backlog::BacklogNets,
    key_index::KeyIndex,
    legacy::CarriedRecorder,
    net::Net,
    trade_table::TradeTable,
};
pub use self::{
    trade::{BookedTrade, ChildLink, PendingTrade},
    trade_rows::Rows,
};

/// The member's events from one freeze to the next.
#[derive(Debug, Default)]
struct Period {
    trades: TradeTable,
    key_index: KeyIndex,
    trade_hasher: BlockHasher,
    net: Net,
    changes: Vec<AccountChange>,
    /// The indexes of the children and the dated trades in `trades`.
    late_candidates: Vec<usize>,
}

impl Period {
    /// Returns an empty period with room for as many trades. Growing copies the tables into fresh pages.
    fn create_successor(&self) -> Self {
        let mut next = Self { trades: self.trades.create_successor(), ..Self::default() };
        next.key_index.reserve(self.key_index.count_entries());
        next
    }
}

#[derive(Debug)]
struct FrozenBatch {
    period: Period,
    /// The net of all trades of `period`.
    accepted_positions: Vec<Position>,
    /// The sum of the member's payments for the trades in the batch, before receipts.
    gross_payments: u128,
    /// The net of the carried trades, if the call is of rules 4 or 5 and has them.
    carried: Option<NetTotals>,
    /// The account at the freeze, unless it lacked the effects of an earlier unsettled batch.
    account: Option<Arc<Account>>,
    waiting: Option<WaitingNet>,
    call: Arc<FundingCall>,
    /// `call`, with the carried trades in its positions.
    full_call: Arc<FundingCall>,
    call_digest: Digest,
    freeze_index: LogIndex,
    /// Whether the calendar keeps the batch from settling anything.
    is_network_closed: bool,
    is_open: bool,
    authorised_cash: Option<u64>,
}

#[derive(Debug)]
pub struct Books {
    checkpoint: Checkpoint,
    backlog_nets: BacklogNets,
    backlog_index: KeyIndex,
    late_index: KeyIndex,
    /// The versions of the holds (false) and disputes (true) in the rows of the last group.
    row_instructions: FxHashMap<(TradeNumber, bool), RequestVersion>,
    /// The result of the last scan of the backlog, which a [`BooksSnapshot`] can fill in.
    shortfalls: Arc<OnceLock<Arc<Shortfalls>>>,
    last_explanation: Option<(BatchId, Arc<RollExplanation>)>,
    carried_recorder: CarriedRecorder,
    cursor: LogIndex,
    /// The unsettled batches, oldest first.
    frozen: VecDeque<FrozenBatch>,
    /// See [`Self::last_called_batch`].
    last_called_batch: BatchId,
    collecting_batch: BatchId,
    /// That of the last `DateNotDue`, whose call is in the same log entry.
    undue_batch: Option<BatchId>,
    collecting: Period,
    /// The checkpoint's account with the changes of the tail.
    account: Account,
}

/// What some pages of events changed, for the node's other tasks.
#[derive(Debug, Default)]
pub struct BooksUpdate {
    pub recorded: Vec<RecordedCommand>,
    /// The trades that counterparties submitted, from rules 6.
    pub notices: Vec<SubmissionNotice>,
    pub statements: Vec<StatementRecord>,
    pub days: Vec<DayOpening>,
    /// Whether the rules, the history epoch or the member's node epoch changed.
    pub has_epoch_changed: bool,
    pub has_funding_changed: bool,
}

/// A verified statement, with the movements since the previous one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementRecord {
    pub date: TradeDate,
    pub certified: CertifiedStatement,
    pub movements: Vec<Movement>,
    /// The trades that the batch acknowledged, unless the record is of format 1 or the node stores none.
    #[serde(deserialize_with = "kairn_protocol::read_optional_end")]
    pub trades: Option<Arc<trade_rows::Rows>>,
    #[serde(deserialize_with = "kairn_protocol::read_optional_end")]
    pub detail: StatementDetail,
}

/// What the books computed for a batch, and its call or statement omits. Release 0.6.0 stored an `Option`, which has
/// the encoding of the first two variants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum StatementDetail {
    #[default]
    None,
    Carried(CarriedRecord),
    Explained(Arc<RollExplanation>),
    /// The batch has a [`WaitingNet`] of `trade_count` trades.
    Waiting {
        trade_count: u64,
        net: CarriedRecord,
        explanation: Option<Arc<RollExplanation>>,
    },
    /// The batch is a business day's last, and has the other detail too.
    DayEnd(Arc<DayFails>, Box<StatementDetail>),
}

impl StatementDetail {
    pub fn get_explanation(&self) -> Option<&Arc<RollExplanation>> {
        match self {
            Self::Explained(explanation) => Some(explanation),
            Self::Waiting { explanation, .. } => explanation.as_ref(),
            Self::DayEnd(_, detail) => detail.get_explanation(),
            Self::None | Self::Carried(_) => None,
        }
    }

    /// Returns the net of the carried or waiting trades, which the batch's call omits.
    pub fn get_carried_record(&self) -> Option<&CarriedRecord> {
        match self {
            Self::Carried(net) | Self::Waiting { net, .. } => Some(net),
            Self::DayEnd(_, detail) => detail.get_carried_record(),
            Self::None | Self::Explained(_) => None,
        }
    }

    /// Returns the number of the waiting trades in [`Self::get_carried_record`].
    pub fn get_waiting_count(&self) -> u64 {
        match self {
            Self::Waiting { trade_count, .. } => *trade_count,
            Self::DayEnd(_, detail) => detail.get_waiting_count(),
            _ => 0,
        }
    }
}

impl StatementRecord {
    pub fn batch_id(&self) -> BatchId {
        self.certified.certificate.result.batch_id
    }

    pub fn estimate_size(&self) -> usize {
        const CERTIFICATE_BYTES: usize = 1024;
        let amount_count: usize = self.movements.iter().map(|it| it.amounts.len() + 2).sum();
        let trade_bytes = self.trades.as_ref().map_or(0, |rows| rows.estimate_size());
        let detail_bytes =
            self.detail.get_carried_record().map_or(0, |it| size_of_val(&*it.positions))
                + self.detail.get_explanation().map_or(0, |it| size_of_val(&*it.shortfalls));
        CERTIFICATE_BYTES
            + trade_bytes
            + detail_bytes
            + self.certified.statement.len()
            + amount_count * size_of::<AssetAmount>()
    }
}

/// The books before `first_batch`, whose `date` differs from that of the batch before it.
#[derive(Debug, Serialize, Deserialize)]
pub struct DayOpening {
    pub date: TradeDate,
    pub first_batch: BatchId,
    pub balances: Amounts,
    pub backlog: Backlog,
    /// The date and first batch of an earlier opening with the same large backlog, which is then not stored again.
    #[serde(skip)]
    pub backlog_source: Option<(TradeDate, BatchId)>,
}

impl Books {
    pub fn new(genesis: &Genesis, member: MemberId) -> Self {
        Self::from_checkpoint(Checkpoint::new(genesis, member))
    }

    /// Returns books that continue with the events after [`Self::cursor`].
    pub fn from_checkpoint(mut checkpoint: Checkpoint) -> Self {
        checkpoint.undo_tail();
        Self {
            backlog_nets: checkpoint.backlog.compute_nets(),
            backlog_index: checkpoint.backlog.build_index(),
            late_index: checkpoint.extension.late_trades.build_index(),
            row_instructions: FxHashMap::default(),
            shortfalls: Arc::default(),
            last_explanation: None,
            carried_recorder: CarriedRecorder::default(),
            cursor: checkpoint.cursor,
            frozen: VecDeque::new(),
            // These may have frozen beside a batch whose trades the checkpoint has settled.
            last_called_batch: BatchId(
                checkpoint.settled_batch.0 + kairn_protocol::limits::MAX_BATCHES_IN_FLIGHT,
            ),
            collecting_batch: checkpoint.settled_batch.next(),
            undue_batch: None,
            collecting: Period::default(),
            account: checkpoint.account.clone(),
            checkpoint,
        }
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Takes the network's present parameters, which the member's stream lacks.
    pub fn set_parameters(&mut self, parameters: &Parameters) {
        self.checkpoint.extension.settings = parameters.into();
    }

    /// Drops everything that no certificate confirms, and moves [`Self::cursor`] back.
    pub fn rewind(&mut self) {
        *self = Self::from_checkpoint(self.checkpoint.clone());
    }

    /// Adopts a change of signers from before the member's first statement, if a majority of the
    /// previous signers certified it.
    pub fn add_signer_change(&mut self, certificate: &Certificate) -> Result<(), BooksError> {
        if self.checkpoint.settled_batch != BatchId(0) {
            return Err(BooksError::UnexpectedBatch(certificate.result.batch_id));
        }
        self.checkpoint.signers.verify(certificate)?;
        self.checkpoint.signers.advance(certificate);
        Ok(())
    }

    /// Returns the table of the trades that `batch_id` acknowledged.
    fn get_table(&self, batch_id: BatchId) -> Option<&TradeTable> {
        if batch_id == self.collecting_batch {
            return Some(&self.collecting.trades);
        }
        let frozen = self.frozen.iter().find(|batch| batch.call.batch_id == batch_id);
        frozen
            .map(|batch| &batch.period.trades)
            .or_else(|| self.checkpoint.backlog.get_table(batch_id))
    }

    fn get_table_mut(&mut self, batch_id: BatchId) -> Option<&mut TradeTable> {
        if batch_id == self.collecting_batch {
            return Some(&mut self.collecting.trades);
        }
        let frozen = self.frozen.iter_mut().find(|batch| batch.call.batch_id == batch_id);
        let backlog = &mut self.checkpoint.backlog;
        frozen.map(|batch| &mut batch.period.trades).or_else(|| backlog.get_table_mut(batch_id))
    }

    /// Returns the table and the index of a pending trade.
    fn find_row(&self, number: TradeNumber) -> Option<(&TradeTable, usize)> {
        let table = self.get_table(number.batch_id())?;
        Some((table, table.find_pending(number)?))
    }

    /// Finds each of the strictly ascending `numbers` among the pending trades.
    fn locate_trades(
        &self,
        numbers: impl Iterator<Item = TradeNumber>,
    ) -> impl Iterator<Item = Result<TradeLocation<'_>, BooksError>> {
        let mut previous: Option<TradeLocation> = None;
        numbers.map(move |number| {
            let (table, start_index) = match previous {
                Some(last) if last.number.batch_id() == number.batch_id() => {
                    (Some(last.table), last.index + 1)
                }
                _ => (self.get_table(number.batch_id()), 0),
            };
            previous = table.and_then(|table| {
                Some(TradeLocation {
                    number,
                    table,
                    index: table.find_pending_from(number, start_index)?,
                })
            });
            previous.ok_or(BooksError::UnexpectedTrade(number))
        })
    }
}

/// Skips the lower of the ascending `numbers`, and returns whether the next is `number`.
#[inline]
fn advance_to(
    numbers: &mut Peekable<impl Iterator<Item = TradeNumber>>,
    number: TradeNumber,
) -> bool {
    while numbers.next_if(|next| *next < number).is_some() {}
    numbers.peek() == Some(&number)
}

#[derive(Clone, Copy)]
struct TradeLocation<'a> {
    number: TradeNumber,
    table: &'a TradeTable,
    index: usize,
}
