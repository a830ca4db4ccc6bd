//! The JSON form of the event stream.

use kairn_protocol::SplitChild;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{AssetTotal, I128, InstructionKind, MovementView, PositionView, TradeView, U64, U128};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RolledTrades {
    pub reason: String,
    pub trade_numbers: Vec<U64>,
}

/// One of the two trades that replace a split one. Its other terms are the parent's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChildView {
    /// The submitted id, `·` and `part`. An event omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trade_id: Option<String>,
    pub trade_number: U64,
    pub part: u16,
    pub quantity: U64,
    pub amount: U64,
}

impl From<SplitChild> for ChildView {
    fn from(SplitChild { number, part, quantity, amount }: SplitChild) -> Self {
        Self {
            trade_id: None,
            trade_number: U64(number.0),
            part,
            quantity: U64(quantity),
            amount: U64(amount),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventView {
    /// The network accepted a trade of this member, from either party.
    TradeAccepted {
        trade: TradeView,
        is_own_submission: bool,
    },
    TradeRejected {
        trade_id: String,
        trade_date: String,
        reason: String,
    },
    Deposited {
        asset: String,
        amount: U64,
    },
    Withdrawn {
        asset: String,
        amount: U64,
    },
    Instructed {
        trade_number: U64,
        instruction: InstructionKind,
        is_own: bool,
    },
    SuspensionChanged {
        is_suspended: bool,
    },
    /// The trades now wait for a second submission, or no longer do.
    MatchChanged {
        trade_numbers: Vec<U64>,
        is_matched: bool,
    },
    /// This member submitted other terms for the counterparty's trade. Its `instructed` hold follows.
    ConflictHeld {
        trade_number: U64,
    },
    /// Two trades of the collecting batch have replaced this one. A later `settled` lists it in `cancelled`.
    TradeSplit {
        trade_number: U64,
        children: Vec<ChildView>,
    },
    /// The trade that its `after` names was cancelled. A later `settled` lists this one in `cancelled` too.
    CancelledWithPredecessor {
        trade_number: U64,
    },
    /// The issuer has blocked, unblocked or retired these instruments.
    InstrumentsChanged {
        isins: Vec<String>,
        /// `active`, `blocked` or `retired`.
        status: String,
    },
    /// The trade's instrument is retired. A later `settled` lists the trade in `cancelled`.
    CancelledByRetirement {
        trade_number: U64,
    },
    PauseChanged {
        is_paused: bool,
    },
    /// The network was restored from a backup whose last settled batch is `settled_batch`.
    Restored {
        history_epoch: U64,
        settled_batch: u64,
    },
    FundingCalled {
        batch_id: u64,
        close_time_ms: u64,
        /// The trades of earlier batches that join this one.
        retried: Vec<U64>,
        /// The parked trades that this batch acknowledged. Before rules 6, those that are no longer carried.
        withdrawn: Vec<U64>,
        /// The number of carried trades, which have rolled and wait for cover. `positions` includes them.
        carried_count: u64,
        /// The net cash of the carried trades. It is negative if the member pays.
        carried_cash: I128,
        positions: Vec<PositionView>,
    },
    /// A verified statement. The trades that the batch acknowledged and those in `retried` settled,
    /// unless `rolled` lists them.
    Settled {
        batch_id: u64,
        /// The date of the daily statement that has the batch.
        #[serde(default)]
        business_date: String,
        /// Whether the batch completes that statement.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_last_of_day: bool,
        /// Whether the network was closed, so that no trade could settle.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_closed: bool,
        settlement_digest: String,
        transfers: Vec<MovementView>,
        retried: Vec<U64>,
        rolled: Vec<RolledTrades>,
        cancelled: Vec<U64>,
        shortfalls: Vec<AssetTotal>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    pub events: Vec<EventView>,
    /// The value of `after` for the next request. It is valid on every node of the member.
    /// Store it as text: it can have 39 digits.
    pub next_cursor: U128,
}
