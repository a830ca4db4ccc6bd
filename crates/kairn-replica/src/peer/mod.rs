//! Replica-to-replica traffic apart from consensus: forwarding, attestations, files and health.

mod attestation;
mod attestation_store;
mod fork;
mod growth;
mod growth_attestation;
mod server;
mod table;

use kairn_coordinator::rejoin::compute_epoch;
use kairn_gateway::broadcast::BundleId;
use kairn_http::BucketCounts;
use kairn_protocol::{
    BatchId, Digest, HistoryEpochId, LogIndex, ReplicaInfo, ReplicaRole, ReplicaStatus,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    attestation::gather_attestations,
    attestation_store::{Attestations, Subject},
    fork::{check_settled_digest, compare_with_voters},
    growth::{SOLE_VOTER_DELAY, report_growth},
    growth_attestation::exchange_growth_attestations,
    server::create_server,
    table::{PeerTable, lacks_majority_with_space},
};

pub(crate) mod proto {
    tonic::include_proto!("kairn.peer.v1");
}

pub(crate) const FILE_READ_BYTES: usize = 2 << 20;
const MAX_MESSAGE_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    /// Answered with a [`PeerHealth`].
    Health,
    /// Answered with the peer's own `(Digest, Signature)`, as soon as it has computed the subject.
    Attest(Subject),
    /// Answered with the next bytes of a file of the snapshot at `index`.
    ReadSnapshotFile { index: LogIndex, digest: Digest, offset: u64 },
    /// Answered with the next bytes of a history chunk, which are empty at its end.
    ReadChunk { batch_id: BatchId, offset: u64 },
    /// Tells the peer that a snapshot file arrived with a wrong digest. Answered with nothing.
    ReportCorruptFile { digest: Digest },
    /// Answered with the bytes of a bundle to which the peer's append referred.
    ReadBundle(BundleId),
    /// Keeps the index of a request that no replica sends any more.
    Retired,
    /// Answered with a `StorageStatus`.
    Storage,
    /// Answered with the whole chunks of none or more of the last of these batches, newest first.
    ReadSmallChunks(std::ops::Range<u64>),
    /// Tells the peer that its chunk arrived corrupt. Answered with nothing.
    ReportCorruptChunk(BatchId),
    /// Answered with the digest of each chunk's file, if it is readable.
    HashChunks(Vec<BatchId>),
    /// Answered with the peer's `CommitPoint`.
    CommitPoint,
    /// Answered with the digest of the batch's certified result, if the peer's history has it.
    SettledDigest(BatchId),
    /// Answered with the `Manifest` of the peer's snapshot, if it has one.
    SnapshotManifest,
    /// Answered with a `StorageStatus`, and the ranges of its missing batches that await verification.
    UnverifiedStorage,
    /// Passes on members' reports for the timelines. Answered with nothing.
    ShareVerifications(Vec<crate::timeline::Verification>),
    /// Answered with whether the peer has a log of commands that starts at the genesis, and so needs no snapshot.
    HasWholeLog,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PeerHealth {
    pub status: ReplicaStatus,
    pub is_disk_low: bool,
    /// Always `None`. It keeps the positions of the later fields.
    pub retired: Option<std::time::Duration>,
    /// The ledger's replicas, so that a replica that was away learns of those added meanwhile.
    pub replicas: Vec<ReplicaInfo>,
    /// The latencies of the trades that this process has acknowledged, for the console.
    pub ack_counts: BucketCounts,
}

impl PeerHealth {
    /// Returns the history epoch of the peer's term.
    pub fn get_epoch(&self) -> HistoryEpochId {
        HistoryEpochId(compute_epoch(self.status.term))
    }

    /// Returns whether the peer has rejoined in `epoch`. Only then can its indexes be compared.
    pub fn has_rejoined(&self, epoch: HistoryEpochId) -> bool {
        self.status.role != ReplicaRole::Rejoining && self.get_epoch() == epoch
    }
}
