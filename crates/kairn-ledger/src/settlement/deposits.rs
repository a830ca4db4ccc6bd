//! Deposits whose references are credited once.

use std::sync::Arc;

use kairn_protocol::{Deposit, Event, Receipt, Rejection};

use super::{Settlement, commands::Notices};
use crate::admitted::BoundDeposit;

impl Settlement {
    pub(super) fn credit_deposits(
        &mut self,
        deposits: &[Deposit],
        notices: &mut Notices,
    ) -> Result<(), Rejection> {
        let credits = self.register.deposit_assets(deposits)?.into_iter();
        deposits.iter().for_each(|it| self.record_cover_change(it.member, it.asset));
        notices.extend(credits.map(|(member, amounts)| (member, Event::Deposited(amounts))));
        Ok(())
    }

    pub(super) fn credit_references(
        &mut self,
        rows: &[BoundDeposit],
        notices: &mut Notices,
    ) -> Result<Receipt, Rejection> {
        let (due, duplicates): (Vec<_>, Vec<_>) = (0..).zip(rows).partition(|(_, row)| {
            row.is_new || self.uncredited_references.contains(&row.reference_key)
        });
        let deposits: Vec<_> = due.iter().map(|(_, row)| row.deposit).collect();
        let result = self.credit_deposits(&deposits, notices);
        let uncredited = Arc::make_mut(&mut self.uncredited_references);
        for (_, row) in due {
            match result {
                Ok(()) => uncredited.remove(&row.reference_key),
                Err(_) => uncredited.insert(row.reference_key),
            };
        }
        result.map(|()| Receipt::Deposits {
            duplicate_rows: duplicates.iter().map(|(index, _)| *index).collect(),
        })
    }
}
