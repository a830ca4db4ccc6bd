//! The gRPC service for members.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use kairn_api::{Caller, proto};
use kairn_protocol::{MemberId, NetworkId, Principal, PublicKey, StreamId, decode};
use tokio::sync::{mpsc, watch};
use tonic::{Request, Response, Status, Streaming};

use super::{
    feed::SubscriberId,
    state::{Gateway, StreamKind},
};
use crate::{
    Endorsement, Intake, IntakeConditions, Submitter,
    link::{MAX_MEMBER_SUBSCRIPTIONS, Subscription},
    open_submit_stream,
};

type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// One authenticated stream.
struct MemberCall {
    gateway: Arc<Gateway>,
    member: MemberId,
    key: PublicKey,
    kind: StreamKind,
    subscriber: Option<SubscriberId>,
}

pub(super) const UNREADY_REASON: &str =
    "the gateway is not admitted, or reaches no leader and no serving replica";

/// Fails unless the gateway serves, and `key` is a member's current one.
pub(super) fn find_member(gateway: &Gateway, key: PublicKey) -> Result<MemberId, Status> {
    if !*gateway.is_serving.borrow() {
        return Err(Status::unavailable(UNREADY_REASON));
    }
    let member = gateway.directory.borrow().members.get(&key).copied();
    member.ok_or_else(|| Status::unauthenticated(format!("key {key} is not a member's")))
}

impl MemberCall {
    fn open(gateway: &Arc<Gateway>, Caller(key): Caller, kind: StreamKind) -> Result<Self, Status> {
        let member = find_member(gateway, key)?;
        let mut counts = gateway.stream_counts.lock();
        let count = counts.get_count_mut(kind, member);
        if *count >= MAX_MEMBER_SUBSCRIPTIONS {
            return Err(Status::unavailable(format!("member {member} has {count} {kind:?} calls")));
        }
        *count += 1;
        Ok(Self { gateway: gateway.clone(), member, key, kind, subscriber: None })
    }
}

impl Drop for MemberCall {
    fn drop(&mut self) {
        *self.gateway.stream_counts.lock().get_count_mut(self.kind, self.member) -= 1;
        self.subscriber.inspect(|id| self.gateway.feed.lock().remove_subscriber(*id));
    }
}

impl Submitter for MemberCall {
    fn get_principal(&self) -> Principal {
        Principal::Member(self.member)
    }

    fn get_network_id(&self) -> NetworkId {
        self.gateway.network_id
    }

    fn get_intake(&self) -> &Intake {
        &self.gateway.intake
    }

    fn watch_serving(&self) -> watch::Receiver<bool> {
        self.gateway.is_serving.subscribe()
    }

    fn check_current(&self) -> Result<IntakeConditions, Status> {
        find_member(&self.gateway, self.key)?;
        Ok(self.gateway.upstream.lock().routing.conditions)
    }

    fn create_endorsement(&self) -> Option<Endorsement> {
        let own_id = self.gateway.directory.borrow().own_entry.as_ref().map(|(_, info)| info.id);
        let gateway = own_id.unwrap_or_default();
        Some(Endorsement { gateway, member_key: self.key, authenticator: Bytes::new() })
    }

    fn create_heartbeat(&self) -> proto::SubmitResponse {
        let directory = self.gateway.directory.borrow();
        let is_draining = directory.own_entry.as_ref().is_none_or(|(_, info)| info.is_draining);
        proto::SubmitResponse {
            replies: Vec::new(),
            is_busy: is_draining || self.gateway.stopping.is_cancelled(),
            topology_hash: directory.topology_hash,
            is_leader_unreachable: false,
        }
    }
}

fn open_subscription(
    mut call: MemberCall,
    request: proto::SubscribeRequest,
) -> Result<ResponseStream<proto::EventPage>, Status> {
    let subscription = Subscription {
        member_key: call.key,
        grant: decode(&request.grant).map_err(|it| Status::invalid_argument(it.to_string()))?,
        stream: StreamId(request.stream),
        after_index: request.after_index,
    };
    let (sender, pages) = mpsc::unbounded_channel();
    let id = call.gateway.feed.lock().add_subscriber(subscription, sender);
    call.subscriber = Some(id);
    let state = (call.watch_serving(), call, pages);
    let pages = futures::stream::try_unfold(state, move |mut state| async move {
        let (is_serving, call, pages) = &mut state;
        let page = tokio::select! {
            biased;
            Some(page) = pages.recv() => page?,
            _ = is_serving.wait_for(|it| !it) => return Err(Status::unavailable(UNREADY_REASON)),
        };
        call.gateway.feed.lock().record_read(id, page.frames.len());
        Ok(Some((page, state)))
    });
    Ok(pages.boxed())
}

pub(super) struct MemberService(pub Arc<Gateway>);

fn reject_read<T>() -> Result<T, Status> {
    Err(Status::unimplemented("a gateway has no ledger; ask a replica"))
}

#[tonic::async_trait]
impl proto::settlement_server::Settlement for MemberService {
    type SubmitStream = ResponseStream<proto::SubmitResponse>;
    type SubscribeStream = ResponseStream<proto::EventPage>;
    type ReadHistoryStream = ResponseStream<proto::HistoryPage>;

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        let call = MemberCall::open(&self.0, Caller::from_request(&request)?, StreamKind::Submit)?;
        let responses = open_submit_stream(call, request.into_inner())?;
        #[cfg(feature = "misbehavior")]
        let responses = super::misbehavior::distort_stream(&self.0, responses);
        Ok(Response::new(responses))
    }

    async fn subscribe(
        &self,
        request: Request<proto::SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        let caller = Caller::from_request(&request)?;
        let call = MemberCall::open(&self.0, caller, StreamKind::Subscribe)?;
        let pages = open_subscription(call, request.into_inner())?;
        #[cfg(feature = "misbehavior")]
        let pages = super::misbehavior::distort_stream(&self.0, pages);
        Ok(Response::new(pages))
    }

    async fn query(
        &self,
        _: Request<proto::QueryRequest>,
    ) -> Result<Response<proto::QueryResponse>, Status> {
        reject_read()
    }

    async fn read_history(
        &self,
        _: Request<proto::ReadHistoryRequest>,
    ) -> Result<Response<Self::ReadHistoryStream>, Status> {
        reject_read()
    }
}
