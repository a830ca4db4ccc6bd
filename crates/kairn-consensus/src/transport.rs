//! Connections to the other replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kairn_api::{Channel, Connector};
use kairn_protocol::{PublicKey, ReplicaId};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::Instant;
use tonic::{Response, Status, service::interceptor::InterceptedService};

use crate::{
    fence::{EncodedVector, Fence},
    round_trips::{MAX_ROUND_TRIP, RoundTrips},
    wire::{
        Envelope, MAX_MESSAGE_BYTES,
        proto::{PollRequest, raft_client::RaftClient},
    },
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerEndpoint {
    /// `host:port`.
    pub address: String,
    pub key: PublicKey,
}

/// The directory of replicas. It is consulted for every message, in both directions, so a removal
/// also cuts open streams.
pub trait Peers: Send + Sync + 'static {
    /// Returns `None` if the replica is unknown, removed or blocked.
    fn get_endpoint(&self, id: ReplicaId) -> Option<PeerEndpoint>;
    /// Returns `None` unless `key` belongs to a replica that may call this one.
    fn authorize_caller(&self, key: &PublicKey) -> Option<ReplicaId>;
}

/// Each peer has one connection per kind, so that votes and heartbeats never wait behind entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ConnectionKind {
    Control,
    Bulk,
}

pub(crate) type Client = RaftClient<InterceptedService<Channel, EncodedVector>>;

/// The shortest timeout of a call that involves at most a commit.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of a vote request, which is answered only once the vote is durable.
pub(crate) const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time without progress in the transfer of a page of entries.
pub(crate) const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// A call on a new connection takes three round trips, for TCP, TLS and the call itself.
const ROUND_TRIPS_PER_CALL: u32 = 4;
/// A read takes a call to the leader, which waits for a heartbeat in flight and then for its own.
const ROUND_TRIPS_PER_READ: u32 = ROUND_TRIPS_PER_CALL + 2;
/// An entry can wait for the write in progress and then for its own, and the reported duration is not current.
const WRITES_PER_APPEND: u32 = 3;

pub(crate) struct Transport {
    pub round_trips: Arc<RoundTrips>,
    pub fence: Fence,
    connector: Arc<dyn Connector>,
    peers: Arc<dyn Peers>,
    lost_replicas: BTreeSet<ReplicaId>,
    channels: Mutex<BTreeMap<(ReplicaId, ConnectionKind), (PeerEndpoint, Channel)>>,
    answer_times: Mutex<BTreeMap<ReplicaId, Instant>>,
    call_times: Mutex<BTreeMap<ReplicaId, Instant>>,
    append_failure_times: Mutex<BTreeMap<ReplicaId, Instant>>,
}

impl Transport {
    pub fn new(
        connector: Arc<dyn Connector>,
        peers: Arc<dyn Peers>,
        lost_replicas: BTreeSet<ReplicaId>,
        fence: Fence,
    ) -> Self {
        Self {
            round_trips: Arc::default(),
            fence,
            connector,
            peers,
            lost_replicas,
            channels: Mutex::default(),
            answer_times: Mutex::default(),
            call_times: Mutex::default(),
            append_failure_times: Mutex::default(),
        }
    }

    pub fn authorize_caller(&self, key: &PublicKey) -> Result<ReplicaId, Status> {
        let caller = self.peers.authorize_caller(key).filter(|id| !self.lost_replicas.contains(id));
        caller.ok_or_else(|| Status::permission_denied(format!("key {key} is not a replica's")))
    }

    pub fn get_endpoint(&self, peer: ReplicaId) -> Result<PeerEndpoint, Status> {
        let endpoint =
            self.peers.get_endpoint(peer).filter(|_| !self.lost_replicas.contains(&peer));
        endpoint.ok_or_else(|| Status::not_found(format!("replica {peer} has no endpoint")))
    }

    pub fn get_channel(&self, peer: ReplicaId, kind: ConnectionKind) -> Result<Channel, Status> {
        let endpoint = self.get_endpoint(peer)?;
        let mut channels = self.channels.lock();
        if let Some((_, channel)) = channels.get(&(peer, kind)).filter(|(old, _)| *old == endpoint)
        {
            return Ok(channel.clone());
        }
        let channel = self.connector.create_channel(&endpoint.address, endpoint.key);
        channels.insert((peer, kind), (endpoint, channel.clone()));
        Ok(channel)
    }

    /// Returns whether `peer` has answered a call, on any connection, within [`PAGE_TIMEOUT`].
    pub fn is_responsive(&self, peer: ReplicaId) -> bool {
        self.answer_times.lock().get(&peer).is_some_and(|time| time.elapsed() < PAGE_TIMEOUT)
    }

    pub fn list_responsive(&self) -> Vec<ReplicaId> {
        let peers = Vec::from_iter(self.answer_times.lock().keys().copied());
        peers.into_iter().filter(|peer| self.is_responsive(*peer)).collect()
    }

    pub fn get_read_timeout(&self) -> Duration {
        CALL_TIMEOUT.max(self.round_trips.compute_read_round_trip() * ROUND_TRIPS_PER_READ)
    }

    /// Returns how long the disk of `peer` may delay the reply to an append.
    pub fn get_write_allowance(&self, peer: ReplicaId) -> Duration {
        self.round_trips.get_write_duration(peer) * WRITES_PER_APPEND
    }

    pub fn record_call(&self, caller: ReplicaId) {
        self.call_times.lock().insert(caller, Instant::now());
    }

    pub fn has_called_since(&self, peer: ReplicaId, start: Instant) -> bool {
        self.call_times.lock().get(&peer).is_some_and(|time| *time >= start)
    }

    pub fn record_append_failure(&self, peer: ReplicaId) {
        self.append_failure_times.lock().insert(peer, Instant::now());
    }

    pub fn has_append_failed_since(&self, peer: ReplicaId, start: Instant) -> bool {
        self.append_failure_times.lock().get(&peer).is_some_and(|time| *time >= start)
    }

    /// Returns the error for a timeout, and makes the next call use a new connection: after a
    /// partition, TCP can take far longer to retransmit on the old one.
    pub fn handle_timeout(&self, peer: ReplicaId, kind: ConnectionKind) -> Status {
        let removed = self.channels.lock().remove(&(peer, kind));
        if let (Some((_, channel)), ConnectionKind::Control) = (removed, kind) {
            self.start_probe(peer, channel);
        }
        Status::deadline_exceeded(format!("replica {peer} did not answer in time"))
    }

    /// Measures the round trip on a `channel` whose call has timed out, in case `peer` is only slow. The first
    /// poll waits for a handshake in progress, and the second is measured.
    fn start_probe(&self, peer: ReplicaId, channel: Channel) {
        if !self.round_trips.start_probe(peer) {
            return;
        }
        let (round_trips, lifecycle) = (self.round_trips.clone(), self.fence.lifecycle.clone());
        let mut client = RaftClient::with_interceptor(channel, self.fence.get_vector());
        let measure = async move {
            client.poll(PollRequest::default()).await.ok()?;
            let start = Instant::now();
            client.poll(PollRequest::default()).await.ok().map(|_| start.elapsed())
        };
        tokio::spawn(async move {
            let result = lifecycle.run(tokio::time::timeout(2 * MAX_ROUND_TRIP, measure)).await;
            round_trips.finish_probe(peer, result.and_then(Result::ok).flatten());
        });
    }

    /// Makes a call that waits for no disk and no other replica, and records its duration as a round trip.
    pub async fn call_and_measure<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        peer: ReplicaId,
        send_request: impl FnOnce(Client) -> F,
    ) -> Result<T, Status> {
        let start = Instant::now();
        let result = self.call(peer, ConnectionKind::Control, CALL_TIMEOUT, send_request).await;
        self.round_trips.record_call(peer, result.is_ok().then(|| start.elapsed()));
        result
    }

    /// Makes one call, which `send_request` starts, and returns its response. A slow link lengthens `idle_timeout`.
    pub async fn call<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        peer: ReplicaId,
        kind: ConnectionKind,
        idle_timeout: Duration,
        send_request: impl FnOnce(Client) -> F,
    ) -> Result<T, Status> {
        let channel = self.get_channel(peer, kind)?;
        let idle_timeout =
            idle_timeout.max(self.round_trips.get_round_trip(peer) * ROUND_TRIPS_PER_CALL);
        let response = channel.call_with_idle_timeout(idle_timeout, |channel| {
            let client = RaftClient::with_interceptor(channel, self.fence.get_vector());
            send_request(client.max_decoding_message_size(MAX_MESSAGE_BYTES))
        });
        let response = response.await.ok_or_else(|| self.handle_timeout(peer, kind))?;
        self.get_endpoint(peer)?;
        let response =
            response.inspect_err(|status| _ = self.fence.check_message(peer, status.details()))?;
        if let Err(status) =
            self.fence.check_message(peer, &EncodedVector::from_metadata(response.metadata()).0)
        {
            // The connection leads to the older process, and a new one may not.
            self.channels.lock().remove(&(peer, kind));
            return Err(status);
        }
        self.answer_times.lock().insert(peer, Instant::now());
        Ok(response.into_inner())
    }

    /// Makes one call on the control connection, with a value as request and as response.
    pub async fn call_control<T: DeserializeOwned>(
        &self,
        peer: ReplicaId,
        method: ControlMethod,
        request: &impl Serialize,
    ) -> Result<T, Status> {
        let envelope = Envelope { supports_active_set: true, ..Envelope::from_header(request) };
        let send_request = |mut client: Client| async move {
            match method {
                ControlMethod::Vote => client.vote(envelope).await,
                ControlMethod::PreVote => client.pre_vote(envelope).await,
                ControlMethod::TransferLeader => client.transfer_leader(envelope).await,
                ControlMethod::GetReadIndex => client.get_read_index(envelope).await,
                ControlMethod::GetFloors => client.get_floors(envelope).await,
            }
        };
        let timeout = match method {
            ControlMethod::Vote => VOTE_TIMEOUT,
            // The leader commits an entry, which can wait for a follower's current sync and then its own.
            ControlMethod::GetFloors => {
                2 * PAGE_TIMEOUT
                    + self.round_trips.find_longest_write_duration() * WRITES_PER_APPEND
            }
            ControlMethod::GetReadIndex => self.get_read_timeout(),
            ControlMethod::PreVote | ControlMethod::TransferLeader => CALL_TIMEOUT,
        };
        self.call(peer, ConnectionKind::Control, timeout, send_request).await?.decode_header()
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ControlMethod {
    Vote,
    PreVote,
    TransferLeader,
    GetReadIndex,
    GetFloors,
}
