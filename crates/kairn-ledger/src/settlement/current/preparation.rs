//! Does work of `CloseFunding` while members answer the funding call. It is a cache, and changes no result.
//!
//! If no trade waits and the balances suffice for the whole batch, that is the close and the statements.
//! Otherwise the result depends on each cap and deposit up to `CloseFunding`, so only the positions' slots
//! are built ahead, with the sellers' balances. `journal/close.md` has the measurements.

use std::sync::Arc;

use kairn_netting::{Cover, Parallelism, close::Close};

use super::{
    CurrentSettlement,
    closed_batch::Preparation,
    statements::{PreparedStatement, StatementInputs},
};
use crate::{
    member_table::{iter_member_ids, map_members},
    settlement::cover::{BalanceCover, BatchCaps, BatchCover},
};

impl CurrentSettlement {
    /// See [`crate::Settlement::prepare_close`].
    pub fn prepare_close(&mut self) -> bool {
        let Some(batch_id) = self.get_funding_batch() else { return false };
        let parallelism = self.options.choose_parallelism(self.book.count_batch_trades());
        let ((trades, frozen), accounts) = (self.book.get_funding_batch(), &self.register.accounts);
        match &mut self.preparation {
            Preparation::NotStarted => {
                let cover = BalanceCover(accounts);
                self.preparation = match self.book.compute_covered_close(&cover, parallelism) {
                    Some(close) => Preparation::Covered(Box::new(close), Vec::new()),
                    None => {
                        self.book.cache_slots(&cover, parallelism);
                        Preparation::Uncovered
                    }
                };
            }
            Preparation::Covered(close, statements) if statements.len() < frozen.member_count() => {
                let batch = &self.open_batches[0];
                let inputs = StatementInputs {
                    batch,
                    trades,
                    close,
                    cancelled: &self.book.list_cancelled_trades(batch_id),
                    cover: &BatchCover { accounts, caps: &batch.caps },
                    members: &self.members,
                };
                match inputs.prepare_statements(parallelism) {
                    Some(prepared) => *statements = prepared,
                    None => self.preparation = Preparation::Uncovered,
                }
            }
            _ => return false,
        }
        true
    }

    /// Discards the cached covers that `caps`, which are by member, make differ from the balances.
    pub(super) fn note_limiting_caps(&mut self, caps: &[Option<Arc<BatchCaps>>]) {
        for (member, caps) in iter_member_ids().zip(caps) {
            match caps {
                None => self.book.note_funding_cover_change(member, None),
                Some(caps) => (caps.delivery_caps.iter())
                    .for_each(|cap| self.book.note_funding_cover_change(member, Some(cap.asset))),
            }
        }
    }
}

/// Returns whether `close`, which was prepared with `statements`, is the result of a batch that now has
/// `trade_count` trades and `cover`.
pub(super) fn is_close_valid(
    (close, statements): (&Close, &[PreparedStatement]),
    trade_count: usize,
    cover: &BatchCover,
    parallelism: Parallelism,
) -> bool {
    let is_member_covered = |member, prepared: &PreparedStatement| {
        let nets = prepared.get_nets();
        prepared.is_funded(member, cover)
            || nets
                .iter()
                .all(|&(asset, net)| net.min(0).unsigned_abs() <= cover.get_cover(member, asset))
    };
    close.counts.trade_count == trade_count as u64
        && statements.len() == cover.caps.len()
        && !map_members(parallelism, statements, is_member_covered).contains(&false)
}
