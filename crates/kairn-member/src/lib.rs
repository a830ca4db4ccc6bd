//! The member node: one member's key, outbox, books and funding policy. `kairn-member-api` serves it over HTTP.
//!
//! ```text
//! submit_trades ──> queue ──> outbox (sign, store, resend) ──> replicas
//!                               ^                                 │ the member's event stream
//!          funder (policy) ─────┘ <── books (verify, fold) <──────┘
//!                                       └──> archive (statements, checkpoints)
//! ```
//!
//! The outbox, the books and the funder are separate tasks, so that verifying a large batch delays
//! no acknowledgement, and no queue of trades delays an authorisation. Of a member's nodes only the
//! active one signs; see [`NodeRole`].

pub mod activation;
mod archive;
mod commands;
mod config;
mod confirmed_commands;
mod confirmed_page;
pub mod context;
pub mod continuity;
mod disk;
mod error;
mod event_consumer;
mod finality_reports;
pub mod funding;
mod host;
mod instructions;
mod last_run;
mod lease;
pub mod legacy;
mod metrics;
mod node;
pub mod outbox;
mod peer;
mod rebuild;
mod received_trades;
mod remote_checkpoint;
mod role;
pub mod role_state;
pub mod statement;
mod takeover;

pub use config::{ApiConfig, MemberConfig, PeerConfig};
pub use confirmed_page::read_confirmed_page;
pub use error::{MemberError, Rollback};
pub use funding::{FundingDecision, FundingPolicy, FundingRule, StopReach};
pub use host::{NodeHost, TradeIntake};
pub use instructions::{InstructedTrade, MAX_KEYED_INSTRUCTIONS};
pub use kairn_books as books;
pub use kairn_books::{
    BatchTrades, BookedTrade, Books, BooksError, BooksUpdate, CallState, Checkpoint, Movement,
    Observer, PartyInstructions, PendingTrade, SettledBatch, TradeInstructions, TradeOutcome,
};
pub use kairn_http::TlsConfig;
pub use kairn_outbox::{
    NewRow, NewTrade, OrderToken, OutboxError, RequestOrder, RequestStart, Submission,
    SubmissionProgress, Topic, compute_link_depths,
};
pub use node::{MemberNode, NodeConfig, NodeOptions};
pub use outbox::{Delay, MAX_QUEUED_TRADES, Outbox, OutboxStatus};
pub use peer::PeerSetup;
pub use role_state::NodeRole;
pub use statement::{
    VerificationError, VerificationReport, verify_daily_statement, verify_statement_file,
};
