//! A member's balances or standing caps.

use std::sync::Arc;

use kairn_protocol::{AssetAmount, AssetId, Position};
use serde::{Deserialize, Serialize};

use super::BooksError;

/// Non-zero amounts in ascending order of asset.
///
/// Verifying a statement reads and replaces much of it in order of asset, which an array does in one pass.
/// Clones share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amounts(Arc<Vec<AssetAmount>>);

impl Amounts {
    pub fn get(&self, asset: AssetId) -> u64 {
        self.find_index(asset).map_or(0, |index| self.0[index].amount)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter_assets(&self) -> impl Iterator<Item = AssetId> + '_ {
        self.0.iter().map(|item| item.asset)
    }

    /// Returns whether `nets` are in strictly ascending order of asset, and adding them gives
    /// `new_amounts`.
    pub fn is_changed_to(&self, nets: &[Position], new_amounts: &[AssetAmount]) -> bool {
        let mut items = self.0.iter().peekable();
        let expected = nets.iter().map(|&Position { asset, net }| {
            while items.next_if(|item| item.asset < asset).is_some() {}
            let item = items.next_if(|item| item.asset == asset);
            (asset, net + item.map_or(0, |item| i128::from(item.amount)))
        });
        nets.is_sorted_by(|left, right| left.asset < right.asset)
            && expected.eq(new_amounts.iter().map(|item| (item.asset, i128::from(item.amount))))
    }

    pub fn set(&mut self, asset: AssetId, amount: u64) {
        match (self.find_index(asset), amount) {
            (Ok(index), 0) => drop(Arc::make_mut(&mut self.0).remove(index)),
            (Ok(index), _) => Arc::make_mut(&mut self.0)[index].amount = amount,
            (Err(_), 0) => {}
            (Err(index), _) => {
                Arc::make_mut(&mut self.0).insert(index, AssetAmount { asset, amount })
            }
        }
    }

    /// Sets each of `items`, which are in strictly ascending order of asset.
    pub fn set_ascending(&mut self, items: &[AssetAmount]) {
        /// With fewer items, moving the array's tail for each is quicker than a merge.
        const MIN_MERGED_COUNT: usize = 16;
        if items.len() < MIN_MERGED_COUNT {
            return items.iter().for_each(|item| self.set(item.asset, item.amount));
        }
        let mut merged = Vec::with_capacity(self.0.len() + items.len());
        let mut old_items = self.0.iter().peekable();
        for item in items {
            while let Some(old_item) = old_items.next_if(|old_item| old_item.asset < item.asset) {
                merged.push(*old_item);
            }
            old_items.next_if(|old_item| old_item.asset == item.asset);
            if item.amount > 0 {
                merged.push(*item);
            }
        }
        merged.extend(old_items);
        self.0 = Arc::new(merged);
    }

    /// Replaces the amount of each item's asset, in turn, with `change(item, amount)`. An error
    /// changes nothing.
    pub fn update_each(
        &mut self,
        items: &[AssetAmount],
        change: impl Fn(&AssetAmount, u64) -> Result<u64, BooksError>,
    ) -> Result<(), BooksError> {
        let mut items = items.to_vec();
        items.sort_by_key(|item| item.asset);
        let changed = items.chunk_by(|left, right| left.asset == right.asset).map(|items| {
            let asset = items[0].asset;
            let amount =
                items.iter().try_fold(self.get(asset), |amount, item| change(item, amount));
            amount.map(|amount| AssetAmount { asset, amount })
        });
        self.set_ascending(&changed.collect::<Result<Vec<_>, _>>()?);
        Ok(())
    }

    fn find_index(&self, asset: AssetId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&asset, |item| item.asset)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kairn_protocol::encode;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Checkpoints of format 1 hold an ordered map.
    #[test]
    fn has_the_contents_and_the_encoding_of_an_ordered_map() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut amounts, mut expected) = (Amounts::default(), BTreeMap::new());
        for item_count in (0..60).cycle().take(300) {
            let items = (0..item_count).map(|_| AssetAmount {
                asset: AssetId(rng.random_range(0..200)),
                amount: rng.random_range(0..3),
            });
            let items: Vec<_> = items.collect();
            amounts.update_each(&items, |item, amount| Ok((amount + item.amount) % 3)).unwrap();
            for item in items {
                let amount = expected.entry(item.asset).or_insert(0u64);
                *amount = (*amount + item.amount) % 3;
            }
            expected.retain(|_, amount| *amount > 0);
            assert_eq!(encode(&amounts), encode(&expected));
        }
    }
}
