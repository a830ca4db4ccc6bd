//! The cache of the keys that this replica shares with each member.

use std::sync::Arc;

use kairn_api::PairKey;
use kairn_protocol::{PublicKey, limits::MAX_MEMBERS};

use crate::node::Node;

/// A faulty gateway can name any number of keys, so the cache is emptied at this size.
const MAX_PAIR_KEYS: usize = 4 * MAX_MEMBERS;

/// Returns `None` if `member_key` is not a valid key.
pub(crate) fn get_pair_key(node: &Node, member_key: PublicKey) -> Option<Arc<PairKey>> {
    if let Some(key) = node.relay.pair_keys.read().get(&member_key) {
        return Some(key.clone());
    }
    let key = Arc::new(PairKey::derive_as_replica(node.network_id, member_key, &node.key)?);
    let mut keys = node.relay.pair_keys.write();
    if keys.len() >= MAX_PAIR_KEYS {
        keys.clear();
    }
    keys.insert(member_key, key.clone());
    Some(key)
}
