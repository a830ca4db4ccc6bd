//! A set of small integers that numbers its keys in ascending order, without sorting them.

/// One bit for each key below a bound.
pub(crate) struct RankedSet {
    words: Vec<u64>,
    /// By word: the number of keys in the earlier words. One more entry has the number of all keys.
    ranks: Vec<u32>,
}

impl RankedSet {
    /// Every key is below `key_bound`, and may repeat.
    pub fn new(key_bound: usize, keys: impl Iterator<Item = usize>) -> Self {
        let mut words = vec![0u64; key_bound.div_ceil(64)];
        keys.for_each(|key| words[key / 64] |= 1 << (key % 64));
        let mut ranks = Vec::with_capacity(words.len() + 1);
        ranks.extend(words.iter().map(|word| word.count_ones()).chain([0]));
        crate::grouping::convert_counts_to_starts(&mut ranks, 0);
        Self { words, ranks }
    }

    pub fn count_keys(&self) -> usize {
        self.ranks[self.words.len()] as usize
    }

    /// Returns the keys in ascending order.
    pub fn iter_keys(&self) -> impl Iterator<Item = usize> {
        self.words.iter().enumerate().flat_map(|(index, word)| {
            let rests =
                std::iter::successors(Some(*word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|it| *it != 0).map(move |it| 64 * index + it.trailing_zeros() as usize)
        })
    }

    /// Returns the number of keys below `key`, which is at most the bound.
    #[inline]
    pub fn get_rank(&self, key: usize) -> u32 {
        let word = self.words.get(key / 64).copied().unwrap_or(0);
        self.ranks[key / 64] + (word & !(u64::MAX << (key % 64))).count_ones()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_counts_the_distinct_lower_keys() {
        for key_bound in [0, 1, 63, 64, 65, 128, 1000] {
            let is_key = |key: &usize| key % 3 != 1;
            let keys = (0..key_bound).filter(is_key);
            let set = RankedSet::new(key_bound, keys.clone().rev().chain(keys.clone()));
            assert!(set.iter_keys().eq(keys.clone()));
            assert_eq!(set.count_keys(), keys.count());
            for key in 0..=key_bound {
                assert_eq!(set.get_rank(key) as usize, (0..key).filter(is_key).count());
            }
        }
    }
}
