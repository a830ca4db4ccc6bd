//! Exit codes: 0 for success, 1 for failure, 2 for bad usage, and 3 for an unknown outcome.

use std::process::ExitCode;

use anyhow::anyhow;
use kairn_client::ClientError;
use tokio::signal::unix::{SignalKind, signal};

use crate::output::{Output, print_diagnostic};

const EXIT_OUTCOME_UNKNOWN: u8 = 3;

/// Marks an error after which the command may have been applied. It holds the option with which a
/// repeat applies nothing twice.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the outcome is unknown (to finish safely, repeat the command with {0})")]
pub struct OutcomeUnknown(pub String);

impl OutcomeUnknown {
    /// Runs `request`, and returns this error if a signal interrupts it. The request may still
    /// apply, and the default action of the signal would not print the option for the repeat.
    pub async fn run_request<T>(&self, request: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            result = request => return Ok(result),
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
        Err(anyhow!("a signal interrupted the command").context(self.clone()))
    }
}

/// Prints `error` on standard error, and returns its exit code.
pub fn report_error(error: &anyhow::Error, output: Output) -> ExitCode {
    let is_outcome_unknown = error.is::<OutcomeUnknown>()
        || matches!(error.downcast_ref(), Some(ClientError::OutcomeUnknown { .. }));
    let message = format!("{error:#}");
    if output.is_json {
        let json =
            serde_json::json!({ "error": message, "is_outcome_unknown": is_outcome_unknown });
        print_diagnostic(&json.to_string());
    } else {
        print_diagnostic(&format!("error: {message}"));
    }
    if is_outcome_unknown { EXIT_OUTCOME_UNKNOWN.into() } else { ExitCode::FAILURE }
}
