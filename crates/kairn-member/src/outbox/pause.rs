//! Sends a refused group rarely while settlement is paused.
//!
//! Each attempt is a log entry, and the replicas purge their logs only after a batch has settled.

use std::{convert::Infallible, time::Duration};

use kairn_client::SubmitDelay;
use kairn_protocol::{BatchId, Parameters, Refusal};
use tokio::time::{Instant, sleep};

use crate::{Books, context::Context};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A deferral ends by itself, so that a slow query does not hide the end of the pause.
const DEFERRAL_DURATION: Duration = Duration::from_secs(2);
/// Longer than the client's back-off, so that each refused group is sent at least once.
const RETRY_DURATION: Duration = Duration::from_secs(1);
/// It covers the changes that a [`PauseState`] lacks, such as the counterparty's suspension.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// What decides whether a group has room during a pause.
#[derive(PartialEq)]
struct PauseState {
    parameters: Parameters,
    settled_batch: BatchId,
    pending_count: u64,
}

pub(super) async fn defer_refused_groups(context: &Context) -> Infallible {
    let (mut previous_state, mut retry_time) = (None, Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        let state = read_pause_state(context).await;
        if state.is_some() && state == previous_state && Instant::now() < retry_time {
            context.client.defer_refused_groups(DEFERRAL_DURATION);
        } else if state.is_some() || previous_state.is_some() {
            context.client.defer_refused_groups(Duration::ZERO);
            (previous_state, retry_time) = (state, Instant::now() + RETRY_INTERVAL);
            sleep(RETRY_DURATION).await;
        }
    }
}

/// Returns `None` unless a group lacks room, and the network confirms that it is paused.
async fn read_pause_state(context: &Context) -> Option<PauseState> {
    let client = &context.client;
    let lacks_room = matches!(
        client.get_submit_delay(),
        Some(SubmitDelay::Refused(Refusal::BatchFull | Refusal::PendingQuota))
    );
    if !lacks_room || !client.get_network().await.ok()?.is_paused {
        return None;
    }
    let parameters = context.directory.refresh(client).await.ok()?.parameters().clone();
    let read_state = |books: &Books| PauseState {
        parameters,
        settled_batch: books.settled_batch(),
        pending_count: books.count_pending(),
    };
    Some(context.read_books(read_state).await)
}
