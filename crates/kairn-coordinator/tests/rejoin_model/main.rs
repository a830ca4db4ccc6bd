//! Model check of Rejoin. The only assumption is that a restart never destroys the last copy of a
//! committed entry.

mod cluster;

use cluster::{Cluster, Disk, Mutation, Role, Step};
use kairn_coordinator::rejoin::{Ballot, compute_epoch};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Property};

const AGREEMENT: &str = "no two leaders commit different entries at one index";
const PROMISES: &str = "a rejoined replica holds the committed entries that it acknowledged";
const PROGRESS: &str = "the cluster commits again once faults stop";
const FIRST_EPOCH: &str = "no replica rejoins in a later epoch unless a majority of disks is lost";

#[derive(Clone, Copy, Debug)]
struct RejoinModel {
    replica_count: usize,
    /// Counted from the start of each history epoch.
    max_term: u64,
    /// No proposal makes a log longer. A new leader's blank entry may.
    max_log_length: usize,
    max_restart_count: u8,
    /// The only restart leaves the old process running.
    has_two_processes: bool,
    /// The disks on which a single replica may restart.
    disks: &'static [Disk],
    /// The initial state is that of [`Cluster::lose_majority`].
    has_lost_majority: bool,
    /// With `has_lost_majority`, the initial states are those of [`Cluster::lose_half_of_voters`] instead.
    has_learner: bool,
    /// With `has_lost_majority`, the initial states are those of [`Cluster::lose_genesis_replicas`] instead.
    has_added_replicas: bool,
    mutation: Option<Mutation>,
}

const ONE_RESTART: RejoinModel = RejoinModel {
    replica_count: 3,
    max_term: 2,
    max_log_length: 3,
    max_restart_count: 1,
    has_two_processes: false,
    disks: &[Disk::Current, Disk::Truncated, Disk::Old, Disk::Empty],
    has_lost_majority: false,
    has_learner: false,
    has_added_replicas: false,
    mutation: None,
};
const TWO_RESTARTS: RejoinModel =
    RejoinModel { max_term: 1, max_log_length: 2, max_restart_count: 2, ..ONE_RESTART };
const TWO_PROCESSES: RejoinModel = RejoinModel { has_two_processes: true, ..ONE_RESTART };
const REHEARSAL: RejoinModel =
    RejoinModel { disks: &[Disk::Current, Disk::Rehearsed], ..TWO_RESTARTS };
const LOST_MAJORITY: RejoinModel = RejoinModel {
    max_term: 1,
    max_log_length: 2,
    disks: &[Disk::Current],
    has_lost_majority: true,
    ..ONE_RESTART
};
const LEARNER: RejoinModel = RejoinModel {
    max_term: 3,
    max_log_length: 3,
    max_restart_count: 2,
    has_learner: true,
    ..LOST_MAJORITY
};
const ADDED_REPLICAS: RejoinModel =
    RejoinModel { max_restart_count: 0, has_added_replicas: true, ..LOST_MAJORITY };

impl Model for RejoinModel {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::new(self.replica_count, self.mutation);
        if self.has_learner {
            let cases = [
                (Disk::Current, Disk::Empty, false),
                (Disk::Current, Disk::Old, false),
                (Disk::Current, Disk::Rehearsed, false),
                (Disk::Current, Disk::Current, false),
                (Disk::Current, Disk::Current, true),
                (Disk::Old, Disk::Current, false),
                (Disk::Old, Disk::Current, true),
                (Disk::Empty, Disk::Current, false),
            ];
            let create_state = |(voter_disk, learner_disk, is_learner_promoted)| {
                let mut cluster = cluster.clone();
                cluster.lose_half_of_voters(voter_disk, learner_disk, is_learner_promoted);
                cluster
            };
            let mut states = Vec::from(cases.map(create_state));
            for (is_restored, new_disk) in
                [(true, Disk::Current), (false, Disk::Empty), (false, Disk::Old)]
            {
                let mut cluster = cluster.clone();
                cluster.lose_voters_before_learner(is_restored, new_disk);
                states.push(cluster);
            }
            return states;
        }
        if self.has_added_replicas {
            let create_state = |(log_length, is_lost_majority_allowed)| {
                let mut cluster = cluster.clone();
                cluster.lose_genesis_replicas(log_length, is_lost_majority_allowed);
                cluster
            };
            return [(0, true), (0, false), (2, true), (2, false)].map(create_state).into();
        }
        if self.has_lost_majority {
            cluster.lose_majority();
        }
        vec![cluster]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        let may_propose = |id: usize| {
            let replica = &cluster.replicas[id];
            matches!(replica.role, Role::Leader(_)) && replica.log.len() < self.max_log_length
        };
        let may_restart = cluster.restart_count < self.max_restart_count;
        let restart = if self.has_two_processes { Step::Duplicate } else { Step::Restart };
        steps.extend((may_restart && !self.has_two_processes).then_some(Step::RestartAll));
        steps.extend(cluster.other_process.is_some().then_some(Step::SwapProcesses));
        for (id, replica) in cluster.replicas.iter().enumerate().skip(cluster.lost_count) {
            let peers = || cluster.iter_peers(id);
            // A second such disk would be a lost majority.
            let is_allowed = |disk: &&Disk| **disk != Disk::Rehearsed || cluster.restart_count == 0;
            let disks = self.disks.iter().filter(|disk| may_restart && is_allowed(disk));
            steps.extend(disks.map(|&disk| restart(id, disk)));
            steps.extend(may_propose(id).then_some(Step::Propose(id)));
            match (&replica.role, &replica.recovery) {
                (Role::Leader(_), _) => {
                    steps.extend(peers().map(|peer| Step::Replicate { leader: id, peer }))
                }
                (_, None) if cluster.has_learner(id) => {}
                (role, None) => {
                    let first_term = Ballot::from_epoch(compute_epoch(replica.vote.term)).term;
                    let may_campaign = replica.vote.term < first_term + self.max_term;
                    steps.extend(may_campaign.then_some(Step::Campaign(id)));
                    let voters = peers().filter(|_| *role != Role::Follower);
                    steps.extend(voters.map(|peer| Step::RequestVote { candidate: id, peer }));
                }
                (_, Some(recovery)) if recovery.copy_source.is_some() => {
                    steps.extend([Step::CopyEntry(id), Step::AbortCopy(id)]);
                }
                (_, Some(recovery)) if recovery.is_promotion_pending => {
                    steps.extend([Step::PollForPromotion(id), Step::Promote(id)]);
                }
                (_, Some(recovery)) => {
                    steps.extend(peers().map(|peer| Step::Poll { id, peer }));
                    steps.extend(self.has_added_replicas.then_some(Step::PollGenesisReplicas(id)));
                    match recovery.requested_entry {
                        Some((_, true)) => steps.push(Step::ReceiveFloors(id)),
                        None if !replica.has_floors() => {
                            let leaders = peers().filter(|&peer| may_propose(peer));
                            steps.extend(leaders.map(|leader| Step::RequestFloors { id, leader }));
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn next_state(&self, cluster: &Cluster, step: Step) -> Option<Cluster> {
        let mut next = cluster.clone();
        next.execute(step);
        let is_allowed = !matches!(step, Step::Restart(..)) || next.is_committed_log_stored();
        is_allowed.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let agreement = Property::always(AGREEMENT, |_, it: &Cluster| !it.has_conflicting_commit);
        if self.has_two_processes {
            // A fenced process neither keeps its successor's promises nor makes progress.
            return vec![agreement];
        }
        vec![
            agreement,
            Property::always(PROMISES, |_, cluster: &Cluster| cluster.are_promises_kept()),
            Property::always(PROGRESS, |model: &Self, cluster: &Cluster| {
                let mut cluster = cluster.clone();
                if model.has_added_replicas && cluster.replicas.iter().all(|it| !it.has_floors()) {
                    cluster.allow_lost_majority();
                }
                // A recovery from a lost majority needs no operator before it has had a leader.
                if !model.has_lost_majority || (cluster.get_log_epoch() > 0 && !model.has_learner) {
                    cluster.remove_rival_disks();
                }
                can_commit(cluster)
            }),
            Property::always(FIRST_EPOCH, |model: &Self, cluster: &Cluster| {
                let mut replicas = cluster.replicas.iter().filter(|it| it.has_floors());
                model.has_lost_majority || replicas.all(|it| compute_epoch(it.vote.term) == 0)
            }),
        ]
    }
}

/// Runs one fair schedule without faults, and returns whether it commits a new entry.
fn can_commit(mut cluster: Cluster) -> bool {
    let (ids, committed_length) = (cluster.list_remaining_ids(), cluster.committed.len());
    for _ in 0..4 {
        ids.clone().for_each(|id| advance_recovery(&mut cluster, id));
        let rejoined = ids
            .clone()
            .filter(|&id| cluster.replicas[id].recovery.is_none() && !cluster.has_learner(id));
        let Some(id) = rejoined.max_by_key(|&id| cluster.replicas[id].get_last_log_id()) else {
            continue;
        };
        if matches!(cluster.replicas[id].role, Role::Leader(_)) {
            cluster.execute(Step::Propose(id));
        } else {
            // A refused candidate learns the highest vote.
            cluster.replicas[id].vote =
                cluster.replicas.iter().map(|peer| peer.vote).max().unwrap();
            cluster.execute(Step::Campaign(id));
        }
        for peer in cluster.iter_peers(id) {
            cluster.execute(Step::RequestVote { candidate: id, peer });
        }
        for peer in cluster.iter_peers(id) {
            for _ in 0..cluster.replicas[id].log.len() {
                cluster.execute(Step::Replicate { leader: id, peer });
            }
        }
        if cluster.committed.len() > committed_length {
            return true;
        }
        cluster.replicas[id].role = Role::Follower;
    }
    false
}

fn advance_recovery(cluster: &mut Cluster, id: usize) {
    let is_copying = |cluster: &Cluster| {
        cluster.replicas[id].recovery.as_ref().map(|recovery| recovery.copy_source.is_some())
    };
    let is_promotion_pending = |cluster: &Cluster| {
        cluster.replicas[id].recovery.as_ref().is_some_and(|it| it.is_promotion_pending)
    };
    for peer in cluster.iter_peers(id) {
        if is_copying(cluster) == Some(false) && !is_promotion_pending(cluster) {
            cluster.execute(Step::Poll { id, peer });
        }
        while is_copying(cluster) == Some(true) {
            cluster.execute(Step::CopyEntry(id));
        }
    }
    if is_promotion_pending(cluster) {
        cluster.execute(Step::PollForPromotion(id));
        cluster.execute(Step::Promote(id));
    }
}

fn build_checker(model: RejoinModel) -> CheckerBuilder<RejoinModel> {
    model
        .checker()
        .threads(std::thread::available_parallelism().map_or(1, |count| count.get().min(4)))
}

fn check_exhaustively(model: RejoinModel) {
    let checker = build_checker(model).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_violation(model: RejoinModel, mutation: Mutation, property: &'static str) {
    let checker = build_checker(RejoinModel { mutation: Some(mutation), ..model });
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{mutation:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn rule_holds_with_one_restart_and_competing_leaders() {
    check_exhaustively(ONE_RESTART);
}

/// `KAIRN_MODEL_BOUNDS=REPLICAS,TERM,LOG_LENGTH,RESTARTS` selects other bounds.
#[test]
fn rule_holds_with_overlapping_restarts() {
    let Ok(bounds) = std::env::var("KAIRN_MODEL_BOUNDS") else {
        return check_exhaustively(TWO_RESTARTS);
    };
    let bounds: Vec<u8> = bounds.split(',').map(|bound| bound.parse().unwrap()).collect();
    check_exhaustively(RejoinModel {
        replica_count: bounds[0].into(),
        max_term: bounds[1].into(),
        max_log_length: bounds[2].into(),
        max_restart_count: bounds[3],
        ..ONE_RESTART
    });
}

#[test]
fn rule_holds_on_random_paths_with_five_replicas() {
    let model = RejoinModel {
        replica_count: 5,
        max_term: 4,
        max_log_length: 5,
        max_restart_count: 6,
        ..ONE_RESTART
    };
    let checker = model.checker().target_state_count(100_000);
    checker.spawn_simulation(1, stateright::UniformChooser).join().assert_properties();
}

#[test]
fn without_the_vote_floor_leaders_commit_different_entries() {
    check_violation(ONE_RESTART, Mutation::NoVoteFloor, AGREEMENT);
}

#[test]
fn without_the_log_floor_leaders_commit_different_entries() {
    check_violation(ONE_RESTART, Mutation::NoLogFloor, AGREEMENT);
}

#[test]
fn without_polling_every_replica_leaders_commit_different_entries() {
    check_violation(ONE_RESTART, Mutation::PollAllButOne, AGREEMENT);
}

#[test]
fn without_the_leaders_commit_leaders_commit_different_entries() {
    check_violation(ONE_RESTART, Mutation::UncommittedLeaderFloor, AGREEMENT);
}

#[test]
fn without_the_second_poll_a_replica_forgets_a_committed_entry() {
    check_violation(TWO_RESTARTS, Mutation::OnePoll, PROMISES);
}

#[test]
fn without_later_floors_the_cluster_stalls() {
    check_violation(TWO_RESTARTS, Mutation::KeepFirstFloor, PROGRESS);
}

#[test]
fn without_the_log_copy_the_cluster_stalls() {
    check_violation(ONE_RESTART, Mutation::NoLogCopy, PROGRESS);
}

#[test]
fn with_a_trusted_local_record_leaders_commit_different_entries() {
    check_violation(ONE_RESTART, Mutation::TrustLocalRecord, AGREEMENT);
}

#[test]
fn vote_of_a_rehearsal_begins_no_epoch() {
    check_exhaustively(REHEARSAL);
}

#[test]
fn without_the_check_of_the_leaders_epoch_a_rehearsal_begins_one() {
    check_violation(REHEARSAL, Mutation::NoLeaderEpochCheck, FIRST_EPOCH);
}

#[test]
fn recovery_from_a_lost_majority_is_not_taken_for_a_rehearsal() {
    check_exhaustively(LOST_MAJORITY);
    let model = RejoinModel {
        replica_count: 5,
        max_term: 2,
        max_log_length: 5,
        max_restart_count: 3,
        ..LOST_MAJORITY
    };
    let checker = model.checker().target_state_count(100_000);
    checker.spawn_simulation(1, stateright::UniformChooser).join().assert_properties();
}

#[test]
fn learner_replaces_a_lost_voter_without_the_loss_of_a_remaining_entry() {
    check_exhaustively(LEARNER);
    let model =
        RejoinModel { replica_count: 5, max_log_length: 5, max_restart_count: 3, ..LEARNER };
    let checker = model.checker().target_state_count(100_000);
    checker.spawn_simulation(1, stateright::UniformChooser).join().assert_properties();
}

#[test]
fn recovery_keeps_the_entries_that_only_added_replicas_have() {
    check_exhaustively(ADDED_REPLICAS);
    for replica_count in [3, 5] {
        let model = RejoinModel {
            replica_count,
            max_term: 2,
            max_log_length: 5,
            max_restart_count: 3,
            ..ADDED_REPLICAS
        };
        let checker = model.checker().target_state_count(100_000);
        checker.spawn_simulation(1, stateright::UniformChooser).join().assert_properties();
    }
}

#[test]
fn without_waiting_for_added_replicas_leaders_commit_different_entries() {
    check_violation(ADDED_REPLICAS, Mutation::NoAddedReplicas, AGREEMENT);
}

#[test]
fn fence_holds_with_two_processes_of_one_replica() {
    check_exhaustively(TWO_PROCESSES);
    let model = RejoinModel { replica_count: 5, max_term: 4, max_log_length: 5, ..TWO_PROCESSES };
    let checker = model.checker().target_state_count(100_000);
    checker.spawn_simulation(1, stateright::UniformChooser).join().assert_properties();
}

#[test]
fn without_the_fence_two_processes_commit_different_entries() {
    check_violation(TWO_PROCESSES, Mutation::NoFence, AGREEMENT);
}
