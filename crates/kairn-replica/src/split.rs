//! Splits a slice into runs of bounded size.

/// Ends each run with the item that takes its size to `run_bytes` or more.
pub(crate) fn split_by_size<T>(
    items: &[T],
    run_bytes: usize,
    get_size: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    let mut size = 0;
    items.split_inclusive(move |item| {
        size += get_size(item);
        let is_full = size >= run_bytes;
        if is_full {
            size = 0;
        }
        is_full
    })
}
