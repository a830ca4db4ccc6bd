//! `kairn`: the replica, the member node, and the command line of every role.

mod allocator;
mod cli;
mod commands;
mod exit;
mod input;
mod logging;
mod names;
mod output;
mod progress;
mod session;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

fn main() -> ExitCode {
    let cli = match cli::Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => return exit::report_parse_error(&error),
    };
    logging::start_logging(cli.log_format, cli.command.is_local_run());
    raise_open_file_limit();
    let output = output::Output { is_json: cli.json };
    exit::WRITES.set_output(output);
    match cli.command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error, output),
    }
}

/// A member holds three connections, so 1,000 members exceed the usual soft limit of 1,024 files.
fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::debug!(%error, "cannot raise the open-file limit");
    }
}

/// Runs `future` on a new multi-threaded runtime.
fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // A name lookup that is still blocked must not delay the exit.
    runtime.shutdown_background();
    result
}
