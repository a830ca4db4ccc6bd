//! A black-box check of the guarantees in `docs/guarantees.md`.
//!
//! [`record_run`] provisions a fresh network, loads it through real member nodes, probes every
//! replica directly, and emits each request with its answer. It injects no faults: the caller does.
//! [`check_records`] reads only those records, and recomputes what they must contain.
//!
//! In a run over many machines, each member writes its own [`RecordFile`] through a
//! [`MemberRecorder`], and [`check_spread_run`] applies the same checks to those files and to the
//! streams of the running replicas.
//!
//! The checks share the wire types and hash functions of `kairn-protocol` with the product, and no
//! other logic.

mod checker;
mod member_recorder;
mod reader;
mod record;
mod record_file;
mod recorder;
mod spread;

pub use checker::{Check, Guarantee, Isolation, Summary, Tally, Verdict, check_records};
pub use member_recorder::MemberRecorder;
pub use record::{Exchange, Record, RecordSink};
pub use record_file::{RecordFile, read_records};
pub use recorder::{Keys, Options, Platform, record_run};
pub use spread::{SpreadRun, check_spread_run, probe_replicas};
