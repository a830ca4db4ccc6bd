//! Finds the children of split trades. The ledger has no id of a child, so only the books can.

use std::collections::BTreeSet;

use kairn_member::{BookedTrade, Books, books::FinalState};
use kairn_protocol::{BatchId, TradeDate, TradeId, TradeNumber};

use super::types::TradeState;

/// A trade of the books, with its state and the batch that ended it.
pub(super) type KnownState = (BookedTrade, TradeState, Option<BatchId>);

/// Returns the pending and the recently ended trades whose root has `trade_id`, of any date.
fn list_family(books: &Books, trade_id: &TradeId) -> Vec<KnownState> {
    let key = trade_id.compute_key();
    let (mut family, mut roots) = (Vec::new(), Vec::new());
    for late in books.list_late_trades(key) {
        let state = match late.state {
            FinalState::Settled => TradeState::Settled,
            FinalState::Cancelled => TradeState::Cancelled,
            FinalState::Split => TradeState::Split,
        };
        family.push((late.trade, state, Some(late.final_batch)));
        roots.extend(late.root);
    }
    for child in books.list_pending_children(key) {
        family.push((child.trade, TradeState::Pending, None));
        roots.extend(books.find_root(child.trade.number));
    }
    // The record of a root expires before those of its descendants.
    for root in roots.into_iter().filter(|root| books.find_pending(root.number).is_none()) {
        if family.iter().all(|(trade, ..)| trade.number != root.number) {
            family.push((root, TradeState::Split, None));
        }
    }
    family
}

/// Returns the trade with `trade_id` and `part`, if it is a child, was split, or ended late. Unless exactly one
/// fits, the error has their dates.
pub(super) fn find_in_family(
    books: &Books,
    (trade_id, part): (TradeId, Option<u16>),
    trade_date: Option<TradeDate>,
) -> Result<KnownState, BTreeSet<TradeDate>> {
    let mut trades = list_family(books, &trade_id);
    trades.retain(|(trade, ..)| {
        trade.link.map(|link| link.part) == part
            && trade_date.is_none_or(|date| date == trade.trade_date)
    });
    match trades[..] {
        [trade] => Ok(trade),
        _ => Err(trades.iter().map(|(trade, ..)| trade.trade_date).collect()),
    }
}

pub(super) fn list_child_ids(
    books: &Books,
    trade_id: &TradeId,
    parent: TradeNumber,
) -> Vec<String> {
    let mut children = list_family(books, trade_id);
    children.retain(|(trade, ..)| trade.link.is_some_and(|link| link.parent == parent));
    children.sort_by_key(|(trade, ..)| trade.number);
    children.iter().map(|(trade, ..)| trade.format_id()).collect()
}
