//! The checks that precede a change of the replica set.

use anyhow::{bail, ensure};
use kairn_client::Client;
use kairn_protocol::{
    Answer, BatchId, Query, ReplicaId, ReplicaInfo, ReplicaSetView, StorageStatus, count_copies,
    partition_batches,
};

use crate::{
    commands::status::{NetworkStatus, ReplicaEntry, fetch_replicas, query_replicas},
    output::format_list,
};

/// The codes of the outages during which no batch closes, so that the signers cannot change.
const IDLE_OUTAGE_CODES: [&str; 3] = ["paused", "not_scheduled", "schedule_ahead"];

/// The ledger's replicas, and what each reports.
pub(super) struct ReplicaSet {
    pub replicas: Vec<ReplicaInfo>,
    pub status: NetworkStatus,
    /// With the addresses at which the client calls them, which may be newer than the ledger's.
    called_replicas: Vec<ReplicaInfo>,
    view: ReplicaSetView,
}

impl ReplicaSet {
    /// Fails if the ledger cannot be read, because the network file may list other replicas.
    pub async fn fetch(client: &Client) -> anyhow::Result<Self> {
        let replicas = fetch_replicas(client).await?;
        let Answer::ReplicaSet(view) = client.query(&Query::ReplicaSet).await? else {
            anyhow::bail!("the replica did not answer with its replica set");
        };
        Ok(Self {
            status: query_replicas(client, replicas.clone()).await,
            called_replicas: client.list_replicas(),
            replicas,
            view,
        })
    }

    /// Returns whether the ledger has `new` instead of `old`.
    pub fn is_replaced(&self, old: ReplicaId, new: &ReplicaInfo) -> bool {
        self.replicas.contains(new)
            && self.replicas.iter().all(|replica| replica.id != old)
            && self.is_removed(old)
    }

    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.view.removed_replicas.contains(&id)
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct MajorityGuard {
    /// Proceed even if the replicas that serve now would be no majority afterwards, of the replicas
    /// or of an unsettled batch's signers, or if no batch can close. Settlement may then stop
    #[arg(long)]
    force: bool,
}

#[derive(Debug, clap::Args)]
pub(super) struct HistoryGuard {
    /// Proceed even if the removed replica may have history that no majority of the resulting
    /// replicas has. History that only it has is then lost
    #[arg(long)]
    allow_history_loss: bool,
}

impl MajorityGuard {
    /// Returns the resulting number of replicas.
    pub fn check_change(
        &self,
        set: &ReplicaSet,
        removed: Option<ReplicaId>,
        added: Option<&ReplicaInfo>,
    ) -> anyhow::Result<usize> {
        let replicas: Vec<_> =
            set.status.replicas.iter().filter(|it| Some(it.id) != removed).collect();
        let is_growing = added.is_some_and(|added| replicas.iter().all(|it| it.id != added.id));
        let replica_count = replicas.len() + usize::from(is_growing);
        if self.force {
            return Ok(replica_count);
        }
        // The ledger rejects such a removal, so the messages below must not recommend --force.
        for signers in set.view.signer_sets.iter().filter(|_| removed.is_some()) {
            let remaining_count = replicas.iter().filter(|it| signers.contains(&it.id)).count();
            ensure!(
                remaining_count > signers.len() / 2,
                "an unsettled batch needs the signatures of a majority of replicas {}, and only \
                 {remaining_count} of them would remain; add a replica first, or wait until an \
                 earlier change is complete",
                format_list(signers)
            );
        }
        // The others cannot reach a replica that still runs at its old address.
        let is_moving = |replica: &ReplicaEntry| {
            replica_count > 1
                && added.is_some_and(|it| {
                    it.id == replica.id
                        && it.address != replica.address
                        && !set.called_replicas.contains(it)
                })
        };
        let serving =
            replicas.iter().filter(|replica| replica.is_caught_up() && !is_moving(replica));
        let serving: Vec<_> = serving.map(|replica| replica.id).collect();
        ensure!(
            serving.len() > replica_count / 2,
            "only {} of the resulting {replica_count} replicas serve now, which is no majority; \
             repair a replica first, or pass --force",
            serving.len()
        );
        for signers in &set.view.signer_sets {
            let serving_count = signers.iter().filter(|id| serving.contains(id)).count();
            ensure!(
                serving_count > signers.len() / 2,
                "an unsettled batch needs the signatures of a majority of replicas {}, and only \
                 {serving_count} of them would serve; repair a replica first, wait until an earlier \
                 change is complete, or pass --force",
                format_list(signers)
            );
        }
        let is_signer = |id: &ReplicaId| set.view.signer_sets.iter().any(|it| it.contains(id));
        let mut outages = set.status.problems.iter().filter(|problem| problem.is_outage);
        if let Some(removed) = removed.filter(is_signer)
            && let Some(outage) = outages.find(|it| IDLE_OUTAGE_CODES.contains(&it.code.as_str()))
        {
            bail!(
                "replica {removed} stays a signer until two more batches have settled, so the network \
                 would tolerate fewer failures than its replicas suggest; let batches close first, or \
                 pass --force. {}",
                outage.message
            );
        }
        Ok(replica_count)
    }
}

impl HistoryGuard {
    /// A removed replica that does not answer may have any batch. A remaining one counts only once
    /// it has caught up, because it may have missed a restore.
    pub fn check_removal(
        &self,
        replicas: &[ReplicaEntry],
        removed: ReplicaId,
        resulting_count: usize,
    ) -> anyhow::Result<()> {
        let Some(entry) = replicas.iter().find(|it| it.id == removed) else { return Ok(()) };
        let others = replicas.iter().filter(|it| it.id != removed && it.is_caught_up());
        let remaining: Vec<_> = others.flat_map(|it| &it.storage).collect();
        let is_damaged = |storage: &StorageStatus| storage.snapshot_error.is_some();
        ensure!(
            self.allow_history_loss
                || entry.storage.as_ref().is_some_and(is_damaged)
                || remaining.is_empty()
                || !remaining.iter().copied().all(is_damaged),
            "without replica {removed}, every serving replica has a damaged snapshot, and none could \
             rebuild its state; repair one first, or pass --allow-history-loss"
        );
        let all: Vec<_> = replicas.iter().flat_map(|it| &it.storage).collect();
        let settled = replicas.iter().flat_map(|it| &it.status).map(|it| it.pipeline.last_settled);
        for batches in partition_batches(&all, settled.max().unwrap_or_default()) {
            let (first, last) = (BatchId(batches.start), batches.end - 1);
            let copy_count = count_copies(&remaining, first);
            let is_needed = copy_count <= resulting_count as u64 / 2
                && entry.storage.as_ref().is_none_or(|storage| storage.has_copy(first));
            ensure!(
                self.allow_history_loss || !is_needed,
                "without replica {removed}, only {copy_count} of the resulting {resulting_count} \
                 replicas report the history of batches {first} to {last}; wait until `kairn status` \
                 shows a majority of copies on the others, or pass --allow-history-loss"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_replica_with_an_intact_snapshot_is_not_removed() {
        let replicas = [1, 2, 3].map(|id| {
            let mut entry = ReplicaEntry::default();
            let snapshot_error = (id != 3).then(|| "a file is corrupt".to_owned());
            entry.id = ReplicaId(id);
            entry.storage =
                Some(StorageStatus { is_caught_up: true, snapshot_error, ..Default::default() });
            entry
        });
        let guard = HistoryGuard { allow_history_loss: false };
        let is_allowed = [2, 3].map(|id| guard.check_removal(&replicas, ReplicaId(id), 3).is_ok());
        assert_eq!(is_allowed, [true, false]);
    }
}
