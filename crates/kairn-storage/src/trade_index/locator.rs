//! A filter over up to 256 runs that also tells which run may hold a key, in 3 bytes a key.
//!
//! A key's hash selects a shard and one of its 256 buckets. The bucket lists, for each of its keys,
//! a *tag* of 16 more hash bits, and the run. With `n` runs a bucket has `n / 4` keys on average,
//! so an absent key matches with probability `n / 2^18`.

use std::ops::Range;

use super::entry::{Fingerprint, KeyHash, Layout};

pub(super) const RUNS_PER_LOCATOR: usize = 256;
const BUCKET_COUNT: usize = 256;
/// The most keys of one run in one shard, so that offsets fit 16 bits. The mean is 64, and the
/// probability of exceeding this limit is below 2^-200.
pub(super) const MAX_BLOCK_ENTRIES: usize = u16::MAX as usize / RUNS_PER_LOCATOR;

/// Returns the bucket and the tag.
#[inline]
fn split_fingerprint([low, middle, high]: Fingerprint) -> (usize, u16) {
    (usize::from(high), u16::from_le_bytes([low, middle]))
}

#[derive(Clone)]
pub(super) struct Shard {
    /// Bucket `b` is `offsets[b]..offsets[b + 1]` of both arrays.
    offsets: [u16; BUCKET_COUNT + 1],
    tags: Vec<u16>,
    runs: Vec<u8>,
}

impl Shard {
    #[inline]
    fn get_bucket_range(&self, bucket: usize) -> Range<usize> {
        usize::from(self.offsets[bucket])..usize::from(self.offsets[bucket + 1])
    }

    /// Returns a copy that also holds `blocks`, one for each run from `first_run` on.
    pub(super) fn merge_blocks<'a>(
        &self,
        first_run: usize,
        blocks: impl Iterator<Item = &'a [Fingerprint]> + Clone,
    ) -> Self {
        let mut added_counts = [0; BUCKET_COUNT];
        for block in blocks.clone() {
            block
                .iter()
                .for_each(|fingerprint| added_counts[split_fingerprint(*fingerprint).0] += 1);
        }
        let length = self.tags.len() + usize::from(added_counts.iter().sum::<u16>());
        let (mut tags, mut runs) = (vec![0; length], vec![0; length]);
        let mut offsets = self.offsets;
        let (mut copied_end, mut shift) = (0, 0);
        for (bucket, added_count) in added_counts.into_iter().enumerate() {
            // Consecutive buckets without additions are copied together.
            if added_count > 0 || bucket == BUCKET_COUNT - 1 {
                let source = copied_end..self.get_bucket_range(bucket).end;
                let target = source.start + usize::from(shift)..source.end + usize::from(shift);
                copied_end = source.end;
                tags[target.clone()].copy_from_slice(&self.tags[source.clone()]);
                runs[target].copy_from_slice(&self.runs[source]);
                shift += added_count;
            }
            offsets[bucket + 1] += shift;
        }
        // Each bucket's additions fill the gap at its end, backwards.
        let mut cursors = offsets;
        for (run, block) in (first_run..).zip(blocks) {
            for fingerprint in block {
                let (bucket, tag) = split_fingerprint(*fingerprint);
                cursors[bucket + 1] -= 1;
                let cursor = usize::from(cursors[bucket + 1]);
                tags[cursor] = tag;
                runs[cursor] = run as u8;
            }
        }
        Self { offsets, tags, runs }
    }
}

pub(super) struct Locator {
    pub shards: Vec<Shard>,
}

impl Locator {
    pub(super) fn new(layout: Layout) -> Self {
        let shard = Shard { offsets: [0; BUCKET_COUNT + 1], tags: Vec::new(), runs: Vec::new() };
        Self { shards: vec![shard; layout.get_shard_count()] }
    }

    /// Appends to `candidates` the position in `hashes` and the run of each possible match. Runs
    /// are numbered from `first_run`. There are at most `PREFETCH_KEYS` hashes.
    pub(super) fn find_candidates(
        &self,
        layout: Layout,
        hashes: &[KeyHash],
        first_run: usize,
        candidates: &mut Vec<(usize, usize)>,
    ) {
        // Each of the first two passes has one level of cache misses, and they overlap.
        let mut buckets: [&[u16]; _] = [&[]; super::PREFETCH_KEYS];
        for (tags, hash) in buckets.iter_mut().zip(hashes) {
            let shard = &self.shards[layout.get_shard(*hash)];
            let (bucket, _) = split_fingerprint(hash.get_fingerprint());
            *tags = &shard.tags[shard.get_bucket_range(bucket)];
        }
        let loaded = buckets[..hashes.len()].iter().filter(|tags| !tags.is_empty());
        let loaded = loaded.map(|tags| tags[0] ^ tags[tags.len() / 2] ^ tags[tags.len() - 1]);
        std::hint::black_box(loaded.fold(0, |sum, tag| sum ^ tag));

        for (position, (tags, hash)) in buckets.iter().zip(hashes).enumerate() {
            let (bucket, tag) = split_fingerprint(hash.get_fingerprint());
            // A fold has no early exit, so it is vectorised.
            if !tags.iter().fold(false, |is_found, other| is_found | (*other == tag)) {
                continue;
            }
            let shard = &self.shards[layout.get_shard(*hash)];
            let runs = tags.iter().zip(&shard.runs[shard.get_bucket_range(bucket)]);
            let matches = runs.filter(|(other, _)| **other == tag);
            candidates.extend(matches.map(|(_, run)| (position, first_run + usize::from(*run))));
        }
    }
}
