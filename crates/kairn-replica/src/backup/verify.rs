//! Completes a copy of the snapshot and the history, and proves that a replica can start from it.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kairn_ledger::{SignatureCheck, prepare_entries};
use kairn_protocol::{BatchId, CertificateChain, Digest, EventBuffer, Genesis};
use kairn_storage::{History, HistoryOptions, Snapshot, SnapshotStore};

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
}

pub(super) struct VerifiedCopy {
    pub store: SnapshotStore,
    /// It is not published.
    pub snapshot: Option<Snapshot>,
    pub summary: BackupSummary,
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
        Self { genesis, backup, offer, log_pages, start_time_ms, previous }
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
        self.copy_history(source, &directory.join("history"), &state, on_progress).await?;
        self.replay_log(&mut state)?;
        let chain = state.admission.chain();
        if let Some(previous) = self.previous {
            ensure!(chain.batch_id >= previous.settled_batch, describe_fork(previous));
        }
        let summary = BackupSummary {
            start_time_ms: self.start_time_ms,
            last_index: self.offer.last_index,
            settled_batch: chain.batch_id,
            settled_digest: chain.digest,
            accepted_trade_count: state.admission.accepted_trade_count(),
        };
        Ok(VerifiedCopy { store, snapshot, summary })
    }

    async fn copy_history(
        &self,
        source: &impl FileSource,
        directory: &Path,
        state: &LedgerState,
        on_progress: &mut impl FnMut(BatchId, BatchId),
    ) -> anyhow::Result<()> {
        let (environment, last_batch) =
            (&self.backup.environment, state.admission.chain().batch_id);
        let options = HistoryOptions::default();
        let history = History::open(environment, directory, options, last_batch, state.index)?;
        let handle = history.get_handle();
        let (mut chain, mut index) = (CertificateChain::new(self.genesis), 0);
        for batch_id in (1..=last_batch.0).map(BatchId) {
            on_progress(batch_id, last_batch);
            let mut append_chunk = async || {
                match handle.verify_chunk(batch_id) {
                    Err(error) if error.is_missing() => {
                        let read_chunk = |offset| source.read_chunk(batch_id, offset);
                        let import = download_chunk(&handle, batch_id, read_chunk).await?;
                        handle.finish_imports(vec![import])?;
                    }
                    result => result?,
                }
                let chunk = handle.open_chunk(batch_id)?;
                ensure!(chunk.get_after_index() == index, "it does not follow log index {index}");
                (chain, index) =
                    (chain.verify_next(&chunk.read_certificate()?)?, chunk.get_through_index());
                Ok(())
            };
            append_chunk().await.with_context(|| format!("the history of batch {batch_id}"))?;
            self.check_previous(&chain)?;
        }
        ensure!(
            chain == *state.admission.chain() && index == state.index,
            "the snapshot of batch {last_batch} does not continue the history in {}",
            directory.display()
        );
        Ok(())
    }

    fn replay_log(&self, state: &mut LedgerState) -> anyhow::Result<()> {
        let LedgerState { admission, settlement, trade_index, .. } = state;
        let mut events = EventBuffer::default();
        let mut indexes = self.offer.get_log_range();
        for digest in self.log_pages {
            let (mut entry_indexes, mut entries) = (Vec::new(), Vec::new());
            for record in self.backup.read_log_page(*digest)? {
                let (index, payload) = record.decode_entry()?;
                ensure!(indexes.next() == Some(index), "log entry {index} is out of order");
                if let Some(payload) = payload {
                    entry_indexes.push(index);
                    entries.push(kairn_gateway::decode_entry(&payload)?.0);
                }
            }
            let entries = prepare_entries(entries, admission.directory(), SignatureCheck::Verify);
            for (index, entry) in entry_indexes.into_iter().zip(entries) {
                let matches = trade_index.lookup(entry.lookups())?;
                let output =
                    admission.apply(index, entry, &matches, |keys| trade_index.lookup(keys))?;
                trade_index.insert(&output.new_records)?;
                trade_index.drop_dates_before(admission.index_floor());
                events.clear();
                settlement.apply(output.admitted, &mut events, &mut |_| {})?;
                self.check_previous(admission.chain())?;
            }
        }
        ensure!(indexes.is_empty(), "log entries {indexes:?} are absent");
        Ok(())
    }

    fn check_previous(&self, chain: &CertificateChain) -> anyhow::Result<()> {
        if let Some(previous) = self.previous.filter(|it| it.settled_batch == chain.batch_id) {
            ensure!(previous.settled_digest == chain.digest, describe_fork(previous));
        }
        Ok(())
    }
}

pub(super) fn describe_fork(previous: &BackupSummary) -> String {
    format!(
        "the replica does not continue this backup, which ends at log index {} and batch {}; \
         after a restore, back up into a new directory",
        previous.last_index, previous.settled_batch
    )
}
