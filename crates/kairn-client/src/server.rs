//! One replica or gateway as a client knows it: its connection and its recent behaviour.

use std::{fmt, time::Duration};

use kairn_api::Channel;
use kairn_platform::Environment;
use kairn_protocol::{Digest, GatewayId, PublicKey, ReplicaId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tonic::Status;

pub(crate) const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a replica that failed, or a server that was busy, ranks below the others.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(30);
/// Shorter, because the members of a failed gateway may be loading the replicas.
const GATEWAY_FAILURE_LIFETIME: Duration = Duration::from_secs(10);
/// How long a gateway counts as distant or as overloaded.
const PLACEMENT_LIFETIME: Duration = Duration::from_secs(600);
/// A stream that opens within this time, which is three round trips, is to a near gateway.
const NEAR_OPENING_TIME: Duration = Duration::from_millis(30);
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
const BAN_DURATION: Duration = Duration::from_secs(60);
/// How long a server that withheld a reply or an event is avoided. It doubles while that recurs.
const FIRST_LAG_DURATION: Duration = Duration::from_secs(20);
/// The same for a server that only answered later than the standby.
const FIRST_SLOW_REPLY_DURATION: Duration = Duration::from_secs(2);
const MAX_LAG_DURATION: Duration = Duration::from_secs(160);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ServerId {
    Gateway(GatewayId),
    Replica(ReplicaId),
}

impl ServerId {
    pub fn to_replica(self) -> Option<ReplicaId> {
        match self {
            Self::Gateway(_) => None,
            Self::Replica(id) => Some(id),
        }
    }

    pub fn is_gateway(self) -> bool {
        self.to_replica().is_none()
    }

    /// Among equally healthy servers, the client with `client_key` prefers the lowest rank.
    pub fn compute_rank(self, client_key: PublicKey) -> Digest {
        match self {
            Self::Gateway(id) => Digest::hash_value("kairn gateway rank", &(client_key, id)),
            Self::Replica(id) => Digest::hash_value("kairn replica rank", &(client_key, id)),
        }
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Gateway(id) => write!(formatter, "gateway {id}"),
            Self::Replica(id) => write!(formatter, "replica {id}"),
        }
    }
}

/// The order of choice among servers. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Preference {
    pub is_banned: bool,
    /// The oldest recent failure goes first, so that every server is tried in turn.
    failure_time: Option<Instant>,
    is_leader_unreachable: bool,
    /// Members on the leader would slow every other member.
    pub is_busy: bool,
    pub is_lagging: bool,
    pub is_replica: bool,
    /// 0 for a near gateway or one that was not tried, and 1 more for each doubling of the latency.
    distance: u32,
    is_overloaded: bool,
    rank: Digest,
}

impl Preference {
    /// Returns the preference for a server that is known to respond.
    pub fn ignore_failure(self) -> Self {
        Self { failure_time: None, ..self }
    }

    pub fn is_faulty(&self) -> bool {
        self.failure_time.is_some() || self.is_lagging
    }

    pub fn is_usable_gateway(&self) -> bool {
        !self.is_replica && !self.is_busy && !self.is_faulty()
    }
}

pub(crate) struct Server {
    pub id: ServerId,
    pub key: PublicKey,
    pub address: String,
    /// Notified when the server goes silent or is banned, so that event streams leave it.
    pub abandoned: Notify,
    /// A rendezvous hash with the client's key. It spreads clients evenly over the servers, and the
    /// clients of a lost server evenly over the others.
    rank: Digest,
    state: Mutex<ServerState>,
}

#[derive(Default)]
struct ServerState {
    /// The connection for commands and queries, and when it was created.
    channel: Option<(Channel, Instant)>,
    /// Expires, because only an open `Submit` stream reports a change of role.
    busy_until: Option<Instant>,
    leader_unreachable_until: Option<Instant>,
    banned_until: Option<Instant>,
    overloaded_until: Option<Instant>,
    /// Until when [`Preference::distance`] has this value.
    distance: Option<(Instant, u32)>,
    /// Until when the server counts as lagging, and for how long it last did.
    lag: Option<(Instant, Duration)>,
    failure: Option<Failure>,
}

struct Failure {
    time: Instant,
    retry_time: Instant,
    backoff: Duration,
    /// Set if the replica did not accept the client's key or network.
    is_denial: bool,
}

impl Server {
    pub fn new(id: ServerId, key: PublicKey, address: &str, client_key: PublicKey) -> Self {
        let rank = id.compute_rank(client_key);
        let (abandoned, state) = Default::default();
        Self { id, key, address: address.to_owned(), abandoned, rank, state }
    }

    pub fn record_success(&self) {
        self.state.lock().failure = None;
    }

    /// Starts a back-off. `is_denial` is whether the replica refused the client's key or network.
    pub fn record_failure(&self, is_denial: bool, environment: &Environment) {
        self.start_backoff(FIRST_BACKOFF, is_denial, environment);
    }

    pub fn ban(&self, environment: &Environment) {
        self.state.lock().banned_until = Some(Instant::now() + BAN_DURATION);
        self.start_backoff(MAX_BACKOFF, false, environment);
        self.abandoned.notify_waiters();
    }

    fn start_backoff(&self, minimum: Duration, is_denial: bool, environment: &Environment) {
        let mut state = self.state.lock();
        let doubled = state.failure.as_ref().map_or(minimum, |failure| failure.backoff * 2);
        let backoff = doubled.clamp(minimum, MAX_BACKOFF);
        let time = Instant::now();
        let retry_time = time + add_jitter(backoff, environment);
        state.failure = Some(Failure { time, retry_time, backoff, is_denial });
    }

    pub fn has_denied(&self) -> bool {
        self.state.lock().failure.as_ref().is_some_and(|failure| failure.is_denial)
    }

    pub fn forget_denial(&self) {
        if let Some(failure) = &mut self.state.lock().failure {
            failure.is_denial = false;
        }
    }

    /// Records whether the server leads, cannot reach the leader, or is being drained.
    pub fn set_busy(&self, is_busy: bool) {
        self.state.lock().busy_until = is_busy.then(|| Instant::now() + OBSERVATION_LIFETIME);
    }

    pub fn set_leader_unreachable(&self, is_unreachable: bool) {
        self.state.lock().leader_unreachable_until =
            is_unreachable.then(|| Instant::now() + OBSERVATION_LIFETIME);
    }

    pub fn record_overload(&self) {
        self.state.lock().overloaded_until = Some(Instant::now() + PLACEMENT_LIFETIME);
    }

    /// Records how long a new connection to a gateway took to give its first response.
    pub fn record_opening_time(&self, duration: Duration) {
        let ratio = duration.as_micros() / NEAR_OPENING_TIME.as_micros();
        let distance = ratio.checked_ilog2().map_or(0, |exponent| exponent + 1);
        self.state.lock().distance = Some((Instant::now() + PLACEMENT_LIFETIME, distance));
    }

    /// Records that the server responds, but did not deliver a reply or an event in time.
    pub fn record_lag(&self) {
        self.extend_lag(FIRST_LAG_DURATION);
    }

    /// Records that the standby answered a hedge clearly before this server.
    pub fn record_slow_reply(&self) {
        self.extend_lag(FIRST_SLOW_REPLY_DURATION);
    }

    fn extend_lag(&self, min_duration: Duration) {
        let (lag, now) = (&mut self.state.lock().lag, Instant::now());
        let duration = match *lag {
            Some((end, last)) if now < end => last,
            Some((end, last)) if now < end + FIRST_LAG_DURATION => (last * 2).min(MAX_LAG_DURATION),
            _ => min_duration,
        };
        let duration = duration.max(min_duration);
        *lag = Some((now + duration, duration));
    }

    pub fn is_in_backoff(&self) -> bool {
        self.state.lock().failure.as_ref().is_some_and(|it| it.retry_time > Instant::now())
    }

    pub fn get_preference(&self) -> Preference {
        let (state, now, is_replica) = (self.state.lock(), Instant::now(), !self.id.is_gateway());
        let is_current = |end: Option<Instant>| end > Some(now);
        let lifetime = if is_replica { OBSERVATION_LIFETIME } else { GATEWAY_FAILURE_LIFETIME };
        Preference {
            is_banned: is_current(state.banned_until),
            failure_time: state
                .failure
                .as_ref()
                .map(|it| it.time)
                .filter(|it| now < *it + lifetime),
            is_leader_unreachable: is_current(state.leader_unreachable_until),
            is_busy: is_current(state.busy_until),
            is_lagging: is_current(state.lag.map(|(end, _)| end)),
            is_replica,
            distance: state.distance.filter(|(end, _)| *end > now).map_or(0, |(_, value)| value),
            is_overloaded: is_current(state.overloaded_until),
            rank: self.rank,
        }
    }

    /// Returns the connection that commands and queries share, which `create` makes if there is none.
    pub fn get_shared_channel(&self, create: impl FnOnce() -> Channel) -> Channel {
        self.state.lock().channel.get_or_insert_with(|| (create(), Instant::now())).0.clone()
    }

    /// Makes the next call connect anew. After a partition, TCP's retransmission timer can keep the
    /// old connection silent long after the route is back.
    ///
    /// A new connection stays: if the replica is only overloaded, handshakes would keep it so.
    pub fn discard_connection(&self) {
        self.state.lock().channel.take_if(|(_, time)| time.elapsed() >= MIN_CONNECTION_LIFETIME);
    }

    pub fn describe_failure(&self, status: &Status) -> String {
        format!("{} at {}: {}", self.id, self.address, status.message())
    }
}

/// Returns from half of `duration` to all of it, so that clients do not retry in step.
pub(crate) fn add_jitter(duration: Duration, environment: &Environment) -> Duration {
    duration / 2 + draw_delay(duration / 2, environment)
}

pub(crate) fn draw_delay(max_delay: Duration, environment: &Environment) -> Duration {
    max_delay * (environment.generate_u64() % 512) as u32 / 512
}
