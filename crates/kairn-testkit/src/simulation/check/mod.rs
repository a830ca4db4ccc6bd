//! The checks of a run. They share no code with the ledger, the member's books or the auditor.

mod final_state;
mod probes;
mod promises;
mod record;

pub(crate) use final_state::check_run;
pub(crate) use probes::{check_refusal, probe_replicas};
pub(crate) use record::{MemberObserver, SharedRecord};
