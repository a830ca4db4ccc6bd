//! An abstract Raft on five replicas, which run the real [`Rejoin`] and [`ActiveSet`].
//!
//! Requests and replies are separate messages, which may be delayed, repeated or lost. A reply is bound to the
//! process that asked. A log's last entries may be unsynced, and a snapshot is an append of the whole committed log.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use kairn_coordinator::{
    active_set::{ActiveSet, list_inactive_replicas},
    rejoin::{Ballot, Blocker, Floors, LogId, Rejoin, RejoinConfig, Report},
};
use kairn_protocol::ReplicaId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const SIZE: usize = 5;
pub const ALL: Mask = 0b11111;
const MAX_MESSAGE_COUNT: usize = 150;
const MAX_APPEND_LENGTH: usize = 3;

/// A set of replicas, one bit each.
pub type Mask = u8;
type VoterSets = Rc<Vec<BTreeSet<ReplicaId>>>;

pub fn contains(mask: Mask, id: usize) -> bool {
    mask >> id & 1 == 1
}

pub fn iter_ids(mask: Mask) -> impl Iterator<Item = usize> {
    (0..SIZE).filter(move |&id| contains(mask, id))
}

fn to_replica_id(id: usize) -> ReplicaId {
    ReplicaId(id as u64 + 1)
}

pub fn to_replica_ids(mask: Mask) -> BTreeSet<ReplicaId> {
    iter_ids(mask).map(to_replica_id).collect()
}

pub fn to_mask(ids: &BTreeSet<ReplicaId>) -> Mask {
    ids.iter().map(|id| 1 << (id.0 - 1)).sum()
}

#[derive(Clone)]
pub struct Entry {
    ballot: Ballot,
    /// Unique among all entries of a run.
    number: usize,
    /// The membership in force from this entry on, and the index of the entry that set it.
    membership: (VoterSets, usize),
}

#[derive(Clone)]
pub struct Disk {
    pub vote: Ballot,
    /// It starts with the genesis entry.
    pub log: Vec<Entry>,
    synced_length: usize,
}

impl Disk {
    pub fn new() -> Self {
        let membership = (Rc::new(vec![to_replica_ids(ALL)]), 0);
        let genesis = Entry { ballot: Ballot::default(), number: 0, membership };
        Self { vote: Ballot::default(), log: vec![genesis], synced_length: 1 }
    }

    fn get_log_id(&self, length: usize) -> LogId {
        LogId { ballot: self.log[length - 1].ballot, index: length as u64 - 1 }
    }

    pub fn get_last_log_id(&self) -> LogId {
        self.get_log_id(self.log.len())
    }

    fn get_membership(&self) -> &(VoterSets, usize) {
        &self.log[self.log.len() - 1].membership
    }

    pub fn get_active_set(&self) -> ActiveSet {
        ActiveSet::from_voter_sets(&self.get_membership().0).expect("there are five replicas")
    }

    /// As in openraft, a quorum has a majority of each set.
    fn is_quorum(&self, ids: Mask) -> bool {
        let has_majority =
            |set: &BTreeSet<_>| 2 * (to_mask(set) & ids).count_ones() as usize > set.len();
        self.get_membership().0.iter().all(has_majority)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Role {
    #[default]
    Follower,
    /// With the replicas that have granted their votes.
    Candidate(Mask),
    Leader,
}

/// The state that a restart discards.
#[derive(Default)]
pub struct Process {
    pub role: Role,
    /// `None` in a replica's first process, which needs no Rejoin.
    rejoin: Option<Rejoin>,
    matched_lengths: [usize; SIZE],
    next_indexes: [usize; SIZE],
    commit_length: usize,
    /// The length at which each request for floors is answered, its sender, and that sender's incarnation.
    floor_requests: Vec<(usize, usize, u64)>,
    poll_number: usize,
    reports: BTreeMap<ReplicaId, Report>,
    copy_source: Option<usize>,
}

impl Process {
    pub fn is_rejoined(&self) -> bool {
        self.rejoin.as_ref().is_none_or(Rejoin::is_rejoined)
    }

    fn has_floors(&self) -> bool {
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.get_floors().is_some())
    }
}

pub struct Replica {
    pub is_running: bool,
    incarnation: u64,
    pub disk: Disk,
    pub backups: Vec<Disk>,
    /// The highest vote that the replica has ever lost.
    highest_lost_vote: Ballot,
    pub process: Process,
}

#[derive(Clone)]
pub enum Body {
    RequestVote { ballot: Ballot, last_log_id: LogId },
    Vote { vote: Ballot, is_granted: bool },
    Append { ballot: Ballot, previous: LogId, entries: Vec<Entry> },
    AppendResult { vote: Ballot, ballot: Ballot, is_success: bool, length: usize },
    RequestFloors,
    Floors(LogId),
    Poll { poll_number: usize },
    PollResult { poll_number: usize, report: Rc<Report> },
    RequestLog,
    Log(Rc<Disk>),
}

#[derive(Clone)]
pub struct Message {
    pub from: usize,
    pub to: usize,
    from_incarnation: u64,
    to_incarnation: Option<u64>,
    pub body: Body,
}

impl Message {
    pub fn is_within(&self, mask: Mask) -> bool {
        contains(mask, self.from) && contains(mask, self.to)
    }

    pub fn is_election(&self) -> bool {
        matches!(self.body, Body::RequestVote { .. } | Body::Vote { .. })
    }

    pub fn is_poll_or_copy(&self) -> bool {
        matches!(
            self.body,
            Body::Poll { .. } | Body::PollResult { .. } | Body::RequestLog | Body::Log(_)
        )
    }
}

pub struct Cluster {
    pub replicas: Vec<Replica>,
    pub messages: Vec<Message>,
    pub rng: ChaCha8Rng,
    /// The probability that a write is synced only later.
    pub unsynced_probability: f64,
    /// The number of each committed entry, and the ballot under which it was committed.
    pub committed: Vec<(usize, Ballot)>,
    /// By an entry's number, the replicas that have lost it after a sync, and not stored it again.
    losses: Vec<Mask>,
    leader_ballots: Vec<Ballot>,
    /// How often a poll gave floors without an answer from every replica.
    pub reduced_poll_count: usize,
    pub violation: Option<&'static str>,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let create_replica = |_| Replica {
            is_running: true,
            incarnation: 0,
            disk: Disk::new(),
            backups: Vec::new(),
            highest_lost_vote: Ballot::default(),
            process: Process::default(),
        };
        Self {
            replicas: (0..SIZE).map(create_replica).collect(),
            messages: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            unsynced_probability: 0.0,
            committed: vec![(0, Ballot::default())],
            losses: vec![0],
            leader_ballots: Vec::new(),
            reduced_poll_count: 0,
            violation: None,
        }
    }

    pub fn select_running(&self, condition: impl Fn(&Replica) -> bool) -> Mask {
        let is_selected =
            |id: &usize| self.replicas[*id].is_running && condition(&self.replicas[*id]);
        (0..SIZE).filter(is_selected).map(|id| 1 << id).sum()
    }

    pub fn select_leaders(&self) -> Mask {
        self.select_running(|replica| replica.process.role == Role::Leader)
    }

    fn send_message(&mut self, from: usize, to: usize, to_incarnation: Option<u64>, body: Body) {
        if self.messages.len() > MAX_MESSAGE_COUNT {
            self.messages.swap_remove(self.rng.random_range(0..self.messages.len()));
        }
        let from_incarnation = self.replicas[from].incarnation;
        self.messages.push(Message { from, to, from_incarnation, to_incarnation, body });
    }

    fn broadcast_message(&mut self, from: usize, body: Body) {
        iter_ids(ALL & !(1 << from)).for_each(|to| self.send_message(from, to, None, body.clone()));
    }

    fn raise_vote(&mut self, id: usize, vote: Ballot) {
        let Replica { disk, process, .. } = &mut self.replicas[id];
        if vote > disk.vote {
            (disk.vote, process.role) = (vote, Role::Follower);
            process.floor_requests.clear();
        }
    }

    fn sync_log(&mut self, id: usize) {
        let Replica { disk, process, .. } = &mut self.replicas[id];
        disk.log[disk.synced_length..]
            .iter()
            .for_each(|entry| self.losses[entry.number] &= !(1 << id));
        disk.synced_length = disk.log.len();
        process
            .rejoin
            .iter_mut()
            .for_each(|rejoin| rejoin.handle_flush(Some(disk.get_last_log_id())));
    }

    /// Returns whether it did.
    fn sync_log_randomly(&mut self, id: usize) -> bool {
        let is_synced = !self.rng.random_bool(self.unsynced_probability);
        if is_synced {
            self.sync_log(id);
        }
        is_synced
    }

    pub fn start_election(&mut self, id: usize) {
        let Replica { is_running, disk, process, .. } = &self.replicas[id];
        let is_inactive =
            list_inactive_replicas(&disk.get_membership().0).contains(&to_replica_id(id));
        if !is_running || process.role == Role::Leader || !process.is_rejoined() || is_inactive {
            return;
        }
        let ballot = Ballot { term: disk.vote.term + 1, candidate: to_replica_id(id) };
        let last_log_id = disk.get_last_log_id();
        // A vote is stored after every earlier write.
        self.sync_log(id);
        self.raise_vote(id, ballot);
        self.replicas[id].process.role = Role::Candidate(1 << id);
        self.broadcast_message(id, Body::RequestVote { ballot, last_log_id });
    }

    pub fn append_entry(&mut self, leader: usize, active_set: Option<ActiveSet>) {
        let disk = &mut self.replicas[leader].disk;
        let changed = active_set.map(|it| (Rc::new(it.to_voter_sets()), disk.log.len()));
        let membership = changed.unwrap_or_else(|| disk.get_membership().clone());
        disk.log.push(Entry { ballot: disk.vote, number: self.losses.len(), membership });
        self.losses.push(0);
        self.sync_log_randomly(leader);
        iter_ids(ALL & !(1 << leader)).for_each(|to| self.send_append(leader, to));
    }

    fn send_append(&mut self, leader: usize, to: usize) {
        let Replica { disk, process, .. } = &self.replicas[leader];
        let start = process.next_indexes[to].clamp(1, disk.log.len());
        let snapshot_end = if self.rng.random_bool(0.2) { process.commit_length } else { 0 };
        let entries = disk.log
            [start..disk.log.len().min(start + MAX_APPEND_LENGTH).max(snapshot_end)]
            .to_vec();
        let body = Body::Append { ballot: disk.vote, previous: disk.get_log_id(start), entries };
        self.send_message(leader, to, None, body);
    }

    /// Lets `leader` take one step, if openraft would accept it. Returns false if no step remains.
    pub fn change_active_set(&mut self, leader: usize, responsive: Mask, silent: Mask) -> bool {
        let Replica { disk, process, .. } = &self.replicas[leader];
        let silent = to_replica_ids(silent & !responsive & !(1 << leader));
        let next = disk.get_active_set().plan_step(&to_replica_ids(responsive), &silent);
        let has_step = next.is_some();
        if has_step
            && process.role == Role::Leader
            && disk.get_membership().1 < process.commit_length
        {
            self.append_entry(leader, next);
        }
        has_step
    }

    pub fn build_report(&self, id: usize) -> Report {
        let Replica { incarnation, disk, .. } = &self.replicas[id];
        Report {
            incarnation: *incarnation,
            vote: disk.vote,
            last_log_id: Some(disk.get_last_log_id()),
            voter_sets: disk.get_membership().0.to_vec(),
            learners: BTreeSet::new(),
            // So the refusal for a lost majority never hides a failure.
            has_lost_disk: false,
            has_abandoned_log: false,
            is_active_leader: false,
            is_lost_majority_allowed: false,
            lost_replicas: BTreeSet::new(),
            ledger_replicas: BTreeSet::new(),
            supports_active_set: true,
        }
    }

    fn store_floors(&mut self, id: usize) {
        let floors = self.replicas[id].process.rejoin.as_ref().and_then(Rejoin::get_floors);
        self.raise_vote(id, floors.expect("the replica has floors").vote);
        self.sync_log(id);
    }

    /// Ends the poll and starts the next, unless it lacks an answer and `is_timed_out` is false.
    fn finish_poll(&mut self, id: usize, is_timed_out: bool) {
        let own_report = self.build_report(id);
        let process = &mut self.replicas[id].process;
        let Some(mut rejoin) = process.rejoin.clone() else { return };
        let result = rejoin.handle_poll(&own_report, &process.reports);
        if matches!(result, Err(Blocker::MissingReports(_))) && !is_timed_out {
            return;
        }
        let is_reduced = std::mem::take(&mut process.reports).len() < SIZE - 1;
        (process.rejoin, process.poll_number) = (Some(rejoin), process.poll_number + 1);
        let poll_number = process.poll_number;
        let Ok(outcome) = result else {
            return self.broadcast_message(id, Body::Poll { poll_number });
        };
        process.copy_source = outcome.copy_source.map(|source| source.0 as usize - 1);
        if let Some(source) = process.copy_source {
            self.send_message(id, source, None, Body::RequestLog);
        }
        self.reduced_poll_count += usize::from(is_reduced);
        self.store_floors(id);
    }

    pub fn handle_timer(&mut self, id: usize) {
        if !self.replicas[id].is_running {
            return;
        }
        self.sync_log(id);
        if self.replicas[id].process.role == Role::Leader {
            self.advance_commit(id);
            iter_ids(ALL & !(1 << id)).for_each(|to| self.send_append(id, to));
        }
        if !self.replicas[id].process.has_floors() {
            self.broadcast_message(id, Body::RequestFloors);
        }
        if !self.replicas[id].process.is_rejoined() {
            let is_timed_out = self.rng.random_bool(0.1);
            self.finish_poll(id, is_timed_out);
            self.broadcast_message(
                id,
                Body::Poll { poll_number: self.replicas[id].process.poll_number },
            );
        }
    }

    fn advance_commit(&mut self, leader: usize) {
        let Replica { disk, process, .. } = &mut self.replicas[leader];
        let mut lengths = process.matched_lengths;
        lengths[leader] = disk.synced_length;
        let select_holders =
            |length| (0..SIZE).filter(|&id| lengths[id] >= length).map(|id| 1 << id).sum();
        let length =
            lengths.into_iter().filter(|&it| disk.is_quorum(select_holders(it))).max().unwrap_or(0);
        if length <= process.commit_length || disk.log[length - 1].ballot != disk.vote {
            return;
        }
        for (index, entry) in disk.log[..length].iter().enumerate().skip(process.commit_length) {
            match self.committed.get(index) {
                Some((number, _)) if *number != entry.number => {
                    self.violation = Some("conflicting commit")
                }
                Some(_) => {}
                None => self.committed.push((entry.number, disk.vote)),
            }
        }
        process.commit_length = length;
        let answered =
            Vec::from_iter(process.floor_requests.extract_if(.., |request| request.0 <= length));
        for (floor_length, to, incarnation) in answered {
            let log_id = self.replicas[leader].disk.get_log_id(floor_length);
            self.send_message(leader, to, Some(incarnation), Body::Floors(log_id));
        }
        iter_ids(self.select_leaders()).for_each(|id| self.check_leader_log(id));
    }

    /// Checks that `leader` has every entry that was committed under a lower ballot.
    fn check_leader_log(&mut self, leader: usize) {
        let Disk { vote, log, .. } = &self.replicas[leader].disk;
        let is_missing = |(index, (number, ballot)): (usize, &(usize, Ballot))| {
            ballot < vote && log.get(index).is_none_or(|entry| entry.number != *number)
        };
        if self.committed.iter().enumerate().any(is_missing) {
            self.violation.get_or_insert("lost commit");
        }
    }

    fn handle_vote(&mut self, id: usize, from: usize, vote: Ballot, is_granted: bool) {
        self.raise_vote(id, vote);
        let Replica { disk, process, .. } = &mut self.replicas[id];
        let Role::Candidate(grants) = &mut process.role else { return };
        *grants |= Mask::from(is_granted && vote == disk.vote) << from;
        if !disk.is_quorum(*grants) {
            return;
        }
        (process.role, process.commit_length) = (Role::Leader, 0);
        (process.matched_lengths, process.next_indexes) = ([0; SIZE], [disk.log.len(); SIZE]);
        if self.leader_ballots.contains(&vote) {
            self.violation.get_or_insert("reused ballot");
        }
        self.leader_ballots.push(vote);
        self.check_leader_log(id);
        self.append_entry(id, None);
    }

    /// Replaces only the entries that conflict with `entries`, which start at index `start`.
    fn store_entries(&mut self, id: usize, start: usize, entries: &[Entry]) {
        let disk = &mut self.replicas[id].disk;
        for (index, entry) in (start..).zip(entries) {
            if disk.log.get(index).is_none_or(|own| own.ballot != entry.ballot) {
                disk.log.truncate(index);
                disk.synced_length = disk.synced_length.min(index);
                disk.log.push(entry.clone());
            }
        }
    }

    /// Returns no reply while the entries are unsynced.
    fn handle_append(
        &mut self,
        id: usize,
        ballot: Ballot,
        previous: LogId,
        entries: &[Entry],
    ) -> Option<Body> {
        self.raise_vote(id, ballot);
        let (disk, start) = (&self.replicas[id].disk, previous.index as usize + 1);
        let vote = disk.vote;
        if ballot != vote || disk.log.get(start - 1).is_none_or(|it| it.ballot != previous.ballot) {
            let length = disk.log.len().min(start - 1);
            return Some(Body::AppendResult { vote, ballot, is_success: false, length });
        }
        self.store_entries(id, start, entries);
        let length = start + entries.len();
        self.sync_log_randomly(id).then_some(Body::AppendResult {
            vote,
            ballot,
            is_success: true,
            length,
        })
    }

    fn handle_append_result(
        &mut self,
        leader: usize,
        from: usize,
        is_success: bool,
        length: usize,
    ) {
        let Replica { disk, process, .. } = &mut self.replicas[leader];
        let (matched, next) = (&mut process.matched_lengths[from], &mut process.next_indexes[from]);
        let must_send =
            if is_success { length > *matched && length < disk.log.len() } else { length < *next };
        if is_success && length > *matched {
            (*matched, *next) = (length, length);
        } else if !is_success {
            (*matched, *next) = (if length < *matched { 0 } else { *matched }, length.min(*next));
        }
        if must_send {
            self.send_append(leader, from);
        }
        self.advance_commit(leader);
    }

    pub fn deliver_message(&mut self, message: Message) {
        let Message { from, to: id, from_incarnation, to_incarnation, body } = message;
        let Replica { is_running, incarnation, disk, process, .. } = &mut self.replicas[id];
        if !*is_running || to_incarnation.is_some_and(|it| it != *incarnation) {
            return;
        }
        let mut reply = None;
        match body {
            Body::RequestVote { ballot, last_log_id } if process.is_rejoined() => {
                let is_granted = last_log_id >= disk.get_last_log_id()
                    && ballot >= disk.vote
                    && process.rejoin.as_ref().is_none_or(|rejoin| rejoin.may_grant_vote(ballot));
                if is_granted {
                    self.sync_log(id);
                    self.raise_vote(id, ballot);
                }
                reply = Some(Body::Vote { vote: self.replicas[id].disk.vote, is_granted });
            }
            Body::Vote { vote, is_granted } => self.handle_vote(id, from, vote, is_granted),
            Body::Append { ballot, previous, entries } if process.has_floors() => {
                reply = self.handle_append(id, ballot, previous, &entries)
            }
            Body::AppendResult { vote, ballot, is_success, length } => {
                if process.role == Role::Leader && [vote, ballot] == [disk.vote; 2] {
                    self.handle_append_result(id, from, is_success, length);
                }
                self.raise_vote(id, vote);
            }
            Body::RequestFloors
                if process.role == Role::Leader
                    && process
                        .floor_requests
                        .iter()
                        .all(|it| (it.1, it.2) != (from, from_incarnation)) =>
            {
                process.floor_requests.push((disk.log.len() + 1, from, from_incarnation));
                self.append_entry(id, None);
            }
            Body::Floors(log) if !process.has_floors() => {
                process
                    .rejoin
                    .iter_mut()
                    .for_each(|it| it.handle_floors(Floors { vote: log.ballot, log }));
                self.store_floors(id);
            }
            Body::Poll { poll_number } => {
                reply = Some(Body::PollResult { poll_number, report: self.build_report(id).into() })
            }
            Body::PollResult { poll_number, report }
                if !process.is_rejoined() && poll_number == process.poll_number =>
            {
                process.reports.insert(to_replica_id(from), Report::clone(&report));
                if process.reports.len() == SIZE - 1 || self.rng.random_bool(0.85) {
                    self.finish_poll(id, false);
                }
            }
            Body::RequestLog => reply = Some(Body::Log(disk.clone().into())),
            Body::Log(source) if !process.is_rejoined() && process.copy_source == Some(from) => {
                let (own_report, rejoin) =
                    (self.build_report(id), self.replicas[id].process.rejoin.as_ref());
                if rejoin.is_some_and(|it| it.may_copy(&own_report, source.get_last_log_id())) {
                    // A copy can be interrupted after any page.
                    let length =
                        source.log.len().min(self.rng.random_range(1..=4 * source.log.len()));
                    self.store_entries(id, 0, &source.log[..length]);
                    self.sync_log(id);
                }
            }
            _ => {}
        }
        if let Some(reply) = reply {
            self.send_message(id, from, Some(from_incarnation), reply);
        }
    }

    /// Ends the process, and loses its unsynced entries.
    pub fn stop_replica(&mut self, id: usize) {
        let replica = &mut self.replicas[id];
        (replica.is_running, replica.process) = (false, Process::default());
        replica.disk.log.truncate(replica.disk.synced_length);
    }

    pub fn start_replica(&mut self, id: usize) {
        let replica = &mut self.replicas[id];
        if !std::mem::replace(&mut replica.is_running, true) {
            replica.incarnation += 1;
            let (replica_id, genesis_voters) = (to_replica_id(id), to_replica_ids(ALL));
            let config = RejoinConfig { replica_id, genesis_voters, ..RejoinConfig::default() };
            replica.process.rejoin = Some(Rejoin::new(config));
            self.handle_timer(id);
        }
    }

    /// Stops the replica and gives it `disk`, unless an entry or a vote would then be lost from three disks.
    pub fn replace_disk(&mut self, id: usize, mut disk: Disk) {
        disk.log.truncate(disk.synced_length);
        let current = &self.replicas[id].disk;
        let synced = &current.log[..current.synced_length];
        let common_length =
            synced.iter().zip(&disk.log).take_while(|(a, b)| a.number == b.number).count();
        let lost_entries = &synced[common_length..];
        let has_lost_vote = |other: usize, vote: Ballot| {
            let Replica { disk, highest_lost_vote, .. } = &self.replicas[other];
            other != id && disk.vote < vote && vote <= *highest_lost_vote
        };
        // If two ranges of lost votes and the new one overlap, they do so at the end of one of them.
        let ends = self.replicas.iter().map(|it| it.highest_lost_vote).chain([current.vote]);
        let mut lost_votes = ends.filter(|vote| disk.vote < *vote && *vote <= current.vote);
        if lost_entries.iter().any(|entry| (self.losses[entry.number] | 1 << id).count_ones() > 2)
            || lost_votes
                .any(|vote| (0..SIZE).filter(|other| has_lost_vote(*other, vote)).count() >= 2)
        {
            return;
        }
        lost_entries.iter().for_each(|entry| self.losses[entry.number] |= 1 << id);
        disk.log.iter().for_each(|entry| self.losses[entry.number] &= !(1 << id));
        let replica = &mut self.replicas[id];
        replica.highest_lost_vote = replica.highest_lost_vote.max(replica.disk.vote);
        replica.disk = disk;
        self.stop_replica(id);
    }
}
