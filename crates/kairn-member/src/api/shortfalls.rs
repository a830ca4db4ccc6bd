//! The member's shortfalls, with what only the directory says: suspensions, and readmission.

use kairn_protocol::{AssetId, RollReason, TradeNumber};

use super::names::find_withholding;
use crate::{Books, MemberNode};

pub(super) fn list_shortfalls(node: &MemberNode, books: &Books) -> Vec<(AssetId, u128)> {
    let directory = node.context().directory.get();
    let shortfalls = match directory.parameters().is_readmission_enabled {
        true => books.shortfalls().to_vec(),
        false => books.list_shortfalls_without_readmission(),
    };
    // Before rules 4, no statement ends the shortfall of trades that have left the batches.
    let has_uncovered_trade = || {
        books.iter_pending(TradeNumber(0)).any(|pending| {
            let instructions = books.get_instructions(pending.trade.number);
            pending.roll_reason.is_some_and(RollReason::is_own_shortage)
                && find_withholding(&directory, node.member_id(), &pending, &instructions).is_none()
        })
    };
    if shortfalls.is_empty() || has_uncovered_trade() { shortfalls } else { Vec::new() }
}
