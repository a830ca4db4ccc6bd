//! Runs calls to the archive on their own threads, because a network mount can block them for ever.
//!
//! A timeout frees the caller, but not the thread. So no call starts while another is overdue.

use std::{
    io,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use kairn_platform::{File, Threading};
use parking_lot::{Condvar, Mutex};

use crate::{Result, StorageError};

const MAX_RUNNING_CALLS: usize = 8;
/// How long a call waits for one of the running calls to end.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct CallPool {
    threading: Threading,
    timeout: Duration,
    /// The deadline of each running call.
    deadlines: Mutex<Vec<Instant>>,
    has_free_thread: Condvar,
}

/// Counts as a running call until it is dropped.
struct RunningCall(Arc<CallPool>, Instant);

impl Drop for RunningCall {
    fn drop(&mut self) {
        let mut deadlines = self.0.deadlines.lock();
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
        let (deadlines, has_free_thread) = Default::default();
        Arc::new(Self { threading, timeout, deadlines, has_free_thread })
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
        if self.threading == Threading::Inline {
            return call();
        }
        let (running_call, (sender, receiver)) = (self.admit_call(timeout)?, mpsc::channel());
        std::thread::Builder::new().name("archive-call".to_owned()).spawn(move || {
            let result = call();
            drop(running_call);
            let _ = sender.send(result);
        })?;
        receiver.recv_timeout(timeout).map_err(|_| self.build_timeout_error())?
    }

    fn admit_call(self: &Arc<Self>, timeout: Duration) -> io::Result<RunningCall> {
        let (mut deadlines, start) = (self.deadlines.lock(), Instant::now());
        loop {
            let now = Instant::now();
            if deadlines.iter().any(|deadline| *deadline <= now) {
                return Err(self.build_timeout_error());
            }
            if deadlines.len() < MAX_RUNNING_CALLS {
                deadlines.push(now + timeout);
                return Ok(RunningCall(Arc::clone(self), now + timeout));
            }
            if self
                .has_free_thread
                .wait_until(&mut deadlines, start + ADMISSION_TIMEOUT)
                .timed_out()
            {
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
