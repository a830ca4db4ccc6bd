//! Joins the shards' parts of one member's call or statement.

use kairn_netting::close::SHARD_COUNT;
use kairn_protocol::{AssetId, prefetch_start};

/// Below one item for this many books, a comparison sort is faster than counting.
const MAX_BOOKS_PER_ITEM: usize = 16;

/// Returns the items of `parts` in ascending order of asset, and keeps the order within each asset.
///
/// `parts` has the items of cash, and then those of each shard in order, each in ascending order of
/// asset. The assets with one quotient by [`SHARD_COUNT`], a *book*, are then already in order, so a
/// stable counting sort by book suffices.
pub(super) fn merge_parts<T: Copy>(parts: &[&[T]], get_asset: impl Fn(&T) -> AssetId) -> Vec<T> {
    // Each part is in another allocation, which another thread may have written.
    parts.iter().for_each(|part| prefetch_start(part));
    let get_book = |item: &T| get_asset(item).to_index() / SHARD_COUNT;
    let mut items = parts.concat();
    let last_book = parts.iter().filter_map(|part| part.last()).map(get_book).max().unwrap_or(0);
    if items.len() * MAX_BOOKS_PER_ITEM <= last_book {
        items.sort_by_key(get_asset);
        return items;
    }
    let mut cursors = vec![0u32; last_book + 1];
    items.iter().for_each(|item| cursors[get_book(item)] += 1);
    cursors.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for item in parts.iter().copied().flatten() {
        let cursor = &mut cursors[get_book(item)];
        items[*cursor as usize] = *item;
        *cursor += 1;
    }
    debug_assert!(items.is_sorted_by_key(get_asset), "a shard is the remainder by SHARD_COUNT");
    items
}

#[cfg(test)]
mod tests {
    use kairn_netting::close::get_shard;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn equals_a_stable_sort_for_sparse_and_dense_parts() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (item_count, asset_count) in
            [(0, 1), (5, 1), (20, 60_000), (3_000, 500), (3_000, 60_000)]
        {
            let items =
                (0..item_count).map(|index| (AssetId(rng.random_range(0..asset_count)), index));
            let mut expected = Vec::from_iter(items);
            expected.sort_by_key(|item| item.0);
            let mut parts = vec![Vec::new(); 1 + SHARD_COUNT];
            for item in &expected {
                parts[if item.0 == AssetId::CASH { 0 } else { 1 + get_shard(item.0) }].push(*item);
            }
            let parts = Vec::from_iter(parts.iter().map(Vec::as_slice));
            assert_eq!(merge_parts(&parts, |item| item.0), expected);
        }
    }
}
