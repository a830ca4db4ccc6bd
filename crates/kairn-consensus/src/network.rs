//! openraft's network traits: the calling side of the Raft messages.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use kairn_protocol::ReplicaId;
use openraft::{
    EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use parking_lot::Mutex;
use prost::Message;
use tonic::{Response, Status, Streaming};

use crate::{
    campaign_guards::CampaignLimit,
    codec::PayloadCodec,
    delivery::Delivery,
    detector::FailureDetector,
    learner_check::LearnerCheck,
    log::LogStore,
    output::SnapshotPoint,
    raft_types::*,
    reports::Reports,
    transport::{Client, ConnectionKind, ControlMethod, PAGE_TIMEOUT, Transport},
    wire::{Envelope, decode_append_result, encode_append},
};

/// A repeated offer waits for an installation in progress, so this need not cover the slowest one.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);
/// An append that is slower than this, although its receiver answers heartbeats, counts as stalled.
const MIN_BYTES_PER_PAGE_TIMEOUT: usize = 32 << 10;

type RpcResult<T> = Result<T, RPCError<Types>>;

/// Every failure is `Unreachable`, the only kind after which openraft always backs off.
fn to_rpc_error<E: From<Unreachable<Types>>>(status: Status) -> E {
    Unreachable::from_string(status.message()).into()
}

/// A separate function, because the compiler cannot prove the inlined future `Send`.
fn start_append_call(
    mut client: Client,
    requests: impl Stream<Item = Envelope> + Send + 'static,
) -> BoxFuture<'static, Result<Response<Streaming<Envelope>>, Status>> {
    async move { client.append(requests).await }.boxed()
}

#[derive(Clone)]
pub(crate) struct Network {
    pub transport: Arc<Transport>,
    pub detector: Arc<FailureDetector>,
    pub log: LogStore,
    pub delivery: Arc<Delivery>,
    pub campaign_limit: Arc<CampaignLimit>,
    pub learner_check: LearnerCheck,
    pub reports: Arc<Reports>,
    pub payload_codec: Option<Arc<dyn PayloadCodec>>,
}

impl Network {
    fn create_link(&self, target: u64, kind: ConnectionKind) -> Link {
        Link { network: self.clone(), peer: ReplicaId(target), kind }
    }

    fn encode_append(&self, request: AppendEntriesRequest<Types>) -> Envelope {
        let generations = self.transport.fence.get_vector().0;
        let round_trip = self.transport.round_trips.compute_quorum_round_trip();
        let round_trip_ms = round_trip.as_millis() as u32;
        let append = Envelope {
            generations,
            round_trip_ms,
            ..encode_append(request, self.detector.is_fresh())
        };
        self.reports.attach_to_append(append).encode_payloads(self.payload_codec.as_deref())
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Link {
        self.create_link(target, ConnectionKind::Bulk)
    }

    async fn new_heartbeat_client(&mut self, target: u64, _: &EmptyNode) -> Link {
        self.create_link(target, ConnectionKind::Control)
    }
}

#[derive(Clone)]
pub(crate) struct Link {
    network: Network,
    peer: ReplicaId,
    /// The connection for appends.
    kind: ConnectionKind,
}

/// What the two directions of an append stream know of each other.
#[derive(Default)]
struct StreamState {
    /// The size of each append that has no reply yet, oldest first.
    unanswered_bytes: Mutex<VecDeque<usize>>,
    is_input_complete: AtomicBool,
}

impl Link {
    fn accept_reply(&self, reply: &Envelope) -> Result<AppendResult<Types>, Status> {
        self.network.transport.fence.check_message(self.peer, &reply.generations)?;
        self.network.reports.record_reply(self.peer, reply);
        decode_append_result(reply)
    }

    fn fail_append(&self, status: Status) -> RPCError<Types> {
        self.network.transport.record_append_failure(self.peer);
        to_rpc_error(status)
    }

    async fn send_heartbeat(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> RpcResult<AppendResult<Types>> {
        self.network
            .learner_check
            .check_peer(self.peer)
            .await
            .map_err(to_rpc_error::<RPCError<_>>)?;
        let envelope = self.network.encode_append(request);
        let send_request = |mut client: Client| async move { client.heartbeat(envelope).await };
        let response = self.network.transport.call_and_measure(self.peer, send_request);
        response.await.and_then(|envelope| self.accept_reply(&envelope)).map_err(to_rpc_error)
    }

    async fn open_append_stream(
        &self,
        input: impl Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    ) -> RpcResult<BoxStream<'_, RpcResult<AppendResult<Types>>>> {
        let result = self.network.learner_check.check_peer(self.peer).await;
        result.map_err(|status| self.fail_append(status))?;
        let state = Arc::new(StreamState::default());
        let seed = (input, self.clone(), state.clone());
        let requests = stream::unfold(seed, |(mut input, link, state)| async move {
            let Some(request) = input.next().await else {
                state.is_input_complete.store(true, SeqCst);
                return None;
            };
            link.network.transport.get_endpoint(link.peer).ok()?;
            let envelope = link.network.encode_append(request);
            state.unanswered_bytes.lock().push_back(envelope.encoded_len());
            Some((envelope, (input, link, state)))
        });
        let send_request = |client| start_append_call(client, requests.fuse());
        let replies = self.network.transport.call(self.peer, self.kind, PAGE_TIMEOUT, send_request);
        let seed = (replies.await.map_err(|status| self.fail_append(status))?, state);
        let results = stream::try_unfold(seed, move |(mut replies, state)| async move {
            let result = self.receive_append_result(&mut replies, &state).await;
            result
                .map(|result| result.map(|result| (result, (replies, state))))
                .map_err(|status| self.fail_append(status))
        });
        Ok(results.boxed())
    }

    async fn receive_append_result(
        &self,
        replies: &mut Streaming<Envelope>,
        state: &StreamState,
    ) -> Result<Option<AppendResult<Types>>, Status> {
        let transport = &self.network.transport;
        let (mut expected_bytes, mut waited) = (0, Duration::ZERO);
        let reply = loop {
            let append_bytes = state.unanswered_bytes.lock().front().copied();
            if let Ok(reply) = tokio::time::timeout(PAGE_TIMEOUT, replies.message()).await {
                break reply?;
            }
            let Some(append_bytes) = append_bytes else { continue };
            // Socket buffers hide the progress of an upload, so the receiver's answers stand for it.
            // The time that it reports for its disk is not the connection's.
            if waited >= transport.get_write_allowance(self.peer).saturating_sub(PAGE_TIMEOUT / 2) {
                expected_bytes += MIN_BYTES_PER_PAGE_TIMEOUT;
            }
            waited += PAGE_TIMEOUT;
            if expected_bytes >= append_bytes || !transport.is_responsive(self.peer) {
                return Err(transport.handle_timeout(self.peer, self.kind));
            }
        };
        transport.get_endpoint(self.peer)?;
        let has_unanswered = state.unanswered_bytes.lock().pop_front().is_some();
        match reply {
            Some(envelope) if has_unanswered => self.accept_reply(&envelope).map(Some),
            None if !has_unanswered && state.is_input_complete.load(SeqCst) => Ok(None),
            // After an early end without an error, openraft would reconnect in a busy loop.
            _ => Err(Status::aborted("the replies do not match the appends")),
        }
    }

    /// openraft lets an inactive replica campaign. Rejoin does not poll such a candidate, so its voters could forget
    /// their votes, and commit with the old leader before it wins.
    async fn request_vote(
        &self,
        method: ControlMethod,
        request: &VoteRequest<Types>,
    ) -> RpcResult<VoteResponse<Types>> {
        if self
            .network
            .delivery
            .list_inactive_voters()
            .contains(&get_ballot(&request.vote).candidate)
        {
            return Err(to_rpc_error(Status::cancelled("this replica is not in the active set")));
        }
        self.call_control(method, request).await
    }

    async fn call_control<T: serde::de::DeserializeOwned>(
        &self,
        method: ControlMethod,
        request: &impl serde::Serialize,
    ) -> RpcResult<T> {
        self.network.transport.call_control(self.peer, method, request).await.map_err(to_rpc_error)
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = SnapshotPoint;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.send_heartbeat(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let link = &*self;
        match link.kind {
            ConnectionKind::Bulk => link.open_append_stream(input).boxed(),
            ConnectionKind::Control => {
                future::ok(input.then(|request| link.send_heartbeat(request)).boxed()).boxed()
            }
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.request_vote(ControlMethod::Vote, &request).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        if !self.network.campaign_limit.allows_pre_vote(get_ballot(&request.vote).term) {
            return Err(to_rpc_error(Status::cancelled("another candidate campaigned first")));
        }
        if self.network.detector.is_slow_election_pending(&self.network.log) {
            return Err(to_rpc_error(Status::cancelled("an election is waiting for slow disks")));
        }
        self.request_vote(ControlMethod::PreVote, &request).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        self.call_control(ControlMethod::TransferLeader, &request).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let result = self.network.learner_check.check_peer(self.peer).await;
        result.map_err(to_rpc_error::<StreamingError<_>>)?;
        let envelope = Envelope::from_header(&(get_ballot(&vote), snapshot.snapshot));
        let send_request =
            |mut client: Client| async move { client.install_snapshot(envelope).await };
        let transport = &self.network.transport;
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = transport.call(self.peer, self.kind, SNAPSHOT_TIMEOUT, send_request) => {
                let vote = response.and_then(|envelope| envelope.decode_header());
                vote.map(SnapshotResponse::new).map_err(to_rpc_error)
            }
        }
    }
}
