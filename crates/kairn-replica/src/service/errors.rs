//! Conversions to gRPC statuses.

use std::fmt::Display;

use tonic::Status;

pub(crate) fn to_invalid_argument(error: impl Display) -> Status {
    Status::invalid_argument(error.to_string())
}

/// Tells the caller to try another replica.
pub(crate) fn to_unavailable(error: impl Display) -> Status {
    Status::unavailable(error.to_string())
}
