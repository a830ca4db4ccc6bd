//! Runs calls to the archive on their own threads, because a network mount can block them for ever.
//!
//! A timeout frees the caller, but not the thread. So no call starts while another is overdue, except for
//! a probe. If that is answered, the archive has been mounted again, and the overdue calls are abandoned.
//! So is a listing or a change in progress, which has no timeout.

use std::{
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use kairn_platform::{File, Threading};
use parking_lot::{Condvar, Mutex};

use crate::{Result, StorageError};

const MAX_RUNNING_CALLS: usize = 8;
/// No probe starts once this many calls are running or abandoned.
const MAX_BLOCKED_CALLS: usize = 64;
/// Probes are at least the duration of the hang divided by this apart, so that they last for months.
const PROBE_PAUSE_DIVISOR: u32 = 4;
/// How long a call waits for one of the running calls to end.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const REMOUNT_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct CallPool {
    threading: Threading,
    timeout: Duration,
    calls: Mutex<Calls>,
    has_free_thread: Condvar,
}

/// The deadline of each call that has not returned.
#[derive(Default)]
struct Calls {
    running: Vec<Instant>,
    abandoned: Vec<Instant>,
    /// The number of probes that were answered.
    remount_count: u64,
}

/// The mount on which a call of [`CallPool::run_until_remount`] began.
#[derive(Clone)]
pub(super) struct Mount {
    pool: Arc<CallPool>,
    remount_count: u64,
}

impl Mount {
    /// Fails with `TimedOut` once the call is abandoned. It must precede each rename or removal, because
    /// an abandoned call can resume at any time, and its paths then lead to the new mount.
    pub(super) fn check_current(&self) -> io::Result<()> {
        let is_current = self.pool.calls.lock().remount_count == self.remount_count;
        if is_current { Ok(()) } else { Err(self.pool.build_timeout_error()) }
    }
}

impl Calls {
    fn is_probe_due(&self, now: Instant, timeout: Duration) -> bool {
        // These include a probe in progress, but not a listing that has much time left.
        let deadlines = self.running.iter().filter(|deadline| **deadline <= now + timeout);
        let Some((first, last)) = deadlines.clone().min().zip(deadlines.max()) else {
            return false;
        };
        self.running.len() + self.abandoned.len() < MAX_BLOCKED_CALLS
            && now >= *last + timeout.max((*last - *first) / PROBE_PAUSE_DIVISOR)
    }
}

/// Counts as a running call until it is dropped.
struct RunningCall(Arc<CallPool>, Instant);

impl Drop for RunningCall {
    fn drop(&mut self) {
        let Calls { running, abandoned, .. } = &mut *self.0.calls.lock();
        let deadlines = if running.contains(&self.1) { running } else { abandoned };
        let index = deadlines.iter().position(|deadline| *deadline == self.1);
        deadlines.swap_remove(index.expect("a running call has a deadline"));
        self.0.has_free_thread.notify_one();
    }
}

pub(super) fn has_io_kind(error: &StorageError, kind: io::ErrorKind) -> bool {
    matches!(error, StorageError::Io(error) if error.kind() == kind)
}

impl CallPool {
    pub(super) fn new(threading: Threading, timeout: Duration) -> Arc<Self> {
        let (calls, has_free_thread) = Default::default();
        Arc::new(Self { threading, timeout, calls, has_free_thread })
    }

    /// Fails with `TimedOut` if a call is overdue, and with `ResourceBusy` if no thread is free.
    pub(super) fn run<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_timeout(self.timeout, call)
    }

    pub(super) fn run_with_timeout<T: Send + 'static>(
        self: &Arc<Self>,
        timeout: Duration,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_limit(timeout, MAX_RUNNING_CALLS, call)
    }

    /// Like [`Self::run`], but needs no free thread. It is for the one thread that changes the archive.
    pub(super) fn run_for_worker<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_limit(self.timeout, usize::MAX, call)
    }

    /// Runs `call` without a timeout, because a listing or a copy can take long. Fails with `TimedOut`
    /// if a probe is answered meanwhile. It is for the one thread that changes the archive.
    pub(super) fn run_until_remount<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Mount) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let remount_count = self.calls.lock().remount_count;
        let mount = Mount { pool: Arc::clone(self), remount_count };
        if matches!(self.threading, Threading::Inline) {
            return call(&mount);
        }
        let ((sender, receiver), call_mount) = (mpsc::channel(), mount.clone());
        let run_call = move || drop(sender.send(call(&call_mount)));
        std::thread::Builder::new().name("archive-call".to_owned()).spawn(run_call)?;
        loop {
            match receiver.recv_timeout(REMOUNT_POLL_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => mount.check_current()?,
                result => return result.expect("a call to the archive does not panic"),
            }
        }
    }

    /// Runs `probe` if a call has long been overdue, and abandons the overdue calls if it returns in time.
    pub(super) fn run_probe_if_due(self: &Arc<Self>, probe: impl FnOnce() + Send + 'static) {
        let (mut calls, now) = (self.calls.lock(), Instant::now());
        if !calls.is_probe_due(now, self.timeout) {
            return;
        }
        calls.running.push(now + self.timeout);
        drop(calls);
        let call = move || {
            probe();
            Ok(())
        };
        let running_call = RunningCall(Arc::clone(self), now + self.timeout);
        if self.run_on_thread(running_call, self.timeout, call).is_ok() {
            let Calls { running, abandoned, remount_count } = &mut *self.calls.lock();
            *remount_count += 1;
            abandoned.extend(running.extract_if(.., |deadline| *deadline <= now));
        }
    }

    fn run_with_limit<T: Send + 'static>(
        self: &Arc<Self>,
        timeout: Duration,
        max_call_count: usize,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match self.threading {
            Threading::Inline => call(),
            Threading::Threads => {
                self.run_on_thread(self.admit_call(timeout, max_call_count)?, timeout, call)
            }
        }
    }

    fn run_on_thread<T: Send + 'static>(
        &self,
        running_call: RunningCall,
        timeout: Duration,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = mpsc::channel();
        std::thread::Builder::new().name("archive-call".to_owned()).spawn(move || {
            let result = call();
            drop(running_call);
            let _ = sender.send(result);
        })?;
        receiver.recv_timeout(timeout).map_err(|_| self.build_timeout_error())?
    }

    fn admit_call(
        self: &Arc<Self>,
        timeout: Duration,
        max_call_count: usize,
    ) -> io::Result<RunningCall> {
        let (mut calls, start) = (self.calls.lock(), Instant::now());
        loop {
            let now = Instant::now();
            if calls.running.iter().any(|deadline| *deadline <= now) {
                return Err(self.build_timeout_error());
            }
            if calls.running.len() < max_call_count {
                calls.running.push(now + timeout);
                return Ok(RunningCall(Arc::clone(self), now + timeout));
            }
            if self.has_free_thread.wait_until(&mut calls, start + ADMISSION_TIMEOUT).timed_out() {
                let message =
                    format!("archive_directory has {MAX_RUNNING_CALLS} calls in progress");
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
            }
        }
    }

    fn build_timeout_error(&self) -> io::Error {
        let message = format!("archive_directory has not answered a call for {:?}", self.timeout);
        io::Error::new(io::ErrorKind::TimedOut, message)
    }

    /// Returns a read-only handle on `file`, whose calls run in this pool.
    pub(super) fn wrap_file(self: &Arc<Self>, file: Arc<dyn File>) -> Arc<dyn File> {
        match self.threading {
            Threading::Inline => file,
            Threading::Threads => Arc::new(PooledFile { pool: Arc::clone(self), file: Some(file) }),
        }
    }
}

struct PooledFile {
    pool: Arc<CallPool>,
    /// `None` only while it is dropped.
    file: Option<Arc<dyn File>>,
}

impl PooledFile {
    fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone().expect("the file is open");
        Ok(self.pool.run(move || Ok(call(&*file)?))?)
    }
}

impl File for PooledFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut bytes = vec![0; buffer.len()];
        let bytes = self.run(move |file| file.read_exact_at(&mut bytes, offset).map(|()| bytes))?;
        buffer.copy_from_slice(&bytes);
        Ok(())
    }

    fn evict_prefix(&self, length: u64) {
        let _ = self.run(move |file| {
            file.evict_prefix(length);
            Ok(())
        });
    }

    fn get_length(&self) -> io::Result<u64> {
        self.run(|file| file.get_length())
    }

    fn write_all_at(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn set_length(&self, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Drop for PooledFile {
    /// Closing can block too. No file is opened during a hang, which bounds these threads.
    fn drop(&mut self) {
        let file = self.file.take();
        let _ = std::thread::Builder::new().name("archive-close".to_owned()).spawn(|| drop(file));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_that_resumes_after_a_remount_finds_itself_abandoned() {
        let pool = CallPool::new(Threading::Threads, Duration::from_millis(50));
        let ((resume, resumed), (report, reports)) = (mpsc::channel::<()>(), mpsc::channel());
        let blocked_call = move |mount: &Mount| {
            report.send(mount.check_current().is_ok()).unwrap();
            let _ = resumed.recv();
            report.send(mount.check_current().is_ok()).unwrap();
            Ok(())
        };
        std::thread::scope(|scope| {
            let worker = scope.spawn(|| pool.run_until_remount(blocked_call));
            assert!(reports.recv().unwrap());
            let (_old_mount, hang) = mpsc::channel::<()>();
            pool.run(move || Ok(hang.recv())).unwrap_err();
            assert!(!worker.is_finished());
            while !worker.is_finished() {
                pool.run_probe_if_due(|| {});
                std::thread::sleep(Duration::from_millis(10));
            }
            assert!(has_io_kind(&worker.join().unwrap().unwrap_err(), io::ErrorKind::TimedOut));
        });
        drop(resume);
        assert!(!reports.recv().unwrap());
        pool.run_until_remount(|mount| Ok(mount.check_current()?)).unwrap();
    }

    #[test]
    fn probes_of_a_long_hang_use_a_bounded_number_of_threads() {
        let (start, timeout) = (Instant::now(), Duration::from_secs(10));
        let mut calls = Calls { running: vec![start], ..Calls::default() };
        let mut last_probe_day = 0;
        for elapsed_seconds in
            std::iter::successors(Some(1u64), |it| Some(it + 1 + it / 100)).take(2000)
        {
            let now = start + Duration::from_secs(elapsed_seconds);
            if calls.is_probe_due(now, timeout) {
                calls.running.push(now + timeout);
                last_probe_day = elapsed_seconds / 86_400;
            }
        }
        assert_eq!(calls.running.len(), MAX_BLOCKED_CALLS);
        assert!(last_probe_day > 90, "the last probe is on day {last_probe_day}");
    }
}
