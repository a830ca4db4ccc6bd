//! An abstract Raft cluster whose replicas run the real [`Rejoin`].
//!
//! A call and its reply are one step, but a candidate's grants and a leader's matched indexes
//! outlive the replier's disk, as replies in transit do. A poll reads one peer per step. Snapshots
//! are not modelled, and the only membership changes are those of [`Cluster::lose_half_of_voters`] and
//! [`Cluster::lose_genesis_replicas`].
//!
//! One replica can have two processes. Each step involves the one in [`Cluster::replicas`], and
//! [`Step::SwapProcesses`] exchanges it with the other.

use std::collections::{BTreeMap, BTreeSet};

use kairn_coordinator::{
    generations::Generations,
    promotion::{PromotionStep, plan_promotion},
    rejoin::{
        Ballot, Floors, LogId, Rejoin, RejoinConfig, Report, RestoredReplicas, compute_epoch,
    },
};
use kairn_protocol::ReplicaId;

/// A part of the rule that is removed, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mutation {
    NoVoteFloor,
    NoLogFloor,
    OnePoll,
    PollAllButOne,
    UncommittedLeaderFloor,
    KeepFirstFloor,
    NoLogCopy,
    /// A restart skips Rejoin if its disk covers a local record of its promises. A machine image
    /// restores the old record together with the old disk.
    TrustLocalRecord,
    NoFence,
    /// A replica accepts a leader's floors whatever the epoch of its own vote.
    NoLeaderEpochCheck,
    /// A poll waits only for the voters of the best log that it has read.
    NoAddedReplicas,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Current,
    /// The last entry is missing.
    Truncated,
    /// The disk as it was in the initial state.
    Old,
    Empty,
    /// [`Self::Old`], on which a rehearsed restore has stored a vote in a later epoch.
    Rehearsed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Propose(usize),
    Replicate {
        leader: usize,
        peer: usize,
    },
    Campaign(usize),
    RequestVote {
        candidate: usize,
        peer: usize,
    },
    Restart(usize, Disk),
    RestartAll,
    /// A second process starts on a copy of the disk, and the first keeps running.
    Duplicate(usize, Disk),
    SwapProcesses,
    Poll {
        id: usize,
        peer: usize,
    },
    /// Two polls that no added replica answers.
    PollGenesisReplicas(usize),
    RequestFloors {
        id: usize,
        leader: usize,
    },
    ReceiveFloors(usize),
    CopyEntry(usize),
    AbortCopy(usize),
    /// Polls the peers for [`Self::Promote`], which may run after they have changed.
    PollForPromotion(usize),
    Promote(usize),
}

/// The ballot of each entry.
type Log = Vec<Ballot>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// A bit per replica that has granted its vote.
    Candidate(u8),
    /// The length of each replica's acknowledged log.
    Leader(Vec<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    rejoin: Rejoin,
    /// The answers so far to the poll in progress.
    reports: BTreeMap<ReplicaId, Report>,
    /// The entry that a leader appended for this process, and whether that leader committed it.
    pub requested_entry: Option<(LogId, bool)>,
    pub copy_source: Option<usize>,
    /// Raft stays stopped until [`plan_promotion`] lets it start.
    pub is_promotion_pending: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub vote: Ballot,
    pub log: Log,
    pub role: Role,
    incarnation: u8,
    /// `None` until a replica has had two processes, before which it refuses no message.
    generations: Option<Box<Generations>>,
    is_stopped: bool,
    /// Only an initial state sets it.
    has_lost_disk: bool,
    is_lost_majority_allowed: bool,
    /// [`Cluster::restored_replicas`], if the log ended at that entry when the process started.
    replayed_replicas: Option<RestoredReplicas>,
    /// `None` once rejoined.
    pub recovery: Option<Box<Recovery>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub replicas: Vec<Replica>,
    pub other_process: Option<Box<(usize, Replica)>>,
    pub restart_count: u8,
    /// This many of the first replicas are in `lost_replicas`. If any is, the last one begins as a learner.
    pub lost_count: usize,
    /// This many of the last replicas are not in the genesis. They vote from [`GROWN_LOG_LENGTH`] on.
    added_count: usize,
    /// Set only if the last replica is not even a learner, and so only the ledger has it.
    restored_replicas: Option<RestoredReplicas>,
    mutation: Option<Mutation>,
    pub committed: Log,
    /// Per replica, the length of the committed log that was committed with its acknowledgement.
    promised_lengths: Vec<u8>,
    pub has_conflicting_commit: bool,
}

const FIRST_BALLOT: Ballot = Ballot { term: 1, candidate: ReplicaId(1) };
/// The length of a log that ends with the entry that adds the later replicas.
const GROWN_LOG_LENGTH: usize = 3;
const REHEARSAL_EPOCH: u64 = 2_000_000_000;

fn to_replica_id(id: usize) -> ReplicaId {
    ReplicaId(id as u64 + 1)
}

fn get_last_log_id(log: &Log) -> Option<LogId> {
    log.last().map(|&ballot| LogId { ballot, index: log.len() as u64 - 1 })
}

/// Appends the first entry of `source` that `target` lacks, and returns their common length.
fn copy_next_entry(source: &Log, target: &mut Log) -> usize {
    let common_length =
        source.iter().zip(&*target).take_while(|(left, right)| left == right).count();
    let Some(&entry) = source.get(common_length) else { return common_length };
    target.truncate(common_length);
    target.push(entry);
    target.len()
}

impl Replica {
    fn new() -> Self {
        let log = vec![LogId::GENESIS.ballot];
        Self {
            vote: FIRST_BALLOT,
            log,
            role: Role::Follower,
            incarnation: 0,
            generations: None,
            is_stopped: false,
            has_lost_disk: false,
            is_lost_majority_allowed: false,
            replayed_replicas: None,
            recovery: None,
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        get_last_log_id(&self.log)
    }

    pub fn has_floors(&self) -> bool {
        self.recovery.as_ref().is_none_or(|recovery| recovery.rejoin.get_floors().is_some())
    }

    fn accept_ballot(&mut self, ballot: Ballot) -> bool {
        let is_raft_stopped = (self.recovery.as_ref())
            .is_some_and(|it| it.copy_source.is_some() || it.is_promotion_pending);
        let is_accepted = self.has_floors() && !is_raft_stopped && ballot >= self.vote;
        if is_accepted {
            (self.vote, self.role) = (ballot, Role::Follower);
        }
        is_accepted
    }
}

impl Cluster {
    /// Returns a cluster in which the first replica leads and only the genesis entry exists.
    pub fn new(replica_count: usize, mutation: Option<Mutation>) -> Self {
        let mut replicas = vec![Replica::new(); replica_count];
        replicas[0].role = Role::Leader(vec![0; replica_count]);
        Self {
            replicas,
            other_process: None,
            restart_count: 0,
            lost_count: 0,
            added_count: 0,
            restored_replicas: None,
            mutation,
            committed: Log::new(),
            promised_lengths: vec![0; replica_count],
            has_conflicting_commit: false,
        }
    }

    /// Restarts every replica with the permission to lose a majority, and only the first with its disk.
    pub fn lose_majority(&mut self) {
        self.append_entry(0);
        for id in 0..self.replicas.len() {
            self.replicas[id].has_lost_disk = id > 0;
            self.replicas[id].is_lost_majority_allowed = true;
            self.restart(id, if id > 0 { Disk::Empty } else { Disk::Current });
        }
    }

    /// Commits an entry while the last replica is a learner, and then loses half of the voters for good. The
    /// other voters restart on `voter_disk`, and all have the permission to lose a majority. If
    /// `is_learner_promoted`, only the learner has received the entry that promotes it.
    pub fn lose_half_of_voters(
        &mut self,
        voter_disk: Disk,
        learner_disk: Disk,
        is_learner_promoted: bool,
    ) {
        let learner = self.replicas.len() - 1;
        (0..=learner).for_each(|id| self.append_entry(id));
        self.committed = self.replicas[0].log.clone();
        if is_learner_promoted {
            self.replicas[learner].vote.term += 1;
            self.append_entry(learner);
        }
        self.lost_count = learner / 2;
        self.replicas[0].role = Role::Follower;
        for id in self.list_remaining_ids() {
            let disk = if id == learner { learner_disk } else { voter_disk };
            self.replicas[id].has_lost_disk = disk == Disk::Empty;
            self.replicas[id].is_lost_majority_allowed = true;
            self.restart(id, disk);
        }
    }

    /// Like [`Self::lose_half_of_voters`], but only the ledger has the last replica, which starts on `new_disk`.
    /// If `is_restored`, the other voters are on a backup.
    pub fn lose_voters_before_learner(&mut self, is_restored: bool, new_disk: Disk) {
        self.lose_half_of_voters(Disk::Current, new_disk, false);
        let log_id = get_last_log_id(&self.committed).unwrap();
        let ids = (0..self.replicas.len()).map(to_replica_id).collect();
        self.restored_replicas = Some(RestoredReplicas { log_id, ids });
        for id in self.list_remaining_ids() {
            self.replicas[id].has_lost_disk |= is_restored;
            self.restart(id, Disk::Current);
        }
    }

    /// Commits the addition of a minority of the replicas. The genesis replicas then lose their disks, and keep
    /// only `log_length` entries, as from a backup. Every replica restarts.
    pub fn lose_genesis_replicas(&mut self, log_length: usize, is_lost_majority_allowed: bool) {
        self.added_count = self.replicas.len() / 2;
        self.committed = self.replicas[0].log.clone();
        self.committed.resize(GROWN_LOG_LENGTH, FIRST_BALLOT);
        for id in 0..self.replicas.len() {
            let has_lost_disk = id < self.count_genesis_replicas();
            let replica = &mut self.replicas[id];
            replica.log =
                self.committed[..if has_lost_disk { log_length } else { GROWN_LOG_LENGTH }].into();
            replica.has_lost_disk = has_lost_disk;
            replica.is_lost_majority_allowed = is_lost_majority_allowed;
            let disk = if replica.log.is_empty() { Disk::Empty } else { Disk::Current };
            self.restart(id, disk);
        }
    }

    /// Restarts each replica that has neither floors nor the permission to lose a majority, with that permission.
    pub fn allow_lost_majority(&mut self) {
        for id in 0..self.replicas.len() {
            let replica = &mut self.replicas[id];
            if !replica.has_floors() && !replica.is_lost_majority_allowed {
                replica.is_lost_majority_allowed = true;
                self.restart(id, Disk::Current);
            }
        }
    }

    fn count_genesis_replicas(&self) -> usize {
        self.replicas.len() - self.added_count
    }

    pub fn list_remaining_ids(&self) -> std::ops::Range<usize> {
        self.lost_count..self.replicas.len()
    }

    fn list_lost_replicas(&self) -> BTreeSet<ReplicaId> {
        (0..self.lost_count).map(to_replica_id).collect()
    }

    /// Returns whether the log of `id` has a learner, and so no majority of its voters remains. The first entry
    /// of a later ballot is the promotion.
    pub fn has_learner(&self, id: usize) -> bool {
        self.lost_count > 0 && self.replicas[id].log.iter().all(|ballot| *ballot <= FIRST_BALLOT)
    }

    /// Returns the latest history epoch in which a leader has appended an entry that some log has.
    pub fn get_log_epoch(&self) -> u64 {
        let ballots = self.replicas.iter().flat_map(|replica| &replica.log);
        ballots.map(|ballot| compute_epoch(ballot.term)).max().unwrap_or(0)
    }

    /// Empties the disk of each waiting replica whose vote is in a later epoch than every log, as the
    /// operator is told to.
    pub fn remove_rival_disks(&mut self) {
        for id in 0..self.replicas.len() {
            let replica = &self.replicas[id];
            if !replica.has_floors() && compute_epoch(replica.vote.term) > self.get_log_epoch() {
                self.restart(id, Disk::Empty);
            }
        }
    }

    pub fn iter_peers(&self, id: usize) -> impl Iterator<Item = usize> + use<> {
        self.list_remaining_ids().filter(move |&peer| peer != id)
    }

    /// Returns whether every rejoined replica holds the committed entries that it acknowledged.
    pub fn are_promises_kept(&self) -> bool {
        self.replicas.iter().zip(&self.promised_lengths).all(|(replica, &length)| {
            replica.recovery.is_some() || replica.log.starts_with(&self.committed[..length.into()])
        })
    }

    pub fn is_committed_log_stored(&self) -> bool {
        self.replicas[self.lost_count..].iter().any(|it| it.log.starts_with(&self.committed))
    }

    pub fn execute(&mut self, step: Step) {
        let is_rejoin_call = matches!(step, Step::Poll { .. } | Step::RequestFloors { .. });
        let participants = self.list_participants(step);
        if participants.is_some_and(|ids| !self.exchange_generations(ids, is_rejoin_call)) {
            return;
        }
        match step {
            Step::Duplicate(id, disk) => self.duplicate(id, disk),
            Step::SwapProcesses => {
                let (id, process) = &mut **self.other_process.as_mut().unwrap();
                std::mem::swap(&mut self.replicas[*id], process);
            }
            Step::Propose(leader) => self.append_entry(leader),
            Step::Replicate { leader, peer } => self.replicate(leader, peer),
            Step::Campaign(id) => {
                let replica = &mut self.replicas[id];
                replica.vote = Ballot { term: replica.vote.term + 1, candidate: to_replica_id(id) };
                replica.role = Role::Candidate(1 << id);
            }
            Step::RequestVote { candidate, peer } => self.request_vote(candidate, peer),
            Step::Restart(id, disk) => {
                self.restart_count += 1;
                self.restart(id, disk);
            }
            Step::RestartAll => {
                self.restart_count += 1;
                self.list_remaining_ids().for_each(|id| self.restart(id, Disk::Current));
            }
            Step::Poll { id, peer } => self.poll(id, peer),
            Step::PollGenesisReplicas(id) => self.poll_genesis_replicas(id),
            Step::RequestFloors { id, leader } => {
                self.append_entry(leader);
                let log_id = self.replicas[leader].get_last_log_id().unwrap();
                let is_committed = self.mutation == Some(Mutation::UncommittedLeaderFloor);
                self.get_recovery(id).requested_entry = Some((log_id, is_committed));
            }
            Step::ReceiveFloors(id) => {
                let (log, _) = self.get_recovery(id).requested_entry.unwrap();
                let floors = Floors { vote: log.ballot, log };
                if floors.is_before_epoch_of(self.replicas[id].vote)
                    && self.mutation != Some(Mutation::NoLeaderEpochCheck)
                {
                    return;
                }
                self.get_recovery(id).rejoin.handle_floors(floors);
                self.get_recovery(id).reports.clear();
                self.persist_vote_floor(id);
            }
            Step::CopyEntry(id) => self.copy_entry(id),
            Step::AbortCopy(id) => self.get_recovery(id).copy_source = None,
            Step::PollForPromotion(id) => {
                self.get_recovery(id).reports = self.build_peer_reports(id)
            }
            Step::Promote(id) => self.promote_learner(id),
        }
        (0..self.replicas.len()).for_each(|id| self.check_log_floor(id));
    }

    /// Returns the caller and the callee of `step`, if it is a call.
    fn list_participants(&self, step: Step) -> Option<[usize; 2]> {
        match step {
            Step::Replicate { leader: id, peer }
            | Step::RequestVote { candidate: id, peer }
            | Step::Poll { id, peer }
            | Step::RequestFloors { id, leader: peer } => Some([id, peer]),
            Step::CopyEntry(id) => Some([id, self.replicas[id].recovery.as_ref()?.copy_source?]),
            _ => None,
        }
    }

    /// Returns whether the request and its reply both pass the fence. The request of a call of Rejoin
    /// carries only the caller's own generation.
    fn exchange_generations(&mut self, [caller, callee]: [usize; 2], is_rejoin_call: bool) -> bool {
        let mut is_accepted =
            !self.replicas[caller].is_stopped && !self.replicas[callee].is_stopped;
        for ids @ [sender_id, _] in [[caller, callee], [callee, caller]] {
            let [sender, receiver] = self.replicas.get_disjoint_mut(ids).unwrap();
            let (Some(sent), Some(known)) = (&sender.generations, &mut receiver.generations) else {
                break;
            };
            if sender.is_stopped || receiver.is_stopped {
                return false;
            }
            let own_generation = known.get_own();
            let mut vector = sent.get_vector().clone();
            if is_rejoin_call && sender_id == caller {
                vector.retain(|id, _| *id == to_replica_id(caller));
            }
            receiver.is_stopped = known.merge(to_replica_id(sender_id), &vector).is_err();
            is_accepted &= !receiver.is_stopped
                && known.is_current(to_replica_id(sender_id), sent.get_vector());
            if let Some(recovery) =
                receiver.recovery.as_mut().filter(|_| known.get_own() != own_generation)
            {
                (recovery.reports, recovery.requested_entry) = Default::default();
                is_accepted = false;
            }
        }
        is_accepted
    }

    /// The new process starts with a lower generation than the old one if its disk is empty.
    fn duplicate(&mut self, id: usize, disk: Disk) {
        self.restart_count += 1;
        let has_fence = self.mutation != Some(Mutation::NoFence);
        for (index, replica) in self.replicas.iter_mut().enumerate().filter(|_| has_fence) {
            let mut generations = Generations::new(to_replica_id(index), [].into(), 1, 0);
            generations.accept_floors(generations.get_own());
            replica.generations = Some(Box::new(generations));
        }
        // Every process has exchanged messages with the others since it started.
        for caller in 0..self.replicas.len() {
            self.iter_peers(caller)
                .for_each(|peer| _ = self.exchange_generations([caller, peer], true));
        }
        self.other_process = Some(Box::new((id, self.replicas[id].clone())));
        self.restart(id, disk);
        if let Some(generations) = &mut self.replicas[id].generations {
            let stored =
                if disk == Disk::Empty { [].into() } else { generations.get_vector().clone() };
            **generations = Generations::new(to_replica_id(id), stored, 0, 1);
        }
    }

    fn get_recovery(&mut self, id: usize) -> &mut Recovery {
        self.replicas[id].recovery.as_mut().unwrap()
    }

    fn append_entry(&mut self, leader: usize) {
        let replica = &mut self.replicas[leader];
        replica.log.push(replica.vote);
    }

    fn replicate(&mut self, leader: usize, peer: usize) {
        let majority = self.replicas.len() / 2 + 1;
        let [source, target] = self.replicas.get_disjoint_mut([leader, peer]).unwrap();
        let Role::Leader(matched_lengths) = &mut source.role else { return };
        if !target.accept_ballot(source.vote) {
            return;
        }
        let length = copy_next_entry(&source.log, &mut target.log);
        matched_lengths[peer] = length as u8;
        let holders: Vec<_> = (0..matched_lengths.len())
            .filter(|&id| id == leader || usize::from(matched_lengths[id]) >= length)
            .collect();
        if holders.len() >= majority && source.log[length - 1] == source.vote {
            let log = source.log[..length].to_vec();
            self.commit(log, &holders);
        }
    }

    fn commit(&mut self, log: Log, holders: &[usize]) {
        let last_log_id = get_last_log_id(&log).unwrap();
        let processes =
            self.replicas.iter_mut().chain(self.other_process.as_mut().map(|it| &mut it.1));
        for recovery in processes.filter_map(|replica| replica.recovery.as_mut()) {
            if let Some((log_id, is_committed)) = &mut recovery.requested_entry {
                *is_committed |= log_id.ballot == last_log_id.ballot && *log_id <= last_log_id;
            }
        }
        if log.starts_with(&self.committed) && log.len() > self.committed.len() {
            holders.iter().for_each(|&id| self.promised_lengths[id] = log.len() as u8);
            self.committed = log;
        } else if !self.committed.starts_with(&log) {
            self.has_conflicting_commit = true;
        }
    }

    fn request_vote(&mut self, candidate: usize, peer: usize) {
        let replica_count = self.replicas.len();
        let [source, target] = self.replicas.get_disjoint_mut([candidate, peer]).unwrap();
        let Role::Candidate(grants) = &mut source.role else { return };
        // A rejoined replica forgets its floors here, so it also grants a vote equal to its floor.
        // That only adds behaviours.
        let is_allowed = target
            .recovery
            .as_ref()
            .is_none_or(|recovery| recovery.rejoin.may_grant_vote(source.vote));
        let is_up_to_date = get_last_log_id(&source.log) >= target.get_last_log_id();
        if is_allowed && is_up_to_date && target.accept_ballot(source.vote) {
            *grants |= 1 << peer;
            if grants.count_ones() as usize > replica_count / 2 {
                source.role = Role::Leader(vec![0; replica_count]);
                self.append_entry(candidate);
            }
        }
    }

    fn restart(&mut self, id: usize, disk: Disk) {
        let last_log_id = self.replicas[id].get_last_log_id().filter(|_| disk == Disk::Current);
        self.replicas[id].replayed_replicas =
            self.restored_replicas.clone().filter(|it| Some(it.log_id) == last_log_id);
        let added_ids = (self.count_genesis_replicas()..self.replicas.len())
            .filter(|_| self.mutation != Some(Mutation::NoAddedReplicas));
        let mut rejoin = Rejoin::new(RejoinConfig {
            replica_id: to_replica_id(id),
            genesis_voters: (0..self.count_genesis_replicas()).map(to_replica_id).collect(),
            added_replicas: added_ids.map(to_replica_id).collect(),
            lost_replicas: self.list_lost_replicas(),
            restored_replicas: self.replicas[id].replayed_replicas.clone(),
        });
        let replica = &mut self.replicas[id];
        if replica.is_lost_majority_allowed {
            // Each replica reads another time, and so proposes another epoch.
            rejoin.allow_lost_majority(1000 * (REHEARSAL_EPOCH + id as u64));
        }
        match disk {
            Disk::Current => {}
            Disk::Truncated => _ = replica.log.pop(),
            Disk::Old => (replica.vote, replica.log) = (FIRST_BALLOT, Replica::new().log),
            Disk::Empty => (replica.vote, replica.log) = (Ballot::default(), Log::new()),
            Disk::Rehearsed => {
                (replica.vote, replica.log) =
                    (Ballot::from_epoch(REHEARSAL_EPOCH), Replica::new().log)
            }
        }
        replica.role = Role::Follower;
        replica.incarnation += 1;
        let recovery = Recovery {
            rejoin,
            reports: BTreeMap::new(),
            requested_entry: None,
            copy_source: None,
            is_promotion_pending: false,
        };
        let is_trusted = self.mutation == Some(Mutation::TrustLocalRecord)
            && matches!(disk, Disk::Current | Disk::Old);
        replica.recovery = (!is_trusted).then(|| Box::new(recovery));
    }

    /// No restart reports its disk as lost, so the refusal for a lost majority never hides a failure.
    fn build_report(&self, id: usize) -> Report {
        let replica = &self.replicas[id];
        let supporters =
            self.replicas.iter().filter(|peer| peer.has_floors() && peer.vote <= replica.vote);
        let mut voters: BTreeSet<_> = (0..self.replicas.len()).map(to_replica_id).collect();
        let has_membership = self.lost_count + self.added_count > 0 && !replica.log.is_empty();
        if replica.log.get(GROWN_LOG_LENGTH - 1) != Some(&FIRST_BALLOT) {
            voters.retain(|id| id.to_index() <= self.count_genesis_replicas());
        }
        let learner = (has_membership && self.has_learner(id)).then(|| voters.pop_last().unwrap());
        Report {
            incarnation: replica.incarnation.into(),
            vote: replica.vote,
            last_log_id: replica.get_last_log_id(),
            voter_sets: has_membership.then_some(voters).into_iter().collect(),
            learners: learner.into_iter().filter(|_| self.restored_replicas.is_none()).collect(),
            has_lost_disk: replica.has_lost_disk,
            has_abandoned_log: false,
            supports_active_set: true,
            ledger_replicas: RestoredReplicas::find_ids(
                replica.replayed_replicas.as_ref(),
                replica.get_last_log_id(),
            ),
            is_lost_majority_allowed: replica.is_lost_majority_allowed,
            lost_replicas: self.list_lost_replicas(),
            is_active_leader: matches!(replica.role, Role::Leader(_))
                && supporters.count() > self.replicas.len() / 2,
        }
    }

    fn build_peer_reports(&self, id: usize) -> BTreeMap<ReplicaId, Report> {
        self.iter_peers(id).map(|peer| (to_replica_id(peer), self.build_report(peer))).collect()
    }

    fn promote_learner(&mut self, id: usize) {
        let reports = std::mem::take(&mut self.get_recovery(id).reports);
        let Some(vote) = reports.values().map(|report| report.vote).max() else { return };
        self.replicas[id].vote = self.replicas[id].vote.max(vote);
        let own_report = self.build_report(id);
        if self.get_recovery(id).rejoin.reaches_log_floor(own_report.last_log_id) {
            let config = self.get_recovery(id).rejoin.get_config();
            match plan_promotion(config, &own_report, &reports) {
                PromotionStep::StartRaft => {}
                PromotionStep::WaitFor(_) => return,
                PromotionStep::Append { ballot, .. } => {
                    self.replicas[id].vote = ballot;
                    self.append_entry(id);
                }
            }
        }
        self.get_recovery(id).is_promotion_pending = false;
    }

    /// Reads `peer` for the second of two polls. The first poll contributes only incarnations, so
    /// reading it all at once, just before the second, allows every outcome that it can have.
    fn poll(&mut self, id: usize, peer: usize) {
        let own_report = self.build_report(id);
        let mut current = self.build_peer_reports(id);
        let (peer_count, mutation, had_floors) =
            (current.len(), self.mutation, self.replicas[id].has_floors());
        let recovery = self.get_recovery(id);
        if recovery.reports.contains_key(&to_replica_id(peer))
            || (had_floors
                && mutation == Some(Mutation::KeepFirstFloor)
                && !recovery.may_copy_any(&own_report, &current))
        {
            return;
        }
        if recovery.reports.is_empty() {
            recovery.restart_polling(&own_report, &current);
        }
        recovery.reports.extend(current.remove_entry(&to_replica_id(peer)));
        if mutation == Some(Mutation::PollAllButOne) && recovery.reports.len() + 1 == peer_count {
            for (peer, report) in current {
                let substitute = Report { incarnation: report.incarnation, ..own_report.clone() };
                recovery.reports.entry(peer).or_insert(substitute);
            }
        }
        if recovery.reports.len() < peer_count {
            return;
        }
        let reports = std::mem::take(&mut recovery.reports);
        if mutation == Some(Mutation::OnePoll) {
            recovery.restart_polling(&own_report, &reports);
        }
        self.finish_poll(id, &reports);
    }

    fn poll_genesis_replicas(&mut self, id: usize) {
        let (own_report, mut reports) = (self.build_report(id), self.build_peer_reports(id));
        reports.retain(|peer, _| peer.to_index() <= self.count_genesis_replicas());
        self.get_recovery(id).reports.clear();
        self.get_recovery(id).restart_polling(&own_report, &reports);
        self.finish_poll(id, &reports);
    }

    fn finish_poll(&mut self, id: usize, reports: &BTreeMap<ReplicaId, Report>) {
        let (own_report, mutation, had_floors) =
            (self.build_report(id), self.mutation, self.replicas[id].has_floors());
        let recovery = self.get_recovery(id);
        let result = recovery.rejoin.handle_poll(&own_report, reports);
        recovery.restart_polling(&own_report, &BTreeMap::new());
        let Ok(outcome) = result else { return };
        let copy_source = outcome.copy_source.filter(|_| mutation != Some(Mutation::NoLogCopy));
        recovery.copy_source = copy_source.map(|source| source.to_index() - 1);
        // The replica raises its vote only while Raft is stopped.
        if !had_floors || copy_source.is_some() || outcome.must_write_genesis {
            self.persist_vote_floor(id);
            let has_accepted_loss = self.get_recovery(id).rejoin.has_accepted_loss();
            self.get_recovery(id).is_promotion_pending = has_accepted_loss && self.lost_count > 0;
        }
        if outcome.must_write_genesis {
            self.replicas[id].log = Replica::new().log;
        }
    }

    fn persist_vote_floor(&mut self, id: usize) {
        if let Some(generations) = &mut self.replicas[id].generations {
            generations.accept_floors(generations.get_own());
        }
        let floors = self.get_recovery(id).rejoin.get_floors().unwrap();
        self.get_recovery(id).requested_entry = None;
        if self.mutation != Some(Mutation::NoVoteFloor) {
            self.replicas[id].vote = self.replicas[id].vote.max(floors.vote);
        }
    }

    fn copy_entry(&mut self, id: usize) {
        let own_report = self.build_report(id);
        let source = self.get_recovery(id).copy_source.unwrap();
        let source_log = self.replicas[source].log.clone();
        let recovery = self.get_recovery(id);
        if get_last_log_id(&source_log)
            .is_some_and(|log_id| recovery.rejoin.may_copy(&own_report, log_id))
        {
            copy_next_entry(&source_log, &mut self.replicas[id].log);
        } else {
            recovery.copy_source = None;
        }
    }

    fn check_log_floor(&mut self, id: usize) {
        let replica = &mut self.replicas[id];
        let is_floor_ignored = self.mutation == Some(Mutation::NoLogFloor) && replica.has_floors();
        let Some(recovery) = replica.recovery.as_mut().filter(|it| !it.is_promotion_pending) else {
            return;
        };
        recovery.rejoin.handle_flush(get_last_log_id(&replica.log));
        if recovery.rejoin.is_rejoined() || is_floor_ignored {
            replica.recovery = None;
            (replica.has_lost_disk, replica.is_lost_majority_allowed) = (false, false);
        }
    }
}

impl Recovery {
    /// Makes `reports` the first of two polls.
    fn restart_polling(&mut self, own_report: &Report, reports: &BTreeMap<ReplicaId, Report>) {
        for reports in [&BTreeMap::new(), reports] {
            self.rejoin.handle_poll(own_report, reports).unwrap_err();
        }
    }

    /// Returns whether some peer's log still reaches the current floor.
    fn may_copy_any(&self, own_report: &Report, reports: &BTreeMap<ReplicaId, Report>) -> bool {
        let mut log_ids = reports.values().filter_map(|report| report.last_log_id);
        log_ids.any(|log_id| self.rejoin.may_copy(own_report, log_id))
    }
}
