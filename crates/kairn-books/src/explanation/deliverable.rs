//! The parts of failed sales that the member's balances can deliver.

use kairn_protocol::{AssetId, Side, SplitRequest, compute_child_sizes, limits::MAX_SPLITS};
use rustc_hash::FxHashMap;

use super::BooksSnapshot;
use crate::{backlog::is_shortage, trade_table::TradeTable};

impl BooksSnapshot {
    /// Returns at most one split for each instrument: that of the oldest sale with `allows_partial` that rolled and
    /// exceeds the balance, for the balance that no sale can take whole. If both parties lack cover, the roll reason
    /// can name either.
    pub fn list_deliverable_splits(&self) -> Vec<SplitRequest> {
        let due_date = self.account.current.dates.get_due_date();
        let tables = self.backlog.iter_tables().filter(|table| table.get_summary().has_shortage);
        let sales = tables.chain(&self.tail).flat_map(|table| {
            let is_sale = move |index: &usize| {
                table.get_terms(*index).side == Side::Sell
                    && (table.get_roll_reason(*index).is_some_and(is_shortage)
                        || table.get_rows().get_settlement_date(*index) <= Some(due_date))
                    && self
                        .account
                        .find_parking_reason(self.member, &table.get_state(*index))
                        .is_none()
            };
            table.iter_indexes(|_| true).filter(is_sale).map(move |index| (table, index))
        });
        // The free balance, and the trades that can be split, oldest first.
        let mut instruments = FxHashMap::<AssetId, (u64, Vec<(&TradeTable, usize)>)>::default();
        for (table, index) in sales {
            let terms = table.get_terms(index);
            let (balance, candidates) = instruments
                .entry(terms.instrument)
                .or_insert_with(|| (self.account.balances.get(terms.instrument), Vec::new()));
            if terms.quantity <= *balance {
                *balance -= terms.quantity;
            } else if *balance > 0
                && table.get_roll_reason(index).is_some_and(is_shortage)
                && table.get_rows().get_optional_terms(index).is_some_and(|it| it.allows_partial)
            {
                candidates.push((table, index));
            }
        }
        let requests = instruments.into_values().filter_map(|(quantity, candidates)| {
            let mut trades =
                candidates.into_iter().map(|(table, index)| table.get_rows().get_trade(index));
            let trade = trades.find(|trade| {
                trade.link.is_none_or(|link| link.part < 2 * MAX_SPLITS - 1)
                    && compute_child_sizes((trade.terms.quantity, trade.terms.amount), quantity)
                        .is_ok()
            });
            Some(SplitRequest { trade: trade?.number, quantity })
        });
        let mut requests = Vec::from_iter(requests);
        requests.sort_by_key(|request| request.trade);
        requests
    }
}
