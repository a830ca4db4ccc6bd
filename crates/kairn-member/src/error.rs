//! The errors of a member node.

use std::sync::Arc;

use kairn_client::ClientError;
use kairn_outbox::OutboxError;
use kairn_protocol::{
    BatchId, HistoryEpochId, LogIndex, NodeEpoch, Principal, Rejection, TradeDate,
};
use kairn_storage::StorageError;

use crate::BooksError;

#[derive(Clone, Debug, thiserror::Error)]
pub enum MemberError {
    /// Final: the command changed nothing.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("the idempotency key was already used for another command")]
    IdempotencyKeyReused,
    #[error("the member node has stopped; the outcome of a waiting request is unknown")]
    Stopped,
    #[error("the outbox is full, and took nothing of this request: repeat it later")]
    OutboxFull,
    #[error("a later request has changed the same trade or setting, so this one changed nothing")]
    RequestSuperseded,
    #[error(
        "the request's Order-Token predates a restart, a takeover or a later answer, so it changed \
         nothing: repeat the request unless a later one has replaced it"
    )]
    StaleOrderToken,
    #[error("the node is restarting with a new key, and has signed nothing: repeat the request")]
    Restarting,
    #[error("this node is a standby: send the request to the active node, or promote this one")]
    Standby,
    #[error(
        "another node of this member has taken over, with node epoch {active_epoch}, and this one no \
         longer acts: repeat unanswered requests and queued trades at the active node"
    )]
    Superseded { active_epoch: NodeEpoch },
    #[error(
        "data_directory has files of release 0.4.0 or earlier, and is unchanged. Run release 0.6.0 on \
         it until the node is ready, and then start this release; see docs/earlier-releases.md"
    )]
    OutdatedDataDirectory,
    #[error(
        "no trade was taken: release 0.4.0 may have accepted trade ids with spaces for the trade dates \
         through {0}, and this node cannot tell their repeats from new trades. If the back office \
         never changes an id, set skips_padded_id_check = true in member.toml; see docs/earlier-releases.md"
    )]
    PaddedIdsPossible(TradeDate),
    #[error("the key belongs to {0}, not to a member")]
    NotMember(Principal),
    #[error("data_directory holds the data of another member or network")]
    ForeignDataDirectory,
    #[error("cannot use data_directory: {0}")]
    Storage(Arc<StorageError>),
    #[error("the API failed: {0}")]
    Api(String),
    #[error("cannot listen on peer.listen_address: {0}")]
    PeerListener(String),
    #[error("cannot write the next key: {0}")]
    KeyFile(String),
    #[error("{0}")]
    KeyFileIsLink(String),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(
        "the cluster has gone back behind what this member holds: {0}. Keep data_directory as \
         evidence, and contact the operator"
    )]
    RolledBack(Rollback),
    #[error("every replica sent data that the books refuse, the last time because {0}")]
    Unverifiable(BooksError),
}

/// Evidence that the cluster has lost something that it confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rollback {
    #[error(
        "a restore abandoned log index {held} of history epoch {epoch}, which the member has read"
    )]
    Restored { epoch: HistoryEpochId, held: LogIndex },
    #[error(
        "a restore ended history epoch {0}, whose ids of members and instruments the node uses"
    )]
    StaleDirectory(HistoryEpochId),
    #[error(
        "a restore ended history epoch {0}, in which the node crashed before it had stored every answer"
    )]
    UnstoredAnswers(HistoryEpochId),
    #[error(
        "a restore ended history epoch {0}, and later commands hide whether the node's results of it survived"
    )]
    UnverifiableResults(HistoryEpochId),
    #[error("the member holds the certificate of batch {held}, but the last settled is {settled}")]
    SettledBatch { held: BatchId, settled: BatchId },
    #[error("the member holds a certificate that contradicts that of batch {0}")]
    Certificate(BatchId),
    #[error("the member verified log index {held}, but the log ends at {last}")]
    LogIndex { held: LogIndex, last: LogIndex },
    #[error("the acknowledged command with sequence {0} is not in the log")]
    Acknowledgement(u64),
    #[error("the counterparty's trade {0:?}, which the member has received, is not in the log")]
    ReceivedTrade(String),
}

impl From<Rollback> for MemberError {
    fn from(rollback: Rollback) -> Self {
        Self::RolledBack(rollback)
    }
}

impl From<OutboxError> for MemberError {
    fn from(error: OutboxError) -> Self {
        match error {
            OutboxError::Rejected(Rejection::Superseded) | OutboxError::RequestSuperseded => {
                Self::RequestSuperseded
            }
            OutboxError::Rejected(rejection) => rejection.into(),
            OutboxError::Stopped => Self::Stopped,
            OutboxError::NotActive => Self::Standby,
            OutboxError::Full => Self::OutboxFull,
            OutboxError::KeyReplaced => Self::Restarting,
            OutboxError::OutcomeForgotten(sequence) => {
                ClientError::OutcomeUnknown { sequence, cause: error.to_string() }.into()
            }
            OutboxError::StaleOrderToken => Self::StaleOrderToken,
        }
    }
}

impl From<StorageError> for MemberError {
    fn from(error: StorageError) -> Self {
        Self::Storage(Arc::new(error))
    }
}

impl From<std::io::Error> for MemberError {
    fn from(error: std::io::Error) -> Self {
        StorageError::from(error).into()
    }
}
