//! The measured round trip to each peer, and the time that its disk takes. Timeouts grow with them, so
//! that a slow replica does not count as a dead one. See `journal/slow-replicas.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kairn_protocol::ReplicaId;
use parking_lot::Mutex;

/// A round trip is the shortest of this many calls, so that one stall or handshake lengthens no timeout.
const SAMPLE_COUNT: usize = 2;
/// A longer round trip is not waited for. A connection cannot be opened in time with half of it.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Peer {
    /// The newest comes first.
    samples: [Duration; SAMPLE_COUNT],
    /// The last measured call was answered.
    is_answering: bool,
    is_probed: bool,
    write_duration: Duration,
}

impl Peer {
    fn get_round_trip(&self) -> Duration {
        self.samples.into_iter().fold(MAX_ROUND_TRIP, Duration::min)
    }
}

#[derive(Default)]
struct State {
    peers: BTreeMap<ReplicaId, Peer>,
    other_voters: BTreeSet<ReplicaId>,
    /// How many of `other_voters` form a quorum with this replica.
    needed_count: usize,
    /// The round trip to a quorum in the last append that this replica received.
    leader_round_trip: Duration,
}

#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<State>);

impl RoundTrips {
    pub fn set_voters(&self, other_voters: BTreeSet<ReplicaId>, needed_count: usize) {
        let state = &mut *self.0.lock();
        (state.other_voters, state.needed_count) = (other_voters, needed_count);
    }

    /// Returns the arguments of the last [`Self::set_voters`].
    pub fn get_voters(&self) -> (BTreeSet<ReplicaId>, usize) {
        let state = self.0.lock();
        (state.other_voters.clone(), state.needed_count)
    }

    /// Takes the `duration` of a call that waits for no disk, or `None` if it failed.
    pub fn record_call(&self, peer: ReplicaId, duration: Option<Duration>) {
        self.update_peer(peer, |peer| {
            peer.is_answering = duration.is_some();
            if let Some(duration) = duration {
                peer.samples.rotate_right(1);
                peer.samples[0] = duration;
            }
        });
    }

    /// Returns false if a probe of `peer` is in progress. Otherwise [`Self::finish_probe`] must follow.
    pub fn start_probe(&self, peer: ReplicaId) -> bool {
        self.update_peer(peer, |peer| !std::mem::replace(&mut peer.is_probed, true))
    }

    /// A probe's `round_trip` replaces the earlier samples: with the timeout that they give, no call succeeds.
    pub fn finish_probe(&self, peer: ReplicaId, round_trip: Option<Duration>) {
        self.update_peer(peer, |peer| {
            peer.is_probed = false;
            if let Some(round_trip) = round_trip.filter(|_| !peer.is_answering) {
                peer.samples = [round_trip; SAMPLE_COUNT];
            }
        });
    }

    pub fn record_write_duration(&self, peer: ReplicaId, duration: Duration) {
        self.update_peer(peer, |peer| peer.write_duration = duration);
    }

    pub fn record_leader_round_trip(&self, round_trip: Duration) {
        self.0.lock().leader_round_trip = round_trip.min(MAX_ROUND_TRIP);
    }

    /// Returns the longer of this replica's and the leader's round trip to a quorum. A read needs both.
    pub fn compute_read_round_trip(&self) -> Duration {
        let leader_round_trip = self.0.lock().leader_round_trip;
        self.compute_quorum_round_trip().max(leader_round_trip)
    }

    fn update_peer<T>(&self, peer: ReplicaId, change: impl FnOnce(&mut Peer) -> T) -> T {
        change(self.0.lock().peers.entry(peer).or_default())
    }

    pub fn get_round_trip(&self, peer: ReplicaId) -> Duration {
        self.update_peer(peer, |peer| peer.get_round_trip())
    }

    /// Returns how long `peer` last reported that a write of its log takes.
    pub fn get_write_duration(&self, peer: ReplicaId) -> Duration {
        self.update_peer(peer, |peer| peer.write_duration)
    }

    pub fn find_longest_write_duration(&self) -> Duration {
        let state = self.0.lock();
        let answering = state.peers.values().filter(|peer| peer.is_answering);
        answering.map(|peer| peer.write_duration).max().unwrap_or_default()
    }

    /// Returns the round trip to the nearest quorum that answers, or zero if none does. A slow replica
    /// that no quorum needs therefore lengthens no other replica's timeouts.
    pub fn compute_quorum_round_trip(&self) -> Duration {
        let state = self.0.lock();
        let voters = state.other_voters.iter().filter_map(|id| state.peers.get(id));
        let iter_round_trips =
            || voters.clone().filter(|it| it.is_answering).map(Peer::get_round_trip);
        let is_enough = |limit: &Duration| {
            iter_round_trips().filter(|it| it <= limit).count() >= state.needed_count
        };
        let limits = iter_round_trips().chain([Duration::ZERO]);
        limits.filter(is_enough).min().unwrap_or_default()
    }
}
