//! Copies of waiting rows at the member's other node.
//!
//! A copy must go when the ledger answers its row, or a takeover could get a trade accepted that was reported rejected.
//! The member's stream removes it, as it removes a row from before a restart. So each copy names the first sequence
//! that can answer it, and a node takes it only if it cannot have missed that answer.

use std::{collections::BTreeSet, ops::Bound};

use kairn_protocol::{
    CommandStream, LogIndex, NodeEpoch, RequestVersion, RowGroup, limits::MAX_GROUP_TRADES,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{OutboxState, Phase, UNKNOWN_SEQUENCE, fix_version};
use crate::{
    copy_state::CopyState,
    record::StoredRow,
    row::{IdHash, NewRow, list_group_rows},
    row_table::{RowHandle, RowPhase},
};

/// Rows for the other node, oldest first.
#[derive(Default)]
pub struct RowCopies {
    rows: Vec<(RowHandle, StoredRow)>,
    cursor: LogIndex,
    previous_epoch: NodeEpoch,
    has_more: bool,
}

impl RowCopies {
    /// Returns the last row if further ones follow.
    pub fn get_continuation(&self) -> Option<RowHandle> {
        self.rows.last().filter(|_| self.has_more).map(|(handle, _)| *handle)
    }

    pub fn pack_rows(&self) -> PackedCopies {
        let get_key = |(_, it): &(_, StoredRow)| (it.row.trade.trade_date, it.first_sequence);
        let runs = self.rows.chunk_by(|left, right| get_key(left) == get_key(right));
        let groups = runs.flat_map(|rows| rows.chunks(MAX_GROUP_TRADES)).map(|rows| {
            let (trade_date, first_sequence) = get_key(&rows[0]);
            let rows =
                Vec::from_iter(rows.iter().map(|(_, it)| {
                    it.row.to_terms_row(fix_version(it.version, self.previous_epoch))
                }));
            (first_sequence, RowGroup::pack(trade_date, 0, rows.iter()))
        });
        PackedCopies { groups: groups.collect(), cursor: self.cursor }
    }
}

/// [`RowCopies`] in a message.
#[derive(Default, Serialize, Deserialize)]
pub struct PackedCopies {
    groups: Vec<(u64, RowGroup)>,
    cursor: LogIndex,
}

impl PackedCopies {
    /// Returns `None` if a row is malformed.
    pub fn unpack_rows(&self) -> Option<ReceivedCopies> {
        let rows = self.groups.iter().flat_map(|&(first_sequence, ref group)| {
            list_group_rows(group).map(move |row| {
                let (row, version) = row?.ok()?;
                let id_hash = IdHash::from_id(&row.trade.trade_id);
                Some((id_hash, StoredRow { row, version, first_sequence }))
            })
        });
        Some(ReceivedCopies { rows: rows.collect::<Option<_>>()?, cursor: self.cursor })
    }
}

pub struct ReceivedCopies {
    rows: Vec<(IdHash, StoredRow)>,
    /// The sender's stream has answered none of the rows up to this index.
    cursor: LogIndex,
}

impl OutboxState {
    /// Starts to track which rows the other node lacks.
    pub fn enable_copies(&mut self) {
        self.copies.uncopied = Some(BTreeSet::new());
        self.forget_copies();
    }

    /// Notes that the member's stream may be read from after the group with `sequence`.
    pub fn skip_groups(&mut self, sequence: u64) {
        self.copies.record_other_group(sequence);
    }

    /// Takes every row for one that the other node lacks.
    pub fn forget_copies(&mut self) {
        if let Some(uncopied) = &mut self.copies.uncopied {
            *uncopied = self.rows.list_handles().into_iter().collect();
        }
    }

    pub fn has_row(&self, row: &NewRow) -> bool {
        self.rows.find_equal_row(IdHash::from_id(&row.trade.trade_id), row).is_some()
    }

    /// Returns whether the other node has `row`, or the ledger has answered it.
    pub fn is_copied(&self, row: &NewRow) -> bool {
        self.copies.uncopied.as_ref().is_some_and(|uncopied| {
            uncopied.is_empty()
                || (self.rows.find_equal_row(IdHash::from_id(&row.trade.trade_id), row))
                    .is_none_or(|handle| !uncopied.contains(&handle))
        })
    }

    /// Returns up to `max_count` rows that the other node lacks, after `last_handle` and below `end_serial`. The member's
    /// active epoch is at least `known_epoch`.
    pub fn list_copies(
        &self,
        (last_handle, end_serial): (Option<RowHandle>, u64),
        max_count: usize,
        known_epoch: NodeEpoch,
    ) -> RowCopies {
        let range = (last_handle.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let handles = self.copies.uncopied.iter().flat_map(|uncopied| uncopied.range(range));
        let rows = (handles.take_while(|handle| handle.serial < end_serial))
            .filter_map(|&handle| Some((handle, self.rows.get_row(handle)?)))
            .filter(|(_, row)| row.phase != RowPhase::Expired)
            // The active node has the rows of its own epoch.
            .filter(|(_, row)| {
                !matches!(self.phase, Phase::Inactive)
                    || row.first_sequence <= known_epoch.claim_sequence()
            });
        let rows = Vec::from_iter(rows.take(max_count));
        let is_sending = matches!(self.phase, Phase::Active(_)) && self.takeover_index.is_none();
        let mut group_sequences = FxHashMap::default();
        if rows.iter().any(|(_, row)| row.phase == RowPhase::Signed) {
            let serials = rows[0].0.serial..=rows[rows.len() - 1].0.serial;
            for group in &self.groups.open {
                let handles = group.rows.iter().filter(|it| serials.contains(&it.0.serial));
                group_sequences.extend(handles.map(|it| (it.0.serial, group.sequence)));
            }
        }
        let has_more = rows.len() == max_count;
        let rows = rows.into_iter().map(|(handle, queued)| {
            let first_sequence = match queued.first_sequence {
                UNKNOWN_SEQUENCE => known_epoch.next().claim_sequence(),
                _ if is_sending => {
                    *group_sequences.get(&handle.serial).unwrap_or(&self.groups.next_sequence)
                }
                first_sequence => first_sequence,
            };
            let (row, version) = (queued.row.clone(), queued.version);
            (handle, StoredRow { row, version, first_sequence })
        });
        RowCopies {
            rows: rows.collect(),
            cursor: self.cursor,
            previous_epoch: self.previous_epoch,
            has_more,
        }
    }

    /// Takes the other node's result of [`Self::add_copies`] for `copies`.
    pub fn confirm_copies(&mut self, copies: &RowCopies, is_stored: &[bool]) {
        for ((handle, copy), _) in copies.rows.iter().zip(is_stored).filter(|it| *it.1) {
            if self.rows.get_row(*handle).is_some_and(|row| row.version == copy.version) {
                self.copies.remove_row(*handle);
            }
        }
    }

    /// Takes rows of the other node, up to a total of `max_row_count`. Returns, for each, whether the outbox now has it.
    /// An active node sends them.
    pub fn add_copies(
        &mut self,
        ReceivedCopies { rows, cursor }: ReceivedCopies,
        max_row_count: usize,
        now: Instant,
    ) -> Vec<bool> {
        let add_copy = |(id_hash, copy): (IdHash, StoredRow)| {
            let origin = self.decide_copy(id_hash, &copy, cursor);
            let Some(origin) = origin.filter(|_| self.count_rows() < max_row_count) else {
                return false;
            };
            if let Some(handle) = self.add_row((id_hash, copy.row), origin, None) {
                self.copies.remove_row(handle);
                if matches!(self.phase, Phase::Active(_)) {
                    self.unchecked_rows.push_back(handle);
                    self.scheduler.push_new_row(handle, now);
                }
            }
            true
        };
        rows.into_iter().map(add_copy).collect()
    }

    /// Returns the version and the first sequence that `copy` gets here, or `None` if it may have an answer that this node
    /// will not read.
    fn decide_copy(
        &self,
        id_hash: IdHash,
        copy: &StoredRow,
        sender_cursor: LogIndex,
    ) -> Option<(RequestVersion, u64)> {
        let CopyState { last_other_group, claim: (claim_index, claim_position), .. } = self.copies;
        match self.phase {
            Phase::Inactive => {
                let last_group = last_other_group.max(self.get_last_own_group());
                let is_unanswered = copy.first_sequence > last_group
                    || self.rows.find_equal_row(id_hash, &copy.row).is_some();
                is_unanswered.then_some((copy.version, copy.first_sequence))
            }
            Phase::Active(_) if self.cursor >= claim_index => {
                let id = id_hash.add_date(copy.row.trade.trade_date);
                // The sender must see this node's answer, and the row must have had none in an earlier epoch or in this one.
                let is_unanswered = copy.first_sequence <= self.epoch.claim_sequence()
                    && (copy.first_sequence > last_other_group || sender_cursor >= claim_index)
                    && !self.order.may_have_rejection(id, claim_position);
                let start_version = RequestVersion::new(self.epoch, 0);
                let version = Some(copy.version).filter(|it| it.epoch() > NodeEpoch(0));
                let version = version.map_or(start_version, |it| it.min(start_version));
                is_unanswered.then_some((version, self.groups.next_sequence))
            }
            _ => None,
        }
    }

    /// Returns the last sequence of this process's trade stream, or 0 if it has none.
    pub(super) fn get_last_own_group(&self) -> u64 {
        let last_sequence = self.groups.next_sequence - 1;
        let is_group = CommandStream::from_sequence(last_sequence) == CommandStream::Trades;
        if self.epoch > NodeEpoch(0) && is_group { last_sequence } else { 0 }
    }
}
