//! Rejoin: when a restarted replica may take part in Raft again.
//!
//! A replica cannot tell a current disk from an old one, so it may have forgotten votes that it
//! granted and entries that it acknowledged. It therefore refuses all Raft messages until it has
//! [`Floors`] that bound both. There are two sources:
//!
//! - A leader commits an entry for this process's request ([`Rejoin::handle_floors`]).
//! - Every other voter answers two consecutive polls from an unchanged process
//!   ([`Rejoin::handle_poll`]). This is how a whole cluster starts. A reduced [active set](crate::active_set)
//!   excuses the replicas that it has omitted.
//!
//! The caller persists the vote floor and then accepts appends. The replica votes and campaigns
//! only once its durable log reaches the log floor. If there is no leader to fill the log, the
//! caller copies it from [`PollOutcome::copy_source`].
//!
//! An old disk also has an old set of voters, which may be a minority of the current one. The polls
//! then include [`RejoinConfig::added_replicas`].
//!
//! The rule is safe while, for every committed entry, only a minority has lost it. After the loss
//! of a majority, the operator can allow a start in a new history epoch ([`compute_epoch`]).

mod report;

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::ReplicaId;
use serde::{Deserialize, Serialize};

use self::report::MIN_LATER_EPOCH;
pub use self::report::{Ballot, LogId, RejoinConfig, Report, RestoredReplicas, compute_epoch};
use crate::{
    active_set::{ActiveSet, get_replica_sets, list_inactive_replicas},
    promotion::find_promoted_voters,
};

/// Upper bounds on what earlier processes of this replica have promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floors {
    pub vote: Ballot,
    pub log: LogId,
}

impl Floors {
    /// Returns whether `vote` is of a later history epoch. A replica with such a vote must not take a
    /// leader's floors: it would depose that leader, and move a cluster that has lost nothing into its epoch.
    pub fn is_before_epoch_of(&self, vote: Ballot) -> bool {
        compute_epoch(self.vote.term) < compute_epoch(vote.term)
    }
}

/// Why a poll gave no floors.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Blocker {
    #[error("no leader is available, and replicas {0:?} do not answer")]
    MissingReports(Vec<u64>),
    #[error("waiting for the second poll")]
    Unconfirmed,
    #[error(
        "replicas {0:?}, a majority, have lost their disks, so committed entries may be missing; \
         restore their disks, or accept the loss with `kairn restore --allow-lost-majority`"
    )]
    LostMajority(Vec<u64>),
    #[error(
        "lost_replicas leaves no majority of the voters, and replicas {0:?} do not vote yet; start the \
         lost voters and unlist them, or accept the loss with `kairn restore --allow-lost-majority` on \
         every remaining replica"
    )]
    UnpromotedLearners(Vec<u64>),
    #[error("waiting until replicas {0:?} accept the loss too, with the same lost_replicas")]
    MissingPermissions(Vec<u64>),
    #[error(
        "this replica's log continues with it as the only voter, but the log of replica {0} has more \
         voters; if that replica was removed, install the newest network.toml; otherwise move the \
         data directory away, keep it as evidence, and start again"
    )]
    Forked(ReplicaId),
    #[error(
        "the log of replica {0} is from a restore that other voters lack; if that was a rehearsal, or a \
         later restore left that replica out, move its data directory away; otherwise the others have \
         missed a restore, so move away each data directory from before it"
    )]
    RivalEpochs(ReplicaId),
}

/// What the caller must do after a poll that gave floors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PollOutcome {
    /// The log floor is [`LogId::GENESIS`] and the own log is empty: write the genesis entry.
    pub must_write_genesis: bool,
    /// The own log is below the floor and there is no leader: copy the log from this replica.
    pub copy_source: Option<ReplicaId>,
}

/// The Rejoin state of one process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rejoin {
    config: RejoinConfig,
    /// The incarnation and the log's epoch in each answer to the previous poll.
    previous_reports: BTreeMap<ReplicaId, (u64, u64)>,
    floors: Option<Floors>,
    is_rejoined: bool,
    /// The lowest epoch that a start after a lost majority would begin, if one is allowed.
    allowed_epoch: Option<u64>,
    has_accepted_loss: bool,
}

impl Rejoin {
    pub fn new(config: RejoinConfig) -> Self {
        Self {
            config,
            previous_reports: BTreeMap::new(),
            floors: None,
            is_rejoined: false,
            allowed_epoch: None,
            has_accepted_loss: false,
        }
    }

    /// Lets the first floors come from the best remaining log although a majority of disks is lost.
    /// `time_ms`, the current Unix time, distinguishes the new epoch from those of the lost disks.
    pub fn allow_lost_majority(&mut self, time_ms: u64) {
        self.allowed_epoch = Some(MIN_LATER_EPOCH.max(time_ms / 1000));
    }

    pub fn get_config(&self) -> &RejoinConfig {
        &self.config
    }

    pub fn has_accepted_loss(&self) -> bool {
        self.has_accepted_loss
    }

    pub fn get_floors(&self) -> Option<Floors> {
        self.floors
    }

    /// Returns whether the replica may campaign and answer members.
    pub fn is_rejoined(&self) -> bool {
        self.is_rejoined
    }

    /// Makes the next poll the first of two.
    pub fn forget_polls(&mut self) {
        self.previous_reports.clear();
    }

    /// Returns whether a request for `ballot` may be passed to Raft, which applies its own rules.
    pub fn may_grant_vote(&self, ballot: Ballot) -> bool {
        self.is_rejoined && self.floors.is_some_and(|floors| ballot > floors.vote)
    }

    /// Takes floors from a leader's commit or a poll.
    ///
    /// Any one log floor is sufficient, so the lowest is kept. Keeping the first would stall if its
    /// only holder lost it, and keeping the newest would chase a busy leader indefinitely.
    pub fn handle_floors(&mut self, floors: Floors) {
        let previous = self.floors.unwrap_or(floors);
        self.floors = Some(Floors {
            vote: previous.vote.max(floors.vote),
            log: previous.log.min(floors.log),
        });
    }

    /// Takes the answers to one poll, which was sent after the previous poll ended.
    ///
    /// Answers are read at different times, so a single poll can miss a promise that moves from a
    /// replica not yet read to one already read. Unchanged incarnations prove that no replica lost
    /// anything between the two polls.
    pub fn handle_poll(
        &mut self,
        own_report: &Report,
        peer_reports: &BTreeMap<ReplicaId, Report>,
    ) -> Result<PollOutcome, Blocker> {
        let summaries =
            peer_reports.iter().map(|(&id, it)| (id, (it.incarnation, it.get_log_epoch())));
        let previous = std::mem::replace(&mut self.previous_reports, summaries.collect());
        let own_id = self.config.replica_id;
        let mut reports: BTreeMap<_, _> =
            peer_reports.iter().map(|(&id, report)| (id, report)).collect();
        reports.insert(own_id, own_report);
        if let Some((&witness, _)) = reports.iter().find(|(_, it)| own_report.is_fork_of(it)) {
            return Err(Blocker::Forked(witness));
        }
        for (&id, report) in &reports {
            let epoch = match previous.get(&id) {
                Some(&(_, epoch)) => epoch.min(report.get_log_epoch()),
                // Before the first floors, the own log has not changed since the poll was sent.
                None if id == own_id && self.floors.is_none() => report.get_log_epoch(),
                None => continue,
            };
            // The two histories may have other voters.
            let earlier_reports = reports.values().filter(|it| it.is_intact_before(epoch));
            let lost_replicas = &self.config.lost_replicas;
            if earlier_reports
                .chain([report])
                .any(|it| it.has_divergent_history(epoch, &reports, lost_replicas))
            {
                return Err(Blocker::RivalEpochs(id));
            }
        }
        let is_in_history = |(_, report): &(&ReplicaId, &&Report)| {
            !reports.values().any(|other| report.is_fork_of(other))
        };
        let sources: BTreeMap<_, _> =
            reports.iter().filter(is_in_history).map(|(&id, &report)| (id, report)).collect();
        let (&best_id, best) =
            sources.iter().max_by_key(|(_, report)| report.last_log_id).expect("own report exists");
        let log_floor = best.last_log_id.unwrap_or(LogId::GENESIS);
        // A replica that must copy the best log cannot have replayed it.
        let has_replayed =
            |it: &&&Report| it.last_log_id == Some(log_floor) && !it.ledger_replicas.is_empty();
        if let Some(report) = sources.values().find(has_replayed) {
            let ids = report.ledger_replicas.clone();
            self.config.restored_replicas = Some(RestoredReplicas { log_id: log_floor, ids });
        }
        let voter_sets = match get_replica_sets(&best.voter_sets) {
            [] => std::slice::from_ref(&self.config.genesis_voters),
            voter_sets => voter_sets,
        };

        let mut required: BTreeSet<_> = voter_sets.iter().flatten().collect();
        let later: Vec<_> =
            self.config.added_replicas.iter().filter(|id| !required.contains(id)).collect();
        // If a majority may be lost, any added replica may have the best log. That holds for the polls after
        // an accepted loss too, because they can lower the log floor.
        let may_accept_loss =
            self.has_accepted_loss || (self.allowed_epoch.is_some() && self.floors.is_none());
        let is_log_empty = log_floor == LogId::GENESIS;
        // Only a new epoch can then have a leader, and a learner may have the best log.
        let promoted_voters = find_promoted_voters(best, &self.config);
        if later.len() >= required.len() || may_accept_loss || is_log_empty {
            required.extend(later);
        } else if promoted_voters.is_none() && later.is_empty() {
            // With added replicas, the polled ones may be a minority of the current membership.
            let omitted = list_omitted_replicas(best, &reports);
            required.retain(|id| !omitted.contains(id));
        }
        required.extend(promoted_voters.iter().flatten());
        required.retain(|&&id| id != own_id && !self.config.lost_replicas.contains(&id));
        let missing: Vec<_> =
            required.iter().filter(|id| !reports.contains_key(id)).map(|id| id.0).collect();
        if !missing.is_empty() {
            return Err(Blocker::MissingReports(missing));
        }
        let is_unconfirmed = |id| previous.get(id).map(|it| it.0) != Some(reports[id].incarnation);
        if required.into_iter().chain([&best_id]).filter(|id| **id != own_id).any(is_unconfirmed) {
            return Err(Blocker::Unconfirmed);
        }
        let is_new_cluster = log_floor == LogId::GENESIS
            && self.config.lost_replicas.is_empty()
            && !reports.values().any(|report| report.has_abandoned_log);
        let (&voter_id, voter) =
            sources.iter().max_by_key(|(_, report)| report.vote).expect("own report exists");
        let mut vote = voter.vote.max(log_floor.ballot);
        // Until an epoch has a log, only the loss of a majority justifies a vote in it.
        let log_epoch = best.get_log_epoch();
        if compute_epoch(vote.term) > log_epoch
            && promoted_voters.is_none()
            && self.floors.is_none_or(|floors| floors.is_before_epoch_of(vote))
            && voter_sets.iter().all(|voters| is_half_intact(voters, log_epoch, &sources))
        {
            return Err(Blocker::RivalEpochs(voter_id));
        }
        let learner_blocker = promoted_voters.as_ref().map(|voters| {
            let inactive = list_inactive_replicas(&best.voter_sets);
            let is_learner =
                |id| inactive.contains(id) || voter_sets.iter().any(|it| !it.contains(id));
            let learners = voters.iter().filter(|id| is_learner(id));
            Blocker::UnpromotedLearners(learners.map(|id| id.0).collect())
        });
        let unpolled =
            ActiveSet::find_reduced(&best.voter_sets).map(|it| &it.replicas - &it.polled);
        let unpolled = unpolled.unwrap_or_default();
        if !is_new_cluster
            && !self.has_accepted_loss
            && let Some(blocker) = voter_sets
                .iter()
                .find_map(|it| check_lost_disks(it, &unpolled, &sources).err())
                .or(learner_blocker)
        {
            let allowed_epoch = self.allowed_epoch.filter(|_| self.floors.is_none());
            // Higher terms keep a disk of the abandoned history from winning an election, and from
            // sharing a log id with a new entry.
            let epoch = allowed_epoch.ok_or(blocker)?.max(compute_epoch(vote.term) + 1);
            if let Some(voters) = &promoted_voters {
                self.check_permissions(voters, voter_sets, peer_reports)?;
            }
            vote = Ballot::from_epoch(epoch);
            self.has_accepted_loss = true;
        }

        self.handle_floors(Floors { vote, log: log_floor });
        let must_write_genesis = log_floor == LogId::GENESIS && own_report.last_log_id.is_none();
        let has_leader = sources.values().any(|report| report.is_active_leader);
        let must_copy =
            !must_write_genesis && !has_leader && !self.reaches_log_floor(own_report.last_log_id);
        Ok(PollOutcome { must_write_genesis, copy_source: must_copy.then_some(best_id) })
    }

    /// Fails unless every other remaining replica of `voters` may accept the loss. A promotion needs all of
    /// them, and until it is certain, a vote in a new epoch would only block the return of a lost voter.
    /// A peer that does not list a lost replica of `voters` or `voter_sets` still waits for its report.
    fn check_permissions(
        &self,
        voters: &BTreeSet<ReplicaId>,
        voter_sets: &[BTreeSet<ReplicaId>],
        peer_reports: &BTreeMap<ReplicaId, Report>,
    ) -> Result<(), Blocker> {
        let members: BTreeSet<_> = voter_sets.iter().flatten().chain(voters).copied().collect();
        let lost_members = &members & &self.config.lost_replicas;
        let may_accept_loss =
            |it: &Report| it.is_lost_majority_allowed && lost_members.is_subset(&it.lost_replicas);
        let lacks_permission = |id: &&ReplicaId| {
            **id != self.config.replica_id && !peer_reports.get(id).is_some_and(may_accept_loss)
        };
        let remaining = voters.difference(&self.config.lost_replicas);
        let ids: Vec<_> = remaining.filter(lacks_permission).map(|id| id.0).collect();
        if ids.is_empty() { Ok(()) } else { Err(Blocker::MissingPermissions(ids)) }
    }

    /// Takes the id of the last durable entry. The vote floor must already be durable.
    pub fn handle_flush(&mut self, durable_log_id: Option<LogId>) {
        self.is_rejoined |= self.reaches_log_floor(durable_log_id);
    }

    /// Returns whether entries may be copied from a log that ended at `source_log_id` when they
    /// were read. Only entries that conflict with them may be removed from the own log, so a copy
    /// that is interrupted loses nothing.
    pub fn may_copy(&self, own_report: &Report, source_log_id: LogId) -> bool {
        self.reaches_log_floor(Some(source_log_id))
            && Some(source_log_id) > own_report.last_log_id
            && source_log_id.ballot <= own_report.vote
    }

    pub fn reaches_log_floor(&self, log_id: Option<LogId>) -> bool {
        self.floors.is_some_and(|floors| log_id >= Some(floors.log))
    }
}

/// Returns the replicas that need not answer, because the active set of the `best` log does not poll them.
///
/// Any later commit without the polled replicas follows an entry that polls others again. Three of the polled
/// replicas have stored that one, so under the assumption of Rejoin it would be in the best log.
///
/// The checks for rival epochs count all replicas, so nobody is omitted if a report shows another epoch.
fn list_omitted_replicas(
    best: &Report,
    reports: &BTreeMap<ReplicaId, &Report>,
) -> BTreeSet<ReplicaId> {
    let Some(ActiveSet { polled, replicas, .. }) = ActiveSet::find_reduced(&best.voter_sets) else {
        return BTreeSet::new();
    };
    let is_ordinary = |report: &&Report| {
        let (epoch, log_epoch) = (compute_epoch(report.vote.term), best.get_log_epoch());
        report.supports_active_set
            && (epoch == log_epoch || (report.has_lost_disk && epoch < log_epoch))
    };
    if reports.values().all(is_ordinary) { &replicas - &polled } else { BTreeSet::new() }
}

/// Returns whether at least half of `voters` are intact, and have no vote after `epoch`. Then no majority
/// has lost its disks since: each of those would still say so, or have rejoined in a later epoch.
fn is_half_intact(
    voters: &BTreeSet<ReplicaId>,
    epoch: u64,
    reports: &BTreeMap<ReplicaId, &Report>,
) -> bool {
    let is_intact =
        |id: &&ReplicaId| reports.get(id).is_some_and(|it| it.is_intact_before(epoch + 1));
    2 * voters.iter().filter(is_intact).count() >= voters.len()
}

/// Fails if so many of `voters` have lost their disks that they could have been a whole quorum. The silence of
/// an `unpolled` replica is no loss, because no commit depends on it.
fn check_lost_disks(
    voters: &BTreeSet<ReplicaId>,
    unpolled: &BTreeSet<ReplicaId>,
    reports: &BTreeMap<ReplicaId, &Report>,
) -> Result<(), Blocker> {
    let is_lost = |id: &&ReplicaId| {
        reports.get(id).map_or(!unpolled.contains(id), |report| report.has_lost_disk)
    };
    let lost: Vec<_> = voters.iter().filter(is_lost).map(|id| id.0).collect();
    if lost.len() > voters.len() / 2 { Err(Blocker::LostMajority(lost)) } else { Ok(()) }
}
