//! The state machine that picks the leader, the replica that sends replies and pages, and the one
//! that is asked for the funding calls and statements that this source lacks.

use std::{collections::BTreeMap, time::Duration};

use kairn_protocol::{LogIndex, ReplicaId};
use tokio::time::Instant;

use crate::{IntakeConditions, link::ReplicaState};

/// A working source is left only once another has been preferred for this long.
const REBALANCE_DELAY: Duration = Duration::from_secs(3);
/// A follower is slow if its apply latency exceeds this multiple of the best one's, plus the margin.
const SLOW_FACTOR: u32 = 2;
const SLOW_MARGIN: Duration = Duration::from_millis(1);
/// A follower is distant if its round trip exceeds the nearest one's by more than this.
const DISTANCE_MARGIN: Duration = Duration::from_millis(8);
/// Members stay through an election. After this long without a route, they should go elsewhere.
const ROUTE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub replica: ReplicaId,
    /// Unique to this choice. The replica sends replies from the moment that it reports the token.
    pub token: u64,
}

/// While this stays the same, every command that is sent is proposed, committed and answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub leader: ReplicaId,
    term: u64,
    has_majority: bool,
    source: Source,
}

/// A replica that has the funding calls or statements at `urgent_index`, while the source does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hedge {
    pub replica: ReplicaId,
    pub urgent_index: LogIndex,
}

#[derive(Default)]
pub(super) struct Routing {
    /// The replicas that are connected and not silent.
    states: BTreeMap<ReplicaId, ReplicaState>,
    /// Their `LinkResponse::urgent_index`, if they report one.
    urgent_indexes: BTreeMap<ReplicaId, LogIndex>,
    /// Their shortest round trips, once they have answered a ping.
    round_trips: BTreeMap<ReplicaId, Duration>,
    /// The urgent index that the source should have reached by now.
    pub overdue_index: LogIndex,
    hedge: Option<Hedge>,
    source: Option<Source>,
    last_token: u64,
    /// Since when another replica than the source has been preferred.
    unbalanced_since: Option<Instant>,
    last_route_time: Option<Instant>,
    /// Those of the latest source.
    pub conditions: IntakeConditions,
}

impl Routing {
    pub fn set_state(&mut self, replica: ReplicaId, state: ReplicaState) {
        self.states.insert(replica, state);
    }

    pub fn remove_state(&mut self, replica: ReplicaId) {
        self.states.remove(&replica);
        self.urgent_indexes.remove(&replica);
        self.round_trips.remove(&replica);
    }

    pub fn set_round_trip(&mut self, replica: ReplicaId, round_trip: Option<Duration>) {
        self.round_trips.extend(round_trip.map(|it| (replica, it)));
    }

    pub fn set_urgent_index(&mut self, replica: ReplicaId, index: Option<LogIndex>) {
        match index {
            Some(index) => self.urgent_indexes.insert(replica, index),
            None => self.urgent_indexes.remove(&replica),
        };
    }

    fn iter_serving_urgent_indexes(&self) -> impl Iterator<Item = (ReplicaId, LogIndex)> {
        let serving = self.states.iter().filter(|(_, state)| state.is_serving);
        serving.filter_map(|(id, _)| Some((*id, *self.urgent_indexes.get(id)?)))
    }

    pub fn find_max_urgent_index(&self) -> LogIndex {
        self.iter_serving_urgent_indexes().map(|(_, index)| index).max().unwrap_or(0)
    }

    pub fn get_hedge(&self) -> Option<Hedge> {
        self.hedge
    }

    /// While the source is below `overdue_index`, divides the gateways among the followers that have
    /// reached it, or else takes the leader. The choice then stays, because a change restarts the requests.
    pub fn choose_hedge(&mut self, gateway_index: usize) {
        let urgent_index = self.overdue_index;
        let source_index = self.source.and_then(|it| self.urgent_indexes.get(&it.replica));
        if source_index.is_none_or(|index| *index >= urgent_index) {
            self.hedge = None;
            return;
        }
        let ready = self.iter_serving_urgent_indexes().filter(|(_, index)| *index >= urgent_index);
        let mut hedges = Vec::from_iter(ready.map(|(replica, _)| Hedge { replica, urgent_index }));
        if self.hedge.is_some_and(|current| hedges.contains(&current)) {
            return;
        }
        let is_follower = |hedge: &Hedge| self.states[&hedge.replica].leader_term.is_none();
        if hedges.iter().any(is_follower) {
            hedges.retain(is_follower);
        }
        // The gateways of one source are a whole number of follower counts apart.
        let follower_count = self.states.len().saturating_sub(1).max(1);
        let offset = gateway_index / follower_count + gateway_index % follower_count;
        self.hedge = hedges.get(offset % hedges.len().max(1)).copied();
    }

    pub fn get_state(&self, replica: ReplicaId) -> Option<&ReplicaState> {
        self.states.get(&replica)
    }

    pub fn count_replicas(&self) -> usize {
        self.states.len()
    }

    pub fn get_source(&self) -> Option<Source> {
        self.source
    }

    fn find_leader(&self) -> Option<(u64, ReplicaId)> {
        self.states.iter().filter_map(|(id, state)| Some((state.leader_term?, *id))).max()
    }

    /// Returns the nearest of `replicas`, or all of them if one is unmeasured or the nearest apply
    /// the log so slowly that a distant one is faster.
    fn select_near_replicas(&self, replicas: &[ReplicaId]) -> Vec<ReplicaId> {
        let select = || {
            let round_trips = replicas.iter().map(|id| Some((*self.round_trips.get(id)?, *id)));
            let round_trips = round_trips.collect::<Option<Vec<_>>>()?;
            let limit = round_trips.iter().min()?.0 + DISTANCE_MARGIN;
            let get_latency = |(round_trip, id): &&(Duration, ReplicaId)| {
                round_trip.saturating_add(self.states[id].apply_latency)
            };
            let is_fastest_near = round_trips.iter().min_by_key(get_latency)?.0 <= limit;
            let near = round_trips.iter().filter(|it| it.0 <= limit).map(|it| it.1);
            is_fastest_near.then(|| near.collect())
        };
        select().unwrap_or_else(|| replicas.to_vec())
    }

    /// Divides the gateways evenly among the serving followers that are near and not slow. The leader
    /// is the last resort.
    pub fn choose_source(&mut self, gateway_index: usize, now: Instant) {
        let serving = || self.states.iter().filter(|(_, state)| state.is_serving);
        let has_follower = serving().any(|(_, state)| state.leader_term.is_none());
        let candidates = serving().filter(|(_, state)| state.leader_term.is_none() == has_follower);
        let usable: Vec<_> = candidates.map(|(id, _)| *id).collect();
        let candidates = self.select_near_replicas(&usable);
        let latencies = candidates.iter().map(|id| self.states[id].apply_latency);
        let mut latencies: Vec<_> = latencies.collect();
        latencies.sort_unstable();
        // Two always remain, so that no replica draws every gateway to itself.
        let max_latency = latencies.first_chunk().map_or(Duration::MAX, |[best, second]| {
            best.saturating_mul(SLOW_FACTOR).saturating_add(SLOW_MARGIN).max(*second)
        });
        let is_fast = |id: &&ReplicaId| self.states[*id].apply_latency <= max_latency;
        let fast: Vec<_> = candidates.iter().filter(is_fast).collect();
        // The gateways of a fast follower stay when another follower becomes slow.
        let home = candidates.get(gateway_index % candidates.len().max(1)).filter(is_fast);
        let substitute = fast.get(gateway_index / candidates.len().max(1) % fast.len().max(1));
        let preferred = home.or(substitute.copied()).copied();
        let current = self.source.map(|source| source.replica);
        if preferred != current {
            if current.is_some_and(|current| usable.contains(&current))
                && now - *self.unbalanced_since.get_or_insert(now) < REBALANCE_DELAY
            {
                return;
            }
            self.last_token += 1;
            self.source = preferred.map(|replica| Source { replica, token: self.last_token });
        }
        self.unbalanced_since = None;
    }

    /// Returns the route if there is one, and whether the gateway serves.
    pub fn update_route(&mut self, now: Instant) -> (Option<Route>, bool) {
        let source = self.source.and_then(|it| Some((it, self.states.get(&it.replica)?)));
        let confirmed = source.filter(|(source, state)| state.source_token == source.token);
        let route = confirmed.zip(self.find_leader()).map(|((source, state), (term, leader))| {
            (self.conditions, self.last_route_time) = (state.conditions, Some(now));
            Route { leader, term, has_majority: self.states[&leader].has_majority, source }
        });
        (route, self.last_route_time.is_some_and(|time| now - time < ROUTE_TIMEOUT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns five serving replicas, of which replica 1 leads.
    fn build_routing() -> Routing {
        let mut routing = Routing::default();
        for id in 1..=5 {
            let leader_term = (id == 1).then_some(7);
            let state = ReplicaState { leader_term, is_serving: true, ..Default::default() };
            routing.set_state(ReplicaId(id), state);
        }
        routing
    }

    fn choose_source(routing: &mut Routing, gateway_index: usize, now: Instant) -> u64 {
        routing.choose_source(gateway_index, now);
        routing.get_source().unwrap().replica.0
    }

    #[test]
    fn divides_the_gateways_among_the_followers() {
        let sources =
            (0..8).map(|index| choose_source(&mut build_routing(), index, Instant::now()));
        assert_eq!(sources.collect::<Vec<_>>(), [2, 3, 4, 5, 2, 3, 4, 5]);
    }

    #[test]
    fn moves_only_the_gateways_of_a_slow_follower() {
        let sources = (0..8).map(|index| {
            let mut routing = build_routing();
            routing.states.get_mut(&ReplicaId(3)).unwrap().apply_latency = 2 * SLOW_MARGIN;
            choose_source(&mut routing, index, Instant::now())
        });
        assert_eq!(sources.collect::<Vec<_>>(), [2, 2, 4, 5, 2, 4, 4, 5]);
    }

    #[test]
    fn prefers_near_followers_unless_a_distant_one_is_faster() {
        let list_sources = |round_trips_ms: [Option<u64>; 5], apply_latency_ms| {
            Vec::from_iter((0..4).map(|index| {
                let mut routing = build_routing();
                for (id, round_trip_ms) in (1..).map(ReplicaId).zip(round_trips_ms) {
                    routing.set_round_trip(id, round_trip_ms.map(Duration::from_millis));
                }
                routing.states.get_mut(&ReplicaId(5)).unwrap().apply_latency =
                    Duration::from_millis(apply_latency_ms);
                choose_source(&mut routing, index, Instant::now())
            }))
        };
        assert_eq!(list_sources([1, 1, 3, 3, 20].map(Some), 0), [2, 3, 4, 2]);
        assert_eq!(list_sources([20, 20, 20, 20, 1].map(Some), 10), [5; 4]);
        assert_eq!(list_sources([20, 20, 20, 20, 1].map(Some), 25), [2, 3, 4, 2]);
        // A replica of release 0.6.0 answers no ping.
        assert_eq!(list_sources([Some(1), Some(1), None, Some(3), Some(20)], 0), [2, 3, 4, 5]);
    }

    #[test]
    fn leaves_a_lost_source_at_once_and_returns_after_a_delay() {
        let (mut routing, now) = (build_routing(), Instant::now());
        let state = routing.states[&ReplicaId(2)];
        assert_eq!(choose_source(&mut routing, 0, now), 2);
        routing.remove_state(ReplicaId(2));
        assert_eq!(choose_source(&mut routing, 0, now), 3);
        routing.set_state(ReplicaId(2), state);
        assert_eq!(choose_source(&mut routing, 0, now), 3);
        assert_eq!(choose_source(&mut routing, 0, now + REBALANCE_DELAY), 2);
        (2..=5).for_each(|id| routing.remove_state(ReplicaId(id)));
        assert_eq!(choose_source(&mut routing, 0, now + REBALANCE_DELAY), 1);
    }

    #[test]
    fn hedges_at_a_follower_before_the_leader_and_only_while_the_source_is_behind() {
        let choose_hedge = |routing: &mut Routing, gateway_index, urgent_indexes: [_; 5]| {
            (1..)
                .zip(urgent_indexes)
                .for_each(|(id, it)| routing.set_urgent_index(ReplicaId(id), it));
            assert_eq!(choose_source(routing, gateway_index, Instant::now()), 2);
            routing.overdue_index = routing.find_max_urgent_index();
            routing.choose_hedge(gateway_index);
            routing.get_hedge().map(|hedge| (hedge.replica.0, hedge.urgent_index))
        };
        let late_source = [9, 0, 9, 9, 9].map(Some);
        let hedges = [0, 4, 8].map(|index| choose_hedge(&mut build_routing(), index, late_source));
        assert_eq!(hedges, [3, 4, 5].map(|id| Some((id, 9))));

        let routing = &mut build_routing();
        assert_eq!(choose_hedge(routing, 0, [9, 0, 0, 0, 0].map(Some)), Some((1, 9)));
        assert_eq!(choose_hedge(routing, 0, late_source), Some((1, 9)));
        routing.states.get_mut(&ReplicaId(1)).unwrap().is_serving = false;
        assert_eq!(choose_hedge(routing, 0, late_source), Some((3, 9)));
        assert_eq!(choose_hedge(routing, 0, [Some(9); 5]), None);
        // A replica of release 0.6.0 reports no index, as a source or otherwise.
        assert_eq!(choose_hedge(routing, 0, [None, None, Some(12), None, None]), None);
        assert_eq!(choose_hedge(routing, 0, [None, Some(9), None, None, None]), None);
    }

    #[test]
    fn routes_once_the_source_confirms_and_serves_through_a_short_election() {
        let (mut routing, now) = (build_routing(), Instant::now());
        choose_source(&mut routing, 0, now);
        assert_eq!(routing.update_route(now), (None, false));
        routing.states.get_mut(&ReplicaId(2)).unwrap().source_token = routing.last_token;
        assert_eq!(routing.update_route(now).0.unwrap().leader, ReplicaId(1));
        routing.remove_state(ReplicaId(1));
        assert_eq!(routing.update_route(now + ROUTE_TIMEOUT / 2), (None, true));
        assert_eq!(routing.update_route(now + ROUTE_TIMEOUT), (None, false));
    }
}
