//! What the callers, the connections and the submitter's task share.

use std::{
    collections::BTreeMap,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use tokio::{sync::Notify, time::Instant};

use super::pending::{OutgoingCommand, PendingCommands};
use crate::server::{Server, ServerId};

/// What the callers, the connections and the [`Submitter`] share.
#[derive(Default)]
pub(super) struct SharedState {
    pub pending: PendingCommands,
    /// The connections that wait for a command.
    wakers: BTreeMap<ServerId, Waker>,
    /// The servers of the open streams, best first.
    pub open_servers: Vec<Arc<Server>>,
    /// The payload bytes that were submitted, which decay with each tick.
    pub recent_bytes: usize,
    /// Whether large trade groups are spread over several gateways, and may overtake each other.
    pub is_striping: bool,
    /// Makes the [`Submitter`] start its hedge timer.
    pub oldest_command_sent: Arc<Notify>,
}

impl SharedState {
    pub(super) fn poll_request(
        &mut self,
        server: ServerId,
        context: &mut Context,
    ) -> Poll<Vec<Arc<OutgoingCommand>>> {
        let had_candidate = self.pending.find_hedge_candidate().is_some();
        let commands = self.pending.take_request(server, Instant::now());
        if commands.is_empty() {
            self.wakers.insert(server, context.waker().clone());
            return Poll::Pending;
        }
        if !had_candidate {
            self.oldest_command_sent.notify_one();
        }
        Poll::Ready(commands)
    }

    pub(super) fn wake_connections(&mut self) {
        let ready = self.wakers.extract_if(.., |server, _| self.pending.has_sendable(*server));
        ready.for_each(|(_, waker)| waker.wake());
    }
}
