//! The task of one FIX session, which connects its state machine to a socket, the store and the
//! member API. It also runs without a connection, and then stores the answers for a resend.
//!
//! A report is written to the store before it is submitted, and the sync that precedes its answer
//! covers both. So a trade waits for one sync, which it shares with every answer that is ready.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::Context as _;
use bytes::{Buf, Bytes, BytesMut};
use futures::future::OptionFuture;
use kairn_platform::Environment;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    sync::{mpsc, oneshot},
    task::{JoinHandle, block_in_place, spawn_blocking},
    time::{Instant, MissedTickBehavior, interval},
};
use tokio_util::sync::CancellationToken;

use super::{
    SessionConfig,
    codec::{FrameError, Message, measure_frame, measure_garbled_prefix},
    pipeline::Pipeline,
    session::{Session, Time},
    store::Store,
};
use crate::channel::{ChannelContext, ChannelMetrics};

const TIMER_INTERVAL: Duration = Duration::from_millis(100);
const READ_BYTES: usize = 128 << 10;
/// A resend reads its next messages only while less than this waits for the socket.
const RESEND_BACKLOG_BYTES: usize = 256 << 10;
/// Beyond this the peer is disconnected, and can request a resend. To stop reading instead would
/// deadlock with a peer that reads nothing during its own resend.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// How long a connection stays open after its Logout, for the peer to read that and close.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
pub type Stream = Box<dyn Duplex>;

pub struct NewConnection {
    pub stream: Stream,
    /// It starts with the authenticated Logon.
    pub input: BytesMut,
    pub logon_length: usize,
    /// Dropped when the connection closes.
    pub lifetime: oneshot::Sender<()>,
}

struct Connection {
    stream: Stream,
    input: BytesMut,
    /// Output in order, each part with the number of commits that must be durable before it is sent.
    output: VecDeque<(u64, Bytes)>,
    output_bytes: usize,
    needs_flush: bool,
    close_deadline: Option<Instant>,
    _lifetime: oneshot::Sender<()>,
}

impl Connection {
    /// Writes the output that `synced_count` permits, and reads if `is_reading`. It is ready once it
    /// has transferred any bytes.
    fn poll_transfer(
        &mut self,
        context: &mut Context,
        synced_count: u64,
        is_reading: bool,
    ) -> Poll<io::Result<()>> {
        let mut result = Poll::Pending;
        while let Some((commit_count, bytes)) = self.output.front_mut()
            && *commit_count <= synced_count
            && let Poll::Ready(length) = Pin::new(&mut self.stream).poll_write(context, bytes)?
        {
            bytes.advance(length);
            self.output.pop_front_if(|(_, bytes)| bytes.is_empty());
            self.output_bytes -= length;
            self.needs_flush = true;
            result = Poll::Ready(if length > 0 { Ok(()) } else { Err(io::ErrorKind::WriteZero)? });
        }
        if self.needs_flush {
            self.needs_flush = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        if is_reading {
            self.input.reserve(READ_BYTES);
            match std::pin::pin!(self.stream.read_buf(&mut self.input)).poll(context)? {
                Poll::Ready(0) => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                Poll::Ready(_) => return Poll::Ready(Ok(())),
                Poll::Pending => {}
            }
        }
        result
    }
}

pub struct Driver {
    peer_comp_id: String,
    environment: Environment,
    metrics: Arc<ChannelMetrics>,
    start: Instant,
    session: Session,
    store: Store,
    pipeline: Pipeline,
    connection: Option<Connection>,
    /// The numbers of commits that have been written, and that are durable.
    commit_count: u64,
    synced_count: u64,
    /// The running sync, which returns the next `synced_count`.
    sync: Option<JoinHandle<io::Result<u64>>>,
}

impl Driver {
    /// Recovers the session, and queues the reports that it had not answered.
    pub fn open(
        own_comp_id: &str,
        config: SessionConfig,
        context: ChannelContext,
    ) -> anyhow::Result<Self> {
        let (environment, metrics) = (context.environment.clone(), context.metrics.clone());
        let directory = &context.data_directory;
        let store = Store::open(environment.file_system.clone(), directory.clone())
            .with_context(|| format!("cannot open {}", directory.display()))?;
        let mut pipeline = Pipeline::new(context, config.ignored_tags);
        store.get_unanswered().iter().for_each(|frame| pipeline.push_message(frame.clone()));
        let unanswered_count = store.get_unanswered().len();
        tracing::info!(session = config.comp_id, unanswered_count, "the session is recovered");
        let session = Session::new(
            (own_comp_id.to_owned(), config.comp_id.clone()),
            store.get_state().clone(),
            unanswered_count,
            Time { unix_ms: environment.get_time_ms(), monotonic_ms: 0 },
        );
        Ok(Self {
            peer_comp_id: config.comp_id,
            environment,
            metrics,
            start: Instant::now(),
            session,
            store,
            pipeline,
            connection: None,
            commit_count: 0,
            synced_count: 0,
            sync: None,
        })
    }

    /// Returns after `shutdown`, once the peer is logged out, or at a disk error.
    pub async fn run(
        mut self,
        mut connections: mpsc::Receiver<NewConnection>,
        shutdown: CancellationToken,
    ) -> anyhow::Result<()> {
        let mut timer = interval(TIMER_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !shutdown.is_cancelled() || self.connection.is_some() {
            let (synced_count, is_reading) = (self.synced_count, !self.pipeline.is_full());
            let transfer = self.connection.as_mut().map(|connection| {
                std::future::poll_fn(move |it| {
                    connection.poll_transfer(it, synced_count, is_reading)
                })
            });
            tokio::select! {
                Some(result) = OptionFuture::from(transfer) => match result {
                    Ok(()) => self.handle_input(),
                    Err(error) => self.close_connection(&error.to_string()),
                },
                answers = self.pipeline.wait_for_answers() => {
                    self.update_time();
                    answers.into_iter().for_each(|answer| self.session.send_answer(answer));
                }
                Some(result) = OptionFuture::from(self.sync.as_mut()) => {
                    self.synced_count = result?.context("cannot sync the FIX session's store")?;
                    self.sync = None;
                }
                Some(connection) = connections.recv() => self.accept_connection(connection),
                _ = timer.tick() => self.handle_timer(is_reading, shutdown.is_cancelled()),
            }
            self.apply_effects().context("cannot use the FIX session's store")?;
        }
        Ok(())
    }

    fn update_time(&mut self) {
        let monotonic_ms = self.start.elapsed().as_millis() as u64;
        self.session.set_time(Time { unix_ms: self.environment.get_time_ms(), monotonic_ms });
    }

    fn accept_connection(&mut self, connection: NewConnection) {
        let NewConnection { stream, mut input, logon_length, lifetime } = connection;
        if self.connection.is_some() && !self.session.is_closing() {
            return tracing::warn!(session = self.peer_comp_id, "refusing a second connection");
        }
        tracing::info!(session = self.peer_comp_id, "the peer has connected");
        self.update_time();
        self.session.handle_connection(&Message::parse(&input.split_to(logon_length)));
        self.connection = Some(Connection {
            stream,
            input,
            output: VecDeque::new(),
            output_bytes: 0,
            needs_flush: false,
            close_deadline: None,
            _lifetime: lifetime,
        });
        self.handle_input();
    }

    fn close_connection(&mut self, cause: &str) {
        tracing::info!(session = self.peer_comp_id, cause, "the connection has ended");
        self.session.handle_disconnection();
        self.connection = None;
    }

    fn handle_input(&mut self) {
        self.update_time();
        let Some(Connection { input, .. }) = &mut self.connection else { return };
        let mut first_error = None;
        loop {
            let length = match measure_frame(input) {
                Ok(None) => break,
                Ok(Some(length)) => {
                    self.session.handle_message(&Message::parse(&input[..length]));
                    length
                }
                // The next message reveals the gap, and the session then requests it.
                Err(error) => {
                    if error == FrameError::TooLarge {
                        self.session.send_logout(Some(&error.to_string()));
                    }
                    first_error.get_or_insert(error);
                    measure_garbled_prefix(input)
                }
            };
            input.advance(length);
        }
        if let Some(error) = first_error {
            tracing::warn!(session = self.peer_comp_id, %error, "ignoring a garbled message");
        }
    }

    fn handle_timer(&mut self, is_reading: bool, is_stopping: bool) {
        self.update_time();
        self.session.handle_timer(is_reading);
        if is_stopping {
            self.session.send_logout(Some("the connector is stopping"));
        }
        let Some(connection) = &mut self.connection else { return };
        if connection.output_bytes + self.session.count_deferred_bytes() > MAX_BACKLOG_BYTES {
            self.close_connection("the peer does not read its messages");
        } else if self.session.is_closing() && self.sync.is_none() {
            let now = Instant::now();
            if *connection.close_deadline.get_or_insert(now + CLOSE_TIMEOUT) <= now {
                self.close_connection("logged out");
            }
        }
    }

    /// Stores what the session has changed, queues its output, and starts the next sync.
    fn apply_effects(&mut self) -> anyhow::Result<()> {
        self.append_commit()?;
        while self.connection.as_ref().is_some_and(|it| it.output_bytes < RESEND_BACKLOG_BYTES)
            && let Some(index) = self.session.get_read_index()
        {
            let messages = block_in_place(|| self.store.read_messages(index))?;
            self.session.handle_stored_messages(messages);
            self.append_commit()?;
        }
        let last_output = self.connection.as_ref().and_then(|connection| connection.output.back());
        if self.sync.is_none() && last_output.is_some_and(|(count, _)| *count > self.synced_count) {
            let (file, commit_count) = (self.store.get_file(), self.commit_count);
            self.sync = Some(spawn_blocking(move || file.sync_data().map(|()| commit_count)));
        }
        self.metrics.unanswered.set(self.store.get_unanswered().len() as u64);
        self.metrics.connected.set(self.connection.is_some().into());
        Ok(())
    }

    fn append_commit(&mut self) -> anyhow::Result<()> {
        if let Some(commit) = self.session.take_commit() {
            let received = commit.received.clone();
            self.metrics.received.inc_by(received.len() as u64);
            self.metrics.sent.inc_by(commit.sent.len() as u64);
            self.store.append_commit(commit)?;
            self.commit_count += 1;
            received.into_iter().for_each(|frame| self.pipeline.push_message(frame));
        }
        let output = self.session.take_output();
        if let Some(connection) = self.connection.as_mut().filter(|_| !output.is_empty()) {
            connection.output_bytes += output.len();
            connection.output.push_back((self.commit_count, output.into()));
        }
        Ok(())
    }
}
