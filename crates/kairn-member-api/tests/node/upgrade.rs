//! A node waits for rules 6, and then takes over what nodes of earlier releases left in the stream.

use std::{path::Path, time::Duration};

use kairn_client::Client;
use kairn_member::{MemberError, MemberNode, NodeOptions, NodeRole};
use kairn_platform::{FileSystem, MemoryFileSystem};
use kairn_protocol::*;
use tokio::time::{sleep, timeout};

use crate::{
    fixture::*,
    proxy::falsify_streams,
    trust::{back_up_one_replica, restore_cluster},
};

/// With this key, a node marked the holds of `requires_own_record` before rules 4.
const POLICY_HOLD_KEY: RequestKey = RequestKey { key: Digest::ZERO, request: Digest::ZERO };
/// Longer than a node needs to start and report.
const START_TIME: Duration = Duration::from_secs(10);

/// Sends `command` as a node of an earlier release did.
async fn send_with_key(client: &Client, command: &Command, key: RequestKey) {
    let Identity { principal, next_sequence, .. } = client.get_identity().await.unwrap();
    let (network_id, payload) =
        (client.network_id(), SignedCommand::encode_payload(command, Some(key)));
    let signed =
        SignedCommand::sign_payload(network_id, principal, next_sequence, payload, client.key());
    assert!(matches!(client.submit(signed).await.unwrap(), Outcome::Applied(_)));
}

async fn list_own_holds(node: &MemberNode) -> Vec<bool> {
    node.read_books(|books| {
        let numbers = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade.number);
        numbers.map(|number| books.get_instructions(number).own.is_held).collect()
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn node_reports_its_rules_and_starts_at_their_activation() {
    for rules_version in 1..=5 {
        let mut fixture = Fixture::start_with_rules(1, create_parameters(), rules_version).await;
        let operator = fixture.connect("operator");
        let suspension = Command::SetSuspended { member: SELLER, is_suspended: true };
        operator.execute(&suspension).await.unwrap();
        let activate_rules = async {
            for version in 5.max(rules_version + 1)..=RULES_VERSION {
                sleep(START_TIME).await;
                let first_batch =
                    operator.get_status().await.unwrap().pipeline.collecting_batch().next();
                operator.execute(&Command::ActivateRules { version, first_batch }).await.unwrap();
            }
        };
        let start_node = async {
            let node = await_bounded(fixture.start_node(BUYER)).await;
            assert_eq!(operator.get_network().await.unwrap().rules_version, RULES_VERSION);
            node
        };
        let buyer = tokio::join!(start_node, activate_rules).0;
        assert_eq!((buyer.role(), buyer.node_epoch()), (NodeRole::Active, NodeEpoch(1)));
        await_bounded(buyer.execute_command(create_withdrawal(7), Some("k"))).await.unwrap();
        wait_for_batches(&buyer, 2).await;
        assert_buyer_books(&buyer, 7, 0).await;
        assert_eq!(operator.get_node(BUYER).await.unwrap().reported_rules, RULES_VERSION);
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_standby_reports_nothing() {
    let mut fixture = Fixture::start_with_rules(2, create_parameters(), 4).await;
    let (options, disk) =
        (NodeOptions { is_standby: true, ..NodeOptions::default() }, MemoryFileSystem::new(9));
    let start = fixture.try_start_on(BUYER, ("standby", &disk), options, UNLIMITED_FUNDING, None);
    assert!(timeout(START_TIME, start).await.is_err());
    assert_eq!(fixture.connect("operator").get_node(BUYER).await.unwrap().reported_rules, 0);
}

#[tokio::test(start_paused = true)]
async fn waiting_node_keeps_its_outbox() {
    let mut fixture = Fixture::start_with_rules(3, create_parameters(), 4).await;
    sleep(BATCH_INTERVAL * 5).await;
    let backup = back_up_one_replica(&mut fixture);
    fixture.activate_newest_rules().await;
    let buyer = fixture.start_node(BUYER).await;
    fixture.set_isolated(BUYER, true);
    drop(buyer.submit_trades(create_trades(BUYER, 0..3)).await.unwrap());
    buyer.shut_down().await;
    fixture.set_isolated(BUYER, false);
    restore_cluster(&mut fixture, backup);
    let disk = fixture.disks[0].clone();
    let read_outbox = || {
        let paths = disk.list_files().into_iter();
        let paths = paths.filter(|path| path.starts_with(Path::new("/member/outbox")));
        Vec::from_iter(paths.map(|path| disk.read_file(&path).unwrap()))
    };
    let outbox = read_outbox();
    assert!(timeout(START_TIME, fixture.start_node(BUYER)).await.is_err());
    assert!(!outbox.is_empty() && read_outbox() == outbox);
}

#[tokio::test(start_paused = true)]
async fn key_from_before_rules_4_gets_its_first_result_from_the_stream_or_the_checkpoint() {
    let mut fixture = Fixture::start_with_rules(4, create_parameters(), 3).await;
    let withdrawal = create_withdrawal(7);
    let key = RequestKey::new(b"first", &withdrawal);
    send_with_key(&fixture.connect(&get_bic(BUYER)), &withdrawal, key).await;
    fixture.activate_newest_rules().await;
    for _ in 0..2 {
        let buyer = fixture.start_node(BUYER).await;
        await_bounded(buyer.execute_command(withdrawal.clone(), Some("first"))).await.unwrap();
        let result = buyer.execute_command(create_withdrawal(8), Some("first")).await;
        assert!(matches!(result, Err(MemberError::IdempotencyKeyReused)), "{result:?}");
        wait_for_batches(&buyer, 5).await;
        assert_buyer_books(&buyer, 7, 0).await;
        fixture.cut_power(buyer);
    }
}

/// Returns a network with the newest rules. Under rules 3, the buyer's policy has held three trades of the
/// seller, and its back office has then held the first.
async fn start_with_policy_holds(is_funding_stopped: bool) -> Fixture {
    let mut fixture = Fixture::start_with_rules(5, create_parameters(), 3).await;
    let (buyer, seller) = (fixture.connect(&get_bic(BUYER)), fixture.connect(&get_bic(SELLER)));
    let acks = submit_directly(&seller, &create_trades(SELLER, 0..3)).await;
    let holds = Vec::from_iter(acks.into_iter().map(|ack| match ack {
        TradeAck::Accepted(trade) => Command::Hold { trade },
        ack => panic!("{ack:?}"),
    }));
    for hold in &holds {
        send_with_key(&buyer, hold, POLICY_HOLD_KEY).await;
    }
    buyer.execute(&holds[0]).await.unwrap();
    if is_funding_stopped {
        buyer.execute(&Command::ReportFundingEnabled { is_enabled: false }).await.unwrap();
    }
    fixture.activate_newest_rules().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn stop_and_own_record_rule_from_before_rules_4_move_into_the_ledger() {
    let mut fixture = start_with_policy_holds(true).await;
    let (buyer, _seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 2).await;
    assert_eq!(buyer.client().get_node(BUYER).await.unwrap().is_funding_enabled, Some(false));
    let agreements = buyer.client().get_account(BUYER).await.unwrap().agreements;
    assert_eq!(agreements[0].limit, AgreementLimit::MatchedUnlimited);
    buyer.set_funding_enabled(true).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_eq!(list_own_holds(&buyer).await, [true, false, false]);
    submit_trades(&buyer, 0..3).await;
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 20, 1).await;
}

#[tokio::test(start_paused = true)]
async fn policy_keeps_a_hold_of_the_back_office_that_a_replica_omits() {
    let mut fixture = start_with_policy_holds(false).await;
    let _seller = fixture.start_node(SELLER).await;
    falsify_streams(&mut fixture, BUYER, 1, |event| match &event {
        Event::CommandRecorded(it)
            if matches!(it.command.decode_payload(), Ok((Command::Hold { .. }, None))) =>
        {
            None
        }
        _ => Some(event),
    });
    let buyer = fixture.try_start_node(BUYER, OWN_RECORD_POLICY, None).await.unwrap();
    submit_trades(&buyer, 0..3).await;
    wait_for_batches(&buyer, 6).await;
    assert_buyer_books(&buyer, 20, 1).await;
}
