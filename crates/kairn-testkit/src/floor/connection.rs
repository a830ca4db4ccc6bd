//! The floor's messages, its non-blocking connections, and the wait for their events.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::ToSocketAddrs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kairn_protocol::{MemberId, NetworkId, decode, encode_into};
use mio::{Events, Interest, Poll, Registry, Token, event::Event, net::TcpStream};
use rustix::event::{PollFd, PollFlags, Timespec};
use serde::{Deserialize, Serialize};

use super::config::Role;

/// A frame is its length, as a little-endian `u32`, and then one encoded [`Message`].
const LENGTH_BYTES: usize = 4;
/// The limit on every frame but `Data`, and so on all that an unknown peer can make a node store.
const MAX_CONTROL_FRAME_BYTES: usize = 256;
const MAX_DATA_BYTES: usize = 32 << 10;
/// The most that may wait for a peer that does not read.
const MAX_OUTPUT_BYTES: usize = 256 << 20;
/// The most bytes that a member may have sent without an acknowledgement.
pub const MEMBER_WINDOW_BYTES: u64 = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    /// The first message to a listening node.
    Hello { network_id: NetworkId, role: Role },
    /// To the leader: a member is ready, and its load lasts `duration_ms`.
    Join { member: MemberId, duration_ms: u64 },
    /// To the leader: a member's connection has closed.
    Leave { member: MemberId },
    /// From the leader: every node is ready.
    Start { run_id: u64, duration_ms: u64 },
    /// The next part of the connection's stream of trade bytes.
    Data(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The number of bytes of that stream that are durable.
    Ack(u64),
    /// From the leader: every member has left.
    Stop,
}

/// What all nodes of a run share.
#[derive(Clone, Copy)]
pub struct Session {
    pub network_id: NetworkId,
    pub timeout: Duration,
}

pub struct Connection {
    stream: TcpStream,
    /// Received bytes, of which the first `input_length` are valid.
    input: Vec<u8>,
    input_length: usize,
    output: Vec<u8>,
    /// The bytes of `output` that the socket has taken.
    written_length: usize,
}

impl Connection {
    /// The connection accepts only short frames until [`Self::allow_data`].
    pub fn register(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let input = vec![0; LENGTH_BYTES + MAX_CONTROL_FRAME_BYTES];
        Ok(Self { stream, input, input_length: 0, output: Vec::new(), written_length: 0 })
    }

    /// Connects to `address`, repeatedly until the deadline of `event_loop`, and queues the `Hello`.
    pub fn connect(
        address: &str,
        role: Role,
        event_loop: &EventLoop,
        token: Token,
    ) -> Result<Self> {
        let connect = || {
            let mut result = Err(io::Error::other("the name has no address"));
            for address in address.to_socket_addrs()? {
                result = result
                    .or_else(|_| std::net::TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
            }
            result
        };
        let stream = loop {
            match connect() {
                Err(_) if Instant::now() < event_loop.deadline => {
                    std::thread::sleep(CONNECT_RETRY_INTERVAL)
                }
                result => break result.with_context(|| format!("cannot connect to {address}"))?,
            }
        };
        stream.set_nonblocking(true)?;
        let mut connection =
            Self::register(TcpStream::from_std(stream), event_loop.get_registry(), token)?;
        connection
            .queue_message(&Message::Hello { network_id: event_loop.session.network_id, role });
        Ok(connection)
    }

    /// Raises the limit on a frame to that of `Data`. A gateway's and a follower's buffer is larger
    /// than a frame, so that one read takes all that has arrived.
    pub fn allow_data(&mut self, frame_count: usize) {
        self.input.resize(frame_count * (MAX_DATA_BYTES + MAX_CONTROL_FRAME_BYTES), 0);
    }

    pub fn queue_message(&mut self, message: &Message) {
        let start = self.output.len();
        self.output.extend([0; LENGTH_BYTES]);
        encode_into(message, &mut self.output);
        let length = (self.output.len() - start - LENGTH_BYTES) as u32;
        self.output[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    pub fn queue_data(&mut self, data: &[u8]) {
        data.chunks(MAX_DATA_BYTES).for_each(|chunk| self.queue_message(&Message::Data(chunk)));
    }

    /// Writes what the socket takes. Call it again after each event of this connection.
    pub fn flush(&mut self) -> Result<()> {
        while self.written_length < self.output.len() {
            match self.stream.write(&self.output[self.written_length..]) {
                Ok(length) => self.written_length += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        if 2 * self.written_length >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.written_length));
        }
        let backlog_bytes = self.output.len() - self.written_length;
        ensure!(backlog_bytes <= MAX_OUTPUT_BYTES, "the peer is {backlog_bytes} bytes behind");
        Ok(())
    }

    /// Passes each complete message to `handle_message`, until the socket is empty or that returns
    /// false. Returns whether the connection is still open.
    pub fn receive(
        &mut self,
        event: &Event,
        mut handle_message: impl FnMut(Message) -> Result<bool>,
    ) -> Result<bool> {
        let is_closing = event.is_read_closed() || event.is_error();
        let mut is_empty = !(event.is_readable() || is_closing);
        loop {
            let mut remaining = &self.input[..self.input_length];
            let mut continues = true;
            while continues && let Some((length, rest)) = remaining.split_first_chunk() {
                let length = u32::from_le_bytes(*length) as usize;
                let max_length = self.input.len() - LENGTH_BYTES;
                ensure!(length <= max_length, "a frame has {length} bytes, above {max_length}");
                let Some((frame, rest)) = rest.split_at_checked(length) else { break };
                continues = handle_message(decode(frame).context("a frame is malformed")?)?;
                remaining = rest;
            }
            let start = self.input_length - remaining.len();
            self.input.copy_within(start..self.input_length, 0);
            self.input_length -= start;
            if is_empty || !continues {
                return Ok(true);
            }
            match self.stream.read(&mut self.input[self.input_length..]) {
                Ok(0) => return Ok(false),
                Ok(length) => {
                    self.input_length += length;
                    // A short read has emptied the socket, which saves the call that would say so.
                    is_empty = !is_closing && self.input_length < self.input.len();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// Waits for sockets, and ends a node at a deadline.
pub struct EventLoop {
    poll: Poll,
    session: Session,
    deadline: Instant,
    has_started: bool,
}

impl EventLoop {
    pub fn new(session: Session) -> io::Result<Self> {
        // Linux otherwise delays each timer by up to 50 microseconds.
        #[cfg(target_os = "linux")]
        rustix::thread::set_current_timer_slack(std::num::NonZero::new(1))?;
        let deadline = Instant::now() + session.timeout;
        Ok(Self { poll: Poll::new()?, session, deadline, has_started: false })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Moves the deadline to the session's timeout after the end of the load.
    pub fn start_load(&mut self, duration_ms: u64) -> Result<()> {
        ensure!(!std::mem::replace(&mut self.has_started, true), "the run started twice");
        let duration = Duration::from_millis(duration_ms) + self.session.timeout;
        self.deadline = (Instant::now().checked_add(duration))
            .with_context(|| format!("duration_ms {duration_ms} is out of range"))?;
        Ok(())
    }

    /// Fills `events`, or leaves it empty at `wake_time`. Fails after the deadline.
    pub fn wait_for_events(
        &mut self,
        events: &mut Events,
        wake_time: Option<Instant>,
    ) -> Result<()> {
        let now = Instant::now();
        if now >= self.deadline {
            let timeout = self.session.timeout;
            match self.has_started {
                true => bail!("the run did not end within {timeout:?} of the end of its load"),
                false => bail!("the run did not start within {timeout:?}"),
            }
        }
        let mut timeout = self.deadline - now;
        events.clear();
        if let Some(wake_time) = wake_time {
            // The timeout of `epoll_wait` is in milliseconds, and that of `ppoll` in nanoseconds.
            let remaining = wake_time.saturating_duration_since(now).min(timeout);
            if !remaining.is_zero() && !self.wait_until_ready(remaining)? {
                return Ok(());
            }
            timeout = Duration::ZERO;
        }
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Returns whether an event is ready. It may return before `timeout`.
    fn wait_until_ready(&self, timeout: Duration) -> Result<bool> {
        // Linux may extend the timeout of `ppoll` by 0.5%, so a long wait ends early and is repeated.
        let margin =
            if timeout > Duration::from_millis(20) { timeout / 100 } else { Duration::ZERO };
        let descriptors = &mut [PollFd::new(self.poll.registry(), PollFlags::IN)];
        match rustix::event::poll(descriptors, Some(&Timespec::try_from(timeout - margin)?)) {
            Err(rustix::io::Errno::INTR) => Ok(false),
            result => Ok(result? > 0),
        }
    }
}
