//! Request keys and shared trade ids in the index on disk, and the queries that read them.

use kairn_protocol::*;
use kairn_replica::testing::derive_key;

use crate::fixture::*;

async fn send_with_key(fixture: &Fixture, command: &Command, key: RequestKey) -> Outcome {
    let fields = CommandFields { request_key: Some(key), ..CommandFields::default() };
    let (client, payload) =
        (&fixture.members[2], SignedCommand::encode_tagged_payload(command, &fields));
    let sequence = client.get_identity().await.unwrap().next_sequence;
    let signed = SignedCommand::sign_payload(
        client.network_id(),
        Principal::Member(MemberId(2)),
        sequence,
        payload,
        client.key(),
    );
    client.submit(signed).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn replica_rebuilt_from_a_snapshot_knows_a_request_and_its_outcome() {
    let mut fixture = Fixture::start().await;
    let command = Command::Revoke { asset: BOND };
    let key = RequestKey::new(b"key", &command);
    let outcome = send_with_key(&fixture, &command, key).await;
    assert_eq!(outcome, Outcome::Applied(Receipt::Revoked { amount: OPENING_BALANCE }));
    let replica = fixture.find_follower().await;
    fixture.wait_for_batch(replica, BatchId(10)).await;
    fixture.cluster.replace_disk(replica, None);
    fixture.cluster.start_replica(replica);
    assert!(fixture.wait_for_status(replica, |status| status.is_serving).await.snapshot_index > 0);

    let repeat = send_with_key(&fixture, &command, key).await;
    let Outcome::Rejected(Rejection::RequestRepeated { log_index }) = repeat else {
        panic!("the repeat got {repeat:?}")
    };
    let view = RequestView { request: key.request, log_index, outcome };
    for (member, expected) in [(2, Some(view)), (0, None)] {
        let answer = fixture.members[member]
            .with_replica(replica)
            .query(&Query::Request { key: key.key })
            .await;
        assert_eq!(answer.unwrap(), Answer::Request(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn each_member_finds_only_its_own_trade_with_a_shared_id() {
    let mut fixture = Fixture::start().await;
    let admission = MemberAdmission {
        bic: "DDDDDEFF".into(),
        key: derive_key("fourth").public_key(),
        recovery_key: derive_key("fourth-recovery").public_key(),
    };
    fixture.operator.execute(&Command::AdmitMembers(vec![admission])).await.unwrap();
    fixture.members.push(create_client(&mut fixture.cluster, "fourth"));
    let (trade_date, trade_id) = (get_trade_date(), TradeId::new(b"1001").unwrap());
    fixture.purchase("1001").await;
    assert_eq!(fixture.members[2].get_trade(trade_date, trade_id).await.unwrap(), None);

    let agreement = Agreement { submitter: MemberId(2), limit: AgreementLimit::Unlimited };
    fixture.members[3].execute(&Command::SetAgreements(vec![agreement])).await.unwrap();
    let terms = TradeTerms {
        side: Side::Buy,
        counterparty: MemberId(3),
        instrument: BOND,
        quantity: 1,
        amount: 1,
    };
    fixture.members[2].execute(&build_rows(trade_date, terms, &["1001"])).await.unwrap();
    for (member, buyer) in [(0, 0), (1, 0), (2, 2), (3, 2)] {
        let view =
            fixture.members[usize::from(member)].get_trade(trade_date, trade_id).await.unwrap();
        assert_eq!(view.unwrap().buyer, MemberId(buyer));
        let query = Query::MemberTrade { member: MemberId(member), trade_date, trade_id };
        assert_eq!(fixture.auditor.query(&query).await.unwrap(), Answer::Trade(view));
        assert_eq!(fixture.members[0].query(&query).await.is_ok(), member == 0);
    }
}
