//! The gRPC service for gateways.

mod feed;
mod link;

use kairn_api::{Caller, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use kairn_gateway::link::proto::{
    FeedPage, FeedRequest, LinkRequest, LinkResponse,
    relay_server::{Relay, RelayServer},
};
use kairn_protocol::{GatewayId, Principal};
use tonic::{Request, Response, Status, Streaming};

use super::{ResponseStream, SettlementService, access::Access};

impl SettlementService {
    pub fn to_relay_server(&self) -> RelayServer<Self> {
        RelayServer::new(self.clone())
            .max_decoding_message_size(MAX_REQUEST_BYTES)
            .max_encoding_message_size(MAX_RESPONSE_BYTES)
    }

    /// A gateway tries again by itself, so an unknown key costs no read barrier.
    async fn authenticate_gateway(&self, caller: Caller) -> Result<(Access, GatewayId), Status> {
        let Some(Principal::Gateway(id)) = self.node.get_directory().find_principal(&caller.0)
        else {
            let message = format!("the operator has admitted no gateway with key {}", caller.0);
            return Err(Status::unauthenticated(message));
        };
        let mut access = Access::authenticate(&self.node, &self.limits, caller.0).await?;
        access.reserve_submit_stream().map(|()| (access, id))
    }
}

#[tonic::async_trait]
impl Relay for SettlementService {
    type LinkStream = ResponseStream<LinkResponse>;
    type FeedStream = ResponseStream<FeedPage>;

    async fn link(
        &self,
        request: Request<Streaming<LinkRequest>>,
    ) -> Result<Response<Self::LinkStream>, Status> {
        let (access, id) = self.authenticate_gateway(Caller::from_request(&request)?).await?;
        Ok(Response::new(link::open_link(access, id, request.into_inner())))
    }

    async fn feed(
        &self,
        request: Request<Streaming<FeedRequest>>,
    ) -> Result<Response<Self::FeedStream>, Status> {
        let (access, _) = self.authenticate_gateway(Caller::from_request(&request)?).await?;
        Ok(Response::new(feed::open_feed(access, request.into_inner())))
    }
}
