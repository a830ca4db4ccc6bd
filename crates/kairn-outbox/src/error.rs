//! Why the outbox gives a request no receipt.

use kairn_protocol::Rejection;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    /// Final: the command changed nothing.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the outbox has stopped; the outcome of a waiting request is unknown")]
    Stopped,
    #[error("the node is not the active one")]
    NotActive,
    #[error("the outbox has too many commands without an outcome")]
    Full,
    #[error("the signing key has been replaced, and the command was not signed")]
    KeyReplaced,
    /// Another program has sent so many commands with the member's key that the ledger forgot this one's.
    #[error("the ledger no longer has the outcome of sequence {0}")]
    OutcomeForgotten(u64),
    #[error("a later request has changed the same trade or setting")]
    RequestSuperseded,
    #[error("the order token predates a restart, a takeover or a later answer")]
    StaleOrderToken,
}
