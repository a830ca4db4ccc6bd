//! What an audit can find.

use std::fmt;

use kairn_protocol::{
    AssetId, BatchId, CertificateError, DecodeError, LogIndex, MemberId, Outcome, Principal,
    Receipt, Rejection, RollReason, RowResult, StatementError, StreamId, TradeAck, TradeNumber,
};

/// The first point at which the history breaks a rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("violation of \"{}\" in the history of batch {batch_id}, at log index {log_index}: {kind}",
    kind.get_promise())]
pub struct Violation {
    /// The batch whose chunk holds the violation.
    pub batch_id: BatchId,
    pub log_index: LogIndex,
    pub kind: ViolationKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    ExactlyOnce,
    FrozenPositions,
    AllOrNothing,
    WithinAuthorisation,
    SingleHistory,
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ExactlyOnce => "an acknowledged trade settles exactly once or rolls",
            Self::FrozenPositions => "frozen positions are correct and never change",
            Self::AllOrNothing => "each batch applies whole and in order",
            Self::WithinAuthorisation => "no debit exceeds its balance or authorisation",
            Self::SingleHistory => "a majority of replicas certifies one history",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViolationKind {
    #[error("{signer} used sequence {sequence} twice")]
    RepeatedSequence { signer: Principal, sequence: u64 },
    #[error("row {row} of a group of member {submitter} got {actual:?}, expected {expected:?}")]
    WrongAck { submitter: MemberId, row: usize, expected: TradeAck, actual: TradeAck },
    #[error("row {row} of a group of member {submitter} got {actual:?}, but its trade id was free")]
    FalseRepeat { submitter: MemberId, row: usize, actual: TradeAck },
    #[error("row {row} of a group of member {submitter} got {actual:?}, expected {expected:?}")]
    WrongRowResult { submitter: MemberId, row: usize, expected: RowResult, actual: RowResult },
    #[error(
        "item {item} of a command of member {member} got an answer that contradicts has_trade = {has_trade} for its id"
    )]
    WrongIdLookup { member: MemberId, item: usize, has_trade: bool },
    #[error(
        "row {row} of a group of member {submitter} got an answer that contradicts has_trade = {has_trade} for its after"
    )]
    WrongPredecessor { submitter: MemberId, row: usize, has_trade: bool },
    #[error("{signer} used sequence {sequence}, but the next of its stream is {expected}")]
    WrongStreamOrder { signer: Principal, sequence: u64, expected: u64 },
    #[error("member {0} was short, but was not excluded in that round")]
    MissingExclusion(MemberId),
    #[error("trade {0} settled although it debits an excluded member that may not be readmitted")]
    WrongReadmission(TradeNumber),
    #[error("trade {0} rolled for a position whose remaining cover could pay for it")]
    WrongBlocker(TradeNumber),
    #[error("trade {newer} settled although the older delivery {older} could have in its place")]
    OlderDeliveryRolled { older: TradeNumber, newer: TradeNumber },
    #[error("overdue trade {0} rolled although the cover sufficed for it and all older ones")]
    OverdueTradeRolled(TradeNumber),
    #[error("asset {0} has at least as many transfers as non-zero positions")]
    ExcessTransfers(AssetId),
    #[error("{0} trades are retried in one batch, which exceeds max_retry_trades")]
    ExcessRetries(usize),
    #[error("trade {0} is retried, but it is not a rolled trade outside every batch")]
    InvalidRetry(TradeNumber),
    #[error("trade {0} is retried, but it is held, cancelled, unmatched or of a suspended member")]
    WithheldRetry(TradeNumber),
    #[error("{0} trades of absent members are retried, which exceeds a tenth of max_retry_trades")]
    ExcessAbsentRetries(usize),
    #[error("{0} rolled trades could rejoin the batch, but did not")]
    MissingRetries(usize),
    #[error("the parties of trade {0} were told different outcomes")]
    PartiesDisagree(TradeNumber),
    #[error("trade {0} settled or rolled against its holds, cancellation, matching or suspension")]
    WrongWithholding(TradeNumber),
    #[error("trade {0} rolled although every debit of the batch was covered")]
    UnjustifiedRoll(TradeNumber),
    #[error("member {0} was excluded, but did not have the stated shortfall in the stated round")]
    UnjustifiedExclusion(MemberId),
    #[error("trade {0} rolled although neither party was excluded")]
    SurvivorTradeRolled(TradeNumber),
    #[error("trade {0} rolled although the cover that the batch left could pay for it")]
    CoveredTradeRolled(TradeNumber),
    #[error(
        "member {member} was told that trade {trade} rolled for {actual:?}, expected {expected:?}"
    )]
    WrongRollReason {
        member: MemberId,
        trade: TradeNumber,
        expected: RollReason,
        actual: RollReason,
    },

    #[error("the {field} in the funding call of member {member} differs from its trades")]
    WrongFundingCall { member: MemberId, field: &'static str },

    #[error("{step} of batch {batch_id} is out of order")]
    WrongPhase { step: &'static str, batch_id: BatchId },
    #[error("{step} of batch {batch_id} applied while settlement was paused")]
    Paused { step: &'static str, batch_id: BatchId },
    #[error("the transfers of member {0} differ from the net of its settled trades")]
    WrongTransfers(MemberId),
    #[error("a transfer of asset {asset} to or from member {member} is in only one statement")]
    UnmatchedTransfer { member: MemberId, asset: AssetId },
    #[error("the {field} in the statement of member {member} differs from the recomputed value")]
    WrongStatement { member: MemberId, field: &'static str },

    #[error("the signature of sequence {sequence} does not match the key of {signer}")]
    InvalidSignature { signer: Principal, sequence: u64 },
    #[error(
        "{signer} used sequence {sequence}, which the active node epoch {active_epoch} does not allow"
    )]
    WrongNodeEpoch { signer: Principal, sequence: u64, active_epoch: u64 },
    #[error("{signer} used sequence {sequence}, which is more than 2^20 above its highest")]
    SequenceGap { signer: Principal, sequence: u64 },
    #[error(
        "a command of {signer} got {actual:?}, but the rejection for its request key is {expected:?}"
    )]
    WrongRequestOutcome {
        signer: Principal,
        expected: Option<Box<Rejection>>,
        actual: Box<Outcome>,
    },
    #[error("a command of {signer} was applied although {cause}")]
    InvalidCommand { signer: Principal, cause: &'static str },
    #[error("a command of {signer} got {actual:?}, although it was valid")]
    WrongRejection { signer: Principal, actual: Box<Outcome> },
    #[error("a command of {signer} got {actual:?}, expected {expected:?}")]
    WrongReceipt { signer: Principal, expected: Box<Receipt>, actual: Box<Receipt> },
    #[error("member {member} is debited {debit} of asset {asset}, but has only {available}")]
    Overdraft { member: MemberId, asset: AssetId, debit: u128, available: u128 },
    #[error("member {member} is debited {debit} of asset {asset}, but authorised {authorised}")]
    UnauthorisedDebit { member: MemberId, asset: AssetId, debit: u128, authorised: u128 },

    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("the {0} of the batch's report differs from the recomputed value")]
    WrongReport(&'static str),
    #[error("the {0} of a history epoch does not follow from the history before it")]
    WrongHistoryEpoch(&'static str),
    #[error("a ReportDate applied before rules 5")]
    EarlyDateReport,
    #[error("stream {stream} lacks the expected {event} event, or has a different one")]
    MissingEvent { stream: StreamId, event: &'static str },
    #[error("stream {0} has an event that no command or control entry caused")]
    UnexpectedEvent(StreamId),
    #[error("an event is not after the previous one in log order")]
    OutOfOrder,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl ViolationKind {
    pub fn get_promise(&self) -> Promise {
        match self {
            Self::RepeatedSequence { .. }
            | Self::WrongAck { .. }
            | Self::FalseRepeat { .. }
            | Self::WrongRowResult { .. }
            | Self::WrongIdLookup { .. }
            | Self::WrongPredecessor { .. }
            | Self::WrongStreamOrder { .. }
            | Self::MissingExclusion(_)
            | Self::WrongBlocker(_)
            | Self::OlderDeliveryRolled { .. }
            | Self::OverdueTradeRolled(_)
            | Self::ExcessRetries(_)
            | Self::InvalidRetry(_)
            | Self::WithheldRetry(_)
            | Self::ExcessAbsentRetries(_)
            | Self::MissingRetries(_)
            | Self::PartiesDisagree(_)
            | Self::WrongWithholding(_)
            | Self::WrongRollReason { .. }
            | Self::UnjustifiedExclusion(_)
            | Self::SurvivorTradeRolled(_)
            | Self::CoveredTradeRolled(_)
            | Self::UnjustifiedRoll(_) => Promise::ExactlyOnce,
            Self::WrongFundingCall { .. } => Promise::FrozenPositions,
            Self::WrongPhase { .. }
            | Self::Paused { .. }
            | Self::WrongTransfers(_)
            | Self::ExcessTransfers(_)
            | Self::UnmatchedTransfer { .. }
            | Self::WrongStatement { .. } => Promise::AllOrNothing,
            Self::InvalidSignature { .. }
            | Self::WrongNodeEpoch { .. }
            | Self::SequenceGap { .. }
            | Self::WrongRequestOutcome { .. }
            | Self::InvalidCommand { .. }
            | Self::WrongRejection { .. }
            | Self::WrongReceipt { .. }
            | Self::WrongReadmission(_)
            | Self::Overdraft { .. }
            | Self::UnauthorisedDebit { .. } => Promise::WithinAuthorisation,
            Self::Certificate(_)
            | Self::Statement(_)
            | Self::WrongReport(_)
            | Self::WrongHistoryEpoch(_)
            | Self::EarlyDateReport
            | Self::MissingEvent { .. }
            | Self::UnexpectedEvent(_)
            | Self::OutOfOrder
            | Self::Decode(_) => Promise::SingleHistory,
        }
    }
}

pub(crate) type Check<T = ()> = Result<T, ViolationKind>;

/// Returns `violation` unless `condition` holds.
#[inline]
pub(crate) fn require(condition: bool, violation: ViolationKind) -> Check {
    if condition { Ok(()) } else { Err(violation) }
}

/// Returns the name of the first comparison that failed.
pub(crate) fn find_mismatch(comparisons: &[(&'static str, bool)]) -> Result<(), &'static str> {
    comparisons.iter().find(|(_, is_equal)| !is_equal).map_or(Ok(()), |(name, _)| Err(name))
}
