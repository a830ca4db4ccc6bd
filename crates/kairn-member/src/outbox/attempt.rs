//! One command without an outcome, and the attempt to send it.

use std::sync::Arc;

use futures::{
    FutureExt,
    future::{AbortHandle, Abortable, BoxFuture},
    stream::FuturesUnordered,
};
use kairn_protocol::{Identity, LogIndex, Outcome, Receipt, SignedCommand};
use tokio::sync::{OwnedRwLockReadGuard, oneshot};

use super::{log::StoredCommand, queue::GroupWaiters};
use crate::{MemberError, context::Context, continuity::wait_for_identity};

pub(super) type CommandReply = oneshot::Sender<Result<Receipt, MemberError>>;

pub(super) enum Attempt {
    /// Dropping the guard stops the client's resending.
    Sending(#[expect(dead_code, reason = "held for its Drop")] AbortGuard),
    /// Not being sent, so that a funding command can pass the end of the sequence window.
    Displaced,
    /// The sequence is invalid. Once the books have read this log index without finding the
    /// command, it is known not to have applied.
    AwaitingStream(LogIndex),
    /// Not being sent, because the node has no valid epoch.
    Suspended,
}

pub(super) struct AbortGuard(AbortHandle);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(super) struct OpenCommand {
    pub stored: StoredCommand,
    /// `None` for a command other than a trade group.
    pub record_index: Option<u64>,
    pub attempt: Attempt,
    /// Whether the command must not be signed under another sequence.
    pub has_fixed_sequence: bool,
    /// Whether another process has been active since this group was stored.
    pub is_inherited: bool,
    pub back_office_guard: Option<OwnedRwLockReadGuard<()>>,
    /// Set for a group that this process signed.
    pub signed_at: Option<tokio::time::Instant>,
    pub group_waiters: GroupWaiters,
    pub replies: Vec<CommandReply>,
}

pub(super) enum AttemptResult {
    Final(Outcome),
    SequenceRejected(Identity),
}

pub(super) type AttemptFuture = BoxFuture<'static, (u64, Result<AttemptResult, MemberError>)>;

impl OpenCommand {
    pub fn new(stored: StoredCommand, record_index: Option<u64>) -> Self {
        let (group_waiters, replies) = Default::default();
        Self {
            stored,
            record_index,
            attempt: Attempt::Suspended,
            has_fixed_sequence: false,
            is_inherited: false,
            back_office_guard: None,
            signed_at: None,
            group_waiters,
            replies,
        }
    }

    pub fn send(
        &mut self,
        context: &Arc<Context>,
        attempts: &FuturesUnordered<Abortable<AttemptFuture>>,
    ) {
        let command = self.stored.command.clone();
        let sequence = command.sequence;
        // A group that is signed again is stored first too, or a restart would sign it a third
        // time.
        let is_stored_first = self.record_index.is_some() && sequence != self.stored.id;
        let attempt = run_attempt(context.clone(), command, is_stored_first);
        let (abort_handle, registration) = AbortHandle::new_pair();
        let attempt = attempt.map(move |result| (sequence, result)).boxed();
        attempts.push(Abortable::new(attempt, registration));
        self.attempt = Attempt::Sending(AbortGuard(abort_handle));
    }
}

async fn run_attempt(
    context: Arc<Context>,
    command: SignedCommand,
    is_stored_first: bool,
) -> Result<AttemptResult, MemberError> {
    if is_stored_first {
        context.outbox.flush().await?;
    }
    match context.client.submit_without_timeout(command).await? {
        Outcome::Rejected(rejection) if !rejection.is_recorded() => {
            Ok(AttemptResult::SequenceRejected(wait_for_identity(&context.client).await?))
        }
        outcome => Ok(AttemptResult::Final(outcome)),
    }
}
