//! From rules 6: lets `Admission` pass a `Settle` before it has that batch's [`FinalTotals`].
//!
//! Unless a removal of a member waits for them, the totals only free limits. An entry that stays within the limits without them has the same result with
//! them, so a replica whose own close has not finished keeps acknowledging trades.

use std::sync::Arc;

use kairn_protocol::{BatchId, Command, Principal};

use super::{Admission, intake::TradeIntake, terms::PAIR_QUOTA_DIVISOR};
use crate::{
    FinalTotals, PreparedEntry,
    member_table::iter_member_ids,
    prepare::{Payload, PreparedBody, PreparedCommand, RowTerms},
};

impl Admission {
    /// Returns the batch whose `Settle` was applied without [`PreparedEntry::set_final_totals`], until
    /// [`Self::apply_late_totals`]. No snapshot can be written meanwhile.
    pub fn get_late_batch(&self) -> Option<BatchId> {
        self.intake.as_ref()?.agreements.get_late_batch()
    }

    /// Gives the state that it would have with `totals` at their `Settle`. It ignores those of another batch.
    pub fn apply_late_totals(&mut self, totals: &FinalTotals) {
        if self.get_late_batch() == Some(totals.batch_id) {
            self.get_intake_mut().agreements.subtract_late_totals(totals);
            self.finish_removals(totals);
        }
    }

    /// Decides the removals that waited for `totals`, which the agreements already reflect.
    pub(super) fn finish_removals(&mut self, totals: &FinalTotals) {
        let Some(TradeIntake { agreements, .. }) = &self.intake else { return };
        for member in self.directory.list_due_removals(totals.batch_id) {
            let has_trades = iter_member_ids().take(self.directory.member_count()).any(|other| {
                agreements.count_pair_trades(member, other)
                    + agreements.count_pair_trades(other, member)
                    > 0
            });
            let is_removed = !has_trades && totals.empty_accounts.contains(&member);
            Arc::make_mut(&mut self.directory).finish_removal(member, is_removed);
        }
    }

    /// Returns whether the totals of [`Self::get_late_batch`] must be applied before `entry`.
    pub fn needs_late_totals(&self, entry: &PreparedEntry) -> bool {
        let (Some(intake), Some(batch_id)) = (&self.intake, self.get_late_batch()) else {
            return false;
        };
        if !self.directory.list_due_removals(batch_id).is_empty() {
            return true;
        }
        let commands = match &entry.body {
            PreparedBody::Commands(commands) => commands,
            PreparedBody::Freeze { .. } | PreparedBody::ReportDate(_) => return false,
            _ => return true,
        };
        let changes_limits = |command: &PreparedCommand| {
            use Command::{
                AdmitMembers, Approved, SetAgreements, SetDefaultAgreement, SetParameters,
            };
            matches!(
                command.get_command(),
                Some(
                    AdmitMembers(_)
                        | Approved(_)
                        | SetAgreements(_)
                        | SetDefaultAgreement(_)
                        | SetParameters(_)
                )
            )
        };
        let (agreements, member_count) = (&intake.agreements, self.directory.member_count());
        let quota = self.directory.parameters().max_pending_trades;
        // At worst, all rows of the entry are new trades of one pair.
        let rows = || commands.iter().flat_map(iter_rows);
        let (row_count, value) = rows()
            .fold((0, 0), |sum, (_, row)| (sum.0 + 1, row.terms.amount.saturating_add(sum.1)));
        commands.iter().any(changes_limits)
            || rows().any(|(signer, row)| {
                let (Principal::Member(submitter), counterparty) = (signer, row.terms.counterparty)
                else {
                    return false;
                };
                submitter.to_index().max(counterparty.to_index()) < member_count
                    && (agreements.count_pending_trades(submitter) + row_count >= quota
                        || agreements.count_pair_trades(submitter, counterparty) + row_count
                            >= quota.div_ceil(PAIR_QUOTA_DIVISOR)
                        || value == u64::MAX
                        || agreements.exceeds_limit(submitter, counterparty, value))
            })
    }
}

fn iter_rows(command: &PreparedCommand) -> impl Iterator<Item = (Principal, &RowTerms)> {
    let rows = match &command.payload {
        Ok(Payload::Rows(group)) => &group.terms_rows[..],
        _ => &[],
    };
    rows.iter().map(|row| (command.signed.signer, row))
}
