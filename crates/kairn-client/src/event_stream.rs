//! An event stream that resumes from its cursor on any replica.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream::BoxStream};
use kairn_api::proto::{self, SubscribeRequest};
use kairn_protocol::{LogIndex, ReplicaId, StreamId};
use tokio::time::Instant;
use tonic::Status;

use crate::{
    Client, ClientError,
    replica::{Penalty, Replica},
    replica_set::convert_status,
};

/// A replica sends a page every second.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The silence timeout doubles up to this factor, so that a large page can cross a slow link.
const MAX_TIMEOUT_FACTOR: u32 = 16;

/// The events after the previous cursor, up to and including the log index `through_index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventPage {
    /// The replica that served the page.
    pub replica: ReplicaId,
    pub through_index: LogIndex,
    /// Input for [`kairn_protocol::decode_events`]. It may be empty.
    pub frames: Bytes,
}

/// Delivers each event of one stream once and in order, through any number of failovers.
///
/// It reads only while [`Self::next_page`] is awaited, so a slow caller slows only its own stream.
pub struct EventStream {
    client: Client,
    stream: StreamId,
    cursor: LogIndex,
    subscription: Option<Subscription>,
    timeout_factor: u32,
    excluded: Option<ReplicaId>,
}

struct Subscription {
    replica: Arc<Replica>,
    /// The replica's penalty when it was chosen. If that rises, the choice is made again.
    penalty: Penalty,
    pages: BoxStream<'static, Result<proto::EventPage, Status>>,
    /// Kept across cancelled calls, so that a caller's `select!` does not hide silence.
    deadline: Option<Instant>,
}

impl EventStream {
    pub(crate) fn new(client: Client, stream: StreamId, cursor: LogIndex) -> Self {
        Self { client, stream, cursor, subscription: None, timeout_factor: 1, excluded: None }
    }

    /// Returns a stream that never reads from `replica`.
    pub fn exclude_replica(self, replica: ReplicaId) -> Self {
        Self { excluded: Some(replica), subscription: None, ..self }
    }

    /// Returns the log index through which pages have been delivered.
    pub fn cursor(&self) -> LogIndex {
        self.cursor
    }

    /// Waits for the next page that advances the cursor. Cancel-safe.
    ///
    /// It fails only if the network denies the client, or the one replica of
    /// [`Client::with_replica`] fails, and may then be called again.
    pub async fn next_page(&mut self) -> Result<EventPage, ClientError> {
        loop {
            let subscription = match &mut self.subscription {
                Some(open) if open.replica.get_penalty() <= open.penalty => open,
                _ => {
                    let subscription = self.open_subscription().await?;
                    self.subscription.insert(subscription)
                }
            };
            let result = subscription.receive_page(SILENCE_TIMEOUT * self.timeout_factor).await;
            let replica = subscription.replica.clone();
            match result.and_then(|page| self.check_page(page)) {
                Ok(proto::EventPage { through_index, frames, .. }) => {
                    replica.record_success();
                    if through_index > self.cursor {
                        (self.cursor, self.timeout_factor) = (through_index, 1);
                        return Ok(EventPage { replica: replica.info.id, through_index, frames });
                    }
                }
                Err(status) => {
                    self.subscription = None;
                    if status.code() == tonic::Code::DeadlineExceeded {
                        self.timeout_factor = (self.timeout_factor * 2).min(MAX_TIMEOUT_FACTOR);
                    }
                    self.client.shared.replicas.record_failure(&replica, &status)?;
                    if self.client.target.is_some() {
                        return Err(convert_status(&replica, &status));
                    }
                }
            }
        }
    }

    fn open_subscription(&self) -> impl Future<Output = Result<Subscription, ClientError>> + use<> {
        let replicas = self.client.shared.replicas.clone();
        let (target, excluded) = (self.client.target, self.excluded);
        let request = SubscribeRequest {
            stream: self.stream.0,
            after_index: self.cursor,
            ..Default::default()
        };
        async move {
            let replica = match target {
                Some(id) => replicas.get_replica(id)?,
                None => replicas.wait_for_replica(excluded).await,
            };
            let mut client = replicas.create_bulk_client(&replica);
            let call = async move { client.subscribe(request).await };
            let pages = call.map_ok(tonic::Response::into_inner).try_flatten_stream().boxed();
            Ok(Subscription { penalty: replica.get_penalty(), replica, pages, deadline: None })
        }
    }

    /// A replica that lags may send heartbeats behind the cursor, but no events.
    fn check_page(&self, page: proto::EventPage) -> Result<proto::EventPage, Status> {
        if page.through_index <= self.cursor && !page.frames.is_empty() {
            let (index, cursor) = (page.through_index, self.cursor);
            return Err(Status::internal(format!("events through {index} after cursor {cursor}")));
        }
        Ok(page)
    }
}

impl Subscription {
    async fn receive_page(&mut self, timeout: Duration) -> Result<proto::EventPage, Status> {
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
        let page = tokio::select! {
            biased;
            page = self.pages.next() => page,
            () = self.replica.abandoned.notified() => None,
            () = tokio::time::sleep_until(deadline) => {
                return Err(Status::deadline_exceeded("no heartbeat"));
            }
        };
        self.deadline = None;
        page.ok_or_else(|| Status::unavailable("the stream ended"))?
    }
}
