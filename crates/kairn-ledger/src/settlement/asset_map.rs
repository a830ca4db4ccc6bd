//! One member's amounts by asset.

use hashbrown::HashMap;
use kairn_protocol::{AssetId, prefetch_line};

/// The number of non-zero amounts below which a map stays sparse.
const MIN_DENSE_COUNT: usize = 256;
/// A hash table takes 20 to 40 bytes an amount, and an array 8 bytes an asset.
const DENSE_ASSETS_PER_AMOUNT: usize = 6;

/// A map in which a missing asset has the amount 0. Its form never shows in a result.
///
/// Low asset ids are in an array, which grows while enough of it would be non-zero. The others
/// are in a hash table.
#[derive(Clone, Debug, Default)]
pub(super) struct AssetMap {
    dense: Vec<u64>,
    sparse: HashMap<AssetId, u64>,
    non_zero_count: usize,
    /// The length of `sparse` after the last attempt to extend `dense`.
    last_sparse_count: usize,
}

impl AssetMap {
    #[inline]
    pub fn get(&self, asset: AssetId) -> u64 {
        self.dense.get(asset.to_index()).or_else(|| self.sparse.get(&asset)).copied().unwrap_or(0)
    }

    /// Starts to load the amount of `asset`, if it is in the array.
    #[inline]
    pub fn prefetch_amount(&self, asset: AssetId) {
        prefetch_line(&self.dense, asset.to_index().min(self.dense.len()) * size_of::<u64>());
    }

    /// Replaces the amount of `asset` with `change(amount)`.
    #[inline]
    pub fn update(&mut self, asset: AssetId, change: impl FnOnce(u64) -> u64) {
        let (old_amount, new_amount);
        if let Some(amount) = self.dense.get_mut(asset.to_index()) {
            old_amount = *amount;
            new_amount = change(old_amount);
            *amount = new_amount;
        } else {
            old_amount = self.sparse.get(&asset).copied().unwrap_or(0);
            new_amount = change(old_amount);
            self.set_sparse(asset, new_amount);
        }
        self.non_zero_count += usize::from(new_amount > 0);
        self.non_zero_count -= usize::from(old_amount > 0);
    }

    pub fn is_empty(&self) -> bool {
        self.non_zero_count == 0
    }

    pub fn count_amounts(&self) -> usize {
        self.non_zero_count
    }

    /// Returns the non-zero amounts in ascending order of asset.
    pub fn iter(&self) -> impl Iterator<Item = (AssetId, u64)> {
        let mut sparse: Vec<_> =
            self.sparse.iter().map(|(asset, amount)| (*asset, *amount)).collect();
        sparse.sort_unstable();
        let dense = self.dense.iter().enumerate().filter(|(_, amount)| **amount > 0);
        dense.map(|(index, amount)| (AssetId(index as u32), *amount)).chain(sparse)
    }

    fn set_sparse(&mut self, asset: AssetId, amount: u64) {
        if amount == 0 {
            self.sparse.remove(&asset);
        } else if self.sparse.insert(asset, amount).is_none()
            && self.sparse.len() >= MIN_DENSE_COUNT.max(2 * self.last_sparse_count)
        {
            self.extend_dense();
            self.last_sparse_count = self.sparse.len();
        }
    }

    fn extend_dense(&mut self) {
        let affordable_length = self.non_zero_count * DENSE_ASSETS_PER_AMOUNT;
        let lengths = self.sparse.keys().map(|asset| asset.to_index() + 1);
        let Some(length) = lengths.filter(|length| *length <= affordable_length).max() else {
            return;
        };
        self.dense.reserve_exact(length - self.dense.len());
        self.dense.resize(length, 0);
        for (asset, amount) in self.sparse.extract_if(|asset, _| asset.to_index() < length) {
            self.dense[asset.to_index()] = amount;
        }
        self.sparse.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn equals_an_ordered_map_across_changes_of_form() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut map, mut expected) = (AssetMap::default(), BTreeMap::new());
        for step in 1..30_000 {
            let (asset, amount) =
                (AssetId(rng.random_range(0..step.max(5_000))), rng.random_range(0..4));
            assert_eq!(map.get(asset), expected.insert(asset, amount).unwrap_or(0));
            map.update(asset, |_| amount);
        }
        expected.retain(|_, amount| *amount > 0);
        assert!(!map.dense.is_empty() && !map.sparse.is_empty());
        assert_eq!(map.non_zero_count, expected.len());
        assert!(map.iter().eq(expected));
    }
}
