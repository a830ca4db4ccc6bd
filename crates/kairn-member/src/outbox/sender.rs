//! The task that carries out the outbox's effects on the network and on its callers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{OptionFuture, abortable},
    stream::FuturesUnordered,
};
use kairn_client::ClientError;
use kairn_protocol::{Command, NodeEpoch, Outcome, Receipt, Refusal, Rejection, SignedCommand};
use tokio::time::{sleep, sleep_until};

use super::{
    Outbox, OutboxState,
    command::{Effect, OpenCommand, Route},
};
use crate::{MemberError, context::Context, continuity::wait_for_identity};

const REFUSAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Stops the outbox when its task ends or is aborted.
struct StopGuard(Arc<Outbox>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.update(OutboxState::stop);
    }
}

pub fn send_commands(context: Arc<Context>) -> impl Future<Output = Result<(), MemberError>> {
    let guard = StopGuard(context.outbox.clone());
    async move {
        let StopGuard(outbox) = &guard;
        let (mut attempts, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let (effects, deadline) = outbox.take_effects(&context.metrics);
            for effect in effects {
                match effect {
                    Effect::Send(command, route) => {
                        let sequence = command.sequence;
                        let submission = match is_funding_answer(&command) {
                            true => context.client.submit_urgent_command(command).left_future(),
                            false if command.is_trade_group() && route == Route::Main => {
                                context.client.submit_in_order(command).right_future()
                            }
                            false => context.client.submit_without_timeout(command).right_future(),
                        };
                        let (attempt, handle) =
                            abortable(run_attempt(&context, (sequence, route), submission));
                        attempts.push(attempt);
                        abort_handles.insert(sequence, handle);
                    }
                    Effect::Cancel(sequence) => {
                        abort_handles.remove(&sequence).inspect(|handle| handle.abort());
                    }
                    Effect::Complete(open, result) => report_result(&context, *open, result),
                }
            }
            tokio::select! {
                biased;
                Some(result) = attempts.next() => result.unwrap_or(Ok(()))?,
                () = outbox.wait_for_work() => {}
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => {}
            }
        }
    }
}

fn is_funding_answer(command: &SignedCommand) -> bool {
    !command.is_trade_group() && matches!(command.decode_command(), Ok(Command::AuthoriseBatch(_)))
}

async fn wait_for_refusal(context: &Context, sequence: u64, route: Route) {
    loop {
        sleep(REFUSAL_POLL_INTERVAL).await;
        match context.client.get_refusal(sequence) {
            Some(Refusal::PendingQuota) => return,
            Some(Refusal::BatchFull) if route != Route::Main => return,
            _ => {}
        }
    }
}

async fn run_attempt(
    context: &Context,
    (sequence, route): (u64, Route),
    submission: impl Future<Output = Result<Outcome, ClientError>>,
) -> Result<(), MemberError> {
    let mut submission = std::pin::pin!(submission);
    let outcome = tokio::select! {
        biased;
        outcome = &mut submission => outcome,
        () = wait_for_refusal(context, sequence, route) => {
            context.outbox.update(|state| state.handle_refusal(sequence));
            submission.await
        }
    };
    match outcome? {
        Outcome::Rejected(rejection) if !rejection.is_recorded() => {
            let identity = wait_for_identity(&context.client).await?;
            if NodeEpoch::from_sequence(identity.next_sequence) != context.role.get_state().epoch {
                context.role.check_requested.notify_one();
            }
            context.outbox.update(|state| state.handle_invalid_sequence(sequence, &identity));
        }
        outcome => context.outbox.update(|state| state.complete_command(sequence, &outcome, false)),
    }
    Ok(())
}

fn report_result(context: &Context, open: OpenCommand, result: Result<Receipt, Rejection>) {
    if let Ok(Receipt::Trades(acks)) = &result {
        context.metrics.count_acks(acks);
        if let Some(observer) = &context.observer
            && let Some(group) = open.decode_group()
        {
            observer.on_trades_acknowledged(&group, acks);
        }
    }
    if result.is_err() && open.get_manual_batch().is_some() {
        // The automatic answer may have waited for this outcome.
        context.funding_changed.notify_one();
    }
    for (waiter, ack) in open.waiters {
        if let Some(result) = ack.map(Ok).or(result.as_ref().err().map(Err)) {
            waiter.report_result(result);
        }
    }
    for reply in open.replies {
        drop(reply.send(result.clone().map_err(MemberError::from)));
    }
}
