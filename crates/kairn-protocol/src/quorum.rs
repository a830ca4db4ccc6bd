//! The operator as m of n keys. Each key belongs to an *officer*, who approves commands offline.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, HistoryEpochId, NetworkId, PublicKey, Signature};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quorum {
    /// The number of `keys` that must approve a command. It is 0 until the operator registers a quorum.
    pub threshold: u8,
    pub keys: Vec<PublicKey>,
}

impl Quorum {
    /// Returns how many more of its keys must be among `signers`.
    pub fn count_missing_approvals(&self, signers: &[PublicKey]) -> usize {
        let approval_count = self.keys.iter().filter(|key| signers.contains(key)).count();
        usize::from(self.threshold).saturating_sub(approval_count)
    }
}

/// One of the operator's commands, with the officers' signatures of its [`compute_approval_digest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovedCommand {
    /// It must exceed that of every approved command that has applied, so each applies once.
    pub version: u64,
    /// An encoded [`crate::Command`]. A boxed one would let a sender choose the decoder's depth of recursion.
    pub command: Bytes,
    /// In ascending order of key.
    pub approvals: Vec<(PublicKey, Signature)>,
}

pub fn compute_approval_digest(
    network_id: NetworkId,
    history_epoch: HistoryEpochId,
    version: u64,
    encoded_command: &[u8],
) -> Digest {
    Digest::hash_value("kairn approval", &(network_id, history_epoch, version, encoded_command))
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumView {
    pub quorum: Quorum,
    /// Those of the last approved command that applied.
    pub last_version: u64,
    pub last_digest: Digest,
}
