//! The cash figures of the funding calls.

use super::{Backlog, FrozenBatch, edges::compute_worst_cases, frozen::iter_members};

/// What a batch may debit from one member's cash, with the trades that wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CashCall {
    /// The net of the batch's new trades and the backlog. A debit is negative.
    pub net: i128,
    /// With this much cover the member is not excluded for cash, unless a trade is withdrawn, or an
    /// earlier open batch settles a waiting trade.
    pub worst_case: u128,
    /// The most that any result can debit.
    pub gross_purchases: u128,
    /// Whether the member is a party to a new trade, a waiting one, or one of an earlier open batch.
    pub has_trades: bool,
}

/// Returns the call of each member of `batch`, which has just frozen. `earlier` are the frozen
/// batches that [`Backlog::apply`] has not yet been given: any of their trades may roll into `batch`.
pub fn compute_cash_calls(
    batch: &FrozenBatch,
    backlog: &Backlog,
    earlier: &[&FrozenBatch],
) -> Vec<CashCall> {
    let worst_cases = compute_worst_cases([&batch.edges, &backlog.edges], batch.member_count());
    let calls = iter_members(batch.member_count()).zip(worst_cases).map(|(member, worst_case)| {
        let (new, waiting) = (batch.edges.get_totals(member), backlog.edges.get_totals(member));
        let earlier = earlier.iter().map(|batch| batch.edges.get_totals(member));
        let earlier_purchases: u128 = earlier.clone().map(|it| it.purchases.unsigned_abs()).sum();
        let purchases = new.purchases + waiting.purchases;
        CashCall {
            net: new.sales + waiting.sales - purchases,
            worst_case: worst_case + earlier_purchases,
            gross_purchases: purchases.unsigned_abs() + earlier_purchases,
            has_trades: earlier.chain([new, waiting]).any(|totals| totals.trade_count > 0),
        }
    });
    calls.collect()
}
