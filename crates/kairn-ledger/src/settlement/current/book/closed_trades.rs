//! The trades of the batch whose funding has closed, until it settles.
//!
//! Applying a close to the backlog takes longer than certifying it. That work therefore waits until
//! the statements are published, unless a command needs the backlog first. No result depends on when.

use std::sync::Arc;

use kairn_netting::{
    Parallelism,
    close::{Close, TradeChange},
};
use kairn_protocol::{AssetId, MemberId, TradeNumber};

use super::{
    BatchTrades, Book, TermsFlag,
    closed_state::{ClosedTrades, UnappliedChanges},
};
use crate::book_change::SubmittedTrade;

impl Book {
    /// Records `close`, which must be that of the oldest frozen batch.
    pub fn record_close(&mut self, close: Close, parallelism: Parallelism) {
        let (trades, batch) = self.frozen.pop_front().expect("a batch is funding");
        self.slot_cache = Default::default();
        let unapplied = (!trades.is_closed)
            .then(|| UnappliedChanges { batch: Arc::new(batch), cover_changes: Vec::new() });
        self.closed = Some(ClosedTrades { trades, close: Arc::new(close), parallelism, unapplied });
    }

    /// See [`kairn_netting::close::Backlog::note_cover_change`].
    pub fn note_cover_change(&mut self, member: MemberId, asset: AssetId) {
        self.note_change(member, Some(asset));
    }

    /// Like [`Self::note_cover_change`], for all assets.
    pub fn note_member_change(&mut self, member: MemberId) {
        self.note_change(member, None);
    }

    fn note_change(&mut self, member: MemberId, asset: Option<AssetId>) {
        self.note_funding_cover_change(member, asset);
        match (self.closed.as_mut().and_then(|closed| closed.unapplied.as_mut()), asset) {
            (Some(unapplied), _) => unapplied.cover_changes.push((member, asset)),
            (None, Some(asset)) => self.backlog.note_cover_change(member, asset),
            (None, None) => self.backlog.note_member_change(member),
        }
    }

    /// Applies the closed batch to the backlog, unless that has been done.
    pub(super) fn update_backlog(&mut self) {
        let Some(closed) = &mut self.closed else { return };
        let Some(UnappliedChanges { batch, cover_changes }) = closed.unapplied.take() else {
            return;
        };
        self.backlog.apply(&batch, &closed.close, closed.parallelism);
        cover_changes.into_iter().for_each(|(member, asset)| self.note_change(member, asset));
    }

    /// Forgets the trades that the closed batch has settled, and `cancelled`.
    pub fn remove_final_trades(&mut self, cancelled: &[SubmittedTrade]) {
        for number in cancelled.iter().map(|submitted| submitted.trade.number) {
            self.remove_parked(number);
            self.records.remove(number);
            self.cancelled.remove(&number);
            self.splits.remove_parent(number);
        }
        self.update_backlog();
        let ClosedTrades { trades, close, parallelism, .. } =
            self.closed.take().expect("a batch has closed");
        let has_records = |number: &TradeNumber| self.records.get(*number).is_some();
        let changed = parallelism.map(&close.shards, |shard| {
            let settled = shard.trade_changes.iter().filter(|change| change.blocker.is_none());
            Vec::from_iter(settled.map(|change| change.number).filter(has_records))
        });
        let recent =
            self.records.iter_from(TradeNumber::new(trades.batch_id, 0)).map(|(number, _)| number);
        let recent = recent.take_while(|number| number.batch_id() == trades.batch_id);
        let earlier = trades.iter_earlier().map(|(number, _)| number).filter(has_records);
        let instructed = recent.chain(earlier).chain(changed.into_iter().flatten());
        let settled: Vec<_> = instructed.filter(|number| !self.is_trade_pending(*number)).collect();
        settled.into_iter().for_each(|number| _ = self.records.remove(number));
        if !self.terms.is_empty() {
            self.remove_final_terms(&trades, &close, cancelled, parallelism);
        }
    }

    /// Forgets the optional terms of the final trades, and releases their successors.
    fn remove_final_terms(
        &mut self,
        trades: &BatchTrades,
        close: &Close,
        cancelled: &[SubmittedTrade],
        parallelism: Parallelism,
    ) {
        let changes = parallelism.map(&close.shards, |shard| {
            let has_terms = |change: &&TradeChange| self.terms.find_entry(change.number).is_some();
            Vec::from_iter(shard.trade_changes.iter().filter(has_terms))
        });
        let (mut rolled, mut others) = (Vec::new(), Vec::new());
        for change in changes.into_iter().flatten() {
            match change.blocker {
                Some(_) => rolled.push(change.number),
                None => others.push(change.number),
            }
        }
        parallelism.sort_items(&mut rolled);
        others.extend(cancelled.iter().map(|submitted| submitted.trade.number));
        parallelism.sort_items(&mut others);

        let own = self.terms.iter_numbers(TradeNumber::new(trades.batch_id, 0));
        let own = own.take_while(|number| number.batch_id() == trades.batch_id);
        let own = Vec::from_iter(own.filter(|number| trades.find_locator(*number).is_some()));
        let mut rolled = rolled.into_iter().peekable();
        let settled = trades.iter_earlier().map(|(number, _)| number).chain(own).filter(|number| {
            while rolled.next_if(|it| it < number).is_some() {}
            rolled.peek() != Some(number)
        });
        let mut linked = self.terms.remove_entries(settled);
        linked.extend(self.terms.remove_entries(others));
        for (number, terms) in linked {
            let predecessor = match terms.has_flag(TermsFlag::IsChild) {
                true => self.splits.finish_child(number),
                false => Some(number),
            };
            predecessor.into_iter().for_each(|it| self.release_successors(it));
        }
    }
}
