//! Loads the ledger from this replica's snapshot, or from a peer's.

use std::{io, path::PathBuf, thread};

use anyhow::{bail, ensure};
use bytes::Bytes;
use kairn_consensus::{FatalError, SnapshotPoint};
use kairn_coordinator::rejoin::compute_epoch;
use kairn_ledger::{Admission, Settlement, SettlementOptions};
use kairn_platform::{Environment, Threading};
use kairn_protocol::{
    Digest, Genesis, HistoryEpochId, LogIndex, NetworkId, ReplicaId, decode,
    is_attested_by_majority, is_in_history,
};
use kairn_storage::{
    Manifest, PageFiles, Snapshot, SnapshotStore, StorageError, StoredFile, TradeIndex,
    TradeIndexOptions,
};
use parking_lot::Mutex;

use super::{decode_metadata, pages::SnapshotPageReader, state::compute_snapshot_digest};
use crate::{
    ReplicaConfig, ReplicaError, Tuning,
    node::Node,
    peer::{PeerRequest, PeerTable},
    quarantine::Quarantine,
};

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

/// Makes the next start quarantine the snapshot, and take the state from the log or from a peer.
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
    quarantine: &mut Quarantine,
) -> Result<(SnapshotStore, LedgerState), ReplicaError> {
    let (file_system, directory) =
        (&environment.file_system, config.data_directory.join("snapshots"));
    let open = || {
        let store = SnapshotStore::open(environment, &directory)?;
        let snapshot = store.get_latest();
        let state = load_state(environment, &config.tuning, genesis, &store, snapshot.as_ref())?;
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
    quarantine.move_files("snapshots/files", None)?;
    quarantine.move_files("snapshots", Some("files"))?;
    file_system.remove_directory(&directory)?;
    file_system.sync_directory(&config.data_directory)?;
    file_system.remove_file(&marker)?;
    file_system.sync_directory(&config.data_directory)?;
    open()
}

/// Loads `snapshot`, or the genesis state without one.
pub(crate) fn load_state(
    environment: &Environment,
    tuning: &Tuning,
    genesis: &Genesis,
    store: &SnapshotStore,
    snapshot: Option<&Snapshot>,
) -> Result<LedgerState, ReplicaError> {
    match snapshot {
        Some(snapshot) => load_snapshot(environment, tuning, store, snapshot),
        None => Ok(LedgerState {
            index: 0,
            admission: Admission::new(genesis)
                .map_err(|error| ReplicaError::Config(error.to_string()))?,
            settlement: Settlement::new(genesis, SettlementOptions::default()),
            trade_index: open_trade_index(environment, tuning, store, &[])?,
        }),
    }
}

fn open_trade_index(
    environment: &Environment,
    tuning: &Tuning,
    store: &SnapshotStore,
    files: &[StoredFile],
) -> Result<TradeIndex, ReplicaError> {
    Ok(TradeIndex::open(
        environment,
        store,
        TradeIndexOptions { run_bits: tuning.index_run_bits, ..TradeIndexOptions::default() },
        files,
    )?)
}

fn load_snapshot(
    environment: &Environment,
    tuning: &Tuning,
    store: &SnapshotStore,
    snapshot: &Snapshot,
) -> Result<LedgerState, ReplicaError> {
    let [page_files, index_files] = PageFiles::partition_files(&snapshot.shared_files)?;
    let open_index = || open_trade_index(environment, tuning, store, &index_files);
    let (stages, trade_index) = match environment.threading {
        Threading::Inline => (load_stages(snapshot, page_files, false), open_index()),
        Threading::Threads => {
            // Unlike netting, a load has no acknowledgements to leave half of the cores to.
            let pool = rayon::ThreadPoolBuilder::new().thread_name(|index| format!("load-{index}"));
            let pool = pool.build().map_err(io::Error::other)?;
            thread::scope(|scope| {
                let stages =
                    scope.spawn(|| pool.install(|| load_stages(snapshot, page_files, true)));
                let trade_index = open_index();
                (stages.join().expect("loading the stages panicked"), trade_index)
            })
        }
    };
    let (admission, settlement) = stages?;
    Ok(LedgerState { index: snapshot.index, admission, settlement, trade_index: trade_index? })
}

fn load_stages(
    snapshot: &Snapshot,
    page_files: Vec<StoredFile>,
    is_parallel: bool,
) -> Result<(Admission, Settlement), ReplicaError> {
    let mut reader = snapshot.state.open_state()?;
    let mut pages = SnapshotPageReader { files: PageFiles::open(page_files)?, error: None };
    let stages =
        Admission::read_paged_snapshot(&mut reader, Some(&mut pages)).and_then(|admission| {
            let options = SettlementOptions { is_parallel, ..SettlementOptions::default() };
            Ok((
                admission,
                Settlement::read_paged_snapshot(&mut reader, Some(&mut pages), options)?,
            ))
        });
    pages.error.map_or(Ok(()), Err)?;
    Ok(stages?)
}

/// Copies the offered snapshot from `sender`, verifies it against a majority's digest, and publishes
/// it. It blocks between its awaits. After an error the replica's state is unchanged.
pub(crate) async fn download_snapshot(
    node: &Node,
    offer: &SnapshotPoint,
    sender: ReplicaId,
    applied_term: Option<u64>,
    commit_epoch: Option<HistoryEpochId>,
) -> anyhow::Result<LedgerState> {
    let (store, index) = (&node.snapshots.store, offer.point.get_index());
    let snapshot =
        copy_peer_snapshot(store, &node.peers, sender, decode(&offer.descriptor)?).await?;
    ensure!(
        decode_metadata(&snapshot.metadata)?.point == offer.point && snapshot.index == index,
        "the manifest is not that of index {index}"
    );
    let state = load_snapshot(&node.environment, &node.config.tuning, store, &snapshot)?;
    verify_snapshot(&snapshot, &state, node.network_id)?;
    // An installation keeps the local history chunks, which are wrong if a restore abandoned them.
    // An epoch's leader commits entries before its `BeginEpoch`, and only their term shows that epoch.
    let own_epoch = node.progress.pipeline.borrow().history_epoch;
    let own_epoch = own_epoch.max(HistoryEpochId(applied_term.map_or(0, compute_epoch)));
    let own_index = node.progress.admission.borrow().index;
    // It also commits the previous leader's last entries, whose term is of the previous epoch.
    let mut own_epochs = commit_epoch.filter(|it| *it > own_epoch).into_iter().chain([own_epoch]);
    ensure!(
        own_epochs.any(|epoch| is_in_history(state.admission.history_epochs(), epoch, own_index)),
        FatalError::AbandonedHistory { index: own_index }
    );
    node.snapshots.publish(snapshot, state.admission.chain().batch_id)?;
    Ok(state)
}

/// Copies the files of `manifest` from `sender`, and reports one that arrives damaged to it.
pub(super) async fn copy_peer_snapshot(
    store: &SnapshotStore,
    peers: &PeerTable,
    sender: ReplicaId,
    manifest: Manifest,
) -> anyhow::Result<Snapshot> {
    let (index, last_file) = (manifest.index, Mutex::new(None));
    let read_file = |digest, offset| {
        *last_file.lock() = Some(digest);
        let request = PeerRequest::ReadSnapshotFile { index, digest, offset };
        async move { Ok(peers.call(sender, &request).await?) }
    };
    let copy = copy_snapshot(store, manifest, read_file).await;
    if let Some(error) = copy.as_ref().err().and_then(|it| it.downcast_ref::<StorageError>())
        && error.is_disk_full()
    {
        // The copy has changed no file that is in use, so it is repeated once there is space.
        store.remove_unused_files()?;
        bail!("the disk is full: {error}");
    }
    let is_corrupt =
        |error: &anyhow::Error| error.downcast_ref().is_some_and(StorageError::is_corrupt);
    if copy.as_ref().is_err_and(is_corrupt)
        && let Some(digest) = last_file.into_inner()
    {
        peers.call::<()>(sender, &PeerRequest::ReportCorruptFile { digest }).await?;
    }
    copy
}

/// Brings the files of `manifest` into `store`. `read_file` takes a digest and an offset, and is
/// called only for the files that are absent or damaged.
pub(crate) async fn copy_snapshot<F: Future<Output = anyhow::Result<Bytes>>>(
    store: &SnapshotStore,
    manifest: Manifest,
    read_file: impl Fn(Digest, u64) -> F,
) -> anyhow::Result<Snapshot> {
    let mut download = store.begin_download(manifest)?;
    while let Some((file, offset)) = download.get_next_request() {
        let bytes = read_file(file.digest, offset).await?;
        ensure!(
            !bytes.is_empty(),
            "file {} ends at {offset} of {} bytes",
            file.digest,
            file.length
        );
        download.write(&bytes)?;
    }
    Ok(download.finish()?)
}

/// Checks that a majority signed `snapshot`, from which `state` was loaded.
pub(crate) fn verify_snapshot(
    snapshot: &Snapshot,
    state: &LedgerState,
    network_id: NetworkId,
) -> anyhow::Result<()> {
    let digest = compute_snapshot_digest(snapshot.index, snapshot.state.get_info().digest);
    let (chain, attestations) =
        (state.admission.chain(), decode_metadata(&snapshot.metadata)?.attestations);
    ensure!(
        chain.network_id == network_id
            && is_attested_by_majority(&digest, &attestations, &chain.signers),
        "no majority of this network signed snapshot digest {digest}"
    );
    ensure!(
        state.trade_index.compute_checksums()? == *state.admission.index_checksums(),
        "the trade-id index differs from the certified checksums"
    );
    Ok(())
}
