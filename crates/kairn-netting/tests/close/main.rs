//! Tests of the close of rules 6. `checker` verifies every close of a `network` from the rules alone.

mod cases;
mod checker;
mod collector;
mod exact;
mod network;
mod properties;
mod traffic;
