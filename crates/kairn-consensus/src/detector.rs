//! The failure detector: it decides when the leader is silent, and when this replica is cut off.
//!
//! Its timeouts grow with the delays that the replica has recently observed. With fixed ones, a
//! saturated leader is replaced by another that the failover saturates further; see
//! `journal/consensus.md`. Safety depends on none of them.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kairn_coordinator::rejoin::{Ballot, Report};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    ConsensusTuning, FatalError,
    node::{Node, read_metrics},
    raft_types::{Raft, from_raft_membership},
    transport::ControlMethod,
};

/// The election timeout is this multiple of the longest recent delay, and at most this multiple of
/// its configured value.
const DELAY_FACTOR: u32 = 3;
/// An observed delay decays by 1 ms in this many milliseconds.
const DECAY_DIVISOR: u32 = 20;
/// For this many election timeouts without a leader, answered polls count as contact with a
/// majority. After that, the other replicas may have a leader that this one cannot reach.
const LEADERLESS_TIMEOUT_COUNT: u32 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(150);
/// The error of converting a time from openraft's clock.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(1);

pub(crate) struct FailureDetector {
    base_timeout: Duration,
    state: Mutex<State>,
}

struct State {
    /// The last evidence that a leader, which may be this replica, had a majority.
    leader_contact: Option<(Ballot, Instant)>,
    /// That leader has since reported that its own contact with a majority is not fresh.
    is_leader_stale: bool,
    /// When a majority last answered a poll.
    poll_time: Option<Instant>,
    /// The longest recent delay, and when it was observed.
    delay: (Duration, Instant),
}

impl FailureDetector {
    pub fn new(tuning: &ConsensusTuning) -> Self {
        let delay = (Duration::ZERO, Instant::now());
        Self {
            base_timeout: Duration::from_millis(tuning.election_timeout_ms),
            state: Mutex::new(State {
                leader_contact: None,
                is_leader_stale: false,
                poll_time: None,
                delay,
            }),
        }
    }

    /// Records that the leader of `ballot` had a majority at `time`.
    pub fn record_leader_contact(&self, ballot: Ballot, time: Instant) {
        let mut state = self.state.lock();
        let previous = state.leader_contact;
        if previous.is_none_or(|(_, last_time)| time > last_time + CLOCK_TOLERANCE) {
            state.leader_contact = Some((ballot, time));
            state.is_leader_stale = false;
            drop(state);
            // The time between two leaders is an election, and says nothing about the load.
            if let Some((_, last_time)) = previous.filter(|&(last, _)| last == ballot) {
                self.record_delay(last_time.elapsed());
            }
        }
    }

    /// Records a message in which the leader of `ballot` reports no fresh contact with a majority.
    pub fn record_stale_leader(&self, ballot: Ballot) {
        let mut state = self.state.lock();
        state.is_leader_stale |= state.leader_contact.is_some_and(|(last, _)| last == ballot);
    }

    /// Records a silence after which the leader was still alive, or a stall of this process.
    pub fn record_delay(&self, delay: Duration) {
        // A longer one was an outage, which must not slow the next failover.
        if delay <= 2 * self.base_timeout && delay > self.get_recent_delay() {
            self.state.lock().delay = (delay.min(self.base_timeout), Instant::now());
        }
    }

    fn get_recent_delay(&self) -> Duration {
        let (delay, time) = self.state.lock().delay;
        delay.saturating_sub(time.elapsed() / DECAY_DIVISOR)
    }

    /// Returns the silence after which a follower campaigns.
    pub fn get_election_timeout(&self) -> Duration {
        self.base_timeout.max(self.get_recent_delay() * DELAY_FACTOR)
    }

    /// Returns the time since the last evidence of a leader with a majority.
    pub fn get_silence(&self) -> Duration {
        self.state.lock().leader_contact.map_or(Duration::MAX, |(_, time)| time.elapsed())
    }

    /// Returns whether this replica should vote for a successor. Followers hear the last message at
    /// different times, so that starts before its own campaign.
    pub fn is_leader_suspected(&self) -> bool {
        self.get_silence() >= self.get_election_timeout() * 3 / 4
    }

    fn get_freshness_limit(&self) -> Duration {
        self.get_election_timeout() * 3 / 8
    }

    /// Returns whether a leader may tell its followers that it has a majority.
    pub fn is_fresh(&self) -> bool {
        self.get_silence() < self.get_freshness_limit()
    }

    /// A cut-off replica loses this after 0.7 s by default, and after 1.1 s at the longest timeouts.
    pub fn has_majority(&self) -> bool {
        let stale_timeout = self.base_timeout * 7 / 8;
        let timeout = self.get_freshness_limit() + stale_timeout;
        let State { poll_time, is_leader_stale, .. } = *self.state.lock();
        let is_polled = poll_time.is_some_and(|time| time.elapsed() < timeout);
        // A stale leader's last fresh message was already a freshness limit after its contact.
        self.get_silence() < if is_leader_stale { stale_timeout } else { timeout }
            || (is_polled && self.is_awaiting_leader())
    }

    fn is_awaiting_leader(&self) -> bool {
        (self.base_timeout / 2..self.base_timeout * LEADERLESS_TIMEOUT_COUNT)
            .contains(&self.get_silence())
    }
}

/// Polls the voters while no leader is heard. That tells an election, through which members keep
/// their streams, from a partition, in which they must leave soon.
pub(crate) async fn poll_voters_during_silence(node: &Node, raft: &Raft) -> Result<(), FatalError> {
    loop {
        sleep(POLL_INTERVAL).await;
        if node.detector.is_awaiting_leader() && can_reach_majority(node, raft).await? {
            node.detector.state.lock().poll_time = Some(Instant::now());
        }
    }
}

async fn can_reach_majority(node: &Node, raft: &Raft) -> Result<bool, FatalError> {
    let membership = from_raft_membership(read_metrics(raft)?.membership_config.membership());
    let mut reached = BTreeSet::from([node.config.replica_id]);
    let poll_voter = |voter| async move {
        (voter, node.transport.call_control::<Report>(voter, ControlMethod::Poll, &()).await)
    };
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
