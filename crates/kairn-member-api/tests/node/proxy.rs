//! Stands between one member and each replica, and delays or falsifies its streams and answers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream::BoxStream};
use kairn_api::{
    Channel, Connector, Listener, TlsConnector, create_settlement_client, create_settlement_server,
    proto::{settlement_server::Settlement, *},
    serve,
};
use kairn_member::MemberConfig;
use kairn_protocol::{
    Event, EventFrame, MemberId, Query, ReplicaId, decode, decode_events, encode, encode_into,
};
use kairn_replica::testing::{derive_key, get_replica_host};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming, service::Routes};

use crate::{
    fixture::{Fixture, get_bic},
    process_fixture::ProcessFixture,
};

type Answer<T> = Result<Response<T>, Status>;

struct Proxy {
    replica: ReplicaId,
    channel: Channel,
    /// The first `max_wrong_count` replicas to serve a stream.
    wrong_replicas: Arc<Mutex<BTreeSet<ReplicaId>>>,
    max_wrong_count: usize,
    falsify: Falsifier,
    falsify_answer: AnswerFalsifier,
    subscribe_delay: Duration,
    page_gate: PageGate,
    query_gate: QueryGate,
}

/// While it has a sender, each query goes to it, and waits until the test drops the second item.
pub type QueryGate = Arc<Mutex<Option<mpsc::UnboundedSender<(Query, oneshot::Sender<()>)>>>>;

/// No page of events passes while a test holds its write lock.
pub type PageGate = Arc<tokio::sync::RwLock<()>>;

pub type AnswerFalsifier = fn(&mut kairn_protocol::Answer);

/// Returns what a wrong replica sends in place of an event.
pub type Falsifier = fn(Event) -> Option<Event>;

/// Raises the amount of each received trade, and the cash debit of each call to match.
pub fn double_amounts(mut event: Event) -> Option<Event> {
    match &mut event {
        Event::CounterpartySubmitted(notice) => notice.terms.amount *= 2,
        Event::FundingCalled(call) => {
            call.positions.iter_mut().take(1).for_each(|cash| cash.net *= 2)
        }
        _ => {}
    }
    Some(event)
}

fn falsify_page(page: EventPage, falsify: Falsifier) -> EventPage {
    let mut frames = Vec::new();
    for (log_index, event) in decode_events(&page.frames).map(Result::unwrap) {
        if let Some(event) = falsify(event) {
            encode_into(&EventFrame { log_index, event: &encode(&event) }, &mut frames);
        }
    }
    EventPage { frames: frames.into(), ..page }
}

#[tonic::async_trait]
impl Settlement for Proxy {
    type SubmitStream = Streaming<SubmitResponse>;
    type SubscribeStream = BoxStream<'static, Result<EventPage, Status>>;
    type ReadHistoryStream = Streaming<HistoryPage>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Answer<Self::SubmitStream> {
        let requests = request.into_inner().filter_map(|request| std::future::ready(request.ok()));
        create_settlement_client(self.channel.clone()).submit(requests).await
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Answer<Self::SubscribeStream> {
        tokio::time::sleep(self.subscribe_delay).await;
        let pages =
            create_settlement_client(self.channel.clone()).subscribe(request.into_inner()).await?;
        let mut wrong_replicas = self.wrong_replicas.lock();
        if wrong_replicas.len() < self.max_wrong_count {
            wrong_replicas.insert(self.replica);
        }
        let falsify = if wrong_replicas.contains(&self.replica) { self.falsify } else { Some };
        let page_gate = self.page_gate.clone();
        let convert = move |page| {
            page_gate.clone().read_owned().map(move |_| Ok(falsify_page(page, falsify)))
        };
        Ok(Response::new(pages.into_inner().and_then(convert).boxed()))
    }

    async fn query(&self, request: Request<QueryRequest>) -> Answer<QueryResponse> {
        let query = decode(&request.get_ref().query).unwrap();
        let (guard, dropped) = oneshot::channel();
        drop(self.query_gate.lock().as_ref().map(move |gate| gate.send((query, guard))));
        drop(dropped.await);
        let mut response =
            create_settlement_client(self.channel.clone()).query(request.into_inner()).await?;
        let mut answer = decode(&response.get_ref().answer).unwrap();
        (self.falsify_answer)(&mut answer);
        response.get_mut().answer = encode(&answer).into();
        Ok(response)
    }

    async fn read_history(
        &self,
        request: Request<ReadHistoryRequest>,
    ) -> Answer<Self::ReadHistoryStream> {
        create_settlement_client(self.channel.clone()).read_history(request.into_inner()).await
    }
}

pub fn delay_streams(fixture: &mut Fixture, member: MemberId, delay: Duration) {
    insert_proxies(fixture, member, 0, Some, delay);
}

pub fn falsify_streams(fixture: &mut Fixture, member: MemberId, count: usize, falsify: Falsifier) {
    insert_proxies(fixture, member, count, falsify, Duration::ZERO);
}

/// Makes the nodes that start from now on, which must be `member`'s, connect through proxies.
fn insert_proxies(
    fixture: &mut Fixture,
    member: MemberId,
    max_wrong_count: usize,
    falsify: Falsifier,
    subscribe_delay: Duration,
) {
    let cluster = &fixture.cluster;
    let connector = cluster.create_connector("proxy", &derive_key(&get_bic(member)));
    let wrong_replicas = Arc::new(Mutex::default());
    for replica in &mut fixture.member_network.replicas {
        let channel = connector.create_channel(&replica.address, replica.key);
        let proxy = Proxy {
            replica: replica.id,
            channel,
            wrong_replicas: wrong_replicas.clone(),
            max_wrong_count,
            falsify,
            falsify_answer: |_| {},
            subscribe_delay,
            page_gate: PageGate::default(),
            query_gate: QueryGate::default(),
        };
        replica.address = format!("proxy-{}:7400", replica.id);
        tokio::spawn(serve(
            cluster.network.listen(&replica.address),
            cluster.config.compute_network_id(),
            derive_key(&get_replica_host(replica.id)),
            Routes::new(create_settlement_server(proxy)),
            |_| true,
            CancellationToken::new(),
        ));
    }
}

/// Returns a configuration with which `member` reaches the fixture's replica through a proxy.
pub async fn falsify_answers(
    fixture: &ProcessFixture,
    member: MemberId,
    falsify_answer: AnswerFalsifier,
) -> MemberConfig {
    start_proxy(fixture, member, falsify_answer, PageGate::default()).await
}

/// Like [`falsify_answers`], with a `page_gate` that stalls the streams.
pub async fn start_proxy(
    fixture: &ProcessFixture,
    member: MemberId,
    falsify_answer: AnswerFalsifier,
    page_gate: PageGate,
) -> MemberConfig {
    start_gated_proxy(fixture, member, falsify_answer, (page_gate, QueryGate::default())).await
}

/// Like [`start_proxy`], with a `query_gate` that stalls the queries.
pub async fn start_gated_proxy(
    fixture: &ProcessFixture,
    member: MemberId,
    falsify_answer: AnswerFalsifier,
    (page_gate, query_gate): (PageGate, QueryGate),
) -> MemberConfig {
    let (mut network, mut config) = (fixture.network.clone(), fixture.create_config(member));
    let (network_id, replica) = (network.compute_network_id(), &mut network.replicas[0]);
    let connector = TlsConnector::new(network_id, &derive_key(&get_bic(member)));
    let proxy = Proxy {
        replica: replica.id,
        channel: connector.create_channel(&replica.address, replica.key),
        wrong_replicas: Arc::default(),
        max_wrong_count: 0,
        falsify: Some,
        falsify_answer,
        subscribe_delay: Duration::ZERO,
        page_gate,
        query_gate,
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    replica.address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve(
        Listener::Tcp(listener),
        network_id,
        derive_key(&get_replica_host(replica.id)),
        Routes::new(create_settlement_server(proxy)),
        |_| true,
        fixture.replica_shutdown.clone(),
    ));
    config.network_file = fixture.directory.path().join("proxied-network.toml");
    network.save(&config.network_file).unwrap();
    config
}
