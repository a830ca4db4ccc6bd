//! The JSON form of a daily statement.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{MovementView, TradeState, TradeView, U64};

/// A member's account over the batches that closed on one UTC date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DailyStatement {
    pub format_version: u32,
    pub network_id: String,
    pub bic: String,
    pub member_id: u16,
    pub date: String,
    pub first_batch: u64,
    pub last_batch: u64,
    /// Whether the date has ended, and the statement has all its batches. Otherwise a later
    /// request can give more.
    #[serde(default)]
    pub is_complete: bool,
    pub balances: Vec<BalanceLine>,
    pub counterparties: Vec<CounterpartyLine>,
    pub movements: Vec<MovementView>,
    /// The trades that these batches settled or cancelled.
    #[serde(default)]
    pub trades: Vec<FinalTradeLine>,
    /// False if `trades` omits those of batches that release 0.4.0 stored.
    #[serde(default)]
    pub has_all_trades: bool,
    /// The trades still unsettled after `last_batch`; null if the date has later batches.
    pub pending: Option<Vec<PendingLine>>,
    /// The header of the proof, in hexadecimal, for `kairn verify`.
    pub proof: String,
    /// The certificates, statements and trades of the batches, likewise. This field must follow `proof`.
    #[serde(default)]
    pub proof_batches: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BalanceLine {
    pub asset: String,
    pub asset_id: u32,
    pub opening: U64,
    pub closing: U64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CounterpartyLine {
    pub bic: String,
    pub member_id: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PendingLine {
    pub trade: TradeView,
    pub roll_reason: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalTradeLine {
    pub trade: TradeView,
    /// `settled` or `cancelled`.
    pub status: TradeState,
    pub final_batch: u64,
}
