//! Runs deferred writes on a background worker.
//!
//! Nobody waits for the worker. A caller that needs the work done calls the same function itself,
//! behind the same mutex, which also works when the worker shares the caller's thread.

use std::sync::Arc;

use kairn_platform::Environment;
use tokio::sync::mpsc;

use crate::Result;

/// The worker ends when this is dropped.
pub(crate) struct BackgroundWorker(mpsc::Sender<()>);

impl BackgroundWorker {
    /// After each [`Self::wake`], calls `run_step` until it returns false.
    pub(crate) fn spawn<T: Send + Sync + 'static>(
        environment: &Environment,
        name: &'static str,
        owner: &Arc<T>,
        run_step: fn(&T) -> Result<bool>,
    ) -> Self {
        let (sender, mut receiver) = mpsc::channel(1);
        let owner = Arc::downgrade(owner);
        environment.spawn_background_worker(name, async move {
            while receiver.recv().await.is_some() {
                while let Some(owner) = owner.upgrade().filter(|_| !receiver.is_closed()) {
                    match run_step(&owner) {
                        Ok(true) => {}
                        Ok(false) => break,
                        // The owner's failure latch reports it to the next caller.
                        Err(error) => return tracing::error!(%error, name, "worker failed"),
                    }
                }
            }
        });
        Self(sender)
    }

    pub(crate) fn wake(&self) {
        // A full channel means that a wake-up is already pending.
        let _ = self.0.try_send(());
    }
}
