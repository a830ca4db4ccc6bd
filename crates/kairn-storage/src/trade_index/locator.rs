//! A filter over up to 64 runs that also tells which run may hold a key, in 3 bytes a key.
//!
//! A key's hash selects a shard and one of its 64 buckets. The bucket lists, for each of its keys,
//! 18 more hash bits and the run. With 64 full runs a bucket has 64 keys on average, so an absent
//! key matches with probability 64 / 2^18.

use super::entry::{Fingerprint, KeyHash, Layout};

const RUN_BITS: u32 = 6;
pub(super) const RUNS_PER_LOCATOR: usize = 1 << RUN_BITS;
const RUN_MASK: u8 = RUNS_PER_LOCATOR as u8 - 1;
const BUCKET_COUNT: usize = 64;
/// The most keys of one run in one shard, so that offsets fit 16 bits. The mean is 64.
pub(super) const MAX_BLOCK_ENTRIES: usize = u16::MAX as usize / RUNS_PER_LOCATOR;

/// Returns the bucket, the tag, and the 2 hash bits that are stored above the run.
#[inline]
fn split_fingerprint([low, middle, high]: Fingerprint) -> (usize, u16, u8) {
    (usize::from(high & RUN_MASK), u16::from_le_bytes([low, middle]), high & !RUN_MASK)
}

#[derive(Clone)]
pub(super) struct Shard {
    /// Bucket `b` is `offsets[b]..offsets[b + 1]` of both arrays.
    offsets: [u16; BUCKET_COUNT + 1],
    tags: Box<[u16]>,
    runs: Box<[u8]>,
}

impl Default for Shard {
    fn default() -> Self {
        Self { offsets: [0; BUCKET_COUNT + 1], tags: Box::default(), runs: Box::default() }
    }
}

impl Shard {
    #[inline]
    fn get_bucket_range(&self, bucket: usize) -> std::ops::Range<usize> {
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
        let length = self.tags.len() + added_counts.iter().sum::<usize>();
        let (mut tags, mut runs) = (vec![0; length], vec![0; length]);
        let mut offsets = [0; BUCKET_COUNT + 1];
        let mut cursors = [0; BUCKET_COUNT];
        for bucket in 0..BUCKET_COUNT {
            let source = self.get_bucket_range(bucket);
            let start = usize::from(offsets[bucket]);
            let end = start + source.len();
            tags[start..end].copy_from_slice(&self.tags[source.clone()]);
            runs[start..end].copy_from_slice(&self.runs[source]);
            cursors[bucket] = end;
            offsets[bucket + 1] =
                u16::try_from(end + added_counts[bucket]).expect("blocks are bounded");
        }
        for (run, block) in (first_run..).zip(blocks) {
            for fingerprint in block {
                let (bucket, tag, hash_bits) = split_fingerprint(*fingerprint);
                let cursor = cursors[bucket];
                tags[cursor] = tag;
                runs[cursor] = hash_bits | run as u8;
                cursors[bucket] = cursor + 1;
            }
        }
        Self { offsets, tags: tags.into(), runs: runs.into() }
    }
}

pub(super) struct Locator {
    pub shards: Vec<Shard>,
}

impl Locator {
    /// Appends to `candidates` the position in `hashes` and the run of each possible match. A run
    /// is numbered from `first_run`. There are at most `PREFETCH_KEYS` hashes.
    pub(super) fn find_candidates(
        &self,
        layout: Layout,
        hashes: &[KeyHash],
        first_run: usize,
        candidates: &mut Vec<(usize, usize)>,
    ) {
        // Each pass has one level of cache misses, and no branch that depends on them.
        let mut buckets: [&[u16]; _] = [&[]; super::PREFETCH_KEYS];
        for (tags, hash) in buckets.iter_mut().zip(hashes) {
            let shard = &self.shards[layout.get_shard(*hash)];
            let (bucket, ..) = split_fingerprint(hash.get_fingerprint());
            *tags = &shard.tags[shard.get_bucket_range(bucket)];
        }
        let loaded = buckets[..hashes.len()].iter().filter(|tags| !tags.is_empty());
        let loaded = loaded.map(|tags| tags[0] ^ tags[tags.len() / 2] ^ tags[tags.len() - 1]);
        std::hint::black_box(loaded.fold(0, |sum, tag| sum ^ tag));

        for (position, (tags, hash)) in buckets.iter().zip(hashes).enumerate() {
            let (bucket, tag, hash_bits) = split_fingerprint(hash.get_fingerprint());
            if !contains_tag(tags, tag) {
                continue;
            }
            let shard = &self.shards[layout.get_shard(*hash)];
            for (other_tag, run) in tags.iter().zip(&shard.runs[shard.get_bucket_range(bucket)]) {
                if *other_tag == tag && run & !RUN_MASK == hash_bits {
                    candidates.push((position, first_run + usize::from(run & RUN_MASK)));
                }
            }
        }
    }
}

/// Has no early exit, so that it is vectorised.
#[inline]
fn contains_tag(tags: &[u16], tag: u16) -> bool {
    tags.iter().fold(false, |is_found, other| is_found | (*other == tag))
}
