//! One replica as a client knows it: its connection and its recent behaviour.

use std::time::Duration;

use kairn_api::Channel;
use kairn_platform::Environment;
use kairn_protocol::{Digest, PublicKey, ReplicaInfo};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tonic::Status;

pub(crate) const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a replica that failed, or was busy, ranks below the others.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(30);
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
const BAN_DURATION: Duration = Duration::from_secs(60);
/// How long commands avoid a replica that lagged. It doubles while the lag recurs.
const FIRST_LAG_DURATION: Duration = Duration::from_secs(2);
const MAX_LAG_DURATION: Duration = Duration::from_secs(64);
/// From this duration on the lag is persistent, and worth new connections to another replica.
const PERSISTENT_LAG_DURATION: Duration = Duration::from_secs(8);

pub(crate) type Penalty = (bool, bool, bool);

/// The order of choice among replicas. Lower is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Preference {
    pub is_banned: bool,
    /// The oldest recent failure goes first, so that every replica is tried in turn.
    failure_time: Option<Instant>,
    pub is_busy: bool,
    is_slow: bool,
    rank: Digest,
}

pub(crate) struct Replica {
    pub info: ReplicaInfo,
    /// Notified when the replica goes silent or is banned, so that event streams leave it.
    pub abandoned: Notify,
    /// A rendezvous hash with the client's key. It spreads clients evenly over the replicas, and the
    /// clients of a lost replica evenly over the others.
    pub rank: Digest,
    state: Mutex<ReplicaState>,
}

#[derive(Default)]
struct ReplicaState {
    /// The connection for commands and queries, and when it was created.
    channel: Option<(Channel, Instant)>,
    /// Expires, because only an open `Submit` stream reports a change of role.
    busy_until: Option<Instant>,
    banned_until: Option<Instant>,
    /// Until when the replica counts as lagging, and for how long it last did.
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

impl Replica {
    pub fn new(info: ReplicaInfo, client_key: PublicKey) -> Self {
        let rank = Digest::hash_value("kairn replica rank", &(client_key, info.id));
        Self { info, abandoned: Notify::new(), rank, state: Mutex::default() }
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

    pub fn set_busy(&self, is_busy: bool) {
        self.state.lock().busy_until = is_busy.then(|| Instant::now() + OBSERVATION_LIFETIME);
    }

    /// Records that another replica answered the same command clearly earlier.
    pub fn record_lag(&self) {
        let (lag, now) = (&mut self.state.lock().lag, Instant::now());
        let duration = match *lag {
            Some((end, last)) if now < end + FIRST_LAG_DURATION => (last * 2).min(MAX_LAG_DURATION),
            _ => FIRST_LAG_DURATION,
        };
        *lag = Some((now + duration, duration));
    }

    pub fn end_lag(&self) {
        self.state.lock().lag = None;
    }

    pub fn is_lagging(&self) -> bool {
        self.state.lock().lag.is_some_and(|(end, _)| end > Instant::now())
    }

    /// Returns why a working replica is still a poor choice: whether it is banned, is busy, and
    /// lags persistently. Lower is better. Members on the leader would slow every other member.
    pub fn get_penalty(&self) -> Penalty {
        let state = self.state.lock();
        let is_current = |end: Option<Instant>| end.is_some_and(|end| end > Instant::now());
        let persistent_lag = state.lag.filter(|(_, duration)| *duration >= PERSISTENT_LAG_DURATION);
        let lag_end = persistent_lag.map(|(end, _)| end);
        (is_current(state.banned_until), is_current(state.busy_until), is_current(lag_end))
    }

    /// Returns `None` during a back-off.
    pub fn get_preference(&self) -> Option<Preference> {
        let (is_banned, is_busy, is_slow) = self.get_penalty();
        let (state, now) = (self.state.lock(), Instant::now());
        let failure = state.failure.as_ref().filter(|it| now < it.time + OBSERVATION_LIFETIME);
        let failure_time = failure.map(|failure| failure.time);
        let preference = Preference { is_banned, failure_time, is_busy, is_slow, rank: self.rank };
        failure.is_none_or(|failure| failure.retry_time <= now).then_some(preference)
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
        format!("replica {} at {}: {}", self.info.id, self.info.address, status.message())
    }
}

/// Returns from half of `duration` to all of it, so that clients do not retry in step.
pub(crate) fn add_jitter(duration: Duration, environment: &Environment) -> Duration {
    duration * (512 + (environment.generate_u64() % 512) as u32) / 1024
}
