//! Audits histories that the real ledger wrote: unchanged, and with one defect each.

mod close_out;
mod fuzz;
mod generator;
mod history;
mod known_issues;
mod network;
mod quorum;
mod random_history;
mod retries;
mod rules_6;
mod sources;
mod tampered_backlog;
mod tampered_business_day;
mod tampered_close;
mod tampered_commands;
mod tampered_control;
mod tampered_matching;
mod tampered_reports;
mod tampered_streams;
mod tampering;
