//! Deposits whose references are credited once.

use std::{collections::BTreeSet, sync::Arc};

use kairn_protocol::{Deposit, Event, Receipt, Rejection, TradeKey};

use super::{recording::Notices, register::Register};
use crate::admitted::BoundDeposit;

impl Register {
    pub fn credit_deposits(
        &mut self,
        deposits: &[Deposit],
        notices: &mut Notices,
    ) -> Result<(), Rejection> {
        let credits = self.deposit_assets(deposits)?.into_iter();
        notices.extend(credits.map(|(member, amounts)| (member, Event::Deposited(amounts))));
        Ok(())
    }

    /// Also returns the deposits that it credited. `uncredited` has the references that `Admission` has
    /// bound, and whose command exceeded a supply.
    pub fn credit_references(
        &mut self,
        rows: &[BoundDeposit],
        uncredited: &mut Arc<BTreeSet<TradeKey>>,
        notices: &mut Notices,
    ) -> Result<(Receipt, Vec<Deposit>), Rejection> {
        let (due, duplicates): (Vec<_>, Vec<_>) = (0..)
            .zip(rows)
            .partition(|(_, row)| row.is_new || uncredited.contains(&row.reference_key));
        let deposits: Vec<_> = due.iter().map(|(_, row)| row.deposit).collect();
        let result = self.credit_deposits(&deposits, notices);
        let uncredited = Arc::make_mut(uncredited);
        for (_, row) in due {
            match result {
                Ok(()) => uncredited.remove(&row.reference_key),
                Err(_) => uncredited.insert(row.reference_key),
            };
        }
        let duplicate_rows = duplicates.iter().map(|(index, _)| *index).collect();
        result.map(|()| (Receipt::Deposits { duplicate_rows }, deposits))
    }
}
