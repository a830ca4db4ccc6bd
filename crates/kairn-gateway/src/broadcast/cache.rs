//! The newest bundles, whichever replica sent them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Each sender counts up from a random number. 0 is no bundle.
pub type BundleId = u64;

/// What a bundle costs beyond its bytes, which bounds the number of small ones.
const OVERHEAD_BYTES: usize = 1024;

pub struct BundleCache {
    capacity_bytes: usize,
    state: Mutex<State>,
    has_new_bundle: Notify,
}

#[derive(Default)]
struct State {
    /// Each bundle, and `inserted_bytes` from before its insertion.
    bundles: BTreeMap<BundleId, (Bytes, usize)>,
    insertion_order: VecDeque<BundleId>,
    inserted_bytes: usize,
}

impl BundleCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, state: Mutex::default(), has_new_bundle: Notify::new() }
    }

    pub fn insert(&self, id: BundleId, bundle: Bytes) {
        let State { bundles, insertion_order, inserted_bytes } = &mut *self.state.lock();
        if bundles.contains_key(&id) {
            return;
        }
        let position = *inserted_bytes;
        *inserted_bytes += bundle.len() + OVERHEAD_BYTES;
        bundles.insert(id, (bundle, position));
        insertion_order.push_back(id);
        while let Some(oldest) =
            insertion_order.pop_front_if(|id| *inserted_bytes - bundles[id].1 > self.capacity_bytes)
        {
            bundles.remove(&oldest);
        }
        self.has_new_bundle.notify_waiters();
    }

    pub fn get_bundle(&self, id: BundleId) -> Option<Bytes> {
        self.state.lock().bundles.get(&id).map(|(bundle, _)| bundle.clone())
    }

    /// Returns whether the bundle is in the newer half of the cache, so that the followers still
    /// have it or can read it here.
    pub fn is_recent(&self, id: BundleId) -> bool {
        let state = self.state.lock();
        let position = state.bundles.get(&id).map(|(_, position)| position);
        position.is_some_and(|position| state.inserted_bytes - position <= self.capacity_bytes / 2)
    }

    pub async fn wait_for_bundle(&self, id: BundleId) -> Bytes {
        loop {
            let has_new_bundle = self.has_new_bundle.notified();
            match self.get_bundle(id) {
                Some(bundle) => return bundle,
                None => has_new_bundle.await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_oldest_bundles_after_they_stop_being_recent() {
        let cache = BundleCache::new(8 * OVERHEAD_BYTES);
        for id in [1, 2, 3, 3, 4, 5] {
            cache.insert(id, vec![0; OVERHEAD_BYTES].into());
        }
        let list_ids = |filter: &dyn Fn(BundleId) -> bool| {
            (1..=5).filter(|id| filter(*id)).collect::<Vec<_>>()
        };
        assert_eq!(list_ids(&|id| cache.get_bundle(id).is_some()), [2, 3, 4, 5]);
        assert_eq!(list_ids(&|id| cache.is_recent(id)), [4, 5]);
    }
}
