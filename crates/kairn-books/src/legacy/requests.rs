//! The idempotency keys from before rules 4, which the ledger does not know.

use std::{collections::BTreeMap, sync::Arc};

use kairn_protocol::{Digest, LogIndex, Outcome, Receipt, RecordedCommand, Rejection, RequestKey};
use serde::{Deserialize, Serialize};

/// Follows the funding policy's `Hold` commands in their payload. No idempotency key has this digest.
pub const POLICY_HOLD_KEY: RequestKey = RequestKey { key: Digest::ZERO, request: Digest::ZERO };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishedRequest {
    pub key: RequestKey,
    pub result: Result<Receipt, Rejection>,
}

impl FinishedRequest {
    /// Returns `None` if the command has no idempotency key.
    pub fn from_recorded(recorded: &RecordedCommand) -> Option<Self> {
        let command = Some(&recorded.command).filter(|command| !command.is_trade_group())?;
        let key = command.decode_payload().ok()?.1.filter(|key| *key != POLICY_HOLD_KEY)?;
        Some(Self { key, result: to_final_result(&recorded.outcome)? })
    }
}

pub fn to_final_result(outcome: &Outcome) -> Option<Result<Receipt, Rejection>> {
    match outcome {
        Outcome::Applied(receipt) => Some(Ok(receipt.clone())),
        Outcome::Rejected(rejection) => Some(Err(rejection.clone())),
        Outcome::Refused(_) => None,
    }
}

/// The first request with each key, and its log index.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EarlyRequests(Arc<BTreeMap<Digest, (LogIndex, FinishedRequest)>>);

impl EarlyRequests {
    pub fn find_request(&self, key: RequestKey) -> Option<&FinishedRequest> {
        self.0.get(&key.key).map(|(_, request)| request)
    }

    pub fn insert_request(&mut self, log_index: LogIndex, request: FinishedRequest) {
        Arc::make_mut(&mut self.0).entry(request.key.key).or_insert((log_index, request));
    }

    pub fn remove_after(&mut self, cursor: LogIndex) {
        Arc::make_mut(&mut self.0).retain(|_, (log_index, _)| *log_index <= cursor);
    }
}
