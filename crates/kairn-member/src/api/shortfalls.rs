//! The member's shortfalls, with what only the directory says: suspensions, and readmission.

use std::collections::BTreeMap;

use kairn_protocol::{AssetId, Holding, RollReason, Side, TradeNumber};

use super::names::find_withholding;
use crate::{Books, MemberNode, PendingTrade};

pub(super) fn list_shortfalls(node: &MemberNode, books: &Books) -> Vec<(AssetId, u128)> {
    let directory = node.context().directory.get();
    let shortfalls = match directory.parameters().is_readmission_enabled {
        true => books.shortfalls().to_vec(),
        false => books.list_shortfalls_without_readmission(),
    };
    // The status and the metrics call this, so the usual cases must not scan the backlog.
    let needs_scan =
        if shortfalls.is_empty() { books.has_uncovered_trades() } else { !books.has_rules_4() };
    if !needs_scan {
        return shortfalls;
    }
    let is_rolled = |it: &PendingTrade| it.trade.number.batch_id() <= books.settled_batch();
    let mut uncovered =
        books.iter_pending(TradeNumber(0)).take_while(is_rolled).filter(|pending| {
            pending.roll_reason.is_some_and(RollReason::is_own_shortage) && {
                let instructions = books.get_instructions(pending.trade.number);
                find_withholding(&directory, node.member_id(), pending, &instructions).is_none()
            }
        });
    if !shortfalls.is_empty() {
        // Before rules 4, no statement ends the shortfall of trades that have left the batches.
        return if uncovered.next().is_some() { shortfalls } else { Vec::new() };
    }
    // Their net is covered, and yet they rolled. So a counterparty is short too, and no receipt counts.
    let mut debits = BTreeMap::<_, u128>::new();
    for terms in uncovered.map(|pending| pending.trade.terms) {
        let (asset, debit) = match terms.side {
            Side::Buy => (AssetId::CASH, terms.amount),
            Side::Sell => (terms.instrument, terms.quantity),
        };
        *debits.entry(asset).or_default() += u128::from(debit);
    }
    if !debits.is_empty() {
        for Holding { asset, balance, .. } in books.compute_holdings() {
            debits.entry(asset).and_modify(|debit| *debit = debit.saturating_sub(balance.into()));
        }
    }
    debits.into_iter().filter(|(_, shortfall)| *shortfall > 0).collect()
}
