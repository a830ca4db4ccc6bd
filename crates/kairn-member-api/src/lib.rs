//! The member node as a process: its back-office HTTP/JSON API, and that API's Rust client. `/openapi.json` describes every route.

mod account;
mod agreements;
mod api_server;
mod batches;
mod carried_positions;
mod client;
mod commands;
mod cursor;
mod error;
mod event_views;
mod events;
mod families;
mod freshness;
#[cfg(test)]
mod freshness_tests;
mod holders;
mod instructions;
mod monitoring;
mod names;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../../kairn-member/tests/node/fixture.rs"]
mod node_fixture;
mod optional_terms;
mod order_token;
mod problems;
mod process;
mod projection;
mod recovery;
mod responses;
#[cfg(test)]
mod scan_tests;
mod server;
mod shared_scan;
mod shortfalls;
mod splits;
mod standby;
mod state;
mod statements;
mod submission;
mod submitted_rows;
mod trade_decoder;
mod trade_file;
mod trade_references;
mod trades;
pub mod types;
mod unknown_input;

pub use api_server::ApiServer;
pub use client::{ApiClient, ApiClientError};
pub use process::{run_member, run_process};
pub use server::build_openapi;
pub use trade_decoder::MAX_REQUEST_TRADES;
pub use trade_file::format_trade_file;
