//! Prefetching without `unsafe`. A short loop of independent loads overlaps their cache misses, which
//! a long loop body with unpredictable branches would take one at a time.

/// The number of items to prefetch before they are processed.
pub(crate) const PREFETCH_COUNT: usize = 64;

/// Evaluates `values` only to load the memory that they read into the cache.
#[inline]
pub(crate) fn prefetch_values<T>(values: impl Iterator<Item = T>) {
    values.for_each(|value| _ = std::hint::black_box(value));
}
