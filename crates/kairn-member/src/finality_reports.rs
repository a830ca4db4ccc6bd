//! Tells a replica when this node verified each statement, for the last step of a batch's timeline.
//!
//! A report is best effort, and outside the log. It states an age, so no two clocks are compared.

use std::time::Duration;

use kairn_protocol::{BatchId, limits::MAX_REPORTED_BATCHES};
use tokio::{sync::mpsc, time::Instant};

use crate::{MemberError, context::Context};

/// A report waits from this long to twice as long, by the member's id, so that it delays no other
/// member's statement. It covers all batches that were verified meanwhile.
const MIN_DELAY_MS: u64 = 500;
/// A slower report is repeated. Its replica, which may have stalled, would count the delay as this node's.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_ATTEMPTS: usize = 3;

pub(crate) type VerificationSender = mpsc::Sender<(BatchId, Instant)>;

/// Returns the sender for the verified batches, and the task that reports them.
pub(crate) fn create_reporter(
    context: &Context,
) -> (VerificationSender, impl Future<Output = Result<(), MemberError>>) {
    let (sender, mut receiver) = mpsc::channel::<(BatchId, Instant)>(MAX_REPORTED_BATCHES);
    let delay = Duration::from_millis(MIN_DELAY_MS + u64::from(context.member.0) % MIN_DELAY_MS);
    let report_batches = async move {
        while let Some(first) = receiver.recv().await {
            tokio::time::sleep(delay).await;
            let later = std::iter::from_fn(|| receiver.try_recv().ok());
            let batches =
                Vec::from_iter([first].into_iter().chain(later).take(MAX_REPORTED_BATCHES));
            for _ in 0..MAX_ATTEMPTS {
                let start = Instant::now();
                context.client.report_verifications(&batches).await;
                if start.elapsed() <= MAX_ROUND_TRIP {
                    break;
                }
            }
        }
        Ok(())
    };
    (sender, report_batches)
}
