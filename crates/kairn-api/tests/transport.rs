//! Both transports carry the same service with the same errors.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, channel::mpsc, stream::BoxStream};
use kairn_api::{
    Caller, Channel, Connector, Listener, MemoryNetwork, TlsConnector, create_settlement_client,
    create_settlement_server,
    proto::{settlement_client::SettlementClient, settlement_server::Settlement, *},
    serve,
};
use kairn_protocol::{NetworkId, SecretKey};
use tokio::time::{Instant, timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Code, Request, Response, Status, Streaming, service::Routes};

const NETWORK_ID: NetworkId = NetworkId([7; 32]);
const SERVER_SEED: u8 = 1;
const CLIENT_SEED: u8 = 2;

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// Answers a query with the caller's key, and each command with itself.
struct EchoService;

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Settlement for EchoService {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse, Status>>;
    type SubscribeStream = BoxStream<'static, Result<EventPage, Status>>;
    type ReadHistoryStream = BoxStream<'static, Result<HistoryPage, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Reply<Self::SubmitStream> {
        let responses = request.into_inner().map_ok(|request| {
            let commands = request.commands.into_iter();
            let replies =
                commands.map(|outcome| kairn_api::proto::Reply { outcome, ..Default::default() });
            SubmitResponse { replies: replies.collect(), ..Default::default() }
        });
        Ok(Response::new(responses.boxed()))
    }

    async fn query(&self, request: Request<QueryRequest>) -> Reply<QueryResponse> {
        let Caller(key) = Caller::from_request(&request)?;
        Ok(Response::new(QueryResponse { answer: key.0.to_vec().into() }))
    }

    async fn subscribe(&self, _: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        Err(Status::permission_denied("no streams"))
    }

    async fn read_history(&self, _: Request<ReadHistoryRequest>) -> Reply<Self::ReadHistoryStream> {
        Err(Status::not_found("no history"))
    }
}

struct Fixture {
    memory: Option<MemoryNetwork>,
    address: String,
    server: Option<AbortOnDropHandle<()>>,
}

impl Fixture {
    async fn start_memory(seed: u64) -> Self {
        let memory = Some(MemoryNetwork::new(seed));
        let mut fixture = Self { memory, address: "server:1".to_owned(), server: None };
        fixture.start_server().await;
        fixture
    }

    async fn start_both() -> [Self; 2] {
        let mut tls = Self { memory: None, address: "localhost:0".to_owned(), server: None };
        tls.start_server().await;
        [tls, Self::start_memory(0).await]
    }

    async fn start_server(&mut self) {
        let listener = match &self.memory {
            Some(network) => network.listen(&self.address),
            None => Listener::bind(&self.address).await.unwrap(),
        };
        if let Listener::Tcp(listener) = &listener {
            self.address = format!("localhost:{}", listener.local_addr().unwrap().port());
        }
        let routes = Routes::new(create_settlement_server(EchoService));
        let key = create_key(SERVER_SEED);
        let server = serve(listener, NETWORK_ID, key, routes, |_| true, CancellationToken::new());
        self.server = Some(AbortOnDropHandle::new(tokio::spawn(server)));
        tokio::task::yield_now().await;
    }

    fn create_client(&self, network_id: NetworkId, server_seed: u8) -> SettlementClient<Channel> {
        let key = create_key(CLIENT_SEED);
        let connector: Arc<dyn Connector> = match &self.memory {
            Some(network) => network.create_connector("client", network_id, &key),
            None => Arc::new(TlsConnector::new(network_id, &key)),
        };
        let server_key = create_key(server_seed).public_key();
        create_settlement_client(connector.create_channel(&self.address, server_key))
    }

    async fn open_stream(&self) -> EchoStream {
        let (sender, requests) = mpsc::unbounded();
        let response = self.create_client(NETWORK_ID, SERVER_SEED).submit(requests).await;
        EchoStream { sender, responses: response.unwrap().into_inner() }
    }
}

struct EchoStream {
    sender: mpsc::UnboundedSender<SubmitRequest>,
    responses: Streaming<SubmitResponse>,
}

impl EchoStream {
    fn send_bytes(&self, bytes: Vec<u8>) {
        self.sender.unbounded_send(SubmitRequest { commands: vec![bytes.into()] }).unwrap();
    }

    async fn receive_bytes(&mut self) -> Result<Bytes, Status> {
        Ok(self.responses.message().await?.unwrap().replies.remove(0).outcome)
    }
}

#[tokio::test]
async fn identifies_the_caller_by_its_key() {
    for fixture in Fixture::start_both().await {
        let mut client = fixture.create_client(NETWORK_ID, SERVER_SEED);
        let answer = client.query(QueryRequest::default()).await.unwrap().into_inner().answer;
        assert_eq!(answer[..], create_key(CLIENT_SEED).public_key().0);
        let status = client.subscribe(SubscribeRequest::default()).await.unwrap_err();
        assert_eq!(status.code(), Code::PermissionDenied);
    }
}

#[tokio::test]
async fn reports_a_wrong_server_key_or_network_id() {
    for fixture in Fixture::start_both().await {
        for (network_id, server_seed, expected) in
            [(NETWORK_ID, 9, "the server has key"), (NetworkId([8; 32]), SERVER_SEED, "network-id")]
        {
            let mut client = fixture.create_client(network_id, server_seed);
            let status = client.query(QueryRequest::default()).await.unwrap_err();
            assert_eq!(status.code(), Code::FailedPrecondition, "{status}");
            assert!(status.message().contains(expected), "{status}");
        }
    }
}

#[tokio::test]
async fn resets_streams_when_the_server_stops_and_reconnects_after_a_restart() {
    for mut fixture in Fixture::start_both().await {
        let mut client = fixture.create_client(NETWORK_ID, SERVER_SEED);
        client.query(QueryRequest::default()).await.unwrap();
        let mut stream = fixture.open_stream().await;
        stream.send_bytes(vec![5; 3 << 20]);
        assert_eq!(stream.receive_bytes().await.unwrap(), vec![5; 3 << 20]);

        fixture.server = None;
        stream.receive_bytes().await.unwrap_err();
        let status = client.query(QueryRequest::default()).await.unwrap_err();
        assert_eq!(status.code(), Code::Unavailable, "{status}");

        fixture.start_server().await;
        client.query(QueryRequest::default()).await.unwrap();
    }
}

#[tokio::test]
async fn dropping_the_channel_and_the_response_ends_a_call_whose_request_is_open() {
    for fixture in Fixture::start_both().await {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let requests = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let response = fixture.create_client(NETWORK_ID, SERVER_SEED).submit(requests).await;
        let mut responses = response.unwrap().into_inner();
        sender.send(SubmitRequest::default()).await.unwrap();
        responses.message().await.unwrap().unwrap();
        drop(responses);
        timeout(Duration::from_secs(30), sender.closed()).await.unwrap();
    }
}

#[tokio::test]
async fn an_idle_connection_does_not_block_other_handshakes() {
    let [fixture, _] = Fixture::start_both().await;
    let _idle_connection = tokio::net::TcpStream::connect(&fixture.address).await.unwrap();
    fixture.create_client(NETWORK_ID, SERVER_SEED).query(QueryRequest::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_blocked_link_is_silent_and_delivers_after_healing() {
    let fixture = Fixture::start_memory(0).await;
    let network = fixture.memory.as_ref().unwrap();
    let mut stream = fixture.open_stream().await;
    for (from_host, to_host) in [("client", "server"), ("server", "client")] {
        network.set_link_blocked(from_host, to_host, true);
        stream.send_bytes(vec![1]);
        timeout(Duration::from_secs(2), stream.receive_bytes()).await.unwrap_err();
        network.heal();
        assert_eq!(stream.receive_bytes().await.unwrap(), vec![1]);
    }
    network.reset_connections("client");
    assert_eq!(stream.receive_bytes().await.unwrap_err().code(), Code::Unavailable);
}

async fn record_arrival_times(seed: u64) -> Vec<Duration> {
    let fixture = Fixture::start_memory(seed).await;
    let delay = Duration::from_millis(10)..=Duration::from_millis(50);
    fixture.memory.as_ref().unwrap().set_default_delay(delay);
    let mut stream = fixture.open_stream().await;
    let start = Instant::now();
    for index in 0..20 {
        stream.send_bytes(vec![index]);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut arrival_times = Vec::new();
    for index in 0..20 {
        assert_eq!(stream.receive_bytes().await.unwrap(), vec![index]);
        arrival_times.push(start.elapsed());
    }
    arrival_times
}

#[tokio::test(start_paused = true)]
async fn delays_follow_the_seed_overlap_and_keep_the_order() {
    let arrival_times = record_arrival_times(1).await;
    assert!(arrival_times[19] <= Duration::from_millis(125), "{arrival_times:?}");
    assert_eq!(arrival_times, record_arrival_times(1).await);
    assert_ne!(arrival_times, record_arrival_times(2).await);
}

#[tokio::test]
async fn answers_a_priority_caller_while_the_client_runtime_is_blocked() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let client_runtime = builder.worker_threads(1).enable_all().build().unwrap();
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let listener = Listener::Tcp(socket).prioritize(kairn_api::Prioritization {
        client_runtime: client_runtime.handle().clone(),
        priority_runtime: tokio::runtime::Handle::current(),
        has_priority: Arc::new(|key| *key == create_key(CLIENT_SEED).public_key()),
    });
    let routes = Routes::new(create_settlement_server(EchoService));
    let server = serve(
        listener,
        NETWORK_ID,
        create_key(SERVER_SEED),
        routes,
        |_| true,
        CancellationToken::new(),
    );
    let server = Some(AbortOnDropHandle::new(tokio::spawn(server)));
    let fixture = Fixture { memory: None, address, server };
    let mut stream = fixture.open_stream().await;

    let (unblock, blocked) = std::sync::mpsc::channel::<()>();
    let (report_block, has_blocked) = tokio::sync::oneshot::channel();
    client_runtime.spawn(async move { _ = (report_block.send(()), blocked.recv()) });
    has_blocked.await.unwrap();
    stream.send_bytes(vec![5]);
    let reply =
        tokio::time::timeout(std::time::Duration::from_secs(30), stream.receive_bytes()).await;
    drop(unblock);
    client_runtime.shutdown_background();
    assert_eq!(reply.unwrap().unwrap(), vec![5]);
}
