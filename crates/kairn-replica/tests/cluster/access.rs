//! What each role can read and send.

use std::time::Duration;

use futures::{StreamExt, stream};
use kairn_api::{Channel, create_settlement_client, proto};
use kairn_client::ClientError;
use kairn_protocol::*;
use kairn_replica::testing::{derive_key, describe_replica};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn every_replica_returns_the_same_batch_statement_and_trade() {
    let mut fixture = Fixture::start().await;
    let number = fixture.purchase("T1").await;
    let (batch_id, mut answers) = (number.batch_id(), Vec::new());
    for replica in (1..=5).map(ReplicaId) {
        fixture.check_settled(replica, batch_id, 1).await;
        let seller = fixture.members[1].with_replica(replica);
        let batch = seller.get_batch(batch_id).await.unwrap().unwrap();
        let statement = seller.get_statement(batch_id, MemberId(1)).await.unwrap().unwrap();
        let trade = seller
            .get_trade(get_trade_date(), TradeId::new(b"T1").unwrap())
            .await
            .unwrap()
            .unwrap();
        assert_eq!((trade.number, trade.status), (number, TradeStatus::Settled(batch_id)));
        assert_eq!(
            statement.call.positions,
            [Position { asset: AssetId::CASH, net: 100 }, Position { asset: BOND, net: -1 }]
        );
        assert_eq!(
            statement
                .statement
                .as_ref()
                .unwrap()
                .open_statement(MemberId(1))
                .unwrap()
                .transfers
                .len(),
            2
        );
        answers.push((batch.positions_digest, batch.certificate.unwrap(), statement));
    }
    assert!(answers.iter().all(|answer| *answer == answers[0]));
}

#[tokio::test(start_paused = true)]
async fn member_reads_nothing_of_another_member() {
    let mut fixture = Fixture::start().await;
    let batch_id = fixture.purchase("T1").await.batch_id();
    fixture.wait_for_batch(ReplicaId(1), batch_id).await;
    let is_denied = |error| matches!(error, Some(ClientError::PermissionDenied(_)));
    for outsider in [&fixture.members[2], &fixture.operator] {
        assert!(is_denied(outsider.get_account(MemberId(0)).await.err()));
        assert!(is_denied(outsider.get_statement(batch_id, MemberId(0)).await.err()));
        assert!(is_denied(outsider.read_history(batch_id).await.err()));
        assert!(is_denied(outsider.subscribe(MemberId(0).into(), 0).next_page().await.err()));
        assert!(is_denied(outsider.subscribe(StreamId::NETWORK, 0).next_page().await.err()));
        assert_eq!(
            outsider.get_trade(get_trade_date(), TradeId::new(b"T1").unwrap()).await.unwrap(),
            None
        );
    }
    assert_eq!(fixture.members[2].get_batch(batch_id).await.unwrap().unwrap().report, None);
    assert!(fixture.auditor.get_batch(batch_id).await.unwrap().unwrap().report.is_some());
    let stranger = create_client(&mut fixture.cluster, "stranger");
    assert!(matches!(stranger.get_identity().await, Err(ClientError::UnknownKey(_))));
}

#[tokio::test(start_paused = true)]
async fn member_cannot_submit_another_members_signed_command() {
    let fixture = Fixture::start().await;
    let owner = &fixture.members[0];
    let command = SignedCommand::sign(
        owner.network_id(),
        Principal::Member(MemberId(0)),
        99,
        &build_purchases(&["T1"]),
        owner.key(),
    );
    assert_eq!(
        fixture.members[2].submit(command).await.unwrap(),
        Outcome::Rejected(Rejection::NotPermitted)
    );
}

#[tokio::test(start_paused = true)]
async fn revoked_auditor_reads_nothing_more_even_on_an_open_stream() {
    let fixture = Fixture::start().await;
    let mut stream = fixture.auditor.subscribe(MemberId(0).into(), 0);
    stream.next_page().await.unwrap();
    fixture.operator.execute(&Command::RevokeAuditor { auditor: AuditorId(0) }).await.unwrap();
    let revocation_index = fixture.operator.get_identity().await.unwrap().log_index;
    fixture.purchase("T1").await;
    while let Ok(page) = stream.next_page().await {
        assert!(page.through_index <= revocation_index, "{page:?}");
    }
    let account = fixture.auditor.get_account(MemberId(0)).await;
    assert!(matches!(account, Err(ClientError::UnknownKey(_))), "{account:?}");
}

#[tokio::test(start_paused = true)]
async fn replaced_key_cannot_finish_an_upload_of_its_checkpoint() {
    let mut fixture = Fixture::start().await;
    let (sender, pieces) = futures::channel::mpsc::unbounded();
    let mut client =
        proto::checkpoints_client::CheckpointsClient::new(create_channel(&fixture, "AAAADEFF"));
    let upload = tokio::spawn(async move { client.store(pieces).await });
    sleep_ms(100).await;
    let new_key = derive_key("new key").public_key();
    fixture.members[0].execute(&Command::RotateKey { new_key }).await.unwrap();
    sleep_ms(100).await;
    sender
        .unbounded_send(proto::CheckpointPiece { bytes: "stolen".into(), is_last: true })
        .unwrap();
    assert_eq!(upload.await.unwrap().unwrap_err().code(), tonic::Code::Unauthenticated);
    assert!(create_client(&mut fixture.cluster, "new key").load_checkpoints().await.is_empty());
}

fn create_channel(fixture: &Fixture, name: &str) -> Channel {
    let replica = describe_replica(ReplicaId(1));
    let connector = fixture.cluster.create_connector(name, &derive_key(name));
    connector.create_channel(&replica.address, replica.key)
}

/// Returns the status of a call of `path` that sends one message and never ends its request.
async fn send_stalled_request(channel: Channel, path: &str, byte_count: usize) -> tonic::Status {
    let message = proto::QueryRequest { query: vec![0; byte_count].into() };
    let request = tonic::Request::new(stream::iter([message]).chain(stream::pending()));
    let codec = tonic_prost::ProstCodec::<_, proto::QueryResponse>::default();
    let mut client = tonic::client::Grpc::new(channel);
    client.ready().await.unwrap();
    let call = client.client_streaming(request, path.parse().unwrap(), codec);
    tokio::time::timeout(Duration::from_secs(60), call)
        .await
        .expect("the call stays open")
        .unwrap_err()
}

#[tokio::test(start_paused = true)]
async fn stalled_and_oversized_requests_are_refused() {
    let fixture = Fixture::start().await;
    for name in ["AAAADEFF", "unregistered"] {
        for (path, byte_count, expected) in [
            ("/kairn.v1.Settlement/Query", 1, "did not arrive within"),
            ("/kairn.v1.Settlement/Query", 1 << 20, "exceeds 16384 bytes"),
            ("/kairn.peer.v1.Backup/Read", 1 << 20, "exceeds 16384 bytes"),
            ("/kairn.peer.v1.Peer/Call", 8 << 20, "is not a replica's"),
        ] {
            let status =
                send_stalled_request(create_channel(&fixture, name), path, byte_count).await;
            assert!(status.message().contains(expected), "{name} at {path}: {status}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn open_calls_of_one_party_are_limited_and_delay_no_other() {
    let fixture = Fixture::start().await;
    let mut client = create_settlement_client(create_channel(&fixture, "CCCCDEFF"));
    let mut streams = Vec::new();
    while let Ok(stream) = client.submit(stream::pending()).await {
        streams.push(stream);
    }
    assert!((30..=32).contains(&streams.len()), "{} submit streams", streams.len());
    let channel = create_channel(&fixture, "unregistered");
    let calls =
        (0..100).map(|_| send_stalled_request(channel.clone(), "/kairn.v1.Settlement/Query", 1));
    let (statuses, ()) = tokio::join!(futures::future::join_all(calls), async {
        sleep_ms(100).await;
        let member =
            fixture.members[0].with_replica(ReplicaId(1)).with_timeout(Duration::from_secs(1));
        member.execute(&build_purchases(&["T1"])).await.unwrap();
    });
    assert_eq!(statuses.iter().filter(|it| it.message().contains("unregistered keys")).count(), 36);
}

#[tokio::test(start_paused = true)]
async fn operator_reads_only_the_reported_rules_of_a_node() {
    let fixture = Fixture::start().await;
    let (member, client) = (MemberId(0), &fixture.members[0]);
    client.execute(&Command::ReportRules { version: 4 }).await.unwrap();
    client.execute(&Command::ReportFundingEnabled { is_enabled: false }).await.unwrap();
    let claim = Command::ClaimEpoch { node: NodeId(7), is_promoted: true, nonce: 0 };
    client.execute_with_sequence(&claim, NodeEpoch(1).claim_sequence()).await.unwrap();

    let view = client.get_node(member).await.unwrap();
    assert_eq!((view.node, view.is_funding_enabled), (Some(NodeId(7)), Some(false)));
    let expected = NodeView { reported_rules: 4, ..NodeView::default() };
    assert_eq!(fixture.operator.get_node(member).await.unwrap(), expected);
    let answer = fixture.members[1].get_node(member).await;
    assert!(matches!(answer, Err(ClientError::PermissionDenied(_))), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn unread_history_call_blocks_no_other_reader() {
    let mut fixture = Fixture::start().await;
    // Each member has a page in each batch, and 256 pages fill the window.
    let admissions = (0..300u32).map(|index| {
        let letters = [index / 26, index % 26].map(|it| char::from(b'A' + it as u8));
        let bic = format!("ZZ{}DEFF", String::from_iter(letters));
        let [key, recovery_key] =
            ["key", "recovery"].map(|it| derive_key(&format!("{bic}-{it}")).public_key());
        MemberAdmission { bic, key, recovery_key }
    });
    fixture.operator.execute(&Command::AdmitMembers(admissions.collect())).await.unwrap();
    let batch_id = fixture.purchase("first").await.batch_id();
    fixture.wait_for_batch(ReplicaId(1), batch_id).await;
    let mut client = create_settlement_client(create_channel(&fixture, "auditor"));
    let request = proto::ReadHistoryRequest { batch_id: batch_id.0 };
    let _unread = client.read_history(request).await.unwrap();
    // Reads are paced only while trades arrive.
    for index in 0..40 {
        fixture.purchase(&format!("T{index}")).await;
        sleep_ms(100).await;
    }
    let member = fixture.members[0].with_replica(ReplicaId(1));
    assert!(member.get_statement(batch_id, MemberId(0)).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn pages_of_one_party_are_limited_in_bytes() {
    let mut fixture = Fixture::start().await;
    for group in 0..6 {
        let ids: Vec<_> = (0..4_000).map(|index| format!("{group}{index:040}")).collect();
        fixture.members[0].execute(&build_purchases(&ids)).await.unwrap();
    }
    let batch_id = fixture.purchase("last").await.batch_id();
    fixture.wait_for_batch(ReplicaId(1), batch_id).await;
    let mut client = create_settlement_client(create_channel(&fixture, "BBBBDEFF"));
    let request =
        proto::SubscribeRequest { stream: StreamId::from(MemberId(1)).0, ..Default::default() };
    let (mut streams, mut byte_count) = (Vec::new(), 0);
    for _ in 0..150 {
        let mut stream = client.subscribe(request.clone()).await.unwrap().into_inner();
        let mut max_page_bytes = 0;
        while max_page_bytes < 100_000
            && let Ok(Some(page)) = stream.message().await
        {
            max_page_bytes = max_page_bytes.max(page.frames.len());
        }
        byte_count += if max_page_bytes < 100_000 { 0 } else { max_page_bytes };
        streams.push(stream);
    }
    assert!((8 << 20..18 << 20).contains(&byte_count), "{byte_count}");
    let member = fixture.members[0].with_replica(ReplicaId(1));
    member.subscribe(MemberId(0).into(), 0).next_page().await.unwrap();
    drop(streams);
    sleep_ms(2_000).await;
    let page = client.subscribe(request).await.unwrap().into_inner().message().await;
    assert!(page.unwrap().unwrap().frames.len() > 100_000);
}

#[tokio::test(start_paused = true)]
async fn batch_has_no_settlement_digest_before_its_certificate() {
    let (mut fixture, replica) = (Fixture::start().await, ReplicaId(1));
    let faults = kairn_replica::Faults { delay_settle: true, ..Default::default() };
    fixture.cluster.set_faults(fixture.find_leader().await, &faults);
    sleep_ms(100).await;
    let status = fixture
        .wait_for_status(replica, |it| it.pipeline.last_closed > it.pipeline.last_settled)
        .await;
    let batch = fixture.operator.with_replica(replica).get_batch(status.pipeline.last_closed).await;
    let batch = batch.unwrap().unwrap();
    assert_eq!((batch.settlement_digest, batch.certificate), (None, None));
}

#[tokio::test(start_paused = true)]
async fn stream_shows_its_members_control_command_without_waiting_for_the_periodic_flush() {
    let fixture = Fixture::start().await;
    let member = &fixture.members[0];
    let mut stream = member.subscribe(MemberId(0).into(), 0);
    for _ in 0..8 {
        member
            .execute(&Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 1 }))
            .await
            .unwrap();
        let (start, end_index) =
            (tokio::time::Instant::now(), member.get_identity().await.unwrap().log_index);
        while stream.cursor() < end_index {
            stream.next_page().await.unwrap();
        }
        assert!(start.elapsed().as_millis() < 50, "{:?}", start.elapsed());
    }
}
