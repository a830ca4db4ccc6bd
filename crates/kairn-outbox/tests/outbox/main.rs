//! The outbox against the real ledger, without a runtime: the tests deliver each message, and set the time.

mod faults;
mod network;
mod node;
mod request_order;
mod rows;
mod storage;
mod streams;
