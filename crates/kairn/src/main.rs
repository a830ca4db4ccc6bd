//! `kairn`: the replica, the member node, and the command line of every role.

mod cli;
mod commands;
mod exit;
mod logging;
mod names;
mod output;
mod progress;
mod session;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let cli = cli::Cli::parse();
    logging::start_logging(cli.log_format);
    raise_open_file_limit();
    keep_freed_memory();
    let output = output::Output { is_json: cli.json };
    match cli.command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error, output),
    }
}

/// Each batch needs about as much memory as the one before. Returning it to the system in between
/// costs page faults on the critical path; see `journal/memory.md`.
#[expect(unsafe_code, reason = "mimalloc's options have only a C interface")]
fn keep_freed_memory() {
    const NEVER: std::ffi::c_long = -1;
    // SAFETY: the call only stores an integer, and no other thread has started.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, NEVER) };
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
