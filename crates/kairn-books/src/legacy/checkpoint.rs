//! The checkpoint of releases 0.5.0 and 0.6.0.

use std::collections::BTreeMap;

use kairn_protocol::{
    AssetId, BatchId, Digest, HistoryEpochId, LogIndex, MemberId, RollReason, TradeDate,
    TradeNumber,
};
use serde::{
    Deserialize, Deserializer,
    de::{SeqAccess, Visitor},
};

use super::EarlyRequests;
use crate::{
    Backlog, Checkpoint, SignerHistory, account::Account, checkpoint::CheckpointExtension,
    trade::MatchState,
};

/// Convert it with `into`. The fields have the meanings of those of [`Checkpoint`].
#[derive(Deserialize)]
pub struct CheckpointFormat2 {
    member: MemberId,
    cursor: LogIndex,
    settled_batch: BatchId,
    settled_digest: Digest,
    signers: SignerHistory,
    date: TradeDate,
    backlog: Backlog,
    _reserved: u64,
    _shortfalls: Vec<(AssetId, u128)>,
    account: Account,
    outbox_end_index: u64,
    cash_paid: BTreeMap<TradeDate, u64>,
    history_epoch: Option<HistoryEpochId>,
    early_requests: EarlyRequests,
    match_undo_log: Vec<(LogIndex, TradeNumber, MatchState)>,
    backlog_source: Option<(TradeDate, BatchId)>,
    _shortage_reasons: Option<[RollReason; 2]>,
    /// The covers of recent batches. The next statement replaces them.
    _covers: RemainingBytes,
}

impl From<CheckpointFormat2> for Checkpoint {
    fn from(old: CheckpointFormat2) -> Self {
        Self {
            member: old.member,
            cursor: old.cursor,
            settled_batch: old.settled_batch,
            settled_digest: old.settled_digest,
            signers: old.signers,
            date: old.date,
            backlog: old.backlog,
            account: old.account,
            extension: CheckpointExtension {
                outbox_end_index: old.outbox_end_index,
                cash_paid: old.cash_paid,
                history_epoch: old.history_epoch,
                early_requests: old.early_requests,
                match_undo_log: old.match_undo_log,
                backlog_source: old.backlog_source,
                ..CheckpointExtension::default()
            },
        }
    }
}

/// Skips to the end of the input.
struct RemainingBytes;

impl<'de> Deserialize<'de> for RemainingBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(usize::MAX, Self)
    }
}

impl<'de> Visitor<'de> for RemainingBytes {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("any bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self, A::Error> {
        while let Ok(Some(_)) = bytes.next_element::<u8>() {}
        Ok(self)
    }
}
