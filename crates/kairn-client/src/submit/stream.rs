//! One `Submit` call, and the detection of its silence.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream::BoxStream};
use kairn_api::{
    MAX_REQUEST_BYTES,
    proto::{SubmitRequest, SubmitResponse},
};
use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Status;

use crate::{replica::Replica, replica_set::ReplicaSet};

/// While commands wait, a replica responds every two ticks. Five ticks are 400 to 500 ms.
const MAX_SILENT_TICKS_WAITING: u32 = 5;
/// An idle replica responds every second. This also bounds the opening of a stream.
const MAX_SILENT_TICKS_IDLE: u32 = 25;
/// Covers a replica that sends heartbeats but has lost a command.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The most by which repeated silences lengthen the timeout, and how long each factor lasts.
const MAX_SILENCE_FACTOR: u32 = 4;
const SILENCE_MEMORY: Duration = Duration::from_secs(20);

/// The recent silences of a client's streams. Two may be a failed minority. More mean an overload,
/// and leaving a replica then only adds handshakes and repeated commands.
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
    pub replica: Arc<Replica>,
    requests: mpsc::UnboundedSender<SubmitRequest>,
    responses: BoxStream<'static, Result<SubmitResponse, Status>>,
    start_time: Instant,
    is_open: bool,
    /// Whether commands were sent since the last response.
    is_response_due: bool,
    silent_ticks: u32,
    /// The part of `silent_ticks` in which commands waited.
    waiting_ticks: u32,
}

impl SubmitStream {
    pub fn open(replicas: &ReplicaSet, replica: Arc<Replica>) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let mut client = replicas.get_shared_client(&replica);
        let call = async move { client.submit(UnboundedReceiverStream::new(receiver)).await };
        let responses = call.map_ok(tonic::Response::into_inner).try_flatten_stream().boxed();
        Self {
            replica,
            requests,
            responses,
            start_time: Instant::now(),
            is_open: false,
            is_response_due: false,
            silent_ticks: 0,
            waiting_ticks: 0,
        }
    }

    /// Returns whether the replica has responded.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn is_older_than(&self, age: Duration) -> bool {
        self.start_time.elapsed() > age
    }

    pub fn send_commands(&mut self, commands: Vec<Bytes>) {
        self.is_response_due |= !commands.is_empty();
        let mut request = SubmitRequest::default();
        let mut byte_count = 0;
        let mut commands = commands.into_iter().peekable();
        while let Some(command) = commands.next() {
            byte_count += command.len();
            request.commands.push(command);
            if byte_count >= MAX_REQUEST_BYTES / 8 || commands.peek().is_none() {
                // If the call has ended, `receive_response` reports why.
                let _ = self.requests.send(std::mem::take(&mut request));
                byte_count = 0;
            }
        }
    }

    /// Cancel-safe.
    pub async fn receive_response(&mut self) -> Result<SubmitResponse, Status> {
        let response = self.responses.next().await;
        let response = response.ok_or_else(|| Status::unavailable("the stream ended"))??;
        // Only a later heartbeat ends the back-off, since a replica may open every stream and then
        // refuse its first command.
        if self.is_open && response.replies.is_empty() {
            self.replica.record_success();
        }
        self.replica.set_busy(response.is_busy);
        self.is_response_due = false;
        (self.is_open, self.silent_ticks, self.waiting_ticks) = (true, 0, 0);
        Ok(response)
    }

    /// Counts one tick. `oldest_send_time` is that of the commands that wait on this stream.
    pub fn check_liveness(
        &mut self,
        oldest_send_time: Option<Instant>,
        silences: &mut Silences,
    ) -> Result<(), Status> {
        self.silent_ticks += 1;
        self.waiting_ticks += u32::from(self.is_response_due || oldest_send_time.is_some());
        if self.silent_ticks >= MAX_SILENT_TICKS_IDLE
            || self.waiting_ticks >= silences.get_max_waiting_ticks()
        {
            silences.0 = Some((silences.count_recent() + 1, Instant::now()));
            self.replica.discard_connection();
            self.replica.abandoned.notify_waiters();
            Err(Status::deadline_exceeded("no heartbeat"))
        } else if oldest_send_time.is_some_and(|time| time.elapsed() >= REPLY_TIMEOUT) {
            Err(Status::deadline_exceeded(format!("no reply within {REPLY_TIMEOUT:?}")))
        } else {
            Ok(())
        }
    }
}
