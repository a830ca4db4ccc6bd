//! Instructions and their outcomes, independent of any message format.

use kairn_member_api::types::TradeRequest;
use kairn_protocol::{TradeDate, TradeRejection};

/// The member's side of a trade. The buyer receives the securities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    /// Returns the side of the member `own_bic` in a trade that `buyer` buys.
    pub fn from_buyer(buyer: &str, own_bic: &str) -> Self {
        if buyer == own_bic { Self::Buy } else { Self::Sell }
    }
}

/// One message of a file.
#[derive(Clone, Debug)]
pub struct InboundMessage {
    /// The sender's own reference of the trade, by which a later cancellation can name it. It is
    /// empty if the message has no valid one.
    pub own_reference: String,
    /// The id of the message itself, if it has one.
    pub message_id: Option<String>,
    pub is_cancellation: bool,
    pub instruction: Result<Instruction, Rejection>,
}

/// A defect that refuses a whole file, because its messages cannot be told apart with certainty.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct FileError(pub String);

#[derive(Clone, Debug)]
pub enum Instruction {
    New(NewTrade),
    Cancel(Cancellation),
}

/// The result of [`crate::TradeMapper::map_trade`].
#[derive(Clone, Debug)]
pub struct NewTrade {
    pub request: TradeRequest,
    pub trade_date: TradeDate,
    pub side: Side,
    /// Whether the counterparty's message must have the same `trade_id`. Otherwise the trade is
    /// rejected under a trusted agreement.
    pub has_common_reference: bool,
    /// Whether the message gave the quantity as a face amount, so that replies can do the same.
    pub is_face_amount: bool,
    pub settlement_date: Option<TradeDate>,
}

impl NewTrade {
    pub fn get_counterparty(&self) -> &str {
        match self.side {
            Side::Buy => &self.request.seller,
            Side::Sell => &self.request.buyer,
        }
    }
}

/// A request to cancel `target`. It is rejected if the trade differs from a term that is present.
#[derive(Clone, Debug)]
pub struct Cancellation {
    pub target: TradeTarget,
    pub trade_number: Option<u64>,
    pub trade_date: Option<TradeDate>,
    pub counterparty: Option<String>,
    pub side: Option<Side>,
    pub isin: Option<String>,
    pub quantity: Option<u64>,
    /// It is 0 for a delivery free of payment.
    pub amount: Option<u64>,
}

impl Cancellation {
    /// Names the trade that the sender's own reference stood for in an earlier message.
    pub fn set_target(&mut self, trade_date: TradeDate, trade_id: &str) {
        self.target = TradeTarget::Id(trade_id.to_owned());
        self.trade_date.get_or_insert(trade_date);
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TradeTarget {
    Id(String),
    /// The network's number of a pending trade.
    Number(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The network has the trade. With `is_duplicate` it had it before, from either party.
    Accepted {
        trade_number: u64,
        batch_id: u64,
        is_duplicate: bool,
    },
    /// The network has recorded the cancellation. A matched trade also needs the counterparty's.
    CancellationRecorded {
        trade_number: u64,
    },
    /// The trade had already been cancelled.
    Cancelled {
        trade_number: u64,
    },
    Rejected(Rejection),
    /// The instruction may or may not apply. Repeating it is safe.
    Unanswered(String),
}

/// Why a message changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text}")]
pub struct Rejection {
    pub code: RejectionCode,
    /// It can quote the message, so a writer must escape it.
    pub text: String,
}

/// What was wrong. Each format maps it to its own reason codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejectionCode {
    Reference,
    TradeDate,
    SettlementDate,
    Instrument,
    Quantity,
    Amount,
    Currency,
    Party,
    Account,
    CashAccount,
    Depository,
    TransactionType,
    /// A field asks for something that the ledger cannot do.
    Unsupported,
    /// A cancellation names no trade of the member.
    UnknownTrade,
    /// A cancellation came after the trade settled.
    AlreadySettled,
    /// A cancellation came after a batch selected the trade.
    Settling,
    Other,
}

impl Rejection {
    pub fn new(code: RejectionCode, text: impl Into<String>) -> Self {
        Self { code, text: text.into() }
    }

    /// Classifies the `reason` of a trade that the member API rejected.
    pub fn from_reason(reason: String) -> Self {
        use {RejectionCode as Code, TradeRejection::*};
        let known_reasons = [
            (UnknownMember, Code::Party),
            (SelfTrade, Code::Party),
            (SubmitterNotParty, Code::Party),
            (NoAgreement, Code::Party),
            (MemberSuspended, Code::Party),
            (UnknownInstrument, Code::Instrument),
            (InvalidQuantity, Code::Quantity),
            (InvalidAmount, Code::Amount),
            (InvalidSettlementDate, Code::SettlementDate),
            (ConflictingTermsHeld, Code::Reference),
            (Withdrawn, Code::Reference),
        ];
        let code = match known_reasons.iter().find(|(known, _)| known.to_string() == reason) {
            Some((_, code)) => *code,
            None if reason.starts_with("trade_date") => Code::TradeDate,
            None if reason.starts_with("settlement_date") => Code::SettlementDate,
            None if reason.starts_with("trade_id") => Code::Reference,
            None => Code::Other,
        };
        Self::new(code, reason)
    }
}
