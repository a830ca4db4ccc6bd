//! Why the event streams of a run give no result files.

use kairn_protocol::{BatchId, DecodeError, StatementError, TradeNumber};

use super::OutputError;

#[derive(Debug, thiserror::Error)]
pub enum CollectError {
    #[error(transparent)]
    Output(#[from] OutputError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("a statement lists trade {0}, which is not an unsettled trade of any submitter")]
    UnknownTrade(TradeNumber),
    #[error("a funding call of batch {0} differs from the net of the trades that it carries")]
    CarriedMismatch(BatchId),
}
