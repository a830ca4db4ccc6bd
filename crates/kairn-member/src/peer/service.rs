//! Stores what the member's other node sends.

use std::sync::Arc;

use kairn_api::{
    Caller, Listener,
    proto::{
        PeerMessage,
        member_peer_server::{MemberPeer, MemberPeerServer},
    },
};
use kairn_protocol::{decode, encode};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, service::Routes};

use super::link::{PeerRequest, PeerResponse};
use crate::{MAX_QUEUED_TRADES, MemberError, context::Context};

struct PeerService {
    context: Arc<Context>,
    instance_id: u64,
}

#[tonic::async_trait]
impl MemberPeer for PeerService {
    async fn store_copies(
        &self,
        request: Request<PeerMessage>,
    ) -> Result<Response<PeerMessage>, Status> {
        let Self { context, instance_id } = self;
        if Caller::from_request(&request)?.0 != context.client.key().public_key() {
            return Err(Status::permission_denied("the caller does not have the member's key"));
        }
        let malformed = || Status::invalid_argument("the nodes run different releases");
        let request: PeerRequest = decode(&request.get_ref().bytes).map_err(|_| malformed())?;
        if request.instance_id == *instance_id {
            return Err(Status::failed_precondition("peer.address is this node's own address"));
        } else if request.history_epoch != context.history_epoch {
            return Err(Status::failed_precondition("the nodes have different history epochs"));
        }
        let rows = request.rows.unpack_rows().ok_or_else(malformed)?;
        let store = async {
            context.funding_switch.add_local_stop(context, request.stop_version).await?;
            let is_stored = match request.receiver_id == *instance_id {
                true => context
                    .outbox
                    .update(|it| it.add_copies(rows, MAX_QUEUED_TRADES, Instant::now())),
                false => Vec::new(),
            };
            if is_stored.contains(&true) {
                context.outbox.flush_queued_trades().await?;
            }
            Ok::<_, MemberError>(is_stored)
        };
        let is_stored = store.await.map_err(|error| Status::unavailable(error.to_string()))?;
        let response = PeerResponse {
            instance_id: *instance_id,
            node_epoch: context.role.get_state().epoch,
            stop_version: context.get_unrecorded_stop(),
            is_stored,
        };
        Ok(Response::new(PeerMessage { bytes: encode(&response).into() }))
    }
}

pub(crate) async fn serve_peer(
    context: Arc<Context>,
    listener: Listener,
) -> Result<(), MemberError> {
    let Some(link) = context.outbox.peer.get() else { return Ok(()) };
    let (network_id, key) = (context.client.network_id(), context.client.key().clone());
    let service = PeerService { instance_id: link.instance_id, context: context.clone() };
    let (routes, member_key) = (Routes::new(MemberPeerServer::new(service)), key.public_key());
    let is_member = move |caller: &_| *caller == member_key;
    kairn_api::serve(listener, network_id, key, routes, is_member, CancellationToken::new()).await;
    Ok(())
}
