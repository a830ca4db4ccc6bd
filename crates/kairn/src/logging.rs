//! Structured logs, on standard error.

mod writer;

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Applies unless `KAIRN_LOG` holds a filter. openraft logs every failed call to a lost peer.
const DEFAULT_FILTER: &str = "warn,kairn=info,openraft=off,rustls_platform_verifier=off";
/// The default of a command that prints its own progress, and runs hundreds of member nodes.
const LOCAL_RUN_FILTER: &str = "warn,kairn=info,kairn_http=warn,kairn_member=warn,openraft=off";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

pub fn start_logging(format: LogFormat, is_local_run: bool) {
    let default_filter = if is_local_run { LOCAL_RUN_FILTER } else { DEFAULT_FILTER };
    let filter = std::env::var("KAIRN_LOG").unwrap_or_else(|_| default_filter.to_owned());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(writer::LogWriter::start(stderr()))
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
