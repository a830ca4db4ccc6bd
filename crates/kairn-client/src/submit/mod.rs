//! Pipelined commands over one `Submit` stream, with a second stream as its standby.
//!
//! Callers put commands into [`PendingCommands`], from which the connection of the active stream
//! pulls them. One task reads the responses and manages the streams. When the active stream fails or
//! goes silent, or another server is the better one, the unanswered commands are sent again there. A
//! slow reply alone moves nothing: under overload it is the leader's flow control. It starts a
//! hedge, which shows whether the standby is faster.

mod comparison;
mod hedge;
mod pending;
mod selection;
mod state;
mod stream;
mod submitter;

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use futures::FutureExt;
use kairn_protocol::{Outcome, SignedCommand, limits::MAX_COMMAND_BYTES};
use parking_lot::Mutex;
pub use pending::SubmitDelay;
use pending::Waiter;
use submitter::Submitter;
use tokio::{sync::oneshot, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use self::state::SharedState;
use crate::{
    ClientError,
    server::{Server, ServerId},
    server_set::ServerSet,
};

/// The future outcome of a command, which is never [`Outcome::Refused`].
///
/// Dropping it stops the retries, but the command may still be applied.
#[must_use = "dropping a Submission stops the retries of its command"]
pub struct Submission(oneshot::Receiver<Result<Outcome, ClientError>>);

impl Future for Submission {
    type Output = Result<Outcome, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map(|result| result.unwrap_or(Err(ClientError::Closed)))
    }
}

pub(crate) struct SubmitterHandle {
    state: Arc<Mutex<SharedState>>,
    _task: AbortOnDropHandle<()>,
}

impl SubmitterHandle {
    pub fn spawn(servers: Arc<ServerSet>, uses_gateways: bool) -> Self {
        let state = Arc::default();
        let task = tokio::spawn(Submitter::new(servers, Arc::clone(&state), uses_gateways).run());
        Self { state, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns the best usable gateway with an open stream. A client that stripes its groups gets none,
    /// because its events would overload any one gateway.
    pub fn find_event_gateway(&self) -> Option<Arc<Server>> {
        let state = self.state.lock();
        let mut servers = state.open_servers.iter().filter(|_| !state.is_striping);
        servers.find(|server| server.get_preference().is_usable_gateway()).cloned()
    }

    pub fn get_active_server(&self) -> Option<ServerId> {
        self.state.lock().open_servers.first().map(|server| server.id)
    }

    pub fn get_delay(&self) -> Option<SubmitDelay> {
        self.state.lock().pending.get_delay()
    }

    pub fn submit_command(&self, command: SignedCommand, deadline: Option<Instant>) -> Submission {
        let (sender, receiver) = oneshot::channel();
        let (waiter, length) = (Waiter { sender, deadline }, command.payload.len());
        if length > MAX_COMMAND_BYTES {
            waiter.send_result(Err(ClientError::InvalidRequest(format!(
                "the command has {length} bytes, and the limit is {MAX_COMMAND_BYTES}"
            ))));
        } else {
            let mut state = self.state.lock();
            state.recent_bytes += length;
            state.pending.insert_command(command, waiter);
            state.wake_connections();
        }
        Submission(receiver)
    }
}
