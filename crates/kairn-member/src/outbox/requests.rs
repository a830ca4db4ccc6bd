//! The outcomes of recent commands, by idempotency key.

use std::collections::{BTreeMap, VecDeque};

use kairn_protocol::{Digest, Receipt, Rejection, RequestKey};
use serde::{Deserialize, Serialize};

use crate::MemberError;

/// The number of most recent idempotency keys that a node remembers.
pub const MAX_IDEMPOTENCY_KEYS: usize = 100_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FinishedRequest {
    pub key: RequestKey,
    pub result: Result<Receipt, Rejection>,
}

#[derive(Default)]
pub(crate) struct RequestTable {
    by_key: BTreeMap<Digest, FinishedRequest>,
    oldest_first: VecDeque<Digest>,
}

impl RequestTable {
    pub fn get(&self, key: &Digest) -> Option<&FinishedRequest> {
        self.by_key.get(key)
    }

    /// Returns the answer to a request whose key has an outcome.
    pub fn find_result(&self, key: RequestKey) -> Option<Result<Receipt, MemberError>> {
        let finished = self.get(&key.key)?;
        if finished.key == key {
            Some(finished.result.clone().map_err(MemberError::from))
        } else {
            Some(Err(MemberError::IdempotencyKeyReused))
        }
    }

    pub fn insert(&mut self, request: FinishedRequest) {
        let key = request.key.key;
        if self.by_key.insert(key, request).is_none() {
            self.oldest_first.push_back(key);
        }
        if self.oldest_first.len() > MAX_IDEMPOTENCY_KEYS
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_key.remove(&oldest);
        }
    }

    pub fn count(&self) -> usize {
        self.oldest_first.len()
    }

    pub fn list(&self) -> Vec<FinishedRequest> {
        self.oldest_first.iter().map(|key| self.by_key[key].clone()).collect()
    }
}
