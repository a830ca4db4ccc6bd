//! The latency of the links between replicas, without the queueing that load adds, and the latency
//! that each replica would give as leader. See `journal/sites.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kairn_protocol::ReplicaId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A distance is the shortest round trip of this period and the one before it.
const PERIOD: Duration = Duration::from_secs(60);
/// A replica that led this recently is no candidate. It may have handed over because of a fault,
/// and this bounds the rate of transfers whatever the measurements say.
const CANDIDACY_DELAY: Duration = Duration::from_secs(600);
/// What a leader adds to an acknowledgement if its hypervisor takes all the processor time that it needs.
const STOLEN_TIME_LATENCY: Duration = Duration::from_millis(40);

struct Peer {
    period_start: Instant,
    /// Of the current period, and of the one before it.
    min_round_trips: [Duration; 2],
    is_answering: bool,
    /// From its last answer to a poll. `None` if it is no candidate.
    leader_latency: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Distances {
    peers: Mutex<BTreeMap<ReplicaId, Peer>>,
    last_leader_time: Mutex<Option<Instant>>,
    stolen_percent: Mutex<u32>,
}

impl Distances {
    pub fn record_answer(
        &self,
        id: ReplicaId,
        round_trip: Duration,
        leader_latency: Option<Duration>,
    ) {
        let (now, peers) = (Instant::now(), &mut *self.peers.lock());
        let (period_start, min_round_trips) = match peers.get(&id) {
            Some(Peer { period_start, min_round_trips: [current, previous], .. })
                if now - *period_start < PERIOD =>
            {
                (*period_start, [round_trip.min(*current), *previous])
            }
            Some(peer) => (now, [round_trip, peer.min_round_trips[0]]),
            None => (now, [round_trip; 2]),
        };
        peers
            .insert(id, Peer { period_start, min_round_trips, is_answering: true, leader_latency });
    }

    pub fn record_failure(&self, id: ReplicaId) {
        if let Some(peer) = self.peers.lock().get_mut(&id) {
            (peer.is_answering, peer.leader_latency) = (false, None);
        }
    }

    pub fn record_own_leadership(&self) {
        *self.last_leader_time.lock() = Some(Instant::now());
    }

    pub fn set_stolen_percent(&self, percent: u32) {
        *self.stolen_percent.lock() = percent;
    }

    pub fn has_led_recently(&self) -> bool {
        self.last_leader_time.lock().is_some_and(|time| time.elapsed() < CANDIDACY_DELAY)
    }

    /// Returns the round trip to the nearest `needed_count` of `other_voters`, which a commit takes, plus the mean
    /// round trip from a voter's site, which stands for a gateway's, plus the delay from stolen time. `None` if too
    /// few of them answer.
    pub fn estimate_leader_latency(
        &self,
        other_voters: &BTreeSet<ReplicaId>,
        needed_count: usize,
    ) -> Option<Duration> {
        let peers = self.peers.lock();
        let answering = other_voters.iter().filter_map(|id| peers.get(id));
        let distances = answering.filter(|peer| peer.is_answering).map(|peer| {
            let [current, previous] = peer.min_round_trips;
            current.min(previous)
        });
        let mut distances = Vec::from_iter(distances.chain([Duration::ZERO]));
        distances.sort_unstable();
        let mean = distances.iter().sum::<Duration>() / distances.len() as u32;
        let stolen_delay = STOLEN_TIME_LATENCY * *self.stolen_percent.lock() / 100;
        Some(*distances.get(needed_count)? + mean + stolen_delay)
    }

    pub fn get_reported_latency(&self, id: ReplicaId) -> Option<Duration> {
        self.peers.lock().get(&id)?.leader_latency
    }
}
