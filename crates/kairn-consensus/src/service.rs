//! The answering side of the messages between replicas. It holds Rejoin's gates: nothing reaches
//! Raft before the vote floor is durable, and no vote or transfer before the log floor is reached.

use std::{
    fmt::Display,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    Stream, StreamExt, future,
    stream::{self, BoxStream},
};
use kairn_api::Caller;
use kairn_coordinator::rejoin::{Ballot, Floors, LogId};
use kairn_protocol::{PublicKey, ReplicaId};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::Serialize;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming};

use crate::{
    error::FatalError,
    failover::{self, StreamWatch},
    fence::{Claim, EncodedVector},
    log_copy::read_copy_page,
    node::Node,
    output::SnapshotPoint,
    poll::{answer_poll, start_verification},
    raft::{Raft, read_metrics},
    raft_types::*,
    reads::ReadScope,
    wire::{
        self, Envelope,
        proto::{PollReply, PollRequest, raft_server},
    },
};

/// Above the interval between entries under load, and below the heartbeat interval.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(20);
/// Decoding can wait for the network, and these many appends wait at the same time.
const MAX_DECODING_APPENDS: usize = 64;

const UNVERIFIED_CALLER: &str = "the caller has not answered at its address";

type Reply = Result<Response<Envelope>, Status>;

pub(crate) struct Service(pub Weak<Node>);

/// An authorised call.
struct Call<T> {
    node: Arc<Node>,
    key: PublicKey,
    caller: ReplicaId,
    generations: EncodedVector,
    message: T,
}

fn to_refusal(cause: impl Display) -> Status {
    Status::failed_precondition(cause.to_string())
}

impl Service {
    fn get_node(&self) -> Result<Arc<Node>, Status> {
        let node = self.0.upgrade().filter(|node| !node.lifecycle.is_stopped());
        node.ok_or_else(|| Status::aborted("consensus has stopped"))
    }

    /// Authorises a call that a process makes before it has floors, and returns whether its generation
    /// is known. A new one counts only once it answers at the replica's address, and those that it gives
    /// for other replicas never do. Otherwise a start on a moved replica's old machine, which cannot
    /// serve, would stop the process that does.
    fn authorize_rejoin<T>(&self, request: Request<T>) -> Result<(Call<T>, bool), Status> {
        let mut call = self.identify_caller(request)?;
        let claim = call.node.transport.fence.read_claim(call.caller, &call.generations);
        let is_unverified = claim.as_ref().is_some_and(|claim| call.start_verification(claim));
        call.generations =
            claim.filter(|_| !is_unverified).map(|it| it.own_entry).unwrap_or_default();
        Ok((call.check_generation()?, !is_unverified))
    }

    /// Floors from another history epoch prove nothing here: the caller may be a restored copy on
    /// another machine. So its generation too must answer at the replica's address.
    fn authorize<T>(&self, request: Request<T>) -> Result<Call<T>, Status> {
        let call = self.identify_caller(request)?;
        let claim = call.node.transport.fence.read_claim(call.caller, &call.generations);
        if claim.is_some_and(|claim| claim.is_from_other_epoch && call.start_verification(&claim)) {
            return Err(to_refusal(UNVERIFIED_CALLER));
        }
        call.check_generation()
    }

    fn identify_caller<T>(&self, request: Request<T>) -> Result<Call<T>, Status> {
        let node = self.get_node()?;
        let Caller(key) = Caller::from_request(&request)?;
        let caller = node.transport.authorize_caller(&key)?;
        let generations = EncodedVector::from_metadata(request.metadata());
        Ok(Call { node, key, caller, generations, message: request.into_inner() })
    }
}

impl<T> Call<T> {
    /// Polls the caller's address if `claim` is new, and returns whether that poll is pending.
    fn start_verification(&self, claim: &Claim) -> bool {
        let is_needed = claim.is_new && self.node.transport.get_endpoint(self.caller).is_ok();
        if is_needed {
            start_verification(&self.node, self.caller);
        }
        is_needed
    }

    fn check_generation(self) -> Result<Self, Status> {
        self.node.transport.fence.check_message(self.caller, &self.generations.0)?;
        self.node.transport.record_call(self.caller);
        Ok(self)
    }

    /// The caller may have been removed or superseded while Raft handled its request.
    fn reply<R>(&self, message: R) -> Result<Response<R>, Status> {
        let transport = &self.node.transport;
        transport.authorize_caller(&self.key)?;
        transport.fence.check_message(self.caller, &self.generations.0)?;
        let mut response = Response::new(message);
        transport.fence.get_vector().insert_header(response.metadata_mut());
        Ok(response)
    }
}

impl Call<Envelope> {
    fn get_raft(&self) -> Result<Raft, Status> {
        self.node.get_raft().map_err(to_refusal)
    }

    /// Passes the vote request to `ask_raft` if Rejoin lets Raft see it.
    async fn answer_vote_request<E: Display>(
        &self,
        ask_raft: impl AsyncFnOnce(Raft, VoteRequest<Types>) -> Result<VoteResponse<Types>, E>,
    ) -> Reply {
        let raft = self.get_raft()?;
        let request: VoteRequest<Types> = self.message.decode_header()?;
        let ballot = get_ballot(&request.vote);
        wire::check_ballot_owner(ballot, self.caller)?;
        if !self.node.rejoin.lock().is_rejoined() {
            return Err(to_refusal(format!("Rejoin forbids a vote for {ballot:?}")));
        }
        // Release 0.6.0 campaigns while it is inactive, and as leader would restore the voters in one step.
        if !self.message.supports_active_set
            && !self.node.delivery.list_inactive_voters().is_empty()
        {
            return Err(to_refusal(
                "the candidate's release does not support the reduced active set",
            ));
        }
        if !self.node.rejoin.lock().may_grant_vote(ballot) {
            // A pre-vote raises no term, so only a denial can tell the candidate that its term is
            // too low. It may be the only replica whose log can win.
            let own_vote = to_raft_vote(self.node.log.get_vote(), false);
            let denial = VoteResponse::<Types>::new(own_vote, None, false);
            return self.reply(Envelope::from_header(&denial));
        }
        if self.node.detector.is_leader_suspected() {
            let vote = read_metrics(&raft).map_err(to_refusal)?.vote;
            failover::end_lease(&self.node, &raft, vote).await.map_err(to_refusal)?;
        }
        self.reply_with(ask_raft(raft, request).await)
    }

    fn reply_with(&self, result: Result<impl Serialize, impl Display>) -> Reply {
        self.reply(Envelope::from_header(&result.map_err(to_refusal)?))
    }
}

/// Stops this replica if it has applied entries that the leader at `ballot` has replaced, which
/// happens only after the loss of a majority. `log_ids` are ascending ids of the leader's log.
///
/// Raft assumes that every log agrees below the commit index, and would continue on the wrong state.
fn check_same_history(
    node: &Node,
    ballot: Ballot,
    log_ids: impl Iterator<Item = LogId>,
) -> Result<(), Status> {
    let Some(applied) = node.delivery.get_delivered_log_id() else { return Ok(()) };
    let mut covered = log_ids.take_while(|log_id| log_id.index <= applied.index);
    // A deposed leader may hold entries that were never committed.
    if covered.any(|log_id| log_id.ballot > applied.ballot) && ballot >= node.log.get_vote() {
        let error = FatalError::AbandonedHistory { index: applied.index };
        node.lifecycle.fail(error.clone());
        return Err(to_refusal(error));
    }
    Ok(())
}

fn accept_append(
    node: &Node,
    key: &PublicKey,
    envelope: Envelope,
) -> Result<AppendEntriesRequest<Types>, Status> {
    let caller = node.transport.authorize_caller(key)?;
    node.transport.fence.check_message(caller, &envelope.generations)?;
    node.reports.record_append(&envelope);
    let round_trip = Duration::from_millis(envelope.round_trip_ms.into());
    node.transport.round_trips.record_leader_round_trip(round_trip);
    let (request, has_majority) = wire::decode_append(envelope, caller)?;
    let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|it| it.log_id));
    let ballot = get_ballot(&request.vote);
    check_same_history(node, ballot, log_ids.map(from_raft_log_id))?;
    // A deposed leader's message may arrive late, and then proves no contact with a majority.
    if has_majority && ballot >= node.log.get_vote() {
        node.detector.record_leader_contact(ballot, tokio::time::Instant::now());
    } else if !has_majority {
        node.detector.record_stale_leader(ballot);
    }
    Ok(request)
}

/// Holds each deferrable reply until the next one is ready, so that both share a packet.
///
/// An append without entries only announces a commit, and the leader needs nothing from its reply.
fn defer_replies<T: Send>(
    replies: impl Stream<Item = (T, bool)> + Send,
) -> impl Stream<Item = T> + Send {
    stream::unfold(Box::pin(replies.peekable()), async |mut replies| {
        let (reply, is_deferrable) = replies.next().await?;
        if is_deferrable {
            tokio::time::timeout(MAX_REPLY_DELAY, replies.as_mut().peek()).await.ok();
        }
        Some((reply, replies))
    })
}

#[tonic::async_trait]
impl raft_server::Raft for Service {
    type AppendStream = BoxStream<'static, Result<Envelope, Status>>;

    async fn append(
        &self,
        request: Request<Streaming<Envelope>>,
    ) -> Result<Response<Self::AppendStream>, Status> {
        let Call { node, key, caller, generations, message: envelopes } =
            self.authorize(request)?;
        let raft = node.get_raft().map_err(to_refusal)?;
        let service = Self(self.0.clone());
        // One item per append in Raft's pipeline, which is bounded.
        let (count_sender, mut entry_counts) = mpsc::unbounded_channel();
        let codec = node.config.payload_codec.clone();
        let envelopes = envelopes.map(move |envelope| {
            let codec = codec.clone();
            async move { envelope?.decode_payloads(codec.as_deref(), caller).await }
        });
        let envelopes = envelopes.buffered(MAX_DECODING_APPENDS);
        // The stream ends at the first invalid message, which the caller sees as a missing reply.
        let requests = envelopes.scan((), move |(), envelope| {
            let request = envelope.and_then(|envelope| {
                let node = service.get_node()?;
                accept_append(&node, &key, envelope)
            });
            future::ready(request.inspect_err(|error| tracing::debug!(%caller, %error)).ok())
        });
        let requests =
            requests.inspect(move |request| _ = count_sender.send(request.entries.len()));
        let results = raft.stream_append(requests).map(move |result| {
            let is_deferrable = entry_counts.try_recv() == Ok(0) && matches!(result, Ok(Ok(_)));
            (result, is_deferrable)
        });
        let (transport, reports) = (node.transport.clone(), node.reports.clone());
        let stream_watch = StreamWatch::new(&node, caller);
        let replies = defer_replies(results).map(move |result| {
            let _ = &stream_watch;
            transport.authorize_caller(&key)?;
            transport.fence.check_message(caller, &generations.0)?;
            let reply = wire::encode_append_result(result.map_err(to_refusal)?);
            let generations = transport.fence.get_vector().0;
            Ok(reports.attach_to_reply(Envelope { generations, ..reply }))
        });
        Ok(Response::new(replies.take_until(node.lifecycle.wait_until_stopped()).boxed()))
    }

    async fn heartbeat(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        let raft = call.get_raft()?;
        let request = accept_append(&call.node, &call.key, call.message.clone())?;
        let result = raft.append_entries(request).await.map_err(to_refusal)?;
        call.reply(call.node.reports.attach_to_reply(wire::encode_append_result(result)))
    }

    async fn vote(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        call.answer_vote_request(async |raft, request| raft.vote(request).await).await
    }

    async fn pre_vote(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        call.answer_vote_request(async |raft, request| {
            let (term, own_ballot) = (get_ballot(&request.vote).term, call.node.log.get_vote());
            if call.node.detector.is_lease_renewed(own_ballot) {
                return Ok(VoteResponse::new(to_raft_vote(own_ballot, true), None, false));
            }
            // Raft answers after a vote write that is in progress, so the check must follow the call.
            raft.pre_vote(request).await.map(|mut response| {
                response.vote_granted &=
                    !call.node.detector.is_slow_election_pending(&call.node.log);
                if response.vote_granted {
                    call.node.granted_pre_vote.record_grant(term);
                }
                response
            })
        })
        .await
    }

    async fn transfer_leader(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        let request: TransferLeaderRequest<Types> = call.message.decode_header()?;
        wire::check_ballot_owner(get_ballot(request.from_leader()), call.caller)?;
        let raft = call.node.get_rejoined_raft().map_err(to_refusal)?;
        call.reply_with(raft.handle_transfer_leader(request).await)
    }

    async fn install_snapshot(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        let (ballot, snapshot): (Ballot, SnapshotPoint) = call.message.decode_header()?;
        let log_id = snapshot.point.log_id;
        wire::check_ballot_owner(ballot, call.caller)?;
        wire::join_entries(Some(log_id), ballot, Vec::new(), Vec::new())?;
        let raft = call.get_raft()?;
        check_same_history(&call.node, ballot, std::iter::once(log_id))?;
        let vote = to_raft_vote(ballot, true);
        if let Some(higher_vote) = prepare_installation(&call.node, &raft, vote, log_id).await? {
            return call.reply(Envelope::from_header(&higher_vote));
        }
        call.node.install_snapshot(snapshot.clone(), call.caller).await.map_err(to_refusal)?;
        let response = raft.install_full_snapshot(vote, to_raft_snapshot(snapshot)).await;
        let response = response.map_err(to_refusal)?;
        // The reply acknowledges the snapshot's entries, so the log must be durable first.
        raft.with_raft_state(|_| ()).await.map_err(to_refusal)?;
        call.reply_with(call.node.log.flush().await.map(|()| response.vote))
    }

    async fn get_read_index(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        call.reply_with(call.node.get_read_index(ReadScope::LeaderOnly).await)
    }

    async fn poll(&self, request: Request<PollRequest>) -> Result<Response<PollReply>, Status> {
        let (call, is_verified) = self.authorize_rejoin(request)?;
        let reply = answer_poll(&call.node, call.caller, &call.message).map_err(to_refusal)?;
        call.reply(PollReply { is_caller_unverified: !is_verified, ..reply })
    }

    async fn get_floors(&self, request: Request<Envelope>) -> Reply {
        let (call, true) = self.authorize_rejoin(request)? else {
            return Err(to_refusal(UNVERIFIED_CALLER));
        };
        let raft = call.get_raft()?;
        if call.node.rejoin.lock().is_rejoined() {
            call.node.create_learner_check().check_peer(call.caller).await.map_err(to_refusal)?;
        }
        let result = raft.write_blank().await;
        let log_id = result.map(|response| from_raft_log_id(response.log_id));
        call.reply_with(log_id.map(|log| Floors { vote: log.ballot, log }))
    }

    async fn copy_log(&self, request: Request<Envelope>) -> Reply {
        let call = self.authorize(request)?;
        // Until the log is applied, the owner does not know of a removal in it.
        if !call.node.is_member(call.caller) {
            return Err(to_refusal(format!("replica {} is not in the membership", call.caller)));
        }
        let ballot_ends: Vec<LogId> = call.message.decode_header()?;
        call.reply(read_copy_page(&call.node, &ballot_ends).await.map_err(to_refusal)?)
    }
}

/// Makes the leader's `vote` durable before a snapshot at `log_id` is installed, or returns the
/// higher vote that refuses it.
///
/// It also removes entries that are before the snapshot but have a higher ballot. They cannot be
/// committed, and openraft 0.10.2 violates its log order when it installs over them.
async fn prepare_installation(
    node: &Node,
    raft: &Raft,
    vote: Vote,
    log_id: LogId,
) -> Result<Option<Vote>, Status> {
    let index = node.log.lock_view().find_first_index_above(log_id.ballot);
    // An append whose previous entry conflicts makes Raft truncate from that index.
    let conflict =
        index.filter(|&index| index <= log_id.index).map(|index| LogId { index, ..log_id });
    let prev_log_id = conflict.map(to_raft_log_id);
    let request =
        AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
    match raft.append_entries(request).await.map_err(to_refusal)? {
        Err(openraft::raft::AppendError::HigherVote(higher_vote)) => Ok(Some(higher_vote)),
        _ => Ok(None),
    }
}
