//! The ways in which an event stream can fail verification.

use kairn_protocol::{
    AssetId, BatchId, CertificateError, DecodeError, StatementError, TradeNumber,
};

/// Data that the books refuse. After one, call [`super::Books::rewind`] and read another replica.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BooksError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("the certificate of batch {0} is valid, but follows another history than the books")]
    Forked(BatchId),
    #[error("unexpected event: {0}")]
    UnexpectedEvent(&'static str),
    #[error("the stream lacks the statement of batch {0}")]
    MissingStatement(BatchId),
    #[error("an event of batch {0} is out of order")]
    UnexpectedBatch(BatchId),
    #[error("the recorded command with sequence {0} lacks the member's signature")]
    ForeignCommand(u64),
    #[error("the outcome of the recorded command with sequence {0} does not fit the command")]
    OutcomeMismatch(u64),
    #[error("trade {0} is out of order, or is not a pending trade of the member in this batch")]
    UnexpectedTrade(TradeNumber),
    #[error("the frozen positions of batch {0} differ from the net of the member's own trades")]
    PositionsMismatch(BatchId),
    #[error("the transfers of batch {0} differ from the net of the member's settled trades")]
    TransfersMismatch(BatchId),
    #[error("the certified trades of batch {0} differ from the member's own")]
    TradesMismatch(BatchId),
    #[error("the trades that batch {0} leaves unsettled differ from the member's own")]
    BacklogMismatch(BatchId),
    #[error("the deposits and withdrawals before batch {0} differ from the certified ones")]
    MovementsMismatch(BatchId),
    #[error("the certified balances of batch {0} differ from the member's own")]
    BalancesMismatch(BatchId),
    #[error("batch {batch_id} debits more of asset {asset} than the member authorised")]
    UnauthorisedDebit { batch_id: BatchId, asset: AssetId },
    #[error("the balance of asset {0} leaves the range from 0 to 2^64 - 1")]
    BalanceOutOfRange(AssetId),
    #[error("trade {0} settled despite the member's hold, or was cancelled without its consent")]
    InstructionIgnored(TradeNumber),
    #[error("trade {0} settled although the member had not matched it")]
    UnmatchedTradeSettled(TradeNumber),
}
