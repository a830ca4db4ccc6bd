//! The trades that rolled out of a settled batch and have not settled since.
//!
//! Trades stay where they were first stored, in order of number, and a two-byte tag holds the state
//! of each. Before rules 4, choosing a slice reads all tags, and the trades' parties
//! only once for each set of absent members.

mod marks;

use std::{collections::BTreeMap, sync::Arc};

use fixedbitset::{Block, FixedBitSet};
use kairn_protocol::{BatchId, MemberId, Trade, TradeNumber};
use serde::{Deserialize, Serialize};

pub(super) use self::marks::Mark;
use super::{
    retry_slice::ABSENT_SLICE_DIVISOR, retry_slice::BUCKET_COUNT, retry_slice::RetryCursor,
    retry_slice::RetryPolicy, retry_slice::compute_bucket, trade_list::TradeList,
    trade_list::find_index,
};

/// A trade's retry bucket, and the flags below. A trade with no flag waits for a retry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Tag(u16);

impl Tag {
    /// The trade is being retried in an unsettled batch with an even id, or with an odd one. At most
    /// two frozen batches are unsettled, so the flag tells which.
    const IN_BATCH: [u16; 2] = [1 << 12, 1 << 13];
    /// The trade is held or cancelled, or a party is suspended.
    const BLOCKED: u16 = 1 << 14;
    /// The trade has settled, and the next compaction drops it.
    const REMOVED: u16 = 1 << 15;

    #[inline]
    pub fn new(trade: &Trade, is_blocked: bool) -> Self {
        let mut tag = Self(compute_bucket(trade.instrument));
        tag.set_flag(Self::BLOCKED, is_blocked);
        tag
    }

    fn get_batch_flag(batch_id: BatchId) -> u16 {
        Self::IN_BATCH[batch_id.to_index() % 2]
    }

    #[inline]
    fn is_waiting(self) -> bool {
        usize::from(self.0) < BUCKET_COUNT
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

/// Calls `visit` with the index of each tag that matches, in ascending order.
#[inline]
fn for_each_match(
    tags: &mut [Tag],
    is_match: impl Fn(Tag) -> bool,
    mut visit: impl FnMut(usize, &mut Tag),
) {
    // Matches are scattered. A bit mask per chunk avoids a mispredicted branch for each of them.
    for (chunk_index, chunk) in tags.chunks_mut(64).enumerate() {
        let mut mask =
            chunk.iter().rfold(0u64, |mask, tag| (mask << 1) | u64::from(is_match(*tag)));
        while mask != 0 {
            let offset = mask.trailing_zeros() as usize;
            visit(chunk_index * 64 + offset, &mut chunk[offset]);
            mask &= mask - 1;
        }
    }
}

/// The rolled trades that one batch acknowledged.
#[derive(Clone, Debug, Default)]
struct Segment {
    list: Arc<TradeList>,
    tags: Arc<Vec<Tag>>,
    marks: Arc<Vec<Mark>>,
    removed_count: usize,
    /// A cache of the indexes of the trades that have no party in [`Backlog::is_absent`].
    fundable_indexes: Option<Arc<FixedBitSet>>,
}

impl Segment {
    /// Returns the indexes of the trades without an absent party, whatever their tags.
    fn get_fundable_indexes(&mut self, is_absent: &[bool]) -> Arc<FixedBitSet> {
        let is_fundable = |trade: &Trade| {
            !(is_absent[trade.buyer.to_index()] | is_absent[trade.seller.to_index()])
        };
        let indexes = self.fundable_indexes.get_or_insert_with(|| {
            let blocks = self.list.trades.chunks(Block::BITS as usize).map(|chunk| {
                chunk.iter().rfold(0, |block, trade| (block << 1) | Block::from(is_fundable(trade)))
            });
            Arc::new(FixedBitSet::with_capacity_and_blocks(self.tags.len(), blocks))
        });
        Arc::clone(indexes)
    }

    fn iter_marked(&self) -> impl Iterator<Item = ((Trade, MemberId, Tag), Mark)> {
        let items = self.list.iter().zip(self.tags.iter().zip(self.marks.iter()));
        items
            .filter(|(_, (tag, _))| !tag.has_flag(Tag::REMOVED))
            .map(|((trade, submitter), (tag, mark))| ((*trade, *submitter, *tag), *mark))
    }

    fn find_live_index(&self, number: TradeNumber) -> Option<usize> {
        find_index(&self.list.trades, number)
            .filter(|index| !self.tags[*index].has_flag(Tag::REMOVED))
    }
}

impl Extend<(Trade, MemberId, Tag)> for Segment {
    fn extend<I: IntoIterator<Item = (Trade, MemberId, Tag)>>(&mut self, items: I) {
        self.fundable_indexes = None;
        let (list, tags) = (Arc::make_mut(&mut self.list), Arc::make_mut(&mut self.tags));
        for (trade, submitter, tag) in items {
            list.push(trade, submitter);
            tags.push(tag);
        }
        Arc::make_mut(&mut self.marks).resize(tags.len(), Mark::default());
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    segments: BTreeMap<BatchId, Segment>,
    pub cursor: RetryCursor,
    /// By member: the absences that [`Segment::fundable_indexes`] are valid for.
    is_absent: Vec<bool>,
    /// The trades that rolled, or were blocked or unblocked, since a batch last carried the backlog.
    /// With `None`, they are found by reading all.
    changed_numbers: Option<Vec<TradeNumber>>,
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
        self.segments.values().flat_map(Segment::iter_marked).map(|(item, _)| item)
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
            segment.find_live_index(number).is_some_and(|index| {
                !segment.tags[index].has_flag(Tag::IN_BATCH[0] | Tag::IN_BATCH[1])
                    && !segment.marks[index].is_carried()
            })
        })
    }

    /// Returns whether the backlog holds the trade. If not, it does nothing.
    pub fn set_blocked(&mut self, number: TradeNumber, is_blocked: bool) -> bool {
        let Some(segment) = self.segments.get_mut(&number.batch_id()) else { return false };
        let Some(index) = segment.find_live_index(number) else { return false };
        Arc::make_mut(&mut segment.tags)[index].set_flag(Tag::BLOCKED, is_blocked);
        self.changed_numbers.iter_mut().for_each(|changed| changed.push(number));
        true
    }

    /// Evaluates `is_blocked` again for every trade of `member`.
    pub fn update_blocked(&mut self, member: MemberId, is_blocked: impl Fn(&Trade) -> bool) {
        for segment in self.segments.values_mut() {
            for (trade, tag) in segment.list.trades.iter().zip(Arc::make_mut(&mut segment.tags)) {
                if trade.buyer == member || trade.seller == member {
                    tag.set_flag(Tag::BLOCKED, is_blocked(trade));
                    self.changed_numbers.iter_mut().for_each(|it| it.push(trade.number));
                }
            }
        }
    }

    fn count_waiting_trades(&self) -> [usize; BUCKET_COUNT] {
        let mut counts = [0; BUCKET_COUNT];
        for segment in self.segments.values() {
            for tag in segment.tags.iter() {
                // A tag with a flag is outside the range of the buckets.
                if let Some(count) = counts.get_mut(usize::from(tag.0)) {
                    *count += 1;
                }
            }
        }
        counts
    }

    /// Sets `flag` on every waiting trade without an absent party, subtracts those from `counts`, and
    /// returns their number. If there are more than `max_count`, it marks none.
    fn mark_fundable_trades(
        &mut self,
        flag: u16,
        is_absent: &[bool],
        max_count: usize,
        counts: &mut [usize; BUCKET_COUNT],
    ) -> Option<usize> {
        if self.is_absent != is_absent {
            self.is_absent = is_absent.to_vec();
            self.segments.values_mut().for_each(|segment| segment.fundable_indexes = None);
        }
        let mut fundable_count = 0;
        for segment in self.segments.values_mut() {
            let indexes = segment.get_fundable_indexes(is_absent);
            fundable_count +=
                indexes.ones().filter(|index| segment.tags[*index].is_waiting()).count();
            if fundable_count > max_count {
                return None;
            }
        }
        for segment in self.segments.values_mut() {
            let indexes = segment.get_fundable_indexes(is_absent);
            let tags = Arc::make_mut(&mut segment.tags);
            for index in indexes.ones() {
                if tags[index].is_waiting() {
                    counts[usize::from(tags[index].0)] -= 1;
                    tags[index].set_flag(flag, true);
                }
            }
        }
        Some(fundable_count)
    }

    /// Returns at most `policy.max_count` waiting trades, and marks them as in `batch_id`. The list
    /// has room for `extra_capacity` more.
    pub fn begin_retry(
        &mut self,
        batch_id: BatchId,
        policy: &RetryPolicy,
        extra_capacity: usize,
    ) -> TradeList {
        let (flag, mut max_count) = (Tag::get_batch_flag(batch_id), policy.max_count);
        let mut counts = self.count_waiting_trades();
        let waiting_count: usize = counts.iter().sum();
        if waiting_count == 0 {
            return TradeList::default();
        }
        let mut capacity = waiting_count.min(max_count);
        let absent_count = max_count.div_ceil(ABSENT_SLICE_DIVISOR);
        if waiting_count > max_count
            && policy.is_absent.contains(&true)
            && let Some(marked_count) = self.mark_fundable_trades(
                flag,
                &policy.is_absent,
                max_count - absent_count,
                &mut counts,
            )
        {
            (max_count, capacity) = (absent_count, marked_count + absent_count);
        }
        let mut slice = self.cursor.select_slice(&counts, max_count, |bucket| {
            let items = self
                .segments
                .values()
                .flat_map(|segment| segment.list.trades.iter().zip(segment.tags.iter()));
            items.filter(|(_, tag)| tag.0 == bucket).map(|(trade, _)| *trade).collect()
        });
        slice.numbers.sort_unstable();
        let mut split_numbers = slice.numbers.iter().peekable();
        // Indexed by the whole tag, so that the scan needs no separate test of the flags.
        let mut is_candidate = Box::new([false; 1 << u16::BITS]);
        is_candidate[..BUCKET_COUNT].copy_from_slice(&slice.buckets[..]);
        is_candidate[usize::from(flag)..][..BUCKET_COUNT].fill(true);
        if let Some(bucket) = slice.split_bucket {
            is_candidate[usize::from(bucket)] = true;
        }

        let mut retried = TradeList::with_capacity(capacity + extra_capacity);
        for Segment { list, tags, .. } in self.segments.values_mut() {
            for_each_match(
                Arc::make_mut(tags).as_mut_slice(),
                |tag| is_candidate[usize::from(tag.0)],
                |index, tag| {
                    let trade = &list.trades[index];
                    if slice.split_bucket != Some(tag.0)
                        || split_numbers.next_if_eq(&&trade.number).is_some()
                    {
                        tag.set_flag(flag, true);
                        retried.push(*trade, list.submitters[index]);
                    }
                },
            );
        }
        retried
    }

    /// Ends the retry in `batch_id`. `results` tells, for each of its trades in order, whether it
    /// rolled again. The others are removed.
    pub fn end_retry(&mut self, batch_id: BatchId, mut results: impl Iterator<Item = bool>) {
        self.changed_numbers = None;
        let flag = Tag::get_batch_flag(batch_id);
        for Segment { tags, removed_count, .. } in self.segments.values_mut() {
            for_each_match(
                Arc::make_mut(tags).as_mut_slice(),
                |tag| tag.has_flag(flag),
                |_, tag| {
                    let has_rolled = results.next().expect("each marked trade is in the batch");
                    tag.set_flag(flag, false);
                    tag.set_flag(Tag::REMOVED, !has_rolled);
                    *removed_count += usize::from(!has_rolled);
                },
            );
        }
        assert_eq!(results.next(), None, "a retried trade of batch {batch_id} is not marked");
    }

    /// Rewrites the segments that are more than half removed, so each trade is copied O(1) times.
    pub fn compact_segments(&mut self) {
        self.segments.retain(|_, segment| {
            if segment.removed_count > segment.tags.len() / 2 {
                let mut compacted = Segment::default();
                compacted.extend(segment.iter_marked().map(|(item, _)| item));
                compacted.marks = Arc::new(segment.iter_marked().map(|(_, mark)| mark).collect());
                *segment = compacted;
            }
            !segment.tags.is_empty()
        });
    }
}
