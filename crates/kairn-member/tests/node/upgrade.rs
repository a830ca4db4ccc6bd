//! Running nodes through the activation of rules 4.

use std::time::Duration;

use kairn_member::{MemberError, NodeRole};
use kairn_platform::MemoryFileSystem;
use kairn_protocol::*;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn requests_apply_once_before_during_and_after_the_activation() {
    const REQUEST_COUNT: u64 = 150;
    let mut fixture = Fixture::start_with_rules(1, create_parameters(), 3).await;
    let (buyer, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let send_requests = async |node: &kairn_member::MemberNode| {
        for index in 0..REQUEST_COUNT {
            let key = index.to_string();
            let withdrawal = await_bounded(node.execute_command(create_withdrawal(1), Some(&key)));
            tokio::join!(withdrawal, submit_trades(node, index..index + 1)).0.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::join!(fixture.activate_rules_4(), async {
        send_requests(&buyer).await;
        assert_eq!(buyer.node_epoch(), NodeEpoch(1));
    });
    fixture.cut_power(buyer);
    fixture.disks[0] = MemoryFileSystem::new(9);
    let buyer = fixture.start_node(BUYER).await;
    send_requests(&buyer).await;
    wait_for_batches(&buyer, 2).await;
    assert_buyer_books(&buyer, REQUEST_COUNT * 11, 0).await;
}

#[tokio::test(start_paused = true)]
async fn activation_moves_a_stop_and_the_own_record_rule_into_the_ledger() {
    let mut fixture = Fixture::start_with_rules(2, create_parameters(), 3).await;
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    let TradeAck::Accepted(trade) = submit_trades(&seller, 0..3).await[0] else { panic!() };
    wait_for_batches(&buyer, 2).await;
    buyer.execute_command(Command::Hold { trade }, Some("hold")).await.unwrap();
    buyer.set_funding_enabled(false).await.unwrap();
    submit_trades(&seller, 3..5).await;
    fixture.activate_rules_4().await;
    wait_for_batches(&buyer, 2).await;
    assert_eq!(buyer.client().get_node(BUYER).await.unwrap().is_funding_enabled, Some(false));
    let agreements = buyer.client().get_account(BUYER).await.unwrap().agreements;
    assert_eq!(agreements[0].limit, AgreementLimit::MatchedUnlimited);
    buyer.set_funding_enabled(true).await.unwrap();
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 0, 5).await;
    let is_held = |books: &kairn_member::Books| -> Vec<_> {
        let numbers = books.iter_pending(TradeNumber(0)).map(|pending| pending.trade.number);
        numbers.map(|number| books.get_instructions(number).own.is_held).collect()
    };
    assert_eq!(buyer.read_books(is_held).await, [true, false, false, false, false]);
    submit_trades(&buyer, 0..5).await;
    wait_for_batches(&buyer, 3).await;
    assert_buyer_books(&buyer, 40, 1).await;
}

#[tokio::test(start_paused = true)]
async fn activation_leaves_one_of_two_active_nodes() {
    let mut fixture = Fixture::start_with_rules(3, create_parameters(), 3).await;
    let (first, _seller) = fixture.start_nodes(UNLIMITED_FUNDING).await;
    let second = fixture.start_buyer_on("second", &MemoryFileSystem::new(9)).await;
    fixture.activate_rules_4().await;
    wait_for_batches(&first, 2).await;
    let roles = [first.role(), second.role()];
    assert!(
        roles.contains(&NodeRole::Active) && roles.contains(&NodeRole::Superseded),
        "{roles:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn refuses_requests_that_the_active_rules_cannot_apply_safely() {
    let mut fixture = Fixture::start_with_rules(4, create_parameters(), FIRST_RULES_VERSION).await;
    let buyer = fixture.start_node(BUYER).await;
    let agreement = Agreement { submitter: SELLER, limit: AgreementLimit::MatchedUnlimited };
    for (command, expected) in
        [(create_withdrawal(1), 2), (Command::SetAgreements(vec![agreement]), RULES_4)]
    {
        let result = await_bounded(buyer.execute_command(command, Some("k"))).await;
        assert!(
            matches!(result, Err(MemberError::RulesTooOld(it)) if it == expected),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn standing_cap_settles_no_trade_without_an_own_record_before_rules_4() {
    let mut fixture = Fixture::start_with_rules(1, create_parameters(), 3).await;
    for (member, asset) in [(BUYER, AssetId::CASH), (SELLER, INSTRUMENT)] {
        let cap = Command::Authorise(vec![AssetAmount { asset, amount: 10 }]);
        fixture.connect(&get_bic(member)).execute(&cap).await.unwrap();
    }
    let (buyer, seller) = fixture.start_nodes(OWN_RECORD_POLICY).await;
    wait_for_batches(&buyer, 1).await;
    fixture.set_link_delays(BUYER, Some(Duration::from_millis(50)));
    submit_trades(&seller, 0..1).await;
    wait_for_batches(&buyer, 3).await;
    let pending_count = buyer.read_books(kairn_member::Books::count_pending).await;
    assert_eq!(pending_count, 1, "the trade settled");
}
