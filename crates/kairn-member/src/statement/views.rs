//! The JSON form of a daily statement. The API's other bodies share its parts.

use kairn_books::Fail;
use kairn_protocol::{RollReason, TradeKind};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use super::integers::{I128, U64, U128};

/// Declares enums whose JSON and `Display` forms are both the variant's name in snake case.
#[macro_export]
macro_rules! define_keywords {
    ($($(#[$documentation:meta])* $name:ident { $($variants:tt)* })*) => {$(
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum $name { $($variants)* }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

define_keywords! {
    /// `dvp`: securities against cash. `free`: the seller delivers securities, without cash.
    /// `payment`: the buyer pays cash, without securities.
    #[derive(Default)]
    TradeKindView { #[default] Dvp, Free, Payment }
    /// `split`: two children have replaced the trade.
    TradeState { Pending, Settled, Cancelled, Split }
    /// The party that keeps a due trade from settling.
    FaultView { Own, Counterparty, Both, None }
    /// `other_dates`: the net change by batches between those of this date, which closed on others.
    MovementKind { Deposit, Withdrawal, Transfer, OtherDates }
}

impl TradeKindView {
    pub fn is_dvp(&self) -> bool {
        *self == Self::Dvp
    }
}

impl From<TradeKind> for TradeKindView {
    fn from(kind: TradeKind) -> Self {
        match kind {
            TradeKind::Dvp => Self::Dvp,
            TradeKind::Free => Self::Free,
            TradeKind::Payment => Self::Payment,
        }
    }
}

impl From<TradeKindView> for TradeKind {
    fn from(kind: TradeKindView) -> Self {
        match kind {
            TradeKindView::Dvp => Self::Dvp,
            TradeKindView::Free => Self::Free,
            TradeKindView::Payment => Self::Payment,
        }
    }
}

/// An optional term with its default value is omitted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TradeView {
    pub trade_id: String,
    pub trade_date: String,
    pub trade_number: U64,
    /// The batch that acknowledged the trade.
    pub batch_id: u64,
    pub buyer: String,
    pub seller: String,
    /// It is empty for a payment.
    pub isin: String,
    pub quantity: U64,
    pub amount: U64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_date: Option<String>,
    #[serde(default, skip_serializing_if = "TradeKindView::is_dvp")]
    pub kind: TradeKindView,
    /// The id of the trade that must settle first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_trade_date: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_partial: bool,
    /// The trade whose split created this one. A child's id is the submitted id, `·` and a number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent_number: Option<U64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MovementView {
    /// The first batch whose funding closed after the movement, or the batch of the transfer.
    pub batch_id: u64,
    pub kind: MovementKind,
    pub asset: String,
    pub counterparty: Option<String>,
    /// Negative for a debit.
    pub amount: I128,
}

/// A member's account over the batches of one business date.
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
    /// A trade that was due at the cut-off has this and the next two fields, as in `/v1/fails`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_days: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at_fault: Option<FaultView>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_reason: Option<String>,
}

impl From<Fail> for FaultView {
    fn from(fail: Fail) -> Self {
        match (fail.is_own_fault, fail.is_counterparty_fault) {
            (true, true) => Self::Both,
            (true, false) => Self::Own,
            (false, true) => Self::Counterparty,
            (false, false) => Self::None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalTradeLine {
    pub trade: TradeView,
    /// `settled`, `cancelled` or `split`.
    pub status: TradeState,
    pub final_batch: u64,
}

pub fn describe_wait_reason(reason: Option<RollReason>) -> String {
    reason.map_or_else(|| "next_batch".to_owned(), describe_roll_reason)
}

pub fn describe_roll_reason(reason: RollReason) -> String {
    let keyword = match reason {
        RollReason::OwnCash => "own_cash",
        RollReason::OwnSecurities => "own_securities",
        RollReason::CounterpartyCash => "counterparty_cash",
        RollReason::CounterpartySecurities => "counterparty_securities",
        RollReason::OwnHold => "own_hold",
        RollReason::CounterpartyHold => "counterparty_hold",
        RollReason::Suspended => "suspended",
        RollReason::Cancelling => "cancelling",
        RollReason::OwnUnmatched => "own_unmatched",
        RollReason::CounterpartyUnmatched => "counterparty_unmatched",
        RollReason::OwnNotAuthorised => "own_not_authorised",
        RollReason::OwnNoAnswer => "own_no_answer",
        RollReason::NotDue => "not_due",
        RollReason::NetworkClosed => "network_closed",
        RollReason::AwaitsPredecessor => "awaits_predecessor",
        RollReason::Split => "split",
        RollReason::InstrumentBlocked => "instrument_blocked",
    };
    keyword.to_owned()
}
