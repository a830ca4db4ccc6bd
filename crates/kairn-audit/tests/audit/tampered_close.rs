//! Under rules 6, the checks of calls, statements and the selection can fail.

use kairn_audit::{
    AuditReport, Auditor, Violation,
    ViolationKind::{self, *},
};
use kairn_protocol::{RollReason::*, Statement, *};

use crate::{
    history::{Chunk, audit_chunks, audit_last_edit},
    network::{BOND, BUYER, FIRST_TRADE, Network, SELLER, build_purchase},
    rules_6::*,
};

type Edit<T> = fn(&mut T);

const SMALL_TRADE: TradeNumber = TradeNumber::new(BatchId(1), 1);

/// The buyer has submitted purchases for 50 and for 10, and has a standing cap of `cash_cap`.
fn build_purchases(cash_cap: u64) -> Network {
    let mut network = build_network(6, cash_cap);
    network.submit_row(BUYER, "T1", PURCHASE);
    network.submit_row(BUYER, "T2", TradeTerms { amount: 10, ..PURCHASE });
    network
}

/// The seller holds the first purchase, and the buyer can pay for both.
fn build_held_purchase() -> Network {
    let mut network = build_purchases(100);
    network.execute(SELLER, &build_instruction("T1", TradeInstruction::Hold));
    network
}

/// Signs `replacement` in place of `original`, and keeps its outcome.
fn replace_command(
    chunk: &mut Chunk,
    network: &Network,
    original: &Command,
    replacement: &Command,
) {
    let signed = &mut chunk.get_command_mut(|command| command == original).command;
    *signed = network.sign_command(signed.signer, signed.sequence, replacement);
}

#[track_caller]
fn audit_statement_edit(network: Network, edit: impl FnOnce(&mut [Statement])) -> ViolationKind {
    audit_last_edit(network, |chunk, _| chunk.certify_edit(|statements, _| edit(statements)))
}

fn set_reasons(statements: &mut [Statement], reasons: [RollReason; 2]) {
    statements
        .iter_mut()
        .zip(reasons)
        .for_each(|(statement, reason)| statement.rolled[0].0 = reason);
}

#[test]
fn detects_a_wrong_field_of_a_call() {
    let edits: [(_, Edit<FundingCall>); 4] = [
        ("retried", |call| call.retried.push(FIRST_TRADE)),
        ("carried", |call| call.carried = None),
        ("positions", |call| call.positions[0].net -= 50),
        ("worst_case_cash", |call| call.worst_case_cash += 50),
    ];
    for (field, edit) in edits {
        let kind = audit_last_edit(build_held_purchase(), |chunk, _| edit(chunk.get_call_mut(0)));
        assert_eq!(kind, WrongFundingCall { member: MemberId(0), field });
    }
}

#[test]
fn detects_a_held_trade_that_settles_or_has_the_wrong_reason() {
    let kind = audit_statement_edit(build_held_purchase(), |it| {
        it.iter_mut().for_each(|it| it.rolled.clear())
    });
    assert_eq!(kind, WrongWithholding(FIRST_TRADE));
    for reasons in [[OwnHold, CounterpartyHold], [OwnCash, CounterpartyCash]] {
        let kind = audit_statement_edit(build_held_purchase(), |it| set_reasons(it, reasons));
        assert_eq!(kind, WrongWithholding(FIRST_TRADE));
    }
}

#[test]
fn detects_a_parked_trade_that_a_later_batch_settles() {
    let mut network = build_held_purchase();
    network.run_batch();
    let kind = audit_statement_edit(network, |it| {
        it[..2].iter_mut().for_each(|it| it.retried.push(FIRST_TRADE))
    });
    assert_eq!(kind, WrongWithholding(FIRST_TRADE));
}

#[test]
fn detects_an_eligible_trade_that_rolls_as_if_it_were_held() {
    let kind =
        audit_statement_edit(build_purchases(5), |it| set_reasons(it, [OwnHold, CounterpartyHold]));
    assert_eq!(kind, WrongWithholding(FIRST_TRADE));
}

#[test]
fn detects_parties_that_are_told_different_outcomes() {
    let kind = audit_statement_edit(build_held_purchase(), |it| it[1].rolled.clear());
    assert_eq!(kind, PartiesDisagree(FIRST_TRADE));
}

#[test]
fn detects_a_wrong_list_in_a_statement() {
    let edits: [(_, _, Edit<[Statement]>); 6] = [
        (2, "rolled", |it| it[2].rolled = it[0].rolled.clone()),
        (0, "rolled", |it| it[0].rolled.extend_from_within(..)),
        (0, "retried", |it| it[..2].iter_mut().for_each(|it| it.retried.push(SMALL_TRADE))),
        (0, "cancelled", |it| it[0].cancelled.push(FIRST_TRADE)),
        (0, "backlog", |it| it[0].extension.backlog.add_trade(FIRST_TRADE, -1)),
        (0, "shortfalls", |it| it[0].shortfalls.push((BOND, 1))),
    ];
    for (member, field, edit) in edits {
        let kind = audit_statement_edit(build_held_purchase(), edit);
        assert_eq!(kind, WrongStatement { member: MemberId(member), field });
    }
}

#[test]
fn detects_a_released_trade_that_its_batch_forgets() {
    let mut network = build_held_purchase();
    network.run_batch();
    network.execute(
        SELLER,
        &build_instruction("T1", TradeInstruction::Release { accepted_terms: None }),
    );
    let kind = audit_statement_edit(network, |it| {
        it.iter_mut().for_each(|it| it.retried = Default::default())
    });
    assert_eq!(kind, WrongStatement { member: MemberId(0), field: "retried" });
}

#[test]
fn detects_wrong_and_needless_transfers() {
    let kind = audit_statement_edit(build_purchases(100), |it| it[0].transfers[0].amount += 1);
    assert_eq!(kind, WrongTransfers(MemberId(0)));
    let kind = audit_statement_edit(build_purchases(100), |statements| {
        for transfers in statements[..2].iter_mut().map(|statement| &mut statement.transfers) {
            transfers[0].amount /= 2;
            transfers.push(transfers[0]);
        }
    });
    assert_eq!(kind, ExcessTransfers(AssetId::CASH));
}

#[test]
fn detects_a_debit_above_the_cover() {
    let kind = audit_last_edit(build_purchases(60), |chunk, network| {
        let [original, replacement] = [60, 59].map(|amount| build_increase(AssetId::CASH, amount));
        replace_command(chunk, network, &original, &replacement);
    });
    assert_eq!(
        kind,
        UnauthorisedDebit { member: MemberId(0), asset: AssetId::CASH, debit: 60, authorised: 59 }
    );
}

#[test]
fn detects_a_missing_or_unjustified_exclusion() {
    let edits: [(Edit<Vec<Exclusion>>, _); 3] = [
        (|exclusions| exclusions.clear(), MissingExclusion(MemberId(0))),
        (|exclusions| exclusions[0].shortfall += 1, UnjustifiedExclusion(MemberId(0))),
        (|exclusions| exclusions[0].round = 2, UnjustifiedExclusion(MemberId(0))),
    ];
    for (edit, expected) in edits {
        // The trades are new in one network, and wait in the other.
        for earlier_batch_count in 0..2 {
            let mut network = build_purchases(5);
            (0..earlier_batch_count).for_each(|_| network.run_batch());
            let kind =
                audit_last_edit(network, |chunk, _| edit(&mut chunk.get_report_mut().exclusions));
            assert_eq!(kind, expected);
        }
    }
}

/// Each member pays the next with what the previous pays it, and the first pays with nothing.
#[test]
fn detects_a_missing_exclusion_in_a_later_round_and_in_the_closing_round() {
    for (member_count, last_round) in [(4, 3), (21, 17)] {
        let mut network = Network::with_genesis(6, 3, member_count, 100, Parameters::default());
        for id in 0..member_count {
            let signer = Principal::Member(MemberId(id));
            network.execute(signer, &build_increase(BOND, 100));
            network.submit_row(signer, &format!("T{id}"), build_purchase(id + 1, BOND, 1, 10));
        }
        let kind = audit_last_edit(network, |chunk, _| {
            assert_eq!(chunk.get_report_mut().exclusions.pop().unwrap().round, last_round);
        });
        assert_eq!(kind, MissingExclusion(MemberId(member_count - 2)));
    }
}

#[test]
fn detects_a_roll_that_the_cover_does_not_justify() {
    for (cash_cap, expected) in
        [(10, CoveredTradeRolled(SMALL_TRADE)), (60, SurvivorTradeRolled(FIRST_TRADE))]
    {
        let kind = audit_last_edit(build_purchases(5), |chunk, network| {
            let [original, replacement] =
                [5, cash_cap].map(|amount| build_increase(AssetId::CASH, amount));
            replace_command(chunk, network, &original, &replacement);
            let exclusions = &mut chunk.get_report_mut().exclusions;
            exclusions[0].shortfall = (60 - cash_cap).into();
            exclusions.retain(|exclusion| exclusion.shortfall > 0);
        });
        assert_eq!(kind, expected);
    }
}

#[test]
fn detects_a_waiting_trade_that_a_later_cover_could_pay_for() {
    let mut network = build_purchases(5);
    network.run_batch();
    network.execute(BUYER, &build_increase(AssetId::CASH, 1));
    let kind = audit_last_edit(network, |chunk, network| {
        let [original, replacement] = [1, 5].map(|amount| build_increase(AssetId::CASH, amount));
        replace_command(chunk, network, &original, &replacement);
        chunk.get_report_mut().exclusions[0].shortfall = 50;
    });
    assert_eq!(kind, CoveredTradeRolled(SMALL_TRADE));
}

#[test]
fn covered_trade_may_roll_only_in_a_close_that_is_reported_as_unfinished() {
    let mut network = build_purchases(5);
    network.run_batch();
    let mut chunks = network.get_settled_chunks().to_vec();
    let chunk = chunks.last_mut().unwrap();
    let [original, replacement] = [5, 10].map(|amount| build_increase(AssetId::CASH, amount));
    replace_command(chunk, &network, &original, &replacement);
    chunk.get_report_mut().exclusions[0].shortfall = 50;
    chunk.get_call_mut(0).standing_cash_headroom = 10;
    let mut audit = |is_unfinished| {
        chunks.last_mut().unwrap().get_report_mut().is_unfinished = is_unfinished;
        audit_chunks(Auditor::new(&network.genesis), &chunks)
    };
    assert_eq!(audit(false).unwrap_err().kind, CoveredTradeRolled(SMALL_TRADE));
    assert_eq!(audit(true).unwrap().summary.unfinished_close_count, 1);
}

/// A purchase waits for `wait_count` batches, and an equal one follows. `command` then
/// provides the cover for one of them. Returns the audit of a close that settles the newer one.
fn audit_newer_trade_first(
    mut network: Network,
    (signer, command): (Principal, Command),
    wait_count: u64,
) -> Result<AuditReport, Violation> {
    network.submit_row(BUYER, "older", PURCHASE);
    (0..wait_count).for_each(|_| network.run_batch());
    network.submit_row(BUYER, "newer", PURCHASE);
    network.execute(signer, &command);
    network.run_batch();
    let newer = TradeNumber::new(BatchId(1 + wait_count), 0);
    let mut chunks = network.get_settled_chunks().to_vec();
    chunks.last_mut().unwrap().certify_edit(|statements, _| {
        for statement in &mut statements[..2] {
            assert!(statement.retried.contains(FIRST_TRADE), "the ledger settles the older trade");
            (statement.retried, statement.rolled) = Default::default();
            statement.extension.backlog.add_trade(newer, -1);
            statement.extension.backlog.add_trade(FIRST_TRADE, 1);
        }
    });
    audit_chunks(Auditor::new(&network.genesis), &chunks)
}

#[test]
fn detects_a_delivery_that_settles_in_place_of_an_older_one() {
    let mut network = Network::with_genesis(6, 3, 4, 100, Parameters::default());
    network.execute(BUYER, &build_increase(AssetId::CASH, 100));
    network.execute(SELLER, &build_increase(BOND, 1));
    let result = audit_newer_trade_first(network, (SELLER, build_increase(BOND, 4)), 1);
    let newer = TradeNumber::new(BatchId(2), 0);
    assert_eq!(result.unwrap_err().kind, OlderDeliveryRolled { older: FIRST_TRADE, newer });
}

#[test]
fn detects_a_purchase_that_takes_the_cash_of_an_overdue_one() {
    let audit = |wait_count| {
        let increase = (BUYER, build_increase(AssetId::CASH, 49));
        audit_newer_trade_first(build_network(6, 1), increase, wait_count)
    };
    assert_eq!(audit(5).unwrap().summary.settled, 1);
    assert_eq!(audit(6).unwrap_err().kind, OverdueTradeRolled(FIRST_TRADE));
}

#[test]
fn detects_a_roll_that_blames_a_covered_position() {
    let kind = audit_statement_edit(build_purchases(5), |it| {
        set_reasons(it, [CounterpartySecurities, OwnSecurities])
    });
    assert_eq!(kind, WrongBlocker(FIRST_TRADE));
}

#[test]
fn detects_a_readmission_while_that_is_disabled() {
    let mut network = build_purchases(10);
    let [original, replacement] = [true, false].map(|is_readmission_enabled| {
        Command::SetParameters(Parameters { is_readmission_enabled, ..Parameters::default() })
    });
    network.execute(Principal::Operator, &original);
    let kind = audit_last_edit(network, |chunk, network| {
        replace_command(chunk, network, &original, &replacement)
    });
    assert_eq!(kind, WrongReadmission(SMALL_TRADE));
}

#[test]
fn detects_a_wrong_count_in_the_report() {
    let edits: [(_, Edit<BatchCounts>); 10] = [
        ("trade_count", |counts| counts.trade_count += 1),
        ("retried_count", |counts| counts.retried_count += 1),
        ("settled_count", |counts| counts.settled_count += 1),
        ("rolled_count", |counts| counts.rolled_count += 1),
        ("cancelled_count", |counts| counts.cancelled_count += 1),
        ("transfer_count", |counts| counts.transfer_count += 1),
        ("excluded_count", |counts| counts.excluded_count += 1),
        ("backlog_count", |counts| counts.backlog_count += 1),
        ("value", |counts| counts.value += 1),
        ("settled_value", |counts| counts.settled_value += 1),
    ];
    for (field, edit) in edits {
        let kind = audit_last_edit(build_purchases(10), |chunk, _| {
            edit(&mut chunk.get_report_mut().counts)
        });
        assert_eq!(kind, WrongReport(field));
    }
}
