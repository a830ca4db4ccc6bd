//! Counting sorts: the only way in which this crate groups a whole batch.

use crate::Parallelism;

/// Values grouped by a dense key, in one array.
#[derive(Debug)]
pub(crate) struct Grouped<T> {
    /// The values of `key` are at `offsets[key]..offsets[key + 1]`.
    offsets: Vec<u32>,
    values: Vec<T>,
}

impl<T: Copy> Grouped<T> {
    /// Groups `(key, value)` pairs, and keeps the order of the values of each key.
    pub fn new(key_count: usize, pairs: impl Iterator<Item = (usize, T)> + Clone) -> Self
    where
        T: Default,
    {
        Self::with_placeholder(key_count, pairs, T::default())
    }

    /// Like [`Self::new`]. `placeholder` fills the array before the values are written.
    pub fn with_placeholder(
        key_count: usize,
        pairs: impl Iterator<Item = (usize, T)> + Clone,
        placeholder: T,
    ) -> Self {
        // `offsets[key + 1]` is the write cursor of `key`, and so ends as the start of `key + 1`.
        let mut offsets = vec![0u32; key_count + 1];
        pairs.clone().for_each(|(key, _)| offsets[key + 1] += 1);
        let mut values = vec![placeholder; convert_counts_to_starts(&mut offsets, 0) as usize];
        pairs.for_each(|(key, value)| {
            let cursor = &mut offsets[key + 1];
            values[*cursor as usize] = value;
            *cursor += 1;
        });
        Self { offsets, values }
    }

    /// `offsets` has the start of each key's values, and then the number of `values`.
    pub fn from_offsets(offsets: Vec<u32>, values: Vec<T>) -> Self {
        Self { offsets, values }
    }

    /// Returns the values of both, with those of `self` first within each key.
    pub fn merge(&self, newer: &Self) -> Self {
        let key_count = self.offsets.len().max(newer.offsets.len()) - 1;
        let mut values = Vec::with_capacity(self.count_values() + newer.count_values());
        let ends = (0..key_count).map(|key| {
            values.extend_from_slice(self.get(key));
            values.extend_from_slice(newer.get(key));
            values.len() as u32
        });
        Self { offsets: [0].into_iter().chain(ends).collect(), values }
    }

    /// A key at or above the key count has no values.
    #[inline]
    pub fn get(&self, key: usize) -> &[T] {
        match self.offsets.get(key..key + 2) {
            Some(&[start, end]) => &self.values[start as usize..end as usize],
            _ => &[],
        }
    }

    /// Returns the number of values whose key is less than `key`.
    pub fn count_before(&self, key: usize) -> usize {
        self.offsets.get(key).map_or(self.count_values(), |offset| *offset as usize)
    }

    /// Returns all values, in ascending order of key.
    pub fn into_values(self) -> Vec<T> {
        self.values
    }

    pub fn count_values(&self) -> usize {
        self.values.len()
    }
}

/// Replaces each count with `first_start` plus the counts before it. Returns the last one's end.
#[inline]
pub(crate) fn convert_counts_to_starts(counts: &mut [u32], first_start: u32) -> u32 {
    counts.iter_mut().fold(first_start, |start, count| start + std::mem::replace(count, start))
}

/// A sequence of `(member index, value)` pairs that can be read repeatedly.
pub(crate) trait MemberValues: Sync {
    type Value: Copy + Send + Sync;

    /// Fills the output before the real values are written.
    const PLACEHOLDER: Self::Value;

    fn visit_values(&self, visit: impl FnMut(usize, Self::Value));
}

/// Returns each member's values, in the order of `sources` and then in each source's own order.
pub(crate) fn group_by_member<S: MemberValues>(
    sources: &[S],
    member_count: usize,
    parallelism: Parallelism,
) -> Vec<Vec<S::Value>> {
    let counts_by_source = parallelism.map(sources, |source| {
        let mut counts = vec![0usize; member_count];
        source.visit_values(|member, _| counts[member] += 1);
        counts
    });
    let mut groups = parallelism.map(0..member_count, |member| {
        vec![S::PLACEHOLDER; counts_by_source.iter().map(|counts| counts[member]).sum()]
    });
    let mut unassigned: Vec<&mut [S::Value]> = groups.iter_mut().map(Vec::as_mut_slice).collect();
    let writers_by_source = counts_by_source.iter().map(|counts| {
        let outputs = unassigned.iter_mut().zip(counts);
        Vec::from_iter(outputs.map(|(output, count)| take_prefix(output, *count).iter_mut()))
    });
    parallelism.map(sources.iter().zip(writers_by_source), |(source, mut writers)| {
        source.visit_values(|member, value| {
            *writers[member].next().expect("both visits yield the same values") = value;
        });
    });
    groups
}

/// Removes the first `length` elements from `slice`, and returns them.
pub(crate) fn take_prefix<'a, T>(slice: &mut &'a mut [T], length: usize) -> &'a mut [T] {
    slice.split_off_mut(..length).expect("the prefix lengths sum to at most the slice's length")
}
