//! The gRPC service for members, gateways, issuers, the operator and auditors.

mod access;
mod backup;
mod checkpoints;
mod errors;
mod flush_schedule;
mod gateway;
mod guard;
mod history;
mod page_budget;
mod query;
mod submit;
mod subscribe;
mod trade_status;
mod unfinished_searches;

use std::sync::Arc;

use futures::stream::BoxStream;
use kairn_api::{Caller, proto, read_caller_rules};
use kairn_protocol::{BatchId, StreamId, decode, encode};
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use self::access::{Access, CallLimits};
pub(crate) use self::{
    errors::{to_invalid_argument, to_unavailable},
    guard::guard_routes,
    history::find_report,
};
use crate::node::Node;

#[derive(Clone)]
pub(crate) struct SettlementService {
    node: Arc<Node>,
    limits: Arc<CallLimits>,
}

type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

impl SettlementService {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, limits: Arc::default() }
    }

    fn authenticate<T>(
        &self,
        request: &Request<T>,
    ) -> impl Future<Output = Result<Access, Status>> + use<'_, T> {
        let (caller, rules) = (Caller::from_request(request), read_caller_rules(request));
        async move {
            let access = Access::authenticate(&self.node, &self.limits, caller?.0).await?;
            access.check_caller_rules(rules).map(|()| access)
        }
    }
}

#[tonic::async_trait]
impl proto::settlement_server::Settlement for SettlementService {
    type SubmitStream = ResponseStream<proto::SubmitResponse>;
    type SubscribeStream = ResponseStream<proto::EventPage>;
    type ReadHistoryStream = ResponseStream<proto::HistoryPage>;

    async fn submit(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        let mut access = self.authenticate(&request).await?;
        access.reserve_submit_stream()?;
        kairn_gateway::open_submit_stream(access, request.into_inner()).map(Response::new)
    }

    async fn subscribe(
        &self,
        request: Request<proto::SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        let access = self.authenticate(&request).await?;
        let request = request.into_inner();
        subscribe::open_stream(
            access,
            StreamId(request.stream),
            request.after_index,
            Instant::now(),
        )
        .map(Response::new)
    }

    async fn query(
        &self,
        request: Request<proto::QueryRequest>,
    ) -> Result<Response<proto::QueryResponse>, Status> {
        let access = self.authenticate(&request).await?;
        let answer = query::answer_query(
            &access,
            decode(&request.get_ref().query).map_err(to_invalid_argument)?,
        )
        .await?;
        Ok(Response::new(proto::QueryResponse { answer: encode(&answer).into() }))
    }

    async fn read_history(
        &self,
        request: Request<proto::ReadHistoryRequest>,
    ) -> Result<Response<Self::ReadHistoryStream>, Status> {
        let access = self.authenticate(&request).await?;
        history::stream_chunk(access, BatchId(request.get_ref().batch_id)).await.map(Response::new)
    }
}
