//! The move of a network with pending trades from rules 5.

use kairn_protocol::*;

use super::network::*;
use crate::network::{
    ALICE, BOB, BOND, CAROL, CASH, DONE, TODAY, assert_invalid, build_agreement, build_purchase,
    build_sale, derive_key,
};

const PURCHASE: TradeTerms =
    TradeTerms { side: Side::Buy, counterparty: BOB, instrument: BOND, quantity: 10, amount: 100 };

/// Signs `command` as a node of release 0.6.0 does.
fn sign_positional(market: &Market, signer: Principal, command: &Command) -> SignedCommand {
    let admission = market.ledger.admission();
    let network_id = admission.directory().network_id();
    SignedCommand::sign(
        network_id,
        signer,
        admission.get_next_sequence(signer),
        command,
        &derive_key(signer),
    )
}

#[track_caller]
fn apply_positional(market: &mut Market, signer: Principal, command: Command) -> Receipt {
    match market.submit(&sign_positional(market, signer, &command)) {
        Outcome::Applied(receipt) => receipt,
        other => panic!("expected {command:?} to apply, got {other:?}"),
    }
}

fn add_positional_trade(market: &mut Market, trade_id: &str, terms: TradeTerms) -> TradeNumber {
    let group = crate::network::build_group(TODAY, &[(trade_id, terms)]);
    let Receipt::Trades(acks) = apply_positional(market, Principal::Member(ALICE), group) else {
        panic!("expected acknowledgements")
    };
    assert_eq!(acks.exceptions, []);
    acks.first_number
}

/// Returns a network under `rules_version` whose replicas have reported rules 6.
fn build_earlier_market(rules_version: u32) -> Market {
    let ledger = crate::network::Network::with_rules(rules_version, 3, 2).ledger;
    let mut market = Market { ledger, observer: Default::default(), log: Vec::new() };
    for id in 1..=3 {
        apply_positional(
            &mut market,
            Principal::Replica(ReplicaId(id)),
            Command::ReportRules { version: RULES.version() },
        );
    }
    market
}

fn activate_rules(market: &mut Market) {
    let first_batch = market.ledger.admission().pipeline().collecting_batch();
    apply_positional(
        market,
        Principal::Operator,
        Command::ActivateRules { version: RULES.version(), first_batch },
    );
}

fn upgrade_member(market: &mut Market, member: MemberId) {
    let version = RequestVersion::new(market.claim_epoch(member), 1).0;
    assert_eq!(
        market.send(member, version, Command::ReportRules { version: RULES.version() }),
        DONE
    );
}

#[test]
fn pending_trades_keep_their_holds_matches_and_limits_and_wait_for_both_upgrades() {
    let mut market = build_earlier_market(5);
    let [alice, bob, carol] = [ALICE, BOB, CAROL].map(Principal::Member);
    apply_positional(&mut market, bob, build_agreement(ALICE, AgreementLimit::Value(500)));
    apply_positional(&mut market, carol, build_agreement(ALICE, AgreementLimit::MatchedUnlimited));
    apply_positional(&mut market, carol, build_agreement(BOB, AgreementLimit::Revoked));
    let [rolled, held, cancelled] =
        ["ROLLED", "HELD", "CANCELLED"].map(|id| add_positional_trade(&mut market, id, PURCHASE));
    let unmatched = add_positional_trade(
        &mut market,
        "UNMATCHED",
        TradeTerms { counterparty: CAROL, ..PURCHASE },
    );
    let batch_id = market.freeze_batch();
    market.settle_batch(batch_id);
    let collecting = add_positional_trade(&mut market, "COLLECTING", PURCHASE);
    apply_positional(&mut market, bob, Command::Hold { trade: held });
    let id = (TODAY, TradeId::new(b"QUEUED").unwrap().compute_key());
    apply_positional(
        &mut market,
        alice,
        Command::InstructId { instruction: Instruction::Hold, id },
    );
    for signer in [alice, bob] {
        apply_positional(&mut market, signer, Command::Cancel { trade: cancelled });
        let caps = [CASH, BOND].map(|asset| AssetAmount { asset, amount: 1_000 });
        apply_positional(&mut market, signer, Command::Authorise(caps.to_vec()));
    }

    activate_rules(&mut market);
    let batch_id = market.freeze_batch();
    let mut market = market.fund_members();
    restart_ledger(&mut market.ledger);
    market.settle_batch(batch_id);
    upgrade_member(&mut market, ALICE);
    market.run_batch();
    assert_eq!(
        (market.observer.settled.len(), &market.observer.cancelled),
        (0, &[cancelled].into())
    );

    [BOB, CAROL].into_iter().for_each(|member| upgrade_member(&mut market, member));
    assert_eq!(
        market.submit_row(ALICE, build_row("ROLLED", PURCHASE)),
        RowResult::Duplicate(rolled)
    );
    let excess =
        market.submit_row(ALICE, build_row("EXCESS", TradeTerms { amount: 201, ..PURCHASE }));
    assert_eq!(excess, RowResult::Rejected(TradeRejection::AgreementLimitExceeded));
    let queued = market.add_trade(ALICE, "QUEUED", TradeTerms { amount: 200, ..PURCHASE });
    market.run_batch();
    assert_eq!(market.observer.settled, [rolled, collecting].into());

    let (version, release) = (
        RequestVersion::new(NodeEpoch(1), 2).0,
        TradeInstruction::Release { accepted_terms: None },
    );
    market.instruct(BOB, version, build_id("HELD"), release);
    market.instruct(ALICE, version, build_id("QUEUED"), release);
    market.submit_row(CAROL, build_row("UNMATCHED", build_sale(ALICE, BOND, 10, 100)));
    market.run_batch();
    assert_eq!(market.observer.settled, [rolled, collecting, held, unmatched, queued].into());
    assert_eq!(
        market.send(CAROL, version, Command::SetDefaultAgreement(AgreementLimit::Unlimited)),
        DONE
    );
    let revoked = market.submit_row(BOB, build_row("REVOKED", build_purchase(CAROL, BOND, 1, 1)));
    assert_eq!(revoked, RowResult::Rejected(TradeRejection::NoAgreement));
}

#[test]
fn first_freeze_waits_until_every_earlier_batch_has_settled() {
    let mut market = build_earlier_market(5);
    let batch_id = market.freeze_batch();
    activate_rules(&mut market);
    market.freeze_batch();
    assert_eq!(market.ledger.admission().pipeline().last_frozen, batch_id);
    market.settle_batch(batch_id);
    market.freeze_batch();
    assert_eq!(market.ledger.admission().get_active_rules(), RULES);
}

#[test]
fn group_of_an_earlier_node_is_refused_so_that_it_keeps_its_rows() {
    let mut market = build_earlier_market(5);
    let group = sign_positional(
        &market,
        Principal::Member(ALICE),
        &crate::network::build_group(TODAY, &[("T", PURCHASE)]),
    );
    activate_rules(&mut market);
    market.freeze_batch();
    assert_eq!(market.submit(&group), Outcome::Refused(Refusal::Overloaded));
}

#[test]
fn earlier_rules_take_a_tagged_payload_for_an_undecodable_one() {
    let mut market = build_earlier_market(5);
    let undecodable =
        Outcome::Rejected(Rejection::Invalid("the payload is not an encoded command".to_owned()));
    let group = Command::SubmitRows(RowGroup::pack(
        TODAY,
        0,
        [Row::Terms(build_row("T", PURCHASE))].iter(),
    ));
    for command in [Command::ReportReady, group.clone()] {
        assert_eq!(market.send(ALICE, 1, command), undecodable);
    }
    assert_eq!(
        market.submit(&sign_positional(&market, Principal::Member(ALICE), &group)),
        undecodable
    );
}

#[test]
fn activation_needs_active_rules_5() {
    let mut market = build_earlier_market(4);
    let activation = Command::ActivateRules { version: RULES.version(), first_batch: BatchId(1) };
    assert_invalid(market.submit(&sign_positional(&market, Principal::Operator, &activation)));
}

#[test]
fn report_of_earlier_rules_does_not_park_the_trades_of_an_upgraded_member() {
    let mut market = Market::new(2, AgreementMode::Trusted).fund_members();
    let number = market.add_trade(ALICE, "T", PURCHASE);
    assert_eq!(market.send(BOB, 1, Command::ReportRules { version: 5 }), DONE);
    assert_eq!(market.list_events(ALICE), []);
    market.run_batch();
    assert!(market.is_settled(number));
}
