//! A faulty gateway's and a faulty member's messages. None may stop or delay the replicas.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kairn_api::{CommandId, SubscriptionGrant, create_settlement_client, proto};
use kairn_gateway::{
    Endorsement,
    broadcast::{BroadcastStore, EntryManifest},
    decode_bundle, decode_entry,
    link::{
        FeedCommand, GatewayDirectory, LinkUpdate, ReplicaState, Subscription,
        proto::{Bundle, FeedRequest, LinkRequest, link_request::Body},
    },
};
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, describe_replica, get_fuzz_seed_count, mutate_bytes};
use tokio::time::{Instant, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{BUYER, GatewayFixture};
use crate::fixture::sleep_ms;

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(5);

/// Returns a fixture in which the test has the gateway's key, and no gateway runs.
async fn start_without_gateway_process() -> GatewayFixture {
    let fixture = GatewayFixture::start().await;
    fixture.process.abort();
    sleep_ms(500).await;
    fixture
}

/// The signature of the bundle's command is invalid, and its tags are not the member's.
fn build_bundle(fixture: &GatewayFixture, id: u64) -> Bundle {
    let command = fixture.sign_purchase("another key", id);
    let command_id = CommandId::new(&command, fixture.get_network_id());
    let endorsement = Endorsement {
        gateway: fixture.info.id,
        member_key: derive_key(BUYER).public_key(),
        authenticator: fixture.create_keyring("another key", 5).create_authenticator(&command_id),
    };
    let [commands, endorsements] =
        [encode(&vec![command]), encode(&vec![Some(endorsement)])].map(Bytes::from);
    Bundle { commands, endorsements, id }
}

fn build_subscription(fixture: &GatewayFixture) -> Subscription {
    let key = derive_key(BUYER);
    let grant = SubscriptionGrant::sign(fixture.get_network_id(), fixture.info.key, [0; 32], &key);
    Subscription { member_key: key.public_key(), grant, stream: MemberId(0).into(), after_index: 0 }
}

/// Waits for a few of a call's responses, so that the server has handled its requests.
async fn read_responses<T>(call: Result<tonic::Response<tonic::Streaming<T>>, tonic::Status>) {
    if let Ok(response) = call {
        let _ = timeout(RESPONSE_TIMEOUT, response.into_inner().take(8).count()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_bundles_with_one_id_delay_no_other_command() {
    let mut fixture = start_without_gateway_process().await;
    let (bodies, receiver) = tokio::sync::mpsc::unbounded_channel();
    let requests = UnboundedReceiverStream::new(receiver).map(|it| LinkRequest { body: Some(it) });
    let mut client = fixture.create_relay_client("gateway", fixture.network.find_leader().await);
    let _call = client.link(requests).await.unwrap();
    fixture.network.purchase("first").await;
    for id in 1..=10 {
        bodies.send(Body::Broadcast(Bundle { id, ..build_bundle(&fixture, 0) })).unwrap();
        bodies.send(Body::Proposal(build_bundle(&fixture, id))).unwrap();
        sleep_ms(5).await;
        let start = Instant::now();
        fixture.network.purchase(&format!("T{id}")).await;
        assert!(start.elapsed() < Duration::from_millis(50), "{:?}", start.elapsed());
    }
    fixture.check_trade_count(11).await;
}

#[tokio::test(start_paused = true)]
async fn status_of_a_silent_gateway_expires_while_its_link_is_open() {
    let fixture = start_without_gateway_process().await;
    let status = encode(&GatewayStatus { is_serving: true, ..Default::default() });
    let requests = stream::iter([LinkRequest { body: Some(Body::Status(status.into())) }]);
    let mut client = fixture.create_relay_client("gateway", ReplicaId(1));
    let _call = client.link(requests.chain(stream::pending())).await.unwrap();
    let operator = fixture.network.operator.with_replica(ReplicaId(1));
    for (delay_ms, expected) in [(1000, true), (4000, false)] {
        sleep_ms(delay_ms).await;
        let Ok(Answer::Gateways(views)) = operator.query(&Query::Gateways).await else { panic!() };
        assert_eq!(views[0].status.is_some(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn gateways_forgeries_in_a_members_name_do_not_delay_its_own_commands() {
    let mut fixture = start_without_gateway_process().await;
    let (bodies, receiver) = tokio::sync::mpsc::unbounded_channel();
    let requests = UnboundedReceiverStream::new(receiver).map(|it| LinkRequest { body: Some(it) });
    let mut client = fixture.create_relay_client("gateway", fixture.network.find_leader().await);
    let _call = client.link(requests).await.unwrap();
    let member = fixture.network.members[0].clone();
    member.execute(&Command::ReportReady).await.unwrap();
    let template =
        SignedCommand { payload: vec![1; 16 << 10].into(), ..fixture.sign_purchase(BUYER, 0) };
    let flood = async {
        for bundle_index in 0..100 {
            let sequences = (0..100).map(|offset| 100 * (bundle_index + 1) + offset);
            let forgeries =
                sequences.map(|sequence| SignedCommand { sequence, ..template.clone() });
            let commands = encode(&Vec::from_iter(forgeries)).into();
            bodies.send(Body::Proposal(Bundle { commands, ..Bundle::default() })).unwrap();
            sleep_ms(2).await;
        }
    };
    let measure_latency = async {
        sleep_ms(50).await;
        let start = Instant::now();
        member.execute(&Command::ReportReady).await.unwrap();
        start.elapsed()
    };
    let ((), latency) = tokio::join!(flood, measure_latency);
    // It takes 24 ms without the forgeries. Those that are already in the log still apply first.
    assert!(latency < Duration::from_millis(70), "{latency:?}");
    fixture.check_trade_count(0).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_settle_after_mutated_bundles_and_feed_commands() {
    let mut fixture = start_without_gateway_process().await;
    let mut client = fixture.create_relay_client("gateway", fixture.network.find_leader().await);
    let subscription = Box::new(build_subscription(&fixture));
    let feed_commands = [
        encode(&FeedCommand::Open { subscription, byte_limit: 1 }),
        encode(&FeedCommand::Extend { byte_limit: 1 << 20 }),
    ];
    let status = encode(&GatewayStatus { ack_counts: vec![1; 20], ..Default::default() });
    for seed in 0..get_fuzz_seed_count(300) {
        let mut bundle = build_bundle(&fixture, seed % 7);
        let part = if seed % 2 == 0 { &mut bundle.commands } else { &mut bundle.endorsements };
        *part = mutate_bytes(part, seed).into();
        let status = Body::Status(mutate_bytes(&status, seed).into());
        let bodies = stream::iter([Body::SourceToken(seed), status, Body::Proposal(bundle)]);
        let requests = bodies.map(|body| LinkRequest { body: Some(body) });
        read_responses(client.link(requests.chain(stream::pending())).await).await;
        fixture.network.operator.query(&Query::Gateways).await.unwrap();

        let mut commands = feed_commands.clone();
        commands[seed as usize % 2] = mutate_bytes(&commands[seed as usize % 2], seed);
        let requests = commands.map(|it| FeedRequest { subscription: seed, command: it.into() });
        read_responses(client.feed(stream::iter(requests).chain(stream::pending())).await).await;
    }
    fixture.check_trade_count(0).await;
}

#[tokio::test(start_paused = true)]
async fn gateway_and_replicas_serve_after_a_members_mutated_requests() {
    let mut fixture = GatewayFixture::start().await;
    let (replica, gateway) = (describe_replica(ReplicaId(1)), fixture.info.clone());
    let mut clients =
        [(&gateway.address, gateway.key), (&replica.address, replica.key)].map(|(address, key)| {
            create_settlement_client(fixture.create_channel(BUYER, address, key))
        });
    let command = encode(&fixture.sign_purchase("another key", 0));
    let grant = encode(&build_subscription(&fixture).grant);
    let cursor = encode(&(1u32, 1u64));
    for seed in 0..get_fuzz_seed_count(300) {
        let client = &mut clients[seed as usize % 2];
        let request = proto::SubmitRequest { commands: vec![mutate_bytes(&command, seed).into()] };
        read_responses(client.submit(stream::iter([request])).await).await;
        let (stream, after_index) = decode(&mutate_bytes(&cursor, seed)).unwrap_or((1, u64::MAX));
        let grant = if seed % 3 == 0 { mutate_bytes(&grant, seed) } else { grant.clone() };
        let request = proto::SubscribeRequest { stream, after_index, grant: grant.into() };
        read_responses(client.subscribe(request).await).await;
    }
    assert!(!fixture.process.is_finished());
    fixture.check_trade_count(0).await;
}

#[tokio::test(start_paused = true)]
async fn decoders_of_mutated_gateway_messages_allocate_little() {
    const MAX_ALLOCATED_BYTES: u64 = 1 << 20;
    let fixture = GatewayFixture::start().await;
    let bundle = build_bundle(&fixture, 1);
    let entry =
        [&encode(&Entry::Commands(decode(&bundle.commands).unwrap())), &*bundle.endorsements];
    let directory = GatewayDirectory {
        member_keys: vec![fixture.info.key; 2],
        replicas: fixture.network.cluster.config.replicas.clone(),
        gateways: vec![fixture.info.clone()],
    };
    let updates = [LinkUpdate::Directory(directory), LinkUpdate::State(ReplicaState::default())];
    let (entry, updates, mut refused_count) = (entry.concat(), updates.map(|it| encode(&it)), 0);
    let commands = decode_bundle(&bundle, Some(fixture.info.id)).unwrap();
    let get_key = |_| Some(derive_key(BUYER).public_key());
    let entries = [entry.into(), BroadcastStore::new(1).encode_entry(&commands, Some(&get_key))];
    assert!(entries.iter().all(|entry| decode_entry(entry).is_ok()));
    let seed_count = 20 * get_fuzz_seed_count(300);
    for seed in 0..seed_count {
        let allocations = allocation_counter::measure(|| {
            let commands = mutate_bytes(&bundle.commands, seed).into();
            let results = [
                decode_bundle(&Bundle { commands, ..bundle.clone() }, Some(fixture.info.id))
                    .is_err(),
                decode_entry(&mutate_bytes(&entries[seed as usize % 2], seed)).is_err(),
                decode::<LinkUpdate>(&mutate_bytes(&updates[seed as usize % 2], seed)).is_err(),
            ];
            refused_count += results.map(u64::from).iter().sum::<u64>();
        });
        assert!(allocations.bytes_max < MAX_ALLOCATED_BYTES, "seed {seed}: {allocations:?}");
    }
    assert!(refused_count > seed_count, "only {refused_count} messages were refused");
}

#[tokio::test(start_paused = true)]
async fn mutated_manifest_gives_the_leaders_payload_or_none() {
    let fixture = GatewayFixture::start().await;
    let (store, bundle) = (BroadcastStore::new(1), build_bundle(&fixture, 1));
    assert!(store.cache_proposal(&bundle));
    let payload = store.encode_entry(&decode_bundle(&bundle, Some(fixture.info.id)).unwrap(), None);
    let encoded = store.encode_manifests(std::slice::from_ref(&payload)).unwrap();
    let bundles = [(bundle.id, store.bundles.get_bundle(bundle.id).unwrap())].into();
    let assemble_payloads = |encoded: &[u8]| {
        let manifests = decode::<Vec<EntryManifest>>(encoded).unwrap_or_default();
        Vec::from_iter(manifests.iter().filter_map(|it| it.assemble_payload(&bundles, 1 << 20)))
    };
    assert_eq!(assemble_payloads(&encoded), std::slice::from_ref(&payload));
    for seed in 0..20 * get_fuzz_seed_count(300) {
        let payloads = assemble_payloads(&mutate_bytes(&encoded, seed));
        assert!(payloads.iter().all(|it| *it == payload), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn bundle_of_absent_endorsements_allocates_no_more_than_its_length() {
    let fixture = GatewayFixture::start().await;
    let endorsements = Bytes::from(encode(&vec![None::<Endorsement>; 1 << 20]));
    let bundle = Bundle { endorsements, ..build_bundle(&fixture, 1) };
    let allocations = allocation_counter::measure(|| drop(decode_bundle(&bundle, None)));
    assert!(allocations.bytes_max < 1 << 20, "{allocations:?}");
}
