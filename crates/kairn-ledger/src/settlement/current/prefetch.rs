//! Loads what a trade group changes, ahead of it.

use kairn_protocol::{prefetch_start, prefetch_value};

use super::CurrentSettlement;
use crate::{
    admitted::{Action, AdmittedCommand, Effect},
    lookahead::PrefetchStep,
};

impl CurrentSettlement {
    #[inline(always)]
    pub(super) fn prefetch_group(&self, command: &AdmittedCommand, step: PrefetchStep) {
        let Action::Decided(_, Effect::Rows(rows)) = &command.action else { return };
        match step {
            PrefetchStep::Pointees => {
                prefetch_value(&**rows);
                prefetch_start(&command.signed.payload);
            }
            PrefetchStep::Rows => {
                prefetch_start(&rows.accepted);
                prefetch_start(&rows.group.terms_rows);
                prefetch_start(&rows.changes);
            }
            PrefetchStep::Targets => {
                // The command before this one may admit a party.
                let counterparties = rows.iter_accepted().map(|it| it.row.terms.counterparty);
                for party in counterparties.chain([rows.submitter]) {
                    self.members.get(party.to_index()).inspect(|it| it.trade_hasher.prefetch_end());
                }
                rows.changes.iter().for_each(|change| self.book.prefetch_change(change));
            }
        }
    }
}
