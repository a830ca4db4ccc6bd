//! Follows each member's default from its start to its end.

use std::collections::BTreeSet;

use kairn_protocol::{BatchResult, MemberId};

use super::CurrentSettlement;
use crate::{
    member_table::iter_member_ids,
    settlement::progress::{DatedBatch, DefaultRecord},
};

impl CurrentSettlement {
    /// `short_members` were excluded in the first round, and so not because of another's exclusion.
    pub(super) fn update_defaults(
        &mut self,
        result: &BatchResult,
        short_members: &BTreeSet<MemberId>,
    ) {
        let batch = DatedBatch { batch_id: result.batch_id, close_time_ms: result.close_time_ms };
        // A closed network's batches exclude nobody.
        let is_open = result.business_day.is_none_or(|day| day.is_open);
        for (member, state) in iter_member_ids().zip(&mut self.members) {
            let unresolved = state.last_default.as_mut().filter(|record| record.end.is_none());
            let (is_short, is_declared) =
                (short_members.contains(&member), self.book.is_defaulted(member));
            match unresolved {
                Some(record) if is_short => record.is_short = true,
                Some(record) if is_open => {
                    record.is_short = false;
                    record.end =
                        (!is_declared && !self.book.has_parked_fails(member)).then_some(batch);
                }
                None if is_short || is_declared => {
                    state.last_default = Some(DefaultRecord { start: batch, is_short, end: None })
                }
                _ => {}
            }
        }
    }

    pub fn list_defaults(&self) -> Vec<(MemberId, DefaultRecord)> {
        let members = iter_member_ids().zip(&self.members);
        members.filter_map(|(member, state)| Some((member, state.last_default?))).collect()
    }

    /// Returns the suspended members that have no balance.
    pub(super) fn list_empty_accounts(&self) -> Vec<MemberId> {
        let members = iter_member_ids().zip(self.members.iter().zip(&self.register.accounts));
        let empty = members.filter(|(_, (state, account))| {
            state.is_suspended && account.balances.iter().all(|(_, balance)| balance == 0)
        });
        empty.map(|(member, _)| member).collect()
    }
}
