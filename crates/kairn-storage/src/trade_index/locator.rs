//! A filter over all runs of a date that also tells which run may hold a key, in 3 bytes a key.
//!
//! A key's hash selects a shard, and the high bits of its fingerprint a bucket. A slot of the bucket
//! holds the other bits, the *tag*, and the run. Beyond 256 runs, each doubling of the runs takes a
//! bit from the tag and doubles the buckets, so a lookup scans at most 64 slots on average.
//! With `n` runs an absent key matches with probability `n / 2^18`.

use std::ops::Range;

use kairn_protocol::prefetch_line;

use super::entry::{Fingerprint, KeyHash, Layout, PREFETCH_KEYS};
use crate::packing::count_bits;

const FIRST_BUCKET_COUNT: usize = 256;
/// A shard that grows gets at least one free slot for this many keys.
const KEYS_PER_FREE_SLOT: usize = 16;

/// The first slot in the high 24 bits, and the number of free slots at the end in the low 8.
#[derive(Clone, Copy, Default)]
struct Bucket(u32);

impl Bucket {
    #[inline]
    fn new(start: usize, free_count: usize) -> Self {
        assert!(start < 1 << 24 && free_count < 1 << 8, "a date has fewer than 2^17 runs");
        Self((start << 8 | free_count) as u32)
    }

    #[inline]
    fn get_start(self) -> usize {
        (self.0 >> 8) as usize
    }

    #[inline]
    fn count_free_slots(self) -> usize {
        usize::from(self.0 as u8)
    }
}

/// Returns the level of a shard with this `lead` once it holds `run`.
fn compute_level(run: usize, lead: u8) -> u32 {
    count_bits((run + run * usize::from(lead) / 64) as u64 >> u8::BITS)
}

#[derive(Clone)]
pub(super) struct Shard {
    /// The number of times that the buckets have doubled.
    level: u32,
    /// The buckets double early by this many 64ths of the runs. If all shards doubled at one run,
    /// insertions would wait for seconds.
    lead: u8,
    /// The last one only marks the end of the slots.
    buckets: Box<[Bucket]>,
    /// The tag, above the `level` high bits of the run.
    tags: Box<[u16]>,
    /// The low bits of the run.
    runs: Box<[u8]>,
}

impl Shard {
    fn new(level: u32, lead: u8) -> Self {
        let buckets = vec![Bucket::default(); (FIRST_BUCKET_COUNT << level) + 1].into();
        Self { level, lead, buckets, tags: Box::default(), runs: Box::default() }
    }

    fn is_doubling_due(&self, run: usize) -> bool {
        compute_level(run, self.lead) > self.level
    }

    /// Returns the bucket, and the element of `tags` without the run.
    #[inline]
    fn split_fingerprint(&self, [low, middle, high]: Fingerprint) -> (usize, u16) {
        let bits = u64::from(u32::from_le_bytes([low, middle, high, 0])) << self.level;
        ((bits >> u16::BITS) as usize, bits as u16)
    }

    #[inline]
    fn get_tag_mask(&self) -> u16 {
        u16::MAX << self.level
    }

    #[inline]
    fn get_slots(&self, bucket: usize) -> Range<usize> {
        let (bucket, next) = (self.buckets[bucket], self.buckets[bucket + 1]);
        bucket.get_start()..next.get_start() - bucket.count_free_slots()
    }

    fn get_run(&self, slot: usize) -> usize {
        usize::from(self.tags[slot] & !self.get_tag_mask()) << u8::BITS
            | usize::from(self.runs[slot])
    }

    /// Adds keys of `run` without allocating. Returns those that need [`Self::grow`].
    pub(super) fn insert_block<'a>(
        &mut self,
        run: usize,
        block: &'a [Fingerprint],
    ) -> &'a [Fingerprint] {
        if self.is_doubling_due(run) {
            return block;
        }
        for offset in (0..size_of_val(&*self.buckets)).step_by(64) {
            prefetch_line(&self.buckets, offset);
        }
        for fingerprint in block {
            let slot = self.get_slots(self.split_fingerprint(*fingerprint).0).end;
            prefetch_line(&self.tags[slot..], 0);
            prefetch_line(&self.runs, slot);
        }
        &block[block.iter().take_while(|it| self.try_insert(**it, run)).count()..]
    }

    #[inline]
    fn try_insert(&mut self, fingerprint: Fingerprint, run: usize) -> bool {
        let (bucket, tag) = self.split_fingerprint(fingerprint);
        let has_free_slot = |bucket: &Bucket| bucket.count_free_slots() > 0;
        let Some(distance) = self.buckets[bucket..].iter().position(has_free_slot) else {
            return false;
        };
        let mut slot = self.get_slots(bucket + distance).end;
        self.buckets[bucket + distance].0 -= 1;
        // Each bucket on the way moves its first key to its end, and passes the free slot on.
        for next in self.buckets[bucket + 1..][..distance].iter_mut().rev() {
            let start = next.get_start();
            (self.tags[slot], self.runs[slot]) = (self.tags[start], self.runs[start]);
            (slot, *next) = (start, Bucket::new(start + 1, next.count_free_slots()));
        }
        (self.tags[slot], self.runs[slot]) = (tag | (run >> u8::BITS) as u16, run as u8);
        true
    }

    /// Returns a copy with free slots that also holds `keys`, each a fingerprint and a run.
    pub(super) fn grow(&self, keys: &[(Fingerprint, usize)]) -> Self {
        if keys.iter().map(|(_, run)| *run).max().is_some_and(|run| self.is_doubling_due(run)) {
            return Self::new(self.level + 1, self.lead).grow(&[&self.list_keys(), keys].concat());
        }
        let bucket_count = self.buckets.len() - 1;
        let mut lengths: Vec<_> = (0..bucket_count).map(|it| self.get_slots(it).len()).collect();
        keys.iter()
            .for_each(|(fingerprint, _)| lengths[self.split_fingerprint(*fingerprint).0] += 1);
        let length: usize = lengths.iter().sum();
        // The allocator has four sizes for each power of two.
        let min_capacity = length + bucket_count.max(length / KEYS_PER_FREE_SLOT);
        let capacity = min_capacity.next_multiple_of(1 << (min_capacity.ilog2() - 2));
        let free_count = (capacity - length).min(bucket_count * usize::from(u8::MAX));

        let slot_count = length + free_count;
        let (tags, runs) = (vec![0; slot_count].into(), vec![0; slot_count].into());
        let (mut grown, mut start) = (Self { tags, runs, ..Self::new(self.level, self.lead) }, 0);
        // Each element becomes the slot of the bucket's next new key.
        let mut cursors = lengths;
        for (bucket, cursor) in cursors.iter_mut().enumerate() {
            let slots = self.get_slots(bucket);
            grown.tags[start..][..slots.len()].copy_from_slice(&self.tags[slots.clone()]);
            grown.runs[start..][..slots.len()].copy_from_slice(&self.runs[slots.clone()]);
            let [before, through] =
                [bucket, bucket + 1].map(|it| (it * free_count) >> bucket_count.ilog2());
            grown.buckets[bucket] = Bucket::new(start, through - before);
            start += std::mem::replace(cursor, start + slots.len()) + through - before;
        }
        grown.buckets[bucket_count] = Bucket::new(start, 0);
        for (fingerprint, run) in keys {
            let (bucket, tag) = self.split_fingerprint(*fingerprint);
            let slot = cursors[bucket];
            (grown.tags[slot], grown.runs[slot]) = (tag | (run >> u8::BITS) as u16, *run as u8);
            cursors[bucket] += 1;
        }
        grown
    }

    fn list_keys(&self) -> Vec<(Fingerprint, usize)> {
        let buckets = 0..self.buckets.len() - 1;
        let slots =
            buckets.flat_map(|bucket| self.get_slots(bucket).map(move |slot| (bucket, slot)));
        let keys = slots.map(|(bucket, slot)| {
            let bits = (bucket as u64) << u16::BITS | u64::from(self.tags[slot]);
            (KeyHash(bits >> self.level).get_fingerprint(), self.get_run(slot))
        });
        keys.collect()
    }
}

/// The default has no shards, and finds nothing.
#[derive(Default)]
pub(super) struct Locator {
    pub shards: Vec<Shard>,
}

impl Locator {
    /// Returns an empty locator with the buckets for `run_count` runs.
    pub(super) fn new(layout: Layout, run_count: usize) -> Self {
        let leads = (0..64).cycle().take(layout.get_shard_count());
        Self {
            shards: leads
                .map(|lead| Shard::new(compute_level(run_count - 1, lead), lead))
                .collect(),
        }
    }

    /// Calls `visit` with the position in `hashes` and the run of each possible match. There are at
    /// most `PREFETCH_KEYS` hashes.
    pub(super) fn find_candidates(
        &self,
        layout: Layout,
        hashes: &[KeyHash],
        mut visit: impl FnMut(usize, usize),
    ) {
        if self.shards.is_empty() {
            return;
        }
        // Each of the first two passes has one level of cache misses, and they overlap.
        for hash in hashes {
            let shard = &self.shards[layout.get_shard(*hash)];
            prefetch_line(&shard.buckets[shard.split_fingerprint(hash.get_fingerprint()).0..], 0);
        }
        let mut buckets: [&[u16]; _] = [&[]; PREFETCH_KEYS];
        for (tags, hash) in buckets.iter_mut().zip(hashes) {
            let shard = &self.shards[layout.get_shard(*hash)];
            *tags = &shard.tags[shard.get_slots(shard.split_fingerprint(hash.get_fingerprint()).0)];
            for offset in [0, tags.len(), 2 * tags.len()] {
                prefetch_line(tags, offset);
            }
        }
        for (position, (tags, hash)) in buckets.iter().zip(hashes).enumerate() {
            let shard = &self.shards[layout.get_shard(*hash)];
            let ((bucket, tag), mask) =
                (shard.split_fingerprint(hash.get_fingerprint()), shard.get_tag_mask());
            // A fold has no early exit, so it is vectorised.
            if tags.iter().fold(false, |is_found, other| is_found | (other & mask == tag)) {
                let matches =
                    shard.get_slots(bucket).filter(|slot| shard.tags[*slot] & mask == tag);
                matches.for_each(|slot| visit(position, shard.get_run(slot)));
            }
        }
    }
}
