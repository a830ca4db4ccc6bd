//! The quotas of rules 5 refuse only rows that would add a trade.

use kairn_protocol::*;

use crate::network::*;

const PENDING_QUOTA: Outcome = Outcome::Refused(Refusal::PendingQuota);

/// Returns networks in which `ALICE` has no room for a purchase from `BOB`, each with its refusal.
/// `BOB` has submitted the unmatched trade `B`, and `ALICE` the trade `A`.
fn create_full_networks() -> [(Network, Refusal); 3] {
    [(4, u32::MAX >> 6, 0), (5, u32::MAX >> 6, 2), (100, 2, 0)].map(
        |(quota, batch_limit, other_count)| {
            let mut network = Network::with_rules(RULES_5, 4, 1);
            network.send(ALICE, build_agreement(BOB, AgreementLimit::MatchedUnlimited));
            network.submit_flagged_row(BOB, "B", build_sale(ALICE, BOND, 1, 1));
            network.submit_flagged_row(ALICE, "A", build_purchase(BOB, BOND, 1, 1));
            for seller in [CAROL, MemberId(3)].repeat(other_count) {
                network.trade(ALICE, build_purchase(seller, BOND, 1, 1));
            }
            network.change_parameters(|it| {
                (it.max_pending_trades, it.max_batch_trades) = (quota, batch_limit)
            });
            (network, if batch_limit == 2 { Refusal::BatchFull } else { Refusal::PendingQuota })
        },
    )
}

#[test]
fn row_that_adds_no_trade_is_answered_without_quota() {
    let terms = build_purchase(BOB, BOND, 1, 1);
    for (mut network, refusal) in create_full_networks() {
        let mixed_group = build_group(TODAY, &[("B", terms), ("new", terms)]);
        assert_eq!(network.send(ALICE, mixed_group), Outcome::Refused(refusal));
        let conflict = network.submit_flagged_row(ALICE, "B", build_purchase(BOB, BOND, 1, 2));
        assert_eq!(conflict, TradeAck::Rejected(TradeRejection::ConflictingTermsHeld));
        for trade_id in ["A", "B"] {
            let ack = network.submit_flagged_row(ALICE, trade_id, terms);
            assert!(matches!(ack, TradeAck::Duplicate(_)), "{trade_id}: {ack:?}");
        }
        network.operate(Command::SetSuspended { member: BOB, is_suspended: true });
        let ack = network.submit_flagged_row(ALICE, "new", terms);
        assert_eq!(ack, TradeAck::Rejected(TradeRejection::MemberSuspended));
    }
}

#[test]
fn trades_in_flight_count_against_max_pending_trades() {
    let mut network = Network::with_rules(RULES_5, 7, 1);
    network.change_parameters(|parameters| parameters.max_pending_trades = 8);
    let outcomes = [1, 2, 3, 4, 5, 6].map(|seller| {
        network.submit_trades(ALICE, [build_purchase(MemberId(seller), BOND, 1, 1); 2])
    });
    assert_eq!(outcomes.map(|it| it == PENDING_QUOTA), [false, false, false, false, true, true]);
    assert_eq!(network.run_batch().trade_count, 8);
}

fn send_without_new_trades(network: &mut Network, trade_ids: &[&str]) -> Outcome {
    let rows = trade_ids.iter().map(|id| (id.as_bytes(), build_purchase(BOB, BOND, 1, 1)));
    let (group, epoch) = (TradeGroup::pack(TODAY, rows), HistoryEpochId::default());
    network
        .send_payload(ALICE, SignedCommand::encode_payload_without_new_trades(group, true, epoch))
}

#[test]
fn group_without_new_trades_needs_no_quota_and_withdraws_a_new_row() {
    for (mut network, _) in create_full_networks() {
        let acks = list_acks(send_without_new_trades(&mut network, &["B", "new"]));
        let withdrawn = TradeAck::Rejected(TradeRejection::Withdrawn);
        assert!(matches!(acks[..], [TradeAck::Duplicate(_), ack] if ack == withdrawn), "{acks:?}");
    }
    assert_invalid(send_without_new_trades(&mut Network::with_rules(RULES_4, 4, 1), &["new"]));
}

#[test]
fn neither_party_can_submit_a_withdrawn_trade_again() {
    let mut network = Network::with_rules(RULES_5, 4, 1);
    send_without_new_trades(&mut network, &["T1"]);
    network.run_batch();
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
    for (member, terms) in
        [(ALICE, build_purchase(BOB, BOND, 1, 1)), (BOB, build_sale(ALICE, BOND, 1, 1))]
    {
        let ack = network.submit_row(member, TODAY, "T1", terms);
        assert_eq!(ack, TradeAck::Rejected(TradeRejection::Withdrawn));
    }
    for (member, date) in [(ALICE, TradeDate(TODAY.0 + 1)), (CAROL, TODAY)] {
        let ack = network.submit_row(member, date, "T1", build_purchase(BOB, BOND, 1, 1));
        assert!(matches!(ack, TradeAck::Accepted(_)), "{member}: {ack:?}");
    }
}

/// Returns a purchase of `ALICE` from each of `sellers`, `offset` sequences after her next one.
fn sign_purchases(network: &Network, offset: u64, sellers: &[MemberId]) -> SignedCommand {
    let sequence = network.get_next_sequence(ALICE) + offset;
    let rows =
        sellers.iter().map(|it| (format!("{sequence}-{it}"), build_purchase(*it, BOND, 1, 1)));
    network.sign_at(Principal::Member(ALICE), sequence, &build_group(TODAY, &Vec::from_iter(rows)))
}

fn lift_quotas(network: &mut Network) {
    network.change_parameters(|it| (it.max_pending_trades, it.max_batch_trades) = (1000, 1000));
    network.restore_snapshot(&network.write_snapshot().unwrap()).unwrap();
}

fn assert_accepted(outcome: Outcome) {
    assert!(list_acks(outcome).iter().all(|ack| matches!(ack, TradeAck::Accepted(_))));
}

#[test]
fn group_that_would_overtake_a_refused_one_is_refused_a_few_times() {
    for returns_first_group in [false, true] {
        for (mut network, refusal) in create_full_networks() {
            let [first, second, third] = [(0, &[BOB, CAROL][..]), (1, &[CAROL]), (2, &[BOB])]
                .map(|(offset, sellers)| sign_purchases(&network, offset, sellers));
            assert_eq!(network.submit(&first), Outcome::Refused(refusal));
            lift_quotas(&mut network);
            for _ in 0..if returns_first_group { 2 } else { 4 } {
                assert_eq!(network.submit(&second), Outcome::Refused(refusal));
            }
            if returns_first_group {
                assert_accepted(network.submit(&first));
            }
            assert_accepted(network.submit(&second));
            assert_accepted(network.submit(&third));
        }
    }
}

#[test]
fn long_wait_does_not_let_a_group_overtake_a_refused_one() {
    for (mut network, refusal) in create_full_networks() {
        let groups = [0, 1, 2].map(|offset| sign_purchases(&network, offset, &[BOB, CAROL]));
        for group in groups.iter().cycle().take(5 * groups.len()) {
            assert_eq!(network.submit(group), Outcome::Refused(refusal));
        }
        lift_quotas(&mut network);
        for earlier in &groups[..2] {
            for _ in 0..4 {
                assert_eq!(network.submit(&groups[2]), Outcome::Refused(refusal));
            }
            assert_accepted(network.submit(earlier));
        }
        assert_accepted(network.submit(&groups[2]));
    }
}

#[test]
fn quota_of_one_counterparty_orders_only_the_groups_with_it() {
    let [(mut network, _), ..] = create_full_networks();
    let [first, other, second] = [(0, BOB), (1, CAROL), (2, BOB)]
        .map(|(offset, it)| sign_purchases(&network, offset, &[it]));
    assert_eq!(network.submit(&first), PENDING_QUOTA);
    assert_accepted(network.submit(&other));
    lift_quotas(&mut network);
    assert_eq!(network.submit(&second), PENDING_QUOTA);
    assert_accepted(network.submit(&first));
    assert_accepted(network.submit(&second));
}

#[test]
fn abandoned_groups_do_not_end_the_order_of_later_ones() {
    let [(mut network, _), ..] = create_full_networks();
    let abandoned_count = limits::SEQUENCE_WINDOW as u64;
    for offset in 0..abandoned_count {
        assert_eq!(network.submit(&sign_purchases(&network, offset, &[BOB])), PENDING_QUOTA);
    }
    let first = sign_purchases(&network, abandoned_count, &[BOB, CAROL]);
    let second = sign_purchases(&network, abandoned_count + 1, &[CAROL]);
    assert_eq!(network.submit(&first), PENDING_QUOTA);
    lift_quotas(&mut network);
    assert_eq!(network.submit(&second), PENDING_QUOTA);
}

#[test]
fn fence_ends_the_wait_for_a_refused_group() {
    for (mut network, refusal) in create_full_networks() {
        assert_eq!(network.submit(&sign_purchases(&network, 0, &[BOB])), Outcome::Refused(refusal));
        lift_quotas(&mut network);
        assert_eq!(
            network.send_at(ALICE, network.get_next_sequence(ALICE) + 1, &Command::Fence),
            DONE
        );
        assert_accepted(network.submit(&sign_purchases(&network, 0, &[BOB])));
    }
}
