//! From rules 5: the ids of rejected rows whose rejection also affects a later submission.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{MemberId, TradeDate, TradeId, TradeKey, limits::MAX_MARKED_IDS};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum IdMark {
    /// The member withdrew it, so no trade of that member can have it.
    Withdrawn,
    /// The member resubmitted it after a loss of data, and its counterparty could not hold it yet.
    NeedsMatch,
}

type MemberMarks = BTreeMap<(TradeDate, TradeKey), IdMark>;

/// No member's map is empty, so a network without marks has no section for them in its snapshots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MarkedIds(BTreeMap<MemberId, Arc<MemberMarks>>);

impl MarkedIds {
    #[inline]
    pub fn get_mark(
        &self,
        member: MemberId,
        date: TradeDate,
        trade_id: &TradeId,
    ) -> Option<IdMark> {
        self.0.get(&member)?.get(&(date, trade_id.compute_key())).copied()
    }

    /// Does nothing for a further id of a member that has [`MAX_MARKED_IDS`].
    pub fn insert_mark(
        &mut self,
        member: MemberId,
        date: TradeDate,
        trade_id: &TradeId,
        mark: IdMark,
    ) {
        let marks = Arc::make_mut(self.0.entry(member).or_default());
        let key = (date, trade_id.compute_key());
        if marks.len() < MAX_MARKED_IDS || marks.contains_key(&key) {
            marks.insert(key, mark);
        }
    }

    pub fn remove_dates_before(&mut self, floor: TradeDate) {
        self.0.retain(|_, marks| {
            if marks.first_key_value().is_some_and(|((date, _), _)| *date < floor) {
                *marks = Arc::new(Arc::make_mut(marks).split_off(&(floor, TradeKey(0))));
            }
            !marks.is_empty()
        });
    }
}
