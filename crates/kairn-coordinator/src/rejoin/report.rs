//! What a replica tells a peer that rejoins, and what that peer is configured to accept.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{LogIndex, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::active_set::get_replica_sets;

/// The terms of history epoch `n` start at `n` times this.
const TERMS_PER_EPOCH: u64 = 1_000_000;
/// The lowest epoch after the first, which is 0. Lower terms all belong to the first.
pub(super) const MIN_LATER_EPOCH: u64 = 1_000_000;

/// Returns the history epoch of `term`: 0, or the Unix time in seconds of a start after a loss.
///
/// No leader is elected until a majority has stored its term. Every leader after such a start
/// therefore knows of it, whichever replicas crash before the ledger does.
pub fn compute_epoch(term: u64) -> u64 {
    Some(term / TERMS_PER_EPOCH).filter(|epoch| *epoch >= MIN_LATER_EPOCH).unwrap_or(0)
}

/// A candidacy. Ballots are totally ordered, and each has at most one leader.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub term: u64,
    pub candidate: ReplicaId,
}

impl Ballot {
    /// Returns the lowest ballot of history `epoch`. It has no leader.
    pub fn from_epoch(epoch: u64) -> Self {
        Self { term: epoch.saturating_mul(TERMS_PER_EPOCH), candidate: ReplicaId(0) }
    }
}

/// The id of a log entry. The order is Raft's "more up to date".
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    pub ballot: Ballot,
    pub index: LogIndex,
}

impl LogId {
    /// The first membership entry, which every genesis replica writes for itself.
    pub const GENESIS: Self =
        Self { ballot: Ballot { term: 0, candidate: ReplicaId(0) }, index: 0 };
}

/// A replica's answer to a poll. It must be read after the poll was sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// A random number that identifies the process.
    pub incarnation: u64,
    pub vote: Ballot,
    /// Includes entries that are not durable yet, because a leader sends those to followers.
    pub last_log_id: Option<LogId>,
    /// The newest membership in the log: one set, two if joint, those of [`ActiveSet::to_voter_sets`], or none if
    /// the log is empty.
    pub voter_sets: Vec<BTreeSet<ReplicaId>>,
    /// The learners of that membership. They travel beside the encoded report.
    #[serde(skip)]
    pub learners: BTreeSet<ReplicaId>,
    /// The replica started from an empty or corrupt disk and has not rejoined since.
    pub has_lost_disk: bool,
    /// The cluster may once have had a log, so this replica's empty log is not a new cluster's.
    pub has_abandoned_log: bool,
    /// The replica leads, and a majority has acknowledged it recently.
    pub is_active_leader: bool,
    /// The replica has the permission to lose a majority, and has not rejoined. It travels like `learners`.
    #[serde(skip)]
    pub is_lost_majority_allowed: bool,
    /// The replica's [`RejoinConfig::lost_replicas`]. They travel like `learners`.
    #[serde(skip)]
    pub lost_replicas: BTreeSet<ReplicaId>,
    /// The ledger's replicas as of `last_log_id`, or none if they are unknown. They travel like `learners`.
    #[serde(skip)]
    pub ledger_replicas: BTreeSet<ReplicaId>,
    /// The replica follows the rules of the active set, which 0.6.0 does not. It travels like `learners`.
    #[serde(skip)]
    pub supports_active_set: bool,
}

impl Report {
    /// Returns the number of voters, unless the membership is joint or the log is empty.
    fn count_voters(&self) -> Option<usize> {
        match get_replica_sets(&self.voter_sets) {
            [voters] => Some(voters.len()),
            _ => None,
        }
    }

    /// Returns whether this log's only voter has continued it, in the epoch in which `other` shows
    /// that more voters had joined. Raft's order of logs does not hold between two such branches.
    pub(super) fn is_fork_of(&self, other: &Self) -> bool {
        self.count_voters() == Some(1)
            && other.has_grown_in_epoch(self.get_log_epoch())
            && self.last_log_id >= other.last_log_id
    }

    /// Returns whether this log ends in `epoch`, and shows that a second voter was committed.
    pub fn has_grown_in_epoch(&self, epoch: u64) -> bool {
        self.count_voters() > Some(1) && self.get_log_epoch() == epoch
    }

    pub(super) fn get_log_epoch(&self) -> u64 {
        self.last_log_id.map_or(0, |log_id| compute_epoch(log_id.ballot.term))
    }

    pub(super) fn is_intact_before(&self, epoch: u64) -> bool {
        !self.has_lost_disk && compute_epoch(self.vote.term) < epoch
    }

    /// Returns whether a voter of this log is intact and in an epoch before `epoch`, and a majority may
    /// have been: such voters, those that have lost their disks, and `lost_replicas`.
    ///
    /// Either they are on old disks, or `epoch` is of a rehearsal or of an abandoned restore. No report
    /// tells which. `reports` must have been read after some log had reached `epoch`.
    pub(super) fn has_divergent_history(
        &self,
        epoch: u64,
        reports: &BTreeMap<ReplicaId, &Report>,
        lost_replicas: &BTreeSet<ReplicaId>,
    ) -> bool {
        let Some(voters) = get_replica_sets(&self.voter_sets).first() else { return false };
        let is_earlier = |id| reports.get(id).is_some_and(|it| it.is_intact_before(epoch));
        let is_lost =
            |id| reports.get(id).map_or(lost_replicas.contains(id), |it| it.has_lost_disk);
        voters.iter().any(is_earlier)
            && voters.iter().filter(|id| is_earlier(id) || is_lost(id)).count() > voters.len() / 2
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RejoinConfig {
    pub replica_id: ReplicaId,
    pub genesis_voters: BTreeSet<ReplicaId>,
    /// The replicas of the configuration that are not in the genesis, and not known to be removed.
    pub added_replicas: BTreeSet<ReplicaId>,
    /// Replicas that the operator declares permanently dead. Each counts as a lost disk.
    pub lost_replicas: BTreeSet<ReplicaId>,
    pub restored_replicas: Option<RestoredReplicas>,
}

/// The ledger's replicas as of the entry `log_id`, at which a backup or a surviving log ends. Raft's membership may
/// still lack a new replica there, or have a removed one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoredReplicas {
    pub log_id: LogId,
    pub ids: BTreeSet<ReplicaId>,
}

impl RestoredReplicas {
    /// Returns the ids if `restored` is of a log that ends at `last_log_id`, and otherwise none.
    pub fn find_ids(restored: Option<&Self>, last_log_id: Option<LogId>) -> BTreeSet<ReplicaId> {
        let restored = restored.filter(|it| Some(it.log_id) == last_log_id);
        restored.map(|it| it.ids.clone()).unwrap_or_default()
    }
}
