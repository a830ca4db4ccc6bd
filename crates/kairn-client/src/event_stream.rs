//! An event stream that resumes from its cursor on any replica or gateway.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, future::OptionFuture, stream::BoxStream};
use kairn_api::{
    PageOpener,
    proto::{self, SubscribeRequest},
};
use kairn_protocol::{LogIndex, ReplicaId, StreamId};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use crate::{
    Client, ClientError,
    server::{Preference, Server, add_jitter},
    server_set::convert_status,
};

/// A server sends a page every second.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The silence timeout doubles up to this factor, so that a large page can cross a slow link.
const MAX_TIMEOUT_FACTOR: u32 = 16;
const MAX_FALLBACK_DELAY: Duration = Duration::from_millis(500);
/// The time for which a stream that left a gateway stays with a replica, which covers a batch's funding.
const FALLBACK_DURATION: Duration = Duration::from_secs(6);
/// A page is buffered before it is authenticated, so a larger one must come from a replica.
const MAX_GATEWAY_PAGE_BYTES: usize = 64 << 20;

/// The events after the previous cursor, up to and including the log index `through_index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventPage {
    /// The replica that served the page, or that authenticated it for a gateway.
    pub replica: ReplicaId,
    pub through_index: LogIndex,
    /// Input for [`kairn_protocol::decode_events`]. It may be empty.
    pub frames: Bytes,
}

/// Delivers each event of one stream once and in order, through any number of failovers.
///
/// It reads only while [`Self::next_page`] is awaited, so a slow caller slows only its own stream.
pub struct EventStream {
    pub(crate) client: Client,
    stream: StreamId,
    cursor: LogIndex,
    subscription: Option<Subscription>,
    timeout_factor: u32,
    excluded: Option<ReplicaId>,
    is_gateway_allowed: bool,
    /// Until when the stream uses no gateway.
    fallback_end: Option<Instant>,
    /// The cursor after which a gateway had a page above [`MAX_GATEWAY_PAGE_BYTES`].
    oversized_cursor: Option<LogIndex>,
    /// The replica of the last page.
    pub(crate) last_replica: Option<ReplicaId>,
    /// See [`Self::expect_index`].
    expected_index: LogIndex,
}

struct Subscription {
    server: Arc<Server>,
    /// The server's preference when it was chosen. If that worsens, the choice is made again.
    preference: Preference,
    pages: BoxStream<'static, Result<proto::EventPage, Status>>,
    source: PageSource,
    /// Kept across cancelled calls, so that a caller's `select!` does not hide silence.
    deadline: Option<Instant>,
    /// When the first heartbeat since the last progress arrived, if the stream expects events.
    stall_start: Option<Instant>,
}

enum PageSource {
    Replica(ReplicaId),
    Gateway(PageOpener),
}

impl EventStream {
    pub(crate) fn new(client: Client, stream: StreamId, cursor: LogIndex) -> Self {
        Self {
            client,
            stream,
            cursor,
            subscription: None,
            timeout_factor: 1,
            excluded: None,
            is_gateway_allowed: false,
            fallback_end: None,
            oversized_cursor: None,
            last_replica: None,
            expected_index: 0,
        }
    }

    /// Returns a stream that never reads from `replica`.
    pub fn exclude_replica(self, replica: ReplicaId) -> Self {
        Self { excluded: Some(replica), subscription: None, ..self }
    }

    /// Sets whether the stream may use the gateways of [`Client::enable_gateways`]. They are for a
    /// member that has caught up; old history comes from a replica.
    pub fn allow_gateways(&mut self, is_allowed: bool) {
        self.is_gateway_allowed = is_allowed && self.excluded.or(self.client.target).is_none();
    }

    /// Tells the stream that the log has reached `log_index`. Until the cursor has too, it leaves a
    /// server that sends only heartbeats, as one does whose disk hangs.
    pub fn expect_index(&mut self, log_index: LogIndex) {
        self.expected_index = log_index;
    }

    /// Returns the log index through which pages have been delivered.
    pub fn cursor(&self) -> LogIndex {
        self.cursor
    }

    /// Leaves the present server, which lags, and continues at `replica`.
    pub fn move_to_replica(&mut self, replica: ReplicaId) {
        let servers = &self.client.shared.servers;
        let Ok(replica) = servers.get_replica(replica) else { return };
        match &self.subscription {
            Some(open) if open.server.id == replica.id => return,
            Some(open) => open.server.record_lag(),
            None => {}
        }
        self.fallback_end =
            Some(Instant::now() + add_jitter(FALLBACK_DURATION, &servers.environment));
        self.subscription = Some(self.open_subscription(replica, None));
    }

    /// Waits for the next page that advances the cursor. Cancel-safe.
    ///
    /// It fails only if the network denies the client, or the one replica of
    /// [`Client::with_replica`] fails, and may then be called again.
    pub async fn next_page(&mut self) -> Result<EventPage, ClientError> {
        loop {
            let timeout = SILENCE_TIMEOUT * self.timeout_factor;
            let (cursor, is_behind) = (self.cursor, self.cursor < self.expected_index);
            let subscription = self.get_subscription().await?;
            let result = subscription.receive_page(timeout).await.and_then(|page| {
                subscription.check_progress(is_behind && page.through_index <= cursor, timeout)?;
                Ok(page)
            });
            let server = subscription.server.clone();
            match result.and_then(|page| self.check_page(&server, page)) {
                Ok(page) => {
                    server.record_success();
                    self.last_replica = Some(page.replica);
                    if page.through_index > self.cursor {
                        (self.cursor, self.timeout_factor) = (page.through_index, 1);
                        return Ok(page);
                    }
                }
                Err(status) => {
                    self.subscription = None;
                    if status.code() == Code::DeadlineExceeded {
                        self.timeout_factor = (self.timeout_factor * 2).min(MAX_TIMEOUT_FACTOR);
                        if server.id.is_gateway() {
                            server.record_lag();
                        }
                    }
                    if status.code() == Code::OutOfRange && server.id.is_gateway() {
                        self.oversized_cursor = Some(self.cursor);
                    }
                    if self.client.target.is_some() {
                        return Err(convert_status(&server, &status));
                    }
                    self.client.shared.servers.record_failure(&server, &status)?;
                }
            }
        }
    }

    /// Returns the best gateway that responds to the client's commands, if the stream may use one.
    fn find_gateway(&self) -> Option<Arc<Server>> {
        let is_allowed = self.is_gateway_allowed
            && self.fallback_end < Some(Instant::now())
            && self.oversized_cursor != Some(self.cursor);
        self.client.shared.submitter.get().filter(|_| is_allowed)?.find_event_gateway()
    }

    /// Returns the open subscription, unless there is a better server for it.
    async fn get_subscription(&mut self) -> Result<&mut Subscription, ClientError> {
        let (servers, gateway) = (self.client.shared.servers.clone(), self.find_gateway());
        let is_best = |open: &Subscription| match &gateway {
            Some(gateway) => gateway.id == open.server.id,
            None if open.server.id.is_gateway() => false,
            None => open.server.get_preference().ignore_failure() <= open.preference,
        };
        if let Some(open) = self.subscription.take().filter(is_best) {
            return Ok(self.subscription.insert(open));
        }
        let server = match (gateway, self.client.target) {
            (Some(gateway), _) => gateway,
            (None, Some(id)) => servers.get_replica(id)?,
            (None, None) => servers.wait_for_replica(self.excluded).await,
        };
        let delay = servers.draw_fallback_delay(&server, MAX_FALLBACK_DELAY);
        let opened = self.open_subscription(server, delay.filter(|_| self.is_gateway_allowed));
        Ok(self.subscription.insert(opened))
    }

    fn open_subscription(&self, server: Arc<Server>, delay: Option<Duration>) -> Subscription {
        let (servers, stream, after_index) =
            (&self.client.shared.servers, self.stream, self.cursor);
        let (request, source) = match server.id.to_replica() {
            Some(id) => {
                let request = SubscribeRequest { stream: stream.0, after_index, ..<_>::default() };
                (request, PageSource::Replica(id))
            }
            None => {
                let nonce = servers.environment.generate_seed();
                let (request, opener) =
                    servers.keyring.create_subscription(server.key, stream, after_index, nonce);
                (request, PageSource::Gateway(opener))
            }
        };
        let mut client = servers.create_bulk_client(&server);
        if server.id.is_gateway() {
            client = client.max_decoding_message_size(MAX_GATEWAY_PAGE_BYTES);
        }
        let call = async move {
            OptionFuture::from(delay.map(sleep)).await;
            client.subscribe(request).await
        };
        let pages = call.map_ok(tonic::Response::into_inner).try_flatten_stream().boxed();
        let preference = server.get_preference().ignore_failure();
        Subscription { server, preference, pages, source, deadline: None, stall_start: None }
    }

    fn check_page(&self, server: &Server, page: EventPage) -> Result<EventPage, Status> {
        // A replica that lags may send heartbeats behind the cursor, but no events.
        if page.through_index <= self.cursor && !page.frames.is_empty() {
            let (index, cursor) = (page.through_index, self.cursor);
            return Err(Status::internal(format!("events through {index} after cursor {cursor}")));
        }
        let is_banned = |replica: Arc<Server>| replica.get_preference().is_banned;
        if server.id.is_gateway()
            && self.client.shared.servers.get_replica(page.replica).is_ok_and(is_banned)
        {
            return Err(Status::data_loss(format!(
                "a page of the banned replica {}",
                page.replica
            )));
        }
        Ok(page)
    }
}

impl Subscription {
    fn check_progress(&mut self, is_stalled: bool, timeout: Duration) -> Result<(), Status> {
        self.stall_start = is_stalled.then(|| self.stall_start.unwrap_or_else(Instant::now));
        match self.stall_start {
            Some(start) if start.elapsed() >= timeout => {
                Err(Status::deadline_exceeded("no progress"))
            }
            _ => Ok(()),
        }
    }

    async fn receive_page(&mut self, timeout: Duration) -> Result<EventPage, Status> {
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + timeout);
        let page = tokio::select! {
            biased;
            page = self.pages.next() => page,
            () = self.server.abandoned.notified() => None,
            () = tokio::time::sleep_until(deadline) => {
                return Err(Status::deadline_exceeded("no heartbeat"));
            }
        };
        self.deadline = None;
        let page = page.ok_or_else(|| Status::unavailable("the stream ended"))??;
        let (replica, page) = match &mut self.source {
            PageSource::Replica(replica) => (*replica, page),
            PageSource::Gateway(opener) => opener.open_page(page)?,
        };
        Ok(EventPage { replica, through_index: page.through_index, frames: page.frames })
    }
}

impl Client {
    /// Follows `stream` from the first event after the log index `after_index`.
    pub fn subscribe(&self, stream: StreamId, after_index: LogIndex) -> EventStream {
        EventStream::new(self.clone(), stream, after_index)
    }
}
