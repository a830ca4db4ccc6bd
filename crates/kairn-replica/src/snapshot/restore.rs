//! Loads the ledger from this replica's snapshot, or from a peer's.

use std::{io, path::PathBuf};

use anyhow::ensure;
use bytes::Bytes;
use kairn_consensus::SnapshotPoint;
use kairn_ledger::{Admission, Settlement, SettlementOptions};
use kairn_platform::Environment;
use kairn_protocol::{Genesis, LogIndex, ReplicaId, decode, is_attested_by_majority};
use kairn_storage::{Snapshot, SnapshotStore, StoredFile, TradeIndex, TradeIndexOptions};

use super::{compute_snapshot_digest, decode_metadata};
use crate::{ReplicaConfig, ReplicaError, node::Node, peer::PeerRequest};

/// Both stages and the trade-id index, after the entry at `index`.
pub(crate) struct LedgerState {
    pub index: LogIndex,
    pub admission: Admission,
    pub settlement: Settlement,
    pub trade_index: TradeIndex,
}

fn get_corruption_marker(config: &ReplicaConfig) -> PathBuf {
    config.data_directory.join("snapshot-is-corrupt")
}

/// Makes the next start discard the snapshot, and take the state from the log or from a peer.
pub(crate) fn mark_snapshot_corrupt(
    environment: &Environment,
    config: &ReplicaConfig,
) -> io::Result<()> {
    environment.file_system.replace_file(&get_corruption_marker(config), &[])
}

/// Loads the latest snapshot, or the genesis state if there is none or it is corrupt.
pub(crate) fn restore_state(
    environment: &Environment,
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<(SnapshotStore, LedgerState), ReplicaError> {
    let (file_system, directory) =
        (&environment.file_system, config.data_directory.join("snapshots"));
    let open = || {
        let store = SnapshotStore::open(environment, &directory)?;
        let state = match store.get_latest() {
            Some(snapshot) => load_snapshot(environment, config, &store, &snapshot)?,
            None => LedgerState {
                index: 0,
                admission: Admission::new(genesis)
                    .map_err(|error| ReplicaError::Config(error.to_string()))?,
                settlement: Settlement::new(genesis, SettlementOptions::default()),
                trade_index: open_trade_index(environment, config, &store, &[])?,
            },
        };
        Ok((store, state))
    };
    let marker = get_corruption_marker(config);
    if file_system.read_file(&marker)?.is_none() {
        match open() {
            Err(ReplicaError::Storage(error)) if error.is_corrupt() => {
                tracing::error!(%error, "the snapshot is corrupt")
            }
            result => return result,
        }
        mark_snapshot_corrupt(environment, config)?;
    }
    tracing::warn!("discarding the corrupt snapshot");
    file_system.remove_directory(&directory)?;
    file_system.sync_directory(&config.data_directory)?;
    file_system.remove_file(&marker)?;
    file_system.sync_directory(&config.data_directory)?;
    open()
}

fn open_trade_index(
    environment: &Environment,
    config: &ReplicaConfig,
    store: &SnapshotStore,
    files: &[StoredFile],
) -> Result<TradeIndex, ReplicaError> {
    Ok(TradeIndex::open(
        environment,
        store,
        TradeIndexOptions { run_bits: config.tuning.index_run_bits },
        files,
    )?)
}

fn load_snapshot(
    environment: &Environment,
    config: &ReplicaConfig,
    store: &SnapshotStore,
    snapshot: &Snapshot,
) -> Result<LedgerState, ReplicaError> {
    let mut reader = snapshot.state.open_state()?;
    Ok(LedgerState {
        index: snapshot.index,
        admission: Admission::read_snapshot(&mut reader)?,
        settlement: Settlement::read_snapshot(&mut reader, SettlementOptions::default())?,
        trade_index: open_trade_index(environment, config, store, &snapshot.index_files)?,
    })
}

/// Copies the offered snapshot from `sender`, verifies it against a majority's digest, and publishes
/// it. It blocks between its awaits. After an error the replica's state is unchanged.
pub(crate) async fn download_snapshot(
    node: &Node,
    offer: &SnapshotPoint,
    sender: ReplicaId,
) -> anyhow::Result<LedgerState> {
    let (store, index) = (&node.snapshots.store, offer.point.get_index());
    let mut download = store.begin_download(decode(&offer.descriptor)?)?;
    while let Some((file, offset)) = download.get_next_request() {
        let bytes: Bytes = node
            .peers
            .call(sender, &PeerRequest::ReadSnapshotFile { index, digest: file.digest, offset })
            .await?;
        ensure!(
            !bytes.is_empty(),
            "file {} ends at {offset} of {} bytes",
            file.digest,
            file.length
        );
        download.write(&bytes)?;
    }
    let snapshot = download.finish()?;
    let metadata = decode_metadata(&snapshot)?;
    ensure!(
        metadata.point == offer.point && snapshot.index == index,
        "the manifest is not that of index {index}"
    );
    let state = load_snapshot(&node.environment, &node.config, store, &snapshot)?;
    let (chain, digest) =
        (state.admission.chain(), compute_snapshot_digest(index, snapshot.state.get_info().digest));
    ensure!(
        chain.network_id == node.network_id
            && is_attested_by_majority(&digest, &metadata.attestations, &chain.signers),
        "no majority of this network signed snapshot digest {digest}"
    );
    ensure!(
        state.trade_index.compute_checksums()? == *state.admission.index_checksums(),
        "the trade-id index differs from the certified checksums"
    );
    node.snapshots.publish(snapshot, chain.batch_id)?;
    Ok(state)
}
