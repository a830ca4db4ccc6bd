//! The trades that rolled out of a settled batch and have not settled since.
//!
//! Trades stay where they were first stored, in order of number, and a two-byte tag holds the state
//! of each. Choosing a slice reads only the tags, so the trades outside it cost almost nothing.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

use super::{
    retry_slice::{BUCKET_COUNT, RetryCursor, compute_bucket},
    trade_list::{TradeList, find_index},
};

/// A trade's retry bucket, and the flags below. A trade with no flag waits for a retry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Tag(u16);

impl Tag {
    /// The trade is being retried in an unsettled batch.
    const IN_BATCH: u16 = 1 << 12;
    /// The trade is held or cancelled, or a party is suspended.
    const BLOCKED: u16 = 1 << 13;
    /// The trade has settled, and the next compaction drops it.
    const REMOVED: u16 = 1 << 14;

    #[inline]
    pub fn new(trade: &Trade, is_blocked: bool) -> Self {
        let mut tag = Self(compute_bucket(trade.instrument));
        tag.set_flag(Self::BLOCKED, is_blocked);
        tag
    }

    #[inline]
    fn has_flag(self, flag: u16) -> bool {
        self.0 & flag != 0
    }

    #[inline]
    fn set_flag(&mut self, flag: u16, is_set: bool) {
        self.0 = if is_set { self.0 | flag } else { self.0 & !flag };
    }
}

/// The rolled trades that one batch acknowledged.
#[derive(Clone, Debug, Default)]
struct Segment {
    list: Arc<TradeList>,
    tags: Arc<Vec<Tag>>,
    removed_count: usize,
}

impl Segment {
    fn iter_live(&self) -> impl Iterator<Item = (Trade, MemberId, Tag)> {
        let items = self.list.iter().zip(self.tags.iter());
        items
            .filter(|(_, tag)| !tag.has_flag(Tag::REMOVED))
            .map(|((trade, submitter), tag)| (*trade, *submitter, *tag))
    }

    fn find_live_index(&self, number: TradeNumber) -> Option<usize> {
        find_index(&self.list.trades, number)
            .filter(|index| !self.tags[*index].has_flag(Tag::REMOVED))
    }
}

impl Extend<(Trade, MemberId, Tag)> for Segment {
    fn extend<I: IntoIterator<Item = (Trade, MemberId, Tag)>>(&mut self, items: I) {
        let (list, tags) = (Arc::make_mut(&mut self.list), Arc::make_mut(&mut self.tags));
        for (trade, submitter, tag) in items {
            list.push(trade, submitter);
            tags.push(tag);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    segments: BTreeMap<BatchId, Segment>,
    pub cursor: RetryCursor,
}

/// Appends trades whose numbers are above all that the backlog holds.
impl Extend<(Trade, MemberId, Tag)> for Backlog {
    fn extend<I: IntoIterator<Item = (Trade, MemberId, Tag)>>(&mut self, items: I) {
        let mut items = items.into_iter().peekable();
        while let Some(batch_id) = items.peek().map(|item| item.0.number.batch_id()) {
            let run =
                std::iter::from_fn(|| items.next_if(|item| item.0.number.batch_id() == batch_id));
            self.segments.entry(batch_id).or_default().extend(run);
        }
    }
}

impl Backlog {
    /// Returns the trades in ascending order of number.
    pub fn iter(&self) -> impl Iterator<Item = (Trade, MemberId, Tag)> {
        self.segments.values().flat_map(Segment::iter_live)
    }

    /// Returns the trade and its submitter.
    pub fn find_trade(&self, number: TradeNumber) -> Option<(Trade, MemberId)> {
        let segment = self.segments.get(&number.batch_id())?;
        let index = segment.find_live_index(number)?;
        Some((segment.list.trades[index], segment.list.submitters[index]))
    }

    /// Returns whether the backlog holds the trade, and no unsettled batch does.
    pub fn is_outside_batches(&self, number: TradeNumber) -> bool {
        self.segments.get(&number.batch_id()).is_some_and(|segment| {
            segment
                .find_live_index(number)
                .is_some_and(|index| !segment.tags[index].has_flag(Tag::IN_BATCH))
        })
    }

    /// Does nothing if the backlog does not hold the trade.
    pub fn set_blocked(&mut self, number: TradeNumber, is_blocked: bool) {
        if let Some(segment) = self.segments.get_mut(&number.batch_id())
            && let Some(index) = segment.find_live_index(number)
        {
            Arc::make_mut(&mut segment.tags)[index].set_flag(Tag::BLOCKED, is_blocked);
        }
    }

    /// Evaluates `is_blocked` again for every trade of `member`.
    pub fn update_blocked(&mut self, member: MemberId, is_blocked: impl Fn(&Trade) -> bool) {
        for segment in self.segments.values_mut() {
            for (trade, tag) in segment.list.trades.iter().zip(Arc::make_mut(&mut segment.tags)) {
                if trade.buyer == member || trade.seller == member {
                    tag.set_flag(Tag::BLOCKED, is_blocked(trade));
                }
            }
        }
    }

    /// Returns at most `max_count` waiting trades, and marks them as in a batch.
    pub fn begin_retry(&mut self, max_count: usize) -> TradeList {
        let mut counts = [0; BUCKET_COUNT];
        for segment in self.segments.values() {
            for tag in segment.tags.iter() {
                // A tag with a flag is outside the range of the buckets.
                if let Some(count) = counts.get_mut(usize::from(tag.0)) {
                    *count += 1;
                }
            }
        }
        let mut slice = self.cursor.select_slice(&counts, max_count, |bucket| {
            let items = self
                .segments
                .values()
                .flat_map(|segment| segment.list.trades.iter().zip(segment.tags.iter()));
            items.filter(|(_, tag)| tag.0 == bucket).map(|(trade, _)| *trade).collect()
        });
        slice.numbers.sort_unstable();
        let split_bucket = slice.numbers.first().and_then(|number| self.find_trade(*number));
        let split_bucket = split_bucket.map(|(trade, _)| compute_bucket(trade.instrument));
        let mut split_numbers = slice.numbers.iter().peekable();

        let mut retried = TradeList::default();
        for Segment { list, tags, .. } in self.segments.values_mut() {
            for (index, tag) in Arc::make_mut(tags).iter_mut().enumerate() {
                if slice.buckets.get(usize::from(tag.0)) == Some(&true)
                    || (split_bucket == Some(tag.0)
                        && split_numbers.next_if_eq(&&list.trades[index].number).is_some())
                {
                    tag.set_flag(Tag::IN_BATCH, true);
                    retried.push(list.trades[index], list.submitters[index]);
                }
            }
        }
        retried
    }

    /// Ends the retry of `trades`. Those at which `has_rolled` is false are removed.
    pub fn end_retry(&mut self, trades: &[Trade], mut has_rolled: impl Iterator<Item = bool>) {
        for run in trades.chunk_by(|left, right| left.number.batch_id() == right.number.batch_id())
        {
            let segment = self.segments.get_mut(&run[0].number.batch_id());
            let segment = segment.expect("a retried trade is in the backlog");
            let stored = segment.list.trades.iter().zip(Arc::make_mut(&mut segment.tags));
            let mut in_batch = stored.filter(|(_, tag)| tag.has_flag(Tag::IN_BATCH));
            for (trade, has_rolled) in run.iter().zip(&mut has_rolled) {
                let found = in_batch.find(|(stored, _)| stored.number == trade.number);
                let (_, tag) = found.expect("a retried trade is marked as in a batch");
                tag.set_flag(Tag::IN_BATCH, false);
                tag.set_flag(Tag::REMOVED, !has_rolled);
                segment.removed_count += usize::from(!has_rolled);
            }
        }
    }

    pub fn remove_trade(&mut self, number: TradeNumber) {
        let segment = self.segments.get_mut(&number.batch_id());
        let segment = segment.expect("a cancelled trade is in the backlog");
        let index = segment.find_live_index(number).expect("a cancelled trade is in the backlog");
        Arc::make_mut(&mut segment.tags)[index].set_flag(Tag::REMOVED, true);
        segment.removed_count += 1;
    }

    /// Rewrites the segments that are more than half removed, so each trade is copied O(1) times.
    pub fn compact_segments(&mut self) {
        self.segments.retain(|_, segment| {
            if segment.removed_count > segment.tags.len() / 2 {
                let mut compacted = Segment::default();
                compacted.extend(segment.iter_live());
                *segment = compacted;
            }
            !segment.tags.is_empty()
        });
    }
}
