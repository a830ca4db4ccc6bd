//! The common end of a replica's tasks.

use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::error::FatalError;

/// Stops all tasks of a replica together, and keeps the first fatal error.
#[derive(Clone, Default)]
pub(crate) struct Lifecycle {
    pub stop_token: CancellationToken,
    tasks: TaskTracker,
    fatal_error: watch::Sender<Option<FatalError>>,
}

impl Lifecycle {
    pub fn is_stopped(&self) -> bool {
        self.stop_token.is_cancelled()
    }

    pub fn wait_until_stopped(&self) -> impl Future<Output = ()> + use<> {
        self.stop_token.clone().cancelled_owned()
    }

    /// Runs `future`, or returns `None` once the replica stops.
    pub async fn run<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.stop_token.cancelled() => None,
            output = future => Some(output),
        }
    }

    /// Makes [`Self::shutdown`] wait for `future`.
    pub fn track<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        self.tasks.track_future(future)
    }

    pub fn fail(&self, error: FatalError) {
        // Errors that follow a stop are its consequences.
        if !self.is_stopped() {
            tracing::error!(%error, "consensus is stopping");
            self.fatal_error.send_modify(|first| _ = first.get_or_insert(error));
            self.stop_token.cancel();
        }
    }

    pub async fn wait_for_fatal_error(&self) -> FatalError {
        let mut receiver = self.fatal_error.subscribe();
        let error = receiver.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.expect("self holds the sender")
    }

    pub async fn shutdown(&self) {
        self.stop_token.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}
