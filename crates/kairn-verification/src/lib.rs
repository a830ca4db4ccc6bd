//! A black-box check of the guarantees in `docs/guarantees.md`.
//!
//! [`record_run`] provisions a fresh network, loads it through real member nodes, probes every
//! replica directly, and emits each request with its answer. It injects no faults: the caller does.
//! [`check_records`] reads only those records, and recomputes what they must contain. It shares the
//! wire types and hash functions of `kairn-protocol` with the product, and no other logic.

mod checker;
mod record;
mod recorder;

pub use checker::{Check, Guarantee, Isolation, Tally, Verdict, check_records};
pub use record::{Exchange, Record, read_records, write_records};
pub use recorder::{Keys, Options, Platform, record_run};
