//! A member's client against a gateway that reads no request.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use kairn_api::{
    MAX_REQUEST_BYTES, create_settlement_server,
    proto::{settlement_server::Settlement, *},
    serve,
};
use kairn_protocol::Command;
use kairn_replica::testing::derive_key;
use tokio::time::Instant;
use tokio_stream::wrappers::IntervalStream;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Status, Streaming, service::Routes};

use super::{GatewayFixture, SIGNER};
use crate::fixture::sleep_ms;

type Responses<T> = BoxStream<'static, Result<T, Status>>;

/// Starts each `Submit` call with a reply of `outcome_bytes`, and then sends heartbeats. Answers each
/// `Subscribe` call with one forged page of `frame_bytes`.
#[derive(Default)]
struct MockGateway {
    outcome_bytes: usize,
    frame_bytes: usize,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    submit_calls: AtomicUsize,
    subscribe_calls: AtomicUsize,
    /// The pages for which the client has granted all the HTTP/2 window that they need.
    sent_pages: AtomicUsize,
}

#[tonic::async_trait]
impl Settlement for MockGateway {
    type SubmitStream = Responses<SubmitResponse>;
    type SubscribeStream = Responses<EventPage>;
    type ReadHistoryStream = Responses<HistoryPage>;

    async fn submit(
        &self,
        _: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        self.counts.submit_calls.fetch_add(1, Relaxed);
        let reply = Reply { sequence: 0, outcome: vec![0; self.outcome_bytes].into(), seal: None };
        let first = SubmitResponse { replies: vec![reply], ..Default::default() };
        let heartbeats = IntervalStream::new(tokio::time::interval(Duration::from_millis(100)));
        let responses = stream::iter([first]).chain(heartbeats.map(|_| SubmitResponse::default()));
        Ok(Response::new(responses.map(Ok).boxed()))
    }

    async fn subscribe(
        &self,
        _: Request<SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        let counts = self.counts.clone();
        counts.subscribe_calls.fetch_add(1, Relaxed);
        let page = EventPage { frames: vec![0; self.frame_bytes].into(), ..Default::default() };
        let count_page = async move {
            counts.sent_pages.fetch_add(1, Relaxed);
            Err(Status::unavailable("no further page"))
        };
        Ok(Response::new(stream::iter([Ok(page)]).chain(stream::once(count_page)).boxed()))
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

/// Returns the fixture once member 0 uses `gateway`.
async fn start_mock_gateway(gateway: MockGateway) -> (GatewayFixture, Arc<Counts>) {
    let mut fixture = GatewayFixture::start().await;
    fixture.process.abort();
    sleep_ms(500).await;
    let counts = gateway.counts.clone();
    fixture.process = AbortOnDropHandle::new(tokio::spawn(serve(
        fixture.network.cluster.network.listen(&fixture.info.address),
        fixture.get_network_id(),
        derive_key("gateway"),
        Routes::new(create_settlement_server(gateway)),
        |_| true,
        CancellationToken::new(),
    )));
    fixture.network.members[0].enable_gateways().await;
    sleep_ms(30_000).await;
    (fixture, counts)
}

/// A decoded `SubmitResponse` can take 32 times its length.
#[tokio::test(start_paused = true)]
async fn member_ends_the_call_of_a_gateway_whose_response_is_oversized() {
    for (outcome_bytes, is_refused) in [(MAX_REQUEST_BYTES - 100, false), (MAX_REQUEST_BYTES, true)]
    {
        let gateway = MockGateway { outcome_bytes, ..MockGateway::default() };
        let call_count = start_mock_gateway(gateway).await.1.submit_calls.load(Relaxed);
        assert!(call_count > 0 && (call_count > 1) == is_refused, "{call_count} calls");
    }
}

#[tokio::test(start_paused = true)]
async fn member_reads_from_a_replica_instead_of_downloading_a_gateways_oversized_page() {
    for (frame_bytes, expected_page_count) in [(1 << 20, 1), (64 << 20, 0)] {
        let gateway = MockGateway { frame_bytes, ..MockGateway::default() };
        let (fixture, counts) = start_mock_gateway(gateway).await;
        let mut events = fixture.network.members[0].subscribe(SIGNER.stream_id(), 0);
        events.allow_gateways(true);
        assert!(!events.next_page().await.unwrap().frames.is_empty());
        let actual = [&counts.subscribe_calls, &counts.sent_pages].map(|it| it.load(Relaxed));
        assert_eq!(actual, [1, expected_page_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn member_leaves_a_gateway_that_sends_heartbeats_and_reads_no_command() {
    let (fixture, counts) = start_mock_gateway(MockGateway::default()).await;
    assert_eq!(counts.submit_calls.load(Relaxed), 1);
    let start = Instant::now();
    fixture.network.members[0].execute(&Command::ReportReady).await.unwrap();
    // The default funding timeout is 2 s.
    assert!((500..1500).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());

    let (fixture, _) = start_mock_gateway(MockGateway::default()).await;
    fixture.network.purchase("T1").await;
}
