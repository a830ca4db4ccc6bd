//! The state machine that picks the leader, and the replica that sends replies and pages.

use std::{collections::BTreeMap, time::Duration};

use kairn_protocol::ReplicaId;
use tokio::time::Instant;

use crate::{IntakeConditions, link::ReplicaState};

/// A working source is left only once another has been preferred for this long.
const REBALANCE_DELAY: Duration = Duration::from_secs(3);
/// A follower is slow if its apply latency exceeds this multiple of the best one's, plus the margin.
const SLOW_FACTOR: u32 = 2;
const SLOW_MARGIN: Duration = Duration::from_millis(1);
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

#[derive(Default)]
pub(super) struct Routing {
    /// The replicas that are connected and not silent.
    states: BTreeMap<ReplicaId, ReplicaState>,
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

    /// Divides the gateways evenly among the serving followers that are not slow. The leader is the
    /// last resort.
    pub fn choose_source(&mut self, gateway_index: usize, now: Instant) {
        let serving = || self.states.iter().filter(|(_, state)| state.is_serving);
        let has_follower = serving().any(|(_, state)| state.leader_term.is_none());
        let candidates = serving().filter(|(_, state)| state.leader_term.is_none() == has_follower);
        let candidates: Vec<_> = candidates.map(|(id, _)| *id).collect();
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
            if current.is_some_and(|current| candidates.contains(&current))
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
