//! The books against the real ledger, with honest and with tampered streams.

mod agreement;
mod current_shortfalls;
mod format_2;
mod lookups;
mod mutations;
mod network;
mod rules_4;
mod rules_6;
mod shortfalls;
mod tampering;
