//! One `Submit` call, and the detection of its silence.

use std::{
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{Stream, StreamExt, TryFutureExt, stream::BoxStream};
use kairn_api::{
    create_settlement_client,
    proto::{SubmitRequest, SubmitResponse},
};
use kairn_protocol::encode;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};
use tonic::Status;

use super::state::SharedState;
use crate::{
    server::{Server, ServerId},
    server_set::ServerSet,
};

/// While commands wait, a server responds every two ticks. Five ticks are 400 to 500 ms.
const MAX_SILENT_TICKS_WAITING: u32 = 5;
/// An idle server responds every second. This also bounds the opening of a stream.
const MAX_SILENT_TICKS_IDLE: u32 = 25;
const MAX_FALLBACK_DELAY: Duration = Duration::from_millis(100);

/// The most by which repeated silences lengthen the timeout, and how long each factor lasts.
const MAX_SILENCE_FACTOR: u32 = 4;
const SILENCE_MEMORY: Duration = Duration::from_secs(20);

/// The recent silences of a client's streams. Two may be a failed minority. More mean a slow link,
/// and leaving a server then only adds handshakes and repeated commands.
#[derive(Default)]
pub(super) struct Silences(Option<(u32, Instant)>);

impl Silences {
    fn count_recent(&self) -> u32 {
        self.0.filter(|(_, time)| time.elapsed() < SILENCE_MEMORY).map_or(0, |(count, _)| count)
    }

    fn get_max_waiting_ticks(&self) -> u32 {
        MAX_SILENT_TICKS_WAITING * self.count_recent().clamp(1, MAX_SILENCE_FACTOR)
    }
}

pub(super) struct SubmitStream {
    pub server: Arc<Server>,
    /// The `is_busy` of the last response.
    pub is_busy: bool,
    /// Whether a command was hedged since the last response. Its silence then counts as if it still waited.
    pub is_reply_late: bool,
    servers: Arc<ServerSet>,
    responses: BoxStream<'static, Result<SubmitResponse, Status>>,
    /// Dropping it ends the requests.
    _request_guard: oneshot::Sender<()>,
    start_time: Instant,
    /// The `topology_hash` of the last response, if there was one.
    topology_hash: Option<u64>,
    silent_ticks: u32,
    /// The part of `silent_ticks` in which commands waited.
    waiting_ticks: u32,
}

impl SubmitStream {
    pub fn open(
        servers: &Arc<ServerSet>,
        server: Arc<Server>,
        state: &Arc<Mutex<SharedState>>,
    ) -> Self {
        // The stream carries no command until it is open.
        state.lock().pending.discard_hedge(server.id);
        let (_request_guard, closed) = oneshot::channel();
        let requests = create_requests(servers.clone(), server.id, Arc::downgrade(state));
        let requests = requests.take_until(closed);
        let delay = servers.draw_fallback_delay(&server, MAX_FALLBACK_DELAY);
        let mut client = create_settlement_client(servers.get_command_channel(&server));
        if server.id.is_gateway() {
            // A response of empty replies takes 32 times its length once it is decoded.
            client = client.max_decoding_message_size(kairn_api::MAX_REQUEST_BYTES);
        }
        let call = async move {
            futures::future::OptionFuture::from(delay.map(tokio::time::sleep)).await;
            client.submit(requests).await
        };
        Self {
            server,
            is_busy: false,
            is_reply_late: false,
            servers: servers.clone(),
            responses: call.map_ok(tonic::Response::into_inner).try_flatten_stream().boxed(),
            _request_guard,
            start_time: Instant::now(),
            topology_hash: None,
            silent_ticks: 0,
            waiting_ticks: 0,
        }
    }

    /// Returns whether the server has responded.
    pub fn is_open(&self) -> bool {
        self.topology_hash.is_some()
    }

    pub fn is_older_than(&self, age: Duration) -> bool {
        self.start_time.elapsed() > age
    }

    pub fn poll_response(&mut self, context: &mut Context) -> Poll<Result<SubmitResponse, Status>> {
        let response = ready!(self.responses.poll_next_unpin(context));
        let response = response.ok_or_else(|| Status::unavailable("the stream ended"))??;
        match self.topology_hash.replace(response.topology_hash) {
            None if self.server.id.is_gateway() => {
                self.server.record_opening_time(self.start_time.elapsed());
            }
            Some(previous) if previous != response.topology_hash => {
                self.servers.topology.refresh_requested.notify_one();
            }
            // Only a later heartbeat ends the back-off, since a server may open every stream and
            // then refuse its first command.
            Some(_) if response.replies.is_empty() => self.server.record_success(),
            _ => {}
        }
        self.is_busy = response.is_busy;
        self.server.set_busy(response.is_busy);
        self.server.set_leader_unreachable(response.is_leader_unreachable);
        (self.silent_ticks, self.waiting_ticks) = (0, 0);
        self.is_reply_late = false;
        Poll::Ready(Ok(response))
    }

    /// Counts one tick. `is_waiting` is whether a command awaits a reply on this stream.
    pub fn check_liveness(
        &mut self,
        is_waiting: bool,
        silences: &mut Silences,
    ) -> Result<(), Status> {
        self.silent_ticks += 1;
        self.waiting_ticks += u32::from(is_waiting || self.is_reply_late);
        if self.silent_ticks < MAX_SILENT_TICKS_IDLE
            && self.waiting_ticks < silences.get_max_waiting_ticks()
        {
            return Ok(());
        }
        // Further attempts at one dead machine say nothing about the link.
        if self.is_open() {
            silences.0 = Some((silences.count_recent() + 1, Instant::now()));
        }
        self.server.discard_connection();
        self.server.abandoned.notify_waiters();
        Err(Status::deadline_exceeded("no heartbeat"))
    }
}

/// Returns the requests to `server`. The connection pulls each one when it has room, so nothing is
/// queued in between, and a funding answer overtakes the trade groups that are not sent yet.
fn create_requests(
    _servers: Arc<ServerSet>,
    server: ServerId,
    state: Weak<Mutex<SharedState>>,
) -> impl Stream<Item = SubmitRequest> + use<> {
    futures::stream::poll_fn(move |context| {
        let Some(state) = state.upgrade() else { return Poll::Ready(None) };
        let commands = ready!(state.lock().poll_request(server, context));
        let commands = commands.into_iter().map(|it| encode(&it.signed).into()).collect();
        Poll::Ready(Some(SubmitRequest { commands }))
    })
}
