//! Caps, reservations and their races, with rows 2 and 12 of the public failures.

use kairn_protocol::*;

use crate::network::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Authorise,
    RepeatAuthorise,
    Revoke,
    Withdraw,
    AuthoriseSecondBatch,
    /// The next of: close 1, settle 1, close 2, settle 2.
    AdvancePipeline,
}

/// The expected state of one buyer that owes 60 in each of two batches.
#[derive(Clone, Copy, Default)]
struct Expected {
    balance: u64,
    reserved: u64,
    standing_cap: u64,
    batch_cap: u64,
    phase: u64,
    is_raised: bool,
    settled_count: u64,
}

impl Expected {
    fn advance_pipeline(&mut self) {
        let batch_cap = if self.phase == 2 { self.batch_cap } else { 0 };
        if self.phase % 2 == 1 {
            self.settled_count += u64::from(self.reserved > 0);
            self.balance -= std::mem::take(&mut self.reserved);
        } else if self.balance.min(batch_cap + self.standing_cap) >= 60 {
            self.reserved = 60;
            self.standing_cap -= 60 - batch_cap;
        }
        self.phase += 1;
    }
}

fn apply_operation(network: &mut Network, expected: &mut Expected, operation: Operation) {
    match operation {
        Operation::Authorise | Operation::RepeatAuthorise => {
            let increase = Command::Authorise(vec![AssetAmount { asset: CASH, amount: 30 }]);
            assert_eq!(
                network.submit(&network.sign_at(Principal::Member(ALICE), 100, &increase)),
                DONE
            );
            expected.standing_cap += if expected.is_raised { 0 } else { 30 };
            expected.is_raised = true;
        }
        Operation::Revoke => {
            let amount = std::mem::take(&mut expected.standing_cap);
            assert_eq!(
                network.send(ALICE, Command::Revoke { asset: CASH }),
                Outcome::Applied(Receipt::Revoked { amount })
            );
        }
        Operation::Withdraw => {
            let outcome =
                network.send(ALICE, Command::Withdraw(AssetAmount { asset: CASH, amount: 80 }));
            let available = expected.balance - expected.reserved;
            if available >= 80 {
                assert_eq!(outcome, DONE);
                expected.balance -= 80;
            } else {
                assert_eq!(
                    outcome,
                    Outcome::Rejected(Rejection::InsufficientBalance { available })
                );
            }
        }
        Operation::AuthoriseSecondBatch => {
            assert_eq!(network.authorise_batch(ALICE, 2, 30) == DONE, expected.phase < 3);
            expected.batch_cap = 30;
        }
        Operation::AdvancePipeline => {
            assert!(network.settle().is_some() || network.close_funding());
            expected.advance_pipeline();
        }
    }
}

/// Tries every distinct order of `remaining`, and counts the orders by their settled trades.
fn explore_orders(
    network: &Network,
    expected: Expected,
    remaining: &[Operation],
    order_counts: &mut [u32; 3],
) {
    let holding = network.get_holding(ALICE, CASH);
    assert_eq!(
        (holding.balance, holding.reserved, holding.standing_cap),
        (expected.balance, expected.reserved, expected.standing_cap)
    );
    assert_eq!(network.ledger.settlement().settled_trade_count(), expected.settled_count);
    order_counts[expected.settled_count as usize] += u32::from(remaining.is_empty());
    for (index, operation) in remaining.iter().enumerate() {
        if !remaining[..index].contains(operation) {
            let (mut network, mut expected, mut remaining) =
                (network.clone(), expected, remaining.to_vec());
            apply_operation(&mut network, &mut expected, remaining.remove(index));
            explore_orders(&network, expected, &remaining, order_counts);
        }
    }
}

#[test]
fn every_log_order_keeps_two_batches_within_one_cap() {
    use Operation::*;
    let mut network = Network::new(2, 1);
    network.fund(ALICE, CASH, 100);
    network.deposit(ALICE, CASH, 30);
    network.fund(BOB, BOND, 2);
    for _ in 0..2 {
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 60));
        network.freeze();
    }
    let mut operations = vec![Authorise, RepeatAuthorise, Revoke, Withdraw, AuthoriseSecondBatch];
    operations.extend([AdvancePipeline; 4]);
    let expected = Expected { balance: 130, standing_cap: 100, ..Expected::default() };
    let mut order_counts = [0; 3];
    explore_orders(&network, expected, &operations, &mut order_counts);
    assert_eq!(order_counts.iter().sum::<u32>(), 15_120);
    assert!(order_counts.iter().all(|count| *count > 0), "{order_counts:?}");
}

#[test]
fn later_batch_spends_receipts_only_once_they_have_settled() {
    for is_payer_funded in [true, false] {
        let mut network = Network::new(3, 2);
        network.fund(ALICE, CASH, if is_payer_funded { 100 } else { 99 });
        network.fund(BOB, BOND, 1);
        network.fund(CAROL, EQUITY, 1);
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 100));
        network.freeze();
        network.trade(BOB, build_purchase(CAROL, EQUITY, 1, 100));
        network.freeze();
        assert_eq!(network.model.calls[&(BatchId(2), BOB)].cash_headroom, 0);
        network.authorise_batch(BOB, 2, 100);
        assert!(network.close_funding());
        assert!(!network.close_funding(), "batch 2 closed before batch 1 was final");
        network.settle();
        assert_eq!(network.finish_batch().settled_count, u64::from(is_payer_funded));
    }
}

#[test]
fn headroom_is_net_of_what_the_earlier_batch_can_draw() {
    for (is_closed, expected) in [(false, (20, 45)), (true, (70, 95))] {
        let mut network = Network::new(2, 1);
        network.fund(ALICE, CASH, 100);
        network.fund(BOB, BOND, 1);
        network.trade(ALICE, build_purchase(BOB, BOND, 1, 80));
        network.trade(BOB, build_purchase(ALICE, BOND, 1, 50));
        network.freeze();
        network.authorise_batch(ALICE, 1, 25);
        assert!(!is_closed || network.close_funding());
        network.freeze();
        let call = &network.model.calls[&(BatchId(2), ALICE)];
        assert_eq!((call.cash_headroom, call.standing_cash_headroom), expected);
    }
}

#[test]
fn batch_authorisation_binds_one_batch_and_one_call() {
    let mut network = Network::new(2, 1);
    network.deposit(ALICE, CASH, 500);
    network.deposit(BOB, BOND, 10);
    let trade = network.trade(ALICE, build_purchase(BOB, BOND, 5, 100));
    let not_open = Outcome::Rejected(Rejection::FundingNotOpen(BatchId(1)));
    assert_eq!(network.authorise_batch(ALICE, 1, 500), not_open);
    network.freeze();
    let foreign = network.build_authorisation(BOB, BatchId(1), 500);
    let mismatch = Outcome::Rejected(Rejection::CallDigestMismatch(BatchId(1)));
    assert_eq!(network.send(ALICE, Command::AuthoriseBatch(foreign.clone())), mismatch);
    let delivery_caps = vec![AssetAmount { asset: BOND, amount: 3 }];
    network.send(BOB, Command::AuthoriseBatch(BatchAuthorisation { delivery_caps, ..foreign }));
    network.authorise_batch(ALICE, 1, 500);
    network.finish_batch();
    assert_eq!(network.find_roll_reason(BOB, trade), Some(RollReason::OwnNotAuthorised));
    assert_eq!(network.find_roll_reason(ALICE, trade), Some(RollReason::CounterpartySecurities));
    assert_eq!(network.model.statements[&BOB].shortfalls, [(BOND, 2)]);
    assert_eq!(network.model.statements[&ALICE].shortfalls, []);
    assert_eq!(network.authorise_batch(ALICE, 1, 500), not_open);

    network.freeze();
    network.authorise_batch(BOB, 2, 0);
    assert_eq!(network.finish_batch().settled_count, 0, "a lapsed authorisation was spent");

    network.freeze();
    network.authorise_batch(BOB, 3, 0);
    network.authorise_batch(ALICE, 3, 60);
    network.authorise_batch(ALICE, 3, 60);
    assert_eq!(network.finish_batch().settled_count, 0, "a replaced authorisation was spent");
}
