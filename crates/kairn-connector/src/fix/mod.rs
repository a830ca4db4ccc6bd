//! FIX 4.4: TradeCaptureReport (AE) in, and TradeCaptureReportAck (AR) out.
//!
//! ```text
//! acceptor ── connection ──▶ driver ◀──▶ session ── commits ──▶ store
//!                              │ ▲
//!                      reports ▼ │ answers, in order
//!                            pipeline ◀──▶ member API
//! ```

mod acceptor;
mod acknowledgement;
pub mod codec;
mod config;
mod driver;
mod file;
mod pipeline;
mod report;
mod session;
mod store;
mod tags;

pub(crate) use acceptor::run_acceptor;
pub use config::{FixConfig, SessionConfig};
pub use file::read_messages;
