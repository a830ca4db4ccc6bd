//! Each check of the carried trades can fail.

use kairn_audit::{Auditor, ViolationKind, ViolationKind::*};
use kairn_protocol::*;

use crate::{
    history::{Chunk, audit_chunks, audit_last_edit},
    network::{BOND, Network, build_purchase},
};

const BUYER: MemberId = MemberId(0);
const UNPAYABLE: TradeNumber = TradeNumber::new(BatchId(1), 0);
const COVERED: TradeNumber = TradeNumber::new(BatchId(1), 1);
const HELD: TradeNumber = TradeNumber::new(BatchId(1), 2);
const OF_SURVIVORS: TradeNumber = TradeNumber::new(BatchId(1), 3);

/// All four trades wait for two batches. The edited third carries `UNPAYABLE` without listing it,
/// withdraws `HELD`, and settles the other two.
fn audit_edit(edit: impl FnOnce(&mut Chunk)) -> ViolationKind {
    let mut network = Network::default();
    for (trade_id, amount) in [("unpayable", 5000), ("covered", 10), ("held", 10)] {
        network.submit_trades(BUYER, &[(trade_id, build_purchase(1, BOND, 1, amount))]);
    }
    network.submit_trades(MemberId(2), &[("of survivors", build_purchase(3, BOND, 2, 20))]);
    (0..2).for_each(|_| network.run_batch());
    network.execute(Principal::Member(BUYER), &Command::Hold { trade: HELD });
    let caps = [AssetId::CASH, BOND].map(|asset| AssetAmount { asset, amount: 50 });
    for member in (0..4).map(MemberId) {
        network.execute(Principal::Member(member), &Command::Authorise(caps.to_vec()));
    }
    audit_last_edit(network, |chunk, _| edit(chunk))
}

fn get_carried_mut(chunk: &mut Chunk) -> &mut CarriedTrades {
    chunk.get_call_mut(0).carried.as_mut().unwrap()
}

/// Makes the statements of two members say that their only settled trade still waits.
fn undo_settlement(chunk: &mut Chunk, first_member: usize) {
    chunk.certify_edit(|statements, _| {
        for statement in &mut statements[first_member..][..2] {
            (statement.retried, statement.transfers) = Default::default();
            (statement.balances, statement.standing_draws) = Default::default();
        }
    });
}

#[test]
fn detects_a_wrong_summary_of_the_carried_trades() {
    let edits: [fn(&mut Chunk); 6] = [
        |chunk| chunk.get_call_mut(0).carried = None,
        |chunk| get_carried_mut(chunk).totals.trade_count += 1,
        |chunk| get_carried_mut(chunk).totals.cash += 1,
        |chunk| get_carried_mut(chunk).totals.checksum[0] ^= 1,
        |chunk| get_carried_mut(chunk).withdrawn = TradeNumberSet::default(),
        |chunk| get_carried_mut(chunk).withdrawn = [UNPAYABLE, HELD].into_iter().collect(),
    ];
    for edit in edits {
        assert_eq!(audit_edit(edit), WrongFundingCall { member: BUYER, field: "carried" });
    }
    let kind = audit_edit(|chunk| chunk.get_call_mut(0).retried.push(UNPAYABLE));
    assert_eq!(kind, WrongFundingCall { member: BUYER, field: "retried" });
}

#[test]
fn detects_a_covered_trade_that_was_left_waiting() {
    assert_eq!(audit_edit(|chunk| undo_settlement(chunk, 0)), CoveredTradeRolled(COVERED));
    assert_eq!(audit_edit(|chunk| undo_settlement(chunk, 2)), SurvivorTradeRolled(OF_SURVIVORS));
}

/// The ledger's limit does not count a carried trade that was held after the `Freeze`.
#[test]
fn covered_trade_may_wait_exactly_when_the_ledger_reached_its_visit_limit() {
    let visit_limit = (1 << 22) + 4 * 2;
    for visit_count in [visit_limit - 1, visit_limit] {
        let mut network = Network::default();
        for (trade_id, amount) in [("held", 5000), ("covered", 10), ("unpayable", 5000)] {
            network.submit_trades(BUYER, &[(trade_id, build_purchase(1, BOND, 1, amount))]);
        }
        (0..2).for_each(|_| network.run_batch());
        let caps = [AssetId::CASH, BOND].map(|asset| AssetAmount { asset, amount: 50 });
        for member in (0..2).map(MemberId) {
            network.execute(Principal::Member(member), &Command::Authorise(caps.to_vec()));
        }
        network.freeze_batch();
        let trade = TradeNumber::new(BatchId(1), 0);
        network.execute(Principal::Member(BUYER), &Command::Hold { trade });
        network.close_funding();
        network.settle_batch();

        let mut chunks = network.get_settled_chunks().to_vec();
        let chunk = chunks.last_mut().unwrap();
        chunk.certify_edit(|statements, _| {
            for statement in &mut statements[..2] {
                statement.retried = statement.retried.iter().filter(|it| *it != COVERED).collect();
                (statement.transfers, statement.balances, statement.standing_draws) =
                    Default::default();
            }
        });
        chunk.get_report_mut().counts.readmission_trade_visits = visit_count;
        // The edit also falsifies the summaries of the backlog, which are checked later.
        let kind = audit_chunks(Auditor::new(&network.genesis), &chunks).unwrap_err().kind;
        let expected = match visit_count < visit_limit {
            true => CoveredTradeRolled(COVERED),
            false => WrongStatement { member: BUYER, field: "backlog" },
        };
        assert_eq!(kind, expected);
    }
}

#[test]
fn detects_an_exclusion_without_its_shortfall() {
    let kind = audit_edit(|chunk| {
        undo_settlement(chunk, 2);
        let exclusions = &mut chunk.get_report_mut().exclusions;
        exclusions.push(Exclusion { member: MemberId(2), ..exclusions[0] });
    });
    assert_eq!(kind, UnjustifiedExclusion(MemberId(2)));
    let edits: [fn(&mut Exclusion); 3] =
        [|it| it.shortfall += 1, |it| it.asset = BOND, |it| it.round = 17];
    for edit in edits {
        let kind = audit_edit(|chunk| edit(&mut chunk.get_report_mut().exclusions[0]));
        assert_eq!(kind, UnjustifiedExclusion(BUYER));
    }
}

#[test]
fn detects_a_statement_that_lists_other_trades() {
    let kind = audit_edit(|chunk| {
        chunk.certify_edit(|statements, _| statements[0].retried.push(HELD));
    });
    assert_eq!(kind, WrongStatement { member: BUYER, field: "retried" });
    let kind = audit_edit(|chunk| {
        chunk.certify_edit(|statements, _| {
            statements[0].retried = [UNPAYABLE, COVERED].into_iter().collect();
            statements[0].rolled.push((RollReason::OwnCash, [UNPAYABLE].into_iter().collect()));
        });
    });
    assert_eq!(kind, PartiesDisagree(UNPAYABLE));
}

#[test]
fn detects_a_wrong_summary_of_the_backlog() {
    let kind = audit_edit(|chunk| {
        chunk.certify_edit(|statements, _| statements[0].extension.backlog.add_trade(HELD, -1))
    });
    assert_eq!(kind, WrongStatement { member: BUYER, field: "backlog" });
}
