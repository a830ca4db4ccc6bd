//! Applies a command once per idempotency key on a ledger that ignores the key.
//!
//! The node sends a `Fence` under sequence N, looks for the key in its stream, and sends the command
//! under N + 1 and no other sequence. Another process's attempt is then either below N, and so in the
//! stream or invalid, or above it, and its own fence has made N + 1 visible or invalid.

use kairn_protocol::{Command, Receipt, Rejection, RequestKey};

use super::read_confirmed_commands;
use crate::{
    MemberError,
    books::FinishedRequest,
    context::Context,
    outbox::{CommandRequest, OutboxState, Precondition},
};

/// Returns the result of `key` if the stream recorded it before rules 4.
pub(crate) async fn find_result(
    context: &Context,
    key: RequestKey,
) -> Option<Result<Receipt, MemberError>> {
    loop {
        let mut progress = context.progress.subscribe();
        let books = context.books.read().await;
        if books.has_rules_4() || !context.role.get_state().has_rules_4() {
            return books.find_early_request(key).map(|request| answer_repeat(request, key));
        }
        drop(books);
        progress.changed().await.expect("the context holds the sender");
    }
}

fn answer_repeat(first: &FinishedRequest, key: RequestKey) -> Result<Receipt, MemberError> {
    if first.key != key {
        return Err(MemberError::IdempotencyKeyReused);
    }
    Ok(first.result.clone()?)
}

/// Makes one attempt. `None` means that the ledger rejected a sequence, and the caller must try again.
pub(crate) async fn execute_request(
    context: &Context,
    command: &Command,
    key: RequestKey,
    precondition: &Precondition,
) -> Option<Result<Receipt, MemberError>> {
    let _guard = context.fence_lock.lock().await;
    match send_after_fence(context, command, key, precondition).await {
        Err(MemberError::Rejected(rejection)) if !rejection.is_recorded() => None,
        result => Some(result),
    }
}

async fn send_after_fence(
    context: &Context,
    command: &Command,
    key: RequestKey,
    precondition: &Precondition,
) -> Result<Receipt, MemberError> {
    let sequence = context.outbox.update(OutboxState::reserve_fence);
    let fence = CommandRequest::new(&Command::Fence, None)?.with_sequence(sequence);
    match context.send_request(fence).await {
        Err(MemberError::Rejected(Rejection::Invalid(_))) => Err(MemberError::RulesTooOld(2)),
        result => result,
    }?;
    let end_index = context.wait_for_log_end().await?;
    let books = context.books.read().await;
    if let Some(first) = books.find_early_request(key) {
        return answer_repeat(first, key);
    }
    let uncertified = books.checkpoint().cursor..end_index;
    drop(books);
    let commands = read_confirmed_commands(&context.client, context.member, uncertified).await?;
    let mut requests = commands.iter().filter_map(FinishedRequest::from_recorded);
    if let Some(first) = requests.find(|first| first.key.key == key.key) {
        return answer_repeat(&first, key);
    }
    let mut request = CommandRequest::new(command, Some(key))?.with_sequence(sequence + 1);
    request.precondition = precondition.clone();
    context.send_back_office_request(request).await
}
