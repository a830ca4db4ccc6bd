//! A faulty member, alone or with a gateway or a replica, sends commands without a valid signature, while the member
//! rotates its key and replicas lose power.

use std::time::Duration;

use futures::{StreamExt, stream};
use kairn_api::{Channel, CommandId, MemberKeyring, proto::SubmitRequest};
use kairn_gateway::{
    Endorsement, GatewaySetup,
    link::proto::{Bundle, LinkRequest, link_request::Body},
    run_gateway,
};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, describe_replica};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use tonic::codec::Codec;
use tonic_prost::ProstCodec;

use crate::rules::{Market, REPLICAS, sleep_ms};

const MEMBER: MemberId = MemberId(0);
/// The names of the member's keys before and after the rotation.
const KEY_NAMES: [&str; 2] = ["AAAADEFF", "new key"];
const ROUND_COUNT: u64 = 30;

/// Sends `message` to the streaming method at `path`, and ignores the answer.
fn send_message<T: Send + Sync + 'static>(channel: Channel, path: &'static str, message: T)
where
    ProstCodec<T, ()>: Codec<Encode = T, Decode = ()>,
{
    let call = async move {
        let mut client = tonic::client::Grpc::new(channel);
        let request = tonic::Request::new(stream::iter([message]).chain(stream::pending()));
        let _ = client.ready().await;
        let _call =
            client.streaming(request, path.parse().unwrap(), ProstCodec::<T, ()>::default()).await;
        std::future::pending::<()>().await
    };
    tokio::task::spawn_local(tokio::time::timeout(Duration::from_secs(1), call));
}

/// Returns the number of applied withdrawals, all of which had a signature under the current key.
async fn run_forgeries(seed: u64) -> u64 {
    let (mut market, rng) =
        (Market::start().await, &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
    market.fund_member(MEMBER.0, AssetId::CASH, ROUND_COUNT, 0).await;
    let (cluster, network_id, key) =
        (&mut market.cluster, market.operator.network_id(), derive_key("gateway"));
    let gateway = GatewayInfo {
        id: GatewayId(1),
        key: key.public_key(),
        address: "gateway:7600".into(),
        is_draining: false,
    };
    let environment = cluster.create_environment(&MemoryFileSystem::new(0));
    let (connector, listener) =
        (cluster.create_connector("gateway", &key), cluster.network.listen(&gateway.address));
    let setup =
        GatewaySetup::new(cluster.config.clone(), key, environment.clone(), connector, listener);
    tokio::task::spawn_local(run_gateway(setup, Default::default()));
    market.operator.execute(&Command::SetGateway(gateway.clone())).await.unwrap();
    sleep_ms(1000).await;

    let readers = KEY_NAMES.map(|name| {
        let connector = cluster.create_connector("reader", &derive_key(name));
        kairn_client::Client::new(&cluster.config, derive_key(name), environment.clone(), connector)
    });
    let rotation_round = rng.random_range(5..ROUND_COUNT - 5);
    for round in 0..ROUND_COUNT {
        if round == rotation_round {
            let (client, new_key) =
                (market.members[0].clone(), derive_key(KEY_NAMES[1]).public_key());
            tokio::task::spawn_local(async move {
                client.execute(&Command::RotateKey { new_key }).await
            });
        }
        let member_name = *KEY_NAMES.choose(rng).unwrap();
        let forger = [member_name, "gateway", "replica-1"][seed as usize % 3];
        // Only the stream's next sequence can apply.
        let identities = readers.iter().map(|reader| Box::pin(reader.get_identity()));
        let sequence = match futures::future::select_ok(identities).await {
            Ok((identity, _)) => identity.next_sequence,
            // The rotation applied after the new key's read, and before the old key's.
            Err(_) => readers[1].get_identity().await.unwrap().next_sequence,
        };
        let sign_withdrawal = |key_name, amount| {
            let command = Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount });
            let payload = SignedCommand::encode_tagged_payload(&command, &CommandFields::default());
            let signer = Principal::Member(MEMBER);
            SignedCommand::sign_payload(
                network_id,
                signer,
                sequence,
                payload,
                &derive_key(key_name),
            )
        };
        let original = sign_withdrawal(member_name, 1);
        let changed =
            SignedCommand { signature: original.signature, ..sign_withdrawal("another key", 2) };
        let command = [original.clone(), changed, sign_withdrawal("another key", 1)]
            .choose(rng)
            .unwrap()
            .clone();
        let tag_name = *[member_name, member_name, "another key"].choose(rng).unwrap();
        let replicas = &cluster.config.replicas[..rng.random_range(1..=REPLICAS.len())];
        // The member colludes with the forger, and tags any command.
        let keyring = MemberKeyring::new(network_id, derive_key(tag_name), replicas);
        let authenticator = keyring.create_authenticator(&CommandId::new(&command, network_id));
        let request = SubmitRequest { commands: vec![encode(&command).into()] };
        let endorsement = Endorsement {
            gateway: gateway.id,
            member_key: derive_key(tag_name).public_key(),
            authenticator,
        };
        let [commands, endorsements] =
            [encode(&vec![command]), encode(&vec![Some(endorsement)])].map(Into::into);
        let bundle = Bundle { commands, endorsements, id: 0 };

        let connector = cluster.create_connector("forger", &derive_key(forger));
        let servers = REPLICAS.map(describe_replica).map(|it| (it.address, it.key));
        for (address, key) in servers.into_iter().chain([(gateway.address.clone(), gateway.key)]) {
            let (channel, bundle) = (connector.create_channel(&address, key), bundle.clone());
            match forger {
                "gateway" => send_message(
                    channel,
                    "/kairn.relay.v1.Relay/Link",
                    LinkRequest { body: Some(Body::Proposal(bundle)) },
                ),
                "replica-1" => send_message(channel, "/kairn.peer.v1.Peer/Forward", bundle),
                _ => send_message(channel, "/kairn.v1.Settlement/Submit", request.clone()),
            }
        }
        sleep_ms(*[1, 3, 100].choose(rng).unwrap()).await;
        if rng.random_bool(0.07) {
            cluster.cut_power(*REPLICAS.choose(rng).unwrap());
            cluster.start_all();
        }
    }
    sleep_ms(10_000).await;

    let reader = &readers[1];
    let (end_index, mut streams) = (reader.get_identity().await.unwrap().log_index, Vec::new());
    for replica in REPLICAS {
        let (mut pages, mut frames) =
            (reader.with_replica(replica).subscribe(MEMBER.into(), 0), Vec::new());
        while pages.cursor() < end_index {
            frames.extend(pages.next_page().await.unwrap().frames);
        }
        streams.push((
            frames,
            reader.with_replica(replica).get_account(MEMBER).await.unwrap().holdings,
        ));
    }
    assert!(streams.iter().all(|stream| *stream == streams[0]), "seed {seed}: the replicas differ");
    let (mut key, mut withdrawal_count) = (derive_key(KEY_NAMES[0]).public_key(), 0);
    for (_, event) in decode_events(&streams[0].0).map(Result::unwrap) {
        let Event::CommandRecorded(recorded) = event else { continue };
        let CommandId { digest, signature } = CommandId::new(&recorded.command, network_id);
        assert!(key.verify(&digest, &signature), "seed {seed}: {recorded:?} is not signed");
        match recorded.command.decode_command().unwrap() {
            Command::RotateKey { new_key } => key = new_key,
            Command::Withdraw(_) => withdrawal_count += 1,
            _ => {}
        }
    }
    assert_eq!(streams[0].1[0].balance, ROUND_COUNT - withdrawal_count, "seed {seed}");
    withdrawal_count
}

#[tokio::test(start_paused = true)]
async fn no_party_gets_an_unsigned_command_applied_across_a_key_rotation() {
    let mut counts_by_forger = [0; 3];
    for seed in 0..18 {
        counts_by_forger[seed as usize % 3] +=
            tokio::task::LocalSet::new().run_until(run_forgeries(seed)).await;
    }
    // Signed commands apply on each path, so the forgeries reach the log too.
    assert!(!counts_by_forger.contains(&0), "{counts_by_forger:?}");
}
