//! The books against the real ledger, with honest and with tampered streams.

mod agreement;
mod network;
mod tampering;
