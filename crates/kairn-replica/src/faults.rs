//! Faults that a rehearsal injects into a running replica through a control file.

use std::{path::PathBuf, sync::Arc, time::Duration};

use kairn_platform::Threading;
use serde::{Deserialize, Serialize};

use crate::{ReplicaError, node::Node};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The contents of the control file, in TOML. A missing file means no faults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Replicas with which no traffic is exchanged.
    pub blocked_peers: Vec<u64>,
    /// A leader delays `Settle` until three batches are in flight and the third is due.
    pub delay_settle: bool,
    /// A leader creates `<control file>.fired` and dies, at a `Freeze` with three batches in flight.
    pub crash_at_freeze: Option<CrashPoint>,
    /// Each sync of the log takes this much longer.
    pub sync_delay_ms: u64,
    /// The replica computes wrong batch results.
    pub wrong_result: bool,
    /// The replica acts as a build whose newest settlement rules have this version.
    pub rules_version: Option<u32>,
    /// The clock that the replica contributes to the majority's time is this far ahead.
    pub clock_offset_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashPoint {
    /// `Settle` and the overdue `Freeze` have been proposed, and neither has committed.
    BeforeCommit,
    /// The `Freeze` that puts a third batch in flight has committed.
    AfterCommit,
}

pub(crate) async fn poll_control_file(node: Arc<Node>) -> Result<(), ReplicaError> {
    let Some(injection) = &node.config.fault_injection else { return Ok(()) };
    tracing::warn!(control_file = %injection.control_file.display(), "fault injection is enabled");
    loop {
        let contents = node.environment.file_system.read_file(&injection.control_file);
        // A file that is being rewritten may not parse; the next poll reads it whole.
        if let Ok(contents) = contents
            && let Ok(faults) = toml::from_slice::<Faults>(&contents.unwrap_or_default())
        {
            node.peers.set_blocked(&faults.blocked_peers);
            node.consensus.set_sync_delay(Duration::from_millis(faults.sync_delay_ms));
            node.consensus.set_clock_offset(faults.clock_offset_ms);
            node.faults
                .send_if_modified(|current| std::mem::replace(current, faults.clone()) != faults);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn get_marker_path(node: &Node) -> Option<PathBuf> {
    Some(node.config.fault_injection.as_ref()?.control_file.with_added_extension("fired"))
}

/// Returns the requested crash, unless it has already happened.
pub(crate) fn get_crash_point(node: &Node) -> Option<CrashPoint> {
    let crash_point = node.faults.borrow().crash_at_freeze?;
    node.environment.file_system.open_file(&get_marker_path(node)?).is_err().then_some(crash_point)
}

/// Creates the marker file and kills the process. In a simulation, the caller returns the error.
pub(crate) fn crash(node: &Node) -> ReplicaError {
    if let Some(Err(error)) =
        get_marker_path(node).map(|path| node.environment.file_system.create_file(&path))
    {
        return error.into();
    }
    if node.environment.threading == Threading::Threads {
        let _ =
            rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
    }
    ReplicaError::InjectedCrash
}
