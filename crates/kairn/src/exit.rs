//! Exit codes: 0 for success, 1 for failure, 2 for bad usage, and 3 for an unknown outcome.
//!
//! No command chooses between 1 and 3. Its clients report each write to [`WRITES`]. Once a write may
//! have applied, every error and every signal gives 3, except a [`DefiniteFailure`].

use std::{
    io,
    process::ExitCode,
    sync::{
        Once, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use anyhow::anyhow;
use futures::future::OptionFuture;
use kairn_client::WriteObserver;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::output::{Output, print_diagnostic};

const EXIT_FAILURE: u8 = 1;
const EXIT_USAGE: u8 = 2;
const EXIT_OUTCOME_UNKNOWN: u8 = 3;

/// The writes of this process.
pub static WRITES: WriteRecord = WriteRecord {
    unrejected_count: AtomicUsize::new(0),
    repeat_option: OnceLock::new(),
    output: OnceLock::new(),
    signal_handlers: Once::new(),
};

pub struct WriteRecord {
    /// The number of writes that have applied, or may.
    unrejected_count: AtomicUsize,
    repeat_option: OnceLock<String>,
    output: OnceLock<Output>,
    signal_handlers: Once,
}

/// A failure after which the message or the printed result says what became of every write.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DefiniteFailure(pub String);

/// Bad usage that the argument parser cannot express.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub &'static str);

impl WriteRecord {
    /// Sets the format in which a signal is reported.
    pub fn set_output(&self, output: Output) {
        self.output.get_or_init(|| output);
    }

    /// Sets the option with which a repeat applies nothing twice, if the command needs one.
    pub fn set_repeat_option(&self, option: String) {
        self.repeat_option.get_or_init(|| option);
    }

    /// The default action of a signal would print nothing. A task waits for it, because the command
    /// itself may be blocked, as on a full pipe.
    fn install_signal_handlers(&self) -> io::Result<()> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup =
            (!is_hangup_ignored()).then(|| signal(SignalKind::hangup())).transpose()?;
        let output = self.output.get().copied().unwrap_or(Output { is_json: false });
        tokio::spawn(async move {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                Some(_) = OptionFuture::from(hangup.as_mut().map(Signal::recv)) => {}
            }
            // The command keeps running until the exit, so it could send a further write.
            print_error(&anyhow!("a signal interrupted the command"), true, output);
            std::process::exit(EXIT_OUTCOME_UNKNOWN.into())
        });
        Ok(())
    }
}

/// Returns whether the process ignores SIGHUP, as under `nohup`. Without `/proc` it returns false.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (SignalKind::hangup().as_raw_value() - 1)) != 0)
}

impl WriteObserver for WriteRecord {
    fn record_send(&self) {
        self.unrejected_count.fetch_add(1, Ordering::SeqCst);
        self.signal_handlers.call_once(|| {
            if let Err(error) = self.install_signal_handlers() {
                tracing::warn!(%error, "cannot install the signal handlers");
            }
        });
    }

    fn record_rejection(&self) {
        self.unrejected_count.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Prints `error` on standard error, and returns its exit code.
pub fn report_error(error: &anyhow::Error, output: Output) -> ExitCode {
    let is_outcome_unknown =
        WRITES.unrejected_count.load(Ordering::SeqCst) > 0 && !error.is::<DefiniteFailure>();
    print_error(error, is_outcome_unknown, output);
    ExitCode::from(match is_outcome_unknown {
        true => EXIT_OUTCOME_UNKNOWN,
        false if error.is::<UsageError>() => EXIT_USAGE,
        false => EXIT_FAILURE,
    })
}

/// Like [`clap::Error::exit`], but follows `--json`, although the arguments did not parse.
pub fn report_parse_error(error: &clap::Error) -> ExitCode {
    let mut options = std::env::args_os().take_while(|argument| argument != "--");
    if !error.use_stderr() || !options.any(|option| option == "--json") {
        error.exit()
    }
    let message = error.to_string();
    let message = message.trim().trim_start_matches("error: ");
    print_error(&anyhow!("{message}"), false, Output { is_json: true });
    ExitCode::from(EXIT_USAGE)
}

fn print_error(error: &anyhow::Error, is_outcome_unknown: bool, output: Output) {
    let mut message = format!("{error:#}");
    if is_outcome_unknown {
        let option = WRITES.repeat_option.get().map_or("the same arguments", String::as_str);
        message = format!(
            "the outcome is unknown (to finish safely, repeat the command with {option}): {message}"
        );
    }
    if output.is_json {
        let json =
            serde_json::json!({ "error": message, "is_outcome_unknown": is_outcome_unknown });
        print_diagnostic(&json.to_string());
    } else {
        print_diagnostic(&format!("error: {message}"));
    }
}
