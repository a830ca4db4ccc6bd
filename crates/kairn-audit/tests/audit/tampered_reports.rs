//! The checks of certified trades, bulk instructions and redemptions can fail.

use kairn_audit::ViolationKind::*;
use kairn_protocol::*;

use crate::{
    history::{audit_last_edit, audit_last_outcome},
    network::{BOND, BUYER, FIRST_TRADE, Network, build_purchase},
};

fn build_network() -> Network {
    let mut network = Network::default();
    network.submit_trades(MemberId(0), &[("T1", build_purchase(1, BOND, 5, 50))]);
    network
}

#[test]
fn detects_a_wrong_or_absent_digest_of_trades() {
    for digest in [None, Some(BlockHasher::default().compute_digest())] {
        let kind = audit_last_edit(build_network(), |chunk, _| {
            chunk.certify_edit(|statements, _| statements[0].extension.trades_digest = digest)
        });
        assert!(matches!(kind, WrongStatement { field: "trades_digest", .. }), "{kind:?}");
    }
}

#[test]
fn detects_a_bulk_instruction_that_skips_a_pending_trade() {
    use InstructionResult::{Applied, Skipped};
    let mut network = build_network();
    let trades = vec![FIRST_TRADE, TradeNumber(FIRST_TRADE.0 + 1)];
    let outcome =
        network.execute(BUYER, &Command::Instruct { instruction: Instruction::Hold, trades });
    assert_eq!(outcome, Outcome::Applied(Receipt::Instructions(vec![Applied, Skipped])));
    let kind =
        audit_last_outcome(network, Outcome::Applied(Receipt::Instructions(vec![Skipped; 2])));
    assert!(matches!(kind, WrongReceipt { .. }), "{kind:?}");
}

#[test]
fn detects_a_redemption_of_which_the_issuer_is_not_told() {
    let mut network = build_network();
    network.execute(BUYER, &Command::Withdraw(AssetAmount { asset: AssetId::CASH, amount: 1 }));
    let kind = audit_last_edit(network, |chunk, _| {
        chunk.records.remove(chunk.find_record(|event| matches!(event, Event::Redeemed { .. })));
    });
    assert!(matches!(kind, MissingEvent { event: "Redeemed", .. }), "{kind:?}");
}
