//! Polls, in which a replica reports its log, its clock and how far its process has run.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future, stream::FuturesUnordered};
use kairn_coordinator::{
    active_set::list_inactive_replicas,
    rejoin::{Report, RestoredReplicas},
};
use kairn_protocol::{ReplicaId, decode, encode};
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::{
    clock::CLOCK_POLL_INTERVAL,
    error::FatalError,
    node::Node,
    raft::{Raft, read_metrics},
    raft_types::from_raft_membership,
    status::Role,
    transport::Client,
    wire::proto::{PollReply, PollRequest},
};

const SILENCE_POLL_INTERVAL: Duration = Duration::from_millis(150);

pub(crate) fn build_report(node: &Node) -> Report {
    let (last_log_id, membership) = {
        // The lock keeps a purge from pairing the end of the log with the membership of an older snapshot.
        let view = node.log.lock_view();
        let get_published = || Some(node.delivery.get_published()?.point.membership);
        (view.get_last(), view.get_last_membership().cloned().or_else(get_published))
    };
    // A replica raises its vote before it clears this flag, so the flag is read first.
    let has_lost_disk = node.log.has_lost_disk();
    let time_ms = node.clock.get_majority_time().map_or(0, |time| time.time_ms);
    let status = node.status.borrow();
    Report {
        incarnation: node.incarnation.id,
        vote: node.log.get_vote(),
        last_log_id,
        voter_sets: membership.as_ref().map(|it| it.voter_sets.clone()).unwrap_or_default(),
        learners: membership.map(|it| it.learners.clone()).unwrap_or_default(),
        has_lost_disk,
        supports_active_set: true,
        has_abandoned_log: node.log.has_abandoned_log()
            || time_ms >= node.config.bootstrap_deadline_ms,
        is_active_leader: status.role == Role::Leader && status.has_majority,
        is_lost_majority_allowed: node.log.is_lost_majority_allowed && !status.is_rejoined,
        lost_replicas: node.config.lost_replicas.clone(),
        ledger_replicas: RestoredReplicas::find_ids(
            node.config.restored_replicas.as_ref(),
            last_log_id,
        ),
    }
}

/// Returns the latency that this replica would give as leader, if it reaches a quorum.
pub(crate) fn estimate_leader_latency(node: &Node) -> Option<Duration> {
    let (other_voters, needed_count) = node.transport.round_trips.get_voters();
    node.distances.estimate_leader_latency(&other_voters, needed_count)
}

pub(crate) fn answer_poll(
    node: &Node,
    caller: ReplicaId,
    request: &PollRequest,
) -> Result<PollReply, FatalError> {
    if request.last_stamp.is_some_and(|stamp| node.incarnation.is_future_stamp(stamp)) {
        let error = FatalError::RolledBack { witness: caller };
        node.lifecycle.fail(error.clone());
        return Err(error);
    }
    let report = build_report(node);
    let supporting =
        node.presence.list_by_support(true).into_iter().chain([node.config.replica_id]);
    let is_candidate =
        node.status.borrow().role == Role::Follower && !node.distances.has_led_recently();
    let leader_latency = estimate_leader_latency(node).filter(|_| is_candidate);
    Ok(PollReply {
        leader_latency_us: leader_latency.and_then(|it| it.as_micros().try_into().ok()),
        report: encode(&report).into(),
        learners: report.learners.iter().map(|id| id.0).collect(),
        is_lost_majority_allowed: report.is_lost_majority_allowed,
        ledger_replicas: report.ledger_replicas.iter().map(|id| id.0).collect(),
        lost_replicas: report.lost_replicas.iter().map(|id| id.0).collect(),
        stamp: Some(node.incarnation.issue_stamp()),
        time_ms: Some(node.clock.get_own_time_ms()),
        is_caller_unverified: false,
        supporting_replicas: supporting.map(|id| id.0).collect(),
        responsive_replicas: node.transport.list_responsive().iter().map(|id| id.0).collect(),
        write_duration_ms: node.log.get_write_duration().as_millis().try_into().unwrap_or(u32::MAX),
    })
}

pub(crate) async fn poll_replica(node: &Node, peer: ReplicaId) -> Result<Report, Status> {
    request_report(node, peer).await.map(|(report, _)| report)
}

/// Also returns whether `peer` refuses every older process of this replica.
pub(crate) async fn request_report(node: &Node, peer: ReplicaId) -> Result<(Report, bool), Status> {
    let request = PollRequest { last_stamp: node.incarnation.get_peer_stamp(peer) };
    let send_request = |mut client: Client| async move { client.poll(request).await };
    let start = Instant::now();
    let result = node.transport.call_and_measure(peer, send_request).await;
    node.clock.record_poll(peer, start, result.as_ref().ok().and_then(|reply| reply.time_ms));
    let reply = result.inspect_err(|_| node.distances.record_failure(peer))?;
    let leader_latency = reply.leader_latency_us.map(Duration::from_micros);
    node.distances.record_answer(peer, start.elapsed(), leader_latency);
    let write_duration = Duration::from_millis(reply.write_duration_ms.into());
    node.transport.round_trips.record_write_duration(peer, write_duration);
    node.presence.record_reply(peer, &reply);
    let supports_active_set = reply.supporting_replicas.contains(&peer.0);
    if let Some(stamp) = reply.stamp {
        node.incarnation.record_peer_stamp(peer, stamp);
    }
    let report =
        decode(&reply.report).map_err(|error| Status::invalid_argument(error.to_string()))?;
    let learners = reply.learners.into_iter().map(ReplicaId).collect();
    let is_lost_majority_allowed = reply.is_lost_majority_allowed;
    let ledger_replicas = reply.ledger_replicas.into_iter().map(ReplicaId).collect();
    let lost_replicas = reply.lost_replicas.into_iter().map(ReplicaId).collect();
    let report = Report {
        learners,
        is_lost_majority_allowed,
        lost_replicas,
        ledger_replicas,
        supports_active_set,
        ..report
    };
    Ok((report, !reply.is_caller_unverified))
}

/// Polls `caller` at its address in the background, which shows the generation that runs there.
pub(crate) fn start_verification(node: &Arc<Node>, caller: ReplicaId) {
    if node.pending_verifications.lock().insert(caller) {
        let task_node = node.clone();
        node.spawn(async move {
            poll_replica(&task_node, caller).await.ok();
            task_node.pending_verifications.lock().remove(&caller);
        });
    }
}

/// Keeps the readings of the voters' clocks current, and the measurements of every replica in the membership.
pub(crate) async fn poll_clocks(node: Arc<Node>) {
    loop {
        // A quorum of a joint membership includes a majority of its newer half.
        let Report { mut voter_sets, learners, .. } = build_report(&node);
        let inactive = list_inactive_replicas(&voter_sets);
        let mut voters = voter_sets.pop().unwrap_or_else(|| node.config.genesis_voters.clone());
        node.clock.set_voters(voters.clone());
        let (quorum_size, mut active) = (voters.len() / 2 + 1, &voters - &inactive);
        let needed_count = quorum_size - usize::from(active.remove(&node.config.replica_id));
        node.transport.round_trips.set_voters(active, needed_count);
        voters.remove(&node.config.replica_id);
        let is_leader = node.status.borrow().role == Role::Leader;
        voters.extend(learners.into_iter().filter(|_| is_leader));
        future::join_all(voters.into_iter().map(|peer| poll_replica(&node, peer))).await;
        sleep(CLOCK_POLL_INTERVAL).await;
    }
}

/// Polls the voters while no leader is heard. That tells an election, through which members keep
/// their streams, from a partition, in which they must leave soon.
pub(crate) async fn poll_voters_during_silence(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    loop {
        sleep(SILENCE_POLL_INTERVAL).await;
        if node.detector.is_awaiting_leader() && can_reach_majority(node, raft).await? {
            node.detector.record_majority_poll();
        }
    }
}

async fn can_reach_majority(node: &Node, raft: &Raft) -> Result<bool, FatalError> {
    let membership = from_raft_membership(read_metrics(raft)?.membership_config.membership());
    let mut reached = BTreeSet::from([node.config.replica_id]);
    let poll_voter = |voter| async move { (voter, poll_replica(node, voter).await) };
    let mut polls: FuturesUnordered<_> =
        membership.collect_voters().difference(&reached).copied().map(poll_voter).collect();
    while let Some((voter, report)) = polls.next().await {
        reached.extend(report.is_ok_and(|report| !report.has_lost_disk).then_some(voter));
        let is_majority = |voters: &BTreeSet<_>| 2 * (voters & &reached).len() > voters.len();
        if membership.voter_sets.iter().all(is_majority) {
            return Ok(true);
        }
    }
    Ok(false)
}
