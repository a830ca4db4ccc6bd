//! The replicas that a client knows, their recent behaviour, and the choice among them.

use std::{sync::Arc, time::Duration};

use kairn_api::{Channel, Connector, create_settlement_client, proto::settlement_client};
use kairn_platform::Environment;
use kairn_protocol::{Digest, PublicKey, ReplicaId, ReplicaInfo};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tonic::{Code, Status};

use crate::ClientError;

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a replica that failed, or was busy, ranks below the others.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(30);
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
const SHUN_DURATION: Duration = Duration::from_secs(60);
/// How long commands avoid a replica that lagged. It doubles while the lag recurs.
const FIRST_LAG_DURATION: Duration = Duration::from_secs(2);
const MAX_LAG_DURATION: Duration = Duration::from_secs(64);
/// From this duration on the lag is persistent, and worth new connections to another replica.
const PERSISTENT_LAG_DURATION: Duration = Duration::from_secs(8);

pub(crate) type Penalty = (bool, bool, bool);
pub(crate) type SettlementClient = settlement_client::SettlementClient<Channel>;

pub(crate) struct Replica {
    pub info: ReplicaInfo,
    /// Notified when the replica goes silent or is shunned, so that event streams leave it.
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
    shunned_until: Option<Instant>,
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
    pub fn record_success(&self) {
        self.state.lock().failure = None;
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

    /// Returns why a working replica is still a poor choice: whether it is shunned, is busy, and
    /// lags persistently. Lower is better. Members on the leader would slow every other member.
    pub fn get_penalty(&self) -> Penalty {
        let state = self.state.lock();
        let is_current = |end: Option<Instant>| end.is_some_and(|end| end > Instant::now());
        let persistent_lag = state.lag.filter(|(_, duration)| *duration >= PERSISTENT_LAG_DURATION);
        let lag_end = persistent_lag.map(|(end, _)| end);
        (is_current(state.shunned_until), is_current(state.busy_until), is_current(lag_end))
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

pub(crate) struct ReplicaSet {
    connector: Arc<dyn Connector>,
    environment: Environment,
    client_key: PublicKey,
    replicas: Mutex<Vec<Arc<Replica>>>,
    /// The replicas of the network file. One may be running before the ledger lists it.
    configured: Vec<Arc<Replica>>,
}

impl ReplicaSet {
    pub fn new(
        replicas: &[ReplicaInfo],
        client_key: PublicKey,
        environment: Environment,
        connector: Arc<dyn Connector>,
    ) -> Self {
        let mut set = Self {
            connector,
            environment,
            client_key,
            replicas: Mutex::default(),
            configured: Vec::new(),
        };
        set.update_replicas(replicas);
        set.configured = set.replicas.get_mut().clone();
        set
    }

    /// Adopts the ledger's replica set, in which an empty address means "as already known".
    pub fn update_replicas(&self, current: &[ReplicaInfo]) {
        let mut replicas = self.replicas.lock();
        let updated: Vec<_> = current
            .iter()
            .filter_map(|info| {
                let known = replicas.iter().find(|known| {
                    known.info == *info || (known.info.key == info.key && info.address.is_empty())
                });
                let create_replica = || {
                    Arc::new(Replica {
                        info: info.clone(),
                        abandoned: Notify::new(),
                        rank: Digest::hash_value("kairn replica rank", &(self.client_key, info.id)),
                        state: Mutex::default(),
                    })
                };
                known.cloned().or_else(|| (!info.address.is_empty()).then(create_replica))
            })
            .collect();
        if !updated.is_empty() {
            *replicas = updated;
        }
    }

    pub fn list_replicas(&self) -> Vec<ReplicaInfo> {
        self.replicas.lock().iter().map(|replica| replica.info.clone()).collect()
    }

    pub fn get_replica(&self, id: ReplicaId) -> Result<Arc<Replica>, ClientError> {
        self.replicas
            .lock()
            .iter()
            .chain(&self.configured)
            .find(|replica| replica.info.id == id)
            .cloned()
            .ok_or_else(|| {
                ClientError::InvalidRequest(format!("replica {id} is not in the replica set"))
            })
    }

    /// Returns the best replica, other than `excluded`, that is not in back-off. Among those that
    /// failed lately, the oldest failure goes first, so that every replica is tried in turn.
    pub fn choose_replica(&self, excluded: Option<ReplicaId>) -> Option<Arc<Replica>> {
        self.choose_ranked_replica(excluded, false)
    }

    /// Like [`Self::choose_replica`], but a follower that failed lately ranks above the leader.
    pub fn choose_follower(&self, excluded: Option<ReplicaId>) -> Option<Arc<Replica>> {
        self.choose_ranked_replica(excluded, true)
    }

    fn choose_ranked_replica(
        &self,
        excluded: Option<ReplicaId>,
        is_leader_last: bool,
    ) -> Option<Arc<Replica>> {
        let now = Instant::now();
        let replicas = self.replicas.lock();
        let candidates = replicas.iter().filter_map(|replica| {
            let (is_shunned, is_busy, is_slow) = replica.get_penalty();
            let state = replica.state.lock();
            let failure = state.failure.as_ref().filter(|it| now < it.time + OBSERVATION_LIFETIME);
            let is_eligible = Some(replica.info.id) != excluded
                && failure.is_none_or(|failure| failure.retry_time <= now);
            let failure_time = failure.map(|failure| failure.time);
            let order = (
                is_shunned,
                is_leader_last && is_busy,
                failure_time,
                is_busy,
                is_slow,
                replica.rank,
            );
            is_eligible.then_some((order, replica))
        });
        candidates.min_by_key(|(order, _)| *order).map(|(_, replica)| replica.clone())
    }

    pub async fn wait_for_replica(&self, excluded: Option<ReplicaId>) -> Arc<Replica> {
        loop {
            match self.choose_replica(excluded) {
                Some(replica) => return replica,
                None => tokio::time::sleep(FIRST_BACKOFF).await,
            }
        }
    }

    /// Returns a client on the connection that commands and queries share.
    pub fn get_shared_client(&self, replica: &Replica) -> SettlementClient {
        let mut state = replica.state.lock();
        let (channel, _) =
            state.channel.get_or_insert_with(|| (self.create_channel(replica), Instant::now()));
        create_settlement_client(channel.clone())
    }

    /// Returns a client on a new connection, so that bulk data delays no acknowledgement.
    pub fn create_bulk_client(&self, replica: &Replica) -> SettlementClient {
        create_settlement_client(self.create_channel(replica))
    }

    fn create_channel(&self, replica: &Replica) -> Channel {
        self.connector.create_channel(&replica.info.address, replica.info.key)
    }

    /// Puts `replica` in back-off, and returns an error if another replica would not help.
    ///
    /// One replica's denial of the key or the network is not final: it may lag, or have been
    /// replaced at the same address. A majority's is.
    pub fn record_failure(&self, replica: &Replica, status: &Status) -> Result<(), ClientError> {
        let error = convert_status(replica, status);
        if matches!(error, ClientError::PermissionDenied(_) | ClientError::InvalidRequest(_)) {
            return Err(error);
        }
        tracing::debug!(replica = %replica.info.id, cause = status.message(), "replica failed");
        let is_denial = !matches!(error, ClientError::Unavailable { .. });
        self.start_backoff(replica, FIRST_BACKOFF, is_denial);
        if is_denial && self.take_majority_denial() { Err(error) } else { Ok(()) }
    }

    /// Puts `replica` in back-off, whatever the cause.
    pub fn record_unavailable(&self, replica: &Replica) {
        self.start_backoff(replica, FIRST_BACKOFF, false);
    }

    pub fn shun_replica(&self, id: ReplicaId) {
        if let Ok(replica) = self.get_replica(id) {
            replica.state.lock().shunned_until = Some(Instant::now() + SHUN_DURATION);
            self.start_backoff(&replica, MAX_BACKOFF, false);
            replica.abandoned.notify_waiters();
        }
    }

    fn start_backoff(&self, replica: &Replica, minimum: Duration, is_denial: bool) {
        let mut state = replica.state.lock();
        let doubled = state.failure.as_ref().map_or(minimum, |failure| failure.backoff * 2);
        let backoff = doubled.clamp(minimum, MAX_BACKOFF);
        let time = Instant::now();
        let retry_time = time + add_jitter(backoff, &self.environment);
        state.failure = Some(Failure { time, retry_time, backoff, is_denial });
    }

    /// Returns whether a majority has denied the client, and if so forgets the denials.
    fn take_majority_denial(&self) -> bool {
        let replicas = self.replicas.lock();
        let denying: Vec<_> = replicas
            .iter()
            .filter(|replica| replica.state.lock().failure.as_ref().is_some_and(|it| it.is_denial))
            .collect();
        let is_majority = denying.len() > replicas.len() / 2;
        for replica in denying.iter().filter(|_| is_majority) {
            if let Some(failure) = &mut replica.state.lock().failure {
                failure.is_denial = false;
            }
        }
        is_majority
    }
}

/// Returns from half of `duration` to all of it, so that clients do not retry in step.
pub(crate) fn add_jitter(duration: Duration, environment: &Environment) -> Duration {
    duration * (512 + (environment.generate_u64() % 512) as u32) / 1024
}

pub(crate) fn convert_status(replica: &Replica, status: &Status) -> ClientError {
    let cause = replica.describe_failure(status);
    match status.code() {
        Code::FailedPrecondition => ClientError::WrongNetwork(cause),
        Code::Unauthenticated => ClientError::UnknownKey(cause),
        Code::PermissionDenied => ClientError::PermissionDenied(status.message().to_owned()),
        Code::InvalidArgument => ClientError::InvalidRequest(status.message().to_owned()),
        _ => ClientError::Unavailable { cause },
    }
}
