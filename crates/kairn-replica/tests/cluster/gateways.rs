//! Standalone gateways, with honest and faulty parties on either side. Durations are virtual.

mod logged_tags;
mod malformed_messages;
mod mock_gateway;
mod near_source;
mod slow_gateway;
mod slow_source;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kairn_api::{Channel, CommandId, MemberKeyring, create_settlement_client, proto};
use kairn_gateway::{
    Endorsement, GatewaySetup, Misbehavior,
    link::{
        FeedCommand, LinkUpdate, Subscription,
        proto::{Bundle, FeedRequest, LinkRequest, link_request::Body, relay_client::RelayClient},
    },
    run_gateway,
};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, describe_replica, get_replica_host};
use tokio::{sync::watch, time::Instant};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Code, Status};

use crate::fixture::*;

const BUYER: &str = "AAAADEFF";
const SIGNER: Principal = Principal::Member(MemberId(0));

struct GatewayFixture {
    network: Fixture,
    info: GatewayInfo,
    misbehavior: watch::Sender<Misbehavior>,
    process: AbortOnDropHandle<()>,
}

/// Starts and admits a gateway, whose key is derived from `host`. It runs until the handle is dropped.
async fn start_gateway(
    network: &mut Fixture,
    id: GatewayId,
    host: &str,
) -> (GatewayInfo, watch::Sender<Misbehavior>, AbortOnDropHandle<()>) {
    let (cluster, key, address) = (&mut network.cluster, derive_key(host), format!("{host}:7600"));
    let mut setup = GatewaySetup::new(
        cluster.config.clone(),
        key.clone(),
        cluster.create_environment(&MemoryFileSystem::new(0)),
        cluster.create_connector(host, &key),
        cluster.network.listen(&address),
    );
    let misbehavior = watch::Sender::default();
    setup.misbehavior = misbehavior.subscribe();
    let process = tokio::spawn(run_gateway(setup, CancellationToken::new()));
    let info = GatewayInfo { id, key: key.public_key(), address, is_draining: false };
    network.operator.execute(&Command::SetGateway(info.clone())).await.unwrap();
    sleep_ms(500).await;
    (info, misbehavior, AbortOnDropHandle::new(process))
}

impl GatewayFixture {
    async fn start() -> Self {
        Self::start_with_rules(RULES_VERSION).await
    }

    async fn start_with_rules(rules_version: u32) -> Self {
        let mut network = Fixture::start_with_rules(rules_version).await;
        let (info, misbehavior, process) =
            start_gateway(&mut network, GatewayId(1), "gateway").await;
        Self { network, info, misbehavior, process }
    }

    fn get_network_id(&self) -> NetworkId {
        self.network.operator.network_id()
    }

    fn create_channel(&self, caller: &str, address: &str, server_key: PublicKey) -> Channel {
        let connector = self.network.cluster.create_connector(caller, &derive_key(caller));
        connector.create_channel(address, server_key)
    }

    /// Returns the keyring of `key_name` with the first `replica_count` replicas.
    fn create_keyring(&self, key_name: &str, replica_count: usize) -> Arc<MemberKeyring> {
        let replicas = &self.network.cluster.config.replicas[..replica_count];
        Arc::new(MemberKeyring::new(self.get_network_id(), derive_key(key_name), replicas))
    }

    /// Signs the group at `group_index` in the buyer's trade stream.
    fn sign_purchase(&self, key_name: &str, group_index: u64) -> SignedCommand {
        let command = self.network.build_purchase(&format!("T{group_index}"));
        let (first_sequence, payload) = if self.network.has_ordered_streams() {
            let payload = SignedCommand::encode_tagged_payload(&command, &CommandFields::default());
            (CommandStream::Trades.compute_first_sequence(NodeEpoch(0)), payload)
        } else {
            (100, SignedCommand::encode_payload(&command, None))
        };
        let (sequence, key) = (first_sequence + group_index, derive_key(key_name));
        SignedCommand::sign_payload(self.get_network_id(), SIGNER, sequence, payload, &key)
    }

    /// Submits `command` at the gateway.
    async fn submit_command(
        &self,
        caller: &str,
        command: &SignedCommand,
    ) -> Result<Outcome, Status> {
        let id = CommandId::new(command, self.get_network_id());
        let request = proto::SubmitRequest { commands: vec![encode(command).into()] };
        let channel = self.create_channel(caller, &self.info.address, self.info.key);
        let response = create_settlement_client(channel).submit(stream::iter([request])).await?;
        let mut responses = response.into_inner();
        loop {
            if let Some(reply) = responses.message().await?.unwrap().replies.pop() {
                return self.create_keyring(caller, 5).open_reply(id, reply);
            }
        }
    }

    async fn submit_purchase(&self, group_index: u64) -> Result<Outcome, Status> {
        self.submit_command(BUYER, &self.sign_purchase(BUYER, group_index)).await
    }

    fn create_relay_client(&self, caller: &str, replica: ReplicaId) -> RelayClient<Channel> {
        let replica = describe_replica(replica);
        RelayClient::new(self.create_channel(caller, &replica.address, replica.key))
    }

    /// Acts as a gateway that says it has verified `command` under the key of `verified_key_name`.
    /// The tags are those of `tag_key_name` for `tag_count` replicas.
    async fn send_bundle(
        &self,
        command: SignedCommand,
        verified_key_name: &str,
        (tag_key_name, tag_count): (&str, usize),
    ) {
        let id = CommandId::new(&command, self.get_network_id());
        let endorsement = Endorsement {
            gateway: self.info.id,
            member_key: derive_key(verified_key_name).public_key(),
            authenticator: self.create_keyring(tag_key_name, tag_count).create_authenticator(&id),
        };
        let [commands, endorsements] =
            [encode(&vec![command]), encode(&vec![Some(endorsement)])].map(Bytes::from);
        let body = Some(Body::Proposal(Bundle { commands, endorsements, id: 0 }));
        let mut client = self.create_relay_client("gateway", self.network.find_leader().await);
        let _call = client.link(stream::iter([LinkRequest { body }])).await.unwrap();
        sleep_ms(500).await;
    }

    /// Checks that every replica has settled `trade_count` trades before this call's own, also after
    /// it has replayed its log.
    async fn check_trade_count(&mut self, trade_count: u64) {
        let batch_id = self.network.purchase("last").await.batch_id();
        for id in (1..=5).map(ReplicaId) {
            if id.0 % 2 == 1 {
                self.network.cluster.kill_replica(id);
                self.network.cluster.start_replica(id);
            }
            self.network.check_settled(id, batch_id, trade_count + 1).await;
        }
    }
}

fn assert_applied(result: Result<Outcome, Status>) {
    assert!(
        matches!(result, Ok(Outcome::Applied(Receipt::Trades(_) | Receipt::Rows(_)))),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn carries_commands_and_the_exact_stream_through_the_loss_of_each_replica() {
    let mut fixture = GatewayFixture::start().await;
    let (info, stream_id) = (fixture.info.clone(), SIGNER.stream_id());
    let (request, mut opener) =
        fixture.create_keyring(BUYER, 5).create_subscription(info.key, stream_id, 0, [1; 32]);
    let mut client =
        create_settlement_client(fixture.create_channel(BUYER, &info.address, info.key));
    let mut pages = client.subscribe(request).await.unwrap().into_inner();
    for id in (1..=5).map(ReplicaId) {
        fixture.network.cluster.kill_replica(id);
        let start = Instant::now();
        assert_applied(fixture.submit_purchase(id.0 - 1).await);
        assert!(start.elapsed() < Duration::from_millis(200), "{:?}", start.elapsed());
        fixture.network.cluster.start_replica(id);
        fixture.network.wait_for_status(id, |status| status.is_serving).await;
        sleep_ms(4_000).await;
    }
    fixture.check_trade_count(5).await;

    let end = fixture.network.operator.get_identity().await.unwrap().log_index;
    let (mut relayed, mut cursor, mut sources) = (Vec::new(), 0, Vec::new());
    while cursor < end {
        let (source, page) = opener.open_page(pages.message().await.unwrap().unwrap()).unwrap();
        relayed.extend(page.frames);
        sources.push(source);
        cursor = page.through_index;
    }
    let (mut direct, mut events) = (Vec::new(), fixture.network.auditor.subscribe(stream_id, 0));
    while events.cursor() < cursor {
        direct.extend(events.next_page().await.unwrap().frames);
    }
    assert!(!relayed.is_empty() && direct.starts_with(&relayed));
    assert!(sources.iter().any(|source| *source != sources[0]));
}

#[tokio::test(start_paused = true)]
async fn leader_with_several_cores_answers_before_a_slow_source() {
    let source_delay = Duration::from_millis(150);
    for (core_count, is_answered_by_leader) in [(1, false), (2, true)] {
        let mut fixture = GatewayFixture::start().await;
        for id in (1..=5).map(ReplicaId) {
            fixture.network.cluster.kill_replica(id);
            fixture.network.cluster.get_machine(id).core_count = core_count;
            fixture.network.cluster.start_replica(id);
            fixture.network.wait_for_status(id, |status| status.is_serving).await;
        }
        let leader = fixture.network.find_leader().await;
        for follower in (1..=5).map(ReplicaId).filter(|id| *id != leader) {
            let delay = Some(source_delay..=source_delay);
            fixture.network.cluster.network.set_link_delay(
                &get_replica_host(follower),
                "gateway",
                delay,
            );
        }
        sleep_ms(5_000).await;
        let start = Instant::now();
        assert_applied(fixture.submit_purchase(0).await);
        assert_eq!(start.elapsed() < source_delay, is_answered_by_leader, "{core_count} cores");
    }
}

#[tokio::test(start_paused = true)]
async fn lying_gateway_forges_no_command_and_no_outcome() {
    let mut fixture = GatewayFixture::start().await;
    fixture.misbehavior.send_replace(Misbehavior::Lie);
    let mut detected_count = 0;
    for group_index in 0..100 {
        match fixture.submit_purchase(group_index).await {
            Err(status) if status.code() == Code::DataLoss => detected_count += 1,
            result => assert_applied(result),
        }
    }
    assert!((10..60).contains(&detected_count), "{detected_count}");
    fixture.check_trade_count(100).await;
}

#[tokio::test(start_paused = true)]
async fn invalid_signature_is_rejected_through_a_gateway() {
    let mut fixture = GatewayFixture::start().await;
    let outcome = fixture.submit_command(BUYER, &fixture.sign_purchase("another key", 0)).await;
    assert_eq!(outcome.unwrap(), Outcome::Rejected(Rejection::InvalidSignature));
    assert_applied(fixture.submit_purchase(0).await);
    fixture.check_trade_count(1).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_stay_equal_when_a_member_and_a_gateway_collude() {
    for rules_version in [4, 5, 6] {
        let mut fixture = GatewayFixture::start_with_rules(rules_version).await;
        for tag_count in 1..=5 {
            let command = fixture.sign_purchase("another key", 0);
            fixture.send_bundle(command, BUYER, (BUYER, tag_count)).await;
        }
        // The same path applies a signed command, so the forgeries reached the log.
        fixture.send_bundle(fixture.sign_purchase(BUYER, 0), BUYER, (BUYER, 2)).await;
        sleep_ms(2_000).await;
        assert_applied(fixture.submit_purchase(1).await);
        fixture.check_trade_count(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn endorsement_under_a_replaced_key_counts_on_no_replica() {
    let mut fixture = GatewayFixture::start().await;
    let new_key = derive_key("new key").public_key();
    fixture.network.members[0].execute(&Command::RotateKey { new_key }).await.unwrap();
    fixture.network.members[0] = create_client(&mut fixture.network.cluster, "new key");
    // An honest gateway that has not learned of the rotation verifies under the old key.
    for tags in [(BUYER, 5), (BUYER, 2), ("new key", 5), ("new key", 2)] {
        fixture.send_bundle(fixture.sign_purchase(BUYER, 0), BUYER, tags).await;
    }
    assert_eq!(fixture.submit_purchase(0).await.unwrap_err().code(), Code::Unauthenticated);
    let command = fixture.sign_purchase("new key", 0);
    assert_applied(fixture.submit_command("new key", &command).await);
    fixture.check_trade_count(1).await;
}

#[tokio::test(start_paused = true)]
async fn gateway_gets_no_page_without_a_grant_of_the_streams_member() {
    let fixture = GatewayFixture::start().await;
    let (own_key, other_key) = (fixture.info.key, derive_key("another gateway").public_key());
    let mut client = fixture.create_relay_client("gateway", fixture.network.find_follower().await);
    for (grantee, member, is_served) in
        [(own_key, 0, true), (other_key, 0, false), (own_key, 1, false)]
    {
        let key = derive_key(BUYER);
        let subscription = Box::new(Subscription {
            member_key: key.public_key(),
            grant: kairn_api::SubscriptionGrant::sign(
                fixture.get_network_id(),
                grantee,
                [0; 32],
                &key,
            ),
            stream: MemberId(member).into(),
            after_index: 0,
        });
        let command = encode(&FeedCommand::Open { subscription, byte_limit: 1 }).into();
        let requests = stream::iter([FeedRequest { subscription: 0, command }]);
        let response = client.feed(requests.chain(stream::pending())).await.unwrap();
        let page = response.into_inner().message().await.unwrap().unwrap();
        assert_eq!((page.error.is_none(), !page.sealed_frames.is_empty()), (is_served, is_served));
    }
    let mut member = fixture.create_relay_client(BUYER, ReplicaId(1));
    assert_eq!(member.feed(stream::empty()).await.unwrap_err().code(), Code::Unauthenticated);
}

#[tokio::test(start_paused = true)]
async fn gateway_key_writes_nothing_reads_no_account_and_stops_working_once_removed() {
    let mut fixture = GatewayFixture::start().await;
    // A snapshot and a restart keep the gateway in the directory.
    sleep_ms(5_000).await;
    fixture.check_trade_count(0).await;
    sleep_ms(2_000).await;
    let client = create_client(&mut fixture.network.cluster, "gateway");
    let answer = client.with_replica(ReplicaId(1)).query(&Query::Gateways).await.unwrap();
    let Answer::Gateways(gateways) = answer else { panic!("unexpected {answer:?}") };
    assert_eq!(gateways[0].info, fixture.info);
    assert!(gateways[0].status.as_ref().unwrap().is_serving);
    let rotation = Command::RotateKey { new_key: derive_key("new key").public_key() };
    assert!(client.execute(&rotation).await.unwrap_err().to_string().contains("may not send"));
    assert!(
        client.get_account(MemberId(0)).await.unwrap_err().to_string().contains("its own data")
    );

    let (operator, info) = (&fixture.network.operator, fixture.info.clone());
    let other_key = derive_key("new key").public_key();
    for conflict in
        [GatewayInfo { id: GatewayId(2), ..info.clone() }, GatewayInfo { key: other_key, ..info }]
    {
        let error = operator.execute(&Command::SetGateway(conflict)).await.unwrap_err();
        assert!(error.to_string().contains("already registered"), "{error}");
    }
    assert_applied(fixture.submit_purchase(1).await);
    operator.execute(&Command::RemoveGateway { gateway: GatewayId(1) }).await.unwrap();
    sleep_ms(50).await;
    assert_eq!(fixture.submit_purchase(2).await.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn reply_is_not_sealed_for_a_key_that_the_gateway_substitutes() {
    let fixture = GatewayFixture::start().await;
    // The process would replace this test's link.
    fixture.process.abort();
    sleep_ms(500).await;
    let commands = Bytes::from(encode(&vec![fixture.sign_purchase(BUYER, 0)]));
    for (key_name, expected_count) in [(BUYER, 1), ("gateway", 0)] {
        let member_key = derive_key(key_name).public_key();
        let endorsement =
            Endorsement { gateway: fixture.info.id, member_key, authenticator: Bytes::new() };
        let endorsements = encode(&vec![Some(endorsement)]).into();
        let bundle = Bundle { commands: commands.clone(), endorsements, id: 0 };
        let requests = stream::iter([Body::SourceToken(1), Body::Proposal(bundle)])
            .map(|body| LinkRequest { body: Some(body) })
            .chain(stream::pending());
        let mut client =
            fixture.create_relay_client("gateway", fixture.network.find_leader().await);
        let mut responses = client.link(requests).await.unwrap().into_inner();
        let (deadline, mut reply_count) = (Instant::now() + Duration::from_secs(1), 0);
        while Instant::now() < deadline {
            let update = decode(&responses.message().await.unwrap().unwrap().update).unwrap();
            reply_count += usize::from(matches!(update, LinkUpdate::Replies(..)));
        }
        assert_eq!(reply_count, expected_count, "with the key of {key_name}");
    }
}
