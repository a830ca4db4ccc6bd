//! The failure detector: it decides when the leader is silent, and when this replica is cut off.
//!
//! Its timeouts grow with the delays that the replica has recently observed. With fixed ones, a
//! saturated leader is replaced by another that the failover saturates further; see
//! `journal/consensus.md`. Safety depends on none of them.

use std::{sync::Arc, time::Duration};

use kairn_coordinator::rejoin::Ballot;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    config::ConsensusTuning,
    log::{LogStore, VoteWrite},
    round_trips::RoundTrips,
    transport::VOTE_TIMEOUT,
};

/// The election timeout is this multiple of the longest recent delay, and at most this multiple of
/// its configured value.
const DELAY_FACTOR: u32 = 3;
/// The election timeout is at least this many round trips to a quorum, and the freshness limit half as many.
const MIN_ROUND_TRIPS: u32 = 3;
/// An observed delay decays by 1 ms in this many milliseconds.
const DECAY_DIVISOR: u32 = 20;
/// For this many election timeouts without a leader, answered polls count as contact with a
/// majority. After that, the other replicas may have a leader that this one cannot reach.
const LEADERLESS_TIMEOUT_COUNT: u32 = 6;
/// A message that arrives this soon after a lease was ended may have been sent before that.
const LEASE_RENEWAL_DELAY: Duration = Duration::from_millis(200);
/// The error of converting a time from openraft's clock.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(1);

pub(crate) struct FailureDetector {
    base_timeout: Duration,
    round_trips: Arc<RoundTrips>,
    state: Mutex<State>,
}

struct State {
    /// The last evidence that a leader, which may be this replica, had a majority.
    leader_contact: Option<(Ballot, Instant)>,
    /// That leader has since reported that its own contact with a majority is not fresh.
    is_leader_stale: bool,
    /// The last leader whose lease this replica ended, and when it did.
    lease_end: Option<(Ballot, Instant)>,
    /// When this replica, as leader, sent the newest message that a quorum has acknowledged.
    acknowledged_time: Option<Instant>,
    /// When a majority last answered a poll.
    poll_time: Option<Instant>,
    /// The longest recent delay, and when it was observed.
    delay: (Duration, Instant),
}

impl FailureDetector {
    pub fn new(tuning: &ConsensusTuning, round_trips: Arc<RoundTrips>) -> Self {
        let delay = (Duration::ZERO, Instant::now());
        Self {
            base_timeout: Duration::from_millis(tuning.election_timeout_ms),
            round_trips,
            state: Mutex::new(State {
                leader_contact: None,
                is_leader_stale: false,
                lease_end: None,
                acknowledged_time: None,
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

    /// Records that a quorum has acknowledged a message that this leader sent at `send_time`. On a slow link
    /// the contact counts from the arrival of the replies, because their age is no silence.
    pub fn record_quorum_ack(&self, ballot: Ballot, send_time: Instant) {
        let previous = self.state.lock().acknowledged_time;
        if previous.is_none_or(|time| send_time > time + CLOCK_TOLERANCE) {
            self.state.lock().acknowledged_time = Some(send_time);
            let round_trip = self.round_trips.compute_quorum_round_trip();
            let arrival_time = send_time + round_trip.saturating_sub(self.base_timeout / 8);
            self.record_leader_contact(ballot, arrival_time.min(Instant::now()));
        }
    }

    /// Records a message in which the leader of `ballot` reports no fresh contact with a majority.
    pub fn record_stale_leader(&self, ballot: Ballot) {
        let mut state = self.state.lock();
        state.is_leader_stale |= state.leader_contact.is_some_and(|(last, _)| last == ballot);
    }

    pub fn record_majority_poll(&self) {
        self.state.lock().poll_time = Some(Instant::now());
    }

    pub fn record_lease_end(&self, ballot: Ballot) {
        self.state.lock().lease_end = Some((ballot, Instant::now()));
    }

    /// Returns whether the leader of `ballot` has been heard again since its lease was ended.
    /// openraft never renews an ended lease, and would grant every pre-vote for the rest of the term.
    pub fn is_lease_renewed(&self, ballot: Ballot) -> bool {
        let State { lease_end, leader_contact, .. } = *self.state.lock();
        let is_heard_again = lease_end.zip(leader_contact).is_some_and(|(end, contact)| {
            [end.0, contact.0] == [ballot; 2] && contact.1 > end.1 + LEASE_RENEWAL_DELAY
        });
        is_heard_again && !self.is_leader_suspected()
    }

    /// Returns whether the election for which `log` last stored a vote may still be waiting for disks
    /// that are as slow. This replica then neither requests nor grants a pre-vote, so a majority that
    /// needs it starts no other election, and one that does not need it is unaffected.
    pub fn is_slow_election_pending(&self, log: &LogStore) -> bool {
        let Some(VoteWrite { start, end }) = *log.last_vote_write.lock() else { return false };
        let duration = end - start;
        // A shorter write fits in the election timeout, and a longer one outlasted the vote call.
        let is_slow = (self.base_timeout / 4..VOTE_TIMEOUT).contains(&duration);
        // A new leader reports a majority for a moment before any follower has acknowledged it.
        let contact = self.state.lock().leader_contact;
        let has_leader = contact.is_some_and(|(_, time)| time > end + self.get_freshness_limit());
        is_slow && !has_leader && end.elapsed() < VOTE_TIMEOUT.min(duration * DELAY_FACTOR)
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

    fn get_delay_timeout(&self) -> Duration {
        self.base_timeout.max(self.get_recent_delay() * DELAY_FACTOR)
    }

    /// Returns the silence that the round trip to a quorum explains.
    pub fn get_round_trip_timeout(&self) -> Duration {
        self.round_trips.compute_quorum_round_trip() * MIN_ROUND_TRIPS
    }

    /// Returns the silence after which a follower campaigns.
    pub fn get_election_timeout(&self) -> Duration {
        self.get_delay_timeout().max(self.get_round_trip_timeout())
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
        // openraft's lease allows no longer round trip than this limit covers.
        let round_trip_limit = (self.get_round_trip_timeout() / 2).min(self.base_timeout * 9 / 4);
        (self.get_delay_timeout() * 3 / 8).max(round_trip_limit)
    }

    /// Returns whether a leader may tell its followers that it has a majority.
    pub fn is_fresh(&self) -> bool {
        self.get_silence() < self.get_freshness_limit()
    }

    /// A cut-off replica loses this after 0.7 s by default, and after 1.1 s at the longest timeouts.
    /// On a slow link it takes up to 1.7 s.
    pub fn has_majority(&self) -> bool {
        let stale_timeout = self.base_timeout * 7 / 8;
        let timeout = self.get_freshness_limit() + stale_timeout;
        let State { poll_time, is_leader_stale, .. } = *self.state.lock();
        let is_polled = poll_time.is_some_and(|time| time.elapsed() < timeout);
        // A stale leader's last fresh message was already a freshness limit after its contact.
        self.get_silence() < if is_leader_stale { stale_timeout } else { timeout }
            || (is_polled && self.is_awaiting_leader())
    }

    pub fn is_awaiting_leader(&self) -> bool {
        (self.base_timeout / 2..self.base_timeout * LEADERLESS_TIMEOUT_COUNT)
            .contains(&self.get_silence())
    }
}
