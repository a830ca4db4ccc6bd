//! Which records of holders are due.

use std::collections::{BTreeMap, BTreeSet};

use kairn_protocol::{AssetId, BatchId, MemberId, TradeDate};
use serde::{Deserialize, Serialize};

/// A deposit, or with a negative amount a withdrawal.
type Movement = (MemberId, AssetId, i128);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HolderState {
    /// The business date of the last settled batch, and whether that batch was recorded as the date's last.
    pub settled_day: Option<(TradeDate, bool)>,
    /// The movements that the statements of the last settled batch lack, except `later_movements`.
    pub movements: Vec<Movement>,
    /// Those since funding closed on the batch that has yet to settle.
    pub later_movements: Vec<Movement>,
    /// The assets whose issuers have requested a record after each unsettled batch.
    pub requests: BTreeMap<BatchId, BTreeSet<AssetId>>,
}

/// The record that the last entry has made due.
#[derive(Clone, Debug)]
pub(super) enum DueRecord {
    EndOfDay,
    Requested(BTreeSet<AssetId>),
}
