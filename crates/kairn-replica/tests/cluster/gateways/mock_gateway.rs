//! A member's client against a gateway that forwards no command.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{body::Body, http::header::CONTENT_TYPE, response::IntoResponse, routing::post};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use kairn_api::{
    CommandId, MAX_REQUEST_BYTES, PairKey, SealContext, create_settlement_server,
    proto::{settlement_server::Settlement, *},
    serve,
};
use kairn_protocol::{
    Command, HistoryEpochId, NetworkId, Outcome, Refusal, SignedCommand, decode, encode,
};
use kairn_replica::testing::derive_key;
use tokio::time::Instant;
use tokio_stream::wrappers::IntervalStream;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Status, Streaming, service::Routes};

use super::{BUYER, GatewayFixture, SIGNER};
use crate::fixture::sleep_ms;

type Responses<T> = BoxStream<'static, Result<T, Status>>;

/// Starts each `Submit` call with a reply of `outcome_bytes`, and then sends heartbeats.
struct MockGateway {
    outcome_bytes: usize,
    call_count: Arc<AtomicUsize>,
    /// If set, it answers each command with an authentic refusal. Otherwise it reads no request.
    refusing_network: Option<NetworkId>,
}

/// Returns what a gateway has once a replica has refused `command`.
fn seal_refusal(command: &SignedCommand, network_id: NetworkId) -> Reply {
    let member_key = derive_key(BUYER).public_key();
    let key = PairKey::derive_as_replica(network_id, member_key, &derive_key("replica-1")).unwrap();
    let id = CommandId::new(command, network_id);
    let context = SealContext::Reply { command: id, history_epoch: HistoryEpochId(0) };
    let outcome = key.seal_message(context, encode(&Outcome::Refused(Refusal::BatchFull))).into();
    Reply { sequence: command.sequence, outcome, seal: Some(Seal { replica: 1, history_epoch: 0 }) }
}

#[tonic::async_trait]
impl Settlement for MockGateway {
    type SubmitStream = Responses<SubmitResponse>;
    type SubscribeStream = Responses<EventPage>;
    type ReadHistoryStream = Responses<HistoryPage>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        self.call_count.fetch_add(1, Relaxed);
        let reply = Reply { sequence: 0, outcome: vec![0; self.outcome_bytes].into(), seal: None };
        let first = SubmitResponse { replies: vec![reply], ..Default::default() };
        let heartbeats = IntervalStream::new(tokio::time::interval(Duration::from_millis(100)));
        let responses = stream::iter([first]).chain(heartbeats.map(|_| SubmitResponse::default()));
        let responses = responses.map(Ok);
        let Some(network_id) = self.refusing_network else {
            return Ok(Response::new(responses.boxed()));
        };
        let refusals = request.into_inner().map(move |request| {
            let commands = request?.commands.into_iter();
            let replies = commands.map(|it| seal_refusal(&decode(&it).unwrap(), network_id));
            Ok(SubmitResponse { replies: replies.collect(), ..Default::default() })
        });
        Ok(Response::new(stream::select(responses, refusals).boxed()))
    }

    async fn subscribe(
        &self,
        _: Request<SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        Err(Status::unimplemented("subscribe"))
    }

    async fn query(&self, _: Request<QueryRequest>) -> Result<Response<QueryResponse>, Status> {
        Err(Status::unimplemented("query"))
    }

    async fn read_history(
        &self,
        _: Request<ReadHistoryRequest>,
    ) -> Result<Response<Self::ReadHistoryStream>, Status> {
        Err(Status::unimplemented("read_history"))
    }
}

/// Sends only the prefix of a gRPC message of 1 GiB.
async fn announce_oversized_page() -> impl IntoResponse {
    let prefix = [&[0][..], &(1u32 << 30).to_be_bytes()].concat();
    let chunks = stream::iter([Ok::<_, Status>(prefix)]).chain(stream::pending());
    ([(CONTENT_TYPE, "application/grpc")], Body::from_stream(chunks))
}

/// Returns the fixture once member 0 uses the mock, and the mock's count of `Submit` calls.
async fn start_mock_gateway(
    outcome_bytes: usize,
    is_refusing: bool,
) -> (GatewayFixture, Arc<AtomicUsize>) {
    let mut fixture = GatewayFixture::start().await;
    fixture.process.abort();
    sleep_ms(500).await;
    let call_count = Arc::new(AtomicUsize::new(0));
    let refusing_network = is_refusing.then(|| fixture.get_network_id());
    let gateway = MockGateway { outcome_bytes, call_count: call_count.clone(), refusing_network };
    let router = Routes::new(create_settlement_server(gateway)).into_axum_router();
    let router = router.route("/kairn.v1.Settlement/Subscribe", post(announce_oversized_page));
    fixture.process = AbortOnDropHandle::new(tokio::spawn(serve(
        fixture.network.cluster.network.listen(&fixture.info.address),
        fixture.get_network_id(),
        derive_key("gateway"),
        router.into(),
        |_| true,
        CancellationToken::new(),
    )));
    fixture.network.members[0].enable_gateways().await;
    sleep_ms(30_000).await;
    (fixture, call_count)
}

/// A decoded `SubmitResponse` can take 32 times its length.
#[tokio::test(start_paused = true)]
async fn member_ends_the_call_of_a_gateway_whose_response_is_oversized() {
    for (outcome_bytes, is_refused) in [(MAX_REQUEST_BYTES - 100, false), (MAX_REQUEST_BYTES, true)]
    {
        let call_count = start_mock_gateway(outcome_bytes, false).await.1.load(Relaxed);
        assert!(call_count > 0 && (call_count > 1) == is_refused, "{call_count} calls");
    }
}

#[test]
fn member_reads_from_a_replica_instead_of_buffering_a_gateways_oversized_page() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    let (fixture, _) = runtime.block_on(start_mock_gateway(0, false));
    let mut events = fixture.network.members[0].subscribe(SIGNER.stream_id(), 0);
    events.allow_gateways(true);
    let allocations = allocation_counter::measure(|| {
        assert!(!runtime.block_on(events.next_page()).unwrap().frames.is_empty());
    });
    assert!(allocations.bytes_max < 16 << 20, "{allocations:?}");
}

#[tokio::test(start_paused = true)]
async fn member_leaves_a_gateway_that_sends_heartbeats_and_reads_no_command() {
    let (fixture, call_count) = start_mock_gateway(0, false).await;
    assert_eq!(call_count.load(Relaxed), 1);
    let start = Instant::now();
    fixture.network.members[0].execute(&Command::ReportReady).await.unwrap();
    // The default funding timeout is 2 s.
    assert!((500..1500).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());

    let (fixture, _) = start_mock_gateway(0, false).await;
    fixture.network.purchase("T1").await;
}

#[tokio::test(start_paused = true)]
async fn gateway_that_repeats_an_authentic_refusal_delays_a_trade_by_under_two_seconds() {
    let (fixture, call_count) = start_mock_gateway(0, true).await;
    let start = Instant::now();
    fixture.network.purchase("T1").await;
    assert!((500..2000).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    assert_eq!(call_count.load(Relaxed), 1, "the member accepted the refusals as authentic");
}
