//! Gives the [`Scheduler`] this replica's view and clocks, in every term and in either role.

use std::time::Duration;

use kairn_coordinator::schedule::{Now, PipelineView, Plan, Scheduler};
use kairn_protocol::BatchId;
use tokio::time::Instant;

use crate::node::Node;

/// How often a follower observes the batch that awaits funding.
pub(super) const FOLLOWER_POLL_INTERVAL: Duration = Duration::from_millis(80);
/// How often the leader reads the followers' reports while a batch awaits funding.
const FUNDING_POLL_INTERVAL_MS: u64 = 20;
/// A longer time between two polls is a stall of this process, and not the members' time.
const MAX_POLL_GAP_MS: u64 = 100;

pub(super) struct BatchTimers {
    pub scheduler: Scheduler,
    start: Instant,
    last_poll_ms: u64,
}

impl BatchTimers {
    pub fn new() -> Self {
        Self { scheduler: Scheduler::default(), start: Instant::now(), last_poll_ms: 0 }
    }

    /// Returns what the leader must do, and the time at which that was decided.
    pub fn plan_actions(&mut self, node: &Node, view: PipelineView) -> (Plan, Now) {
        let now = Now {
            monotonic_ms: self.begin_poll(node),
            own_time_ms: node.consensus.get_own_time_ms(),
            majority_time: node.consensus.get_majority_time(),
        };
        let is_funding = view.last_called > view.pipeline.last_closed;
        let last_called = node.consensus.compute_network_progress().last_called;
        let commit_duration_ms = node.proposals.get_commit_duration().as_millis() as u64;
        let view = PipelineView { last_called, commit_duration_ms, ..view };
        let mut plan = self.scheduler.poll(&view, &node.progress.funding_answers.lock(), now);
        if is_funding {
            plan.wake_after_ms = plan.wake_after_ms.min(FUNDING_POLL_INTERVAL_MS);
        }
        (plan, now)
    }

    /// Call this every [`FOLLOWER_POLL_INTERVAL`] while the replica does not lead.
    pub fn observe_funding(&mut self, node: &Node) {
        let (monotonic_ms, mut view) = (self.begin_poll(node), *node.progress.pipeline.borrow());
        let has_leader = node.consensus.watch_status().borrow().leader.is_some();
        if !(has_leader && *node.health.is_serving.borrow()) {
            view.last_called = BatchId(0);
        }
        self.scheduler.observe_funding(&view, &node.progress.funding_answers.lock(), monotonic_ms);
    }

    /// Returns the monotonic time in milliseconds.
    fn begin_poll(&mut self, node: &Node) -> u64 {
        let to_monotonic_ms = |time: Instant| (time - self.start).as_millis() as u64;
        let now_ms = to_monotonic_ms(Instant::now());
        self.scheduler
            .set_serving_change(node.health.serving_change_time.lock().map(to_monotonic_ms));
        let gap_ms = now_ms - std::mem::replace(&mut self.last_poll_ms, now_ms);
        self.scheduler.exclude_stall(gap_ms.saturating_sub(MAX_POLL_GAP_MS));
        now_ms
    }
}
