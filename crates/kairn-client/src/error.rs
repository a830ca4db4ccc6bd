//! What a client's caller can be told.

use kairn_protocol::{DecodeError, Rejection};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The command may have been applied, or may be applied later. Only the same signed bytes are
    /// safe to send again.
    #[error(
        "the outcome of the command with sequence {sequence} is unknown, and it may still be \
         applied: {cause}"
    )]
    OutcomeUnknown { sequence: u64, cause: String },
    /// No replica answered a read before the deadline.
    #[error("the network is unavailable: {cause}")]
    Unavailable { cause: String },
    /// A majority of replicas has other keys, another network id or another wire version.
    #[error("the network file or the program version does not match the running network: {0}")]
    WrongNetwork(String),
    /// A majority of replicas does not know the client's key.
    #[error("the key is not admitted to this network, or was replaced: {0}")]
    UnknownKey(String),
    #[error("permission denied: {0}")]
    PermissionDenied(String),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    /// The ledger rejected the command of [`crate::Client::execute`], which changed nothing.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The command was not sent, because its [`crate::Approver`] gave this cause.
    #[error("{0}")]
    NotApproved(String),
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// The client was dropped while a command waited.
    #[error("the client was closed, and the outcome of the command is unknown")]
    Closed,
}

/// A replica that sends undecodable bytes is treated as one that failed.
pub(crate) fn convert_decode_error(error: DecodeError) -> tonic::Status {
    tonic::Status::internal(error.to_string())
}
