//! Translates the messages of a member's back office into calls of the member's HTTP API.
//!
//! The reader of a format extracts [`TradeFields`], [`TradeMapper`] turns them into an
//! [`Instruction`] or a [`Rejection`], and [`execute_instructions`] returns an [`Outcome`] for each
//! instruction. Only the readers and writers know a format.

pub mod decimal;
mod execution;
mod mapping;
mod model;

pub use execution::execute_instructions;
pub use mapping::{SettlementOptions, TradeFields, TradeMapper, truncate_text};
pub use model::{
    Cancellation, FileError, InboundMessage, Instruction, NewTrade, Outcome, Rejection,
    RejectionCode, Side, TradeTarget,
};
