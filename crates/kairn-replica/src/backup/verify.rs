//! Completes a copy of the snapshot and the history, and proves that a replica can start from it.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_consensus::LogRecord;
use kairn_ledger::{SignatureCheck, prepare_entries};
use kairn_protocol::{
    BatchId, CertificateChain, Digest, EventBuffer, Genesis, HistoryEpochId, LogIndex, ReplicaId,
};
use kairn_storage::{Chunk, ChunkImport, Snapshot, SnapshotStore, StorageError, prepare_directory};

use super::{
    BackupOffer, BackupSummary,
    directory::{BackupDirectory, BackupManifest},
};
use crate::{
    Tuning,
    durability::download_chunk,
    snapshot::{LedgerState, copy_snapshot, load_state, verify_snapshot},
};

/// Supplies the files that a copy lacks. Each read returns the next bytes from `offset`.
pub(super) trait FileSource {
    async fn read_snapshot_file(&self, digest: Digest, offset: u64) -> anyhow::Result<Bytes>;
    async fn read_chunk(&self, batch_id: BatchId, offset: u64) -> anyhow::Result<Bytes>;
}

/// What one copy is made of, and checked against.
pub(super) struct CopyPlan<'a> {
    pub genesis: &'a Genesis,
    /// Holds the log pages.
    pub backup: &'a BackupDirectory,
    pub offer: &'a BackupOffer,
    pub log_pages: &'a [Digest],
    pub start_time_ms: u64,
    /// An earlier backup, whose last certificate the copy must include.
    pub previous: Option<&'a BackupSummary>,
    /// The history epoch of the last entry of `previous`, if it is known.
    pub previous_epoch: Option<HistoryEpochId>,
    /// An earlier backup may need the intact chunks up to this batch, so they are never replaced.
    pub last_protected_batch: BatchId,
}

pub(super) struct VerifiedCopy {
    pub store: SnapshotStore,
    /// It is not published.
    pub snapshot: Option<Snapshot>,
    /// The snapshot's batch. The copy needs no later chunk.
    pub last_chunk: BatchId,
    pub summary: BackupSummary,
    /// The ledger's replicas at the end of the log.
    pub replica_ids: BTreeSet<ReplicaId>,
}

impl<'a> CopyPlan<'a> {
    /// Returns the plan that reproduces a finished backup.
    pub fn from_manifest(
        genesis: &'a Genesis,
        backup: &'a BackupDirectory,
        manifest: &'a BackupManifest,
    ) -> Self {
        let BackupManifest { offer, log_pages, summary } = manifest;
        let (start_time_ms, previous) = (summary.start_time_ms, Some(summary));
        Self {
            genesis,
            backup,
            offer,
            log_pages,
            start_time_ms,
            previous,
            previous_epoch: None,
            last_protected_batch: BatchId(u64::MAX),
        }
    }

    /// Fills `directory` from `source`, reading only what is absent or damaged there. It checks
    /// every byte, the certificate chain from the genesis, the snapshot's signatures, and that the
    /// log replays to the certified results. `on_progress` takes a batch and the last batch.
    pub async fn copy_and_verify(
        &self,
        source: &impl FileSource,
        directory: &Path,
        on_progress: &mut impl FnMut(BatchId, BatchId),
    ) -> anyhow::Result<VerifiedCopy> {
        let environment = &self.backup.environment;
        let store = SnapshotStore::open(environment, &directory.join("snapshots"))?;
        let read_file = |digest, offset| source.read_snapshot_file(digest, offset);
        let snapshot = match self.offer.snapshot.clone() {
            Some(manifest) => Some(copy_snapshot(&store, manifest, read_file).await?),
            None => None,
        };
        let mut state =
            load_state(environment, &Tuning::default(), self.genesis, &store, snapshot.as_ref())?;
        if let Some(snapshot) = &snapshot {
            verify_snapshot(snapshot, &state, self.genesis.compute_network_id())?;
        }
        let snapshot_end = (state.admission.chain().clone(), state.index);
        // The replay finds most forks, so it precedes any change of the history.
        self.check_previous(snapshot_end.0.batch_id, snapshot_end.0.digest)?;
        self.replay_log(&mut state)?;
        let chain = state.admission.chain();
        if let Some(previous) = self.previous {
            let epochs = state.admission.history_epochs();
            let is_abandoned = |epoch_id| {
                epochs.iter().any(|it| it.id > epoch_id && it.first_index <= previous.last_index)
            };
            ensure!(
                chain.batch_id >= previous.settled_batch
                    && !self.previous_epoch.is_some_and(is_abandoned),
                describe_fork(previous)
            );
        }
        let history_directory = directory.join("history");
        self.copy_history(source, &history_directory, &snapshot_end, on_progress).await?;
        self.verify_certificates(&history_directory, &snapshot_end.0)?;
        let summary = BackupSummary {
            // The local clock may be ahead, but a majority of the replicas' clocks set the ledger's.
            start_time_ms: self.start_time_ms.min(state.admission.time_ms()),
            last_index: self.offer.last_index,
            settled_batch: chain.batch_id,
            settled_digest: chain.digest,
            accepted_trade_count: state.admission.accepted_trade_count(),
        };
        let replica_ids = collect_replica_ids(&state);
        let last_chunk = snapshot_end.0.batch_id;
        Ok(VerifiedCopy { store, snapshot, last_chunk, summary, replica_ids })
    }

    /// Follows the digests back from `snapshot_end`, a chain and its log index, so that each chunk is
    /// checked before it is written.
    async fn copy_history(
        &self,
        source: &impl FileSource,
        directory: &Path,
        snapshot_end: &(CertificateChain, LogIndex),
        on_progress: &mut impl FnMut(BatchId, BatchId),
    ) -> anyhow::Result<()> {
        let (environment, last_batch) = (&self.backup.environment, snapshot_end.0.batch_id);
        prepare_directory(environment, directory)?;
        let mut expected_end = (snapshot_end.0.digest, snapshot_end.1);
        for batch_id in (1..=last_batch.0).rev().map(BatchId) {
            on_progress(BatchId(last_batch.0 + 1 - batch_id.0), last_batch);
            self.check_previous(batch_id, expected_end.0)?;
            let copy = self.copy_chunk(source, directory, batch_id, expected_end).await;
            expected_end = copy.with_context(|| format!("the history of batch {batch_id}"))?;
        }
        ensure!(expected_end == (Digest::ZERO, 0), "the history does not start at the genesis");
        Ok(())
    }

    /// Returns the end of the previous chunk: its settlement digest and its log index.
    async fn copy_chunk(
        &self,
        source: &impl FileSource,
        directory: &Path,
        batch_id: BatchId,
        expected_end: (Digest, LogIndex),
    ) -> anyhow::Result<(Digest, LogIndex)> {
        let environment = &self.backup.environment;
        let find_start = |chunk: &Chunk| {
            let result = chunk.read_certificate()?.result;
            let is_expected = (result.compute_digest(), chunk.get_through_index()) == expected_end;
            Ok(is_expected.then_some((result.previous_digest, chunk.get_after_index())))
        };
        let stored = Chunk::open(environment, directory, batch_id);
        match stored.and_then(|chunk| chunk.verify().and_then(|()| find_start(&chunk))) {
            Ok(Some(start)) => return Ok(start),
            Ok(None) => ensure!(
                batch_id > self.last_protected_batch,
                "{} has another history; after a restore, back up into a new directory",
                directory.display()
            ),
            Err(error @ StorageError::UnsupportedVersion { .. }) => return Err(error.into()),
            Err(_) => {}
        }
        let import = ChunkImport::create(environment, directory, batch_id)?;
        let import = download_chunk(import, |offset| source.read_chunk(batch_id, offset)).await?;
        let start =
            find_start(import.get_chunk())?.context("the next batch does not continue it")?;
        import.publish()?;
        Ok(start)
    }

    /// Checks the signatures from the genesis to `expected_chain`.
    fn verify_certificates(
        &self,
        directory: &Path,
        expected_chain: &CertificateChain,
    ) -> anyhow::Result<()> {
        let mut chain = CertificateChain::new(self.genesis);
        for batch_id in (1..=expected_chain.batch_id.0).map(BatchId) {
            let chunk = Chunk::open(&self.backup.environment, directory, batch_id)?;
            let next = chain.verify_next(&chunk.read_certificate()?);
            chain = next.with_context(|| format!("the history of batch {batch_id}"))?;
        }
        ensure!(
            chain == *expected_chain,
            "the snapshot of batch {} does not continue the history in {}",
            chain.batch_id,
            directory.display()
        );
        Ok(())
    }

    fn replay_log(&self, state: &mut LedgerState) -> anyhow::Result<()> {
        let mut indexes = self.offer.get_log_range();
        for digest in self.log_pages {
            let records = self.backup.read_log_page(*digest)?;
            replay_page(state, records, &mut indexes, |chain| {
                self.check_previous(chain.batch_id, chain.digest)
            })?;
        }
        ensure!(indexes.is_empty(), "log entries {indexes:?} are absent");
        Ok(())
    }

    fn check_previous(&self, batch_id: BatchId, digest: Digest) -> anyhow::Result<()> {
        if let Some(previous) = self.previous.filter(|it| it.settled_batch == batch_id) {
            ensure!(previous.settled_digest == digest, describe_fork(previous));
        }
        Ok(())
    }
}

/// Applies `records`, which must have the next of `indexes`, and calls `check_chain` after each entry.
pub(super) fn replay_page(
    state: &mut LedgerState,
    records: Vec<LogRecord>,
    indexes: &mut impl Iterator<Item = LogIndex>,
    check_chain: impl Fn(&CertificateChain) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let LedgerState { admission, settlement, trade_index, .. } = state;
    let mut events = EventBuffer::default();
    let (mut entry_indexes, mut entries) = (Vec::new(), Vec::new());
    for record in records {
        let (index, payload) = record.decode_entry()?;
        ensure!(indexes.next() == Some(index), "log entry {index} is out of order");
        if let Some(payload) = payload {
            entry_indexes.push(index);
            entries.push(kairn_gateway::decode_entry(&payload)?.0);
        }
    }
    let entries = prepare_entries(entries, admission.directory(), SignatureCheck::Verify);
    for (index, mut entry) in entry_indexes.into_iter().zip(entries) {
        if admission.find_awaited_close(&entry).is_some() {
            let totals = settlement.get_final_totals();
            entry
                .set_final_totals(totals.context("a batch settles before its funding has closed")?);
        }
        let matches = trade_index.lookup(entry.lookups())?;
        let output = admission.apply(index, entry, &matches, |keys| trade_index.lookup(keys))?;
        trade_index.insert(&output.new_records)?;
        trade_index.drop_dates_before(admission.index_floor());
        events.clear();
        settlement.apply(output.admitted, &mut events, &mut |_| {})?;
        check_chain(admission.chain())?;
    }
    Ok(())
}

pub(super) fn collect_replica_ids(state: &LedgerState) -> BTreeSet<ReplicaId> {
    state.admission.directory().list_replica_keys().iter().map(|it| it.id).collect()
}

pub(super) fn describe_fork(previous: &BackupSummary) -> String {
    format!(
        "the replica does not continue this backup, which ends at log index {} and batch {}; \
         after a restore, back up into a new directory",
        previous.last_index, previous.settled_batch
    )
}
