//! Defaults and removals: what the ledger applies and records, and what the audit detects.

use kairn_audit::{Auditor, ViolationKind::InvalidCommand};
use kairn_ledger::{SignatureCheck, prepare_entry};
use kairn_protocol::{Principal::Operator, *};

use crate::{
    history::audit_chunks,
    network::{BANK, BOND, BUYER, EQUITY, Network, SELLER},
    quorum::{DONE, assert_invalid, check_audit},
    rules_6::{PURCHASE, build_increase, build_instruction, build_network, build_row},
};

const DEFAULTER: MemberId = MemberId(0);
const DECLARE: Command = Command::DeclareDefault { member: DEFAULTER };
const REMOVE: Command = Command::RemoveMember { member: DEFAULTER };

fn set_suspended(network: &mut Network, is_suspended: bool) -> Outcome {
    network.execute(Operator, &Command::SetSuspended { member: DEFAULTER, is_suspended })
}

fn withdraw_asset(network: &mut Network, asset: AssetId, amount: u64) -> Outcome {
    network.execute(BUYER, &Command::Withdraw(AssetAmount { asset, amount }))
}

fn cancel_trade(network: &mut Network, party: Principal, trade_id: &str) -> InstructionOutcome {
    match network.execute(party, &build_instruction(trade_id, TradeInstruction::Cancel)) {
        Outcome::Applied(Receipt::InstructionOutcomes(outcomes)) => outcomes[0],
        outcome => panic!("{outcome:?}"),
    }
}

fn submit_purchase(network: &mut Network, trade_id: &str) {
    network.submit_rows(BUYER, 0, &[build_row(trade_id, PURCHASE)]);
}

fn is_removed(network: &Network) -> bool {
    network.ledger.admission().directory().standings().removed.contains(&DEFAULTER)
}

/// Returns the first batch of each member's last default, and the batch in which it ended.
fn list_defaults(network: &Network) -> Vec<(u16, u64, Option<u64>)> {
    let defaults = network.ledger.settlement().list_defaults().into_iter();
    defaults.map(|(id, it)| (id.0, it.start.batch_id.0, it.end.map(|end| end.batch_id.0))).collect()
}

#[test]
fn only_a_declared_default_lets_the_counterparty_cancel_alone() {
    use InstructionOutcome::{Applied, Cancelled};
    let mut network = build_network(6, 0);
    ["A", "B", "C"].into_iter().for_each(|id| submit_purchase(&mut network, id));
    network.run_batch();
    set_suspended(&mut network, true);
    assert!(matches!(cancel_trade(&mut network, SELLER, "A"), Applied(_)));
    assert_eq!(withdraw_asset(&mut network, BOND, 1), DONE);

    assert_eq!(network.execute(Operator, &DECLARE), DONE);
    assert_invalid(withdraw_asset(&mut network, BOND, 1), "in default");
    assert!(matches!(cancel_trade(&mut network, SELLER, "A"), Cancelled(_)));
    assert!(matches!(cancel_trade(&mut network, BUYER, "B"), Applied(_)));
    let stranger = Principal::Member(MemberId(2));
    assert_eq!(cancel_trade(&mut network, stranger, "C"), InstructionOutcome::Recorded);
    network.run_batch();
    network.run_batch();
    assert_eq!(network.ledger.settlement().pending_trade_count(), 2);

    set_suspended(&mut network, false);
    assert!(matches!(cancel_trade(&mut network, SELLER, "C"), Applied(_)));
    assert_eq!(withdraw_asset(&mut network, BOND, 1), DONE);
    check_audit(&mut network);
}

#[test]
fn reserved_debit_settles_after_the_declaration() {
    let mut network = build_network(6, 100);
    submit_purchase(&mut network, "A");
    network.freeze_batch();
    network.close_funding();
    network.execute(Operator, &DECLARE);
    assert_eq!(cancel_trade(&mut network, SELLER, "A"), InstructionOutcome::Reserved);
    network.settle_batch();
    assert_eq!(network.ledger.settlement().settled_trade_count(), 1);
    check_audit(&mut network);
}

#[test]
fn audit_detects_a_withdrawal_in_default() {
    let mut network = build_network(6, 0);
    network.execute(Operator, &DECLARE);
    withdraw_asset(&mut network, BOND, 1);
    network.run_batch();
    let mut chunks = network.get_settled_chunks().to_vec();
    chunks[0].get_command_mut(|it| matches!(it, Command::Withdraw(_))).outcome = DONE;
    let violation = audit_chunks(Auditor::new(&network.genesis), &chunks).err().unwrap();
    assert!(matches!(violation.kind, InvalidCommand { signer: BUYER, .. }), "{violation:?}");
}

/// The member has only cash, and is suspended after its trade "A".
fn prepare_removal() -> Network {
    let mut network = build_network(6, 0);
    assert_invalid(network.execute(Operator, &REMOVE), "not suspended");
    submit_purchase(&mut network, "A");
    [BOND, EQUITY]
        .into_iter()
        .for_each(|it| assert_eq!(withdraw_asset(&mut network, it, 100), DONE));
    set_suspended(&mut network, true);
    network
}

fn try_removal(network: &mut Network) -> bool {
    assert_eq!(network.execute(Operator, &REMOVE), DONE);
    network.run_batch();
    is_removed(network)
}

#[test]
fn member_is_removed_only_without_a_balance_and_a_pending_trade() {
    let deposit =
        Command::Deposit(vec![Deposit { member: DEFAULTER, asset: AssetId::CASH, amount: 1 }]);
    let mut network = prepare_removal();
    withdraw_asset(&mut network, AssetId::CASH, 100);
    assert!(!try_removal(&mut network), "a trade is pending");
    assert_eq!(network.execute(BANK, &deposit), DONE);
    [BUYER, SELLER].into_iter().for_each(|party| _ = cancel_trade(&mut network, party, "A"));
    network.run_batch();
    assert!(!try_removal(&mut network), "it has a balance");

    // The balance that counts is that at the close of funding.
    network.execute(Operator, &REMOVE);
    assert_invalid(network.execute(BANK, &deposit), "removed");
    network.freeze_batch();
    network.close_funding();
    withdraw_asset(&mut network, AssetId::CASH, 1);
    network.settle_batch();
    assert!(!is_removed(&network));

    // A request after the close waits for the next batch, which sees the deposit between them.
    network.freeze_batch();
    network.close_funding();
    assert_eq!(network.execute(BANK, &deposit), DONE);
    network.execute(Operator, &REMOVE);
    network.settle_batch();
    network.run_batch();
    assert!(!is_removed(&network));

    withdraw_asset(&mut network, AssetId::CASH, 1);
    assert!(try_removal(&mut network));
    assert_invalid(network.execute(BUYER, &Command::ReportReady), "not known");
    assert_invalid(network.execute(BANK, &deposit), "removed");
    assert_invalid(set_suspended(&mut network, false), "removed");
    check_audit(&mut network);
}

#[test]
fn admission_with_late_totals_waits_for_them_before_it_uses_a_removal_or_an_approved_command() {
    for is_removal in [true, false] {
        let mut network = prepare_removal();
        withdraw_asset(&mut network, AssetId::CASH, 100);
        [BUYER, SELLER].into_iter().for_each(|party| _ = cancel_trade(&mut network, party, "A"));
        network.run_batch();
        if is_removal {
            network.execute(Operator, &REMOVE);
        }
        network.freeze_batch();
        network.close_funding();
        let mut late = network.ledger.admission().clone();
        let directory = late.directory().clone();
        let prepare = |entry| prepare_entry(entry, &directory, SignatureCheck::Verify);
        let settle = prepare(network.ledger.build_settle_entry().unwrap());
        late.apply(network.ledger.log_index() + 1, settle, &[], |_| Err(())).unwrap();
        let needs_totals = |command: &Command| {
            late.needs_late_totals(&prepare(Entry::Commands(vec![
                network.sign_command(Operator, 1, command),
            ])))
        };
        assert_eq!(needs_totals(&Command::RewindClock), is_removal);
        let (command, approvals) = Default::default();
        assert!(needs_totals(&Command::Approved(ApprovedCommand {
            version: 1,
            command,
            approvals
        })));

        late.apply_late_totals(&network.ledger.settlement().get_final_totals().unwrap());
        network.settle_batch();
        assert_eq!(is_removed(&network), is_removal);
        let [mut actual, mut expected] = [Vec::new(), Vec::new()];
        late.write_snapshot(&mut actual).unwrap();
        network.ledger.admission().write_snapshot(&mut expected).unwrap();
        assert!(actual == expected);
    }
}

#[test]
fn each_default_keeps_its_own_start_and_ends_only_with_its_own_trades() {
    let mut network = build_network(6, 0);
    submit_purchase(&mut network, "A");
    network.run_batch();
    // The first default's victim fails too, with a sale to member 2.
    let sale =
        TradeTerms { side: Side::Sell, counterparty: MemberId(2), instrument: EQUITY, ..PURCHASE };
    network.execute(Principal::Member(MemberId(2)), &build_increase(AssetId::CASH, 100));
    network.submit_rows(SELLER, 0, &[build_row("B", sale)]);
    network.run_batch();
    assert_eq!(list_defaults(&network), [(0, 1, None), (1, 2, None)]);

    set_suspended(&mut network, true);
    network.execute(SELLER, &build_increase(EQUITY, 100));
    network.run_batch();
    assert_eq!(list_defaults(&network), [(0, 1, None), (1, 2, Some(3))]);

    set_suspended(&mut network, false);
    network.execute(BUYER, &build_instruction("A", TradeInstruction::Hold));
    (0..70).for_each(|_| network.run_batch());
    assert_eq!(list_defaults(&network)[0], (0, 1, None));
    [BUYER, SELLER].into_iter().for_each(|party| _ = cancel_trade(&mut network, party, "A"));
    network.run_batch();
    assert_eq!(list_defaults(&network)[0], (0, 1, Some(74)));
    check_audit(&mut network);
}
