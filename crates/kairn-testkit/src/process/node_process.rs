//! A node's process, which never outlives its parent.

use std::{
    fs::{self, File},
    io,
    marker::PhantomData,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use super::pin_thread;
use crate::clock::Poller;

const LOG_TAIL_LINES: usize = 10;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Dropping it kills the process.
pub struct NodeProcess {
    child: Child,
    log_file: PathBuf,
    /// Linux sends the parent-death signal when the *thread* that started the child ends, so the
    /// value must not be created by a task that can move between threads.
    thread_bound: PhantomData<*const ()>,
}

impl NodeProcess {
    /// Runs `executable ROLE --config directory/ROLE.toml`, and appends its output to `ROLE.log`.
    pub fn start(executable: &Path, role: &str, directory: &Path, cores: &[usize]) -> Result<Self> {
        let log_file = directory.join(format!("{role}.log"));
        let log = File::options().create(true).append(true).open(&log_file);
        let log = log.with_context(|| format!("cannot open {}", log_file.display()))?;
        let mut command = Command::new(executable);
        command.arg(role).arg("--config").arg(directory.join(format!("{role}.toml")));
        // In a process group of its own, the child gets Ctrl-C only from its parent.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let (cores, parent) = (cores.to_vec(), rustix::process::getpid());
        // SAFETY: the closure only makes system calls. It takes no lock and does not allocate.
        #[allow(unsafe_code)]
        unsafe {
            command.pre_exec(move || bind_to_parent(parent).and_then(|()| pin_thread(&cores)));
        }
        let child =
            command.spawn().with_context(|| format!("cannot run {}", executable.display()))?;
        Ok(Self { child, log_file, thread_bound: PhantomData })
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Does nothing once the process has exited, because its id may then be another's.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if !self.has_exited() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Fails, with the end of the log, if the process has exited.
    pub fn ensure_running(&mut self) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let log = fs::read(&self.log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        bail!("a node exited ({status}); {} ends with:\n{tail}", self.log_file.display())
    }

    /// Sends `signal` to all `processes` at once. The future kills those that outlive a timeout.
    pub fn stop_all(mut processes: Vec<Self>, signal: Signal) -> impl Future<Output = Result<()>> {
        let result = processes.iter_mut().try_for_each(|process| process.send_signal(signal));
        let poller = Poller::new("every node stops", STOP_TIMEOUT);
        async move {
            while !processes.iter_mut().all(Self::has_exited)
                && poller.wait_for_retry().await.is_ok()
            {}
            result
        }
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both fail only for a process that is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Makes the calling process die with `parent`, even if that is killed.
fn bind_to_parent(parent: Pid) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if rustix::process::getppid() == Some(parent) {
        Ok(())
    } else {
        Err(io::ErrorKind::Other.into())
    }
}
