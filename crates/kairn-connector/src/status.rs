//! What the connector tells a back office, independent of any message format.

use kairn_protocol::TradeDate;
use serde::{Deserialize, Serialize};

use crate::{NewTrade, Rejection, Side};

/// An accepted trade, from the member's side.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeSummary {
    pub trade_number: u64,
    pub trade_id: String,
    pub trade_date: TradeDate,
    pub side: Side,
    pub counterparty: String,
    /// It is empty for a payment.
    pub isin: String,
    pub quantity: u64,
    /// In minor units. It is 0 for a delivery free of payment.
    pub amount: u64,
    pub settlement_date: Option<TradeDate>,
    /// Whether a split created the trade. It then has the id of the submitted one.
    pub is_child: bool,
}

impl TradeSummary {
    pub fn from_new_trade(trade: &NewTrade, trade_number: u64) -> Self {
        Self {
            trade_number,
            trade_id: trade.request.trade_id.clone(),
            trade_date: trade.trade_date,
            side: trade.side,
            counterparty: trade.get_counterparty().to_owned(),
            isin: trade.request.isin.clone(),
            quantity: trade.request.quantity.0,
            amount: trade.request.amount.0,
            settlement_date: trade.settlement_date,
            is_child: false,
        }
    }
}

/// What the member's own message said, and each status repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnDetails {
    /// Empty if there is none.
    pub own_reference: String,
    pub is_face_amount: bool,
    pub settlement_date: Option<TradeDate>,
}

#[derive(Clone, Copy, Debug)]
pub enum TradeStatus<'a> {
    Accepted,
    /// An instruction repeats a trade that has settled or was cancelled.
    AlreadyFinal,
    Matched,
    Unmatched {
        awaits_own_submission: bool,
    },
    /// It has a `wait_reason` of the member API.
    Pending(&'a str),
    CancellationRequested {
        is_own: bool,
    },
    Cancelled,
    /// On this business date. A child completes the submitted trade unless it has pending siblings.
    Settled {
        date: TradeDate,
        has_pending_siblings: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub enum CancellationStatus<'a> {
    Recorded { trade_number: u64 },
    Completed { trade_number: u64 },
    Rejected(&'a Rejection),
}

#[derive(Clone, Copy, Debug)]
pub enum Status<'a> {
    Trade {
        trade: &'a TradeSummary,
        details: &'a OwnDetails,
        status: TradeStatus<'a>,
    },
    /// A new trade, or a whole file, was rejected.
    Rejected {
        own_reference: &'a str,
        rejection: &'a Rejection,
    },
    /// `request_id` is the id of the message that asked for the cancellation.
    Cancellation {
        request_id: Option<&'a str>,
        own_reference: &'a str,
        side: Option<Side>,
        is_free: bool,
        status: CancellationStatus<'a>,
    },
}

/// Returns 32 hexadecimal digits that depend only on `subject`, so that a repeat has the same id.
pub fn derive_message_id(subject: &impl Serialize) -> String {
    let bytes = postcard::to_vec(subject).expect("a subject has only strings and integers");
    blake3::hash(&bytes).to_hex()[..32].to_owned()
}
