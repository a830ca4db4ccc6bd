//! Moves the unsettled trades and the marked ids into the book of rules 6.

use kairn_protocol::TradeInstruction;

use super::LegacyState;
use crate::{
    Auditor,
    current::{BookTrade, IdRecord, PartyRecord, TradeIdentity},
    parties::iter_member_ids,
};

fn build_record(hold_sequence: Option<u64>, has_cancel: bool) -> PartyRecord {
    let mut record = PartyRecord::default();
    if let Some(sequence) = hold_sequence {
        record.apply_instruction(TradeInstruction::Hold, sequence);
    }
    record.has_cancel = has_cancel;
    record
}

impl Auditor {
    /// Every frozen batch must have settled.
    pub(crate) fn migrate_trades(&mut self) {
        let LegacyState { pending, marked_ids, .. } = std::mem::take(&mut self.legacy);
        self.agreements.bound_saturated_values();
        self.book.outdated_members = iter_member_ids(self.accounts.len()).collect();
        self.book.migration_batch = self.collecting_batch;
        self.book.migrated_id_hasher = Some(pending.id_hasher.clone());
        for (member, id, mark, hold_sequence) in marked_ids.merge_marks() {
            let record = build_record(hold_sequence, mark.is_withdrawn);
            let id_record = IdRecord { record, needs_match: mark.was_rejected_in_recovery };
            self.book.id_records.entry(member).or_default().insert(id, id_record);
        }
        for earlier in pending.rolled.iter().chain(&pending.collecting) {
            let number = earlier.trade.number;
            let records = pending.instructions.get(&number).map(|it| {
                let get_hold =
                    |index: usize| it.has_hold[index].then_some(it.hold_sequences[index]);
                Box::new([0, 1].map(|index| build_record(get_hold(index), it.has_cancel[index])))
            });
            let identity = TradeIdentity::Migrated(earlier.id_hash);
            self.insert_trade(BookTrade {
                is_unmatched: pending.unmatched.contains_key(&number),
                records,
                age: Some(number.batch_id()),
                ..BookTrade::new(earlier.trade, earlier.submitter, identity)
            });
        }
    }
}
