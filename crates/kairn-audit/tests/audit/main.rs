//! Audits histories that the real ledger wrote: unchanged, and with one defect each.

mod fuzz;
mod history;
mod network;
mod random_history;
mod retries;
mod sources;
mod tampering;
