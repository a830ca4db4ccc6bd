//! Reads the control file of [`crate::Faults`], and crashes the replica where it says.

use std::{path::PathBuf, sync::Arc, time::Duration};

use kairn_platform::Threading;

use crate::{
    ReplicaError,
    faults::{CrashPoint, Faults},
    node::Node,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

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
