//! Which trades of the backlog are carried, from rules 4. Only trades that changed are read.

use std::sync::Arc;

use kairn_netting::legacy::{QueueKind, WaitingTrades};
use kairn_protocol::{MemberId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

use super::{Backlog, Segment, Tag};

/// A trade's [`QueueKind`], and the flags below.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(u8);

impl Mark {
    const KIND_MASK: u8 = 3;
    /// The trade is among the [`WaitingTrades`].
    const QUEUED: u8 = 1 << 2;
    /// A funding call has listed the trade, and none has withdrawn it since.
    const CARRIED: u8 = 1 << 3;

    fn get_kind(self) -> QueueKind {
        QueueKind::ALL[usize::from(self.0 & Self::KIND_MASK)]
    }

    fn is_queued(self) -> bool {
        self.0 & Self::QUEUED != 0
    }

    pub(super) fn is_carried(self) -> bool {
        self.0 & Self::CARRIED != 0
    }

    fn set_unqueued(&mut self, next_kind: QueueKind) {
        self.0 = self.0 & Self::CARRIED | next_kind as u8;
    }
}

/// Returns the index in `trades` of each of the ascending `numbers`, by exponential search.
#[inline]
fn iter_indexes(trades: &[Trade], numbers: &[TradeNumber]) -> impl Iterator<Item = usize> {
    let mut start = trades.partition_point(|trade| trade.number < numbers[0]);
    numbers.iter().filter_map(move |number| {
        let mut step = 1;
        while trades.get(start + step).is_some_and(|trade| trade.number <= *number) {
            (start, step) = (start + step, 2 * step);
        }
        let window = &trades[start..trades.len().min(start + step)];
        start += window.binary_search_by_key(number, |trade| trade.number).ok()?;
        Some(start)
    })
}

fn split_by_batch(numbers: &[TradeNumber]) -> impl Iterator<Item = &[TradeNumber]> {
    numbers.chunk_by(|left, right| left.batch_id() == right.batch_id())
}

impl Backlog {
    /// Returns the trade and the submitter of each of the ascending `numbers`.
    pub fn iter_trades(&self, numbers: &[TradeNumber]) -> impl Iterator<Item = (&Trade, MemberId)> {
        split_by_batch(numbers).flat_map(|numbers| {
            let list = &self.segments[&numbers[0].batch_id()].list;
            iter_indexes(&list.trades, numbers).map(|it| (&list.trades[it], list.submitters[it]))
        })
    }

    /// Visits those of the ascending `numbers` that the backlog still holds.
    fn update_trades(
        &mut self,
        numbers: &[TradeNumber],
        mut update: impl FnMut(&Trade, Tag, &mut Mark),
    ) {
        for numbers in split_by_batch(numbers) {
            let Some(segment) = self.segments.get_mut(&numbers[0].batch_id()) else { continue };
            let (trades, marks) = (&segment.list.trades, Arc::make_mut(&mut segment.marks));
            for index in iter_indexes(trades, numbers) {
                if !segment.tags[index].has_flag(Tag::REMOVED) {
                    update(&trades[index], segment.tags[index], &mut marks[index]);
                }
            }
        }
    }

    /// Visits, in ascending order, each trade whose mark may be out of date.
    fn update_changed_trades(&mut self, update: impl FnMut(&Trade, Tag, &mut Mark)) {
        let mut numbers = self.changed_numbers.take().unwrap_or_else(|| {
            let items = self.segments.values().flat_map(Segment::iter_marked);
            let changed = items.filter(|((_, _, tag), mark)| {
                [mark.is_queued(), mark.is_carried()] != [tag.is_waiting(); 2]
                    || (!tag.is_waiting() && *mark != Mark::default())
            });
            changed.map(|((trade, ..), _)| trade.number).collect()
        });
        numbers.sort();
        numbers.dedup();
        self.update_trades(&numbers, update);
        self.changed_numbers = Some(numbers);
    }

    /// Records that the ascending `numbers` rolled, and are to be queued as `kinds` say.
    pub fn set_rolled(&mut self, numbers: &[TradeNumber], kinds: &[QueueKind]) {
        let mut kinds = kinds.iter();
        self.update_trades(numbers, |_, _, mark| {
            mark.set_unqueued(*kinds.next().expect("each rolled trade has a queue"));
        });
        self.changed_numbers.iter_mut().for_each(|changed| changed.extend(numbers));
    }

    /// Removes the trades of the ascending `numbers`.
    pub fn remove_trades(&mut self, numbers: &[TradeNumber]) {
        for numbers in split_by_batch(numbers) {
            let segment = self.segments.get_mut(&numbers[0].batch_id());
            let segment = segment.expect("a removed trade is in the backlog");
            let tags = Arc::make_mut(&mut segment.tags);
            for index in iter_indexes(&segment.list.trades, numbers) {
                tags[index].set_flag(Tag::REMOVED, true);
            }
            segment.removed_count += numbers.len();
        }
    }

    /// Takes the trades that are now blocked out of `waiting`, and returns them in ascending order.
    pub fn dequeue_blocked_trades(&mut self, waiting: &mut WaitingTrades) -> Vec<Trade> {
        let (mut trades, mut kinds) = (Vec::new(), Vec::new());
        self.update_changed_trades(|trade, tag, mark| {
            if tag.is_waiting() {
                return;
            }
            if mark.is_queued() {
                trades.push(*trade);
                kinds.push(mark.get_kind());
            }
            mark.set_unqueued(QueueKind::Due);
        });
        waiting.remove_trades(&trades, &kinds);
        trades
    }

    /// Makes `waiting` hold exactly the trades that can rejoin a batch.
    pub fn update_queues(&mut self, waiting: &mut WaitingTrades) {
        self.dequeue_blocked_trades(waiting);
        let (mut trades, mut kinds) = (Vec::new(), Vec::new());
        self.update_changed_trades(|trade, tag, mark| {
            if tag.is_waiting() && !mark.is_queued() {
                mark.0 |= Mark::QUEUED;
                trades.push(*trade);
                kinds.push(mark.get_kind());
                if !mark.is_carried() || mark.get_kind() == QueueKind::Due {
                    waiting.mark_queue_changed(trade, mark.get_kind());
                }
            }
        });
        waiting.add_trades(&trades, &kinds);
    }

    /// Follows [`Self::update_queues`]. It visits, in ascending order, each trade that is carried from
    /// now on (`true`) or no longer (`false`).
    pub fn announce_changes(&mut self, mut visit: impl FnMut(&Trade, bool)) {
        self.update_changed_trades(|trade, _, mark| {
            if mark.is_queued() != mark.is_carried() {
                mark.0 ^= Mark::CARRIED;
                visit(trade, mark.is_carried());
            }
        });
        self.changed_numbers = Some(Vec::new());
    }

    /// Calls `visit` with the queued trades of each batch, and their queues.
    pub fn for_each_queued(&self, mut visit: impl FnMut(&[Trade], &[QueueKind])) {
        for segment in self.segments.values() {
            let queued = segment.iter_marked().filter(|(_, mark)| mark.is_queued());
            let (trades, kinds): (Vec<_>, Vec<_>) =
                queued.map(|((trade, ..), mark)| (trade, mark.get_kind())).unzip();
            visit(&trades, &kinds);
        }
    }

    /// Returns the mark of each trade of [`Self::iter`], or none if no trade has one.
    pub fn list_marks(&self) -> Vec<Mark> {
        let marks = || self.segments.values().flat_map(Segment::iter_marked).map(|(_, mark)| mark);
        if marks().all(|mark| mark == Mark::default()) { Vec::new() } else { marks().collect() }
    }

    /// Sets what [`Self::list_marks`] returned, in a backlog that has just been read.
    pub fn restore_marks(&mut self, marks: Vec<Mark>) {
        let segments = self.segments.values_mut();
        let targets = segments.flat_map(|segment| Arc::make_mut(&mut segment.marks));
        targets.zip(marks).for_each(|(target, mark)| *target = mark);
    }
}
