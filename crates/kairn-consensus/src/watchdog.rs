//! Makes a leader hand over when its heartbeats arrive, but it cannot do its work.
//!
//! Slowness alone proves nothing, since a successor would be as slow. Each rule therefore needs a
//! failure that lasts for a whole check, and that the other voters do not share.

use std::{collections::BTreeSet, time::Duration};

use kairn_coordinator::flow::StageIndexes;
use kairn_protocol::{LogIndex, ReplicaId};
use tokio::time::{Instant, sleep};

use crate::{
    error::FatalError,
    failover::transfer_leadership,
    node::Node,
    status::{Role, Status},
    status_publisher::read_progress,
};

/// A check lasts this many steps, so a stall of this process shortens it by one at most.
const STEP_COUNT: u32 = 10;
/// A follower polls the leader's clock at least once in three steps.
const MIN_STEP: Duration = Duration::from_millis(500);

/// What the leader had done at the start of a check.
struct Sample {
    time: Instant,
    committed_index: Option<LogIndex>,
    has_uncommitted_entries: bool,
    applied: StageIndexes,
    voters: BTreeSet<ReplicaId>,
    /// For `Admission` and `Settlement`, how many other voters had applied more.
    ahead_counts: [usize; 2],
}

fn list_indexes(applied: StageIndexes) -> [LogIndex; 2] {
    [applied.admission, applied.settlement]
}

impl Sample {
    fn take(node: &Node) -> Self {
        let (progress, applied) = (read_progress(node), node.reports.own.lock().applied);
        let voters = node.status.borrow().voters.clone();
        let reports: Vec<_> = voters.iter().filter_map(|id| node.reports.get_report(*id)).collect();
        let count_ahead = |stage: usize| {
            let indexes = reports.iter().map(|report| list_indexes(report.applied)[stage]);
            indexes.filter(|index| *index > list_indexes(applied)[stage]).count()
        };
        Self {
            time: Instant::now(),
            committed_index: progress.committed_index,
            has_uncommitted_entries: progress.last_log_index > progress.committed_index,
            ahead_counts: [0, 1].map(count_ahead),
            applied,
            voters,
        }
    }

    /// Returns why the leader has not worked from this sample to `last`, if another voter could.
    fn find_failure(&self, last: &Self, node: &Node) -> Option<&'static str> {
        let (transport, half_count) = (&node.transport, last.voters.len() / 2);
        let mut followers = last.voters.clone();
        followers.retain(|id| *id != node.config.replica_id && transport.is_responsive(*id));
        if self.voters != last.voters || followers.len() <= half_count {
            return None;
        }
        // With the leader, this many followers are no majority.
        let is_minority = |condition: &dyn Fn(ReplicaId) -> bool| {
            followers.iter().filter(|id| condition(**id)).count() < half_count
        };
        let has_called = |id| transport.has_called_since(id, self.time);
        let is_stage_stuck = |stage: usize| {
            list_indexes(self.applied)[stage] == list_indexes(last.applied)[stage]
                && self.ahead_counts[stage] > half_count
        };
        if is_minority(&has_called) {
            Some("no majority can call it")
        } else if self.has_uncommitted_entries
            && self.committed_index == last.committed_index
            && is_minority(&|id| !transport.has_append_failed_since(id, self.time))
        {
            Some("its entries reach no majority")
        } else {
            (0..2).any(is_stage_stuck).then_some("it has stopped applying the log")
        }
    }
}

pub(crate) async fn transfer_leadership_if_stalled(node: &Node) -> Result<(), FatalError> {
    let step = MIN_STEP.max(Duration::from_millis(node.config.tuning.election_timeout_ms));
    let get_leader_term = || {
        let Status { role, term, .. } = *node.status.borrow();
        (role == Role::Leader).then_some(term)
    };
    'checks: loop {
        let (term, first, mut step_count) = (get_leader_term(), Sample::take(node), 0);
        // A step without a majority does not count. If it restarted the check, a flapping link would prevent every one.
        while step_count < STEP_COUNT {
            let had_majority = node.status.borrow().has_majority;
            sleep(step).await;
            if term.is_none() || get_leader_term() != term {
                continue 'checks;
            }
            step_count += u32::from(had_majority && node.status.borrow().has_majority);
        }
        if let Some(cause) = first.find_failure(&Sample::take(node), node) {
            let result = transfer_leadership(node).await;
            tracing::warn!(?result, "handing over leadership because {cause}");
        }
    }
}
