//! The back-office HTTP/JSON API, and its Rust client. `/openapi.json` describes every route.

mod account;
mod agreements;
mod batches;
mod carried_positions;
mod client;
mod commands;
mod cursor;
mod error;
mod events;
mod expired_trades;
#[cfg(test)]
mod failback_tests;
mod freshness;
#[cfg(test)]
mod freshness_tests;
mod id_holds;
mod instruction_commands;
mod instructions;
mod monitoring;
pub(crate) mod names;
mod order_token;
mod problems;
mod projection;
mod queued_conflicts;
mod queued_trades;
mod recovery;
mod responses;
#[cfg(test)]
mod scan_tests;
mod server;
mod shared_scan;
mod shortfalls;
mod standby;
mod state;
mod statements;
mod submission;
mod trade_decoder;
mod trade_references;
mod trades;
pub mod types;
mod unknown_input;

pub use client::{ApiClient, ApiClientError};
pub(crate) use server::bind_api;
pub use server::build_openapi;
pub(crate) use state::{ApiState, RotationReply};
pub use trade_decoder::MAX_REQUEST_TRADES;

pub use crate::statement::format_trade_file;
