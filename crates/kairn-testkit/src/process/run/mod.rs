//! The steps of a run, and the two ways to combine them: on one machine, or one step per machine.

mod local;
mod member_group;
mod network_record;
mod result_files;
mod search;
mod spread;
mod verdict;
mod verify;

use anyhow::Result;
pub(crate) use local::run_in_scratch_directory;
pub use local::{LocalRunOptions, run_locally};
pub use result_files::EventSender;
pub use search::{LatencyLimits, find_max_rate};
pub use spread::{MemberRunOptions, merge_run, provision_network, run_members};
use tokio::signal::unix::{SignalKind, signal};
pub use verdict::AuditMode;
pub use verify::{probe_run, verify_run};

/// Runs `future` until it completes, or returns `None` on SIGINT, SIGTERM or SIGHUP.
pub async fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        result = future => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
        _ = hangup.recv() => Ok(None),
    }
}
