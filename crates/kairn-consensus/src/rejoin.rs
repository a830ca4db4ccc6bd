//! The I/O around [`kairn_coordinator::rejoin`]: polls, and the request to a leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use futures::{StreamExt, future, stream::FuturesUnordered};
use kairn_coordinator::{
    promotion::{find_promoted_voters, has_remaining_majority},
    rejoin::{Blocker, Floors, PollOutcome, Report},
};
use kairn_protocol::ReplicaId;
use tokio::time::{Instant, sleep};

use crate::{
    entry::Entry,
    error::FatalError,
    forced_promotion::promote_learners,
    log_copy::copy_log,
    node::Node,
    poll::{build_report, request_report},
    raft::{Raft, wait_for_raft_error},
    transport::ControlMethod,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A replica with another history answers polls for this long, which the others may need to start.
const EXIT_DELAY: Duration = Duration::from_secs(5);
const NOTHING_TO_WRITE: PollOutcome = PollOutcome { must_write_genesis: false, copy_source: None };

/// Returns the running Raft once this replica may vote and campaign.
pub(crate) async fn rejoin_cluster(node: &Node) -> Result<Raft, FatalError> {
    let result = acquire_floors(node).await;
    if let Err(error) = &result {
        set_blocker(node, error.to_string());
        sleep(EXIT_DELAY).await;
    }
    let mut outcome = result?;
    loop {
        node.check_growth()?;
        let floors = node.rejoin.lock().get_floors().expect("floors were acquired");
        node.log.raise_vote(floors.vote).await?;
        if outcome.must_write_genesis && node.log.lock_view().get_last().is_none() {
            let entry = Entry::from_genesis(node.config.genesis_voters.clone());
            node.log.append_durably(vec![entry]).await?;
        }
        if let Some(source) = outcome.copy_source {
            set_blocker(node, format!("copying the log from replica {source}"));
            copy_log(node, source, |log_id| node.rejoin.lock().reaches_log_floor(log_id)).await?;
        }
        if node.rejoin.lock().has_accepted_loss() {
            prepare_new_epoch(node).await?;
        }
        warn_without_majority(node);
        set_blocker(node, "catching up with the leader".to_owned());
        let raft = node.start_raft().await?;
        tokio::select! {
            biased;
            result = wait_until_rejoined(node) => return result.map(|()| raft),
            error = wait_for_raft_error(&raft) => return Err(error),
            next_outcome = wait_until_write_is_needed(node) => outcome = next_outcome?,
        }
        node.stop_raft().await;
        node.log.flush().await?;
    }
}

/// Returns once the replicas that remain after an accepted loss can elect a leader, if they ever can.
async fn prepare_new_epoch(node: &Node) -> io::Result<()> {
    loop {
        let reports = Poller::new(node).poll_peers().await;
        // Another replica may have chosen a later epoch during the copy, and would begin it too.
        for report in reports.values() {
            node.log.raise_vote(report.vote).await?;
        }
        let pending_ids = promote_learners(node, &reports).await?;
        if pending_ids.is_empty() {
            return Ok(());
        }
        set_blocker(node, format!("waiting until replicas {pending_ids:?} accept the loss too"));
        sleep(RETRY_INTERVAL).await;
    }
}

fn warn_without_majority(node: &Node) {
    let (report, lost_replicas) = (build_report(node), &node.config.lost_replicas);
    if !has_remaining_majority(&report.voter_sets, lost_replicas)
        && find_promoted_voters(&report, node.rejoin.lock().get_config()).is_none()
    {
        tracing::warn!(
            voters = ?report.voter_sets,
            ?lost_replicas,
            "lost_replicas leaves no majority of this log's voters, so they can elect no leader"
        );
    }
}

fn set_blocker(node: &Node, mut blocker: String) {
    if node.log.is_lost_majority_allowed {
        blocker += "; a lost majority is allowed once";
    }
    let blocker = Some(blocker);
    node.status.send_if_modified(|status| {
        let is_changed = status.rejoin_blocker != blocker;
        if is_changed {
            tracing::info!(blocker, "rejoining");
        }
        status.rejoin_blocker = blocker;
        is_changed
    });
}

/// Tries both sources of floors at once.
async fn acquire_floors(node: &Node) -> Result<PollOutcome, FatalError> {
    let poller = Poller::new(node);
    tokio::select! {
        biased;
        floors = poller.request_leader_floors() => {
            // The leader has only now committed that entry, so no log of its history is past it.
            if let Some(last) = node.log.lock_view().get_last().filter(|last| *last >= floors.log) {
                return Err(FatalError::AbandonedHistory { index: last.index });
            }
            if floors.is_before_epoch_of(node.log.get_vote()) {
                return Err(FatalError::AbandonedEpoch);
            }
            node.rejoin.lock().handle_floors(floors);
            Ok(NOTHING_TO_WRITE)
        }
        outcome = poller.poll_until_floors() => outcome,
    }
}

/// Keeps polling, and returns when no leader will bring the log to its floor.
async fn wait_until_write_is_needed(node: &Node) -> Result<PollOutcome, FatalError> {
    let poller = Poller::new(node);
    loop {
        sleep(RETRY_INTERVAL * 2).await;
        let outcome = poller.poll_until_floors().await?;
        if outcome != NOTHING_TO_WRITE {
            return Ok(outcome);
        }
    }
}

async fn wait_until_rejoined(node: &Node) -> Result<(), FatalError> {
    let mut durable_log_id = node.log.watch_durable_log_id();
    loop {
        let log_id = *durable_log_id.borrow_and_update();
        if node.rejoin.lock().reaches_log_floor(log_id) {
            node.log.mark_rejoined().await?;
            node.rejoin.lock().handle_flush(log_id);
            return Ok(());
        }
        // A poll can also lower the floor.
        if let Ok(result) = tokio::time::timeout(RETRY_INTERVAL, durable_log_id.changed()).await {
            result.map_err(io::Error::other)?;
        }
    }
}

/// Returns the voters of `report`, and its learners if no leader can be elected without them.
fn list_named_replicas(node: &Node, report: &Report) -> BTreeSet<ReplicaId> {
    let promoted_voters = find_promoted_voters(report, node.rejoin.lock().get_config());
    report.voter_sets.iter().chain(&promoted_voters).flatten().copied().collect()
}

/// Calls every replica that the configuration, the own log or any report names. gRPC binds each
/// response to its request, so an answer is always fresh and needs no nonce.
struct Poller<'a> {
    node: &'a Node,
    known_replicas: parking_lot::Mutex<BTreeSet<ReplicaId>>,
}

impl<'a> Poller<'a> {
    fn new(node: &'a Node) -> Self {
        let mut known_replicas = &node.config.genesis_voters | &node.config.seed_replicas;
        known_replicas.extend(list_named_replicas(node, &build_report(node)));
        Self { node, known_replicas: known_replicas.into() }
    }

    fn list_peers(&self) -> Vec<ReplicaId> {
        let own_id = self.node.config.replica_id;
        self.known_replicas.lock().iter().copied().filter(|&id| id != own_id).collect()
    }

    async fn request_leader_floors(&self) -> Floors {
        let request_floors = |peer, delay| async move {
            sleep(delay).await;
            let transport = &self.node.transport;
            let generation = transport.fence.get_own_generation();
            let floors = transport.call_control(peer, ControlMethod::GetFloors, &()).await.ok();
            (peer, floors.filter(|_| transport.fence.accept_floors(generation)))
        };
        // Each peer is retried on its own, so that a silent one does not delay the others.
        let mut requests = FuturesUnordered::new();
        let mut requested_peers = BTreeSet::new();
        loop {
            let new_peers = self.list_peers().into_iter().filter(|&id| requested_peers.insert(id));
            requests.extend(new_peers.map(|peer| request_floors(peer, Duration::ZERO)));
            match requests.next().await {
                Some((_, Some(floors))) => return floors,
                Some((peer, None)) => requests.push(request_floors(peer, RETRY_INTERVAL)),
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    async fn poll_until_floors(&self) -> Result<PollOutcome, FatalError> {
        let (fence, mut was_unconfirmed) = (&self.node.transport.fence, false);
        let mut generation = fence.get_own_generation();
        loop {
            let reports = self.poll_peers().await;
            if generation != fence.get_own_generation() {
                generation = fence.get_own_generation();
                self.node.rejoin.lock().forget_polls();
                continue;
            }
            let (own_report, clock) = (build_report(self.node), &self.node.clock);
            if self.node.log.is_lost_majority_allowed {
                let time = clock.get_majority_time();
                let time_ms = time.map_or_else(|| clock.get_own_time_ms(), |time| time.time_ms);
                self.node.rejoin.lock().allow_lost_majority(time_ms);
            }
            let mut rejoin = self.node.rejoin.lock().clone();
            let result = rejoin.handle_poll(&own_report, &reports);
            if result.is_ok() && !fence.accept_floors(generation) {
                continue;
            }
            *self.node.rejoin.lock() = rejoin;
            match result {
                Ok(outcome) => return Ok(outcome),
                Err(Blocker::Forked(witness)) => return Err(FatalError::Forked { witness }),
                Err(Blocker::Unconfirmed) if !was_unconfirmed => was_unconfirmed = true,
                Err(blocker) => {
                    was_unconfirmed = false;
                    if self.node.rejoin.lock().get_floors().is_none() {
                        set_blocker(self.node, blocker.to_string());
                    }
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn poll_peers(&self) -> BTreeMap<ReplicaId, Report> {
        let polls = self.list_peers().into_iter().map(|peer| async move {
            let result = request_report(self.node, peer).await;
            if matches!(result, Ok((_, true))) {
                self.node.poll_failure_times.lock().remove(&peer);
            } else {
                self.node.poll_failure_times.lock().entry(peer).or_insert_with(Instant::now);
            }
            let (report, is_fenced) = result.ok()?;
            self.known_replicas.lock().extend(list_named_replicas(self.node, &report));
            is_fenced.then_some((peer, report))
        });
        future::join_all(polls).await.into_iter().flatten().collect()
    }
}
