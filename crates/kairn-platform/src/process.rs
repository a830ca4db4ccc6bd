//! The signals and the resource usage of a node's process.

use std::io;

use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::{Environment, Threading, local_file_system::count_written_bytes};

/// Returns a token that SIGTERM or SIGINT cancels. It must be called inside a tokio runtime.
pub fn watch_shutdown_signals() -> io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
        tokio::spawn(async move { signals.recv().await.map(|()| shutdown.cancel()) });
    }
    Ok(shutdown)
}

impl Environment {
    /// Returns the process's CPU time in milliseconds and its peak resident bytes; 0 in a simulation.
    pub fn measure_resource_usage(&self) -> (u64, u64) {
        const RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };
        match (self.threading, getrusage(UsageWho::RUSAGE_SELF)) {
            (Threading::Threads, Ok(usage)) => (
                (usage.user_time() + usage.system_time()).num_milliseconds() as u64,
                read_peak_rss_bytes().unwrap_or(usage.max_rss() as u64 * RSS_UNIT_BYTES),
            ),
            _ => (0, 0),
        }
    }

    /// Returns the bytes that the process has written to files, in whole blocks; 0 in a simulation.
    pub fn measure_written_bytes(&self) -> u64 {
        match self.threading {
            Threading::Threads => count_written_bytes(),
            Threading::Inline => 0,
        }
    }
}

/// On Linux, `getrusage` also counts the resident size of the parent at the time of the fork.
fn read_peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}
