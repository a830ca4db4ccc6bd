//! Keeps the connections of priority callers off the runtime that serves all the others.
//!
//! A runtime polls its tasks in turn, so on a shared one a Raft heartbeat waits for every member's
//! handshake and message, once per task that it passes through. See `journal/consensus.md`.

use std::{io, os::fd::AsFd, sync::Arc};

use kairn_protocol::PublicKey;
use tokio::{net::TcpStream, runtime::Handle};

#[derive(Clone)]
pub struct Prioritization {
    /// Runs every handshake, and the connections of callers without priority.
    pub client_runtime: Handle,
    pub priority_runtime: Handle,
    pub has_priority: Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>,
}

/// Makes `runtime` deliver the readiness events of `socket`.
pub(crate) fn move_socket(socket: &mut TcpStream, runtime: &Handle) -> io::Result<()> {
    let duplicate = socket.as_fd().try_clone_to_owned()?;
    let _context = runtime.enter();
    *socket = TcpStream::from_std(duplicate.into())?;
    Ok(())
}
