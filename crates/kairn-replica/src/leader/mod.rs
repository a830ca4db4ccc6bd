//! What only the leader does: it proposes commands and control entries, and changes membership.

mod closing;
mod date;
mod membership;
mod proposal;
mod proposer;
mod timers;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, future::Shared};
use kairn_consensus::{Proposal, Role, Status};
use kairn_coordinator::{
    rejoin::compute_epoch,
    schedule::{Action, Now, PipelineView},
};
use kairn_protocol::{
    BatchId, Certificate, Entry, HistoryEpochId, ReplicaId, SettleEntry, encode,
    limits::MAX_BATCHES_IN_FLIGHT,
};
use tokio::sync::watch;

pub(crate) use self::proposal::ProposalQueue;
use self::timers::{BatchTimers, FOLLOWER_POLL_INTERVAL};
use crate::{
    CrashPoint, ReplicaError, fault_control,
    node::Node,
    peer::{PeerHealth, Subject, gather_attestations},
    watch::wait_until,
};

const EPOCH_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const LAG_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// About a second of entries at the peak rate.
const MAX_LAG_ENTRIES: u64 = 250;
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Followers can learn of a new leader before it does, so forwarded commands are kept this long.
const QUEUE_EXPIRY: Duration = Duration::from_millis(500);

fn get_leader_term(status: &Status) -> Option<u64> {
    (status.role == Role::Leader).then_some(status.term)
}

pub(crate) async fn lead_when_elected(node: Arc<Node>) -> Result<(), ReplicaError> {
    let (mut status, mut timers) = (node.consensus.watch_status(), BatchTimers::new());
    loop {
        let elected = async {
            status.wait_for(|status| status.role == Role::Leader).await.map(|status| status.term)
        };
        let term = match tokio::time::timeout(FOLLOWER_POLL_INTERVAL, elected).await {
            Ok(Ok(term)) => term,
            Ok(Err(_)) => return Ok(()),
            Err(_) => {
                node.proposals.expire_commands(QUEUE_EXPIRY);
                timers.observe_funding(&node);
                continue;
            }
        };
        tracing::info!(term, "leading");
        tokio::select! {
            biased;
            _ = status.wait_for(|status| get_leader_term(status) != Some(term)) => {}
            result = lead_term(&node, term, &mut timers) => result?,
        }
    }
}

async fn lead_term(
    node: &Arc<Node>,
    term: u64,
    timers: &mut BatchTimers,
) -> Result<(), ReplicaError> {
    begin_history_epoch(node, HistoryEpochId(compute_epoch(term))).await?;
    closing::finish_announced_close(node).await?;
    let certified = watch::Sender::new(None);
    tokio::select! {
        biased;
        result = certify_batches(node, &certified) => result,
        result = schedule_batches(node, &certified, timers) => result,
        () = proposer::propose_commands(node) => Ok(()),
        () = membership::reconcile_membership(node) => Ok(()),
        () = transfer_leadership_when_lagging(node) => Ok(()),
        () = date::report_dates(node) => Ok(()),
    }
}

/// Returns once the log holds the beginning of epoch `id`, which pauses settlement. The ledger
/// ignores the repetition by a leader that is still replaying its log.
async fn begin_history_epoch(node: &Arc<Node>, id: HistoryEpochId) -> Result<(), ReplicaError> {
    while node.progress.pipeline.borrow().history_epoch < id {
        let fork = crate::backup::find_fork_point(node).await?;
        let (first_index, last_settled) = (fork.log_id.index + 1, fork.last_settled);
        if propose_entry(node, &Entry::BeginEpoch { id, first_index, last_settled }).await.is_ok() {
            tracing::warn!(%id, "the history continues in a new epoch, after a loss of data");
            break;
        }
        tokio::time::sleep(EPOCH_RETRY_INTERVAL).await;
    }
    Ok(())
}

/// Passes leadership on, if this replica has it, and waits briefly for the successor.
pub(crate) async fn transfer_leadership(node: &Node) {
    let mut status = node.consensus.watch_status();
    let _ = tokio::time::timeout(HAND_OVER_TIMEOUT, async {
        if node.consensus.transfer_leadership().await.is_ok() {
            let _ = status
                .wait_for(|status| status.leader.is_some_and(|leader| leader != node.id))
                .await;
        }
    })
    .await;
}

/// Returns the replicas, possibly this one, that have applied far less than another. The peers'
/// reports are older than the own index, so they are compared only with each other.
fn list_lagging_replicas(node: &Node) -> BTreeSet<ReplicaId> {
    let get_index = |peer: &PeerHealth| (peer.status.replica, peer.status.applied_index);
    let (reports, epoch) = (node.peers.list_health(), node.consensus.get_vote_epoch());
    let mut indexes: Vec<_> = reports.iter().map(get_index).collect();
    // The indexes of a replica that missed a restore are of another history.
    let rejoined = reports.iter().filter(|report| report.has_rejoined(epoch));
    let max_peer_index = rejoined.map(|report| report.status.applied_index).max().unwrap_or(0);
    indexes.push((node.id, node.progress.admission.borrow().index));
    let lagging = indexes.into_iter().filter(|(_, index)| index + MAX_LAG_ENTRIES < max_peer_index);
    lagging.map(|(replica, _)| replica).collect()
}

/// Tells consensus which replicas should lead only if no other can: the lagging and the removed ones.
/// Also reports this machine's stolen time.
pub(crate) fn update_leader_preference(node: &Node) {
    let mut replicas = list_lagging_replicas(node);
    replicas.extend(node.get_directory().list_removed_replicas());
    node.consensus.set_lagging_replicas(replicas);
    node.consensus.set_stolen_percent(node.telemetry.usage.lock().measure_stolen_percent());
}

/// Raft elects by the log alone, so a replica that is still replaying its log can win. It would
/// settle nothing until it had caught up.
async fn transfer_leadership_when_lagging(node: &Node) {
    loop {
        if list_lagging_replicas(node).contains(&node.id) {
            tracing::warn!("another replica has applied far more; handing over leadership");
            transfer_leadership(node).await;
        }
        tokio::time::sleep(LAG_POLL_INTERVAL).await;
    }
}

/// Gathers a certificate for each result that this replica computes.
async fn certify_batches(
    node: &Arc<Node>,
    certified: &watch::Sender<Option<SettleEntry>>,
) -> Result<(), ReplicaError> {
    loop {
        wait_until(&node.progress.pipeline, |view| view.last_computed > view.pipeline.last_settled)
            .await;
        let Some((proposal, signers)) = node.progress.last_result.lock().clone() else {
            // A snapshot has replaced the result, and `Admission` has yet to publish that.
            tokio::time::sleep(LAG_POLL_INTERVAL).await;
            continue;
        };
        let batch_id = proposal.result.batch_id;
        let gather = async {
            let attestations =
                gather_attestations(node, Subject::Batch(batch_id), proposal.digest, signers)
                    .await?;
            node.telemetry.timelines.record_certificate(batch_id);
            let certificate = Certificate { result: proposal.result.clone(), attestations };
            let is_snapshot_due = node.snapshots.is_due(&node.config.tuning, batch_id);
            certified.send_replace(Some(SettleEntry {
                certificate,
                backlog: proposal.backlog.clone(),
                batch_salt: proposal.batch_salt,
                is_snapshot_due,
            }));
            std::future::pending::<Result<(), ReplicaError>>().await
        };
        tokio::select! {
            biased;
            () = wait_until(&node.progress.pipeline, |view| view.pipeline.last_settled >= batch_id) => {}
            result = gather => result?,
        }
    }
}

async fn schedule_batches(
    node: &Arc<Node>,
    certified: &watch::Sender<Option<SettleEntry>>,
    timers: &mut BatchTimers,
) -> Result<(), ReplicaError> {
    // While the log replays, the view may show a close that a later `SetSchedule` has moved.
    wait_until(&node.health.is_serving, |is_serving| *is_serving).await;
    let (mut pipeline, mut certificates) =
        (node.progress.pipeline.subscribe(), certified.subscribe());
    timers.scheduler.start_term();
    let mut last_settlement = None;
    loop {
        let last_certified = certificates
            .borrow_and_update()
            .as_ref()
            .map(|entry| entry.certificate.result.batch_id)
            .unwrap_or_default();
        let view = PipelineView { last_certified, ..*pipeline.borrow_and_update() };
        let (plan, now) = timers.plan_actions(node, view);
        for action in plan.actions {
            match action {
                Action::Freeze { batch_id, time_ms } => {
                    let proposal = propose_entry(node, &Entry::Freeze { batch_id, time_ms });
                    if fault_control::get_crash_point(node) == Some(CrashPoint::AfterCommit)
                        && view.pipeline.count_batches_in_flight() + 1 == MAX_BATCHES_IN_FLIGHT
                        && proposal.await.is_ok()
                    {
                        return Err(fault_control::crash(node));
                    }
                }
                Action::CloseFunding { batch_id } => closing::close_funding(node, batch_id).await,
                Action::Settle { .. } => {
                    let entry = certificates.borrow().clone();
                    let entry = entry.expect("the scheduler settles only a certified batch");
                    propose_settlement(node, entry, &view, now, &mut last_settlement).await?;
                }
                Action::StepDown => {
                    tracing::warn!("cannot gather a certificate or confirm the time; handing over");
                    transfer_leadership(node).await;
                }
            }
        }
        tokio::select! {
            biased;
            _ = pipeline.changed() => {}
            _ = certificates.changed() => {}
            () = tokio::time::sleep(Duration::from_millis(plan.wake_after_ms)) => {}
        }
    }
}

fn propose_entry(node: &Node, entry: &Entry) -> Proposal {
    node.consensus.propose(encode(entry).into())
}

/// Proposes `entry`, unless an injected fault delays it or ends the replica.
async fn propose_settlement(
    node: &Node,
    entry: SettleEntry,
    view: &PipelineView,
    now: Now,
    last_settlement: &mut Option<(BatchId, Shared<Proposal>)>,
) -> Result<(), ReplicaError> {
    let batch_id = entry.certificate.result.batch_id;
    // The entry can take many retry intervals to send, and every copy would have to follow it.
    let is_proposed = last_settlement.clone().is_some_and(|(proposed_batch, proposal)| {
        proposed_batch == batch_id && proposal.now_or_never().is_none_or(|result| result.is_ok())
    });
    let time_ms = now.majority_time.map_or(view.ledger_time_ms, |time| time.time_ms);
    let is_freeze_blocked = view.pipeline.count_batches_in_flight() == MAX_BATCHES_IN_FLIGHT
        && view.pipeline.next_close_ms.is_some_and(|close_ms| time_ms >= close_ms);
    if !is_proposed && (is_freeze_blocked || !node.faults.borrow().delay_settle) {
        let proposal = propose_entry(node, &Entry::Settle(Box::new(entry)));
        *last_settlement = Some((batch_id, proposal.shared()));
    }
    if is_freeze_blocked && fault_control::get_crash_point(node) == Some(CrashPoint::BeforeCommit) {
        drop(propose_entry(
            node,
            &Entry::Freeze { batch_id: view.pipeline.collecting_batch(), time_ms },
        ));
        // Consensus starts to write and send both entries, so any of the logs may have them.
        tokio::task::yield_now().await;
        return Err(fault_control::crash(node));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kairn_consensus::MAX_PAYLOAD_BYTES;
    use kairn_protocol::{
        AgreementBacklog, MemberId, encode,
        limits::{MAX_AMOUNT, MAX_MEMBERS},
    };

    #[test]
    fn a_settle_entry_with_a_backlog_between_all_members_fits_one_payload() {
        const MAX_CERTIFICATE_BYTES: usize = 4096;
        // More trades under one agreement than any replica's memory holds.
        let trade_count = 1 << 40;
        let last_member = MemberId(MAX_MEMBERS as u16 - 1);
        let largest_item = AgreementBacklog {
            submitter: last_member,
            counterparty: last_member,
            trade_count,
            value: u128::from(trade_count) * u128::from(MAX_AMOUNT),
        };
        let backlog_bytes = encode(&largest_item).len() * MAX_MEMBERS * (MAX_MEMBERS - 1);
        assert!(
            backlog_bytes + MAX_CERTIFICATE_BYTES <= MAX_PAYLOAD_BYTES,
            "{backlog_bytes} bytes"
        );
    }
}
