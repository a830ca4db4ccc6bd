//! The instruction records of trade ids that are not accepted yet.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{InstructionRecord, MemberId, TradeDate, TradeKey, limits::MAX_MARKED_IDS};
use serde::{Deserialize, Serialize};

type DatedId = (TradeDate, TradeKey);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::admission) struct IdRecord {
    /// A request to cancel withdraws the id: no trade of the member can have it.
    pub instructions: InstructionRecord,
    /// The member resubmitted the id after a loss of data, and its counterparty could not hold it yet.
    pub needs_match: bool,
}

/// No member's map is empty.
#[derive(Clone, Debug, Default)]
pub(in crate::admission) struct IdRecords(
    pub(super) BTreeMap<MemberId, Arc<BTreeMap<DatedId, IdRecord>>>,
);

impl IdRecords {
    #[inline(always)]
    pub fn get_record(&self, member: MemberId, id: DatedId) -> Option<&IdRecord> {
        if self.0.is_empty() { None } else { self.0.get(&member)?.get(&id) }
    }

    /// Returns `None` for a further id once `member` has [`MAX_MARKED_IDS`] records.
    pub fn get_or_insert_record(&mut self, member: MemberId, id: DatedId) -> Option<&mut IdRecord> {
        let records = Arc::make_mut(self.0.entry(member).or_default());
        (records.len() < MAX_MARKED_IDS || records.contains_key(&id))
            .then(|| records.entry(id).or_default())
    }

    /// Like [`Self::get_or_insert_record`], without the limit.
    pub fn insert_record(&mut self, member: MemberId, id: DatedId, record: IdRecord) {
        Arc::make_mut(self.0.entry(member).or_default()).insert(id, record);
    }

    #[inline]
    pub fn remove_record(&mut self, member: MemberId, id: DatedId) -> Option<IdRecord> {
        let records = self.0.get_mut(&member).filter(|records| records.contains_key(&id))?;
        let record = Arc::make_mut(records).remove(&id);
        if records.is_empty() {
            self.0.remove(&member);
        }
        record
    }

    /// Returns the ascending dates on which `member` has a record for `key`, and has not withdrawn it.
    pub fn list_dates(&self, member: MemberId, key: TradeKey) -> Vec<TradeDate> {
        let Some(records) = self.0.get(&member) else { return Vec::new() };
        let find_date = |first: u16| {
            records.range((TradeDate(first), TradeKey(0))..).next().map(|(id, _)| id.0)
        };
        let is_open = |date: &TradeDate| {
            records.get(&(*date, key)).is_some_and(|it| !it.instructions.is_cancel_requested())
        };
        std::iter::successors(find_date(0), |date| find_date(date.0.checked_add(1)?))
            .filter(is_open)
            .collect()
    }

    pub fn remove_dates_before(&mut self, floor: TradeDate) {
        self.0.retain(|_, records| {
            if records.first_key_value().is_some_and(|(id, _)| id.0 < floor) {
                *records = Arc::new(Arc::make_mut(records).split_off(&(floor, TradeKey(0))));
            }
            !records.is_empty()
        });
    }
}
