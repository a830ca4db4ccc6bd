//! The stored results of a trade group, with which a repeat is answered.

use std::sync::Arc;

use kairn_protocol::{TradeAck, TradeAcks, TradeNumber, TradeRejection};
use serde::{Deserialize, Serialize};

/// [`TradeAcks`] in at most one byte a row. The numbers of duplicates are left out, because the
/// index gives them again when the group is repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::admission) struct StoredAcks {
    pub(super) first_number: TradeNumber,
    /// Absent if every row was accepted.
    pub(super) rows: Option<Arc<[StoredRow]>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum StoredRow {
    Accepted,
    Duplicate,
    Rejected(TradeRejection),
}

impl StoredAcks {
    pub fn new(acks: &TradeAcks) -> Self {
        let rows = acks.iter().map(|ack| match ack {
            TradeAck::Accepted(_) => StoredRow::Accepted,
            TradeAck::Duplicate(_) => StoredRow::Duplicate,
            TradeAck::Rejected(rejection) => StoredRow::Rejected(rejection),
        });
        Self {
            first_number: acks.first_number,
            rows: (!acks.exceptions.is_empty()).then(|| rows.collect()),
        }
    }
}
