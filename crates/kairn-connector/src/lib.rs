//! Translates the messages of a member's back office into calls of the member's HTTP API.
//!
//! The reader of a format extracts [`TradeFields`], [`TradeMapper`] turns them into an
//! [`Instruction`] or a [`Rejection`], and [`execute_instructions`] returns an [`Outcome`] for each
//! instruction. Only the readers and writers know a format.

mod business_date;
mod channel;
mod config;
pub mod decimal;
mod directory;
mod execution;
pub mod fix;
pub mod iso20022;
mod mapping;
mod model;
mod monitoring;
mod process;
pub mod status;

pub use business_date::BusinessDate;
pub use config::{ConnectorConfig, MemberApiConfig};
pub use execution::execute_instructions;
pub use mapping::{SettlementOptions, TradeFields, TradeMapper, parse_account_id, truncate_text};
pub use model::{
    Cancellation, FileError, InboundMessage, Instruction, NewTrade, Outcome, Rejection,
    RejectionCode, Side, TradeTarget,
};
pub use process::run_process;
