//! A gateway: it holds members' connections, sends their commands to the leader in bundles, and hands
//! out replies and events. It has no disk and no ledger.
//!
//! `submit` reads a caller's commands into the [`Intake`], which holds each until it is answered.
//! `forward` sends them to every new leader meanwhile, and at high rates `broadcast` lets the leader's
//! appends refer to them. A command that enters the log twice applies once, so none of this needs to
//! be exact. A replica embeds these parts for its direct callers.
//!
//! `standalone` runs them as a process that nobody trusts, over the protocol of [`link`].

pub mod broadcast;
mod bundle;
mod forward;
mod intake;
pub mod link;
mod reply_metrics;
mod standalone;
mod submit;

pub use bundle::{
    BundledCommand, Endorsement, KeyLookup, LoggedEndorsement, decode_bundle, decode_entry,
};
pub use forward::{BundleSink, forward_commands};
pub use intake::{
    Intake, IntakeConditions, OLD_TRADE_AGE_BATCHES, REPEATED_TRADE_COST_BYTES, RESEND_TIMEOUT,
    Reply, ReplySummary, RowCounts, WaiterKey,
};
pub use reply_metrics::ReplyMetrics;
#[cfg(feature = "misbehavior")]
pub use standalone::Misbehavior;
pub use standalone::{GatewayConfig, GatewaySetup, MonitoringConfig, run_gateway, run_process};
pub use submit::{Submitter, open_submit_stream};
