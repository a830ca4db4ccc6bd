//! What the network answers to a command.

use serde::{Deserialize, Serialize};

use crate::{
    AssetId, BatchId, InstructionOutcome, LogIndex, MemberId, NodeEpoch, RowResults,
    SplitRejection, TradeDate, TradeNumber, TradeSplit,
};

/// The answer to a [`crate::SignedCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Applied(Receipt),
    /// Final: the command changed nothing, and sending it again does not help.
    Rejected(Rejection),
    /// Temporary: this attempt changed nothing. Send the same signed command again later.
    Refused(Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    Done,
    Trades(TradeAcks),
    /// The amount that a `Revoke` cancelled.
    Revoked {
        amount: u64,
    },
    /// The first id that an admission or a listing assigned.
    Assigned {
        first_id: u32,
    },
    /// Whether both parties have now agreed to a `Cancel`.
    Cancellation {
        is_complete: bool,
    },
    /// The ascending indexes of the rows of a `DepositOnce` that an earlier command had credited.
    Deposits {
        duplicate_rows: Vec<u32>,
    },
    /// One result for each trade of an `Instruct`, or each id of a `SetIdHolds`.
    Instructions(Vec<InstructionResult>),
    /// For an `InstructId`. A trade below `next_number` was accepted before it, and is unchanged.
    IdInstruction {
        trade_date: TradeDate,
        next_number: TradeNumber,
        is_applied: bool,
    },
    Rows(RowResults),
    /// One outcome for each item of an `InstructTrades`.
    InstructionOutcomes(Vec<InstructionOutcome>),
    /// One result for each item of a `SplitTrades`.
    Splits(Vec<Result<TradeSplit, SplitRejection>>),
    /// For a `ServiceAssets`: the collecting batch, from which a status applies, and after which holders are recorded.
    Effective {
        batch_id: BatchId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstructionResult {
    Skipped,
    Applied,
    /// A `Cancel` applied, and both parties have now agreed.
    Cancelled,
}

impl Receipt {
    /// Returns those `trades` of an `Instruct` to which it applied.
    pub fn select_instructed<'a>(
        &'a self,
        trades: &'a [TradeNumber],
    ) -> impl Iterator<Item = TradeNumber> + 'a {
        let results = if let Self::Instructions(results) = self { &results[..] } else { &[] };
        let applied = trades.iter().zip(results).filter(|it| *it.1 != InstructionResult::Skipped);
        applied.map(|(number, _)| *number)
    }
}

/// The results of a trade group. The rows without an exception were accepted, and have consecutive
/// numbers from `first_number`, whose batch is the acknowledged one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeAcks {
    pub first_number: TradeNumber,
    pub row_count: u32,
    /// `(row index, result)` for each row that was not accepted, in ascending order.
    pub exceptions: Vec<(u32, TradeAck)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TradeAck {
    Accepted(TradeNumber),
    /// The trade was accepted earlier, under this number.
    Duplicate(TradeNumber),
    Rejected(TradeRejection),
}

impl TradeAcks {
    /// Returns one result per row, in order.
    pub fn iter(&self) -> impl Iterator<Item = TradeAck> + '_ {
        let mut exceptions = self.exceptions.iter().peekable();
        let mut next_number = self.first_number.0;
        (0..self.row_count).map(move |row| match exceptions.next_if(|(index, _)| *index == row) {
            Some((_, ack)) => *ack,
            None => {
                let number = TradeNumber(next_number);
                next_number = next_number.saturating_add(1);
                TradeAck::Accepted(number)
            }
        })
    }
}

/// Why one trade was rejected. Its trade id stays free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum TradeRejection {
    #[error("trade_id must have 1 to 52 printable ASCII characters")]
    InvalidTradeId,
    #[error("the buyer, seller or submitter is not a member")]
    UnknownMember,
    #[error("the ISIN is not a listed instrument")]
    UnknownInstrument,
    #[error("quantity must be from 1 to 2^63 - 1")]
    InvalidQuantity,
    #[error("amount must be from 1 to 2^63 - 1")]
    InvalidAmount,
    #[error("the buyer and the seller are the same member")]
    SelfTrade,
    #[error("the submitter is neither the buyer nor the seller")]
    SubmitterNotParty,
    #[error("trade_id was already accepted with other terms")]
    ConflictingTerms,
    #[error("the counterparty has no submission agreement with the submitter")]
    NoAgreement,
    #[error("the trade exceeds the value limit of the submission agreement")]
    AgreementLimitExceeded,
    #[error("the buyer or the seller is suspended")]
    MemberSuspended,
    #[error(
        "trade_date is outside the retention window; an earlier submission of this trade may have \
         settled, so check the statements before you enter it under another date"
    )]
    DateOutsideWindow,
    #[error(
        "the counterparty submitted trade_id with other terms; its trade is now held until you release it"
    )]
    ConflictingTermsHeld,
    #[error("trade_id must not start or end with a space")]
    PaddedTradeId,
    #[error("a party cancelled the trade with this trade_id before it was accepted")]
    Withdrawn,
    #[error("settlement_date must be from trade_date to 1,100 days after it")]
    InvalidSettlementDate,
    #[error("a free delivery must have no amount")]
    AmountNotAllowed,
    #[error("a payment must have no ISIN and no quantity")]
    SecuritiesNotAllowed,
    #[error(
        "after does not name an accepted trade of the same two parties in the retention window"
    )]
    UnknownPredecessor,
    #[error("the issuer has retired the instrument")]
    InstrumentRetired,
    #[error(
        "a trade_id that starts with KDIST/ is reserved for a payment by the paying agent of the ISIN that follows"
    )]
    ReservedTradeId,
}

/// Why a command was rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the signer is not known to this network")]
    UnknownSigner,
    #[error("the signature does not match the signer's key and this network id")]
    InvalidSignature,
    #[error(
        "the sequence was already used for another command; the next free one is {next_sequence}"
    )]
    SequenceReused { next_sequence: u64 },
    #[error("the sequence is outside the signer's window; the next free one is {next_sequence}")]
    SequenceOutsideWindow { next_sequence: u64 },
    #[error("the signer's role may not send this command")]
    NotPermitted,
    #[error("invalid command: {0}")]
    Invalid(String),
    #[error("member {0} does not exist")]
    UnknownMember(MemberId),
    #[error("asset {0} does not exist")]
    UnknownAsset(AssetId),
    #[error("{0} is already registered")]
    AlreadyRegistered(String),
    #[error("the signer is not the issuer of asset {0}")]
    NotIssuer(AssetId),
    #[error("the deposit takes the supply of asset {0} above 2^63 - 1")]
    SupplyExceeded(AssetId),
    #[error("the unreserved balance is only {available}")]
    InsufficientBalance { available: u64 },
    #[error("batch {0} is not frozen and open for funding")]
    FundingNotOpen(BatchId),
    #[error("call_digest differs from the member's frozen positions in batch {0}")]
    CallDigestMismatch(BatchId),
    #[error("trade {0} is not an unsettled trade of the signer")]
    TradeNotPending(TradeNumber),
    #[error("trade {0} is in a batch whose funding has closed, and will settle")]
    TradeReserved(TradeNumber),
    #[error("the standing cap on asset {0} would exceed 2^63 - 1")]
    StandingCapExceeded(AssetId),
    #[error("another process has claimed node epoch {active_epoch} of the member")]
    StaleEpoch { active_epoch: NodeEpoch },
    /// [`crate::Query::Request`] gives the first outcome.
    #[error("the request with this idempotency key was already executed, at log index {log_index}")]
    RequestRepeated { log_index: LogIndex },
    #[error("the idempotency key was already used for another request")]
    RequestKeyReused,
    #[error("a later command of the signer has already changed the same setting")]
    Superseded,
    #[error("the member has stopped funding")]
    FundingStopped,
    #[error("the reference at index {row} was already used with another member, asset or amount")]
    ReferenceReused { row: u32 },
    /// It does not use up the command's request key.
    #[error("the command was signed before a loss of data; repeat the request")]
    WrongHistoryEpoch,
    /// It does not use up the command's request key.
    #[error(
        "after a loss of data, withdrawals are blocked until the operator allows them; repeat the \
         request then, with the same idempotency key"
    )]
    WithdrawalsBlocked,
    #[error("the command needs {missing_count} more of the officers' approvals")]
    ApprovalsMissing { missing_count: u8 },
    #[error("the operator has declared the member in default, which blocks its withdrawals")]
    MemberInDefault,
    #[error("member {0} is removed, or is being removed")]
    MemberRemoved(MemberId),
    #[error("asset {0} is retired")]
    InstrumentRetired(AssetId),
}

impl Rejection {
    /// Returns the message with an asset's or a trade's name in place of its internal number.
    /// `trade_id` is that of the command's trade, if it has one.
    pub fn describe<'a>(
        &self,
        get_asset_name: impl FnOnce(AssetId) -> Option<&'a str>,
        trade_id: Option<&str>,
    ) -> String {
        let (number, name) = match *self {
            Self::NotIssuer(asset)
            | Self::InstrumentRetired(asset)
            | Self::SupplyExceeded(asset)
            | Self::StandingCapExceeded(asset) => {
                (format!("asset {asset}"), get_asset_name(asset).map(str::to_owned))
            }
            Self::TradeNotPending(trade) | Self::TradeReserved(trade) => {
                (format!("trade {trade}"), trade_id.map(|id| format!("trade {id:?}")))
            }
            _ => return self.to_string(),
        };
        self.to_string().replacen(&number, name.as_ref().unwrap_or(&number), 1)
    }

    /// Returns whether the command's sequence was consumed, so that the signer's stream records it.
    pub fn is_recorded(&self) -> bool {
        !matches!(
            self,
            Self::UnknownSigner
                | Self::InvalidSignature
                | Self::SequenceReused { .. }
                | Self::SequenceOutsideWindow { .. }
                | Self::StaleEpoch { .. }
        )
    }
}

/// Why a command cannot be taken now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the collecting batch holds max_batch_trades")]
    BatchFull,
    #[error("the submitter has max_pending_trades unsettled")]
    PendingQuota,
    #[error("the signer has too many bytes in flight, or the replica is overloaded")]
    Overloaded,
    #[error("the replica is not in contact with a majority")]
    NoMajority,
    #[error("the replica's disk is nearly full")]
    DiskFull,
    #[error("trade_date {trade_date} is ahead of the ledger's date {ledger_date}")]
    LedgerDateBehind { trade_date: TradeDate, ledger_date: TradeDate },
    #[error("the command's stream has yet to apply sequence {next_sequence}")]
    OutOfOrder { next_sequence: u64 },
}
