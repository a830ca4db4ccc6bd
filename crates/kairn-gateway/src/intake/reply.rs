//! A command's reply, and the key by which it finds its waiter.

use kairn_api::{CommandId, proto};
use kairn_protocol::{Outcome, Principal, encode};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::summary::{ReplySummary, RowCounts};

/// Names the command that a reply answers. It includes the signature, so that the rejection of a
/// damaged copy is not taken for that of the original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaiterKey {
    pub signer: Principal,
    pub sequence: u64,
    pub command: CommandId,
}

#[derive(Clone, Debug)]
pub struct Reply {
    pub message: proto::Reply,
    pub summary: ReplySummary,
}

impl Reply {
    /// Returns an unsealed reply.
    pub fn from_outcome(sequence: u64, outcome: &Outcome) -> Self {
        Self::with_summary(
            sequence,
            outcome,
            ReplySummary::new(outcome, RowCounts::new(outcome), 0),
        )
    }

    pub fn with_summary(sequence: u64, outcome: &Outcome, summary: ReplySummary) -> Self {
        let message = proto::Reply { sequence, outcome: encode(outcome).into(), seal: None };
        Self { message, summary }
    }
}

/// Takes replies back to one submit stream, whose window bounds them.
pub(crate) type ReplySender = mpsc::UnboundedSender<Reply>;
