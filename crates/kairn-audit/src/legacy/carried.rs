//! Checks which rolled trades a batch carries, from rules 4.
//!
//! The ledger lists changes and keeps running totals. The auditor finds the carried trades and nets
//! them again for every batch.

use kairn_protocol::{CarriedTotals, CarriedTrades, MemberId, Trade, TradeNumber, TradeNumberSet};

use super::pending_trade::PendingTrade;
use crate::{Auditor, account::net_trades};

impl Auditor {
    pub(crate) fn is_backlog_carried(&self) -> bool {
        self.legacy.pending.frozen.iter().any(|batch| batch.is_carrying())
            || self.legacy.closed.as_ref().is_some_and(|closed| closed.is_carrying())
    }

    /// Moves every rolled trade that is not withheld out of the rolled trades.
    pub(crate) fn take_carried_trades(&mut self) -> Vec<PendingTrade> {
        let eligible =
            self.legacy.pending.rolled.iter().filter(|pending| !self.is_withheld(pending));
        let numbers: Vec<_> = eligible.map(|pending| pending.trade.number).collect();
        self.legacy.pending.rolled.take_trades(&numbers).expect("each trade was found")
    }
}

/// Replaces `announced` with the numbers of `carried`, and returns what the funding call of `member`
/// must say about that. Both are in ascending order.
pub(crate) fn announce_carried_trades(
    member: MemberId,
    announced: &mut Vec<TradeNumber>,
    carried: &[Trade],
) -> (TradeNumberSet, Option<CarriedTrades>) {
    let previous = std::mem::replace(announced, carried.iter().map(|it| it.number).collect());
    let withdrawn = subtract_numbers(&previous, announced);
    let totals =
        CarriedTotals::from_positions(carried.len() as u64, net_trades(member, carried.iter()));
    let is_carrying = !carried.is_empty() || !withdrawn.is_empty();
    (
        subtract_numbers(announced, &previous),
        is_carrying.then_some(CarriedTrades { withdrawn, totals }),
    )
}

fn subtract_numbers(numbers: &[TradeNumber], subtracted: &[TradeNumber]) -> TradeNumberSet {
    let mut subtracted = subtracted.iter().peekable();
    let kept = numbers.iter().filter(|number| {
        while subtracted.next_if(|other| other < number).is_some() {}
        subtracted.next_if_eq(number).is_none()
    });
    kept.copied().collect()
}
