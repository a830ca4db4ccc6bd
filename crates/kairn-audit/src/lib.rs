//! Recomputes a network's history from its signed commands, and checks every promise.
//!
//! The [`Auditor`] is a second implementation of the ledger's rules, written for clarity. It shares
//! only the types of `kairn-protocol` with the replicas, so a defect in their netting or ledger
//! cannot hide itself. It does not choose which trades settle: it takes that choice from the
//! certified statements, and verifies that it was allowed and was carried out exactly.

mod account;
mod agreements;
mod auditor;
mod calendar;
mod chunk;
mod claim;
mod clock;
mod commands;
mod current;
mod deferred;
mod deposits;
mod directory;
mod epochs;
mod funding;
mod legacy;
mod order;
mod parties;
mod phases;
mod quorum;
mod request_keys;
mod row_rules;
mod schedule;
mod sequences;
mod source;
mod standing;
mod statement;
mod trace;
mod trade_ids;
mod transfers;
mod validation;
mod violation;
mod workers;

pub use auditor::*;
pub use source::*;
pub use trace::*;
pub use violation::*;
