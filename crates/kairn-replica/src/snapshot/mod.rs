//! Snapshots of both stages and the trade-id index.
//!
//! Every replica builds one after the same `Settle`, and publishes it only once a majority has signed
//! the same digest. A published snapshot is therefore correct even if this replica later is not.

mod build;
mod pages;
mod replace;
mod restore;
mod state;

use kairn_consensus::{ApplyPoint, SnapshotPoint};
use kairn_protocol::{Attestation, decode, encode};
use kairn_storage::Snapshot;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    build::build_snapshots,
    replace::SnapshotReplacement,
    restore::{
        LedgerState, copy_snapshot, download_snapshot, load_state, mark_snapshot_corrupt,
        restore_state, verify_snapshot,
    },
    state::{AdmissionSnapshot, Snapshots},
};
use crate::ReplicaError;

/// A snapshot's manifest holds this.
#[derive(Serialize, Deserialize)]
struct Metadata {
    point: ApplyPoint,
    /// A majority's signatures of [`compute_snapshot_digest`].
    attestations: Vec<Attestation>,
}

fn decode_metadata(metadata: &[u8]) -> Result<Metadata, ReplicaError> {
    decode(metadata).map_err(|error| {
        ReplicaError::Config(format!("this version cannot read the snapshot: {error}"))
    })
}

/// Returns what consensus needs to offer `snapshot` to other replicas.
pub(crate) fn describe_snapshot(snapshot: &Snapshot) -> Result<SnapshotPoint, ReplicaError> {
    Ok(SnapshotPoint {
        point: decode_metadata(&snapshot.metadata)?.point,
        descriptor: encode(&snapshot.to_manifest()).into(),
    })
}
