//! Measures the processor time of the client and the transport, without consensus or a ledger.
//!
//! `cargo run --release -p kairn-client --example client_cost`
//!
//! 1,000 clients on one thread each send 16 commands a second over mutual TLS on loopback, to two
//! servers on another thread that acknowledge at once. It needs `ulimit -n 8192`.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::join_all, stream::BoxStream};
use kairn_api::{
    Listener, NetworkConfig, create_settlement_server,
    proto::{settlement_server::Settlement, *},
    serve,
};
use kairn_client::Client;
use kairn_protocol::*;
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime, time::Instant};
use tokio_stream::wrappers::IntervalStream;
use tonic::{Request, Response, Status, Streaming, service::Routes};

const CLIENT_COUNT: u32 = 1000;
const COMMANDS_PER_CLIENT: u32 = 80;
const COMMAND_INTERVAL: Duration = Duration::from_micros(62_500);

struct AcknowledgingService;

type Pages<T> = BoxStream<'static, Result<T, Status>>;
type CallResult<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Settlement for AcknowledgingService {
    type SubmitStream = Pages<SubmitResponse>;
    type SubscribeStream = Pages<EventPage>;
    type ReadHistoryStream = Pages<HistoryPage>;

    async fn submit(
        &self,
        call: Request<Streaming<SubmitRequest>>,
    ) -> CallResult<Pages<SubmitResponse>> {
        let heartbeats = IntervalStream::new(tokio::time::interval(Duration::from_secs(1)));
        let heartbeats = heartbeats.map(|_| Ok(SubmitRequest::default()));
        let responses = futures::stream::select(call.into_inner(), heartbeats).map_ok(|request| {
            let replies = request.commands.iter().map(|bytes| Reply {
                seal: None,
                sequence: decode::<SignedCommand>(bytes).unwrap().sequence,
                outcome: encode(&Outcome::Applied(Receipt::Done)).into(),
            });
            SubmitResponse { replies: replies.collect(), ..Default::default() }
        });
        Ok(Response::new(responses.boxed()))
    }

    async fn query(&self, _: Request<QueryRequest>) -> CallResult<QueryResponse> {
        Ok(Response::new(QueryResponse { answer: encode(&Answer::Batch(None)).into() }))
    }

    async fn subscribe(&self, _: Request<SubscribeRequest>) -> CallResult<Pages<EventPage>> {
        Err(Status::not_found("no events"))
    }

    async fn read_history(&self, _: Request<ReadHistoryRequest>) -> CallResult<Pages<HistoryPage>> {
        Err(Status::not_found("no history"))
    }
}

fn create_key(seed: u32) -> SecretKey {
    SecretKey::from_seed(Digest::hash_value("example key", &seed).0)
}

/// Runs `work`, and prints the processor time per item of this thread and of the servers' thread.
async fn measure_cost(item_name: &str, item_count: u32, work: impl Future) {
    let read_clocks = || {
        [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
            .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap())
    };
    let (start, [thread_start, process_start]) = (Instant::now(), read_clocks());
    work.await;
    let [thread_end, process_end] = read_clocks();
    let client = (thread_end - thread_start) / item_count;
    let server = (process_end - process_start) / item_count - client;
    let elapsed = start.elapsed();
    println!(
        "{item_count} x {item_name} in {elapsed:.2?}: client {client:.1?}, server {server:.1?}"
    );
}

async fn start_servers(runtime: &runtime::Runtime) -> NetworkConfig {
    let ids = [1, 2].map(ReplicaId);
    let replicas = ids.map(|id| ReplicaKey { id, key: create_key(id.0 as u32).public_key() });
    let genesis = Genesis {
        currency: "EUR".to_owned(),
        rules_version: RULES_VERSION,
        time_ms: 0,
        operator_key: create_key(3).public_key(),
        central_bank_key: create_key(4).public_key(),
        replicas: replicas.to_vec(),
        parameters: Parameters::default(),
    };
    let mut network = NetworkConfig { genesis, replicas: Vec::new() };
    for ReplicaKey { id, key } in replicas {
        let listener = runtime.spawn(Listener::bind("127.0.0.1:0")).await.unwrap().unwrap();
        let Listener::Tcp(socket) = &listener else { unreachable!("bind uses TCP") };
        let address = socket.local_addr().unwrap().to_string();
        network.replicas.push(ReplicaInfo { id, key, address });
        let routes = Routes::new(create_settlement_server(AcknowledgingService));
        let (network_id, key) = (network.compute_network_id(), create_key(id.0 as u32));
        runtime.spawn(serve(listener, network_id, key, routes, |_| true, Default::default()));
    }
    network
}

/// The payload is that of three trades. The server checks no signature, so none is computed.
async fn send_commands(client: Client, offset: Duration) {
    let mut ticks = tokio::time::interval_at(Instant::now() + offset, COMMAND_INTERVAL);
    for sequence in 1..=u64::from(COMMANDS_PER_CLIENT) {
        ticks.tick().await;
        let (payload, signature) = (vec![0; 110].into(), Signature([0; 64]));
        let command = SignedCommand { signer: Principal::Operator, sequence, payload, signature };
        client.submit(command).await.unwrap();
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let servers =
        runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let network = start_servers(&servers).await;
    let clients: Vec<_> =
        (0..CLIENT_COUNT).map(|index| Client::new_tls(&network, create_key(10 + index))).collect();

    let connections = clients.iter().flat_map(|client| {
        network.replicas.iter().map(|replica| async {
            client.with_replica(replica.id).get_batch(BatchId::FIRST).await.unwrap()
        })
    });
    measure_cost("handshake and query", 2 * CLIENT_COUNT, join_all(connections)).await;

    let senders = (0..).zip(clients).map(|(index, client)| async move {
        tokio::spawn(send_commands(client, COMMAND_INTERVAL * index / CLIENT_COUNT)).await.unwrap()
    });
    measure_cost("command", CLIENT_COUNT * COMMANDS_PER_CLIENT, join_all(senders)).await;
    servers.shutdown_background();
}
