//! The task that carries out the outbox's effects on the network and on its callers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{OptionFuture, abortable},
    stream::FuturesUnordered,
};
use kairn_client::{ClientError, SubmitDelay};
use kairn_http::Hop;
use kairn_outbox::{Answers, Effect, OutboxState, RowDelay};
use kairn_protocol::{Command, Outcome, Refusal, SignedCommand};
use tokio::time::{Instant, sleep, sleep_until};

use super::Outbox;
use crate::{MemberError, context::Context};

/// The pause before a command whose epoch or key the ledger does not accept is sent again. By then the node has
/// usually changed its role, or stopped.
const RESEND_DELAY: Duration = Duration::from_millis(500);

const DELAY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Stops the outbox when its task ends or is aborted.
struct StopGuard(Arc<Outbox>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stop();
    }
}

pub(crate) fn send_commands(
    context: Arc<Context>,
) -> impl Future<Output = Result<(), MemberError>> {
    let guard = StopGuard(context.outbox.clone());
    async move {
        let StopGuard(outbox) = &guard;
        let (mut attempts, mut abort_handles) = (FuturesUnordered::new(), BTreeMap::new());
        loop {
            let (effects, deadline) = outbox.take_effects(&context.metrics);
            for effect in effects {
                match effect {
                    Effect::Send { command, queue_time } => {
                        if let Some(duration) = queue_time {
                            outbox.hop_stats.lock().record_message(Hop::MemberQueue, duration, 1);
                        }
                        let sequence = command.sequence;
                        // The client gets the commands in the order of their sequences.
                        let submission = submit_command(&context, command.clone());
                        let (attempt, handle) =
                            abortable(run_attempt(&context, command, submission));
                        attempts.push(attempt);
                        abort_handles.insert(sequence, handle);
                    }
                    Effect::Cancel(sequence) => {
                        abort_handles.remove(&sequence).inspect(|handle| handle.abort());
                    }
                    Effect::Answer(answers) => report_answers(&context, answers),
                    Effect::CheckExpiredRows => outbox.rows_expired.notify_one(),
                }
            }
            tokio::select! {
                biased;
                Some(result) = attempts.next() => if let Ok(sequence) = result {
                    abort_handles.remove(&sequence?);
                },
                () = outbox.work_available.notified() => {}
                Some(()) = OptionFuture::from(deadline.map(wait_until_due)) => {}
            }
        }
    }
}

/// Asks the network why commands wait, where the member's stream does not show it.
pub(crate) async fn watch_delays(context: &Context) -> Result<(), MemberError> {
    let mut known_parameters = None;
    loop {
        sleep(DELAY_POLL_INTERVAL).await;
        if let Some(SubmitDelay::Refused(Refusal::OutOfOrder { .. })) =
            context.client.get_submit_delay()
        {
            // If the ledger has lost an answered command, its stream never reaches this one.
            context.role.check_requested.notify_one();
        }
        // An attempt with a deferred row would be a log entry, and a query for the quotas is none.
        if matches!(context.outbox.read(OutboxState::get_delay), Some(RowDelay::Deferred(_)))
            && let Ok(directory) = context.directory.refresh(&context.client).await
            && known_parameters.replace(directory.parameters().clone()).as_ref()
                != Some(directory.parameters())
        {
            context.outbox.update(|state| state.retry_deferred_rows(Instant::now()));
        }
    }
}

/// The runtime's timer would round a time that has passed up to its next millisecond.
async fn wait_until_due(deadline: Instant) {
    if deadline <= Instant::now() {
        tokio::task::yield_now().await
    } else {
        sleep_until(deadline).await
    }
}

fn submit_command(
    context: &Context,
    command: SignedCommand,
) -> impl Future<Output = Result<Outcome, ClientError>> + use<> {
    if !command.is_trade_group()
        && matches!(command.decode_command(), Ok(Command::AuthoriseBatch(_)))
    {
        context.client.submit_urgent_command(command).left_future()
    } else {
        context.client.submit_without_timeout(command).right_future()
    }
}

/// Returns the command's sequence once the outbox has its outcome.
async fn run_attempt(
    context: &Context,
    command: SignedCommand,
    submission: impl Future<Output = Result<Outcome, ClientError>>,
) -> Result<u64, MemberError> {
    let (sequence, mut outcome) = (command.sequence, submission.await?);
    while !context.outbox.update(|state| state.handle_outcome(sequence, outcome, Instant::now())) {
        context.role.check_requested.notify_one();
        sleep(RESEND_DELAY).await;
        outcome = submit_command(context, command.clone()).await?;
    }
    Ok(sequence)
}

fn report_answers(context: &Context, answers: Answers) {
    if let Some(duration) = answers.round_trip {
        context.outbox.hop_stats.lock().record_message(Hop::MemberRoundTrip, duration, 1);
    }
    context.metrics.count_acks(answers.rows.iter().map(|(_, ack)| *ack));
    if let Some(observer) = &context.observer {
        for (trade, ack) in &answers.rows {
            observer.on_trade_answered(trade.trade_date, &trade.trade_id, *ack);
        }
    }
    answers.notify_waiters();
}
