//! `balances.csv`: each member's deposits, withdrawals and transfers, summed.

use hashbrown::HashMap;
use kairn_protocol::{AssetId, MemberId, Statement};
use rayon::prelude::*;

use super::{OutputError, TableWriter, names::Names};

/// By member. Sums wrap, because a later withdrawal or deposit may be booked before a batch is
/// complete. The final sums are exact.
pub(super) struct Balances(Vec<HashMap<AssetId, i64>>);

#[inline]
fn add_change(balances: &mut HashMap<AssetId, i64>, asset: AssetId, change: i64) {
    let balance = balances.entry(asset).or_default();
    *balance = balance.wrapping_add(change);
}

impl Balances {
    pub(super) fn new(member_count: usize) -> Self {
        Self(vec![HashMap::new(); member_count])
    }

    #[inline]
    pub(super) fn adjust_balance(&mut self, member: MemberId, asset: AssetId, change: i64) {
        add_change(&mut self.0[member.to_index()], asset, change);
    }

    /// `statements` has one item per member, in order.
    pub(super) fn book_transfers(&mut self, statements: &[Statement]) {
        self.0.par_iter_mut().zip(statements).with_min_len(32).for_each(|(balances, statement)| {
            statement.transfers.iter().for_each(|it| add_change(balances, it.asset, it.amount));
        });
    }

    pub(super) fn write_rows(
        &self,
        table: &mut TableWriter,
        names: &Names,
    ) -> Result<(), OutputError> {
        let sort_balances = |balances: &HashMap<AssetId, i64>| {
            let non_zero = balances.iter().filter(|(_, amount)| **amount != 0);
            let mut sorted: Vec<_> = non_zero.map(|(asset, amount)| (*asset, *amount)).collect();
            sorted.sort_unstable_by_key(|(asset, _)| *asset);
            sorted
        };
        let members: Vec<_> = self.0.par_iter().map(sort_balances).collect();
        for (member, balances) in (0..).map(MemberId).zip(members) {
            for (asset, amount) in balances {
                let row = table.push_name(names.get_bic(member));
                row.push_name(names.get_asset_name(asset)).push_integer(amount).end_row()?;
            }
        }
        Ok(())
    }
}
