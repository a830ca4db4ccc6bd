//! Starts a replica's tasks and threads, and stops them together.

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::ReplicaError;

/// Ends every task that it supervises when the first one fails, or when it is dropped.
pub(crate) struct Supervisor {
    pub cancellation: CancellationToken,
    pub failures: mpsc::UnboundedSender<ReplicaError>,
}

impl Supervisor {
    pub fn supervise<F>(&self, task: F) -> impl Future<Output = ()> + Send + use<F>
    where
        F: Future<Output = Result<(), ReplicaError>> + Send,
    {
        let (cancellation, failures) = (self.cancellation.clone(), self.failures.clone());
        async move {
            if let Some(Err(error)) = cancellation.run_until_cancelled(task).await {
                let _ = failures.send(error);
            }
        }
    }

    pub fn spawn(&self, task: impl Future<Output = Result<(), ReplicaError>> + Send + 'static) {
        tokio::spawn(self.supervise(task));
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}
